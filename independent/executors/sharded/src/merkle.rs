//! Merkle trees and record commitments (E14, E15).

use zerocopy::{FromZeros, Immutable, IntoBytes};

use crate::hashing::{BATCH_SIZE, BatchHasher, Tag, hash_tagged, hash_variable_batch};
use crate::memory::prefetch_value;
use crate::parallel::Schedule;
use crate::records::{AccountEntry, Digest, Receipt};
use crate::sha256::try_hash_in_place;

/// The group size of every commitment except a bucket's (E16) and that of the sealed keys (V47).
pub const RECORDS_PER_LEAF: usize = 8;
pub const SEALED_KEYS_PER_LEAF: usize = 16;
pub const HASHES_PER_LEAF: usize = 256;
/// A power of two, so that each task's root is a node of the whole tree.
const LEAVES_PER_TASK: usize = 128;
const MAX_LEAF_TASK_COUNT: usize = 32;
const RECEIPTS_PER_TASK: usize = 4 * LEAVES_PER_TASK;
/// The length of a receipt's prefix that its leaf holds in plain text.
const PUBLIC_BYTES: usize = std::mem::offset_of!(Receipt, sender);

fn hash_leaf<T: IntoBytes + Immutable>(records: &[T]) -> Digest {
    hash_tagged(Tag::Leaf, &[records.as_bytes()])
}

/// Returns one leaf digest per item. `append_records` appends the item's records, of any length, to its buffer.
pub fn hash_leaves<T: Sync>(
    items: &[T],
    schedule: Schedule,
    append_records: impl Fn(&T, &mut Vec<u8>) + Sync,
) -> Vec<Digest> {
    let mut digests = vec![Digest::default(); items.len()];
    let task_length = BATCH_SIZE * items.len().div_ceil(BATCH_SIZE * MAX_LEAF_TASK_COUNT).max(1);
    schedule.map_tasks(items.chunks(task_length).zip(digests.chunks_mut(task_length)), |(items, digests)| {
        let mut buffer = Vec::new();
        for (batch, digests) in items.chunks(BATCH_SIZE).zip(digests.chunks_mut(BATCH_SIZE)) {
            digests
                .copy_from_slice(&hash_variable_batch(Tag::Leaf, batch, &mut buffer, &append_records)[..batch.len()]);
        }
    });
    digests
}

/// Hashes fixed-size groups of a list: records into leaves, or pairs of digests into parents.
pub struct GroupHasher<T, const GROUP_SIZE: usize> {
    tag: Tag,
    /// For the batches that are not hashed in place.
    hasher: Option<BatchHasher>,
    /// Returns the digest of a last group that is shorter than `GROUP_SIZE`.
    hash_partial_group: fn(&[T]) -> Digest,
}

pub fn create_leaf_hasher<T: IntoBytes + Immutable, const GROUP_SIZE: usize>() -> GroupHasher<T, GROUP_SIZE> {
    GroupHasher { tag: Tag::Leaf, hasher: None, hash_partial_group: hash_leaf }
}

pub fn create_node_hasher() -> GroupHasher<Digest, 2> {
    // A last digest without a partner moves up unchanged (E14).
    GroupHasher { tag: Tag::Node, hasher: None, hash_partial_group: |group| group[0] }
}

impl<T: FromZeros + IntoBytes + Immutable, const GROUP_SIZE: usize> GroupHasher<T, GROUP_SIZE> {
    /// Hashes at most `BATCH_SIZE` groups of 1 to `GROUP_SIZE` items. Entries past the last group are unspecified.
    #[inline]
    pub fn hash_groups<'a>(&mut self, groups: impl ExactSizeIterator<Item = &'a [T]>) -> [Digest; BATCH_SIZE]
    where
        T: 'a,
    {
        let group_count = groups.len();
        // The slots without a full group hash this value.
        let unused_group = FromZeros::new_zeroed();
        let (mut full_groups, mut partial_groups) = ([&unused_group; BATCH_SIZE], Vec::new());
        for (slot, group) in groups.enumerate() {
            match group.first_chunk::<GROUP_SIZE>() {
                Some(group) => full_groups[slot] = group,
                None => partial_groups.push((slot, group)),
            }
        }
        let ends_with_partial_group = partial_groups.last().is_some_and(|&(slot, _)| slot + 1 == group_count);
        let used_count = group_count - usize::from(ends_with_partial_group);
        let mut digests = try_hash_in_place(self.tag as u8, &full_groups, used_count).unwrap_or_else(|| {
            let hasher =
                self.hasher.get_or_insert_with(|| BatchHasher::new(self.tag, &[], GROUP_SIZE * size_of::<T>()));
            hasher.hash_batch(full_groups[..used_count].iter().map(|group| group.as_bytes()), |_| {})
        });
        for (slot, group) in partial_groups {
            digests[slot] = (self.hash_partial_group)(group);
        }
        digests
    }

    /// Writes the digest of each group of `items` to `digests`, which has one entry per group.
    pub fn write_digests(&mut self, items: &[T], digests: &mut [Digest]) {
        for (batch, digests) in items.chunks(BATCH_SIZE * GROUP_SIZE).zip(digests.chunks_mut(BATCH_SIZE)) {
            digests.copy_from_slice(&self.hash_groups(batch.chunks(GROUP_SIZE))[..digests.len()]);
        }
    }

    fn hash_all_groups(&mut self, items: &[T]) -> Vec<Digest> {
        let mut digests = vec![Digest::default(); items.len().div_ceil(GROUP_SIZE)];
        self.write_digests(items, &mut digests);
        digests
    }
}

