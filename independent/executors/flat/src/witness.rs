//! The layout of a witness (X15), and the branch roots (X12) that its proofs give.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U32;

use crate::array::prefetch_slice;
use crate::hashing::{LANE_COUNT, Tag, hash_payloads};
use crate::layout::{Account, BRANCH_LEN, Digest, LEAF_LEN, define_records};

const LEAVES_PER_BRANCH: usize = BRANCH_LEN / LEAF_LEN;
const LEVEL_COUNT: usize = LEAVES_PER_BRANCH.ilog2() as usize;
/// The most proofs of one [`compute_roots`].
pub const PROOFS_PER_BATCH: usize = 128;
const PREFETCH_BYTES: usize = 4096;

define_records! {
    pub struct Entry {
        branch: U32,
        mask: u8,
    }
}

/// An entry with the offset of its proof.
#[derive(Clone, Copy)]
pub struct Proof {
    pub branch: u32,
    pub offset: u32,
    mask: u8,
}

/// A selected leaf or a digest in a proof.
#[derive(Clone, Copy)]
struct Part {
    node: u8,
    /// The index in the branch of its first leaf.
    leaf: u8,
    offset: u16,
    byte_count: u16,
}

/// The layout of all proofs with the same mask and account count. It numbers their nodes, with 0 for the root.
#[derive(Default)]
struct Shape {
    leaves: Vec<Part>,
    digests: Vec<Part>,
    /// From the lowest level up, each node that is computed from two children, with the first of those.
    parents: [Vec<(u8, u8)>; LEVEL_COUNT],
    node_count: u8,
    byte_count: usize,
}

static COMPLETE_SHAPES: LazyLock<Vec<Shape>> =
    LazyLock::new(|| (0..=u8::MAX).map(|mask| Shape::new(mask, BRANCH_LEN)).collect());

impl Shape {
    fn new(mask: u8, account_count: usize) -> Self {
        let mut shape = Self { node_count: 1, ..Self::default() };
        shape.add_subtree(mask, account_count, 0, LEAVES_PER_BRANCH, 0);
        shape
    }

    /// `encode(leaf, leaf_count)`, for a `leaf` that exists.
    fn add_subtree(&mut self, mask: u8, account_count: usize, leaf: usize, leaf_count: usize, node: u8) {
        let half = leaf_count / 2;
        let (parts, byte_count) = if usize::from(mask) >> leaf & ((1 << leaf_count) - 1) == 0 {
            (&mut self.digests, size_of::<Digest>())
        } else if leaf_count == 1 {
            (&mut self.leaves, LEAF_LEN.min(account_count - leaf * LEAF_LEN) * size_of::<Account>())
        } else if (leaf + half) * LEAF_LEN >= account_count {
            // E14: a digest without a partner moves up unchanged.
            return self.add_subtree(mask, account_count, leaf, half, node);
        } else {
            let child = self.node_count;
            self.node_count += 2;
            self.parents[half.ilog2() as usize].push((node, child));
            self.add_subtree(mask, account_count, leaf, half, child);
            return self.add_subtree(mask, account_count, leaf + half, half, child + 1);
        };
        parts.push(Part { node, leaf: leaf as u8, offset: self.byte_count as u16, byte_count: byte_count as u16 });
        self.byte_count += byte_count;
    }
}

/// Returns the mask of the leaves of `branch` that hold one of the first `account_count` accounts.
#[inline]
fn get_existing_mask(branch: u32, account_count: usize) -> u8 {
    let leaf_count = account_count.saturating_sub(branch as usize * BRANCH_LEN).min(BRANCH_LEN).div_ceil(LEAF_LEN);
    ((1u32 << leaf_count) - 1) as u8
}

impl Proof {
    #[inline(always)]
    fn visit_shape<R>(self, account_count: usize, visit: impl FnOnce(&Shape) -> R) -> R {
        let last_shape;
        visit(match account_count - self.branch as usize * BRANCH_LEN {
            BRANCH_LEN.. => &COMPLETE_SHAPES[usize::from(self.mask)],
            last_count => {
                last_shape = Shape::new(self.mask, last_count);
                &last_shape
            }
        })
    }

    pub fn count_leaves(self) -> usize {
        self.mask.count_ones() as usize
    }

    /// Calls `visit(leaf index in the tree, offset)` for each selected leaf.
    #[inline]
    pub fn visit_leaves(self, account_count: usize, mut visit: impl FnMut(u32, u32)) {
        self.visit_shape(account_count, |shape| {
            for part in &shape.leaves {
                visit(
                    self.branch * LEAVES_PER_BRANCH as u32 + u32::from(part.leaf),
                    self.offset + u32::from(part.offset),
                );
            }
        });
    }
}

