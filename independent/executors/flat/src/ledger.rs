//! The part of the state that the rules mutate in place, and its savepoints. One rollback mechanism serves a rejected
//! transaction, a failed group and a discarded block.

use anyhow::{Context, Result};

use crate::array::Array;
use crate::hashing::Tag;
use crate::holds::Holds;
use crate::layout::{
    Account, Attributes, Change, CountTable, Digest, Hold, MAX_ACCOUNTS, MAX_MEMBERS, Receipt, RuleVersion,
};
use crate::table::{Table, TableSavepoint};
use crate::undo_stack::UndoStack;

/// The part of a write set that concerns the accounts.
#[derive(Clone, Copy)]
pub enum AccountChanges<'a> {
    Records(&'a [Change<Account>]),
    /// X17.
    Branches {
        account_count: u64,
        supply: u64,
        opened_counts: &'a CountTable,
        changes: &'a [Change<Digest>],
    },
}

/// The opened count (V5) of each member.
pub struct OpenedCounts {
    counts: Vec<u32>,
    /// The arguments of each `record_change` of the current block.
    undo_log: Vec<(Attributes, Attributes)>,
    undo_stack: UndoStack<Vec<(Attributes, Attributes)>>,
}

impl OpenedCounts {
    fn new() -> Self {
        Self { counts: vec![0; MAX_MEMBERS + 1], undo_log: Vec::new(), undo_stack: UndoStack::default() }
    }

    fn from_table(counts: &CountTable) -> Self {
        Self { counts: counts.iter().map(|count| count.get()).collect(), ..Self::new() }
    }

    pub fn finish_block(&mut self) {
        self.undo_stack.push_log(&mut self.undo_log);
        self.undo_log.clear();
    }

    fn revert_changes(&mut self, retained_count: usize) {
        for (previous, current) in self.undo_log.split_off(retained_count).into_iter().rev() {
            self.update_counts(current, previous);
        }
    }

    pub fn get_count(&self, member: u16) -> u32 {
        self.counts[usize::from(member)]
    }

    /// Must accompany every change of an account's attributes in a block.
    pub fn record_change(&mut self, previous: Attributes, current: Attributes) {
        self.undo_log.push((previous, current));
        self.update_counts(previous, current);
    }

    /// Wraps, because a partial checkpoint can have any counts (X13).
    #[inline]
    fn update_counts(&mut self, previous: Attributes, current: Attributes) {
        if previous.has_flag(Attributes::OPENED) {
            let count = &mut self.counts[usize::from(previous.get_member())];
            *count = count.wrapping_sub(1);
        }
        if current.has_flag(Attributes::OPENED) {
            let count = &mut self.counts[usize::from(current.get_member())];
            *count = count.wrapping_add(1);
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
    /// That of asset 0 (V53). Can exceed `u64::MAX` under rule version 1.
    pub supply: u128,
    /// The receipts of the latest block.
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

    /// X13.
    pub fn new_partial(accounts: Table<Account>, supply: u64, opened_counts: &CountTable, slots: Array<Hold>) -> Self {
        let (holds, opened_counts) = (Holds::new(slots), OpenedCounts::from_table(opened_counts));
        Self { accounts, holds, opened_counts, supply: supply.into(), receipts: Array::default() }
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
        self.opened_counts.revert_changes(savepoint.attribute_change_count);
        self.receipts.set_len(savepoint.receipt_count);
        self.supply = savepoint.supply;
    }

    /// Returns the savepoint for [`Self::discard_block`].
    pub fn start_block(&mut self) -> Savepoint {
        self.receipts.set_len(0);
        self.create_savepoint()
    }

    /// Commits the oldest pending block.
    pub fn commit_block(&mut self) {
        self.accounts.commit_block();
        self.holds.slots.commit_block();
        self.opened_counts.undo_stack.remove_oldest();
    }

    /// Reverts the newest pending block, which started at `savepoint`.
    pub fn discard_block(&mut self, savepoint: &Savepoint) {
        self.accounts.discard_block(savepoint.accounts, |_, _, _| ());
        self.holds.discard_block(savepoint.slots);
        self.opened_counts.undo_stack.pop_newest(&mut self.opened_counts.undo_log);
        self.opened_counts.revert_changes(0);
        self.supply = savepoint.supply;
    }

    pub fn apply_changes(
        &mut self,
        version: RuleVersion,
        changes: AccountChanges,
        hold_changes: &[Change<Hold>],
    ) -> Result<()> {
        match changes {
            AccountChanges::Records(changes) => self.apply_records(version, changes, hold_changes),
            AccountChanges::Branches { account_count, supply, opened_counts, changes } => {
                (self.supply, self.opened_counts) = (supply.into(), OpenedCounts::from_table(opened_counts));
                self.accounts.apply_branch_changes(account_count, changes).context("invalid branch changes")?;
                self.holds.apply_changes(hold_changes)
            }
        }
    }

    /// E17 step 1 and V23 step 2.
    fn apply_records(
        &mut self,
        version: RuleVersion,
        changes: &[Change<Account>],
        hold_changes: &[Change<Hold>],
    ) -> Result<()> {
        let (mut added, mut removed) = (0, self.holds.get_total_amount());
        self.accounts
            .apply_changes(changes, MAX_ACCOUNTS, |_, previous, current| {
                added += u128::from(current.get_base_balance(version));
                removed += u128::from(previous.get_base_balance(version));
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

    pub fn add_accounts(&mut self, version: RuleVersion, accounts: &[Account]) {
        let mut balance_sum = 0;
        for account in accounts {
            balance_sum += u128::from(account.get_base_balance(version));
            self.opened_counts.update_counts(Attributes(0), account.get_attributes());
        }
        self.balance_sum += balance_sum;
    }
}
