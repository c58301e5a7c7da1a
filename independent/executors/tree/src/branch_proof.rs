//! The proofs of a witness (X15): their layout, and the branch roots that they give.

use crate::hash_index::iterate_bits;
use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch_with_prefetch, hash_chunks, hash_parts};
use crate::merkle::GROUP_SIZE;
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use crate::records::Account;

const BRANCH_HEIGHT: usize = 3;
const BRANCH_LEAVES: usize = 1 << BRANCH_HEIGHT;
pub const BRANCH_ACCOUNTS: u32 = (BRANCH_LEAVES * GROUP_SIZE) as u32;
const LEAF_BYTES: usize = GROUP_SIZE * size_of::<Account>();
/// Cache lines for each of a leaf's 7 SHA-256 blocks. Together they cover 16 proofs of one leaf.
const PREFETCHES_PER_BLOCK: usize = 18;

/// The nodes of a branch have heap indexes: the root has 1, and leaf `j` has `BRANCH_LEAVES + j`.
#[derive(Clone, Copy)]
struct Layout {
    /// By heap index: where the proof has a selected leaf's accounts, or the digest of a node without a selected leaf.
    offsets: [u16; 2 * BRANCH_LEAVES],
    /// By heap index: the nodes with a selected leaf.
    selected_nodes: u16,
    /// The length of the proof if all its leaves are full.
    length: u16,
}

impl Layout {
    /// Appends `encode(first_leaf, width)`.
    const fn append_node(&mut self, leaf_count: usize, leaf_mask: usize, first_leaf: usize, width: usize) {
        if first_leaf >= leaf_count {
            return;
        }
        let heap_index = (BRANCH_LEAVES + first_leaf) / width;
        self.offsets[heap_index] = self.length;
        if (leaf_mask >> first_leaf) & ((1 << width) - 1) == 0 {
            self.length += size_of::<Digest>() as u16;
            return;
        }
        self.selected_nodes |= 1 << heap_index;
        if width == 1 {
            self.length += LEAF_BYTES as u16;
        } else {
            self.append_node(leaf_count, leaf_mask, first_leaf, width / 2);
            self.append_node(leaf_count, leaf_mask, first_leaf + width / 2, width / 2);
        }
    }
}

/// By the number of leaves minus 1, and by leaf mask.
static LAYOUTS: [[Layout; 256]; BRANCH_LEAVES] = {
    let mut layouts = [[Layout { offsets: [0; 2 * BRANCH_LEAVES], selected_nodes: 0, length: 0 }; 256]; BRANCH_LEAVES];
    let mut index = 0;
    while index < 256 * BRANCH_LEAVES {
        layouts[index / 256][index % 256].append_node(index / 256 + 1, index % 256, 0, BRANCH_LEAVES);
        index += 1;
    }
    layouts
};

/// One branch's proof within a buffer.
#[derive(Clone, Copy)]
pub struct Proof {
    pub branch_index: u32,
    pub offset: u32,
    pub leaf_mask: u8,
    /// 1 to `BRANCH_ACCOUNTS`.
    pub account_count: u8,
}

impl Proof {
    #[inline(always)]
    pub fn count_leaves(&self) -> usize {
        usize::from(self.account_count).div_ceil(GROUP_SIZE)
    }

    #[inline(always)]
    fn get_layout(&self) -> &'static Layout {
        &LAYOUTS[self.count_leaves() - 1][usize::from(self.leaf_mask)]
    }

    #[inline(always)]
    pub fn has_last_leaf(&self) -> bool {
        self.leaf_mask >> (self.count_leaves() - 1) != 0
    }

    /// Counts the bytes by which the last leaf is shorter than a full one, if it is selected. It ends the proof.
    #[inline(always)]
    fn count_absent_bytes(&self) -> usize {
        let absent_count = self.count_leaves() * GROUP_SIZE - usize::from(self.account_count);
        usize::from(self.has_last_leaf()) * absent_count * size_of::<Account>()
    }

    #[inline(always)]
    pub fn count_bytes(&self) -> usize {
        usize::from(self.get_layout().length) - self.count_absent_bytes()
    }

    /// Returns the offset of the existing account `id` in the buffer, if this proof has it.
    #[inline(always)]
    pub fn locate_account(&self, id: u32) -> Option<usize> {
        let leaf_index = id as usize / GROUP_SIZE % BRANCH_LEAVES;
        (id / BRANCH_ACCOUNTS == self.branch_index && self.leaf_mask >> leaf_index & 1 != 0).then(|| {
            let leaf_offset = usize::from(self.get_layout().offsets[BRANCH_LEAVES + leaf_index]);
            self.offset as usize + leaf_offset + id as usize % GROUP_SIZE * size_of::<Account>()
        })
    }
}

