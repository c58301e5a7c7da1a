//! Collects the evidence from which an order's outcome follows (K18).

use std::collections::{BTreeMap, HashMap, HashSet};

use qledger_schema::{ReceiptView, is_named_by_hold};
use qledger_types::{Action, Height, TransactionBody, TransactionId, TransactionKind};

use crate::payment::build_config_error;
use crate::payment_lookup::PaymentResults;
use crate::reference_check::{Purpose, ReferenceSearch};
use crate::{
    Client, ClientError, OrderEvidence, Payment, RawClient, RequestKind, TransactionOutcome, decide_group,
    decide_outcome,
};

impl Client {
    /// The outcome of each payment that has a result. `bodies` holds those that the caller knows. A body that no node
    /// supplies makes only its own payment unknown.
    pub(crate) async fn compare_results(
        &self,
        payments: &[Payment],
        receipts: &PaymentResults,
        mut bodies: HashMap<TransactionId, TransactionBody>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let mut missing = Vec::from_iter(payments.iter().filter_map(|payment| {
            let receipt = receipts.get(&payment.id)?;
            let is_compared = receipt.kind == payment.action.get_kind() || receipt.defers_to_hold();
            let needs_body = is_compared && (payment.is_marker() || receipt.extract_action().is_none());
            (needs_body && !bodies.contains_key(&receipt.id)).then_some((receipt.height, receipt.id))
        }));
        // The newest block is the likeliest to be served.
        missing.sort_unstable_by_key(|(height, _)| std::cmp::Reverse(*height));
        for block in missing.chunk_by(|left, right| left.0 == right.0).collect::<Vec<_>>() {
            match self.get_bodies(block).await {
                Ok(found) => bodies.extend(found),
                Err(error) if error.is_fatal() => return Err(error),
                Err(ClientError::Timeout { .. }) => break,
                Err(_) => {}
            }
        }
        let mut outcomes = Vec::with_capacity(payments.len());
        for payment in payments {
            let receipt = receipts.get(&payment.id);
            let body = receipt.and_then(|receipt| bodies.get(&receipt.id));
            let receipt_action = receipt.and_then(ReceiptView::extract_action).or_else(|| body?.parse_action().ok());
            let mut release = Vec::new();
            if is_named_by_hold(&payment.id.reference) && receipt.is_none_or(ReceiptView::defers_to_hold) {
                let action = receipt_action.filter(|_| payment.action == Action::Cancel).unwrap_or(payment.action);
                release = Box::pin(self.find_hold_release(payment.id.from, action)).await?;
            }
            let outcome = decide_outcome(payment.action, OrderEvidence { receipt, receipt_action, release: &release });
            outcomes.push(match receipt {
                Some(receipt) if payment.is_marker() && receipt.kind == TransactionKind::Cancel => {
                    Some(compare_marker(payment, receipt, body))
                }
                _ => Some(outcome).filter(|outcome| receipt.is_some() || outcome.is_settled()),
            });
        }
        Ok(outcomes)
    }

    /// [`decide_group`], with the receipts of a settled leg's block.
    pub(crate) async fn complete_group(
        &self,
        legs: &[Payment],
        outcomes: &[TransactionOutcome],
    ) -> Vec<TransactionOutcome> {
        let settled = (0..).zip(outcomes).filter(|(_, outcome)| outcome.is_settled());
        let settled =
            Vec::from_iter(settled.filter_map(|(leg_index, outcome)| Some((leg_index, outcome.get_receipt()?))));
        let get_start =
            |(leg_index, receipt): &(u32, &ReceiptView)| (receipt.height, receipt.index.saturating_sub(*leg_index));
        let group = match settled.first().map(get_start) {
            None => Vec::new(),
            Some(start) if settled.len() == legs.len() && settled.iter().all(|leg| get_start(leg) == start) => {
                settled.iter().map(|(_, receipt)| (*receipt).clone()).collect()
            }
            Some((height, index)) => {
                self.get_receipt_range(height, index..index + legs.len() as u32).await.unwrap_or_default()
            }
        };
        decide_group(legs, outcomes, &group)
    }

