//! Stops `pay` of earlier releases: at a row that a corrected file has replaced, and under rule version 3 (K23).
//!
//! They read no versions of a file, and d329190 takes every result but a settlement as a reason to sign the row's next
//! generation, so no record on the ledger stops them. They sign nothing if their lookup fails.

use std::collections::{BTreeMap, HashSet};

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, USER_AGENT};
use qledger_schema::{ErrorCode, PaymentStatus, ROW_MARKER_BITS};
use qledger_storage::{Ledger, Outcome};
use qledger_types::{Height, Transaction, TransactionKind};

use super::build_history_error;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};

/// A receipt lacks `deadline_ms`, so each block with a cancel is read whole.
const MAX_READ_BLOCKS: usize = 16;

/// Whether these are the headers that the Rust client sent through release 04284e4.
pub fn is_earlier_client(headers: &HeaderMap) -> bool {
    !headers.contains_key(USER_AGENT) && headers.get(ACCEPT).is_some_and(|value| value == "*/*")
}

/// Earlier releases refuse a genesis of rule version 3.
pub fn is_upgraded(ledger: &Ledger) -> bool {
    let has_earlier_genesis = ledger.get_genesis().rules.as_ref().is_none_or(|rules| rules.version < 3);
    has_earlier_genesis && ledger.get_head().tip.registry.membership.get_rule_version() >= 3
}

/// Fails unless `ledger` has every upgrade to rule version 3 that was final before this call.
pub async fn require_current_rules(context: &Context, ledger: &Ledger) -> ApiResult<()> {
    if ledger.get_head().tip.registry.membership.get_rule_version() < 3 {
        context.require_barrier(ledger).await?;
    }
    Ok(())
}

/// The last block before rule version 3, or a later one if a transition is damaged. Reads the disk.
fn find_upgrade_height(ledger: &Ledger) -> ApiResult<Height> {
    let (mut epochs, mut height) = (0..ledger.get_head().tip.registry.membership.epoch, Height::MAX);
    while !epochs.is_empty() {
        let epoch = epochs.start.midpoint(epochs.end);
        match ledger.list_transitions(epoch, 1)?.pop().filter(|next| next.membership.get_rule_version() >= 3) {
            Some(next) => (epochs.end, height) = (epoch, next.certified.header.height),
            None => epochs.start = epoch + 1,
        }
    }
    Ok(height)
}

/// `pay` signs a journaled order without a new lookup, although a correction may have replaced it since the upgrade.
pub fn refuse_journaled_orders(ledger: &Ledger, transactions: &[Transaction]) -> ApiResult<()> {
    let (upgrade_height, chain_id) = (find_upgrade_height(ledger)?, ledger.get_chain_id());
    let bodies = transactions.iter().map(|transaction| &transaction.body);
    let earlier = bodies.filter(|body| body.is_unique() && *body.list_heights().start() <= upgrade_height);
    let (_, outcomes) = ledger.find_outcomes(&Vec::from_iter(earlier.map(|body| body.compute_id(&chain_id))))?;
    if outcomes.contains(&Outcome::Unexpired) {
        let message = format!(
            "under rule version 3 the commands and the Rust client of earlier releases may not submit an order whose \
             unused_through is below {upgrade_height}; upgrade them. Any other client must send a User-Agent header"
        );
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    Ok(())
}

/// A lookup of a row resembles any other, so all are refused.
pub fn refuse_after_upgrade(ledger: &Ledger) -> ApiResult<()> {
    if is_upgraded(ledger) {
        let message = "under rule version 3 the commands and the Rust client of earlier releases may not look up \
                       payments; upgrade them. Any other client must send a User-Agent header";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    Ok(())
}

pub fn refuse_row_markers(ledger: &Ledger, statuses: &[PaymentStatus]) -> ApiResult<()> {
    let mut ids_by_height = BTreeMap::<_, HashSet<_>>::new();
    let receipts = statuses.iter().filter_map(|status| status.receipt.as_ref());
    for receipt in receipts.filter(|receipt| receipt.kind == TransactionKind::Cancel) {
        ids_by_height.entry(receipt.height).or_default().insert(receipt.id);
    }
    if ids_by_height.len() > MAX_READ_BLOCKS {
        let message = format!(
            "the lookup finds cancels in {} blocks, expected at most {MAX_READ_BLOCKS}; upgrade this client",
            ids_by_height.len()
        );
        return Err(ApiError::new(ErrorCode::BodyTooLarge, message));
    }
    for (height, ids) in ids_by_height {
        let batches = ledger.read_block_batches(height)?.ok_or_else(|| build_history_error("transactions", height))?;
        let is_row_marker = |Transaction { body, .. }: &Transaction| {
            body.deadline_ms.get() >= ROW_MARKER_BITS && ids.contains(&body.compute_id(&ledger.get_chain_id()))
        };
        if batches.iter().any(|batch| batch.get_transactions().iter().any(is_row_marker)) {
            let message =
                "a corrected payment file has replaced one of these rows, and this client could pay both; upgrade it";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
    }
    Ok(())
}
