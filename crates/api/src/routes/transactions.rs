//! Submission and transaction status.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use qledger_schema::{
    BinaryError, BinaryHeader, ErrorCode, Outcome, PaymentView, ReceiptView, Refusal, SubmissionResult,
    TransactionRequest, TransactionState, TransactionStatus, UnknownReason, decode_records,
};
use qledger_storage::{Ledger, LocatedReceipt, Outcome as LedgerOutcome};
use qledger_types::{Height, Transaction, TransactionId};
use serde::Deserialize;
use utoipa::IntoParams;
use zerocopy::FromBytes;

use super::payment_view::read_view;
use super::result_proofs::prove_results;
use super::row_markers::{is_earlier_client, is_upgraded, refuse_journaled_orders, require_current_rules};
use super::{BinaryList, build_history_error};
use crate::admission::{Lookup, Verdict, admit_transactions, check_new_key};
use crate::context::Context;
use crate::error::{ApiError, ApiResult, DEFAULT_RETRY_AFTER_MS};
use crate::extract::{MAX_BINARY_BODY_BYTES, MAX_JSON_BODY_BYTES, Path, Query, read_body};
use crate::first_results::check_same_order;
use crate::member::Caller;
use crate::waiting::Wait;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct TransactionQuery {
    /// Answer locally, from this finalized height or a later one. Without it a lookup is linearizable.
    min_height: Option<Height>,
    /// Wait up to this long for a terminal result.
    wait_ms: u64,
    /// Include the receipt's proof.
    proof: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct SubmissionQuery {
    /// Answer from this finalized height or a later one.
    min_height: Height,
    /// Wait up to this long for a terminal result.
    wait_ms: u64,
    /// Include the receipt's proof.
    proof: bool,
    /// Admit a payment even if the node lacks blocks of the last day. Only for a client that knows its reference's age.
    allow_incomplete_history: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct BatchQuery {
    /// Answer from this finalized height or a later one.
    min_height: Height,
    /// Wait up to this long until no transaction is pending.
    wait_ms: u64,
    /// Append the certified headers and the proofs of the receipts, as `QLPF`.
    proof: bool,
    /// Admit payments even if the node lacks blocks of the last day. Only for a client that knows its references' ages.
    allow_incomplete_history: bool,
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
    request_headers: &HeaderMap,
    query: BatchQuery,
    transactions: impl AsRef<[Transaction]> + Send + 'static,
) -> ApiResult<(Arc<Ledger>, Lookup)> {
    let count = transactions.as_ref().len();
    caller.member.charge_transactions(count)?;
    let ledger = context.get_ready_ledger(query.min_height).await?;
    let wait = Wait::reserve_transactions(context, &caller.member, query.wait_ms, count)?;
    let may_have_rows = is_earlier_client(request_headers)
        && transactions.as_ref().iter().any(|transaction| transaction.body.is_unique());
    if may_have_rows {
        require_current_rules(context, &ledger).await?;
    }
    let transactions = if may_have_rows && is_upgraded(&ledger) {
        let ledger = Arc::clone(&ledger);
        let check_orders = move || refuse_journaled_orders(&ledger, transactions.as_ref()).map(|()| transactions);
        context.history_workers.run_blocking(check_orders).await?
    } else {
        transactions
    };
    let mut lookup = admit_transactions(context, caller, &ledger, transactions, query.allow_incomplete_history).await?;
    wait.wait_for_results(context, &ledger, &mut lookup).await;
    Ok((ledger, lookup))
}

/// Submit one transaction
///
/// Sending the same bytes again is always safe, and returns the original result once there is one.
#[utoipa::path(post, path = "/v1/transactions", params(SubmissionQuery), request_body = TransactionRequest,
    responses((status = 200, description = "Pending, or the terminal result", body = TransactionStatus)))]
pub async fn submit_transaction(
    request_headers: HeaderMap,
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
    let SubmissionQuery { min_height, wait_ms, proof, allow_incomplete_history } = query;
    let batch_query = BatchQuery { min_height, wait_ms, proof, allow_incomplete_history };
    let (ledger, lookup) = run_submission(&context, &caller, &request_headers, batch_query, [transaction]).await?;
    let outcome = lookup.verdicts[0].map_err(|refusal| {
        if let (Refusal::Malformed, Err(error)) = (refusal, check_new_key(&transaction)) {
            return ApiError::new(refusal.get_error_code(), format!("the new {error}"));
        }
        let (TransactionRequest { from, key, expiry_height, .. }, height) = (request, lookup.height);
        let message = format!("{refusal} (from {from}, key {key}, expiry_height {expiry_height}, height {height})");
        ApiError::new(refusal.get_error_code(), message)
    })?;
    if let LedgerOutcome::Executed(first) = outcome
        && first.receipt.id != lookup.ids[0]
    {
        let check_order = move |ledger: &Ledger| check_same_order(ledger, &transaction.body, &first);
        context.read_history(&context.history_workers, Arc::clone(&ledger), check_order).await?;
    }
    build_status(&context, ledger, &lookup, outcome, query.proof).await.map(Json)
}

