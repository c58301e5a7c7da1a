//! Who could vote after a membership change.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use qledger_schema::ReadinessView;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Query, ReadQuery};

/// List the validators that vote and the observers that have caught up
#[utoipa::path(get, path = "/v1/membership/readiness", params(ReadQuery),
    responses((status = 200, description = "The ready nodes as this node sees them", body = ReadinessView)))]
pub async fn get_ready_nodes(
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<ReadinessView>> {
    let height = context.get_ledger_for_read(query.min_height).await?.get_height();
    let status = context.node.get_replica_status().ok_or_else(ApiError::from_syncing)?;
    Ok(Json(ReadinessView { height, ready_nodes: status.ready_nodes.clone() }))
}
