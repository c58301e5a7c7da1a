//! The receipt stream: its cursor, its `block` event and its account filter.

use std::fmt;
use std::str::FromStr;

use qledger_types::{AccountId, Height, NO_ACCOUNT, Receipt};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The position of the next receipt that a stream examines, written `HEIGHT-INDEX`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamCursor {
    pub height: Height,
    pub index: u32,
}

impl StreamCursor {
    /// Genesis has no receipts, so a stream starts here at the earliest.
    pub const FIRST: Self = Self { height: 1, index: 0 };
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a stream cursor must be HEIGHT-INDEX, such as 120-0")]
pub struct CursorError;

impl FromStr for StreamCursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let (height, index) = text.split_once('-').ok_or(CursorError)?;
        Ok(Self { height: height.parse().map_err(|_| CursorError)?, index: index.parse().map_err(|_| CursorError)? })
    }
}

impl fmt::Display for StreamCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)
    }
}

/// The data of a `block` event: every matching receipt up to and including this block has been sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamProgress {
    pub height: Height,
}

/// The accounts whose streams show `receipt`. A rejected transfer does not concern its recipient.
pub fn list_parties(receipt: &Receipt) -> impl Iterator<Item = AccountId> {
    let has_recipient = receipt.is_settled() && receipt.to != NO_ACCOUNT;
    std::iter::once(receipt.from.get()).chain(has_recipient.then(|| receipt.to.get()))
}

/// Whether a stream of `sorted_accounts` (all accounts, if it is empty) shows `receipt`.
pub fn is_streamed(sorted_accounts: &[AccountId], receipt: &Receipt) -> bool {
    sorted_accounts.is_empty() || list_parties(receipt).any(|id| sorted_accounts.binary_search(&id).is_ok())
}

/// The body of `POST /v1/stream`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamFilter {
    #[schema(min_items = 1, max_items = 1024)]
    pub accounts: Vec<AccountId>,
}
