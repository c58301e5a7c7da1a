//! Binds a batch id to its first file, for every sender, and records each later version of that file (K23).

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use qledger_client::{CheckOptions, Payment, TransactionOutcome};
use qledger_types::{AccountId, Height};

use super::batch::{Registration, compute_file_deadline};
use super::journal::Entry;
use super::sender::Sender;
use super::unique::LookupPurpose;
use crate::sending::SenderKeys;

const VERSIONS_PER_LOOKUP: u32 = 8;
const OTHER_VERSION_MESSAGE: &str = "another copy of the file has added or corrected rows that this journal lacks, and may \
     have paid them. Run that version of the file here first, and then edit it";

impl Sender {
    /// Also returns whether the journal has bodies of version 1.
    pub fn build_registration(&self) -> (Registration, bool) {
        let journal = self.journal.lock();
        let has_version_1_rows = journal.get_attempts().iter().any(|attempt| attempt.get_order().is_none());
        let stored = journal.get_registration().0;
        (stored.unwrap_or_else(|| Registration::new(&self.get_rows(), has_version_1_rows)), has_version_1_rows)
    }

    /// The markers of `senders` that the ledger lacks. Fails if one of them has the marker of another file.
    pub async fn find_missing_markers(
        &self,
        registration: &Registration,
        senders: &BTreeSet<AccountId>,
        unused_through: Option<Height>,
    ) -> Result<Vec<Payment>> {
        let build_marker = |from: &_| Payment { unused_through, ..registration.build_marker(*from, &self.batch_id) };
        let mut markers = Vec::from_iter(senders.iter().map(build_marker));
        let outcomes = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        for outcome in outcomes.iter().flatten() {
            self.check_marker(registration, outcome).await?;
        }
        let mut are_missing = outcomes.iter().map(Option::is_none);
        markers.retain(|_| are_missing.next() == Some(true));
        Ok(markers)
    }

    /// `markers` are those of `senders` that the ledger lacks.
    pub async fn send_markers(
        &self,
        registration: &Registration,
        senders: BTreeSet<AccountId>,
        markers: &[Payment],
        keys: &SenderKeys,
    ) -> Result<()> {
        if senders.is_empty() {
            return Ok(());
        }
        self.fence_late_markers(markers, keys).await?;
        let outcomes = self.client.send_payments(markers, &|from| keys.get_key(from)).await;
        for outcome in &outcomes {
            self.check_marker(registration, outcome).await?;
        }
        if self.stop_reason.get().is_none() {
            self.append_entry(Entry::Marked(senders))?;
        }
        Ok(())
    }

    async fn check_marker(&self, registration: &Registration, outcome: &TransactionOutcome) -> Result<()> {
        match outcome {
            TransactionOutcome::Unknown { reason } => drop(self.stop_reason.set(reason.clone())),
            _ if registration.is_marker(outcome) => {}
            _ => {
                self.check_own_reference(outcome).await?;
                bail!(self.describe_used_batch_id());
            }
        }
        Ok(())
    }

    /// For a row with a result in a batch that had no marker. Another copy of this file may have sent both since.
    pub async fn check_concurrent_registration(&self) -> Result<()> {
        let find_marker = || async {
            let (registration, _) = self.build_registration();
            let senders = BTreeSet::from([registration.get_lowest_sender()]);
            let missing = self.find_missing_markers(&registration, &senders, self.get_bound().await?).await?;
            ensure!(missing.is_empty(), self.describe_used_batch_id());
            Ok(())
        };
        self.concurrent_registration.get_or_try_init(find_marker).await.copied()
    }

    fn describe_used_batch_id(&self) -> String {
        format!(
            "batch id {:?} was already used for other rows, or with a journal from before rule version 2. Continue that \
             batch with its first file or its --journal, and give a new batch a new --batch-id",
            self.batch_id
        )
    }

