//! Payments: orders that have one result per sender and reference, however often they are signed (K16 to K20).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use qledger_schema::{CLIENT_BATCH_TRANSACTIONS, ErrorCode, HOLD_ORDER_PREFIX};
use qledger_types::{
    AccountId, Action, Height, PaymentId, PublicKey, Reference, SigningKey, Transaction, TransactionBody, sign_bulk,
};

use crate::reference_check::{Purpose, ReferenceSearch};
use crate::submit::{ExpiryPolicy, MAX_CONCURRENT_CHUNKS};
use crate::{CheckOptions, Client, ClientError, TransactionOutcome};

/// A cancel with this bit in its `deadline_ms` is a marker, which records the other 63 bits on the ledger (K23).
pub const MARKER_FLAG: u64 = 1 << 63;
/// A node refuses a bulk whole, so it must fit an account's budget for rejections.
/// The payments of one call that have one key share a bulk up to this count, so a block executes them together.
pub const BULK_SIZE: usize = 512;

/// Returns the key of a sender.
pub type KeySource<'a> = &'a (dyn Fn(AccountId) -> Arc<dyn SigningKey> + Sync);

/// The payments of one bulk, and its transactions or why they could not be signed.
type SignedBulk = (Vec<PaymentId>, Result<Vec<Transaction>, ClientError>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub id: PaymentId,
    pub action: Action,
    /// The latest block time at which it can settle, in Unix milliseconds; 0 means none.
    pub deadline_ms: u64,
    /// A height up to which no block consumed `id`, such as the finalized height when the order was created. A value
    /// that is too high can pay twice.
    pub unused_through: Option<Height>,
    /// When the order was created, in Unix milliseconds: before its first attempt, and the same in every retry.
    /// Without this or `unused_through`, the client first asks every listed node for a result.
    pub created_at_ms: Option<u64>,
}

impl Payment {
    pub fn new(from: AccountId, reference: Reference, action: Action) -> Self {
        Self { id: PaymentId { from, reference }, action, deadline_ms: 0, unused_through: None, created_at_ms: None }
    }

    /// `None` unless `body` is unique and well-formed.
    pub fn from_body(body: &TransactionBody) -> Option<Self> {
        Self::from_any_body(body).filter(|_| body.is_unique())
    }

    /// Also for a body of version 1 with a nonzero reference: the order that a unique retry would have.
    pub(crate) fn from_any_body(body: &TransactionBody) -> Option<Self> {
        let id = PaymentId { from: body.from.get(), reference: body.reference };
        let action = body.parse_action().ok().filter(|_| body.is_unique() || id.reference != Reference::ZERO)?;
        let unused_through = Some(body.list_heights().start() - 1);
        Some(Self { id, action, deadline_ms: body.deadline_ms.get(), unused_through, created_at_ms: None })
    }

    pub(crate) fn is_marker(&self) -> bool {
        self.action == Action::Cancel && self.deadline_ms >= MARKER_FLAG
    }

    pub fn to_cancel(self) -> Self {
        Self { action: Action::Cancel, deadline_ms: 0, ..self }
    }
}

impl Client {
    /// The unique body of `payment`, whose `unused_through` must be set, as by [`Self::check_payments`].
    pub fn build_body(&self, payment: &Payment, key: PublicKey) -> Result<TransactionBody, ClientError> {
        check_new_key(&payment.action)?;
        let unused_through = payment.unused_through.ok_or_else(|| build_config_error("unused_through is not set"))?;
        let window = self.get_window()?;
        let lifetime = window.select_lifetime(unused_through).unwrap_or(window.max_lifetime);
        let body = TransactionBody::new_unique(payment.id, key, payment.action, unused_through, lifetime);
        Ok(TransactionBody { deadline_ms: payment.deadline_ms.into(), ..body })
    }

    /// A unique body with a random reference.
    pub async fn build_new_body(
        &self,
        from: AccountId,
        key: PublicKey,
        action: Action,
    ) -> Result<TransactionBody, ClientError> {
        self.limit_call(async move {
            check_new_key(&action)?;
            if matches!(action, Action::MaskedFreeze { .. }) {
                Box::pin(self.require_freeze_mask()).await?;
            }
            let (height, mut reference) = (self.refresh_window().await?.height, Reference(rand::random()));
            if matches!(action, Action::Post { .. } | Action::Void { .. }) {
                reference.0[..HOLD_ORDER_PREFIX.len()].copy_from_slice(HOLD_ORDER_PREFIX);
            }
            self.build_body(&Payment { unused_through: Some(height), ..Payment::new(from, reference, action) }, key)
        })
        .await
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

    /// Like [`Self::send_payment`], for any count, signed in bulks. With over 16, the timeout applies to each step of
    /// each chunk of 4,096. The order of execution is not specified.
    pub async fn send_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.decide_payments(payments, keys, std::convert::identity, CheckOptions::default()).await
    }

    /// Decides a payment in doubt: `Cancelled`, or the result that it already has. If its fields are not known, give
    /// [`Action::Cancel`] as its action, which matches any receipt.
    pub async fn cancel_payment(&self, payment: &Payment, key: Arc<dyn SigningKey>) -> TransactionOutcome {
        self.cancel_payments(&[*payment], &|_| Arc::clone(&key)).await.remove(0)
    }

    pub async fn cancel_payments(&self, payments: &[Payment], keys: KeySource<'_>) -> Vec<TransactionOutcome> {
        self.decide_payments(payments, keys, Payment::to_cancel, CheckOptions::default()).await
    }

