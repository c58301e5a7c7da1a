//! Assets, and one receipt with its transaction.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use qledger_schema::{
    Amount, AssetList, AssetView, ErrorCode, ProvedReceipt, ReceiptView, SlotProof, StateView, SupplyView,
    TransactionRequest,
};
use qledger_storage::{Ledger, LocatedReceipt};
use qledger_types::{Height, SupplyRecord, TransactionKind};
use serde::Deserialize;
use utoipa::IntoParams;

use super::blocks::{build_pending_error, resolve_height, wait_for_batches};
use super::build_history_error;
use super::concealment::certify_supply;
use super::cutoff::require_version_2;
use super::payment_view::read_transaction;
use super::payments::prove_receipt;
use crate::access::{Owner, is_party};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query, ReadQuery};
use crate::member::Caller;

/// List the assets with their supplies
#[utoipa::path(get, path = "/v1/assets", params(ReadQuery),
    responses((status = 200, description = "Each asset at the latest height, with proofs", body = AssetList)))]
pub async fn list_assets(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<AssetList>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let rules = require_version_2(ledger.get_head().tip.registry.membership.rules.clone())?;
    let issuers = Vec::from_iter((0..).zip(rules.list_issuers()));
    let ids = Vec::from_iter(issuers.iter().map(|(id, _)| SupplyRecord::build_slot_id(*id)));
    let (summary, table, slot_indexes) = ledger.get_state().find_slots(&ids);
    context.require_height(&ledger, summary.height).await?;
    let state = SupplyView::new(summary.height, summary.accounts_root, require_version_2(summary.auxiliary)?);
    let prove_slot = |index: u32| Some((index, table.build_proof(index as usize)?));
    let build_view = |((id, issuer), slot_index): (_, Option<u32>)| {
        let asset = rules.assets.get(usize::from(id));
        let record = slot_index.and_then(|index| table.get_slot(index as usize)?.get_supply());
        AssetView {
            id,
            code: asset.map(|asset| asset.code.clone()),
            scale: asset.map(|asset| asset.scale),
            issuer,
            supply: if id == 0 { state.supply } else { Amount(record.map_or(0, |record| record.supply)) },
            record: slot_index
                .filter(|_| caller.may_read_ledger())
                .and_then(prove_slot)
                .map(|(index, proof)| SlotProof::new(index, proof)),
        }
    };
    let assets = issuers.into_iter().zip(slot_indexes.iter().copied()).map(build_view).collect();
    if caller.may_read_ledger() {
        return Ok(Json(AssetList { state: StateView::Proved(state), assets }));
    }
    let records = slot_indexes.into_iter().flatten().filter_map(prove_slot).collect();
    Ok(Json(AssetList { state: certify_supply(&context, &caller.member, &summary, records).await?, assets }))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct ReceiptQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// Include the signed transaction, which has the `message_hash` and the link of a return.
    transaction: bool,
}

/// Get one receipt by its position, with its proof
#[utoipa::path(get, path = "/v1/blocks/{height}/receipts/{index}",
    params(("height" = String, Path, pattern = "^([0-9]{1,19}|latest)$"), ("index" = u32, Path), ReceiptQuery),
    responses((status = 200, description = "The receipt", body = ProvedReceipt)))]
pub async fn get_receipt(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path((height, index)): Path<(String, u32)>,
    Query(query): Query<ReceiptQuery>,
) -> ApiResult<Json<ProvedReceipt>> {
    let (ledger, height) = resolve_height(&context, &height, ReadQuery { min_height: query.min_height }).await?;
    let is_pending = query.transaction && wait_for_batches(&context, &ledger, height).await;
    let owner = caller.get_owner(&ledger);
    let read = move |ledger: &Ledger| {
        let mut answer = read_proved_receipt(ledger, owner.as_ref(), height, index)?;
        if query.transaction && answer.receipt.kind != TransactionKind::Release {
            let transaction = read_transaction(ledger, &answer.receipt)?.ok_or_else(|| match is_pending {
                true => build_pending_error(height),
                false => build_history_error("transactions", height),
            })?;
            let request = TransactionRequest::from_transaction(ledger.get_chain_id(), &transaction);
            answer.encoded_transaction = Some(hex::encode(zerocopy::IntoBytes::as_bytes(&transaction)));
            answer.transaction = Some(request.map_err(ApiError::from_internal)?);
        }
        Ok(Json(answer))
    };
    context.read_history(&context.history_workers, ledger, read).await
}

fn read_proved_receipt(ledger: &Ledger, owner: Option<&Owner>, height: Height, index: u32) -> ApiResult<ProvedReceipt> {
    let build_error = || build_history_error("receipts", height);
    let receipt_count = match height {
        0 => 0,
        _ => ledger.get_block_summary(height)?.ok_or_else(build_error)?.receipt_count,
    };
    if index >= receipt_count {
        let message = format!("index is {index}, but block {height} has {receipt_count} receipts");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let receipt = ledger.read_receipts(height, index..index + 1)?.and_then(|mut receipts| receipts.pop());
    let receipt = receipt.ok_or_else(build_error)?;
    if let Some(owner) = owner
        && !is_party(&receipt, owner.check_parties(ledger, [&receipt])?[0])
    {
        return Err(owner.build_error(format_args!("receipt {index} of block {height}")));
    }
    let mut proof = prove_receipt(ledger, Some(LocatedReceipt { height, index, receipt }))?.ok_or_else(build_error)?;
    let mut receipt = ReceiptView::new(height, index, &receipt);
    owner.map(|owner| owner.conceal_receipt(ledger, &mut receipt, Some(&mut proof))).transpose()?;
    Ok(ProvedReceipt { receipt, proof, transaction: None, encoded_transaction: None })
}
