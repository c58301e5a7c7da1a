//! The witness of a block (X15), which is verified while it is read, and then used in place.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::hashing::{GROUP_SIZE, HashQueue, Tag, hash_leaf};
use crate::mapped::{MappedArray, prefetch_bytes, prefetch_record};
use crate::records::{Account, Change, Digest};
use crate::tree::Node;
use crate::workers::Workers;

const BRANCH_LEAVES: usize = 8;
pub const BRANCH_ACCOUNTS: usize = BRANCH_LEAVES * GROUP_SIZE;
const ACCOUNT_BYTES: usize = size_of::<Account>();
const LEAF_BYTES: usize = GROUP_SIZE * ACCOUNT_BYTES;
/// The branches that are hashed together. Their digests stay in the L1 cache.
const BATCH_BRANCHES: usize = 64;
/// The bounds for the proofs of one task. Each task wakes the sender and another thread, so a large witness has larger ones.
const MIN_TASK_BRANCHES: usize = 256;
const MAX_TASK_BRANCHES: usize = 2048;
const READ_TASK_COUNT: usize = 8;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    branch_index: u32,
    leaf_mask: u8,
}

/// The positions of the parts of one proof.
#[derive(Clone, Copy)]
struct Layout {
    /// Element `j` is the offset of leaf `j`, or of the digest of the subtree that starts at it.
    offsets: [u16; BRANCH_LEAVES],
    /// Bit `j` is set if a digest covers a subtree that starts at leaf `j`.
    digest_mask: u8,
    /// For each level, bit `j` is set if the node whose subtree starts at leaf `j` is the hash of two children.
    node_masks: [u8; 3],
    byte_count: u16,
}

impl Layout {
    /// `encode(0, 8)` for a branch of `account_count` accounts.
    const fn new(leaf_mask: u8, account_count: usize) -> Self {
        const fn selects_leaves(leaf_mask: u8, first_leaf: usize, leaf_count: usize) -> bool {
            (leaf_mask as usize >> first_leaf) & ((1 << leaf_count) - 1) != 0
        }
        let mut layout = Self { offsets: [0; BRANCH_LEAVES], digest_mask: 0, node_masks: [0; 3], byte_count: 0 };
        let mut leaf = 0;
        while leaf * GROUP_SIZE < account_count {
            layout.offsets[leaf] = layout.byte_count;
            let mut level = 0;
            while level < layout.node_masks.len() && leaf % (2 << level) == 0 {
                if selects_leaves(leaf_mask, leaf, 2 << level) && (leaf + (1 << level)) * GROUP_SIZE < account_count {
                    layout.node_masks[level] |= 1 << leaf;
                }
                level += 1;
            }
            if selects_leaves(leaf_mask, leaf, 1) {
                let remaining_bytes = (account_count - leaf * GROUP_SIZE) * ACCOUNT_BYTES;
                layout.byte_count += if remaining_bytes < LEAF_BYTES { remaining_bytes } else { LEAF_BYTES } as u16;
                leaf += 1;
                continue;
            }
            while selects_leaves(leaf_mask, leaf, 1 << level) {
                level -= 1;
            }
            layout.digest_mask |= 1 << leaf;
            layout.byte_count += size_of::<Digest>() as u16;
            leaf += 1 << level;
        }
        layout
    }
}

/// The layouts of a complete branch, by leaf mask.
static COMPLETE_LAYOUTS: [Layout; 256] = {
    let mut layouts = [Layout::new(0, 0); 256];
    let mut leaf_mask = 0;
    while leaf_mask < layouts.len() {
        layouts[leaf_mask] = Layout::new(leaf_mask as u8, BRANCH_ACCOUNTS);
        leaf_mask += 1;
    }
    layouts
};

/// An entry, and the position of its proof in `Witness::proofs`.
#[derive(Clone, Copy)]
struct Branch {
    index: u32,
    offset: u32,
    leaf_mask: u8,
    account_count: u8,
}

impl Branch {
    #[inline]
    fn get_layout(&self) -> Layout {
        match usize::from(self.account_count) {
            BRANCH_ACCOUNTS => COMPLETE_LAYOUTS[usize::from(self.leaf_mask)],
            account_count => Layout::new(self.leaf_mask, account_count),
        }
    }

