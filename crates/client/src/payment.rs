//! Payments: orders that have one result per sender and reference, however often they are signed (K16 to K20).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use qledger_schema::CLIENT_BATCH_TRANSACTIONS;
use qledger_types::{
    AccountId, Action, Hash, Height, PaymentId, PublicKey, Reference, SigningKey, Transaction, TransactionBody,
    sign_bulk,
};

use crate::submit::{ExpiryPolicy, MAX_CONCURRENT_CHUNKS};
use crate::{Client, ClientError, TransactionOutcome};

/// The lifetime of a body of version 1, in blocks. Below `MAX_LIFETIME`, so that a lagging node still admits it.
pub const DEFAULT_LIFETIME: u64 = 600;
/// A node refuses a bulk whole, so it must fit an account's budget for rejections.
const BULK_SIZE: usize = 512;

/// Returns the key of a sender.
pub type KeySource<'a> = &'a (dyn Fn(AccountId) -> Arc<dyn SigningKey> + Sync);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub id: PaymentId,
    pub action: Action,
    /// The latest block time at which it can settle, in Unix milliseconds; 0 means none.
    pub deadline_ms: u64,
    /// A height up to which no block consumed `id`, such as the finalized height when the order was created. A value
    /// that is too high can pay twice. With `None`, the client asks every listed node's index.
    pub unused_through: Option<Height>,
}

impl Payment {
    pub fn new(from: AccountId, reference: Reference, action: Action) -> Self {
        Self { id: PaymentId { from, reference }, action, deadline_ms: 0, unused_through: None }
    }

    /// `None` unless `body` is unique and well-formed.
    pub fn from_body(body: &TransactionBody) -> Option<Self> {
        let (id, action) = (body.get_payment_id()?, body.parse_action().ok()?);
        let unused_through = Some(body.list_heights().start() - 1);
        Some(Self { id, action, deadline_ms: body.deadline_ms.get(), unused_through })
    }

    fn to_cancel(self) -> Self {
        Self { action: Action::Cancel, deadline_ms: 0, ..self }
    }
}

impl Client {
    /// Whether the chain runs rule version 2 or later, as of the latest call.
    pub fn has_unique_payments(&self) -> bool {
        self.get_max_lifetime().is_ok()
    }

    pub(crate) fn get_max_lifetime(&self) -> Result<u16, ClientError> {
        let message = "the chain runs rule version 1, which has no unique payments; see `qledger upgrade`";
        let max_lifetime = self.state.chain.lock().get_latest_membership().get_max_lifetime();
        max_lifetime.ok_or_else(|| ClientError::Config(message.into()))
    }

    /// `None` if less than a quarter of the longest lifetime would remain. There are only two values, so that a retry
    /// usually has the same bytes, and gets no `duplicate` receipt.
    pub(crate) fn select_lifetime(&self, unused_through: Height) -> Option<u16> {
        let (max_lifetime, height) = (self.get_max_lifetime().ok()?, self.state.get_head().height);
        let is_sufficient = |lifetime: &u16| height.saturating_sub(unused_through) <= u64::from(*lifetime) * 3 / 4;
        [max_lifetime - max_lifetime / 8 * 3, max_lifetime].into_iter().find(is_sufficient)
    }

    /// The unique body of `payment`, whose `unused_through` must be set, as by [`Self::refresh_payments`].
    pub fn build_body(&self, payment: &Payment, key: PublicKey) -> Result<TransactionBody, ClientError> {
        check_new_key(&payment.action)?;
        let unused_through = payment.unused_through.ok_or_else(|| build_config_error("unused_through is not set"))?;
        let lifetime = self.select_lifetime(unused_through).map_or_else(|| self.get_max_lifetime(), Ok)?;
        let body = TransactionBody::new_unique(payment.id, key, payment.action, unused_through, lifetime);
        Ok(TransactionBody { deadline_ms: payment.deadline_ms.into(), ..body })
    }

    /// A body with a random reference: unique, unless the chain runs rule version 1.
    pub async fn build_new_body(
        &self,
        from: AccountId,
        key: PublicKey,
        action: Action,
    ) -> Result<TransactionBody, ClientError> {
        check_new_key(&action)?;
        let (height, reference) = (self.get_signing_height().await?, Reference(rand::random()));
        let version_1_body = TransactionBody::new(from, key, action, reference, height + DEFAULT_LIFETIME);
        if !self.has_unique_payments() && version_1_body.parse_action().is_ok() {
            return Ok(version_1_body);
        }
        self.build_body(&Payment { unused_through: Some(height), ..Payment::new(from, reference, action) }, key)
    }

