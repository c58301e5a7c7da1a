//! The state of one run.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qledger_client::{Client, Payment, TransactionOutcome};
use qledger_types::{Action, Height, Reference};
use tokio::task::{JoinSet, block_in_place};

use super::Arguments;
use super::attempt::{Attempt, Resolution};
use super::batch::{MAX_GENERATIONS, RowId, compute_file_deadline};
use super::input::PaymentRow;
use super::journal::{Entry, Journal};
use super::location::{SenderRecord, check_earlier_senders};
use super::matching::match_attempts;
use super::numbering::{Pairing, pair_rows};
use super::other_versions::OtherVersions;
use crate::output::{print_line, print_progress};

pub const CHUNK_SIZE: usize = 4096;
/// One block of the default limit is in flight at most.
pub const MAX_CONCURRENT_CHUNKS: usize = 32;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub struct Sender {
    pub client: Client,
    pub arguments: Arguments,
    pub batch_id: String,
    /// The error for a journal with an equivalent id. It applies unless `batch_id` has a marker.
    pub id_conflict: Option<String>,
    pub payment_rows: Vec<PaymentRow>,
    /// The ids of `payment_rows`, as of the latest [`Self::renumber_rows`].
    rows: Mutex<Arc<[RowId]>>,
    /// The result of the latest [`Self::fetch_other_versions`].
    pub other_versions: Mutex<OtherVersions>,
    pub journal: Mutex<Journal>,
    /// The result of [`Self::get_bound`].
    pub bound: tokio::sync::OnceCell<Option<Height>>,
    /// Set once [`Self::check_concurrent_registration`] has succeeded.
    pub concurrent_registration: tokio::sync::OnceCell<()>,
    /// Why a payment has no result. Nothing more is sent once it is set.
    pub stop_reason: OnceLock<String>,
}

impl Sender {
    pub fn new(
        client: Client,
        arguments: Arguments,
        batch_id: String,
        payment_rows: Vec<PaymentRow>,
        journal: Journal,
    ) -> Self {
        let rows = Mutex::new(pair_rows(&payment_rows, &journal, &OtherVersions::default()).rows.into());
        let (other_versions, bound, concurrent_registration, stop_reason) = Default::default();
        let journal = journal.into();
        Self {
            client,
            arguments,
            batch_id,
            id_conflict: None,
            payment_rows,
            rows,
            other_versions,
            journal,
            bound,
            concurrent_registration,
            stop_reason,
        }
    }

    pub fn pair_rows(&self) -> Pairing {
        pair_rows(&self.payment_rows, &self.journal.lock(), &self.other_versions.lock())
    }

    pub fn get_rows(&self) -> Arc<[RowId]> {
        Arc::clone(&self.rows.lock())
    }

    /// Returns whether the file has other ids than before, and not only another order of them.
    pub fn renumber_rows(&self) -> bool {
        let rows: Arc<[_]> = self.pair_rows().rows.into();
        let earlier_rows = std::mem::replace(&mut *self.rows.lock(), Arc::clone(&rows));
        rows != earlier_rows && BTreeSet::from_iter(rows.iter()) != BTreeSet::from_iter(earlier_rows.iter())
    }

    /// The batch's bound (K16), from `--created-at` and `--unused-through`. Fails under rule version 1.
    pub async fn get_bound(&self) -> Result<Option<Height>> {
        let resolve_bound = || async {
            let Arguments { unused_through, created_at_ms, .. } = self.arguments;
            let mut payments =
                [Payment { unused_through, created_at_ms, ..Payment::new(0, Reference::ZERO, Action::Cancel) }];
            self.client.resolve_creation_times(&mut payments).await?;
            // The journal would keep such a bound, and no block could execute its orders.
            if let Some(bound) = payments[0].unused_through.filter(|bound| *bound > self.client.get_verified_height()) {
                let height = self.client.get_latest_header().await?.height;
                ensure!(bound <= height, "--unused-through is {bound}, expected at most the finalized height {height}");
            }
            Ok(payments[0].unused_through)
        };
        self.bound.get_or_try_init(resolve_bound).await.copied()
    }

