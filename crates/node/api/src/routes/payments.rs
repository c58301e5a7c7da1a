//! Lookups of orders, and of references without a creation time.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use qledger_schema::{
    ErrorCode, MAX_PAYMENT_LOOKUPS, OrderEvidence, OrderRecord, PaymentKey, PaymentList, PaymentStatus, ReceiptView,
    TransactionState, UnknownReason, decode_records,
};
use qledger_storage::{Ledger, LocatedReceipt, OrderOutcome, PaymentRecord};
use qledger_types::{AccountId, Height, OrderId, PaymentId, Reference, TransactionKind};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use super::concealment::certify_absence;
use super::payment_view::{build_receipt_view, read_view};
use super::results::build_response;
use super::transactions::TransactionQuery;
use super::{BinaryList, build_history_error};
use crate::access::Owner;
use crate::budget::Reservation;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{MAX_INTEGER, Path, Query, ReadQuery, read_body};
use crate::lookup::{Lookup, Verdict};
use crate::member::{Caller, Member};
use crate::waiting::Wait;

const MAX_LOOKUP_BODY_BYTES: usize = 160 * MAX_PAYMENT_LOOKUPS;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct PaymentQuery {
    /// Answer locally, from this finalized height or a later one. Without it a lookup is linearizable.
    min_height: Option<Height>,
    /// The order's creation time, in Unix milliseconds.
    created_ms: Option<u64>,
    /// Include the proofs.
    proof: bool,
}

fn charge_keys(member: &Member, key_count: usize) -> ApiResult<()> {
    if key_count > MAX_PAYMENT_LOOKUPS {
        let message = format!("the body lists {key_count} keys, expected at most {MAX_PAYMENT_LOOKUPS}");
        return Err(ApiError::new(ErrorCode::BodyTooLarge, message));
    }
    member.charge_transactions(key_count)
}

/// Reads a JSON list. While it waits for a height or a worker, a lookup holds only these keys.
pub(super) async fn read_keys<T: DeserializeOwned>(
    context: &Context,
    member: &Member,
    body: Body,
) -> ApiResult<(Box<[T]>, Reservation)> {
    let keys: Box<[T]> = serde_json::from_slice(&read_body(context, member, body, MAX_LOOKUP_BODY_BYTES).await?)
        .map_err(|error| ApiError::from_request(format!("the body is not a list of keys: {error}")))?;
    charge_keys(member, keys.len())?;
    let reservation = member.resources.request_bytes.reserve_units(size_of_val(&*keys))?;
    Ok((keys, reservation))
}

pub(super) fn prove_receipt(
    ledger: &Ledger,
    located: Option<LocatedReceipt>,
) -> ApiResult<Option<qledger_schema::MerkleProof>> {
    let Some(LocatedReceipt { height, index, .. }) = located else { return Ok(None) };
    Ok(Some(ledger.prove_receipt(height, index)?.ok_or_else(|| build_history_error("receipts", height))?.into()))
}

pub(super) fn describe_verdict(verdict: &Verdict) -> (TransactionState, Option<UnknownReason>) {
    let reason = match verdict {
        Ok(OrderOutcome::Executed(located)) => return (build_receipt_view(*located).status, None),
        Ok(OrderOutcome::Open) => return (TransactionState::Pending, None),
        Ok(OrderOutcome::Absent { .. }) => return (TransactionState::Expired, None),
        Ok(OrderOutcome::Unknown) => UnknownReason::HistoryUnavailable,
        Ok(OrderOutcome::Unsearched) => UnknownReason::SearchIncomplete,
        Ok(OrderOutcome::BeforeUpgrade) | Err(_) => UnknownReason::BeforeUpgrade,
    };
    (TransactionState::Unknown, Some(reason))
}

/// One for each order of `lookup`. Reads the disk.
pub(super) fn read_evidence(
    ledger: &Ledger,
    owner: Option<&Owner>,
    lookup: &Lookup,
    with_proof: bool,
) -> ApiResult<Vec<OrderEvidence>> {
    let mut evidence = vec![OrderEvidence::default(); lookup.orders.len()];
    for (index, other) in lookup.find_other_receipts(ledger, owner)? {
        evidence[index].other_receipt = Some(build_receipt_view(other));
        evidence[index].other_proof = prove_receipt(ledger, with_proof.then_some(other))?;
    }
    for ((evidence, verdict), order) in evidence.iter_mut().zip(&lookup.verdicts).zip(&lookup.orders) {
        let Ok(OrderOutcome::Absent { height }) = *verdict else { continue };
        evidence.sealed_height = Some(height);
        if with_proof {
            let proof = ledger.prove_absence(height, &[*order])?;
            evidence.absence_proof = Some(proof.ok_or_else(|| build_history_error("sealed keys", height))?);
        }
    }
    Ok(evidence)
}