    /// Signs [`Self::build_new_body`], so each call is a new payment. Store the result before sending.
    pub async fn sign_transaction(
        &self,
        from: AccountId,
        key: &dyn SigningKey,
        action: Action,
    ) -> Result<Transaction, ClientError> {
        let body = self.build_new_body(from, key.get_public_key(), action).await?;
        body.try_sign(&self.get_chain_id(), key).map_err(build_config_error)
    }

    /// Returns `Executed`, `Cancelled`, `Mismatch` or `Unknown`. After `Unknown`, call it again or cancel.
    pub async fn send_payment(&self, payment: &Payment, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.send_payments(&[*payment], &|_| Arc::clone(&key)).await.remove(0)
    }

    /// Like [`Self::send_payment`], for any count, signed in bulks. The timeout applies to each step of each chunk of
    /// 4,096. The order of execution is not specified.
    pub async fn send_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.decide_payments(payments, keys, std::convert::identity).await
    }

    /// Decides a payment in doubt: `Cancelled`, or the result that it already has. If its fields are not known, give
    /// [`Action::Cancel`] as its action, which matches any receipt.
    pub async fn cancel_payment(&self, payment: &Payment, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.cancel_payments(&[*payment], &|_| Arc::clone(&key)).await.remove(0)
    }

    pub async fn cancel_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.decide_payments(payments, keys, Payment::to_cancel).await
    }

    async fn decide_payments(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
    ) -> Vec<TransactionOutcome> {
        let chunks = Vec::from_iter(payments.chunks(CLIENT_BATCH_TRANSACTIONS).map(|chunk| async move {
            let outcomes = Box::pin(self.decide_chunk(chunk, keys, build_request)).await;
            outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error); chunk.len()])
        }));
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await
    }

    async fn decide_chunk(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        let mut ids = HashSet::new();
        let mut requests = Vec::from_iter(payments.iter().copied().map(build_request));
        requests.retain(|request| ids.insert(request.id));
        let mut receipts = self.find_earlier_results(&mut requests).await?;
        requests.retain(|request| !receipts.contains_key(&request.id));

        let transactions = self.sign_payments(&requests, keys).await?;
        let (mut reasons, mut signed_actions) = (HashMap::new(), HashMap::new());
        let outcomes = self.submit_chunk(&transactions, ExpiryPolicy::ReportUnknown).await;
        for (Transaction { body, .. }, outcome) in transactions.iter().zip(outcomes) {
            let id = PaymentId { from: body.from.get(), reference: body.reference };
            match outcome.into_payment_result() {
                Ok(receipt) => {
                    signed_actions
                        .extend(body.parse_action().map(|action| (body.compute_id(&self.get_chain_id()), action)));
                    receipts.insert(id, receipt);
                }
                Err(reason) => drop(reasons.insert(id, TransactionOutcome::Unknown { reason })),
            }
        }
        let outcomes = self.compare_results(payments, &receipts, signed_actions).await?;
        let pairs = payments.iter().zip(outcomes);
        Ok(pairs.map(|(payment, outcome)| outcome.unwrap_or_else(|| reasons[&payment.id].clone())).collect())
    }

    /// Returns bulks, in no specified order.
    async fn sign_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Result<Vec<Transaction>, ClientError> {
        let (mut bodies_by_key, mut sender_keys) = (BTreeMap::new(), HashMap::new());
        for payment in payments {
            let key = sender_keys.entry(payment.id.from).or_insert_with(|| keys(payment.id.from));
            let body = self.build_body(payment, key.get_public_key())?;
            bodies_by_key.entry(body.key).or_insert_with(|| (Arc::clone(key), Vec::new())).1.push(body);
        }
        let chain_id = self.get_chain_id();
        let signing = tokio::task::spawn_blocking(move || sign_bulks(&chain_id, bodies_by_key.into_values()));
        signing.await.map_err(build_config_error)?
    }
}

fn sign_bulks(
    chain_id: &Hash,
    bodies_by_key: impl Iterator<Item = (Arc<dyn SigningKey>, Vec<TransactionBody>)>,
) -> Result<Vec<Transaction>, ClientError> {
    let mut transactions = Vec::new();
    for (key, bodies) in bodies_by_key {
        for bulk in bodies.chunks(BULK_SIZE) {
            transactions.extend(sign_bulk(chain_id, &key, bulk).map_err(build_config_error)?);
        }
    }
    Ok(transactions)
}

fn check_new_key(action: &Action) -> Result<(), ClientError> {
    action.get_new_key().map_or(Ok(()), |key| key.check_usable()).map_err(build_config_error)
}

pub(crate) fn build_config_error(error: impl ToString) -> ClientError {
    ClientError::Config(error.to_string())
}
