//! The committed state, the pending blocks, and their roots (E16, V21, V47).
//!
//! A partial state has a stack of pending blocks (X16). It merges each one after the reply, and keeps an undo log until
//! `commit`, so that a block reads one state however many are pending.

use std::collections::VecDeque;
use std::io::Read;

use anyhow::{Context, Result, bail, ensure};

use crate::block::{BlockExecutor, Outputs};
use crate::branches::{BranchStore, BranchUndoLog};
use crate::bucket_roots::WindowRecord;
use crate::hashing::{
    Tag, commit_blinded_receipts, commit_records, commit_salted_receipts, commit_sealed_keys, hash_parts,
};
use crate::holds::{HoldTable, HoldUndoLog};
use crate::mapped::MappedArray;
use crate::orders::{Bounds, OrderOverlay, OrderUndoLog, OrderWindow};
use crate::pages::PageStore;
use crate::payments::{PaymentWindow, compute_bucket_record};
use crate::records::{
    Account, Block, Body, Digest, HEIGHT_LIMIT, MAX_PENDING_BLOCKS, RuleVersion, Summary, TIME_LIMIT_MS, WindowKey,
};
use crate::totals::Totals;
use crate::tree::TreeOverlay;
use crate::window::{Window, WindowOverlay};
use crate::workers::Workers;

pub enum Accounts {
    Full(PageStore<Account>),
    Partial(BranchStore),
}

impl Accounts {
    pub fn is_partial(&self) -> bool {
        matches!(self, Self::Partial(_))
    }

    pub fn get_account_count(&self) -> usize {
        match self {
            Self::Full(pages) => pages.get_records().len(),
            Self::Partial(branches) => branches.account_count,
        }
    }

    pub fn get_opened_counts(&self) -> &Totals {
        match self {
            Self::Full(pages) => pages.get_totals(),
            Self::Partial(branches) => &branches.opened_counts,
        }
    }

    /// Returns `accounts_root`.
    pub fn compute_root(&self) -> Digest {
        match self {
            Self::Full(pages) => pages.compute_root(),
            Self::Partial(branches) => branches.compute_root(),
        }
    }

    /// Returns `accounts_root` after the block of `outputs`.
    fn build_overlay(&self, workers: &Workers, outputs: &Outputs, overlay: &mut TreeOverlay) -> Digest {
        match self {
            Self::Full(pages) => pages.build_overlay(workers, outputs.changes, overlay),
            Self::Partial(branches) => {
                branches.build_overlay(workers, outputs.witness, outputs.account_count, outputs.changes, overlay)
            }
        }
    }

    /// Returns the undo log of a partial state.
    fn merge_overlay(
        &mut self,
        workers: &Workers,
        outputs: &Outputs,
        overlay: &TreeOverlay,
    ) -> Result<Option<BranchUndoLog>> {
        match self {
            Self::Full(pages) => pages.merge_overlay(workers, outputs.changes, overlay).map(|()| None),
            Self::Partial(branches) => {
                let log = branches.create_undo_log(overlay);
                branches
                    .merge_overlay(workers, overlay, outputs.account_count, outputs.opened_counts)
                    .map(|()| Some(log))
            }
        }
    }
}

/// Restores the parent state of a block on a partial state of version 4.
struct UndoLog {
    supply: Option<u64>,
    branches: BranchUndoLog,
    holds: HoldUndoLog,
    orders: OrderUndoLog,
}

