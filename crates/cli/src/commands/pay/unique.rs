//! Pays rows as unique payments, so that the ledger prevents a second payment from any copy of the file.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use qledger_client::{CheckOptions, Payment, TransactionOutcome};
use qledger_types::Height;

use super::attempt::Attempt;
use super::batch::{MAX_GENERATIONS, Order, Registration, RowId, build_alias_search};
use super::journal::Entry;
use super::location::SenderRecord;
use super::matching::match_attempts;
use super::sender::{CHUNK_SIZE, MAX_CONCURRENT_CHUNKS, Sender};
use crate::output::print_progress;
use crate::sending::{SenderKeys, mark_unknown};

/// Each lookup goes to every listed node.
const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// A row's next order, and the index of the attempt that it would replace.
pub type Candidate = (Order, Option<usize>);

impl Sender {
    pub async fn send_orders(self: &Arc<Self>, matches: Vec<Option<usize>>) -> Result<()> {
        let (stored, is_registered) = self.journal.lock().get_registration();
        let (registration, has_version_1_rows) = self.build_registration();
        let mut markers = if is_registered { Vec::new() } else { registration.list_markers(&self.batch_id) };
        let bound = self.get_bound().await?;
        markers.iter_mut().for_each(|marker| marker.unused_through = bound);
        let has_marker = mark_unknown(self.remove_recorded_markers(&registration, &mut markers).await)?;
        let is_known_file = has_marker || stored.is_some();
        let state_directory = self.client.get_state_directory().context("the client has no state directory")?;
        let sender_record = stored.is_none().then(|| SenderRecord::new(state_directory, &self.batch_id, &self.rows));
        let candidates = mark_unknown(self.find_new_orders(matches, is_known_file).await)?;
        self.print_earlier_count();
        let candidates = mark_unknown(self.select_payable(candidates).await)?;
        if !is_known_file {
            mark_unknown(sender_record.iter().try_for_each(SenderRecord::check_senders))?;
        }
        // Each copy of a journal of version 1 has the same markers, and may lack transactions of another copy.
        if has_version_1_rows || !(has_marker || is_registered) {
            let journaled = self.list_unresolved(Attempt::get_order).into_iter().map(|(_, order)| order);
            let orders = Vec::from_iter(journaled.chain(candidates.iter().map(|(order, _)| *order)));
            mark_unknown(self.check_version_1_history(&orders).await)?;
        }
        if candidates.iter().any(|(_, index)| index.is_none()) && !self.journal.lock().get_attempts().is_empty() {
            mark_unknown(self.close_removed_rows().await)?;
        }

        let earlier_orders = self.list_unresolved(Attempt::get_order);
        let orders = earlier_orders.iter().map(|(_, order)| *order).chain(candidates.iter().map(|(order, _)| *order));
        let senders = orders.map(|order| order.row.from).chain(markers.iter().map(|marker| marker.id.from)).collect();
        let keys = Arc::new(SenderKeys::load_keys(&self.client, &self.arguments.key_paths, senders).await?);
        // The journal must hold every row before the registration, which allows later runs to add rows.
        for chunk in candidates.chunks(CHUNK_SIZE * MAX_CONCURRENT_CHUNKS) {
            self.append_entry(Entry::Ordered(chunk.to_vec()))?;
        }
        if let Some(record) = sender_record {
            record.save_senders()?;
            self.append_entry(Entry::Registration(registration.clone()))?;
        }
        if !is_registered {
            self.send_markers(&registration, &markers, &keys).await?;
        }
        let send_chunk = |sender: Arc<Self>, chunk| sender.decide_orders(Arc::clone(&keys), chunk);
        let (orders, start_height) = (self.list_unresolved(Attempt::get_order), self.client.get_verified_height());
        self.run_chunks("sent", &orders, MAX_CONCURRENT_CHUNKS, send_chunk).await?;
        // Another copy may have retried a row whose rejection this journal has only now recorded.
        let is_unpaid = |(index, _): &(usize, Order)| !self.journal.lock().get_attempts()[*index].may_have_settled();
        let was_rejected_earlier = |(index, _): &(usize, Order)| {
            self.journal.lock().get_attempts()[*index]
                .get_rejection_height()
                .is_some_and(|height| height <= start_height)
        };
        let may_have_retry = earlier_orders.iter().any(is_unpaid) || orders.iter().any(was_rejected_earlier);
        if self.stop_reason.get().is_none() && may_have_retry {
            let matches = match_attempts(&self.rows, self.journal.lock().get_attempts())?;
            self.find_new_orders(matches, true).await?;
        }
        Ok(())
    }

    /// Also returns whether the journal has bodies of version 1.
    pub fn build_registration(&self) -> (Registration, bool) {
        let journal = self.journal.lock();
        let has_version_1_rows = journal.get_attempts().iter().any(|attempt| attempt.get_order().is_none());
        let stored = journal.get_registration().0;
        (stored.unwrap_or_else(|| Registration::new(&self.rows, has_version_1_rows)), has_version_1_rows)
    }

