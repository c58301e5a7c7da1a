//! Streams of finalized receipts: one node's server-sent events, and a verified stream.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::future::join_all;
use qledger_schema::{ErrorResponse, ReceiptView, StreamCursor, StreamProgress, is_streamed};
use qledger_types::{AccountId, Height, Receipt};
use reqwest::{Method, Response};

use crate::own_blocks::EntryCounts;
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

/// Proved events in chain order, with none repeated.
pub struct VerifiedStream {
    client: Client,
    /// Sorted.
    accounts: Vec<AccountId>,
    cursor: StreamCursor,
    /// The remaining events of the downloaded blocks.
    events: VecDeque<StreamEvent>,
    source: BlockSource,
}

/// The caller selects it. If a node's refusal did, that node could omit rejections from any stream (K32).
enum BlockSource {
    WholeBlocks,
    /// With the counts before the next block, once they are read.
    OwnReceipts(Option<EntryCounts>),
}

impl Client {
    /// Streams the receipts of `accounts` (all, if it is empty) from `cursor` on, and omits none.
    ///
    /// Only a block's whole receipt list proves that, because a rejection changes no state. So it downloads 104 bytes
    /// for each transaction of the network, which is forbidden to a member's token: see [`Self::open_own_stream`].
    pub fn open_stream(&self, accounts: &[AccountId], cursor: StreamCursor) -> VerifiedStream {
        let mut accounts = accounts.to_vec();
        accounts.sort_unstable();
        let source = BlockSource::WholeBlocks;
        VerifiedStream { client: self.clone(), accounts, cursor, events: VecDeque::new(), source }
    }

    /// Like [`Self::open_stream`], for a member's token. It needs at least one account, and reads each for every block.
    /// It omits no statement entry, but a node can omit another receipt, such as a rejection.
    pub fn open_own_stream(&self, accounts: &[AccountId], cursor: StreamCursor) -> VerifiedStream {
        VerifiedStream { source: BlockSource::OwnReceipts(None), ..self.open_stream(accounts, cursor) }
    }
}

impl VerifiedStream {
    /// Where a later stream resumes.
    pub fn get_cursor(&self) -> StreamCursor {
        self.cursor
    }

    /// Times out during a halt. Neither an error nor cancellation loses an event: call it again.
    pub async fn read_event(&mut self) -> Result<StreamEvent, ClientError> {
        loop {
            if let Some(event) = self.events.pop_front() {
                self.cursor = event.get_next_cursor();
                return Ok(event);
            }
            let height = self.cursor.max(StreamCursor::FIRST).height;
            match &self.source {
                BlockSource::WholeBlocks => self.queue_whole_blocks(height).await?,
                BlockSource::OwnReceipts(_) if self.accounts.is_empty() => {
                    return Err(ClientError::Config("accounts is empty, expected at least one account".into()));
                }
                BlockSource::OwnReceipts(None) => {
                    let start = Box::pin(self.client.read_entry_counts(&self.accounts, height - 1)).await?;
                    self.source = BlockSource::OwnReceipts(Some(start));
                }
                BlockSource::OwnReceipts(Some(start)) => {
                    let (blocks, end) = Box::pin(self.client.read_own_blocks(start, Height::MAX)).await?;
                    self.source = BlockSource::OwnReceipts(Some(end));
                    for (height, receipts) in blocks {
                        self.queue_block(height, receipts.iter().map(|(index, receipt)| (*index, receipt)));
                    }
                }
            }
        }
    }

    async fn queue_whole_blocks(&mut self, height: Height) -> Result<(), ClientError> {
        let heights = (height..=Height::MAX).take(Box::pin(self.client.prepare_blocks(height..=Height::MAX)).await?);
        let downloads = Vec::from_iter(heights.map(|height| self.client.share_block_receipts(height)));
        for (height, receipts) in (height..).zip(join_all(downloads).await) {
            // The earlier blocks are delivered first. The failed one is then requested again.
            match receipts {
                Err(_) if !self.events.is_empty() => break,
                result => self.queue_block(height, (0..).zip(result?.iter())),
            }
        }
        Ok(())
    }

    fn queue_block<'a>(&mut self, height: Height, receipts: impl Iterator<Item = (u32, &'a Receipt)>) {
        for (index, receipt) in receipts {
            if (StreamCursor { height, index }) >= self.cursor && is_streamed(&self.accounts, receipt) {
                self.events.push_back(StreamEvent::Receipt(ReceiptView::new(height, index, receipt)));
            }
        }
        self.events.push_back(StreamEvent::Block(StreamProgress { height }));
    }
}
