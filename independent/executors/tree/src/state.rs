//! The state (E1, V1, V31) and its pending versions (X8, X16).

use crate::account_store::AccountStore;
use crate::hashing::{Digest, Tag, hash_parts};
use crate::holds::HoldTable;
use crate::order_window::{OrderWindow, WindowBounds};
use crate::parallel::drop_in_background;
use crate::payment_window::PaymentWindow;
use crate::record_tree::{RecordTree, Version};
use crate::records::{Hold, RuleVersion};
use crate::replay_window::ReplayWindow;
use crate::totals::Totals;
use anyhow::{Context, Result, ensure};
use std::collections::VecDeque;

const MAX_PENDING_BLOCKS: usize = 8;

/// The part of the state that is copied for each block.
#[derive(Clone)]
pub struct Snapshot {
    /// 1, 2 or 4, because rule version 3 has no state of its own (V27).
    pub version: RuleVersion,
    pub height: u64,
    pub payments_after: u64,
    pub bounds: WindowBounds,
    pub accounts: Version,
    pub slots: Version,
    pub totals: Totals,
    /// Set at the end of the import, apply or execution that builds this snapshot.
    pub state_root: Digest,
}

impl Snapshot {
    /// E16, V21, V47. Only versions 2 and 3 read `payments_root`.
    pub fn compute_state_root(&self, window_root: &Digest, payments_root: &Digest) -> Result<Digest> {
        let holds_root = self.slots.compute_commitment(Tag::Holds);
        let auxiliary_root = match self.version {
            RuleVersion::One => *window_root,
            RuleVersion::Two | RuleVersion::Three => {
                let integers = [self.totals.get_checked_supply()?, self.payments_after].map(u64::to_le_bytes);
                hash_parts(Tag::Auxiliary, &[window_root, payments_root, &holds_root, integers.as_flattened()])
            }
            RuleVersion::Four => {
                let integers = [self.totals.get_checked_supply()?, self.bounds.floor_ms].map(u64::to_le_bytes);
                let seal_cursor = bytemuck::bytes_of(&self.bounds.seal_cursor);
                hash_parts(Tag::WindowAuxiliary, &[window_root, &holds_root, integers.as_flattened(), seal_cursor])
            }
        };
        let accounts_root = self.accounts.compute_commitment(Tag::Accounts);
        Ok(hash_parts(Tag::State, &[&self.height.to_le_bytes(), &accounts_root, &auxiliary_root]))
    }
}

pub struct State {
    pub committed: Snapshot,
    /// After each block that is executed but not yet committed or discarded, oldest first. Only a partial state has
    /// more than one, and then all have version 4.
    pub pending: VecDeque<Snapshot>,
    pub accounts: AccountStore,
    pub slot_tree: RecordTree<Hold>,
    pub holds: HoldTable,
    /// Like `payment_window`, empty once a state of version 4 is committed.
    pub replay_window: ReplayWindow,
    pub payment_window: PaymentWindow,
    /// Present if the committed or a pending state has version 4.
    pub order_window: Option<OrderWindow>,
}

impl State {
    /// Returns the state on which the next block executes (X16).
    pub fn get_parent(&self) -> &Snapshot {
        self.pending.back().unwrap_or(&self.committed)
    }

    /// X16.
    pub fn check_pending_blocks(&self) -> Result<()> {
        ensure!(self.pending.len() < MAX_PENDING_BLOCKS, "{MAX_PENDING_BLOCKS} blocks are already pending");
        ensure!(self.get_parent().version == self.committed.version, "a pending block upgrades the state");
        Ok(())
    }

    /// Checks that a block or write set of `version` may follow (V6, V27, V35).
    pub fn check_rule_version(&self, version: RuleVersion) -> Result<()> {
        let (state_version, request_version) = (self.committed.version as u32, version as u32);
        ensure!(
            request_version >= state_version,
            "a state of rule version {state_version} accepts no request of version {request_version}"
        );
        if version.get_state_version() > self.committed.version {
            self.committed
                .totals
                .get_checked_supply()
                .with_context(|| format!("cannot upgrade to rule version {request_version}"))?;
        }
        Ok(())
    }

    /// Commits the oldest pending block.
    pub fn commit_block(&mut self) {
        if let Some(pending) = self.pending.pop_front() {
            if pending.version == RuleVersion::Four && self.committed.version < RuleVersion::Four {
                self.drop_earlier_windows();
            }
            self.committed = pending;
            self.accounts.commit_version();
            self.slot_tree.commit_version();
            self.holds.commit_version();
            self.commit_windows();
        }
    }

    /// V35.
    pub fn drop_earlier_windows(&mut self) {
        let payment_window = std::mem::replace(&mut self.payment_window, PaymentWindow::new(0));
        drop_in_background((std::mem::take(&mut self.replay_window), payment_window));
    }

    fn commit_windows(&mut self) {
        if let Some(window) = &mut self.order_window {
            return window.commit_version(&self.committed.bounds);
        }
        self.replay_window.commit_version(self.committed.height);
        self.payment_window.commit_version(self.committed.payments_after);
    }

    /// Discards the newest pending block.
    pub fn discard_block(&mut self) {
        self.pending.pop_back();
        self.accounts.discard_version();
        self.slot_tree.discard_version();
        self.holds.discard_version(self.get_parent().slots.record_count);
        self.replay_window.discard_version();
        self.payment_window.discard_version();
        match &mut self.order_window {
            Some(window) if self.committed.version == RuleVersion::Four => window.discard_version(),
            window => *window = None,
        }
    }

    /// Commits the hashes that an import or apply appended to the windows, and returns `state_root`.
    pub fn finish_update(&mut self) -> Result<Digest> {
        let (window_root, payments_root) = match &mut self.order_window {
            Some(window) => (window.roots.finish_version(self.committed.bounds.get_min_second()), Digest::default()),
            None => (
                self.replay_window.roots.finish_version(self.committed.height + 1),
                self.payment_window.roots.finish_version(self.committed.payments_after + 1),
            ),
        };
        self.commit_windows();
        self.committed.state_root = self.committed.compute_state_root(&window_root, &payments_root)?;
        Ok(self.committed.state_root)
    }
}
