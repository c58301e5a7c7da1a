//! Finds a payment's result by its reference, and compares it with the caller's order (K17, K18).

use std::collections::{BTreeMap, HashMap, HashSet};

use qledger_schema::{ErrorCode, MAX_PAYMENT_LOOKUPS, PaymentStatus, ReceiptView};
use qledger_types::{Action, Height, PaymentId, Receipt, TransactionId, TransactionKind};

use crate::failover::{Fanout, MAX_RETRY_DELAY, RETRY_DELAY};
use crate::fetch::ReceiptClaim;
use crate::submit::build_detail;
use crate::{Client, ClientError, Payment, RawClient, RequestKind, TransactionOutcome};

/// A longer lookup is a [`RequestKind::Download`].
const MAX_READ_LOOKUPS: usize = 16;

pub(crate) const MISSING_RESULT_MESSAGE: &str = "the payment has an earlier result, which no listed node supplies";

/// The proved receipts that consumed payment ids.
pub(crate) type PaymentResults = HashMap<PaymentId, ReceiptView>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PaymentLookup {
    /// The proved receipt that consumed the reference. Its kind is `cancel` if the payment was cancelled.
    Found(ReceiptView),
    /// No node that answered has a result up to this height. That is no proof, and the payment may be pending.
    UnusedThrough(Height),
}

/// One node's unverified answer.
struct IndexAnswer {
    node: RawClient,
    claims: Vec<(PaymentId, ReceiptClaim)>,
}

impl Client {
    /// Asks every listed node. Without a receipt, it fails unless one of them has every block after `unused_through`.
    pub async fn find_payment(
        &self,
        id: PaymentId,
        unused_through: Option<Height>,
    ) -> Result<PaymentLookup, ClientError> {
        let height = self.get_latest_header().await?.height;
        let payment = Payment { unused_through, ..Payment::new(id.from, id.reference, Action::Cancel) };
        let receipt = self.search_indexes(&[payment]).await?.remove(&id);
        Ok(receipt.map_or(PaymentLookup::UnusedThrough(height), PaymentLookup::Found))
    }

    /// Looks up each payment whose `unused_through` is missing or too old to sign. Returns the outcomes of those that
    /// have a result, and raises `unused_through` of the others.
    pub async fn refresh_payments(
        &self,
        payments: &mut [Payment],
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let receipts = self.find_earlier_results(payments).await?;
        self.compare_results(payments, &receipts, HashMap::new()).await
    }

    /// Like [`Self::refresh_payments`], but looks up every payment.
    pub async fn find_payments(
        &self,
        payments: &mut [Payment],
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let receipts = self.search_selected(payments, |_| true).await?;
        self.compare_results(payments, &receipts, HashMap::new()).await
    }

    pub(crate) async fn find_earlier_results(&self, payments: &mut [Payment]) -> Result<PaymentResults, ClientError> {
        // A cancel would succeed after a settled body of version 1, which only the index records.
        let needs_lookup = |payment: &Payment| {
            payment.action == Action::Cancel
                || payment.unused_through.and_then(|known| self.select_lifetime(known)).is_none()
        };
        self.search_selected(payments, needs_lookup).await
    }

    async fn search_selected(
        &self,
        payments: &mut [Payment],
        is_selected: impl Fn(&Payment) -> bool,
    ) -> Result<PaymentResults, ClientError> {
        let height = self.get_signing_height().await?;
        self.get_max_lifetime()?;
        let mut selected = Vec::from_iter(payments.iter_mut().filter(|payment| is_selected(payment)));
        let mut receipts = HashMap::new();
        for chunk in selected.chunks_mut(MAX_PAYMENT_LOOKUPS) {
            let queries = Vec::from_iter(chunk.iter().map(|payment| **payment));
            receipts.extend(self.search_indexes(&queries).await?);
            for payment in chunk {
                payment.unused_through = Some(receipts.get(&payment.id).map_or(height, |receipt| receipt.height - 1));
            }
        }
        Ok(receipts)
    }