/// In a partial state, it includes the pending blocks that have an `UndoLog`.
pub struct CommittedState {
    pub accounts: Accounts,
    pub window: Window,
    pub payments: PaymentWindow,
    pub holds: HoldTable,
    /// `Some` in a state of version 4, whose `window` and `payments` are empty.
    pub orders: Option<OrderWindow>,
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

/// V47. `roots` are `window_root` and `holds_root`.
fn hash_order_auxiliary(roots: [Digest; 2], supply: u64, bounds: Bounds) -> Digest {
    let integers = [supply, bounds.floor_ms];
    let parts = [roots.as_flattened(), bytemuck::bytes_of(&integers), bytemuck::bytes_of(&bounds.seal_cursor)];
    hash_parts(Tag::OrderAuxiliary, &parts)
}

fn hash_receipts(workers: &Workers, version: RuleVersion, outputs: &Outputs) -> Digest {
    match &outputs.summary {
        Some(summary) if version == RuleVersion::Four => {
            commit_blinded_receipts(workers, summary.salt, outputs.receipts)
        }
        Some(summary) => commit_salted_receipts(workers, summary.salt, outputs.receipts),
        None => commit_records(workers, Tag::Receipts, outputs.receipts),
    }
}

/// Returns `write_set_digest`, or `changes_digest` under rule version 4. `summary` replaces that of `outputs`.
fn hash_changes(workers: &Workers, outputs: &Outputs, summary: Option<Summary>) -> Digest {
    let changes_digest = commit_records(workers, Tag::WriteSet, outputs.changes);
    let Some(summary) = &summary else { return changes_digest };
    let hold_changes_digest = commit_records(workers, Tag::WriteSet, outputs.hold_changes);
    hash_parts(Tag::SummarizedWriteSet, &[bytemuck::bytes_of(summary), &changes_digest, &hold_changes_digest])
}

impl CommittedState {
    /// Returns `state_root`.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        let (window_root, payments_after) = (self.window.compute_root(workers), self.payments.get_payments_after());
        let auxiliary_root = self.supply.map_or(window_root, |supply| {
            if let Some(orders) = &self.orders {
                let roots = [orders.compute_root(workers), self.holds.get_slots().compute_root()];
                return hash_order_auxiliary(roots, supply, orders.get_bounds());
            }
            let payments_root = self.payments.compute_root(workers, payments_after, None);
            hash_auxiliary([window_root, payments_root, self.holds.get_slots().compute_root()], supply, payments_after)
        });
        hash_state(self.window.get_height(), &self.accounts.compute_root(), &auxiliary_root)
    }

    /// Sets the height of a state of version 4, and drops the windows of an earlier version (V35).
    pub fn reset_height_windows(&mut self, height: u64) {
        (self.window, self.payments) = (Window::new(height, std::iter::empty()), PaymentWindow::default());
    }

    /// V5, or V53 in a state of version 4. For a partial state, returns the supply of its checkpoint.
    pub fn compute_supply(&self) -> Result<u64> {
        let pages = match &self.accounts {
            Accounts::Full(pages) => pages,
            Accounts::Partial(branches) => return Ok(branches.imported_supply),
        };
        let totals = [pages.get_totals(), self.holds.get_slots().get_totals()];
        let supply: i128 =
            totals.iter().map(|totals| if self.orders.is_some() { totals.asset_0_amount } else { totals.amount }).sum();
        u64::try_from(supply).ok().with_context(|| format!("supply {supply} exceeds 2^64 - 1"))
    }

    /// Returns `supply` as a request of `version` sees it, after any upgrade. Fails if V6 or V35 forbids the request.
    pub fn get_supply_for_version(&self, version: RuleVersion) -> Result<Option<u64>> {
        ensure!(
            self.orders.is_none() || version == RuleVersion::Four,
            "the request has rule version {}, but the state has version 4",
            version as u8
        );
        match (version, self.supply) {
            (RuleVersion::One, Some(_)) => bail!("the request has rule version 1, but the state has version 2"),
            (RuleVersion::Two | RuleVersion::Three | RuleVersion::Four, None) => {
                self.compute_supply().map(Some).context("cannot upgrade the state")
            }
            (_, supply) => Ok(supply),
        }
    }
}

pub struct State {
    pub committed: CommittedState,
    /// One for each pending block that is merged, oldest first.
    undo_logs: VecDeque<UndoLog>,
    /// Whether the overlay holds a pending block. After the reply, it is then the only one.
    has_overlay: bool,
    // The overlay. `execute_block` overwrites all of it, so discarding a block restores nothing.
    executor: BlockExecutor,
    accounts_overlay: TreeOverlay,
    holds_overlay: TreeOverlay,
    window_overlay: WindowOverlay,
    payment_record: Option<WindowRecord>,
    order_overlay: OrderOverlay,
    /// The window with which the pending block starts, if it upgrades the state to version 4.
    upgraded_orders: Option<OrderWindow>,
}

impl State {
    pub fn new(committed: CommittedState) -> Self {
        Self {
            committed,
            undo_logs: VecDeque::new(),
            has_overlay: false,
            executor: BlockExecutor::default(),
            accounts_overlay: TreeOverlay::default(),
            holds_overlay: TreeOverlay::default(),
            window_overlay: WindowOverlay::default(),
            payment_record: None,
            order_overlay: OrderOverlay::default(),
            upgraded_orders: None,
        }
    }

