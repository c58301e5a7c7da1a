//! Executes a block (E6, V11) against the committed state, which it only reads.

use std::cell::OnceCell;

use anyhow::{Context, Result};
use bytemuck::Zeroable;

use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::holds::HoldOverlay;
use crate::ledger::Ledger;
use crate::mapped::MappedArray;
use crate::records::{Account, Block, Body, Change, Hold, Receipt, Summary, TransactionHash};
use crate::screening::{Candidate, assign_payment_indexes, screen_bodies, skip_repeats_and_ungrouped_legs};
use crate::state::CommittedState;
use crate::workers::Workers;
use crate::working_set::WorkingSet;

const SCREEN_TASK_BODIES: usize = 256;

/// Holds the outputs of the last block. Its buffers are reused, so that they cause no page faults.
#[derive(Default)]
pub struct BlockExecutor {
    bodies: MappedArray<Body>,
    candidates: Vec<Candidate>,
    id_pairs: Vec<[u32; 2]>,
    working_set: WorkingSet,
    receipts: MappedArray<Receipt>,
    hold_changes: Vec<Change<Hold>>,
    payment_hashes: Vec<TransactionHash>,
    summary: Option<Summary>,
}

pub struct Outputs<'a> {
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change<Account>],
    pub hold_changes: &'a [Change<Hold>],
    pub payment_hashes: &'a [TransactionHash],
    /// `None` under rule version 1.
    pub summary: Option<Summary>,
}

impl BlockExecutor {
    /// `read_bodies` fills its argument with the next bodies of the block. Earlier ones are hashed meanwhile.
    pub fn read_block(
        &mut self,
        workers: &Workers,
        state: &CommittedState,
        block: &Block,
        mut read_bodies: impl FnMut(&mut [Body]) -> Result<()> + Send,
    ) -> Result<()> {
        self.bodies.resize(block.body_count)?;
        self.candidates.resize(block.body_count, Candidate::zeroed());
        self.id_pairs.resize(block.body_count, [0; 2]);
        let batches = self.bodies.chunks_mut(SCREEN_TASK_BODIES).map(|batch| read_bodies(batch).map(|()| batch));
        let outputs = self.candidates.chunks_mut(SCREEN_TASK_BODIES).zip(self.id_pairs.chunks_mut(SCREEN_TASK_BODIES));
        workers.try_run_tasks(block.body_count, batches.zip(outputs), |(batch, (candidates, id_pairs))| {
            batch.map(|bodies| screen_bodies(state, block, bodies, candidates, id_pairs))
        })
    }

    /// Executes the bodies that `read_block` read.
    pub fn execute_block(&mut self, workers: &Workers, state: &CommittedState, block: &Block) -> Result<()> {
        let initial_supply = state.get_supply_for_version(block.version)?;
        let (bodies, expired_holds) = (&*self.bodies, state.holds.list_expired_holds(block.time_ms));
        let id_pairs = self.id_pairs.iter().copied().chain(expired_holds.iter().map(|stored| [stored.hold.from; 2]));
        let load_accounts = || self.working_set.load_accounts(workers, state.accounts.get_records(), id_pairs);
        let find_repeats = || {
            skip_repeats_and_ungrouped_legs(bodies, &mut self.candidates);
            assign_payment_indexes(&mut self.candidates);
        };
        workers.join_tasks(bodies.len() / 4, load_accounts, find_repeats).0?;

        // A post or a void has two receipts.
        let max_receipt_count = expired_holds.len() + 2 * bodies.len();
        self.receipts.resize(max_receipt_count)?;
        self.payment_hashes.clear();
        let mut ledger = Ledger {
            block,
            bodies,
            candidates: &self.candidates,
            accounts: &mut self.working_set,
            holds: HoldOverlay::new(&state.holds),
            supply: initial_supply.unwrap_or(0),
            opened_counts: state.accounts.get_totals().clone(),
            authorities: OnceCell::new(),
            consumed_flags: vec![false; bodies.len()],
            payment_hashes: &mut self.payment_hashes,
            unused_receipts: self.receipts.iter_mut(),
        };
        ledger.execute_block(&expired_holds).context("the state violates V25: a hold names an unknown account")?;
        ledger.holds.write_changes(&mut self.hold_changes);
        self.summary = initial_supply.map(|_| Summary {
            salt: truncate_digest(hash_parts(
                Tag::Salt,
                &[&block.height.to_le_bytes(), &state.accounts.compute_root()],
            )),
            supply: ledger.supply,
            payments_after: block
                .height
                .saturating_sub(block.settings.max_lifetime)
                .max(state.payments.get_payments_after()),
        });
        let receipt_count = max_receipt_count - ledger.unused_receipts.len();
        self.receipts.resize(receipt_count)?;
        self.working_set.retain_changes()
    }

    pub fn get_outputs(&self) -> Outputs<'_> {
        Outputs {
            receipts: &self.receipts,
            changes: self.working_set.get_changes(),
            hold_changes: &self.hold_changes,
            payment_hashes: &self.payment_hashes,
            summary: self.summary,
        }
    }
}
