//! A member's balances, holds, statement and stream, each as one response.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use qledger_schema::{
    ErrorCode, ExportFormat, ExportRow, MemberBalance, MemberCursor, MemberEntry, MemberSnapshot, OpenHold,
    PAGE_SEGMENTS, SEGMENT_RECORDS, SnapshotBuilder, StateTable,
};
use qledger_storage::{Ledger, MemberOutputs};
use qledger_types::{Height, MemberId};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::blocks::read_block;
use super::build_history_error;
use super::cutoff::{read_page, require_history_after};
use super::stream::PROXY_BUFFERING;
use crate::budget::MEMBER_NAME;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query};
use crate::member::Caller;

const CHUNK_ROWS: usize = 2048;
/// After this time, a step reads no further block.
const STEP_DURATION: Duration = Duration::from_millis(5);
/// Below nginx's default read timeout of 60 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportKind {
    Balances,
    Holds,
    Statement,
    Stream,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct ExportQuery {
    /// Answer locally, from this finalized height or a later one.
    min_height: Option<Height>,
    /// The last block that counts. By default, the latest. Not for `stream`.
    height: Option<Height>,
    /// Entries start after this block. Required for `statement` and `stream`, and refused otherwise.
    after_height: Option<Height>,
    /// To resume, the number of rows already received. It needs `height`, except for `stream`.
    skip: usize,
    #[param(inline)]
    format: ExportFormat,
}

impl ExportQuery {
    fn check_parameters(&self, kind: ExportKind) -> ApiResult<()> {
        let message = if self.after_height.is_some() != matches!(kind, ExportKind::Statement | ExportKind::Stream) {
            "after_height is required for statement and stream, and not allowed for balances and holds"
        } else if kind == ExportKind::Stream && self.height.is_some() {
            "height is not allowed for stream"
        } else if kind != ExportKind::Stream && self.skip > 0 && self.height.is_none() {
            "skip requires height, because the rows depend on it"
        } else if self.height.is_some() && self.after_height > self.height {
            "after_height exceeds height"
        } else {
            return Ok(());
        };
        Err(ApiError::from_request(message))
    }
}

/// Export a member's balances, holds, statement or stream
///
/// Empty lines are keepalives. The last line is `{"end": HEIGHT}`, or in CSV `end,HEIGHT`. Without it, resume with `skip`.
#[utoipa::path(get, path = "/v1/members/{member}/{export}",
    params(("member" = u16, Path), ("export" = inline(ExportKind), Path), ExportQuery),
    responses((status = 200, description = "One row per line",
        content((String = "application/x-ndjson"), (String = "text/csv")))))]
