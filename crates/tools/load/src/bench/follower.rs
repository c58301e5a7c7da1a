//! Fetches and verifies the receipts of every block that is finalized during the run.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use qledger_client::{Client, ClientError, VerifiedHeader};
use qledger_types::{Action, Hash, Height, Receipt, Transaction, TransactionKind};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::Run;
use super::balances::{BalanceModel, LegIndexes};
use super::dispatcher::Event;

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Small enough that the dispatcher keeps its schedule while it processes a full block.
const RECEIPTS_PER_EVENT: usize = 8192;
const MAX_CONCURRENT_BLOCKS: u64 = 16;
/// Beyond this lag, the next node is used.
const MAX_LAG: Duration = Duration::from_millis(250);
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
    let (model_sender, mut model_receiver) =
        mpsc::channel::<(Height, Arc<Vec<Receipt>>, LegIndexes)>(MODEL_QUEUE_LENGTH);
    let model_run = run.clone();
    let model = tokio::task::spawn_blocking(move || {
        let mut model =
            BalanceModel::new(crate::bank_layout::count_funded_accounts(&model_run.target.genesis), first_height);
        while let Some((height, receipts, leg_indexes)) = model_receiver.blocking_recv() {
            model.apply_block(height, &receipts, &leg_indexes, |message| model_run.record_violation(|| message));
        }
        model
    });
    // Concurrent runs download their blocks from different nodes.
    let node_count = run.get_nodes().count_nodes();
    let mut node_index = rand::random_range(0..node_count);
    run.get_nodes().set_preferred_index(node_index);
    let mut blocks = Vec::new();
    let (mut heights, mut downloads) = (first_height + 1..first_height + 1, FuturesOrdered::new());
    loop {
        if downloads.is_empty() {
            // A node that answers within the hedge delay can still be too slow for short blocks.
            if heights.end - heights.start > run.count_blocks_in(MAX_LAG).min(MAX_CONCURRENT_BLOCKS / 2) {
                node_index = (node_index + 1) % node_count;
                run.get_nodes().set_preferred_index(node_index);
            }
            let final_count = (run.network_height.load(Ordering::Relaxed) + 1).saturating_sub(heights.end);
            heights = heights.end..heights.end + final_count.clamp(1, MAX_CONCURRENT_BLOCKS);
            downloads.extend(heights.clone().map(|height| wait_for_block(&run.client, height)));
        }
        let (block, receipts) = tokio::select! {
            () = events.closed() => break,
            Some(fetched) = downloads.next() => fetched.inspect_err(|_| run.abort_run())?,
        };
        let height = block.height;
        for start in (0..receipts.len()).step_by(RECEIPTS_PER_EVENT) {
            let range = start..receipts.len().min(start + RECEIPTS_PER_EVENT);
            let _ = events.send(Event::Receipts { height, receipts: receipts.clone(), range }).await;
        }
        let _ = events.send(Event::BlockEnd(block)).await;
        let leg_indexes = fetch_leg_indexes(&run, node_index, height, &receipts).await;
        model_sender.send((height, receipts, leg_indexes)).await?;
        blocks.push(block);
    }
    drop(model_sender);
    Ok((blocks, model.await?))
}

/// Empty unless a leg lacks funds directly after a failed one, which may belong to another group. An id commits to its
/// body, so a node can only withhold a leg. If all do, the result is empty too, which causes no false violation.
async fn fetch_leg_indexes(run: &Run, first_node_index: usize, height: Height, receipts: &[Receipt]) -> LegIndexes {
    let is_ambiguous = |pair: &[Receipt]| {
        pair[0].get_rejection_reason() == Some("group_failed")
            && pair[1].get_rejection_reason() == Some("insufficient_funds")
    };
    if !receipts.windows(2).any(is_ambiguous) {
        return LegIndexes::default();
    }
    let select_leg = |Transaction { body, .. }: &Transaction| match body.parse_action() {
        Ok(Action::Leg { leg_index, .. }) => Some((body.compute_id(&run.chain_id), leg_index)),
        _ => None,
    };
    let nodes = run.get_nodes();
    for node_index in nodes.list_indexes(first_node_index).filter(|index| nodes.is_available(*index)) {
        let transactions = nodes.get_node(node_index).get_block_transactions(&run.chain_id, height).await;
        let leg_indexes: LegIndexes = transactions.iter().flatten().filter_map(select_leg).collect();
        let mut legs = receipts.iter().filter(|receipt| receipt.get_kind() == Some(TransactionKind::Leg));
        if legs.all(|leg| leg_indexes.contains_key(&leg.id)) {
            return leg_indexes;
        }
    }
    LegIndexes::default()
}

/// Outlasts a halt of any length.
async fn wait_for_block(client: &Client, height: Height) -> Result<(BlockRecord, Arc<Vec<Receipt>>), ClientError> {
    loop {
        match fetch_block(client, height).await {
            Err(error) if !error.is_fatal() && !error.is_forbidden() => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

async fn fetch_block(client: &Client, height: Height) -> Result<(BlockRecord, Arc<Vec<Receipt>>), ClientError> {
    let VerifiedHeader { block_hash, result, time_ms, .. } = client.get_header(height).await?;
    let receipts = client.share_block_receipts(height).await?;
    let (state_root, receipt_count) = (result.state_root, receipts.len());
    Ok((BlockRecord { height, block_hash, state_root, time_ms, receipt_count }, receipts))
}
