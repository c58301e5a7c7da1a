//! Finalized blocks, their receipts and their transactions.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use qledger_schema::{BlockView, ErrorCode, encode_salted_records};
use qledger_storage::Ledger;
use qledger_types::{Block, ExecutionResult, Hash, Height, ReceiptScheme, Transaction};
use serde::Deserialize;
use utoipa::IntoParams;

use super::own_receipts::read_own_receipts;
use super::{BinaryList, build_history_error};
use crate::access::build_ledger_error;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery};
use crate::member::Caller;

/// Backfill has a separate task for the batches of this many heights below the head (Y9).
const RECENT_HEIGHT_COUNT: u64 = 256;
const BATCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs `read` on a blocking thread, for the finalized height that `height_text` names.
async fn read_height<T: Send + 'static>(
    context: &Context,
    height_text: &str,
    query: ReadQuery,
    read: fn(&Ledger, Height) -> ApiResult<T>,
) -> ApiResult<T> {
    let (ledger, height) = resolve_height(context, height_text, query).await?;
    context.read_history(&context.history_workers, ledger, move |ledger| read(ledger, height)).await
}

pub(super) async fn resolve_height(
    context: &Context,
    height_text: &str,
    query: ReadQuery,
) -> ApiResult<(Arc<Ledger>, Height)> {
    let requested_height = (height_text != "latest").then(|| height_text.parse()).transpose().map_err(|_| {
        ApiError::from_request(format!("height is {height_text:.40}, expected a whole number or `latest`"))
    })?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let latest_height = ledger.get_height();
    let height = requested_height.unwrap_or(latest_height);
    if height > latest_height {
        let message = format!("block {height} is not finalized yet; the node's height is {latest_height}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    Ok((ledger, height))
}

/// A node that fetched a block publishes it before it has the batches, and clients do not repeat `history_unavailable`.
/// Waits up to `min_height_timeout_ms`, and only for a recent block that is stored. Returns whether they are still pending.
pub(super) async fn wait_for_batches(context: &Context, ledger: &Ledger, height: Height) -> bool {
    if ledger.get_height().saturating_sub(height) > RECENT_HEIGHT_COUNT {
        return false;
    }
    let poll_batches = async {
        while ledger.list_incomplete_heights().contains(&height) {
            tokio::time::sleep(BATCH_POLL_INTERVAL).await;
        }
    };
    let timeout = Duration::from_millis(context.config.limits.min_height_timeout_ms.into());
    context.shutdown.run_until_cancelled(tokio::time::timeout(timeout, poll_batches)).await != Some(Ok(()))
}

/// Get a finalized block with its certificate
#[utoipa::path(get, path = "/v1/blocks/{height}",
    params(("height" = String, Path, pattern = "^([0-9]{1,19}|latest)$"), ReadQuery),
    responses((status = 200, description = "The block", body = BlockView)))]
pub async fn get_block(
    State(context): State<Arc<Context>>,
    Path(height): Path<String>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<BlockView>> {
    read_height(&context, &height, query, read_block).await.map(Json)
}

pub(super) fn read_block(ledger: &Ledger, height: Height) -> ApiResult<BlockView> {
    let build_view = |hash: Hash, time_ms: u64, result: ExecutionResult| BlockView {
        height,
        hash,
        time_ms,
        state_root: result.state_root,
        receipts_root: result.receipts_root,
        write_set_digest: result.write_set_digest,
        receipt_count: Some(0),
        header: None,
        body: None,
        certificate: None,
    };
    if height == 0 {
        let tip = ledger.get_genesis().build_tip();
        return Ok(build_view(tip.block_hash, tip.time_ms, tip.result));
    }
    let (header, body, certificate, receipt_count) = match ledger.get_block_summary(height)? {
        Some(summary) => {
            let Block { header, body } = Arc::unwrap_or_clone(summary.block);
            (header, Some(body), summary.certificate, Some(summary.receipt_count.into()))
        }
        // After state sync the head has only its certified header, which clients need to verify accounts.
        None => {
            let certified = ledger.get_head().certified.clone().filter(|certified| certified.header.height == height);
            let certified = certified.ok_or_else(|| build_history_error("block", height))?;
            (certified.header, None, certified.certificate, None)
        }
    };
    let view = build_view(certificate.value.block_hash, header.time_ms, certificate.value.result);
    Ok(BlockView { receipt_count, header: Some(header), body, certificate: Some(certificate), ..view })
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct ReceiptsQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// Required for a member's token, and refused for any other: only the member's receipts, with their proof.
    own: bool,
}

/// Get a block's receipts in binary
#[utoipa::path(get, path = "/v1/blocks/{height}/receipts",
    params(("height" = String, Path, pattern = "^([0-9]{1,19}|latest)$"), ReceiptsQuery),
    responses((status = 200, description = "A `QLRC` list, or with `own=true` a `QLRP` proof", body = BinaryList,
        content_type = "application/octet-stream")))]
