//! Submission and transaction status.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use qledger_schema::{
    BinaryError, BinaryHeader, COPY_HEADER, ErrorCode, OrderEvidence, Outcome, PaymentView, ReceiptView, Refusal,
    TransactionRequest, TransactionState, TransactionStatus, UnknownReason, decode_records,
};
use qledger_storage::{Ledger, LocatedReceipt, OrderOutcome, Outcome as IdOutcome};
use qledger_types::{Height, Transaction, TransactionBody, TransactionId, TransactionKind};
use serde::Deserialize;
use utoipa::IntoParams;
use zerocopy::FromBytes;

use super::BinaryList;
use super::concealment::certify_absence;
use super::payment_view::{build_receipt_view, read_body_action, read_view};
use super::payments::{describe_verdict, prove_receipt, read_evidence};
use super::results::{build_response, convert_verdict};
use crate::access::{Owner, is_party};
use crate::admission::{admit_transactions, check_copy, check_new_key};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{MAX_BINARY_BODY_BYTES, MAX_JSON_BODY_BYTES, Path, Query, read_body};
use crate::lookup::Lookup;
use crate::member::Caller;
use crate::waiting::{Wait, find_transaction};

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct TransactionQuery {
    /// Answer locally, from this finalized height or a later one. Without it a lookup is linearizable.
    pub min_height: Option<Height>,
    /// Wait up to this long until nothing is pending.
    pub wait_ms: u64,
    /// Include the proofs.
    pub proof: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct SubmissionQuery {
    /// Answer from this finalized height or a later one.
    min_height: Height,
    /// Wait up to this long until nothing is pending.
    wait_ms: u64,
    /// Include the proofs.
    proof: bool,
}

/// A body that [`decode_records`] has accepted.
struct BinarySubmission(Bytes);

impl AsRef<[Transaction]> for BinarySubmission {
    fn as_ref(&self) -> &[Transaction] {
        <[Transaction]>::ref_from_bytes(&self.0[size_of::<BinaryHeader>()..]).expect("the length was checked")
    }
}

impl From<BinaryError> for ApiError {
    fn from(error: BinaryError) -> Self {
        match error {
            BinaryError::WrongChain { .. } => Self::new(ErrorCode::WrongChain, error),
            _ => Self::from_request(error),
        }
    }
}

async fn run_submission(
    context: &Arc<Context>,
    caller: &Caller,
    query: &SubmissionQuery,
    transactions: impl AsRef<[Transaction]> + Send + 'static,
) -> ApiResult<(Arc<Ledger>, Lookup)> {
    let count = transactions.as_ref().len();
    caller.member.charge_transactions(count)?;
    let ledger = context.get_ready_ledger(query.min_height).await?;
    context.check_sealing()?;
    let wait = Wait::reserve_transactions(context, &caller.member, query.wait_ms, count)?;
    let mut lookup = admit_transactions(context, caller, &ledger, transactions).await?;
    wait.wait_for_orders(context, &ledger, &mut lookup).await;
    // An error would say that nothing was admitted. The orders that it concerns are `unknown`.
    _ = lookup.complete_from_history(context, &ledger).await;
    Ok((ledger, lookup))
}

/// Submit one transaction
///
/// Sending the same order again is always safe, and returns its outcome once there is one.
#[utoipa::path(post, path = "/v1/transactions", params(SubmissionQuery), request_body = TransactionRequest,
    responses((status = 200, description = "Pending, or the terminal result", body = TransactionStatus)))]
pub async fn submit_transaction(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<SubmissionQuery>,
    body: Body,
) -> ApiResult<Json<TransactionStatus>> {
    let request: TransactionRequest =
        serde_json::from_slice(&read_body(&context, &caller.member, body, MAX_JSON_BODY_BYTES).await?)
            .map_err(|error| ApiError::from_request(format!("the body is not a transaction: {error}")))?;
    if request.chain_id != context.chain_id {
        return Err(BinaryError::WrongChain { actual: request.chain_id, expected: context.chain_id }.into());
    }
    let transaction =
        request.to_transaction().map_err(|error| ApiError::new(ErrorCode::MalformedTransaction, error))?;
    qledger_types::check_unit(&[transaction]).map_err(|error| ApiError::new(ErrorCode::MalformedTransaction, error))?;
    let (ledger, lookup) = run_submission(&context, &caller, &query, [transaction]).await?;
    let outcome = convert_verdict(&lookup, 0);
    let (height, id) = (lookup.height, lookup.bodies[0].id);
    let mut answer = match (outcome, lookup.verdicts[0]) {
        (Outcome::Refused(refusal), _) if !matches!(refusal, Refusal::BeforeUpgrade | Refusal::UsedReference) => {
            return Err(describe_refusal(refusal, &transaction, &lookup));
        }
        (Outcome::Executed { .. }, Ok(OrderOutcome::Executed(own)))
            if !build_receipt_view(own).is_duplicate() && !lookup.is_unchecked_cancel(0) =>
        {
            describe_receipt(&context, Arc::clone(&ledger), build_status(id, height), own, query.proof).await?
        }
        (Outcome::Pending, _) => build_status(id, height),
        _ => {
            let owner = caller.get_owner(&ledger);
            let read =
                move |ledger: &Ledger| read_order_status(ledger, owner.as_ref(), &transaction, &lookup, query.proof);
            context.read_history(&context.history_workers, Arc::clone(&ledger), read).await?
        }
    };
    if let Some(owner) = caller.get_owner(&ledger) {
        owner.conceal_transaction(&ledger, &mut answer)?;
        certify_absence(&context, &caller.member, ledger, &mut answer.evidence, transaction.body.get_order_id())
            .await?;
    }
    Ok(Json(answer))
}

