//! The link between a state root and the chunks of its checkpoint (`spec/sync.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Hash, HashTag, Height, merkle};

use crate::{BucketSize, Layout, StateError};

/// The commitments of one height (E16).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateSummary {
    pub height: Height,
    pub state_root: Hash,
    pub accounts_root: Hash,
    pub window_root: Hash,
    pub account_count: u64,
}

impl StateSummary {
    pub(crate) fn new(height: Height, account_count: u64, accounts_root: Hash, window_root: Hash) -> Self {
        let state_root = merkle::compute_state_root(height, &accounts_root, &window_root);
        Self { height, state_root, accounts_root, window_root, account_count }
    }

    pub(crate) fn check_root(self, expected: &Hash) -> Result<Self, StateError> {
        if self.state_root != *expected {
            return Err(StateError::RootMismatch { height: self.height, actual: self.state_root, expected: *expected });
        }
        Ok(self)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub layout: Layout,
    /// The Merkle root of each chunk's leaves: the account chunks, then each bucket's.
    pub chunk_roots: Vec<Hash>,
}

impl Manifest {
    /// Checks an untrusted manifest against a certified `state_root`.
    pub fn verify_root(&self, state_root: &Hash) -> Result<StateSummary, StateError> {
        let layout = &self.layout;
        layout.check_limits().map_err(StateError::InvalidManifest)?;
        let chunk_count = layout.count_shards() + layout.buckets.iter().map(BucketSize::count_chunks).sum::<usize>();
        if self.chunk_roots.len() != chunk_count {
            let reason = format!("it has {} chunk roots, expected {chunk_count}", self.chunk_roots.len());
            return Err(StateError::InvalidManifest(reason));
        }
        let mut start = 0;
        let mut commit_chunks = |tag, record_count, chunk_count| {
            start += chunk_count;
            merkle::seal_root(tag, record_count, &merkle::compute_root(&self.chunk_roots[start - chunk_count..start]))
        };
        let accounts_root = commit_chunks(HashTag::Accounts, layout.account_count, layout.count_shards());
        let window_root =
            merkle::compute_window_root((layout.buckets.iter()).map(|bucket| {
                (bucket.expiry, commit_chunks(HashTag::Bucket, bucket.hash_count, bucket.count_chunks()))
            }));
        StateSummary::new(layout.height, layout.account_count, accounts_root, window_root).check_root(state_root)
    }
}
