//! Takes signed orders to their outcomes: resends the same bytes until a node proves a receipt or an absence.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use qledger_schema::{CLIENT_BATCH_TRANSACTIONS, ErrorCode, ErrorDetail, Outcome, Refusal};
use qledger_types::{
    Action, OrderId, Reference, SignatureLibrary, SigningKey, Transaction, TransactionKind, pack_units, split_units,
};
use tokio::time::{Instant, sleep_until};

use crate::deadline::has_call_deadline;
use crate::evidence::{Answer, Evidence, build_unknown};
use crate::failover::{Fanout, MAX_RETRY_DELAY, RETRY_DELAY, SubmissionEnd};
use crate::splitting::send_in_parts;
use crate::tracker::{Sharing, SignedRow, Tracker};
use crate::{Client, ClientError, KeySource, Payment, RawClient, RequestKind, TransactionOutcome};

/// How long one request waits at a node for the results.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
pub(crate) const MAX_CONCURRENT_CHUNKS: usize = 16;

impl Client {
    /// Sends the same bytes, to further nodes if the result is late, until an outcome is proved or the timeout passes.
    /// Bytes that an earlier release signed cannot execute any more, so they are only looked up.
    pub async fn submit_transaction(&self, transaction: &Transaction) -> TransactionOutcome {
        self.submit_transactions(std::slice::from_ref(transaction)).await.remove(0)
    }

    /// Like [`Self::submit_transaction`]. If the reference has settled under another creation time, `key` cancels the
    /// order, so that its outcome is `Mismatch` instead of `Unknown` (O17).
    pub async fn submit_with_key(&self, transaction: &Transaction, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.submit_chunks(std::slice::from_ref(transaction), Some(&|_| Arc::clone(&key))).await.remove(0)
    }

    /// Like [`Self::submit_transaction`], for any count. With over 16, the timeout applies to each step of each
    /// chunk of 4,096. The order of execution is not specified. The transactions of a bulk or group must be complete
    /// and in order.
    pub async fn submit_transactions(&self, transactions: &[Transaction]) -> Vec<TransactionOutcome> {
        self.submit_chunks(transactions, None).await
    }

