//! Rows that an earlier release signed under rule version 1. Their references were random, so no lookup finds them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::SentPayments;
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Height, MAX_LIFETIME, Receipt, TransactionId, TransactionKind};

use super::attempt::{Attempt, Resolution};
use super::batch::{Order, RowId, build_alias_search};
use super::matching::map_current_attempts;
use super::sender::{MAX_CONCURRENT_CHUNKS, Sender};
use super::unrecorded::MAX_CONCURRENT_SEARCHES;

/// A transfer of rule version 1 may have paid a row. A repetition of the command finds it again.
#[derive(Debug, thiserror::Error)]
pub enum Version1PaymentError {
    #[error(
        "this batch may have been paid under rule version 1: account {from} paid {amount} to account {to} in block \
         {height}. Continue that batch with its latest --journal. If this one was created after that block, give its \
         --created-at"
    )]
    EqualTransfer { from: AccountId, to: AccountId, amount: u64, height: Height },
    #[error(
        "the journal lacks the transfer {id} in block {height}, and any later one may be such a payment too. This \
         batch can neither pay that row nor report it as rejected. Stop the batch with --cancel, unless you have. Then \
         pay a row in a new batch only if the senders' statements show no version of it"
    )]
    UnknownTransfer { id: TransactionId, height: Height },
}

impl Sender {
    /// Fails if journaled bytes can still settle beside the unique payments of another copy (K26).
    pub async fn check_unique_retries(&self, matches: &[Option<usize>]) -> Result<()> {
        let (window, unresolved) = (self.client.get_window()?, self.list_unresolved(Attempt::get_transaction));
        let expiry_height = unresolved.iter().map(|(_, transaction)| transaction.body.expiry_height.get()).max();
        let Some(expiry_height) = expiry_height.filter(|height| *height > window.height) else { return Ok(()) };
        let ((registration, _), unused_through) = (self.build_registration(), Some(window.upgrade_height));
        let senders = registration.get_senders().iter().copied().collect();
        self.find_missing_markers(&registration, &senders, unused_through).await?;
        let is_version_1 = |index: usize| self.journal.lock().get_attempts()[index].get_order().is_none();
        let rows = self.get_rows();
        let rows = rows.iter().zip(matches).filter(|(_, index)| index.is_some_and(is_version_1));
        let orders = Vec::from_iter(rows.map(|(&row, _)| Order { row, generation: 0, unused_through }));
        let payments = Vec::from_iter(orders.iter().map(|order| order.build_payment(&self.batch_id)));
        let find_alias = build_alias_search(&orders, &self.batch_id, true);
        ensure!(
            self.client.find_results(&payments, &find_alias).await?.iter().all(Option::is_none),
            "another copy of the file has signed a row that this journal holds under rule version 1. Run the same \
             command again after height {expiry_height}, when those transactions have expired"
        );
        Ok(())
    }

    /// Sends the journaled bytes of every transaction that has no result.
    pub async fn resend_transactions(self: &Arc<Self>) -> Result<()> {
        let unresolved = self.list_unresolved(Attempt::get_transaction);
        let resend_chunk = |sender: Arc<Self>, chunk: Vec<_>| async move {
            let (indexes, transactions): (Vec<_>, Vec<_>) = chunk.into_iter().unzip();
            let outcomes = sender.client.submit_sole_signings(&transactions).await;
            sender.record_outcomes(indexes.into_iter().zip(outcomes))
        };
        self.run_chunks("sent again", &unresolved, MAX_CONCURRENT_CHUNKS, &self.stop_reason, resend_chunk)
            .await
            .map(drop)
    }