    /// Searches up to the verified height at least, for at most [`MAX_PAYMENT_LOOKUPS`] payments.
    async fn search_indexes(&self, payments: &[Payment]) -> Result<PaymentResults, ClientError> {
        let (height, answers) = (self.get_verified_height(), parking_lot::Mutex::new(Vec::new()));
        let kind = if payments.len() > MAX_READ_LOOKUPS { RequestKind::Download } else { RequestKind::Read };
        let attempt = |node: RawClient| {
            let (node, answers) = (node.with_min_height(height), &answers);
            async move {
                let statuses = fetch_statuses(&node, payments).await?;
                let claims = payments.iter().zip(&statuses).filter_map(|(payment, status)| {
                    let &ReceiptView { id, height, index, .. } = status.receipt.as_ref()?;
                    Some((payment.id, ReceiptClaim { id, height, index }))
                });
                // The receipts of a node without the whole history count too.
                answers.lock().push(IndexAnswer { node: node.clone(), claims: claims.collect() });
                self.check_history(&node, payments, &statuses)
            }
        };
        self.node_set.collect_answers(kind, Fanout::All, attempt).await?;
        let mut receipts = HashMap::new();
        for answer in answers.into_inner() {
            self.verify_claims(answer, height, &mut receipts).await?;
        }
        self.state.save_head().await.map(|()| receipts)
    }

    /// Fails if `node` lacks a block that could have consumed a payment for which it has no receipt.
    fn check_history(
        &self,
        node: &RawClient,
        payments: &[Payment],
        statuses: &[PaymentStatus],
    ) -> Result<(), ClientError> {
        let version_1_height = std::cell::LazyCell::new(|| self.find_last_version_1_height());
        for (payment, PaymentStatus { known_from, height, receipt, .. }) in payments.iter().zip(statuses) {
            node.check_min_height(*height)?;
            let last_missing = known_from.saturating_sub(1);
            if receipt.is_none()
                && last_missing > payment.unused_through.unwrap_or(0)
                && (payment.action == Action::Cancel || last_missing > *version_1_height)
            {
                let message = format!(
                    "the node knows references only from height {known_from}; list an archive node, or give \
                     unused_through, a height before the payment was first sent"
                );
                return Err(node.build_api_error(build_detail(ErrorCode::HistoryUnavailable, message)));
            }
        }
        Ok(())
    }

    /// No block up to this height consumed a payment id.
    fn find_last_version_1_height(&self) -> Height {
        if self.get_genesis().rules.is_some() {
            return 0;
        }
        let chain = self.state.chain.lock();
        let transitions = chain.list_transitions(0, chain.get_latest_epoch());
        let upgrade = transitions.iter().find(|transition| transition.membership.rules.is_some());
        upgrade.map_or(chain.get_head().height, |transition| transition.certified.header.height)
    }

