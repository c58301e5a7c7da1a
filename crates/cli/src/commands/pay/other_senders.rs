//! Refuses a batch that other senders have paid, which the ledger would treat as another batch (O18).

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use qledger_client::{Client, ClientError, RawClient, RequestKind};
use qledger_schema::{ReceiptView, StatementEntry};
use qledger_types::{AccountId, PaymentId, Reference};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use super::input::PaymentRow;
use super::run::Run;
use crate::files::{read_json, replace_shared_file};

const MAX_STORED_ROWS: usize = 256;
const MAX_SAMPLED_ROWS: usize = 8;
/// The latest entries that are read of each sampled row's recipient.
const MAX_RECIPIENT_ENTRIES: usize = 256;
/// The attempts of a sampled row whose references are compared.
const MAX_COMPARED_ATTEMPTS: u32 = 16;
const ADVICE: &str = "To continue that batch, give its senders. To pay its unpaid rows from another account, run it with \
                      --cancel, and pay only those in a new batch. Only a different batch gets a new id";

/// A batch that this machine has run. Other senders may use its id for another file.
#[derive(Serialize, Deserialize)]
struct StoredBatch {
    senders: BTreeSet<AccountId>,
    /// The recipients of some rows, by row id in lower case.
    recipients: BTreeMap<String, AccountId>,
}

impl StoredBatch {
    /// A shared sender's batch record decides instead (O10). A correction may have changed some recipients.
    fn is_repeated_by(&self, run: &Run) -> bool {
        let is_stored = |row: &&PaymentRow| self.recipients.get(&row.id.to_ascii_lowercase()) == Some(&row.to);
        self.senders.is_disjoint(&run.list_senders())
            && 2 * run.rows.iter().filter(is_stored).count() > self.recipients.len().min(run.rows.len())
    }
}

fn sample_rows(run: &Run, max_count: usize) -> impl Iterator<Item = &PaymentRow> {
    run.rows.iter().step_by(run.rows.len().div_ceil(max_count))
}

/// It has one file for each lowest sender of the batch id.
fn get_batch_directory(run: &Run) -> Result<PathBuf> {
    let directory = run.client.get_state_directory().context("the client has no state directory")?;
    Ok(directory.join(format!("batch-{}", run.batch.derive_record_id(0))))
}

/// Fails if this machine has run the file for other senders.
pub fn check_stored_batches(run: &Run) -> Result<()> {
    let directory = get_batch_directory(run)?;
    let entries = match directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {}", directory.display()))?,
    };
    for entry in entries {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "json")
            && let stored = read_json::<StoredBatch>(&path)?
            && let Some(from) = stored.senders.first().filter(|_| stored.is_repeated_by(run))
        {
            bail!("{} shows that this batch was run for account {from}. {ADVICE}", path.display());
        }
    }
    Ok(())
}

/// Returns the file's path.
pub fn store_batch(run: &Run) -> Result<PathBuf> {
    let recipients = sample_rows(run, MAX_STORED_ROWS).map(|row| (row.id.to_ascii_lowercase(), row.to)).collect();
    let (stored, directory) = (StoredBatch { senders: run.list_senders(), recipients }, get_batch_directory(run)?);
    let path = directory.join(format!("{}.json", stored.senders.first().expect("a batch has a row")));
    let bytes = serde_json::to_vec(&stored)?;
    std::fs::create_dir_all(&directory)
        .and_then(|()| qledger_files::sync_parent(&directory))
        .and_then(|()| replace_shared_file(&path, &bytes))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Writes before it reads, so that at most one of two concurrent runs succeeds.
pub fn store_new_batch(run: &Run) -> Result<()> {
    let path = store_batch(run)?;
    // A leftover file can only refuse a run.
    check_stored_batches(run).inspect_err(|_| _ = std::fs::remove_file(&path))
}

struct SampledRow {
    id: String,
    from: AccountId,
    to: AccountId,
    amount: u64,
    /// They do not depend on the sender (O9).
    references: Vec<Reference>,
}

/// Searches some recipients' statements in the background. The task fails if another sender has paid one of their rows.
pub fn start_recipient_check(run: &Run) -> JoinHandle<Result<()>> {
    let rows = sample_rows(run, MAX_SAMPLED_ROWS).map(|row| SampledRow {
        id: row.id.clone(),
        from: row.from,
        to: row.to,
        amount: row.amount,
        references: (0..MAX_COMPARED_ATTEMPTS)
            .map(|attempt| run.batch.derive_row_reference(&row.id, attempt))
            .collect(),
    });
    let (client, rows) = (Arc::clone(&run.client), Vec::from_iter(rows));
    tokio::spawn(async move {
        let receipts = join_all(rows.iter().map(|row| find_other_payment(&client, row))).await;
        match rows.iter().zip(receipts).find_map(|(row, receipt)| Some((&row.id, receipt?))) {
            Some((id, ReceiptView { from, height, .. })) => bail!(
                "account {from} has paid row {id:?} of this batch id, with the same recipient and amount, in block \
                 {height}. {ADVICE}"
            ),
            None => Ok(()),
        }
    })
}

/// Only a proved receipt stops the run, so no node can. `None` proves nothing.
async fn find_other_payment(client: &Client, row: &SampledRow) -> Option<ReceiptView> {
    let fetch_entries = |node: RawClient| async move {
        match fetch_latest_entries(&node, row.to).await {
            // As for another member's account. Waiting for every node's refusal would let a stopped node delay the run.
            Err(error) if error.get_code().is_some() => Ok(Vec::new()),
            result => result,
        }
    };
    let entries = client.get_node_set().run_hedged(RequestKind::Read, fetch_entries).await.ok()?;
    let is_row = |entry: &&StatementEntry| {
        row.references.contains(&entry.reference)
            && entry.amount.0 == row.amount
            && entry.counterparty != Some(row.from)
    };
    let entry = entries.iter().find(is_row)?;
    let id = PaymentId { from: entry.counterparty?, reference: entry.reference };
    let receipt = client.find_references(&[id]).await.ok()?.pop()??;
    (receipt.reason.is_none() && (receipt.to, receipt.amount.0) == (Some(row.to), row.amount)).then_some(receipt)
}

/// The result is unverified.
async fn fetch_latest_entries(node: &RawClient, account: AccountId) -> Result<Vec<StatementEntry>, ClientError> {
    let view = node.get_account(account, false).await?;
    let after_entry = view.entry_count.saturating_sub(MAX_RECIPIENT_ENTRIES as u64);
    Ok(node.with_min_height(view.height).get_statement(account, after_entry, MAX_RECIPIENT_ENTRIES).await?.entries)
}
