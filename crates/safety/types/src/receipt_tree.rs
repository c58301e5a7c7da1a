//! The commitment to a block's receipts, and its proofs (E16, V22, V64).

use rayon::prelude::*;
use zerocopy::IntoBytes;

use crate::merkle::{self, GROUP_SIZE, RecordProof, RecordTree};
use crate::receipt_opening::{
    SIDE_DIGEST_BYTES, concatenate_parts, encode_balances, encode_position, encode_side, get_blinder,
};
use crate::{Hash, HashTag, OpenedReceipt, Opening, PUBLIC_RECEIPT_BYTES, Receipt, ReceiptMultiproof, Salt, Sides};

/// A power of two, so that each chunk is a subtree. Its digests stay in the cache.
const CHUNK_RECEIPTS: usize = 4096;

/// How a block's rule version forms the leaves of its receipts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReceiptScheme {
    /// Version 1 (E16).
    Grouped,
    /// Versions 2 and 3 (V22).
    Salted(Salt),
    /// Version 4 (V64).
    Blinded(Salt),
}

impl ReceiptScheme {
    pub fn get_salt(&self) -> Option<&Salt> {
        match self {
            Self::Grouped => None,
            Self::Salted(salt) | Self::Blinded(salt) => Some(salt),
        }
    }

    /// Opens both sides. `None` for a receipt that shares its leaf.
    fn build_opening(&self, index: u32) -> Option<Opening> {
        match self {
            Self::Grouped => None,
            Self::Salted(salt) => Some(Opening::from_salt(salt)),
            Self::Blinded(salt) => Some(Opening::from_position(salt, index)),
        }
    }

    fn hash_leaves(&self, first_index: u32, receipts: &[Receipt]) -> Vec<Hash> {
        let indexes = (first_index..).take(receipts.len());
        let public_parts = receipts.iter().map(|receipt| &receipt.as_bytes()[..PUBLIC_RECEIPT_BYTES]);
        match self {
            Self::Grouped => merkle::hash_leaves(receipts, GROUP_SIZE),
            Self::Salted(salt) => {
                let balances = indexes.zip(receipts).map(|(index, receipt)| encode_balances(salt, index, receipt));
                let digests = hash_inputs(HashTag::Balances, balances);
                let encode_leaf =
                    |(public_part, digest): (_, &Hash)| concatenate_parts::<104>(&[public_part, &digest.0]);
                hash_inputs(HashTag::Leaf, public_parts.zip(&digests).map(encode_leaf))
            }
            Self::Blinded(salt) => {
                let blinders = hash_inputs(HashTag::Blinders, indexes.map(|index| encode_position(salt, index)));
                let [senders, recipients] = [0, 1].map(|side| {
                    let encode = |(blinders, receipt)| encode_side(get_blinder(blinders, side), receipt, side);
                    hash_inputs(HashTag::Side, blinders.iter().zip(receipts).map(encode))
                });
                let encode_leaf = |(public_part, (sender, recipient)): (_, (&Hash, &Hash))| {
                    let (sender, recipient) = (&sender.0[..SIDE_DIGEST_BYTES], &recipient.0[..SIDE_DIGEST_BYTES]);
                    concatenate_parts::<112>(&[public_part, sender, recipient])
                };
                hash_inputs(HashTag::Leaf, public_parts.zip(senders.iter().zip(&recipients)).map(encode_leaf))
            }
        }
    }

