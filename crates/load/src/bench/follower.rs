//! Fetches and verifies the receipts of every block that is finalized during the run.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qledger_client::{Client, ClientError};
use qledger_types::{Hash, Height, Receipt};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::balances::BalanceModel;
use super::dispatcher::Event;
use super::{Run, build_client};

const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Small enough that the dispatcher keeps its schedule while it processes a full block.
const RECEIPTS_PER_EVENT: usize = 8192;
const MODEL_QUEUE_LENGTH: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockRecord {
    pub height: Height,
    pub block_hash: Hash,
    pub state_root: Hash,
    /// The header's time, in Unix milliseconds.
    pub time_ms: u64,
    /// Includes other clients' transactions.
    pub receipt_count: usize,
}

/// Runs until the dispatcher ends.
pub async fn follow_blocks(
    run: Arc<Run>,
    first_height: Height,
    events: mpsc::Sender<Event>,
) -> Result<(Vec<BlockRecord>, BalanceModel)> {
    let (model_sender, mut model_receiver) = mpsc::channel::<(Height, Arc<Vec<Receipt>>)>(MODEL_QUEUE_LENGTH);
    let model_run = run.clone();
    let model = tokio::task::spawn_blocking(move || {
        let mut model = BalanceModel::new(model_run.target.genesis.account_count, first_height);
        while let Some((height, receipts)) = model_receiver.blocking_recv() {
            model.apply_block(height, &receipts, |message| model_run.record_violation(|| message));
        }
        model
    });
    let mut source = BlockSource { node_index: rand::random_range(0..run.nodes.count_nodes()), client: None };
    let mut blocks = Vec::new();
    for height in first_height + 1.. {
        let (block, receipts) = tokio::select! {
            () = events.closed() => break,
            fetched = source.fetch_with_failover(&run, height) => fetched?,
        };
        let receipts = Arc::new(receipts);
        for start in (0..receipts.len()).step_by(RECEIPTS_PER_EVENT) {
            let range = start..receipts.len().min(start + RECEIPTS_PER_EVENT);
            let _ = events.send(Event::Receipts { height, receipts: receipts.clone(), range }).await;
        }
        let _ = events.send(Event::BlockEnd(block)).await;
        model_sender.send((height, receipts)).await?;
        blocks.push(block);
    }
    drop(model_sender);
    Ok((blocks, model.await?))
}

struct BlockSource {
    node_index: usize,
    /// A verifying client of that node alone, so that the node monitor decides when to fail over.
    client: Option<Client>,
}

impl BlockSource {
    async fn fetch_with_failover(&mut self, run: &Run, height: Height) -> Result<(BlockRecord, Vec<Receipt>)> {
        loop {
            let client = match self.client.take() {
                Some(client) => client,
                None => build_client(&run.target, &run.target.urls[self.node_index..][..1], FETCH_TIMEOUT)?,
            };
            let mut availability = run.nodes.get_node(self.node_index).is_available.subscribe();
            let is_any_available = run.nodes.find_available(0).is_some();
            let fetched = tokio::select! {
                fetched = self.fetch_block(run, &client, height) => fetched.ok(),
                _ = availability.wait_for(|is_available| !is_available), if is_any_available => None,
            };
            if let Some(fetched) = fetched {
                self.client = Some(client);
                return Ok(fetched);
            }
            let next_index = (self.node_index + 1) % run.nodes.count_nodes();
            self.node_index = run.nodes.find_available(next_index).unwrap_or(next_index);
            sleep(RETRY_DELAY).await;
        }
    }

    async fn fetch_block(
        &self,
        run: &Run,
        client: &Client,
        height: Height,
    ) -> Result<(BlockRecord, Vec<Receipt>), ClientError> {
        // A read with `min_height` waits at the node, so the block is noticed at once.
        let node = run.nodes.get_node(self.node_index).client.with_min_height(height);
        while let Err(error) = node.get_account(0, false).await {
            if error.get_code() != Some(qledger_schema::ErrorCode::HeightNotReached) {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
        }
        let header = client.get_header(height).await?;
        let receipts = client.get_block_receipts(height).await?;
        let block = BlockRecord {
            height,
            block_hash: header.block_hash,
            state_root: header.result.state_root,
            time_ms: header.time_ms,
            receipt_count: receipts.len(),
        };
        Ok((block, receipts))
    }
}
