//! Serves, checks and repairs the accumulator of the ledger's blocks (H5, H6). Every method reads the disk.

use std::sync::atomic::Ordering;

use qledger_types::merkle::{compute_root, hash_pair};
use qledger_types::{AncestryProof, BlockId, ChainTip, Hash, Height, Subtree, SubtreeRoot};

use super::Ledger;
use crate::ancestor_file::{build_nodes, select_leaves};
use crate::error::Result;

/// One read, and one response of a peer, covers at most this many levels: 1,024 hashes.
const ANCESTOR_PAGE_LEVELS: u8 = 10;
/// About 8 MiB of [`Ledger::export_ancestors`].
const MAX_EXPORTED_LEAVES: u64 = 1 << 18;

/// The result of checking the path to one leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SubtreeCheck {
    pub subtree: Subtree,
    /// Verified against the head.
    pub root: Hash,
    /// Otherwise the nodes below `root` are missing or damaged.
    pub is_intact: bool,
}

fn build_leaf(first_index: u64) -> Subtree {
    Subtree { level: 0, first_index }
}

/// The subtrees [`ANCESTOR_PAGE_LEVELS`] below `subtree`, or its leaves.
fn list_page(subtree: Subtree) -> impl Iterator<Item = Subtree> {
    let level = subtree.level.saturating_sub(ANCESTOR_PAGE_LEVELS);
    let first_indexes = (subtree.first_index..subtree.get_end_index()).step_by(1 << level);
    first_indexes.map(move |first_index| Subtree { level, first_index })
}

impl Ledger {
    /// Links those of `heights` that the accumulator has. `None` before rule version 4, or if a node of the accumulator
    /// is missing or damaged.
    pub fn prove_ancestry(&self, heights: impl IntoIterator<Item = Height>) -> Option<AncestryProof> {
        let accumulator = self.get_head().tip.build_accumulator()?;
        let indexes = heights.into_iter().filter_map(|height| height.checked_sub(accumulator.get_first_height()));
        let proof = self.shared.stores.ancestors.build_proof(&accumulator, &indexes.collect());
        self.shared.has_ancestor_damage.fetch_or(proof.is_none(), Ordering::Relaxed);
        proof
    }

    /// Whether the ledger's chain contains `block`. `None` if the accumulator does not tell.
    pub fn contains_block(&self, block: BlockId) -> Option<bool> {
        let tip = &self.get_head().tip;
        let ancestors = tip.build_accumulator()?.compute_root();
        let proof = self.prove_ancestry([block.height, tip.height])?;
        Some(proof.verify_leaf(block.height, tip.height + 1, &ancestors)? == block.compute_leaf())
    }

    /// Consecutive subtrees of the accumulator of `tip`, with each leaf from the page of `first_height` on. Omits the
    /// lower leaves if they exceed [`MAX_EXPORTED_LEAVES`], or if one is missing. `None` before rule version 4.
    pub fn export_ancestors(&self, tip: &ChainTip, first_height: Height) -> Option<Vec<SubtreeRoot>> {
        let accumulator = tip.build_accumulator()?;
        let (end_index, index) =
            (accumulator.get_leaf_count(), first_height.saturating_sub(accumulator.get_first_height()));
        let page_index = index.min(end_index - 1) >> ANCESTOR_PAGE_LEVELS << ANCESTOR_PAGE_LEVELS;
        let max_count = MAX_EXPORTED_LEAVES.min(end_index - page_index);
        let build_proof =
            |count| self.shared.stores.ancestors.build_proof(&accumulator, &(end_index - count..end_index).collect());
        let proof = (0..=max_count.ilog2()).find_map(|shift| build_proof(max_count >> shift))?;
        Some(proof.subtrees)
    }

