//! What all requests share, and the gate in front of every answer about the ledger.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use qledger_replica::ReadRefusal;
use qledger_schema::ErrorCode;
use qledger_storage::Ledger;
use qledger_types::{Genesis, Hash, Height, TransactionId};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::block_cache::{AccountIndex, BlockCache, OrderKey, ReceiptIndex};
use crate::budget::Budget;
use crate::connections::Connections;
use crate::error::{ApiError, ApiResult};
use crate::fair_share::FairShare;
use crate::intake_log::IntakeLog;
use crate::member::{GUARANTEED_PEAK_REQUESTS, Member, Resources};
use crate::metrics::Metrics;
use crate::opening_budgets::OpeningBudgets;
use crate::tokens::{Tokens, TokensFile};
use crate::{ApiConfig, NodeHandle};

pub struct Context {
    pub node: Arc<dyn NodeHandle>,
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    pub swap_mutex: tokio::sync::Mutex<()>,
    pub config: ApiConfig,
    pub tls: RwLock<Option<TlsAcceptor>>,
    pub tokens: RwLock<Tokens>,
    /// The member of every request, unless there is a tokens file.
    pub anonymous_member: Arc<Member>,
    pub metrics: Metrics,
    pub shutdown: CancellationToken,
    pub connections: Connections,
    /// The share of `resources.excess_chunks` of all clients without a valid token.
    pub excess_chunks: Budget,
    /// The `peak_requests` of all clients without a valid token.
    pub peak_requests: Budget,
    pub resources: Resources,
    pub fair_share: Mutex<FairShare>,
    pub admitting_transactions: Budget,
    /// The part of `admitting_transactions` that heavy flows may hold.
    pub heavy_admitting_transactions: Budget,
    // Separate, so that statements and streams delay neither a submission nor the reads that prove its receipt.
    pub submission_workers: Budget,
    pub heavy_submission_workers: Budget,
    pub history_workers: Budget,
    pub statement_workers: Budget,
    pub stream_workers: Budget,
    /// Scans of whole tables share one thread.
    pub export_worker: Budget,
    /// The only threads that wait for the archive store.
    archive_workers: Budget,
    pub intake_log: Mutex<IntakeLog>,
    /// The finalized receipts since the last sample of [`crate::memory::release_memory`].
    pub unsampled_receipt_count: std::sync::atomic::AtomicU64,
    pub opening_budgets: Mutex<OpeningBudgets>,
    pub id_indexes: BlockCache<ReceiptIndex<TransactionId>>,
    pub order_indexes: BlockCache<ReceiptIndex<OrderKey>>,
    pub account_indexes: BlockCache<AccountIndex>,
    pub ancestry_proofs: crate::routes::ancestry::ProofCache,
    pub disputed_transaction: crate::halt::TransactionCache,
    /// When the node was last found to follow the chain.
    pub following_check_time: Mutex<Option<Instant>>,
}

impl Context {
    pub fn new(node: Arc<dyn NodeHandle>, genesis: Arc<Genesis>, config: ApiConfig) -> Self {
        let limits = &config.limits;
        let (resources, admitting_limit) = (Resources::new(limits), limits.max_admitting_transactions);
        Self {
            node,
            chain_id: genesis.compute_chain_id(),
            genesis,
            tls: RwLock::default(),
            tokens: RwLock::default(),
            anonymous_member: Arc::new(Member::new_anonymous(limits, resources.clone())),
            metrics: Metrics::default(),
            shutdown: CancellationToken::new(),
            connections: Connections::new(limits.max_connections),
            excess_chunks: resources.create_chunk_share(),
            peak_requests: Budget::new("peak requests", GUARANTEED_PEAK_REQUESTS),
            resources,
            fair_share: Mutex::default(),
            admitting_transactions: Budget::new("max_admitting_transactions", admitting_limit),
            heavy_admitting_transactions: Budget::new(
                "max_admitting_transactions",
                admitting_limit - admitting_limit / 4,
            ),
            heavy_submission_workers: Budget::new("worker_count", limits.worker_count),
            submission_workers: Budget::new("worker_count", limits.worker_count),
            swap_mutex: tokio::sync::Mutex::default(),
            history_workers: Budget::new("worker_count", limits.worker_count),
            statement_workers: Budget::new("worker_count", limits.worker_count),
            stream_workers: Budget::new("worker_count", limits.worker_count),
            export_worker: Budget::new("export threads", 1),
            archive_workers: Budget::new("worker_count", limits.worker_count),
            intake_log: Mutex::new(IntakeLog::new(limits.max_recent_admissions as usize)),
            unsampled_receipt_count: 0.into(),
            opening_budgets: Mutex::new(OpeningBudgets::new(limits)),
            id_indexes: BlockCache::default(),
            order_indexes: BlockCache::default(),
            account_indexes: BlockCache::default(),
            ancestry_proofs: Mutex::default(),
            disputed_transaction: Default::default(),
            following_check_time: Mutex::default(),
            config,
        }
    }

