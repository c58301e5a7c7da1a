//! The stages of block execution (E6, V11, V39), with buffers that are reused across blocks.

use crate::applier::Ledger;
use crate::attestation::{Attestation, BlockInput, InputDigest};
use crate::block_orders::BlockOrders;
use crate::bucket_roots::Addition;
use crate::hashing::{Digest, Tag, hash_parts};
use crate::ledger_view::Block;
use crate::merkle::{commit_blinded_receipts, commit_records, commit_salted_receipts, commit_sealed_keys};
use crate::order_window::{OrderWindow, Seal, WindowBounds};
use crate::parallel::join_tasks;
use crate::payment_window::BlockPayments;
use crate::preparation::{PreparedBodies, TransactionCursor, WindowLookups, fill_release_ids};
use crate::records::{Account, Change, Hold, Receipt, RuleVersion, Summary, U64};
use crate::sequencer::{process_transactions, release_expired_holds};
use crate::state::{Snapshot, State};
use crate::working_set::WorkingSet;
use anyhow::Result;
use std::io::{Read, Take};
use std::sync::Arc;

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
    /// Present under rule version 4.
    pub seal: Option<Seal>,
    /// Present under rule version 4.
    pub attestation: Option<Attestation>,
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change<Account>],
    pub hold_changes: Vec<Change<Hold>>,
}

/// What a block adds to the windows. Each rule version leaves the fields of the others empty.
#[derive(Default)]
struct WindowAdditions {
    ids: Vec<Addition>,
    payments: BlockPayments,
    orders: BlockOrders,
}

#[derive(Default)]
pub struct BlockExecutor {
    chain_id: [u8; 32],
    input_prefix: Arc<Vec<u8>>,
    prepared: PreparedBodies,
    working_set: WorkingSet,
    receipts: Vec<Receipt>,
}

impl BlockExecutor {
    pub fn new(chain_id: [u8; 32]) -> Self {
        Self { chain_id, ..Self::default() }
    }

    /// Returns the empty buffer for the bytes that precede the next block's bodies in `input_digest` (X18).
    pub fn reset_input_prefix(&mut self) -> &mut Vec<u8> {
        let prefix = Arc::make_mut(&mut self.input_prefix);
        prefix.clear();
        prefix
    }

    /// Reads the bodies of `block` and any witness from `input`, and executes them into a pending version of `state`.
    pub fn execute_block(
        &mut self,
        state: &mut State,
        block: &Block,
        input: &mut Take<impl Read + Send>,
    ) -> Result<Outputs<'_>> {
        if is_oversized(block) {
            self.receipts = Vec::new();
        }
        let version = block.version.get_state_version();
        let mut pending = Snapshot { version, height: block.height, ..state.get_parent().clone() };
        let has_orders = version == RuleVersion::Four;
        if has_orders && state.order_window.is_none() {
            let carry_second;
            (pending.bounds, carry_second) = WindowBounds::from_upgrade(block);
            state.order_window = Some(OrderWindow::from_payments(&state.payment_window, carry_second));
        }
        let window_floor = if has_orders { pending.bounds.floor_ms } else { pending.payments_after };
        self.prepared.read_bodies(&self.chain_id, block, window_floor, input)?;
        let input_digest = has_orders.then(|| {
            let (prefix, bodies) = (Arc::clone(&self.input_prefix), self.prepared.share_bodies());
            InputDigest::start_hashing(BlockInput { prefix, bodies, body_count: block.body_count })
        });
        self.prepared.exclude_skipped_legs((!has_orders).then_some(&state.replay_window));
        self.prepared.resolve_holds(&state.holds);
        let additions = self.execute_bodies(state, block, &mut pending, input)?;
        if version == RuleVersion::Two {
            pending.payments_after =
                pending.payments_after.max(block.height.saturating_sub(block.settings.max_lifetime));
        }
        let mut summary = (version >= RuleVersion::Two).then(|| build_summary(&pending)).transpose()?;
        let (changes, hold_changes) = (self.working_set.extract_changes(), state.holds.list_changes());
        if !hold_changes.is_empty() {
            fill_release_ids(&mut self.receipts);
        }

