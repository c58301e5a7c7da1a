//! Verified reads at a past height: balances, holds, the supply and a member's entries.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use qledger_schema::{
    AccountView, Amount, AssetList, BalanceView, Direction, ErrorCode, HeightView, MemberCursor, MemberEntry,
    MemberSnapshot, PAGE_SEGMENTS, SEGMENT_RECORDS, STATE_PAGE_PREFIX, SnapshotBuilder, StateSegment, StateTable,
    StateView, revert_entry,
};
use qledger_types::merkle::GROUP_SIZE;
use qledger_types::{AccountId, AssetId, Height, Hold, MemberId, Receipt, SupplyRecord};
use zerocopy::FromBytes;

use crate::{Client, ClientError, RawClient, RequestKind, VerifiedHeader};

/// Pages or blocks that are downloaded and hashed at the same time.
const CONCURRENT_DOWNLOADS: usize = 4;
const CONCURRENT_HEADERS: usize = 32;

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("hashing does not panic")
}

impl Client {
    /// The last block whose time is at most `time_ms`. Waits, up to the timeout, for a later block, which proves that.
    pub async fn find_height(&self, time_ms: u64) -> Result<Height, ClientError> {
        self.run_call(RequestKind::NextBlock, |node| self.fetch_height(node, time_ms)).await
    }

    async fn fetch_height(&self, node: RawClient, time_ms: u64) -> Result<Height, ClientError> {
        let HeightView { height, .. } = node.get_json(&format!("/v1/height?time_ms={time_ms}")).await?;
        let next = self.fetch_header(&node, height.saturating_add(1)).await?;
        if !(self.fetch_header(&node, height).await?.time_ms..next.time_ms).contains(&time_ms) {
            return Err(node.reject_response(format!("block {height} is not the last one at time_ms {time_ms}")));
        }
        Ok(height)
    }

    /// Like [`Self::run_call`], but returns `None` once every available node has answered that it lacks the history, or
    /// any node after `fallback_delay`. An error would also need that answer from a node that is down or stalls (K12).
    async fn run_unless_pruned<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        kind: RequestKind,
        fallback_delay: Duration,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<Option<T>, ClientError> {
        let refusing_urls = &Mutex::new(HashSet::new());
        let fallback_time = tokio::time::Instant::now() + fallback_delay;
        let attempt = |node: RawClient| {
            let (url, request) = (node.get_url().to_owned(), attempt(node));
            async move {
                match request.await {
                    Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => {
                        let (nodes, mut refusing_urls) = (&self.node_set, refusing_urls.lock());
                        refusing_urls.insert(url);
                        let may_have_history = |index| {
                            nodes.is_available(index) && !refusing_urls.contains(nodes.get_node(index).get_url())
                        };
                        let is_waiting = tokio::time::Instant::now() < fallback_time;
                        if is_waiting && nodes.list_indexes(0).any(may_have_history) { Err(error) } else { Ok(None) }
                    }
                    result => result.map(Some),
                }
            }
        };
        self.run_call(kind, attempt).await
    }

    /// The balance and entry count after the block at `height`. Both are 0 before the account's opening.
    pub async fn get_balance_at(&self, id: AccountId, height: Height) -> Result<BalanceView, ClientError> {
        self.wait_for_height(height).await?;
        let current = &self.with_stale_reads().get_account(id).await?;
        let attempt = |node| async move { self.fetch_past_balance(&node, current, height).await };
        let fallback_delay = self.get_step_timeout() / 2;
        let (balance, entry_count) =
            match self.run_unless_pruned(RequestKind::Download, fallback_delay, attempt).await? {
                Some(proved) => proved,
                None => self.scan_past_balance(current, height).await?,
            };
        Ok(BalanceView { account: id, height, balance, entry_count })
    }

    /// Reads the later blocks up to the account's next entry, because its last earlier one is pruned (K30).
    async fn scan_past_balance(&self, current: &AccountView, height: Height) -> Result<(Amount, u64), ClientError> {
        let mut blocks = self.stream_blocks(height + 1..=current.height);
        while let Some((_, receipts)) = blocks.try_next().await? {
            if let Some(entry) = receipts
                .iter()
                .filter_map(|receipt| receipt.find_entry(current.id))
                .min_by_key(|entry| entry.entry_count)
            {
                return Ok(revert_entry(&entry));
            }
        }
        Ok((current.balance, current.entry_count))
    }

