//! Runs a block's bodies through four stages: reading, hashing, admission to the window and settlement.
//!
//! Admission touches only the window and settlement only the ledger, so the stages run concurrently on
//! consecutive chunks. Each of the two sees the bodies in block order, which E6 requires.

use std::io::Read;

use anyhow::{Context, Result};
use zerocopy::{FromZeros, IntoBytes};

use crate::admission::{count_remaining_legs, find_unit_length, is_admissible, parse_kind};
use crate::application::{apply_plan, apply_release};
use crate::block::{Annotation, BlockHeader, Kind};
use crate::hash_index::LookupKey;
use crate::hashing::{BATCH_SIZE, BatchHasher, Tag, truncate_digest};
use crate::ledger::Ledger;
use crate::memory::{prefetch_spare_capacity, prefetch_value};
use crate::parallel::Schedule;
use crate::payments::Payments;
use crate::plan::ReleaseCause;
use crate::records::{Body, Digest, MAX_BLOCK_EXPIRIES, Receipt, Reference, RuleVersion};
use crate::validation::{GroupBuffers, Validator};
use crate::window::Window;

const TARGET_CHUNK_COUNT: usize = 8;
const MIN_CHUNK_LENGTH: usize = 416;
const MAX_CHUNK_LENGTH: usize = 8192;
const BODIES_PER_TASK: usize = 208;
/// Prefetching a whole batch in a tight loop overlaps its cache and TLB misses.
const PREFETCH_BATCH_SIZE: usize = 64;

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
    group_buffers: GroupBuffers,
}

impl Pipeline {
    /// Processes the block's bodies in order (E6) and appends their receipts to `receipts`.
    pub fn process_bodies(
        &mut self,
        ledger: &mut Ledger,
        window: &mut Window,
        payments: &Payments,
        receipts: &mut Vec<Receipt>,
        chain_id: &Digest,
        BlockStream { header, body_count, mut input }: BlockStream<impl Read + Send>,
    ) -> Result<()> {
        let schedule = Schedule::from_record_count(body_count);
        let chunk_length = body_count.div_ceil(TARGET_CHUNK_COUNT).clamp(MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH);
        self.chunks.iter_mut().for_each(|chunk| chunk.bodies.clear());
        let payments_after = payments.get_payments_after();
        let mut unread_count = body_count;
        // The last rounds read empty chunks, which drains the pipeline.
        while unread_count > 0 || self.chunks[1..].iter().any(|chunk| !chunk.bodies.is_empty()) {
            let [reading, hashing, admission, settlement] = &mut self.chunks;
            let ((read_result, ()), _) = schedule.run_both(
                || {
                    schedule.run_both(
                        || read_chunk(&mut input, &mut reading.bodies, chunk_length, unread_count),
                        || hash_chunk(chain_id, header.version, payments, hashing, schedule),
                    )
                },
                || {
                    schedule.run_both(
                        || settle_chunk(ledger, receipts, &header, &mut self.group_buffers, settlement),
                        || admit_chunk(window, &header, payments_after, admission),
                    )
                },
            );
            read_result.with_context(|| format!("cannot read {body_count} bodies"))?;
            unread_count -= reading.bodies.len();
            self.chunks.rotate_right(1);
        }
        Ok(())
    }
}

/// V11, step 1.
pub fn release_expired_holds(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, header: &BlockHeader) {
    let expired_holds: Vec<_> = ledger.holds.list_expired_holds(header.time_ms).take(MAX_BLOCK_EXPIRIES).collect();
    for batch in expired_holds.chunks(PREFETCH_BATCH_SIZE) {
        for (_, hold) in batch {
            ledger.accounts.prefetch_record(hold.from.get());
            ledger.holds.prefetch_hold(hold.from, &hold.reference);
        }
        for &(slot_index, hold) in batch {
            let release = Validator { ledger, header }.plan_release(slot_index, &hold);
            apply_release(ledger, receipts, &release, ReleaseCause::Expiry);
        }
    }
}

/// Reads `chunk_length` bodies, and more up to `unread_count` so that no group spans two chunks.
fn read_chunk(
    input: &mut impl Read,
    bodies: &mut Vec<Body>,
    chunk_length: usize,
    unread_count: usize,
) -> std::io::Result<()> {
    let (mut start, mut end) = (0, chunk_length.min(unread_count));
    loop {
        bodies.resize_with(end, Body::new_zeroed);
        if start == end {
            return Ok(());
        }
        input.read_exact(bodies[start..].as_mut_bytes())?;
        (start, end) = (end, unread_count.min(end + count_remaining_legs(&bodies[end - 1])));
    }
}

