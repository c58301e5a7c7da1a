//! Recomputes balances from the amounts in the certified receipts.

use qledger_types::{AccountId, Height, NO_ACCOUNT, Receipt};
use rustc_hash::FxHashMap;

use crate::genesis_state::INITIAL_BALANCE;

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
}

impl BalanceModel {
    pub fn new(genesis_account_count: u64, height: Height) -> Self {
        Self { accounts: FxHashMap::default(), height, genesis_account_count }
    }

    pub fn apply_block(&mut self, height: Height, receipts: &[Receipt], report_violation: impl Fn(String)) {
        self.height = height;
        for (index, receipt) in receipts.iter().enumerate() {
            if let Err(reason) = self.apply_receipt(receipt) {
                report_violation(format!("receipt {index} of block {height}: {reason}"));
            }
        }
    }

    fn apply_receipt(&mut self, receipt: &Receipt) -> Result<(), String> {
        let (from, to, amount) = (receipt.from.get(), receipt.to.get(), receipt.amount.get());
        if !receipt.is_settled() {
            let has_funds = self.accounts.get(&from).is_some_and(|sender| sender.balance >= amount);
            if has_funds && receipt.get_rejection_reason() == Some("insufficient_funds") {
                return Err(format!("rejected for insufficient funds, but account {from} holds at least {amount}"));
            }
            return Ok(());
        }
        let sender = AccountState { balance: receipt.from_balance.get(), entry_count: receipt.from_entry_count.get() };
        let recipient = AccountState { balance: receipt.to_balance.get(), entry_count: receipt.to_entry_count.get() };
        let debit = self.apply_entry(from, -i128::from(amount), sender);
        debit.and(if to == NO_ACCOUNT { Ok(()) } else { self.apply_entry(to, amount.into(), recipient) })
    }

    fn apply_entry(&mut self, account: AccountId, change: i128, actual: AccountState) -> Result<(), String> {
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
