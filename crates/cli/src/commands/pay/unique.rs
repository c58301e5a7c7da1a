//! Pays rows as unique payments, so that the ledger prevents a second payment from any copy of the file.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qledger_client::{CheckOptions, Payment, TransactionOutcome};
use qledger_types::Height;

use super::attempt::Attempt;
use super::batch::{MAX_GENERATIONS, Order, RowId, build_alias_search, compute_file_deadline};
use super::equivalent_ids::{RefusedIdError, check_new_batch_id};
use super::journal::Entry;
use super::labels::UNVERIFIED_LABEL;
use super::matching::list_removed_attempts;
use super::numbering::Uncertainty;
use super::other_versions::RENUMBERED_MESSAGE;
use super::sender::{CHUNK_SIZE, MAX_CONCURRENT_CHUNKS, Sender};
use crate::sending::{SenderKeys, mark_unknown};

/// Each lookup goes to every listed node.
const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// A row's next order, and the index of the attempt that it would replace.
pub type Candidate = (Order, Option<usize>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LookupPurpose {
    /// Neither the journal nor the ledger had a marker of the batch.
    SignNewBatch,
    SignKnownBatch,
    /// Nothing is signed, so consensus would not expose a false denial.
    Report,
}

impl Sender {
    pub async fn send_orders(self: &Arc<Self>) -> Result<()> {
        let (stored, is_registered) = self.journal.lock().get_registration();
        let (registration, has_version_1_rows) = self.build_registration();
        let bound = self.get_bound().await?;
        // A lagging node's height would make an earlier run's cancel count as one of this run.
        let start_height = if self.arguments.cancel {
            mark_unknown(self.client.get_linearizable_height().await.map_err(anyhow::Error::from))?
        } else {
            0
        };
        let mut unmarked_senders = BTreeSet::from_iter(self.get_rows().iter().map(|row| row.from));
        unmarked_senders.extend(registration.get_senders());
        unmarked_senders.retain(|from| !self.journal.lock().has_marker(*from));
        let markers = mark_unknown(self.find_missing_markers(&registration, &unmarked_senders, bound).await)?;
        let has_marker = is_registered || markers.len() < unmarked_senders.len();
        if let Some(id_conflict) = &self.id_conflict {
            ensure!(has_marker, RefusedIdError(id_conflict.clone()));
            self.journal.lock().store_batch_id(&self.batch_id)?;
        }
        let is_known_batch = has_marker || stored.is_some();
        let purpose = if is_known_batch { LookupPurpose::SignKnownBatch } else { LookupPurpose::SignNewBatch };
        let candidates = mark_unknown(self.find_paired_orders(purpose).await)?;
        self.print_earlier_count();
        let candidates = mark_unknown(self.select_payable(candidates, start_height))?;
        if !is_known_batch {
            mark_unknown(self.check_new_senders())?;
        }
        let journaled = self.list_unresolved(Attempt::get_order).into_iter().map(|(_, order)| order);
        let orders = Vec::from_iter(journaled.chain(candidates.iter().map(|(order, _)| *order)));
        // Each copy of a journal of version 1 has the same markers, and may lack transactions of another copy.
        if has_version_1_rows || !has_marker {
            let rows = orders.iter().map(|order| order.row).collect();
            mark_unknown(self.check_version_1_history(rows, !self.arguments.cancel).await)?;
        }
        if !has_marker {
            mark_unknown(self.check_unmarked_senders().await)?;
        }
        // Any marker of the batch proves that its id was checked for the senders of the first file, but for no other.
        // An earlier release registered only some of them, and added senders without a marker. Those have attempts.
        let mut new_senders = Vec::from_iter(markers.iter().map(|marker| marker.id.from));
        let mut known_senders = self.journal.lock().list_senders();
        known_senders.extend(registration.get_senders());
        new_senders.retain(|from| !has_marker || !known_senders.contains(from));
        mark_unknown(self.check_equivalent_ids(&registration, &new_senders).await)?;
        if !is_known_batch && !has_version_1_rows {
            mark_unknown(check_new_batch_id(&self.batch_id).map_err(|error| RefusedIdError(error.to_string()).into()))?;
        }
        let id_markers = mark_unknown(self.find_missing_id_markers(&registration, &new_senders).await)?;
        if has_version_1_rows && !self.arguments.cancel {
            let rows = Vec::from_iter(orders.iter().map(|order| order.row));
            mark_unknown(self.check_version_1_corrections(&rows).await.context("no row was sent"))?;
        }
        if !self.arguments.cancel && orders.iter().any(|order| order.generation > 0) {
            mark_unknown(self.check_unrecorded_rows(&registration, false).await)?;
        }
        let senders = orders.iter().map(|order| order.row.from).chain(markers.iter().map(|marker| marker.id.from));
        let keys = SenderKeys::load_keys(&self.client, &self.arguments.key_paths, senders.collect()).await;
        let keys = Arc::new(mark_unknown(keys)?);
        // Before the batch's own markers, with which later runs skip the checks of the id.
        mark_unknown(self.send_id_markers(&id_markers, &keys).await)?;

        let adds_rows = candidates.iter().any(|(_, index)| index.is_none());
        let pays_added_row = !self.arguments.cancel && self.has_added_row(orders.iter().map(|order| order.row));
        let lacks_version = self.has_unrecorded_version() && self.can_take_version(&registration).await?;
        if (adds_rows || pays_added_row || lacks_version) && !self.journal.lock().get_attempts().is_empty() {
            self.check_removed_rows()?;
            match stored {
                Some(_) => self.record_file_version(&registration).await?,
                None => self.close_removed_rows(&[]).await?,
            }
        }
        if stored.is_some() && self.needs_new_label_marker()? {
            self.check_previous_version(&registration).await?;
        }
        // The journal must hold every row before the registration, which allows later runs to add rows.
        self.append_orders(&candidates)?;
        if stored.is_none() {
            self.append_entry(Entry::Registration(registration.clone()))?;
        }
        self.send_markers(&registration, unmarked_senders, &markers, &keys).await?;
        self.save_file_version()?;
        self.send_label_markers(&keys).await?;
        let uncertain_groups = self.pair_rows().uncertain_groups;
        loop {
            let is_cancel = |&(index, _): &(usize, Order)| {
                let is_cancel_pending = self.journal.lock().get_attempts()[index].is_cancel_pending;
                self.arguments.cancel || (is_cancel_pending && !self.arguments.retry_rejected)
            };
            let (cancels, mut payments): (Vec<_>, Vec<_>) =
                self.list_unresolved(Attempt::get_order).into_iter().partition(is_cancel);
            let get_uncertainty = |order: &Order| uncertain_groups.get(&order.row.get_group_id());
            payments.retain(|(_, order)| get_uncertainty(order).is_none_or(|uncertainty| uncertainty.allows_payment()));
            for (orders, is_cancel) in [(&cancels, true), (&payments, false)] {
                let send_chunk = |sender: Arc<Self>, chunk| sender.decide_orders(Arc::clone(&keys), chunk, is_cancel);
                self.run_chunks("sent", orders, MAX_CONCURRENT_CHUNKS, &self.stop_reason, send_chunk).await?;
            }
            if !self.arguments.cancel || cancels.is_empty() || self.stop_reason.get().is_some() {
                return Ok(());
            }
            // A cancel that returned an earlier result has not stopped the generation after that result.
            let rows = BTreeSet::from_iter(cancels.iter().map(|(_, order)| order.row));
            let mut candidates = self.find_paired_orders(LookupPurpose::SignKnownBatch).await?;
            candidates.retain(|(order, _)| rows.contains(&order.row));
            self.append_orders(&self.select_payable(candidates, start_height)?)?;
        }
    }

    /// Succeeds once the journal has every result that follows one of its rejections and was final before this call.
    pub async fn confirm_rejections(self: &Arc<Self>) -> Result<()> {
        let get_rejected_row = |index: usize| {
            let journal = self.journal.lock();
            let attempt = &journal.get_attempts()[index];
            attempt.get_rejection_height().map(|_| attempt.get_row())
        };
        let rejected_rows = Vec::from_iter(self.match_rows()?.into_iter().flatten().filter_map(get_rejected_row));
        if !rejected_rows.is_empty() {
            self.client.get_linearizable_height().await?;
            self.find_new_orders(LookupPurpose::Report).await?;
            let (_, has_version_1_rows) = self.build_registration();
            if has_version_1_rows {
                self.check_version_1_history(rejected_rows.clone(), true).await?;
                self.check_version_1_corrections(&rejected_rows).await?;
            }
        }
        if self.has_added_row(rejected_rows.into_iter()) {
            self.find_next_version(&self.build_registration().0, LookupPurpose::Report).await?;
        }
        ensure!(!self.fetch_other_versions().await?, RENUMBERED_MESSAGE);
        self.save_labels()
    }

    /// Whether the ledger may have no version for this file: an earlier release may have added one of its rows, or it
    /// keeps an added row and removes another. Without that version, no other journal could continue from this file.
    pub fn has_unrecorded_version(&self) -> bool {
        let rows = self.get_rows();
        let (has_added_row, journal) = (self.has_added_row(rows.iter().copied()), self.journal.lock());
        let removes_row = has_added_row
            && !journal.has_file_version(compute_file_deadline(&rows))
            && list_removed_attempts(&rows, journal.get_attempts()).is_ok_and(|removed| !removed.is_empty());
        removes_row || !journal.list_unversioned_rows(&rows).is_empty()
    }

    /// Whether the first file lacks one of `rows`. If an earlier release added that row, a correction has not closed it.
    fn has_added_row(&self, mut rows: impl Iterator<Item = RowId>) -> bool {
        let journal = self.journal.lock();
        let first_rows: HashSet<_> = journal.get_first_attempts().iter().map(Attempt::get_row).collect();
        !first_rows.is_empty() && rows.any(|row| !first_rows.contains(&row))
    }

    /// Fails if a row that the file no longer has may be the paid one of several equal rows.
    fn check_removed_rows(&self) -> Result<()> {
        let uncertain_groups = self.pair_rows().uncertain_groups;
        let journal = self.journal.lock();
        for index in list_removed_attempts(&self.get_rows(), journal.get_attempts())? {
            let group_id = journal.get_attempts()[index].get_row().get_group_id();
            if let Some(uncertainty) = uncertain_groups.get(&group_id) {
                bail!(
                    "the edit may have removed a paid row, so nothing was sent: {}",
                    uncertainty.describe_group(group_id)
                );
            }
        }
        Ok(())
    }

    fn append_orders(&self, candidates: &[Candidate]) -> Result<()> {
        let mut chunks = candidates.chunks(CHUNK_SIZE * MAX_CONCURRENT_CHUNKS);
        let labels = HashMap::<_, _>::from_iter(self.list_certain_labels());
        chunks.try_for_each(|chunk| {
            let orders = chunk.iter().map(|&(order, index)| (order, index, labels.get(&order.row).copied())).collect();
            self.append_entry(Entry::Labelled { orders, is_cancel: self.arguments.cancel }).map(drop)
        })
    }

    /// Whether a row that the journal lacks needs a label marker.
    fn needs_new_label_marker(&self) -> Result<bool> {
        let matches = self.match_rows()?;
        Ok(self.pair_rows().unmarked_indexes.into_iter().any(|index| matches[index].is_none()))
    }

    /// The next order of each row that is not paid or pending. Another copy may have sent it, also for a rejected row.
    fn list_candidates(&self, unused_through: Option<Height>) -> Result<Vec<Candidate>> {
        let rows = Vec::from_iter(self.get_rows().iter().copied().zip(self.match_rows()?));
        let journal = self.journal.lock();
        let build_candidate = |(row, index): (_, Option<usize>)| {
            let attempt = index.map(|index| &journal.get_attempts()[index]);
            let generation = attempt.map_or(0, Attempt::get_next_generation);
            let order = Order { row, generation, unused_through };
            (!attempt.is_some_and(Attempt::may_have_settled)).then_some((order, index))
        };
        Ok(rows.into_iter().filter_map(build_candidate).collect())
    }

    /// Repeats [`Self::find_new_orders`] until the ledger's labels confirm the ids of the rows.
    async fn find_paired_orders(self: &Arc<Self>, purpose: LookupPurpose) -> Result<Vec<Candidate>> {
        loop {
            let candidates = self.find_new_orders(purpose).await?;
            if !self.fetch_other_versions().await? {
                return Ok(candidates);
            }
        }
    }

    /// Journals the results that the ledger already has, and returns the next order of each unpaid row.
    async fn find_new_orders(self: &Arc<Self>, purpose: LookupPurpose) -> Result<Vec<Candidate>> {
        let mut candidates = self.list_candidates(self.get_bound().await?)?;
        let (mut unused, failure) = (Vec::new(), OnceLock::new());
        while !candidates.is_empty() {
            let search_chunk = |sender: Arc<Self>, chunk| sender.adopt_results(chunk, purpose);
            let queries = std::mem::take(&mut candidates);
            let results =
                self.run_chunks("looked up", &queries, MAX_CONCURRENT_LOOKUPS, &failure, search_chunk).await?;
            failure.get().map_or(Ok(()), |reason| Err(anyhow!("{reason}")))?;
            for (chunk_unused, successors) in results {
                unused.extend(chunk_unused);
                candidates.extend(successors);
            }
        }
        Ok(unused)
    }

    /// Omits the rejected rows unless they are to be retried or cancelled, and those that a marker has closed.
    /// A row of an ambiguous group can be cancelled, but not retried or added.
    fn select_payable(&self, mut candidates: Vec<Candidate>, start_height: Height) -> Result<Vec<Candidate>> {
        candidates.retain(|(_, index)| {
            let journal = self.journal.lock();
            self.needs_attempt(index.map(|index| &journal.get_attempts()[index]), start_height)
        });
        if candidates.is_empty() {
            return Ok(candidates);
        }
        let uncertain_groups = self.pair_rows().uncertain_groups;
        for (order, _) in candidates.iter().filter(|(_, index)| index.is_none() && !self.arguments.cancel) {
            if let Some(uncertainty @ Uncertainty::Ambiguous { .. }) = uncertain_groups.get(&order.row.get_group_id()) {
                bail!("nothing was sent: {}", uncertainty.describe_group(order.row));
            }
        }
        candidates.retain(|(order, index)| {
            let uncertainty = uncertain_groups.get(&order.row.get_group_id());
            let is_allowed =
                self.arguments.cancel || uncertainty.is_none_or(|uncertainty| uncertainty.allows_payment());
            index.is_none_or(|index| is_allowed && !self.other_versions.lock().closed_indexes.contains(&index))
        });
        if let Some((order, _)) = candidates.iter().find(|(order, _)| order.generation >= MAX_GENERATIONS - 1) {
            let RowId { from, to, amount, .. } = order.row;
            bail!(
                "this row was rejected {} times, which is the limit: from {from}, to {to}, amount {amount}. Remove it, \
                 and pay it in a new batch",
                order.generation
            );
        }
        Ok(candidates)
    }

    /// Returns the candidates without a result, and the successors of the rejected ones.
    async fn adopt_results(
        self: Arc<Self>,
        candidates: Vec<Candidate>,
        purpose: LookupPurpose,
    ) -> Result<(Vec<Candidate>, Vec<Candidate>)> {
        let orders = Vec::from_iter(candidates.iter().map(|(order, _)| *order));
        let mut payments = Vec::from_iter(orders.iter().map(|order| order.build_payment(&self.batch_id)));
        let find_alias = build_alias_search(&orders, &self.batch_id, purpose != LookupPurpose::SignNewBatch);
        let outcomes = if purpose == LookupPurpose::Report {
            self.client.find_results(&payments, &find_alias).await?
        } else {
            let options = CheckOptions { find_alias: Some(&find_alias), ..CheckOptions::ALWAYS_LOOK_UP };
            self.client.check_payments(&mut payments, options).await?
        };
        let (mut unused, mut found) = (Vec::new(), Vec::new());
        for (((order, index), payment), outcome) in candidates.into_iter().zip(payments).zip(outcomes) {
            match outcome {
                None => unused.push((Order { unused_through: payment.unused_through, ..order }, index)),
                Some(TransactionOutcome::Unknown { reason }) => bail!(reason),
                Some(outcome) => found.push(((order, index), outcome)),
            }
        }
        if purpose == LookupPurpose::SignNewBatch && !found.is_empty() {
            self.check_concurrent_registration().await?;
        }
        Ok((unused, self.record_found_orders(found)?))
    }

    /// The generation of `order` to which `outcome` belongs. A statement may have supplied a later one.
    fn find_generation(&self, order: Order, outcome: &TransactionOutcome) -> Order {
        let Some(receipt) = outcome.get_receipt() else { return order };
        order
            .list_generations()
            .find(|order| order.derive_reference(&self.batch_id) == receipt.reference)
            .unwrap_or(order)
    }

    /// Journals orders that already have a result. Returns the successors of those that did not settle.
    pub fn record_found_orders(&self, found: Vec<(Candidate, TransactionOutcome)>) -> Result<Vec<Candidate>> {
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let (found, outcomes): (Vec<_>, Vec<_>) = (found.into_iter())
            .map(|((order, index), outcome)| ((self.find_generation(order, &outcome), index), outcome))
            .unzip();
        let orders = found.iter().map(|&(order, index)| (order, index, Some(UNVERIFIED_LABEL))).collect();
        let first_index = self.append_entry(Entry::Labelled { orders, is_cancel: false })?;
        let outcomes = Vec::from_iter((first_index..).zip(outcomes));
        let successors = (found.iter().zip(&outcomes).filter(|(_, (_, outcome))| !outcome.is_settled()))
            .map(|((order, _), (index, _))| (Order { generation: order.generation + 1, ..*order }, Some(*index)))
            .collect();
        self.record_outcomes(outcomes.into_iter()).map(|()| successors)
    }

    async fn decide_orders(
        self: Arc<Self>,
        keys: Arc<SenderKeys>,
        attempts: Vec<(usize, Order)>,
        is_cancel: bool,
    ) -> Result<()> {
        let deadline_ms = self.arguments.deadline_ms.unwrap_or(0);
        let get_replaced_index = |index: usize| self.journal.lock().get_attempts()[index].replaced_index;
        let candidates = Vec::from_iter(attempts.iter().map(|(index, order)| (*order, get_replaced_index(*index))));
        let build_payment = |order: &Order| Payment { deadline_ms, ..order.build_payment(&self.batch_id) };
        let build_request = if is_cancel { Payment::to_cancel } else { std::convert::identity };
        let outcomes = self.decide_generations(&candidates, &keys, build_payment, build_request).await?;
        let (mut results, mut later_results) = (Vec::new(), Vec::new());
        for ((index, order), outcome) in attempts.into_iter().zip(outcomes) {
            if self.find_generation(order, &outcome) == order {
                results.push((index, outcome));
            } else {
                // Another generation has the row's result, so this one is never signed again.
                results.push((index, TransactionOutcome::Expired));
                later_results.push(((order, Some(index)), outcome));
            }
        }
        self.record_found_orders(later_results)?;
        self.record_outcomes(results.into_iter())
    }
}
