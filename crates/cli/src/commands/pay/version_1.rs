//! Pays rows with transactions of version 1. They consume no reference, so only the journal prevents a second payment.

use std::sync::Arc;

use anyhow::Result;
use qledger_types::{Action, Height, Reference, Transaction, TransactionBody};
use tokio::task::block_in_place;

use super::attempt::Attempt;
use super::batch::RowId;
use super::input::Payment;
use super::journal::{Entry, SignedRow};
use super::sender::{MAX_CONCURRENT_CHUNKS, Sender};
use crate::sending::SenderKeys;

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

    pub async fn send_transactions(self: &Arc<Self>, matches: Vec<Option<usize>>) -> Result<()> {
        self.print_earlier_count();
        let mut work = Vec::from_iter(self.rows.iter().copied().zip(matches));
        work.retain(|(_, index)| {
            let journal = self.journal.lock();
            self.needs_attempt(index.map(|index| &journal.get_attempts()[index]))
        });
        let senders = work.iter().map(|(row, _)| row.from).collect();
        let keys = Arc::new(SenderKeys::load_keys(&self.client, &self.arguments.key_paths, senders).await?);
        let send_chunk = |sender: Arc<Self>, chunk| sender.sign_and_submit(Arc::clone(&keys), chunk);
        self.run_chunks("sent", &work, MAX_CONCURRENT_CHUNKS, send_chunk).await.map(drop)
    }

    /// `work` holds each row and the index of the attempt that it replaces.
    async fn sign_and_submit(self: Arc<Self>, keys: Arc<SenderKeys>, work: Vec<(RowId, Option<usize>)>) -> Result<()> {
        let expiry_height = self.client.get_signing_height().await? + self.arguments.lifetime;
        let sign_rows =
            || work.iter().map(|(row, _)| self.sign_row(&keys, row, expiry_height)).collect::<Result<Vec<_>>>();
        let transactions = block_in_place(sign_rows)?;
        let build_record =
            |((RowId { from, to, amount, .. }, replaced_index), transaction): (_, &Transaction)| SignedRow {
                payment: Payment { from, to, amount, reference: String::new() },
                transaction_bytes: zerocopy::transmute!(*transaction),
                replaced_index,
            };
        let first_index =
            self.append_entry(Entry::Signed(work.into_iter().zip(&transactions).map(build_record).collect()))?;
        self.record_outcomes((first_index..).zip(self.client.submit_transactions(&transactions).await))
    }

    /// The reference is random, so that equal rows get distinct ids.
    fn sign_row(&self, keys: &SenderKeys, row: &RowId, expiry_height: Height) -> Result<Transaction> {
        let (key, action) = (keys.get_key(row.from), Action::Transfer { to: row.to, amount: row.amount });
        let body =
            TransactionBody::new(row.from, key.get_public_key(), action, Reference(rand::random()), expiry_height);
        let body = TransactionBody { deadline_ms: self.arguments.deadline_ms.unwrap_or(0).into(), ..body };
        Ok(body.try_sign(&self.client.get_chain_id(), &key)?)
    }
}