/// The heights that an answer covers: its `height` and its `known_from`.
type Coverage = (Height, Height);

fn build_status(
    ledger: &Ledger,
    key: PaymentKey,
    coverage: Coverage,
    record: PaymentRecord,
    with_proof: bool,
) -> ApiResult<PaymentStatus> {
    let (receipt, (height, known_from)) = (record.result.map(build_receipt_view), coverage);
    Ok(PaymentStatus {
        from: key.from,
        reference: key.reference,
        created_ms: key.created_ms,
        status: receipt.as_ref().map_or(TransactionState::Unknown, |receipt| receipt.status),
        unknown_reason: None,
        height,
        known_from,
        view: None,
        receipt,
        proof: prove_receipt(ledger, record.result.filter(|_| with_proof))?,
        release: record.release.map(build_receipt_view),
        release_proof: prove_receipt(ledger, record.release.filter(|_| with_proof))?,
        later_release: None,
        evidence: OrderEvidence::default(),
    })
}

fn read_references(ledger: &Ledger, keys: &[PaymentKey], with_proof: bool) -> ApiResult<Vec<PaymentStatus>> {
    let payments = Vec::from_iter(keys.iter().map(|key| PaymentId { from: key.from, reference: key.reference }));
    let lookup = ledger.find_payments(&payments)?;
    let build = |(key, record): (&PaymentKey, PaymentRecord)| {
        let mut status = build_status(ledger, *key, (lookup.height, lookup.known_from), record, with_proof)?;
        if let Some(release) = record.release.filter(|_| keys.len() == 1) {
            status.later_release = ledger.find_later_release(release, lookup.height)?.map(build_receipt_view);
        }
        Ok(status)
    };
    keys.iter().zip(lookup.records.iter().copied()).map(build).collect()
}

fn read_orders(ledger: &Ledger, mut lookup: Lookup, with_proof: bool) -> ApiResult<Vec<PaymentStatus>> {
    lookup.read_history(ledger)?;
    let get_own = |verdict: &Verdict| if let Ok(OrderOutcome::Executed(own)) = verdict { Some(*own) } else { None };
    let is_hold = |own: &LocatedReceipt| own.receipt.is_settled() && own.receipt.kind == TransactionKind::Hold as u8;
    let releases = ledger.find_releases(&Vec::from_iter(lookup.verdicts.iter().filter_map(get_own).filter(is_hold)))?;
    let (coverage, mut hold_records) =
        ((lookup.height, releases.known_from.min(lookup.height + 1)), releases.records.into_iter());
    // A member looks up only its own senders.
    let evidence = read_evidence(ledger, None, &lookup, with_proof)?;
    let build = |((order, verdict), evidence): ((&OrderId, &Verdict), _)| {
        let key = PaymentKey { from: order.from, reference: order.reference, created_ms: Some(order.created_ms) };
        let (result, (status, unknown_reason)) = (get_own(verdict), describe_verdict(verdict));
        let release = result.filter(is_hold).and_then(|_| hold_records.next()?.release);
        let record = PaymentRecord { result, release: release.filter(|release| release.height <= lookup.height) };
        Ok(PaymentStatus {
            status,
            unknown_reason,
            evidence,
            ..build_status(ledger, key, coverage, record, with_proof)?
        })
    };
    lookup.orders.iter().zip(&lookup.verdicts).zip(evidence).map(build).collect()
}

/// One status for each of `keys`, in order.
fn read_payments(
    ledger: &Ledger,
    owner: Option<&Owner>,
    keys: &[PaymentKey],
    with_proof: bool,
    is_fetching_history: bool,
) -> ApiResult<Vec<PaymentStatus>> {
    let senders = Vec::from_iter(keys.iter().map(|key| key.from));
    owner.iter().try_for_each(|owner| owner.require_accounts(ledger, &senders))?;
    let get_order =
        |key: &PaymentKey| Some(OrderId { from: key.from, reference: key.reference, created_ms: key.created_ms? });
    let references = Vec::from_iter(keys.iter().copied().filter(|key| key.created_ms.is_none()));
    let orders = Vec::from_iter(keys.iter().filter_map(get_order));
    let references = if references.is_empty() { Vec::new() } else { read_references(ledger, &references, with_proof)? };
    let orders = if orders.is_empty() {
        Vec::new()
    } else {
        read_orders(ledger, Lookup::new(ledger, orders, is_fetching_history), with_proof)?
    };
    let mut statuses = [references.into_iter(), orders.into_iter()];
    let mut statuses =
        Vec::from_iter(keys.iter().filter_map(|key| statuses[usize::from(key.created_ms.is_some())].next()));
    if let Some(owner) = owner {
        statuses.iter_mut().try_for_each(|status| owner.conceal_payment(ledger, status))?;
    }
    Ok(statuses)
}

