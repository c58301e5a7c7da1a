//! The input of the last `execute` request, the roots of the pending blocks, and their attestation (X18).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};

use bitcoin_hashes::{HashEngine as _, sha256};

use crate::mapped::MappedArray;
use crate::records::{Body, Digest};
use crate::workers::Workers;

/// The bytes between two checks of the stop flag, which take about 10 µs.
const CHUNK_BYTES: usize = 16 << 10;
/// The offset of `with_outputs` in the payload of `execute`.
const WITH_OUTPUTS_OFFSET: usize = 16;

/// Its buffers are reused, so that they cause no page faults.
#[derive(Default)]
pub struct BlockInput {
    /// The payload before the bodies.
    fields: Vec<u8>,
    pub bodies: MappedArray<Body>,
    /// The incomplete `input_digest` and the number of body bytes in it. `None` until hashing starts.
    progress: Option<(sha256::HashEngine, usize)>,
}

impl BlockInput {
    /// Starts a new request. Takes the payload before the bodies from `fields`, in exchange for the previous buffer.
    pub fn swap_fields(&mut self, fields: &mut Vec<u8>) {
        std::mem::swap(&mut self.fields, fields);
        self.progress = None;
    }

    /// Calls `execute` with the bodies, while a spare thread hashes them. Hashing stops when `execute` returns.
    pub fn hash_during<T>(&mut self, workers: &Workers, execute: impl FnOnce(&[Body]) -> T) -> T {
        let Self { fields, bodies, progress } = self;
        let bodies = &**bodies;
        let hash_input = |is_stopped: &AtomicBool| _ = resume_hashing(progress, fields, bodies, is_stopped);
        workers.run_with_background_task(bodies.len(), || execute(bodies), hash_input)
    }

    /// Returns the reply to `attest`. `result` is the execution result, and `name` is that of `hello`.
    pub fn compute_attestation(&mut self, parent_root: Digest, result: &[Digest; 3], name: &str) -> [Digest; 3] {
        let engine = resume_hashing(&mut self.progress, &self.fields, &self.bodies, &AtomicBool::new(false));
        let input_digest = engine.clone().finalize().to_byte_array();
        let parts = [b"qledger-attestation", &parent_root[..], &input_digest, result.as_flattened(), name.as_bytes()];
        [parent_root, input_digest, create_engine(&parts).finalize().to_byte_array()]
    }
}

fn create_engine(parts: &[&[u8]]) -> sha256::HashEngine {
    let mut engine = sha256::HashEngine::new();
    parts.iter().for_each(|part| engine.input(part));
    engine
}

/// Advances `progress` to the end of `bodies`, or until `is_stopped` is set.
fn resume_hashing<'a>(
    progress: &'a mut Option<(sha256::HashEngine, usize)>,
    fields: &[u8],
    bodies: &[Body],
    is_stopped: &AtomicBool,
) -> &'a sha256::HashEngine {
    let (engine, hashed_bytes) = progress.get_or_insert_with(|| {
        (create_engine(&[b"qledger-input", &fields[..WITH_OUTPUTS_OFFSET], &fields[WITH_OUTPUTS_OFFSET + 1..]]), 0)
    });
    let chunks = bytemuck::cast_slice::<_, u8>(bodies)[*hashed_bytes..].chunks(CHUNK_BYTES);
    for chunk in chunks.take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        engine.input(chunk);
        *hashed_bytes += chunk.len();
    }
    engine
}

/// The root of the state, then that of each pending block, oldest first.
#[derive(Default)]
pub struct RootStack(VecDeque<Digest>);

impl RootStack {
    pub fn reset_root(&mut self, root: Digest) {
        self.0.clear();
        self.0.push_back(root);
    }

    pub fn push_root(&mut self, root: Digest) {
        self.0.push_back(root);
    }

    pub fn commit_oldest_block(&mut self) {
        self.0.pop_front();
    }

    pub fn discard_newest_block(&mut self) {
        self.0.pop_back();
    }

    /// Returns `parent_root` of the newest pending block, which must exist.
    pub fn get_parent_root(&self) -> Digest {
        self.0[self.0.len() - 2]
    }
}
