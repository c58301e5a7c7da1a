//! Named limits on what requests hold at the same time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_schema::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};

/// How long work may queue before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// For each pool of workers. A member's further work waits behind its own, so that the queue alternates between members.
const MAX_QUEUED_PER_MEMBER: usize = 4;

tokio::task_local! {
    /// The name of the member for which the task works.
    pub static MEMBER_NAME: Arc<str>;
}

#[derive(Clone)]
pub struct Budget {
    name: &'static str,
    limit: u32,
    semaphore: Arc<Semaphore>,
    /// The node's budget, if this is a member's share of it.
    parent: Option<Arc<Budget>>,
    /// Up to this use, a share takes nothing from its parent, so that other members cannot exclude it.
    guaranteed_count: usize,
    queue_positions: Arc<Mutex<HashMap<Arc<str>, Arc<Semaphore>>>>,
}

/// Returns its units to the budget when dropped.
pub struct Reservation {
    _permit: OwnedSemaphorePermit,
    _parent_permit: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(name: &'static str, limit: u32) -> Self {
        let semaphore = Arc::new(Semaphore::new(limit as usize));
        Self { name, limit, semaphore, parent: None, guaranteed_count: 0, queue_positions: Arc::default() }
    }

    /// One member's part: three quarters, so that some is always left for the others, but at least `min_limit`.
    pub fn create_share(&self, min_limit: u32) -> Self {
        let limit = (self.limit - self.limit / 4).max(min_limit);
        Self::new(self.name, limit).with_parent(self, 0)
    }

    pub fn with_parent(self, parent: &Self, guaranteed_count: usize) -> Self {
        Self { parent: Some(Arc::new(parent.clone())), guaranteed_count, ..self }
    }

    pub fn get_name(&self) -> &'static str {
        self.name
    }

    pub fn count_reserved(&self) -> usize {
        self.limit as usize - self.semaphore.available_permits()
    }

    /// Never waits. A `unit_count` above the limit takes the whole budget, so that one request alone always fits.
    pub fn reserve_units(&self, unit_count: usize) -> ApiResult<Reservation> {
        let unit_count = unit_count.min(self.limit.max(1) as usize) as u32;
        self.complete_reservation(Arc::clone(&self.semaphore).try_acquire_many_owned(unit_count).ok())
    }

    fn complete_reservation(&self, permit: Option<OwnedSemaphorePermit>) -> ApiResult<Reservation> {
        let Self { name, limit, parent, .. } = self;
        let permit = permit.ok_or_else(|| match parent {
            None => ApiError::from_limit(name, *limit),
            Some(_) => ApiError::new(ErrorCode::Overloaded, format!("this member is at its share of {name}: {limit}")),
        })?;
        let parent_reservation = parent
            .as_ref()
            .filter(|_| self.count_reserved() > self.guaranteed_count)
            .map(|parent| parent.reserve_units(permit.num_permits()))
            .transpose()?;
        Ok(Reservation { _permit: permit, _parent_permit: parent_reservation.map(|reservation| reservation._permit) })
    }

    /// Like [`Self::reserve_units`], but waits in arrival order for up to `timeout`.
    pub async fn reserve_within(&self, unit_count: usize, timeout: Duration) -> ApiResult<Reservation> {
        let permit = Arc::clone(&self.semaphore).acquire_many_owned(unit_count.min(self.limit as usize) as u32);
        self.complete_reservation(tokio::time::timeout(timeout, permit).await.ok().and_then(Result::ok))
    }

    /// Runs `work` on a blocking thread, once one unit is free.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let member_name = MEMBER_NAME.try_with(Arc::clone).unwrap_or_default();
        let create_positions = || Arc::new(Semaphore::new(MAX_QUEUED_PER_MEMBER));
        let positions = Arc::clone(self.queue_positions.lock().entry(member_name).or_insert_with(create_positions));
        let acquire_permit = async {
            let _position = positions.acquire().await;
            Arc::clone(&self.semaphore).acquire_owned().await.ok()
        };
        let permit =
            self.complete_reservation(tokio::time::timeout(QUEUE_TIMEOUT, acquire_permit).await.ok().flatten())?;
        // The permit moves to the thread, because the work goes on if the client disconnects.
        let task = tokio::task::spawn_blocking(move || (work(), permit).0);
        task.await.map_err(ApiError::from_internal)?
    }
}

/// Keeps `guard` for as long as any part of `bytes` is referenced.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Owner<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for Owner<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Owner { bytes, _guard: guard })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn test_bug_508_member_waits_behind_few_jobs_of_another() {
        let (budget, order) = (Budget::new("worker_count", 1), Arc::new(Mutex::new(Vec::new())));
        let jobs = ["busy"; 20].into_iter().chain(["other"]).map(|name| {
            let order = Arc::clone(&order);
            let record_name = move || {
                order.lock().push(name);
                Ok(())
            };
            MEMBER_NAME.scope(name.into(), budget.run_blocking(record_name))
        });
        let reservation = budget.reserve_units(1);
        tokio::join!(biased; futures_util::future::join_all(jobs), async { drop(reservation) });
        assert_eq!(order.lock().iter().position(|name| *name == "other"), Some(MAX_QUEUED_PER_MEMBER));
    }

    #[tokio::test]
    async fn request_behind_a_stalled_one_is_refused() {
        let (budget, timeout) = (Budget::new("max_units", 1024), Duration::from_millis(50));
        let reservation = budget.reserve_units(1024);
        assert!(reservation.is_ok() && budget.reserve_within(1, timeout).await.is_err());
        drop(reservation);
        assert!(budget.reserve_within(1024, timeout).await.is_ok());
    }
}