/// Find an order, or a reference's result
///
/// Without `created_ms` and without a receipt the status is `unknown`, which proves nothing.
#[utoipa::path(get, path = "/v1/accounts/{id}/payments/{reference}",
    params(("id" = u32, Path), ("reference" = String, Path, description = "32 hexadecimal digits, or a UUID",
        pattern = "^([0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})$"), PaymentQuery),
    responses((status = 200, description = "The outcome, if there is one", body = PaymentStatus)))]
pub async fn get_payment(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path((from, reference)): Path<(AccountId, String)>,
    Query(query): Query<PaymentQuery>,
) -> ApiResult<Json<PaymentStatus>> {
    let reference = Reference::parse_text(&reference).map_err(ApiError::from_request)?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let (owner, key) = (caller.get_owner(&ledger), PaymentKey { from, reference, created_ms: query.created_ms });
    let is_fetching_history = context.node.is_fetching_history();
    let read = move |ledger: &Ledger| {
        let mut status = read_payments(ledger, owner.as_ref(), &[key], query.proof, is_fetching_history)?.remove(0);
        let receipt = status.receipt.as_ref().filter(|_| !query.proof);
        let build_view = |receipt: &ReceiptView| match &status.evidence.other_receipt {
            // O8: the cancel's own view would say that nothing was paid.
            Some(paid) if receipt.kind == TransactionKind::Cancel && !receipt.is_duplicate() => {
                read_view(ledger, paid, status.height).map(|view| view.with_duplicate(receipt, false))
            }
            _ => read_view(ledger, receipt, status.height),
        };
        status.view = receipt.map(build_view).transpose()?;
        Ok(status)
    };
    let mut status = context.read_history(&context.history_workers, Arc::clone(&ledger), read).await?;
    if !caller.may_read_ledger() {
        let order = key.created_ms.map(|created_ms| OrderId { from, reference, created_ms });
        certify_absence(&context, &caller.member, ledger, &mut status.evidence, order).await?;
    }
    Ok(Json(status))
}

/// Find up to 4,096 orders or references
///
/// The statuses have no `view`.
#[utoipa::path(post, path = "/v1/payments/lookup", params(ReadQuery), request_body = Vec<PaymentKey>,
    responses((status = 200, description = "One status for each payment, in order", body = PaymentList)))]
pub async fn find_payments(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    body: Body,
) -> ApiResult<Json<PaymentList>> {
    let (keys, _reservation) = read_keys::<PaymentKey>(&context, &caller.member, body).await?;
    if let Some(created_ms) = keys.iter().filter_map(|key| key.created_ms).find(|created_ms| *created_ms > MAX_INTEGER)
    {
        return Err(ApiError::from_request(format!("created_ms is {created_ms}, expected at most {MAX_INTEGER}")));
    }
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let (owner, is_fetching_history) = (caller.get_owner(&ledger), context.node.is_fetching_history());
    let read = move |ledger: &Ledger| read_payments(ledger, owner.as_ref(), &keys, false, is_fetching_history);
    let payments = context.read_history(&context.statement_workers, ledger, read).await?;
    Ok(Json(PaymentList { payments }))
}

/// Find up to 4,096 orders in binary
///
/// The request is a `QLOR` list, and the response a `QLRS` list with one result for each order.
#[utoipa::path(post, path = "/v1/orders/lookup", params(TransactionQuery),
    request_body(content = BinaryList, content_type = "application/octet-stream"),
    responses((status = 200, description = "The results", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn find_orders(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<TransactionQuery>,
    body: Body,
) -> ApiResult<Response> {
    let body = read_body(&context, &caller.member, body, MAX_LOOKUP_BODY_BYTES).await?;
    let (_, records) = decode_records::<OrderRecord>(&context.chain_id, &body)?;
    charge_keys(&caller.member, records.len())?;
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let wait = Wait::reserve_transactions(&context, &caller.member, query.wait_ms, records.len())?;
    let orders = records.iter().copied().map(OrderId::from).collect();
    let lookup = Lookup::new(&ledger, orders, context.node.is_fetching_history());
    let _reservation = caller.member.resources.request_bytes.reserve_units(size_of_val(&*lookup.verdicts))?;
    let (reader, owner, mut lookup) = (Arc::clone(&ledger), caller.get_owner(&ledger), lookup);
    let read = move || {
        if let Some(owner) = owner {
            let owned = owner.check_accounts(&reader, &Vec::from_iter(lookup.orders.iter().map(|order| order.from)))?;
            lookup.forbid_orders(&Vec::from_iter((0..owned.len()).filter(|index| !owned[*index])));
        }
        lookup.read_window(&reader).map(|()| lookup)
    };
    let mut lookup = context.history_workers.run_blocking(read).await?;
    wait.wait_for_orders(&context, &ledger, &mut lookup).await;
    lookup.complete_from_history(&context, &ledger).await?;
    Ok(build_response(&context, &caller, ledger, lookup, query.proof).await)
}