    pub fn compute_root(&self, receipts: &[Receipt]) -> Hash {
        if *self == Self::Grouped {
            return merkle::commit_records(HashTag::Receipts, receipts, GROUP_SIZE);
        }
        let hash_chunk = |(index, chunk): (usize, &[Receipt])| {
            merkle::compute_root(&self.hash_leaves((index * CHUNK_RECEIPTS) as u32, chunk))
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

fn hash_inputs(tag: HashTag, inputs: impl Iterator<Item: AsRef<[u8]>>) -> Vec<Hash> {
    let mut digests = Vec::with_capacity(inputs.size_hint().0);
    merkle::hash_many(tag, inputs, &mut digests);
    digests
}

/// Proves one receipt. With an opening, `proof.group` holds only that receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReceiptPath {
    /// `None` under rule version 1.
    pub opening: Option<Opening>,
    pub proof: RecordProof<Receipt>,
}

impl ReceiptPath {
    fn get_opened(&self, index: u32) -> Option<OpenedReceipt> {
        let &[receipt] = self.proof.group.as_slice() else { return None };
        Some(OpenedReceipt { index: index.into(), receipt, opening: self.opening? })
    }

    /// Returns the receipt at `index` and the `receipts_root` that the proof implies, or `None` if its shape is wrong.
    pub fn open(&self, index: u32) -> Option<(Receipt, Hash)> {
        if self.opening.is_none() {
            return self.proof.open(HashTag::Receipts, index.into());
        }
        let (opened, RecordProof { record_count, siblings, .. }) = (self.get_opened(index)?, &self.proof);
        let root = merkle::fold_siblings(opened.compute_leaf()?, index.into(), *record_count, siblings)?;
        Some((opened.receipt, merkle::seal_root(HashTag::SaltedReceipts, *record_count, &root)))
    }

    /// See [`OpenedReceipt::conceal_sides`]. `None` under rule version 1, whose leaves hold several receipts.
    pub fn conceal_sides(self, index: u32, readable: Sides) -> Option<Self> {
        let OpenedReceipt { receipt, opening, .. } = self.get_opened(index)?.conceal_sides(readable);
        Some(Self { opening: Some(opening), proof: RecordProof { group: vec![receipt], ..self.proof } })
    }
}

/// Every level of a block's receipt tree, for serving many proofs. Its methods take the list that it was built from.
pub struct ReceiptTree {
    scheme: ReceiptScheme,
    tree: RecordTree,
}

impl ReceiptTree {
    pub fn new(scheme: ReceiptScheme, receipts: &[Receipt]) -> Self {
        Self { scheme, tree: RecordTree::from_leaves(scheme.hash_leaves(0, receipts)) }
    }

    pub fn build_proof(&self, receipts: &[Receipt], index: usize) -> Option<ReceiptPath> {
        let opening = self.scheme.build_opening(index as u32);
        let proof = match opening {
            None => self.tree.build_proof(receipts, index)?,
            Some(_) => RecordProof {
                record_count: receipts.len() as u64,
                group: vec![*receipts.get(index)?],
                siblings: self.tree.list_siblings(index),
            },
        };
        Some(ReceiptPath { opening, proof })
    }

    /// `indexes` must ascend strictly. `None` if one is out of range, and under rule version 1.
    pub fn build_multiproof(&self, receipts: &[Receipt], indexes: &[u32]) -> Option<ReceiptMultiproof> {
        let open_receipt = |&index: &u32| {
            let (receipt, opening) = (*receipts.get(index as usize)?, self.scheme.build_opening(index)?);
            Some(OpenedReceipt { index: index.into(), receipt, opening })
        };
        Some(ReceiptMultiproof {
            receipt_count: receipts.len() as u32,
            receipts: indexes.iter().map(open_receipt).collect::<Option<_>>()?,
            siblings: self.tree.list_shared_siblings(indexes.iter().copied()),
        })
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    const SALT: Salt = Salt([7; 16]);

    #[test]
    fn root_of_parallel_chunks_equals_that_of_the_whole_tree() {
        for scheme in [ReceiptScheme::Salted(SALT), ReceiptScheme::Blinded(SALT)] {
            for count in [CHUNK_RECEIPTS, CHUNK_RECEIPTS + 1, 3 * CHUNK_RECEIPTS - 5] {
                let receipts = vec![Receipt::new_zeroed(); count];
                let proof = ReceiptTree::new(scheme, &receipts).build_proof(&receipts, 0).unwrap();
                assert_eq!(proof.open(0).unwrap().1, scheme.compute_root(&receipts));
            }
        }
    }

    #[test]
    fn concealed_proof_has_the_same_root_and_holds_no_secret_of_a_concealed_side() {
        let mut receipt = Receipt::new_zeroed();
        receipt.as_mut_bytes()[PUBLIC_RECEIPT_BYTES..].fill(9);
        let (receipts, scheme) = ([receipt; 3], ReceiptScheme::Blinded(SALT));
        let full = ReceiptTree::new(scheme, &receipts).build_proof(&receipts, 1).unwrap();
        for readable in [[false, false], [false, true], [true, false], [true, true]] {
            let path = full.clone().conceal_sides(1, readable).unwrap();
            assert_eq!(path.open(1), Some((receipt.conceal_sides(readable), scheme.compute_root(&receipts))));
            let has_blinder =
                |start: usize| path.opening.unwrap().0[start..][..16] == full.opening.unwrap().0[start..][..16];
            assert_eq!([1, 21].map(has_blinder), readable);
        }

        let scheme = ReceiptScheme::Salted(SALT);
        let full = ReceiptTree::new(scheme, &receipts).build_proof(&receipts, 1).unwrap();
        let path = full.conceal_sides(1, [true, true]).unwrap();
        assert_eq!(path.open(1), Some((receipt.conceal_sides([false; 2]), scheme.compute_root(&receipts))));
        assert_eq!(path.opening.unwrap().get_salt(), None);
    }
}
