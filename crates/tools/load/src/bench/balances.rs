//! Recomputes balances from the amounts in the certified receipts.

use qledger_types::{AccountId, Entry, Height, Receipt, TransactionId, TransactionKind, visit_entries};
use rustc_hash::FxHashMap;

use crate::genesis_state::INITIAL_BALANCE;

/// The `leg_index` of a block's legs, which receipts lack.
pub type LegIndexes = FxHashMap<TransactionId, u16>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountState {
    pub balance: u64,
    pub entry_count: u64,
}

/// Holds the accounts that settled transactions have involved since the start of the run.
pub struct BalanceModel {
    pub accounts: FxHashMap<AccountId, AccountState>,
    /// The last block applied.
    pub height: Height,
    genesis_account_count: u64,
    /// By sender, the amounts of the latest consecutive `group_failed` legs. The next leg may have seen them spent (V17).
    failed_leg_debits: FxHashMap<AccountId, u64>,
}

impl BalanceModel {
    pub fn new(genesis_account_count: u64, height: Height) -> Self {
        Self { accounts: FxHashMap::default(), height, genesis_account_count, failed_leg_debits: FxHashMap::default() }
    }

    pub fn apply_block(
        &mut self,
        height: Height,
        receipts: &[Receipt],
        leg_indexes: &LegIndexes,
        report_violation: impl Fn(String),
    ) {
        self.height = height;
        self.failed_leg_debits.clear();
        let mut net_legs = Vec::new();
        for (index, receipt) in receipts.iter().enumerate() {
            if receipt.is_net_leg() {
                net_legs.push((index as u32, receipt));
                if receipts.get(index + 1).is_none_or(|next| !next.is_net_leg()) {
                    visit_entries(net_legs.drain(..), |index, _, entry| {
                        if let Err(reason) = self.apply_entry(entry) {
                            report_violation(format!("receipt {index} of block {height}: {reason}"));
                        }
                    });
                }
                continue;
            }
            if leg_indexes.get(&receipt.id) == Some(&0) {
                self.failed_leg_debits.clear();
            }
            if let Err(reason) = self.apply_receipt(receipt) {
                report_violation(format!("receipt {index} of block {height}: {reason}"));
            }
        }
    }

    fn apply_receipt(&mut self, receipt: &Receipt) -> Result<(), String> {
        let (from, amount, reason) = (receipt.from.get(), receipt.amount.get(), receipt.get_rejection_reason());
        if receipt.get_kind() != Some(TransactionKind::Leg) {
            self.failed_leg_debits.clear();
        }
        let total_debit = amount.saturating_add(self.failed_leg_debits.get(&from).copied().unwrap_or(0));
        if reason == Some("group_failed") {
            self.failed_leg_debits.insert(from, total_debit);
        } else {
            self.failed_leg_debits.clear();
        }
        if reason == Some("insufficient_funds") {
            let payer = if receipt.get_kind() == Some(TransactionKind::Defund) { receipt.to.get() } else { from };
            if self.accounts.get(&payer).is_some_and(|account| account.balance >= total_debit) {
                return Err(format!(
                    "rejected for insufficient funds, but account {payer} holds at least {total_debit}"
                ));
            }
        }
        // Both entries are applied, so that one violation causes no others.
        receipt.list_entries().map(|entry| self.apply_entry(entry)).reduce(Result::and).unwrap_or(Ok(()))
    }

