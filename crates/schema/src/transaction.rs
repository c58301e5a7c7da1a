//! Receipts and a transaction's status as JSON.

use qledger_types::{AccountId, Height, MemberId, NO_ACCOUNT, Receipt, Reference, TransactionId, TransactionKind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, FreezeFlags, MerkleProof, PaymentView};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// This node received the transaction, and it has no terminal result yet.
    Pending,
    Settled,
    Rejected,
    /// This node received the transaction, and no block up to its expiry height executed it.
    Expired,
    /// This node cannot state an outcome, for the `unknown_reason`.
    Unknown,
}

/// An id has no checksum, so a node that did not receive the body cannot tell it from a mistyped one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum UnknownReason {
    #[error(
        "this node has no receipt and no submission with this id: it may be mistyped, or pending at another node; \
         check the id, or send the signed transaction again"
    )]
    NotReceived,
    #[error(
        "no block has a receipt with this id, and none will: it may be mistyped, or its transaction expired; \
         check the id, or send the signed transaction again"
    )]
    NotInHistory,
    #[error("this node lacks blocks that may hold a receipt with this id; ask an archive node")]
    HistoryUnavailable,
}

/// A receipt (E12) and its position in the chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptView {
    pub id: TransactionId,
    pub height: Height,
    /// The index among the block's receipts.
    pub index: u32,
    /// `settled` or `rejected`.
    pub status: TransactionState,
    /// Why it was rejected: a name of E9 or V14.
    pub reason: Option<String>,
    pub kind: TransactionKind,
    pub reference: Reference,
    pub from: AccountId,
    pub to: Option<AccountId>,
    pub amount: Amount,
    pub from_balance: Amount,
    pub from_entry_count: u64,
    pub to_balance: Amount,
    /// 0 if the transaction did not change the account `to`, as for a hold.
    pub to_entry_count: u64,
    /// Whether `from` and `reference` are a payment id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unique: bool,
    /// Only for `open_member_account` and `join_member`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// Only for `freeze`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<FreezeFlags>,
    /// Only for `release`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<ReleaseCause>,
}

/// Why a hold returned its amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseCause {
    Post = 1,
    Void,
    Expiry,
}

impl ReceiptView {
    pub fn new(height: Height, index: u32, receipt: &Receipt) -> Self {
        // A body of any other kind is skipped without a receipt (E7).
        let (kind, detail) = (receipt.get_kind().unwrap_or(TransactionKind::Transfer), receipt.detail.get());
        let mut causes = [ReleaseCause::Post, ReleaseCause::Void, ReleaseCause::Expiry].into_iter();
        Self {
            id: receipt.id,
            height,
            index,
            status: if receipt.is_settled() { TransactionState::Settled } else { TransactionState::Rejected },
            reason: receipt.get_rejection_reason().map(String::from),
            kind,
            reference: receipt.reference,
            from: receipt.from.get(),
            to: Some(receipt.to.get()).filter(|to| *to != NO_ACCOUNT),
            amount: Amount(receipt.amount.get()),
            from_balance: Amount(receipt.from_balance.get()),
            from_entry_count: receipt.from_entry_count.get(),
            to_balance: Amount(receipt.to_balance.get()),
            to_entry_count: receipt.to_entry_count.get(),
            unique: receipt.is_unique == 1,
            member: matches!(kind, TransactionKind::OpenMemberAccount | TransactionKind::JoinMember).then_some(detail),
            frozen: (kind == TransactionKind::Freeze).then(|| FreezeFlags::from_detail(detail)),
            cause: causes.find(|cause| kind == TransactionKind::Release && *cause as u16 == detail),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionStatus {
    pub id: TransactionId,
    pub status: TransactionState,
    /// Present if `status` is `unknown`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown_reason: Option<UnknownReason>,
    /// `unknown_reason` as a sentence, with the next step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// The node's finalized height. The receipt has its own.
    pub height: Height,
    pub receipt: Option<ReceiptView>,
    /// What became of the order, whereas `status` describes one transaction. It has no proof, so `proof=true` omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<PaymentView>,
    /// Leads from the receipt to the `receipts_root` of its block. Present with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<MerkleProof>,
}
