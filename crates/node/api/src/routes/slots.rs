//! Batch records and open holds, by their sender and slot reference.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use qledger_schema::{SlotKey, SlotList, SlotView, SupplyView};
use qledger_storage::Ledger;
use qledger_types::{AccountId, PaymentId, ReadProof, Reference};

use super::concealment::{build_state_proof, certify_read, split_proof};
use super::payments::read_keys;
use crate::access::Owner;
use crate::budget::Budget;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery};
use crate::member::Caller;

/// For `owner`, the proofs are returned separately.
fn read_slots(ledger: &Ledger, owner: Option<&Owner>, keys: &[SlotKey]) -> ApiResult<(SlotList, Vec<ReadProof>)> {
    let senders = Vec::from_iter(keys.iter().map(|key| key.from));
    owner.iter().try_for_each(|owner| owner.require_accounts(ledger, &senders))?;
    let ids = Vec::from_iter(keys.iter().map(|&SlotKey { from, reference }| PaymentId { from, reference }));
    let (summary, table, slot_indexes) = ledger.get_state().find_slots(&ids);
    let mut withheld_proofs = BTreeMap::new();
    let build_view = |slot_index: Option<u32>| {
        let index = slot_index?;
        let slot = table.get_slot(index as usize).filter(|slot| slot.amount != 0 || slot.is_batch_record())?;
        let mut proof = Some((index, table.build_proof(index as usize)?));
        withheld_proofs.extend(proof.take_if(|_| owner.is_some()));
        Some(SlotView::new(slot, proof))
    };
    let slots = slot_indexes.into_iter().map(build_view).collect();
    let auxiliary = summary.auxiliary.filter(|_| owner.is_none());
    let state = auxiliary.map(|auxiliary| SupplyView::new(summary.height, summary.accounts_root, auxiliary));
    let build_proof = |slots: &[_]| build_state_proof(&summary, None, slots.to_vec()).ok();
    let proofs = split_proof(&Vec::from_iter(withheld_proofs), build_proof).collect();
    Ok((SlotList { height: summary.height, state, slots, certificates: Vec::new() }, proofs))
}

async fn answer_keys(
    context: &Context,
    caller: &Caller,
    workers: &Budget,
    query: ReadQuery,
    keys: Box<[SlotKey]>,
) -> ApiResult<Json<SlotList>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let (reader, owner) = (Arc::clone(&ledger), caller.get_owner(&ledger));
    let (mut list, proofs) = workers.run_blocking(move || read_slots(&reader, owner.as_ref(), &keys)).await?;
    let _reservation =
        caller.member.resources.request_bytes.reserve_units(borsh::object_length(&proofs).unwrap_or(0))?;
    // The state may be one height ahead of what is durable.
    context.require_height(&ledger, list.height).await?;
    for proof in proofs {
        list.certificates.push(certify_read(context, &caller.member, proof).await?);
    }
    Ok(Json(list))
}

/// Get a batch record or an open hold, with its proof
#[utoipa::path(get, path = "/v1/accounts/{id}/slots/{reference}",
    params(("id" = u32, Path), ("reference" = String, Path, description = "32 hexadecimal digits, or a UUID",
        pattern = "^([0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})$"), ReadQuery),
    responses((status = 200, description = "A list of one slot, or of one null", body = SlotList)))]
pub async fn get_slot(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path((from, reference)): Path<(AccountId, String)>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<SlotList>> {
    let reference = Reference::parse_text(&reference).map_err(ApiError::from_request)?;
    answer_keys(&context, &caller, &context.history_workers, query, [SlotKey { from, reference }].into()).await
}

/// Find up to 4,096 batch records or open holds, with their proofs
#[utoipa::path(post, path = "/v1/slots/lookup", params(ReadQuery), request_body = Vec<SlotKey>,
    responses((status = 200, description = "One slot or null for each key, in order", body = SlotList)))]
pub async fn find_slots(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    body: Body,
) -> ApiResult<Json<SlotList>> {
    let (keys, _reservation) = read_keys(&context, &caller.member, body).await?;
    answer_keys(&context, &caller, &context.statement_workers, query, keys).await
}
