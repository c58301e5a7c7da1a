//! Detects a primary executor that is slower than the block interval. Only reports use it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_replica::ReplicaStatus;

/// One large block, or one pause of the process, is no slow executor.
const SAMPLE_COUNT: usize = 3;
/// With a short block interval, any load would exceed it.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Samples {
    /// The last executions, each with the commit that it had to wait for. Zero stands for a missing sample.
    durations: [Duration; SAMPLE_COUNT],
    /// The commit since the last execution.
    commit_duration: Duration,
}

/// By the implementation's name.
#[derive(Default)]
pub struct ExecutionTimes(Mutex<BTreeMap<String, Samples>>);

impl ExecutionTimes {
    /// A new process may run a patched program.
    pub fn reset_samples(&self, implementation: &str) {
        self.0.lock().insert(implementation.into(), Default::default());
    }

    /// Ignores `apply`, which can cover many blocks while the node catches up.
    pub fn record_step(&self, implementation: &str, step: &str, duration: Duration) {
        match (self.0.lock().get_mut(implementation), step) {
            (Some(samples), "commit") => samples.commit_duration = duration,
            (Some(samples), "execute") => {
                samples.durations.rotate_right(1);
                samples.durations[0] = duration + std::mem::take(&mut samples.commit_duration);
            }
            _ => {}
        }
    }

    /// Returns the primary's name and its shortest recent execution, if that exceeds the block interval.
    pub fn find_slow_primary<'a>(&self, status: &'a ReplicaStatus) -> Option<(&'a str, Duration)> {
        let name = get_primary_name(status)?;
        let duration = *self.0.lock().get(name)?.durations.iter().min()?;
        let interval = Duration::from_millis(status.membership.parameters.block_interval_ms.into());
        (duration > interval.max(MIN_SLOW_DURATION)).then_some((name, duration))
    }

    pub fn describe_slow_primary(&self, status: &ReplicaStatus) -> Option<String> {
        let (name, duration) = self.find_slow_primary(status)?;
        Some(format!(
            "executor {name} is slow: each of its last {SAMPLE_COUNT} blocks took at least {:.1} s, which exceeds the block \
             interval. If qledger_executor_seconds shows a faster implementation, run `qledger swap`",
            duration.as_secs_f64()
        ))
    }
}

pub fn get_primary_name(status: &ReplicaStatus) -> Option<&str> {
    let primary = status.executors.iter().find(|executor| executor.is_primary)?;
    status.membership.implementations.get(usize::from(primary.implementation)).map(String::as_str)
}
