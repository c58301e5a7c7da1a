//! The node's own state. These endpoints also answer while it syncs.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use qledger_replica::{NodeState, ReplicaStatus};
use qledger_schema::{Amount, ErrorCode, ExecutorView, HaltReport, Health, Status};
use qledger_storage::StorageError;
use qledger_types::{ChainTip, Height, ImplementationId};
use tokio::time::{Instant, sleep};

use crate::assessment::{Assessment, assess_node};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Query, ReadQuery};
use crate::halt::{LedgerDetails, build_halt_report};
use crate::member::Resources;

/// The replica's status, the certified state and the durable tip reach each height within milliseconds of each other.
const ALIGNMENT_TIMEOUT: Duration = Duration::from_millis(250);
const ALIGNMENT_POLL_INTERVAL: Duration = Duration::from_millis(2);

struct Snapshot {
    /// `Syncing` whenever reads are refused, whatever the replica says.
    state: NodeState,
    tip: Arc<ChainTip>,
    /// At `tip`. `None` under rule version 1, and while the next block is being synced.
    supply: Option<u64>,
    /// At `tip`, or at the next block if that was published meanwhile.
    floor_ms: Option<u64>,
    /// Whether the replica and the certified state are at `tip`.
    is_aligned: bool,
    replica: Option<Arc<ReplicaStatus>>,
    /// `Some` if `replica` is.
    assessment: Option<Assessment>,
}

fn take_snapshot(context: &Context) -> Snapshot {
    let ledger = context.node.get_ledger();
    let tip = ledger.as_ref().map(|ledger| Arc::clone(&ledger.get_head().tip));
    let floor_ms = ledger.as_ref().and_then(|ledger| Some(ledger.get_window().1?.floor_ms));
    let is_tip_height = |height| tip.as_ref().is_some_and(|tip| tip.height == height);
    let summary = ledger.map(|ledger| ledger.get_state().get_summary()).filter(|summary| is_tip_height(summary.height));
    let supply = summary.and_then(|summary| Some(summary.auxiliary?.supply));
    let replica = context.node.get_replica_status();
    let is_aligned = summary.is_some() && replica.as_ref().is_some_and(|status| is_tip_height(status.finalized_height));
    let ready_replica = replica.as_ref().filter(|status| {
        status.fork_height.is_some()
            || status.caught_up_height.zip(tip.as_ref()).is_some_and(|(height, tip)| tip.height >= height)
    });
    let is_ready = ready_replica.is_some();
    let tip = tip.unwrap_or_else(|| Arc::new(context.genesis.build_tip()));
    let assessment = replica.as_ref().map(|status| assess_node(status, context.node.get_status_age(), &tip));
    let state = assessment.as_ref().map(|assessment| assessment.state);
    let state = state.filter(|_| is_ready).unwrap_or(NodeState::Syncing);
    Snapshot { state, tip, supply, floor_ms, is_aligned, replica, assessment }
}

/// Waits until the round, the votes and the supply belong to the reported height. A node that syncs or has a slow disk
/// must still explain itself, so the wait is bounded.
async fn wait_for_snapshot(context: &Context, min_height: Height) -> ApiResult<Snapshot> {
    context.check_min_height(min_height).await?;
    let (deadline, mut snapshot) = (Instant::now() + ALIGNMENT_TIMEOUT, take_snapshot(context));
    while !snapshot.is_aligned
        && !matches!(snapshot.state, NodeState::Syncing | NodeState::Stalled)
        && Instant::now() < deadline
    {
        sleep(ALIGNMENT_POLL_INTERVAL).await;
        snapshot = take_snapshot(context);
    }
    // A state sync may have closed the ledger since the check of `min_height`.
    Some(snapshot).filter(|snapshot| snapshot.tip.height >= min_height).ok_or_else(ApiError::from_syncing)
}

/// Get the node's status
#[utoipa::path(get, path = "/v1/status", params(ReadQuery),
    responses((status = 200, description = "The status", body = Status)))]
