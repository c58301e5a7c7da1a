//! Commitments to lists (E14, E15, V22, V64).

use crate::hashing::{Digest, LANE_COUNT, Tag, concatenate_parts, hash_chunks, hash_parts};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::records::{Receipt, WindowKey};
use bytemuck::{Pod, bytes_of, cast_slice};

/// Records per leaf in every commitment except `bucket_root`, `sealed_root`, V22 and V64.
pub const GROUP_SIZE: usize = 8;
const SEALED_GROUP_SIZE: usize = 16;
/// The levels that a task reduces. Each still fills every hash lane.
const LEVELS_PER_TASK: usize = 3;
const LEAVES_PER_TASK: usize = LANE_COUNT << LEVELS_PER_TASK;

pub fn hash_pair(left: &Digest, right: &Digest) -> Digest {
    hash_parts(Tag::Pair, &[left, right])
}

/// The outer hash of E15.
pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_parts(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// Computes `commit(tag, records, 8)`.
pub fn commit_records<T: Pod + Sync>(tag: Tag, records: &[T]) -> Digest {
    commit_groups(tag, records, GROUP_SIZE)
}

/// Computes `sealed_root` (V47).
pub fn commit_sealed_keys(keys: &[WindowKey]) -> Digest {
    commit_groups(Tag::SealedKeys, keys, SEALED_GROUP_SIZE)
}

fn commit_groups<T: Pod + Sync>(tag: Tag, records: &[T], group_size: usize) -> Digest {
    let merkle_root = compute_merkle_root(records, group_size, |_, records, leaves| {
        hash_chunks(Tag::Leaf, cast_slice(records), group_size * size_of::<T>(), leaves);
    });
    hash_commitment(tag, records.len(), &merkle_root)
}

/// V22.
pub fn commit_salted_receipts(salt: &[u8; 16], receipts: &[Receipt]) -> Digest {
    let merkle_root = compute_merkle_root(receipts, 1, |first_index, receipts, leaves| {
        let mut payloads = [[0; 52]; LEAVES_PER_TASK];
        for ((index, receipt), payload) in (first_index as u32..).zip(receipts).zip(&mut payloads) {
            concatenate_parts(payload, &[salt, &index.to_le_bytes(), bytes_of(&receipt.entries)]);
        }
        hash_chunks(Tag::Balances, payloads[..receipts.len()].as_flattened(), 52, leaves);
        let mut payloads = [[0; 104]; LEAVES_PER_TASK];
        for ((receipt, balances_digest), payload) in receipts.iter().zip(&*leaves).zip(&mut payloads) {
            concatenate_parts(payload, &[&bytes_of(receipt)[..72], balances_digest]);
        }
        hash_chunks(Tag::Leaf, payloads[..receipts.len()].as_flattened(), 104, leaves);
    });
    hash_commitment(Tag::SaltedReceipts, receipts.len(), &merkle_root)
}

/// V64.
pub fn commit_blinded_receipts(salt: &[u8; 16], receipts: &[Receipt]) -> Digest {
    let merkle_root = compute_merkle_root(receipts, 1, |first_index, receipts, leaves| {
        let mut payloads = [[0; 20]; LEAVES_PER_TASK];
        for (index, payload) in (first_index as u32..).zip(&mut payloads[..receipts.len()]) {
            concatenate_parts(payload, &[salt, &index.to_le_bytes()]);
        }
        hash_chunks(Tag::Blinders, payloads[..receipts.len()].as_flattened(), 20, leaves);
        let mut payloads = [[[0; 32]; 2]; LEAVES_PER_TASK];
        for ((receipt, blinders), [sender, recipient]) in receipts.iter().zip(&*leaves).zip(&mut payloads) {
            concatenate_parts(sender, &[&blinders[..16], bytes_of(&receipt.entries[0])]);
            concatenate_parts(recipient, &[&blinders[16..], bytes_of(&receipt.entries[1])]);
        }
        let mut digests = [[[0; 32]; 2]; LEAVES_PER_TASK];
        hash_chunks(Tag::BlindedEntry, cast_slice(&payloads[..receipts.len()]), 32, digests.as_flattened_mut());
        let mut payloads = [[0; 112]; LEAVES_PER_TASK];
        for ((receipt, [sender, recipient]), payload) in receipts.iter().zip(&digests).zip(&mut payloads) {
            concatenate_parts(payload, &[&bytes_of(receipt)[..72], &sender[..20], &recipient[..20]]);
        }
        hash_chunks(Tag::Leaf, payloads[..receipts.len()].as_flattened(), 112, leaves);
    });
    hash_commitment(Tag::SaltedReceipts, receipts.len(), &merkle_root)
}

/// E14. `hash_leaves(first_record_index, records, leaves)` receives at most `LEAVES_PER_TASK` groups.
fn compute_merkle_root<T: Sync>(
    records: &[T],
    group_size: usize,
    hash_leaves: impl Fn(usize, &[T], &mut [Digest]) + Sync,
) -> Digest {
    let mut level = vec![[0; 32]; records.len().div_ceil(group_size << LEVELS_PER_TASK)];
    process_chunks(&mut level, LANE_COUNT, records.len() >= MIN_PARALLEL_RECORDS, |start_index, subtree_roots| {
        let first_index = (start_index * group_size) << LEVELS_PER_TASK;
        let records = &records[first_index..records.len().min(first_index + LEAVES_PER_TASK * group_size)];
        let leaves = &mut [[0; 32]; LEAVES_PER_TASK][..records.len().div_ceil(group_size)];
        hash_leaves(first_index, records, leaves);
        subtree_roots.copy_from_slice(reduce_levels(leaves, LEVELS_PER_TASK));
    });
    reduce_to_root(&mut level)
}

/// E14. Overwrites `level`.
pub fn reduce_to_root(level: &mut [Digest]) -> Digest {
    let level_count = level.len().next_power_of_two().trailing_zeros() as usize;
    reduce_levels(level, level_count).first().copied().unwrap_or_default()
}

/// Overwrites the start of `level` with its ancestors `level_count` levels above, and returns them.
pub fn reduce_levels(mut level: &mut [Digest], level_count: usize) -> &[Digest] {
    let mut parents = [[0; 32]; LANE_COUNT];
    for _ in 0..level_count {
        let (pair_count, parent_count) = (level.len() / 2, level.len().div_ceil(2));
        for start in (0..pair_count).step_by(LANE_COUNT) {
            let end = pair_count.min(start + LANE_COUNT);
            hash_chunks(Tag::Pair, level[2 * start..2 * end].as_flattened(), size_of::<[Digest; 2]>(), &mut parents);
            level[start..end].copy_from_slice(&parents[..end - start]);
        }
        level.copy_within(2 * pair_count.., pair_count);
        level = &mut level[..parent_count];
    }
    level
}
