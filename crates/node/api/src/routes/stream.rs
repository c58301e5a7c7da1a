//! Finalized receipts as server-sent events.
//!
//! A subscriber is only a cursor. It reads the next page from the ledger when its connection can take more, so a slow
//! reader has no queue, loses nothing and delays nobody.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use qledger_schema::{ErrorCode, ReceiptView, StreamCursor, StreamFilter, StreamProgress, is_streamed};
use qledger_storage::Ledger;
use qledger_types::{AccountId, Height, Receipt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use utoipa::IntoParams;

use super::build_history_error;
use crate::access::{Owner, is_party};
use crate::budget::{MEMBER_NAME, Reservation};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Query, read_body};
use crate::member::Caller;

const MAX_STREAM_ACCOUNTS: usize = 1024;
const MAX_FILTER_BYTES: usize = 32 * MAX_STREAM_ACCOUNTS;
/// Without this header nginx buffers the events.
pub(super) const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// About 120 KB, which with the write buffer is all that a stalled reader holds.
const MAX_PAGE_EVENTS: usize = 256;
/// Receipts read from the ledger in one step, where no index applies.
const FILTERED_SCAN_LENGTH: u32 = 8192;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct StreamQuery {
    /// Start only once the node has this finalized height. By default, the latest of any node.
    min_height: Option<Height>,
    /// Up to 1,024 account ids, separated by commas. By default, every account that the token may read.
    accounts: Option<String>,
    /// The `id` of the last event received, or `HEIGHT-0`. By default, the next block. `Last-Event-ID` overrides it.
    cursor: Option<String>,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct StartQuery {
    /// Start only once the node has this finalized height. By default, the latest of any node.
    min_height: Option<Height>,
    /// The `id` of the last event received, or `HEIGHT-0`. By default, the next block. `Last-Event-ID` overrides it.
    cursor: Option<String>,
}

struct Subscriber {
    context: Arc<Context>,
    member_name: Arc<str>,
    /// Sorted. Empty for every account.
    accounts: Arc<[AccountId]>,
    cursor: StreamCursor,
    /// Present for a member's token.
    owner: Option<Owner>,
    revocation: CancellationToken,
    _reservation: Reservation,
}

/// Receipts of one block, and the index at which the next page starts, unless the block is complete.
type Page = (Vec<(u32, Receipt)>, Option<u32>);

/// Stream finalized receipts
///
/// A `receipt` event holds a `ReceiptView`. A `block` event holds a `StreamProgress`, and follows each block's
/// receipts. An `error` event holds an `ErrorResponse`, and ends the stream.
#[utoipa::path(get, path = "/v1/stream", params(StreamQuery),
    responses((status = 200, description = "Server-sent events", body = String, content_type = "text/event-stream")))]
pub async fn get_stream(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<StreamQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let accounts = query.accounts.as_deref().map(parse_accounts).transpose()?.unwrap_or_default();
    open_stream(context, caller, StartQuery { min_height: query.min_height, cursor: query.cursor }, &headers, accounts)
        .await
}

/// Stream the finalized receipts of many accounts
///
/// Like `GET /v1/stream`, with the accounts in the body, because proxies limit the length of a URL.
#[utoipa::path(post, path = "/v1/stream", params(StartQuery), request_body = StreamFilter,
    responses((status = 200, description = "Server-sent events", body = String, content_type = "text/event-stream")))]
pub async fn post_stream(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<StartQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let StreamFilter { accounts } =
        serde_json::from_slice(&read_body(&context, &caller.member, body, MAX_FILTER_BYTES).await?)
            .map_err(|error| ApiError::from_request(format!("the body is not a stream filter: {error}")))?;
    open_stream(context, caller, query, &headers, sort_accounts(accounts)?).await
}

async fn open_stream(
    context: Arc<Context>,
    caller: Caller,
    query: StartQuery,
    headers: &HeaderMap,
    accounts: Arc<[AccountId]>,
) -> ApiResult<Response> {
    let last_event_id = headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).into());
    let cursor = last_event_id.or(query.cursor).map(|text: String| text.parse::<StreamCursor>());
    let cursor = cursor.transpose().map_err(ApiError::from_request)?;
    let _reservation = caller.member.resources.streams.reserve_units(1)?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let cursor = cursor.unwrap_or(StreamCursor { height: ledger.get_height() + 1, index: 0 });
    let cursor = cursor.max(StreamCursor::FIRST);
    let (owner, member_name) = (caller.require_accounts(&ledger, &accounts)?, Arc::clone(&caller.member.name));
    let mut subscriber =
        Subscriber { context, member_name, accounts, cursor, owner, revocation: caller.revocation, _reservation };

    // The id tells a reconnecting browser where this stream began. The first page is read before the response starts,
    // so that missing history is an HTTP error.
    let mut first_chunk = format!("id: {cursor}\n\n").into_bytes();
    if cursor.height <= ledger.get_height() {
        first_chunk.extend(subscriber.read_page(ledger).await?);
    }
    let later_chunks = futures_util::stream::unfold(Some(subscriber), |subscriber| async move {
        let mut subscriber = subscriber.filter(|subscriber| !subscriber.context.shutdown.is_cancelled())?;
        let revocation = subscriber.revocation.clone();
        // The body runs outside the handler's scope.
        let read = MEMBER_NAME.scope(Arc::clone(&subscriber.member_name), subscriber.read_chunk());
        let result = revocation.run_until_cancelled_owned(read).await;
        Some(match result.unwrap_or_else(|| Err(ApiError::new(ErrorCode::Unauthorized, "the token was revoked"))) {
            Ok(chunk) => (chunk, Some(subscriber)),
            Err(error) => {
                let mut chunk = Vec::new();
                append_event(&mut chunk, "error", subscriber.cursor, &error.0);
                (chunk, None)
            }
        })
    });
    let chunks = futures_util::stream::iter([first_chunk]).chain(later_chunks).map(Ok::<_, Infallible>);
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store"), (PROXY_BUFFERING, "no")];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

