//! How long a request to several nodes waits after its first answer (K4). The fastest node may be the one that lies.

use std::time::Duration;

use tokio::time::Instant;

use crate::deadline::GRACE_PERIOD;

/// A call wakes more often, so the part of an interval above this limit is a pause of the client.
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(100);

/// A running time is the time since the request's start, without the client's pauses.
pub(super) struct AnswerWait {
    timeout: Duration,
    full_wait: Duration,
    start: Instant,
    wake_time: Instant,
    pub running_time: Duration,
    /// The running time of the first answer.
    first_answer_time: Option<Duration>,
    /// The running time at which an attempt was last repeated because of a pause.
    restart_time: Duration,
}

impl AnswerWait {
    pub fn new(timeout: Duration, stall_timeout: Duration) -> Self {
        let start = Instant::now();
        Self {
            timeout,
            full_wait: stall_timeout * 4,
            start,
            wake_time: start,
            running_time: Duration::ZERO,
            first_answer_time: None,
            restart_time: Duration::ZERO,
        }
    }

    /// Returns the current time.
    pub fn advance_clock(&mut self) -> Instant {
        let previous_time = std::mem::replace(&mut self.wake_time, Instant::now());
        self.running_time += (self.wake_time - previous_time).min(MAX_WAKE_INTERVAL);
        self.wake_time
    }

    pub fn record_answer(&mut self) {
        self.first_answer_time.get_or_insert(self.running_time);
    }

    pub fn record_restart(&mut self) {
        self.restart_time = self.running_time;
    }

    /// The running time since the first answer, or since a later restart.
    pub fn get_waited_time(&self) -> Duration {
        self.first_answer_time.map_or(Duration::ZERO, |time| self.running_time - time.max(self.restart_time))
    }

    /// A node that was recently silent for this long need not be awaited again.
    pub fn get_required_silence(&self) -> Duration {
        self.full_wait.min(self.timeout / 2)
    }

    pub fn get_full_wait(&self) -> Duration {
        self.full_wait
    }

    /// Whether the other nodes have had the whole timeout, in running time.
    pub fn has_run_for_timeout(&self) -> bool {
        self.running_time - self.restart_time >= self.timeout
    }

    /// Whether an extension of at most [`GRACE_PERIOD`] compensates for the time that pauses have taken.
    pub fn allows_extension(&self) -> bool {
        self.wake_time - self.start <= self.running_time - self.restart_time + GRACE_PERIOD
    }
}
