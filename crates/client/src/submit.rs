//! Takes transactions to their terminal result: resends the same bytes, and verifies what nodes claim.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use qledger_schema::{
    BlockProof, CLIENT_BATCH_TRANSACTIONS, ErrorCode, ErrorDetail, MAX_PAYMENT_LOOKUPS, Outcome, ReceiptView, Refusal,
};
use qledger_types::{Action, SignatureLibrary, Transaction, TransactionBody, TransactionKind, pack_units, split_units};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::comparison::decide_signing;
use crate::deadline::exempt_from_deadline;
use crate::failover::{MAX_RETRY_DELAY, RETRY_DELAY};
use crate::fetch::ReceiptClaim;
use crate::splitting::send_in_parts;
use crate::tracker::{Progress, Sharing, Tracker};
use crate::{Client, ClientError, Payment, PaymentWindow, RawClient, RequestKind, TransactionOutcome};

/// How long one request waits at a node for the results.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
const EXPIRY_MESSAGE: &str =
    "this signing has expired, but another may settle; send the payment again with the same reference, or cancel it";
pub(crate) const MAX_CONCURRENT_CHUNKS: usize = 16;
/// Calls that look up unprotected bodies. More would queue for connections until their nodes count as late.
static LOOKUP_PERMITS: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(32);

/// How a report of `expired` is decided.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ExpiryPolicy {
    ReadStatement,
    /// The same for bodies whose references no other signing has, so that an expiry decides their orders.
    ProveExpiry,
    /// For a caller that has the key: sending or cancelling the reference decides it in one block.
    ReportUnknown,
}

/// An outcome describes the order, which the execution of a cancel has not paid (K18).
fn convert_cancel(outcome: TransactionOutcome) -> TransactionOutcome {
    match outcome {
        TransactionOutcome::Executed(receipt) if receipt.kind == TransactionKind::Cancel => {
            decide_signing(Action::Cancel, &receipt)
        }
        outcome => outcome,
    }
}

impl Client {
    /// Sends the same bytes, to further nodes if the result is late, until it is proved or the timeout passes.
    pub async fn submit_transaction(&self, transaction: &Transaction) -> TransactionOutcome {
        convert_cancel(
            self.submit_chunk(std::slice::from_ref(transaction), ExpiryPolicy::ReadStatement).await.remove(0),
        )
    }

    /// Like [`Self::submit_transaction`], for any count. With over 16, the timeout applies to each step of each
    /// chunk of 4,096. The order of execution is not specified. The transactions of a bulk or group must be complete
    /// and in order.
    pub async fn submit_transactions(&self, transactions: &[Transaction]) -> Vec<TransactionOutcome> {
        self.submit_chunks(transactions, ExpiryPolicy::ReadStatement).await
    }

    /// Like [`Self::submit_transactions`], for bodies whose random references are never signed again. An expiry then
    /// describes the order, so it gives `Expired`.
    pub async fn submit_sole_signings(&self, transactions: &[Transaction]) -> Vec<TransactionOutcome> {
        self.submit_chunks(transactions, ExpiryPolicy::ProveExpiry).await
    }

    async fn submit_chunks(&self, transactions: &[Transaction], policy: ExpiryPolicy) -> Vec<TransactionOutcome> {
        let submit_chunk = |chunk| self.submit_chunk(chunk, policy);
        let chunks = Vec::from_iter(pack_units(transactions, CLIENT_BATCH_TRANSACTIONS).map(submit_chunk));
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await.into_iter().map(convert_cancel).collect()
    }