    /// Proves the two consecutive entries around `height`. The node's answer only says which they are.
    async fn fetch_past_balance(
        &self,
        node: &RawClient,
        current: &AccountView,
        height: Height,
    ) -> Result<(Amount, u64), ClientError> {
        let id = current.id;
        node.with_min_height(height).check_min_height(current.height)?;
        let claim: BalanceView = node.get_json(&format!("/v1/accounts/{id}/balance?height={height}")).await?;
        let entry_count = claim.entry_count.min(current.entry_count);
        let mut balance = current.balance;
        for number in entry_count.max(1)..=current.entry_count.min(entry_count + 1) {
            let entries = node.get_statement(id, number - 1, 1).await?.entries;
            let is_earlier = number == entry_count;
            let Some(entry) = entries.first().filter(|entry| (entry.height <= height) == is_earlier) else {
                return Err(node.reject_response(format!("entry {entry_count} is not the last one at height {height}")));
            };
            self.verify_entries(node, id, number - 1, &entries[..1]).await?;
            balance = match entry.direction {
                _ if is_earlier => entry.balance,
                Direction::Debit => Amount(entry.balance.0 + entry.amount.0),
                Direction::Credit => Amount(entry.balance.0 - entry.amount.0),
            };
        }
        Ok((balance, entry_count))
    }

    /// The supply of asset 0: see [`Self::get_asset_supply`].
    pub async fn get_supply(&self, height: Height) -> Result<Amount, ClientError> {
        self.get_asset_supply(0, height).await
    }

    /// The sum of an asset's balances and holds after the block at `height`, which includes granted credit. Downloads
    /// the receipts of every later block.
    pub async fn get_asset_supply(&self, asset: AssetId, height: Height) -> Result<Amount, ClientError> {
        self.wait_for_height(height).await?;
        let (proved_height, Amount(mut supply)) = self.read_supply(asset, height).await?;
        let mut blocks = self.stream_blocks(height + 1..=proved_height);
        while let Some((_, receipts)) = blocks.try_next().await? {
            // Blocks are reverted in ascending order, so only the final value is sure to be in range.
            for receipt in receipts.iter().filter(|receipt| receipt.get_asset() == asset) {
                supply = supply.wrapping_sub(receipt.get_supply_change() as u64);
            }
        }
        Ok(Amount(supply))
    }

    /// A height from the latest on, and the asset's supply at it. It needs no receipts, so a member's token can read it.
    pub async fn get_latest_supply(&self, asset: AssetId) -> Result<(Height, Amount), ClientError> {
        self.read_supply(asset, self.get_latest_header().await?.height).await
    }

    async fn read_supply(&self, asset: AssetId, height: Height) -> Result<(Height, Amount), ClientError> {
        if asset != 0
            && self.get_recent_membership().await?.rules.iter().all(|rules| rules.assets.len() <= asset.into())
        {
            return Err(ClientError::Config(format!("asset {asset} does not exist")));
        }
        let attempt = |node: RawClient| async move { self.fetch_supply(&node.with_min_height(height), asset).await };
        let (proved_height, supply) = match self.run_call(RequestKind::Read, attempt).await? {
            Some(proved) => proved,
            None => self.scan_supply_record(asset, height).await?,
        };
        Ok((proved_height, Amount(supply)))
    }

    /// A height and the supply at it. `None` if the node shows no supply record, which has no proof.
    async fn fetch_supply(&self, node: &RawClient, asset: AssetId) -> Result<Option<(Height, u64)>, ClientError> {
        let (state, record) = if asset == 0 {
            (node.get_json::<StateView>("/v1/supply").await?, None)
        } else {
            let AssetList { state, assets } = node.get_json("/v1/assets").await?;
            (state, assets.into_iter().nth(asset.into()).and_then(|view| view.record))
        };
        let state = match state {
            StateView::Proved(state) => state,
            StateView::Certified { height, certificate, .. } => {
                node.check_min_height(height)?;
                let root = self.fetch_header(node, height).await?.result.state_root;
                let claim = self.verify_read(node, &certificate, &root).await?;
                let record = claim.find_slot(SupplyRecord::build_slot_id(asset)).and_then(|slot| slot.get_supply());
                let supply = if asset == 0 { claim.get_supply() } else { record.map(|record| record.supply) };
                return Ok(supply.map(|supply| (height, supply)));
            }
        };
        node.check_min_height(state.height)?;
        let build_error =
            || node.reject_response(format!("the supply does not match the state_root of height {}", state.height));
        if state.compute_state_root() != self.fetch_header(node, state.height).await?.result.state_root {
            return Err(build_error());
        }
        let Some(record) = record else { return Ok((asset == 0).then_some((state.height, state.supply.0))) };
        let slot = record.open_slot(SupplyRecord::build_slot_id(asset), &state.holds_root);
        Ok(Some((state.height, slot.and_then(|slot| slot.get_supply()).ok_or_else(build_error)?.supply)))
    }

