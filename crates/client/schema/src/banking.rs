//! Assets, credit limits, and receipts by their position, as JSON.

use qledger_types::merkle::RecordProof;
use qledger_types::{AccountId, AssetId, CreditRecord, Hash, HashTag, Hold, PaymentId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, MerkleProof, ReceiptView, StateView, SupplyView, TransactionRequest};

/// Leads from a slot of the hold table to `holds_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotProof {
    pub slot_index: u32,
    pub proof: MerkleProof,
}

impl SlotProof {
    pub fn new(slot_index: u32, proof: RecordProof<Hold>) -> Self {
        Self { slot_index, proof: proof.into() }
    }

    /// The slot, if `holds_root` commits to it and [`Hold::get_slot_id`] is `id`.
    pub fn open_slot(&self, id: PaymentId, holds_root: &Hash) -> Option<Hold> {
        let (slot, root) = self.proof.to_record_proof::<Hold>()?.open(HashTag::Holds, self.slot_index.into())?;
        (root == *holds_root && slot.get_slot_id() == Some(id)).then_some(slot)
    }
}

/// An account's credit (V54). The account's own funds are its balance and holds less `granted`, and may be negative.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreditView {
    pub limit: Amount,
    /// The credit that the balance includes. Its part above `limit` cannot be spent.
    pub granted: Amount,
    /// After this block time the limit counts as 0. 0 means never.
    pub expires_ms: u64,
}

impl From<CreditRecord> for CreditView {
    fn from(CreditRecord { granted, limit, expires_ms, .. }: CreditRecord) -> Self {
        Self { limit: Amount(limit), granted: Amount(granted), expires_ms }
    }
}

/// Leads from a credit record to the state root of its account's height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreditProof {
    pub state: SupplyView,
    pub slot: SlotProof,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetView {
    pub id: AssetId,
    /// Null, like `scale`, until the operators have named asset 0.
    pub code: Option<String>,
    pub scale: Option<u8>,
    pub issuer: Option<AccountId>,
    /// The sum of its balances and holds, which includes granted credit.
    pub supply: Amount,
    /// Proves the supply record. Null for asset 0, whose supply is in the list's `state`, for one that has none,
    /// and for a member's token.
    pub record: Option<SlotProof>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetList {
    /// The height of the supplies, and the inputs of its state root.
    pub state: StateView,
    pub assets: Vec<AssetView>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvedReceipt {
    pub receipt: ReceiptView,
    /// Leads from the receipt to the `receipts_root` of its block.
    pub proof: MerkleProof,
    /// With `transaction=true`, unless the receipt is a release. The hash of its body is the receipt's id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction: Option<TransactionRequest>,
    /// With `transaction`, the 176 bytes of the signed transaction (E5), in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoded_transaction: Option<String>,
}
