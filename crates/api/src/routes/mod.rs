//! The endpoints. One list yields both the router and the OpenAPI document.

mod accounts;
mod blocks;
mod chain;
mod cutoff;
mod exports;
mod payment_view;
mod payments;
mod readiness;
mod result_proofs;
mod row_markers;
mod status;
mod stream;
mod swaps;
mod transactions;

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use qledger_schema::{BINARY_CONTENT_TYPE, BinaryRecord, ErrorCode, ErrorResponse, encode_records};
use qledger_types::{Hash, Height};
use serde_json::Value;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::context::Context;
use crate::error::ApiError;

#[derive(OpenApi)]
#[openapi(
    info(title = "qledger", description = "Submit transactions, and read the finalized ledger with proofs."),
    components(schemas(ErrorResponse, qledger_schema::StreamProgress)),
    security((), ("member_token" = []))
)]
struct Document;

/// A 56-byte header and fixed-size records, as in `docs/api.md`.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
struct BinaryList(Vec<u8>);

impl BinaryList {
    fn new<T: BinaryRecord>(chain_id: &Hash, height: Height, records: &[T]) -> Self {
        Self(encode_records(chain_id, height, records))
    }
}

impl IntoResponse for BinaryList {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, BINARY_CONTENT_TYPE)], self.0).into_response()
    }
}

fn collect_routes() -> (Router<Arc<Context>>, openapi::OpenApi) {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::submit_batch))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::find_payments))
        .routes(routes!(cutoff::find_height))
        .routes(routes!(cutoff::get_balance))
        .routes(routes!(cutoff::get_supply))
        .routes(routes!(cutoff::get_state_page))
        .routes(routes!(exports::get_export))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_block_receipts))
        .routes(routes!(blocks::get_block_transactions))
        .routes(routes!(chain::get_genesis))
        .routes(routes!(chain::get_membership))
        .routes(routes!(readiness::get_ready_nodes))
        .routes(routes!(chain::get_transitions))
        .routes(routes!(chain::get_evidence))
        .routes(routes!(stream::get_stream, stream::post_stream))
        .routes(routes!(swaps::submit_declaration))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_halt))
        .routes(routes!(status::get_metrics))
        .routes(routes!(status::get_liveness))
        .routes(routes!(status::get_readiness))
        .split_for_parts();
    let error = ResponseBuilder::new()
        .description("An error")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorResponse"))))
        .build();
    for operation in document.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        operation.responses.responses.insert("default".into(), error.clone().into());
    }
    let token_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("member_token", token_scheme);
    (router, document)
}

/// Code generators know only `int32` and `int64`, and take any other format for 32 signed bits. So each unsigned
/// format becomes a standard one with a `maximum`.
fn replace_unsigned_formats(value: &mut Value) {
    let bit_count = value["format"]
        .as_str()
        .and_then(|format| format.strip_prefix('u')?.trim_start_matches('-').strip_prefix("int")?.parse::<u32>().ok());
    if let (Some(bit_count), Some(schema)) = (bit_count, value.as_object_mut()) {
        schema.insert("format".into(), if bit_count < 32 { "int32" } else { "int64" }.into());
        // No height, time or count reaches 2^63, and amounts are strings.
        schema.entry("maximum").or_insert((u64::MAX >> (64 - bit_count.min(63))).into());
    }
    match value {
        Value::Object(fields) => fields.values_mut().for_each(replace_unsigned_formats),
        Value::Array(items) => items.iter_mut().for_each(replace_unsigned_formats),
        _ => {}
    }
}

pub fn build_router(context: &Arc<Context>) -> Router {
    let (router, document) = collect_routes();
    let mut document = serde_json::json!(document);
    replace_unsigned_formats(&mut document);
    let document = Arc::new(document);
    router
        .merge(crate::web::build_router())
        .route("/v1/openapi.json", get(move || async move { Json(document) }))
        .fallback(|uri: Uri| async move {
            ApiError::new(
                ErrorCode::NotFound,
                format!("no endpoint has path {:.200}; see /v1/openapi.json", uri.path()),
            )
        })
        .method_not_allowed_fallback(|method: Method| async move {
            ApiError::new(ErrorCode::MethodNotAllowed, format!("this endpoint does not accept method {method}"))
        })
        .layer(axum::middleware::from_fn_with_state(Arc::clone(context), crate::middleware::guard_request))
        .with_state(Arc::clone(context))
}

fn build_history_error(subject: &str, height: Height) -> ApiError {
    let message = format!("this node does not store the {subject} of height {height}; ask an archive node");
    ApiError::new(ErrorCode::HistoryUnavailable, message)
}