    /// Returns the results of the chunks that succeeded, in no specified order. `verb` describes a finished item.
    /// The first error sets `stop_reason`, and no chunk starts once it is set.
    pub async fn run_chunks<T: Clone, R: Send + 'static, F: Future<Output = Result<R>> + Send + 'static>(
        self: &Arc<Self>,
        verb: &str,
        items: &[T],
        concurrency: usize,
        stop_reason: &OnceLock<String>,
        start_chunk: impl Fn(Arc<Self>, Vec<T>) -> F,
    ) -> Result<Vec<R>> {
        let (mut chunks, mut tasks, mut results) = (items.chunks(CHUNK_SIZE), JoinSet::new(), Vec::new());
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        let mut finished_count = 0;
        loop {
            while tasks.len() < concurrency
                && stop_reason.get().is_none()
                && let Some(chunk) = chunks.next()
            {
                let (item_count, task) = (chunk.len(), start_chunk(Arc::clone(self), chunk.to_vec()));
                tasks.spawn(async move { task.await.map(|result| (item_count, result)) });
            }
            tokio::select! {
                biased;
                joined = tasks.join_next() => match joined.transpose()? {
                    None => return Ok(results),
                    Some(Ok((item_count, result))) => {
                        // A chunk that has timed out also returns `Ok`, after it has set `stop_reason`.
                        if stop_reason.get().is_none() {
                            finished_count += item_count;
                        }
                        results.push(result);
                    }
                    Some(Err(error)) => drop(stop_reason.set(format!("{error:#}"))),
                },
                _ = ticks.tick() => {
                    print_progress!("{finished_count} of {} payments {verb}", items.len());
                }
            }
        }
    }

    pub fn print_earlier_count(&self) {
        let count = self.journal.lock().get_attempts().iter().filter(|attempt| attempt.may_have_settled()).count();
        if count > 0 {
            print_line!("{count} of them were signed in an earlier run, and are not paid again");
        }
    }

    /// Whether a row whose current attempt is `attempt` needs another, in a run that began at `start_height`.
    pub fn needs_attempt(&self, attempt: Option<&Attempt>, start_height: Height) -> bool {
        attempt.is_none_or(|attempt| match attempt.resolution {
            Some(Resolution::Expired) => true,
            // Another copy may have signed the next generation after any earlier result.
            Some(Resolution::Rejected { .. }) if self.arguments.cancel => {
                attempt.get_cancel().is_none_or(|(height, _)| height <= start_height)
                    && attempt.get_next_generation() < MAX_GENERATIONS - 1
            }
            Some(Resolution::Rejected { .. }) => self.arguments.retry_rejected,
            Some(Resolution::Settled { .. }) | None => false,
        })
    }

    /// The index of each row's current attempt.
    pub fn match_rows(&self) -> Result<Vec<Option<usize>>> {
        match_attempts(&self.get_rows(), self.journal.lock().get_attempts())
    }

    fn get_state_directory(&self) -> Result<&Path> {
        self.client.get_state_directory().context("the client has no state directory")
    }

    /// For a new batch. Fails if this machine has sent it from other accounts, whose markers no lookup finds.
    pub fn check_new_senders(&self) -> Result<()> {
        let state_directory = self.get_state_directory()?;
        SenderRecord::new(state_directory, &self.batch_id, &self.get_rows()).check_senders()?;
        match self.arguments.journal {
            Some(_) => Ok(()),
            None => check_earlier_senders(state_directory, &self.batch_id, &self.payment_rows),
        }
    }

    /// Records on this machine that the file is a version of the batch. The journal must hold all its rows.
    pub fn save_file_version(&self) -> Result<()> {
        for build_record in [SenderRecord::new, SenderRecord::from_batch_id] {
            build_record(self.get_state_directory()?, &self.batch_id, &self.get_rows()).save_senders()?;
        }
        self.save_labels()?;
        let deadline_ms = compute_file_deadline(&self.get_rows());
        if !self.journal.lock().has_file_version(deadline_ms) {
            let added_rows = self.journal.lock().list_unversioned_rows(&self.get_rows());
            if !added_rows.is_empty() {
                self.append_entry(Entry::VersionedRows(added_rows))?;
            }
            self.append_entry(Entry::FileVersion(deadline_ms))?;
        }
        Ok(())
    }

    /// The attempts without a result for which `select` has a value, by index.
    pub fn list_unresolved<T>(&self, select: fn(&Attempt) -> Option<T>) -> Vec<(usize, T)> {
        let journal = self.journal.lock();
        let unresolved = journal.get_attempts().iter().enumerate().filter(|(_, attempt)| attempt.resolution.is_none());
        unresolved.filter_map(|(index, attempt)| Some((index, select(attempt)?))).collect()
    }

    /// Returns the index of the first attempt that `entry` adds.
    pub fn append_entry(&self, entry: Entry) -> Result<usize> {
        block_in_place(|| {
            let mut journal = self.journal.lock();
            let first_index = journal.get_attempts().len();
            journal.append_entry(entry).context("cannot write the journal").map(|()| first_index)
        })
    }

    /// `outcomes` are by attempt index.
    pub fn record_outcomes(&self, outcomes: impl Iterator<Item = (usize, TransactionOutcome)>) -> Result<()> {
        let mut results = Vec::new();
        for (index, outcome) in outcomes {
            match Resolution::from_outcome(outcome) {
                Ok((resolution, receipt_id)) => results.push((index, resolution, receipt_id)),
                Err(reason) => drop(self.stop_reason.set(reason)),
            }
        }
        self.append_entry(Entry::Decided(results)).map(drop)
    }
}