fn describe_refusal(refusal: Refusal, transaction: &Transaction, lookup: &Lookup) -> ApiError {
    if let (Refusal::Malformed, Err(error)) = (refusal, check_new_key(transaction)) {
        return ApiError::new(refusal.get_error_code(), format!("the new {error}"));
    }
    let (TransactionBody { from, key, .. }, Lookup { height, floor_ms, .. }) = (&transaction.body, lookup);
    let times =
        transaction.body.get_created_ms().map(|created_ms| format!(", created_ms {created_ms}, floor_ms {floor_ms}"));
    let message = format!("{refusal} (from {from}, key {key}{}, height {height})", times.unwrap_or_default());
    ApiError::new(refusal.get_error_code(), message)
}

fn build_reference_error(receipt: &ReceiptView, user: &str) -> ApiError {
    let ReceiptView { reference, from, id, height, .. } = receipt;
    let message =
        format!("reference {reference} of account {from} was used by {user}: transaction {id} at height {height}");
    ApiError::new(ErrorCode::ReferenceUsed, message)
}

/// Fails unless `receipt`, which has the reference of `body`, also has its fields. May read the disk.
fn check_same_fields(ledger: &Ledger, body: &TransactionBody, receipt: &ReceiptView) -> ApiResult<()> {
    let action = body.parse_action().ok();
    let first_action = match action.and_then(|action| receipt.extract_comparable_action(action)) {
        None => read_body_action(ledger, receipt)?,
        extracted => extracted,
    };
    let user = match first_action {
        Some(first_action) if action.is_some_and(|action| action.is_retry_of(first_action)) => return Ok(()),
        None if receipt.kind as u8 == body.kind => "an order that this node cannot compare",
        _ => "a different order",
    };
    Err(build_reference_error(receipt, user))
}

/// The answer to a submission whose body has no receipt of its own, a `duplicate` or a cancel (O7). Reads the disk.
fn read_order_status(
    ledger: &Ledger,
    owner: Option<&Owner>,
    transaction: &Transaction,
    lookup: &Lookup,
    with_proof: bool,
) -> ApiResult<TransactionStatus> {
    let (evidence, (status, reason)) =
        (read_evidence(ledger, owner, lookup, with_proof)?.remove(0), describe_verdict(&lookup.verdicts[0]));
    let payment =
        evidence.other_receipt.clone().filter(|other| other.reason.is_none() && other.kind != TransactionKind::Cancel);
    let mut answer = TransactionStatus { status, evidence, ..build_status(lookup.bodies[0].id, lookup.height) };
    match (lookup.verdicts[0], payment) {
        (Ok(OrderOutcome::Executed(own)), payment) if payment.is_none() || !lookup.is_unchecked_cancel(0) => {
            let receipt = build_receipt_view(own);
            if !receipt.is_duplicate() {
                check_same_fields(ledger, &transaction.body, &receipt)?;
            }
            read_receipt_status(ledger, answer, own, with_proof)
        }
        (Ok(OrderOutcome::BeforeUpgrade), Some(earlier)) if earlier.created_ms.is_none() => {
            check_same_fields(ledger, &transaction.body, &earlier)?;
            answer.view = (!with_proof).then(|| read_view(ledger, &earlier, answer.height)).transpose()?;
            let proof = std::mem::take(&mut answer.evidence).other_proof;
            Ok(TransactionStatus { status: earlier.status, receipt: Some(earlier), proof, ..answer })
        }
        (_, Some(other)) => Err(build_reference_error(&other, "an order with another creation time")),
        (Ok(OrderOutcome::BeforeUpgrade), None) => Err(describe_refusal(Refusal::BeforeUpgrade, transaction, lookup)),
        (Err(refusal), None) => Err(describe_refusal(refusal, transaction, lookup)),
        (_, None) => Ok(reason.into_iter().fold(answer, mark_unknown)),
    }
}

