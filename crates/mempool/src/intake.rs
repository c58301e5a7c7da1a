//! Transactions that wait to be sealed into the own lane, or forwarded when that lane is over its bandwidth.

use qledger_types::{MAX_BATCH_TRANSACTIONS, Transaction};

/// Unused bandwidth accumulates for this long, so that a short burst stays in the own lane.
const BURST_MS: u64 = 250;

#[derive(Debug, Default)]
pub struct Intake {
    local: Vec<Transaction>,
    /// Forwarded by peers, and never forwarded again.
    forwarded: Vec<Transaction>,
    last_seal_ms: u64,
    /// The own lane's unused bandwidth, in thousandths of a transaction.
    credit: u64,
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

    pub fn get_count(&self) -> u64 {
        (self.local.len() + self.forwarded.len()) as u64
    }

    /// When to seal: at most once per `interval_ms`, unless a batch is full. An idle lane seals at once.
    pub fn get_seal_time_ms(&self, interval_ms: u64) -> Option<u64> {
        match self.get_count() {
            0 => None,
            count if count >= MAX_BATCH_TRANSACTIONS as u64 => Some(0),
            _ => Some(self.last_seal_ms + interval_ms),
        }
    }

    /// Empties the intake. Local transactions beyond `lane_rate` per second are to be forwarded, if a rate is given.
    pub fn drain_transactions(&mut self, now_ms: u64, lane_rate: Option<u64>) -> Drained {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.last_seal_ms, now_ms);
        let mut to_forward = Vec::new();
        if let Some(rate) = lane_rate {
            self.credit =
                self.credit.saturating_add(rate.saturating_mul(elapsed_ms)).min(rate.saturating_mul(BURST_MS));
            let kept_count = self.local.len().min((self.credit / 1000) as usize);
            self.credit -= 1000 * kept_count as u64;
            to_forward = self.local.split_off(kept_count);
        }
        let mut to_seal = std::mem::take(&mut self.local);
        to_seal.append(&mut self.forwarded);
        Drained { to_seal, to_forward }
    }
}
