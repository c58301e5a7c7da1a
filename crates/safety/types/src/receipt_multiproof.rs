//! One proof for several receipts of a block from rule version 2 on. Consecutive receipts need few siblings.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{self, fold_nodes};
use crate::{Hash, HashTag, OpenedReceipt, Receipt};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptMultiproof {
    pub receipt_count: u32,
    /// By ascending index.
    pub receipts: Vec<OpenedReceipt>,
    /// The digests that the receipts do not determine, by level from the leaves up, then by position.
    pub siblings: Vec<Hash>,
}

impl ReceiptMultiproof {
    /// Returns the receipts in ascending index, or `None` unless the proof has one and implies `receipts_root`.
    pub fn verify_receipts(&self, receipts_root: &Hash) -> Option<Vec<(u32, Receipt)>> {
        let leaves = self.receipts.iter().map(|opened| Some((opened.index.get(), opened.compute_leaf()?)));
        let (leaves, mut siblings) = (leaves.collect::<Option<_>>()?, self.siblings.iter().copied());
        let root = fold_nodes(leaves, self.receipt_count, |_, _| siblings.next(), merkle::hash_pair)?;
        let root = merkle::seal_root(HashTag::SaltedReceipts, self.receipt_count.into(), &root);
        let receipts = self.receipts.iter().map(|opened| (opened.index.get(), opened.receipt));
        (root == *receipts_root && siblings.next().is_none()).then(|| receipts.collect())
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;
    use crate::{ReceiptScheme, ReceiptTree, Salt};

    const SCHEMES: [ReceiptScheme; 2] = [ReceiptScheme::Salted(Salt([7; 16])), ReceiptScheme::Blinded(Salt([7; 16]))];

    fn build_proof(scheme: ReceiptScheme, receipt_count: u32, indexes: &[u32]) -> (ReceiptMultiproof, Hash) {
        let build_receipt = |index: u32| Receipt { from: index.into(), ..Receipt::new_zeroed() };
        let receipts = Vec::from_iter((0..receipt_count).map(build_receipt));
        let proof = ReceiptTree::new(scheme, &receipts).build_multiproof(&receipts, indexes).unwrap();
        (proof, scheme.compute_root(&receipts))
    }

    #[test]
    fn every_subset_of_a_small_block_is_proved() {
        for (scheme, receipt_count) in SCHEMES.into_iter().flat_map(|scheme| (1..=11).map(move |count| (scheme, count)))
        {
            for mask in 1..1u32 << receipt_count {
                let indexes = Vec::from_iter((0..receipt_count).filter(|index| mask >> index & 1 == 1));
                let (proof, root) = build_proof(scheme, receipt_count, &indexes);
                let receipts = proof.verify_receipts(&root).unwrap();
                assert_eq!(Vec::from_iter(receipts.iter().map(|(_, receipt)| receipt.from.get())), indexes);
            }
        }
    }

    #[test]
    fn every_changed_byte_invalidates_the_proof() {
        for scheme in SCHEMES {
            let (mut proof, root) = build_proof(scheme, 13, &[2, 3, 4, 12]);
            for (opened, readable) in proof.receipts.iter_mut().zip([[false, false], [false, true], [true, false]]) {
                *opened = opened.conceal_sides(readable);
            }
            assert!(proof.verify_receipts(&root).is_some());
            let bytes = borsh::to_vec(&proof).unwrap();
            for offset in 0..bytes.len() {
                let mut changed = bytes.clone();
                changed[offset] ^= 1;
                let proof = borsh::from_slice::<ReceiptMultiproof>(&changed).ok();
                assert_eq!(proof.and_then(|proof| proof.verify_receipts(&root)), None, "offset {offset}");
            }
        }
    }
}
