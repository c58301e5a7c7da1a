//! The tagged SHA-256 hashes of the specification.

use sha2::{Digest as _, Sha256};

use crate::records::Digest;

/// The first byte of every hash input (E5, E14 to E16).
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0,
    Node = 1,
    Accounts = 2,
    Bucket = 3,
    Window = 4,
    State = 5,
    Receipts = 6,
    Changes = 7,
    Transaction = 8,
}

/// Returns `H(tag ‖ parts)`.
#[inline]
pub fn hash_tagged(tag: Tag, parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    hasher.update([tag as u8]);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}
