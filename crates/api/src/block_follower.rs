//! Reports each finalized block's receipts to admission.

use std::sync::Arc;
use std::time::Duration;

use qledger_storage::Ledger;
use qledger_types::Height;

use crate::context::Context;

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
    // Storage reports an unreadable block itself, and no answer depends on this one.
    if let Ok(Some(block)) = ledger.get_block(height) {
        for receipts in block.outputs.get_receipts().chunks(RECEIPTS_PER_LOCK) {
            context.outcome_budgets.lock().record_receipts(receipts);
            let mut log = context.intake_log.lock();
            receipts.iter().for_each(|receipt| log.record_receipt(receipt));
        }
    }
    context.intake_log.lock().advance_height(height);
    context.outcome_budgets.lock().finish_block(height);
}
