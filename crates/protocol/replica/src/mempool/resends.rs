//! An observer sees no batches, so a client's resend is its only sign that a validator dropped an accepted forward (C27).

use std::collections::BTreeMap;

use qledger_types::{Signature, Transaction, ValidatorId};

/// Per generation. Two of them cover at least 17 s of 15,000 singly signed transactions per second.
const MAX_SIGNATURE_COUNT: usize = 262_144;
const SUSPICION_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Resends {
    /// The receiver of each forwarded signature, by its first bytes. The newer generation is first.
    receivers: [BTreeMap<[u8; 8], ValidatorId>; 2],
    suspicion_ends_ms: BTreeMap<ValidatorId, u64>,
}

fn list_keys(transactions: &[Transaction]) -> impl Iterator<Item = [u8; 8]> {
    let signatures = transactions.iter().map(|transaction| transaction.signature);
    signatures
        .filter(|signature| *signature != Signature::CONTINUED)
        .filter_map(|signature| signature.0.first_chunk().copied())
}

impl Resends {
    pub fn record_forward(&mut self, lane: ValidatorId, transactions: &[Transaction]) {
        let [newer, older] = &mut self.receivers;
        if newer.len() >= MAX_SIGNATURE_COUNT {
            *older = std::mem::take(newer);
        }
        newer.extend(list_keys(transactions).map(|key| (key, lane)));
    }

    pub fn inspect_intake(&mut self, now_ms: u64, transactions: &[Transaction]) {
        for key in list_keys(transactions) {
            if let Some(lane) = self.receivers.iter().find_map(|receivers| receivers.get(&key)) {
                self.suspect_lane(now_ms, *lane);
            }
        }
    }

    pub fn suspect_lane(&mut self, now_ms: u64, lane: ValidatorId) {
        self.suspicion_ends_ms.insert(lane, now_ms.saturating_add(SUSPICION_MS));
    }

    /// Lanes are ranked by this, and never excluded, because a backlog also causes resends.
    pub fn get_suspicion_end_ms(&self, now_ms: u64, lane: ValidatorId) -> Option<u64> {
        self.suspicion_ends_ms.get(&lane).copied().filter(|end_ms| now_ms < *end_ms)
    }
}
