//! The committed state and the overlay of the pending block.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::accounts::AccountStore;
use crate::block::{Block, BlockExecutor};
use crate::hashing::{Tag, commit_records, hash_parts};
use crate::mapped::MappedArray;
use crate::records::{Body, Change, Digest, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, Receipt, TransactionId};
use crate::tree::TreeOverlay;
use crate::window::{Window, WindowOverlay};
use crate::workers::Workers;

/// A write set is merged in batches of this many records, which bounds the size of the overlay.
const APPLY_BATCH_RECORDS: usize = 1 << 18;

/// The first 16 bytes of an `apply` request.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct WriteSetHeader {
    pub new_height: u64,
    pub change_count: u32,
    pub id_count: u32,
}

pub struct State {
    accounts: AccountStore,
    window: Window,
    // The overlay. `execute_block` overwrites all of it, so discarding a block requires no work.
    executor: BlockExecutor,
    tree_overlay: TreeOverlay,
    window_overlay: WindowOverlay,
}

fn hash_state(height: u64, accounts_root: &Digest, window_root: &Digest) -> Digest {
    hash_parts(Tag::State, &[&height.to_le_bytes(), accounts_root, window_root])
}

impl State {
    pub fn new(accounts: AccountStore, window: Window) -> Self {
        Self {
            accounts,
            window,
            executor: BlockExecutor::default(),
            tree_overlay: TreeOverlay::default(),
            window_overlay: WindowOverlay::default(),
        }
    }

    /// Returns `state_root` (E16) of the committed state.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        hash_state(self.window.get_height(), &self.accounts.compute_root(), &self.window.compute_root(workers, None))
    }

    /// Executes `block` into the overlay and returns the execution result (E16).
    pub fn execute_block(
        &mut self,
        workers: &Workers,
        block: &Block,
        read_bodies: impl FnMut(&mut [Body]) -> Result<()> + Send,
    ) -> Result<[Digest; 3]> {
        let (height, expected_height) = (block.height, self.window.get_height() + 1);
        ensure!(height == expected_height, "block height is {height}, expected {expected_height}");
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.executor.execute_block(workers, self.accounts.get_accounts(), &self.window, block, read_bodies)?;

        let (receipts, changes) = (self.executor.get_receipts(), self.executor.get_changes());
        let hash_accounts = || self.accounts.build_overlay(workers, changes, &mut self.tree_overlay);
        let hash_window_and_outputs = || {
            let ids = receipts.iter().map(|receipt| &receipt.transaction_id);
            self.window_overlay = self.window.build_overlay(workers, height, ids);
            [
                self.window.compute_root(workers, Some(&self.window_overlay)),
                commit_records(workers, Tag::Receipts, receipts),
                commit_records(workers, Tag::WriteSet, changes),
            ]
        };
        let (accounts_root, [window_root, receipts_root, write_set_digest]) =
            workers.join_tasks(receipts.len(), hash_accounts, hash_window_and_outputs);
        Ok([hash_state(height, &accounts_root, &window_root), receipts_root, write_set_digest])
    }

    /// Returns the receipts and the changes of the pending block.
    pub fn get_outputs(&self) -> (&[Receipt], &[Change]) {
        (self.executor.get_receipts(), self.executor.get_changes())
    }

    /// Merges the overlay of the pending block into the committed state (X8).
    pub fn commit_block(&mut self, workers: &Workers) -> Result<()> {
        self.accounts.merge_overlay(workers, self.executor.get_changes(), &self.tree_overlay)?;
        self.window.merge_overlay(workers, std::mem::take(&mut self.window_overlay))
    }

    /// Applies a write set (E17) while it is read. After an error the state is undefined, which X2 permits.
    pub fn apply_write_set(&mut self, workers: &Workers, header: &WriteSetHeader, input: &mut impl Read) -> Result<()> {
        let (height, new_height) = (self.window.get_height(), header.new_height);
        ensure!(new_height > height, "new_height {new_height} is not above the state's height {height}");
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");

        let mut min_id = 0;
        read_batches(input, header.change_count, |changes: &[Change]| {
            let mut account_count = self.accounts.get_accounts().len();
            for id in changes.iter().map(|change| change.id as usize) {
                ensure!(id >= min_id, "change ids are not strictly ascending: {id} follows {}", min_id - 1);
                ensure!(id < MAX_ACCOUNTS, "change id {id} is not below MAX_ACCOUNTS");
                ensure!(id <= account_count, "change id {id} exceeds account_count {account_count}");
                min_id = id + 1;
                account_count = account_count.max(min_id);
            }
            self.accounts.build_overlay(workers, changes, &mut self.tree_overlay);
            self.accounts.merge_overlay(workers, changes, &self.tree_overlay)
        })?;

        let max_expiry = new_height + MAX_LIFETIME;
        read_batches(input, header.id_count, |ids: &[TransactionId]| {
            for expiry in ids.iter().map(TransactionId::get_expiry) {
                ensure!(expiry <= max_expiry, "expiry {expiry} exceeds new_height + MAX_LIFETIME = {max_expiry}");
            }
            let overlay = self.window.build_overlay(workers, new_height, ids.iter());
            self.window.merge_overlay(workers, overlay)
        })
    }
}

/// Reads `record_count` records in batches. With no records, `process_batch` is called once with an empty batch.
fn read_batches<T: Pod>(
    input: &mut impl Read,
    record_count: u32,
    mut process_batch: impl FnMut(&[T]) -> Result<()>,
) -> Result<()> {
    let mut batch = MappedArray::<T>::default();
    let mut remaining_count = record_count as usize;
    loop {
        batch.resize(remaining_count.min(APPLY_BATCH_RECORDS))?;
        input.read_exact(bytemuck::cast_slice_mut(&mut batch)).context("cannot read the write set")?;
        process_batch(&batch)?;
        remaining_count -= batch.len();
        if remaining_count == 0 {
            return Ok(());
        }
    }
}
