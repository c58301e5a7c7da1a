//! Finds rows that an earlier release paid from a version of the file that the ledger does not record (K23).
//!
//! Consensus does not repeat these searches, so each passes the read barrier first.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::{CheckOptions, Payment, PaymentWindow, SentPayments, TransactionOutcome};
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Height, Receipt, Reference, TransactionId, TransactionKind};

use super::attempt::Attempt;
use super::batch::{MAX_GENERATIONS, Order, Registration, RowId};
use super::occurrences::OccurrenceSearch;
use super::sender::Sender;
use crate::output::print_progress;

/// Each takes several round trips, also for an empty statement.
pub const MAX_CONCURRENT_SEARCHES: usize = 32;
/// A statement omits rejections, so these two limit the hashes for each transfer, to 256.
const MAX_SKIPPED_OCCURRENCES: u32 = 16;
const MAX_GENERATIONS_OF_LATER_OCCURRENCE: u32 = 8;
const BLOCKS_PER_PROGRESS_LINE: Height = 4096;

/// Earlier releases refuse a genesis of rule version 3. After an upgrade, nodes refuse them only by their request
/// headers, which a proxy can change.
pub fn allows_earlier_releases(window: &PaymentWindow) -> bool {
    window.rule_version < 3 || window.last_unprotected_height > 0
}

fn build_group_id(receipt: &Receipt) -> RowId {
    RowId { from: receipt.from.get(), to: receipt.to.get(), amount: receipt.amount.get(), occurrence: 0 }
}

impl Sender {
    /// Fails if a sender has paid a row of this batch that neither the file nor the journal has.
    ///
    /// An added row may be the edit of that row. A retried row may be its original only in a batch of d329190, whose
    /// corrections closed nothing.
    pub async fn check_unrecorded_rows(&self, registration: &Registration, adds_rows: bool) -> Result<()> {
        let outcome = self.find_batch_marker(registration, registration.get_lowest_sender()).await?;
        // No row precedes the marker. A node can hide the marker, but not an entry of a statement.
        let after_height = match outcome.as_ref().and_then(|outcome| outcome.get_receipt()) {
            Some(marker) if marker.kind == TransactionKind::Cancel && !adds_rows => return Ok(()),
            Some(marker) => marker.height,
            None => self.get_bound().await?.unwrap_or(0),
        };
        let last_height = self.client.get_linearizable_height().await?;
        let mut row = self.find_unknown_row(after_height, last_height).await?;
        if row.is_none() && allows_earlier_releases(&self.client.get_window()?) {
            row = self.find_row_of_other_sender(registration, after_height, adds_rows).await?;
        }
        if let Some(RowId { from, to, amount, .. }) = row {
            bail!(
                "another copy of the file has added or corrected rows, and has paid this one: from {from}, to {to}, \
                 amount {amount}. Continue the batch with that version of the file"
            );
        }
        Ok(())
    }

    /// Fails if a sender without a marker has paid a row of this batch. Earlier releases mark only the 16 lowest
    /// senders of a file.
    pub async fn check_unmarked_senders(&self) -> Result<()> {
        let window = self.client.get_window()?;
        if !allows_earlier_releases(&window) {
            return Ok(());
        }
        let after_height = self.get_bound().await?.unwrap_or(0).max(window.upgrade_height);
        let last_height = self.client.get_linearizable_height().await?;
        if after_height >= last_height {
            return Ok(());
        }
        let row = self.find_unknown_row(after_height, last_height).await;
        let row = row.context("cannot verify that no earlier release has used this batch id; give its --created-at")?;
        if let Some(RowId { from, to, amount, .. }) = row {
            bail!(
                "batch id {:?} was already used for other rows, such as: from {from}, to {to}, amount {amount}. Continue \
                 that batch with its first file or its --journal, and give a new batch a new --batch-id",
                self.batch_id
            );
        }
        Ok(())
    }

    /// Whether `reference` is that of `row`, or of a later equal row, which can settle while `row` is rejected or pending.
    /// `unpaid_count` is at least the number of rejections and cancels of these rows.
    fn is_row_reference(&self, row: RowId, reference: Reference, unpaid_count: u32) -> bool {
        (0..=MAX_SKIPPED_OCCURRENCES).any(|skipped_count| {
            let row = RowId { occurrence: row.occurrence + skipped_count, ..row };
            let limit = if skipped_count == 0 { MAX_GENERATIONS } else { MAX_GENERATIONS_OF_LATER_OCCURRENCE };
            let orders = Order { row, generation: 0, unused_through: None }.list_generations();
            let mut orders = orders.take(limit.min(unpaid_count + 1) as usize);
            orders.any(|order| order.derive_reference(&self.batch_id) == reference)
        })
    }

