//! The clients that read while the load runs, and the final read-back.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{TryStreamExt, stream};
use qledger_types::{Height, Reference, Transaction, TransactionId};
use rand::RngExt;
use tokio::time::{MissedTickBehavior, sleep};

use super::http::{Payload, Response};
use super::{Random, Recorder, fork_random};
use crate::harness::get_unix_time_ms;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long the read-back retries one request before it gives up on the node.
const READ_BACK_TIMEOUT: Duration = Duration::from_secs(120);
const READ_BACK_CONCURRENCY: usize = 8;
/// The number of nodes from which each block's transactions and receipts are read back.
const BLOCK_CONTENT_COPY_COUNT: usize = 5;
/// About two seconds of samples.
const RECENT_SAMPLE_COUNT: usize = 240;
const RESEND_BATCH_SIZE: usize = 16;

impl Recorder {
    pub(super) async fn poll_status(self: Arc<Self>, node_index: usize) -> Result<()> {
        while !self.is_stopping() {
            self.request_json(node_index, "/v1/status", None, Payload::None).await?;
            sleep(STATUS_INTERVAL).await;
        }
        Ok(())
    }

    fn get_reads_per_second(&self) -> u32 {
        (self.rate / 50).clamp(10, 300) as u32
    }

    /// Open loop, so that a paused node does not stop the reads of the others.
    pub(super) async fn send_reads(self: Arc<Self>, mut random: Random) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / self.get_reads_per_second());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !self.is_stopping() {
            ticks.tick().await;
            let (recorder, mut random) = (Arc::clone(&self), fork_random(&mut random));
            self.spawn_client(async move {
                let (node_index, min_height) = recorder.select_node(&mut random);
                recorder.send_random_read(node_index, min_height, &mut random).await
            });
        }
        Ok(())
    }

    /// Closed loop, so that a read at one node often starts just after another node has first served a height.
    pub(super) async fn read_without_min_height(self: Arc<Self>, mut random: Random) -> Result<()> {
        while !self.is_stopping() {
            let target = format!("/v1/accounts/{}", random.random_range(0..self.account_count));
            self.request_json(self.select_node(&mut random).0, &target, None, Payload::None).await?;
            sleep(Duration::from_secs(1) / self.get_reads_per_second()).await;
        }
        Ok(())
    }

    /// Half of the samples are recent, and so race with their own finality.
    fn select_sample(&self, random: &mut Random) -> Option<Transaction> {
        let samples = self.samples.lock();
        let start = if random.random() { samples.len().saturating_sub(RECENT_SAMPLE_COUNT) } else { 0 };
        (!samples.is_empty()).then(|| samples[random.random_range(start..samples.len())])
    }

    async fn send_random_read(&self, node_index: usize, min_height: Option<Height>, random: &mut Random) -> Result<()> {
        let Some(sample) = self.select_sample(random) else { return Ok(()) };
        let (height, account, with_proof) = (self.get_height(), sample.body.from, random.random_ratio(1, 4));
        let block_height = random.random_range(1..=height.max(1));
        let target = match random.random_range(0..100) {
            0..18 => format!("/v1/accounts/{account}?proof={with_proof}"),
            18..26 => {
                // A reference that nobody sends has a proof of absence once the floor has passed its time.
                let (reference, created_ms) = match sample.body.get_created_ms() {
                    Some(created_ms) if random.random() => (sample.body.reference, created_ms),
                    created_ms => (Reference(random.random()), created_ms.unwrap_or(self.get_floor_ms() / 2)),
                };
                let created_ms = if random.random_ratio(1, 3) {
                    created_ms.min(self.get_floor_ms().saturating_sub(1000))
                } else {
                    created_ms
                };
                format!("/v1/accounts/{account}/payments/{reference}?created_ms={created_ms}&proof=true")
            }
            26..30 => {
                let samples = (0..RESEND_BATCH_SIZE).filter_map(|_| self.select_sample(random));
                let orders = Vec::from_iter(samples.filter(|sample| sample.body.get_order_id().is_some()));
                if !orders.is_empty() {
                    self.request_outcomes(node_index, "/v1/orders/lookup", min_height, Payload::Orders(&orders))
                        .await?;
                }
                return Ok(());
            }
            30..35 => format!("/v1/accounts/{}", random.random_range(0..self.account_count + 20)),
            35..45 => format!("/v1/accounts/{account}/payments/{}?proof={with_proof}", sample.body.reference),
            45..60 => format!("/v1/transactions/{}?proof={with_proof}", sample.body.compute_id(&self.chain_id)),
            60..68 => {
                let mut never_sent_id = TransactionId(random.random());
                let base_ms = if random.random() { get_unix_time_ms() } else { self.get_floor_ms() };
                let created_ms = (base_ms + 5000).saturating_sub(random.random_range(0..10_000));
                never_sent_id.0[..8].copy_from_slice(&created_ms.to_be_bytes());
                format!("/v1/transactions/{never_sent_id}")
            }
            68..80 => {
                let resent = Vec::from_iter((0..RESEND_BATCH_SIZE).filter_map(|_| self.select_sample(random)));
                return self.submit_batch(node_index, &resent, 0, min_height).await.map(drop);
            }
            80..85 => format!("/v1/accounts/{account}/statement?limit=8&after_entry={}", random.random_range(0..4)),
            85..92 => "/v1/blocks/latest".into(),
            92..96 => format!("/v1/blocks/{block_height}"),
            96..99 => format!("/v1/blocks/{}", height + 1),
            _ => format!("/v1/blocks/{block_height}/{}", if random.random() { "receipts" } else { "transactions" }),
        };
        self.request_json(node_index, &target, min_height, Payload::None).await.map(drop)
    }

    /// Retries transient failures. After a timeout the node is logged as unreachable and is not asked again.
    async fn read_with_retries(&self, node_index: usize, target: &str, min_height: Height) -> Result<Option<Response>> {
        let deadline = Instant::now() + READ_BACK_TIMEOUT;
        while !self.unreachable_nodes.lock().contains(&node_index) {
            let response = self.send_request(node_index, target, Some(min_height), Payload::None).await?;
            if !matches!(response.status, 0 | 408 | 429 | 500..) {
                return Ok(Some(response).filter(|response| response.status == 200));
            }
            if Instant::now() >= deadline && self.unreachable_nodes.lock().insert(node_index) {
                self.store.append_event("unreachable", node_index as u64)?;
            }
            sleep(RETRY_DELAY).await;
        }
        Ok(None)
    }

    /// A scenario's own read, from the node at `node_index` modulo the node count.
    pub async fn read_body(&self, node_index: usize, target: &str) -> Result<bytes::Bytes> {
        let response = self.read_with_retries(node_index % self.urls.len(), target, self.get_height()).await?;
        Ok(response.with_context(|| format!("cannot read {target}"))?.body)
    }

    async fn read_back_state(&self, node_index: usize, mut random: Random) -> Result<()> {
        // A block after the last fault shows that finality has resumed.
        let height = self.get_height() + 1;
        if self.read_with_retries(node_index, "/v1/blocks/latest", height).await?.is_none() {
            return Ok(());
        }
        self.highest_height.fetch_max(height, Ordering::Relaxed);
        for _ in 0..5 * self.get_reads_per_second() {
            self.send_random_read(node_index, Some(height), &mut random).await?;
        }
        self.request_json(node_index, "/v1/evidence", Some(height), Payload::None).await.map(drop)
    }

    async fn read_back_block(&self, height: Height) -> Result<()> {
        let mut copy_count = 0;
        for node_index in (0..self.urls.len()).map(|offset| (height as usize + offset) % self.urls.len()) {
            let target = format!("/v1/blocks/{height}");
            let has_block = self.read_with_retries(node_index, &target, height).await?.is_some();
            if has_block && copy_count < BLOCK_CONTENT_COPY_COUNT {
                let receipts = self.read_with_retries(node_index, &format!("{target}/receipts"), height).await?;
                let bodies = self.read_with_retries(node_index, &format!("{target}/transactions"), height).await?;
                copy_count += usize::from(receipts.is_some() && bodies.is_some());
            }
        }
        Ok(())
    }

    async fn read_back_transitions(&self, final_height: Height) -> Result<()> {
        for node_index in 0..self.urls.len() {
            let mut epoch = 0;
            loop {
                let target = format!("/v1/membership/transitions?after_epoch={epoch}");
                let response = self.read_with_retries(node_index, &target, final_height).await?;
                let page = response.and_then(|response| response.parse_json()).unwrap_or_default();
                match page["transitions"].as_array().map_or(0, Vec::len) {
                    0 => break,
                    transition_count => epoch += transition_count,
                }
            }
        }
        Ok(())
    }

    /// Returns the final height, which is at least that of every logged account, status and transaction answer.
    pub(super) async fn read_back(self: &Arc<Self>, random: &mut Random) -> Result<Height> {
        try_join_all((0..self.urls.len()).map(|node_index| self.read_back_state(node_index, fork_random(random))))
            .await?;
        let final_height = self.get_height();
        self.store.append_event("read_back", final_height)?;
        self.read_back_transitions(final_height).await?;
        stream::iter((1..=final_height).map(Ok))
            .try_for_each_concurrent(READ_BACK_CONCURRENCY, |height| {
                let recorder = Arc::clone(self);
                async move { tokio::spawn(async move { recorder.read_back_block(height).await }).await? }
            })
            .await?;
        Ok(final_height)
    }
}
