//! Limits the bulk submissions in flight, once they have timed out on a slow link (K31).

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::ClientError;

/// A window of this size is no limit.
const MAX_WINDOW_SIZE: usize = 16;
/// A submission that takes less than the timeout divided by this shows that the link has capacity for another.
const GROWTH_TIMEOUT_DIVISOR: u32 = 4;

pub(crate) enum SubmissionEnd {
    Finished(Result<(), ClientError>),
    /// No node has answered the submission, although one answers small requests.
    UploadTimeout(ClientError),
}

struct State {
    size: usize,
    active_count: usize,
    /// The timeouts that ended a submission within a limited window, and the latest of them.
    error_count: u64,
    last_error: Option<ClientError>,
}

impl State {
    fn has_capacity(&self) -> bool {
        self.size == MAX_WINDOW_SIZE || self.active_count < self.size
    }
}

/// Only a timeout closes it, because a submission's duration does not measure the link (bug 1168).
pub(crate) struct UploadWindow(watch::Sender<State>);

struct Permit<'a> {
    window: &'a UploadWindow,
    /// The window's size when the permit was acquired.
    size: usize,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.0.send_modify(|state| state.active_count -= 1);
    }
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self(watch::Sender::new(State { size: MAX_WINDOW_SIZE, active_count: 0, error_count: 0, last_error: None }))
    }
}

impl UploadWindow {
    pub fn is_limited(&self) -> bool {
        self.0.borrow().size < MAX_WINDOW_SIZE
    }

    /// Repeats `submit` after an upload timeout, unless it ran alone.
    pub async fn run_submission<F: Future<Output = SubmissionEnd>>(
        &self,
        timeout: Duration,
        submit: impl Fn() -> F,
    ) -> Result<(), ClientError> {
        loop {
            let (permit, start) = (self.acquire_permit().await?, Instant::now());
            let result = match submit().await {
                SubmissionEnd::UploadTimeout(_) if permit.size > 1 => {
                    self.0.send_modify(|state| state.size = 1);
                    continue;
                }
                SubmissionEnd::UploadTimeout(error) => Err(error),
                SubmissionEnd::Finished(result) => result,
            };
            self.0.send_modify(|state| match &result {
                Ok(()) if start.elapsed() < timeout / GROWTH_TIMEOUT_DIVISOR => {
                    state.size = MAX_WINDOW_SIZE.min(state.size + 1)
                }
                Err(error @ ClientError::Timeout { .. }) if permit.size < MAX_WINDOW_SIZE => {
                    (state.error_count, state.last_error) = (state.error_count + 1, Some(error.clone()))
                }
                _ => {}
            });
            return result;
        }
    }

    /// The waiting submissions share a timeout, or each would add one to the batch.
    async fn acquire_permit(&self) -> Result<Permit<'_>, ClientError> {
        let mut receiver = self.0.subscribe();
        let error_count = receiver.borrow().error_count;
        loop {
            let mut result = None;
            self.0.send_if_modified(|state| {
                if state.error_count > error_count {
                    result = state.last_error.clone().map(Err);
                } else if state.has_capacity() {
                    state.active_count += 1;
                    result = Some(Ok(Permit { window: self, size: state.size }));
                }
                // Neither can end another submission's wait.
                false
            });
            if let Some(result) = result {
                return result;
            }
            receiver.changed().await.expect("the window holds the sender");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3600);

    /// Runs 16 submissions, which time out if over `capacity` are in flight. Returns the counts of attempts and successes.
    async fn run_submissions(window: &UploadWindow, capacity: usize) -> (usize, usize) {
        let (attempt_count, active_count) = (&Cell::new(0), &Cell::new(0));
        let submit = || async move {
            attempt_count.set(attempt_count.get() + 1);
            active_count.set(active_count.get() + 1);
            tokio::task::yield_now().await;
            let is_carried = active_count.get() <= capacity;
            tokio::task::yield_now().await;
            active_count.set(active_count.get() - 1);
            if is_carried {
                return SubmissionEnd::Finished(Ok(()));
            }
            SubmissionEnd::UploadTimeout(ClientError::Timeout { timeout: TIMEOUT, last_error: String::new() })
        };
        let results = join_all((0..16).map(|_| window.run_submission(TIMEOUT, submit))).await;
        (attempt_count.get(), results.iter().flatten().count())
    }

    #[tokio::test]
    async fn window_closes_only_after_an_upload_timeout_and_reopens_on_a_fast_link() {
        let window = UploadWindow::default();
        assert_eq!((run_submissions(&window, 16).await, window.is_limited()), ((16, 16), false));
        assert_eq!((run_submissions(&window, 2).await.1, window.is_limited()), (16, true));
        assert_eq!((run_submissions(&window, 16).await, window.is_limited()), ((16, 16), false));
    }

    #[tokio::test]
    async fn link_that_carries_no_submission_costs_one_more_attempt() {
        assert_eq!(run_submissions(&UploadWindow::default(), 0).await, (17, 0));
    }
}
