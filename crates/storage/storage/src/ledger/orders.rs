//! Finds an order's own receipt (O5), or the block that proves its absence (O6).

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Instant;

use qledger_types::{AbsenceProof, Height, OrderId, Second, WindowKey, compute_window_keys};

use super::payment_keys::KeySet;
use super::remote::BLOCK_READS_TIMEOUT;
use super::{CachedBlock, Ledger, LocatedReceipt};
use crate::block_times::{BlockTimes, Threshold, Window};
use crate::error::{Result, StorageError};
use crate::index::posting::build_order_range;

/// Closed orders within this many seconds share one search of the index.
const SEARCH_SPAN_SECONDS: Second = 600;
/// An order's posting has 44 bits of its id hash, so a sender needs about 2^43 hashes to give this many one key.
const MAX_KEY_POSTINGS: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OrderOutcome {
    Executed(LocatedReceipt),
    /// It has no receipt, and a later block can execute or seal it.
    Open,
    /// This block sealed its key without a receipt.
    Absent {
        height: Height,
    },
    /// It has no receipt here, and no block will seal its key (V35).
    BeforeUpgrade,
    /// This node lacks the block with its receipt, or the one that sealed its key.
    Unknown,
    /// Its key is closed, and the history was not searched for it.
    Unsearched,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OrderLookup {
    pub height: Height,
    /// That of `height`. Without one every order is `Open`.
    pub window: Option<Window>,
    pub outcomes: Vec<OrderOutcome>,
}

fn is_own_receipt(order: &OrderId, located: &LocatedReceipt) -> bool {
    let own = located.receipt.get_order_id();
    own.is_some_and(|own| (own.get_payment_id(), own.get_second()) == (order.get_payment_id(), order.get_second()))
}

/// An order of a lookup, with its key and its outcome so far.
type ClosedOrder<'a> = (WindowKey, &'a OrderId, &'a mut OrderOutcome);

/// The orders whose outcome is `selected`, ascending by key.
fn select_orders<'a>(
    orders: &'a [OrderId],
    outcomes: &'a mut [OrderOutcome],
    selected: OrderOutcome,
) -> Vec<ClosedOrder<'a>> {
    let mut closed: Vec<ClosedOrder> = (orders.iter().zip(outcomes))
        .filter(|(_, outcome)| **outcome == selected)
        .map(|(order, outcome)| (order.compute_key(), order, outcome))
        .collect();
    closed.sort_unstable_by_key(|(key, ..)| *key);
    closed
}

impl Ledger {
    /// For admission. An order without a receipt costs one hash probe, and only a receipt is read from the disk. An order
    /// whose key is closed stays `Unsearched`.
    pub fn find_open_orders(&self, orders: &[OrderId]) -> Result<OrderLookup> {
        let keys = compute_window_keys(orders.iter().copied());
        self.repeat_until_stable(|| self.try_find_open_orders(orders, &keys))
    }

    fn try_find_open_orders(&self, orders: &[OrderId], keys: &[WindowKey]) -> Result<Option<OrderLookup>> {
        let (mut outcomes, mut candidates) = (vec![OrderOutcome::Open; orders.len()], Vec::new());
        let tables = self.shared.open_orders.tables.read();
        let (height, window) = self.get_window();
        for (order_index, (key, outcome)) in keys.iter().zip(&mut outcomes).enumerate() {
            if window.is_some_and(|window| window.is_closed(key)) {
                *outcome = OrderOutcome::Unsearched;
                continue;
            }
            // A candidate above `height` is not published yet.
            let positions = tables.find_candidates(key).filter(|position| position.height <= height);
            positions.for_each(|position| candidates.push((position, order_index)));
            if tables.contains_bucket_prefix(key) {
                *outcome = OrderOutcome::Unknown;
            } else if window
                .is_some_and(|window| orders[order_index].created_ms < window.floor_ms && *key < window.seal_cursor)
            {
                *outcome = OrderOutcome::BeforeUpgrade;
            }
        }
        drop(tables);
        if !candidates.is_empty() {
            let readable = self.shared.list_readable_heights(height);
            // Their blocks are damaged or pruned.
            let unreadable = candidates.extract_if(.., |(position, _)| !readable.contains(&position.height));
            unreadable.for_each(|(_, order_index)| outcomes[order_index] = OrderOutcome::Unknown);
            let Some(receipts) = self.read_candidates(candidates)? else { return Ok(None) };
            for (located, order_index) in receipts {
                if is_own_receipt(&orders[order_index], &located) {
                    outcomes[order_index] = OrderOutcome::Executed(located);
                }
            }
        }
        Ok(Some(OrderLookup { height, window, outcomes }))
    }

