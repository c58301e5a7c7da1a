//! Payments in JSON.

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::ToSchema;

use super::{Query, SharedGateway, WaitQuery, require_role};
use crate::commitment::Commitment;
use crate::directory::strip_branch;
use crate::error::{ErrorCode, GatewayError};
use crate::instruction::Instruction;
use crate::reason::{self, Reason};
use crate::record::{PaymentStatus, Record, Stage, Status, derive_reference};
use crate::release;
use crate::server::read_json;
use crate::tokens::{Caller, Role};

const MAX_BODY_BYTES: usize = 64 << 10;
const MAX_LISTED_PAYMENTS: usize = 1000;

type StatusResponse = Result<(StatusCode, Json<PaymentStatus>), GatewayError>;

/// A payment with its content.
#[derive(Serialize, ToSchema)]
pub struct PaymentView {
    pub payer_bic: String,
    pub instruction: Instruction,
    pub status: PaymentStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commitment: Option<Commitment>,
}

impl PaymentView {
    pub fn new(record: Record) -> Self {
        Self {
            status: record.build_status(),
            commitment: Commitment::from_record(&record),
            payer_bic: record.payer_bic,
            instruction: record.instruction,
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Review {
    /// False cancels the payment.
    approved: bool,
}

fn build_response(status: PaymentStatus) -> StatusResponse {
    Ok((if status.status == Status::Pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(status)))
}

fn build_not_found() -> GatewayError {
    ErrorCode::NotFound.build_error("the journal has no payment with this id")
}

/// Pays or returns, at most once per id. A resend gets the first result.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", params(WaitQuery), request_body = Instruction, responses(
    (status = 200, description = "Settled or rejected", body = PaymentStatus),
    (status = 202, description = "Pending", body = PaymentStatus),
    (status = "default", description = "No status: an earlier send of this id may be paid", body = GatewayError),
))]
pub async fn submit_payment(
    State(gateway): SharedGateway,
    Extension(caller): Extension<Caller>,
    Query(query): Query<WaitQuery>,
    request: Request,
) -> StatusResponse {
    require_role(&caller, Role::Payer)?;
    let instruction = read_json(request, MAX_BODY_BYTES).await?;
    build_response(gateway.submit_payments(vec![instruction], query.get_wait()).await?.remove(0)?)
}

/// The status of one of the bank's payments.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments", params(("id" = String, Path), WaitQuery), responses(
    (status = 200, description = "Settled or rejected", body = PaymentStatus),
    (status = 202, description = "Pending", body = PaymentStatus),
    (status = "default", description = "No status", body = GatewayError),
))]
pub async fn get_payment(
    State(gateway): SharedGateway,
    Path(id): Path<String>,
    Query(query): Query<WaitQuery>,
) -> StatusResponse {
    build_response(gateway.find_status(&id, Instant::now() + query.get_wait()).await?.ok_or_else(build_not_found)?)
}

/// Approves or declines a payment above the approval threshold.
#[utoipa::path(post, path = "/v1/payments/{id}/review", tag = "payments", params(("id" = String, Path), WaitQuery),
    request_body = Review, responses(
    (status = 200, description = "Settled or rejected", body = PaymentStatus),
    (status = 202, description = "Pending", body = PaymentStatus),
    (status = "default", description = "No status", body = GatewayError),
))]
pub async fn review_payment(
    State(gateway): SharedGateway,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(query): Query<WaitQuery>,
    request: Request,
) -> StatusResponse {
    require_role(&caller, Role::Approver)?;
    let Review { approved } = read_json(request, MAX_BODY_BYTES).await?;
    let refusal = (!approved).then(|| Reason::new(reason::CANCELLED, format!("{} declined the payment", caller.name)));
    let record = release::review_payment(&gateway, derive_reference(&gateway.bic, &id), caller.name, refusal).await?;
    build_response(gateway.wait_for_status(record, Instant::now() + query.get_wait()).await)
}

/// A payment that another bank has offered to this one.
#[utoipa::path(get, path = "/v1/incoming-payments/{payer_bic}/{id}", tag = "payments",
    params(("payer_bic" = String, Path), ("id" = String, Path)), responses(
    (status = 200, description = "The payment", body = PaymentView),
    (status = "default", description = "No status", body = GatewayError),
))]
pub async fn get_incoming_payment(
    State(gateway): SharedGateway,
    Path((payer_bic, id)): Path<(String, String)>,
) -> Result<Json<PaymentView>, GatewayError> {
    let payer_bic = strip_branch(&payer_bic).filter(|bic| *bic != gateway.bic).ok_or_else(build_not_found)?;
    Ok(Json(PaymentView::new(
        gateway.load_record(derive_reference(payer_bic, &id)).await?.ok_or_else(build_not_found)?,
    )))
}

/// The first 1,000 payments that await approval, and the first 1,000 of the queue, each by priority and age.
#[utoipa::path(get, path = "/v1/held-payments", tag = "payments", responses(
    (status = 200, description = "The payments", body = Vec<PaymentView>),
    (status = "default", description = "An error", body = GatewayError),
))]
pub async fn list_held_payments(State(gateway): SharedGateway) -> Result<Json<Vec<PaymentView>>, GatewayError> {
    let mut views = Vec::new();
    for id in Vec::from_iter(gateway.accounts.iter().map(|account| account.id)) {
        for stage in [Stage::AwaitingApproval, Stage::Queued] {
            let records =
                gateway.journal.run_read(move |database| database.list_held(stage, id, MAX_LISTED_PAYMENTS)).await?;
            views.extend(records.into_iter().map(PaymentView::new));
        }
    }
    Ok(Json(views))
}
