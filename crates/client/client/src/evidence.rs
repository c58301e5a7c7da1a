//! Verifies a node's answer about orders, and completes the evidence from which their outcomes follow (O5 to O8).

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_schema::{
    Absence, BlockAbsence, BlockProof, OtherReceipt, Outcome, ReceiptView, ResultProofs, is_named_by_hold,
};
use qledger_types::{
    Action, CertifiedHeader, ExecutionResult, Height, MAX_CLOCK_SKEW_MS, OrderId, ReceiptPosition, TransactionBody,
    TransactionId,
};

use crate::payment::build_config_error;
use crate::splitting::send_in_parts;
use crate::{Client, ClientError, OrderEvidence, Payment, RawClient, RequestKind, TransactionOutcome, decide_outcome};

/// A member's token reads one body per request.
const CONCURRENT_BODIES: usize = 8;

/// What is proved about an order, or else its outcome without a proof: `Refused` or `Unknown`.
pub(crate) type Evidence = Result<OrderEvidence, Box<TransactionOutcome>>;

/// A node's claim about one order, with what its answer proves.
pub(crate) type Answer = (Outcome, OrderEvidence);

pub(crate) fn build_unknown<T>(error: impl std::fmt::Display) -> Result<T, Box<TransactionOutcome>> {
    Err(Box::new(TransactionOutcome::from_error(error)))
}

impl Client {
    /// Looks `orders` up at one node. The answers are in their order.
    pub(crate) async fn fetch_answers(&self, node: &RawClient, orders: &[OrderId]) -> Result<Vec<Answer>, ClientError> {
        let fetch_part = |part| async move {
            let (batch, proofs) = node.find_orders(&self.get_chain_id(), part).await?;
            self.verify_answer(node, part, &batch.outcomes, &proofs).await
        };
        send_in_parts(orders, |_| false, fetch_part).await
    }

    /// Requests the proofs that `answers` lack. An answer has those of only a few blocks, and a limited search time.
    pub(crate) async fn complete_answers(
        &self,
        node: &RawClient,
        orders: &[OrderId],
        answers: &mut [Answer],
    ) -> Result<(), ClientError> {
        let is_claim =
            |outcome: &_| matches!(outcome, Outcome::Executed { .. } | Outcome::Duplicate { .. } | Outcome::Expired);
        let mut previous_count = usize::MAX;
        loop {
            let is_unproved = |index: &usize| {
                let (outcome, evidence) = &answers[*index];
                !evidence.is_final() && (is_claim(outcome) || *outcome == Outcome::Unknown)
            };
            let indexes = Vec::from_iter((0..orders.len()).filter(is_unproved));
            if indexes.is_empty() || indexes.len() >= previous_count {
                let Some(index) = indexes.iter().find(|index| is_claim(&answers[**index].0)) else { return Ok(()) };
                let (claim, reference) = (answers[*index].0, orders[*index].reference);
                return Err(node.reject_response(format!("it gives no proof of {claim:?} for reference {reference}")));
            }
            previous_count = indexes.len();
            let remaining = Vec::from_iter(indexes.iter().map(|index| orders[*index]));
            for (index, answer) in indexes.into_iter().zip(self.fetch_answers(node, &remaining).await?) {
                answers[index] = answer;
            }
        }
    }

