//! One attempt to pay a row, and its result.

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_client::TransactionOutcome;
use qledger_schema::ReceiptView;
use qledger_types::{Height, Transaction, TransactionId};

use super::batch::{Order, RowId};
use super::labels::LabelDigest;

const CANCELLED_REASON: &str = "cancelled";
/// The reason of a removed row that a marker of this journal has closed.
pub const REPLACED_REASON: &str = "replaced";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    Settled { height: Height, index: u32 },
    Rejected { height: Height, index: u32, reason: String },
    Expired,
}

impl Resolution {
    /// Returns the receipt's id too, or else why the outcome is unknown.
    pub fn from_outcome(outcome: TransactionOutcome) -> Result<(Self, Option<TransactionId>), String> {
        let (ReceiptView { id, height, index, reason, .. }, cause) = match outcome {
            TransactionOutcome::Executed(receipt) => (receipt, None),
            TransactionOutcome::Cancelled(receipt) => (receipt, Some(CANCELLED_REASON.into())),
            TransactionOutcome::Mismatch(receipt) => (receipt, Some("reference_used".into())),
            TransactionOutcome::Expired => return Ok((Self::Expired, None)),
            // A refusal is no proof: an earlier copy can execute until the expiry height.
            TransactionOutcome::Refused(detail) => {
                return Err(format!("refused, and replaced only after it expires: {detail}"));
            }
            TransactionOutcome::Unknown { reason } => return Err(reason),
        };
        let build_rejection = |reason| Self::Rejected { height, index, reason };
        Ok((cause.or(reason).map_or(Self::Settled { height, index }, build_rejection), Some(id)))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Request {
    /// Only these bytes may be sent again. The `occurrence` is not recorded, and is 0.
    Version1(RowId, Box<Transaction>),
    Unique(Order),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attempt {
    pub request: Request,
    /// The index of the rejected or expired attempt that this one replaces.
    pub replaced_index: Option<usize>,
    pub resolution: Option<Resolution>,
    pub receipt_id: Option<TransactionId>,
    /// The label of its row, which the next generation inherits. A label marker takes precedence.
    pub label: Option<LabelDigest>,
    /// `--cancel` added it after a rejection. Without a result, only `--retry-rejected` may sign it as a payment.
    pub is_cancel_pending: bool,
}

impl Attempt {
    pub fn new(request: Request, replaced_index: Option<usize>) -> Self {
        Self { request, replaced_index, resolution: None, receipt_id: None, label: None, is_cancel_pending: false }
    }

    pub fn get_row(&self) -> RowId {
        match self.request {
            Request::Version1(row, _) | Request::Unique(Order { row, .. }) => row,
        }
    }

    pub fn get_order(&self) -> Option<Order> {
        if let Request::Unique(order) = self.request { Some(order) } else { None }
    }

    pub fn get_transaction(&self) -> Option<Transaction> {
        if let Request::Version1(_, transaction) = &self.request { Some(**transaction) } else { None }
    }

    pub fn get_next_generation(&self) -> u32 {
        self.get_order().map_or(0, |order| order.generation + 1)
    }

    /// The height and id of the cancel that is this attempt's result.
    pub fn get_cancel(&self) -> Option<(Height, TransactionId)> {
        match self.resolution.as_ref()? {
            Resolution::Rejected { height, reason, .. } if reason == CANCELLED_REASON || reason == REPLACED_REASON => {
                Some((*height, self.receipt_id?))
            }
            _ => None,
        }
    }

    pub fn get_rejection_height(&self) -> Option<Height> {
        if let Some(Resolution::Rejected { height, .. }) = self.resolution { Some(height) } else { None }
    }

    pub fn is_replaced(&self) -> bool {
        matches!(&self.resolution, Some(Resolution::Rejected { reason, .. }) if reason == REPLACED_REASON)
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.resolution, Some(Resolution::Settled { .. }))
    }

    pub fn may_have_settled(&self) -> bool {
        matches!(self.resolution, None | Some(Resolution::Settled { .. }))
    }
}