    /// Proves or refutes each claim up to `searched_height`. The payment window covers the later heights.
    async fn verify_claims(
        &self,
        IndexAnswer { node, mut claims }: IndexAnswer,
        searched_height: Height,
        results: &mut PaymentResults,
    ) -> Result<(), ClientError> {
        claims.retain(|(id, _)| !results.contains_key(id));
        let mut claims = Vec::from_iter(claims.into_iter().map(|(_, claim)| claim));
        claims.sort_unstable_by_key(|claim| claim.height);
        let mut record_receipt = |claim: &ReceiptClaim, receipt: &Receipt| {
            let view = ReceiptView::new(claim.height, claim.index, receipt);
            results.extend(receipt.get_decided_payment().map(|id| (id, view)));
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

    /// The outcome of each payment that has a receipt. `actions` holds those of the bodies that the caller knows.
    pub(crate) async fn compare_results(
        &self,
        payments: &[Payment],
        receipts: &PaymentResults,
        mut actions: HashMap<TransactionId, Action>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let mut missing_ids = BTreeMap::<Height, HashSet<TransactionId>>::new();
        for payment in payments {
            if let Some(receipt) = receipts.get(&payment.id)
                && receipt.kind == payment.action.get_kind()
                && extract_action(receipt).is_none()
                && !actions.contains_key(&receipt.id)
            {
                missing_ids.entry(receipt.height).or_default().insert(receipt.id);
            }
        }
        for (height, ids) in &missing_ids {
            actions.extend(self.run_call(RequestKind::Download, |node| self.fetch_actions(node, *height, ids)).await?);
        }
        let compare_result = |payment: &Payment| {
            let receipt = receipts.get(&payment.id)?.clone();
            let action = extract_action(&receipt).or_else(|| actions.get(&receipt.id).copied());
            Some(if receipt.kind == TransactionKind::Cancel {
                TransactionOutcome::Cancelled(receipt)
            } else if payment.action == Action::Cancel || action.is_some_and(|action| is_retry(payment.action, action))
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
        let ids = HashSet::from([duplicate.id]);
        let fetch_action = |node| self.fetch_actions(node, duplicate.height, &ids);
        let action = match extract_action(duplicate) {
            Some(action) => action,
            None => self.run_call(RequestKind::Download, fetch_action).await?[&duplicate.id],
        };
        let outcome = self.find_outcomes(&[Payment::new(duplicate.from, duplicate.reference, action)]).await?.remove(0);
        Ok(outcome.unwrap_or_else(|| TransactionOutcome::from_error(MISSING_RESULT_MESSAGE)))
    }

    pub(crate) async fn find_outcomes(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        self.compare_results(payments, &self.search_indexes(payments).await?, HashMap::new()).await
    }

    /// An id is the hash of its body, so the block's transactions need no other proof.
    async fn fetch_actions(
        &self,
        node: RawClient,
        height: Height,
        ids: &HashSet<TransactionId>,
    ) -> Result<HashMap<TransactionId, Action>, ClientError> {
        let chain_id = self.get_chain_id();
        let transactions = node.get_block_transactions(&chain_id, height).await?;
        let actions: HashMap<_, _> = (transactions.iter())
            .filter_map(|transaction| {
                Some((transaction.body.compute_id(&chain_id), transaction.body.parse_action().ok()?))
            })
            .filter(|(id, _)| ids.contains(id))
            .collect();
        if actions.len() < ids.len() {
            return Err(node.reject_response(format!("block {height} lacks a transaction that has a receipt in it")));
        }
        Ok(actions)
    }
}

/// Waits out a rate limit, because a call that has another node's answer does not ask a failed node again.
async fn fetch_statuses(node: &RawClient, payments: &[Payment]) -> Result<Vec<PaymentStatus>, ClientError> {
    let ids = Vec::from_iter(payments.iter().map(|payment| payment.id));
    loop {
        match node.find_payments(&ids).await {
            Err(error) if matches!(error.get_code(), Some(ErrorCode::RateLimited | ErrorCode::Overloaded)) => {
                tokio::time::sleep(error.get_retry_after().clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            result => return result,
        }
    }
}

/// `None` for a kind whose receipt omits a field of its action.
fn extract_action(receipt: &ReceiptView) -> Option<Action> {
    let amount = receipt.amount.0;
    Some(match receipt.kind {
        TransactionKind::Transfer => Action::Transfer { to: receipt.to?, amount },
        TransactionKind::Fund => Action::Fund { to: receipt.to?, amount },
        TransactionKind::Defund => Action::Defund { to: receipt.to?, amount },
        TransactionKind::JoinMember => Action::JoinMember { member: receipt.member? },
        TransactionKind::Freeze => {
            Action::Freeze { to: receipt.to?, debits: receipt.frozen?.debits, credits: receipt.frozen?.credits }
        }
        TransactionKind::Cancel => Action::Cancel,
        _ => return None,
    })
}

/// A leg's `group_hash` depends on the height of signing, so it is not compared.
pub(crate) fn is_retry(mut retry: Action, first: Action) -> bool {
    if let (Action::Leg { group_hash, .. }, Action::Leg { group_hash: first_hash, .. }) = (&mut retry, first) {
        *group_hash = first_hash;
    }
    retry == first
}
