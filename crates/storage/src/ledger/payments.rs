//! Finds unique payments by their sender and reference.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering;

use hashbrown::{DefaultHashBuilder, HashTable};
use qledger_types::{Height, PaymentId, Receipt, Reference, TransactionId, TransactionKind};
use rangemap::RangeSet;

use super::lookup::MAX_UNINDEXED_HEIGHTS;
use super::{Ledger, LocatedReceipt, Shared};
use crate::error::Result;
use crate::index::count_heights;
use crate::index::posting::{Position, compute_payment_keys};

/// The history that a node fetches by default, and needs before it admits a payment without a waiver: one day.
pub const PAYMENT_HORIZON_MS: u64 = 24 * 60 * 60 * 1000;

/// The receipts read for one key. Only a reference that bodies of version 1 repeat has more.
const MAX_KEY_RECEIPTS: u64 = 16;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The payment's result among the stored receipts (K18).
    pub result: Option<LocatedReceipt>,
    /// If the payment is a hold, the receipt that released it.
    pub release: Option<LocatedReceipt>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentLookup {
    pub height: Height,
    /// Every block from this height to `height` was searched. It is 1 on a node with the whole history.
    pub known_from: Height,
    pub records: Vec<PaymentRecord>,
}

/// The receipt indexes of a block that no index run covers yet, by sender and reference.
pub(super) struct PaymentTable {
    /// The high half of the hash, and the receipt index.
    entries: HashTable<(u32, u32)>,
    hasher: DefaultHashBuilder,
}

impl PaymentTable {
    fn new(receipts: &[Receipt]) -> Self {
        let (mut entries, hasher) = (HashTable::with_capacity(receipts.len()), DefaultHashBuilder::default());
        let hash_receipt = |receipt: &Receipt| hasher.hash_one((receipt.from.get(), receipt.reference));
        for (index, receipt) in (0..).zip(receipts) {
            if receipt.get_decided_payment().is_some() || receipt.kind == TransactionKind::Release as u8 {
                let hash = hash_receipt(receipt);
                // Bodies of version 1 can repeat one reference, and only the earliest can be its result.
                let is_repeat = |entry: &(u32, u32)| {
                    let other = &receipts[entry.1 as usize];
                    other.is_unique == 0 && other.get_decided_payment() == receipt.get_decided_payment()
                };
                let is_version_1 = receipt.is_unique == 0 && receipt.kind != TransactionKind::Release as u8;
                if !is_version_1 || entries.find(hash, is_repeat).is_none() {
                    entries.insert_unique(hash, ((hash >> 32) as u32, index), |entry| {
                        hash_receipt(&receipts[entry.1 as usize])
                    });
                }
            }
        }
        Self { entries, hasher }
    }

    fn list_candidates(&self, from: u32, reference: Reference) -> impl Iterator<Item = u32> {
        let hash = self.hasher.hash_one((from, reference));
        self.entries.iter_hash(hash).filter(move |entry| entry.0 == (hash >> 32) as u32).map(|entry| entry.1)
    }
}

/// Sorts `candidates`, each a position and the index of its key, and keeps the earliest [`MAX_KEY_RECEIPTS`] of each key.
pub(super) fn keep_earliest_candidates(candidates: &mut Vec<(Position, usize)>, key_count: usize) {
    candidates.sort_unstable();
    let mut receipt_counts = vec![0; key_count];
    candidates.retain(|(_, key_index)| {
        receipt_counts[*key_index] += 1;
        receipt_counts[*key_index] <= MAX_KEY_RECEIPTS
    });
}

