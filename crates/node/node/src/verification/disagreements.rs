//! Reports the signatures that one verifier accepts and the other rejects (SV5).

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

/// A peer or client can repeat a signature, and must not fill the log.
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// As long as the alert lasts.
const STATUS_DURATION: Duration = Duration::from_secs(3600);

pub(super) struct Disagreements {
    counter: Counter,
    /// The latest logged description, and its time.
    latest: Mutex<Option<(String, Instant)>>,
}

impl Disagreements {
    pub fn new(counter: Counter) -> Self {
        Self { counter, latest: Mutex::default() }
    }

    pub fn record_disagreement(&self, describe: impl FnOnce() -> String) {
        let mut latest = self.latest.lock();
        if latest.as_ref().is_none_or(|(_, time)| time.elapsed() >= MIN_LOG_INTERVAL) {
            let description = describe();
            tracing::error!("{description}");
            *latest = Some((description, Instant::now()));
        }
        self.counter.inc();
    }

    pub fn describe_latest(&self) -> Option<String> {
        let latest = self.latest.lock();
        latest.as_ref().filter(|(_, time)| time.elapsed() < STATUS_DURATION).map(|(description, _)| description.clone())
    }
}
