//! Finds a payment's result by its reference, and compares it with the caller's order (K17, K18).

use std::collections::{BTreeMap, HashMap, HashSet};

use qledger_schema::{ErrorCode, PaymentStatus, ReceiptView};
use qledger_types::{Action, Height, PaymentId, Receipt, TransactionBody, TransactionId, TransactionKind};

use crate::failover::{Fanout, MAX_RETRY_DELAY, RETRY_DELAY};
use crate::fetch::ReceiptClaim;
use crate::splitting::send_in_parts;
use crate::submit::build_detail;
use crate::{Client, ClientError, Payment, RawClient, RequestKind, TransactionOutcome};

/// A longer lookup is a [`RequestKind::Download`].
const MAX_READ_LOOKUPS: usize = 16;

pub(crate) const MISSING_RESULT_MESSAGE: &str = "the payment has an earlier result, which no listed node supplies";

/// The proved receipts that consumed payment ids.
pub(crate) type PaymentResults = HashMap<PaymentId, ReceiptView>;

pub(crate) struct IndexSearch {
    pub receipts: PaymentResults,
    /// The listed nodes that did not answer, or lack history for a payment.
    pub missing_urls: Vec<String>,
    /// Those of them that did not answer.
    pub silent_urls: Vec<String>,
}

/// One node's unverified answer.
struct IndexAnswer {
    node: RawClient,
    claims: Vec<(PaymentId, ReceiptClaim)>,
}

impl Client {
    /// Searches up to the verified height at least, for at most [`qledger_schema::MAX_PAYMENT_LOOKUPS`] payments.
    pub(crate) async fn search_indexes(&self, payments: &[Payment]) -> Result<IndexSearch, ClientError> {
        self.state.load_head().await?;
        let ids = &Vec::from_iter(payments.iter().map(|payment| payment.id));
        let (height, answers) = (self.get_verified_height(), parking_lot::Mutex::new(Vec::new()));
        let kind = if payments.len() > MAX_READ_LOOKUPS { RequestKind::Download } else { RequestKind::Read };
        let attempt = |node: RawClient| {
            let (node, answers) = (node.with_min_height(height), &answers);
            async move {
                let statuses = send_in_parts(ids, |_| false, |part| fetch_statuses(&node, part)).await?;
                let claims = payments.iter().zip(&statuses).filter_map(|(payment, status)| {
                    let &ReceiptView { id, height, index, .. } = status.receipt.as_ref()?;
                    Some((payment.id, ReceiptClaim { id, height, index }))
                });
                // The receipts of a node without the whole history count too.
                answers.lock().push(IndexAnswer { node: node.clone(), claims: claims.collect() });
                check_history(&node, payments, &statuses)
            }
        };
        let complete_answers = self.node_set.collect_answers(kind, Fanout::All, attempt).await?;
        let missing_indexes = self.node_set.list_indexes(0).filter(|index| !complete_answers.contains(&(*index, ())));
        let missing_urls: Vec<String> =
            missing_indexes.map(|index| self.node_set.get_node(index).get_url().into()).collect();
        let (answers, mut receipts, mut silent_urls) = (answers.into_inner(), HashMap::new(), missing_urls.clone());
        silent_urls.retain(|url| answers.iter().all(|answer| answer.node.get_url() != url));
        for answer in answers {
            self.verify_claims(answer, height, &mut receipts).await?;
        }
        self.state.save_head().await.map(|()| IndexSearch { receipts, missing_urls, silent_urls })
    }

    /// Proves or refutes each claim up to `searched_height`. The payment window covers the later heights.
    async fn verify_claims(
        &self,
        IndexAnswer { node, mut claims }: IndexAnswer,
        searched_height: Height,
        results: &mut PaymentResults,
    ) -> Result<(), ClientError> {
        claims.retain(|(id, claim)| results.get(id).is_none_or(|result| result.id != claim.id));
        let mut claims = Vec::from_iter(claims.into_iter().map(|(_, claim)| claim));
        claims.sort_unstable_by_key(|claim| claim.height);
        let mut record_receipt = |claim: &ReceiptClaim, receipt: &Receipt| {
            if let Some(id) = receipt.get_decided_payment() {
                insert_result(results, id, ReceiptView::new(claim.height, claim.index, receipt));
            }
        };
        match self.fetch_claimed_receipts(&node, &claims).await {
            Ok(receipts) => claims.iter().zip(&receipts).for_each(|(claim, receipt)| record_receipt(claim, receipt)),
            Err(error) if error.is_fatal() => return Err(error),
            // The node may be honest and have failed since, so another node's copy of the block decides.
            Err(_) => {
                claims.retain(|claim| claim.height <= searched_height);
                for claim in &claims {
                    if let Some(receipt) = self.share_block_receipts(claim.height).await?.get(claim.index as usize) {
                        record_receipt(claim, receipt);
                    }
                }
            }
        }
        Ok(())
    }

