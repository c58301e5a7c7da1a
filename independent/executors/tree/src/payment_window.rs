//! The payment window (V3): one hash log, in which each bucket is a range of positions.

use crate::bucket_roots::{Addition, BucketRoots, count_hashes};
use crate::hash_index::{Fingerprint, HashIndex, LiveValues, PREFETCH_DISTANCE};
use crate::hash_log::HashLog;
use crate::parallel::{join_tasks, process_chunks};
use crate::records::{IdHash, ShortHash, get_id_hash};
use std::collections::VecDeque;

/// With 100M hashes, a shard has about 50,000 entries.
const SHARD_COUNT: usize = 2048;
const LOOKUPS_PER_TASK: usize = 2048;

/// A payment id within one block: the index of its first occurrence.
#[derive(Clone, Copy)]
pub struct PaymentHandle(u32);

impl PaymentHandle {
    const CONSUMED_BEFORE_BLOCK: Self = Self(u32::MAX);
}

/// The payment ids that a block's bodies name.
#[derive(Default)]
pub struct BlockPayments {
    /// By handle.
    hashes: Vec<ShortHash>,
    is_consumed: Vec<bool>,
    /// In the order of consumption.
    consumed_handles: Vec<u32>,
}

impl BlockPayments {
    pub fn is_consumed(&self, handle: PaymentHandle) -> bool {
        self.is_consumed.get(handle.0 as usize) != Some(&false)
    }

    pub fn consume_payment(&mut self, handle: PaymentHandle) {
        self.is_consumed[handle.0 as usize] = true;
        self.consumed_handles.push(handle.0);
    }
}

pub struct PaymentWindow {
    log: HashLog,
    /// The hashes that the latest block consumed, until `index_block_hashes` moves them to `log`.
    block_hashes: Option<Addition>,
    /// The key and the first position of each addition.
    bucket_starts: VecDeque<(u64, u64)>,
    pub roots: BucketRoots,
}

impl PaymentWindow {
    pub fn new(expected_hash_count: usize) -> Self {
        let log = HashLog::new(HashIndex::new(SHARD_COUNT, expected_hash_count));
        Self { log, block_hashes: None, bucket_starts: VecDeque::new(), roots: BucketRoots::default() }
    }

    /// Returns the hashes that an upgrade carries, in order (V35).
    pub fn list_id_hashes(&self) -> impl Iterator<Item = IdHash> {
        self.log.list_hashes().map(get_id_hash)
    }

    /// Returns a handle for each of `hashes`, so that the sequential rules never probe an index.
    pub fn resolve_payments(&self, hashes: Vec<ShortHash>) -> (Vec<PaymentHandle>, BlockPayments) {
        assert!(self.block_hashes.is_none(), "the previous block's payments are not indexed");
        let mut lookups = vec![(Fingerprint::default(), false); hashes.len()];
        process_chunks(&mut lookups, LOOKUPS_PER_TASK, true, |start_index, lookups| {
            let hashes = &hashes[start_index..][..lookups.len()];
            lookups.iter_mut().zip(hashes).for_each(|(lookup, hash)| lookup.0 = Fingerprint::new(hash));
            for (index, hash) in hashes.iter().enumerate() {
                if let Some(&(upcoming, _)) = lookups.get(index + PREFETCH_DISTANCE) {
                    self.log.prefetch_hash(upcoming);
                }
                lookups[index].1 = self.log.contains_hash(lookups[index].0, hash);
            }
        });

        let (mut first_indexes, live) = (HashIndex::new(1, hashes.len()), LiveValues::from_count(hashes.len()));
        let resolve_payment = |(index, &(fingerprint, is_in_window)): (usize, _)| {
            if let Some(&(upcoming, _)) = lookups.get(index + PREFETCH_DISTANCE) {
                first_indexes.prefetch_entry(upcoming);
            }
            if is_in_window {
                return PaymentHandle::CONSUMED_BEFORE_BLOCK;
            }
            let first_index = first_indexes.find_value(fingerprint, |other| hashes[other as usize] == hashes[index]);
            PaymentHandle(first_index.unwrap_or_else(|| {
                first_indexes.insert_value(fingerprint, index as u32, live);
                index as u32
            }))
        };
        let handles = lookups.iter().enumerate().map(resolve_payment).collect();
        let (is_consumed, consumed_handles) = (vec![false; hashes.len()], Vec::with_capacity(hashes.len()));
        (handles, BlockPayments { hashes, is_consumed, consumed_handles })
    }

    /// Makes the consumed payments the pending bucket of `height`.
    pub fn record_payments(&mut self, height: u64, payments: &BlockPayments) {
        if !payments.consumed_handles.is_empty() {
            let hashes = payments.consumed_handles.iter().map(|&handle| payments.hashes[handle as usize]).collect();
            self.roots.append_hashes(std::slice::from_ref(self.block_hashes.insert(Addition { key: height, hashes })));
        }
    }

    /// Must follow the commit of a block. It is a separate step, so that the reply does not wait for it.
    pub fn index_block_hashes(&mut self) {
        if let Some(Addition { key, hashes }) = self.block_hashes.take() {
            self.bucket_starts.push_back((key, self.log.get_end()));
            self.log.append_hashes(&hashes);
        }
    }

    /// V23, V24. The keys must strictly ascend, and the first must not be below an existing key.
    pub fn append_hashes(&mut self, additions: &[Addition]) {
        let hash_count = count_hashes(additions);
        let index_hashes = || {
            let mut hashes = Vec::with_capacity(hash_count);
            for addition in additions {
                self.bucket_starts.push_back((addition.key, self.log.get_end() + hashes.len() as u64));
                hashes.extend_from_slice(&addition.hashes);
            }
            self.log.append_hashes(&hashes);
        };
        join_tasks(hash_count, index_hashes, || self.roots.append_hashes(additions));
    }

    /// Also removes the buckets up to `payments_after` (V11, V23).
    pub fn commit_version(&mut self, payments_after: u64) {
        self.roots.commit_version(payments_after + 1);
        self.remove_hashes(payments_after);
    }

    /// Irreversibly removes the hashes of the buckets up to `payments_after` from the log.
    pub fn remove_hashes(&mut self, payments_after: u64) {
        self.bucket_starts.drain(..self.bucket_starts.partition_point(|&(key, _)| key <= payments_after));
        self.log.remove_prefix(self.bucket_starts.front().map_or(self.log.get_end(), |&(_, start)| start));
    }

    pub fn discard_version(&mut self) {
        self.roots.discard_version();
        self.block_hashes = None;
    }
}
