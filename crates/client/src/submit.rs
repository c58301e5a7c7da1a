//! Takes transactions to their terminal result: resends the same bytes, fails over, and verifies what nodes claim.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use qledger_schema::{ErrorDetail, Outcome, ReceiptView, Refusal, TransactionState};
use qledger_types::{
    AccountId, Action, Height, MAX_LIFETIME, Reference, SecretKey, SignatureLibrary, Transaction, TransactionBody,
    TransactionId,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::fetch::ReceiptClaim;
use crate::node_set::RETRY_DELAY;
use crate::{Client, ClientError, RawClient};

/// In blocks. Well below `MAX_LIFETIME`, so that a lagging node still admits the transaction.
pub const DEFAULT_LIFETIME: u64 = 600;
/// How long one node may keep a transaction pending before the next node gets it too.
const ATTEMPT_WAIT: Duration = Duration::from_secs(4);
/// The cap on a node's `retry_after_ms`, so that one node cannot keep the client from the others.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const REFUSAL_CONFIRMATION_COUNT: usize = 2;
const CHUNK_SIZE: usize = 8192;
const MAX_CONCURRENT_CHUNKS: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// Settled or rejected, and proved.
    Executed(ReceiptView),
    /// It never executed and never will, so it is safe to sign a replacement.
    Expired,
    /// Nodes report that they did not admit it during this call. That is not proved, and says nothing about an earlier
    /// copy: sign a replacement only after [`Self::Expired`].
    Refused(ErrorDetail),
    /// The outcome is unknown: it may have settled, or may yet. Send the same bytes again; never sign a replacement.
    Unknown { reason: String },
}

/// What is known so far about one transaction.
struct Tracker<'a> {
    id: TransactionId,
    /// `None` in a lookup.
    transaction: Option<&'a Transaction>,
    outcome: Option<TransactionOutcome>,
    may_be_admitted: bool,
    refusing_nodes: BTreeSet<usize>,
    expiry_nodes: BTreeSet<usize>,
}

impl<'a> Tracker<'a> {
    fn new(id: TransactionId, transaction: Option<&'a Transaction>) -> Self {
        let (refusing_nodes, expiry_nodes) = Default::default();
        Self { id, transaction, outcome: None, may_be_admitted: false, refusing_nodes, expiry_nodes }
    }

    fn record_refusal(&mut self, node_index: usize, required_count: usize, detail: &ErrorDetail) {
        self.refusing_nodes.insert(node_index);
        if !self.may_be_admitted && self.refusing_nodes.len() >= required_count {
            self.outcome = Some(TransactionOutcome::Refused(detail.clone()));
        }
    }
}

impl Client {
    /// Signs with a random reference and an expiry [`DEFAULT_LIFETIME`] blocks ahead. Store the result before sending.
    pub async fn sign_transaction(
        &self,
        from: AccountId,
        key: &SecretKey,
        action: Action,
    ) -> Result<Transaction, ClientError> {
        let expiry_height = self.get_latest_header().await?.height + DEFAULT_LIFETIME;
        let body = TransactionBody::new(from, key.get_public_key(), action, Reference(rand::random()), expiry_height);
        Ok(body.sign(&self.get_chain_id(), key))
    }

    /// Resends the same bytes, to one node after another, until there is a terminal result or the timeout passes.
    pub async fn submit_transaction(&self, transaction: &Transaction) -> TransactionOutcome {
        self.submit_chunk(std::slice::from_ref(transaction)).await.remove(0)
    }

    /// Like [`Self::submit_transaction`], for any count. The timeout applies to each chunk of 8,192. The order of
    /// execution is not specified.
    pub async fn submit_transactions(&self, transactions: &[Transaction]) -> Vec<TransactionOutcome> {
        let chunks: Vec<_> = transactions.chunks(CHUNK_SIZE).map(|chunk| self.submit_chunk(chunk)).collect();
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await
    }

    /// Looks a transaction up without sending it. While it is pending the outcome is `Unknown`.
    pub async fn get_transaction(&self, id: &TransactionId) -> Result<TransactionOutcome, ClientError> {
        let mut trackers = [Tracker::new(*id, None)];
        let result = self.resolve_trackers(&mut trackers).await;
        let [Tracker { outcome, .. }] = trackers;
        result.map(|()| outcome.expect("resolve_trackers succeeds only when every tracker has an outcome"))
    }