/// Replaces `proofs` with those of `entries`, which must take exactly `byte_count` bytes.
pub fn locate_proofs(
    entries: &[Entry],
    account_count: usize,
    byte_count: usize,
    proofs: &mut Vec<Proof>,
) -> Result<()> {
    proofs.clear();
    let (mut offset, mut min_branch) = (0, 0);
    for &Entry { branch, mask } in entries {
        let proof = Proof { branch: branch.get(), offset: offset as u32, mask };
        ensure!(
            proof.branch >= min_branch,
            "branch indexes are not strictly ascending: {branch} follows {}",
            min_branch - 1
        );
        ensure!(
            mask != 0 && mask & !get_existing_mask(proof.branch, account_count) == 0,
            "mask {mask:#04x} of branch {branch} is 0, or selects a leaf beyond account_count {account_count}"
        );
        offset += proof.visit_shape(account_count, |shape| shape.byte_count);
        ensure!(offset <= byte_count, "the proof of branch {branch} ends at offset {offset} of {byte_count} bytes");
        min_branch = proof.branch + 1;
        proofs.push(proof);
    }
    ensure!(offset == byte_count, "the proofs have {byte_count} bytes, expected {offset}");
    Ok(())
}

/// Selects the leaves of the accounts from `previous_count` to `account_count`. The last proof must end with account
/// `previous_count - 1`. With the new accounts appended to it, the witness is then one of the larger tree.
pub fn extend_proofs(proofs: &mut Vec<Proof>, previous_count: usize, account_count: usize) {
    let last = proofs.last_mut().expect("an append needs the last leaf");
    last.mask |= get_existing_mask(last.branch, account_count) & !get_existing_mask(last.branch, previous_count);
    for branch in previous_count.div_ceil(BRANCH_LEN) as u32..account_count.div_ceil(BRANCH_LEN) as u32 {
        let last = proofs[proofs.len() - 1];
        let offset = last.offset + last.visit_shape(account_count, |shape| shape.byte_count as u32);
        proofs.push(Proof { branch, offset, mask: get_existing_mask(branch, account_count) });
    }
}

/// The work lists of [`compute_roots`]. A node is an index into `nodes`.
#[derive(Default)]
struct Batch {
    nodes: Vec<Digest>,
    root_nodes: Vec<usize>,
    /// The node and the byte range of each selected leaf.
    leaves: Vec<(usize, Range<usize>)>,
    parents: [Vec<(usize, usize)>; LEVEL_COUNT],
}

thread_local! {
    /// Reused, because the allocator would return it to the kernel between blocks.
    static BATCH: RefCell<Batch> = RefCell::default();
}

impl Batch {
    /// Adds the work of the proof that starts at `offset` of `bytes`.
    #[inline(always)]
    fn add_proof(&mut self, shape: &Shape, bytes: &[u8], offset: usize, root: usize) {
        self.root_nodes.push(root);
        for part in &shape.digests {
            self.nodes[root + usize::from(part.node)]
                .copy_from_slice(&bytes[offset + usize::from(part.offset)..][..size_of::<Digest>()]);
        }
        for part in &shape.leaves {
            let start = offset + usize::from(part.offset);
            self.leaves.push((root + usize::from(part.node), start..start + usize::from(part.byte_count)));
        }
        for (parents, shape_parents) in self.parents.iter_mut().zip(&shape.parents) {
            for &(node, child) in shape_parents {
                parents.push((root + usize::from(node), root + usize::from(child)));
            }
        }
    }

    /// Empties the work lists, except `root_nodes`.
    fn hash_nodes(&mut self, bytes: &[u8]) {
        let (nodes, mut digests) = (&mut self.nodes[..], [Digest::default(); LANE_COUNT]);
        for leaves in self.leaves.chunks(LANE_COUNT) {
            hash_payloads(&[Tag::Leaf as u8], &mut digests[..leaves.len()], |lane| &bytes[leaves[lane].1.clone()]);
            leaves.iter().zip(&digests).for_each(|((node, _), digest)| nodes[*node] = *digest);
        }
        for parents in self.parents.iter().flat_map(|parents| parents.chunks(LANE_COUNT)) {
            hash_payloads(&[Tag::Node as u8], &mut digests[..parents.len()], |lane| {
                nodes[parents[lane].1..][..2].as_bytes()
            });
            parents.iter().zip(&digests).for_each(|((node, _), digest)| nodes[*node] = *digest);
        }
        self.leaves.clear();
        self.parents.iter_mut().for_each(Vec::clear);
    }
}

/// Sets `roots[i]` to the root that `proofs[i]` gives. `bytes` is the witness from offset `first_offset` on.
/// The proofs share the hashing lanes, level by level.
pub fn compute_roots(proofs: &[Proof], account_count: usize, bytes: &[u8], first_offset: usize, roots: &mut [Digest]) {
    BATCH.with_borrow_mut(|batch| {
        batch.nodes.resize(PROOFS_PER_BATCH * 2 * LEAVES_PER_BRANCH, Digest::default());
        let mut node_count = 0;
        for proof in proofs {
            proof.visit_shape(account_count, |shape| {
                let offset = proof.offset as usize - first_offset;
                prefetch_slice(
                    bytes.get(offset + PREFETCH_BYTES..offset + PREFETCH_BYTES + shape.byte_count).unwrap_or_default(),
                );
                batch.add_proof(shape, bytes, offset, node_count);
                node_count += usize::from(shape.node_count);
            });
        }
        batch.hash_nodes(bytes);
        batch.root_nodes.drain(..).zip(roots).for_each(|(node, root)| *root = batch.nodes[node]);
    });
}
