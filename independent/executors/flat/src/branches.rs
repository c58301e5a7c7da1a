//! The account tree of a partial state (X12): the branch roots and the levels above them. It verifies a block's
//! witness, and takes the new roots from the same bytes after the rules have mutated them in place.

use std::io::{self, Read, Take};

use anyhow::{Context, Result, ensure};
use zerocopy::IntoBytes;

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_element};
use crate::hashing::Tag;
use crate::layout::{BRANCH_LEN, Change, Digest, LEAF_LEN, MAX_ACCOUNTS};
use crate::leaf_map::LeafMap;
use crate::merkle::MerkleTree;
use crate::parallel::{consume_stream, join_tasks, map_chunks};
use crate::undo_stack::UndoStack;
use crate::witness::{Entry, PROOFS_PER_BATCH, Proof, compute_roots, extend_proofs, locate_proofs};

/// A witness is divided into this many reads or more, so that a small one occupies all threads too.
const MIN_READ_COUNT: usize = 16;
/// Longer reads contend less with the writer for the pipe's lock. These proofs still fit in the L2 cache.
const MAX_BATCHES_PER_READ: usize = 8;

/// The unread part of a request's frame.
pub type FrameReader<'a> = Take<&'a mut (dyn Read + Send)>;

/// The previous roots of the branches that a block changed.
type UndoLog = Array<Change<Digest>>;

pub struct Branches {
    /// The number of accounts that `roots` covers.
    account_count: usize,
    roots: Array<Digest>,
    tree: MerkleTree<Digest, 2>,
    undo_stack: UndoStack<UndoLog>,
    pub leaf_map: LeafMap,
    // Per-block buffers, kept across blocks to avoid page faults.
    entries: Array<Entry>,
    proofs: Vec<Proof>,
    changes: UndoLog,
}

impl Branches {
    pub fn new(account_count: usize, roots: Array<Digest>) -> Self {
        let mut tree = MerkleTree::new_over_nodes(Tag::Accounts);
        tree.update_suffix(&roots, 0);
        let (undo_stack, entries, proofs, changes) = Default::default();
        Self { account_count, roots, tree, undo_stack, leaf_map: LeafMap::new(), entries, proofs, changes }
    }

    /// Returns `accounts_root`.
    pub fn compute_root(&self) -> Digest {
        self.tree.compute_commitment_for(self.account_count)
    }

    /// Reads the rest of `input` as a witness, verifies it, and leaves its proofs in `bytes`.
    pub fn load_witness(&mut self, input: &mut FrameReader, bytes: &mut Array<u8>) -> Result<()> {
        let mut entry_count = [0; 4];
        input.read_exact(&mut entry_count).context("cannot read entry_count")?;
        let (entry_count, byte_count) = (u32::from_le_bytes(entry_count) as usize, input.limit() as usize);
        ensure!(
            entry_count <= byte_count / size_of::<Entry>(),
            "{byte_count} bytes are too few for entry_count {entry_count}"
        );
        self.entries.set_len(entry_count);
        input.read_exact(self.entries.as_mut_bytes()).context("cannot read the entries")?;
        locate_proofs(&self.entries, self.account_count, input.limit() as usize, &mut self.proofs)?;
        bytes.set_len(input.limit() as usize);

        let Self { account_count, ref roots, ref proofs, ref mut leaf_map, .. } = *self;
        let index_leaves = || {
            leaf_map.reset_slots(proofs.iter().map(|proof| proof.count_leaves()).sum());
            let last_leaf = ((account_count - 1) / LEAF_LEN) as u32;
            for chunk in proofs.chunks(2 * PREFETCH_DISTANCE) {
                for proof in chunk {
                    proof.visit_leaves(account_count, |leaf, _| leaf_map.prefetch_slot(leaf * LEAF_LEN as u32));
                }
                for proof in chunk {
                    proof.visit_leaves(account_count, |leaf, offset| {
                        leaf_map.insert_leaf(leaf, offset, leaf == last_leaf)
                    });
                }
            }
        };
        join_tasks(|| verify_proofs(proofs, account_count, roots, input, bytes), index_leaves).0
    }

