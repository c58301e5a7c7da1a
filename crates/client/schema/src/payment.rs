//! Lookups of orders and references as JSON.

use qledger_types::{AccountId, Height, Reference};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MerkleProof, OrderEvidence, PaymentView, ReceiptView, TransactionState, UnknownReason};

/// The most payments, orders or slots in one lookup.
pub const MAX_PAYMENT_LOOKUPS: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentKey {
    pub from: AccountId,
    pub reference: Reference,
    /// Selects one order. Without it, the answer is the reference's earliest settlement, or else its earliest result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    pub from: AccountId,
    pub reference: Reference,
    /// As in the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
    /// That of `receipt`. A cancelled payment has a settled receipt of kind `cancel`. Without a receipt it is `unknown`,
    /// or with `created_ms` also `pending` or `expired`.
    pub status: TransactionState,
    /// Present if `status` is `unknown` and the request has `created_ms`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown_reason: Option<UnknownReason>,
    /// The node's finalized height.
    pub height: Height,
    /// The search by reference, or for a hold's release, covered every block from this height to `height`. It proves nothing.
    pub known_from: Height,
    /// What became of the order, whereas `status` describes one transaction. It has no proof, so `proof=true` omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<PaymentView>,
    /// With `created_ms`, the order's own receipt. Without it, a receipt that consumed the reference.
    pub receipt: Option<ReceiptView>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<MerkleProof>,
    /// For a hold that was posted, voided or has expired: the receipt that released it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<ReceiptView>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release_proof: Option<MerkleProof>,
    /// For a request of one reference without `created_ms`: the last release after `release`, if holds have reused the reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub later_release: Option<ReceiptView>,
    #[serde(flatten)]
    pub evidence: OrderEvidence,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentList {
    pub payments: Vec<PaymentStatus>,
}