        let State { accounts, slot_tree, holds, replay_window, payment_window, order_window, .. } = state;
        let (receipts, receipt_count) = (self.receipts.as_slice(), self.receipts.len());
        let write_accounts = || accounts.push_version(pending.accounts, changes);
        let write_slots = || slot_tree.push_version(pending.slots, &hold_changes);
        let update_holds = || join_tasks(hold_changes.len(), || holds.finish_block(&hold_changes), write_slots).1;
        let compute_window_root = || {
            replay_window.roots.append_hashes(&additions.ids);
            replay_window.roots.finish_version(block.height + 1)
        };
        let compute_payments_root = || {
            payment_window.record_payments(block.height, &additions.payments);
            payment_window.roots.finish_version(pending.payments_after + 1)
        };
        let update_windows = || {
            let Some(window) = order_window else {
                return (join_tasks(receipt_count, compute_window_root, compute_payments_root), None);
            };
            let seal = window.finish_block(block, &additions.orders.list_additions(), &mut pending.bounds);
            let window_root = window.roots.finish_version(pending.bounds.get_min_second());
            let sealed_root = commit_sealed_keys(&seal.keys);
            ((window_root, Digest::default()), Some((seal, sealed_root)))
        };
        let compute_digests = || commit_outputs(version, summary.as_ref(), receipts, changes, &hold_changes);
        let ((slots, accounts), (((window_root, payments_root), sealed), (receipts_root, changes_roots))) = join_tasks(
            receipt_count,
            || join_tasks(hold_changes.len(), update_holds, write_accounts),
            || join_tasks(receipt_count, update_windows, compute_digests),
        );
        (pending.accounts, pending.slots) = (accounts?, slots?);
        if let Some(summary) = &mut summary {
            summary.window_floor = U64::new(if has_orders { pending.bounds.floor_ms } else { pending.payments_after });
        }
        let write_set_digest = compute_write_set_digest(summary.as_ref(), &changes_roots, sealed.as_ref());
        pending.state_root = pending.compute_state_root(&window_root, &payments_root)?;
        let execution_result = [pending.state_root, receipts_root, write_set_digest];
        let parent_root = state.get_parent().state_root;
        let attestation = input_digest.map(|input_digest| Attestation { parent_root, input_digest, execution_result });
        state.pending.push_back(pending);
        let seal = sealed.map(|(seal, _)| seal);
        Ok(Outputs { execution_result, summary, seal, attestation, receipts, changes, hold_changes })
    }

    /// Looks up, in parallel, what the rules read, and then runs them.
    fn execute_bodies(
        &mut self,
        state: &mut State,
        block: &Block,
        pending: &mut Snapshot,
        input: &mut Take<impl Read + Send>,
    ) -> Result<WindowAdditions> {
        let Self { prepared, working_set, receipts, .. } = self;
        let Snapshot { accounts: version, bounds, totals, .. } = pending;
        let State { accounts, holds, replay_window, payment_window, order_window, .. } = state;
        let expired_slots = holds.list_expired_slots(block.time_ms);
        let mut list_accounts =
            || working_set.collect_references(prepared, holds, &expired_slots, version.record_count);
        let (mut lookups, mut additions) = (WindowLookups::default(), WindowAdditions::default());
        let look_up_windows = || {
            if let Some(window) = order_window {
                (lookups.orders, additions.orders) =
                    BlockOrders::resolve_keys(window, bounds.get_min_second(), prepared.list_window_keys());
                return;
            }
            let insert_ids = || replay_window.insert_ids(prepared.get_ids(), block.height);
            let resolve_payments = || payment_window.resolve_payments(prepared.list_payment_hashes());
            ((lookups.payments, additions.payments), (lookups.is_executed, additions.ids)) =
                join_tasks(block.body_count, resolve_payments, insert_ids);
        };
        let look_up_state = || join_tasks(block.body_count, &mut list_accounts, look_up_windows);
        join_tasks(block.body_count, || accounts.read_witness(*version, input), look_up_state).0?;
        working_set.load_accounts(accounts, *version)?;

        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        if is_oversized(block) {
            crate::heap::trim_heap();
        }
        receipts.clear();
        receipts.reserve(block.body_count);
        let WindowAdditions { payments, orders, .. } = &mut additions;
        let mut ledger = Ledger { block, accounts: working_set, holds, payments, orders, totals, receipts };
        release_expired_holds(&mut ledger, &expired_slots)?;
        let segment_length = if is_oversized(block) { BODIES_PER_SEGMENT } else { block.body_count.max(1) };
        for start in (0..block.body_count).step_by(segment_length) {
            let end = block.body_count.min(start + segment_length);
            process_transactions(&mut ledger, TransactionCursor::new(prepared, start..end, &lookups))?;
            if is_oversized(block) {
                prepared.deallocate_bodies(end);
            }
        }
        Ok(additions)
    }
}

/// V20. `pending` still has the accounts of its parent. Leaves `window_floor` to the caller, because V41 can raise it.
fn build_summary(pending: &Snapshot) -> Result<Summary> {
    let accounts_root = pending.accounts.compute_commitment(Tag::Accounts);
    let [salt, _]: [[u8; 16]; 2] =
        bytemuck::cast(hash_parts(Tag::Salt, &[&pending.height.to_le_bytes(), &accounts_root]));
    let supply = U64::new(pending.totals.get_checked_supply()?);
    Ok(Summary { salt, supply, window_floor: U64::default() })
}

/// Returns `receipts_root`, and the commitments to `changes` and `hold_changes` (E16, V21, V22, V64).
fn commit_outputs(
    version: RuleVersion,
    summary: Option<&Summary>,
    receipts: &[Receipt],
    changes: &[Change<Account>],
    hold_changes: &[Change<Hold>],
) -> (Digest, [Digest; 2]) {
    let compute_receipts_root = || match summary {
        None => commit_records(Tag::Receipts, receipts),
        Some(summary) if version == RuleVersion::Four => commit_blinded_receipts(&summary.salt, receipts),
        Some(summary) => commit_salted_receipts(&summary.salt, receipts),
    };
    let commit_changes = || [commit_records(Tag::Changes, changes), commit_records(Tag::Changes, hold_changes)];
    join_tasks(receipts.len(), compute_receipts_root, commit_changes)
}

/// E16, V21, V47. `sealed` has the seal and its `sealed_root`.
fn compute_write_set_digest(
    summary: Option<&Summary>,
    changes_roots: &[Digest; 2],
    sealed: Option<&(Seal, Digest)>,
) -> Digest {
    let changes_digest = summary.map_or(changes_roots[0], |summary| {
        hash_parts(Tag::WriteSet, &[bytemuck::bytes_of(summary), changes_roots.as_flattened()])
    });
    sealed.map_or(changes_digest, |(seal, sealed_root)| {
        hash_parts(Tag::SealedWriteSet, &[bytemuck::bytes_of(&seal.range), sealed_root, &changes_digest])
    })
}
