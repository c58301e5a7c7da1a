//! Signs orders and sends them. No lookup precedes that, because a key executes at most once (O1).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use qledger_schema::{CLIENT_BATCH_TRANSACTIONS, ErrorCode};
use qledger_types::{AccountId, Action, SigningKey, Transaction, TransactionBody};

use crate::bulks::{BulkScope, Signer};
use crate::evidence::{Evidence, build_unknown};
use crate::failover::MAX_INTERACTIVE_TRANSACTIONS;
use crate::payment::build_config_error;
use crate::submit::MAX_CONCURRENT_CHUNKS;
use crate::tracker::Tracker;
use crate::{Client, ClientError, OrderEvidence, Payment, TransactionOutcome, check_creation_time};

/// Returns the key of a sender.
pub type KeySource<'a> = &'a (dyn Fn(AccountId) -> Arc<dyn SigningKey> + Sync);

/// A body, with the index of its payment.
type Row = (usize, TransactionBody, Signer);

impl Client {
    /// Signs a new order, so each call is another payment. Store the result before sending.
    pub async fn sign_transaction(
        &self,
        from: AccountId,
        key: &dyn SigningKey,
        action: Action,
    ) -> Result<Transaction, ClientError> {
        let created_ms = self.limit_call(self.select_creation_time()).await?;
        self.sign_payment(&Payment::generate(from, action, created_ms), key).await
    }

    /// Signs `payment` for [`Self::submit_transaction`]. Its creation time may be hours ahead.
    pub async fn sign_payment(&self, payment: &Payment, key: &dyn SigningKey) -> Result<Transaction, ClientError> {
        let body = payment.build_body(key.get_public_key())?;
        self.require_order_rules().await?;
        body.try_sign(&self.get_chain_id(), key).map_err(build_config_error)
    }

    /// After `Unknown`, call it again or cancel. Concurrent calls with one key share a signature (K24).
    pub async fn send_payment(&self, payment: &Payment, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.send_payments(&[*payment], &|_| Arc::clone(&key)).await.remove(0)
    }

    /// Like [`Self::send_payment`], for any count, signed in bulks. With over 16, the timeout applies to each step of
    /// each chunk of 4,096. The order of execution is not specified.
    pub async fn send_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.send_chunks(payments, keys, std::convert::identity).await
    }

    /// Decides a payment in doubt: `Cancelled`, or the outcome that it already has. If its fields are not known, give
    /// [`Action::Cancel`] as its action, which matches any receipt.
    pub async fn cancel_payment(&self, payment: &Payment, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.cancel_payments(&[*payment], &|_| Arc::clone(&key)).await.remove(0)
    }

    pub async fn cancel_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.send_chunks(payments, keys, Payment::to_cancel).await
    }

    /// Sends `build_request` of each payment, and compares the result with the payment.
    async fn send_chunks(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
    ) -> Vec<TransactionOutcome> {
        let chunks = Vec::from_iter(payments.chunks(CLIENT_BATCH_TRANSACTIONS).map(|chunk| async move {
            let outcomes = self.limit_batch(chunk.len(), self.send_chunk(chunk, keys, build_request)).await;
            outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error); chunk.len()])
        }));
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await
    }

    async fn send_chunk(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        self.require_order_rules().await?;
        let (mut sender_keys, mut first_indexes, mut rows) = (HashMap::new(), HashMap::new(), Vec::new());
        let mut evidence = vec![Ok(OrderEvidence::default()); payments.len()];
        // The bodies of a bulk must be distinct, so a repeated order shares the evidence of its first occurrence.
        let mut repeats = Vec::new();
        for (index, payment) in payments.iter().enumerate() {
            let key = sender_keys.entry(payment.id.from).or_insert_with(|| keys(payment.id.from));
            let order = payment.get_order_id().and_then(|order| check_creation_time(order.created_ms).map(|()| order));
            match order.and_then(|order| Ok((order, build_request(*payment).build_body(key.get_public_key())?))) {
                Ok((order, body)) => match *first_indexes.entry((payment.id, order.get_second())).or_insert(index) {
                    first_index if first_index == index => {
                        rows.push((index, body, Signer { key: Arc::clone(key), scope: BulkScope::ANY }))
                    }
                    first_index => repeats.push((index, first_index)),
                },
                Err(error) => evidence[index] = build_unknown(error),
            }
        }
        // A key that may block has its own queue, so it delays no other key's payments.
        let (is_interactive, mut rows_by_queue) =
            (rows.len() <= MAX_INTERACTIVE_TRANSACTIONS, BTreeMap::<_, Vec<Row>>::new());
        for row in rows {
            rows_by_queue.entry((is_interactive && row.2.key.may_block()).then_some(row.1.key)).or_default().push(row);
        }
        let results = join_all(rows_by_queue.into_values().map(|rows| self.send_rows(rows))).await;
        for (index, answer) in results.into_iter().flatten() {
            evidence[index] = answer;
        }
        self.cancel_repeated_orders(payments, keys, &mut evidence).await;
        for (index, first_index) in repeats {
            evidence[index] = evidence[first_index].clone();
        }
        self.decide_outcomes(payments, evidence).await
    }

    /// O17: a node may have forwarded an order that it refused as a repeat, so only a cancel gives that order a result.
    pub(crate) async fn cancel_repeated_orders(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        evidence: &mut [Evidence],
    ) {
        let build_row = |(index, (payment, evidence)): (usize, (&Payment, &Evidence))| {
            evidence.as_ref().ok().filter(|evidence| !evidence.is_final())?.get_other_settlement()?;
            let key = keys(payment.id.from);
            let body = payment.to_cancel().build_body(key.get_public_key()).ok()?;
            Some((index, body, Signer { key, scope: BulkScope::ANY }))
        };
        let rows = Vec::from_iter(payments.iter().zip(&*evidence).enumerate().filter_map(build_row));
        if rows.is_empty() {
            return;
        }
        for (index, answer) in Box::pin(self.send_rows(rows)).await {
            if let (Ok(repeated), Ok(result)) = (&mut evidence[index], answer) {
                *repeated = OrderEvidence { other_receipt: repeated.other_receipt.take(), ..result };
            }
        }
    }

    /// Returns the evidence of each row, with its index. A refused bulk's rows are signed again with a smaller scope.
    async fn send_rows(&self, mut rows: Vec<Row>) -> Vec<(usize, Evidence)> {
        let (chain_id, mut results) = (self.get_chain_id(), Vec::new());
        while !rows.is_empty() {
            // A call that leaves its batch sends its trackers in this order, which must be that of its bulks.
            rows.sort_by_key(|(_, body, signer)| (body.key, signer.scope));
            let build_tracker =
                |(_, body, signer): &Row| Arc::new(Tracker::new(&chain_id, *body, Some(signer.clone())));
            let trackers = Vec::from_iter(rows.iter().map(build_tracker));
            let answers = trackers.iter().zip(self.collect_evidence(&trackers).await);
            for ((index, body, signer), (tracker, answer)) in std::mem::take(&mut rows).into_iter().zip(answers) {
                let retry_scope = match answer.as_ref().map_err(Box::as_ref) {
                    Err(TransactionOutcome::Refused(detail)) => {
                        (tracker.signed_row.get().and_then(|row| row.retry_scope))
                            // The repeated order that caused this refusal has left the bulk.
                            .or((detail.code == ErrorCode::ReferenceUsed).then_some(signer.scope))
                    }
                    _ => None,
                };
                match retry_scope {
                    Some(scope) => rows.push((index, body, Signer { scope, ..signer })),
                    None => results.push((index, answer)),
                }
            }
        }
        results
    }
}