    /// Takes the roots of the branches of `dirty_ids`, which ascend, from the mutated witness.
    pub fn finish_block(&mut self, bytes: &[u8], account_count: usize, dirty_ids: &[u32]) {
        if account_count > self.account_count {
            extend_proofs(&mut self.proofs, self.account_count, account_count);
        }
        let mut dirty_branches = dirty_ids.iter().map(|id| id / BRANCH_LEN as u32).peekable();
        self.proofs.retain(|proof| std::iter::from_fn(|| dirty_branches.next_if_eq(&proof.branch)).count() > 0);
        self.changes.set_len(self.proofs.len());
        map_chunks(&mut self.changes, PROOFS_PER_BATCH, |first_index, changes| {
            let (proofs, mut roots) =
                (&self.proofs[first_index..][..changes.len()], [Digest::default(); PROOFS_PER_BATCH]);
            compute_roots(proofs, account_count, bytes, 0, &mut roots);
            for ((change, proof), record) in changes.iter_mut().zip(proofs).zip(roots) {
                *change = Change { id: proof.branch.into(), record };
            }
        });
        self.swap_roots(account_count);
        self.undo_stack.push_log(&mut self.changes);
    }

    /// Exchanges the roots in `self.changes` with those in the tree, which turns an update into its undo log.
    fn swap_roots(&mut self, account_count: usize) {
        self.roots.set_len(account_count.max(self.account_count).div_ceil(BRANCH_LEN));
        let (roots, changes) = (&mut self.roots[..], &mut self.changes[..]);
        for index in 0..changes.len() {
            if let Some(next) = changes.get(index + PREFETCH_DISTANCE) {
                prefetch_element(roots, next.id.get() as usize);
            }
            let Change { id, record } = &mut changes[index];
            std::mem::swap(&mut roots[id.get() as usize], record);
        }
        self.account_count = account_count;
        self.roots.set_len(account_count.div_ceil(BRANCH_LEN));
        self.tree.update_records(&self.roots, self.changes.iter().map(|change| change.id.get()));
    }

    pub fn commit_block(&mut self) {
        self.undo_stack.remove_oldest();
    }

    /// `account_count` is that of the parent state.
    pub fn discard_block(&mut self, account_count: usize) {
        self.undo_stack.pop_newest(&mut self.changes);
        self.swap_roots(account_count);
    }

    /// X17.
    pub fn apply_changes(&mut self, account_count: u64, changes: &[Change<Digest>]) -> Result<()> {
        let valid_counts = self.account_count as u64..=MAX_ACCOUNTS as u64;
        ensure!(valid_counts.contains(&account_count), "account_count {account_count} is outside {valid_counts:?}");
        let (branch_count, mut min_index) = ((account_count as usize).div_ceil(BRANCH_LEN), 0);
        for change in changes {
            let index = change.id.get() as usize;
            ensure!(
                (min_index..branch_count).contains(&index),
                "branch index {index} is outside {min_index}..{branch_count}"
            );
            ensure!(index <= self.roots.len(), "the new branch {} has no change", self.roots.len());
            self.roots.set_len(self.roots.len().max(index + 1));
            (self.roots[index], min_index) = (change.record, index + 1);
        }
        ensure!(self.roots.len() == branch_count, "the new branch {} has no change", self.roots.len());
        self.account_count = account_count as usize;
        self.tree.update_records(&self.roots, changes.iter().map(|change| change.id.get()));
        Ok(())
    }
}

/// Fills `bytes` from `input`. Each thread reads some proofs, and hashes them while the next one reads.
fn verify_proofs(
    proofs: &[Proof],
    account_count: usize,
    roots: &[Digest],
    input: &mut FrameReader,
    mut bytes: &mut [u8],
) -> Result<()> {
    let proofs_per_read =
        PROOFS_PER_BATCH * (proofs.len() / PROOFS_PER_BATCH / MIN_READ_COUNT).clamp(1, MAX_BATCHES_PER_READ);
    let reads = proofs.chunks(proofs_per_read).enumerate().map(|(read_index, chunk)| {
        let next = proofs.get((read_index + 1) * proofs_per_read);
        let byte_count = next.map_or(bytes.len(), |next| (next.offset - chunk[0].offset) as usize);
        let chunk_bytes = bytes.split_off_mut(..byte_count).expect("locate_proofs checked the offsets");
        input.read_exact(chunk_bytes).map(|()| (chunk, &*chunk_bytes))
    });
    consume_stream(reads, |item: io::Result<(&[Proof], &[u8])>| {
        let (chunk, bytes) = item.context("cannot read the proofs")?;
        let mut proven_roots = [Digest::default(); PROOFS_PER_BATCH];
        for batch in chunk.chunks(PROOFS_PER_BATCH) {
            batch.iter().for_each(|proof| prefetch_element(roots, proof.branch as usize));
            compute_roots(batch, account_count, bytes, chunk[0].offset as usize, &mut proven_roots);
            for (proof, root) in batch.iter().zip(&proven_roots) {
                ensure!(
                    *root == roots[proof.branch as usize],
                    "the proof of branch {} does not give its root",
                    proof.branch
                );
            }
        }
        Ok(())
    })
}
