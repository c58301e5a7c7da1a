//! The reply to `attest` (X18).

use std::sync::atomic::{AtomicBool, Ordering};

use tape_sha256::Sha256;
use zerocopy::IntoBytes;

use crate::hashing::hash_prefixed_parts;
use crate::layout::Digest;
use crate::parallel::join_tasks;
use crate::state::PendingBlock;

/// The offset of `with_outputs` in the payload of type 11.
const WITH_OUTPUTS_OFFSET: usize = 16;
/// The execution's reply waits for the hashing of at most this many bytes.
const CHUNK_BYTES: usize = 4096;

/// An incremental `input_digest`. Every method takes the same `payload`, which has the layout of type 11.
pub struct InputHasher {
    hasher: Sha256,
    /// The offset of the first byte of `payload` that is not hashed yet.
    offset: usize,
}

impl InputHasher {
    pub fn new(payload: &[u8]) -> Self {
        let mut hasher = Sha256::new();
        hasher.update(b"qledger-input");
        hasher.update(&payload[..WITH_OUTPUTS_OFFSET]);
        Self { hasher, offset: WITH_OUTPUTS_OFFSET + 1 }
    }

    /// Runs `task`. An idle worker thread, if there is one, hashes `payload` until `task` returns.
    pub fn hash_during_task<T: Send>(&mut self, payload: &[u8], task: impl FnOnce() -> T + Send) -> T {
        let is_finished = AtomicBool::new(false);
        let run_task = || {
            let result = task();
            is_finished.store(true, Ordering::Relaxed);
            result
        };
        let hash_chunks = || {
            for chunk in payload[self.offset..].chunks(CHUNK_BYTES).take_while(|_| !is_finished.load(Ordering::Relaxed))
            {
                self.hasher.update(chunk);
                self.offset += chunk.len();
            }
        };
        join_tasks(run_task, hash_chunks).0
    }

    /// Hashes the remainder of `payload`, and returns `parent_root`, `input_digest` and `tag`.
    pub fn create_attestation(mut self, payload: &[u8], block: &PendingBlock, name: &[u8]) -> [Digest; 3] {
        self.hasher.update(&payload[self.offset..]);
        let input_digest = self.hasher.finish();
        let parts = [&block.parent_root, &input_digest, block.result.as_bytes(), name];
        [block.parent_root, input_digest, hash_prefixed_parts(b"qledger-attestation", parts)]
    }
}