    /// Signs and sends `build_request` of each payment that has no result, and compares each result with the payment.
    pub async fn decide_payments(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
        options: CheckOptions<'_>,
    ) -> Vec<TransactionOutcome> {
        let chunks = Vec::from_iter(payments.chunks(CLIENT_BATCH_TRANSACTIONS).map(|chunk| async move {
            let outcomes = self.limit_batch(chunk.len(), self.decide_chunk(chunk, keys, build_request, options)).await;
            outcomes.unwrap_or_else(|error| vec![TransactionOutcome::from_error(error); chunk.len()])
        }));
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).concat().await
    }

    async fn decide_chunk(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        build_request: fn(Payment) -> Payment,
        options: CheckOptions<'_>,
    ) -> Result<Vec<TransactionOutcome>, ClientError> {
        let mut ids = HashSet::new();
        let mut requests = Vec::from_iter(payments.iter().copied().map(build_request));
        requests.retain(|request| ids.insert(request.id));
        let ReferenceSearch { mut receipts, errors } =
            self.check_references(&mut requests, options, Purpose::Signing).await?;
        requests.retain(|request| !errors.contains_key(&request.id));
        let mut reasons: HashMap<_, _> =
            errors.into_iter().map(|(id, error)| (id, TransactionOutcome::from_error(error))).collect();
        let (mut signed_bodies, mut separates_senders, mut isolated_ids) = (HashMap::new(), false, HashSet::new());
        loop {
            requests.retain(|request| !receipts.contains_key(&request.id));
            let mut transactions = Vec::new();
            for (ids, result) in self.sign_payments(&requests, keys, separates_senders, &isolated_ids).await? {
                match result {
                    Ok(bulk) => transactions.extend(bulk),
                    Err(error) => {
                        reasons.extend(ids.into_iter().map(|id| (id, TransactionOutcome::from_error(&error))))
                    }
                }
            }
            let outcomes = self.submit_chunk(&transactions, ExpiryPolicy::ReportUnknown).await;
            let is_refused = |outcome: &TransactionOutcome| matches!(outcome, TransactionOutcome::Refused(_));
            let mut has_refused_bulk = !separates_senders && outcomes.iter().any(is_refused);
            separates_senders |= has_refused_bulk;
            for (Transaction { body, .. }, outcome) in transactions.iter().zip(outcomes) {
                let id = PaymentId { from: body.from.get(), reference: body.reference };
                if matches!(&outcome, TransactionOutcome::Refused(detail) if detail.code == ErrorCode::HistoryIncomplete)
                {
                    has_refused_bulk |= isolated_ids.insert(id);
                }
                match outcome.into_payment_result() {
                    Ok(receipt) => {
                        // An entry node refuses the whole bulk of a body whose result the window does not hold.
                        has_refused_bulk |= !receipt.unique || receipt.height < *body.list_heights().start();
                        signed_bodies.insert(body.compute_id(&self.get_chain_id()), *body);
                        receipts.insert(id, receipt);
                    }
                    Err(reason) => drop(reasons.insert(id, TransactionOutcome::Unknown { reason })),
                }
            }
            if !has_refused_bulk {
                break;
            }
        }
        let outcomes = self.compare_results(payments, &receipts, signed_bodies).await?;
        let pairs = payments.iter().zip(outcomes);
        Ok(pairs.map(|(payment, outcome)| outcome.unwrap_or_else(|| reasons[&payment.id].clone())).collect())
    }

    /// Returns bulks, in no specified order. With `separates_senders`, each has one sender and one kind, so that a
    /// refusal concerns all of its rows. Each of `isolated_ids` is signed alone.
    async fn sign_payments(
        &self,
        payments: &[Payment],
        keys: KeySource<'_>,
        separates_senders: bool,
        isolated_ids: &HashSet<PaymentId>,
    ) -> Result<Vec<SignedBulk>, ClientError> {
        let (mut bodies_by_key, mut sender_keys, mut bulks) = (BTreeMap::new(), HashMap::new(), Vec::new());
        for payment in payments {
            let key = sender_keys.entry(payment.id.from).or_insert_with(|| keys(payment.id.from));
            match self.build_body(payment, key.get_public_key()) {
                Ok(body) => {
                    let sender_and_kind = separates_senders.then_some((payment.id.from, body.kind));
                    let isolated_id = isolated_ids.get(&payment.id).map(|id| (id.from, id.reference.0));
                    let entry = bodies_by_key.entry((body.key, sender_and_kind, isolated_id));
                    entry.or_insert_with(|| (Arc::clone(key), Vec::new())).1.push(body);
                }
                Err(error) => bulks.push((vec![payment.id], Err(error))),
            }
        }
        let chain_id = self.get_chain_id();
        let sign_bodies = move || {
            for (key, bodies) in bodies_by_key.into_values() {
                bulks.extend(bodies.chunks(BULK_SIZE).map(|bulk| {
                    let ids = bulk.iter().map(|body| PaymentId { from: body.from.get(), reference: body.reference });
                    (ids.collect(), sign_bulk(&chain_id, &key, bulk).map_err(build_config_error))
                }));
            }
            bulks
        };
        // Waking another thread costs more than one signature.
        if payments.len() <= 1 && !sender_keys.values().any(|key| key.may_block()) {
            return Ok(sign_bodies());
        }
        tokio::task::spawn_blocking(sign_bodies).await.map_err(build_config_error)
    }
}

fn check_new_key(action: &Action) -> Result<(), ClientError> {
    action.get_new_key().map_or(Ok(()), |key| key.check_usable()).map_err(build_config_error)
}

pub(crate) fn build_config_error(error: impl ToString) -> ClientError {
    ClientError::Config(error.to_string())
}