    /// Fails if any of `proofs` is invalid, or concerns another order than its result.
    pub(crate) async fn verify_answer(
        &self,
        node: &RawClient,
        orders: &[OrderId],
        outcomes: &[Outcome],
        proofs: &ResultProofs,
    ) -> Result<Vec<Answer>, ClientError> {
        let (mut receipts, mut absences, mut absent_keys) = (HashMap::new(), Vec::new(), BTreeMap::new());
        for BlockProof { certified, receipts: proof } in &proofs.blocks {
            let (height, (result, max_created_ms)) =
                (certified.header.height, self.verify_result(node, certified).await?);
            let build_error = || node.reject_response(format!("the receipts do not match the root of height {height}"));
            let proved = proof.verify_receipts(&result.receipts_root).ok_or_else(build_error)?;
            receipts.extend(proved.into_iter().map(|(index, receipt)| ((height, index), (receipt, max_created_ms))));
        }
        for BlockAbsence { certified, proof } in &proofs.absences {
            let (height, (result, max_created_ms)) =
                (certified.header.height, self.verify_result(node, certified).await?);
            let build_error = || node.reject_response(format!("the proof of absence does not match block {height}"));
            match proof {
                Absence::Proved(proof) => {
                    absences.push((proof.verify(&result.write_set_digest).ok_or_else(build_error)?, max_created_ms))
                }
                Absence::Certified(certificate) => {
                    let claim = Box::pin(self.verify_read(node, certificate, &result.write_set_digest)).await?;
                    absent_keys.extend(claim.list_absent_keys().map(|key| (key, max_created_ms)));
                }
            }
        }
        let mut answers = Vec::with_capacity(orders.len());
        for (order, &outcome) in orders.iter().zip(outcomes) {
            let mut evidence = OrderEvidence::default();
            if let Outcome::Executed { height, index, .. } | Outcome::Duplicate { height, index, .. } = outcome
                && let Some((receipt, max_created_ms)) = receipts.get(&(height, index))
            {
                let has_key = |own: OrderId| {
                    let is_same_id =
                        own.get_payment_id() == order.get_payment_id() && own.get_second() == order.get_second();
                    is_same_id || own.compute_key() == order.compute_key()
                };
                if !receipt.get_order_id().is_some_and(has_key) || order.created_ms > *max_created_ms {
                    let reference = order.reference;
                    return Err(
                        node.reject_response(format!("receipt {index} of block {height} is not that of {reference}"))
                    );
                }
                evidence.receipt = Some(ReceiptView::new(height, index, receipt));
            } else if outcome == Outcome::Expired {
                let key = order.compute_key();
                evidence.is_absent =
                    absent_keys.get(&key).is_some_and(|max_created_ms| order.created_ms <= *max_created_ms)
                        || absences.iter().any(|(proof, max_created_ms)| {
                            order.created_ms <= *max_created_ms && proof.is_absent(&key)
                        });
            }
            answers.push((outcome, evidence));
        }
        for &OtherReceipt { result_index, height, index } in &proofs.other_receipts {
            let (Some(order), Some((outcome, evidence))) =
                (orders.get(result_index as usize), answers.get_mut(result_index as usize))
            else {
                return Err(node.reject_response(format!("another receipt has result_index {result_index}")));
            };
            // An order whose own proof is missing is looked up again.
            if !evidence.is_final() && !matches!(outcome, Outcome::Refused(_) | Outcome::Pending | Outcome::Unknown) {
                continue;
            }
            let receipt = match receipts.get(&(height, index)) {
                Some((receipt, _)) => Some(*receipt),
                None => self.fetch_readable_receipts(node, height).await?.get_receipt(node, height, index)?,
            };
            let receipt = receipt.filter(|receipt| receipt.get_decided_payment() == Some(order.get_payment_id()));
            let build_error =
                || node.reject_response(format!("receipt {index} of block {height} has another reference"));
            evidence.other_receipt = Some(ReceiptView::new(height, index, &receipt.ok_or_else(build_error)?));
            evidence.precedes_upgrade = self.precedes_upgrade(order.created_ms);
        }
        Ok(answers)
    }

