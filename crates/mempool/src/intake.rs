//! Transactions that wait to be sealed into the own lane, or forwarded when that lane is over its rate.

use qledger_types::{MAX_BATCH_TRANSACTIONS, Transaction};

use crate::token_bucket::{Quota, TokenBucket};

/// Unused rate accumulates for this long, so that a short burst stays in the own lane.
const BURST_MS: u64 = 250;

#[derive(Debug, Default)]
pub struct Intake {
    local: Vec<Transaction>,
    /// Forwarded by peers, and never forwarded again.
    forwarded: Vec<Transaction>,
    last_seal_ms: u64,
    /// The earliest time of the next seal after a failed one.
    retry_ms: u64,
    /// Charged for the local transactions that the own lane keeps.
    kept_bucket: TokenBucket,
}

pub struct Drained {
    pub to_seal: Vec<Transaction>,
    pub to_forward: Vec<Transaction>,
}

impl Intake {
    pub fn add_local(&mut self, transactions: &[Transaction]) {
        self.local.extend_from_slice(transactions);
    }

    pub fn add_forwarded(&mut self, transactions: &[Transaction]) {
        self.forwarded.extend_from_slice(transactions);
    }

    /// Takes back drained `transactions` that could not be sealed, and seals nothing before `retry_ms`.
    pub fn defer_transactions(&mut self, transactions: &[Transaction], retry_ms: u64) {
        self.add_forwarded(transactions);
        self.retry_ms = retry_ms;
    }

    pub fn get_count(&self) -> u64 {
        self.local.len().saturating_add(self.forwarded.len()) as u64
    }

    /// When to seal: at most once per `interval_ms`, unless a batch is full. An idle lane seals at once.
    pub fn get_seal_time_ms(&self, interval_ms: u64) -> u64 {
        let is_full = self.get_count() >= MAX_BATCH_TRANSACTIONS as u64;
        self.retry_ms.max(if is_full { 0 } else { self.last_seal_ms.saturating_add(interval_ms) })
    }

    /// Empties the intake. Local transactions beyond `kept_rate` per second are to be forwarded.
    pub fn drain_transactions(&mut self, now_ms: u64, kept_rate: u64) -> Drained {
        self.last_seal_ms = now_ms;
        let quota = Quota::from_duration(kept_rate, BURST_MS);
        let credit = self.kept_bucket.compute_credit(quota, now_ms).min(self.local.len() as u64) as usize;
        // A bulk or a group is kept or forwarded whole.
        let last_index = self.local.iter().take(credit).rposition(|transaction| !transaction.is_linked());
        let kept_count = last_index.map_or(0, |index| index.saturating_add(1)) as u64;
        self.kept_bucket.charge_count(quota, now_ms, kept_count);
        let to_forward = self.local.split_off(kept_count as usize);
        let mut to_seal = std::mem::take(&mut self.local);
        to_seal.append(&mut self.forwarded);
        Drained { to_seal, to_forward }
    }
}