    /// Returns whether the ledger has any of `markers`.
    pub async fn remove_recorded_markers(
        &self,
        registration: &Registration,
        markers: &mut Vec<Payment>,
    ) -> Result<bool> {
        let outcomes = self.client.check_payments(markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        outcomes.iter().flatten().try_for_each(|outcome| self.check_marker(registration, outcome))?;
        let mut are_missing = outcomes.iter().map(Option::is_none);
        markers.retain(|_| are_missing.next() == Some(true));
        Ok(markers.len() < outcomes.len())
    }

    async fn send_markers(&self, registration: &Registration, markers: &[Payment], keys: &SenderKeys) -> Result<()> {
        let outcomes = self.client.send_payments(markers, &|from| keys.get_key(from)).await;
        outcomes.iter().try_for_each(|outcome| self.check_marker(registration, outcome))?;
        if self.stop_reason.get().is_none() {
            self.append_entry(Entry::Registered)?;
        }
        Ok(())
    }

    fn check_marker(&self, registration: &Registration, outcome: &TransactionOutcome) -> Result<()> {
        match outcome {
            TransactionOutcome::Cancelled(_) => {}
            TransactionOutcome::Executed(receipt) if registration.matches_transfer_marker(receipt) => {}
            TransactionOutcome::Unknown { reason } => drop(self.stop_reason.set(reason.clone())),
            _ => bail!(self.describe_used_batch_id()),
        }
        Ok(())
    }

    fn describe_used_batch_id(&self) -> String {
        format!(
            "batch id {:?} was already used for other rows, or with a journal from before rule version 2. Continue that \
             batch with its first file or its --journal, and give a new batch a new --batch-id",
            self.batch_id
        )
    }

    /// The next order of each row that is not paid or pending. Another copy may have sent it, also for a rejected row.
    fn list_candidates(&self, matches: Vec<Option<usize>>, unused_through: Option<Height>) -> Vec<Candidate> {
        let journal = self.journal.lock();
        let build_candidate = |(&row, index): (_, Option<usize>)| {
            let attempt = index.map(|index| &journal.get_attempts()[index]);
            let generation = attempt.map_or(0, Attempt::get_next_generation);
            let order = Order { row, generation, unused_through };
            (!attempt.is_some_and(Attempt::may_have_settled)).then_some((order, index))
        };
        self.rows.iter().zip(matches).filter_map(build_candidate).collect()
    }

    /// Journals the results that the ledger already has, and returns the next order of each unpaid row.
    async fn find_new_orders(
        self: &Arc<Self>,
        matches: Vec<Option<usize>>,
        is_known_file: bool,
    ) -> Result<Vec<Candidate>> {
        let (mut candidates, mut unused) = (self.list_candidates(matches, self.get_bound().await?), Vec::new());
        while !candidates.is_empty() {
            let search_chunk = |sender: Arc<Self>, chunk| sender.adopt_results(chunk, is_known_file);
            let results = self
                .run_chunks("looked up", &std::mem::take(&mut candidates), MAX_CONCURRENT_LOOKUPS, search_chunk)
                .await?;
            self.stop_reason.get().map_or(Ok(()), |reason| Err(anyhow!("{reason}")))?;
            for (chunk_unused, successors) in results {
                unused.extend(chunk_unused);
                candidates.extend(successors);
            }
        }
        Ok(unused)
    }

    /// Omits the rejected rows unless they are to be retried, and those that a marker has closed.
    async fn select_payable(&self, mut candidates: Vec<Candidate>) -> Result<Vec<Candidate>> {
        candidates.retain(|(_, index)| {
            let journal = self.journal.lock();
            self.needs_attempt(index.map(|index| &journal.get_attempts()[index]))
        });
        let indexes = Vec::from_iter(candidates.iter().filter_map(|(_, index)| *index));
        let closed = self.find_marker_deadlines(&indexes).await?;
        if !closed.is_empty() {
            print_progress!("{} rows were replaced by a corrected file, and are not retried", closed.len());
        }
        candidates.retain(|(_, index)| index.is_none_or(|index| !closed.contains_key(&index)));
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
        is_known_file: bool,
    ) -> Result<(Vec<Candidate>, Vec<Candidate>)> {
        let orders = Vec::from_iter(candidates.iter().map(|(order, _)| *order));
        let mut payments = Vec::from_iter(orders.iter().map(|order| order.build_payment(&self.batch_id)));
        let find_alias = build_alias_search(&orders, &self.batch_id, is_known_file);
        // A successor may only be reported, not signed, so consensus would not expose a false denial.
        let min_unused_through = if orders.iter().any(|order| order.generation > 0) { Height::MAX } else { 0 };
        let options = CheckOptions { always_looks_up: true, min_unused_through, find_alias: Some(&find_alias) };
        let outcomes = self.client.check_payments(&mut payments, options).await?;
        let (mut unused, mut found) = (Vec::new(), Vec::new());
        for (((order, index), payment), outcome) in candidates.into_iter().zip(payments).zip(outcomes) {
            match outcome {
                None => unused.push((Order { unused_through: payment.unused_through, ..order }, index)),
                Some(outcome) => found.push(((order, index), outcome)),
            }
        }
        ensure!(is_known_file || found.is_empty(), self.describe_used_batch_id());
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
        let first_index = self.append_entry(Entry::Ordered(found.clone()))?;
        let outcomes = Vec::from_iter((first_index..).zip(outcomes));
        let successors = (found.iter().zip(&outcomes).filter(|(_, (_, outcome))| !outcome.is_settled()))
            .map(|((order, _), (index, _))| (Order { generation: order.generation + 1, ..*order }, Some(*index)))
            .collect();
        self.record_outcomes(outcomes.into_iter()).map(|()| successors)
    }

    async fn decide_orders(self: Arc<Self>, keys: Arc<SenderKeys>, attempts: Vec<(usize, Order)>) -> Result<()> {
        let deadline_ms = self.arguments.deadline_ms.unwrap_or(0);
        let get_replaced_index = |index: usize| self.journal.lock().get_attempts()[index].replaced_index;
        let candidates = Vec::from_iter(attempts.iter().map(|(index, order)| (*order, get_replaced_index(*index))));
        let build_payment = |order: &Order| Payment { deadline_ms, ..order.build_payment(&self.batch_id) };
        let build_request = if self.arguments.cancel { Payment::to_cancel } else { std::convert::identity };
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