    /// The outcome of each payment that has a receipt. `bodies` holds those that the caller knows.
    pub(crate) async fn compare_results(
        &self,
        payments: &[Payment],
        receipts: &PaymentResults,
        mut bodies: HashMap<TransactionId, TransactionBody>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let missing = Vec::from_iter(payments.iter().filter_map(|payment| {
            let receipt = receipts.get(&payment.id).filter(|receipt| receipt.kind == payment.action.get_kind())?;
            let needs_body = payment.is_marker() || receipt.extract_action().is_none();
            (needs_body && !bodies.contains_key(&receipt.id)).then_some((receipt.height, receipt.id))
        }));
        bodies.extend(self.get_bodies(&missing).await?);
        let compare_result = |payment: &Payment| {
            let receipt = receipts.get(&payment.id)?.clone();
            let action = receipt.extract_action().or_else(|| bodies.get(&receipt.id)?.parse_action().ok());
            let is_cancel = receipt.kind == TransactionKind::Cancel;
            Some(if is_cancel && payment.is_marker() && bodies[&receipt.id].deadline_ms.get() != payment.deadline_ms {
                TransactionOutcome::Mismatch(receipt)
            } else if is_cancel {
                TransactionOutcome::Cancelled(receipt)
            } else if payment.action == Action::Cancel
                || action.is_some_and(|action| payment.action.is_retry_of(action))
            {
                TransactionOutcome::Executed(receipt)
            } else {
                TransactionOutcome::Mismatch(receipt)
            })
        };
        Ok(payments.iter().map(compare_result).collect())
    }

    /// The result of the payment that the transaction of `duplicate` repeated.
    pub(crate) async fn resolve_duplicate(&self, duplicate: &ReceiptView) -> Result<TransactionOutcome, ClientError> {
        let action = match duplicate.extract_action() {
            Some(action) => action,
            None => {
                let bodies = self.get_bodies(&[(duplicate.height, duplicate.id)]).await?;
                bodies[&duplicate.id].parse_action().map_err(crate::payment::build_config_error)?
            }
        };
        let outcome = self.find_outcomes(&[Payment::new(duplicate.from, duplicate.reference, action)]).await?.remove(0);
        Ok(outcome.unwrap_or_else(|| TransactionOutcome::from_error(MISSING_RESULT_MESSAGE)))
    }

    pub(crate) async fn find_outcomes(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let receipts = self.search_history(payments, self.state.get_head().height, None).await?.receipts;
        self.compare_results(payments, &receipts, HashMap::new()).await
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

/// Fails if `node` lacks a block that could have decided a payment for which it has no receipt.
fn check_history(node: &RawClient, payments: &[Payment], statuses: &[PaymentStatus]) -> Result<(), ClientError> {
    for (payment, PaymentStatus { known_from, height, receipt, .. }) in payments.iter().zip(statuses) {
        node.check_min_height(*height)?;
        if receipt.is_none() && known_from.saturating_sub(1) > payment.unused_through.unwrap_or(0) {
            let message = format!("the node knows references only from height {known_from}");
            return Err(node.build_api_error(build_detail(ErrorCode::HistoryUnavailable, message)));
        }
    }
    Ok(())
}

/// Keeps the receipt of the lower rank.
pub(crate) fn insert_result(results: &mut PaymentResults, id: PaymentId, receipt: ReceiptView) {
    if results.get(&id).is_none_or(|result| rank_result(&receipt) < rank_result(result)) {
        results.insert(id, receipt);
    }
}

/// The lowest rank is the result, so that no node can hide a settlement behind a cancel or a rejection.
fn rank_result(receipt: &ReceiptView) -> (bool, Height, u32) {
    (!is_settlement(receipt), receipt.height, receipt.index)
}

pub(crate) fn is_settlement(receipt: &ReceiptView) -> bool {
    receipt.reason.is_none() && receipt.kind != TransactionKind::Cancel
}

/// Waits out a rate limit, because a call that has another node's answer does not ask a failed node again.
pub(crate) async fn fetch_statuses(node: &RawClient, ids: &[PaymentId]) -> Result<Vec<PaymentStatus>, ClientError> {
    loop {
        match node.find_payments(ids).await {
            Err(error) if matches!(error.get_code(), Some(ErrorCode::RateLimited | ErrorCode::Overloaded)) => {
                tokio::time::sleep(error.get_retry_after().clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            result => return result,
        }
    }
}
