//! The hedging and failover policy of `spec/client.md`: which node gets a request, and when another gets it too.

mod budget;
mod health;
mod hedging;
mod unavailable_file;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use qledger_types::Hash;

use self::budget::HedgeBudget;
use self::health::Node;
pub(crate) use self::hedging::Fanout;
use self::unavailable_file::UnavailableFile;
use crate::{ClientError, ClientOptions, RawClient};

/// The delay before a node that failed is asked again.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The cap on a node's `retry_after_ms`, and the delay after an error that is not retryable.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_BACKOFF_EXPONENT: u32 = 3;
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

/// The listed nodes, with what is known about their availability.
pub struct NodeSet {
    nodes: Vec<Node>,
    pub(crate) options: ClientOptions,
    chain_id: Hash,
    block_interval: Duration,
    /// The node that is asked first while it is available.
    preferred_index: AtomicUsize,
    /// Lag is measured against a proved height, so that no node can make the others appear to lag.
    verified_height: AtomicU64,
    read_budget: HedgeBudget,
    transaction_budget: HedgeBudget,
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
        clients.retain(|client| distinct_urls.insert(reqwest::Url::parse(client.get_url()).ok()));
        if clients.is_empty() {
            return Err(ClientError::Config("at least one node URL is required".into()));
        }
        let unavailable_file = options.state.create_directory(chain_id)?.as_deref().map(UnavailableFile::new);
        let expiries = unavailable_file.as_ref().map(UnavailableFile::read_expiries).unwrap_or_default();
        let build_node = |client: RawClient| Node::new(expiries.get(client.get_url()).copied().unwrap_or(0), client);
        Ok(Self {
            nodes: clients.into_iter().map(build_node).collect(),
            options,
            chain_id,
            block_interval,
            preferred_index: 0.into(),
            verified_height: 0.into(),
            read_budget: HedgeBudget::new(READ_HEDGES_PER_SECOND),
            transaction_budget: HedgeBudget::new(TRANSACTION_HEDGES_PER_SECOND),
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

    /// How long after its latest copy a request is late, if it was already hedged `hedge_count` times.
    pub fn get_hedge_delay(&self, kind: RequestKind, hedge_count: u32) -> Duration {
        let stall_timeout = self.options.stall_timeout;
        let delay = match kind {
            RequestKind::Read => stall_timeout / 2,
            RequestKind::Download => stall_timeout * 4,
            RequestKind::NextBlock | RequestKind::Submission { .. } => stall_timeout.max(self.block_interval) * 3 / 2,
        };
        delay * (1 << hedge_count.min(MAX_BACKOFF_EXPONENT))
    }

    /// Credits the hedge budget for the first copy of a request.
    pub fn record_request(&self, kind: RequestKind) {
        let (budget, cost) = self.select_budget(kind);
        budget.add_credit(cost);
    }

    /// Whether a late request may go to another node now. If so, it is charged to the hedge budget.
    pub fn reserve_hedge(&self, kind: RequestKind) -> bool {
        let (budget, cost) = self.select_budget(kind);
        // Behind a backlog a late transaction is queued, not lost, and a copy would only lengthen the queue.
        let is_queued = matches!(kind, RequestKind::Submission { .. }) && self.has_backlog();
        !is_queued && budget.reserve_tokens(cost)
    }

    fn select_budget(&self, kind: RequestKind) -> (&HedgeBudget, usize) {
        match kind {
            RequestKind::Submission { transaction_count } => (&self.transaction_budget, transaction_count),
            _ => (&self.read_budget, 1),
        }
    }
}
