//! The index over the window of version 4.
//!
//! A hash's *primary* slot is keyed by the hash alone, and refers to its occurrence in the highest second, which is
//! removed last. Every other occurrence has a *secondary* slot in the same shard, keyed by the hash and the second.
//! A lookup therefore takes at most two probe sequences, however many buckets hold the hash.

use std::sync::{Mutex, PoisonError};

use crate::hash_set::{
    HASHES_PER_RECORD, Insertion, PARTITION_SHARDS, RANDOM_STATE, SHARD_COUNT, SORT_TASK_HASHES, SortedInsertions,
};
use crate::hash_shard::Slot;
use crate::mapped::{BURST_LENGTH, prefetch_burst};
use crate::order_arena::Arena;
use crate::order_shard::{Group, MIN_USED_TAG, OrderShard, SlotLocation};
use crate::records::IdHash;
use crate::workers::Workers;

/// The tags of primary slots are below this one.
const MIN_SECONDARY_TAG: u32 = 0xF0;

/// Which buckets hold an id hash (V40).
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Occurrence {
    Absent,
    OwnBucket,
    OtherBucket,
}

#[inline]
pub fn compute_keyed_id_hash(hash: &IdHash) -> u64 {
    RANDOM_STATE.hash_one(u128::from_le_bytes(*hash))
}

#[inline]
fn get_shard_index(keyed_hash: u64) -> usize {
    keyed_hash as usize % SHARD_COUNT
}

#[inline]
fn get_primary_fingerprint(keyed_hash: u64) -> u32 {
    let (bits, min_tag) = ((keyed_hash >> 32) as u32, u32::from(MIN_USED_TAG));
    (bits >> 16) << 8 | (min_tag + (((bits & 0xFFFF) * (MIN_SECONDARY_TAG - min_tag)) >> 16))
}

fn compute_secondary_fingerprint(hash: &IdHash, second: u64) -> u32 {
    (RANDOM_STATE.hash_one((u128::from_le_bytes(*hash), second)) >> 40) as u32 | MIN_SECONDARY_TAG
}

fn find_secondary_slot(shard: &OrderShard, arena: &Arena, hash: &IdHash, second: u64) -> Option<(SlotLocation, u32)> {
    let is_match = |address| arena.get_second(address) == second && arena.get_hash(address) == hash;
    shard.find_slot(compute_secondary_fingerprint(hash, second), is_match)
}

/// A hash that its bucket already holds (V35) gets no slot. Returns the address that lost the primary slot.
#[inline]
fn insert_address(shard: &mut OrderShard, arena: &Arena, fingerprint: u32, address: u32) -> Option<u32> {
    let is_match = |other| arena.get_hash(other) == arena.get_hash(address);
    let Some((location, primary_address)) = shard.find_slot(fingerprint, is_match) else {
        shard.insert_slot(fingerprint, address);
        return None;
    };
    let (hash, second, primary_second) =
        (arena.get_hash(address), arena.get_second(address), arena.get_second(primary_address));
    if second > primary_second {
        shard.set_address(location, address);
        shard.insert_slot(compute_secondary_fingerprint(hash, primary_second), primary_address);
    } else if second < primary_second && find_secondary_slot(shard, arena, hash, second).is_none() {
        shard.insert_slot(compute_secondary_fingerprint(hash, second), address);
    }
    (second > primary_second).then_some(primary_address)
}

#[inline]
fn remove_address(shard: &mut OrderShard, arena: &Arena, fingerprint: u32, address: u32) {
    let is_match = |other| other == address;
    let slot = shard.find_slot(fingerprint, is_match).or_else(|| {
        shard.find_slot(compute_secondary_fingerprint(arena.get_hash(address), arena.get_second(address)), is_match)
    });
    if let Some((location, _)) = slot {
        shard.remove_slot(location);
    }
}

pub struct OrderIndex {
    shards: Vec<OrderShard>,
}

impl OrderIndex {
    /// Allocates slots for `hash_count` hashes.
    pub fn new(workers: &Workers, hash_count: usize) -> Self {
        let mut shards: Vec<_> = (0..SHARD_COUNT).map(|_| OrderShard::new(0, 0)).collect();
        workers.run_tasks(hash_count / HASHES_PER_RECORD, shards.iter_mut().enumerate(), |(index, shard)| {
            *shard = OrderShard::new(hash_count / SHARD_COUNT, RANDOM_STATE.hash_one(index) as usize);
        });
        Self { shards }
    }

