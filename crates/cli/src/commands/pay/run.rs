//! One run over a batch: reads what earlier runs have done, and then decides the other rows, attempt by attempt.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use qledger_client::{Client, Payment, TransactionOutcome};
use qledger_schema::CLIENT_BATCH_TRANSACTIONS;
use qledger_types::{AccountId, Action, Height, NO_ACCOUNT, TransactionKind};

use super::batch::Batch;
use super::input::PaymentRow;
use super::other_senders::store_new_batch;
use super::records::Records;
use super::row::{AttemptResult, Content, Mode, ReceiptPosition, Request, RowProgress};
use crate::output::{print_line, print_progress};
use crate::sending::SenderKeys;

const MAX_CONCURRENT_CHUNKS: usize = 16;
/// Only a clock that is behind the floor lets new attempts expire whole.
const MAX_FRUITLESS_ATTEMPTS: u32 = 3;
const NOTICEABLE_WAIT_MS: u64 = 3000;

pub struct Run {
    pub client: Arc<Client>,
    pub batch: Batch,
    pub rows: Vec<PaymentRow>,
    pub mode: Mode,
    pub key_paths: Vec<PathBuf>,
    /// For the rows; 0 means none.
    pub deadline_ms: u64,
}

/// Survives an interrupted run, for its report.
pub struct Progress {
    /// By index into [`Run::rows`].
    pub rows: Vec<RowProgress>,
    /// The creation time of each attempt that is known to exist.
    pub attempt_times: Vec<u64>,
    /// A submission may return an old receipt, so a result is this run's only above this height (O11).
    start_height: Height,
}

impl Progress {
    pub fn new(rows: &[PaymentRow]) -> Self {
        let build_row = |row: &PaymentRow| RowProgress::new(Content { to: row.to, amount: row.amount });
        Self { rows: rows.iter().map(build_row).collect(), attempt_times: Vec::new(), start_height: 0 }
    }

    fn list_open_rows(&self, attempt: u32) -> Vec<usize> {
        (0..self.rows.len()).filter(|index| self.rows[*index].get_open_attempt() == Some(attempt)).collect()
    }

    pub fn count_finished(&self) -> usize {
        self.rows.iter().filter(|row| row.get_open_attempt().is_none()).count()
    }
}

impl Run {
    pub fn list_senders(&self) -> BTreeSet<AccountId> {
        self.rows.iter().map(|row| row.from).collect()
    }

    /// Whether [`Self::decide_rows`] may send a payment.
    pub fn may_pay(&self, progress: &Progress) -> bool {
        let is_payable =
            |row: &RowProgress| row.get_open_attempt().is_some() && row.select_request(self.mode) == Request::Pay;
        progress.rows.iter().any(is_payable)
    }

    /// Sends nothing, and needs no key.
    pub async fn read_earlier_attempts(&self, progress: &mut Progress) -> Result<()> {
        self.client.require_order_rules().await?;
        let records = Records { client: &self.client, batch: &self.batch, senders: &self.list_senders() };
        for attempt in 0.. {
            let indexes = progress.list_open_rows(attempt);
            let created_ms = if indexes.is_empty() { None } else { records.find_attempt(attempt).await? };
            let Some(created_ms) = created_ms else { break };
            progress.attempt_times.push(created_ms);
            self.resolve_rows(progress, attempt, &indexes, None).await?;
        }
        if let settled_count @ 1.. = progress.count_finished() {
            print_line!("{settled_count} of them were paid by an earlier run, and are not paid again");
        }
        Ok(())
    }

