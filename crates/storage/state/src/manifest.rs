//! The link between a state root and the chunks of its checkpoint (`spec/sync.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{AuxiliaryState, Hash, HashTag, Height, WindowBounds, merkle};

use crate::{BucketSize, Layout, MAX_CHUNK_BYTES, StateError};

/// The commitments of one height (E16, V21, V47).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateSummary {
    pub height: Height,
    pub state_root: Hash,
    pub accounts_root: Hash,
    /// In a state of version 1, the `window_root`.
    pub auxiliary_root: Hash,
    /// `None` in a state of version 1.
    pub auxiliary: Option<AuxiliaryState>,
    pub account_count: u64,
}

impl StateSummary {
    pub(crate) fn new(
        height: Height,
        account_count: u64,
        accounts_root: Hash,
        window_root: Hash,
        auxiliary: Option<AuxiliaryState>,
    ) -> Self {
        let auxiliary_root = auxiliary.as_ref().map_or(window_root, AuxiliaryState::compute_root);
        let state_root = merkle::compute_state_root(height, &accounts_root, &auxiliary_root);
        Self { height, state_root, accounts_root, auxiliary_root, auxiliary, account_count }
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
    /// The Merkle root of each chunk's leaves: the accounts', each bucket's, then the hold table's.
    pub chunk_roots: Vec<Hash>,
}

impl Manifest {
    /// Checks an untrusted manifest against a certified `state_root`.
    pub fn verify_root(&self, state_root: &Hash) -> Result<StateSummary, StateError> {
        let layout = &self.layout;
        layout.check_limits().map_err(StateError::InvalidManifest)?;
        let hold_chunk_count = layout.locate_holds().len().div_ceil(MAX_CHUNK_BYTES);
        let chunk_count = layout.count_chunks();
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
        let [window_root, payments_root] = [&layout.buckets, layout.get_payment_buckets()].map(|buckets| {
            merkle::compute_window_root(buckets.iter().map(|bucket: &BucketSize| {
                (bucket.expiry, commit_chunks(HashTag::Bucket, bucket.hash_count, bucket.count_chunks()))
            }))
        });
        let auxiliary = layout.extension.as_ref().map(|extension| {
            let (window_root, bounds) = match extension.seal_cursor {
                Some(seal_cursor) => {
                    (payments_root, WindowBounds::Floor { floor_ms: extension.window_floor, seal_cursor })
                }
                None => (window_root, WindowBounds::Payments { payments_root, payments_after: extension.window_floor }),
            };
            let holds_root = commit_chunks(HashTag::Holds, extension.slot_count, hold_chunk_count);
            AuxiliaryState { window_root, holds_root, supply: extension.supply, bounds }
        });
        StateSummary::new(layout.height, layout.account_count, accounts_root, window_root, auxiliary)
            .check_root(state_root)
    }
}
