//! The accumulator against E14's tree, and its proofs against altered input.

use std::collections::BTreeSet;

use qledger_types::merkle::compute_root;
use qledger_types::{Accumulator, AncestorRoot, AncestryProof, Hash, HashTag, Subtree, SubtreeRoot, encode};

const FIRST_HEIGHT: u64 = 7;

fn build_leaves(leaf_count: u64) -> Vec<Hash> {
    (0..leaf_count).map(|index| Hash::from_value(HashTag::Ancestor, &index)).collect()
}

fn build_proof(leaves: &[Hash], leaf_indexes: &[u64]) -> AncestryProof {
    let partition = Subtree::list_partition(leaves.len() as u64, &BTreeSet::from_iter(leaf_indexes.iter().copied()));
    let build_root = |subtree: Subtree| SubtreeRoot {
        level: subtree.level,
        root: compute_root(&leaves[subtree.first_index as usize..subtree.get_end_index() as usize]),
    };
    AncestryProof { subtrees: partition.into_iter().map(build_root).collect() }
}

fn build_root(leaves: &[Hash]) -> AncestorRoot {
    AncestorRoot { first_height: FIRST_HEIGHT, root: compute_root(leaves) }
}

#[test]
fn accumulator_has_the_merkle_root_and_survives_encoding() {
    let (leaves, mut accumulator) = (build_leaves(130), Accumulator::new(FIRST_HEIGHT));
    for (index, leaf) in leaves.iter().enumerate() {
        accumulator.append_leaf(*leaf);
        accumulator = borsh::from_slice(&encode(&accumulator)).unwrap();
        assert_eq!(accumulator.compute_root(), build_root(&leaves[..=index]));
    }
}

#[test]
fn proof_links_every_pair_of_its_heights() {
    let leaves = build_leaves(37);
    for (lower, higher) in (0..37).flat_map(|higher| (0..higher).map(move |lower| (lower, higher))) {
        let (proof, root) = (build_proof(&leaves, &[lower, higher]), build_root(&leaves[..higher as usize]));
        let leaf = proof.verify_leaf(FIRST_HEIGHT + lower, FIRST_HEIGHT + higher, &root);
        assert_eq!(leaf, Some(leaves[lower as usize]), "{lower} under {higher}");
    }
}

#[test]
fn altered_proof_proves_no_other_leaf() {
    let leaves = build_leaves(22);
    let (bytes, root) = (encode(&build_proof(&leaves, &[5, 20])), build_root(&leaves));
    for (offset, value) in (0..bytes.len()).flat_map(|offset| [0, 1, 2, 3, 63, 64, 255].map(|value| (offset, value))) {
        let mut altered = bytes.clone();
        altered[offset] = value;
        let proof = borsh::from_slice::<AncestryProof>(&altered).ok();
        let proved = proof.and_then(|proof| proof.verify_leaves(FIRST_HEIGHT + 22, &root));
        assert_eq!(proved.is_some(), altered == bytes, "byte {offset} is {value}");
    }
}
