//! Slots of the hold table (V4, V34) as JSON: batch records and open holds.

use qledger_types::merkle::RecordProof;
use qledger_types::{AccountId, Hash, HashTag, Height, Hold, PaymentId, ReadCertificate, RecordDigest, Reference};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, MerkleProof, SupplyView};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SlotKey {
    pub from: AccountId,
    /// The `record_id` of a batch record, or the `reference` of a hold.
    pub reference: Reference,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchRecordView {
    pub digest: RecordDigest,
    /// Of the body that stored it.
    pub created_ms: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenHoldView {
    pub to: AccountId,
    pub amount: Amount,
    pub expires_ms: u64,
}

/// Exactly one of `record` and `hold` is present.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotView {
    pub from: AccountId,
    pub reference: Reference,
    pub record: Option<BatchRecordView>,
    pub hold: Option<OpenHoldView>,
    /// Absent, like `proof`, for a member's token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_index: Option<u32>,
    /// Leads from the slot to `holds_root`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<MerkleProof>,
}

impl SlotView {
    pub fn new(slot: &Hold, proof: Option<(u32, RecordProof<Hold>)>) -> Self {
        let record =
            slot.get_record().map(|record| BatchRecordView { digest: record.digest, created_ms: record.created_ms });
        let hold =
            OpenHoldView { to: slot.to.get(), amount: Amount(slot.amount.get()), expires_ms: slot.expires_ms.get() };
        let (from, reference, hold) = (slot.from.get(), slot.reference, slot.get_id().map(|_| hold));
        let (slot_index, proof) = proof.map(|(index, proof)| (index, proof.into())).unzip();
        Self { from, reference, record, hold, slot_index, proof }
    }

    /// The slot, if `holds_root` commits to it and it has the sender and the slot reference of `id`.
    pub fn verify_proof(&self, id: PaymentId, holds_root: &Hash) -> Option<Hold> {
        let (slot, root) =
            self.proof.as_ref()?.to_record_proof::<Hold>()?.open(HashTag::Holds, self.slot_index?.into())?;
        (root == *holds_root && slot.get_slot_id() == Some(id)).then_some(slot)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotList {
    /// The finalized height of the state that was read.
    pub height: Height,
    /// Leads from `holds_root` to the state root of `height`. Null under rule version 1, and for a member's token.
    pub state: Option<SupplyView>,
    /// One for each requested key, in order. Null says that the state has no such slot, and has no proof.
    pub slots: Vec<Option<SlotView>>,
    /// For a member's token, in place of the proofs. Together they cover every slot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub certificates: Vec<ReadCertificate>,
}
