//! The height for a time, past balances, the supply, and proofs of whole tables.

use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use qledger_schema::{
    BalanceView, ErrorCode, HeightView, PAGE_SEGMENTS, SEGMENT_RECORDS, STATE_PAGE_PREFIX, StateSegment, StateTable,
    SupplyView, revert_entry,
};
use qledger_storage::{Ledger, StorageError};
use qledger_types::{AccountId, AuxiliaryState, Height, MemberId};
use serde::Deserialize;
use utoipa::IntoParams;

use super::accounts::read_account;
use super::blocks::read_block;
use super::{BinaryList, build_history_error};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery};

/// The first value of `range` for which `is_before` is false, or its end.
fn find_partition_point(mut range: Range<u64>, is_before: impl Fn(u64) -> ApiResult<bool>) -> ApiResult<u64> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}

/// Fails unless the node stores every block above `height`.
pub(super) fn require_history_after(ledger: &Ledger, height: Height) -> ApiResult<()> {
    let last_pruned = ledger.get_oldest_height().map_or_else(|| ledger.get_height(), |oldest| oldest.saturating_sub(1));
    let last_missing = ledger.list_history_gaps().iter().map(|gap| *gap.end()).fold(last_pruned, Height::max);
    if last_missing > height { Err(build_history_error("receipts", last_missing)) } else { Ok(()) }
}

fn require_version_2(auxiliary: Option<AuxiliaryState>) -> ApiResult<AuxiliaryState> {
    auxiliary.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "no block of rule version 2 is finalized yet"))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct TimeQuery {
    /// Answer locally, from this finalized height or a later one.
    min_height: Option<Height>,
    /// Milliseconds since 1970, UTC.
    time_ms: u64,
}

/// Find the height for a time
#[utoipa::path(get, path = "/v1/height", params(TimeQuery),
    responses((status = 200, description = "The last block whose time is at most `time_ms`", body = HeightView)))]
pub async fn find_height(
    State(context): State<Arc<Context>>,
    Query(TimeQuery { min_height, time_ms }): Query<TimeQuery>,
) -> ApiResult<Json<HeightView>> {
    let ledger = context.get_ledger_for_read(min_height).await?;
    let search = move |ledger: &Ledger| {
        let read_time = |height| read_block(ledger, height).map(|block| block.time_ms);
        let (genesis_time_ms, latest_height) = (read_time(0)?, ledger.get_height());
        if time_ms < genesis_time_ms {
            let message = format!("time_ms is {time_ms}, before the genesis time {genesis_time_ms}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        let is_before = |height| match read_time(height) {
            Err(error) if error.0.error.code == ErrorCode::HistoryUnavailable => Ok(true),
            result => Ok(result? <= time_ms),
        };
        let height = find_partition_point(1..latest_height + 1, is_before)? - 1;
        if height == latest_height {
            let message = format!("no block after time_ms {time_ms} is finalized yet");
            return Err(ApiError::new(ErrorCode::HeightNotReached, message));
        }
        Ok(Json(HeightView { height, time_ms: read_time(height)?, next_time_ms: read_time(height + 1)? }))
    };
    context.read_history(&context.statement_workers, ledger, search).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct BalanceQuery {
    /// Answer only once the node has this finalized height.
    min_height: Option<Height>,
    /// The balance is the one after this block.
    height: Height,
}

/// Get an account's balance at a past height
#[utoipa::path(get, path = "/v1/accounts/{id}/balance", params(("id" = u32, Path), BalanceQuery),
    responses((status = 200, description = "Entries `entry_count` and `entry_count + 1` prove it", body = BalanceView)))]