/// Returns group `index` of `items`. The last group may be shorter than `group_size`.
#[inline]
pub fn get_group<T>(items: &[T], index: usize, group_size: usize) -> &[T] {
    &items[index * group_size..items.len().min((index + 1) * group_size)]
}

/// Replaces ascending node indexes with the distinct indexes of their parents.
pub fn convert_to_parent_indexes(indexes: &mut Vec<usize>) {
    indexes.iter_mut().for_each(|index| *index /= 2);
    indexes.dedup();
}

pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_tagged(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// Returns `commit(tag, records, 8)`.
pub fn commit_records<T: FromZeros + IntoBytes + Immutable + Sync>(
    tag: Tag,
    records: &[T],
    schedule: Schedule,
) -> Digest {
    commit_groups::<T, RECORDS_PER_LEAF>(tag, records, schedule)
}

/// Returns `commit(tag, records, GROUP_SIZE)`.
pub fn commit_groups<T: FromZeros + IntoBytes + Immutable + Sync, const GROUP_SIZE: usize>(
    tag: Tag,
    records: &[T],
    schedule: Schedule,
) -> Digest {
    let subtree_roots = schedule.map_tasks(records.chunks(LEAVES_PER_TASK * GROUP_SIZE), |task_records| {
        compute_root(create_leaf_hasher::<T, GROUP_SIZE>().hash_all_groups(task_records))
    });
    hash_commitment(tag, records.len(), &compute_root(subtree_roots))
}

/// Returns the `receipts_root` of V22.
pub fn commit_salted_receipts(receipts: &[Receipt], salt: &[u8], schedule: Schedule) -> Digest {
    const INDEX_BYTES: usize = size_of::<u32>();
    commit_receipts(receipts, size_of::<Digest>(), schedule, || {
        let mut balances_hasher = BatchHasher::new(Tag::Balances, salt, INDEX_BYTES + 2 * size_of::<AccountEntry>());
        move |first_index, batch, leaf_hasher| {
            for (slot, receipt) in batch.iter().enumerate() {
                balances_hasher.write_suffix(slot, 0, &((first_index + slot) as u32).to_le_bytes());
                balances_hasher.write_suffix(slot, INDEX_BYTES, &receipt.as_bytes()[PUBLIC_BYTES..]);
            }
            for (slot, digest) in balances_hasher.hash_messages(batch.len(), |_| {}).iter().enumerate() {
                leaf_hasher.write_suffix(slot, PUBLIC_BYTES, digest);
            }
        }
    })
}

/// Returns the `receipts_root` of V64.
pub fn commit_blinded_receipts(receipts: &[Receipt], salt: &[u8], schedule: Schedule) -> Digest {
    const BLINDER_BYTES: usize = 16;
    const PARTY_DIGEST_BYTES: usize = 20;
    commit_receipts(receipts, 2 * PARTY_DIGEST_BYTES, schedule, || {
        let mut blinders_hasher = BatchHasher::new(Tag::Blinders, salt, size_of::<u32>());
        let mut party_hasher = BatchHasher::new(Tag::Party, &[], BLINDER_BYTES + size_of::<AccountEntry>());
        move |first_index, batch, leaf_hasher| {
            for slot in 0..batch.len() {
                blinders_hasher.write_suffix(slot, 0, &((first_index + slot) as u32).to_le_bytes());
            }
            let blinders = blinders_hasher.hash_messages(batch.len(), |_| {});
            for side in 0..2 {
                for (slot, (receipt, blinders)) in batch.iter().zip(&blinders).enumerate() {
                    let entry = [&receipt.sender, &receipt.recipient][side];
                    party_hasher.write_suffix(slot, 0, &blinders[side * BLINDER_BYTES..][..BLINDER_BYTES]);
                    party_hasher.write_suffix(slot, BLINDER_BYTES, entry.as_bytes());
                }
                let offset = PUBLIC_BYTES + side * PARTY_DIGEST_BYTES;
                for (slot, digest) in party_hasher.hash_messages(batch.len(), |_| {}).iter().enumerate() {
                    leaf_hasher.write_suffix(slot, offset, &digest[..PARTY_DIGEST_BYTES]);
                }
            }
        }
    })
}

/// Commits to leaves that consist of a receipt's public bytes and `digest_length` bytes that commit to its balances.
///
/// Each task creates one writer, which writes those bytes for a batch, given the index of the batch's first receipt.
fn commit_receipts<Writer: FnMut(usize, &[Receipt], &mut BatchHasher)>(
    receipts: &[Receipt],
    digest_length: usize,
    schedule: Schedule,
    create_writer: impl Fn() -> Writer + Sync,
) -> Digest {
    let subtree_roots = schedule.map_tasks(receipts.chunks(RECEIPTS_PER_TASK).enumerate(), |(task_index, receipts)| {
        let mut write_digests = create_writer();
        let mut leaf_hasher = BatchHasher::new(Tag::Leaf, &[], PUBLIC_BYTES + digest_length);
        let mut leaves = Vec::with_capacity(receipts.len());
        for batch in receipts.chunks(BATCH_SIZE) {
            for (slot, receipt) in batch.iter().enumerate() {
                leaf_hasher.write_suffix(slot, 0, &receipt.as_bytes()[..PUBLIC_BYTES]);
            }
            write_digests(task_index * RECEIPTS_PER_TASK + leaves.len(), batch, &mut leaf_hasher);
            let digests = leaf_hasher.hash_messages(batch.len(), |slot| {
                receipts.get(leaves.len() + BATCH_SIZE + slot).into_iter().for_each(prefetch_value);
            });
            leaves.extend_from_slice(&digests[..batch.len()]);
        }
        compute_root(leaves)
    });
    hash_commitment(Tag::SaltedReceipts, receipts.len(), &compute_root(subtree_roots))
}

pub fn compute_root(mut level: Vec<Digest>) -> Digest {
    let mut node_hasher = create_node_hasher();
    while level.len() > 1 {
        level = node_hasher.hash_all_groups(&level);
    }
    level.first().copied().unwrap_or_default()
}

/// An append-only tree that stores only the roots of its perfect subtrees, largest first.
#[derive(Clone, Default)]
pub struct Frontier {
    subtree_roots: Vec<Digest>,
    leaf_count: usize,
}

impl Frontier {
    pub fn append_leaf(&mut self, leaf: Digest) {
        let merged_roots =
            self.subtree_roots.drain(self.subtree_roots.len() - self.leaf_count.trailing_ones() as usize..);
        let root = merged_roots.rfold(leaf, hash_with_left_sibling);
        self.subtree_roots.push(root);
        self.leaf_count += 1;
    }

    /// Returns the root over the appended leaves, followed by `last_leaf`.
    pub fn compute_root(&self, last_leaf: Option<Digest>) -> Digest {
        self.subtree_roots.iter().copied().chain(last_leaf).rev().reduce(hash_with_left_sibling).unwrap_or_default()
    }
}

fn hash_with_left_sibling(right: Digest, left: Digest) -> Digest {
    hash_tagged(Tag::Node, &[&left, &right])
}

/// A resizable tree that stores every level, leaves first.
#[derive(Default)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Resizes the tree to `leaf_count`, writes `leaves` and returns the root.
    ///
    /// `leaves` ascend by index. They include every new leaf, and the last leaf if the tree shrinks.
    pub fn update_leaves(&mut self, leaf_count: usize, leaves: impl Iterator<Item = (usize, Digest)>) -> Digest {
        if leaf_count == 0 {
            return Digest::default();
        }
        let depth = leaf_count.next_power_of_two().ilog2() as usize;
        self.levels.resize_with(depth + 1, Vec::new);
        for (level_index, level) in self.levels.iter_mut().enumerate() {
            level.resize(leaf_count.div_ceil(1 << level_index), Digest::default());
        }
        let mut dirty_indexes = Vec::new();
        for (index, digest) in leaves {
            self.levels[0][index] = digest;
            dirty_indexes.push(index);
        }
        let mut node_hasher = create_node_hasher();
        for level_index in 0..depth {
            convert_to_parent_indexes(&mut dirty_indexes);
            let (lower_levels, upper_levels) = self.levels.split_at_mut(level_index + 1);
            for batch in dirty_indexes.chunks(BATCH_SIZE) {
                let pairs = batch.iter().map(|&index| get_group(&lower_levels[level_index], index, 2));
                for (&index, digest) in batch.iter().zip(&node_hasher.hash_groups(pairs)) {
                    upper_levels[0][index] = *digest;
                }
            }
        }
        self.levels[depth][0]
    }
}
