//! Decides, without I/O, whether a certified header is in the history of the head (K3, K5).

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::{AncestryProof, Hash, Height};

use crate::VerifiedHeader;

const MAX_CACHED_LEAVES: usize = 4096;

/// Unverified. Each may come from any node, and be for any heights.
pub(crate) type Proofs = [Arc<AncestryProof>];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relation {
    /// The lower block is an ancestor of the higher one.
    Linked,
    /// The higher block has another ancestor at that height.
    Diverged,
    /// It takes a proof for these heights to tell.
    Unproved([Height; 2]),
    /// The lower block precedes the accumulator.
    BeforeAccumulator,
}

/// The leaves that are proved to be in the head's accumulator.
#[derive(Default)]
pub(crate) struct ProvedLeaves(BTreeMap<Height, Hash>);

/// The leaves that one of `proofs` proves to `descendant`, if they include that of `height`.
fn find_leaves(proofs: &Proofs, height: Height, descendant: &VerifiedHeader) -> Option<BTreeMap<Height, Hash>> {
    let ancestors = descendant.ancestors?;
    let proved = proofs.iter().rev().filter_map(|proof| proof.verify_leaves(descendant.height, &ancestors));
    proved.map(BTreeMap::from_iter).find(|leaves| leaves.contains_key(&height))
}

/// Whether `proof` proves a leaf of `height` to `descendant`.
pub(crate) fn has_link(proof: &Arc<AncestryProof>, height: Height, descendant: &VerifiedHeader) -> bool {
    find_leaves(std::slice::from_ref(proof), height, descendant).is_some()
}

/// The heights at which the subtrees of `proof` end. Only their headers can verify it.
fn list_end_heights(proof: &AncestryProof, first_height: Height) -> impl Iterator<Item = Height> {
    proof.subtrees.iter().scan(first_height, |height, subtree| {
        *height = height.checked_add(1u64.checked_shl(subtree.level.into())?)?;
        Some(*height)
    })
}

impl ProvedLeaves {
    pub fn contains_header(&self, header: &VerifiedHeader) -> bool {
        self.0.get(&header.height) == Some(&header.compute_leaf())
    }

    fn insert_leaves(&mut self, leaves: BTreeMap<Height, Hash>) {
        self.0.extend(leaves);
        while self.0.len() > MAX_CACHED_LEAVES {
            self.0.pop_first();
        }
    }

    /// Relates `head` to the higher `header`. If they are linked, `header` must become the head.
    pub fn relate_higher(&mut self, head: &VerifiedHeader, header: &VerifiedHeader, proofs: &Proofs) -> Relation {
        let get_first_height = |header: &VerifiedHeader| header.ancestors.map(|ancestors| ancestors.first_height);
        // A chain keeps its accumulator, so a header cannot avoid the proof by naming another one.
        if head.ancestors.is_some() && get_first_height(head) != get_first_height(header) {
            return Relation::Diverged;
        }
        if !header.commits_to(head.height) {
            return Relation::BeforeAccumulator;
        }
        match find_leaves(proofs, head.height, header) {
            None => Relation::Unproved([head.height, header.height]),
            Some(leaves) if leaves[&head.height] != head.compute_leaf() => Relation::Diverged,
            Some(leaves) => {
                self.insert_leaves(leaves);
                Relation::Linked
            }
        }
    }

    /// Relates the lower `header` to `head`. `linked` has headers that are known to be in the head's history.
    pub fn relate_lower(
        &mut self,
        head: &VerifiedHeader,
        header: &VerifiedHeader,
        linked: &BTreeMap<Height, VerifiedHeader>,
        proofs: &Proofs,
    ) -> Relation {
        let height = header.height;
        let Some(ancestors) = head.ancestors.filter(|_| head.commits_to(height)) else {
            return Relation::BeforeAccumulator;
        };
        let verify_proof = |proof: &Arc<AncestryProof>| {
            let end_heights = list_end_heights(proof, ancestors.first_height).filter(|end_height| *end_height > height);
            let descendant = end_heights.filter_map(|end_height| linked.get(&end_height)).last()?;
            find_leaves(std::slice::from_ref(proof), height, descendant)
        };
        let leaf = self.0.get(&height).copied().or_else(|| {
            let leaves = proofs.iter().rev().find_map(verify_proof)?;
            let leaf = leaves[&height];
            self.insert_leaves(leaves);
            Some(leaf)
        });
        match leaf {
            None => Relation::Unproved([height, head.height]),
            Some(leaf) if leaf == header.compute_leaf() => Relation::Linked,
            Some(_) => Relation::Diverged,
        }
    }
}
