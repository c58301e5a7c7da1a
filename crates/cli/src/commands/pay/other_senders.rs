//! Refuses a batch that other senders have paid, which the ledger would treat as another batch (O18).

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use qledger_client::{Client, ClientError, RawClient};
use qledger_schema::{Direction, ErrorCode, ReceiptView, StatementEntry};
use qledger_types::{AccountId, PaymentId, Reference, TransactionKind};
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
    /// The recipient and amount of some rows, by row id in lower case.
    rows: BTreeMap<String, (AccountId, u64)>,
}

impl StoredBatch {
    /// A shared sender's batch record decides instead (O10). A correction may have changed some rows.
    fn is_repeated_by(&self, run: &Run) -> bool {
        let is_stored = |row: &&PaymentRow| self.rows.get(&row.id.to_ascii_lowercase()) == Some(&(row.to, row.amount));
        self.senders.is_disjoint(&run.list_senders())
            && 2 * run.rows.iter().filter(is_stored).count() > self.rows.len().min(run.rows.len())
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
    let rows =
        sample_rows(run, MAX_STORED_ROWS).map(|row| (row.id.to_ascii_lowercase(), (row.to, row.amount))).collect();
    let (stored, directory) = (StoredBatch { senders: run.list_senders(), rows }, get_batch_directory(run)?);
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
/// Otherwise its value says whether every search was completed.
pub fn start_recipient_check(run: &Run) -> JoinHandle<Result<Result<()>>> {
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
        match rows.iter().zip(&receipts).find_map(|(row, receipt)| Some((&row.id, receipt.as_ref().ok()?.as_ref()?))) {
            Some((id, ReceiptView { from, height, .. })) => bail!(
                "account {from} has paid row {id:?} of this batch id, with the same recipient and amount, in block \
                 {height}. {ADVICE}"
            ),
            None => Ok(receipts.into_iter().try_for_each(|receipt| receipt.map(drop))),
        }
    })
}

/// Only a proved receipt refuses the batch. `None` proves nothing.
async fn find_other_payment(client: &Client, row: &SampledRow) -> Result<Option<ReceiptView>> {
    let search_nodes = async |is_final: fn(&RowEntry) -> bool| {
        let fetch = |node: RawClient, _| async move { Ok(vec![find_row_entry(&node, row).await?]) };
        client.search_nodes(&[()], is_final, fetch).await.map(|mut entries| entries.remove(0))
    };
    let Some(RowEntry::Present(id)) = search_nodes(|_| true).await? else { return Ok(None) };
    let receipt = match client.find_references(&[id]).await {
        // The payer is another member.
        Err(error) if error.is_forbidden() => return Ok(None),
        result => result?.remove(0).filter(|receipt| receipt.reason.is_none()),
    };
    // One node's false entry must not block the batch.
    ensure!(
        receipt.is_some() || search_nodes(|entry| *entry == RowEntry::Absent).await? == Some(RowEntry::Absent),
        "the statement of account {} shows that account {} has paid row {:?}, but no node supplies that receipt; \
         list an archive node",
        row.to,
        id.from,
        row.id
    );
    Ok(receipt.filter(|receipt| (receipt.to, receipt.amount.0) == (Some(row.to), row.amount)))
}

/// A node's unverified claim about another sender's payment of a row, among the recipient's latest entries.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RowEntry {
    Present(PaymentId),
    Absent,
}

/// `None` if that entry may be among those that the node lacks.
async fn find_row_entry(node: &RawClient, row: &SampledRow) -> Result<Option<RowEntry>, ClientError> {
    let (entries, is_complete) = match fetch_latest_entries(node, row.to).await {
        // Every node gives this answer for another member's or a missing account, so no stopped node is awaited.
        Err(error) if matches!(error.get_code(), Some(ErrorCode::Forbidden | ErrorCode::NotFound)) => {
            (Vec::new(), true)
        }
        result => result?,
    };
    let is_row = |entry: &&StatementEntry| {
        row.references.contains(&entry.reference)
            && (entry.kind, entry.direction, entry.amount.0)
                == (TransactionKind::Transfer, Direction::Credit, row.amount)
            && entry.counterparty != Some(row.from)
    };
    let build_id = |entry: &StatementEntry| Some(PaymentId { from: entry.counterparty?, reference: entry.reference });
    let id = entries.iter().find(is_row).and_then(build_id);
    Ok(id.map(RowEntry::Present).or(is_complete.then_some(RowEntry::Absent)))
}

/// The entries are unverified and unordered. The flag is false if the node's history has a gap among them.
async fn fetch_latest_entries(
    node: &RawClient,
    account: AccountId,
) -> Result<(Vec<StatementEntry>, bool), ClientError> {
    let view = node.with_local_reads(false).get_account(account, false).await?;
    let (node, mut entries) = (node.with_min_height(view.height), Vec::new());
    let mut unread = view.entry_count.saturating_sub(MAX_RECIPIENT_ENTRIES as u64)..view.entry_count;
    let (mut after_entry, expected_count) = (unread.start, (unread.end - unread.start) as usize);
    // A binary search for the first entry after the node's last gap, which needs one request if it has none.
    while !unread.is_empty() {
        let limit = (unread.end - after_entry) as usize;
        let page = match node.get_statement(account, after_entry, limit).await {
            Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Vec::new(),
            page => page?.entries,
        };
        // A page ends before a gap.
        if page.len() < limit {
            unread.start = after_entry + page.len() as u64 + 1;
        } else {
            unread.end = after_entry;
        }
        entries.extend(page);
        after_entry = unread.start.midpoint(unread.end);
    }
    let is_complete = entries.len() >= expected_count;
    Ok((entries, is_complete))
}
