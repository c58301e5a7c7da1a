//! Reads the parts of a request, with limits and JSON errors.

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Body as _;
use qledger_schema::{BinaryHeader, ErrorCode, MAX_SUBMISSION_TRANSACTIONS};
use qledger_types::{Height, Transaction};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};

pub const MAX_JSON_BODY_BYTES: usize = 4096;
pub const MAX_BINARY_BODY_BYTES: usize =
    size_of::<BinaryHeader>() + MAX_SUBMISSION_TRANSACTIONS * size_of::<Transaction>();

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub struct Query<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub struct Path<T>(pub T);

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::from_request(rejection.body_text())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::from_request(rejection.body_text())
    }
}

// Every query type refuses unknown names: a misspelled `min_height` must not be ignored.
#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct ReadQuery {
    /// Answer locally, from this finalized height or a later one. Without it a ledger read is linearizable.
    pub min_height: Option<Height>,
}

/// The body counts against `max_request_bytes` until its last reference is dropped.
pub async fn read_body(context: &Context, body: Body, max_bytes: usize) -> ApiResult<Bytes> {
    let build_size_error =
        || ApiError::new(ErrorCode::BodyTooLarge, format!("the request body exceeds {max_bytes} bytes"));
    let length = body.size_hint().exact().unwrap_or(max_bytes as u64);
    if length > max_bytes as u64 {
        return Err(build_size_error());
    }
    let reservation = context.request_bytes.reserve_units(length as usize)?;
    let timeout = context.get_io_timeout();
    match tokio::time::timeout(timeout, Limited::new(body, max_bytes).collect()).await {
        Ok(Ok(collected)) => Ok(reservation.attach_to(collected.to_bytes())),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(build_size_error()),
        Ok(Err(error)) => Err(ApiError::from_request(format!("cannot read the request body: {error}"))),
        Err(_) => Err(ApiError::new(ErrorCode::RequestTimeout, format!("the request body took over {timeout:?}"))),
    }
}
