//! Finds the receipts of a sender and a reference, under any rule version and without a creation time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use hashbrown::{HashMap, HashSet};
use qledger_types::{Height, PaymentId, Receipt, TransactionId, TransactionKind};
use rangemap::RangeSet;

use super::lookup::MAX_UNINDEXED_HEIGHTS;
use super::payment_keys::{FIRST_POSTING_COUNT, FirstReceipts, KeySet, LOCAL_SCAN_TIMEOUT};
use super::remote::BLOCK_READS_TIMEOUT;
use super::reread::check_searched;
use super::{Ledger, LocatedReceipt, OrderOutcome};
use crate::error::{Result, StorageError};
use crate::index::count_heights;
use crate::index::posting::{Posting, build_id_range, compute_payment_keys, derive_order};

/// The postings after a hold that are searched for its release, if an earlier hold had its reference.
const MAX_LATER_POSTINGS: usize = 1024;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The earliest settlement among the stored receipts, or else the earliest cancel or rejection that consumed the reference.
    pub result: Option<LocatedReceipt>,
    /// If the payment is a hold, the earliest receipt that released one with its reference.
    pub release: Option<LocatedReceipt>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentLookup {
    pub height: Height,
    /// Every block from this height to `height` was searched. It is 1 on a node with the whole history.
    pub known_from: Height,
    pub records: Vec<PaymentRecord>,
}

impl PaymentRecord {
    /// The heights whose receipts could change this record.
    fn find_undecided_heights(&self) -> Range<Height> {
        match self.result.filter(|located| rank_result(&located.receipt) == (false, false)) {
            None => 1..Height::MAX,
            Some(hold) if hold.receipt.kind == TransactionKind::Hold as u8 => hold.height..Height::MAX,
            Some(_) => 0..0,
        }
    }

    fn insert_receipt(&mut self, payment: PaymentId, release_id: TransactionId, located: LocatedReceipt) {
        let field = if located.receipt.get_decided_payment() == Some(payment) {
            &mut self.result
        } else if located.receipt.id == release_id {
            &mut self.release
        } else {
            return;
        };
        let candidates = field.iter().copied().chain([located]);
        *field = candidates.min_by_key(|item| (rank_result(&item.receipt), item.height, item.index));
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
        Self { payments, keys: KeySet::new(ids.iter().map(build_id_range)), ids, receipts: HashMap::new() }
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
            record.insert_receipt(self.payments[payment_index], self.ids[2 * payment_index], *located);
        }
    }
}