    #[inline]
    fn get_end(&self) -> usize {
        self.offset as usize + usize::from(self.get_layout().byte_count)
    }
}

pub fn get_branch_index(id: u32) -> u32 {
    id / BRANCH_ACCOUNTS as u32
}

fn get_leaf_index(id: u32) -> usize {
    id as usize / GROUP_SIZE % BRANCH_LEAVES
}

/// Returns the number of accounts in a branch, which is 0 if it does not exist.
fn count_branch_accounts(branch_index: u32, account_count: usize) -> u8 {
    account_count.saturating_sub(branch_index as usize * BRANCH_ACCOUNTS).min(BRANCH_ACCOUNTS) as u8
}

/// Returns the mask of the leaves that hold the first `account_count` accounts of a branch.
fn get_existing_mask(account_count: u8) -> u8 {
    ((1u16 << account_count.div_ceil(GROUP_SIZE as u8)) - 1) as u8
}

fn list_set_bits(mut mask: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

/// Computes branch roots level by level, so that the hashes of different branches share a batch.
struct BranchHasher {
    leaf_queue: HashQueue<[Account; GROUP_SIZE]>,
    node_queue: HashQueue<[Digest; 2]>,
    /// Element `8 * position + j` is the highest known digest whose subtree starts at leaf `j` of that branch.
    digests: [Digest; BATCH_BRANCHES * BRANCH_LEAVES],
}

impl BranchHasher {
    fn new() -> Self {
        let digests = [Digest::default(); BATCH_BRANCHES * BRANCH_LEAVES];
        Self { leaf_queue: HashQueue::new(Tag::Leaf), node_queue: HashQueue::new(Tag::Node), digests }
    }

    /// Returns the root of each of at most `BATCH_BRANCHES` `branches`, with `changes` applied. `proofs` starts at
    /// the offset `base`. Each change is in a selected leaf of one of `branches`.
    fn hash_branches(
        &mut self,
        branches: &[Branch],
        proofs: &[u8],
        base: usize,
        mut changes: &[Change<Account>],
    ) -> impl Iterator<Item = &Digest> {
        let Self { leaf_queue, node_queue, digests } = self;
        let mut node_masks = [[0; 3]; BATCH_BRANCHES];
        // The proofs of the next batch arrive while this one is hashed.
        let mut upcoming_proofs = &proofs[branches.last().map_or(0, |branch| branch.get_end() - base)..];
        for (position, branch) in branches.iter().enumerate() {
            let (layout, proof) = (branch.get_layout(), &proofs[branch.offset as usize - base..]);
            node_masks[position] = layout.node_masks;
            prefetch_bytes(
                upcoming_proofs.split_off(..upcoming_proofs.len().min(layout.byte_count.into())).unwrap_or_default(),
            );
            for leaf in list_set_bits(layout.digest_mask) {
                digests[position * BRANCH_LEAVES + leaf]
                    .copy_from_slice(&proof[layout.offsets[leaf].into()..][..size_of::<Digest>()]);
            }
            for leaf in list_set_bits(branch.leaf_mask) {
                let first_id = branch.index as usize * BRANCH_ACCOUNTS + leaf * GROUP_SIZE;
                let mut write_leaf = |bytes: &mut [u8]| {
                    bytes.copy_from_slice(&proof[layout.offsets[leaf].into()..][..bytes.len()]);
                    while let Some(change) =
                        changes.first().filter(|change| (change.id as usize) < first_id + GROUP_SIZE)
                    {
                        bytes[(change.id as usize - first_id) * ACCOUNT_BYTES..][..ACCOUNT_BYTES]
                            .copy_from_slice(bytemuck::bytes_of(&change.record));
                        changes = &changes[1..];
                    }
                };
                let (output_index, remaining_count) =
                    (position * BRANCH_LEAVES + leaf, usize::from(branch.account_count) - leaf * GROUP_SIZE);
                if remaining_count >= GROUP_SIZE {
                    leaf_queue.push_input_with(output_index, write_leaf, |index, digest| digests[index] = digest);
                } else {
                    let bytes = &mut [0; LEAF_BYTES][..remaining_count * ACCOUNT_BYTES];
                    write_leaf(bytes);
                    digests[output_index] = hash_leaf(bytes);
                }
            }
        }
        leaf_queue.flush_digests(|index, digest| digests[index] = digest);
        for level in 0..3 {
            for (position, masks) in node_masks[..branches.len()].iter().enumerate() {
                for left in list_set_bits(masks[level]).map(|leaf| position * BRANCH_LEAVES + leaf) {
                    let children = [digests[left], digests[left + (1 << level)]];
                    node_queue.push_input(left, children, |index, digest| digests[index] = digest);
                }
            }
            node_queue.flush_digests(|index, digest| digests[index] = digest);
        }
        digests.iter().step_by(BRANCH_LEAVES).take(branches.len())
    }
}

/// Reused between blocks, so that its buffers cause no page faults.
#[derive(Default)]
pub struct Witness {
    entries: Vec<Entry>,
    branches: Vec<Branch>,
    proofs: MappedArray<u8>,
    account_count: usize,
}

impl Witness {
    /// Reads a witness of `byte_count` bytes, and verifies it against the `roots` of all branches.
    pub fn read_proofs(
        &mut self,
        workers: &Workers,
        input: &mut (impl Read + Send),
        byte_count: usize,
        account_count: usize,
        roots: &[Digest],
    ) -> Result<()> {
        self.account_count = account_count;
        let proof_bytes = self.read_entries(input, byte_count)?;
        self.proofs.resize(proof_bytes)?;
        let mut unread_proofs = &mut *self.proofs;
        let task_length = (self.branches.len() / READ_TASK_COUNT).clamp(MIN_TASK_BRANCHES, MAX_TASK_BRANCHES);
        let tasks = self.branches.chunks(task_length).map(|branches| {
            let length = branches[branches.len() - 1].get_end() - branches[0].offset as usize;
            let proofs = unread_proofs.split_off_mut(..length).context("a proof exceeds the frame")?;
            input.read_exact(proofs).context("cannot read the proofs")?;
            Ok((branches, &*proofs))
        });
        workers.try_run_tasks(self.branches.len(), tasks, |task: Result<_>| {
            let ((branches, proofs), mut hasher) = (task?, BranchHasher::new());
            for batch in branches.chunks(BATCH_BRANCHES) {
                batch.iter().for_each(|branch| prefetch_record(roots, branch.index as usize));
                for (branch, root) in
                    batch.iter().zip(hasher.hash_branches(batch, proofs, branches[0].offset as usize, &[]))
                {
                    ensure!(
                        *root == roots[branch.index as usize],
                        "the proof of branch {} does not give its root",
                        branch.index
                    );
                }
            }
            Ok(())
        })
    }

    /// Fills `branches`, and returns the size of the proofs.
    fn read_entries(&mut self, input: &mut impl Read, byte_count: usize) -> Result<usize> {
        let mut count_bytes = [0; size_of::<u32>()];
        input.read_exact(&mut count_bytes).context("cannot read entry_count")?;
        let entry_count = u32::from_le_bytes(count_bytes) as usize;
        let proof_bytes = byte_count
            .checked_sub(count_bytes.len() + entry_count * size_of::<Entry>())
            .with_context(|| format!("entry_count {entry_count} exceeds the witness of {byte_count} bytes"))?;
        self.entries.resize(entry_count, Entry::zeroed());
        input.read_exact(bytemuck::cast_slice_mut(&mut self.entries)).context("cannot read the entries")?;
        self.branches.clear();
        let (mut min_index, mut offset) = (0, 0);
        for &Entry { branch_index: index, leaf_mask } in &self.entries {
            ensure!(index >= min_index, "branch indexes are not strictly ascending: {index} follows {}", min_index - 1);
            let account_count = count_branch_accounts(index, self.account_count);
            ensure!(
                leaf_mask != 0 && leaf_mask & !get_existing_mask(account_count) == 0,
                "leaf mask {leaf_mask:#04x} of branch {index} is 0, or selects a leaf beyond account_count {}",
                self.account_count
            );
            let branch = Branch { index, offset: offset as u32, leaf_mask, account_count };
            (min_index, offset) = (index + 1, branch.get_end());
            ensure!(offset <= proof_bytes, "the proof of branch {index} exceeds the {proof_bytes} bytes of proofs");
            self.branches.push(branch);
        }
        ensure!(offset == proof_bytes, "the proofs have {proof_bytes} bytes, expected {offset}");
        Ok(proof_bytes)
    }

    /// Returns the branches from that of account `id` on.
    fn skip_branches(&self, id: u32) -> &[Branch] {
        &self.branches[self.branches.partition_point(|branch| branch.index < get_branch_index(id))..]
    }

    /// Copies the accounts with the ascending `ids`, all of which exist, to `records`.
    pub fn copy_accounts(&self, ids: &[u32], records: &mut [Change<Account>]) -> Result<()> {
        let mut branches = self.skip_branches(ids.first().copied().unwrap_or(0));
        for (ids, records) in ids.chunks(BATCH_BRANCHES).zip(records.chunks_mut(BATCH_BRANCHES)) {
            let mut offsets = [0; BATCH_BRANCHES];
            for (&id, offset) in ids.iter().zip(&mut offsets) {
                let branch =
                    find_branch(&mut branches, id).with_context(|| format!("the witness lacks account {id}"))?;
                *offset = branch.offset as usize
                    + usize::from(branch.get_layout().offsets[get_leaf_index(id)])
                    + id as usize % GROUP_SIZE * ACCOUNT_BYTES;
            }
            offsets[..ids.len()].iter().for_each(|&offset| prefetch_bytes(&self.proofs[offset..][..ACCOUNT_BYTES]));
            for ((&id, offset), record) in ids.iter().zip(offsets).zip(records) {
                *record = Change { id, record: bytemuck::pod_read_unaligned(&self.proofs[offset..][..ACCOUNT_BYTES]) };
            }
        }
        Ok(())
    }

    /// Makes this a witness of `account_count` accounts that selects the leaves of all new ones. The proofs end with
    /// the last account, so new accounts just follow them. Their bytes are undefined until a change replaces them.
    pub fn append_accounts(&mut self, account_count: usize) -> Result<()> {
        if account_count == self.account_count {
            return Ok(());
        }
        let last_id = (self.account_count - 1) as u32;
        find_branch(&mut self.skip_branches(last_id), last_id)
            .with_context(|| format!("the witness lacks the last account {last_id}"))?;
        let mut branch = self.branches.pop().context("the witness has no entry")?;
        while count_branch_accounts(branch.index, account_count) > 0 {
            let old_mask = get_existing_mask(branch.account_count);
            branch.account_count = count_branch_accounts(branch.index, account_count);
            branch.leaf_mask |= get_existing_mask(branch.account_count) & !old_mask;
            self.branches.push(branch);
            branch =
                Branch { index: branch.index + 1, offset: branch.get_end() as u32, leaf_mask: 0, account_count: 0 };
        }
        self.account_count = account_count;
        self.proofs.resize(branch.offset as usize)
    }

    /// Appends the new root of each branch that has `changes` to `roots`. The witness has every changed account.
    pub fn hash_changes(&self, mut changes: &[Change<Account>], roots: &mut Vec<Node>) {
        let mut branches = self.skip_branches(changes.first().map_or(0, |change| change.id));
        let (mut hasher, mut batch) = (BranchHasher::new(), Vec::with_capacity(BATCH_BRANCHES));
        while !changes.is_empty() {
            batch.clear();
            let mut change_count = 0;
            for group in changes
                .chunk_by(|left, right| get_branch_index(left.id) == get_branch_index(right.id))
                .take(BATCH_BRANCHES)
            {
                batch.extend(find_branch(&mut branches, group[0].id));
                change_count += group.len();
            }
            let digests = hasher.hash_branches(&batch, &self.proofs, 0, &changes[..change_count]);
            roots.extend(batch.iter().zip(digests).map(|(branch, &digest)| Node { index: branch.index, digest }));
            changes = &changes[change_count..];
        }
    }
}

/// Advances `branches` to that of account `id`, and returns it if it selects that account's leaf.
#[inline]
fn find_branch(branches: &mut &[Branch], id: u32) -> Option<Branch> {
    while branches.first()?.index < get_branch_index(id) {
        *branches = &branches[1..];
    }
    Some(branches[0])
        .filter(|branch| branch.index == get_branch_index(id) && branch.leaf_mask >> get_leaf_index(id) & 1 != 0)
}
