//! Finds unique payments by their sender and reference.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Instant;

use hashbrown::{DefaultHashBuilder, HashMap, HashSet, HashTable};
use qledger_types::{Height, PaymentId, Receipt, Reference, TransactionId, TransactionKind};
use rangemap::RangeSet;

use super::lookup::MAX_UNINDEXED_HEIGHTS;
use super::payment_keys::{FIRST_POSTING_COUNT, FirstReceipts, KeySet, LOCAL_SCAN_TIMEOUT};
use super::remote::BLOCK_READS_TIMEOUT;
use super::{Ledger, LocatedReceipt};
use crate::error::Result;
use crate::index::count_heights;
use crate::index::posting::{Position, Posting, compute_payment_keys};

/// The history that a node fetches by default, and needs before it admits a payment without a waiver: one day.
pub const PAYMENT_HORIZON_MS: u64 = 24 * 60 * 60 * 1000;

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

/// The receipts found so far for some payments.
struct PaymentSearch<'a> {
    payments: &'a [PaymentId],
    /// Two for each payment, as [`compute_payment_keys`] returns them.
    ids: Vec<TransactionId>,
    keys: KeySet,
    /// By the index of their key.
    receipts: HashMap<usize, Vec<LocatedReceipt>>,
}

impl<'a> PaymentSearch<'a> {
    fn new(payments: &'a [PaymentId]) -> Self {
        let ids = compute_payment_keys(payments);
        Self { payments, keys: KeySet::new(&ids), ids, receipts: HashMap::new() }
    }

    fn insert_receipts(&mut self, receipts: impl IntoIterator<Item = (LocatedReceipt, usize)>) {
        receipts.into_iter().for_each(|(located, key_index)| self.receipts.entry(key_index).or_default().push(located));
    }

    /// Inserts `first`, and the result of `scan_key` for each key whose later postings can change a record.
    fn complete_keys(
        &mut self,
        first: FirstReceipts,
        scan_key: impl Fn(Posting) -> Result<Vec<LocatedReceipt>>,
    ) -> Result<()> {
        let version_1_receipts = first.receipts.iter().filter(|(located, _)| located.receipt.is_unique == 0);
        let version_1_payments: HashSet<_> =
            version_1_receipts.filter_map(|(located, _)| located.receipt.get_decided_payment()).collect();
        let incomplete_keys: BTreeSet<_> = (self.keys.key_indexes.iter().copied().enumerate())
            .filter(|(_, key_index)| first.posting_counts[*key_index] >= FIRST_POSTING_COUNT)
            // Of a payment's bodies of version 1, only the earliest can be its result.
            .filter(|(id_index, _)| id_index % 2 == 0 || !version_1_payments.contains(&self.payments[id_index / 2]))
            .map(|(_, key_index)| key_index)
            .collect();
        self.insert_receipts(first.receipts);
        for key_index in incomplete_keys {
            let receipts = scan_key(self.keys.ranges[key_index].start)?;
            self.insert_receipts(receipts.into_iter().map(|located| (located, key_index)));
        }
        Ok(())
    }

    /// Applies the receipts up to `height` to the record of the payment at `payment_index`.
    fn update_record(&self, payment_index: usize, height: Height, record: &mut PaymentRecord) {
        let key_indexes = &self.keys.key_indexes[2 * payment_index..][..2];
        let receipts = key_indexes.iter().filter_map(|key_index| self.receipts.get(key_index)).flatten();
        for located in receipts.filter(|located| located.height <= height) {
            let field = if located.receipt.get_decided_payment() == Some(self.payments[payment_index]) {
                &mut record.result
            } else if located.receipt.id == self.ids[2 * payment_index] {
                &mut record.release
            } else {
                continue;
            };
            let candidates = field.iter().copied().chain([*located]);
            *field = candidates.min_by_key(|item| (rank_result(&item.receipt), item.height, item.index));
        }
    }
}

impl Ledger {
    /// Reads the disk only for the index runs whose payment filter matches, and for unindexed blocks. A view also
    /// searches the archive. Fails with `IndexLagging` rather than omit a stored block of the last day.
    pub fn find_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        self.repeat_until_stable(|| self.try_find_payments(payments))
    }

    /// For admission, which must not wait for the archive.
    pub fn find_local_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        self.get_local_ledger().find_payments(payments)
    }

    /// Whether every block below `first_height` is at least [`PAYMENT_HORIZON_MS`] old, without halts and clock jumps.
    pub fn is_horizon_covered(&self, first_height: Height) -> Result<bool> {
        self.shared.is_horizon_covered(first_height)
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

    fn try_find_payments(&self, payments: &[PaymentId]) -> Result<Option<PaymentLookup>> {
        let (height, mut search) = (self.get_height(), PaymentSearch::new(payments));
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
                    let key_index = search.keys.key_indexes[2 * payment_index];
                    candidates.extend(indexes.map(|index| (Position { height: block_height, index }, key_index)));
                }
            }
        }
        let Some(cached) = self.read_candidates(candidates)? else { return Ok(None) };
        search.insert_receipts(cached);
        let Some(first) = self.read_first_receipts(&search.keys.ranges, &on_disk, FIRST_POSTING_COUNT)? else {
            return Ok(None);
        };
        let deadline = Instant::now() + LOCAL_SCAN_TIMEOUT;
        search.complete_keys(first, |key| self.scan_stored_key(key, &on_disk, deadline))?;
        let mut records = vec![PaymentRecord::default(); payments.len()];
        records.iter_mut().enumerate().for_each(|(index, record)| search.update_record(index, height, record));
        if self.view.is_some() {
            readable.extend(self.apply_archived_receipts(payments, height, &mut records));
        }
        let known_from = readable.get(&height).map_or(height + 1, |heights| heights.start);
        Ok(Some(PaymentLookup { height, known_from, records }))
    }

    /// Searches the archive for the payments without a unique settlement, which no older receipt outranks. Returns the
    /// heights that it searched completely.
    fn apply_archived_receipts(
        &self,
        payments: &[PaymentId],
        height: Height,
        records: &mut [PaymentRecord],
    ) -> Option<Range<Height>> {
        let (payments, records): (Vec<_>, Vec<_>) = (payments.iter().copied().zip(records))
            .filter(|(_, record)| record.result.is_none_or(|result| rank_result(&result.receipt) != (false, false)))
            .unzip();
        if payments.is_empty() {
            return None;
        }
        let mut search = PaymentSearch::new(&payments);
        let (first, heights) = self.search_archived_payments(&search.keys.ranges);
        let deadline = Instant::now() + BLOCK_READS_TIMEOUT;
        let completion = search.complete_keys(first, |key| self.scan_archived_key(key, heights.clone(), deadline));
        records.into_iter().enumerate().for_each(|(index, record)| search.update_record(index, height, record));
        (completion.is_ok() && !heights.is_empty()).then_some(heights)
    }
}

/// The lowest rank is the result: a settlement precedes a cancel or rejection, and then a unique body one of version 1.
pub(super) fn rank_result(receipt: &Receipt) -> (bool, bool) {
    (receipt.status != 0 || receipt.kind == TransactionKind::Cancel as u8, receipt.is_unique == 0)
}