    /// Durably stores the result of [`Self::export_ancestors`] if it leads to the head's accumulator.
    pub fn import_ancestors(&self, subtrees: Vec<SubtreeRoot>) -> Result<()> {
        let (tip, proof) = (&self.get_head().tip, AncestryProof { subtrees });
        let Some(accumulator) = tip.build_accumulator() else { return Ok(()) };
        if proof.verify_leaves(tip.height + 1, &accumulator.compute_root()).is_none() {
            return Ok(());
        }
        let (file, _guard) = (&self.shared.stores.ancestors, self.shared.stores.monitor.begin_write()?);
        let (mut peaks, mut first_index) = (Vec::<(Subtree, Hash)>::new(), 0);
        for SubtreeRoot { level, mut root } in proof.subtrees {
            if first_index == accumulator.get_leaf_count() {
                break;
            }
            let mut subtree = Subtree { level, first_index };
            file.write_nodes(subtree, &[root])?;
            while let Some((left, left_root)) = peaks.pop_if(|(left, _)| left.level == subtree.level) {
                (subtree, root) = (Subtree { level: left.level + 1, ..left }, hash_pair(&left_root, &root));
                file.write_nodes(subtree, &[root])?;
            }
            first_index = subtree.get_end_index();
            peaks.push((subtree, root));
        }
        file.sync_file()
    }

    /// Whether a proof has failed since the last call.
    pub fn take_ancestor_damage(&self) -> bool {
        self.shared.has_ancestor_damage.swap(false, Ordering::Relaxed)
    }

    pub fn sync_ancestors(&self) -> Result<()> {
        let _guard = self.shared.stores.monitor.begin_write()?;
        self.shared.stores.ancestors.sync_file()
    }

    /// For a peer: the roots of the page below `subtree`. `None` unless they lead to the stored root of `subtree`.
    pub fn read_ancestor_page(&self, subtree: Subtree) -> Option<Vec<Hash>> {
        subtree.is_within(self.get_head().tip.build_accumulator()?.get_leaf_count()).then_some(())?;
        let file = &self.shared.stores.ancestors;
        let roots = Vec::from_iter(list_page(subtree).map(|descendant| file.read_root(descendant)));
        (!roots.contains(&Hash::ZERO) && compute_root(&roots) == file.read_root(subtree)).then_some(roots)
    }

    /// Stores `roots` if they are the page below the subtree of `check`, and returns whether they are.
    pub fn insert_ancestor_page(&self, check: &SubtreeCheck, roots: &[Hash]) -> Result<bool> {
        let mut level = Vec::from_iter(list_page(check.subtree).zip(roots.iter().copied()));
        if roots.len() != list_page(check.subtree).count() || compute_root(roots) != check.root {
            return Ok(false);
        }
        let (file, _guard) = (&self.shared.stores.ancestors, self.shared.stores.monitor.begin_write()?);
        if check.subtree.level <= ANCESTOR_PAGE_LEVELS {
            return file.write_nodes(build_leaf(check.subtree.first_index), &build_nodes(roots)).map(|()| true);
        }
        while !level.is_empty() {
            level.iter().try_for_each(|(subtree, root)| file.write_nodes(*subtree, &[*root]))?;
            let build_parent = |[(left, left_root), (_, right_root)]: &[(Subtree, Hash); 2]| {
                (Subtree { level: left.level + 1, ..*left }, hash_pair(left_root, right_root))
            };
            level = level.as_chunks().0.iter().map(build_parent).collect();
        }
        Ok(true)
    }

    /// Verifies the nodes from the head's peak down to the page with the leaf before `end_index`, or with the last leaf.
    /// It repairs what the other nodes and the stored blocks determine. `None` if there is no such leaf.
    pub fn check_ancestors(&self, end_index: u64) -> Result<Option<SubtreeCheck>> {
        let Some(accumulator) = self.get_head().tip.build_accumulator() else { return Ok(None) };
        let peak = accumulator.list_peaks().take_while(|(peak, _)| peak.first_index < end_index).last();
        let Some((mut subtree, mut root)) = peak else { return Ok(None) };
        let (file, first_height) = (&self.shared.stores.ancestors, accumulator.get_first_height());
        let write_root = |subtree: Subtree, root: Hash| {
            let _guard = self.shared.stores.monitor.begin_write()?;
            if file.read_root(subtree) == root { Ok(()) } else { file.write_nodes(subtree, &[root]) }
        };
        write_root(subtree, root)?;
        while let Some(children) = subtree.split_children().filter(|_| subtree.level > ANCESTOR_PAGE_LEVELS) {
            let mut roots = children.map(|child| file.read_root(child));
            // Either child may be the damaged one, or both.
            if hash_pair(&roots[0], &roots[1]) != root {
                let [left, right] = children.map(|child| self.recompute_root(first_height, child));
                let candidates = [[left, Some(roots[1])], [Some(roots[0]), right], [left, right]];
                let mut pairs = candidates.into_iter().filter_map(|[left, right]| Some([left?, right?]));
                let Some(pair) = pairs.find(|[left, right]| hash_pair(left, right) == root) else {
                    return Ok(Some(SubtreeCheck { subtree, root, is_intact: false }));
                };
                roots = pair;
                children.into_iter().zip(roots).try_for_each(|(child, root)| write_root(child, root))?;
            }
            let side = usize::from(children[1].first_index < end_index);
            (subtree, root) = (children[side], roots[side]);
        }
        let (check, nodes) = (SubtreeCheck { subtree, root, is_intact: false }, self.read_page_nodes(subtree));
        let leaves = select_leaves(&nodes);
        let is_intact = (nodes.last() == Some(&root) && build_nodes(&leaves) == nodes)
            || self.insert_ancestor_page(&check, &leaves)?
            || self.insert_ancestor_page(&check, &self.correct_leaves(first_height, subtree, leaves))?;
        Ok(Some(SubtreeCheck { is_intact, ..check }))
    }

