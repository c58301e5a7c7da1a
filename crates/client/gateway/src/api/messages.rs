//! Payments and inquiries in ISO 20022.

use axum::Extension;
use axum::extract::{Request, State};
use axum::response::Response;
use futures_util::future::try_join_all;
use tokio::time::Instant;

use super::{Query, SharedGateway, WaitQuery, build_xml_response, require_role};
use crate::error::{ErrorCode, GatewayError};
use crate::gateway::Gateway;
use crate::iso20022::{Content, MAX_MESSAGE_BYTES, Original, TransactionReport, parse_message, write_status_report};
use crate::reason::{self, Reason};
use crate::record::derive_reference;
use crate::server::read_body;
use crate::tokens::{Caller, Role};

/// A longer message is parsed off the threads that serve connections.
const MAX_INLINE_BYTES: usize = 32 << 10;

/// Takes a pacs.008, pacs.004 or pacs.028, and answers with a pacs.002 that has the status of each transaction.
#[utoipa::path(post, path = "/v1/iso20022", tag = "iso20022", params(WaitQuery),
    request_body(content = String, content_type = "application/xml"), responses(
    (status = 200, description = "A pacs.002.001.10", body = String, content_type = "application/xml"),
    (status = "default", description = "No status: an earlier send may be paid", body = GatewayError),
))]
pub async fn submit_message(
    State(gateway): SharedGateway,
    Extension(caller): Extension<Caller>,
    Query(query): Query<WaitQuery>,
    request: Request,
) -> Result<Response, GatewayError> {
    let body = read_body(request, MAX_MESSAGE_BYTES).await?;
    let message = match body.len() {
        ..=MAX_INLINE_BYTES => parse_message(&body),
        _ => tokio::task::spawn_blocking(move || parse_message(&body)).await.map_err(anyhow::Error::from)?,
    };
    let message =
        message.map_err(|error| ErrorCode::InvalidRequest.build_error(format!("{:.500}", format!("{error:#}"))))?;
    let reports = match message.content {
        Content::Payments(instructions) => {
            require_role(&caller, Role::Payer)?;
            let build_report = |result| match result {
                Ok(status) => Ok(TransactionReport::Known(status)),
                Err(GatewayError { code: ErrorCode::IdReused, message }) => {
                    Ok(TransactionReport::Duplicate(Reason::new(reason::DUPLICATE, message)))
                }
                Err(GatewayError { code: ErrorCode::CannotExclude, message }) => {
                    Ok(TransactionReport::Unknown(Reason::new(reason::NO_ORIGINAL, message)))
                }
                Err(error) => Err(error),
            };
            gateway
                .submit_payments(instructions, query.get_wait())
                .await?
                .into_iter()
                .map(build_report)
                .collect::<Result<Vec<_>, _>>()?
        }
        Content::Inquiry => {
            let deadline = Instant::now() + query.get_wait();
            try_join_all(message.originals.iter().map(|original| answer_inquiry(&gateway, original, deadline))).await?
        }
    };
    Ok(build_xml_response(write_status_report(&message.originals, &reports)))
}

/// The pacs.002 repeats the identifiers of `original`, so it has a status only if the journal confirms each of them.
async fn answer_inquiry(
    gateway: &Gateway,
    original: &Original,
    deadline: Instant,
) -> anyhow::Result<TransactionReport> {
    let build_unknown = |name: &str| {
        let message = format!("the journal has no payment with this {name}; resend the original");
        TransactionReport::Unknown(Reason::new(reason::NO_ORIGINAL, message))
    };
    let Original { id, instruction_id, end_to_end_id, uetr, .. } = original;
    // Without a record, only the statement can give a status, and it confirms no identifier but `id`.
    let record = gateway.load_record(derive_reference(&gateway.bic, id)).await?;
    let instruction = record.map(|record| record.instruction).unwrap_or_default();
    if let Some(name) =
        instruction.find_mismatched_identifier(instruction_id.as_deref(), end_to_end_id.as_deref(), uetr.as_deref())
    {
        return Ok(build_unknown(&format!("id and {name}")));
    }
    Ok(gateway.find_status(id, deadline).await?.map_or_else(|| build_unknown("id"), TransactionReport::Known))
}
