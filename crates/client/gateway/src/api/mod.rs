//! The HTTP API for the bank's own systems.

mod accounts;
mod messages;
mod payments;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::openapi::Info;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::accounts::{AccountStatus, EntryPage};
pub use self::payments::PaymentView;
use crate::error::{ErrorCode, GatewayError};
use crate::gateway::Gateway;
use crate::tokens::{Caller, Role};

const DEFAULT_WAIT_MS: u32 = 10_000;
const MAX_WAIT_MS: u32 = 30_000;

type SharedGateway = State<Arc<Gateway>>;

/// Like axum's extractor of that name, with the gateway's error format.
struct Query<T>(T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = GatewayError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, GatewayError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| ErrorCode::InvalidRequest.build_error(error.body_text()))
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WaitQuery {
    /// How long to wait for the ledger before answering `pending`. The default is 10,000, and at most 30,000 count.
    wait_ms: Option<u32>,
}

impl WaitQuery {
    fn get_wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS).into())
    }
}

fn require_role(caller: &Caller, role: Role) -> Result<(), GatewayError> {
    let build_error = || {
        ErrorCode::Forbidden
            .build_error(format!("the token has the role {:?}, expected {role:?}", caller.role).to_lowercase())
    };
    (caller.role == role).then_some(()).ok_or_else(build_error)
}

fn build_xml_response(xml: String) -> Response {
    ([(header::CONTENT_TYPE, "application/xml")], xml).into_response()
}

async fn authenticate_caller(
    State(gateway): SharedGateway,
    mut request: Request,
    next: Next,
) -> Result<Response, GatewayError> {
    let authorization = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let caller = authorization.and_then(|value| gateway.tokens.find_caller(value));
    let caller = caller.ok_or_else(|| ErrorCode::Unauthorized.build_error("the request has no valid bearer token"))?;
    request.extensions_mut().insert(caller.clone());
    Ok(next.run(request).await)
}

fn build_routes() -> (Router<Arc<Gateway>>, serde_json::Value) {
    let (router, mut document) = OpenApiRouter::new()
        .routes(routes!(payments::submit_payment))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::review_payment))
        .routes(routes!(payments::get_incoming_payment))
        .routes(routes!(payments::list_held_payments))
        .routes(routes!(messages::submit_message))
        .routes(routes!(accounts::list_entries))
        .routes(routes!(accounts::get_notification))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(accounts::get_status))
        .split_for_parts();
    document.info = Info::new("qledger gateway", "1");
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    // Generators map a format that they do not know to 32 bits, which entry numbers exceed.
    let text = document.to_json().expect("the document has string keys").replace("\"u-int", "\"int");
    (router, serde_json::from_str(&text).expect("only strings have changed"))
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let (router, document) = build_routes();
    let document = Arc::new(document);
    router
        .fallback(async || ErrorCode::InvalidRequest.build_error("no route has this path; see /openapi.json"))
        .layer(from_fn_with_state(Arc::clone(&gateway), authenticate_caller))
        .route("/openapi.json", get(async move || Json(Arc::clone(&document))))
        .with_state(gateway)
}
