//! Limits the account openings of each account and each member.
//!
//! An opening is charged at admission. Its receipt replaces that charge with one for the actual outcome, so a rejected
//! opening costs nothing. Accounts are charged for the receipts of all entry nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use qledger_schema::Refusal;
use qledger_types::{AccountId, Receipt, TransactionBody, TransactionId, TransactionKind};

use crate::Limits;

/// An unused budget accumulates for this long.
const WINDOW: Duration = Duration::from_secs(3600);
/// Only openings through other nodes take an account's debt past one window.
const MAX_DEBT: Duration = WINDOW.saturating_mul(3);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Payer {
    Account(AccountId),
    Member(Arc<str>),
}

pub struct OpeningBudgets {
    account_cost: Duration,
    member_cost: Duration,
    /// Token buckets that can be refunded and overdrawn. Each is the time at which it will be full again.
    full_times: HashMap<Payer, Instant>,
    /// Who was charged at admission.
    deposits: HashMap<TransactionId, [Payer; 2]>,
}

impl OpeningBudgets {
    pub fn new(limits: &Limits) -> Self {
        Self {
            account_cost: WINDOW / limits.account_openings_per_hour.get(),
            member_cost: WINDOW / limits.openings_per_hour.get(),
            full_times: HashMap::default(),
            deposits: HashMap::default(),
        }
    }

    fn get_cost(&self, payer: &Payer) -> Duration {
        if matches!(payer, Payer::Account(_)) { self.account_cost } else { self.member_cost }
    }

    fn get_debt(&self, payer: &Payer, now: Instant) -> Duration {
        self.full_times.get(payer).map_or(Duration::ZERO, |time| time.saturating_duration_since(now))
    }

    fn add_charge(&mut self, payer: &Payer, now: Instant) {
        let debt = (self.get_debt(payer, now) + self.get_cost(payer)).min(MAX_DEBT);
        self.full_times.insert(payer.clone(), now + debt);
    }

    /// The signature must be valid, so that nobody can use up the budget of another's account.
    pub fn charge_transaction(
        &mut self,
        member_name: &Arc<str>,
        id: &TransactionId,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        if body.kind != TransactionKind::OpenAccount as u8 || self.deposits.contains_key(id) {
            return Ok(());
        }
        let (payers, now) = ([Payer::Account(body.from.get()), Payer::Member(Arc::clone(member_name))], Instant::now());
        if payers.iter().any(|payer| self.get_debt(payer, now) + self.get_cost(payer) > WINDOW) {
            return Err(Refusal::OpeningBudget);
        }
        payers.iter().for_each(|payer| self.add_charge(payer, now));
        self.deposits.insert(*id, payers);
        Ok(())
    }

    /// Undoes the charges of [`Self::charge_transaction`].
    pub fn refund_deposit(&mut self, id: &TransactionId) {
        for payer in self.deposits.remove(id).into_iter().flatten() {
            let now = Instant::now();
            let debt = self.get_debt(&payer, now).saturating_sub(self.get_cost(&payer));
            self.full_times.insert(payer, now + debt);
        }
    }

    pub fn record_receipts(&mut self, receipts: &[Receipt]) {
        for receipt in receipts.iter().filter(|receipt| receipt.get_kind() == Some(TransactionKind::OpenAccount)) {
            if !receipt.is_settled() {
                self.refund_deposit(&receipt.id);
            } else if self.deposits.remove(&receipt.id).is_none() {
                self.add_charge(&Payer::Account(receipt.from.get()), Instant::now());
            }
        }
    }

    /// Frees what is obsolete once the receipts of a block with `floor_ms` are recorded.
    pub fn finish_block(&mut self, floor_ms: u64) {
        let now = Instant::now();
        let expired_ids = Vec::from_iter(self.deposits.keys().filter(|id| id.get_created_ms() < floor_ms).copied());
        expired_ids.iter().for_each(|id| self.refund_deposit(id));
        self.deposits.shrink_to(2 * self.deposits.len());
        self.full_times.retain(|_, time| *time > now);
        self.full_times.shrink_to(2 * self.full_times.len());
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::{Action, OrderId, PublicKey, Reference};

    use super::*;

    #[test]
    fn test_bug_850_expired_opening_is_refunded() {
        let limits = Limits { account_openings_per_hour: 1.try_into().unwrap(), ..Limits::default() };
        let mut budgets = OpeningBudgets::new(&limits);
        let charge_opening = |budgets: &mut OpeningBudgets, created_ms| {
            let (order, key) = (OrderId { from: 0, reference: Reference::ZERO, created_ms }, PublicKey::ZERO);
            let body = TransactionBody::from_order(order, key, Action::OpenAccount { key, amount: 0 });
            budgets.charge_transaction(&"member".into(), &body.compute_id(&qledger_types::Hash::ZERO), &body)
        };
        assert_eq!(charge_opening(&mut budgets, 5), Ok(()));
        budgets.finish_block(5);
        assert_eq!(charge_opening(&mut budgets, 9), Err(Refusal::OpeningBudget));
        budgets.finish_block(6);
        assert_eq!(charge_opening(&mut budgets, 9), Ok(()));
    }
}
