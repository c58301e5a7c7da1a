//! Reports each finalized block's receipts to admission.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use qledger_storage::Ledger;
use qledger_types::{Block, Height, split_units};
use tokio::time::Instant;

use crate::context::Context;
use crate::drain::Drain;
use crate::fair_share::BlockSample;

const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Older blocks are skipped while the node catches up, so that none is read from the disk.
const MAX_LAG_BLOCK_COUNT: u64 = 8;
/// Bounds how long a submission waits for the lock.
const RECEIPTS_PER_LOCK: usize = 4096;

pub async fn follow_blocks(context: Arc<Context>) {
    loop {
        if let Some(ledger) = context.node.get_ledger() {
            follow_ledger(&context, ledger).await;
        }
        tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
    }
}

/// Returns when the ledger is dropped, as at a state sync.
async fn follow_ledger(context: &Arc<Context>, ledger: Arc<Ledger>) {
    let (mut heights, weak_ledger) = (ledger.subscribe_height(), Arc::downgrade(&ledger));
    drop(ledger);
    let mut recorded_height = *heights.borrow_and_update();
    while heights.changed().await.is_ok()
        && let Some(ledger) = weak_ledger.upgrade()
    {
        let (context, last_height) = (Arc::clone(context), *heights.borrow_and_update());
        let first_height = recorded_height.max(last_height.saturating_sub(MAX_LAG_BLOCK_COUNT)) + 1;
        let work = move || (first_height..=last_height).for_each(|height| record_block(&context, &ledger, height));
        if tokio::task::spawn_blocking(work).await.is_err() {
            return;
        }
        recorded_height = last_height;
    }
}

fn record_block(context: &Context, ledger: &Ledger, height: Height) {
    let start_time = Instant::now();
    let drain = Drain::from_node(&*context.node, ledger, start_time);
    // Storage reports an unreadable block itself, and no answer depends on this one.
    if let Ok(Some(finalized)) = ledger.get_block(height) {
        context.unsampled_receipt_count.fetch_add(finalized.outputs.get_receipts().len() as u64, Ordering::Relaxed);
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1000.0;
        let mut remote_count = 0;
        for receipts in finalized.outputs.get_receipts().chunks(RECEIPTS_PER_LOCK) {
            context.fair_share.lock().record_receipts(receipts);
            context.opening_budgets.lock().record_receipts(receipts);
            let mut log = context.intake_log.lock();
            remote_count += receipts.iter().filter(|receipt| !log.record_receipt(receipt)).count();
        }
        let membership = Arc::clone(&ledger.get_head().tip.registry.membership);
        let sample = BlockSample {
            block_interval: Duration::from_millis(membership.parameters.block_interval_ms.into()),
            lane_count: membership.list_active().count(),
            receipt_count: finalized.outputs.get_receipts().len(),
            remote_count,
            drain,
            delay_ms: now_ms - finalized.block.header.time_ms as f64,
            has_singles: has_single_transaction(ledger, &finalized.block),
        };
        context.opening_budgets.lock().finish_block(finalized.outputs.get_floor_ms().unwrap_or(0));
        let mut fair_share = context.fair_share.lock();
        fair_share.finish_block(&sample, Instant::now());
        context.metrics.record_pacing_rate(fair_share.get_pacing_rate());
    }
    context.intake_log.lock().advance_height(height, drain.queue_start, start_time);
}

/// Samples the last batch of each lane. A lane without large bulks is always recognized.
fn has_single_transaction(ledger: &Ledger, block: &Block) -> bool {
    let mut batches = block.body.cut.iter().filter_map(|lane| ledger.load_batch(&lane.tip.hash).ok()?);
    batches.any(|batch| split_units(batch.get_transactions()).any(|unit| unit.len() == 1))
}
