//! The payment window (V3): one hash log, in which each bucket is a range of positions.

use crate::bucket_roots::{Addition, BucketRoots, count_hashes};
use crate::hash_index::HashIndex;
use crate::hash_log::HashLog;
use crate::parallel::join_tasks;
use crate::records::ShortHash;
use std::collections::VecDeque;

/// With 100M hashes, a shard has about 50,000 entries.
const SHARD_COUNT: usize = 2048;

/// A payment id within one block. Equal ids have equal handles.
#[derive(Clone, Copy)]
pub struct PaymentHandle(u32);

impl PaymentHandle {
    const CONSUMED_BEFORE_BLOCK: Self = Self(u32::MAX);
}

/// The payment ids that a block's bodies name.
pub struct BlockPayments {
    /// The distinct hashes that no earlier block has consumed, by handle.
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
    committed_end: u64,
    /// The key and the first position of each addition.
    bucket_starts: VecDeque<(u64, u64)>,
    pub roots: BucketRoots,
}

impl PaymentWindow {
    pub fn new(expected_hash_count: usize) -> Self {
        let log = HashLog::new(HashIndex::new(SHARD_COUNT, expected_hash_count));
        Self { log, committed_end: 0, bucket_starts: VecDeque::new(), roots: BucketRoots::default() }
    }

    /// Returns a handle for each of `hashes`. Inserts the new ones on the assumption that the block consumes them
    /// all, so that the sequential rules never probe the index. `record_payments` must follow.
    pub fn resolve_payments(&mut self, hashes: &[ShortHash]) -> (Vec<PaymentHandle>, BlockPayments) {
        let (mut handles, mut new_hashes) = (Vec::with_capacity(hashes.len()), Vec::with_capacity(hashes.len()));
        self.log.insert_hashes(hashes, |index, position, is_new| {
            let offset = position.checked_sub(self.committed_end);
            handles.push(offset.map_or(PaymentHandle::CONSUMED_BEFORE_BLOCK, |offset| PaymentHandle(offset as u32)));
            if is_new {
                new_hashes.push(hashes[index]);
            }
        });
        let (is_consumed, consumed_handles) = (vec![false; new_hashes.len()], Vec::with_capacity(new_hashes.len()));
        (handles, BlockPayments { hashes: new_hashes, is_consumed, consumed_handles })
    }

    /// Makes the consumed payments the bucket of `height`, and removes the others from the log.
    pub fn record_payments(&mut self, height: u64, payments: &BlockPayments) {
        if let Some(first_unconsumed) = payments.is_consumed.iter().position(|is_consumed| !is_consumed) {
            self.log.remove_suffix(self.committed_end + first_unconsumed as u64);
            let handles = (first_unconsumed..payments.hashes.len()).filter(|&handle| payments.is_consumed[handle]);
            self.log.insert_hashes(&handles.map(|handle| payments.hashes[handle]).collect::<Vec<_>>(), |_, _, _| ());
        }
        if !payments.consumed_handles.is_empty() {
            let hashes = payments.consumed_handles.iter().map(|&handle| payments.hashes[handle as usize]).collect();
            self.bucket_starts.push_back((height, self.committed_end));
            self.roots.append_hashes(&[Addition { key: height, hashes }]);
        }
    }

    /// V23, V24. The keys must strictly ascend, and the first must not be below an existing key.
    pub fn append_hashes(&mut self, additions: &[Addition]) {
        let index_hashes = || {
            for addition in additions {
                self.bucket_starts.push_back((addition.key, self.log.get_end()));
                self.log.insert_hashes(&addition.hashes, |_, _, _| ());
            }
        };
        join_tasks(count_hashes(additions), index_hashes, || self.roots.append_hashes(additions));
    }

    /// Also removes the buckets up to `payments_after` (V11, V23).
    pub fn commit_version(&mut self, payments_after: u64) {
        self.roots.commit_version(payments_after);
        self.committed_end = self.log.get_end();
        self.remove_hashes(payments_after);
    }

    /// Irreversibly removes the hashes of the buckets up to `payments_after` from the log.
    pub fn remove_hashes(&mut self, payments_after: u64) {
        self.bucket_starts.drain(..self.bucket_starts.partition_point(|&(key, _)| key <= payments_after));
        self.log.remove_prefix(self.bucket_starts.front().map_or(self.committed_end, |&(_, start)| start));
    }

    /// Restores the window of the committed state, whose height is `height`.
    pub fn discard_version(&mut self, height: u64) {
        self.roots.discard_version();
        self.log.remove_suffix(self.committed_end);
        self.bucket_starts.pop_back_if(|&mut (key, _)| key > height);
    }
}
