//! The height for a time, past balances, the supply, and proofs of whole tables.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use qledger_schema::{
    BalanceView, ErrorCode, HeightView, PAGE_SEGMENTS, SEGMENT_RECORDS, STATE_PAGE_PREFIX, StateSegment, StateTable,
    StateView, SupplyView, revert_entry,
};
use qledger_storage::{Ledger, StatementEntry, StorageError};
use qledger_types::{AccountId, Height, MemberId};
use serde::Deserialize;
use utoipa::IntoParams;

use super::accounts::read_account;
use super::blocks::read_block;
use super::concealment::certify_supply;
use super::{BinaryList, build_history_error};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery};
use crate::member::Caller;

/// The first value of `range` for which `is_before` is false, or its end.
fn find_partition_point(mut range: Range<u64>, mut is_before: impl FnMut(u64) -> ApiResult<bool>) -> ApiResult<u64> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}

/// The last block of `heights` whose time is at most `time_ms`. The first one must be such a block. `find_gap_end`
/// returns the height after the missing or unreadable blocks that include its argument.
fn search_height(
    heights: Range<Height>,
    time_ms: u64,
    read_time: impl Fn(Height) -> ApiResult<u64>,
    find_gap_end: impl Fn(Height) -> Option<Height>,
) -> ApiResult<HeightView> {
    // A block in a gap counts as the next readable one, which keeps the probes monotonic.
    let is_before = |mut height| loop {
        match read_time(height) {
            Ok(block_time_ms) => return Ok(block_time_ms <= time_ms),
            Err(error) => match find_gap_end(height).filter(|end| *end < heights.end) {
                Some(end) => height = end,
                None if error.0.error.code == ErrorCode::HistoryUnavailable => return Ok(true),
                None => return Err(error),
            },
        }
    };
    let next_height = find_partition_point(heights.start + 1..heights.end, is_before)?;
    if next_height == heights.end {
        let message = format!("no block after time_ms {time_ms} is finalized yet");
        return Err(ApiError::new(ErrorCode::HeightNotReached, message));
    }
    let height = next_height - 1;
    let view = HeightView { height, time_ms: read_time(height)?, next_time_ms: read_time(next_height)? };
    // Backfill can insert a block that the search found missing.
    let is_match = (view.time_ms..view.next_time_ms).contains(&time_ms);
    if is_match { Ok(view) } else { Err(build_history_error("block", height.saturating_sub(1))) }
}

/// The first of an account's `entry_count` entries that is above `height`. `read_entry` returns the first stored entry
/// at or after a number. Every entry above `height` must be stored; earlier ones may appear or vanish meanwhile.
fn search_next_entry(
    entry_count: u64,
    height: Height,
    read_entry: impl Fn(u64) -> Result<Option<StatementEntry>, StorageError>,
) -> ApiResult<Option<StatementEntry>> {
    // The result is that of a probe, because a second read of its number could return a backfilled entry.
    let mut next = None;
    find_partition_point(1..entry_count + 1, |number| {
        let entry = match read_entry(number) {
            Err(StorageError::BlockUnavailable { height: entry_height }) if entry_height <= height => return Ok(true),
            entry => entry?,
        };
        let is_before = entry.is_some_and(|entry| entry.located.height <= height);
        if !is_before {
            next = entry;
        }
        Ok(is_before)
    })?;
    Ok(next)
}

/// Searches `local`, so that a height within the local blocks does not depend on the archive store, and else `view`. A
/// search is valid only if `require_history` succeeds both before and after it, because pruning continues meanwhile.
fn search_local_first<L, T>(
    local: &L,
    view: &L,
    require_history: impl Fn(&L) -> ApiResult<()>,
    search: impl Fn(&L) -> ApiResult<T>,
) -> ApiResult<T> {
    if require_history(local).is_ok() {
        let result = search(local);
        if require_history(local).is_ok() {
            return result;
        }
    }
    require_history(view)?;
    let value = search(view)?;
    require_history(view).map(|()| value)
}

/// Fails unless the node stores every block above `height`.
pub(super) fn require_history_after(ledger: &Ledger, height: Height) -> ApiResult<()> {
    let end = ledger.get_height() + 1;
    let gap = ledger.list_available_heights().gaps(&(height.saturating_add(1).min(end)..end)).last();
    gap.map_or(Ok(()), |gap| Err(build_history_error("receipts", gap.end - 1)))
}

