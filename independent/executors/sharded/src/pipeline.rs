//! Runs a block's bodies through four stages: reading, hashing, admission to the window and settlement.
//!
//! Admission touches only the window and settlement only the ledger, so the stages run concurrently on
//! consecutive chunks. Each of the two sees the bodies in block order, which E6 requires.
//! Version 4 has no admission stage, because whether a body enters its window depends on the sender's current key.
//! A partial state's witness follows the bodies, so its block is one chunk, which is hashed while the witness arrives.

use std::io::Read;
use std::sync::Arc;

use anyhow::{Context, Result};
use zerocopy::{FromZeros, IntoBytes};

use crate::accounts::Accounts;
use crate::admission::{
    count_remaining_legs, find_unit_length, is_admissible, is_creation_time_admissible, parse_kind,
};
use crate::application::{apply_group, apply_plan, apply_release};
use crate::attestation::BlockInput;
use crate::block::{Annotation, BlockHeader, Kind};
use crate::hash_index::LookupKey;
use crate::hashing::{BATCH_SIZE, BatchHasher, Tag, truncate_digest};
use crate::id_pages::compute_id_fingerprint;
use crate::id_window::IdWindow;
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
pub struct BlockStream<'a, R> {
    pub header: &'a Arc<BlockHeader>,
    pub body_count: usize,
    /// The length of the witness that follows the bodies in `input`. 0 for a full state.
    pub witness_length: usize,
    pub input: R,
}

/// The windows of the block's rule version.
pub enum Windows<'a> {
    ReplayAndPayments(&'a mut Window, &'a Payments),
    Ids(&'a mut IdWindow),
}

