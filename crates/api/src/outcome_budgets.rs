//! Limits the rejected transactions and the account openings of each account and each member.
//!
//! A transaction that may be rejected, or opens an account, is charged at admission. Its receipt replaces that charge
//! with one for the actual outcome, so a transfer that settles costs nothing. Accounts are charged for the receipts of
//! all entry nodes.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use foldhash::HashMap;
use qledger_schema::Refusal;
use qledger_types::{
    Account, AccountId, Action, Height, Receipt, STATUS_UNKNOWN_SENDER, STATUS_WRONG_KEY, TransactionBody,
    TransactionId, TransactionKind,
};

use crate::Limits;

/// An unused budget accumulates for this long.
const REJECTION_WINDOW: Duration = Duration::from_secs(200);
const OPENING_WINDOW: Duration = Duration::from_secs(3600);
/// Only unpredicted rejections take an account's debt past one window. Past this many, no prediction for it is trusted.
const MAX_TRUSTED_WINDOW_COUNT: u32 = 2;
const MAX_DEBT_WINDOW_COUNT: u32 = 3;
/// Reached only during a halt.
const MAX_TRACKED_BALANCES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Charge {
    Rejection,
    Opening,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Payer {
    Account(AccountId),
    Member(Arc<str>),
}

/// Token buckets that can be refunded and overdrawn. Each is the time at which it will be full again.
struct Buckets {
    limits: Limits,
    full_times: HashMap<(Charge, Payer), Instant>,
}

impl Buckets {
    /// The refill time of one charge, and of the whole bucket.
    fn get_refill_times(&self, charge: Charge, payer: &Payer) -> (Duration, Duration) {
        let (limits, second) = (&self.limits, Duration::from_secs(1));
        let (period, count, window) = match (charge, payer) {
            (Charge::Rejection, Payer::Account(_)) => (second, limits.account_rejections_per_second, REJECTION_WINDOW),
            (Charge::Rejection, Payer::Member(_)) => (second, limits.rejections_per_second, REJECTION_WINDOW),
            (Charge::Opening, Payer::Account(_)) => (OPENING_WINDOW, limits.account_openings_per_hour, OPENING_WINDOW),
            (Charge::Opening, Payer::Member(_)) => (OPENING_WINDOW, limits.openings_per_hour, OPENING_WINDOW),
        };
        (period / count.get(), window)
    }

    fn get_debt(&self, charge: Charge, payer: &Payer, now: Instant) -> Duration {
        self.full_times.get(&(charge, payer.clone())).map_or(Duration::ZERO, |time| time.saturating_duration_since(now))
    }

    fn has_capacity(&self, charge: Charge, payer: &Payer, now: Instant) -> bool {
        let (cost, window) = self.get_refill_times(charge, payer);
        self.get_debt(charge, payer, now) + cost <= window
    }

    fn add_charge(&mut self, charge: Charge, payer: &Payer, now: Instant) {
        let (cost, window) = self.get_refill_times(charge, payer);
        let debt = (self.get_debt(charge, payer, now) + cost).min(window * MAX_DEBT_WINDOW_COUNT);
        self.full_times.insert((charge, payer.clone()), now + debt);
    }

    fn refund_charge(&mut self, charge: Charge, payer: &Payer, now: Instant) {
        let debt = self.get_debt(charge, payer, now).saturating_sub(self.get_refill_times(charge, payer).0);
        self.full_times.insert((charge, payer.clone()), now + debt);
    }
}

/// What was charged at admission.
struct Deposit {
    from: AccountId,
    member: Arc<str>,
    charges: [Option<Charge>; 2],
}

/// What the transactions of one request have in common.
pub struct Submission {
    member: Arc<str>,
    account_count: u64,
    now: Instant,
    time_ms: u64,
}

pub struct OutcomeBudgets {
    buckets: Buckets,
    deposits: HashMap<TransactionId, Deposit>,
    /// The predicted effect of the transactions admitted at `height`.
    balance_changes: HashMap<AccountId, i128>,
    height: Height,
}

impl OutcomeBudgets {
    pub fn new(limits: Limits) -> Self {
        let (full_times, deposits, balance_changes) = Default::default();
        Self { buckets: Buckets { limits, full_times }, deposits, balance_changes, height: 0 }
    }

    /// `height` and `account_count` describe the state from which the senders were read.
    pub fn begin_submission(&mut self, member_name: &Arc<str>, height: Height, account_count: u64) -> Submission {
        self.reset_predictions(height);
        let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Submission { member: Arc::clone(member_name), account_count, now: Instant::now(), time_ms }
    }

    /// The signature must be valid, so that nobody can use up the budget of another's account.
    pub fn charge_transaction(
        &mut self,
        submission: &Submission,
        id: &TransactionId,
        body: &TransactionBody,
        sender: &Account,
    ) -> Result<(), Refusal> {
        let action = body.parse_action().map_err(|_| Refusal::Malformed)?;
        let prediction = self.predict_settlement(submission, body, action, sender);
        let is_opening = matches!(action, Action::OpenAccount { .. });
        let charges = [prediction.is_none().then_some(Charge::Rejection), is_opening.then_some(Charge::Opening)];
        if charges != [None; 2] && !self.deposits.contains_key(id) {
            let (payers, now) =
                ([&Payer::Account(body.from.get()), &Payer::Member(Arc::clone(&submission.member))], submission.now);
            let is_exhausted =
                |charge: &Charge| payers.iter().any(|payer| !self.buckets.has_capacity(*charge, payer, now));
            match charges.into_iter().flatten().find(is_exhausted) {
                Some(Charge::Rejection) => return Err(Refusal::RejectionBudget),
                Some(Charge::Opening) => return Err(Refusal::OpeningBudget),
                None => {}
            }
            for charge in charges.into_iter().flatten() {
                payers.iter().for_each(|payer| self.buckets.add_charge(charge, payer, now));
            }
            self.deposits.insert(*id, Deposit { from: body.from.get(), member: submission.member.clone(), charges });
        }
        if let Some((amount, recipient)) = prediction.filter(|_| self.balance_changes.len() < MAX_TRACKED_BALANCES) {
            *self.balance_changes.entry(body.from.get()).or_default() -= i128::from(amount);
            if let Some(recipient) = recipient {
                *self.balance_changes.entry(recipient).or_default() += i128::from(amount);
            }
        }
        Ok(())
    }

    /// Returns the debited amount and the credited account, or `None` if the transaction may be rejected.
    fn predict_settlement(
        &self,
        submission: &Submission,
        body: &TransactionBody,
        action: Action,
        sender: &Account,
    ) -> Option<(u64, Option<AccountId>)> {
        let from = body.from.get();
        let debt = self.buckets.get_debt(Charge::Rejection, &Payer::Account(from), submission.now);
        if debt > REJECTION_WINDOW * MAX_TRUSTED_WINDOW_COUNT
            || (1..submission.time_ms).contains(&body.deadline_ms.get())
        {
            return None;
        }
        let (amount, to) = match action {
            Action::RotateKey { .. } | Action::Cancel => return Some((0, None)),
            Action::OpenAccount { amount, .. } => (amount, None),
            Action::Transfer { to, amount } | Action::Leg { to, amount, .. } | Action::Hold { to, amount, .. } => {
                (amount, Some(to))
            }
            _ => return None,
        };
        let balance = i128::from(sender.balance.get()) + self.balance_changes.get(&from).unwrap_or(&0);
        let is_valid_recipient = to.is_none_or(|to| to != from && u64::from(to) < submission.account_count);
        ((1..=balance).contains(&amount.into()) && is_valid_recipient && !sender.are_debits_frozen())
            .then_some((amount, to.filter(|_| !matches!(action, Action::Hold { .. }))))
    }

    /// Undoes the charges of [`Self::charge_transaction`]. Returns the member, if there were any.
    pub fn refund_deposit(&mut self, id: &TransactionId, now: Instant) -> Option<Arc<str>> {
        let Deposit { from, member, charges } = self.deposits.remove(id)?;
        for charge in charges.into_iter().flatten() {
            self.buckets.refund_charge(charge, &Payer::Account(from), now);
            self.buckets.refund_charge(charge, &Payer::Member(Arc::clone(&member)), now);
        }
        Some(member)
    }

    pub fn record_receipts(&mut self, receipts: &[Receipt]) {
        let now = Instant::now();
        for receipt in receipts {
            let member = self.refund_deposit(&receipt.id, now);
            let charge = match receipt.get_kind() {
                _ if !receipt.is_settled() => Charge::Rejection,
                Some(TransactionKind::OpenAccount) => Charge::Opening,
                _ => continue,
            };
            // Any key can cause these two statuses.
            let is_owner = ![STATUS_UNKNOWN_SENDER, STATUS_WRONG_KEY].contains(&receipt.status);
            let account = is_owner.then(|| Payer::Account(receipt.from.get()));
            for payer in account.into_iter().chain(member.map(Payer::Member)) {
                self.buckets.add_charge(charge, &payer, now);
            }
        }
    }

    /// Frees what is obsolete once the receipts of `height` are recorded.
    pub fn finish_block(&mut self, height: Height) {
        let now = Instant::now();
        self.reset_predictions(height);
        self.deposits.retain(|id, _| id.get_expiry_height() > height);
        self.deposits.shrink_to(2 * self.deposits.len());
        self.buckets.full_times.retain(|_, time| *time > now);
        self.buckets.full_times.shrink_to(2 * self.buckets.full_times.len());
    }

    fn reset_predictions(&mut self, height: Height) {
        if height > self.height {
            let account_count = self.balance_changes.len();
            self.balance_changes.clear();
            self.balance_changes.shrink_to(2 * account_count);
            self.height = height;
        }
    }
}
