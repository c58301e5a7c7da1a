//! The digest of a block's input, and the reply to `attest` (X18).

use std::sync::{Arc, OnceLock};

use sha2::{Digest as _, Sha256};
use zerocopy::IntoBytes;
use zerocopy::little_endian::{U32, U64};

use crate::block::BlockHeader;
use crate::parallel::Schedule;
use crate::records::{Body, Digest};

/// A block of version 4. It owns the buffers that its bodies were read into, so it can be hashed after the reply.
pub struct BlockInput {
    header: Arc<BlockHeader>,
    /// In block order.
    pub body_chunks: Vec<Vec<Body>>,
    digest: OnceLock<Digest>,
}

impl BlockInput {
    /// Under a parallel `schedule`, also starts computing the digest on another thread of the pool.
    ///
    /// The caller must be outside any parallel section. The job is then stolen before every later job of the block,
    /// so no thread runs it while it waits in a `join`, which would delay the reply.
    pub fn start_hashing(header: &Arc<BlockHeader>, body_chunks: Vec<Vec<Body>>, schedule: Schedule) -> Arc<Self> {
        let input = Arc::new(Self { header: Arc::clone(header), body_chunks, digest: OnceLock::new() });
        if let Schedule::Parallel = schedule {
            // The next block cancels a job that has not started.
            let weak_input = Arc::downgrade(&input);
            rayon::spawn(move || {
                if let Some(input) = weak_input.upgrade() {
                    input.get_digest();
                }
            });
        }
        input
    }

    /// Returns `input_digest`. Waits for a thread that is computing it, or else computes it.
    pub fn get_digest(&self) -> &Digest {
        self.digest.get_or_init(|| {
            let BlockHeader { height, time_ms, ref settings, .. } = *self.header;
            let body_count: usize = self.body_chunks.iter().map(Vec::len).sum();
            let integers = [
                settings.hold_quota,
                settings.is_perimeter_closed.into(),
                settings.issuers.len() as u32,
                settings.members.len() as u32,
            ];
            let mut hasher = Sha256::new_with_prefix("qledger-input")
                .chain_update([height, time_ms].map(U64::new).as_bytes())
                .chain_update(U32::new(body_count as u32).as_bytes())
                .chain_update(settings.floor.as_bytes())
                .chain_update(integers.map(U32::new).as_bytes())
                .chain_update(settings.issuers.as_bytes())
                .chain_update(settings.members.as_bytes());
            self.body_chunks.iter().for_each(|bodies| hasher.update(bodies.as_bytes()));
            hasher.finalize().into()
        })
    }
}

/// Returns `parent_root`, `input_digest` and `tag`.
pub fn build_attestation(parent_root: Digest, input: &BlockInput, result: &[Digest; 3], name: &str) -> [Digest; 3] {
    let input_digest = *input.get_digest();
    let tag = Sha256::new_with_prefix("qledger-attestation")
        .chain_update(parent_root)
        .chain_update(input_digest)
        .chain_update(result.as_bytes())
        .chain_update(name);
    [parent_root, input_digest, tag.finalize().into()]
}
