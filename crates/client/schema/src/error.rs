//! The body of every response whose status is 400 or above.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::AccountAbsence;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    WrongChain,
    MalformedTransaction,
    InvalidSignature,
    UnknownSender,
    WrongKey,
    /// The chain's rule version is below 4.
    UpgradeRequired,
    /// The body's version is below 4.
    OldVersion,
    /// `created_ms` is ahead of the node's clock by more than the allowed skew.
    TooEarly,
    /// `created_ms` is below the floor, and the proof of absence does not exist yet.
    TooOld,
    /// `created_ms` precedes the upgrade to rule version 4.
    BeforeUpgrade,
    /// Another order has a result under the same sender and reference.
    ReferenceUsed,
    Unauthorized,
    /// The token's scope excludes this endpoint or object, or the `Host` header is not allowed.
    Forbidden,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    /// The node does not store this part of the history. Another node may.
    HistoryUnavailable,
    BodyTooLarge,
    RateLimited,
    /// The node has not caught up yet.
    Syncing,
    HeightNotReached,
    /// The node reaches too few validators to confirm that its height is the latest.
    Partitioned,
    BacklogFull,
    Overloaded,
    /// The node cannot work until its operator intervenes.
    Unhealthy,
    Internal,
    /// A code of a later version.
    #[serde(other)]
    Other,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::WrongChain | Self::MalformedTransaction | Self::OldVersion => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::ReferenceUsed => 409,
            Self::HistoryUnavailable => 410,
            Self::BodyTooLarge => 413,
            Self::InvalidSignature
            | Self::UnknownSender
            | Self::WrongKey
            | Self::UpgradeRequired
            | Self::BeforeUpgrade => 422,
            Self::TooEarly => 425,
            Self::RateLimited => 429,
            Self::Internal | Self::Other => 500,
            Self::Syncing
            | Self::HeightNotReached
            | Self::TooOld
            | Self::Partitioned
            | Self::BacklogFull
            | Self::Overloaded
            | Self::Unhealthy => 503,
        }
    }

    /// Whether the same request may succeed later, or at another node.
    pub fn is_retryable(self) -> bool {
        matches!(self.get_http_status(), 408 | 410 | 425 | 429 | 500..)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ErrorDetail {
    pub code: ErrorCode,
    pub message: String,
    /// Also sent, rounded up to seconds, as `Retry-After`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
    /// Accompanies `not_found` for an account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<Box<AccountAbsence>>,
}
