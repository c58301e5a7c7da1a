//! Transactions that wait to be sealed into the own lane.

use std::collections::VecDeque;

use qledger_types::{MAX_BATCH_TRANSACTIONS, Records, Transaction, count_unit_prefix, pack_units};

/// The payloads of the next batches, oldest first.
#[derive(Debug, Default)]
pub struct SealQueue {
    payloads: VecDeque<Records<Transaction>>,
    transaction_count: u64,
}

impl SealQueue {
    /// A list that fits one batch stays contiguous in one, where the sender of a forward searches for it (C27).
    pub fn push_transactions(&mut self, transactions: &[Transaction]) {
        self.transaction_count = self.transaction_count.saturating_add(transactions.len() as u64);
        for part in pack_units(transactions, MAX_BATCH_TRANSACTIONS) {
            match self.payloads.back_mut() {
                Some(last) if last.len().saturating_add(part.len()) <= MAX_BATCH_TRANSACTIONS => {
                    last.extend_from_slice(part)
                }
                _ => self.payloads.push_back(part.into()),
            }
        }
    }

    pub fn get_count(&self) -> u64 {
        self.transaction_count
    }

    pub fn take_all(&mut self) -> Vec<Transaction> {
        std::mem::take(self).payloads.iter().flat_map(|payload| payload.iter().copied()).collect()
    }

    /// At most `max_count` transactions, or one bulk or group if that is more.
    pub fn pop_payload(&mut self, max_count: usize) -> Option<Records<Transaction>> {
        let mut payload = self.payloads.pop_front()?;
        if payload.len() > max_count
            && let (prefix, rest @ [_, ..]) = payload.split_at(count_unit_prefix(&payload, max_count))
        {
            self.payloads.push_front(rest.into());
            payload = prefix.into();
        }
        self.transaction_count = self.transaction_count.saturating_sub(payload.len() as u64);
        Some(payload)
    }
}
