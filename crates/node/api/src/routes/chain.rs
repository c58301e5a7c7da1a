//! Genesis, membership and evidence.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use qledger_schema::{ErrorCode, EvidenceEntry, EvidenceList, GenesisView, MembershipView, TransitionPage};
use qledger_types::{Evidence, Genesis, Height, Membership, Operation};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Query, ReadQuery};

/// Each transition holds a whole membership and a certificate: about 200 KB at 320 validators.
const MAX_TRANSITIONS_PER_PAGE: usize = 16;

/// Get the genesis, whose hash is the chain id
#[utoipa::path(get, path = "/v1/genesis", params(ReadQuery),
    responses((status = 200, description = "The genesis", body = GenesisView)))]
pub async fn get_genesis(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<GenesisView>> {
    context.check_min_height(query.min_height.unwrap_or(0)).await?;
    Ok(Json(GenesisView { chain_id: context.chain_id, genesis: Genesis::clone(&context.genesis) }))
}

/// Get the current membership
#[utoipa::path(get, path = "/v1/membership", params(ReadQuery),
    responses((status = 200, description = "The membership that votes on the next block", body = MembershipView)))]
pub async fn get_membership(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<MembershipView>> {
    let head = context.get_ledger_for_read(query.min_height).await?.get_head();
    Ok(Json(MembershipView { height: head.tip.height, membership: Membership::clone(&head.tip.registry.membership) }))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct TransitionQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// The last epoch that the client has verified. Genesis is epoch 0.
    after_epoch: u64,
}

/// Get the certified membership changes after an epoch
#[utoipa::path(get, path = "/v1/membership/transitions", params(TransitionQuery),
    responses((status = 200, description = "Up to 16 transitions", body = TransitionPage)))]
pub async fn get_transitions(
    State(context): State<Arc<Context>>,
    Query(query): Query<TransitionQuery>,
) -> ApiResult<Json<TransitionPage>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    context.history_workers.run_blocking(move || read_transitions(&ledger, query.after_epoch)).await
}

pub(super) fn read_transitions(ledger: &qledger_storage::Ledger, after_epoch: u64) -> ApiResult<Json<TransitionPage>> {
    let head = ledger.get_head();
    let latest_epoch = head.tip.registry.membership.epoch;
    let after_epoch = after_epoch.min(latest_epoch);
    let limit = MAX_TRANSITIONS_PER_PAGE.min((latest_epoch - after_epoch) as usize);
    let transitions = ledger.list_transitions(after_epoch, limit)?;
    Ok(Json(TransitionPage { height: head.tip.height, latest_epoch, transitions }))
}

/// List the proofs of double proposals and double votes
#[utoipa::path(get, path = "/v1/evidence", params(ReadQuery),
    responses((status = 200, description = "Recorded evidence, then pending evidence", body = EvidenceList)))]
pub async fn get_evidence(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<EvidenceList>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    let status = context.node.get_replica_status();
    // Evidence stops being pending when the replica finalizes its block, which the ledger publishes later.
    context.require_height(&ledger, status.as_ref().map_or(0, |status| status.finalized_height)).await?;
    let height = ledger.get_height();
    let check_completeness = |ledger: &qledger_storage::Ledger| {
        if let Some(epoch) = ledger.find_missing_transition() {
            let message = format!("this node lacks the transition to epoch {epoch}, which may record evidence");
            return Err(ApiError::new(ErrorCode::HistoryUnavailable, message));
        }
        let missing_height = ledger.list_missing_evidence()?.into_keys().next();
        missing_height.map_or(Ok(()), |height| Err(super::build_history_error("evidence", height)))
    };
    context.read_history(&context.history_workers, Arc::clone(&ledger), check_completeness).await?;
    let build_entry = |recorded_height, evidence: Evidence| EvidenceEntry {
        offender: evidence.get_offender(),
        recorded_height,
        evidence,
    };
    let mut entries: Vec<_> = ledger
        .list_evidence()
        .into_iter()
        .map(|recorded| build_entry(Some(recorded.height).filter(|recorded| *recorded <= height), recorded.evidence))
        .collect();
    for operation in status.iter().flat_map(|status| &status.pending_operations) {
        if let Operation::Evidence(evidence) = operation
            && entries.iter().all(|entry| entry.evidence != *evidence)
        {
            entries.push(build_entry(None, evidence.clone()));
        }
    }
    Ok(Json(EvidenceList { height, evidence: entries }))
}
