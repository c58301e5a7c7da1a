//! Proofs that one block is an ancestor of another: as an endpoint, and attached to any answer (H4).

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderValue;
use parking_lot::Mutex;
use qledger_schema::{ErrorCode, encode_ancestry, parse_heights};
use qledger_types::{AncestryProof, Hash, Height, MAX_PROVED_HEIGHTS};
use serde::Deserialize;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;

/// An attached proof also links this many of the newest blocks, because the answer is usually about one of them.
const RECENT_BLOCK_COUNT: u64 = 12;
const MAX_ATTACHED_HEIGHTS: usize = 2;
/// Keeps a response's header fields below the 4 KiB that proxies accept by default.
const MAX_ATTACHED_BYTES: usize = 3072;
const MAX_CACHED_PROOFS: usize = 64;

/// The hash of the head, and its attached proofs by requested heights. Most clients request the same ones.
pub type ProofCache = Mutex<(Option<Hash>, BTreeMap<Vec<Height>, Option<HeaderValue>>)>;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AncestryQuery {
    /// 1 to 64 heights, separated by commas. The node waits for the highest one.
    #[param(pattern = "^[0-9]{1,19}(,[0-9]{1,19}){0,63}$")]
    heights: String,
    min_height: Option<Height>,
}

/// Prove that blocks are ancestors of each other
///
/// The proof links each of the heights to the header of each higher one, also if their blocks are pruned.
#[utoipa::path(get, path = "/v1/ancestry", params(AncestryQuery),
    responses((status = 200, description = "The proof", body = AncestryProof)))]
pub async fn get_ancestry(
    State(context): State<Arc<Context>>,
    Query(query): Query<AncestryQuery>,
) -> ApiResult<Json<AncestryProof>> {
    let heights = parse_heights(&query.heights).ok_or_else(|| {
        let expected = format!("1 to {MAX_PROVED_HEIGHTS} whole numbers, separated by commas");
        ApiError::from_request(format!("heights is {:.40}, expected {expected}", query.heights))
    })?;
    let ledger = context.get_ready_ledger(heights.iter().copied().chain(query.min_height).max().unwrap_or(0)).await?;
    let proof = context.history_workers.run_blocking(move || Ok(ledger.prove_ancestry(heights))).await?;
    proof.map(Json).ok_or_else(|| {
        let message = "this node has no accumulator for these heights: it is still fetching it, or the chain's rule \
                       version is below 4";
        ApiError::new(ErrorCode::HistoryUnavailable, message)
    })
}

/// The proof for the request header `requested`. Without one, the client uses the endpoint.
pub async fn build_attached_proof(context: &Context, requested: &HeaderValue) -> Option<HeaderValue> {
    let heights = parse_heights(requested.to_str().ok()?).filter(|heights| heights.len() <= MAX_ATTACHED_HEIGHTS)?;
    let ledger = context.node.get_ledger()?;
    let tip = Arc::clone(&ledger.get_head().tip);
    if let (Some(block_hash), proofs) = &*context.ancestry_proofs.lock()
        && let Some(proof) = proofs.get(&heights).filter(|_| *block_hash == tip.block_hash)
    {
        return proof.clone();
    }
    let first_recent_height = (tip.height + 1).saturating_sub(RECENT_BLOCK_COUNT).max(*heights.iter().min()?);
    let proved_heights = heights.clone().into_iter().chain(first_recent_height..=tip.height);
    let proof = context.history_workers.run_blocking(move || Ok(ledger.prove_ancestry(proved_heights))).await.ok()?;
    let text = proof.as_ref().map(encode_ancestry).filter(|text| text.len() <= MAX_ATTACHED_BYTES);
    let proof = text.and_then(|text| HeaderValue::try_from(text).ok());
    let mut cache = context.ancestry_proofs.lock();
    if cache.0 != Some(tip.block_hash) || cache.1.len() >= MAX_CACHED_PROOFS {
        *cache = (Some(tip.block_hash), BTreeMap::new());
    }
    cache.1.insert(heights, proof.clone());
    proof
}
