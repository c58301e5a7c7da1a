//! The account tree of a partial state (X12): the branch roots and all their ancestors, which is one byte per account.
//!
//! The nodes are in tiles, each a perfect subtree in one allocation, so a task borrows its own range of tiles. A block
//! writes in place and logs only the previous branch roots. A discard hashes their paths again.

use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch, hash_chunks};
use crate::parallel::process_chunks;
use crate::prefetch::prefetch_line;
use crate::records::{Change, U32, count_changes_below};
use anyhow::Result;
use bytemuck::Zeroable;
use rayon::prelude::*;
use std::collections::VecDeque;

const TILE_HEIGHT: usize = 10;
const TILE_LEAVES: usize = 1 << TILE_HEIGHT;
/// The roots of one tier's tiles are the leaves of the next. Three tiers cover `MAX_ACCOUNTS`.
const TIER_COUNT: usize = 3;
const CHANGES_PER_TASK: usize = 512;

/// A binary heap: the root has index 1, and leaf `i` has index `TILE_LEAVES + i`. Siblings share a cache line.
#[derive(Zeroable)]
#[repr(C, align(64))]
struct Tile([Digest; 2 * TILE_LEAVES]);

impl Tile {
    /// Computes every ancestor of the first `leaf_count` leaves.
    fn hash_levels(&mut self, leaf_count: usize) {
        for height in 0..TILE_HEIGHT {
            let (upper, level) = self.0.split_at_mut(TILE_LEAVES >> height);
            let (pairs, unpaired) = level[..leaf_count.div_ceil(1 << height)].as_chunks::<2>();
            let parents = &mut upper[TILE_LEAVES >> (height + 1)..];
            hash_chunks(Tag::Pair, pairs.as_flattened().as_flattened(), size_of::<[Digest; 2]>(), parents);
            parents[pairs.len()..][..unpaired.len()].copy_from_slice(unpaired);
        }
    }
}

/// Returns the tile index and the heap index of the node at `position` of the level `height` above the leaves.
#[inline(always)]
fn locate_node(height: usize, position: u32) -> (usize, usize) {
    let width = TILE_LEAVES >> height;
    (position as usize >> (TILE_HEIGHT - height), width | (position as usize & (width - 1)))
}

#[derive(Default)]
struct Tier {
    tiles: Vec<Box<Tile>>,
    leaf_count: u32,
}

impl Tier {
    fn resize_tier(&mut self, leaf_count: u32) {
        self.leaf_count = leaf_count;
        self.tiles.resize_with((leaf_count as usize).div_ceil(TILE_LEAVES), bytemuck::zeroed_box);
    }

    /// Swaps the ascending `changes` with their leaves, and returns the new roots of their tiles.
    fn write_leaves(&mut self, mut changes: &mut [Change<Digest>]) -> Vec<Change<Digest>> {
        let get_tile_index = |change: &Change<Digest>| change.id.get() as usize / TILE_LEAVES;
        let (mut tasks, mut tiles, mut first_tile_index) = (Vec::new(), self.tiles.as_mut_slice(), 0);
        while !changes.is_empty() {
            let end = get_tile_index(&changes[changes.len().min(CHANGES_PER_TASK) - 1]) + 1;
            let (task_changes, task_tiles);
            (task_changes, changes) = changes.split_at_mut(count_changes_below(changes, (end * TILE_LEAVES) as u32));
            (task_tiles, tiles) = tiles.split_at_mut(end - first_tile_index);
            tasks.push((TileRange { tiles: task_tiles, first_tile_index }, task_changes, Vec::new()));
            first_tile_index = end;
        }
        process_chunks(&mut tasks, 1, true, |_, tasks| {
            for (range, changes, roots) in tasks {
                *roots = range.write_leaves(changes, self.leaf_count);
            }
        });
        tasks.into_iter().flat_map(|(_, _, roots)| roots).collect()
    }
}

/// The consecutive tiles of one task.
struct TileRange<'a> {
    tiles: &'a mut [Box<Tile>],
    first_tile_index: usize,
}