/// Computes everything that does not depend on earlier bodies: E4, E5, V7 to V9 and the payment window lookup.
fn hash_chunk(chain_id: &Digest, version: RuleVersion, payments: &Payments, chunk: &mut Chunk, schedule: Schedule) {
    chunk.annotations.resize(chunk.bodies.len(), Annotation::default());
    schedule.map_tasks(chunk.annotations.chunks_mut(BODIES_PER_TASK).enumerate(), |(task_index, annotations)| {
        let mut hasher = BatchHasher::new(Tag::Transaction, chain_id, size_of::<Body>());
        let mut payment_hasher = BatchHasher::new(Tag::Payment, &[], size_of::<u32>() + size_of::<Reference>());
        for (batch_index, annotations) in annotations.chunks_mut(BATCH_SIZE).enumerate() {
            let remaining_bodies = &chunk.bodies[task_index * BODIES_PER_TASK + batch_index * BATCH_SIZE..];
            let batch = &remaining_bodies[..annotations.len()];
            let has_unique_body = batch.iter().any(Body::is_unique);
            if has_unique_body {
                hash_payment_ids(&mut payment_hasher, batch, annotations);
                annotations.iter().for_each(|annotation| payments.prefetch_slot(annotation.payment.fingerprint));
            }
            let digests = hasher.hash_batch(batch.iter().map(Body::as_bytes), |slot| {
                remaining_bodies.get(BATCH_SIZE + slot).into_iter().for_each(prefetch_value);
            });
            for (slot, (annotation, digest)) in annotations.iter_mut().zip(&digests).enumerate() {
                annotation.transaction = LookupKey::from_hash(truncate_digest(digest));
                annotation.is_payment_in_window = has_unique_body && payments.contains_hash(&annotation.payment);
                annotation.unit_length = 0;
                if let Some(kind) = parse_kind(&batch[slot], version) {
                    annotation.kind = kind;
                    annotation.unit_length = find_unit_length(kind, &remaining_bodies[slot..]).unwrap_or(0) as u16;
                }
            }
        }
    });
}

fn hash_payment_ids(hasher: &mut BatchHasher, batch: &[Body], annotations: &mut [Annotation]) {
    for (slot, body) in batch.iter().enumerate() {
        hasher.write_suffix(slot, 0, body.from.as_bytes());
        hasher.write_suffix(slot, size_of::<u32>(), &body.reference);
    }
    for (annotation, digest) in annotations.iter_mut().zip(&hasher.hash_messages(batch.len(), |_| {})) {
        annotation.payment = LookupKey::from_hash(truncate_digest(digest));
    }
}

/// Adds each admissible unit to the window (E8), and sets the `unit_length` of the others to 0.
fn admit_chunk(
    window: &mut Window,
    header: &BlockHeader,
    payments_after: u64,
    Chunk { bodies, annotations }: &mut Chunk,
) {
    for start in 0..bodies.len() {
        let get_transactions = |count: usize| bodies[start..].iter().zip(&annotations[start..]).take(count);
        if start.is_multiple_of(PREFETCH_BATCH_SIZE) {
            for (body, annotation) in get_transactions(PREFETCH_BATCH_SIZE) {
                window.prefetch_slot(body.expiry_height.get(), annotation.transaction.fingerprint);
            }
        }
        let unit = get_transactions(annotations[start].unit_length.into());
        if unit
            .clone()
            .all(|(body, annotation)| is_admissible(window, header, payments_after, body, &annotation.transaction))
        {
            unit.for_each(|(body, annotation)| window.append_hash(body.expiry_height.get(), &annotation.transaction));
        } else {
            annotations[start].unit_length = 0;
        }
    }
}

/// Validates each admitted unit and then applies its plan.
fn settle_chunk(
    ledger: &mut Ledger,
    receipts: &mut Vec<Receipt>,
    header: &BlockHeader,
    group_buffers: &mut GroupBuffers,
    Chunk { bodies, annotations }: &Chunk,
) {
    for (start, (body, annotation)) in bodies.iter().zip(annotations).enumerate() {
        let get_transactions = |count: usize| bodies[start..].iter().zip(&annotations[start..]).take(count);
        if start.is_multiple_of(PREFETCH_BATCH_SIZE) {
            get_transactions(PREFETCH_BATCH_SIZE)
                .for_each(|(body, annotation)| prefetch_inputs(ledger, body, annotation));
            let posts = get_transactions(PREFETCH_BATCH_SIZE).filter(|(_, annotation)| annotation.kind == Kind::Post);
            posts.for_each(|(body, _)| prefetch_post_recipient(ledger, body));
        }
        if annotation.unit_length == 0 {
            continue;
        }
        prefetch_spare_capacity(receipts, 4);
        let validator = Validator { ledger, header };
        if annotation.kind == Kind::Leg {
            let legs = get_transactions(annotation.unit_length.into());
            for (plan, (body, annotation)) in validator.plan_group(legs.clone(), group_buffers).iter().zip(legs) {
                apply_plan(ledger, receipts, body, annotation, plan);
            }
        } else {
            let plan = validator.plan_body(body, annotation);
            apply_plan(ledger, receipts, body, annotation, &plan);
        }
    }
}

/// A post's recipient is in its hold, so this pass follows the one that prefetches the hold index.
fn prefetch_post_recipient(ledger: &Ledger, body: &Body) {
    if let Some((_, hold)) = ledger.holds.find_hold(body.from, &body.get_hold_reference()) {
        ledger.accounts.prefetch_record(hold.to.get());
    }
}

#[inline]
fn prefetch_inputs(ledger: &Ledger, body: &Body, annotation: &Annotation) {
    ledger.accounts.prefetch_record(body.from.get());
    ledger.accounts.prefetch_record(body.get_recipient_id());
    if body.is_unique() {
        ledger.pending_payments.prefetch_slot(annotation.payment.fingerprint);
        match annotation.kind {
            Kind::Hold => ledger.holds.prefetch_hold(body.from, &body.reference),
            Kind::Post | Kind::Void => ledger.holds.prefetch_hold(body.from, &body.get_hold_reference()),
            _ => {}
        }
    }
}