    /// Validates `block`, and reads and screens its `bodies`.
    pub fn read_block(
        &mut self,
        workers: &Workers,
        block: &Block,
        bodies: &mut MappedArray<Body>,
        input: &mut (impl Read + Send),
    ) -> Result<()> {
        ensure!(!self.has_overlay, "a pending block upgrades the state");
        ensure!(
            self.undo_logs.len() < MAX_PENDING_BLOCKS,
            "MAX_PENDING_BLOCKS {MAX_PENDING_BLOCKS} blocks are pending"
        );
        self.has_overlay = true;
        let state = &self.committed;
        let (height, expected_height) = (block.height, state.window.get_height() + 1);
        ensure!(height == expected_height, "block height is {height}, expected {expected_height}");
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        state.get_supply_for_version(block.version)?;
        self.upgraded_orders = None;
        if block.version == RuleVersion::Four {
            ensure!(block.time_ms < TIME_LIMIT_MS, "time_ms {} is not below 2^63", block.time_ms);
            if state.orders.is_none() {
                self.upgraded_orders = Some(OrderWindow::upgrade_for_block(workers, &state.payments, block)?);
            }
        }
        let orders = state.orders.as_ref().or(self.upgraded_orders.as_ref());
        self.executor.read_block(workers, state, orders, block, bodies, input)
    }

    /// Follows `read_block`. Executes `block` into the overlay and returns the execution result (E16).
    pub fn execute_block(
        &mut self,
        workers: &Workers,
        block: &Block,
        bodies: &[Body],
        input: &mut (impl Read + Send),
    ) -> Result<[Digest; 3]> {
        let (state, height) = (&self.committed, block.height);
        let orders = state.orders.as_ref().or(self.upgraded_orders.as_ref());
        self.executor.execute_block(workers, state, block, bodies, input)?;

        let outputs = self.executor.get_outputs();
        let hash_accounts = || state.accounts.build_overlay(workers, &outputs, &mut self.accounts_overlay);
        let hash_auxiliary_and_write_set = || -> Result<[Digest; 2]> {
            let mut hash_holds =
                || state.holds.get_slots().build_overlay(workers, outputs.hold_changes, &mut self.holds_overlay);
            if let Some((orders, summary)) = orders.zip(outputs.summary) {
                let window_root = orders.build_overlay(workers, block, outputs.added_keys, &mut self.order_overlay)?;
                let OrderOverlay { seal_start, bounds, ref sealed_keys, .. } = self.order_overlay;
                let changes_digest =
                    hash_changes(workers, &outputs, Some(Summary { window_bound: bounds.floor_ms, ..summary }));
                let (seal, sealed_root) = ([seal_start, bounds.seal_cursor], commit_sealed_keys(workers, sealed_keys));
                return Ok([
                    hash_order_auxiliary([window_root, hash_holds()], summary.supply, bounds),
                    hash_parts(Tag::SealedWriteSet, &[bytemuck::bytes_of(&seal), &sealed_root, &changes_digest]),
                ]);
            }
            let ids = outputs.receipts.iter().map(|receipt| &receipt.transaction_id);
            state.window.build_overlay(workers, height, ids, &mut self.window_overlay);
            let window_root = state.window.compute_overlay_root(workers, &self.window_overlay);
            let auxiliary_root = outputs.summary.map_or(window_root, |Summary { supply, window_bound, .. }| {
                self.payment_record = compute_bucket_record(workers, height, outputs.payment_hashes);
                let payments_root = state.payments.compute_root(workers, window_bound, self.payment_record);
                hash_auxiliary([window_root, payments_root, hash_holds()], supply, window_bound)
            });
            Ok([auxiliary_root, hash_changes(workers, &outputs, outputs.summary)])
        };
        let record_count = outputs.receipts.len();
        let (accounts_root, (digests, receipts_root)) = workers.join_tasks(record_count, hash_accounts, || {
            workers.join_tasks(record_count, hash_auxiliary_and_write_set, || {
                hash_receipts(workers, block.version, &outputs)
            })
        });
        let [auxiliary_root, write_set_digest] = digests?;
        if orders.is_some() {
            self.executor.set_floor_ms(self.order_overlay.bounds.floor_ms);
        }
        Ok([hash_state(height, &accounts_root, &auxiliary_root), receipts_root, write_set_digest])
    }

