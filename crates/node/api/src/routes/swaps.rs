//! Operators' swaps, which the mesh relays to their validators.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use qledger_quorum::verify_declaration;
use qledger_types::{ChainVerifier, Declaration, Signed};

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{MAX_JSON_BODY_BYTES, Query, ReadQuery, read_body};
use crate::member::Caller;

/// Relay an operator's signed declaration to its validator
#[utoipa::path(post, path = "/v1/swaps", params(ReadQuery), request_body = Signed<Declaration>,
    responses((status = 200, description = "It is valid, and was sent once", body = Declaration)))]
pub async fn submit_declaration(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<ReadQuery>,
    body: Body,
) -> ApiResult<Json<Declaration>> {
    let declaration: Signed<Declaration> =
        serde_json::from_slice(&read_body(&context, &caller.member, body, MAX_JSON_BODY_BYTES).await?)
            .map_err(|error| ApiError::from_request(format!("the body is not a signed declaration: {error}")))?;
    caller.member.charge_transactions(1)?;
    context.get_ledger_for_read(query.min_height.or(Some(0))).await?;
    // One at a time, so that a flood occupies neither the API's threads nor the replica's control queue.
    let _guard = context.swap_mutex.lock().await;
    let status = context.node.get_replica_status().ok_or_else(ApiError::from_syncing)?;
    verify_declaration(&status.membership, &ChainVerifier(context.chain_id), &declaration)
        .map_err(ApiError::from_request)?;
    let content = declaration.content;
    context.node.send_declaration(declaration).await.then_some(Json(content)).ok_or_else(ApiError::from_syncing)
}
