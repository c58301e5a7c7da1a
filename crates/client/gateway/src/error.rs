//! Why a request has no payment status. No error says that a payment is unpaid.

use serde::Serialize;
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    TooLarge,
    IdReused,
    CannotExclude,
    NotAwaitingApproval,
    Unavailable,
}

#[derive(Debug, Clone, Serialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct GatewayError {
    pub code: ErrorCode,
    pub message: String,
}

impl ErrorCode {
    pub fn build_error(self, message: impl ToString) -> GatewayError {
        GatewayError { code: self, message: message.to_string() }
    }
}

impl From<anyhow::Error> for GatewayError {
    fn from(error: anyhow::Error) -> Self {
        ErrorCode::Unavailable.build_error(format!("{error:#}"))
    }
}

impl From<qledger_client::ClientError> for GatewayError {
    fn from(error: qledger_client::ClientError) -> Self {
        ErrorCode::Unavailable.build_error(error)
    }
}
