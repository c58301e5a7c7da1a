//! What applies to every request: authentication, the limit on unread responses, and counting.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hyper::body::Body as _;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};

/// Smaller responses are bounded well enough by `max_connections`.
const LARGE_RESPONSE_BYTES: u64 = 512 << 10;

pub async fn guard_request(State(context): State<Arc<Context>>, request: Request, next: Next) -> Response {
    let response = run_request(&context, request, next).await.into_response();
    context.metrics.count_response(response.status().as_u16());
    response
}

async fn run_request(context: &Context, mut request: Request, next: Next) -> ApiResult<Response> {
    // Neither a load balancer's probe nor a browser that loads the page holds a token.
    let path = request.uri().path();
    let is_public = path.starts_with("/health/") || crate::web::is_page_file(path);
    if let Some(members) = context.members.as_ref().filter(|_| !is_public) {
        let member = members.authenticate_request(request.headers())?;
        request.extensions_mut().insert(member);
    }
    let response = next.run(request).await;
    let Some(length) = response.body().size_hint().exact().filter(|length| *length > LARGE_RESPONSE_BYTES) else {
        return Ok(response);
    };
    let reservation = context.response_bytes.reserve_units(length as usize)?;
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::from_internal)?;
    Ok(Response::from_parts(parts, reservation.attach_to(bytes).into()))
}
