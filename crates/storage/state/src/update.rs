//! Advances the certified state by one block. The update is computed first, usually before the block is final.

use std::sync::Arc;

use qledger_types::merkle;
use qledger_types::{
    AccountChange, AuxiliaryState, ExecutionResult, Hash, HashTag, Height, HoldChange, MAX_HOLDS, NO_ACCOUNT, Outputs,
};

use crate::block_changes::BlockChanges;
use crate::delta::{Delta, LeafReads, SharedShard, split_changes};
use crate::invariants::{Baseline, check_named_accounts, check_records};
use crate::issuance::{AccountTotals, check_supplies};
use crate::layout::MAX_ACCOUNTS;
use crate::seal_check::check_window;
use crate::shard::SHARD_ACCOUNTS;
use crate::state::{Head, build_top_levels};
use crate::windows::{Windows, WindowsUpdate};
use crate::{BlockInput, CertifiedState, HoldTable, StateError, StateSummary, Witness};

/// Stays valid while the state keeps its height, also if a new checkpoint becomes the base.
pub(crate) struct Update {
    result: ExecutionResult,
    summary: StateSummary,
    shards: Arc<Vec<SharedShard>>,
    holds: HoldTable,
    top_levels: Vec<Vec<Hash>>,
    deltas: Arc<Vec<Delta>>,
    windows: WindowsUpdate,
}

impl CertifiedState {
    /// Checks that the outputs of a candidate for the next block lead to `state_root` and keep the invariants (V26).
    /// Changes nothing that readers see, but saves [`Self::apply_outputs`] its hashing.
    pub fn check_outputs(&self, block: &BlockInput, outputs: &Outputs, state_root: &Hash) -> Result<(), StateError> {
        self.check_with_witness(block, outputs, state_root, None)
    }

    /// Like [`Self::check_outputs`], and faster with the `witness` that was built for `block`.
    pub fn check_with_witness(
        &self,
        block: &BlockInput,
        outputs: &Outputs,
        state_root: &Hash,
        witness: Option<&Witness>,
    ) -> Result<(), StateError> {
        let witness = witness.filter(|witness| witness.state_root == self.get_summary().state_root);
        let first_reads = witness.map_or(LeafReads::Unverified, LeafReads::Witness);
        retry_with_verified_reads(first_reads, |reads| self.check_outputs_once(block, outputs, state_root, reads))
    }

    fn check_outputs_once(
        &self,
        block: &BlockInput,
        outputs: &Outputs,
        state_root: &Hash,
        reads: LeafReads,
    ) -> Result<(), StateError> {
        let windows = self.shared.windows.lock();
        let (previous, holds) = self.get_holds();
        let get_replaced = |change: &HoldChange| holds.get_slot(change.slot_index.get() as usize).copied();
        let read_key = |id| Ok::<_, StateError>((id, self.read_account(id, false)?.account.map(|account| account.key)));
        let issuers = block.list_issuers().into_iter().filter(|id| *id != NO_ACCOUNT);
        let baseline = Baseline {
            account_count: previous.account_count,
            supply: block.settings.map(|_| self.get_supply()),
            issuer_keys: issuers.map(read_key).collect::<Result<_, _>>()?,
            replaced_holds: outputs.get_hold_changes().iter().filter_map(get_replaced).collect(),
        };
        let (update, named_accounts) = self.workers.run_both(
            outputs.get_receipts().len(),
            || self.prepare_update(&windows, block.height, outputs, state_root, reads),
            || check_named_accounts(block, outputs, &baseline).and_then(|()| check_records(block, outputs, &baseline)),
        );
        let update = update?;
        let totals =
            update.deltas.iter().map(|delta| &delta.totals).fold(AccountTotals::default(), AccountTotals::merge_totals);
        let verdict = (check_supplies(block, outputs, &baseline, &totals).and(named_accounts))
            .and_then(|()| check_window(block, outputs, &previous, &windows, &update.windows));
        if let Err(violation) = verdict {
            return Err(StateError::Violation { height: block.height, violation });
        }
        *self.prepared.lock() = Some(update);
        Ok(())
    }