impl Ledger {
    /// Reads the disk only for the index runs whose payment filter matches, and for unindexed blocks. A view also
    /// searches the archive. Fails with `IndexLagging` rather than omit a stored block of the last day.
    pub fn find_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        let ids = compute_payment_keys(payments);
        self.repeat_until_stable(|| self.try_find_payments(payments, &ids))
    }

    /// For admission, which must not wait for the archive.
    pub fn find_local_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        self.get_local_ledger().find_payments(payments)
    }

    /// Whether every block below `first_height` is outside retention, or [`PAYMENT_HORIZON_MS`] older than the head.
    pub fn is_horizon_covered(&self, first_height: Height) -> Result<bool> {
        let Shared { retention_floor, horizon_height, .. } = &*self.shared;
        if first_height <= retention_floor.load(Ordering::Relaxed).max(horizon_height.load(Ordering::Relaxed)) {
            return Ok(true);
        }
        let head_time_ms = self.get_head().certified.as_ref().map_or(0, |certified| certified.header.time_ms);
        let first_time_ms = self.shared.get_block_summary(first_height)?.map(|summary| summary.block.header.time_ms);
        let is_covered =
            first_time_ms.is_some_and(|time_ms| head_time_ms.saturating_sub(time_ms) >= PAYMENT_HORIZON_MS);
        if is_covered {
            horizon_height.fetch_max(first_height, Ordering::Relaxed);
        }
        Ok(is_covered)
    }

    /// The stored heights, without those that are both older than a day and waiting for an index rebuild. Admission
    /// would otherwise stop for a time that grows with the whole history.
    fn list_searchable_heights(&self, last_height: Height) -> Result<RangeSet<Height>> {
        let mut heights = self.shared.list_readable_heights(last_height);
        let unindexed = self.shared.stores.index.subtract_indexed(heights.clone());
        if count_heights(&unindexed) > MAX_UNINDEXED_HEIGHTS {
            for range in unindexed {
                if !self.is_horizon_covered(range.end)? {
                    break;
                }
                heights.remove(range);
            }
        }
        Ok(heights)
    }

    fn try_find_payments(&self, payments: &[PaymentId], ids: &[TransactionId]) -> Result<Option<PaymentLookup>> {
        let height = self.get_height();
        let mut readable = self.list_searchable_heights(height)?;
        let (mut on_disk, mut candidates) = (readable.clone(), Vec::new());
        for heights in self.shared.stores.index.subtract_indexed(readable.clone()) {
            for block_height in heights.rev() {
                let Some(cached) = self.shared.cache.lock().get(&block_height) else { break };
                on_disk.remove(block_height..block_height + 1);
                let table =
                    cached.payment_table.get_or_init(|| PaymentTable::new(cached.finalized.outputs.get_receipts()));
                for (payment_index, payment) in payments.iter().enumerate() {
                    let indexes = table.list_candidates(payment.from, payment.reference);
                    candidates
                        .extend(indexes.map(|index| (Position { height: block_height, index }, 2 * payment_index)));
                }
            }
        }
        let Some(mut stored) = self.search_past_ids(ids, (0..ids.len()).collect(), &on_disk)? else {
            return Ok(None);
        };
        keep_earliest_candidates(&mut stored, ids.len());
        candidates.extend(stored);
        candidates.sort_unstable();
        let (positions, indexes): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        let Some(receipts) = self.read_positions(&positions)? else { return Ok(None) };
        let mut candidates: Vec<_> = receipts.into_iter().zip(indexes).collect();
        let (archived, searched_heights) = self.search_archived_payments(ids);
        readable.extend((!searched_heights.is_empty()).then_some(searched_heights));
        candidates.extend(archived.into_iter().filter(|(located, _)| located.height <= height));
        candidates.sort_by_key(|(located, _)| (located.height, located.index));
        let records = build_records(payments, ids, candidates);
        let known_from = readable.get(&height).map_or(height + 1, |heights| heights.start);
        Ok(Some(PaymentLookup { height, known_from, records }))
    }
}

/// `candidates` are in execution order, each with its index in `ids`.
fn build_records(
    payments: &[PaymentId],
    ids: &[TransactionId],
    candidates: Vec<(LocatedReceipt, usize)>,
) -> Vec<PaymentRecord> {
    let mut records = vec![PaymentRecord::default(); payments.len()];
    for (located, index) in candidates {
        let record = &mut records[index / 2];
        if located.receipt.get_decided_payment() == Some(payments[index / 2]) {
            record.result = record.result.into_iter().chain([located]).min_by_key(|item| rank_result(&item.receipt));
        } else if located.receipt.id == ids[index] {
            record.release.get_or_insert(located);
        }
    }
    records
}

/// The lowest rank is the result: a settlement precedes a cancel or rejection, and then a unique body one of version 1.
fn rank_result(receipt: &Receipt) -> (bool, bool) {
    (receipt.status != 0 || receipt.kind == TransactionKind::Cancel as u8, receipt.is_unique == 0)
}