    pub(crate) async fn submit_chunk(
        &self,
        transactions: &[Transaction],
        policy: ExpiryPolicy,
    ) -> Vec<TransactionOutcome> {
        let (chain_id, mut trackers) = (self.get_chain_id(), Vec::with_capacity(transactions.len()));
        for unit in split_units(transactions) {
            let is_mixed = unit
                .iter()
                .any(|Transaction { body, .. }| (body.from, body.kind) != (unit[0].body.from, unit[0].body.kind));
            let can_sign_again =
                policy == ExpiryPolicy::ReportUnknown && unit[0].body.kind != TransactionKind::Leg as u8;
            let is_marker = |body: &TransactionBody| {
                body.kind == TransactionKind::Cancel as u8
                    && Payment::from_body(body).is_some_and(|cancel| cancel.is_marker())
            };
            let is_isolatable = can_sign_again && unit.len() > 1 && !unit.iter().any(|row| is_marker(&row.body));
            trackers.extend(unit.iter().map(|transaction| Tracker {
                id: transaction.body.compute_id(&chain_id),
                transaction: *transaction,
                closed: Notify::new(),
                is_single: unit.len() == 1 && !transaction.is_linked(),
                is_divisible: is_mixed && can_sign_again,
                is_isolatable,
                progress: Mutex::default(),
            }));
        }
        let trackers = Arc::<[_]>::from(trackers);
        let submission = async {
            self.check_unprotected_bodies(&trackers).await?;
            self.submit_coalesced(&trackers).await
        };
        let steps = async { submission.await.and(self.adopt_payment_results(&trackers).await) };
        let submitted = self.limit_batch(trackers.len(), steps).await;
        // Exempt from the call's timeout: a command keeps no progress, so a long statement would never be finished.
        let decided = if policy == ExpiryPolicy::ReportUnknown {
            Ok(())
        } else {
            exempt_from_deadline(self.decide_expiries(&trackers, policy)).await
        };
        if policy != ExpiryPolicy::ReportUnknown {
            self.check_stored_bytes(&trackers);
        }
        Box::pin(self.complete_groups(&trackers)).await;
        let outcomes = Vec::from_iter(trackers.iter().map(|tracker| tracker.progress.lock().outcome.clone()));
        let get_proving_height = |outcome: &Option<_>| match outcome {
            Some(TransactionOutcome::Executed(receipt)) => receipt.height,
            _ => self.state.get_head().height,
        };
        let proving_height = outcomes.iter().map(get_proving_height).max().unwrap_or(0);
        let saved = self.state.save_through(proving_height).await;
        let is_durable = saved.is_ok();
        let error = saved.and(decided).and(submitted).err();
        let unknown = TransactionOutcome::from_error(error.map_or(EXPIRY_MESSAGE.into(), |error| error.to_string()));
        outcomes.into_iter().map(|outcome| outcome.filter(|_| is_durable).unwrap_or_else(|| unknown.clone())).collect()
    }

    /// The signature is the only checksum of stored bytes. Damaged ones name an order that nobody gave, so what the
    /// ledger says about that order is no outcome (K19).
    fn check_stored_bytes(&self, trackers: &[Tracker]) {
        let is_inferred = |tracker: &&Tracker| {
            let progress = tracker.progress.lock();
            match &progress.outcome {
                Some(TransactionOutcome::Executed(receipt)) => receipt.id != tracker.id && receipt.reason.is_some(),
                Some(TransactionOutcome::Refused(_)) => false,
                None | Some(TransactionOutcome::Unknown { .. }) => progress.expiry_report_count > 0,
                Some(_) => true,
            }
        };
        for unit in trackers.chunk_by(|tracker, _| tracker.transaction.is_linked()) {
            let (inferred, transactions) =
                (Vec::from_iter(unit.iter().filter(is_inferred)), unit.iter().map(|tracker| &tracker.transaction));
            if inferred.is_empty() || SignatureLibrary::Zebra.verify_transactions(&self.get_chain_id(), transactions) {
                continue;
            }
            let detail = build_detail(ErrorCode::InvalidSignature, Refusal::InvalidSignature);
            inferred.iter().for_each(|tracker| tracker.set_outcome(TransactionOutcome::Refused(detail.clone())));
        }
    }

    async fn complete_groups(&self, trackers: &[Tracker]) {
        for (start, first) in trackers.iter().enumerate() {
            if first.transaction.body.kind == TransactionKind::Leg as u8
                && let Ok(Action::Leg { leg_index: 0, leg_count, .. }) = first.transaction.body.parse_action()
                && let Some(group) = trackers.get(start..start + usize::from(leg_count))
            {
                let legs = Vec::from_iter(group.iter().filter_map(|leg| Payment::from_body(&leg.transaction.body)));
                let unknown = TransactionOutcome::from_error("the leg has no known result");
                let outcomes = Vec::from_iter(
                    group.iter().map(|leg| leg.progress.lock().outcome.clone().unwrap_or_else(|| unknown.clone())),
                );
                if legs.len() == group.len() && outcomes.iter().any(|outcome| outcome.get_receipt().is_some()) {
                    let outcomes = self.complete_group(&legs, &outcomes).await;
                    group.iter().zip(outcomes).for_each(|(leg, outcome)| leg.set_outcome(outcome));
                }
            }
        }
    }