    /// Fails if a run with another journal may have paid one of `rows` before the upgrade (K23).
    ///
    /// `includes_originals` adds the journal's rows that the file lacks, because each of `rows` may be their correction.
    pub async fn check_version_1_history(&self, mut rows: Vec<RowId>, includes_originals: bool) -> Result<()> {
        let Some((bound, last_height)) = self.fetch_version_1_heights().await? else { return Ok(()) };
        let journaled_ids = self.list_version_1_ids();
        if includes_originals && !rows.is_empty() {
            rows.extend(self.list_original_rows());
        }
        let mut rows_by_sender = BTreeMap::<AccountId, HashSet<_>>::new();
        for row in rows {
            rows_by_sender.entry(row.from).or_default().insert((Some(row.to), row.amount));
        }
        let journaled_ids = &journaled_ids;
        let search_statement = |(from, rows): (AccountId, HashSet<_>)| async move {
            let is_equal_payment = |receipt: &ReceiptView| {
                !receipt.unique
                    && receipt.kind == TransactionKind::Transfer
                    && (bound + 1..=last_height).contains(&receipt.height)
                    && rows.contains(&(receipt.to, receipt.amount.0))
                    && !journaled_ids.contains(&receipt.id)
            };
            let find_payment = |sent: &SentPayments| sent.list_receipts().find(is_equal_payment);
            self.client.read_sent_payments(from, bound, last_height, find_payment).await
        };
        let searches = Vec::from_iter(rows_by_sender.into_iter().map(search_statement));
        let mut results = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEARCHES);
        while let Some(payment) = results.next().await {
            let message = "cannot verify that the batch was not paid under rule version 1; give its --created-at";
            if let Some(ReceiptView { from, to: Some(to), amount, height, .. }) = payment.context(message)? {
                bail!(Version1PaymentError::EqualTransfer { from, to, amount: amount.0, height });
            }
        }
        Ok(())
    }

    /// Fails if another copy may have paid, under rule version 1, another version of one of `rows` or of a row that the
    /// file lacks. An edit can change every field, so any transfer of that time may be one.
    pub async fn check_version_1_corrections(&self, rows: &[RowId]) -> Result<()> {
        let all_rows = rows.iter().copied().chain(self.list_original_rows());
        let group_ids: HashSet<_> = all_rows.map(RowId::get_group_id).collect();
        let find_result_height = |attempt: &Attempt| {
            let transaction = attempt.get_transaction().filter(|_| group_ids.contains(&attempt.get_row()))?;
            let is_expired = attempt.resolution == Some(Resolution::Expired);
            let height = attempt.get_rejection_height().or(is_expired.then(|| transaction.body.expiry_height.get()))?;
            Some((height, attempt.get_row()))
        };
        let first_result = self.journal.lock().get_attempts().iter().filter_map(find_result_height).min();
        let scan_start = first_result.into_iter().chain(self.find_added_row(rows)).min();
        let Some((start_height, row)) = scan_start.filter(|_| !rows.is_empty()) else { return Ok(()) };
        let Some((bound, last_height)) = self.fetch_version_1_heights().await? else { return Ok(()) };
        let (first_height, journaled_ids) = (start_height.max(bound) + 1, self.list_version_1_ids());
        if first_height > last_height {
            return Ok(());
        }
        let RowId { from, to, amount, .. } = row;
        let message = format!(
            "cannot verify that no copy of this journal paid another version of this row under rule version 1: from \
             {from}, to {to}, amount {amount}"
        );
        let is_unknown_transfer = |receipt: &&Receipt| {
            receipt.is_settled()
                && receipt.get_kind() == Some(TransactionKind::Transfer)
                && receipt.get_consumed_payment().is_none()
                && !journaled_ids.contains(&receipt.id)
        };
        let mut blocks = self.client.stream_blocks(first_height..=last_height);
        while let Some((header, receipts)) = blocks.try_next().await.with_context(|| message.clone())? {
            if let Some(Receipt { id, .. }) = receipts.iter().find(is_unknown_transfer) {
                return Err(Version1PaymentError::UnknownTransfer { id: *id, height: header.height }).context(message);
            }
        }
        Ok(())
    }

    /// One of `rows` that the journal has not signed under rule version 1, after a height that precedes every such signing.
    fn find_added_row(&self, rows: &[RowId]) -> Option<(Height, RowId)> {
        let (journal, mut row_counts) = (self.journal.lock(), HashMap::<RowId, u32>::new());
        for attempt in journal.get_attempts() {
            if attempt.get_transaction().is_some() && attempt.replaced_index.is_none() {
                *row_counts.entry(attempt.get_row()).or_default() += 1;
            }
        }
        let row =
            rows.iter().find(|row| row_counts.get(&row.get_group_id()).is_none_or(|count| row.occurrence >= *count))?;
        let transactions = journal.get_attempts().iter().filter_map(Attempt::get_transaction);
        let expiry_height = transactions.map(|transaction| transaction.body.expiry_height.get()).min()?;
        Some((expiry_height.saturating_sub(MAX_LIFETIME), *row))
    }

    /// The batch's bound, and the last height that can execute a row of version 1. `None` if the bound excludes such rows.
    async fn fetch_version_1_heights(&self) -> Result<Option<(Height, Height)>> {
        let (bound, upgrade_height) = (self.get_bound().await?.unwrap_or(0), self.client.get_window()?.upgrade_height);
        if bound >= upgrade_height {
            return Ok(None);
        }
        // A node that is behind may lack the last blocks that can execute such a transfer.
        if self.client.get_verified_height() < upgrade_height + MAX_LIFETIME {
            self.client.get_linearizable_height().await?;
        }
        Ok(Some((bound, self.client.get_verified_height().min(upgrade_height + MAX_LIFETIME))))
    }

    fn list_version_1_ids(&self) -> HashSet<TransactionId> {
        (self.journal.lock().get_attempts().iter())
            .filter_map(|attempt| Some(attempt.get_transaction()?.body.compute_id(&self.client.get_chain_id())))
            .collect()
    }

    /// The journal's rows that the file lacks, also those that a marker has closed: it excludes no transfer of version 1.
    fn list_original_rows(&self) -> Vec<RowId> {
        let file_rows: HashSet<_> = self.get_rows().iter().copied().collect();
        let journaled_rows = map_current_attempts(self.journal.lock().get_attempts()).into_keys();
        journaled_rows.filter(|row| !file_rows.contains(row)).collect()
    }
}
