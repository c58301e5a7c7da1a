//! Keeps the cost of one client's invalid signatures away from other clients.
//!
//! Confirming that a list is valid is cheap. Finding its invalid signatures costs many times more, so that search runs
//! outside `max_admitting_transactions` and the node's shared verification threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qledger_schema::ErrorCode;
use qledger_types::{Records, Transaction};

use crate::NodeHandle;
use crate::budget::Budget;
use crate::error::{ApiError, ApiResult};

/// After an invalid signature, the client's submissions go directly to the search for this long.
const ISOLATION_DURATION: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_SEARCHES: u32 = 4;
const SEARCH_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct SignatureCheck {
    last_failure_time: Mutex<Option<Instant>>,
    searches: Budget,
}

impl Default for SignatureCheck {
    fn default() -> Self {
        Self { last_failure_time: Mutex::default(), searches: Budget::new("searches", MAX_CONCURRENT_SEARCHES) }
    }
}

impl SignatureCheck {
    /// Returns false if `transactions` need [`Self::find_invalid_signatures`].
    pub async fn confirm_signatures(&self, node: &dyn NodeHandle, transactions: &Arc<Records<Transaction>>) -> bool {
        if transactions.is_empty() {
            return true;
        }
        if self.last_failure_time.lock().is_some_and(|time| time.elapsed() < ISOLATION_DURATION) {
            return false;
        }
        let is_valid = node.verify_signatures(Arc::clone(transactions)).await;
        self.record_result(is_valid);
        is_valid
    }

    pub async fn find_invalid_signatures(
        &self,
        node: &dyn NodeHandle,
        transactions: &Arc<Records<Transaction>>,
    ) -> ApiResult<Vec<usize>> {
        let _reservation = self.searches.reserve_within(1, SEARCH_QUEUE_TIMEOUT).await.map_err(|_| {
            ApiError::new(ErrorCode::RateLimited, "this client's submissions hold too many invalid signatures")
        })?;
        let indexes = node.find_invalid_signatures(Arc::clone(transactions)).await;
        self.record_result(indexes.is_empty());
        Ok(indexes)
    }

    fn record_result(&self, is_valid: bool) {
        if !is_valid {
            *self.last_failure_time.lock() = Some(Instant::now());
        }
    }
}
