//! Executes a block (E6, V11, V39) against the committed state, which it only reads.

use std::cell::OnceCell;
use std::io::Read;

use anyhow::{Context, Result};
use bytemuck::Zeroable;

use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::holds::HoldOverlay;
use crate::ledger::Ledger;
use crate::mapped::MappedArray;
use crate::orders::OrderWindow;
use crate::records::{
    Account, Block, Body, Change, Hold, NO_ACCOUNT, Receipt, RuleVersion, Summary, TransactionHash, WindowKey,
};
use crate::screening::{
    Candidate, assign_key_indexes, assign_payment_indexes, screen_bodies, skip_repeats, skip_ungrouped_legs,
};
use crate::state::{Accounts, CommittedState};
use crate::totals::Totals;
use crate::witness::Witness;
use crate::workers::Workers;
use crate::working_set::WorkingSet;

/// The bodies whose index groups are prefetched together.
const SCREEN_BATCH_BODIES: usize = 256;
/// Each task wakes the sender and another thread, so a large block has several batches per task.
const MAX_TASK_BATCHES: usize = 16;
const READ_TASK_COUNT: usize = 16;

/// Holds the outputs of the last block. Its buffers are reused, so that they cause no page faults.
#[derive(Default)]
pub struct BlockExecutor {
    candidates: Vec<Candidate>,
    id_pairs: Vec<[u32; 2]>,
    witness: Witness,
    working_set: WorkingSet,
    opened_counts: Totals,
    receipts: MappedArray<Receipt>,
    hold_changes: Vec<Change<Hold>>,
    payment_hashes: Vec<TransactionHash>,
    added_keys: Vec<WindowKey>,
    summary: Option<Summary>,
}

pub struct Outputs<'a> {
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change<Account>],
    pub account_count: usize,
    pub opened_counts: &'a Totals,
    /// Empty for a full state.
    pub witness: &'a Witness,
    pub hold_changes: &'a [Change<Hold>],
    pub payment_hashes: &'a [TransactionHash],
    pub added_keys: &'a [WindowKey],
    /// `None` under rule version 1.
    pub summary: Option<Summary>,
}

impl BlockExecutor {
    /// Reads the bodies, and hashes earlier ones meanwhile.
    pub fn read_block(
        &mut self,
        workers: &Workers,
        state: &CommittedState,
        orders: Option<&OrderWindow>,
        block: &Block,
        bodies: &mut MappedArray<Body>,
        input: &mut (impl Read + Send),
    ) -> Result<()> {
        bodies.resize(block.body_count)?;
        self.candidates.resize(block.body_count, Candidate::zeroed());
        self.id_pairs.resize(block.body_count, [0; 2]);
        let task_length =
            (block.body_count / READ_TASK_COUNT / SCREEN_BATCH_BODIES).clamp(1, MAX_TASK_BATCHES) * SCREEN_BATCH_BODIES;
        let batches = bodies.chunks_mut(task_length).map(|batch| {
            input.read_exact(bytemuck::cast_slice_mut(batch)).context("cannot read the bodies").map(|()| batch)
        });
        let outputs = self.candidates.chunks_mut(task_length).zip(self.id_pairs.chunks_mut(task_length));
        workers.try_run_tasks(block.body_count, batches.zip(outputs), |(batch, (candidates, id_pairs))| {
            let outputs = candidates.chunks_mut(SCREEN_BATCH_BODIES).zip(id_pairs.chunks_mut(SCREEN_BATCH_BODIES));
            for (bodies, (candidates, id_pairs)) in batch?.chunks(SCREEN_BATCH_BODIES).zip(outputs) {
                screen_bodies(state, orders, block, bodies, candidates, id_pairs);
            }
            Ok(())
        })
    }