pub async fn get_status(
    axum::Extension(caller): axum::Extension<crate::member::Caller>,
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<Status>> {
    let Snapshot { state, tip, supply, floor_ms, replica, assessment, .. } =
        wait_for_snapshot(&context, query.min_height.unwrap_or(0)).await?;
    let (replica, assessment) = (replica.as_deref(), assessment.as_ref());
    let rule_version = tip.registry.membership.get_rule_version();
    let membership = replica.map_or(&tip.registry.membership, |status| &status.membership);
    let get_name = |id: ImplementationId| membership.implementations.get(usize::from(id)).cloned();
    let executors = replica.iter().flat_map(|status| &status.executors).map(|executor| ExecutorView {
        implementation: get_name(executor.implementation).unwrap_or_default(),
        is_primary: executor.is_primary,
        state: executor.state,
        // The detail after the colon can name accounts and amounts.
        last_failure: executor.last_failure.as_deref().map(|failure| {
            failure.split_once(':').filter(|_| !caller.may_read_ledger()).map_or(failure, |(summary, _)| summary).into()
        }),
    });
    let sync = context.node.get_sync_progress();
    let sync_height = sync.as_ref().map_or(0, |sync| sync.target_height);
    Ok(Json(Status {
        state,
        height: tip.height,
        chain_id: context.chain_id,
        network_name: context.genesis.network_name.clone(),
        software_version: env!("CARGO_PKG_VERSION").into(),
        software_commit: crate::get_build_commit().into(),
        block_hash: tip.block_hash,
        state_root: tip.result.state_root,
        block_time_ms: tip.time_ms,
        floor_ms,
        network_height: replica.map_or(sync_height, |status| status.network_height).max(tip.height),
        round: replica.filter(|status| status.finalized_height == tip.height).map_or(0, |status| status.round),
        finality_age_ms: assessment.map_or(0, |assessment| assessment.finality_age_ms),
        finality_latency_ms: assessment
            .and_then(|assessment| Some(assessment.finality_latency_ms?.max(0).unsigned_abs())),
        rule_version,
        consensus_version: Some(if tip.registry.has_consensus_version_2() { 2 } else { 1 }),
        supply: supply.filter(|_| caller.scope != crate::tokens::Scope::Monitoring).map(Amount),
        is_isolated: assessment.is_some_and(|assessment| assessment.is_isolated),
        is_voting: assessment.is_some_and(|assessment| assessment.is_voting),
        problem: context.describe_problem(assessment),
        pending_count: assessment.map_or(0, |assessment| assessment.pending_count),
        membership_epoch: tip.registry.membership.epoch,
        validator: replica.and_then(|status| status.validator),
        implementation: replica.and_then(|status| get_name(status.implementation?)),
        is_abstaining: replica.is_some_and(|status| status.is_abstaining),
        executors: executors.collect(),
        connected_validator_count: replica.map_or(0, |status| status.connected_validators.len()),
        diverged_validators: replica.map(|status| status.diverged_validators.clone()).unwrap_or_default(),
        backlog_count: replica.map_or(0, |status| status.backlog_count),
        intake_capacity: replica.map_or(0, |status| status.intake_capacity),
        dispute_count: replica.map_or(0, |status| status.disputes.len()),
        sync,
    }))
}

/// Explain a halt, and list disputes that did not halt the chain
#[utoipa::path(get, path = "/v1/halt", params(ReadQuery),
    responses((status = 200, description = "The votes as this node sees them", body = HaltReport)))]
