//! Applies stored blocks to a state that has no reader yet. It merges their account changes, so that each leaf and node
//! of the tree is hashed once for all of them (`journal/restart-time.md`).

use std::sync::Arc;

use qledger_types::{AccountChange, Hash, Height, Outputs};

use crate::block_changes::{BlockChanges, merge_changes};
use crate::delta::{Delta, LeafReads, SharedShard, get_id, split_changes};
use crate::shard::SHARD_ACCOUNTS;
use crate::state::build_top_levels;
use crate::update::{compute_accounts_root, count_accounts_after};
use crate::{CertifiedState, StateError, StateSummary};

/// The state is valid only between a successful [`Self::verify_state`] and the next block. An error leaves it invalid.
pub struct Replay<'a> {
    state: &'a CertifiedState,
    /// The account changes that the shards lack.
    deferred: Vec<Arc<BlockChanges>>,
    /// After `deferred`.
    account_count: u64,
}

impl<'a> Replay<'a> {
    pub fn new(state: &'a CertifiedState) -> Self {
        Self { state, deferred: Vec::new(), account_count: state.get_summary().account_count }
    }

    pub fn get_account_count(&self) -> u64 {
        self.account_count
    }

    /// Updates the windows and the hold table, and defers the accounts.
    pub fn append_block(&mut self, height: Height, outputs: &Outputs) -> Result<(), StateError> {
        self.account_count = count_accounts_after(self.account_count, outputs.get_changes())
            .map_err(|reason| StateError::InvalidWriteSet { height, reason })?;
        let mut windows = self.state.shared.windows.lock();
        let update = self.state.compute_update(&windows, height, outputs, &[], LeafReads::Verified)?;
        self.state.commit_update(&mut windows, update, &[], outputs.get_hold_changes(), || ());
        let accounts = outputs.get_changes().to_vec();
        self.deferred.push(Arc::new(BlockChanges { accounts, rekeyed_ids: Vec::new(), holds: Vec::new() }));
        Ok(())
    }

    /// Applies the deferred changes, and returns the state if it then has `state_root`.
    pub fn verify_state(&mut self, state_root: &Hash) -> Result<&'a CertifiedState, StateError> {
        let (shared, account_count, mut accounts) = (&self.state.shared, self.account_count, Vec::new());
        merge_changes(&self.deferred, |block| &block.accounts, get_id, |_, change| accounts.push(*change));
        self.deferred.clear();
        let _windows = shared.windows.lock();
        let head = &mut *shared.head.write();
        let (shard_count, mut shard_roots) =
            ((account_count as usize).div_ceil(SHARD_ACCOUNTS), head.top_levels[0].clone());
        Arc::make_mut(&mut head.shards).resize_with(shard_count, SharedShard::default);
        shard_roots.resize(shard_count, Hash::ZERO);
        let StateSummary { height, auxiliary_root, auxiliary, .. } = head.summary;
        // Each delta is merged while its nodes are in the cache. That cannot be repeated, so the reads are verified.
        let apply_run = |run: &&[AccountChange]| {
            let delta =
                Delta::compute(&head.checkpoint, &head.shards, run, account_count as usize, LeafReads::Verified)?;
            delta.merge_into(&head.shards, height);
            Ok::<_, StateError>((Vec::from_iter(delta.list_shard_roots()), delta.totals, delta.rekeyed_ids))
        };
        let (mut rekeyed_ids, mut balance_change) = (Vec::new(), 0);
        for applied in self.state.workers.map_items(&split_changes(&accounts), apply_run) {
            let (roots, totals, ids) = applied?;
            roots.into_iter().for_each(|(index, root)| shard_roots[index] = root);
            totals.update_opened_counts(&mut head.opened_counts);
            balance_change += totals.sum_balance_changes();
            rekeyed_ids.extend(ids);
        }
        if auxiliary.is_none() {
            head.supply = head.supply.wrapping_add_signed(balance_change);
        }
        head.top_levels = build_top_levels(shard_roots);
        let accounts_root = compute_accounts_root(account_count, &head.top_levels);
        head.summary = StateSummary::new(height, account_count, accounts_root, auxiliary_root, auxiliary)
            .check_root(state_root)?;
        if let Some(blocks) = &mut *shared.block_changes.lock() {
            blocks.push(Arc::new(BlockChanges { accounts, rekeyed_ids, holds: Vec::new() }));
        }
        Ok(self.state)
    }
}
