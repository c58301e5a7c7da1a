//! Decides which nodes are available: those that answer in time, have caught up and do not lag.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use qledger_schema::{ErrorCode, NodeState, Status};
use qledger_types::{Height, MAX_BLOCK_TRANSACTIONS};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::NodeSet;
use super::hedging::MAX_FANOUT;
use super::ranking::{NodeHealth, NodeTiming};
use super::unavailable_file::{Silence, UNAVAILABLE_DURATION_MS, get_time_ms};
use crate::{ClientError, RawClient};

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps a client that uses every node of a large network at about 500 status requests per second.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// How long a node's report of a backlog or a halt counts.
const REPORT_DURATION_MS: u64 = 2000;

pub(super) struct Node {
    pub client: RawClient,
    /// In Unix milliseconds, like `backlog_until_ms`.
    unavailable_until_ms: AtomicU64,
    backlog_until_ms: AtomicU64,
    silence: parking_lot::Mutex<Silence>,
    /// Whether its latest answer to a read at several nodes came a stall timeout after the first one.
    pub is_overdue: AtomicBool,
    pub timing: parking_lot::Mutex<NodeTiming>,
    /// When the latest probe ended, and its result. Holding the lock makes concurrent requests share one probe.
    last_probe: Mutex<Option<(Instant, Option<Arc<Status>>)>>,
}

impl Node {
    pub fn new(unavailable_until_ms: u64, silence: Silence, client: RawClient) -> Self {
        let unavailable_until_ms = unavailable_until_ms.into();
        Self {
            client,
            unavailable_until_ms,
            backlog_until_ms: 0.into(),
            silence: silence.into(),
            is_overdue: false.into(),
            timing: Default::default(),
            last_probe: Mutex::default(),
        }
    }

    /// Marks the node as slow as soon as the answer is overdue, and keeps waiting for it.
    async fn fetch_status(&self) -> Option<Status> {
        let (start, threshold) = (Instant::now(), self.timing.lock().get_slow_threshold());
        let mut request = std::pin::pin!(self.client.get_status());
        let result = match timeout(threshold.unwrap_or(Duration::MAX), &mut request).await {
            Ok(result) => result,
            Err(_) => {
                self.timing.lock().record_slow_probe();
                request.await
            }
        };
        result.ok().inspect(|_| self.timing.lock().record_round_trip(start.elapsed()))
    }
}

impl NodeSet {
    /// An unavailable node is asked last.
    pub fn is_available(&self, index: usize) -> bool {
        let expiry_ms = self.nodes[index].unavailable_until_ms.load(Ordering::Relaxed);
        expiry_ms == 0 || expiry_ms <= get_time_ms()
    }

    pub(super) fn set_available(&self, index: usize, is_available: bool) {
        if self.is_available(index) != is_available {
            let expiry_ms = if is_available { 0 } else { get_time_ms() + UNAVAILABLE_DURATION_MS };
            self.nodes[index].unavailable_until_ms.store(expiry_ms, Ordering::Relaxed);
            if let Some(file) = &self.unavailable_file {
                let url = self.get_node(index).get_url().into();
                file.update_document(|document| document.unavailable_until_ms.extend([(url, expiry_ms)]));
            }
        }
    }

    /// Zero unless the node was recently silent.
    pub(super) fn get_silence(&self, index: usize) -> Duration {
        let Silence { duration_ms, until_ms } = *self.nodes[index].silence.lock();
        Duration::from_millis(if get_time_ms() < until_ms { duration_ms } else { 0 })
    }

    pub(super) fn set_silence(&self, index: usize, duration: Duration) {
        if self.get_silence(index) != duration {
            let until_ms = get_time_ms() + UNAVAILABLE_DURATION_MS;
            let silence = Silence { duration_ms: duration.as_millis() as u64, until_ms };
            *self.nodes[index].silence.lock() = silence;
            if let Some(file) = &self.unavailable_file {
                let url = self.get_node(index).get_url().into();
                file.update_document(|document| document.silences.extend([(url, silence)]));
            }
        }
    }

    pub(super) fn record_error(&self, index: usize, error: &ClientError) {
        let is_node_fault = match error.get_code() {
            // These describe the request or the load, which other nodes share.
            Some(ErrorCode::HeightNotReached | ErrorCode::BacklogFull | ErrorCode::Overloaded | ErrorCode::Other) => {
                false
            }
            Some(code) => code.get_http_status() >= 500,
            None => true,
        };
        if is_node_fault {
            self.set_available(index, false);
        }
    }

    pub(crate) fn record_verified_height(&self, height: Height) {
        self.verified_height.fetch_max(height, Ordering::Relaxed);
    }