    /// Applies the outputs of the next block, if they lead to `state_root`. An error leaves the state unchanged.
    pub fn apply_outputs(&self, height: Height, outputs: &Outputs, state_root: &Hash) -> Result<(), StateError> {
        self.apply_and_notify(height, outputs, state_root, || ())
    }

    /// Like [`Self::apply_outputs`]. Calls `notify_visible` once readers see the block, before the shards are updated.
    pub fn apply_and_notify(
        &self,
        height: Height,
        outputs: &Outputs,
        state_root: &Hash,
        notify_visible: impl FnOnce(),
    ) -> Result<(), StateError> {
        let mut windows = self.shared.windows.lock();
        let prepared = self.prepared.lock().take();
        let is_match =
            |update: &Update| update.summary.height == height && update.result == outputs.build_result(*state_root);
        let prepare_update = || {
            retry_with_verified_reads(LeafReads::Unverified, |reads| {
                self.prepare_update(&windows, height, outputs, state_root, reads)
            })
        };
        let update = prepared.filter(is_match).map_or_else(prepare_update, Ok)?;
        self.commit_update(&mut windows, update, outputs.get_changes(), outputs.get_hold_changes(), notify_visible);
        Ok(())
    }

    pub(crate) fn commit_update(
        &self,
        windows: &mut Windows,
        Update { summary, shards, holds, top_levels, deltas, windows: windows_update, .. }: Update,
        changes: &[AccountChange],
        hold_changes: &[HoldChange],
        notify_visible: impl FnOnce(),
    ) {
        let height = summary.height;
        let checkpoint = self.get_checkpoint();
        let mut head = self.shared.head.write();
        let mut held_amounts = std::mem::take(&mut head.held_amounts);
        held_amounts.apply_changes(&head.holds, hold_changes);
        let mut slot_indexes = std::mem::take(&mut head.slot_indexes);
        slot_indexes.apply_changes(&head.holds, hold_changes);
        let mut opened_counts = Arc::clone(&head.opened_counts);
        deltas.iter().for_each(|delta| delta.totals.update_opened_counts(&mut opened_counts));
        let balance_change = deltas.iter().map(|delta| delta.totals.sum_balance_changes()).sum();
        let supply =
            summary.auxiliary.map_or(head.supply.wrapping_add_signed(balance_change), |state| state.supply.into());
        *head = Head {
            opened_counts,
            supply,
            summary,
            checkpoint,
            shards: Arc::clone(&shards),
            holds,
            held_amounts,
            slot_indexes,
            top_levels,
            deltas: Arc::clone(&deltas),
        };
        drop(head);
        *self.shared.visible_height.0.lock() = height;
        self.shared.visible_height.1.notify_all();
        notify_visible();
        self.workers.map_items(&deltas, |delta| delta.merge_into(&shards, height));
        self.shared.head.write().deltas = Arc::default();
        if let Some(blocks) = &mut *self.shared.block_changes.lock() {
            let (accounts, holds) = (changes.to_vec(), hold_changes.to_vec());
            let rekeyed_ids = deltas.iter().flat_map(|delta| &delta.rekeyed_ids).copied().collect();
            blocks.push(Arc::new(BlockChanges { accounts, rekeyed_ids, holds }));
        }
        windows.commit_update(windows_update);
    }

    fn prepare_update(
        &self,
        windows: &Windows,
        height: Height,
        outputs: &Outputs,
        state_root: &Hash,
        reads: LeafReads,
    ) -> Result<Update, StateError> {
        let update = self.compute_update(windows, height, outputs, outputs.get_changes(), reads)?;
        update.summary.check_root(state_root).map(|_| update)
    }

