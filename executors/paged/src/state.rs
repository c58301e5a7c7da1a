//! The committed state, the overlay of the pending block, and their roots (E16, V21).

use anyhow::{Context, Result, bail, ensure};

use crate::block::{BlockExecutor, Outputs};
use crate::bucket_roots::WindowRecord;
use crate::hashing::{Tag, commit_records, commit_salted_receipts, hash_parts};
use crate::holds::HoldTable;
use crate::pages::PageStore;
use crate::payments::{PaymentWindow, compute_bucket_record};
use crate::records::{Account, Block, Body, Digest, HEIGHT_LIMIT, RuleVersion, Summary};
use crate::tree::TreeOverlay;
use crate::window::{Window, WindowOverlay};
use crate::workers::Workers;

pub struct CommittedState {
    pub accounts: PageStore<Account>,
    pub window: Window,
    pub payments: PaymentWindow,
    pub holds: HoldTable,
    /// `None` in a state of version 1, whose `payments` and `holds` are empty.
    pub supply: Option<u64>,
}

/// Under rule version 1, `auxiliary_root` is `window_root`.
fn hash_state(height: u64, accounts_root: &Digest, auxiliary_root: &Digest) -> Digest {
    hash_parts(Tag::State, &[&height.to_le_bytes(), accounts_root, auxiliary_root])
}

/// `roots` are `window_root`, `payments_root` and `holds_root`.
fn hash_auxiliary(roots: [Digest; 3], supply: u64, payments_after: u64) -> Digest {
    hash_parts(Tag::Auxiliary, &[roots.as_flattened(), &supply.to_le_bytes(), &payments_after.to_le_bytes()])
}

/// Returns `receipts_root` and `write_set_digest`.
fn hash_outputs(workers: &Workers, outputs: &Outputs) -> [Digest; 2] {
    let changes_digest = commit_records(workers, Tag::WriteSet, outputs.changes);
    let Some(summary) = &outputs.summary else {
        return [commit_records(workers, Tag::Receipts, outputs.receipts), changes_digest];
    };
    let hold_changes_digest = commit_records(workers, Tag::WriteSet, outputs.hold_changes);
    [
        commit_salted_receipts(workers, summary.salt, outputs.receipts),
        hash_parts(Tag::SummarizedWriteSet, &[bytemuck::bytes_of(summary), &changes_digest, &hold_changes_digest]),
    ]
}

impl CommittedState {
    /// Returns `state_root`.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        let (window_root, payments_after) = (self.window.compute_root(workers), self.payments.get_payments_after());
        let auxiliary_root = self.supply.map_or(window_root, |supply| {
            let payments_root = self.payments.compute_root(workers, payments_after, None);
            hash_auxiliary([window_root, payments_root, self.holds.get_slots().compute_root()], supply, payments_after)
        });
        hash_state(self.window.get_height(), &self.accounts.compute_root(), &auxiliary_root)
    }

    /// V5.
    pub fn compute_supply(&self) -> Result<u64> {
        let supply = self.accounts.get_totals().amount + self.holds.get_slots().get_totals().amount;
        u64::try_from(supply).ok().with_context(|| format!("supply {supply} exceeds 2^64 - 1"))
    }

    /// Returns `supply` as a request of `version` sees it, after any upgrade. Fails if V6 forbids the request.
    pub fn get_supply_for_version(&self, version: RuleVersion) -> Result<Option<u64>> {
        match (version, self.supply) {
            (RuleVersion::One, Some(_)) => bail!("the request has rule version 1, but the state has version 2"),
            (RuleVersion::Two | RuleVersion::Three, None) => {
                self.compute_supply().map(Some).context("cannot upgrade the state")
            }
            (_, supply) => Ok(supply),
        }
    }
}

pub struct State {
    pub committed: CommittedState,
    // The overlay. `execute_block` overwrites all of it, so discarding a block requires no work.
    executor: BlockExecutor,
    accounts_overlay: TreeOverlay,
    holds_overlay: TreeOverlay,
    window_overlay: WindowOverlay,
    payment_record: Option<WindowRecord>,
}

impl State {
    pub fn new(committed: CommittedState) -> Self {
        Self {
            committed,
            executor: BlockExecutor::default(),
            accounts_overlay: TreeOverlay::default(),
            holds_overlay: TreeOverlay::default(),
            window_overlay: WindowOverlay::default(),
            payment_record: None,
        }
    }

    /// Executes `block` into the overlay and returns the execution result (E16).
    pub fn execute_block(
        &mut self,
        workers: &Workers,
        block: &Block,
        read_bodies: impl FnMut(&mut [Body]) -> Result<()> + Send,
    ) -> Result<[Digest; 3]> {
        let state = &self.committed;
        let (height, expected_height) = (block.height, state.window.get_height() + 1);
        ensure!(height == expected_height, "block height is {height}, expected {expected_height}");
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.executor.read_block(workers, state, block, read_bodies)?;
        self.executor.execute_block(workers, state, block)?;

        let outputs = self.executor.get_outputs();
        let hash_accounts = || state.accounts.build_overlay(workers, outputs.changes, &mut self.accounts_overlay);
        let hash_auxiliary_and_outputs = || {
            let ids = outputs.receipts.iter().map(|receipt| &receipt.transaction_id);
            state.window.build_overlay(workers, height, ids, &mut self.window_overlay);
            let window_root = state.window.compute_overlay_root(workers, &self.window_overlay);
            let auxiliary_root = outputs.summary.map_or(window_root, |Summary { supply, payments_after, .. }| {
                self.payment_record = compute_bucket_record(workers, height, outputs.payment_hashes);
                let payments_root = state.payments.compute_root(workers, payments_after, self.payment_record);
                let holds_root =
                    state.holds.get_slots().build_overlay(workers, outputs.hold_changes, &mut self.holds_overlay);
                hash_auxiliary([window_root, payments_root, holds_root], supply, payments_after)
            });
            (auxiliary_root, hash_outputs(workers, &outputs))
        };
        let (accounts_root, (auxiliary_root, [receipts_root, write_set_digest])) =
            workers.join_tasks(outputs.receipts.len(), hash_accounts, hash_auxiliary_and_outputs);
        Ok([hash_state(height, &accounts_root, &auxiliary_root), receipts_root, write_set_digest])
    }

    /// Returns the outputs of the pending block.
    pub fn get_outputs(&self) -> Outputs<'_> {
        self.executor.get_outputs()
    }

    /// Merges the overlay of the pending block into the committed state (X8).
    pub fn commit_block(&mut self, workers: &Workers) -> Result<()> {
        let (state, outputs) = (&mut self.committed, self.executor.get_outputs());
        let merge_payments_and_holds = || {
            let Some(summary) = outputs.summary else { return Ok(()) };
            state.supply = Some(summary.supply);
            state.payments.remove_buckets(summary.payments_after);
            if let Some(record) = self.payment_record {
                state.payments.push_bucket(workers, record, outputs.payment_hashes)?;
            }
            state.holds.merge_overlay(workers, outputs.hold_changes, &self.holds_overlay)
        };
        let merge_accounts = || state.accounts.merge_overlay(workers, outputs.changes, &self.accounts_overlay);
        let merge_window = || state.window.merge_overlay(workers, &mut self.window_overlay);
        let record_count = outputs.receipts.len() / 2;
        let (accounts_result, (window_result, payments_result)) =
            workers.join_tasks(record_count, merge_accounts, || {
                workers.join_tasks(record_count, merge_window, merge_payments_and_holds)
            });
        accounts_result.and(window_result).and(payments_result)
    }
}
