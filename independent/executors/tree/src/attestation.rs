//! The reply to `attest` (X18).

use crate::body::Body;
use crate::hashing::Digest;
use crate::parallel::MIN_PARALLEL_RECORDS;
use graviola::hashing::sha2::Sha256Context;
use std::io::{self, Read};
use std::sync::{Arc, Mutex, mpsc};

fn hash_untagged_parts(parts: &[&[u8]]) -> Digest {
    let mut context = Sha256Context::new();
    parts.iter().for_each(|part| context.update(part));
    context.finish()
}

/// The payload of an execute request, without `with_outputs` and the witness. A clone shares the buffers.
#[derive(Clone)]
pub struct BlockInput {
    /// The bytes before the bodies.
    pub prefix: Arc<Vec<u8>>,
    pub bodies: Arc<Vec<Body>>,
    pub body_count: usize,
}

impl BlockInput {
    fn compute_digest(self) -> Digest {
        hash_untagged_parts(&[b"qledger-input", &self.prefix, bytemuck::cast_slice(&self.bodies[..self.body_count])])
    }
}

/// The computation of `input_digest`. The execution's reply never waits for it.
pub enum InputDigest {
    Deferred(BlockInput),
    Running(mpsc::Receiver<Digest>),
}

impl InputDigest {
    /// Starts hashing a large `input` on another thread of the pool, if it has one.
    pub fn start_hashing(input: BlockInput) -> Self {
        let thread_count = rayon::current_num_threads();
        if thread_count == 1 || input.body_count < MIN_PARALLEL_RECORDS {
            return Self::Deferred(input);
        }
        // The request loop's thread could steal a job of `rayon::spawn`, so a broadcast selects the thread.
        let thread_index = rayon::current_thread_index().map_or(0, |index| (index + 1) % thread_count);
        let (input, (sender, receiver)) = (Mutex::new(Some(input)), mpsc::sync_channel(1));
        rayon::spawn_broadcast(move |context| {
            if context.index() == thread_index
                && let Some(input) = input.lock().ok().and_then(|mut input| input.take())
            {
                // The receiver is absent only if the executor is exiting.
                let _ = sender.send(input.compute_digest());
            }
        });
        Self::Running(receiver)
    }
}

/// What `attest` reports about the preceding execution.
pub struct Attestation {
    pub parent_root: Digest,
    pub input_digest: InputDigest,
    pub execution_result: [Digest; 3],
}

impl Attestation {
    /// Returns `parent_root`, `input_digest` and `tag`.
    pub fn build_reply(self, name: &str) -> anyhow::Result<[Digest; 3]> {
        let input_digest = match self.input_digest {
            InputDigest::Deferred(input) => input.compute_digest(),
            InputDigest::Running(receiver) => receiver.recv()?,
        };
        let result = self.execution_result.as_flattened();
        let tag =
            hash_untagged_parts(&[b"qledger-attestation", &self.parent_root, &input_digest, result, name.as_bytes()]);
        Ok([self.parent_root, input_digest, tag])
    }

    /// Waits until no other thread shares the input buffers, so that the next block reuses them without a copy.
    pub fn release_buffers(self) {
        if let InputDigest::Running(receiver) = self.input_digest {
            let _ = receiver.recv();
        }
    }
}

/// Appends every byte that it reads from `input` to `bytes`.
pub struct RecordingReader<'a, R> {
    pub input: &'a mut R,
    pub bytes: &'a mut Vec<u8>,
}

impl<R: Read> Read for RecordingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..length]);
        Ok(length)
    }
}