    /// Reads the whole hold table. A supply record keeps its slot forever, so without one the supply at `height` is 0.
    async fn scan_supply_record(&self, asset: AssetId, height: Height) -> Result<(Height, u64), ClientError> {
        let (mut page, mut record_count) = (0, 1);
        while page * PAGE_SEGMENTS * SEGMENT_RECORDS < record_count {
            let attempt = |node: RawClient| async move {
                self.fetch_page(&node.with_min_height(height), StateTable::Holds, page, None).await
            };
            for segment in self.run_call(RequestKind::Download, attempt).await? {
                let slots = <[Hold]>::ref_from_bytes(&segment.records).unwrap_or_default();
                if let Some(record) = slots.iter().filter_map(Hold::get_supply).find(|record| record.asset == asset) {
                    return Ok((segment.height, record.supply));
                }
                record_count = segment.record_count;
            }
            page += 1;
        }
        Ok((height, 0))
    }

    /// All of a member's balances and open holds after the block at `height`. The timeout applies to each page and block.
    ///
    /// Without `account_count` it downloads every account of the ledger, which proves that none is omitted. With it, it
    /// downloads only the member's, and fails unless exactly that many are proved.
    pub async fn get_member_snapshot(
        &self,
        member: MemberId,
        height: Height,
        account_count: Option<usize>,
    ) -> Result<MemberSnapshot, ClientError> {
        self.wait_for_height(height).await?;
        let member_count = self.get_recent_membership().await?.rules.as_ref().map_or(0, |rules| rules.members.len());
        if !(1..=member_count).contains(&member.into()) {
            return Err(ClientError::Config(format!(
                "member {member} does not exist: the chain has {member_count} members"
            )));
        }
        let (mut builder, mut last_height) = (SnapshotBuilder::new(member, height), height);
        for (table, filter) in [(StateTable::Accounts, account_count.map(|_| member)), (StateTable::Holds, None)] {
            let read_page = |page| {
                self.run_call(RequestKind::Download, move |node| async move {
                    self.fetch_page(&node.with_min_height(height), table, page, filter).await
                })
            };
            // Tables never shrink, so this count covers every record that existed at `height`.
            let first_page = read_page(0).await?;
            let page_count = first_page[0].record_count.div_ceil(PAGE_SEGMENTS * SEGMENT_RECORDS);
            let later_pages = stream::iter(1..page_count).map(read_page).buffered(CONCURRENT_DOWNLOADS);
            let mut pages = stream::iter([Ok(first_page)]).chain(later_pages);
            while let Some(segments) = pages.try_next().await? {
                for segment in segments {
                    builder.add_segment(table, &segment);
                    last_height = last_height.max(segment.height);
                }
            }
        }
        let mut blocks = self.stream_blocks(height + 1..=last_height);
        while let Some((_, receipts)) = blocks.try_next().await? {
            builder.revert_block(&receipts);
        }
        let snapshot = builder.build_snapshot();
        match (snapshot.balances.len(), account_count) {
            (actual, Some(expected)) if actual != expected => Err(ClientError::Config(format!(
                "{actual} accounts of member {member} are proved at height {height}, but account_count is {expected}; \
                 read without account_count to prove the whole list"
            ))),
            _ => Ok(snapshot),
        }
    }

    /// Returns at least one segment. Without `member`, they hold every record of the page.
    async fn fetch_page(
        &self,
        node: &RawClient,
        table: StateTable,
        page: u64,
        member: Option<MemberId>,
    ) -> Result<Vec<StateSegment>, ClientError> {
        let name = if table == StateTable::Accounts { "accounts" } else { "holds" };
        let filter = member.map(|member| format!("&member={member}")).unwrap_or_default();
        let bytes = node.get_bytes(&format!("/v1/state/{name}?page={page}{filter}")).await?;
        let reject_page = || node.reject_response(format!("page {page} of the {name} is incomplete or not proved"));
        let decode_page = move || borsh::from_slice::<Vec<StateSegment>>(bytes.strip_prefix(STATE_PAGE_PREFIX)?).ok();
        let segments =
            run_blocking(decode_page).await.filter(|segments| is_whole_page(segments, page, member.is_some()));
        let (segments, mut roots) = (segments.ok_or_else(reject_page)?, Vec::new());
        for segment in &segments {
            node.check_min_height(segment.height)?;
            roots.push(self.fetch_header(node, segment.height).await?.result.state_root);
        }
        let verify_page = move || {
            segments.iter().zip(&roots).all(|(segment, root)| segment.matches_root(table, root)).then_some(segments)
        };
        run_blocking(verify_page).await.ok_or_else(reject_page)
    }