    /// Returns `seal_start` and `seal_end` of the pending block of version 4, and its sealed keys.
    pub fn get_seal(&self) -> ([WindowKey; 2], &[WindowKey]) {
        let overlay = &self.order_overlay;
        ([overlay.seal_start, overlay.bounds.seal_cursor], &overlay.sealed_keys)
    }

    pub fn has_pending_block(&self) -> bool {
        self.has_overlay || !self.undo_logs.is_empty()
    }

    /// Follows the reply to `execute`. Makes the block the parent of the next one, if X16 allows that. Idempotent.
    pub fn stack_block(&mut self, workers: &Workers) -> Result<()> {
        if self.has_overlay && self.committed.accounts.is_partial() && self.upgraded_orders.is_none() {
            let log = self.merge_overlay(workers)?;
            self.undo_logs.extend(log);
        }
        Ok(())
    }

    /// Commits the oldest pending block (X8, X16).
    pub fn commit_block(&mut self, workers: &Workers) -> Result<()> {
        if self.undo_logs.pop_front().is_none() {
            self.merge_overlay(workers)?;
        }
        if let Some(orders) = &mut self.committed.orders {
            let bounds = self.undo_logs.front().map_or(orders.get_bounds(), |log| log.orders.bounds);
            orders.remove_buckets(bounds.get_min_second());
        }
        Ok(())
    }

    /// Discards the newest pending block (X8, X11, X16).
    pub fn discard_block(&mut self, workers: &Workers) -> Result<()> {
        (self.has_overlay, self.upgraded_orders) = (false, None);
        let state = &mut self.committed;
        let (Some(log), Accounts::Partial(branches), Some(orders)) =
            (self.undo_logs.pop_back(), &mut state.accounts, &mut state.orders)
        else {
            return Ok(());
        };
        branches.undo_block(workers, log.branches, &mut self.accounts_overlay)?;
        state.holds.undo_block(workers, log.holds, &mut self.holds_overlay)?;
        orders.undo_block(workers, log.orders, &mut self.order_overlay);
        state.supply = log.supply;
        state.reset_height_windows(state.window.get_height() - 1);
        Ok(())
    }

    /// Returns the outputs of the pending block.
    pub fn get_outputs(&self) -> Outputs<'_> {
        self.executor.get_outputs()
    }

    /// Merges the overlay into `committed`. Returns the undo log of a partial state.
    fn merge_overlay(&mut self, workers: &Workers) -> Result<Option<UndoLog>> {
        self.has_overlay = false;
        let (state, outputs) = (&mut self.committed, self.executor.get_outputs());
        state.orders = state.orders.take().or(self.upgraded_orders.take());
        let has_orders = state.orders.is_some();
        if has_orders {
            state.reset_height_windows(state.window.get_height() + 1);
        }
        let (supply, holds) =
            (state.supply, state.accounts.is_partial().then(|| state.holds.create_undo_log(outputs.hold_changes)));
        let merge_payments_and_holds = || {
            let Some(summary) = outputs.summary else { return Ok(()) };
            state.supply = Some(summary.supply);
            if !has_orders {
                state.payments.remove_buckets(summary.window_bound);
                if let Some(record) = self.payment_record {
                    state.payments.push_bucket(workers, record, outputs.payment_hashes)?;
                }
            }
            state.holds.merge_overlay(workers, outputs.hold_changes, &self.holds_overlay)
        };
        let merge_accounts = || state.accounts.merge_overlay(workers, &outputs, &self.accounts_overlay);
        let merge_window = || match &mut state.orders {
            Some(orders) => orders.merge_overlay(workers, &mut self.order_overlay).map(Some),
            None => state.window.merge_overlay(workers, &mut self.window_overlay).map(|()| None),
        };
        let record_count = outputs.receipts.len() / 2;
        let (accounts_result, (window_result, payments_result)) =
            workers.join_tasks(record_count, merge_accounts, || {
                workers.join_tasks(record_count, merge_window, merge_payments_and_holds)
            });
        payments_result?;
        let logs = accounts_result?.zip(holds).zip(window_result?);
        Ok(logs.map(|((branches, holds), orders)| UndoLog { supply, branches, holds, orders }))
    }
}