    fn apply_entry(
        &mut self,
        Entry { account, balance_change: change, balance, entry_count }: Entry,
    ) -> Result<(), String> {
        let actual = AccountState { balance, entry_count };
        let initial_balance = if u64::from(account) < self.genesis_account_count { INITIAL_BALANCE } else { 0 };
        let initial = (actual.entry_count == 1).then_some(AccountState { balance: initial_balance, entry_count: 0 });
        // An account that was used before the run has no known earlier state.
        let Some(previous) = self.accounts.insert(account, actual).or(initial) else { return Ok(()) };
        if i128::from(previous.balance) + change == i128::from(actual.balance)
            && previous.entry_count.wrapping_add(1) == actual.entry_count
        {
            return Ok(());
        }
        Err(format!("account {account} went from {previous:?} to {actual:?} by a change of {change}"))
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    fn build_receipt(entry_count: u64, from_balance: u64, to_balance: u64) -> Receipt {
        Receipt {
            to: 1.into(),
            amount: 5.into(),
            from_balance: from_balance.into(),
            from_entry_count: entry_count.into(),
            to_balance: to_balance.into(),
            to_entry_count: entry_count.into(),
            ..Receipt::new_zeroed()
        }
    }

    #[test]
    fn holds_and_funding_on_a_correct_ledger_are_no_violations() {
        use qledger_types::TransactionKind::{Defund, Fund, Hold, Post, Release, Void};
        let mut model = BalanceModel::new(2, 0);
        // The kind, the amount, and the entry count and total balance change of the sender and of the recipient.
        for (kind, amount, sender, recipient) in [
            (Hold, 300u64, (1, -300), None),
            (Release, 300, (2, 0), None),
            (Post, 250, (3, -250), Some((1, 250))),
            (Hold, 7, (4, -257), None),
            (Release, 7, (5, -250), None),
            (Void, 0, (6, -250), None),
            (Fund, 50, (7, -250), Some((2, 300))),
            (Defund, 900, (8, -250), Some((3, -600))),
        ] {
            let build_state =
                |(entry_count, change): (u64, i64)| (entry_count, INITIAL_BALANCE.wrapping_add_signed(change));
            let (sender, recipient) = (build_state(sender), recipient.map_or((0, 0), build_state));
            let receipt = build_receipt(sender.0, sender.1, recipient.1);
            let receipt =
                Receipt { kind: kind as u8, amount: amount.into(), to_entry_count: recipient.0.into(), ..receipt };
            assert_eq!(model.apply_receipt(&receipt), Ok(()), "{kind}");
        }
        // A defund depends on the balance of account 1, not on the issuer's.
        let build_rejection =
            |amount: u64| Receipt { kind: Defund as u8, status: 7, amount: amount.into(), ..build_receipt(0, 0, 0) };
        assert_eq!(model.apply_receipt(&build_rejection(INITIAL_BALANCE - 599)), Ok(()));
        assert!(model.apply_receipt(&build_rejection(INITIAL_BALANCE - 600)).is_err());
    }

    #[test]
    fn leg_may_lack_the_funds_that_earlier_legs_of_its_group_spent() {
        let mut model = BalanceModel::new(2, 0);
        model.accounts.insert(0, AccountState { balance: 9, entry_count: 1 });
        let build_leg = |status| Receipt { kind: TransactionKind::Leg as u8, status, ..build_receipt(0, 0, 0) };
        assert_eq!([25, 7, 7].map(|status| model.apply_receipt(&build_leg(status)).is_ok()), [true, true, false]);
    }

    #[test]
    fn test_bug_711_failed_legs_excuse_no_transfer_and_no_leg_of_a_later_block() {
        let mut model = BalanceModel::new(2, 0);
        model.accounts.insert(0, AccountState { balance: 9, entry_count: 1 });
        let build_leg = |status| Receipt { kind: TransactionKind::Leg as u8, status, ..build_receipt(0, 0, 0) };
        let rejected_transfer = Receipt { status: 7, ..build_receipt(0, 0, 0) };
        let violation_heights = std::cell::RefCell::new(Vec::new());
        for (height, receipts) in
            (1..).zip([&[build_leg(25), rejected_transfer][..], &[build_leg(25)], &[build_leg(7)]])
        {
            model
                .apply_block(height, receipts, &LegIndexes::default(), |_| violation_heights.borrow_mut().push(height));
        }
        assert_eq!(violation_heights.into_inner(), [1, 3]);
    }

    #[test]
    fn test_bug_711_failed_legs_excuse_no_leg_of_the_next_group() {
        let build_leg = |status: u8| {
            let id = TransactionId::new(status.into(), &FromZeros::new_zeroed());
            Receipt { id, kind: TransactionKind::Leg as u8, status, ..build_receipt(0, 0, 0) }
        };
        // The leg with `group_failed` ends the first group, or begins the second.
        let receipts = [4, 25, 7].map(build_leg);
        for (indexes, is_false_rejection) in [([0, 1, 0], true), ([0, 0, 1], false)] {
            let (mut model, has_violation) = (BalanceModel::new(2, 0), std::cell::Cell::new(false));
            model.accounts.insert(0, AccountState { balance: 9, entry_count: 1 });
            let leg_indexes = receipts.iter().map(|receipt| receipt.id).zip(indexes).collect();
            model.apply_block(1, &receipts, &leg_indexes, |_| has_violation.set(true));
            assert_eq!(has_violation.get(), is_false_rejection);
        }
    }

    #[test]
    fn wrong_balances_missing_entries_and_false_rejections_are_detected() {
        let mut model = BalanceModel::new(2, 0);
        model.apply_receipt(&build_receipt(1, INITIAL_BALANCE - 5, INITIAL_BALANCE + 5)).unwrap();
        assert!(model.apply_receipt(&build_receipt(2, INITIAL_BALANCE - 10, INITIAL_BALANCE + 11)).is_err());
        assert!(model.apply_receipt(&build_receipt(4, INITIAL_BALANCE - 15, INITIAL_BALANCE + 16)).is_err());
        assert!(model.apply_receipt(&Receipt { status: 7, ..build_receipt(0, 0, 0) }).is_err());
        assert!(BalanceModel::new(2, 0).apply_receipt(&build_receipt(1, 7, 7)).is_err());
        assert!(BalanceModel::new(2, 9).apply_receipt(&build_receipt(3, 7, 7)).is_ok());
    }
}