    /// Copies leaves of `subtree` from archived blocks, the highest first: all of a page, and otherwise up to a page of
    /// missing ones. [`Self::check_ancestors`] verifies them. Returns whether it has changed one.
    pub fn import_archived_leaves(&self, subtree: Subtree) -> Result<bool> {
        let (stores, accumulator) = (&self.shared.stores, self.get_head().tip.build_accumulator());
        let Some((archive, accumulator)) = stores.archive.get().zip(accumulator) else { return Ok(false) };
        let (archived_heights, first_height) = (archive.list_heights(), accumulator.get_first_height());
        let read_leaf = |index| stores.ancestors.read_root(build_leaf(index));
        let is_required = |index: &u64| {
            archived_heights.contains(&(first_height + index))
                && (subtree.level <= ANCESTOR_PAGE_LEVELS || read_leaf(*index) == Hash::ZERO)
        };
        let (indexes, mut has_changed) = ((subtree.first_index..subtree.get_end_index()).rev(), false);
        for index in indexes.filter(is_required).take(1 << ANCESTOR_PAGE_LEVELS) {
            let Some(block) = archive.read_block(first_height + index)? else { continue };
            let leaf = BlockId::from(&block.finalized.build_certified_header()).compute_leaf();
            let _guard = stores.monitor.begin_write()?;
            has_changed |= read_leaf(index) != leaf;
            stores.ancestors.write_nodes(build_leaf(index), &[leaf])?;
        }
        Ok(has_changed)
    }

    fn read_page_nodes(&self, subtree: Subtree) -> Vec<Hash> {
        self.shared.stores.ancestors.read_nodes(build_leaf(subtree.first_index), (2 << subtree.level) - 1)
    }

    /// Replaces each of `leaves` whose block, or its child, is stored.
    fn correct_leaves(&self, first_height: Height, subtree: Subtree, mut leaves: Vec<Hash>) -> Vec<Hash> {
        for (height, leaf) in (first_height + subtree.first_index..).zip(&mut leaves) {
            let read_header = |height| self.read_stored_header(height).ok().flatten();
            let block = match height {
                0 => Some(BlockId::from(&self.get_genesis().build_tip())),
                _ => read_header(height).map(|certified| BlockId::from(&certified)),
            };
            let block = block.or_else(|| Some(BlockId::from_parent(&read_header(height + 1)?.header)));
            *leaf = block.map_or(*leaf, |block| block.compute_leaf());
        }
        leaves
    }

    /// The root of `subtree` according to its leaves. `None` at the first page that lacks one.
    fn recompute_root(&self, first_height: Height, subtree: Subtree) -> Option<Hash> {
        if let Some([left, right]) = subtree.split_children().filter(|_| subtree.level > ANCESTOR_PAGE_LEVELS) {
            return Some(hash_pair(
                &self.recompute_root(first_height, left)?,
                &self.recompute_root(first_height, right)?,
            ));
        }
        let nodes = self.read_page_nodes(subtree);
        let mut leaves = select_leaves(&nodes);
        if nodes.last() != Some(&compute_root(&leaves)) {
            leaves = self.correct_leaves(first_height, subtree, leaves);
        }
        (!leaves.contains(&Hash::ZERO)).then(|| compute_root(&leaves))
    }
}
