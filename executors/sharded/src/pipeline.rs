//! Runs a block's bodies through four stages: reading, hashing, admission to the window and settlement.
//!
//! Admission touches only the window and settlement only the accounts, so the stages run concurrently on
//! consecutive chunks. Each of the two sees the bodies in block order, which E6 requires.

use std::io::Read;

use anyhow::{Context, Result};
use zerocopy::{FromZeros, IntoBytes};

use crate::accounts::Accounts;
use crate::bucket::compute_fingerprint;
use crate::hashing::{BATCH_SIZE, BatchHasher, Tag};
use crate::memory::prefetch_value;
use crate::parallel::Schedule;
use crate::records::{Body, Digest, Receipt, TransactionHash};
use crate::rules::{BlockHeader, Kind, admit_body, execute_body};
use crate::window::Window;

const TARGET_CHUNK_COUNT: usize = 8;
const MIN_CHUNK_LENGTH: usize = 1024;
const MAX_CHUNK_LENGTH: usize = 8192;
const BODIES_PER_TASK: usize = 256;
/// Prefetching a whole batch in a tight loop overlaps its cache and TLB misses.
const PREFETCH_BATCH_SIZE: usize = 64;

/// What the earlier stages computed for one body.
#[derive(Clone, Copy, Default)]
struct Annotation {
    hash: TransactionHash,
    fingerprint: u32,
    /// Set by admission, unless the body is skipped.
    kind: Option<Kind>,
}

#[derive(Default)]
struct Chunk {
    bodies: Vec<Body>,
    annotations: Vec<Annotation>,
}

/// A block whose bodies are still to be read.
pub struct BlockStream<R> {
    pub header: BlockHeader,
    pub body_count: usize,
    pub input: R,
}

/// Holds one reusable chunk per stage.
#[derive(Default)]
pub struct Pipeline {
    chunks: [Chunk; 4],
}

impl Pipeline {
    /// Processes the block's bodies in order (E6) and appends their receipts to `receipts`.
    pub fn process_bodies(
        &mut self,
        accounts: &mut Accounts,
        window: &mut Window,
        receipts: &mut Vec<Receipt>,
        chain_id: &Digest,
        BlockStream { header, body_count, mut input }: BlockStream<impl Read + Send>,
    ) -> Result<()> {
        let schedule = Schedule::from_record_count(body_count);
        let chunk_length = body_count.div_ceil(TARGET_CHUNK_COUNT).clamp(MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH);
        self.chunks.iter_mut().for_each(|chunk| chunk.bodies.clear());
        // The last rounds read empty chunks, which drains the pipeline.
        for round in 0..body_count.div_ceil(chunk_length) + self.chunks.len() - 1 {
            let [reading, hashing, admission, settlement] = &mut self.chunks;
            reading
                .bodies
                .resize_with(body_count.saturating_sub(round * chunk_length).min(chunk_length), Body::new_zeroed);
            let ((read_result, ()), _) = schedule.run_both(
                || {
                    schedule.run_both(
                        || input.read_exact(reading.bodies.as_mut_bytes()),
                        || hash_chunk(chain_id, hashing, schedule),
                    )
                },
                || {
                    schedule.run_both(
                        || settle_chunk(accounts, receipts, header.time_ms, settlement),
                        || admit_chunk(window, header.height, admission),
                    )
                },
            );
            read_result.with_context(|| format!("cannot read {body_count} bodies"))?;
            self.chunks.rotate_right(1);
        }
        Ok(())
    }
}

/// E5.
fn hash_chunk(chain_id: &Digest, chunk: &mut Chunk, schedule: Schedule) {
    chunk.annotations.resize(chunk.bodies.len(), Annotation::default());
    let tasks = chunk.bodies.chunks(BODIES_PER_TASK).zip(chunk.annotations.chunks_mut(BODIES_PER_TASK));
    schedule.map_tasks(tasks, |(bodies, annotations)| {
        let mut hasher = BatchHasher::new(Tag::Transaction, chain_id, size_of::<Body>());
        for (start, batch) in (0..).step_by(BATCH_SIZE).zip(bodies.chunks(BATCH_SIZE)) {
            let digests = hasher.hash_batch(batch.iter().map(Body::as_bytes), |slot| {
                bodies.get(start + BATCH_SIZE + slot).into_iter().for_each(prefetch_value);
            });
            for (annotation, digest) in annotations[start..].iter_mut().zip(&digests) {
                annotation.hash.copy_from_slice(&digest[..size_of::<TransactionHash>()]);
                annotation.fingerprint = compute_fingerprint(&annotation.hash);
            }
        }
    });
}

fn admit_chunk(window: &mut Window, height: u64, Chunk { bodies, annotations }: &mut Chunk) {
    for (bodies, annotations) in bodies.chunks(PREFETCH_BATCH_SIZE).zip(annotations.chunks_mut(PREFETCH_BATCH_SIZE)) {
        for (body, annotation) in bodies.iter().zip(&*annotations) {
            window.prefetch_slot(body.expiry_height.get(), annotation.fingerprint);
        }
        for (body, annotation) in bodies.iter().zip(annotations) {
            annotation.kind = admit_body(window, height, body, &annotation.hash, annotation.fingerprint);
        }
    }
}

fn settle_chunk(
    accounts: &mut Accounts,
    receipts: &mut Vec<Receipt>,
    time_ms: u64,
    Chunk { bodies, annotations }: &Chunk,
) {
    for (bodies, annotations) in bodies.chunks(PREFETCH_BATCH_SIZE).zip(annotations.chunks(PREFETCH_BATCH_SIZE)) {
        for body in bodies {
            accounts.prefetch_account(body.from.get());
            accounts.prefetch_account(body.get_recipient_id());
        }
        for (body, annotation) in bodies.iter().zip(annotations) {
            if let Some(kind) = annotation.kind {
                receipts.push(execute_body(accounts, time_ms, kind, body, &annotation.hash));
            }
        }
    }
}
