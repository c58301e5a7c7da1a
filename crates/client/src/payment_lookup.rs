//! Finds a payment's result by its reference (K17, K18).

use std::collections::{BTreeMap, BTreeSet, HashMap};

use futures_util::future::join_all;
use qledger_schema::{ErrorCode, PaymentStatus, ReceiptView};
use qledger_types::{Height, PaymentId, TransactionKind};

use crate::failover::{Fanout, MAX_RETRY_DELAY, RETRY_DELAY, is_permanent};
use crate::fetch::ReceiptClaim;
use crate::splitting::send_in_parts;
use crate::submit::build_detail;
use crate::{Client, ClientError, Payment, PaymentWindow, RawClient, RequestKind};

/// A longer lookup is a [`RequestKind::Download`].
const MAX_READ_LOOKUPS: usize = 16;

/// The proved receipts that consumed payment ids.
pub(crate) type PaymentResults = HashMap<PaymentId, ReceiptView>;

pub(crate) struct IndexSearch {
    pub receipts: PaymentResults,
    /// The listed nodes that did not answer with the history that the scope requires.
    pub missing_indexes: Vec<usize>,
    /// For each payment, the other nodes that lack its history.
    pub pruned_indexes: HashMap<PaymentId, BTreeSet<usize>>,
}

/// Which nodes a search asks, and how long it waits for them.
#[derive(Clone, Copy)]
pub(crate) enum IndexScope<'a> {
    /// The listed nodes, as long as K4 waits. One must answer, with a payment's history if `needs_history` is set.
    Prompt { needs_history: bool },
    /// Each of these nodes, until it answers with every payment's history or the timeout passes.
    Each(&'a [usize]),
}

impl Client {
    /// Searches up to the verified height at least, for at most [`qledger_schema::MAX_PAYMENT_LOOKUPS`] payments.
    pub(crate) async fn search_indexes(
        &self,
        payments: &[Payment],
        scope: IndexScope<'_>,
    ) -> Result<IndexSearch, ClientError> {
        self.state.load_head().await?;
        let ids = &Vec::from_iter(payments.iter().map(|payment| payment.id));
        let (height, answers) = (self.get_verified_height(), parking_lot::Mutex::new(BTreeMap::new()));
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
                answers.lock().insert(node.get_url().to_owned(), Vec::from_iter(claims));
                statuses.iter().try_for_each(|status| node.check_min_height(status.height))?;
                self.check_history(&node, payments, &statuses, scope)
            }
        };
        let mut pruned_indexes = HashMap::<_, BTreeSet<_>>::new();
        let mut missing_indexes: Vec<_> = if let IndexScope::Each(indexes) = scope {
            let requests = indexes.iter().map(|index| self.retry_node(*index, &attempt));
            indexes.iter().zip(join_all(requests).await).filter(|(_, is_ok)| !is_ok).map(|(index, _)| *index).collect()
        } else {
            let pruned_ids = BTreeMap::from_iter(self.node_set.collect_answers(kind, Fanout::All, attempt).await?);
            for (index, ids) in &pruned_ids {
                ids.iter().for_each(|id| pruned_indexes.entry(*id).or_default().extend([*index]));
            }
            self.node_set.list_indexes(0).filter(|index| !pruned_ids.contains_key(index)).collect()
        };
        let (mut answers, mut receipts, mut last_error) = (answers.into_inner(), HashMap::new(), None);
        let mut errors_by_height = HashMap::new();
        for index in self.node_set.list_indexes(0) {
            let Some(claims) = answers.remove(self.node_set.get_node(index).get_url()) else { continue };
            match Box::pin(self.verify_claims(index, claims, height, &mut receipts, &mut errors_by_height)).await {
                Err(error) if error.is_fatal() => return Err(error),
                // A claim that is neither proved nor refuted is no denial.
                Err(error) if !missing_indexes.contains(&index) => {
                    missing_indexes.push(index);
                    last_error = Some(error);
                }
                _ => {}
            }
        }
        let has_answer = missing_indexes.len() < self.node_set.count_nodes();
        if let (Some(error), IndexScope::Prompt { .. }, false) = (last_error, scope, has_answer) {
            return Err(error);
        }
        self.state.save_head().await.map(|()| IndexSearch { receipts, missing_indexes, pruned_indexes })
    }

    /// Returns whether `attempt` succeeds at one node before a permanent error or the timeout.
    async fn retry_node<F>(&self, node_index: usize, attempt: impl Fn(RawClient) -> F) -> bool
    where
        F: Future<Output = Result<Vec<PaymentId>, ClientError>>,
    {
        let retries = async {
            loop {
                match attempt(self.node_set.get_node(node_index).clone()).await {
                    Err(error) if !is_permanent(&error) => tokio::time::sleep(RETRY_DELAY).await,
                    result => return result.is_ok(),
                }
            }
        };
        tokio::time::timeout(self.get_step_timeout(), retries).await.unwrap_or(false)
    }

    /// Lists the payments for which `node` lacks a block that could change the result that it reports. Fails if `scope`
    /// does not accept that.
    fn check_history(
        &self,
        node: &RawClient,
        payments: &[Payment],
        statuses: &[PaymentStatus],
        scope: IndexScope<'_>,
    ) -> Result<Vec<PaymentId>, ClientError> {
        let window = self.get_window().ok();
        let pruned = Vec::from_iter(payments.iter().zip(statuses).filter(|(payment, status)| {
            get_search_start(payment, status.receipt.as_ref(), window)
                .is_some_and(|start| status.known_from.saturating_sub(1) > start)
        }));
        let is_accepted = match scope {
            IndexScope::Prompt { needs_history } => !needs_history || pruned.len() < payments.len(),
            IndexScope::Each(_) => false,
        };
        if let Some((_, PaymentStatus { known_from, .. })) = pruned.first().filter(|_| !is_accepted) {
            let message = format!("the node knows references only from height {known_from}");
            return Err(node.build_api_error(build_detail(ErrorCode::HistoryUnavailable, message)));
        }
        Ok(pruned.iter().map(|(payment, _)| payment.id).collect())
    }
}

/// The height after which a block may hold a result that takes precedence over `result`, or `None` if none can (K18).
pub(crate) fn get_search_start(
    payment: &Payment,
    result: Option<&ReceiptView>,
    window: Option<PaymentWindow>,
) -> Option<Height> {
    let bound = payment.unused_through.unwrap_or(0);
    let Some(result) = result else { return Some(bound) };
    // A result at or below the bound refutes that bound.
    let start = if result.height > bound { bound } else { 0 };
    let is_only_result = window.is_some_and(|window| start >= window.get_lowest_bound());
    (!is_settlement(result) && !payment.is_marker() && !is_only_result).then_some(start)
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