    pub(crate) async fn submit_chunks(
        &self,
        transactions: &[Transaction],
        keys: Option<KeySource<'_>>,
    ) -> Vec<TransactionOutcome> {
        let is_current = |transaction: &Transaction| transaction.body.get_order_id().is_some();
        let runs = transactions.chunk_by(|left, right| is_current(left) == is_current(right));
        let chunks = Vec::from_iter(runs.flat_map(|run| pack_units(run, CLIENT_BATCH_TRANSACTIONS)).map(|chunk| {
            self.limit_batch(chunk.len(), async move {
                let outcomes = match is_current(&chunk[0]) {
                    true => self.submit_chunk(chunk, keys).await,
                    false => Box::pin(self.find_earlier_outcomes(chunk)).await,
                };
                let mut outcomes =
                    outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error); chunk.len()]);
                self.check_stored_bytes(chunk, &mut outcomes);
                Box::pin(self.complete_groups(chunk, &mut outcomes)).await;
                outcomes
            })
        }));
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await
    }

    async fn submit_chunk(
        &self,
        transactions: &[Transaction],
        keys: Option<KeySource<'_>>,
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        let payments = Vec::from_iter(transactions.iter().map(build_payment));
        let mut evidence = self.collect_evidence(&self.build_trackers(transactions)).await;
        if let Some(keys) = keys {
            self.cancel_repeated_orders(&payments, keys, &mut evidence).await;
        }
        self.decide_outcomes(&payments, evidence).await
    }

    /// By id, and else by the settlement of another signing. No proof of absence covers the earlier versions.
    async fn find_earlier_outcomes(
        &self,
        transactions: &[Transaction],
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        let mut outcomes = Vec::new();
        for transaction @ Transaction { body, .. } in transactions {
            let mut outcome = self.get_transaction(&body.compute_id(&self.get_chain_id())).await?;
            // Bodies of version 1 without a reference are separate payments.
            if outcome.get_receipt().is_none() && (body.is_unique() || body.reference != Reference::ZERO) {
                let found = self.find_outcome(&build_payment(transaction)).await?;
                outcome = found.filter(|found| found.get_receipt().is_some()).unwrap_or(outcome);
            }
            // One leg decides its group, so a long group needs only one lookup.
            let is_group = matches!(body.parse_action(), Ok(Action::Leg { leg_index: 0, leg_count, .. }) if usize::from(leg_count) == transactions.len());
            outcomes.push(outcome);
            if is_group {
                break;
            }
        }
        outcomes.resize(transactions.len(), TransactionOutcome::from_error("the leg has no known result"));
        Ok(outcomes)
    }

    /// The signature is the only checksum of stored bytes. Damaged ones name an order that nobody gave, so only their own
    /// receipt or a settlement is an outcome (K19).
    fn check_stored_bytes(&self, transactions: &[Transaction], mut outcomes: &mut [TransactionOutcome]) {
        let chain_id = self.get_chain_id();
        let is_inferred = |transaction: &Transaction, outcome: &TransactionOutcome| match outcome.get_receipt() {
            Some(receipt) => !outcome.is_settled() && receipt.id != transaction.body.compute_id(&chain_id),
            None => *outcome == TransactionOutcome::Expired,
        };
        for unit in split_units(transactions) {
            let outcomes = outcomes.split_off_mut(..unit.len()).expect("each transaction has an outcome");
            if unit.iter().zip(&*outcomes).any(|(transaction, outcome)| is_inferred(transaction, outcome))
                && !SignatureLibrary::Zebra.verify_transactions(&chain_id, unit)
            {
                outcomes.fill(TransactionOutcome::Refused(build_detail(
                    ErrorCode::InvalidSignature,
                    Refusal::InvalidSignature,
                )));
            }
        }
    }

    async fn complete_groups(&self, transactions: &[Transaction], outcomes: &mut [TransactionOutcome]) {
        let units = Vec::from_iter(split_units(transactions).flat_map(|unit| std::iter::repeat_n(unit, unit.len())));
        for (start, (first, unit)) in transactions.iter().zip(units).enumerate() {
            if is_leg(first)
                && let Ok(Action::Leg { leg_index: 0, leg_count, .. }) = first.body.parse_action()
                && let Some(group) = transactions.get(start..start + usize::from(leg_count))
            {
                let (legs, outcomes) =
                    (Vec::from_iter(group.iter().map(build_payment)), &mut outcomes[start..][..group.len()]);
                let completed = self.complete_group(&legs, outcomes, unit).await;
                outcomes.clone_from_slice(&completed);
            }
        }
    }

    fn build_trackers(&self, transactions: &[Transaction]) -> Vec<Arc<Tracker>> {
        let (chain_id, mut trackers, mut group_conflict) = (self.get_chain_id(), Vec::new(), None);
        for unit in split_units(transactions) {
            for transaction in unit {
                if is_leg(transaction)
                    && matches!(transaction.body.parse_action(), Ok(Action::Leg { leg_index: 0, .. }))
                {
                    group_conflict = Some(Arc::default());
                }
                let is_single = unit.len() == 1 && !transaction.is_linked();
                trackers.push(Arc::new(Tracker {
                    signed_row: SignedRow { signature: Some(transaction.signature), is_single, retry_scope: None }
                        .into(),
                    group_conflict: group_conflict.clone().filter(|_| is_leg(transaction)),
                    ..Tracker::new(&chain_id, transaction.body, None)
                }));
            }
        }
        trackers
    }

    /// Submits the transactions of one call. One that must be signed again with its `retry_scope` is `Refused`.
    pub(crate) async fn collect_evidence(&self, trackers: &[Arc<Tracker>]) -> Vec<Evidence> {
        let error = self.submit_coalesced(trackers).await.err();
        let reason = error.map_or("another order has the key of a leg".into(), |error| error.to_string());
        let take_evidence =
            |tracker: &Arc<Tracker>| tracker.progress.lock().evidence.clone().unwrap_or_else(|| build_unknown(&reason));
        let evidence = Vec::from_iter(trackers.iter().map(take_evidence));
        let get_proving_height =
            |evidence: &Evidence| match evidence.as_ref().ok().and_then(|evidence| evidence.receipt.as_ref()) {
                Some(receipt) => receipt.height,
                None => self.state.get_head().height,
            };
        match self.save_through(evidence.iter().map(get_proving_height).max().unwrap_or(0)).await {
            Ok(()) => evidence,
            Err(error) => vec![build_unknown(error); evidence.len()],
        }
    }

    /// Runs one hedged call for those of `trackers` that are open and have this `sharing`.
    pub(crate) async fn submit_trackers(&self, trackers: &[&Tracker], sharing: Sharing) -> Result<(), ClientError> {
        self.prepare_call().await?;
        let (kind, node_set) = (RequestKind::Submission { transaction_count: trackers.len() }, &self.node_set);
        // A call with a deadline has no time to wait for the window.
        if !kind.is_bulk() || has_call_deadline() {
            return self.submit_hedged(kind, trackers, sharing, &AtomicBool::default()).await;
        }
        let submit = || async move {
            let is_answered = AtomicBool::default();
            match self.submit_hedged(kind, trackers, sharing, &is_answered).await {
                Err(error @ ClientError::Timeout { .. })
                    if !is_answered.load(Ordering::Relaxed) && self.is_any_node_reachable().await =>
                {
                    SubmissionEnd::UploadTimeout(error)
                }
                result => SubmissionEnd::Finished(result),
            }
        };
        Box::pin(node_set.upload_window.run_submission(node_set.options.timeout, submit)).await
    }

    /// Sets `is_answered` if a node's response shows that the link has carried a request.
    async fn submit_hedged(
        &self,
        kind: RequestKind,
        trackers: &[&Tracker],
        sharing: Sharing,
        is_answered: &AtomicBool,
    ) -> Result<(), ClientError> {
        let height = self.get_verified_height();
        let submit =
            |node: RawClient| self.submit_to_node(node.with_min_height(height), trackers, sharing, is_answered);
        self.node_set.run_hedged(kind, submit).await
    }

    async fn is_any_node_reachable(&self) -> bool {
        let (timeout, get_status) =
            (self.node_set.options.timeout / 4, |node: RawClient| async move { node.get_status().await });
        self.node_set.collect_answers_within(timeout, RequestKind::Read, Fanout::One, get_status).await.is_ok()
    }

    /// Succeeds when no tracker is open. Keeps a request open at `node` while it reports a transaction as pending.
    async fn submit_to_node(
        &self,
        node: RawClient,
        trackers: &[&Tracker],
        sharing: Sharing,
        is_answered: &AtomicBool,
    ) -> Result<(), ClientError> {
        let (node, wait) = (&node, REQUEST_WAIT.min(self.node_set.options.timeout / 2));
        let submit_part = |part: &[&Tracker]| {
            let (orders, transactions): (Vec<OrderId>, Vec<_>) =
                part.iter().map(|tracker| (tracker.order, tracker.build_transaction())).unzip();
            async move {
                let response = node.submit_list(&self.get_chain_id(), &transactions, true, wait).await;
                let is_refusal =
                    |error: &ClientError| error.get_code().is_some_and(|code| code != ErrorCode::RequestTimeout);
                is_answered.fetch_or(response.as_ref().err().is_none_or(is_refusal), Ordering::Relaxed);
                let (batch, proofs) = response?;
                let mut answers = self.verify_answer(node, &orders, &batch.outcomes, &proofs).await?;
                Box::pin(self.complete_answers(node, &orders, &mut answers)).await.map(|()| answers)
            }
        };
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
            let answers = match send_in_parts(&open, |tracker| tracker.is_linked(), submit_part).await {
                Err(error) if error.get_code() == Some(ErrorCode::BodyTooLarge) && refuse_shared_bulks(&open) => {
                    last_result = Ok(());
                    continue;
                }
                result => result?,
            };
            let is_pending = answers.iter().any(|(outcome, _)| *outcome == Outcome::Pending);
            let has_repeat = open.iter().zip(&answers).any(|(tracker, answer)| is_repeated_order(tracker, answer));
            let refusals = open
                .iter()
                .zip(answers)
                .filter_map(|(tracker, answer)| self.record_answer(tracker, answer, has_repeat));
            // A retryable refusal takes precedence, because the call ends once no node gives one.
            let refusal = refusals.max_by_key(|detail| detail.code.is_retryable());
            if sharing == Sharing::Shared {
                // One wait for the write here spares each call a turn at the writer's lock.
                self.save_head().await?;
                open.iter().filter(|tracker| !tracker.is_open()).for_each(|tracker| tracker.closed.notify_one());
            }
            last_result = refusal.filter(|_| !is_pending).map_or(Ok(()), |detail| Err(node.build_api_error(detail)));
        }
    }

    /// Returns the node's reason for a transaction that stays open and is not pending. `has_repeat` is whether
    /// [`is_repeated_order`] holds for any transaction of the request.
    fn record_answer(&self, tracker: &Tracker, answer: Answer, has_repeat: bool) -> Option<ErrorDetail> {
        let (is_repeated, (outcome, mut evidence)) = (is_repeated_order(tracker, &answer), answer);
        let progress = &mut *tracker.progress.lock();
        if matches!(progress.evidence, Some(Ok(_))) {
            return None;
        }
        if evidence.is_final() || is_repeated {
            if evidence.get_result().is_some_and(|receipt| receipt.id == tracker.id) {
                evidence.receipt_action = tracker.body.parse_action().ok();
            } else if let Some(conflict) = tracker.group_conflict.as_ref().filter(|_| !evidence.is_absent) {
                let _ = conflict.set(());
            }
            progress.evidence = Some(Ok(evidence));
            return None;
        }
        let detail = match outcome {
            Outcome::Pending => return None,
            Outcome::Refused(refusal) => {
                let detail = build_detail(refusal.get_error_code(), refusal);
                let concerns_one_row = !matches!(refusal, Refusal::BacklogFull | Refusal::TooOld);
                let row = tracker.get_signed_row();
                if (row.retry_scope.is_some() && concerns_one_row)
                    || (has_repeat && refusal == Refusal::UsedReference && tracker.signer.is_some())
                    || (row.is_single && self.is_provably_invalid(&tracker.build_transaction(), refusal))
                {
                    progress.evidence = Some(Err(Box::new(TransactionOutcome::Refused(detail))));
                    return None;
                }
                detail
            }
            _ => build_detail(
                ErrorCode::HistoryUnavailable,
                "the node lacks the block that has the order's receipt or proof of absence; list an archive node",
            ),
        };
        if progress.sharing == Sharing::Shared && !detail.code.is_retryable() {
            match tracker.has_shared_signature() {
                true => progress.evidence = Some(Err(Box::new(TransactionOutcome::Refused(detail)))),
                false => progress.sharing = Sharing::Detached,
            }
            return None;
        }
        Some(detail)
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
}