    /// A paid row of this batch whose sender neither the file nor the journal has. An unpaid, added row may be its edit,
    /// and without `adds_rows` a retried row may be its original.
    async fn find_row_of_other_sender(
        &self,
        registration: &Registration,
        after_height: Height,
        adds_rows: bool,
    ) -> Result<Option<RowId>> {
        let (rows, matches) = (self.get_rows(), self.match_rows()?);
        let mut senders = BTreeSet::from_iter(rows.iter().map(|row| row.from));
        let unpaid_rows = {
            let journal = self.journal.lock();
            let first_rows: HashSet<_> = journal.get_first_attempts().iter().map(Attempt::get_row).collect();
            let is_unpaid =
                |index: Option<usize>| index.is_none_or(|index| !journal.get_attempts()[index].is_settled());
            let unpaid_rows =
                Vec::from_iter(rows.iter().zip(matches).filter_map(|(row, index)| is_unpaid(index).then_some(*row)));
            if adds_rows && unpaid_rows.iter().all(|row| first_rows.contains(row)) {
                return Ok(None);
            }
            senders.extend(journal.get_attempts().iter().map(|attempt| attempt.get_row().from));
            unpaid_rows
        };
        let window = self.client.get_window()?;
        let scanned_rows =
            self.scan_paid_rows(after_height.max(window.upgrade_height), window.height, &senders, &unpaid_rows).await?;
        self.find_row_of_batch(registration, scanned_rows).await
    }

