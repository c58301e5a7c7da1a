//! Rows that an earlier release signed under rule version 1. Their references were random, so no lookup finds them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use qledger_client::SentPayments;
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, MAX_LIFETIME, TransactionKind};

use super::attempt::Attempt;
use super::sender::{MAX_CONCURRENT_CHUNKS, Sender};
use super::unique::Candidate;

impl Sender {
    /// Sends the journaled bytes of every transaction that has no result.
    pub async fn resend_transactions(self: &Arc<Self>) -> Result<()> {
        let unresolved = self.list_unresolved(Attempt::get_transaction);
        let resend_chunk = |sender: Arc<Self>, chunk: Vec<_>| async move {
            let (indexes, transactions): (Vec<_>, Vec<_>) = chunk.into_iter().unzip();
            let outcomes = sender.client.submit_transactions(&transactions).await;
            sender.record_outcomes(indexes.into_iter().zip(outcomes))
        };
        self.run_chunks("sent again", &unresolved, MAX_CONCURRENT_CHUNKS, resend_chunk).await.map(drop)
    }

    /// Fails if a run with another journal may have paid one of `candidates` before the upgrade (K23).
    pub async fn check_version_1_history(&self, candidates: &[Candidate]) -> Result<()> {
        let (bound, upgrade_height) = (self.get_bound().await?.unwrap_or(0), self.client.get_window()?.upgrade_height);
        if bound >= upgrade_height {
            return Ok(());
        }
        let last_height = self.client.get_verified_height().min(upgrade_height + MAX_LIFETIME);
        let journaled_ids: HashSet<_> = (self.journal.lock().get_attempts().iter())
            .filter_map(|attempt| Some(attempt.get_transaction()?.body.compute_id(&self.client.get_chain_id())))
            .collect();
        let mut rows_by_sender = BTreeMap::<AccountId, HashSet<_>>::new();
        for (order, _) in candidates {
            rows_by_sender.entry(order.row.from).or_default().insert((Some(order.row.to), order.row.amount));
        }
        for (from, rows) in rows_by_sender {
            let is_equal_payment = |receipt: &ReceiptView| {
                !receipt.unique
                    && receipt.kind == TransactionKind::Transfer
                    && (bound + 1..=last_height).contains(&receipt.height)
                    && rows.contains(&(receipt.to, receipt.amount.0))
                    && !journaled_ids.contains(&receipt.id)
            };
            let find_payment = |sent: &SentPayments| sent.list_receipts().find(is_equal_payment);
            let payment = self.client.read_sent_payments(from, bound, last_height, find_payment).await;
            let message = "cannot verify that the batch was not paid under rule version 1; give its --created-at";
            if let Some(ReceiptView { to: Some(to), amount, height, .. }) = payment.context(message)? {
                bail!(
                    "this batch may have been paid under rule version 1: account {from} paid {} to account {to} in \
                     block {height}. Continue that batch with its --journal. If this one was created after the upgrade \
                     in block {upgrade_height}, give its --created-at",
                    amount.0
                );
            }
        }
        Ok(())
    }
}