    pub fn apply_tokens(&self, file: TokensFile) {
        self.tokens.write().apply_file(file, |name| Member::new(name, &self.config.limits, &self.resources));
    }

    pub fn get_io_timeout(&self) -> Duration {
        Duration::from_millis(self.config.limits.io_timeout_ms.into())
    }

    /// A read without `min_height` is linearizable: it sees every block that any node finalized before this call.
    pub async fn get_ledger_for_read(&self, min_height: Option<Height>) -> ApiResult<Arc<Ledger>> {
        let ledger = self.get_ready_ledger(min_height.unwrap_or(0)).await?;
        if min_height.is_none() {
            self.require_barrier(&ledger).await?;
        }
        Ok(ledger)
    }

    /// Fails unless `ledger` reaches every block that any node finalized before this call.
    async fn require_barrier(&self, ledger: &Ledger) -> ApiResult<()> {
        let barrier_height = self.confirm_read_height().await?;
        self.require_height(ledger, barrier_height).await.map_err(|_| {
            let height = ledger.get_height();
            let message = format!("the node's height is {height}, and validators may have finalized {barrier_height}");
            ApiError::new(ErrorCode::HeightNotReached, message)
        })
    }

    async fn confirm_read_height(&self) -> ApiResult<Height> {
        let start = Instant::now();
        let result = self.node.confirm_read_height().await;
        self.metrics.barrier_seconds.observe(start.elapsed().as_secs_f64());
        result.map_err(|reason| {
            let is_observer = self.node.get_replica_status().is_some_and(|status| status.validator.is_none());
            let hint = ". An observer reaches only the validators that list it in network.observers_file";
            ApiError::new(ErrorCode::Partitioned, if is_observer { reason + hint } else { reason })
        })
    }

    /// Every handler's ledger comes through here.
    pub async fn get_ready_ledger(&self, min_height: Height) -> ApiResult<Arc<Ledger>> {
        let build_error = ApiError::from_syncing;
        let status = self.node.get_replica_status().ok_or_else(build_error)?;
        if let Some(height) = status.fork_height {
            return Err(ApiError::new(ErrorCode::Unhealthy, ReadRefusal::Forked { height }.to_string()));
        }
        let caught_up_height = status.caught_up_height.ok_or_else(build_error)?;
        let ledger = self.node.get_ledger().ok_or_else(build_error)?;
        match self.require_height(&ledger, min_height.max(caught_up_height)).await {
            Err(_) if ledger.get_height() < caught_up_height => Err(build_error()),
            result => result.map(|()| ledger),
        }
    }

    /// Runs `read` on one of `workers`, and again on an archive worker if it needs the archive store. While those are
    /// busy, the answer is the first one, as during an outage of the store.
    pub async fn read_history<T: Send + 'static>(
        &self,
        workers: &Budget,
        ledger: Arc<Ledger>,
        read: impl Fn(&Ledger) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let read_locally = move || Ok((ledger.read_without_archive(&read), ledger, read));
        let ((local_result, needs_archive), ledger, read) = workers.run_blocking(read_locally).await?;
        if !needs_archive {
            return local_result;
        }
        self.archive_workers.run_blocking(move || Ok(read(&ledger))).await.unwrap_or(local_result)
    }

    /// For answers that need no ledger unless the client asks for a height.
    pub async fn check_min_height(&self, min_height: Height) -> ApiResult<()> {
        if min_height > 0 {
            self.get_ready_ledger(min_height).await?;
        }
        Ok(())
    }

    pub async fn require_height(&self, ledger: &Ledger, min_height: Height) -> ApiResult<()> {
        if ledger.get_height() >= min_height {
            return Ok(());
        }
        let (start, timeout) = (Instant::now(), Duration::from_millis(self.config.limits.min_height_timeout_ms.into()));
        // Boxed, because every request's future would otherwise carry the timer.
        let is_reached = Box::pin(self.wait_for_height(ledger, min_height, start + timeout)).await;
        self.metrics.height_wait_seconds.observe(start.elapsed().as_secs_f64());
        if is_reached {
            return Ok(());
        }
        let message = format!("the node's height is {}, below min_height {min_height}", ledger.get_height());
        Err(ApiError::new(ErrorCode::HeightNotReached, message))
    }

    /// Returns false at `deadline`, and when the server or the ledger stops.
    pub async fn wait_for_height(&self, ledger: &Ledger, height: Height, deadline: Instant) -> bool {
        let mut receiver = ledger.subscribe_height();
        let wait = timeout_at(deadline, receiver.wait_for(|published| *published >= height));
        matches!(self.shutdown.run_until_cancelled(wait).await, Some(Ok(Ok(_))))
    }
}
