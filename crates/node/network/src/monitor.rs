//! One periodic task for all heartbeats and liveness timeouts, so that an idle node wakes four times a second.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::network::Shared;
use crate::request::POOL_IDLE_TIMEOUT;
use crate::session::{Link, Session};

const MAX_TICK_INTERVAL: Duration = Duration::from_millis(250);
const TICKS_PER_TIMEOUT: u64 = 12;
const HEARTBEATS_PER_TIMEOUT: u64 = 3;
/// Keeps timer jitter from postponing a heartbeat by a whole tick.
const HEARTBEAT_JITTER_FACTOR: f64 = 0.9;
/// The lag estimate loses this fraction per tick, which halves it in about 5 seconds.
const LAG_DECAY_DIVISOR: u64 = 32;
/// Lets a removed validator receive the votes that are already queued, from which it learns of its removal.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Timers {
    /// These two advance by the requested sleep time, so a pause of this process counts as one tick.
    silent_duration: Duration,
    stalled_duration: Duration,
    /// These two advance by elapsed time, so a late tick does not postpone a heartbeat further.
    idle_duration: Duration,
    duration_since_heartbeat: Duration,
    control_sent_count: u64,
}

/// The heartbeat interval for a peer whose timeout is `timeout_ms`.
pub(crate) fn compute_heartbeat_interval(timeout_ms: u64) -> Duration {
    Duration::from_millis((timeout_ms / HEARTBEATS_PER_TIMEOUT).clamp(25, 60_000))
}

pub(crate) async fn monitor_connections(shared: Arc<Shared>) {
    let limits = &shared.config.limits;
    let shortest_timeout_ms = limits.silence_timeout_ms.min(limits.stall_timeout_ms);
    let tick_interval = Duration::from_millis(shortest_timeout_ms / TICKS_PER_TIMEOUT).min(MAX_TICK_INTERVAL);
    let mut previous_tick = Instant::now();
    loop {
        // Aligned with the wall clock, so that many peers' heartbeats arrive together and share one wakeup.
        let phase_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % tick_interval.as_nanos();
        let delay = tick_interval - Duration::from_nanos(phase_ns as u64);
        tokio::time::sleep(delay).await;
        let elapsed = previous_tick.elapsed();
        previous_tick += elapsed;
        let previous_lag_ms = shared.lag_ms.load(Relaxed);
        // Capped, so that the estimate decays soon after a long pause.
        let lag_ms = (elapsed.saturating_sub(delay).as_millis() as u64).min(limits.silence_timeout_ms);
        shared.lag_ms.store(lag_ms.max(previous_lag_ms - previous_lag_ms.div_ceil(LAG_DECAY_DIVISOR)), Relaxed);

        for session in shared.peers.read().iterate_open_sessions() {
            let mut timers = session.timers.lock();
            schedule_heartbeat(session, &mut timers, elapsed);
            check_liveness(&shared, session, &mut timers, delay);
        }
        shared.request_pool.close_idle_connections(POOL_IDLE_TIMEOUT);
        shared.handshake_limiter.remove_idle_sources(previous_tick);
    }
}

/// A due heartbeat is added to the next write. Only an idle connection writes one alone.
fn schedule_heartbeat(session: &Session, timers: &mut Timers, elapsed: Duration) {
    let interval = compute_heartbeat_interval(session.hello.timeout_ms).mul_f64(HEARTBEAT_JITTER_FACTOR);
    let sent_count = session.control.sent_count.load(Relaxed);
    let is_idle = std::mem::replace(&mut timers.control_sent_count, sent_count) == sent_count;
    timers.idle_duration = if is_idle { timers.idle_duration + elapsed } else { Duration::ZERO };
    timers.duration_since_heartbeat += elapsed;
    if timers.duration_since_heartbeat >= interval || timers.idle_duration >= interval {
        timers.duration_since_heartbeat = Duration::ZERO;
        session.is_heartbeat_due.store(true, Relaxed);
    }
    if timers.idle_duration >= interval {
        timers.idle_duration = Duration::ZERO;
        session.control.queue.wakeup.notify_one();
    }
}

fn check_liveness(shared: &Shared, session: &Session, timers: &mut Timers, delay: Duration) {
    if session.revocation_time.get().is_some_and(|time| time.elapsed() >= DRAIN_TIMEOUT) {
        session.close_connections(&"the key is no longer admitted");
    }

    let is_silent = !take_progress(&session.control);
    timers.silent_duration = if is_silent { timers.silent_duration + delay } else { Duration::ZERO };
    if timers.silent_duration >= shared.extend_timeout(shared.config.limits.silence_timeout_ms) {
        session.close_connections(&format_args!("the control connection was silent for {:?}", timers.silent_duration));
    }

    let bulk = &session.bulk;
    let is_outstanding = session.announced_bulk_count.load(Relaxed) > bulk.received_count.load(Relaxed);
    let is_stalled = !take_progress(bulk) && (is_outstanding || !bulk.is_attached());
    timers.stalled_duration = if is_stalled { timers.stalled_duration + delay } else { Duration::ZERO };
    if timers.stalled_duration >= shared.get_stall_timeout() {
        session
            .close_connections(&format_args!("the bulk connection made no progress for {:?}", timers.stalled_duration));
    }
}

/// Whether `link` received bytes since the last call, or is paused by the local handler.
fn take_progress(link: &Link) -> bool {
    link.has_received.get().is_some_and(|flag| flag.swap(false, Relaxed)) || link.is_delivering.load(Relaxed)
}