    /// Looks up the bodies that consensus would not match with an earlier result, and withholds each unit that has
    /// one: those of version 1, and those whose `unused_through` precedes the latest upgrade (K26).
    async fn check_unprotected_bodies(&self, trackers: &[Tracker]) -> Result<(), ClientError> {
        if !self.has_current_survey() {
            Box::pin(self.prepare_submission()).await?;
        }
        let Ok(PaymentWindow { height, last_unprotected_height, .. }) = self.get_window() else { return Ok(()) };
        let select_payment = |body: &TransactionBody| {
            let (first_height, expiry_height) = body.list_heights().into_inner();
            let is_protected = expiry_height <= height || (body.is_unique() && first_height > last_unprotected_height);
            if is_protected { None } else { Payment::from_any_body(body) }
        };
        let (selected, payments): (Vec<_>, Vec<_>) =
            trackers.iter().filter_map(|tracker| Some((tracker, select_payment(&tracker.transaction.body)?))).unzip();
        for (selected, payments) in selected.chunks(MAX_PAYMENT_LOOKUPS).zip(payments.chunks(MAX_PAYMENT_LOOKUPS)) {
            // The holders' futures may no longer be polled.
            let _permit = tokio::time::timeout(self.get_step_timeout() / 2, LOOKUP_PERMITS.acquire()).await;
            for (tracker, outcome) in selected.iter().zip(Box::pin(self.find_outcomes(payments)).await?) {
                // Bodies of version 1 that repeat a reference are separate payments.
                let is_result = |receipt: &ReceiptView| receipt.unique || tracker.transaction.body.is_unique();
                tracker.progress.lock().outcome = outcome.filter(|outcome| outcome.get_receipt().is_none_or(is_result));
            }
        }
        for unit in trackers.chunk_by(|tracker, _| tracker.transaction.is_linked()) {
            if !selected.is_empty() && !unit.iter().all(Tracker::is_open) {
                let unknown = TransactionOutcome::from_error(Refusal::UsedReference);
                unit.iter()
                    .filter(|tracker| tracker.is_open())
                    .for_each(|tracker| tracker.set_outcome(unknown.clone()));
            }
        }
        Ok(())
    }

    /// Gives each unique transaction that did not consume its reference the result of the one that did.
    async fn adopt_payment_results(&self, trackers: &[Tracker]) -> Result<(), ClientError> {
        let mut result = Ok(());
        for chunk in trackers.chunks(MAX_PAYMENT_LOOKUPS) {
            let (undecided, payments): (Vec<_>, Vec<_>) =
                chunk.iter().filter_map(|tracker| Some((tracker, tracker.get_undecided_payment()?))).unzip();
            if payments.is_empty() {
                continue;
            }
            let outcomes = Box::pin(self.find_outcomes(&payments)).await;
            for (index, tracker) in undecided.into_iter().enumerate() {
                let progress = &mut *tracker.progress.lock();
                let receipt = progress.outcome.as_ref().and_then(TransactionOutcome::get_receipt);
                let own_outcome = receipt.map(|receipt| decide_signing(payments[index].action, receipt));
                match &outcomes {
                    Ok(outcomes) => {
                        progress.outcome = outcomes[index].clone().or(own_outcome).or(progress.outcome.take())
                    }
                    Err(_) => *progress = Progress::default(),
                }
            }
            result = result.and(outcomes.map(drop));
        }
        result
    }

    /// Runs one hedged call for those of `trackers` that are open and have this `sharing`.
    pub(crate) async fn submit_trackers(&self, trackers: &[&Tracker], sharing: Sharing) -> Result<(), ClientError> {
        self.prepare_submission().await?;
        let (kind, height) =
            (RequestKind::Submission { transaction_count: trackers.len() }, self.get_verified_height());
        self.node_set
            .run_hedged(kind, |node| self.submit_to_node(node.with_min_height(height), trackers, sharing))
            .await
    }