impl Ledger {
    /// Reads the disk only for the index runs whose payment filter matches, and for unindexed blocks. A view also
    /// searches the archive. Fails with `IndexLagging` rather than omit a stored block of the last day.
    pub fn find_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        self.repeat_until_stable(|| self.try_find_payments(payments))
    }

    /// Like [`Self::find_payments`] for the references of settled `holds`, but each `release` is that of its hold, also if
    /// an earlier hold had the same reference.
    pub fn find_releases(&self, holds: &[LocatedReceipt]) -> Result<PaymentLookup> {
        let get_payment_id =
            |hold: &LocatedReceipt| PaymentId { from: hold.receipt.from.get(), reference: hold.receipt.reference };
        let mut lookup = self.find_payments(&Vec::from_iter(holds.iter().map(get_payment_id)))?;
        let deadline = Instant::now() + BLOCK_READS_TIMEOUT;
        for (hold, record) in holds.iter().zip(&mut lookup.records) {
            let is_later = |located: &LocatedReceipt| (located.height, located.index) > (hold.height, hold.index);
            let Some(id) = record.release.take_if(|release| !is_later(release)).map(|earlier| earlier.receipt.id)
            else {
                continue;
            };
            if Instant::now() < deadline
                && let (first, true) =
                    self.read_keys(&[build_id_range(&id)], hold.height..lookup.height + 1, MAX_LATER_POSTINGS)?
                && first.posting_counts[0] < MAX_LATER_POSTINGS
            {
                let receipts = first.receipts.into_iter().map(|(located, _)| located);
                let releases = receipts.filter(|located| located.receipt.id == id && is_later(located));
                record.release = releases.min_by_key(|located| (located.height, located.index));
            } else {
                lookup.known_from = lookup.height + 1;
            }
        }
        Ok(lookup)
    }

    /// The last release of a later hold with the reference of `release`, up to `height` and [`MAX_LATER_POSTINGS`].
    pub fn find_later_release(&self, release: LocatedReceipt, height: Height) -> Result<Option<LocatedReceipt>> {
        let (id, get_position) = (release.receipt.id, |located: &LocatedReceipt| (located.height, located.index));
        let heights = release.height..height + 1;
        let (first, _) = self.read_keys(&[build_id_range(&id)], heights.clone(), MAX_LATER_POSTINGS)?;
        check_searched(&self.take_unsearchable_heights(&mut self.list_readable_range(&heights)), heights)?;
        let receipts = first.receipts.into_iter().map(|(located, _)| located);
        let releases = receipts.filter(|located| located.receipt.id == id && located.height <= height);
        Ok(releases.max_by_key(get_position).filter(|last| get_position(last) > get_position(&release)))
    }

    /// The stored heights, without those that are both older than a day and waiting for an index rebuild. Lookups
    /// would otherwise stop for a time that grows with the whole history.
    fn list_searchable_heights(&self, last_height: Height) -> Result<RangeSet<Height>> {
        let mut heights = self.shared.list_readable_heights(last_height);
        let unindexed = self.shared.stores.index.subtract_indexed(heights.clone());
        if count_heights(&unindexed) > MAX_UNINDEXED_HEIGHTS {
            for range in unindexed {
                if !self.is_day_before_head(range.end)? {
                    break;
                }
                heights.remove(range);
            }
        }
        Ok(heights)
    }

    /// Fails with `IndexLagging` while [`Self::find_payments`] does. Reads the disk only during an index rebuild.
    pub fn check_recent_index(&self) -> Result<()> {
        let unindexed = self.shared.stores.index.subtract_indexed(self.list_searchable_heights(self.get_height())?);
        match count_heights(&unindexed) {
            0..=MAX_UNINDEXED_HEIGHTS => Ok(()),
            unindexed_height_count => Err(StorageError::IndexLagging { unindexed_height_count }),
        }
    }

    fn try_find_payments(&self, payments: &[PaymentId]) -> Result<Option<PaymentLookup>> {
        let (height, mut search) = (self.get_height(), PaymentSearch::new(payments));
        let mut readable = self.list_searchable_heights(height)?;
        let skipped = self.take_unsearchable_heights(&mut readable);
        let Some(first) = self.read_first_receipts(&search.keys.ranges, &readable, FIRST_POSTING_COUNT)? else {
            return Ok(None);
        };
        let deadline = Instant::now() + LOCAL_SCAN_TIMEOUT;
        search.complete_keys(first, |key| self.scan_stored_key(key, &readable, deadline))?;
        let mut records = vec![PaymentRecord::default(); payments.len()];
        records.iter_mut().enumerate().for_each(|(index, record)| search.update_record(index, height, record));
        let derived = (0..).zip(payments).filter_map(|(index, payment)| Some((index, derive_order(*payment)?)));
        let (indexes, orders): (Vec<usize>, Vec<_>) = derived.unzip();
        let outcomes = self.find_order_receipts(&orders)?;
        for (index, outcome) in indexes.into_iter().zip(&outcomes) {
            if let OrderOutcome::Executed(located) = outcome
                && located.height <= height
            {
                records[index].insert_receipt(payments[index], search.ids[2 * index], *located);
            }
        }
        if self.view.is_some() {
            readable.extend(self.apply_archived_receipts(payments, height, &mut records));
        }
        records.iter().try_for_each(|record| check_searched(&skipped, record.find_undecided_heights()))?;
        let is_complete = !outcomes.contains(&OrderOutcome::Unsearched);
        let known_from = readable.get(&height).filter(|_| is_complete).map_or(height + 1, |heights| heights.start);
        Ok(Some(PaymentLookup { height, known_from, records }))
    }

    /// Searches the archive for the payments without a unique settlement, or whose hold is archived. Returns the
    /// heights that it searched completely.
    fn apply_archived_receipts(
        &self,
        payments: &[PaymentId],
        height: Height,
        records: &mut [PaymentRecord],
    ) -> Option<Range<Height>> {
        let pruned = self.get_pruned_heights();
        let is_final = |LocatedReceipt { height, receipt, .. }: LocatedReceipt| {
            rank_result(&receipt) == (false, false)
                && !(receipt.kind == TransactionKind::Hold as u8 && pruned.contains(&height))
        };
        let (payments, records): (Vec<_>, Vec<_>) =
            (payments.iter().copied().zip(records)).filter(|(_, record)| !record.result.is_some_and(is_final)).unzip();
        if payments.is_empty() {
            return None;
        }
        let mut search = PaymentSearch::new(&payments);
        let (first, heights) = self.search_archived_keys(&search.keys.ranges, pruned, FIRST_POSTING_COUNT);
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