    /// The result of `certified`, and the latest creation time that it can decide. Former keys can forge an old block
    /// with any time, but not the end of its epoch, so they cannot decide a later order (K18).
    pub(crate) async fn verify_result(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<(ExecutionResult, u64), ClientError> {
        let epoch = certified.header.membership_epoch;
        self.load_header(node, certified.header.height, async { Ok(certified.clone()) }).await?;
        // If another header is cached for this height, this reports the conflict (K7).
        let result = self.verify_header(node, certified).await?.result;
        let epoch_end = self.state.chain.lock().list_transitions(epoch, epoch + 1).pop();
        // A key stands for a whole second.
        let get_limit = |end_ms: u64| (end_ms + MAX_CLOCK_SKEW_MS) / 1000 * 1000 + 999;
        Ok((result, epoch_end.map_or(u64::MAX, |end| get_limit(end.certified.header.time_ms))))
    }

    /// Reads what the receipts omit. A body that no node supplies makes only its own payment unknown.
    pub(crate) async fn decide_outcomes(
        &self,
        payments: &[Payment],
        evidence: Vec<Evidence>,
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        let mut missing = BTreeMap::<Height, HashMap<TransactionId, u32>>::new();
        for (payment, evidence) in payments.iter().zip(&evidence) {
            if let Ok(evidence @ OrderEvidence { receipt_action: None, .. }) = evidence
                && let Some(receipt) =
                    evidence.get_result().filter(|receipt| receipt.extract_comparable_action(payment.action).is_none())
                && (receipt.kind == payment.action.get_kind() || receipt.defers_to_hold())
            {
                missing.entry(receipt.height).or_default().insert(receipt.id, receipt.index);
            }
        }
        let mut bodies = HashMap::new();
        // The newest block is the likeliest to be served.
        for (height, ids) in missing.iter().rev() {
            match Box::pin(self.get_bodies(*height, ids)).await {
                Ok(found) => bodies.extend(found),
                Err(error) if error.is_fatal() => return Err(error),
                Err(ClientError::Timeout { .. }) => break,
                Err(_) => {}
            }
        }
        let mut outcomes = Vec::with_capacity(payments.len());
        for (payment, evidence) in payments.iter().zip(evidence) {
            let mut evidence = match evidence {
                Ok(evidence) => evidence,
                Err(outcome) => {
                    outcomes.push(*outcome);
                    continue;
                }
            };
            let read_action = |receipt: &ReceiptView| {
                receipt
                    .extract_comparable_action(payment.action)
                    .or_else(|| bodies.get(&receipt.id)?.parse_action().ok())
            };
            evidence.receipt_action = evidence.receipt_action.or_else(|| read_action(evidence.get_result()?));
            if is_named_by_hold(&payment.id.reference) && evidence.get_result().is_none_or(ReceiptView::defers_to_hold)
            {
                let action =
                    evidence.receipt_action.filter(|_| payment.action == Action::Cancel).unwrap_or(payment.action);
                evidence.release = Box::pin(self.find_hold_release(payment.id.from, action)).await?;
            }
            outcomes.push(decide_outcome(payment, &evidence));
        }
        Ok(outcomes)
    }

    pub(crate) async fn read_action(&self, receipt: &ReceiptView) -> Result<Action, ClientError> {
        if let Some(action) = receipt.extract_action() {
            return Ok(action);
        }
        self.get_bodies(receipt.height, &[(receipt.id, receipt.index)].into()).await?[&receipt.id]
            .parse_action()
            .map_err(build_config_error)
    }

    /// An id is the hash of its body, so the block's transactions need no other proof. `ids` has each receipt's index.
    async fn get_bodies(
        &self,
        height: Height,
        ids: &HashMap<TransactionId, u32>,
    ) -> Result<HashMap<TransactionId, TransactionBody>, ClientError> {
        let fetch_bodies = |node: RawClient| async move {
            let chain_id = self.get_chain_id();
            let transactions = match node.get_block_transactions(&chain_id, height).await {
                Err(error) if error.is_forbidden() => {
                    let positions = Vec::from_iter(ids.values().map(|&index| ReceiptPosition { height, index }));
                    let reads = stream::iter(positions).map(|position| self.fetch_transaction(&node, position));
                    reads.buffer_unordered(CONCURRENT_BODIES).try_collect().await?
                }
                result => result?,
            };
            let bodies =
                transactions.iter().map(|transaction| (transaction.body.compute_id(&chain_id), transaction.body));
            let bodies: HashMap<_, _> = bodies.filter(|(id, _)| ids.contains_key(id)).collect();
            if bodies.len() < ids.len() {
                return Err(
                    node.reject_response(format!("block {height} lacks a transaction that has a receipt in it"))
                );
            }
            Ok(bodies)
        };
        self.run_call(RequestKind::Download, fetch_bodies).await
    }
}
