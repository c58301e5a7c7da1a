//! Receipts and a transaction's status as JSON.

use qledger_types::{
    AbsenceProof, AccountId, AssetId, Height, MemberId, NO_ACCOUNT, ReadCertificate, Receipt, ReceiptPosition,
    Reference, Sides, TransactionId, TransactionKind,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, FreezeFlags, MerkleProof, PaymentView};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// The order has no receipt yet, and can still get one or a proof of absence.
    Pending,
    Settled,
    Rejected,
    /// The order's key is sealed without a receipt, so it never executes.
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
        "no block has a receipt with this id, and none will: it may be mistyped, or its transaction was skipped; \
         check the id, or look the order up by its sender, reference and creation time"
    )]
    NotInHistory,
    #[error("this node lacks blocks that may hold the receipt; ask an archive node")]
    HistoryUnavailable,
    #[error("the creation time precedes the upgrade to rule version 4, so no proof of absence exists")]
    BeforeUpgrade,
    #[error("the lookup reached its time limit before this order; request the remaining orders again")]
    SearchIncomplete,
    #[error(
        "this node has no receipt with this id that the token's member may read: the transaction may be pending, \
         skipped, mistyped, pruned or another member's; send the signed transaction again, or look its order up"
    )]
    NotReadable,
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
    /// Why it was rejected: a name of E9, V14 or V58.
    pub reason: Option<String>,
    pub kind: TransactionKind,
    pub reference: Reference,
    pub from: AccountId,
    pub to: Option<AccountId>,
    pub amount: Amount,
    /// Absent if the answer conceals this party, whose entry count is then 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_balance: Option<Amount>,
    pub from_entry_count: u64,
    /// Like `from_balance`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to_balance: Option<Amount>,
    /// 0 if the transaction did not change the account `to`, as for a hold.
    pub to_entry_count: u64,
    /// Whether `from` and `reference` are a payment id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unique: bool,
    /// Only for a body of version 4, whose own receipt this is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
    /// Only for `open_member_account` and `join_member`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberId>,
    /// Only for `freeze`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<FreezeFlags>,
    /// Only for `release`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<ReleaseCause>,
    /// The asset of the recipient if it has an entry, and else of `from` (V61). Absent for asset 0.
    #[serde(default, skip_serializing_if = "is_default_asset")]
    pub asset: AssetId,
    /// Only for `transfer`: its body names the payment that it returns.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_return: bool,
    /// Only for `leg`: its group settles on net positions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_net: bool,
    /// Only for `set_credit`: `amount` was taken back from `to`, and not granted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repayment: bool,
}

pub(crate) fn is_default_asset(asset: &AssetId) -> bool {
    *asset == 0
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
        // An entry's number is at least 1, unless a proof conceals it.
        let mut entries = receipt.list_entries();
        let [has_sender, has_recipient] = [(); 2].map(|()| entries.next().is_none_or(|entry| entry.entry_count > 0));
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
            from_balance: has_sender.then_some(Amount(receipt.from_balance.get())),
            from_entry_count: receipt.from_entry_count.get(),
            to_balance: has_recipient.then_some(Amount(receipt.to_balance.get())),
            to_entry_count: receipt.to_entry_count.get(),
            unique: receipt.is_unique != 0,
            created_ms: receipt.get_order_id().map(|order| order.created_ms),
            member: matches!(kind, TransactionKind::OpenMemberAccount | TransactionKind::JoinMember).then_some(detail),
            frozen: (kind == TransactionKind::Freeze).then(|| FreezeFlags::from_detail(detail)),
            cause: causes.find(|cause| kind == TransactionKind::Release && *cause as u16 == detail),
            asset: receipt.get_asset(),
            is_return: kind == TransactionKind::Transfer && detail == 1,
            is_net: receipt.is_net_leg(),
            is_repayment: kind == TransactionKind::SetCredit && detail == 1,
        }
    }

    /// The view of [`Receipt::conceal_sides`].
    pub fn conceal_sides(&mut self, readable: Sides) {
        let sides =
            [(&mut self.from_balance, &mut self.from_entry_count), (&mut self.to_balance, &mut self.to_entry_count)];
        for ((balance, entry_count), is_readable) in sides.into_iter().zip(readable) {
            if !is_readable && *entry_count > 0 {
                (*balance, *entry_count) = (None, 0);
            }
        }
    }

    pub fn get_position(&self) -> ReceiptPosition {
        ReceiptPosition { height: self.height, index: self.index }
    }
}

/// What accompanies an order that has no own receipt, or a `duplicate` (O8).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderEvidence {
    /// If the status is `expired`, the block that sealed the order's key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealed_height: Option<Height>,
    /// Leads to the `write_set_digest` of that block. Present with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence_proof: Option<AbsenceProof>,
    /// For a member's token, in place of `absence_proof`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence_certificate: Option<ReadCertificate>,
    /// The result of another order, or of a body of an earlier version, with the same sender and reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_receipt: Option<ReceiptView>,
    /// Present with `other_receipt` and `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_proof: Option<MerkleProof>,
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
    #[serde(flatten)]
    pub evidence: OrderEvidence,
}
