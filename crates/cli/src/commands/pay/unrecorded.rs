//! Finds rows that an earlier release paid from a version of the file that the ledger does not record (K23).

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::{CheckOptions, Payment, SentPayments};
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Height, TransactionKind};

use super::attempt::Attempt;
use super::batch::{Order, Registration, RowId};
use super::sender::Sender;

/// Each takes several round trips, also for an empty statement.
const MAX_CONCURRENT_SEARCHES: usize = 32;

impl Sender {
    /// Fails if a sender has paid a row of this batch that neither the file nor the journal has.
    ///
    /// An added row may be the edit of that row. A retried row may be its original only in a batch of d329190, whose
    /// corrections closed nothing.
    pub async fn check_unrecorded_rows(&self, registration: &Registration, adds_rows: bool) -> Result<()> {
        let marker = registration.build_marker(registration.get_lowest_sender(), &self.batch_id);
        let mut markers = [Payment { unused_through: self.get_bound().await?, ..marker }];
        let outcome = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?.remove(0);
        // No row precedes the marker. A node can hide the marker, but not an entry of a statement.
        let after_height = match outcome.as_ref().and_then(|outcome| outcome.get_receipt()) {
            Some(marker) if marker.kind == TransactionKind::Cancel && !adds_rows => return Ok(()),
            Some(marker) => marker.height,
            None => self.get_bound().await?.unwrap_or(0),
        };
        let last_height = self.client.get_verified_height();
        if let Some(RowId { from, to, amount, .. }) = self.find_unknown_row(after_height, last_height).await? {
            bail!(
                "another copy of the file has added or corrected rows, and has paid this one: from {from}, to {to}, \
                 amount {amount}. Continue the batch with that version of the file"
            );
        }
        Ok(())
    }

    /// Fails if a sender without a marker has paid a row of this batch. Earlier releases mark only the 16 lowest
    /// senders of a file. They run on any chain whose genesis has a rule version below 3.
    pub async fn check_unmarked_senders(&self) -> Result<()> {
        let window = self.client.get_window()?;
        let after_height = self.get_bound().await?.unwrap_or(0).max(window.upgrade_height);
        if after_height >= window.height || (window.rule_version >= 3 && window.last_unprotected_height == 0) {
            return Ok(());
        }
        let row = self.find_unknown_row(after_height, window.height).await;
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

    /// A row of this batch that a sender has paid in these heights, and that neither the file nor the journal has.
    async fn find_unknown_row(&self, after_height: Height, last_height: Height) -> Result<Option<RowId>> {
        let mut known_rows: HashSet<_> = self.rows.iter().copied().collect();
        known_rows.extend(self.journal.lock().get_attempts().iter().map(Attempt::get_row));
        let known_ids: HashSet<_> =
            self.journal.lock().get_attempts().iter().filter_map(|attempt| attempt.receipt_id).collect();
        let find_row = |receipt: ReceiptView| {
            if receipt.kind != TransactionKind::Transfer || known_ids.contains(&receipt.id) {
                return None;
            }
            let (from, to, amount) = (receipt.from, receipt.to?, receipt.amount.0);
            let row =
                (0..).map(|occurrence| RowId { from, to, amount, occurrence }).find(|row| !known_rows.contains(row))?;
            let mut orders = Order { row, generation: 0, unused_through: None }.list_generations();
            orders.any(|order| order.derive_reference(&self.batch_id) == receipt.reference).then_some(row)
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