    async fn submit_chunk(&self, transactions: &[Transaction]) -> Vec<TransactionOutcome> {
        let chain_id = self.get_chain_id();
        let mut trackers: Vec<_> = transactions
            .iter()
            .map(|transaction| Tracker::new(transaction.body.compute_id(&chain_id), Some(transaction)))
            .collect();
        let reason = self.resolve_trackers(&mut trackers).await.err().map(|error| format!("outcome unknown: {error}"));
        let build_unknown = || TransactionOutcome::Unknown { reason: reason.clone().unwrap_or_default() };
        trackers.into_iter().map(|tracker| tracker.outcome.unwrap_or_else(build_unknown)).collect()
    }

    async fn resolve_trackers(&self, trackers: &mut [Tracker<'_>]) -> Result<(), ClientError> {
        let node_set = &self.node_set;
        let (node_count, timeout) = (node_set.nodes.len(), node_set.options.timeout);
        let deadline = Instant::now() + timeout;
        let first_index = node_set.preferred_index.load(Ordering::Relaxed);
        let mut last_error = String::from("no terminal result yet");
        let mut retry_delay = RETRY_DELAY;
        for attempt_count in 1.. {
            let node_index = (first_index + attempt_count - 1) % node_count;
            let is_last_node = attempt_count % node_count == 0;
            let mut result = timeout_at(deadline, self.query_node(node_index, trackers)).await;
            // Exempt from the deadline: a proof keeps no progress, so one that exceeded it would never finish.
            if (is_last_node || result.is_err() || Instant::now() >= deadline)
                && let Err(error) = self.prove_expiries(trackers).await
            {
                result = Ok(Err(error));
            }
            if trackers.iter().all(|tracker| tracker.outcome.is_some()) {
                return Ok(());
            }
            if !matches!(result, Ok(Ok(()))) {
                node_set.preferred_index.store((node_index + 1) % node_count, Ordering::Relaxed);
            }
            match result {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    retry_delay = retry_delay.max(error.get_retry_after().min(MAX_RETRY_DELAY));
                    last_error = error.to_string();
                }
                Err(_) => break,
            }
            if is_last_node {
                sleep_until(deadline.min(Instant::now() + std::mem::replace(&mut retry_delay, RETRY_DELAY))).await;
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        Err(ClientError::Timeout { timeout, last_error })
    }

    async fn query_node(&self, node_index: usize, trackers: &mut [Tracker<'_>]) -> Result<(), ClientError> {
        let node = self.node_set.get_node(node_index);
        let refusal_count = REFUSAL_CONFIRMATION_COUNT.min(self.node_set.nodes.len());
        let mut open: Vec<_> = trackers.iter_mut().filter(|tracker| tracker.outcome.is_none()).collect();
        let outcomes = match self.fetch_outcomes(&node, &open).await {
            Ok(outcomes) => outcomes,
            Err(error) => {
                for tracker in open {
                    match &error {
                        ClientError::Api { detail, .. } if !error.is_retryable() => {
                            tracker.record_refusal(node_index, refusal_count, detail);
                        }
                        ClientError::Connect { .. } => {}
                        _ => tracker.may_be_admitted = true,
                    }
                }
                return Err(error);
            }
        };

        let (mut claims, mut result) = (Vec::new(), Ok(()));
        for (tracker, outcome) in open.iter_mut().zip(outcomes) {
            match outcome {
                Outcome::Pending if tracker.transaction.is_none() => {
                    tracker.outcome = Some(TransactionOutcome::Unknown { reason: "no terminal result yet".into() });
                }
                Outcome::Pending | Outcome::Unknown => tracker.may_be_admitted = true,
                Outcome::Executed { height, index, .. } => {
                    tracker.may_be_admitted = true;
                    claims.push((ReceiptClaim { id: tracker.id, height, index }, tracker));
                }
                Outcome::Expired => drop(tracker.expiry_nodes.insert(node_index)),
                Outcome::Refused(refusal) => {
                    let message = refusal.to_string();
                    let retry_after_ms =
                        (refusal == Refusal::BacklogFull).then_some(MAX_RETRY_DELAY.as_millis() as u64);
                    let detail = ErrorDetail { code: refusal.get_error_code(), message, retry_after_ms };
                    if self.is_provably_invalid(tracker, refusal) {
                        tracker.outcome = Some(TransactionOutcome::Refused(detail));
                        continue;
                    }
                    if refusal != Refusal::BacklogFull {
                        tracker.record_refusal(node_index, refusal_count, &detail);
                    }
                    result = Err(ClientError::Api { url: node.get_url().into(), detail });
                }
            }
        }

        claims.sort_unstable_by_key(|(claim, _)| claim.height);
        let (claims, claimed_trackers): (Vec<_>, Vec<_>) = claims.into_iter().unzip();
        let receipts = self.fetch_claimed_receipts(&node, &claims).await?;
        for ((claim, tracker), receipt) in claims.iter().zip(claimed_trackers).zip(&receipts) {
            tracker.outcome = Some(TransactionOutcome::Executed(ReceiptView::new(claim.height, claim.index, receipt)));
        }
        self.confirm_expiries(&node, open).await?;
        result
    }

    /// Accepts `expired` without a proof once `expiry_confirmation_count` nodes have reported it.
    async fn confirm_expiries(&self, node: &RawClient, trackers: Vec<&mut Tracker<'_>>) -> Result<(), ClientError> {
        let Some(confirmation_count) = self.node_set.options.expiry_confirmation_count else { return Ok(()) };
        for tracker in trackers {
            if tracker.outcome.is_none() && tracker.expiry_nodes.len() >= confirmation_count {
                // At least the expiry height itself must be certified.
                let expiry_height = tracker.id.get_expiry_height();
                if self.get_verified_height() < expiry_height {
                    self.fetch_header(node, expiry_height).await?;
                }
                tracker.outcome = Some(TransactionOutcome::Expired);
            }
        }
        Ok(())
    }

    /// Whether the client's own check confirms `refusal`, so that no node can ever admit these bytes.
    fn is_provably_invalid(&self, tracker: &Tracker<'_>, refusal: Refusal) -> bool {
        tracker.transaction.is_some_and(|transaction| match refusal {
            Refusal::Malformed => transaction.body.parse_action().is_err(),
            Refusal::InvalidSignature => {
                !SignatureLibrary::Zebra.verify_transactions(&self.get_chain_id(), [transaction])
            }
            _ => false,
        })
    }

    async fn fetch_outcomes(&self, node: &RawClient, open: &[&mut Tracker<'_>]) -> Result<Vec<Outcome>, ClientError> {
        if let [Tracker { id, transaction: None, .. }] = open {
            let status = node.get_transaction(id, false, Duration::ZERO).await?;
            node.check_min_height(status.height)?;
            return Ok(vec![match (status.receipt, status.status) {
                // The status code is taken from the proved receipt later.
                (Some(ReceiptView { height, index, .. }), _) => Outcome::Executed { height, index, status: 0 },
                (None, TransactionState::Pending) => Outcome::Pending,
                (None, TransactionState::Expired) => Outcome::Expired,
                (None, _) => Outcome::Unknown,
            }]);
        }
        let transactions: Vec<_> = open.iter().filter_map(|tracker| tracker.transaction.copied()).collect();
        let wait = ATTEMPT_WAIT.min(self.node_set.options.timeout / 2);
        Ok(node.submit_batch(&self.get_chain_id(), &transactions, wait).await?.outcomes)
    }

    /// Decides each unconfirmed report of `expired` from the receipts of every block that could have executed it.
    async fn prove_expiries(&self, trackers: &mut [Tracker<'_>]) -> Result<(), ClientError> {
        let is_reported = |tracker: &Tracker<'_>| tracker.outcome.is_none() && !tracker.expiry_nodes.is_empty();
        if !trackers.iter().any(is_reported) {
            return Ok(());
        }
        let latest_height = self.get_latest_header().await?.height;
        let mut receipts = HashMap::new();
        for tracker in trackers.iter().filter(|tracker| is_reported(tracker)) {
            if tracker.id.get_expiry_height() <= latest_height {
                receipts.insert(tracker.id, None);
            }
        }
        let expiry_heights: BTreeSet<Height> = receipts.keys().map(TransactionId::get_expiry_height).collect();
        let list_heights = |expiry: Height| expiry.saturating_sub(MAX_LIFETIME - 1).max(1)..=expiry;
        let heights: BTreeSet<Height> = expiry_heights.into_iter().flat_map(list_heights).collect();
        // In descending order each header is verified by its child's hash, without signature checks.
        for height in heights.into_iter().rev() {
            let attempt = |node: RawClient| async move { self.fetch_receipts(&node, height).await };
            for (index, receipt) in (0..).zip(self.node_set.run_with_failover(attempt).await?.iter()) {
                if let Some(entry) = receipts.get_mut(&receipt.id) {
                    *entry = Some(ReceiptView::new(height, index, receipt));
                }
            }
        }
        for tracker in trackers {
            if let Some(receipt) = receipts.get(&tracker.id) {
                tracker.outcome =
                    Some(receipt.clone().map_or(TransactionOutcome::Expired, TransactionOutcome::Executed));
            }
        }
        Ok(())
    }
}
