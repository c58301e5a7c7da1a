//! The stream of finalized receipts, read from server-sent events.

use std::time::Duration;

use qledger_schema::{ErrorResponse, ReceiptView, StreamCursor, StreamProgress, is_streamed};
use qledger_types::AccountId;
use reqwest::{Method, Response};
use tokio::sync::Mutex;

use crate::fetch::ReceiptClaim;
use crate::{Client, ClientError, RawClient};

const MAX_EVENT_BYTES: usize = 64 << 10;
/// A node sends a comment every 5 seconds while it has no event.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StreamEvent {
    Receipt(ReceiptView),
    /// Every matching receipt up to and including this block has been sent.
    Block(StreamProgress),
}

impl StreamEvent {
    /// Where to resume after this event.
    pub fn get_next_cursor(&self) -> StreamCursor {
        match self {
            Self::Receipt(receipt) => StreamCursor { height: receipt.height, index: receipt.index.saturating_add(1) },
            Self::Block(progress) => StreamCursor { height: progress.height.saturating_add(1), index: 0 },
        }
    }
}

/// One connection's events, unverified.
pub struct RawStream {
    node: RawClient,
    response: Response,
    buffer: Vec<u8>,
    offset: usize,
}

impl RawClient {
    /// Streams the receipts of `accounts` (all, if it is empty) from `cursor` on.
    pub async fn open_stream(&self, accounts: &[AccountId], cursor: StreamCursor) -> Result<RawStream, ClientError> {
        let mut path = format!("/v1/stream?cursor={cursor}");
        if !accounts.is_empty() {
            path += &format!("&accounts={}", accounts.iter().map(u32::to_string).collect::<Vec<_>>().join(","));
        }
        let response = self.limit_idle_time(self.send_request(self.build_request(Method::GET, &path))).await??;
        Ok(RawStream { node: self.clone(), response, buffer: Vec::new(), offset: 0 })
    }

    async fn limit_idle_time<T>(&self, future: impl Future<Output = T>) -> Result<T, ClientError> {
        let result = tokio::time::timeout(IDLE_TIMEOUT, future).await;
        result.map_err(|_| self.build_transport_error(format!("the stream was idle for {IDLE_TIMEOUT:?}")))
    }

    fn build_transport_error(&self, reason: String) -> ClientError {
        ClientError::Transport { url: self.get_url().into(), reason }
    }
}

impl RawStream {
    /// The end of the connection is an error. Cancelling the call loses no event.
    pub async fn read_event(&mut self) -> Result<StreamEvent, ClientError> {
        loop {
            let unread = &self.buffer[self.offset..];
            if let Some(length) = unread.windows(2).position(|pair| pair == b"\n\n") {
                self.offset += length + 2;
                match self.parse_event(&String::from_utf8_lossy(&unread[..length]))? {
                    Some(event) => return Ok(event),
                    None => continue,
                }
            }
            if unread.len() > MAX_EVENT_BYTES {
                return Err(self.node.reject_response(format!("an event exceeds {MAX_EVENT_BYTES} bytes")));
            }
            self.buffer.drain(..std::mem::take(&mut self.offset));
            let chunk = self.node.limit_idle_time(self.response.chunk()).await?;
            let chunk = chunk.map_err(|error| self.node.convert_error(error))?;
            self.buffer.extend(chunk.ok_or_else(|| self.node.build_transport_error("the stream ended".into()))?);
        }
    }

    fn parse_event(&self, text: &str) -> Result<Option<StreamEvent>, ClientError> {
        let find_field = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix));
        let data = find_field("data: ").unwrap_or_default();
        let reject_response = |error: serde_json::Error| self.node.reject_response(error);
        Ok(match find_field("event: ") {
            Some("receipt") => Some(StreamEvent::Receipt(serde_json::from_str(data).map_err(reject_response)?)),
            Some("block") => Some(StreamEvent::Block(serde_json::from_str(data).map_err(reject_response)?)),
            Some("error") => {
                let detail = serde_json::from_str::<ErrorResponse>(data).map_err(reject_response)?.error;
                return Err(self.node.build_api_error(detail));
            }
            _ => None,
        })
    }
}

/// Proved events in chain order, resumed at another node after any failure. A node cannot invent or repeat a
/// receipt. It can omit one. If that one settled, the account's entry counts then have a gap.
pub struct VerifiedStream {
    client: Client,
    /// Sorted.
    accounts: Vec<AccountId>,
    cursor: StreamCursor,
    connection: Mutex<Option<RawStream>>,
}

impl Client {
    /// Streams the receipts of `accounts` (all, if it is empty) from `cursor` on. Each receipt costs one proof.
    pub fn open_stream(&self, accounts: &[AccountId], cursor: StreamCursor) -> VerifiedStream {
        let mut accounts = accounts.to_vec();
        accounts.sort_unstable();
        VerifiedStream { client: self.clone(), accounts, cursor, connection: Mutex::default() }
    }
}

impl VerifiedStream {
    /// Where a later stream resumes.
    pub fn get_cursor(&self) -> StreamCursor {
        self.cursor
    }

    /// Times out during a halt. Neither an error nor cancellation loses an event: call it again.
    pub async fn read_event(&mut self) -> Result<StreamEvent, ClientError> {
        let event = self.client.node_set.run_with_failover(|node| self.read_from_node(node)).await?;
        self.cursor = event.get_next_cursor();
        Ok(event)
    }

    async fn read_from_node(&self, node: RawClient) -> Result<StreamEvent, ClientError> {
        let mut connection = self.connection.lock().await;
        // The connection is put back only after a verified event, so any failure reconnects from the cursor.
        let mut stream = match connection.take().filter(|stream| stream.node.get_url() == node.get_url()) {
            Some(stream) => stream,
            None => node.open_stream(&self.accounts, self.cursor).await?,
        };
        // Comments alone must not keep the client at a node that has stopped following the chain.
        let timeout = self.client.node_set.options.connection.request_timeout;
        let event = tokio::time::timeout(timeout, stream.read_event()).await;
        let event =
            event.map_err(|_| node.build_transport_error(format!("the stream had no event for {timeout:?}")))??;
        let cursor = self.cursor.max(StreamCursor::FIRST);
        let is_valid = match &event {
            StreamEvent::Block(progress) => {
                self.client.fetch_header(&node, progress.height).await?.height == cursor.height
            }
            StreamEvent::Receipt(view) => {
                let ReceiptView { id, height, index, .. } = *view;
                let receipts = self.client.fetch_claimed_receipts(&node, &[ReceiptClaim { id, height, index }]).await?;
                height == cursor.height
                    && index >= cursor.index
                    && ReceiptView::new(height, index, &receipts[0]) == *view
                    && is_streamed(&self.accounts, &receipts[0])
            }
        };
        if !is_valid {
            return Err(node.reject_response(format!("the event after cursor {cursor} is wrong or out of order")));
        }
        *connection = Some(stream);
        Ok(event)
    }
}