/// The window in which the hashing stage looks up payment ids.
#[derive(Clone, Copy)]
enum LookupWindow<'a> {
    Payments(&'a Payments),
    Ids(&'a IdWindow),
}

/// Holds one reusable chunk per stage.
#[derive(Default)]
pub struct Pipeline {
    chunks: [Chunk; 4],
    group_buffers: GroupBuffers,
    /// The last block, if it has version 4.
    input: Option<Arc<BlockInput>>,
    /// Replace the buffers that move into `input`.
    spare_buffers: Vec<Vec<Body>>,
}

impl Pipeline {
    pub fn get_input(&self) -> Option<&BlockInput> {
        self.input.as_deref()
    }

    /// Releases the expired holds, processes the bodies in order (E6) and appends the receipts to `receipts`.
    pub fn process_bodies(
        &mut self,
        ledger: &mut Ledger,
        windows: Windows,
        receipts: &mut Vec<Receipt>,
        chain_id: &Digest,
        BlockStream { header, body_count, witness_length, mut input }: BlockStream<impl Read + Send>,
    ) -> Result<()> {
        let schedule = Schedule::from_record_count(body_count);
        // If another thread still hashes the previous block, that thread frees its buffers.
        if let Some(previous_input) = self.input.take().and_then(Arc::into_inner) {
            self.spare_buffers.extend(previous_input.body_chunks.into_iter().rev());
        }
        let windows = match (&mut ledger.accounts, windows) {
            (Accounts::Partial(tree, witness), Windows::Ids(window)) => {
                let mut bodies = self.spare_buffers.pop().unwrap_or_default();
                read_chunk(&mut input, &mut bodies, body_count, body_count, header.version)
                    .with_context(|| format!("cannot read {body_count} bodies"))?;
                let block_input = self.input.insert(BlockInput::start_hashing(header, vec![bodies], schedule));
                let (bodies, annotations) = (&block_input.body_chunks[0], &mut self.chunks[0].annotations);
                let (witness_result, window_result) = schedule.run_both(
                    || witness.read_proofs(&mut input, witness_length, tree, body_count),
                    || {
                        window.begin_block().map(|()| {
                            hash_chunk(chain_id, header, LookupWindow::Ids(window), bodies, annotations, schedule)
                        })
                    },
                );
                witness_result.and(window_result)?;
                release_expired_holds(ledger, receipts, header);
                settle_chunk(ledger, receipts, header, &mut self.group_buffers, bodies, annotations);
                return Ok(());
            }
            (_, windows) => windows,
        };
        release_expired_holds(ledger, receipts, header);
        let chunk_length = body_count.div_ceil(TARGET_CHUNK_COUNT).clamp(MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH);
        self.chunks.iter_mut().for_each(|chunk| chunk.bodies.clear());
        let (mut replay_window, lookup_window) = match windows {
            Windows::ReplayAndPayments(window, payments) => {
                (Some((window, payments.get_payments_after())), LookupWindow::Payments(payments))
            }
            Windows::Ids(window) => {
                window.begin_block()?;
                (None, LookupWindow::Ids(window))
            }
        };
        let (mut unread_count, mut settled_chunks) = (body_count, Vec::new());
        // The last rounds read empty chunks, which drains the pipeline.
        while unread_count > 0 || self.chunks[1..].iter().any(|chunk| !chunk.bodies.is_empty()) {
            let [reading, hashing, admission, settlement] = &mut self.chunks;
            let ((read_result, ()), _) = schedule.run_both(
                || {
                    schedule.run_both(
                        || read_chunk(&mut input, &mut reading.bodies, chunk_length, unread_count, header.version),
                        || {
                            hash_chunk(
                                chain_id,
                                header,
                                lookup_window,
                                &hashing.bodies,
                                &mut hashing.annotations,
                                schedule,
                            )
                        },
                    )
                },
                || {
                    schedule.run_both(
                        || {
                            settle_chunk(
                                ledger,
                                receipts,
                                header,
                                &mut self.group_buffers,
                                &settlement.bodies,
                                &settlement.annotations,
                            )
                        },
                        || {
                            if let Some((window, payments_after)) = &mut replay_window {
                                admit_chunk(window, header, *payments_after, admission);
                            }
                        },
                    )
                },
            );
            read_result.with_context(|| format!("cannot read {body_count} bodies"))?;
            unread_count -= reading.bodies.len();
            if header.version == RuleVersion::V4 && !settlement.bodies.is_empty() {
                let spare_buffer = self.spare_buffers.pop().unwrap_or_default();
                settled_chunks.push(std::mem::replace(&mut settlement.bodies, spare_buffer));
            }
            self.chunks.rotate_right(1);
        }
        if header.version == RuleVersion::V4 {
            self.input = Some(BlockInput::start_hashing(header, settled_chunks, schedule));
        }
        Ok(())
    }
}

/// V11 and V39, step 1.
fn release_expired_holds(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, header: &BlockHeader) {
    let expired_holds: Vec<_> = ledger.holds.list_expired_holds(header.time_ms).take(MAX_BLOCK_EXPIRIES).collect();
    for batch in expired_holds.chunks(PREFETCH_BATCH_SIZE) {
        ledger.accounts.prefetch_records(batch.iter().map(|(_, hold)| hold.from.get()));
        for (_, hold) in batch {
            ledger.holds.prefetch_hold(hold.from, &hold.reference);
        }
        for &(slot_index, hold) in batch {
            if hold.is_record() {
                ledger.holds.remove_hold(slot_index);
                continue;
            }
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
    version: RuleVersion,
) -> std::io::Result<()> {
    let (mut start, mut end) = (0, chunk_length.min(unread_count));
    loop {
        bodies.resize_with(end, Body::new_zeroed);
        if start == end {
            return Ok(());
        }
        input.read_exact(bodies[start..].as_mut_bytes())?;
        (start, end) = (end, unread_count.min(end + count_remaining_legs(&bodies[end - 1], version)));
    }
}

/// Computes everything that does not depend on earlier bodies: E4, E5, V7 to V9 and the payment window lookup.
fn hash_chunk(
    chain_id: &Digest,
    header: &BlockHeader,
    window: LookupWindow,
    bodies: &[Body],
    annotations: &mut Vec<Annotation>,
    schedule: Schedule,
) {
    let version = header.version;
    annotations.resize(bodies.len(), Annotation::default());
    schedule.map_tasks(annotations.chunks_mut(BODIES_PER_TASK).enumerate(), |(task_index, annotations)| {
        let mut hasher = BatchHasher::new(Tag::Transaction, chain_id, size_of::<Body>());
        let mut payment_hasher = BatchHasher::new(Tag::Payment, &[], size_of::<u32>() + size_of::<Reference>());
        for (batch_index, annotations) in annotations.chunks_mut(BATCH_SIZE).enumerate() {
            let remaining_bodies = &bodies[task_index * BODIES_PER_TASK + batch_index * BATCH_SIZE..];
            let batch = &remaining_bodies[..annotations.len()];
            if batch.iter().any(Body::is_unique) {
                hash_payment_ids(&mut payment_hasher, window, batch, annotations);
            }
            let digests = hasher.hash_batch(batch.iter().map(Body::as_bytes), |slot| {
                remaining_bodies.get(BATCH_SIZE + slot).into_iter().for_each(prefetch_value);
            });
            for (slot, (annotation, digest)) in annotations.iter_mut().zip(&digests).enumerate() {
                let body = &batch[slot];
                annotation.unit_length = 0;
                if let Some(kind) = parse_kind(body, version) {
                    match window {
                        LookupWindow::Payments(payments) => {
                            annotation.transaction = LookupKey::from_hash(truncate_digest(digest));
                            annotation.is_payment_in_window =
                                body.is_unique() && payments.contains_hash(&annotation.payment);
                        }
                        // The legs of a group share `created_ms`, so this skips all of them or none.
                        LookupWindow::Ids(ids)
                            if !is_creation_time_admissible(header, ids.get_bounds().floor_ms, body) =>
                        {
                            continue;
                        }
                        LookupWindow::Ids(ids) => {
                            annotation.transaction.hash = truncate_digest(digest);
                            annotation.presence =
                                ids.find_key(&annotation.get_window_key(body), annotation.payment.fingerprint);
                        }
                    }
                    annotation.kind = kind;
                    annotation.unit_length =
                        find_unit_length(kind, &remaining_bodies[slot..], version).unwrap_or(0) as u16;
                }
            }
        }
    });
}

/// Also starts loading each id's slot in the index of `window`.
fn hash_payment_ids(hasher: &mut BatchHasher, window: LookupWindow, batch: &[Body], annotations: &mut [Annotation]) {
    for (slot, body) in batch.iter().enumerate() {
        hasher.write_suffix(slot, 0, body.from.as_bytes());
        hasher.write_suffix(slot, size_of::<u32>(), &body.reference);
    }
    for (annotation, digest) in annotations.iter_mut().zip(&hasher.hash_messages(batch.len(), |_| {})) {
        let hash = truncate_digest(digest);
        match window {
            LookupWindow::Payments(payments) => {
                annotation.payment = LookupKey::from_hash(hash);
                payments.prefetch_slot(annotation.payment.fingerprint);
            }
            LookupWindow::Ids(ids) => {
                annotation.payment = LookupKey { hash, fingerprint: compute_id_fingerprint(&truncate_digest(digest)) };
                ids.prefetch_slot(annotation.payment.fingerprint);
            }
        }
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
    bodies: &[Body],
    annotations: &[Annotation],
) {
    for (start, (body, annotation)) in bodies.iter().zip(annotations).enumerate() {
        let get_transactions = |count: usize| bodies[start..].iter().zip(&annotations[start..]).take(count);
        if start.is_multiple_of(PREFETCH_BATCH_SIZE) {
            let batch = get_transactions(PREFETCH_BATCH_SIZE).map(|(body, _)| body);
            ledger
                .accounts
                .prefetch_records(batch.clone().map(|body| body.from.get()).chain(batch.map(Body::get_recipient_id)));
            get_transactions(PREFETCH_BATCH_SIZE)
                .for_each(|(body, annotation)| prefetch_inputs(ledger, body, annotation));
            let posts = get_transactions(PREFETCH_BATCH_SIZE).filter(|(_, annotation)| annotation.kind == Kind::Post);
            posts.for_each(|(body, _)| prefetch_post_recipient(ledger, body));
        }
        if annotation.unit_length == 0 {
            continue;
        }
        prefetch_spare_capacity(receipts, 4);
        // Another core has hashed the bodies.
        bodies.get(start + PREFETCH_BATCH_SIZE).into_iter().for_each(prefetch_value);
        annotations.get(start + PREFETCH_BATCH_SIZE).into_iter().for_each(prefetch_value);
        let validator = Validator { ledger, header };
        if annotation.kind == Kind::Leg {
            let legs = get_transactions(annotation.unit_length.into());
            let plans = validator.plan_group(legs.clone(), group_buffers);
            apply_group(ledger, receipts, legs, plans);
        } else {
            let plan = validator.plan_body(body, annotation);
            apply_plan(ledger, receipts, body, annotation, &plan);
        }
    }
}

/// A post's recipient is in its hold, so this pass follows the one that prefetches the hold index.
fn prefetch_post_recipient(ledger: &Ledger, body: &Body) {
    if let Some((_, hold)) = ledger.holds.find_hold(body.from, &body.get_hold_reference()) {
        ledger.accounts.prefetch_records(std::iter::once(hold.to.get()));
    }
}

#[inline]
fn prefetch_inputs(ledger: &Ledger, body: &Body, annotation: &Annotation) {
    if body.is_unique() {
        match ledger.version {
            RuleVersion::V4 => ledger.pending_keys.prefetch_slot(annotation.payment.fingerprint),
            _ => ledger.pending_payments.prefetch_slot(annotation.payment.fingerprint),
        }
        match annotation.kind {
            Kind::Hold => ledger.holds.prefetch_hold(body.from, &body.reference),
            Kind::Post | Kind::Void | Kind::RecordBatch => {
                ledger.holds.prefetch_hold(body.from, &body.get_hold_reference())
            }
            _ => {}
        }
    }
}
