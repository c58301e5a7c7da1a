//! The stages of block execution (E6, V11), with buffers that are reused across blocks.

use crate::applier::Ledger;
use crate::arena::WriteMode;
use crate::bucket_roots::Addition;
use crate::hashing::{Digest, Tag, hash_parts};
use crate::ledger_view::Block;
use crate::merkle::{commit_records, commit_salted_receipts};
use crate::parallel::join_tasks;
use crate::payment_window::BlockPayments;
use crate::preparation::{PreparedBodies, TransactionCursor, fill_release_ids};
use crate::records::{Account, Change, Hold, Receipt, RuleVersion, Summary, U64};
use crate::sequencer::{process_transactions, release_expired_holds};
use crate::state::{Snapshot, State};
use crate::totals::Totals;
use crate::working_set::WorkingSet;
use anyhow::Result;
use std::io::Read;

/// Bodies that an oversized block executes between two deallocations.
const BODIES_PER_SEGMENT: usize = 1 << 16;

/// Such a block stays within the memory limit only if its bodies and receipts are not resident together. It has
/// rule version 1, so no group crosses a segment boundary.
fn is_oversized(block: &Block) -> bool {
    block.body_count > RuleVersion::Two.get_max_body_count()
}

pub struct Outputs<'a> {
    /// `state_root`, `receipts_root` and `write_set_digest`.
    pub execution_result: [Digest; 3],
    /// Absent under rule version 1.
    pub summary: Option<Summary>,
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change<Account>],
    pub hold_changes: Vec<Change<Hold>>,
}

#[derive(Default)]
pub struct BlockExecutor {
    chain_id: [u8; 32],
    prepared: PreparedBodies,
    working_set: WorkingSet,
    receipts: Vec<Receipt>,
}

impl BlockExecutor {
    pub fn new(chain_id: [u8; 32]) -> Self {
        Self { chain_id, ..Self::default() }
    }

    /// Reads the bodies of `block` from `input` and executes them into a pending version of `state`.
    pub fn execute_block(&mut self, state: &mut State, block: &Block, input: &mut impl Read) -> Result<Outputs<'_>> {
        if is_oversized(block) {
            self.receipts = Vec::new();
        }
        self.prepared.read_bodies(&self.chain_id, block, state.committed.payments_after, input)?;
        self.prepared.exclude_skipped_legs(&state.replay_window);
        self.prepared.resolve_holds(&state.holds);
        let version = block.version.get_state_version();
        let mut pending = Snapshot { version, height: block.height, ..state.committed.clone() };
        let (additions, payments) = self.execute_bodies(state, block, &mut pending.totals)?;
        let mut summary = None;
        if block.version >= RuleVersion::Two {
            pending.payments_after =
                pending.payments_after.max(block.height.saturating_sub(block.settings.max_lifetime));
            summary = Some(build_summary(&state.committed, &pending)?);
        }
        let (changes, hold_changes) = (self.working_set.extract_changes(), state.holds.list_changes());
        if !hold_changes.is_empty() {
            fill_release_ids(&mut self.receipts);
        }