    /// Returns once every row is finished.
    pub async fn decide_rows(&self, progress: &mut Progress) -> Result<()> {
        // Rows whose ids have shifted would pay one invoice under two ids.
        ensure!(
            !progress.rows.iter().any(RowProgress::is_mismatch),
            "nothing was sent, because a paid row has changed"
        );
        let records = Records { client: &self.client, batch: &self.batch, senders: &self.list_senders() };
        let open_rows = self.rows.iter().zip(&progress.rows).filter(|(_, row)| row.get_open_attempt().is_some());
        let mut signers: BTreeSet<_> = open_rows.map(|(row, _)| row.from).collect();
        if signers.is_empty() {
            return Ok(());
        }
        signers.insert(records.get_lowest_sender());
        let keys = Arc::new(SenderKeys::load_keys(&self.client, &self.key_paths, signers).await?);
        // Only with the keys, so that a mistyped `--from` does not use the batch id up.
        if progress.attempt_times.is_empty() || self.may_pay(progress) {
            store_new_batch(self)?;
        }
        progress.start_height = match self.mode {
            Mode::Cancel => records.prove_current_height(&keys).await?,
            Mode::Pay | Mode::RetryRejected => self.client.get_verified_height(),
        };
        let mut fruitless_count = 0;
        while let Some(attempt) = progress.rows.iter().filter_map(RowProgress::get_open_attempt).min() {
            let indexes = progress.list_open_rows(attempt);
            let count_requests = |progress: &Progress| {
                let rows = indexes.iter().map(|index| &progress.rows[*index]);
                rows.filter(|row| row.get_open_attempt().is_some() && row.select_request(self.mode) != Request::Skip)
                    .count()
            };
            let (request_count, is_new) = (count_requests(progress), progress.attempt_times.len() == attempt as usize);
            if is_new && request_count > 0 {
                progress.attempt_times.push(records.start_attempt(attempt, &keys).await?);
            } else if is_new {
                let Some(created_ms) = records.prove_attempt(attempt, &keys).await? else {
                    indexes.iter().for_each(|index| progress.rows[*index].confirm_unpaid());
                    break;
                };
                progress.attempt_times.push(created_ms);
            }
            self.wait_for_block_time(progress.attempt_times[attempt as usize]).await?;
            self.resolve_rows(progress, attempt, &indexes, Some(&keys)).await?;
            fruitless_count += u32::from(is_new && request_count > 0 && count_requests(progress) == request_count);
            ensure!(
                fruitless_count < MAX_FRUITLESS_ATTEMPTS,
                "{MAX_FRUITLESS_ATTEMPTS} attempts decided no row; check this machine's clock, and other runs of the batch"
            );
        }
        Ok(())
    }

    /// O14: a restart voids only orders that are older than it, so no row is signed ahead of the chain's time.
    async fn wait_for_block_time(&self, created_ms: u64) -> Result<()> {
        let mut head = self.client.get_header(self.client.get_verified_height()).await?;
        if let remaining_ms @ NOTICEABLE_WAIT_MS.. = created_ms.saturating_sub(head.time_ms) {
            print_progress!("waiting {} s until the chain's time reaches the rows' creation time", remaining_ms / 1000);
        }
        while head.time_ms < created_ms {
            head = self.client.get_header(head.height + 1).await?;
        }
        Ok(())
    }

    fn build_order(&self, index: usize, attempt: u32, created_ms: u64, request: Request) -> Payment {
        let PaymentRow { ref id, from, to, amount, .. } = self.rows[index];
        let (action, deadline_ms) = match request {
            Request::Pay => (Action::Transfer { to, amount }, self.deadline_ms),
            Request::Cancel => (Action::Cancel, 0),
            // It is rejected, so no statement shows it, and no row has that amount.
            Request::Skip => (Action::Transfer { to, amount: 0 }, 0),
        };
        let order = Payment::new(from, self.batch.derive_row_reference(id, attempt), action);
        Payment { deadline_ms, created_at_ms: Some(created_ms), ..order }
    }