    /// Takes the node index, proved height and arrival time of each answer to one request.
    pub(crate) fn record_heights(&self, heights: impl Iterator<Item = (usize, Height, Instant)> + Clone) {
        let highest = heights.clone().max_by_key(|(_, height, time)| (*height, std::cmp::Reverse(*time)));
        let Some((_, highest, highest_time)) = highest else { return };
        self.record_verified_height(highest);
        for (index, height, time) in heights {
            self.set_available(index, !self.is_lagging(height, highest, highest_time.saturating_duration_since(time)));
        }
    }

    /// `verified_height` was read `delay` after `height`, and the chain may have grown meanwhile.
    fn is_lagging(&self, height: Height, verified_height: Height, delay: Duration) -> bool {
        let max_lag = self.options.stall_timeout.div_duration_f64(self.get_block_interval()).ceil() as u64;
        let new_block_count = delay.div_duration_f64(self.get_block_interval()) as u64;
        verified_height.saturating_sub(height) > max_lag.saturating_add(new_block_count)
    }

    pub fn get_probe_interval(&self) -> Duration {
        MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_NODE * self.nodes.len() as u32)
    }

    /// Updates the node's availability from its status, which it returns if the node is available. A result from
    /// within the probe interval is reused.
    pub async fn probe_node(&self, index: usize) -> Option<Arc<Status>> {
        let node = &self.nodes[index];
        let mut last_probe = node.last_probe.lock().await;
        if let Some((_, status)) = last_probe.as_ref().filter(|(end, _)| end.elapsed() < self.get_probe_interval()) {
            return status.clone();
        }
        let verified_height = self.verified_height.load(Ordering::Relaxed);
        let status = timeout(self.options.stall_timeout, node.fetch_status()).await.ok().flatten();
        let status = status.map(Arc::new).filter(|status| {
            status.chain_id == self.chain_id
                && status.state != NodeState::Syncing
                && !self.is_lagging(status.height, verified_height, Duration::ZERO)
        });
        self.set_available(index, status.is_some());
        let has_backlog =
            status.as_ref().is_some_and(|status| status.backlog_count > 2 * MAX_BLOCK_TRANSACTIONS as u64);
        let backlog_until_ms = if has_backlog { get_time_ms() + REPORT_DURATION_MS } else { 0 };
        node.backlog_until_ms.store(backlog_until_ms, Ordering::Relaxed);
        let halt_age_ms = self.options.stall_timeout.max(self.get_block_interval() * 2).as_millis() as u64;
        let is_halted = status.as_ref().is_some_and(|status| status.finality_age_ms > halt_age_ms);
        node.timing.lock().halted_until = is_halted.then(|| Instant::now() + Duration::from_millis(REPORT_DURATION_MS));
        *last_probe = Some((Instant::now(), status.clone()));
        status
    }

    /// Probes a node that has an open request. Returns once it is unavailable and another node is available.
    pub(super) async fn wait_until_unavailable(&self, index: usize) {
        // The request can go nowhere else, and probes that time out would keep a slow node overloaded.
        if self.nodes.len() == 1 {
            return std::future::pending().await;
        }
        let probe_repeatedly = async {
            sleep(self.get_probe_interval()).await;
            while Box::pin(self.probe_node(index)).await.is_some() || !self.is_any_available() {
                sleep(self.get_probe_interval()).await;
            }
        };
        tokio::select! {
            () = probe_repeatedly => {}
            () = self.probe_alternatives(index) => {}
        }
    }

    /// While node `index` is unhealthy, probes the next nodes, which may share its fault. Never returns.
    async fn probe_alternatives(&self, index: usize) {
        loop {
            sleep(self.get_probe_interval()).await;
            if self.get_health(index) != NodeHealth::Healthy
                && let Ok(_guard) = self.alternative_probe_lock.try_lock()
            {
                let others = self.list_indexes(index).skip(1).take(MAX_FANOUT);
                join_all(Vec::from_iter(others.map(|other| self.probe_node(other)))).await;
            }
        }
    }

    /// If no node is available, they are all overloaded or the client is, and moving requests helps nothing.
    pub fn is_any_available(&self) -> bool {
        (0..self.nodes.len()).any(|index| self.is_available(index))
    }

    /// Requires two reports, so that one node cannot keep a transaction from the others.
    pub(super) fn has_backlog(&self) -> bool {
        let now_ms = get_time_ms();
        self.nodes.iter().filter(|node| node.backlog_until_ms.load(Ordering::Relaxed) > now_ms).count() >= 2
    }
}