/// Submit up to 16,384 transactions in binary
///
/// The request is a `QLTX` list, and the response a `QLRS` list with one result for each transaction, in order.
#[utoipa::path(post, path = "/v1/transactions/batch", params(SubmissionQuery),
    request_body(content = BinaryList, content_type = "application/octet-stream"),
    responses((status = 200, description = "The results", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn submit_batch(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<SubmissionQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let is_copy = headers.contains_key(COPY_HEADER);
    drop(headers);
    let body = read_body(&context, &caller.member, body, MAX_BINARY_BODY_BYTES).await?;
    let transaction_count = decode_records::<Transaction>(&context.chain_id, &body)?.1.len();
    if is_copy {
        check_copy(&context, transaction_count)?;
    }
    let (ledger, lookup) = run_submission(&context, &caller, &query, BinarySubmission(body)).await?;
    Ok(build_response(&context, &caller, ledger, lookup, query.proof).await)
}

/// Get a transaction's status
///
/// Without a receipt the status is `unknown`, unless this node received the transaction: the id may be mistyped.
/// For a member's token it is always `unknown` without a receipt that the member may read.
#[utoipa::path(get, path = "/v1/transactions/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$"), TransactionQuery),
    responses((status = 200, description = "Pending, or the terminal result", body = TransactionStatus)))]
pub async fn get_transaction(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(query): Query<TransactionQuery>,
) -> ApiResult<Json<TransactionStatus>> {
    let id: TransactionId =
        id.parse().map_err(|error| ApiError::from_request(format!("invalid transaction id: {error}")))?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    context.check_sealing()?;
    let wait = Wait::reserve_transactions(&context, &caller.member, query.wait_ms, 1)?;
    let (start_height, deadline) = (ledger.get_height(), wait.get_deadline());
    let (height, outcome) =
        wait.wait_for_id(&context, &ledger, id, find_transaction(&context, &ledger, id).await?).await?;
    let answer = build_status(id, height);
    if let Some(owner) = caller.get_owner(&ledger) {
        if let IdOutcome::Executed(located) = outcome
            && is_party(&located.receipt, owner.check_parties(&ledger, [&located.receipt])?[0])
        {
            let mut answer = describe_receipt(&context, Arc::clone(&ledger), answer, located, query.proof).await?;
            return owner.conceal_transaction(&ledger, &mut answer).map(|()| Json(answer));
        }
        // Neither the time nor the height of the answer may show when another member's transaction executed.
        context.wait_for_height(&ledger, Height::MAX, deadline).await;
        return Ok(Json(mark_unknown(build_status(id, start_height), UnknownReason::NotReadable)));
    }
    Ok(Json(match outcome {
        IdOutcome::Executed(located) => describe_receipt(&context, ledger, answer, located, query.proof).await?,
        IdOutcome::Unexpired if context.intake_log.lock().has_received(&id) => answer,
        IdOutcome::Unexpired => mark_unknown(answer, UnknownReason::NotReceived),
        IdOutcome::Expired => mark_unknown(answer, UnknownReason::NotInHistory),
        IdOutcome::Unknown => mark_unknown(answer, UnknownReason::HistoryUnavailable),
    }))
}

fn mark_unknown(answer: TransactionStatus, reason: UnknownReason) -> TransactionStatus {
    let (unknown_reason, message) = (Some(reason), Some(reason.to_string()));
    TransactionStatus { status: TransactionState::Unknown, unknown_reason, message, ..answer }
}

/// Its status is `pending`.
fn build_status(id: TransactionId, height: Height) -> TransactionStatus {
    let (unknown_reason, message, receipt, view, proof) = Default::default();
    let (status, evidence) = (TransactionState::Pending, OrderEvidence::default());
    TransactionStatus { id, status, unknown_reason, message, height, receipt, view, proof, evidence }
}

/// Adds `located` with its proof or its view. May read the disk.
fn read_receipt_status(
    ledger: &Ledger,
    answer: TransactionStatus,
    located: LocatedReceipt,
    with_proof: bool,
) -> ApiResult<TransactionStatus> {
    let (receipt, proof) = (build_receipt_view(located), prove_receipt(ledger, with_proof.then_some(located))?);
    let view = (!with_proof).then(|| read_view(ledger, &receipt, answer.height)).transpose()?;
    Ok(TransactionStatus { status: receipt.status, receipt: Some(receipt), view, proof, ..answer })
}

/// Like [`read_receipt_status`], on a worker unless the receipt alone gives the answer.
async fn describe_receipt(
    context: &Context,
    ledger: Arc<Ledger>,
    answer: TransactionStatus,
    located: LocatedReceipt,
    with_proof: bool,
) -> ApiResult<TransactionStatus> {
    let receipt = build_receipt_view(located);
    if with_proof || receipt.defers_to_reference() || receipt.locate_related().is_some() {
        let read = move |ledger: &Ledger| read_receipt_status(ledger, answer.clone(), located, with_proof);
        return context.read_history(&context.history_workers, ledger, read).await;
    }
    let view = Some(PaymentView::new(&receipt, None));
    Ok(TransactionStatus { status: receipt.status, receipt: Some(receipt), view, ..answer })
}
