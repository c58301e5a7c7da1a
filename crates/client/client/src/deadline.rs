//! Makes the steps of one call, such as its survey and its submission, share one timeout (K28).

use std::pin::Pin;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::task::futures::TaskLocalFuture;
use tokio::time::Instant;

use crate::Client;

/// The steps after a call's deadline share this time, so that a proof that has just arrived can still be completed.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A command keeps no progress, so with one timeout the lookups of a larger batch might never finish.
pub const MAX_LIMITED_PAYMENTS: usize = 16;

tokio::task_local! {
    static CALL_DEADLINE: Instant;
}

/// The part of `timeout` that the current call has left for a step that starts now.
pub(crate) fn limit_timeout(timeout: Duration) -> Duration {
    let (Ok(deadline), now) = (CALL_DEADLINE.try_get(), Instant::now()) else { return timeout };
    (now + GRACE_PERIOD).clamp(deadline, deadline + GRACE_PERIOD).saturating_duration_since(now).min(timeout)
}

pub(crate) fn has_call_deadline() -> bool {
    CALL_DEADLINE.try_get().is_ok()
}

impl Client {
    /// Makes the calls in `steps` share one timeout, which starts now unless they are part of another call.
    pub fn limit_call<F: Future>(&self, steps: F) -> TaskLocalFuture<Instant, Pin<Box<F>>> {
        let deadline = CALL_DEADLINE.try_get().unwrap_or_else(|_| Instant::now() + self.node_set.options.timeout);
        CALL_DEADLINE.scope(deadline, Box::pin(steps))
    }

    /// Like [`Self::limit_call`], but each step of a large batch has its own timeout. The type is erased, or a caller's
    /// proof of `Send` would exceed the compiler's recursion limit.
    pub(crate) fn limit_batch<'a, T>(
        &self,
        payment_count: usize,
        steps: impl Future<Output = T> + Send + 'a,
    ) -> BoxFuture<'a, T> {
        if payment_count <= MAX_LIMITED_PAYMENTS { Box::pin(self.limit_call(steps)) } else { Box::pin(steps) }
    }

    /// The time that the current call has left, or outside a call the whole timeout.
    pub fn get_step_timeout(&self) -> Duration {
        limit_timeout(self.node_set.options.timeout)
    }
}
