//! Unique payments, by their sender and reference.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use qledger_schema::{ErrorCode, MAX_PAYMENT_LOOKUPS, PaymentKey, PaymentList, PaymentStatus, TransactionState};
use qledger_storage::{Ledger, LocatedReceipt};
use qledger_types::{AccountId, Height, PaymentId, Reference};
use serde::Deserialize;
use utoipa::IntoParams;

use super::build_history_error;
use super::payment_view::{build_receipt_view, read_view};
use super::row_markers::{is_earlier_client, refuse_after_upgrade, refuse_row_markers, require_current_rules};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery, read_body};
use crate::member::Caller;

const MAX_LOOKUP_BODY_BYTES: usize = 128 * MAX_PAYMENT_LOOKUPS;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct PaymentQuery {
    /// Answer locally, from this finalized height or a later one. Without it a lookup is linearizable.
    min_height: Option<Height>,
    /// Include the receipts' proofs.
    proof: bool,
}

fn read_payments(ledger: &Ledger, payments: &[PaymentId], with_proof: bool) -> ApiResult<Vec<PaymentStatus>> {
    let lookup = ledger.find_payments(payments)?;
    let build_proof = |located: Option<LocatedReceipt>| {
        let Some(LocatedReceipt { height, index, .. }) = located.filter(|_| with_proof) else { return Ok(None) };
        let path = ledger.prove_receipt(height, index)?.ok_or_else(|| build_history_error("receipts", height))?;
        ApiResult::Ok(Some(path.into()))
    };
    (payments.iter().zip(&lookup.records))
        .map(|(payment, record)| {
            let receipt = record.result.map(build_receipt_view);
            Ok(PaymentStatus {
                from: payment.from,
                reference: payment.reference,
                status: receipt.as_ref().map_or(TransactionState::Unknown, |receipt| receipt.status),
                height: lookup.height,
                known_from: lookup.known_from,
                view: None,
                receipt,
                proof: build_proof(record.result)?,
                release: record.release.map(build_receipt_view),
                release_proof: build_proof(record.release)?,
            })
        })
        .collect()
}

/// Find a unique payment by its reference
///
/// Without a receipt the status is `unknown`: no block from `known_from` to `height` consumed the reference.
#[utoipa::path(get, path = "/v1/accounts/{id}/payments/{reference}",
    params(("id" = u32, Path), ("reference" = String, Path, description = "32 hexadecimal digits, or a UUID",
        pattern = "^([0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})$"), PaymentQuery),
    responses((status = 200, description = "The payment's one result, if it has one", body = PaymentStatus)))]
pub async fn get_payment(
    State(context): State<Arc<Context>>,
    Path((from, reference)): Path<(AccountId, String)>,
    Query(query): Query<PaymentQuery>,
) -> ApiResult<Json<PaymentStatus>> {
    let reference = Reference::parse_text(&reference).map_err(ApiError::from_request)?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let read = move |ledger: &Ledger| {
        let mut status = read_payments(ledger, &[PaymentId { from, reference }], query.proof)?.remove(0);
        let receipt = status.receipt.as_ref().filter(|_| !query.proof);
        status.view = receipt.map(|receipt| read_view(ledger, receipt, status.height)).transpose()?;
        Ok(Json(status))
    };
    context.read_history(&context.history_workers, ledger, read).await
}

/// Find up to 4,096 unique payments
///
/// The statuses have no `view`.
#[utoipa::path(post, path = "/v1/payments/lookup", params(ReadQuery), request_body = Vec<PaymentKey>,
    responses((status = 200, description = "One status for each payment, in order", body = PaymentList)))]
pub async fn find_payments(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<PaymentList>> {
    let body = read_body(&context, &caller.member, body, MAX_LOOKUP_BODY_BYTES).await?;
    let keys: Vec<PaymentKey> = serde_json::from_slice(&body)
        .map_err(|error| ApiError::from_request(format!("the body is not a list of payments: {error}")))?;
    if keys.len() > MAX_PAYMENT_LOOKUPS {
        let message = format!("the body lists {} payments, expected at most {MAX_PAYMENT_LOOKUPS}", keys.len());
        return Err(ApiError::new(ErrorCode::BodyTooLarge, message));
    }
    caller.member.charge_transactions(keys.len())?;
    let payments: Box<[_]> =
        keys.into_iter().map(|key| PaymentId { from: key.from, reference: key.reference }).collect();
    // While it waits for a height or a worker, a lookup holds only `payments`.
    drop(body);
    let _reservation = caller.member.resources.request_bytes.reserve_units(size_of_val(&*payments))?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    if is_earlier_client(&headers) && query.min_height.is_some() {
        require_current_rules(&context, &ledger).await?;
    }
    let read = move |ledger: &Ledger| {
        let statuses = read_payments(ledger, &payments, false)?;
        if is_earlier_client(&headers) {
            refuse_after_upgrade(ledger)?;
            refuse_row_markers(ledger, &statuses)?;
        }
        Ok(statuses)
    };
    let payments = context.read_history(&context.statement_workers, ledger, read).await?;
    Ok(Json(PaymentList { payments }))
}