    /// Succeeds when no tracker is open. Keeps a request open at `node` while it reports a transaction as pending.
    async fn submit_to_node(
        &self,
        node: RawClient,
        trackers: &[&Tracker],
        sharing: Sharing,
    ) -> Result<(), ClientError> {
        let (chain_id, wait) = (self.get_chain_id(), REQUEST_WAIT.min(self.node_set.options.timeout / 2));
        let (mut next_request, mut last_result) = (Instant::now(), Ok(()));
        loop {
            let open = list_open_units(trackers, sharing);
            if open.is_empty() {
                return Ok(());
            }
            last_result?;
            if Instant::now() < next_request {
                sleep_until(next_request).await;
            }
            next_request = Instant::now() + RETRY_DELAY;
            let transactions = Vec::from_iter(open.iter().map(|tracker| tracker.transaction));
            let proofs = Mutex::new(Vec::new());
            let submit_part = |part| {
                node.submit_with_query(&chain_id, part, wait, "proof=true").map_ok(|(batch, part_proofs)| {
                    proofs.lock().extend(part_proofs);
                    batch.outcomes
                })
            };
            let outcomes = send_in_parts(&transactions, Transaction::is_linked, submit_part).await?;
            let refusal = self.record_outcomes(&node, &open, &outcomes, &proofs.into_inner()).await?;
            if refusal
                .as_ref()
                .is_some_and(|detail| matches!(detail.code, ErrorCode::WrongKey | ErrorCode::ReferenceUsed))
                && !self.node_set.list_indexes(0).all(|index| self.node_set.is_available(index))
            {
                self.adopt_first_results(&open).await;
            }
            if sharing == Sharing::Shared {
                // One wait for the write here spares each call a turn at the writer's lock.
                self.state.save_head().await?;
                open.iter().filter(|tracker| !tracker.is_open()).for_each(|tracker| tracker.closed.notify_one());
            }
            let refusal = refusal.filter(|_| !outcomes.contains(&Outcome::Pending));
            last_result = refusal.map_or(Ok(()), |detail| Err(node.build_api_error(detail)));
        }
    }

    /// A refusal ends no submission while a node is down (K12), but a proved result of its payment does. The call's last
    /// lookup reports any error.
    async fn adopt_first_results(&self, trackers: &[&Tracker]) {
        let open = trackers.iter().filter(|tracker| tracker.is_open()).take(MAX_PAYMENT_LOOKUPS);
        let (undecided, payments): (Vec<&&Tracker>, Vec<_>) =
            open.filter_map(|tracker| Some((tracker, tracker.get_undecided_payment()?))).unzip();
        if payments.is_empty() {
            return;
        }
        let lookup: BoxFuture<_> = Box::pin(self.find_outcomes(&payments));
        for (tracker, outcome) in undecided.into_iter().zip(lookup.await.unwrap_or_default()) {
            if let Some(outcome) = outcome.filter(|outcome| outcome.get_receipt().is_some()) {
                tracker.set_outcome(outcome);
            }
        }
    }

    /// Records what can be proved, and returns the node's reason for a transaction that stays open and is not pending.
    async fn record_outcomes(
        &self,
        node: &RawClient,
        trackers: &[&Tracker],
        outcomes: &[Outcome],
        proofs: &[BlockProof],
    ) -> Result<Option<ErrorDetail>, ClientError> {
        let (mut claims, mut reason) = (Vec::new(), None::<ErrorDetail>);
        for (tracker, outcome) in trackers.iter().zip(outcomes) {
            tracker.progress.lock().has_answer |= *outcome != Outcome::Pending;
            let detail = match *outcome {
                _ if tracker.progress.lock().outcome.is_some() => continue,
                Outcome::Pending => continue,
                // Former keys must not place a new transaction in a block that is too old for a hash chain.
                Outcome::Executed { height, .. } if !tracker.transaction.body.list_heights().contains(&height) => {
                    return Err(
                        node.reject_response(format!("height {height} is outside the lifetime of {}", tracker.id))
                    );
                }
                Outcome::Executed { height, index, .. } => {
                    claims.push((ReceiptClaim { id: tracker.id, height, index }, tracker));
                    continue;
                }
                Outcome::Expired => {
                    self.record_expiry_report(node, tracker).await?;
                    build_detail(ErrorCode::Other, "the transaction has expired, which is not proved yet")
                }
                Outcome::Duplicate { height, .. } => {
                    build_detail(ErrorCode::ReferenceUsed, format!("the reference has a result at height {height}"))
                }
                Outcome::Unknown => build_detail(
                    ErrorCode::HistoryUnavailable,
                    "the node lacks a block that could have executed the transaction; list an archive node",
                ),
                Outcome::Refused(refusal) => {
                    let detail = build_detail(refusal.get_error_code(), refusal);
                    let concerns_one_row =
                        !matches!(refusal, Refusal::BacklogFull | Refusal::HistoryIncomplete | Refusal::UsedReference);
                    // This refusal does not say which row has a pruned result, and another node may admit the bulk.
                    let is_refused_everywhere = refusal == Refusal::HistoryIncomplete && {
                        let refusal_count = &mut tracker.progress.lock().history_refusal_count;
                        *refusal_count += 1;
                        *refusal_count >= self.node_set.count_nodes()
                    };
                    if (tracker.is_divisible && concerns_one_row)
                        || (tracker.is_isolatable && is_refused_everywhere)
                        || (tracker.is_single && self.is_provably_invalid(&tracker.transaction, refusal))
                    {
                        tracker.set_outcome(TransactionOutcome::Refused(detail));
                        continue;
                    }
                    detail
                }
            };
            let sharing = &mut tracker.progress.lock().sharing;
            if *sharing == Sharing::Shared && !detail.code.is_retryable() {
                *sharing = Sharing::Detached;
                continue;
            }
            // A retryable reason takes precedence, because the call ends once no node gives one.
            reason = reason.filter(|reason| reason.code.is_retryable()).or(Some(detail));
        }
        claims.sort_unstable_by_key(|(claim, _)| claim.height);
        let (claims, claimed_trackers): (Vec<_>, Vec<&&Tracker>) = claims.into_iter().unzip();
        let receipts = self.prove_claims(node, &claims, proofs).await?;
        for ((claim, tracker), receipt) in claims.iter().zip(claimed_trackers).zip(&receipts) {
            tracker.set_outcome(TransactionOutcome::Executed(ReceiptView::new(claim.height, claim.index, receipt)));
        }
        Ok(reason)
    }

