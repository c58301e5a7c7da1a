//! Turns every failure into the one JSON error format.

use std::time::Duration;

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use qledger_schema::{ErrorCode, ErrorDetail, ErrorResponse};
use qledger_storage::StorageError;

/// About one block.
pub const DEFAULT_RETRY_AFTER_MS: u64 = 1000;

#[derive(Debug, Clone)]
pub struct ApiError(pub ErrorResponse);

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let retry_after_ms = matches!(code.get_http_status(), 429 | 503).then_some(DEFAULT_RETRY_AFTER_MS);
        Self(ErrorResponse { error: ErrorDetail { code, message: message.to_string(), retry_after_ms }, absence: None })
    }

    pub fn from_request(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub fn from_syncing() -> Self {
        Self::new(ErrorCode::Syncing, "the node has not caught up yet; see /v1/status")
    }

    pub fn from_damage() -> Self {
        Self::new(ErrorCode::Syncing, "the node is rebuilding its state after disk damage")
    }

    pub fn from_limit(name: &str, value: u32) -> Self {
        Self::new(ErrorCode::Overloaded, format!("the node is at its limit: {name} is {value}"))
    }

    /// The cause is logged and not sent, because it may name local paths.
    pub fn from_internal(cause: impl std::fmt::Display) -> Self {
        tracing::error!(%cause, "an API request failed");
        Self::new(ErrorCode::Internal, "the node failed to answer; its log has the cause")
    }

    pub fn with_retry_after(mut self, delay: Duration) -> Self {
        self.0.error.retry_after_ms = Some(delay.as_millis() as u64 + 1);
        self
    }
}

impl From<StorageError> for ApiError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::IndexLagging { .. }
            | StorageError::PaymentSearchIncomplete
            | StorageError::BlockUnavailable { .. }
            | StorageError::ArchiveUnavailable
            | StorageError::ArchiveSearchIncomplete => Self::new(ErrorCode::Overloaded, error),
            StorageError::Unreadable { .. } => {
                tracing::warn!(%error, "an API request failed");
                Self::new(ErrorCode::Overloaded, "the node's disk failed a read; retry later, or ask another node")
            }
            StorageError::Stopped(_) => Self::new(ErrorCode::Unhealthy, "the node's storage has stopped"),
            StorageError::StateDamaged(_) => Self::from_damage(),
            _ => Self::from_internal(error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let ErrorDetail { code, retry_after_ms, .. } = self.0.error;
        let status = StatusCode::from_u16(code.get_http_status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, Json(self.0)).into_response();
        if let Some(delay_ms) = retry_after_ms {
            response.headers_mut().insert(RETRY_AFTER, delay_ms.div_ceil(1000).into());
        }
        if code == ErrorCode::Unauthorized {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