    /// Returns the groups to prefetch before `find_occurrence`.
    #[inline]
    pub fn get_probed_groups(&self, keyed_hash: u64) -> [&Group; 2] {
        self.shards[get_shard_index(keyed_hash)].get_probed_groups(get_primary_fingerprint(keyed_hash))
    }

    /// Ignores the buckets below `min_second`, which is at most `own_second`.
    #[inline]
    pub fn find_occurrence(
        &self,
        arena: &Arena,
        hash: &IdHash,
        keyed_hash: u64,
        own_second: u64,
        min_second: u64,
    ) -> Occurrence {
        let shard = &self.shards[get_shard_index(keyed_hash)];
        let primary = shard.find_slot(get_primary_fingerprint(keyed_hash), |address| arena.get_hash(address) == hash);
        match primary.map(|(_, address)| arena.get_second(address)).filter(|second| *second >= min_second) {
            None => Occurrence::Absent,
            Some(second) if second == own_second => Occurrence::OwnBucket,
            Some(_) if find_secondary_slot(shard, arena, hash, own_second).is_some() => Occurrence::OwnBucket,
            Some(_) => Occurrence::OtherBucket,
        }
    }

    /// Returns the addresses that lost their primary slots, with their seconds.
    pub fn insert_addresses(&mut self, workers: &Workers, arena: &Arena, addresses: &[u32]) -> Vec<(u32, u64)> {
        let demoted = Mutex::new(Vec::new());
        self.update_shards(workers, arena, addresses, |shard, arena, fingerprint, address| {
            if let Some(other) = insert_address(shard, arena, fingerprint, address) {
                demoted.lock().unwrap_or_else(PoisonError::into_inner).push((other, arena.get_second(other)));
            }
        });
        demoted.into_inner().unwrap_or_else(PoisonError::into_inner)
    }

    /// If one of `addresses` has a primary slot, no other slot takes its place.
    pub fn remove_addresses(&mut self, workers: &Workers, arena: &Arena, addresses: &[u32]) {
        self.update_shards(workers, arena, addresses, remove_address);
    }

    /// Calls `update_shard(shard, arena, primary_fingerprint, address)` for each of `addresses`.
    fn update_shards(
        &mut self,
        workers: &Workers,
        arena: &Arena,
        addresses: &[u32],
        update_shard: impl Fn(&mut OrderShard, &Arena, u32, u32) + Sync,
    ) {
        let list_updates = |addresses: &[u32]| {
            let create_update = |&address| {
                let keyed_hash = compute_keyed_id_hash(arena.get_hash(address));
                let slot = Slot { fingerprint: get_primary_fingerprint(keyed_hash), sequence: address };
                Insertion { shard_index: get_shard_index(keyed_hash) as u32, slot }
            };
            Vec::from_iter(addresses.iter().map(create_update))
        };
        let apply_updates = |shards: &mut [OrderShard], first_index: usize, updates: &[Insertion]| {
            for burst in updates.chunks(BURST_LENGTH) {
                let mut lines = [[&0u32; 3]; BURST_LENGTH];
                for (lines, Insertion { shard_index, slot }) in lines.iter_mut().zip(burst) {
                    let groups = shards[*shard_index as usize - first_index].get_probed_groups(slot.fingerprint);
                    let [home, next] = groups.map(bytemuck::cast_ref::<_, [u32; size_of::<Group>() / 4]>);
                    *lines = [&home[0], &home[16], &next[0]];
                }
                prefetch_burst(lines[..burst.len()].as_flattened());
                for &Insertion { shard_index, slot } in burst {
                    let shard = &mut shards[shard_index as usize - first_index];
                    update_shard(shard, arena, slot.fingerprint, slot.sequence);
                }
            }
        };
        if addresses.len() < SORT_TASK_HASHES {
            return apply_updates(&mut self.shards, 0, &list_updates(addresses));
        }
        let record_count = addresses.len() / HASHES_PER_RECORD;
        let mut lists = vec![SortedInsertions::default(); addresses.len().div_ceil(SORT_TASK_HASHES)];
        workers.run_tasks(record_count, addresses.chunks(SORT_TASK_HASHES).zip(&mut lists), |(addresses, list)| {
            *list = SortedInsertions::new(&list_updates(addresses));
        });
        workers.run_tasks(record_count, self.shards.chunks_mut(PARTITION_SHARDS).enumerate(), |(partition, shards)| {
            apply_updates(
                shards,
                partition * PARTITION_SHARDS,
                &SortedInsertions::concatenate_partition(&lists, partition),
            );
        });
    }
}