pub async fn get_block_receipts(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path(height): Path<String>,
    Query(ReceiptsQuery { min_height, own }): Query<ReceiptsQuery>,
) -> ApiResult<BinaryList> {
    match (own, caller.may_read_ledger()) {
        (false, true) => return read_height(&context, &height, ReadQuery { min_height }, read_receipts).await,
        (false, false) => return Err(build_ledger_error()),
        (true, _) => {}
    }
    let (ledger, height) = resolve_height(&context, &height, ReadQuery { min_height }).await?;
    let owner = caller.get_owner(&ledger);
    let owner = owner.ok_or_else(|| ApiError::new(ErrorCode::Forbidden, "own=true needs a member's token"))?;
    let is_pending = wait_for_batches(&context, &ledger, height).await;
    let read = move |ledger: &Ledger| match read_own_receipts(ledger, &owner, height) {
        Err(error) if is_pending && error.0.error.code == ErrorCode::HistoryUnavailable => {
            Err(build_pending_error(height))
        }
        result => result,
    };
    context.read_history(&context.statement_workers, ledger, read).await
}

pub(super) fn build_pending_error(height: Height) -> ApiError {
    ApiError::new(ErrorCode::HeightNotReached, format!("the node is still fetching the transactions of block {height}"))
}

pub(super) fn read_receipts(ledger: &Ledger, height: Height) -> ApiResult<BinaryList> {
    let list =
        if height == 0 { Some((ReceiptScheme::Grouped, Vec::new())) } else { ledger.read_salted_receipts(height)? };
    let (scheme, receipts) = list.ok_or_else(|| build_history_error("receipts", height))?;
    Ok(BinaryList(encode_salted_records(&ledger.get_chain_id(), height, scheme, &receipts)))
}

/// Get a block's signed transactions in binary
///
/// They are in execution order, and include those that were skipped without a receipt.
#[utoipa::path(get, path = "/v1/blocks/{height}/transactions",
    params(("height" = String, Path, pattern = "^([0-9]{1,19}|latest)$"), ReadQuery),
    responses((status = 200, description = "A `QLTX` list", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn get_block_transactions(
    State(context): State<Arc<Context>>,
    Path(height): Path<String>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<BinaryList> {
    let (ledger, height) = resolve_height(&context, &height, query).await?;
    let is_pending = wait_for_batches(&context, &ledger, height).await;
    let read = move |ledger: &Ledger| {
        let batches = if height == 0 { Some(Vec::new()) } else { ledger.read_block_batches(height)? };
        if batches.is_none() && is_pending {
            return Err(build_pending_error(height));
        }
        let batches = batches.ok_or_else(|| build_history_error("transactions", height))?;
        let transactions: Vec<Transaction> =
            batches.iter().map(|batch| batch.get_transactions()).collect::<Vec<_>>().concat();
        drop(batches);
        Ok(BinaryList::new(&ledger.get_chain_id(), height, &transactions))
    };
    context.read_history(&context.history_workers, ledger, read).await
}
