//! The hedging and failover policy of `spec/client.md`: which node gets a request, and when another gets it too.

mod answer_wait;
mod budget;
mod health;
mod hedging;
mod latency;
mod ranking;
mod unavailable_file;
mod upload_window;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_types::Hash;

use self::budget::HedgeBudget;
use self::health::Node;
pub(crate) use self::hedging::{Fanout, MAX_FANOUT};
use self::latency::LatencyEstimator;
pub use self::ranking::NodeHealth;
use self::unavailable_file::UnavailableFile;
pub(crate) use self::upload_window::SubmissionEnd;
use self::upload_window::UploadWindow;
use crate::{ClientError, ClientOptions, RawClient};

/// The delay before a node that failed is asked again.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The cap on a node's `retry_after_ms`, and the delay after an error that is not retryable.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// K10: after this time a submission may be lost, so its copies are not marked. An overload's queue is shorter.
pub const COPY_MARK_DURATION: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
/// A larger submission is bulk work.
pub(crate) const MAX_INTERACTIVE_TRANSACTIONS: usize = 500;
/// Enough for a few calls whose node has lost them, and negligible beside the backlog of a halt.
const HALT_HEDGES_PER_SECOND: f64 = 8.0;
/// Over HTTP/1.1, for all nodes together. A process usually has 1,024 file descriptors.
const MAX_OPEN_READS: usize = 256;
const OPEN_READS_PER_NODE: RangeInclusive<usize> = 16..=64;
const READ_HEDGES_PER_SECOND: f64 = 64.0;
const TRANSACTION_HEDGES_PER_SECOND: f64 = 4096.0;

/// Determines when a request is late.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    /// A small answer that the node has at once.
    Read,
    /// A large answer, or a sequence of requests.
    Download,
    /// A read that waits for the next block.
    NextBlock,
    Submission {
        transaction_count: usize,
    },
}

impl RequestKind {
    /// The duration of bulk work depends on its size, and nodes pace it, so it says nothing about a node's speed.
    pub fn is_bulk(self) -> bool {
        match self {
            Self::Submission { transaction_count } => transaction_count > MAX_INTERACTIVE_TRANSACTIONS,
            kind => kind == Self::Download,
        }
    }
}

/// K8: the wait of a rate-limited submission of `age`. A fixed one would multiply an overload's uploads by over 100.
pub fn compute_backoff(retry_after: Duration, age: Duration) -> Duration {
    retry_after.clamp(RETRY_DELAY, MAX_RETRY_DELAY).max(MAX_BACKOFF.min(age / 2))
}

/// The listed nodes, with what is known about their availability.
pub struct NodeSet {
    nodes: Vec<Node>,
    pub(crate) options: ClientOptions,
    chain_id: Hash,
    block_interval_ms: AtomicU64,
    /// The node that is asked first among those of equal rank.
    preferred_index: AtomicUsize,
    /// Lag is measured against a proved height, so that no node can make the others appear to lag.
    verified_height: AtomicU64,
    read_budget: HedgeBudget,
    transaction_budget: HedgeBudget,
    halt_budget: HedgeBudget,
    read_latency: Mutex<LatencyEstimator>,
    block_latency: Mutex<LatencyEstimator>,
    submission_latency: Mutex<LatencyEstimator>,
    pub(crate) upload_window: UploadWindow,
    /// Held by the request that probes the alternatives to an unhealthy node.
    alternative_probe_lock: tokio::sync::Mutex<()>,
    unavailable_file: Option<UnavailableFile>,
}

impl NodeSet {
    pub(crate) fn new(
        chain_id: Hash,
        block_interval: Duration,
        urls: &[String],
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let mut clients: Vec<_> =
            urls.iter().map(|url| RawClient::new(url, &options.connection)).collect::<Result<_, _>>()?;
        // A repeated URL, in any spelling of its scheme, host or default port, must not count as a second node.
        let mut distinct_urls = BTreeSet::new();
        clients.retain(|client| distinct_urls.insert(client.get_url().to_owned()));
        if clients.is_empty() {
            return Err(ClientError::Config("at least one node URL is required".into()));
        }
        let unavailable_file = options.state.create_directory(chain_id)?.as_deref().map(UnavailableFile::new);
        let document = unavailable_file.as_ref().map(UnavailableFile::read_document).unwrap_or_default();
        let max_open_reads =
            (MAX_OPEN_READS / clients.len()).clamp(*OPEN_READS_PER_NODE.start(), *OPEN_READS_PER_NODE.end());
        let build_node = |client: RawClient| {
            let expiry_ms = document.unavailable_until_ms.get(client.get_url()).copied().unwrap_or(0);
            let silence = document.silences.get(client.get_url()).copied().unwrap_or_default();
            Node::new(expiry_ms, silence, client.with_read_limit(max_open_reads))
        };
        Ok(Self {
            nodes: clients.into_iter().map(build_node).collect(),
            options,
            chain_id,
            block_interval_ms: (block_interval.as_millis() as u64).into(),
            preferred_index: 0.into(),
            verified_height: 0.into(),
            read_budget: HedgeBudget::new(READ_HEDGES_PER_SECOND),
            transaction_budget: HedgeBudget::new(TRANSACTION_HEDGES_PER_SECOND),
            halt_budget: HedgeBudget::new(HALT_HEDGES_PER_SECOND),
            read_latency: Mutex::default(),
            block_latency: Mutex::default(),
            submission_latency: Mutex::default(),
            upload_window: UploadWindow::default(),
            alternative_probe_lock: ().into(),
            unavailable_file,
        })
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, index: usize) -> &RawClient {
        &self.nodes[index].client
    }

    pub fn set_preferred_index(&self, index: usize) {
        self.preferred_index.store(index, Ordering::Relaxed);
    }

    /// Every node's index, from `first_index` on and wrapping around.
    pub fn list_indexes(&self, first_index: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let node_count = self.nodes.len();
        (0..node_count).map(move |offset| (first_index + offset) % node_count)
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms.load(Ordering::Relaxed))
    }

    pub(crate) fn set_block_interval(&self, block_interval_ms: u32) {
        self.block_interval_ms.store(block_interval_ms.into(), Ordering::Relaxed);
    }

    /// Credits the hedge budget for the first copy of a request.
    pub fn record_request(&self, kind: RequestKind) {
        let (budget, cost) = self.select_budget(kind);
        budget.add_credit(cost);
    }

    /// Whether a late request, already hedged `hedge_count` times, may go to node `next_index` now. If so, it is charged
    /// to a hedge budget.
    pub fn reserve_hedge(&self, kind: RequestKind, hedge_count: u32, next_index: usize) -> bool {
        let (budget, cost) = self.select_budget(kind);
        // Behind a backlog or a halt, a late transaction is queued, not lost, and a copy only lengthens the queue.
        match kind {
            RequestKind::Submission { .. } if self.has_backlog() => false,
            RequestKind::Submission { .. } if self.get_health(next_index) == NodeHealth::Halted => {
                hedge_count == 0 && self.halt_budget.reserve_tokens(cost)
            }
            _ => budget.reserve_tokens(cost),
        }
    }

    fn select_budget(&self, kind: RequestKind) -> (&HedgeBudget, usize) {
        match kind {
            RequestKind::Submission { transaction_count } => (&self.transaction_budget, transaction_count),
            _ => (&self.read_budget, 1),
        }
    }
}
