//! Finds rows that an earlier release paid from a version of the file that the ledger does not record (K23).

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::{CheckOptions, ClientError, Payment, SentPayments, TransactionOutcome};
use qledger_schema::{Direction, ReceiptView};
use qledger_types::{AccountId, Height, Reference, TransactionKind};

use super::attempt::Attempt;
use super::batch::{Order, Registration, RowId};
use super::sender::{CHUNK_SIZE, Sender};

/// Each takes several round trips, also for an empty statement.
pub const MAX_CONCURRENT_SEARCHES: usize = 32;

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
        let last_height = self.client.get_verified_height();
        let mut row = self.find_unknown_row(after_height, last_height).await?;
        let window = self.client.get_window()?;
        // Nodes refuse `pay` of an earlier release under rule version 3.
        if row.is_none() && (window.rule_version < 3 || after_height < window.last_unprotected_height) {
            row = self.find_row_of_other_sender(registration, after_height).await?;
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
    /// senders of a file. They run on any chain whose genesis has a rule version below 3: after the upgrade, a node's
    /// refusal depends on their request headers, which a proxy can change.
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

    fn is_row_reference(&self, row: RowId, reference: Reference) -> bool {
        let mut orders = Order { row, generation: 0, unused_through: None }.list_generations();
        orders.any(|order| order.derive_reference(&self.batch_id) == reference)
    }

    /// A row of this batch that the recipient of an unpaid, added row has received from a sender that neither the file
    /// nor the journal has. The added row may be its edit.
    async fn find_row_of_other_sender(
        &self,
        registration: &Registration,
        after_height: Height,
    ) -> Result<Option<RowId>> {
        let (rows, matches) = (self.get_rows(), self.match_rows()?);
        let (mut senders, mut recipients) = (BTreeSet::from_iter(rows.iter().map(|row| row.from)), BTreeSet::new());
        {
            let journal = self.journal.lock();
            let first_rows: HashSet<_> = journal.get_first_attempts().iter().map(Attempt::get_row).collect();
            let is_unpaid =
                |index: Option<usize>| index.is_none_or(|index| !journal.get_attempts()[index].is_settled());
            let added_rows =
                rows.iter().zip(matches).filter(|(row, index)| !first_rows.contains(row) && is_unpaid(*index));
            recipients.extend(added_rows.map(|(row, _)| row.to));
            senders.extend(journal.get_attempts().iter().map(|attempt| attempt.get_row().from));
        }
        let searches =
            Vec::from_iter(recipients.into_iter().map(|to| self.list_received_rows(to, after_height, &senders)));
        let mut results = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEARCHES);
        while let Some(received_rows) = results.try_next().await? {
            for row in received_rows {
                // A batch id belongs to its sender, whose marker shows a batch of its own.
                if self
                    .find_batch_marker(registration, row.from)
                    .await?
                    .is_none_or(|marker| registration.is_marker(&marker))
                {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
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

    /// For each sender but `known_senders`, one row with this batch id that it has paid to `to` after `after_height`.
    async fn list_received_rows(
        &self,
        to: AccountId,
        after_height: Height,
        known_senders: &BTreeSet<AccountId>,
    ) -> Result<Vec<RowId>> {
        let describe_failure = || format!("cannot read the statement of account {to}");
        let mut after_entry = match self.client.get_balance_at(to, after_height).await {
            Err(ClientError::NoAccount { .. }) => None,
            balance => Some(balance.with_context(describe_failure)?.entry_count),
        };
        let mut rows = BTreeMap::new();
        while let Some(last_entry) = after_entry {
            let page = self.client.get_statement(to, last_entry, CHUNK_SIZE).await.with_context(describe_failure)?;
            for entry in page.entries.iter().filter(|entry| entry.kind == TransactionKind::Transfer) {
                let Some(from) = entry.counterparty.filter(|from| !known_senders.contains(from)) else { continue };
                let row = RowId { from, to, amount: entry.amount.0, occurrence: 0 };
                if entry.direction == Direction::Credit && self.is_row_reference(row, entry.reference) {
                    rows.insert(from, row);
                }
            }
            after_entry = page.next_after_entry;
        }
        Ok(rows.into_values().collect())
    }

    /// A row of this batch that a sender has paid in these heights, and that neither the file nor the journal has.
    async fn find_unknown_row(&self, after_height: Height, last_height: Height) -> Result<Option<RowId>> {
        let mut known_rows: HashSet<_> = self.get_rows().iter().copied().collect();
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
            self.is_row_reference(row, receipt.reference).then_some(row)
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
