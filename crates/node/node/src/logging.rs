//! Structured logs on standard error.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use qledger_replica::Report;
use qledger_types::PublicKey;
use tracing::{debug, error, info, warn};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::config::{LogConfig, LogFormat};
use crate::node::Node;

const PEER_LOG_WINDOW: Duration = Duration::from_secs(10);
const MAX_PEER_LINES_PER_WINDOW: u64 = 10;
/// Further lines are dropped.
const MAX_QUEUED_LINES: usize = 16_384;

/// A separate thread writes, so that a blocked or closed standard error cannot stop the node. Dropping the result flushes.
pub fn install_subscriber(config: &LogConfig) -> WorkerGuard {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).finish(std::io::stderr());
    let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&config.filter)).with_writer(writer);
    // Fails only if the embedding program has installed its own subscriber, which is then kept.
    let _ = match config.format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).with_target(false).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    guard
}

/// Counts every invalid input, but logs only a few per window, so that a peer cannot fill the disk.
pub struct PeerLog {
    counter: Counter,
    /// The current window's start and input count.
    window: Mutex<(Instant, u64)>,
}

impl PeerLog {
    pub fn new(counter: Counter) -> Self {
        Self { counter, window: Mutex::new((Instant::now(), 0)) }
    }

    pub fn record_invalid_input(&self, peer: &PublicKey, reason: &str) {
        let total_count = self.counter.inc() + 1;
        let mut window = self.window.lock();
        if window.0.elapsed() >= PEER_LOG_WINDOW {
            *window = (Instant::now(), 0);
        }
        window.1 += 1;
        if window.1 <= MAX_PEER_LINES_PER_WINDOW {
            warn!(%peer, reason, total_count, "ignored invalid input from a peer");
        }
    }
}

pub fn log_report(node: &Node, report: &Report) {
    match report {
        Report::InvalidInput { peer, reason } => node.peer_log.record_invalid_input(peer, reason),
        Report::RoundFailed { height, round, cause: qledger_replica::FailureCause::Dispute, .. } => {
            warn!(
                height,
                round, "round ended without a quorum: results differ, or an implementation's votes are missing"
            );
        }
        Report::RoundFailed { height, round, proposer, cause, duration_ms } => {
            info!(height, round, proposer, cause = cause.get_label(), duration_ms, "round ended without a decision");
        }
        Report::StalledSource { peer } => warn!(%peer, "a validator claimed a block and did not send it in time"),
        Report::CaughtUp { height, is_abstaining } => info!(height, is_abstaining, "caught up with the network"),
        // C19 and C20: every validator of a new network starts without a signing record.
        Report::Rejoined { height: height @ 1, round } => {
            info!(height, round, "signing one of the network's first blocks");
        }
        Report::Rejoined { height, round } => warn!(height, round, "signing again without the old signing record"),
        Report::FirstVote { height } => info!(height, "cast the first vote"),
        Report::EvidenceFound(evidence) => {
            let (height, round) = evidence.get_slot();
            warn!(offender = evidence.get_offender(), height, round, "found evidence of double signing");
        }
        Report::StandingSwap { target: Some(implementation) } => {
            warn!(implementation, "a standing swap has promoted a cross-check executor");
        }
        Report::StandingSwap { target: None } => info!("the standing swap has ended"),
        Report::SwapRevoked => {
            error!("a new operator key has revoked the unrecorded swap; run `qledger swap` with that key")
        }
        Report::InvalidStandingSwap { implementation } => {
            error!(implementation, "replica.standing_swap has no valid signature; run `qledger swap standing` again");
        }
        Report::Diverged { height } => {
            error!(height, "the primary executor contradicted a certificate; voting is stopped until a swap");
        }
        Report::ForeignVote { height } => {
            error!(height, "another process votes with this validator's key; voting is stopped until it ends")
        }
        Report::ManifestRequired => warn!(
            "validators without a complete signing record could form a quorum, so a final block may be missing; this one \
             votes again after a restart manifest (docs/operating/recovery.md), or once a validator with its \
             record returns"
        ),
        Report::SignerRefused(refusal @ qledger_signer::Refusal::Guard { .. }) => {
            tracing::error!(%refusal, "the node and its guard disagree, so the key has not signed");
        }
        Report::AllValidatorsRequired => info!(
            "a new network starts once all of its validators are connected; if this one has run before, follow \
             docs/operating/recovery.md"
        ),
        Report::SignerRefused(refusal) => warn!(%refusal, "the signer refused a request"),
        Report::Stage { height, stage } => debug!(height, ?stage, "reached a stage"),
    }
}