    /// Takes `changes` instead of the account changes of `outputs`.
    pub(crate) fn compute_update(
        &self,
        windows: &Windows,
        height: Height,
        outputs: &Outputs,
        changes: &[AccountChange],
        reads: LeafReads,
    ) -> Result<Update, StateError> {
        let (previous, checkpoint, mut shards, mut shard_roots, mut holds) = {
            let head = self.shared.head.read();
            (
                head.summary,
                Arc::clone(&head.checkpoint),
                Arc::clone(&head.shards),
                head.top_levels[0].clone(),
                head.holds.clone(),
            )
        };
        let reject = |reason| StateError::InvalidWriteSet { height, reason };
        if height != previous.height + 1 || height >= 1 << 63 {
            return Err(reject(format!("the state is at height {}", previous.height)));
        }
        let account_count = count_accounts_after(previous.account_count, changes).map_err(reject)?;
        let slot_indexes = outputs.get_hold_changes().iter().map(|change| change.slot_index.get());
        count_records_after("slot index", holds.get_slot_count(), MAX_HOLDS, slot_indexes).map_err(reject)?;
        holds.apply_changes(outputs.get_hold_changes());
        let prepare_windows = || windows.prepare_update(&previous, &checkpoint, outputs);
        let shard_count = (account_count as usize).div_ceil(SHARD_ACCOUNTS);
        if shard_count > shards.len() {
            Arc::make_mut(&mut shards).resize_with(shard_count, SharedShard::default);
            shard_roots.resize(shard_count, Hash::ZERO);
        }
        let compute_delta =
            |run: &&[AccountChange]| Delta::compute(&checkpoint, &shards, run, account_count as usize, reads);
        let compute_deltas = || self.workers.map_items(&split_changes(changes), compute_delta);
        let (windows, deltas) = self.workers.run_both(outputs.get_receipts().len(), prepare_windows, compute_deltas);
        let deltas = Arc::new(deltas.into_iter().collect::<Result<Vec<_>, _>>()?);
        let windows = windows?;
        let auxiliary = outputs.get_summary().zip(windows.bounds).map(|(summary, bounds)| AuxiliaryState {
            window_root: windows.window_root,
            holds_root: holds.compute_root(),
            supply: summary.supply,
            bounds,
        });
        deltas.iter().flat_map(Delta::list_shard_roots).for_each(|(index, root)| shard_roots[index] = root);
        let top_levels = build_top_levels(shard_roots);
        let accounts_root = compute_accounts_root(account_count, &top_levels);
        let summary = StateSummary::new(height, account_count, accounts_root, windows.window_root, auxiliary);
        let result = outputs.build_result(summary.state_root);
        Ok(Update { result, summary, shards, holds, top_levels, deltas, windows })
    }
}

/// The root and the supply cover every byte that an update reads, so only a refusal needs the checksums. The second
/// attempt uses only verified copies, so no damage can cause its refusal.
fn retry_with_verified_reads<T>(
    first_reads: LeafReads,
    attempt: impl Fn(LeafReads) -> Result<T, StateError>,
) -> Result<T, StateError> {
    attempt(first_reads).or_else(|_| attempt(LeafReads::Verified))
}

pub(crate) fn compute_accounts_root(account_count: u64, top_levels: &[Vec<Hash>]) -> Hash {
    merkle::seal_root(HashTag::Accounts, account_count, &top_levels[top_levels.len() - 1][0])
}

pub(crate) fn count_accounts_after(account_count: u64, changes: &[AccountChange]) -> Result<u64, String> {
    count_records_after("account id", account_count, MAX_ACCOUNTS, changes.iter().map(|change| change.id.get()))
}

/// Checks the indexes of a list's changes as E17 and V23 require.
fn count_records_after(
    name: &str,
    mut record_count: u64,
    limit: u64,
    indexes: impl Iterator<Item = u32>,
) -> Result<u64, String> {
    let mut lowest_index = 0;
    for index in indexes.map(u64::from) {
        let allowed = lowest_index..=record_count.min(limit - 1);
        if !allowed.contains(&index) {
            return Err(format!("a change has {name} {index}, expected {allowed:?}"));
        }
        lowest_index = index + 1;
        record_count = record_count.max(lowest_index);
    }
    Ok(record_count)
}
