//! What applies to every request: the `Host` check, authentication, the member's limits, and counting.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::Version;
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use hyper::body::Body as _;
use qledger_schema::ErrorCode;

use crate::ApiConfig;
use crate::budget::attach_guard;
use crate::connections::Connection;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::member::Caller;
use crate::tokens::Scope;

/// Smaller responses are bounded well enough by `max_connections`.
const LARGE_RESPONSE_BYTES: u64 = 512 << 10;
/// These hold no account, transaction or receipt.
const MONITORING_PATHS: [&str; 4] = ["/metrics", "/v1/status", "/v1/halt", "/v1/openapi.json"];

pub async fn guard_request(
    State(context): State<Arc<Context>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let response = run_request(&context, connection, request, next).await.into_response();
    context.metrics.count_response(response.status().as_u16());
    response
}

async fn run_request(
    context: &Context,
    connection: Arc<Connection>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    check_host(&context.config, &request)?;
    // Neither a load balancer's probe nor a browser that loads the page holds a token.
    let path = request.uri().path();
    if path.starts_with("/health/") || crate::web::is_page_file(path) {
        return Ok(next.run(request).await);
    }
    let caller = authorize_request(context, &connection, &request)?;
    let member = Arc::clone(&caller.member);
    // Without tokens, a scrape has the same member as the clients that may have used up its share.
    let reservation = member.open_requests.reserve_units((path != "/metrics").into())?;
    let request_guard = (reservation, connection.begin_request(Arc::clone(&member.name)));
    request.extensions_mut().insert(caller);
    let is_multiplexed = request.version() == Version::HTTP_2;
    let (parts, body) = next.run(request).await.into_parts();
    let body = match body.size_hint().exact() {
        // One HTTP/2 connection holds many unread responses, so each keeps its request open.
        Some(..=LARGE_RESPONSE_BYTES) if is_multiplexed => {
            attach_guard(collect_bytes(body).await?, request_guard).into()
        }
        Some(..=LARGE_RESPONSE_BYTES) => body,
        Some(length) => {
            let reservation = member.resources.response_bytes.reserve_units(length as usize)?;
            attach_guard(collect_bytes(body).await?, reservation).into()
        }
        // A stream's request lasts as long as its body.
        None => Body::from_stream(body.into_data_stream().inspect(move |_| _ = (&request_guard,))),
    };
    Ok(Response::from_parts(parts, body))
}

async fn collect_bytes(body: Body) -> ApiResult<bytes::Bytes> {
    axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::from_internal)
}

fn authorize_request(context: &Context, connection: &Connection, request: &Request) -> ApiResult<Caller> {
    if context.config.tokens_file.is_none() {
        let (member, signature_check) =
            (Arc::clone(&context.anonymous_member), Arc::clone(&connection.signature_check));
        return Ok(Caller { may_read_ledger: true, member, signature_check, revocation: Default::default() });
    }
    let (caller, scope) = context.tokens.read().authenticate_request(request.headers())?;
    caller.member.charge_request()?;
    if scope == Scope::Monitoring && !MONITORING_PATHS.contains(&request.uri().path()) {
        let message = format!("a monitoring token is valid only for {}", MONITORING_PATHS.join(", "));
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    Ok(caller)
}

/// Stops DNS rebinding: a web page whose own domain resolves to the loopback address. With TLS, the browser does.
fn check_host(config: &ApiConfig, request: &Request) -> ApiResult<()> {
    let Some(value) = request.headers().get(HOST).filter(|_| config.tls_certificate.is_none()) else { return Ok(()) };
    if Authority::try_from(value.as_bytes()).is_ok_and(|authority| is_allowed_host(config, &authority)) {
        return Ok(());
    }
    let host = String::from_utf8_lossy(value.as_bytes());
    let message = format!("Host is `{host:.100}`, expected an IP address, localhost or a name in api.allowed_hosts");
    Err(ApiError::new(ErrorCode::Forbidden, message))
}

fn is_allowed_host(config: &ApiConfig, authority: &Authority) -> bool {
    let host = authority.host();
    // By default nginx sends the name of its `upstream` block. No public domain lacks a dot.
    let is_upstream_name = !host.contains('.') && authority.port().is_none();
    is_upstream_name
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || config
            .allowed_hosts
            .iter()
            .map(String::as_str)
            .chain(["localhost"])
            .any(|name| name.eq_ignore_ascii_case(host))
}