    /// Like [`Self::find_open_orders`], and then searches the disk and a view's archive. An order stays `Unsearched` only
    /// if the time limit, a failure of the archive or an unreadable block left the search incomplete.
    pub fn find_orders(&self, orders: &[OrderId]) -> Result<OrderLookup> {
        let (mut lookup, deadline) = (self.find_open_orders(orders)?, Instant::now() + BLOCK_READS_TIMEOUT);
        self.get_local_ledger().search_orders(orders, &mut lookup, OrderOutcome::Unsearched, deadline)?;
        if self.view.is_some() {
            self.search_orders(orders, &mut lookup, OrderOutcome::Unknown, deadline)?;
        }
        Ok(lookup)
    }

    /// Like [`Self::find_orders`], but fails rather than omit a receipt on the disk. Only a view reads sealing blocks,
    /// to avoid the archive. Otherwise a closed order without a receipt is `Unknown`.
    pub(super) fn find_order_receipts(&self, orders: &[OrderId]) -> Result<Vec<OrderOutcome>> {
        let (mut lookup, deadline) = (self.find_open_orders(orders)?, Instant::now() + BLOCK_READS_TIMEOUT);
        let mut closed = select_orders(orders, &mut lookup.outcomes, OrderOutcome::Unsearched);
        if !closed.is_empty() {
            closed.iter_mut().for_each(|(.., outcome)| **outcome = OrderOutcome::Unknown);
            self.get_local_ledger().search_receipts(&mut closed, lookup.height, deadline)?;
        }
        if self.view.is_some() {
            let missing = select_orders(orders, &mut lookup.outcomes, OrderOutcome::Unknown);
            let found = self.find_orders(&Vec::from_iter(missing.iter().map(|(_, order, _)| **order)))?.outcomes;
            missing.into_iter().zip(found).for_each(|((.., outcome), found)| *outcome = found);
        }
        Ok(lookup.outcomes)
    }

    /// Searches the history for the orders whose outcome is `selected`.
    fn search_orders(
        &self,
        orders: &[OrderId],
        lookup: &mut OrderLookup,
        selected: OrderOutcome,
        deadline: Instant,
    ) -> Result<()> {
        let mut closed = select_orders(orders, &mut lookup.outcomes, selected);
        closed.iter_mut().for_each(|(.., outcome)| **outcome = OrderOutcome::Unsearched);
        let get_span = |(key, ..): &ClosedOrder| key.get_second() / SEARCH_SPAN_SECONDS;
        let mut spans = closed.chunk_by_mut(|left, right| get_span(left) == get_span(right));
        match spans.try_for_each(|span| self.search_span(span, lookup.height, deadline)) {
            Err(StorageError::ArchiveUnavailable | StorageError::PaymentSearchIncomplete) => Ok(()),
            result => result,
        }
    }

    /// `span` ascends, and is not empty. Returns false if a view's search of the archive ended early.
    fn search_receipts(&self, span: &mut [ClosedOrder], last_height: Height, deadline: Instant) -> Result<bool> {
        let seconds = span[0].0.get_second()..=span[span.len() - 1].0.get_second();
        let heights = self.find_execution_heights(seconds, last_height, deadline)?;
        let keys = KeySet::new(span.iter().map(|(key, ..)| build_order_range(key)));
        let (mut first, is_complete) = self.read_keys(&keys.ranges, heights, MAX_KEY_POSTINGS)?;
        first.receipts.sort_unstable_by_key(|(_, key_index)| *key_index);
        for ((_, order, outcome), key_index) in span.iter_mut().zip(keys.key_indexes) {
            let receipts = &first.receipts[first.receipts.partition_point(|(_, other)| *other < key_index)..];
            let mut receipts = receipts.iter().take_while(|(_, other)| *other == key_index);
            if let Some((located, _)) = receipts.find(|(located, _)| is_own_receipt(order, located)) {
                **outcome = OrderOutcome::Executed(*located);
            }
        }
        Ok(is_complete)
    }