pub async fn get_halt(
    axum::Extension(caller): axum::Extension<crate::member::Caller>,
    State(context): State<Arc<Context>>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<HaltReport>> {
    let Snapshot { state, tip, replica, assessment, .. } =
        wait_for_snapshot(&context, query.min_height.unwrap_or(0)).await?;
    let (replica, assessment) = replica
        .zip(assessment)
        .ok_or_else(|| ApiError::new(ErrorCode::Syncing, "the node does not follow consensus yet"))?;
    let details =
        if caller.may_read_ledger() { LedgerDetails::load(&context, &replica).await } else { LedgerDetails::default() };
    Ok(Json(build_halt_report(&replica, &assessment, state, tip.height, details)))
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "The metrics", body = String)))]
pub async fn get_metrics(State(context): State<Arc<Context>>) -> impl IntoResponse {
    let Resources { streams, exports, waiting_transactions, request_bytes, response_bytes, .. } = &context.resources;
    for budget in
        [streams, exports, waiting_transactions, &context.admitting_transactions, request_bytes, response_bytes]
    {
        context.metrics.record_usage(budget.get_name(), budget.count_reserved());
    }
    context.metrics.record_usage("max_connections", context.connections.count_open());
    let text = context.metrics.render_text(context.node.render_metrics());
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}

fn check_health(context: &Context) -> ApiResult<Health> {
    if let Some(failure) = context.node.get_failure() {
        return Err(ApiError::new(ErrorCode::Unhealthy, failure));
    }
    let snapshot = take_snapshot(context);
    Ok(Health { state: snapshot.state, height: snapshot.tip.height })
}

/// Check that the node needs no restart
///
/// A halt or a sync does not fail it, because a restart would cure neither.
#[utoipa::path(get, path = "/health/live", security(()),
    responses((status = 200, description = "The node runs", body = Health)))]
pub async fn get_liveness(State(context): State<Arc<Context>>) -> ApiResult<Json<Health>> {
    check_health(&context).map(Json)
}

/// Check that the node should get member traffic
///
/// It fails while the node syncs, fetches history that it must keep, indexes the last day, is stalled or is isolated, and on a validator that does not vote. A halt alone does not fail it.
#[utoipa::path(get, path = "/health/ready", security(()),
    responses((status = 200, description = "The node answers from the latest finalized height", body = Health)))]
pub async fn get_readiness(State(context): State<Arc<Context>>) -> ApiResult<Json<Health>> {
    let (health, assessment) = (check_health(&context)?, take_snapshot(&context).assessment);
    match health {
        _ if context.node.get_ledger().is_some_and(|ledger| ledger.is_state_damaged()) => Err(ApiError::from_damage()),
        Health { state: NodeState::Forked, .. } => {
            Err(ApiError::new(ErrorCode::Unhealthy, crate::assessment::FORK_MESSAGE))
        }
        Health { state: NodeState::Stalled, height } => {
            Err(ApiError::new(ErrorCode::Unhealthy, format!("the node is stalled at height {height}; check its disk")))
        }
        Health { state: NodeState::Syncing, height } => {
            let cause = context.describe_problem(assessment.as_ref()).map_or(String::new(), |text| format!(": {text}"));
            Err(ApiError::new(ErrorCode::Syncing, format!("the node is syncing, at height {height}{cause}")))
        }
        Health { height, .. } if assessment.as_ref().is_some_and(|assessment| assessment.is_isolated) => {
            let message =
                format!("the node is cut off at height {height}: it gets no blocks and reaches too few validators");
            Err(ApiError::new(ErrorCode::Partitioned, message))
        }
        _ if let Some(error) = assessment.as_ref().and_then(Assessment::get_readiness_error) => Err(error.into()),
        _ if context.node.is_fetching_history() => {
            Err(ApiError::new(ErrorCode::Syncing, crate::assessment::BACKFILL_MESSAGE))
        }
        health => check_index(&context).await.map(|()| Json(health)),
    }
}

/// Fails while the node refuses searches of the last day. Busy workers do not make it unready.
async fn check_index(context: &Context) -> ApiResult<()> {
    let ledger = context.node.get_ledger().filter(|ledger| ledger.get_statistics().unindexed_height_count > 0);
    let Some(ledger) = ledger else { return Ok(()) };
    match context.history_workers.run_blocking(move || Ok(ledger.get_local_ledger().check_recent_index())).await {
        Ok(Err(error @ StorageError::IndexLagging { .. })) => Err(ApiError::new(ErrorCode::Syncing, error)),
        _ => Ok(()),
    }
}
