//! What a node stores, for a restart manifest. A forked or recovering node answers too, so nothing here is a ledger read.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use qledger_schema::{BlockView, RestartView, StoredHeadView, TransitionPage};
use qledger_storage::Ledger;
use qledger_types::{Height, Membership};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{BinaryList, blocks, chain};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query};

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct RestartQuery {
    /// The last incarnation that the client has accepted.
    after_incarnation: u64,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct EpochQuery {
    /// The last epoch that the client has verified. Genesis is epoch 0.
    after_epoch: u64,
}

fn get_stored_ledger(context: &Context) -> ApiResult<Arc<Ledger>> {
    context.node.get_stored_ledger().ok_or_else(ApiError::from_syncing)
}

async fn read_height<T: Send + 'static>(
    context: &Context,
    height_text: &str,
    read: fn(&Ledger, Height) -> ApiResult<T>,
) -> ApiResult<T> {
    let build_error = |_| ApiError::from_request(format!("height is {height_text:.40}, expected a whole number"));
    let height = height_text.parse().map_err(build_error)?;
    context
        .read_history(&context.history_workers, get_stored_ledger(context)?, move |ledger| read(ledger, height))
        .await
}

/// Get the stored head and the next restart manifest, in any state of the node
#[utoipa::path(get, path = "/v1/restart", params(RestartQuery),
    responses((status = 200, description = "The node's view", body = RestartView)))]
pub async fn get_restart(
    State(context): State<Arc<Context>>,
    Query(query): Query<RestartQuery>,
) -> ApiResult<Json<RestartView>> {
    let (node, chain_id) = (Arc::clone(&context.node), context.chain_id);
    let build_view = move || {
        let (status, (key, peers)) = (node.get_replica_status(), node.list_keys());
        // Read first, so that `head` includes the replayed blocks if this is false.
        let has_unread_store = node.has_unread_store();
        let head = node.get_stored_ledger().map(|ledger| ledger.get_head()).map(|head| StoredHeadView {
            certified: head.certified.clone(),
            membership: Membership::clone(&head.tip.registry.membership),
        });
        Ok(Json(RestartView {
            chain_id,
            key,
            peers,
            observers: node.list_observers(),
            head,
            signer_head: status.as_ref().and_then(|status| status.signer_head),
            record_id: status.and_then(|status| status.record_id),
            has_unread_store,
            notice: node.find_restart(query.after_incarnation)?,
        }))
    };
    context.history_workers.run_blocking(build_view).await
}

/// Get the stored membership changes after an epoch, which may be of a discarded branch
#[utoipa::path(get, path = "/v1/restart/transitions", params(EpochQuery),
    responses((status = 200, description = "Up to 16 transitions", body = TransitionPage)))]
pub async fn get_stored_transitions(
    State(context): State<Arc<Context>>,
    Query(query): Query<EpochQuery>,
) -> ApiResult<Json<TransitionPage>> {
    let ledger = get_stored_ledger(&context)?;
    context.history_workers.run_blocking(move || chain::read_transitions(&ledger, query.after_epoch)).await
}

/// Get a stored block, which may be of a discarded branch
#[utoipa::path(get, path = "/v1/restart/blocks/{height}", params(("height" = String, Path, pattern = "^[0-9]{1,19}$")),
    responses((status = 200, description = "The block", body = BlockView)))]
pub async fn get_stored_block(
    State(context): State<Arc<Context>>,
    Path(height): Path<String>,
) -> ApiResult<Json<BlockView>> {
    read_height(&context, &height, blocks::read_block).await.map(Json)
}

/// Get a stored block's receipts in binary, which may be of a discarded branch
#[utoipa::path(get, path = "/v1/restart/blocks/{height}/receipts",
    params(("height" = String, Path, pattern = "^[0-9]{1,19}$")),
    responses((status = 200, description = "A `QLRC` list", body = BinaryList, content_type = "application/octet-stream")))]
pub async fn get_stored_receipts(
    State(context): State<Arc<Context>>,
    Path(height): Path<String>,
) -> ApiResult<BinaryList> {
    read_height(&context, &height, blocks::read_receipts).await
}