    /// Skips the `rows` whose sender has the marker of another file, because a batch id belongs to its sender.
    async fn find_row_of_batch(&self, registration: &Registration, rows: Vec<RowId>) -> Result<Option<RowId>> {
        for row in rows {
            let marker = self.find_batch_marker(registration, row.from).await?;
            if marker.is_none_or(|marker| registration.is_marker(&marker)) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// For each sender but `known_senders`, one row with this batch id that it has paid in these heights. It reads every
    /// block, because the ledger indexes a transfer only by its two accounts. Only blocks show rejections, so it also
    /// returns the result of [`Self::list_paid_equal_rows`], and the paid rows of an [`OccurrenceSearch`], for any sender.
    async fn scan_paid_rows(
        &self,
        after_height: Height,
        last_height: Height,
        known_senders: &BTreeSet<AccountId>,
        unpaid_rows: &[RowId],
    ) -> Result<Vec<RowId>> {
        let describe_failure = || format!("cannot search blocks {} to {last_height} for rows", after_height + 1);
        let mut blocks = self.client.stream_blocks(after_height + 1..=last_height);
        // Each generation follows a rejection or cancel of its sender, so most transfers need 17 hashes instead of 256.
        let (mut unpaid_counts, mut rows) = (HashMap::<AccountId, u32>::new(), BTreeMap::new());
        let (known_rows, mut rejected_rows) = (self.list_known_rows(), HashSet::new());
        let mut known_counts = HashMap::<RowId, u32>::new();
        for row in BTreeSet::from_iter(&known_rows) {
            let count = known_counts.entry(row.get_group_id()).or_default();
            *count += u32::from(row.occurrence == *count);
        }
        let (known_ids, mut search) = (
            self.list_receipt_ids(),
            OccurrenceSearch::new(&self.batch_id, unpaid_rows, &known_rows, self.client.get_state_directory()),
        );
        while let Some((header, receipts)) = blocks.try_next().await.with_context(describe_failure)? {
            for receipt in receipts.iter().filter(|receipt| receipt.get_kind() == Some(TransactionKind::Transfer)) {
                if receipt.get_consumed_payment().is_some() && !known_ids.contains(&receipt.id) {
                    search.add_transfer(build_group_id(receipt), receipt.reference, receipt.is_settled()).await;
                }
            }
            for receipt in receipts.iter().filter(|receipt| !receipt.is_settled()) {
                let group_id = build_group_id(receipt);
                let row = RowId { occurrence: known_counts.get(&group_id).copied().unwrap_or(0), ..group_id };
                if self.is_row_reference(row, receipt.reference, 0) {
                    rejected_rows.insert(row);
                }
            }
            for receipt in receipts.iter().filter(|receipt| !known_senders.contains(&receipt.from.get())) {
                let Some(id) = receipt.get_consumed_payment() else { continue };
                if !receipt.is_settled() || receipt.get_kind() == Some(TransactionKind::Cancel) {
                    let count = unpaid_counts.entry(id.from).or_default();
                    *count = MAX_GENERATIONS.min(*count + 1);
                } else if receipt.get_kind() == Some(TransactionKind::Transfer) {
                    let row = build_group_id(receipt);
                    if self.is_row_reference(row, id.reference, unpaid_counts.get(&id.from).copied().unwrap_or(0)) {
                        rows.insert(id.from, row);
                    }
                }
            }
            let block_count = header.height - after_height;
            if block_count.is_multiple_of(BLOCKS_PER_PROGRESS_LINE) {
                print_progress!(
                    "{block_count} of {} blocks searched for rows of this batch",
                    last_height - after_height
                );
            }
        }
        let mut are_settled = search.find_rows().await;
        are_settled.retain(|row, _| !known_rows.contains(row));
        let unsettled_rows = are_settled.iter().filter_map(|(row, is_settled)| (!is_settled).then_some(*row)).collect();
        self.fetch_settlements(unsettled_rows, &mut are_settled).await?;
        rows.extend(are_settled.into_iter().filter_map(|(row, is_settled)| is_settled.then_some((row.from, row))));
        Ok(rows.into_values().chain(self.list_paid_equal_rows(rejected_rows, &known_rows).await?).collect())
    }

    /// For each sender, one paid row outside `known_rows` that equals one of `rejected_rows`. Any number of rejected
    /// occurrences can precede it, so the looked-up range doubles until its new part has no result.
    async fn list_paid_equal_rows(
        &self,
        mut rejected_rows: HashSet<RowId>,
        known_rows: &HashSet<RowId>,
    ) -> Result<Vec<RowId>> {
        let (mut offsets, mut paid_rows) = (1..2, BTreeMap::new());
        while !rejected_rows.is_empty() {
            let list_rows =
                |&row: &RowId| offsets.clone().map(move |offset| RowId { occurrence: row.occurrence + offset, ..row });
            let mut are_settled = HashMap::new();
            self.fetch_settlements(rejected_rows.iter().flat_map(list_rows).collect(), &mut are_settled).await?;
            let is_paid = |row: &&RowId| are_settled[*row] && !known_rows.contains(row);
            paid_rows.extend(are_settled.keys().filter(is_paid).map(|row| (row.from, *row)));
            let group_ids: HashSet<_> = are_settled.keys().map(|row| row.get_group_id()).collect();
            rejected_rows.retain(|row| group_ids.contains(&row.get_group_id()) && !paid_rows.contains_key(&row.from));
            offsets = offsets.end..2 * offsets.end;
        }
        Ok(paid_rows.into_values().collect())
    }

    /// The rows of the file and of the journal.
    fn list_known_rows(&self) -> HashSet<RowId> {
        let mut rows: HashSet<_> = self.get_rows().iter().copied().collect();
        rows.extend(self.journal.lock().get_attempts().iter().map(Attempt::get_row));
        rows
    }

    fn list_receipt_ids(&self) -> HashSet<TransactionId> {
        self.journal.lock().get_attempts().iter().filter_map(|attempt| attempt.receipt_id).collect()
    }

    async fn find_batch_marker(
        &self,
        registration: &Registration,
        from: AccountId,
    ) -> Result<Option<TransactionOutcome>> {
        let mut markers =
            [Payment { unused_through: self.get_bound().await?, ..registration.build_marker(from, &self.batch_id) }];
        Ok(self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?.remove(0))
    }

    /// A row of this batch that a sender has paid in these heights, and that neither the file nor the journal has.
    async fn find_unknown_row(&self, after_height: Height, last_height: Height) -> Result<Option<RowId>> {
        let (known_rows, known_ids) = (self.list_known_rows(), self.list_receipt_ids());
        let find_row = |receipt: ReceiptView| {
            if receipt.kind != TransactionKind::Transfer || known_ids.contains(&receipt.id) {
                return None;
            }
            let (from, to, amount) = (receipt.from, receipt.to?, receipt.amount.0);
            let row =
                (0..).map(|occurrence| RowId { from, to, amount, occurrence }).find(|row| !known_rows.contains(row))?;
            self.is_row_reference(row, receipt.reference, MAX_GENERATIONS).then_some(row)
        };
        let search_statement = |from: AccountId| async move {
            let inspect = |sent: &SentPayments| sent.list_receipts().find_map(find_row);
            let row = self.client.read_sent_payments(from, after_height, last_height, inspect).await;
            row.with_context(|| format!("cannot read the statement of account {from}"))
        };
        let senders = BTreeSet::from_iter(known_rows.iter().map(|row| row.from));
        let searches = Vec::from_iter(senders.into_iter().map(search_statement));
        let mut results = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEARCHES);
        while let Some(row) = results.try_next().await? {
            if row.is_some() {
                return Ok(row);
            }
        }
        Ok(None)
    }
}
