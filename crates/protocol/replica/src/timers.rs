//! The replica's timers. Each step sets again those that are still needed, so none is ever cancelled.

/// The replica is woken at least this often.
const MAX_SLEEP_MS: u64 = 1000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// No other timer expires within `MAX_SLEEP_MS`.
    Idle,
    // Consensus and recovery.
    RoundStep,
    RoundRepeat,
    VoteFallback,
    RouteSearch,
    VoteRelay,
    CertificateRequest,
    RecoveryQuery,
    RecoveryWait,
    SignerRetry,
    // Mempool.
    BlockDue,
    FullCutCheck,
    TipReport,
    LaneAnnouncement,
    Seal,
    BatchFetch,
    Forward,
    ForwardTimeout,
    Probe,
    // Execution.
    CrossCheckWait,
    ExecutorRestart,
    StandingSwap,
    // Block sync.
    OwnProgressWait,
    BlockRequestHedge,
    BlockRequestBackoff,
    StateSyncRetry,
    // Evidence.
    ProposalResend,
    // Fork detection.
    ChainComparison,
    // Reads.
    ReadBarrier,
}

pub(crate) struct Timers {
    now_ms: u64,
    earliest: (u64, Timer),
}

impl Timers {
    pub fn new(now_ms: u64) -> Self {
        Self { now_ms, earliest: (now_ms.saturating_add(MAX_SLEEP_MS), Timer::Idle) }
    }

    /// Requests a tick at the monotonic time `deadline_ms`, unless that has passed.
    pub fn set_timer(&mut self, timer: Timer, deadline_ms: u64) {
        if deadline_ms > self.now_ms {
            self.earliest = self.earliest.min((deadline_ms, timer));
        }
    }

    /// Returns whether `deadline_ms` has passed, and otherwise sets `timer` to it, as `Future::poll` sets a waker.
    pub fn poll_timer(&mut self, timer: Timer, deadline_ms: u64) -> bool {
        self.set_timer(timer, deadline_ms);
        deadline_ms <= self.now_ms
    }

    /// Requests a tick after `delay_ms`, and returns that time.
    pub fn start_timer(&mut self, timer: Timer, delay_ms: u64) -> u64 {
        let deadline_ms = self.now_ms.saturating_add(delay_ms);
        self.set_timer(timer, deadline_ms);
        deadline_ms
    }

    pub fn get_earliest(&self) -> (u64, Timer) {
        self.earliest
    }
}
