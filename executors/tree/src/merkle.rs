//! SHA-256 commitments (E14, E15).

use crate::parallel::join_tasks;
use bytemuck::Pod;
use graviola::hashing::sha2::Sha256Context;

pub type Digest = [u8; 32];

/// The first byte of every hash input.
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0,
    Pair = 1,
    Accounts = 2,
    Bucket = 3,
    Window = 4,
    State = 5,
    Receipts = 6,
    WriteSet = 7,
    Transaction = 8,
}

/// Records per leaf in every commitment except `bucket_root`.
pub const GROUP_SIZE: usize = 8;

#[inline]
pub fn start_hash(tag: Tag) -> Sha256Context {
    let mut context = Sha256Context::new();
    context.update(&[tag as u8]);
    context
}

#[inline]
pub fn hash_parts(tag: Tag, parts: &[&[u8]]) -> Digest {
    let mut context = start_hash(tag);
    for part in parts {
        context.update(part);
    }
    context.finish()
}

#[inline]
pub fn hash_leaf<T: Pod>(records: &[T]) -> Digest {
    hash_parts(Tag::Leaf, &[bytemuck::cast_slice(records)])
}

#[inline]
pub fn hash_pair(left: &Digest, right: &Digest) -> Digest {
    hash_concatenation::<65>(Tag::Pair, left, right)
}

/// Hashes `tag ‖ first ‖ second`, of `LENGTH` bytes in total, with a single update of the context.
#[inline]
pub fn hash_concatenation<const LENGTH: usize>(tag: Tag, first: &Digest, second: &[u8]) -> Digest {
    let mut message = [tag as u8; LENGTH];
    message[1..33].copy_from_slice(first);
    message[33..].copy_from_slice(second);
    let mut context = Sha256Context::new();
    context.update(&message);
    context.finish()
}

/// The outer hash of E15.
pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_parts(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// Computes `commit(tag, records, 8)`.
pub fn commit_records<T: Pod + Sync>(tag: Tag, records: &[T]) -> Digest {
    let merkle_root = if records.is_empty() { [0; 32] } else { compute_merkle_root(records, GROUP_SIZE) };
    hash_commitment(tag, records.len(), &merkle_root)
}

/// Computes `merkle_root` over the leaves of non-empty `records`.
///
/// Promoting an unpaired digest (E14) is equivalent to splitting at the largest power of two below the leaf count.
pub fn compute_merkle_root<T: Pod + Sync>(records: &[T], group_size: usize) -> Digest {
    let leaf_count = records.len().div_ceil(group_size);
    if leaf_count == 1 {
        return hash_leaf(records);
    }
    let (left, right) = records.split_at(leaf_count.next_power_of_two() / 2 * group_size);
    let (left, right) = join_tasks(
        right.len() / 2,
        || compute_merkle_root(left, group_size),
        || compute_merkle_root(right, group_size),
    );
    hash_pair(&left, &right)
}
