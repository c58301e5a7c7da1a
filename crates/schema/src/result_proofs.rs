//! The proofs that follow the results of a binary submission with `proof=true`.

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{CertifiedHeader, ReceiptMultiproof};

/// The magic, and format version 1 as a `u16`.
const PROOFS_PREFIX: &[u8] = b"QLPF\x01\x00";
/// One answer proves the receipts of at most this many blocks, the highest ones.
pub const MAX_PROVED_BLOCKS: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProof {
    pub certified: CertifiedHeader,
    pub receipts: ReceiptMultiproof,
}

pub fn encode_proofs(proofs: &[BlockProof]) -> Vec<u8> {
    [PROOFS_PREFIX, &borsh::to_vec(proofs).expect("writing to a vector cannot fail")].concat()
}

/// Empty `bytes` hold no proofs. `None` if `bytes` are malformed, or exceed [`MAX_PROVED_BLOCKS`].
pub fn decode_proofs(bytes: &[u8]) -> Option<Vec<BlockProof>> {
    if bytes.is_empty() {
        return Some(Vec::new());
    }
    let proofs: Vec<BlockProof> = borsh::from_slice(bytes.strip_prefix(PROOFS_PREFIX)?).ok()?;
    (proofs.len() <= MAX_PROVED_BLOCKS).then_some(proofs)
}