    /// `span` ascends. Receipts come first, because they are in the index and need no whole block.
    fn search_span(&self, span: &mut [ClosedOrder], last_height: Height, deadline: Instant) -> Result<()> {
        check_deadline(deadline)?;
        let is_complete = self.search_receipts(span, last_height, deadline)?;
        // A slow search for the receipts must leave time for this one, or no repetition would reach it.
        let deadline = deadline.max(Instant::now() + BLOCK_READS_TIMEOUT / 2);
        let mut missing = Vec::from_iter(span.iter_mut().filter(|(.., outcome)| **outcome == OrderOutcome::Unsearched));
        let (mut remaining, unread) =
            (&mut missing[..], if is_complete { OrderOutcome::Unknown } else { OrderOutcome::Unsearched });
        while let Some((first_key, ..)) = remaining.first() {
            let heights = self.find_threshold(Threshold::Seals(*first_key), last_height, deadline)?;
            self.check_readable(heights.clone())?;
            let block = if heights.end <= last_height { self.load_cached_block(heights.end, true)? } else { None };
            let seal = block.as_ref().and_then(|block| block.finalized.outputs.get_seal());
            let count = remaining.partition_point(|(key, ..)| seal.is_none_or(|seal| *key < seal.end));
            for (key, _, outcome) in remaining.split_off_mut(..count).expect("count is within the list") {
                **outcome = match seal {
                    Some(seal) if seal.covers_key(key) && seal.keys.binary_search(key).is_err() => {
                        OrderOutcome::Absent { height: heights.end }
                    }
                    // Only the first block of version 4 starts above its parent's cursor.
                    Some(seal) if *key < seal.start && heights.is_empty() && is_complete => OrderOutcome::BeforeUpgrade,
                    _ => unread,
                };
            }
            if !remaining.is_empty() {
                check_deadline(deadline)?;
            }
        }
        Ok(())
    }

    /// Returns the heights that [`crate::block_times::HeightSearch::find_threshold`] does. The search continues when
    /// it is repeated after its `deadline`.
    fn find_threshold(&self, threshold: Threshold, last_height: Height, deadline: Instant) -> Result<Range<Height>> {
        let read_times = |height| {
            check_deadline(deadline)?;
            let read_cached = |cached: Arc<CachedBlock>| BlockTimes::from_block(&cached.finalized);
            let local = self.shared.read_height(height, read_cached, |blocks| blocks.read_times(height))?;
            self.fall_back_to_archive(local, height, |block| Some(BlockTimes::from_block(&block.finalized)))
        };
        self.shared.stores.height_search.find_threshold(
            threshold,
            last_height,
            self.subtract_unreadable(self.list_available_heights()),
            read_times,
        )
    }

    /// Heights up to `last_height` outside which no block has executed a body of `seconds` (V40).
    pub(super) fn find_execution_heights(
        &self,
        seconds: RangeInclusive<Second>,
        last_height: Height,
        deadline: Instant,
    ) -> Result<Range<Height>> {
        let start = self.find_threshold(Threshold::Admits(*seconds.start()), last_height, deadline)?.start;
        let last = self.find_threshold(Threshold::Excludes(*seconds.end()), last_height, deadline)?.end;
        Ok(start..(last.min(last_height) + 1).max(start))
    }

    /// One proof for those of `orders` that block `height` sealed without a receipt. The first proof for a block hashes
    /// all of its sealed keys. May read the disk.
    pub fn prove_absence(&self, height: Height, orders: &[OrderId]) -> Result<Option<AbsenceProof>> {
        let Some(cached) = self.load_cached_block(height, true)? else { return Ok(None) };
        let tree = cached.seal_tree.get_or_init(|| cached.finalized.outputs.build_seal_tree());
        Ok(tree.as_ref().and_then(|tree| tree.build_proof(compute_window_keys(orders.iter().copied()))))
    }
}

fn check_deadline(deadline: Instant) -> Result<()> {
    if Instant::now() < deadline { Ok(()) } else { Err(StorageError::PaymentSearchIncomplete) }
}
