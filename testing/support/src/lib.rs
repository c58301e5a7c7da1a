//! Polls a test's condition. Each test suite passes its own timeout.

use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Blocks until `condition` is true. Panics with `description` after `timeout`.
#[track_caller]
pub fn poll_blocking(description: &str, timeout: Duration, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < timeout, "{}", format_timeout(description, timeout));
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Like [`poll_blocking`], on tokio's clock. `timeout` also interrupts `condition`. Returns the elapsed time.
pub async fn poll_async(description: &str, timeout: Duration, mut condition: impl AsyncFnMut() -> bool) -> Duration {
    let start_time = tokio::time::Instant::now();
    let poll = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    assert!(tokio::time::timeout(timeout, poll).await.is_ok(), "{}", format_timeout(description, timeout));
    start_time.elapsed()
}

fn format_timeout(description: &str, timeout: Duration) -> String {
    format!("timed out after {timeout:?} waiting for: {description}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "timed out after 5ms waiting for: a block")]
    fn false_condition_times_out() {
        poll_blocking("a block", Duration::from_millis(5), || false);
    }

    #[tokio::test]
    #[should_panic(expected = "timed out after 5ms waiting for: a block")]
    async fn pending_condition_times_out() {
        poll_async("a block", Duration::from_millis(5), std::future::pending).await;
    }
}