pub(super) fn require_version_2<T>(value: Option<T>) -> ApiResult<T> {
    value.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "no block of rule version 2 is finalized yet"))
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
        // A time within the local blocks must not depend on the archive store.
        let local_start = ledger.list_stored_heights().first().map_or(0, |heights| heights.start);
        let is_local = read_time(local_start).is_ok_and(|start_time_ms| start_time_ms <= time_ms);
        let find_gap_end =
            |height| Some(ledger.list_history_gaps().iter().find(|gap| gap.contains(&height))?.end() + 1);
        let heights = if is_local { local_start } else { 0 }..latest_height + 1;
        search_height(heights, time_ms, read_time, find_gap_end).map(Json)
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
    Extension(caller): Extension<Caller>,
    Path(id): Path<AccountId>,
    Query(BalanceQuery { min_height, height }): Query<BalanceQuery>,
) -> ApiResult<Json<BalanceView>> {
    let ledger = context.get_ledger_for_read(min_height.max(Some(height))).await?;
    caller.require_accounts(&ledger, &[id])?;
    let current = read_account(&context, &ledger, id, false).await?;
    let search = move |ledger: &Ledger| {
        let loss_count = ledger.count_lost_blocks();
        let search_entry = |ledger: &Ledger| {
            let read_entry = |number| Ok(ledger.read_statement(id, number, 1)?.entries.pop());
            search_next_entry(current.entry_count, height, read_entry)
        };
        let require_history = |ledger: &Ledger| require_history_after(ledger, height);
        let next = search_local_first(ledger.get_local_ledger(), ledger, require_history, search_entry)?;
        if ledger.count_lost_blocks() != loss_count {
            return Err(ApiError::new(ErrorCode::Overloaded, "the node found a damaged block during the read; retry"));
        }
        let next = next.and_then(|entry| entry.located.receipt.find_entry(id));
        let (balance, entry_count) = next.as_ref().map_or((current.balance, current.entry_count), revert_entry);
        Ok(Json(BalanceView { account: id, height, balance, entry_count }))
    };
    context.read_history(&context.statement_workers, ledger, search).await
}

/// Get the supply of asset 0
#[utoipa::path(get, path = "/v1/supply", params(ReadQuery),
    responses((status = 200, description = "The supply at the latest height, with its proof", body = StateView)))]
pub async fn get_supply(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<StateView>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let summary = ledger.get_state().get_summary();
    context.require_height(&ledger, summary.height).await?;
    let view = SupplyView::new(summary.height, summary.accounts_root, require_version_2(summary.auxiliary)?);
    Ok(Json(match caller.may_read_ledger() {
        true => StateView::Proved(view),
        false => certify_supply(&context, &caller.member, &summary, Vec::new()).await?,
    }))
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use qledger_storage::LocatedReceipt;
    use zerocopy::FromZeros;

    use super::*;

    /// Returns the lowest stored height of a backfill that descends from 80 by `step` heights for each read.
    fn build_backfill(step: u64) -> impl Fn() -> Height {
        let lowest_height = Cell::new(80_u64);
        move || lowest_height.replace(lowest_height.get().saturating_sub(step))
    }

    #[test]
    fn test_bug_301_height_search_during_backfill_is_correct_or_refused() {
        for (step, time_ms) in (0..20).flat_map(|step| (0..990).map(move |time_ms| (step, time_ms))) {
            let advance_backfill = build_backfill(step);
            let read_time = |height| {
                (height >= advance_backfill())
                    .then_some(10 * height)
                    .ok_or_else(|| build_history_error("block", height))
            };
            match search_height(0..100, time_ms, read_time, |_| None) {
                Ok(view) => assert_eq!(view.height, time_ms / 10),
                Err(error) => assert!(time_ms < 800 && error.0.error.code == ErrorCode::HistoryUnavailable),
            }
        }
    }

    #[test]
    fn test_bug_3371_height_search_needs_only_the_blocks_around_its_time() {
        let errors: [fn(Height) -> ApiError; 2] =
            [|height| StorageError::BlockUnavailable { height }.into(), |height| build_history_error("block", height)];
        for (build_error, gap) in
            errors.into_iter().flat_map(|error| (1..96).map(move |start| (error, start..start + 3)))
        {
            let read_time = |height| if gap.contains(&height) { Err(build_error(height)) } else { Ok(10 * height) };
            for height in 0..99 {
                let view =
                    search_height(0..100, 10 * height, read_time, |height| gap.contains(&height).then_some(gap.end));
                let expected = (!gap.contains(&height) && !gap.contains(&(height + 1))).then_some(height);
                assert_eq!(view.ok().map(|view| view.height), expected, "gap {gap:?}");
            }
        }
    }

    #[test]
    fn test_bug_3123_search_continues_in_the_archive_if_its_height_is_pruned() {
        for pruning_step in 0..4 {
            let step = Cell::new(0);
            let has_history = |has_archive: &bool| step.replace(step.get() + 1) < pruning_step || *has_archive;
            let require_history = |has_archive: &bool| {
                has_history(has_archive).then_some(()).ok_or_else(|| build_history_error("block", 1))
            };
            let result = search_local_first(&false, &true, require_history, |has_archive| Ok(has_history(has_archive)));
            assert_eq!(result.ok(), Some(true), "pruning at step {pruning_step}");
        }
    }

    #[test]
    fn test_bug_301_entry_search_ignores_entries_that_backfill_inserts() {
        for delay in 0..12 {
            let read_count = Cell::new(0);
            let read_entry = |number: u64| {
                let entry_count = number.max(if read_count.replace(read_count.get() + 1) < delay { 80 } else { 1 });
                let located = LocatedReceipt { height: entry_count, index: 0, receipt: FromZeros::new_zeroed() };
                Ok(Some(StatementEntry { entry_count, located }))
            };
            let next = search_next_entry(100, 79, read_entry).ok().flatten();
            assert_eq!(next.map(|entry| entry.entry_count), Some(80), "delay {delay}");
        }
    }
}
