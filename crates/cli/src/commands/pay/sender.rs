//! Signs, journals and submits payments in concurrent chunks.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use qledger_client::{Client, TransactionOutcome};
use qledger_schema::ReceiptView;
use qledger_types::{Action, Reference, TransactionBody};
use tokio::task::{JoinSet, block_in_place};

use super::input::PaymentRow;
use super::journal::{Attempt, Entry, Journal, Resolution};
use crate::output::print_progress;
use crate::sending::SenderKeys;

const CHUNK_SIZE: usize = 8192;
/// Half of the largest block is in flight at most.
const MAX_CONCURRENT_CHUNKS: usize = 32;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub struct Sender {
    client: Client,
    pub rows: Vec<PaymentRow>,
    pub journal: Mutex<Journal>,
    /// Why a transaction has no result. No new chunk starts once it is set.
    pub stop_reason: OnceLock<String>,
    resolved_count: AtomicUsize,
}

impl Sender {
    pub fn new(client: Client, rows: Vec<PaymentRow>, journal: Journal) -> Arc<Self> {
        Arc::new(Self { client, rows, journal: journal.into(), stop_reason: OnceLock::new(), resolved_count: 0.into() })
    }

    /// Sends the journaled bytes of every attempt that has no result.
    pub async fn resend_unresolved(self: &Arc<Self>) -> Result<()> {
        let indexes: Vec<_> = (self.journal.lock().get_attempts().iter().enumerate())
            .filter_map(|(index, attempt)| attempt.resolution.is_none().then_some(index))
            .collect();
        self.run_chunks("resent", &indexes, |sender, chunk| async move { sender.submit_attempts(chunk).await }).await
    }

    /// `work` holds each row's index and the index of the attempt that it replaces.
    pub async fn send_rows(
        self: &Arc<Self>,
        signer: SenderKeys,
        lifetime: u64,
        work: &[(usize, Option<usize>)],
    ) -> Result<()> {
        let signer = Arc::new(signer);
        let send_chunk = |sender: Arc<Self>, chunk: Vec<_>| {
            let signer = Arc::clone(&signer);
            async move {
                let expiry_height = sender.client.get_latest_header().await?.height + lifetime;
                let indexes = block_in_place(|| sender.sign_rows(&signer, &chunk, expiry_height))?;
                sender.submit_attempts(indexes).await
            }
        };
        self.run_chunks("new", work, send_chunk).await
    }

    async fn run_chunks<T: Clone, F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        label: &str,
        items: &[T],
        start_chunk: impl Fn(Arc<Self>, Vec<T>) -> F,
    ) -> Result<()> {
        let (mut chunks, mut tasks) = (items.chunks(CHUNK_SIZE), JoinSet::new());
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        self.resolved_count.store(0, Ordering::Relaxed);
        loop {
            while tasks.len() < MAX_CONCURRENT_CHUNKS
                && self.stop_reason.get().is_none()
                && let Some(chunk) = chunks.next()
            {
                tasks.spawn(start_chunk(Arc::clone(self), chunk.to_vec()));
            }
            tokio::select! {
                biased;
                joined = tasks.join_next() => {
                    let Some(result) = joined else { return Ok(()) };
                    if let Err(error) = result? {
                        self.stop_reason.get_or_init(|| format!("{error:#}"));
                    }
                }
                _ = ticks.tick() => {
                    let resolved_count = self.resolved_count.load(Ordering::Relaxed);
                    print_progress!("{resolved_count} of {} {label} payments have a result", items.len());
                }
            }
        }
    }

    /// Returns the indexes of the new attempts, which are durable.
    fn sign_rows(
        &self,
        signer: &SenderKeys,
        work: &[(usize, Option<usize>)],
        expiry_height: u64,
    ) -> Result<Vec<usize>> {
        let payments: Vec<_> = work.iter().map(|(row_index, _)| &self.rows[*row_index].payment).collect();
        let transactions = payments.iter().map(|payment| {
            let (key, action) =
                (signer.get_key(payment.from), Action::Transfer { to: payment.to, amount: payment.amount });
            let body = TransactionBody::new(
                payment.from,
                key.get_public_key(),
                action,
                Reference(rand::random()),
                expiry_height,
            );
            body.try_sign(&self.client.get_chain_id(), &key)
        });
        let transactions: Vec<_> = transactions.collect::<Result<_, _>>()?;
        let attempts = payments.into_iter().zip(transactions).zip(work).map(|((payment, transaction), item)| Attempt {
            payment: payment.clone(),
            transaction_bytes: zerocopy::transmute!(transaction),
            replaced_index: item.1,
            resolution: None,
        });
        let (entry, mut journal) = (Entry::Signed(attempts.collect()), self.journal.lock());
        let first_index = journal.get_attempts().len();
        journal.append_entry(entry).context("cannot write the journal")?;
        Ok((first_index..first_index + work.len()).collect())
    }

    async fn submit_attempts(&self, indexes: Vec<usize>) -> Result<()> {
        let transactions: Vec<_> = block_in_place(|| {
            let journal = self.journal.lock();
            indexes.iter().map(|index| journal.get_attempts()[*index].get_transaction()).collect()
        });
        let outcomes = self.client.submit_transactions(&transactions).await;
        let resolutions: Vec<_> = (indexes.into_iter().zip(outcomes))
            .filter_map(|(index, outcome)| Some((index, self.convert_outcome(outcome)?)))
            .collect();
        self.resolved_count.fetch_add(resolutions.len(), Ordering::Relaxed);
        block_in_place(|| self.journal.lock().append_entry(Entry::Resolved(resolutions)))
            .context("cannot write the journal")
    }

    fn convert_outcome(&self, outcome: TransactionOutcome) -> Option<Resolution> {
        let reason = match outcome {
            TransactionOutcome::Executed(ReceiptView { height, index, reason: None, .. }) => {
                return Some(Resolution::Settled { height, index });
            }
            TransactionOutcome::Executed(ReceiptView { height, index, reason: Some(reason), .. }) => {
                return Some(Resolution::Rejected { height, index, reason });
            }
            TransactionOutcome::Expired => return Some(Resolution::Expired),
            // A refusal is no proof: an earlier copy can execute until the expiry height.
            TransactionOutcome::Refused(detail) => format!("refused, and replaced only after it expires: {detail}"),
            TransactionOutcome::Unknown { reason } => reason,
            other => format!("unexpected outcome {other:?}"),
        };
        self.stop_reason.get_or_init(|| reason);
        None
    }
}