fn parse_accounts(text: &str) -> ApiResult<Arc<[AccountId]>> {
    let parse_id = |id: &str| {
        id.trim().parse().map_err(|_| ApiError::from_request(format!("accounts holds `{id:.40}`, expected an id")))
    };
    sort_accounts(text.split(',').map(parse_id).collect::<Result<_, _>>()?)
}

fn sort_accounts(mut accounts: Vec<AccountId>) -> ApiResult<Arc<[AccountId]>> {
    accounts.sort_unstable();
    accounts.dedup();
    if !(1..=MAX_STREAM_ACCOUNTS).contains(&accounts.len()) {
        let count = accounts.len();
        return Err(ApiError::from_request(format!("accounts has {count} ids, expected 1 to {MAX_STREAM_ACCOUNTS}")));
    }
    Ok(accounts.into())
}

impl Subscriber {
    /// Returns the next events, or a comment if there were none for [`KEEPALIVE_INTERVAL`].
    async fn read_chunk(&mut self) -> ApiResult<Vec<u8>> {
        let deadline = Instant::now() + KEEPALIVE_INTERVAL;
        while Instant::now() < deadline {
            let ledger = self.context.get_ready_ledger(0).await?;
            if !self.context.wait_while_following(&ledger, self.cursor.height, deadline).await? {
                break;
            }
            let chunk = self.read_page(ledger).await?;
            if !chunk.is_empty() {
                return Ok(chunk);
            }
        }
        Ok(b":\n\n".into())
    }

    /// Encodes one page of the cursor's block, which must be published, and advances the cursor past it.
    async fn read_page(&mut self, ledger: Arc<Ledger>) -> ApiResult<Vec<u8>> {
        let (workers, accounts, cursor) = (&self.context.stream_workers, Arc::clone(&self.accounts), self.cursor);
        let account_index = match accounts.is_empty() {
            true => None,
            false => self.context.account_indexes.get_index(&ledger, workers, cursor.height).await?,
        };
        let owner = self.owner.clone();
        let encode_next_page = move |ledger: &Ledger| {
            let mut page = match &account_index {
                Some(index) => cut_page(index.select_receipts(&accounts, cursor.index, MAX_PAGE_EVENTS + 1), None),
                None => scan_page(ledger, owner.as_ref(), &accounts, cursor)?,
            };
            if let Some(owner) = &owner {
                let readable = owner.check_parties(ledger, page.0.iter().map(|(_, receipt)| receipt))?;
                page.0
                    .iter_mut()
                    .zip(readable)
                    .for_each(|((_, receipt), sides)| *receipt = receipt.conceal_sides(sides));
            }
            Ok(encode_page(cursor.height, page))
        };
        let (chunk, next_cursor) = self.context.read_history(workers, ledger, encode_next_page).await?;
        self.cursor = next_cursor;
        Ok(chunk)
    }
}

fn cut_page(mut receipts: Vec<(u32, Receipt)>, next_index: Option<u32>) -> Page {
    let next_index = receipts.get(MAX_PAGE_EVENTS).map(|(index, _)| *index).or(next_index);
    receipts.truncate(MAX_PAGE_EVENTS);
    (receipts, next_index)
}

fn scan_page(ledger: &Ledger, owner: Option<&Owner>, accounts: &[AccountId], cursor: StreamCursor) -> ApiResult<Page> {
    let scan_length =
        if accounts.is_empty() && owner.is_none() { MAX_PAGE_EVENTS as u32 } else { FILTERED_SCAN_LENGTH };
    let indexes = cursor.index..cursor.index.saturating_add(scan_length);
    let receipts = ledger.read_receipts(cursor.height, indexes.clone())?;
    let receipts = receipts.ok_or_else(|| build_history_error("receipts", cursor.height))?;
    let next_index = (receipts.len() == scan_length as usize).then_some(indexes.end);
    let mut page = Vec::from_iter(indexes.zip(receipts).filter(|(_, receipt)| is_streamed(accounts, receipt)));
    if let Some(owner) = owner {
        let mut owned = owner.check_parties(ledger, page.iter().map(|(_, receipt)| receipt))?.into_iter();
        page.retain(|(_, receipt)| owned.next().is_some_and(|sides| is_party(receipt, sides)));
    }
    Ok(cut_page(page, next_index))
}

fn encode_page(height: Height, (receipts, next_index): Page) -> (Vec<u8>, StreamCursor) {
    let mut chunk = Vec::new();
    for (index, receipt) in receipts {
        let view = ReceiptView::new(height, index, &receipt);
        append_event(&mut chunk, "receipt", StreamCursor { height, index: index + 1 }, &view);
    }
    if let Some(index) = next_index {
        return (chunk, StreamCursor { height, index });
    }
    let next_cursor = StreamCursor { height: height + 1, index: 0 };
    append_event(&mut chunk, "block", next_cursor, &StreamProgress { height });
    (chunk, next_cursor)
}

fn append_event(chunk: &mut Vec<u8>, name: &str, next_cursor: StreamCursor, data: &impl Serialize) {
    write!(chunk, "event: {name}\nid: {next_cursor}\ndata: ").expect("writing to memory cannot fail");
    serde_json::to_writer(&mut *chunk, data).expect("events have only string keys");
    chunk.extend_from_slice(b"\n\n");
}