/// Returns the branch root of each of `proofs`, which are in `buffer`. Only the last may be of an incomplete branch.
/// All proofs advance one level at a time, so that the hash lanes stay full.
pub fn compute_branch_roots(proofs: &[Proof], buffer: &[u8]) -> Vec<Digest> {
    let Some(last_proof) = proofs.last() else { return Vec::new() };
    let mut digests = hash_leaves(proofs, buffer, last_proof.count_absent_bytes());
    let mut pairs = Vec::<[Digest; 2]>::with_capacity(digests.len());
    for height in 1..=BRANCH_HEIGHT {
        let (first_heap_index, mut digest_index) = (BRANCH_LEAVES >> height, 0);
        let level_mask = ((1 << first_heap_index) - 1) << first_heap_index;
        pairs.clear();
        // Keeps `digest_index` in bounds where a pair reads a digest that it does not select.
        digests.push([0; 32]);
        for proof in proofs {
            let (layout, bytes) = (proof.get_layout(), &buffer[proof.offset as usize..]);
            for heap_index in iterate_bits(u32::from(layout.selected_nodes) & level_mask) {
                let mut select_child = |child: usize| -> &Digest {
                    let is_selected = layout.selected_nodes >> child & 1 != 0;
                    let computed = &digests[digest_index];
                    let given = bytes[usize::from(layout.offsets[child])..].first_chunk().unwrap_or(computed);
                    digest_index += usize::from(is_selected);
                    std::hint::select_unpredictable(is_selected, computed, given)
                };
                pairs.push([*select_child(2 * heap_index), *select_child(2 * heap_index + 1)]);
            }
        }
        digests.truncate(pairs.len());
        hash_chunks(Tag::Pair, pairs.as_flattened().as_flattened(), size_of::<[Digest; 2]>(), &mut digests);
        // E14: a last digest without a partner moves up unchanged.
        let last_position = last_proof.leaf_mask.ilog2() as usize >> height;
        if (2 * last_position + 1) << (height - 1) >= last_proof.count_leaves() {
            digests[pairs.len() - 1] = pairs[pairs.len() - 1][0];
        }
    }
    digests
}

/// Returns the digests of the selected leaves, of which the last lacks `absent_bytes`.
fn hash_leaves(proofs: &[Proof], buffer: &[u8], absent_bytes: usize) -> Vec<Digest> {
    let mut offsets = Vec::with_capacity(2 * proofs.len());
    for proof in proofs {
        let leaf_offsets = &proof.get_layout().offsets[BRANCH_LEAVES..];
        for leaf_index in iterate_bits(proof.leaf_mask.into()) {
            offsets.push(proof.offset as usize + usize::from(leaf_offsets[leaf_index]));
        }
    }
    let mut digests = Vec::with_capacity(offsets.len() + 1);
    digests.resize(offsets.len(), [0; 32]);
    if let Some(offset) = offsets.pop_if(|_| absent_bytes > 0) {
        digests[offsets.len()] = hash_parts(Tag::Leaf, &[&buffer[offset..][..LEAF_BYTES - absent_bytes]]);
    }
    for (offsets, digests) in offsets.chunks(LANE_COUNT).zip(digests.chunks_mut(LANE_COUNT)) {
        let mut leaves: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
        leaves.iter_mut().zip(offsets).for_each(|(leaf, &offset)| *leaf = &buffer[offset..][..LEAF_BYTES]);
        // The next batch's proofs arrive meanwhile. A large witness has left the cache when it is hashed again.
        let mut address = buffer.as_ptr().wrapping_add(offsets[offsets.len() - 1] + LEAF_BYTES);
        hash_batch_with_prefetch(Tag::Leaf, &leaves[..offsets.len()], digests, &mut || {
            for _ in 0..PREFETCHES_PER_BLOCK {
                prefetch_line(address);
                address = address.wrapping_add(CACHE_LINE_BYTES);
            }
        });
    }
    digests
}