    /// The member's entries in each block after `cursor`, through `last_height`, with that block's height. They come
    /// from the block's whole receipt list, so none is omitted. Waits, up to the timeout, for each new block.
    pub fn stream_member_entries(
        &self,
        mut cursor: MemberCursor,
        last_height: Height,
    ) -> impl Stream<Item = Result<(Height, Vec<MemberEntry>), ClientError>> + Unpin {
        self.stream_blocks(cursor.get_height().saturating_add(1)..=last_height)
            .map_ok(move |(header, receipts)| (header.height, cursor.apply_block(header.time_ms, &receipts)))
    }

    /// Afterwards every call asks for a state at `height` or above.
    async fn wait_for_height(&self, height: Height) -> Result<(), ClientError> {
        self.prepare_call().await?;
        if height > self.get_verified_height() {
            self.get_header(height).await?;
        }
        Ok(())
    }

    /// Downloads and verifies the receipts of finalized blocks in batches. No request is open between items, so a slow
    /// consumer causes no timeout.
    pub fn stream_blocks(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Stream<Item = Result<(VerifiedHeader, Vec<Receipt>), ClientError>> + Unpin {
        let batches = stream::try_unfold(heights, move |mut heights| async move {
            let block_count = Box::pin(self.prepare_blocks(heights.clone())).await?;
            let batch = heights.by_ref().take(block_count);
            let blocks = futures_util::future::try_join_all(batch.map(|height| self.download_block(height))).await?;
            Ok::<_, ClientError>((!blocks.is_empty()).then(|| (stream::iter(blocks).map(Ok), heights)))
        });
        Box::pin(batches.try_flatten())
    }

    /// Waits until the first of `heights` is final, and returns how many of them to download at once (K15).
    pub(crate) async fn prepare_blocks(&self, heights: RangeInclusive<Height>) -> Result<usize, ClientError> {
        let first_height = *heights.start();
        if heights.is_empty() {
            return Ok(0);
        }
        if first_height > self.state.get_head().height {
            let attempt = |node: RawClient| async move { self.fetch_head_through(&node, first_height).await };
            self.run_call(RequestKind::NextBlock, attempt).await?;
        }
        let finalized = first_height..=self.state.get_head().height.clamp(first_height, *heights.end());
        if self.state.chain.lock().get_header(first_height).is_none() {
            let requests =
                Vec::from_iter(finalized.clone().take(CONCURRENT_HEADERS).map(|height| self.get_header(height)));
            futures_util::future::join_all(requests).await.remove(0)?;
        }
        Ok(finalized.take(CONCURRENT_DOWNLOADS).count())
    }

    /// Unlike [`Self::get_block_receipts`], it bypasses the cache and hashes on another thread.
    async fn download_block(&self, height: Height) -> Result<(VerifiedHeader, Vec<Receipt>), ClientError> {
        let header = self.get_header(height).await?;
        let attempt = |node: RawClient| async move {
            let (scheme, receipts) = node.get_salted_receipts(&self.get_chain_id(), height).await?;
            let (root, receipts) = run_blocking(move || (scheme.compute_root(&receipts), receipts)).await;
            if root != header.result.receipts_root {
                return Err(node.reject_response(format!("the receipts do not match the root of height {height}")));
            }
            Ok((header, receipts))
        };
        self.run_call(RequestKind::Download, attempt).await
    }
}

/// Whether `segments` has every segment of `page`, and unless `is_filtered`, every leaf.
fn is_whole_page(segments: &[StateSegment], page: u64, is_filtered: bool) -> bool {
    let is_valid = |(offset, segment): (u64, &StateSegment)| {
        let start = (page * PAGE_SEGMENTS + offset) * SEGMENT_RECORDS;
        let end = segment.record_count.min(start + SEGMENT_RECORDS);
        let leaves = start / GROUP_SIZE as u64..end.div_ceil(GROUP_SIZE as u64);
        let must_be_last = end == segment.record_count || offset + 1 == PAGE_SEGMENTS;
        must_be_last == (offset + 1 == segments.len() as u64)
            && (is_filtered || leaves.eq(segment.leaf_indexes.iter().copied().map(u64::from)))
    };
    !segments.is_empty() && (0..).zip(segments).all(is_valid)
}