    /// The outcome of the order of which `receipt` records one signing.
    pub(crate) async fn resolve_receipt(&self, receipt: &ReceiptView) -> Result<TransactionOutcome, ClientError> {
        if !receipt.defers_to_reference() && !receipt.defers_to_hold() {
            return Ok(decide_signing(Action::Cancel, receipt));
        }
        let action = self.read_action(receipt).await?;
        let outcome = self.find_outcomes(&[Payment::new(receipt.from, receipt.reference, action)]).await?.remove(0);
        Ok(outcome.unwrap_or_else(|| decide_signing(action, receipt)))
    }

    pub(crate) async fn read_action(&self, receipt: &ReceiptView) -> Result<Action, ClientError> {
        if let Some(action) = receipt.extract_action() {
            return Ok(action);
        }
        self.get_bodies(&[(receipt.height, receipt.id)]).await?[&receipt.id].parse_action().map_err(build_config_error)
    }

    /// `None` for a payment that has not settled, and has no other known result.
    pub(crate) async fn find_outcomes(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let ReferenceSearch { receipts, errors } =
            self.search_history(payments, self.state.get_head().height, None, Purpose::Reporting).await?;
        let outcomes = self.compare_results(payments, &receipts, HashMap::new()).await?;
        let get_error = |payment: &Payment| errors.get(&payment.id).map(TransactionOutcome::from_error);
        Ok(payments.iter().zip(outcomes).map(|(payment, outcome)| outcome.or_else(|| get_error(payment))).collect())
    }

    /// The bodies of executed transactions, each named by the height and id of its receipt. Downloads each block once.
    pub async fn get_bodies(
        &self,
        receipts: &[(Height, TransactionId)],
    ) -> Result<HashMap<TransactionId, TransactionBody>, ClientError> {
        let (mut ids_by_height, mut bodies) = (BTreeMap::<Height, HashSet<TransactionId>>::new(), HashMap::new());
        for (height, id) in receipts {
            ids_by_height.entry(*height).or_default().insert(*id);
        }
        for (height, ids) in &ids_by_height {
            bodies.extend(self.run_call(RequestKind::Download, |node| self.fetch_bodies(node, *height, ids)).await?);
        }
        Ok(bodies)
    }

    /// An id is the hash of its body, so the block's transactions need no other proof.
    async fn fetch_bodies(
        &self,
        node: RawClient,
        height: Height,
        ids: &HashSet<TransactionId>,
    ) -> Result<HashMap<TransactionId, TransactionBody>, ClientError> {
        let chain_id = self.get_chain_id();
        let transactions = node.get_block_transactions(&chain_id, height).await?;
        let bodies = transactions.iter().map(|transaction| (transaction.body.compute_id(&chain_id), transaction.body));
        let bodies: HashMap<_, _> = bodies.filter(|(id, _)| ids.contains(id)).collect();
        if bodies.len() < ids.len() {
            return Err(node.reject_response(format!("block {height} lacks a transaction that has a receipt in it")));
        }
        Ok(bodies)
    }
}

/// The outcome of an order of which only the `receipt` of one signing is known.
pub(crate) fn decide_signing(action: Action, receipt: &ReceiptView) -> TransactionOutcome {
    decide_outcome(action, OrderEvidence { receipt: Some(receipt), receipt_action: Some(action), release: &[] })
}

/// Unlike another cancel, a marker has a field: the digest in its `deadline_ms` (K23).
fn compare_marker(marker: &Payment, cancel: &ReceiptView, body: Option<&TransactionBody>) -> TransactionOutcome {
    match body {
        Some(body) if body.deadline_ms.get() == marker.deadline_ms => TransactionOutcome::Cancelled(cancel.clone()),
        Some(_) => TransactionOutcome::Mismatch(cancel.clone()),
        None => {
            TransactionOutcome::from_error(format!("no listed node supplies the marker in block {}", cancel.height))
        }
    }
}