impl TileRange<'_> {
    /// Returns the children of the node at `position` of the level `height`.
    #[inline(always)]
    fn get_pair(&self, height: usize, position: u32) -> &[Digest; 2] {
        let (tile_index, heap_index) = locate_node(height, position);
        &self.tiles[tile_index - self.first_tile_index].0.as_chunks().0[heap_index]
    }

    #[inline(always)]
    fn get_node(&mut self, height: usize, position: u32) -> &mut Digest {
        let (tile_index, heap_index) = locate_node(height, position);
        &mut self.tiles[tile_index - self.first_tile_index].0[heap_index]
    }

    /// Like `Tier::write_leaves`. `leaf_count` is that of the tier.
    fn write_leaves(&mut self, changes: &mut [Change<Digest>], leaf_count: u32) -> Vec<Change<Digest>> {
        let mut positions: Vec<_> = changes.iter().map(|change| change.id.get()).collect();
        for (index, change) in changes.iter_mut().enumerate() {
            if let Some(&upcoming) = positions.get(index + LANE_COUNT) {
                prefetch_line(self.get_node(0, upcoming));
            }
            change.record = std::mem::replace(self.get_node(0, change.id.get()), change.record);
        }
        for height in 1..=TILE_HEIGHT {
            replace_with_parents(&mut positions);
            let (mut paired, last_position) = (positions.as_slice(), positions[positions.len() - 1]);
            if (2 * last_position + 1) << (height - 1) >= leaf_count {
                *self.get_node(height, last_position) = self.get_pair(height, last_position)[0];
                paired = &paired[..paired.len() - 1];
            }
            for batch in paired.chunks(LANE_COUNT) {
                let (mut pairs, mut digests): ([&[u8]; LANE_COUNT], _) = ([&[]; LANE_COUNT], [[0; 32]; LANE_COUNT]);
                for (pair, &position) in pairs.iter_mut().zip(batch) {
                    *pair = self.get_pair(height, position).as_flattened();
                    // The parent arrives while the batch is hashed, and its line has the next level's sibling.
                    prefetch_line(
                        self.get_pair((height + 1).min(TILE_HEIGHT), position >> u32::from(height < TILE_HEIGHT)),
                    );
                }
                hash_batch(Tag::Pair, &pairs[..batch.len()], &mut digests);
                batch.iter().zip(&digests).for_each(|(&position, digest)| *self.get_node(height, position) = *digest);
            }
        }
        let get_root = |position| Change { id: U32::new(position), record: *self.get_node(TILE_HEIGHT, position) };
        positions.into_iter().map(get_root).collect()
    }
}

/// Replaces the ascending `positions` with those of their distinct parents. It has no unpredictable branch.
fn replace_with_parents(positions: &mut Vec<u32>) {
    let (mut parent_count, mut previous) = (0, u32::MAX);
    for index in 0..positions.len() {
        let parent = positions[index] >> 1;
        positions[parent_count] = parent;
        parent_count += usize::from(parent != previous);
        previous = parent;
    }
    positions.truncate(parent_count);
}

/// What `discard_version` restores.
struct Undo {
    branch_count: u32,
    roots: Vec<Change<Digest>>,
}

#[derive(Default)]
pub struct BranchTree {
    tiers: [Tier; TIER_COUNT],
    /// By pending version, oldest first.
    undo_logs: VecDeque<Undo>,
    /// The allocation of an earlier undo log. A large block would otherwise map and fault a new one.
    spare_roots: Vec<Change<Digest>>,
}

impl BranchTree {
    /// `read_roots(first_index, roots)` is called concurrently, and fills the tiles directly.
    pub fn build_tree(branch_count: u32, read_roots: impl Fn(u32, &mut [Digest]) -> Result<()> + Sync) -> Result<Self> {
        let build_tile = |first_index: u32| {
            let (mut tile, leaf_count) =
                (bytemuck::zeroed_box::<Tile>(), TILE_LEAVES.min((branch_count - first_index) as usize));
            read_roots(first_index, &mut tile.0[TILE_LEAVES..][..leaf_count])?;
            tile.hash_levels(leaf_count);
            Ok(tile)
        };
        let tiles: Vec<_> =
            (0..branch_count).into_par_iter().step_by(TILE_LEAVES).map(build_tile).collect::<Result<_>>()?;
        let mut roots: Vec<_> =
            (0..).zip(&tiles).map(|(index, tile)| Change { id: U32::new(index), record: tile.0[1] }).collect();
        let mut tree = Self::default();
        tree.tiers[0] = Tier { tiles, leaf_count: branch_count };
        tree.write_tiers(1, roots.len() as u32, &mut roots);
        Ok(tree)
    }

