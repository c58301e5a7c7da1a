//! The endpoints. One list yields both the router and the OpenAPI document.

mod accounts;
pub mod ancestry;
mod banking;
mod blocks;
mod chain;
mod concealment;
mod cutoff;
mod exports;
mod own_receipts;
mod payment_view;
mod payments;
mod readiness;
mod restart;
mod results;
mod slots;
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
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};
use utoipa_axum::routes;

use crate::access::AccessRule;
use crate::context::Context;
use crate::error::ApiError;

#[derive(OpenApi)]
#[openapi(
    info(title = "qledger", description = "Submit transactions, and read the finalized ledger with proofs."),
    components(schemas(ErrorResponse, qledger_schema::StreamProgress)),
    security((), ("member_token" = []))
)]
struct Document;

/// A 56-byte header and fixed-size records, as in `docs/reference/api.md`.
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

type Route = UtoipaMethodRouter<Arc<Context>>;

fn apply_rule(rule: AccessRule, (schemas, mut paths, router): Route) -> Route {
    for operation in paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        operation.extensions.get_or_insert_default().insert("x-access".into(), rule.get_name().into());
    }
    let check_request = axum::middleware::from_fn(move |request, next| rule.check_request(request, next));
    (schemas, paths, router.route_layer(check_request))
}

fn collect_routes() -> (Router<Arc<Context>>, openapi::OpenApi) {
    use AccessRule::{Owned, Public, Submission, WholeLedger};
    let routes = [
        (Submission, routes!(transactions::submit_transaction)),
        (Submission, routes!(transactions::submit_batch)),
        (Owned, routes!(transactions::get_transaction)),
        (Owned, routes!(accounts::get_account)),
        (Owned, routes!(accounts::get_statement)),
        (Owned, routes!(payments::get_payment)),
        (Owned, routes!(payments::find_payments)),
        (Owned, routes!(payments::find_orders)),
        (Owned, routes!(slots::get_slot)),
        (Owned, routes!(slots::find_slots)),
        (Public, routes!(cutoff::find_height)),
        (Owned, routes!(cutoff::get_balance)),
        (Owned, routes!(cutoff::get_supply)),
        (Owned, routes!(banking::list_assets)),
        (WholeLedger, routes!(cutoff::get_state_page)),
        (Owned, routes!(exports::get_export)),
        (Public, routes!(blocks::get_block)),
        (Owned, routes!(blocks::get_block_receipts)),
        (Owned, routes!(banking::get_receipt)),
        (WholeLedger, routes!(blocks::get_block_transactions)),
        (Public, routes!(ancestry::get_ancestry)),
        (Public, routes!(chain::get_genesis)),
        (Public, routes!(chain::get_membership)),
        (Public, routes!(readiness::list_staged_actions)),
        (Public, routes!(chain::get_transitions)),
        (Public, routes!(chain::get_evidence)),
        (Public, routes!(restart::get_restart)),
        (Public, routes!(restart::get_stored_transitions)),
        (Public, routes!(restart::get_stored_block)),
        (WholeLedger, routes!(restart::get_stored_receipts)),
        (Owned, routes!(stream::get_stream, stream::post_stream)),
        (Submission, routes!(swaps::submit_declaration)),
        (Public, routes!(status::get_status)),
        (Public, routes!(status::get_halt)),
        (Public, routes!(status::get_metrics)),
        (Public, routes!(status::get_liveness)),
        (Public, routes!(status::get_readiness)),
    ];
    let router = OpenApiRouter::with_openapi(Document::openapi());
    let router = routes.into_iter().fold(router, |router, (rule, route)| router.routes(apply_rule(rule, route)));
    let (router, mut document) = router.split_for_parts();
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
