//! The state (E1, V1) and its pending version (X8).

use crate::hashing::{Digest, Tag, hash_parts};
use crate::holds::HoldTable;
use crate::payment_window::PaymentWindow;
use crate::record_tree::{RecordTree, Version};
use crate::records::{Account, Hold, RuleVersion};
use crate::replay_window::ReplayWindow;
use crate::totals::Totals;
use anyhow::{Context, Result, ensure};

/// The part of the state that is copied for each block.
#[derive(Clone)]
pub struct Snapshot {
    /// 1 or 2, because rule version 3 has no state of its own (V27).
    pub version: RuleVersion,
    pub height: u64,
    pub payments_after: u64,
    pub accounts: Version,
    pub slots: Version,
    pub totals: Totals,
}

impl Snapshot {
    /// E16, V21.
    pub fn compute_state_root(&self, window_root: &Digest, payments_root: &Digest) -> Result<Digest> {
        let auxiliary_root = match self.version {
            RuleVersion::One => *window_root,
            RuleVersion::Two | RuleVersion::Three => {
                let holds_root = self.slots.compute_commitment(Tag::Holds);
                let integers = [self.totals.get_checked_supply()?, self.payments_after].map(u64::to_le_bytes);
                hash_parts(Tag::Auxiliary, &[window_root, payments_root, &holds_root, integers.as_flattened()])
            }
        };
        let accounts_root = self.accounts.compute_commitment(Tag::Accounts);
        Ok(hash_parts(Tag::State, &[&self.height.to_le_bytes(), &accounts_root, &auxiliary_root]))
    }
}

pub struct State {
    pub committed: Snapshot,
    /// After a block that is executed but not yet committed or discarded.
    pub pending: Option<Snapshot>,
    pub account_tree: RecordTree<Account>,
    pub slot_tree: RecordTree<Hold>,
    pub holds: HoldTable,
    pub replay_window: ReplayWindow,
    pub payment_window: PaymentWindow,
}

impl State {
    /// Checks that a block or write set of `version` may follow (V6, V27).
    pub fn check_rule_version(&self, version: RuleVersion) -> Result<()> {
        ensure!(version >= self.committed.version, "a state of rule version 2 accepts no request of version 1");
        if version.get_state_version() > self.committed.version {
            self.committed.totals.get_checked_supply().context("cannot upgrade to rule version 2")?;
        }
        Ok(())
    }

    pub fn commit_block(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.committed = pending;
            self.account_tree.commit_version();
            self.slot_tree.commit_version();
            self.holds.commit_version();
            self.commit_windows();
        }
    }

    fn commit_windows(&mut self) {
        self.replay_window.commit_version(self.committed.height);
        self.payment_window.commit_version(self.committed.payments_after);
    }

    pub fn discard_block(&mut self) {
        self.pending = None;
        self.account_tree.discard_version();
        self.slot_tree.discard_version();
        self.holds.discard_version(self.committed.slots.record_count);
        self.replay_window.discard_version();
        self.payment_window.discard_version();
    }

    /// Commits the hashes that an import or apply appended to the windows, and returns `state_root`.
    pub fn finish_update(&mut self) -> Result<Digest> {
        let window_root = self.replay_window.roots.finish_version(self.committed.height);
        let payments_root = self.payment_window.roots.finish_version(self.committed.payments_after);
        self.commit_windows();
        self.committed.compute_state_root(&window_root, &payments_root)
    }
}