    /// With `keys` it sends the rows' requests, and fails unless each gets a result. Otherwise it only looks them up.
    async fn resolve_rows(
        &self,
        progress: &mut Progress,
        attempt: u32,
        indexes: &[usize],
        keys: Option<&Arc<SenderKeys>>,
    ) -> Result<()> {
        let created_ms = progress.attempt_times[attempt as usize];
        let select_request =
            |index: &usize| keys.map_or(Request::Pay, |_| progress.rows[*index].select_request(self.mode));
        let requests: Vec<_> = indexes.iter().map(|index| (*index, select_request(index))).collect();
        let resolve_chunk = |chunk: &[(usize, Request)]| {
            let (client, keys, chunk) = (Arc::clone(&self.client), keys.cloned(), chunk.to_vec());
            let orders: Vec<_> =
                chunk.iter().map(|&(index, request)| self.build_order(index, attempt, created_ms, request)).collect();
            // A task per chunk, so that all cores sign and verify.
            tokio::spawn(async move {
                let outcomes = match keys {
                    Some(keys) => {
                        client.send_payments(&orders, &|from| keys.get_key(from)).await.into_iter().map(Some).collect()
                    }
                    None => client.find_outcomes(&orders).await?,
                };
                let results = orders.iter().zip(outcomes).map(|(order, outcome)| Some(read_outcome(order, outcome?)));
                anyhow::Ok(Vec::from_iter(chunk.into_iter().map(|(index, _)| index).zip(results)))
            })
        };
        let (mut chunks, mut first_error) = (requests.chunks(CLIENT_BATCH_TRANSACTIONS), None);
        let mut tasks =
            stream::FuturesUnordered::from_iter(chunks.by_ref().take(MAX_CONCURRENT_CHUNKS).map(resolve_chunk));
        while let Some(results) = tasks.next().await {
            let mut has_result = keys.is_none();
            for (index, result) in results?? {
                match result {
                    Some(Ok(result)) => {
                        let is_new =
                            result.get_position().is_some_and(|position| position.height > progress.start_height);
                        progress.rows[index].record_result(result, keys.is_some() && is_new);
                        has_result = true;
                    }
                    Some(Err(reason)) if keys.is_some() => _ = first_error.get_or_insert(reason),
                    _ => {}
                }
            }
            // In a halt, every further chunk would wait for its own timeout.
            if has_result {
                tasks.extend(chunks.next().map(resolve_chunk));
            }
        }
        match first_error {
            Some(reason) => bail!(reason),
            None => Ok(()),
        }
    }
}

/// The receipt may be of another copy of the file, with other fields. The error says why the result is unknown.
fn read_outcome(order: &Payment, outcome: TransactionOutcome) -> Result<AttemptResult, String> {
    let receipt = match outcome {
        TransactionOutcome::Executed(receipt)
        | TransactionOutcome::Cancelled(receipt)
        | TransactionOutcome::Mismatch(receipt) => receipt,
        TransactionOutcome::Expired => return Ok(AttemptResult::Unused),
        TransactionOutcome::Refused(detail) => return Err(detail.to_string()),
        TransactionOutcome::Unknown { reason } => return Err(reason),
    };
    let position = ReceiptPosition { id: receipt.id, height: receipt.height, index: receipt.index };
    let get_second = |time_ms: Option<u64>| time_ms.map(|time_ms| time_ms / 1000);
    let is_own = receipt.get_payment_id() == order.id
        && get_second(receipt.created_ms) == get_second(order.created_at_ms)
        && !receipt.is_duplicate();
    Ok(match (receipt.kind, receipt.to, receipt.amount.0, receipt.reason) {
        _ if !is_own => AttemptResult::Foreign(position),
        (TransactionKind::Cancel, ..) => AttemptResult::Cancelled(position),
        (TransactionKind::Transfer, _, 0, _) => AttemptResult::Unused,
        (TransactionKind::Transfer, Some(to), amount, None) => AttemptResult::Settled(Content { to, amount }, position),
        (TransactionKind::Transfer, to, amount, Some(reason)) => {
            AttemptResult::Rejected(Content { to: to.unwrap_or(NO_ACCOUNT), amount }, reason, position)
        }
        _ => AttemptResult::Foreign(position),
    })
}
