//! Pays rows as unique payments, so that the ledger prevents a second payment from any copy of the file.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use qledger_client::{Payment, TransactionOutcome};

use super::attempt::Attempt;
use super::batch::{Order, Registration};
use super::journal::Entry;
use super::sender::{CHUNK_SIZE, MAX_CONCURRENT_CHUNKS, Sender};
use crate::sending::{SenderKeys, mark_unknown};

/// Each lookup goes to every listed node.
const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// A row's next order, and the index of the attempt that it would replace.
type Candidate = (Order, Option<usize>);

impl Sender {
    pub async fn send_orders(self: &Arc<Self>, matches: Vec<Option<usize>>) -> Result<()> {
        let (stored, is_registered) = self.journal.lock().get_registration();
        let has_version_1_rows = self.journal.lock().get_attempts().iter().any(|attempt| attempt.get_order().is_none());
        let registration = stored.clone().unwrap_or_else(|| Registration::new(&self.rows, has_version_1_rows));
        let mut markers = if is_registered { Vec::new() } else { registration.list_markers(&self.batch_id) };
        markers.iter_mut().for_each(|marker| marker.unused_through = self.arguments.unused_through);
        let has_marker = mark_unknown(self.remove_recorded_markers(&mut markers).await)?;
        let candidates = mark_unknown(self.find_new_orders(matches, has_marker || stored.is_some()).await)?;

        let earlier_orders = self.list_unresolved(Attempt::get_order).into_iter().map(|(_, order)| order);
        let orders = earlier_orders.chain(candidates.iter().map(|(order, _)| *order));
        let senders = orders.map(|order| order.row.from).chain(markers.iter().map(|marker| marker.id.from)).collect();
        let keys = Arc::new(SenderKeys::load_keys(&self.client, &self.arguments.key_paths, senders).await?);
        // The journal must hold every row before the registration, which allows later runs to add rows.
        for chunk in candidates.chunks(CHUNK_SIZE * MAX_CONCURRENT_CHUNKS) {
            self.append_entry(Entry::Ordered(chunk.to_vec()))?;
        }
        if stored.is_none() {
            self.append_entry(Entry::Registration(registration))?;
        }
        if !is_registered {
            self.send_markers(&markers, &keys).await?;
        }
        let send_chunk = |sender: Arc<Self>, chunk| sender.decide_orders(Arc::clone(&keys), chunk);
        self.run_chunks("sent", &self.list_unresolved(Attempt::get_order), MAX_CONCURRENT_CHUNKS, send_chunk)
            .await
            .map(drop)
    }

    /// Returns whether the ledger has any of `markers`.
    async fn remove_recorded_markers(&self, markers: &mut Vec<Payment>) -> Result<bool> {
        let outcomes = self.client.find_payments(markers).await?;
        outcomes.iter().flatten().try_for_each(|outcome| self.check_marker(outcome))?;
        let mut are_missing = outcomes.iter().map(Option::is_none);
        markers.retain(|_| are_missing.next() == Some(true));
        Ok(markers.len() < outcomes.len())
    }

    async fn send_markers(&self, markers: &[Payment], keys: &SenderKeys) -> Result<()> {
        let outcomes = self.client.send_payments(markers, &|from| keys.get_key(from)).await;
        outcomes.iter().try_for_each(|outcome| self.check_marker(outcome))?;
        if self.stop_reason.get().is_none() {
            self.append_entry(Entry::Registered)?;
        }
        Ok(())
    }

    fn check_marker(&self, outcome: &TransactionOutcome) -> Result<()> {
        match outcome {
            TransactionOutcome::Executed(_) => {}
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
    fn list_candidates(&self, matches: Vec<Option<usize>>) -> Vec<Candidate> {
        let journal = self.journal.lock();
        let build_candidate = |(&row, index): (_, Option<usize>)| {
            let attempt = index.map(|index| &journal.get_attempts()[index]);
            let generation = attempt.and_then(Attempt::get_order).map_or(0, |order| order.generation + 1);
            let order = Order { row, generation, unused_through: self.arguments.unused_through };
            (!attempt.is_some_and(Attempt::may_have_settled)).then_some((order, index))
        };
        self.rows.iter().zip(matches).filter_map(build_candidate).collect()
    }

    /// Journals the results that the ledger already has, and returns the orders to add.
    async fn find_new_orders(
        self: &Arc<Self>,
        matches: Vec<Option<usize>>,
        is_known_file: bool,
    ) -> Result<Vec<Candidate>> {
        let (mut candidates, mut unused) = (self.list_candidates(matches), Vec::new());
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
        self.print_earlier_count();
        let journal = self.journal.lock();
        unused.retain(|(_, index)| self.needs_attempt(index.map(|index| &journal.get_attempts()[index])));
        Ok(unused)
    }

    /// Returns the candidates without a result, and the successors of the rejected ones.
    async fn adopt_results(
        self: Arc<Self>,
        candidates: Vec<Candidate>,
        is_known_file: bool,
    ) -> Result<(Vec<Candidate>, Vec<Candidate>)> {
        let mut payments = Vec::from_iter(candidates.iter().map(|(order, _)| order.build_payment(&self.batch_id)));
        let outcomes = self.client.find_payments(&mut payments).await?;
        let (mut unused, mut found) = (Vec::new(), Vec::new());
        for (((order, index), payment), outcome) in candidates.into_iter().zip(payments).zip(&outcomes) {
            match outcome {
                None => unused.push((Order { unused_through: payment.unused_through, ..order }, index)),
                Some(_) => found.push((order, index)),
            }
        }
        if found.is_empty() {
            return Ok((unused, Vec::new()));
        }
        ensure!(is_known_file, self.describe_used_batch_id());
        let first_index = self.append_entry(Entry::Ordered(found.clone()))?;
        let outcomes = Vec::from_iter((first_index..).zip(outcomes.into_iter().flatten()));
        let successors = (found.iter().zip(&outcomes).filter(|(_, (_, outcome))| !outcome.is_settled()))
            .map(|((order, _), (index, _))| (Order { generation: order.generation + 1, ..*order }, Some(*index)))
            .collect();
        self.record_outcomes(outcomes.into_iter()).map(|()| (unused, successors))
    }

    async fn decide_orders(self: Arc<Self>, keys: Arc<SenderKeys>, orders: Vec<(usize, Order)>) -> Result<()> {
        let deadline_ms = self.arguments.deadline_ms.unwrap_or(0);
        let build_payment = |(_, order): &(_, Order)| Payment { deadline_ms, ..order.build_payment(&self.batch_id) };
        let (payments, get_key) = (Vec::from_iter(orders.iter().map(build_payment)), |from| keys.get_key(from));
        let outcomes = if self.arguments.cancel {
            self.client.cancel_payments(&payments, &get_key).await
        } else {
            self.client.send_payments(&payments, &get_key).await
        };
        self.record_outcomes(orders.iter().map(|(index, _)| *index).zip(outcomes))
    }
}