pub async fn get_export(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path((member, kind)): Path<(MemberId, ExportKind)>,
    Query(query): Query<ExportQuery>,
) -> ApiResult<Response> {
    let ExportQuery { min_height, height, after_height, skip, format } = query;
    let ledger = context.get_ledger_for_read(min_height.max(height)).await?;
    context.require_height(&ledger, after_height.unwrap_or(0)).await?;
    if let Some(owner) = caller.get_owner(&ledger).filter(|owner| owner.member != Some(member)) {
        return Err(owner.build_error(format_args!("the export of member {member}")));
    }
    let member_count = ledger.get_head().tip.registry.membership.rules.as_ref().map_or(0, |rules| rules.members.len());
    if !(1..=member_count).contains(&member.into()) {
        let message = format!("member {member} does not exist: the chain has {member_count} members");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    query.check_parameters(kind)?;
    let height = height.unwrap_or_else(|| ledger.get_height());
    let after_height = after_height.unwrap_or(height);
    require_history_after(&ledger, after_height)?;
    let reservation = caller.member.resources.exports.reserve_units(1)?;
    let (sender, receiver) = mpsc::channel(1);
    let shutdown = context.shutdown.clone();
    let mut export = Export { context, member, format, skip_count: skip, sender: sender.clone() };
    tokio::spawn(async move {
        let (_reservation, member_name) = (reservation, Arc::clone(&caller.member.name));
        let reason = tokio::select! {
            result = MEMBER_NAME.scope(member_name, export.send_export(kind, after_height, height)) => match result {
                Ok(()) => return,
                Err(error) => error.0.error.message,
            },
            () = sender.closed() => return,
            () = shutdown.cancelled() => "the node is stopping".into(),
            () = caller.revocation.cancelled() => "the token was revoked".into(),
        };
        tracing::info!(member, reason, "an export ended early");
        _ = sender.send(Err(reason)).await;
    });
    let chunks = futures_util::stream::unfold(receiver, |mut receiver| async move {
        let chunk = timeout(KEEPALIVE_INTERVAL, receiver.recv()).await.unwrap_or_else(|_| Some(Ok(b"\n".into())))?;
        Some((chunk, receiver))
    });
    let content_type = if format == ExportFormat::Csv { "text/csv" } else { "application/x-ndjson" };
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store"), (PROXY_BUFFERING, "no")];
    Ok((headers, [("qledger-height", height)], Body::from_stream(chunks)).into_response())
}

struct Export {
    context: Arc<Context>,
    member: MemberId,
    format: ExportFormat,
    /// Rows that are still to be skipped.
    skip_count: usize,
    sender: mpsc::Sender<Result<Vec<u8>, String>>,
}

/// Reads `heights`, or as many as fit one step. Returns the first unread height, and the converted blocks.
fn read_member_blocks<T>(
    ledger: &Ledger,
    member: MemberId,
    heights: RangeInclusive<Height>,
    convert_block: impl Fn(Height, MemberOutputs) -> ApiResult<Vec<T>>,
) -> ApiResult<(Height, Vec<T>)> {
    let (deadline, mut height, mut items) = (Instant::now() + STEP_DURATION, *heights.start(), Vec::new());
    loop {
        let outputs = ledger.read_member_outputs(height, member)?;
        let outputs = outputs.ok_or_else(|| build_history_error("receipts", height))?;
        if !outputs.receipts.is_empty() {
            items.extend(convert_block(height, outputs)?);
        }
        if height >= ledger.get_height().min(*heights.end()) || Instant::now() >= deadline {
            return Ok((height + 1, items));
        }
        height += 1;
    }
}

impl Export {
    async fn send_export(&mut self, kind: ExportKind, after_height: Height, height: Height) -> ApiResult<()> {
        let format = self.format;
        let (header, trailer) = match kind {
            ExportKind::Balances => {
                (format.encode_header::<MemberBalance>(), format.encode_trailer::<MemberBalance>(height))
            }
            ExportKind::Holds => (format.encode_header::<OpenHold>(), format.encode_trailer::<OpenHold>(height)),
            _ => (format.encode_header::<MemberEntry>(), format.encode_trailer::<MemberEntry>(height)),
        };
        self.send_chunk(header).await;
        match kind {
            ExportKind::Balances => self.send_rows(self.read_snapshot(height).await?.balances).await?,
            ExportKind::Holds => self.send_rows(self.read_snapshot(height).await?.holds).await?,
            ExportKind::Statement => self.send_entries(after_height, height).await?,
            ExportKind::Stream => self.send_entries(after_height, Height::MAX).await?,
        }
        self.send_chunk(trailer).await;
        Ok(())
    }

    async fn send_chunk(&self, chunk: Vec<u8>) {
        // A closed channel cancels the whole export.
        _ = self.sender.send(Ok(chunk)).await;
    }

    /// No ledger is held between steps, because state sync replaces it.
    async fn wait_for_ledger(&self, min_height: Height) -> ApiResult<Arc<Ledger>> {
        loop {
            let ledger = self.context.get_ready_ledger(0).await?;
            let start_time = tokio::time::Instant::now();
            if self.context.wait_while_following(&ledger, min_height, start_time + KEEPALIVE_INTERVAL).await? {
                return Ok(ledger);
            }
            drop(ledger);
            tokio::time::sleep_until(start_time + Duration::from_secs(1)).await;
        }
    }

    /// Steps are short, so that all exports share one thread fairly.
    async fn run_step<T: Send + 'static>(&self, step: impl FnOnce() -> ApiResult<T> + Send + 'static) -> ApiResult<T> {
        self.context.export_worker.run_blocking(step).await
    }

    async fn read_snapshot(&self, height: Height) -> ApiResult<MemberSnapshot> {
        let (context, member, mut last_height) = (&self.context, self.member, height);
        let mut builder = SnapshotBuilder::new(member, height);
        for table in [StateTable::Accounts, StateTable::Holds] {
            let (mut page, mut record_count) = (0, 1);
            while page * PAGE_SEGMENTS * SEGMENT_RECORDS < record_count {
                let ledger = self.wait_for_ledger(last_height).await?;
                let add_page = move || {
                    let segments = read_page(&ledger, table, page, Some(member))?;
                    segments.iter().for_each(|segment| builder.add_segment(table, segment));
                    let last = &segments[segments.len() - 1];
                    Ok((builder, last.height, last.record_count))
                };
                (builder, last_height, record_count) = self.run_step(add_page).await?;
                page += 1;
            }
        }
        let mut next_height = height + 1;
        while next_height <= last_height {
            let read_receipts = move |ledger: &Ledger| {
                read_member_blocks(ledger, member, next_height..=last_height, |_, outputs| Ok(outputs.receipts))
            };
            let ledger = self.wait_for_ledger(next_height).await?;
            let receipts;
            (next_height, receipts) = context.read_history(&context.export_worker, ledger, read_receipts).await?;
            let revert_receipts = move || {
                builder.revert_block(receipts.iter().map(|(_, receipt)| receipt));
                Ok(builder)
            };
            builder = self.run_step(revert_receipts).await?;
        }
        self.run_step(|| Ok(builder.build_snapshot())).await
    }

    async fn send_entries(&mut self, after_height: Height, last_height: Height) -> ApiResult<()> {
        let (context, member, mut next_height) = (Arc::clone(&self.context), self.member, after_height + 1);
        while next_height <= last_height {
            let read_entries = move |ledger: &Ledger| {
                read_member_blocks(ledger, member, next_height..=last_height, |height, outputs| {
                    let time_ms = read_block(ledger, height)?.time_ms;
                    Ok(MemberCursor::list_block_entries(member, height, time_ms, &outputs.accounts, &outputs.receipts))
                })
            };
            let ledger = self.wait_for_ledger(next_height).await?;
            let entries;
            (next_height, entries) = context.read_history(&context.export_worker, ledger, read_entries).await?;
            self.send_rows(entries).await?;
        }
        Ok(())
    }

    async fn send_rows<T: ExportRow + Clone + Send + Sync + 'static>(&mut self, rows: Vec<T>) -> ApiResult<()> {
        let (format, skipped_count) = (self.format, self.skip_count.min(rows.len()));
        self.skip_count -= skipped_count;
        for chunk in rows[skipped_count..].chunks(CHUNK_ROWS) {
            let chunk = chunk.to_vec();
            self.send_chunk(self.run_step(move || Ok(format.encode_rows(&chunk))).await?).await;
        }
        Ok(())
    }
}