    pub fn count_branches(&self) -> u32 {
        self.tiers[0].leaf_count
    }

    #[inline(always)]
    pub fn get_branch_root(&self, branch_index: u32) -> &Digest {
        let (tile_index, heap_index) = locate_node(0, branch_index);
        &self.tiers[0].tiles[tile_index].0[heap_index]
    }

    pub fn get_merkle_root(&self) -> Digest {
        self.tiers[TIER_COUNT - 1].tiles[0].0[1]
    }

    /// Sets the leaf count of tier `tier_index`, and swaps `changes` with its leaves. If the count falls, they must include the
    /// last leaf.
    fn write_tiers(&mut self, tier_index: usize, leaf_count: u32, changes: &mut [Change<Digest>]) {
        if let Some(tier) = self.tiers.get_mut(tier_index) {
            tier.resize_tier(leaf_count);
            let (mut roots, tile_count) = (tier.write_leaves(changes), tier.tiles.len() as u32);
            self.write_tiers(tier_index + 1, tile_count, &mut roots);
        }
    }

    /// Swaps `changes` with their branch roots. The indexes must ascend and leave no gap after the last branch.
    pub fn swap_roots(&mut self, changes: &mut [Change<Digest>]) {
        let branch_count = self.count_branches().max(changes.last().map_or(0, |change| change.id.get() + 1));
        self.write_tiers(0, branch_count, changes);
    }

    /// Writes the changes of `lists` as a new pending version. If they append a branch, they must include the last one.
    pub fn push_version<'a>(&mut self, lists: impl Iterator<Item = &'a [Change<Digest>]>) {
        let (branch_count, mut roots) = (self.count_branches(), std::mem::take(&mut self.spare_roots));
        roots.clear();
        lists.for_each(|changes| roots.extend_from_slice(changes));
        self.swap_roots(&mut roots);
        roots.truncate(roots.partition_point(|change| change.id.get() < branch_count));
        self.undo_logs.push_back(Undo { branch_count, roots });
    }

    /// Commits the oldest pending version.
    pub fn commit_version(&mut self) {
        self.spare_roots = self.undo_logs.pop_front().map(|undo| undo.roots).unwrap_or_default();
    }

    /// Discards the newest pending version.
    pub fn discard_version(&mut self) {
        if let Some(Undo { branch_count, mut roots }) = self.undo_logs.pop_back() {
            self.write_tiers(0, branch_count, &mut roots);
            self.spare_roots = roots;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::reduce_to_root;

    #[test]
    fn root_matches_recomputation_across_tile_boundaries_and_discards() {
        let create_root = |index: u32, version: u32| -> Digest { bytemuck::cast([[index, version]; 4]) };
        for branch_count in [1, 1023, 1024, 5000, (1 << 20) - 3] {
            let mut models = vec![Vec::from_iter((0..branch_count).map(|index| create_root(index, 0)))];
            let mut tree = BranchTree::build_tree(branch_count, |first_index, roots| {
                roots.copy_from_slice(&models[0][first_index as usize..][..roots.len()]);
                Ok(())
            })
            .unwrap();
            for (version, appended_count) in (1..).zip([0, 1, 2500]) {
                let mut model = models[models.len() - 1].clone();
                let last_index = model.len() as u32 - 1;
                let indexes = (version..last_index).step_by(last_index as usize / 2000 + 2);
                let indexes = indexes.chain(last_index..=last_index + appended_count);
                let changes: Vec<_> =
                    indexes.map(|index| Change { id: U32::new(index), record: create_root(index, version) }).collect();
                tree.push_version([changes.as_slice()].into_iter());
                model.resize(model.len() + appended_count as usize, [0; 32]);
                changes.iter().for_each(|change| model[change.id.get() as usize] = change.record);
                models.push(model);
            }
            while let Some(mut model) = models.pop() {
                assert_eq!(tree.get_merkle_root(), reduce_to_root(&mut model), "branch_count {branch_count}");
                tree.discard_version();
            }
        }
    }
}