pub async fn get_balance(
    State(context): State<Arc<Context>>,
    Path(id): Path<AccountId>,
    Query(BalanceQuery { min_height, height }): Query<BalanceQuery>,
) -> ApiResult<Json<BalanceView>> {
    let ledger = context.get_ledger_for_read(min_height.max(Some(height))).await?;
    let current = read_account(&context, &ledger, id, false).await?;
    let search = move |ledger: &Ledger| {
        let read_entry = |number| ApiResult::Ok(ledger.read_statement(id, number, 1)?.entries.pop());
        let is_before = |number| Ok(read_entry(number)?.is_some_and(|entry| entry.located.height <= height));
        let next_number = find_partition_point(1..current.entry_count + 1, is_before)?;
        // A search for an entry that does not exist would scan the archive to its end.
        let next = if next_number <= current.entry_count { read_entry(next_number)? } else { None };
        // Checked last, because a block can be pruned or found damaged during the search.
        require_history_after(ledger, height)?;
        let next = next.and_then(|entry| entry.located.receipt.find_entry(id));
        let (balance, entry_count) = next.as_ref().map_or((current.balance, current.entry_count), revert_entry);
        Ok(Json(BalanceView { account: id, height, balance, entry_count }))
    };
    context.read_history(&context.statement_workers, ledger, search).await
}

/// Get the supply
#[utoipa::path(get, path = "/v1/supply", params(ReadQuery),
    responses((status = 200, description = "The supply at the latest height, with its proof", body = SupplyView)))]
pub async fn get_supply(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<SupplyView>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let summary = ledger.get_state().get_summary();
    context.require_height(&ledger, summary.height).await?;
    Ok(Json(SupplyView::new(summary.height, summary.accounts_root, require_version_2(summary.auxiliary)?)))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// Page `n` starts at record `131072 n`.
    page: u16,
    /// Omit leaves that hold no account of this member.
    member: Option<MemberId>,
}

/// Get a page of the accounts or of the hold table, with proofs
#[utoipa::path(get, path = "/v1/state/{table}", params(("table" = inline(StateTable), Path), PageQuery),
    responses((status = 200, description = "A `QLSP` page", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn get_state_page(
    State(context): State<Arc<Context>>,
    Path(table): Path<StateTable>,
    Query(query): Query<PageQuery>,
) -> ApiResult<BinaryList> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let reader = Arc::clone(&ledger);
    let encode_page = move || {
        let segments = read_page(&reader, table, query.page.into(), query.member)?;
        let record_bytes: usize = segments.iter().map(|segment| segment.records.len()).sum();
        let mut bytes = Vec::with_capacity(record_bytes + record_bytes / 2);
        bytes.extend_from_slice(STATE_PAGE_PREFIX);
        borsh::to_writer(&mut bytes, &segments).map_err(ApiError::from_internal)?;
        Ok((segments.last().map_or(0, |segment| segment.height), bytes))
    };
    let (height, bytes) = context.export_worker.run_blocking(encode_page).await?;
    // The state may be one height ahead of what is durable.
    context.require_height(&ledger, height).await.map(|()| BinaryList(bytes))
}

/// Returns at least one segment, and none after the one that reaches the end of the table.
pub(super) fn read_page(
    ledger: &Ledger,
    table: StateTable,
    page: u64,
    member: Option<MemberId>,
) -> ApiResult<Vec<StateSegment>> {
    let (state, mut segments) = (ledger.get_state(), Vec::new());
    for index in page * PAGE_SEGMENTS..(page + 1) * PAGE_SEGMENTS {
        let read = match table {
            StateTable::Accounts => state.read_account_segment(index as usize, member).map_err(StorageError::from)?,
            StateTable::Holds => state.read_hold_segment(index as usize),
        };
        segments.push(StateSegment {
            height: read.summary.height,
            accounts_root: read.summary.accounts_root,
            auxiliary: require_version_2(read.summary.auxiliary)?,
            record_count: read.record_count,
            leaf_indexes: read.leaf_indexes,
            records: read.records,
            siblings: read.siblings,
        });
        if (index + 1) * SEGMENT_RECORDS >= read.record_count {
            break;
        }
    }
    Ok(segments)
}
