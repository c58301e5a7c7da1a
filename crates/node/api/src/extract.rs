//! Reads the parts of a request, with limits and JSON errors.

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use qledger_schema::{BinaryHeader, ErrorCode, MAX_SUBMISSION_TRANSACTIONS};
use qledger_types::{Height, Transaction};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use crate::budget::attach_guard;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::member::Member;

pub const MAX_JSON_BODY_BYTES: usize = 4096;
pub const MAX_BINARY_BODY_BYTES: usize =
    size_of::<BinaryHeader>() + MAX_SUBMISSION_TRANSACTIONS * size_of::<Transaction>();

/// The `maximum` of every 64-bit parameter in the OpenAPI document.
pub const MAX_INTEGER: u64 = i64::MAX as u64;

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri)?.0;
        let pairs: Vec<(String, String)> = axum::extract::Query::try_from_uri(&parts.uri)?.0;
        match pairs.iter().find(|(_, value)| value.parse::<u64>().is_ok_and(|value| value > MAX_INTEGER)) {
            Some((name, value)) => {
                Err(ApiError::from_request(format!("{name} is {value:.40}, expected at most {MAX_INTEGER}")))
            }
            None => Ok(Self(query)),
        }
    }
}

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
pub async fn read_body(context: &Context, member: &Member, body: Body, max_bytes: usize) -> ApiResult<Bytes> {
    let timeout = context.get_io_timeout();
    tokio::time::timeout(timeout, collect_body(member, body, max_bytes))
        .await
        .map_err(|_| ApiError::new(ErrorCode::RequestTimeout, format!("the request body took over {timeout:?}")))?
}

/// Reserves memory as bytes arrive, because a `Content-Length` costs its sender nothing.
async fn collect_body(member: &Member, mut body: Body, max_bytes: usize) -> ApiResult<Bytes> {
    let build_size_error =
        || ApiError::new(ErrorCode::BodyTooLarge, format!("the request body exceeds {max_bytes} bytes"));
    let max_length = body.size_hint().exact().unwrap_or(max_bytes as u64);
    if max_length > max_bytes as u64 {
        return Err(build_size_error());
    }
    let (mut buffer, mut reservations) = (Vec::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| ApiError::from_request(format!("cannot read the request body: {error}")))?;
        let Some(data) = frame.data_ref() else { continue };
        let length = buffer.len() + data.len();
        if length as u64 > max_length {
            return Err(build_size_error());
        }
        if length > buffer.capacity() {
            let capacity = (2 * length).min(max_length as usize);
            reservations.push(member.resources.request_bytes.reserve_units(capacity - buffer.capacity())?);
            buffer.reserve_exact(capacity - buffer.len());
        }
        buffer.extend_from_slice(data);
    }
    Ok(attach_guard(buffer.into(), reservations))
}
