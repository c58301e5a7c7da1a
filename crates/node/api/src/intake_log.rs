//! What this node received lately and has no receipt for: which ids, so that resends stay out of the lane and lookups
//! can tell them from mistyped ids, and how many.
//!
//! Forgetting an id is safe. A lookup then says `unknown`, and execution skips a copy that is admitted again.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use qledger_replica::ReplicaStatus;
use qledger_types::{Height, Receipt, TransactionId};
use tokio::time::Instant;

/// The size of each of the two generations of unexecuted ids.
const UNEXECUTED_GENERATION_SIZE: usize = 200_000;
/// An id is remembered to the end of its period and through the next: 3 to 6 finalized blocks, or for as long as it
/// may be queued in a lane. After that its batch may have been lost, so a resend must get through.
const PERIOD_BLOCK_COUNT: u64 = 3;

pub struct IntakeLog {
    max_id_count: usize,
    period: u64,
    /// All of `previous_ids` were admitted before this time.
    period_start: Option<Instant>,
    current_ids: HashSet<u64>,
    previous_ids: HashSet<u64>,
    /// Ids that left `previous_ids` without a receipt: the current generation, then the previous one.
    unexecuted_ids: [HashSet<u64>; 2],
    /// Covers the whole id, so that a mistyped one has another fingerprint.
    hasher: RandomState,
    /// The snapshot whose `intake_capacity` is being used up.
    status: Option<Arc<ReplicaStatus>>,
    capacity: u64,
}

impl IntakeLog {
    pub fn new(max_id_count: usize) -> Self {
        let (current_ids, previous_ids, unexecuted_ids, hasher) = Default::default();
        Self {
            max_id_count,
            period: 0,
            period_start: None,
            current_ids,
            previous_ids,
            unexecuted_ids,
            hasher,
            status: None,
            capacity: 0,
        }
    }

    /// `queue_start` is that of [`crate::drain::Drain`].
    pub fn advance_height(&mut self, height: Height, queue_start: Option<Instant>, now: Instant) {
        let period = height / PERIOD_BLOCK_COUNT;
        for _ in 0..period.saturating_sub(self.period).min(2) {
            // A copy would lengthen the queue that delays its original.
            if queue_start.is_some_and(|start| Some(start) <= self.period_start) {
                return;
            }
            self.period_start = Some(now);
            let overdue_ids = std::mem::replace(&mut self.previous_ids, std::mem::take(&mut self.current_ids));
            overdue_ids.into_iter().for_each(|fingerprint| self.insert_unexecuted(fingerprint));
        }
        self.period = self.period.max(period);
    }

    fn insert_unexecuted(&mut self, fingerprint: u64) {
        if self.unexecuted_ids[0].len() == UNEXECUTED_GENERATION_SIZE {
            self.unexecuted_ids[1] = std::mem::take(&mut self.unexecuted_ids[0]);
        }
        self.unexecuted_ids[0].insert(fingerprint);
    }

    /// The ledger answers for this id from now on. Returns whether this node admitted it lately.
    pub fn record_receipt(&mut self, receipt: &Receipt) -> bool {
        let fingerprint = self.hasher.hash_one(receipt.id);
        self.current_ids.remove(&fingerprint) || self.previous_ids.remove(&fingerprint)
    }

    pub fn has_received(&self, id: &TransactionId) -> bool {
        self.contains_id(id) || self.unexecuted_ids.iter().any(|ids| ids.contains(&self.hasher.hash_one(id)))
    }

    pub fn contains_id(&self, id: &TransactionId) -> bool {
        let fingerprint = self.hasher.hash_one(id);
        self.current_ids.contains(&fingerprint) || self.previous_ids.contains(&fingerprint)
    }

    /// Past the limit new ids are not remembered, and only the lane's capacity bounds their resends.
    pub fn insert_id(&mut self, id: &TransactionId) {
        self.capacity = self.capacity.saturating_sub(1);
        if self.current_ids.len() + self.previous_ids.len() < self.max_id_count {
            self.current_ids.insert(self.hasher.hash_one(id));
        }
    }

    /// Undoes [`Self::insert_id`].
    pub fn remove_id(&mut self, id: &TransactionId) {
        self.capacity += 1;
        self.current_ids.remove(&self.hasher.hash_one(id));
    }

    /// The `intake_capacity` of `status`, less what was admitted since it first appeared.
    pub fn refresh_capacity(&mut self, status: Option<Arc<ReplicaStatus>>) -> u64 {
        if status.as_ref().map(Arc::as_ptr) != self.status.as_ref().map(Arc::as_ptr) {
            self.capacity = status.as_ref().map_or(0, |status| status.intake_capacity);
            self.status = status;
        }
        self.capacity
    }
}
