//! What this node admitted lately: which ids, so that resends stay out of the lane, and how many.
//!
//! No answer's truth depends on it. An id that is forgotten is admitted again, and execution skips the second copy.

use std::sync::Arc;

use foldhash::HashSet;
use qledger_replica::ReplicaStatus;
use qledger_types::{Height, TransactionId};

use crate::block_cache::get_fingerprint;

/// An id is remembered to the end of its period and through the next: 3 to 6 finalized blocks. After that its batch
/// may have been lost, so a resend must get through.
const PERIOD_BLOCK_COUNT: u64 = 3;

pub struct IntakeLog {
    max_id_count: usize,
    period: u64,
    current_ids: HashSet<u64>,
    previous_ids: HashSet<u64>,
    /// The snapshot whose `intake_capacity` is being used up.
    status: Option<Arc<ReplicaStatus>>,
    capacity: u64,
}

impl IntakeLog {
    pub fn new(max_id_count: usize) -> Self {
        let (current_ids, previous_ids) = Default::default();
        Self { max_id_count, period: 0, current_ids, previous_ids, status: None, capacity: 0 }
    }

    pub fn advance_height(&mut self, height: Height) {
        let period = height / PERIOD_BLOCK_COUNT;
        if period > self.period {
            // Sized like the last period, so that steady load never rehashes, and memory falls with load.
            let next_ids = HashSet::with_capacity_and_hasher(self.current_ids.len(), Default::default());
            let ids = std::mem::replace(&mut self.current_ids, next_ids);
            self.previous_ids = if period == self.period + 1 { ids } else { HashSet::default() };
            self.period = period;
        }
    }

    pub fn contains_id(&self, id: &TransactionId) -> bool {
        let fingerprint = get_fingerprint(id);
        self.current_ids.contains(&fingerprint) || self.previous_ids.contains(&fingerprint)
    }

    /// Past the limit new ids are not remembered, and only the lane's capacity bounds their resends.
    pub fn insert_id(&mut self, id: &TransactionId) {
        self.capacity = self.capacity.saturating_sub(1);
        if self.current_ids.len() + self.previous_ids.len() < self.max_id_count {
            self.current_ids.insert(get_fingerprint(id));
        }
    }

    /// Undoes [`Self::insert_id`].
    pub fn remove_id(&mut self, id: &TransactionId) {
        self.capacity += 1;
        self.current_ids.remove(&get_fingerprint(id));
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