        let State { account_tree, slot_tree, holds, replay_window, payment_window, .. } = state;
        let (receipts, receipt_count) = (self.receipts.as_slice(), self.receipts.len());
        let write_accounts = || account_tree.write_changes(pending.accounts, changes, WriteMode::CopyOnWrite);
        let write_slots = || slot_tree.write_changes(pending.slots, &hold_changes, WriteMode::CopyOnWrite);
        let update_holds = || join_tasks(hold_changes.len(), || holds.finish_block(&hold_changes), write_slots).1;
        let compute_window_root = || {
            replay_window.roots.append_hashes(&additions);
            replay_window.roots.finish_version(block.height)
        };
        let compute_payments_root = || {
            payment_window.record_payments(block.height, &payments);
            payment_window.roots.finish_version(pending.payments_after)
        };
        let compute_window_roots = || join_tasks(receipt_count, compute_window_root, compute_payments_root);
        let compute_digests = || commit_outputs(summary.as_ref(), receipts, changes, &hold_changes);
        let ((slots, accounts), ((window_root, payments_root), (receipts_root, write_set_digest))) = join_tasks(
            receipt_count,
            || join_tasks(hold_changes.len(), update_holds, write_accounts),
            || join_tasks(receipt_count, compute_window_roots, compute_digests),
        );
        (pending.accounts, pending.slots) = (accounts?, slots?);
        let state_root = state.pending.insert(pending).compute_state_root(&window_root, &payments_root)?;
        let execution_result = [state_root, receipts_root, write_set_digest];
        Ok(Outputs { execution_result, summary, receipts, changes, hold_changes })
    }

    /// Looks up, in parallel, what the rules read, and then runs them. Returns the additions to both windows.
    fn execute_bodies(
        &mut self,
        state: &mut State,
        block: &Block,
        totals: &mut Totals,
    ) -> Result<(Vec<Addition>, BlockPayments)> {
        let Self { prepared, working_set, receipts, .. } = self;
        let State { committed, account_tree, holds, replay_window, payment_window, .. } = state;
        let expired_slots = holds.list_expired_slots(block.time_ms);
        let load_accounts = || {
            working_set.collect_references(prepared, holds, &expired_slots);
            working_set.load_accounts(account_tree, committed.accounts);
        };
        let insert_ids = || replay_window.insert_ids(prepared.get_ids(), block.height);
        let resolve_payments = || payment_window.resolve_payments(prepared.list_payment_hashes());
        let ((), ((payment_handles, mut payments), (is_executed, additions))) =
            join_tasks(block.body_count, load_accounts, || join_tasks(block.body_count, resolve_payments, insert_ids));

        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        if is_oversized(block) {
            crate::heap::trim_heap();
        }
        receipts.clear();
        receipts.reserve(block.body_count);
        let mut ledger = Ledger { block, accounts: working_set, holds, payments: &mut payments, totals, receipts };
        release_expired_holds(&mut ledger, &expired_slots)?;
        let segment_length = if is_oversized(block) { BODIES_PER_SEGMENT } else { block.body_count.max(1) };
        for start in (0..block.body_count).step_by(segment_length) {
            let end = block.body_count.min(start + segment_length);
            process_transactions(
                &mut ledger,
                TransactionCursor::new(prepared, start..end, &is_executed, &payment_handles),
            )?;
            if is_oversized(block) {
                prepared.deallocate_bodies(end);
            }
        }
        Ok((additions, payments))
    }
}

/// V20.
fn build_summary(committed: &Snapshot, pending: &Snapshot) -> Result<Summary> {
    let accounts_root = committed.accounts.compute_commitment(Tag::Accounts);
    let [salt, _]: [[u8; 16]; 2] =
        bytemuck::cast(hash_parts(Tag::Salt, &[&pending.height.to_le_bytes(), &accounts_root]));
    let supply = U64::new(pending.totals.get_checked_supply()?);
    Ok(Summary { salt, supply, payments_after: U64::new(pending.payments_after) })
}

/// Returns `receipts_root` and `write_set_digest` (E16, V21, V22).
fn commit_outputs(
    summary: Option<&Summary>,
    receipts: &[Receipt],
    changes: &[Change<Account>],
    hold_changes: &[Change<Hold>],
) -> (Digest, Digest) {
    let compute_receipts_root = || match summary {
        None => commit_records(Tag::Receipts, receipts),
        Some(summary) => commit_salted_receipts(&summary.salt, receipts),
    };
    let compute_write_set_digest = || {
        let changes_root = commit_records(Tag::Changes, changes);
        summary.map_or(changes_root, |summary| {
            let hold_changes_root = commit_records(Tag::Changes, hold_changes);
            hash_parts(Tag::WriteSet, &[bytemuck::bytes_of(summary), &changes_root, &hold_changes_root])
        })
    };
    join_tasks(receipts.len(), compute_receipts_root, compute_write_set_digest)
}