    async fn record_expiry_report(&self, node: &RawClient, tracker: &Tracker) -> Result<(), ClientError> {
        let expiry_height = tracker.id.get_expiry_height();
        if self.state.get_head().height < expiry_height && self.fetch_latest_header(node).await?.height < expiry_height
        {
            return Err(node.reject_response(format!("it reports `expired` before expiry height {expiry_height}")));
        }
        let mut progress = tracker.progress.lock();
        progress.expiry_report_count += 1;
        // Another node may have the receipt, which is cheaper than a statement. A repeated report means that none does.
        progress.needs_statement = progress.expiry_report_count >= self.node_set.count_nodes().min(2);
        Ok(())
    }

    /// Whether the client's own check confirms `refusal`, so that no node can ever admit these bytes.
    fn is_provably_invalid(&self, transaction: &Transaction, refusal: Refusal) -> bool {
        match refusal {
            Refusal::Malformed => transaction.body.parse_action().is_err(),
            Refusal::InvalidSignature => {
                !SignatureLibrary::Zebra.verify_transactions(&self.get_chain_id(), [transaction])
            }
            _ => false,
        }
    }

    /// Decides each unconfirmed report of `expired`.
    async fn decide_expiries(&self, trackers: &[Tracker], policy: ExpiryPolicy) -> Result<(), ClientError> {
        let reported = Vec::from_iter(trackers.iter().filter(|tracker| {
            let progress = tracker.progress.lock();
            progress.outcome.is_none() && progress.expiry_report_count > 0
        }));
        // A group is atomic, so the statement of its first sender shows whether it has settled.
        let (later_legs, reported): (Vec<_>, Vec<_>) = reported.into_iter().partition(|tracker| {
            policy == ExpiryPolicy::ReadStatement
                && matches!(tracker.transaction.body.parse_action(), Ok(Action::Leg { leg_index: 1.., .. }))
        });
        later_legs.iter().for_each(|leg| leg.set_outcome(TransactionOutcome::from_error(EXPIRY_MESSAGE)));
        let bodies = Vec::from_iter(reported.iter().map(|tracker| tracker.transaction.body));
        let outcomes = self.decide_expired_bodies(&bodies).await?;
        let allows_retry = policy == ExpiryPolicy::ReadStatement && self.get_window().is_ok();
        for (tracker, body) in reported.iter().zip(&bodies) {
            tracker.set_outcome(match &outcomes[&tracker.id] {
                TransactionOutcome::Expired
                    if allows_retry && (body.is_unique() || Payment::from_any_body(body).is_some()) =>
                {
                    TransactionOutcome::from_error(EXPIRY_MESSAGE)
                }
                outcome => outcome.clone(),
            });
        }
        Ok(())
    }
}

/// A bulk or group is sent whole while any of its transactions is open.
fn list_open_units<'a>(trackers: &[&'a Tracker], sharing: Sharing) -> Vec<&'a Tracker> {
    let is_open = |tracker: &&Tracker| tracker.is_open() && tracker.progress.lock().sharing == sharing;
    let units = trackers.chunk_by(|tracker, _| tracker.transaction.is_linked());
    units.filter(|unit| unit.iter().any(is_open)).flatten().copied().collect()
}

pub(crate) fn build_detail(code: ErrorCode, message: impl ToString) -> ErrorDetail {
    let is_overload = matches!(code, ErrorCode::BacklogFull | ErrorCode::RateLimited);
    let retry_after_ms = is_overload.then_some(MAX_RETRY_DELAY.as_millis() as u64);
    ErrorDetail { code, message: message.to_string(), retry_after_ms }
}
