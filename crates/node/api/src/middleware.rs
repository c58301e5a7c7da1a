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
use qledger_schema::{ANCESTRY_HEADER, ErrorCode};

use crate::ApiConfig;
use crate::budget::{MEMBER_NAME, attach_guard};
use crate::connections::Connection;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http2::ChunkBudget;
use crate::member::Caller;
use crate::routes::ancestry::build_attached_proof;
use crate::tokens::Scope;

/// Heads and responses up to this size are bounded well enough by the number of requests.
const FREE_BYTES: usize = 4 << 10;
const FIELD_OVERHEAD_BYTES: usize = 128;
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
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    check_host(&context.config, &request)?;
    // Neither a load balancer's probe nor a browser that loads the page holds a token.
    let path = request.uri().path();
    if path.starts_with("/health/") || crate::web::is_page_file(path) {
        return Ok(next.run(request).await);
    }
    let caller = authenticate_request(context, &connection, &request)?;
    let member = Arc::clone(&caller.member);
    *connection.peak_requests.lock() = Some(member.resources.peak_requests.clone());
    let result = run_member_request(context, connection, caller, request, next).await;
    Ok(result.unwrap_or_else(|error| {
        (Extension(ChunkBudget(Some(member.resources.excess_chunks.clone()))), error).into_response()
    }))
}

/// An estimate of the memory that the request's line and header fields take.
fn count_head_bytes(request: &Request) -> usize {
    let field_bytes =
        request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES);
    let uri = request.uri();
    field_bytes.sum::<usize>() + uri.path().len() + uri.query().map_or(0, str::len) + uri.host().map_or(0, str::len)
}

async fn run_member_request(
    context: &Context,
    connection: Arc<Connection>,
    caller: Caller,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (member, path) = (Arc::clone(&caller.member), request.uri().path());
    member.charge_request()?;
    if caller.scope == Scope::Monitoring && !MONITORING_PATHS.contains(&path) {
        let message = format!("a monitoring token is valid only for {}", MONITORING_PATHS.join(", "));
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    // Without tokens, a scrape has the same member as the clients that may have used up its share.
    let is_exempt = path == "/metrics" && context.config.tokens_file.is_none();
    request.extensions_mut().insert(caller);
    if is_exempt {
        return Ok(next.run(request).await);
    }
    let request_guard = (member.open_requests.reserve_units(1)?, connection.begin_request(Arc::clone(&member.name)));
    let _head = member.resources.request_bytes.reserve_units(count_head_bytes(&request).saturating_sub(FREE_BYTES))?;
    let is_multiplexed = request.version() == Version::HTTP_2;
    if is_multiplexed {
        // Moves from the connection's task to the request's own.
        tokio::task::yield_now().await;
    }
    let requested_ancestry = request.headers().get(ANCESTRY_HEADER).cloned();
    let (mut parts, body) = MEMBER_NAME.scope(Arc::clone(&member.name), next.run(request)).await.into_parts();
    if let Some(requested) = requested_ancestry.filter(|_| parts.status.is_success())
        && let Some(proof) =
            MEMBER_NAME.scope(Arc::clone(&member.name), Box::pin(build_attached_proof(context, &requested))).await
    {
        parts.headers.insert(ANCESTRY_HEADER, proof);
    }
    parts.extensions.insert(ChunkBudget(None));
    let body = match body.size_hint().exact() {
        Some(length) => {
            let counted_length = if length as usize > FREE_BYTES { length as usize } else { 0 };
            let reservation = member.resources.response_bytes.reserve_units(counted_length)?;
            // One HTTP/2 connection holds many unread responses, so each keeps its request open.
            attach_guard(collect_bytes(body).await?, (reservation, is_multiplexed.then_some(request_guard))).into()
        }
        // A stream's request lasts as long as its body.
        None => Body::from_stream(body.into_data_stream().inspect(move |_| _ = (&request_guard,))),
    };
    Ok(Response::from_parts(parts, body))
}

async fn collect_bytes(body: Body) -> ApiResult<bytes::Bytes> {
    axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::from_internal)
}

fn authenticate_request(context: &Context, connection: &Connection, request: &Request) -> ApiResult<Caller> {
    if context.config.tokens_file.is_none() {
        let (member, signature_check) =
            (Arc::clone(&context.anonymous_member), Arc::clone(&connection.signature_check));
        return Ok(Caller { scope: Scope::Operator, member, signature_check, revocation: Default::default() });
    }
    context.tokens.read().authenticate_request(request.headers())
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