    /// Succeeds once the ledger has this file as a version of the batch, and has closed the rows that it removes.
    ///
    /// Consensus admits one file for each version number, and a run takes a number only if its journal holds every row
    /// of the previous version. So no edit is mistaken for an addition.
    pub async fn record_file_version(&self, registration: &Registration) -> Result<()> {
        let Some((deadlines, marker)) = self.find_next_version(registration, LookupPurpose::SignKnownBatch).await?
        else {
            return Ok(());
        };
        self.check_unrecorded_rows(registration, true).await?;
        let from = marker.id.from;
        let keys = SenderKeys::load_keys(&self.client, &self.arguments.key_paths, [from].into()).await;
        let keys = keys.with_context(|| format!("account {from} must record each version of the file"))?;
        self.close_removed_rows(&deadlines).await?;
        match self.client.send_payment(&marker, keys.get_key(from)).await {
            TransactionOutcome::Cancelled(_) => Ok(()),
            TransactionOutcome::Unknown { reason } => bail!("cannot record this version of the file: {reason}"),
            _ => bail!(OTHER_VERSION_MESSAGE),
        }
    }

    /// The result of [`Self::fetch_file_versions`], or `None` if this file is one of those versions. Fails if the journal
    /// lacks a row of the latest one.
    pub async fn find_next_version(
        &self,
        registration: &Registration,
        purpose: LookupPurpose,
    ) -> Result<Option<(Vec<u64>, Payment)>> {
        let (deadlines, marker) = self.fetch_file_versions(registration, purpose).await?;
        if deadlines.contains(&marker.deadline_ms) {
            return Ok(None);
        }
        if let Some(&latest_deadline_ms) = deadlines.last() {
            ensure!(self.has_rows_of_version(latest_deadline_ms)?, OTHER_VERSION_MESSAGE);
        }
        Ok(Some((deadlines, marker)))
    }

    /// Fails if this file is a version, and the journal lacks a row of the previous one. That row may be pending in
    /// another copy, under a label that this journal does not know.
    pub async fn check_previous_version(&self, registration: &Registration) -> Result<()> {
        let (deadlines, marker) = self.fetch_file_versions(registration, LookupPurpose::SignKnownBatch).await?;
        if let Some(pair) = deadlines.windows(2).find(|pair| pair[1] == marker.deadline_ms) {
            ensure!(self.has_rows_of_version(pair[0])?, OTHER_VERSION_MESSAGE);
        }
        Ok(())
    }

    /// Whether the ledger lacks this file, and the journal has every row of the latest version. An earlier release records
    /// no removal, and a copy that never had the removed rows must still run its file.
    pub async fn can_take_version(&self, registration: &Registration) -> Result<bool> {
        let (deadlines, marker) = self.fetch_file_versions(registration, LookupPurpose::SignKnownBatch).await?;
        let has_latest_rows = deadlines.last().map_or(Ok(true), |latest| self.has_rows_of_version(*latest))?;
        Ok(has_latest_rows && !deadlines.contains(&marker.deadline_ms))
    }

    /// The `deadline_ms` of each later version's marker, in order, and the marker that makes this file the next one.
    async fn fetch_file_versions(
        &self,
        registration: &Registration,
        purpose: LookupPurpose,
    ) -> Result<(Vec<u64>, Payment)> {
        let (unused_through, deadline_ms) = (self.get_bound().await?, compute_file_deadline(&self.get_rows()));
        let build_marker = |version| Payment {
            unused_through,
            ..registration.build_version_marker(&self.batch_id, version, deadline_ms)
        };
        let mut receipts = Vec::new();
        let next_marker = 'search: loop {
            let first_version = u32::try_from(receipts.len())? + 1;
            let mut markers = Vec::from_iter((first_version..first_version + VERSIONS_PER_LOOKUP).map(build_marker));
            let outcomes = match purpose {
                LookupPurpose::Report => self.client.find_results(&markers, &|_, _| None).await?,
                _ => self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?,
            };
            for (marker, outcome) in markers.into_iter().zip(outcomes) {
                match outcome.as_ref().and_then(TransactionOutcome::get_receipt) {
                    Some(receipt) => receipts.push((receipt.height, receipt.id)),
                    None => break 'search marker,
                }
            }
        };
        let bodies = self.client.get_bodies(&receipts).await?;
        Ok((receipts.iter().map(|(_, id)| bodies[id].deadline_ms.get()).collect(), next_marker))
    }

    fn has_rows_of_version(&self, deadline_ms: u64) -> Result<bool> {
        let matches = self.match_rows()?;
        let journaled_rows =
            Vec::from_iter(self.get_rows().iter().zip(matches).filter_map(|(row, index)| index.and(Some(*row))));
        Ok(self.journal.lock().has_file_version(deadline_ms) || compute_file_deadline(&journaled_rows) == deadline_ms)
    }
}
