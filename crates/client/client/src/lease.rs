//! Lets one call do a piece of work while the others that need its result wait.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// Unlike a mutex it expires, because a caller can stop polling a future without dropping it, as in `select!`.
#[derive(Default)]
pub(crate) struct Lease {
    /// When the latest holder acquired it, and a channel that its guard closes.
    holder: Mutex<Option<(Instant, watch::Receiver<()>)>>,
}

pub(crate) struct LeaseGuard {
    _sender: watch::Sender<()>,
}

impl Lease {
    /// Fails with the current holder, unless that one has held it for `duration`.
    pub fn try_acquire(&self, duration: Duration) -> Result<LeaseGuard, (Instant, watch::Receiver<()>)> {
        let mut holder = self.holder.lock();
        if let Some(current) =
            holder.as_ref().filter(|(start, receiver)| receiver.has_changed().is_ok() && start.elapsed() < duration)
        {
            return Err(current.clone());
        }
        let (_sender, receiver) = watch::channel(());
        *holder = Some((Instant::now(), receiver));
        Ok(LeaseGuard { _sender })
    }

    /// Returns `None` after waiting until another holder has released it, or has held it for `duration`. The caller
    /// then checks whether the work is done, and tries again otherwise.
    pub async fn acquire_or_wait(&self, duration: Duration) -> Option<LeaseGuard> {
        let (start, mut receiver) = match self.try_acquire(duration) {
            Ok(guard) => return Some(guard),
            Err(holder) => holder,
        };
        let _ = timeout(duration.saturating_sub(start.elapsed()), receiver.changed()).await;
        None
    }

    /// Returns the result of `get_cached` once it has one, or else that of `compute`, which runs under the lease.
    pub async fn get_or_compute<T, E>(
        &self,
        duration: Duration,
        get_cached: impl Fn() -> Option<T>,
        compute: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        loop {
            if let Some(value) = get_cached() {
                return Ok(value);
            }
            if let Some(_guard) = self.acquire_or_wait(duration).await {
                return match get_cached() {
                    Some(value) => Ok(value),
                    None => compute.await,
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn bug_813_holder_that_is_not_polled_delays_others_only_until_expiry() {
        let (lease, duration, start) = (Lease::default(), Duration::from_millis(50), Instant::now());
        let mut suspended = pin!(lease.get_or_compute(duration, || None, pending::<Result<u8, ()>>()));
        assert!(suspended.as_mut().now_or_never().is_none());
        assert_eq!(lease.get_or_compute(duration, || None, ready(Ok::<_, ()>(1))).await, Ok(1));
        assert!(start.elapsed() >= duration);
    }
}