/// Submit up to 16,384 transactions in binary
///
/// The request is a `QLTX` list, and the response a `QLRS` list with one result for each transaction, in order.
#[utoipa::path(post, path = "/v1/transactions/batch", params(BatchQuery),
    request_body(content = BinaryList, content_type = "application/octet-stream"),
    responses((status = 200, description = "The results", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn submit_batch(
    request_headers: HeaderMap,
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<BatchQuery>,
    body: Body,
) -> ApiResult<Response> {
    let body = read_body(&context, &caller.member, body, MAX_BINARY_BODY_BYTES).await?;
    decode_records::<Transaction>(&context.chain_id, &body)?;
    let with_proof = query.proof;
    let (ledger, lookup) = run_submission(&context, &caller, &request_headers, query, BinarySubmission(body)).await?;
    let results: Vec<SubmissionResult> =
        lookup.verdicts.iter().zip(&lookup.ids).map(|(verdict, id)| convert_verdict(verdict, id).into()).collect();
    let needs_retry = lookup.verdicts.iter().any(|verdict| verdict.is_err_and(Refusal::is_retryable));
    let retry_after = needs_retry.then_some([(RETRY_AFTER, DEFAULT_RETRY_AFTER_MS / 1000)]);
    let mut list = BinaryList::new(&context.chain_id, lookup.height, &results);
    drop(lookup);
    // The results stand without proofs, so neither a full budget nor busy workers may turn them into an error.
    let held_bytes = list.0.len() + size_of_val(results.as_slice());
    if with_proof && let Ok(_reservation) = caller.member.resources.request_bytes.reserve_units(held_bytes) {
        let prove = move |ledger: &Ledger| Ok(prove_results(ledger, &results));
        let proofs = context.read_history(&context.history_workers, ledger, prove).await;
        list.0.extend(proofs.unwrap_or_default());
    }
    Ok((retry_after, list).into_response())
}

fn convert_verdict(verdict: &Verdict, id: &TransactionId) -> Outcome {
    match *verdict {
        Ok(LedgerOutcome::Executed(LocatedReceipt { height, index, receipt })) if receipt.id != *id => {
            Outcome::Duplicate { height, index, status: receipt.status }
        }
        Ok(LedgerOutcome::Executed(LocatedReceipt { height, index, receipt })) => {
            Outcome::Executed { height, index, status: receipt.status }
        }
        Ok(LedgerOutcome::Unexpired) => Outcome::Pending,
        Ok(LedgerOutcome::Expired) => Outcome::Expired,
        Ok(LedgerOutcome::Unknown) => Outcome::Unknown,
        Err(refusal) => Outcome::Refused(refusal),
    }
}

/// Get a transaction's status
///
/// Without a receipt the status is `unknown`, unless this node received the transaction: the id may be mistyped.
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
    let wait = Wait::reserve_transactions(&context, &caller.member, query.wait_ms, 1)?;
    let reader = Arc::clone(&ledger);
    let mut lookup = context.history_workers.run_blocking(move || Lookup::read_ledger(&reader, vec![id])).await?;
    wait.wait_for_results(&context, &ledger, &mut lookup).await;
    let mut outcome = lookup.verdicts[0].map_err(ApiError::from_internal)?;
    if outcome == LedgerOutcome::Unknown {
        let find_outcome = move |ledger: &Ledger| Ok(ledger.find_archived_outcome(&id, lookup.height)?);
        outcome = context.read_history(&context.history_workers, Arc::clone(&ledger), find_outcome).await?;
    }
    let answer = build_status(&context, ledger, &lookup, outcome, query.proof).await?;
    let was_received = || context.intake_log.lock().has_received(&id);
    Ok(Json(match answer.status {
        TransactionState::Pending if !was_received() => mark_unknown(answer, UnknownReason::NotReceived),
        // The id of a release (V19) never expires.
        TransactionState::Expired if id.get_expiry_height() == 0 => mark_unknown(answer, UnknownReason::NotReceived),
        TransactionState::Expired if !was_received() => mark_unknown(answer, UnknownReason::NotInHistory),
        _ => answer,
    }))
}

fn mark_unknown(answer: TransactionStatus, reason: UnknownReason) -> TransactionStatus {
    let (unknown_reason, message) = (Some(reason), Some(reason.to_string()));
    TransactionStatus { status: TransactionState::Unknown, unknown_reason, message, ..answer }
}

async fn build_status(
    context: &Context,
    ledger: Arc<Ledger>,
    lookup: &Lookup,
    outcome: LedgerOutcome,
    with_proof: bool,
) -> ApiResult<TransactionStatus> {
    let status = if outcome == LedgerOutcome::Expired { TransactionState::Expired } else { TransactionState::Pending };
    let (id, height, reader) = (lookup.ids[0], lookup.height, Arc::clone(&ledger));
    let mut answer = TransactionStatus {
        id,
        status,
        unknown_reason: None,
        message: None,
        height,
        receipt: None,
        view: None,
        proof: None,
    };
    if outcome == LedgerOutcome::Unknown {
        return Ok(mark_unknown(answer, UnknownReason::HistoryUnavailable));
    }
    if let LedgerOutcome::Executed(LocatedReceipt { height, index, receipt }) = outcome {
        answer.status = answer.receipt.insert(ReceiptView::new(height, index, &receipt)).status;
        if with_proof {
            let prove = move |ledger: &Ledger| Ok(ledger.prove_receipt(height, index)?);
            let proof = context.read_history(&context.history_workers, ledger, prove).await?;
            answer.proof = Some(proof.ok_or_else(|| build_history_error("receipts", height))?.into());
        }
    }
    if let Some(receipt) = answer.receipt.clone().filter(|_| !with_proof) {
        answer.view = Some(if receipt.defers_to_reference() || receipt.locate_related().is_some() {
            let read = move |ledger: &Ledger| read_view(ledger, &receipt, height);
            context.read_history(&context.history_workers, reader, read).await?
        } else {
            PaymentView::new(&receipt, None)
        });
    }
    Ok(answer)
}
