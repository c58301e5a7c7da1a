//! The proofs that follow the results of a binary submission or lookup with `proof=true`.

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{AbsenceProof, CertifiedHeader, Height, ReadCertificate, ReceiptMultiproof};
use serde::{Deserialize, Serialize};

use crate::MAX_SUBMISSION_TRANSACTIONS;

/// The magic, and format version 3 as a `u16`.
const PROOFS_PREFIX: &[u8] = b"QLPF\x03\x00";
/// The magic and the version of a member's receipts of one block. A [`ReceiptMultiproof`] follows.
const OWN_RECEIPTS_PREFIX: &[u8] = b"QLRP\x01\x00";
/// One answer has the receipts of at most this many blocks, and as many proofs of absence. They are those of its first
/// results, so a client that repeats the request with the others makes progress.
pub const MAX_PROVED_BLOCKS: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProof {
    pub certified: CertifiedHeader,
    pub receipts: ReceiptMultiproof,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Absence {
    /// Covers every expired order of the answer whose key the block sealed.
    Proved(AbsenceProof),
    /// For a member's token. It lists the keys that it covers.
    Certified(ReadCertificate),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockAbsence {
    pub certified: CertifiedHeader,
    pub proof: Absence,
}

/// The position of a receipt with the sender and reference of a result's order, but not its key (O8).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OtherReceipt {
    pub result_index: u32,
    pub height: Height,
    pub index: u32,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultProofs {
    /// The own receipts and those of `other_receipts`, by ascending height.
    pub blocks: Vec<BlockProof>,
    /// By ascending height.
    pub absences: Vec<BlockAbsence>,
    /// By ascending `result_index`, also those that `blocks` omits.
    pub other_receipts: Vec<OtherReceipt>,
}

pub fn encode_proofs(proofs: &ResultProofs) -> Vec<u8> {
    [PROOFS_PREFIX, &borsh::to_vec(proofs).expect("writing to a vector cannot fail")].concat()
}

/// Empty `bytes` hold no proofs. `None` if `bytes` are malformed, or a list exceeds its limit.
pub fn decode_proofs(bytes: &[u8]) -> Option<ResultProofs> {
    if bytes.is_empty() {
        return Some(ResultProofs::default());
    }
    let proofs: ResultProofs = borsh::from_slice(bytes.strip_prefix(PROOFS_PREFIX)?).ok()?;
    let block_count = proofs.blocks.len().max(proofs.absences.len());
    (block_count <= MAX_PROVED_BLOCKS && proofs.other_receipts.len() <= MAX_SUBMISSION_TRANSACTIONS).then_some(proofs)
}

pub fn encode_own_receipts(proof: &ReceiptMultiproof) -> Vec<u8> {
    [OWN_RECEIPTS_PREFIX, &qledger_types::encode(proof)].concat()
}

pub fn decode_own_receipts(bytes: &[u8]) -> Option<ReceiptMultiproof> {
    borsh::from_slice(bytes.strip_prefix(OWN_RECEIPTS_PREFIX)?).ok()
}
