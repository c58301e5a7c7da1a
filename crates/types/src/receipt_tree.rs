//! The commitment to a block's receipts, and its proofs. A block has a salt exactly under rule version 2 (E16, V22).

use rayon::prelude::*;
use zerocopy::IntoBytes;

use crate::merkle::{self, GROUP_SIZE, RecordProof, RecordTree};
use crate::{Hash, HashTag, Receipt, Salt};

/// The bytes of a receipt before its balances and entry counts.
pub const PUBLIC_RECEIPT_BYTES: usize = 72;
/// A power of two, so that each chunk is a subtree. Its digests stay in the cache.
const CHUNK_RECEIPTS: usize = 4096;

fn encode_balances(salt: &Salt, index: u32, receipt: &Receipt) -> [u8; 52] {
    let mut input = [0; 52];
    input[..16].copy_from_slice(&salt.0);
    input[16..20].copy_from_slice(&index.to_le_bytes());
    input[20..].copy_from_slice(&receipt.as_bytes()[PUBLIC_RECEIPT_BYTES..]);
    input
}

pub(crate) fn encode_leaf(receipt: &Receipt, balances_digest: &Hash) -> [u8; size_of::<Receipt>()] {
    let mut input: [u8; size_of::<Receipt>()] = zerocopy::transmute!(*receipt);
    input[PUBLIC_RECEIPT_BYTES..].copy_from_slice(&balances_digest.0);
    input
}

pub fn compute_balances_digest(salt: &Salt, index: u32, receipt: &Receipt) -> Hash {
    Hash::from_parts(HashTag::Balances, &[&encode_balances(salt, index, receipt)])
}

fn hash_salted_leaves(salt: &Salt, first_index: u32, receipts: &[Receipt]) -> Vec<Hash> {
    let (mut digests, mut leaves) = (Vec::with_capacity(receipts.len()), Vec::with_capacity(receipts.len()));
    let balances = (first_index..).zip(receipts).map(|(index, receipt)| encode_balances(salt, index, receipt));
    merkle::hash_many(HashTag::Balances, balances, &mut digests);
    let inputs = receipts.iter().zip(&digests).map(|(receipt, digest)| encode_leaf(receipt, digest));
    merkle::hash_many(HashTag::Leaf, inputs, &mut leaves);
    leaves
}

pub fn compute_receipts_root(salt: Option<&Salt>, receipts: &[Receipt]) -> Hash {
    match salt {
        None => merkle::commit_records(HashTag::Receipts, receipts, GROUP_SIZE),
        Some(salt) => {
            let hash_chunk = |(index, chunk): (usize, &[Receipt])| {
                merkle::compute_root(&hash_salted_leaves(salt, (index * CHUNK_RECEIPTS) as u32, chunk))
            };
            // A small block wakes no other thread.
            let root = match receipts.len() {
                0..=CHUNK_RECEIPTS => hash_chunk((0, receipts)),
                _ => merkle::compute_root(
                    &receipts.par_chunks(CHUNK_RECEIPTS).enumerate().map(hash_chunk).collect::<Vec<_>>(),
                ),
            };
            merkle::seal_root(HashTag::SaltedReceipts, receipts.len() as u64, &root)
        }
    }
}

/// The `receipts_root` that a proof for a third party implies. It ignores the balances and entry counts of `receipt`.
pub fn open_private_proof(
    receipt: &Receipt,
    balances_digest: &Hash,
    index: u32,
    receipt_count: u64,
    siblings: &[Hash],
) -> Option<Hash> {
    let leaf = Hash::from_parts(HashTag::Leaf, &[&encode_leaf(receipt, balances_digest)]);
    let root = merkle::fold_siblings(leaf, index.into(), receipt_count, siblings)?;
    Some(merkle::seal_root(HashTag::SaltedReceipts, receipt_count, &root))
}

/// Proves a whole receipt to a member. With a salt, `proof.group` holds only that receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReceiptPath {
    pub salt: Option<Salt>,
    pub proof: RecordProof<Receipt>,
}

impl ReceiptPath {
    /// Returns the receipt at `index` and the `receipts_root` that the proof implies, or `None` if its shape is wrong.
    pub fn open(&self, index: u32) -> Option<(Receipt, Hash)> {
        let Some(salt) = &self.salt else { return self.proof.open(HashTag::Receipts, index.into()) };
        let RecordProof { record_count, group, siblings } = &self.proof;
        let [receipt] = group.as_slice() else { return None };
        let balances_digest = compute_balances_digest(salt, index, receipt);
        Some((*receipt, open_private_proof(receipt, &balances_digest, index, *record_count, siblings)?))
    }
}

/// Every level of a block's receipt tree, for serving many proofs.
pub struct ReceiptTree {
    salt: Option<Salt>,
    tree: RecordTree,
}

impl ReceiptTree {
    pub fn new(salt: Option<&Salt>, receipts: &[Receipt]) -> Self {
        let tree = match salt {
            None => RecordTree::new(receipts),
            Some(salt) => RecordTree::from_leaves(hash_salted_leaves(salt, 0, receipts)),
        };
        Self { salt: salt.copied(), tree }
    }

    /// `receipts` must be the list that the tree was built from.
    pub fn build_proof(&self, receipts: &[Receipt], index: usize) -> Option<ReceiptPath> {
        let proof = match self.salt {
            None => self.tree.build_proof(receipts, index)?,
            Some(_) => RecordProof {
                record_count: receipts.len() as u64,
                group: vec![*receipts.get(index)?],
                siblings: self.tree.list_siblings(index),
            },
        };
        Some(ReceiptPath { salt: self.salt, proof })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_of_parallel_chunks_equals_that_of_the_whole_tree() {
        for count in [CHUNK_RECEIPTS, CHUNK_RECEIPTS + 1, 3 * CHUNK_RECEIPTS - 5] {
            let receipts: Vec<Receipt> = vec![zerocopy::FromZeros::new_zeroed(); count];
            let proof = ReceiptTree::new(Some(&Salt::ZERO), &receipts).build_proof(&receipts, 0).unwrap();
            assert_eq!(proof.open(0).unwrap().1, compute_receipts_root(Some(&Salt::ZERO), &receipts));
        }
    }
}
