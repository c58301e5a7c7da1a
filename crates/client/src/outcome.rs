//! The result of a submission.

use std::fmt::Display;

use qledger_schema::{ErrorDetail, ReceiptView};
use qledger_types::{STATUS_DUPLICATE, STATUS_UNKNOWN_SENDER, STATUS_WRONG_KEY, get_rejection_reason};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// Settled or rejected, and proved. For the retry of a payment it is the first receipt, never a `duplicate` one.
    Executed(ReceiptView),
    /// This proved cancel consumed the reference, so the payment did not settle and never will.
    Cancelled(ReceiptView),
    /// The caller's error: a payment with other fields consumed the reference. This is its proved receipt.
    Mismatch(ReceiptView),
    /// It never settled and never will, so it is safe to sign a replacement.
    Expired,
    /// The client's own check shows that these bytes are malformed or wrongly signed, so no block can execute them.
    Refused(ErrorDetail),
    /// It may have settled, or may yet. Send the same bytes or the same reference again, or cancel the reference.
    /// A node's refusal has no proof, so it appears only as the `reason`.
    Unknown { reason: String },
}

impl TransactionOutcome {
    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Executed(receipt) if receipt.reason.is_none())
    }

    pub fn get_receipt(&self) -> Option<&ReceiptView> {
        match self {
            Self::Executed(receipt) | Self::Cancelled(receipt) | Self::Mismatch(receipt) => Some(receipt),
            Self::Expired | Self::Refused(_) | Self::Unknown { .. } => None,
        }
    }

    pub fn from_error(error: impl Display) -> Self {
        Self::Unknown { reason: format!("outcome unknown: {error}") }
    }

    /// The receipt that consumed the payment id, or else why the payment has no known result.
    pub(crate) fn into_payment_result(self) -> Result<ReceiptView, String> {
        match self {
            Self::Executed(receipt) if !is_payment_result(&receipt) => {
                Err(format!("{} leaves the reference unused", receipt.reason.unwrap_or_default()))
            }
            Self::Executed(receipt) | Self::Cancelled(receipt) | Self::Mismatch(receipt) => Ok(receipt),
            Self::Expired => Err("the transaction expired; send the payment again".into()),
            Self::Refused(detail) => Err(detail.to_string()),
            Self::Unknown { reason } => Err(reason),
        }
    }
}

pub(crate) fn is_payment_result(receipt: &ReceiptView) -> bool {
    let reasons = [STATUS_UNKNOWN_SENDER, STATUS_WRONG_KEY, STATUS_DUPLICATE].map(get_rejection_reason);
    receipt.reason.is_none() || (receipt.unique && !reasons.contains(&receipt.reason.as_deref()))
}
