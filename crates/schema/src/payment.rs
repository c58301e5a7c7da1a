//! Lookups of unique payments as JSON.

use qledger_types::{AccountId, Height, Reference};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MerkleProof, PaymentView, ReceiptView, TransactionState};

/// The most payments in one lookup.
pub const MAX_PAYMENT_LOOKUPS: usize = 4096;
/// A cancel with all of these bits in its `deadline_ms` closes a row that a corrected payment file replaced (K23).
pub const ROW_MARKER_BITS: u64 = u64::MAX << 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentKey {
    pub from: AccountId,
    pub reference: Reference,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    pub from: AccountId,
    pub reference: Reference,
    /// That of `receipt`, or `unknown` without one. A cancelled payment has a settled receipt of kind `cancel`.
    pub status: TransactionState,
    /// The node's finalized height.
    pub height: Height,
    /// The node searched every block from this height to `height`. It is 1 on a node with the whole history.
    pub known_from: Height,
    /// What became of the order, whereas `status` describes one transaction. It has no proof, so `proof=true` omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<PaymentView>,
    /// The receipt that consumed the reference.
    pub receipt: Option<ReceiptView>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<MerkleProof>,
    /// For a hold that was posted, voided or has expired: the receipt that released it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<ReceiptView>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release_proof: Option<MerkleProof>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentList {
    pub payments: Vec<PaymentStatus>,
}
