//! The notation with which a user names a block that it trusts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Hash, Height};

/// Written `HEIGHT:BLOCK_HASH`. The block hash of height 0 is the chain id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TrustedHeader {
    pub height: Height,
    pub block_hash: Hash,
}

impl fmt::Display for TrustedHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.block_hash)
    }
}

impl FromStr for TrustedHeader {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_fields = || {
            let (height, block_hash) = text.trim().split_once(':')?;
            Some(Self { height: height.parse().ok()?, block_hash: block_hash.parse().ok()? })
        };
        parse_fields().ok_or_else(|| {
            format!("the trusted header is {text:?}, expected HEIGHT:BLOCK_HASH with 64 hexadecimal digits")
        })
    }
}

impl TryFrom<String> for TrustedHeader {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TrustedHeader> for String {
    fn from(header: TrustedHeader) -> Self {
        header.to_string()
    }
}
