//! The part of the state that the rules mutate in place, and its savepoints. One rollback mechanism serves a rejected
//! transaction, a failed group and a discarded block.

use anyhow::{Context, Result};

use crate::array::Array;
use crate::hashing::Tag;
use crate::holds::Holds;
use crate::layout::{Account, Attributes, Change, Hold, MAX_ACCOUNTS, MAX_MEMBERS, Receipt};
use crate::table::{Table, TableSavepoint};

/// The opened count (V5) of each member.
pub struct OpenedCounts {
    counts: Vec<u32>,
    /// The arguments of each `record_change` of the pending block.
    undo_log: Vec<(Attributes, Attributes)>,
}

impl OpenedCounts {
    fn new() -> Self {
        Self { counts: vec![0; MAX_MEMBERS + 1], undo_log: Vec::new() }
    }

    pub fn get_count(&self, member: u16) -> u32 {
        self.counts[usize::from(member)]
    }

    /// Must accompany every change of an account's attributes in a block.
    pub fn record_change(&mut self, previous: Attributes, current: Attributes) {
        self.undo_log.push((previous, current));
        self.update_counts(previous, current);
    }

    #[inline]
    fn update_counts(&mut self, previous: Attributes, current: Attributes) {
        if previous.has_flag(Attributes::OPENED) {
            self.counts[usize::from(previous.get_member())] -= 1;
        }
        if current.has_flag(Attributes::OPENED) {
            self.counts[usize::from(current.get_member())] += 1;
        }
    }
}

#[derive(Clone, Copy)]
pub struct Savepoint {
    accounts: TableSavepoint,
    slots: TableSavepoint,
    attribute_change_count: usize,
    receipt_count: usize,
    supply: u128,
}

/// The derived values of V5 are maintained under all rule versions, so an upgrade (V6) reads no account.
pub struct Ledger {
    pub accounts: Table<Account>,
    pub holds: Holds,
    pub opened_counts: OpenedCounts,
    /// Can exceed `u64::MAX` under rule version 1.
    pub supply: u128,
    /// The receipts of the pending block.
    pub receipts: Array<Receipt>,
}

impl Ledger {
    /// `totals` must cover each of `accounts` once.
    pub fn new(accounts: Array<Account>, totals: Vec<AccountTotals>, slots: Array<Hold>) -> Self {
        let holds = Holds::new(slots);
        let (mut supply, mut opened_counts) = (holds.get_total_amount(), OpenedCounts::new());
        for AccountTotals { balance_sum, opened_counts: partial } in totals {
            supply += balance_sum;
            opened_counts.counts.iter_mut().zip(partial.counts).for_each(|(total, count)| *total += count);
        }
        Self { accounts: Table::new(Tag::Accounts, accounts), holds, opened_counts, supply, receipts: Array::default() }
    }

    #[inline]
    pub fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            accounts: self.accounts.create_savepoint(),
            slots: self.holds.slots.create_savepoint(),
            attribute_change_count: self.opened_counts.undo_log.len(),
            receipt_count: self.receipts.len(),
            supply: self.supply,
        }
    }

    pub fn restore_savepoint(&mut self, savepoint: &Savepoint) {
        self.accounts.revert_writes(savepoint.accounts, |_, _, _| ());
        self.holds.revert_writes(savepoint.slots);
        let attribute_changes = self.opened_counts.undo_log.split_off(savepoint.attribute_change_count);
        for (previous, current) in attribute_changes.into_iter().rev() {
            self.opened_counts.update_counts(current, previous);
        }
        self.receipts.set_len(savepoint.receipt_count);
        self.supply = savepoint.supply;
    }

    pub fn commit_block(&mut self) {
        self.accounts.commit_block();
        self.holds.slots.commit_block();
        self.opened_counts.undo_log.clear();
        self.receipts.set_len(0);
    }

    /// `savepoint` is from before the block.
    pub fn discard_block(&mut self, savepoint: &Savepoint) {
        self.restore_savepoint(savepoint);
        self.accounts.revert_tree();
        self.holds.slots.revert_tree();
    }

    /// E17 step 1 and V23 step 2.
    pub fn apply_changes(&mut self, changes: &[Change<Account>], hold_changes: &[Change<Hold>]) -> Result<()> {
        let (mut added, mut removed) = (0, self.holds.get_total_amount());
        self.accounts
            .apply_changes(changes, MAX_ACCOUNTS, |_, previous, current| {
                added += u128::from(current.balance.get());
                removed += u128::from(previous.balance.get());
                self.opened_counts.update_counts(previous.get_attributes(), current.get_attributes());
            })
            .context("invalid account changes")?;
        self.holds.apply_changes(hold_changes)?;
        self.supply = self.supply + added + self.holds.get_total_amount() - removed;
        Ok(())
    }
}

/// The derived values (V5) of some accounts.
pub struct AccountTotals {
    balance_sum: u128,
    opened_counts: OpenedCounts,
}

impl AccountTotals {
    pub fn new() -> Self {
        Self { balance_sum: 0, opened_counts: OpenedCounts::new() }
    }

    pub fn add_accounts(&mut self, accounts: &[Account]) {
        let mut balance_sum = 0;
        for account in accounts {
            balance_sum += u128::from(account.balance.get());
            self.opened_counts.update_counts(Attributes(0), account.get_attributes());
        }
        self.balance_sum += balance_sum;
    }
}
