//! The codes of ISO 20022's ExternalStatusReason1Code set that the gateway gives.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const SETTLEMENT_TIMEOUT: &str = "AB03";
pub const CREDITOR_AGENT_TIMEOUT: &str = "AB05";
pub const INVALID_DEBTOR_ACCOUNT: &str = "AC02";
pub const INVALID_CREDITOR_ACCOUNT: &str = "AC03";
pub const BLOCKED_ACCOUNT: &str = "AC06";
pub const NOT_SUPPORTED: &str = "AG03";
pub const ZERO_AMOUNT: &str = "AM01";
pub const INVALID_CURRENCY: &str = "AM03";
pub const INSUFFICIENT_FUNDS: &str = "AM04";
pub const DUPLICATE: &str = "AM05";
pub const WRONG_AMOUNT: &str = "AM09";
pub const INVALID_AMOUNT: &str = "AM12";
pub const INVALID_DECIMALS: &str = "CH20";
pub const CREDITOR_BANK_NOT_REGISTERED: &str = "CNOR";
pub const CANCELLED: &str = "DS02";
pub const SETTLEMENT_FAILED: &str = "ED05";
pub const NOT_SPECIFIED: &str = "MS03";
pub const NO_ORIGINAL: &str = "NOOR";
pub const INVALID_DEBTOR_BANK: &str = "RC03";
pub const INVALID_CREDITOR_BANK: &str = "RC04";
pub const DEADLINE_PASSED: &str = "TM01";

const MAX_MESSAGE_CHARS: usize = 300;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reason {
    /// An ISO 20022 status reason code, such as AM04.
    pub code: String,
    #[serde(default)]
    pub message: String,
}

pub fn is_reason_code(code: &str) -> bool {
    code.len() == 4 && code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}

impl Reason {
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into() }
    }

    /// `name` is the `reason` of a rejected receipt.
    pub fn from_rejection(name: &str) -> Self {
        let code = match name {
            "insufficient_funds" => INSUFFICIENT_FUNDS,
            "deadline_passed" => DEADLINE_PASSED,
            "debits_frozen" | "credits_frozen" | "member_suspended" | "sender_not_admitted" => BLOCKED_ACCOUNT,
            "asset_mismatch" => INVALID_CURRENCY,
            "unknown_recipient" | "recipient_not_admitted" => CREDITOR_BANK_NOT_REGISTERED,
            _ => SETTLEMENT_FAILED,
        };
        Self::new(code, format!("the ledger rejected the order: {name}"))
    }

    /// Bounds a reason that another program gave.
    pub fn sanitize_text(self) -> Self {
        let characters = self.message.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_CHARS);
        Self::new(if is_reason_code(&self.code) { &self.code } else { NOT_SPECIFIED }, String::from_iter(characters))
    }
}