/// O17: the refusal has a proof, so the order goes to no further node, which may lack that settlement.
fn is_repeated_order(tracker: &Tracker, (outcome, evidence): &Answer) -> bool {
    *outcome == Outcome::Refused(Refusal::UsedReference)
        && tracker.body.kind != TransactionKind::Cancel as u8
        && (evidence.get_other_settlement())
            .is_some_and(|other| other.created_ms.map(|time_ms| time_ms / 1000) != Some(tracker.order.get_second()))
}

fn is_leg(transaction: &Transaction) -> bool {
    transaction.body.kind == TransactionKind::Leg as u8
}

/// A malformed body stands for an order whose fields are not known.
fn build_payment(Transaction { body, .. }: &Transaction) -> Payment {
    let created_at_ms = Some(body.get_created_ms().unwrap_or(0));
    Payment::from_body(body)
        .unwrap_or(Payment { created_at_ms, ..Payment::new(body.from.get(), body.reference, Action::Cancel) })
}

/// Makes the calls that share a bulk sign smaller ones. Returns false if no open tracker is in such a bulk.
fn refuse_shared_bulks(trackers: &[&Tracker]) -> bool {
    let refusal = TransactionOutcome::Refused(build_detail(ErrorCode::BodyTooLarge, "the bulk exceeds the body limit"));
    let shared = Vec::from_iter(trackers.iter().filter(|tracker| tracker.has_shared_signature() && tracker.is_open()));
    for tracker in &shared {
        tracker.progress.lock().evidence.get_or_insert_with(|| Err(Box::new(refusal.clone())));
        tracker.closed.notify_one();
    }
    !shared.is_empty()
}

/// A bulk or group is sent whole while any of its transactions is open.
fn list_open_units<'a>(trackers: &[&'a Tracker], sharing: Sharing) -> Vec<&'a Tracker> {
    let is_open = |tracker: &&Tracker| tracker.is_open() && tracker.progress.lock().sharing == sharing;
    let units = trackers.chunk_by(|tracker, _| tracker.is_linked());
    units.filter(|unit| unit.iter().any(is_open)).flatten().copied().collect()
}

pub(crate) fn build_detail(code: ErrorCode, message: impl ToString) -> ErrorDetail {
    let is_overload = matches!(code, ErrorCode::BacklogFull | ErrorCode::RateLimited | ErrorCode::TooEarly);
    let retry_after_ms = is_overload.then_some(MAX_RETRY_DELAY.as_millis() as u64);
    ErrorDetail { code, message: message.to_string(), retry_after_ms }
}
