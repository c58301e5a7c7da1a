//! The ledger state and its transitions: execute, commit, discard and apply.

use std::io::Read;

use anyhow::{Result, ensure};

use crate::accounts::Accounts;
use crate::hashing::{Tag, hash_tagged};
use crate::merkle::commit_records;
use crate::parallel::Schedule;
use crate::pipeline::{BlockStream, Pipeline};
use crate::records::{Change, Digest, HEIGHT_LIMIT, Receipt, TransactionId};
use crate::window::Window;

pub struct State {
    /// The committed height, also while a block is pending.
    height: u64,
    accounts: Accounts,
    window: Window,
    pipeline: Pipeline,
    /// The outputs of the last executed block. The buffers are reused, which avoids page faults.
    pub receipts: Vec<Receipt>,
    pub changes: Vec<Change>,
}

impl State {
    pub fn new(height: u64, accounts: Accounts, window: Window) -> Self {
        Self { height, accounts, window, pipeline: Pipeline::default(), receipts: Vec::new(), changes: Vec::new() }
    }

    /// Returns `state_root`. No block may be pending.
    pub fn compute_root(&mut self, schedule: Schedule) -> Digest {
        let window_root = self.window.compute_root(self.height, self.height, schedule);
        hash_state(self.height, &self.accounts.get_root(), &window_root)
    }

    /// Executes a block in place (E6 to E11), leaves it pending and returns the execution result (E16).
    pub fn execute_block(&mut self, chain_id: &Digest, block: BlockStream<impl Read + Send>) -> Result<[Digest; 3]> {
        let (height, body_count) = (block.header.height, block.body_count);
        ensure!(height == self.height + 1, "block height {height} is not the state's height {} plus 1", self.height);
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.accounts.reserve_accounts(body_count)?;
        self.window.check_capacity(body_count)?;
        let schedule = Schedule::from_record_count(body_count);

        self.receipts.clear();
        self.pipeline.process_bodies(&mut self.accounts, &mut self.window, &mut self.receipts, chain_id, block)?;

        let (write_set_digest, (receipts_root, window_root)) = schedule.run_both(
            || {
                self.accounts.finish_block(&mut self.changes, schedule);
                commit_records(Tag::Changes, &self.changes, schedule)
            },
            || {
                let receipts_root = commit_records(Tag::Receipts, &self.receipts, schedule);
                (receipts_root, self.window.compute_root(self.height, height, schedule))
            },
        );
        Ok([hash_state(height, &self.accounts.get_root(), &window_root), receipts_root, write_set_digest])
    }

    pub fn commit_block(&mut self) {
        self.height += 1;
        self.accounts.commit_block();
        self.window.commit_block(self.height);
    }

    pub fn discard_block(&mut self) {
        let schedule = Schedule::from_record_count(self.receipts.len());
        schedule.run_both(|| self.window.discard_block(schedule), || self.accounts.discard_block(schedule));
    }

    /// Applies a write set (E17) and returns the new `state_root`. After an error the state is unusable.
    pub fn apply_write_set(&mut self, new_height: u64, changes: &[Change], ids: &[TransactionId]) -> Result<Digest> {
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        let schedule = Schedule::from_record_count(changes.len().max(ids.len()));
        let (window_result, accounts_result) = schedule.run_both(
            || self.window.apply_ids(self.height, new_height, ids, schedule),
            || self.accounts.apply_changes(changes, schedule),
        );
        accounts_result.and(window_result)?;
        self.height = new_height;
        Ok(self.compute_root(schedule))
    }
}

fn hash_state(height: u64, accounts_root: &Digest, window_root: &Digest) -> Digest {
    hash_tagged(Tag::State, &[&height.to_le_bytes(), accounts_root, window_root])
}
