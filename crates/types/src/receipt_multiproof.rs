//! One proof for several receipts of a block under rule version 2. Consecutive receipts need few siblings.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{self, list_sibling_positions};
use crate::receipt_tree::encode_leaf;
use crate::{Hash, HashTag, Receipt, ReceiptPath, Salt, compute_balances_digest};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptMultiproof {
    salt: [u8; size_of::<Salt>()],
    receipt_count: u32,
    /// Each with its index, in ascending order.
    receipts: Vec<(u32, [u8; size_of::<Receipt>()])>,
    /// The digests that the receipts do not determine, by level from the leaves up, then by position.
    siblings: Vec<Hash>,
}

/// Folds `nodes`, which are leaves in ascending position, to the root. `get_sibling` gets a level, and the node on it
/// whose sibling is missing.
fn fold_nodes<T: Copy>(
    mut nodes: Vec<(u32, T)>,
    leaf_count: u32,
    mut get_sibling: impl FnMut(usize, T) -> Option<T>,
    combine_pair: impl Fn(&T, &T) -> T,
) -> Option<T> {
    if !nodes.is_sorted_by(|left, right| left.0 < right.0) || nodes.last()?.0 >= leaf_count {
        return None;
    }
    let (mut level, mut width) = (0, leaf_count);
    while width > 1 {
        let mut children = std::mem::take(&mut nodes).into_iter().peekable();
        while let Some((position, node)) = children.next() {
            let parent = if position % 2 == 1 {
                combine_pair(&get_sibling(level, node)?, &node)
            } else if position + 1 == width {
                node
            } else {
                let right = children.next_if(|(next, _)| *next == position + 1).map(|(_, right)| right);
                combine_pair(&node, &right.or_else(|| get_sibling(level, node))?)
            };
            nodes.push((position / 2, parent));
        }
        (level, width) = (level + 1, width.div_ceil(2));
    }
    Some(nodes[0].1)
}

impl ReceiptMultiproof {
    /// Merges the paths of one block, given in ascending index. `None` if there are none, or they have no salt.
    pub fn from_paths(paths: &[(u32, ReceiptPath)]) -> Option<Self> {
        let (_, first) = paths.first()?;
        let (salt, receipt_count) = (first.salt?.0, first.proof.record_count.try_into().ok()?);
        let mut siblings = Vec::new();
        // Any path below a node holds that node's sibling.
        let copy_sibling = |level, path_index: usize| {
            let (index, ReceiptPath { proof, .. }) = &paths[path_index];
            let mut positions = list_sibling_positions((*index).into(), proof.record_count);
            siblings.push(*proof.siblings.get(positions.position(|(other, _)| other == level)?)?);
            Some(path_index)
        };
        let leaves = paths.iter().map(|(index, _)| *index).zip(0..).collect();
        fold_nodes(leaves, receipt_count, copy_sibling, |left, _| *left)?;
        let receipts = paths.iter().map(|(index, path)| (*index, zerocopy::transmute!(path.proof.group[0]))).collect();
        Some(Self { salt, receipt_count, receipts, siblings })
    }

    /// Returns the receipts in ascending index, or `None` unless the proof implies `receipts_root`.
    pub fn verify_receipts(&self, receipts_root: &Hash) -> Option<Vec<(u32, Receipt)>> {
        let receipts: Vec<(u32, Receipt)> =
            self.receipts.iter().map(|(index, bytes)| (*index, zerocopy::transmute!(*bytes))).collect();
        let leaves = receipts.iter().map(|(index, receipt)| {
            let balances_digest = compute_balances_digest(&Salt(self.salt), *index, receipt);
            (*index, Hash::from_parts(HashTag::Leaf, &[&encode_leaf(receipt, &balances_digest)]))
        });
        let mut siblings = self.siblings.iter().copied();
        let root = fold_nodes(leaves.collect(), self.receipt_count, |_, _| siblings.next(), merkle::hash_pair)?;
        let root = merkle::seal_root(HashTag::SaltedReceipts, self.receipt_count.into(), &root);
        (root == *receipts_root && siblings.next().is_none()).then_some(receipts)
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;
    use crate::{ReceiptTree, compute_receipts_root};

    fn build_proof(receipt_count: u32, indexes: &[u32]) -> (ReceiptMultiproof, Hash) {
        let build_receipt = |index: u32| Receipt { from: index.into(), ..Receipt::new_zeroed() };
        let (salt, receipts) = (Salt([7; 16]), Vec::from_iter((0..receipt_count).map(build_receipt)));
        let tree = ReceiptTree::new(Some(&salt), &receipts);
        let paths = indexes.iter().map(|index| (*index, tree.build_proof(&receipts, *index as usize).unwrap()));
        (ReceiptMultiproof::from_paths(&Vec::from_iter(paths)).unwrap(), compute_receipts_root(Some(&salt), &receipts))
    }

    #[test]
    fn every_subset_of_a_small_block_is_proved() {
        for receipt_count in 1..=11 {
            for mask in 1..1u32 << receipt_count {
                let indexes = Vec::from_iter((0..receipt_count).filter(|index| mask >> index & 1 == 1));
                let (proof, root) = build_proof(receipt_count, &indexes);
                let receipts = proof.verify_receipts(&root).unwrap();
                assert_eq!(Vec::from_iter(receipts.iter().map(|(_, receipt)| receipt.from.get())), indexes);
            }
        }
    }

    #[test]
    fn every_changed_byte_invalidates_the_proof() {
        let (proof, root) = build_proof(13, &[2, 3, 4, 12]);
        let bytes = borsh::to_vec(&proof).unwrap();
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            let proof = borsh::from_slice::<ReceiptMultiproof>(&changed).ok();
            assert_eq!(proof.and_then(|proof| proof.verify_receipts(&root)), None, "offset {offset}");
        }
    }
}
