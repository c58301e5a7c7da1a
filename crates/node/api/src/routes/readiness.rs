//! The changes and rotations that wait for their activation.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use qledger_schema::ReadinessView;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Query, ReadQuery};

/// List the staged change and rotations, and the validators that are not ready for each
#[utoipa::path(get, path = "/v1/membership/readiness", params(ReadQuery),
    responses((status = 200, description = "The staged actions as this node sees them", body = ReadinessView)))]
pub async fn list_staged_actions(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<ReadinessView>> {
    let height = context.get_ledger_for_read(query.min_height).await?.get_height();
    let status = context.node.get_replica_status().ok_or_else(ApiError::from_syncing)?;
    Ok(Json(ReadinessView { height, staged: status.staged.clone() }))
}