    /// Executes the bodies that `read_block` read. The rest of `input` is the witness.
    pub fn execute_block(
        &mut self,
        workers: &Workers,
        state: &CommittedState,
        block: &Block,
        bodies: &[Body],
        input: &mut (impl Read + Send),
    ) -> Result<()> {
        let initial_supply = state.get_supply_for_version(block.version)?;
        let expired_holds = state.holds.list_expired_holds(block.time_ms);
        let released_holds = expired_holds.iter().filter(|stored| stored.hold.is_hold());
        let id_pairs = self.id_pairs.iter().copied().chain(released_holds.map(|stored| [stored.hold.from, NO_ACCOUNT]));
        let resolve_references = || self.working_set.resolve_references(state.accounts.get_account_count(), id_pairs);
        let find_repeats = || {
            skip_ungrouped_legs(bodies, &mut self.candidates);
            if block.version == RuleVersion::Four {
                assign_payment_indexes(&mut self.candidates);
                assign_key_indexes(&mut self.candidates);
            } else {
                skip_repeats(&mut self.candidates);
                assign_payment_indexes(&mut self.candidates);
            }
        };
        let index_bodies = || workers.join_tasks(bodies.len() / 4, resolve_references, find_repeats);
        match &state.accounts {
            Accounts::Full(pages) => {
                index_bodies();
                self.working_set.load_accounts(workers, |ids, records| {
                    pages.copy_records(ids, records);
                    Ok(())
                })?;
            }
            Accounts::Partial(branches) => {
                let read_witness = || {
                    self.witness.read_proofs(
                        workers,
                        input,
                        block.witness_bytes,
                        branches.account_count,
                        branches.get_roots(),
                    )
                };
                workers.join_tasks(bodies.len(), read_witness, index_bodies).0.context("witness")?;
                self.working_set.load_accounts(workers, |ids, records| self.witness.copy_accounts(ids, records))?;
            }
        }

        // A post or a void has two receipts.
        let max_receipt_count = expired_holds.len() + 2 * bodies.len();
        self.receipts.resize(max_receipt_count)?;
        self.payment_hashes.clear();
        self.added_keys.clear();
        let mut ledger = Ledger {
            block,
            bodies,
            candidates: &self.candidates,
            accounts: &mut self.working_set,
            holds: HoldOverlay::new(&state.holds),
            supply: initial_supply.unwrap_or(0),
            opened_counts: state.accounts.get_opened_counts().clone(),
            authorities: OnceCell::new(),
            consumed_flags: vec![false; bodies.len()],
            payment_hashes: &mut self.payment_hashes,
            executed_flags: vec![false; bodies.len()],
            added_keys: &mut self.added_keys,
            unused_receipts: self.receipts.iter_mut(),
        };
        ledger
            .execute_block(&expired_holds)
            .context("the state violates V25 or V62: an account or a record is missing, or a sum overflows")?;
        ledger.holds.write_changes(&mut self.hold_changes);
        self.summary = initial_supply.map(|_| Summary {
            salt: truncate_digest(hash_parts(
                Tag::Salt,
                &[&block.height.to_le_bytes(), &state.accounts.compute_root()],
            )),
            supply: ledger.supply,
            // Under rule version 4, `set_floor_ms` replaces it.
            window_bound: block
                .height
                .saturating_sub(block.settings.max_lifetime)
                .max(state.payments.get_payments_after()),
        });
        let receipt_count = max_receipt_count - ledger.unused_receipts.len();
        self.opened_counts = ledger.opened_counts;
        self.receipts.resize(receipt_count)?;
        if state.accounts.is_partial() {
            self.witness.append_accounts(self.working_set.get_account_count())?;
        }
        self.working_set.retain_changes()
    }

    pub fn set_floor_ms(&mut self, floor_ms: u64) {
        self.summary = self.summary.map(|summary| Summary { window_bound: floor_ms, ..summary });
    }

    pub fn get_outputs(&self) -> Outputs<'_> {
        Outputs {
            receipts: &self.receipts,
            changes: self.working_set.get_changes(),
            account_count: self.working_set.get_account_count(),
            opened_counts: &self.opened_counts,
            witness: &self.witness,
            hold_changes: &self.hold_changes,
            payment_hashes: &self.payment_hashes,
            added_keys: &self.added_keys,
            summary: self.summary,
        }
    }
}
