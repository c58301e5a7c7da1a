//! Reads a block's bodies and derives, in parallel, everything that depends on no account.

use crate::applier::RELEASE_KIND;
use crate::block_orders::OrderHandle;
use crate::body::{Action, Body};
use crate::hashing::{LANE_COUNT, Tag, concatenate_parts, hash_chunks, truncate_digest};
use crate::holds::HoldTable;
use crate::keys::is_usable_key;
use crate::ledger_view::{Block, LedgerView, Transaction};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::payment_window::PaymentHandle;
use crate::prefetch::prefetch_value;
use crate::records::{
    NO_ACCOUNT, Receipt, Reference, RuleVersion, ShortHash, TransactionId, U32, WindowKey, get_id_hash, read_records,
    reserve_prefix,
};
use crate::replay_window::ReplayWindow;
use crate::skip_rules::{find_group, is_eligible};
use anyhow::Result;
use arrayvec::ArrayVec;
use bytemuck::{Zeroable, bytes_of};
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

const BODIES_PER_TASK: usize = 512;
/// Bodies whose hold lookups proceed together, so that their cache misses overlap.
const LOOKUP_BATCH: usize = 128;
const PREFETCH_DISTANCE: usize = 8;

/// What later stages need from a body, so that they do not scan the bodies again.
#[derive(Clone, Copy, Zeroable)]
pub struct BodyMetadata {
    /// `from` and `to`, or `NO_ACCOUNT`.
    pub account_ids: [u32; 2],
    /// Set for a post or a void.
    releases_hold: bool,
    /// The slot that held the released hold before the block. Valid only if `has_slot`.
    slot_index: u32,
    has_slot: bool,
    creates_hold: bool,
    /// Clear if a condition that depends on no account skips the body, other than its own entry in a window.
    is_eligible: bool,
    is_leg: bool,
    is_unique: bool,
    has_unusable_key: bool,
}

/// Buffers that are reused across blocks. Only the first `body_count` elements of each are valid.
#[derive(Default)]
pub struct PreparedBodies {
    body_count: usize,
    /// Starts at body `deallocated_count`. Shared with the computation of `input_digest` (X18).
    bodies: Arc<Vec<Body>>,
    deallocated_count: usize,
    /// An ineligible body has expiry 0, which is below every block height. So the replay window ignores it.
    ids: Vec<TransactionId>,
    payment_hashes: Vec<ShortHash>,
    metadata: Vec<BodyMetadata>,
}

impl PreparedBodies {
    fn get_bodies(&self) -> &[Body] {
        &self.bodies[..self.body_count]
    }

    pub fn share_bodies(&self) -> Arc<Vec<Body>> {
        Arc::clone(&self.bodies)
    }

    pub fn get_ids(&self) -> &[TransactionId] {
        &self.ids[..self.body_count]
    }

    pub fn get_metadata(&self) -> &[BodyMetadata] {
        &self.metadata[..self.body_count]
    }

    /// Reads the bodies, while other threads process those already read.
    pub fn read_bodies(
        &mut self,
        chain_id: &[u8; 32],
        block: &Block,
        window_floor: u64,
        input: &mut impl Read,
    ) -> Result<()> {
        (self.body_count, self.deallocated_count) = (block.body_count, 0);
        let payment_count = if block.version == RuleVersion::One { 0 } else { block.body_count };
        let bodies = reserve_prefix(Arc::make_mut(&mut self.bodies), block.body_count).chunks_mut(BODIES_PER_TASK);
        let ids = reserve_prefix(&mut self.ids, block.body_count).chunks_mut(BODIES_PER_TASK);
        let mut payment_hashes = reserve_prefix(&mut self.payment_hashes, payment_count).chunks_mut(BODIES_PER_TASK);
        let metadata = reserve_prefix(&mut self.metadata, block.body_count).chunks_mut(BODIES_PER_TASK);
        rayon::in_place_scope(|scope| {
            for ((bodies, ids), metadata) in bodies.zip(ids).zip(metadata) {
                let payment_hashes = payment_hashes.next().unwrap_or_default();
                read_records(input, bodies, "transaction bodies")?;
                let is_parallel = bodies.len() >= MIN_PARALLEL_RECORDS;
                let mut process_bodies = move || {
                    hash_bodies(chain_id, bodies, ids, payment_hashes);
                    for ((body, id), metadata) in bodies.iter().zip(&mut *ids).zip(&mut *metadata) {
                        *metadata = derive_metadata(body, block, window_floor).unwrap_or_else(|| {
                            *id = TransactionId::zeroed();
                            BodyMetadata { account_ids: [NO_ACCOUNT; 2], ..BodyMetadata::zeroed() }
                        });
                    }
                };
                if is_parallel { scope.spawn(move |_| process_bodies()) } else { process_bodies() }
            }
            Ok(())
        })
    }

    /// Makes a leg ineligible unless it is in a group of which no leg is skipped (V12.1, V17.1, V44.1).
    ///
    /// A leg's hash covers its whole group, so an earlier body of the block repeats either every leg or none. Only
    /// the hashes that `window` held before the block need this check. It is absent under rule version 4, where the
    /// sequencer checks the conditions that depend on the state.
    pub fn exclude_skipped_legs(&mut self, window: Option<&ReplayWindow>) {
        let (bodies, ids) = (self.get_bodies(), self.get_ids());
        let leg_indexes: Vec<_> = (0..self.body_count).filter(|&index| self.metadata[index].is_leg).collect();
        let mut group_ends = vec![0; leg_indexes.len()];
        process_chunks(&mut group_ends, BODIES_PER_TASK, true, |offset, group_ends| {
            for (group_end, &start) in group_ends.iter_mut().zip(&leg_indexes[offset..]) {
                if let Some(group) = find_group(&bodies[start..])
                    && self.metadata[start..][..group.len()].iter().all(|metadata| metadata.is_eligible)
                    && window.is_none_or(|window| !ids[start..][..group.len()].iter().any(|id| window.contains_id(id)))
                {
                    *group_end = start + group.len();
                }
            }
        });
        let mut covered_end = 0;
        for (index, group_end) in leg_indexes.into_iter().zip(group_ends) {
            covered_end = covered_end.max(group_end);
            if index >= covered_end {
                (self.ids[index], self.metadata[index].is_eligible) = (TransactionId::zeroed(), false);
            }
        }
    }

    /// Finds the slot of each post and void, and the recipient of each post, whose hold existed before the block.
    pub fn resolve_holds(&mut self, holds: &HoldTable) {
        let release_count = self.get_metadata().iter().filter(|metadata| metadata.releases_hold).count();
        if release_count == 0 {
            return;
        }
        let is_parallel = release_count >= MIN_PARALLEL_RECORDS;
        process_chunks(&mut self.metadata[..self.body_count], LOOKUP_BATCH, is_parallel, |start_index, metadata| {
            let mut lookups = ArrayVec::<_, LOOKUP_BATCH>::new();
            for (metadata, body) in metadata.iter_mut().zip(&self.bodies[start_index..]) {
                if metadata.releases_hold
                    && let Some(action) = body.decode_action()
                    && let Some(reference) = action.get_hold_reference()
                {
                    holds.prefetch_index_entry(body.from.get(), reference);
                    lookups.push((body.from.get(), reference, matches!(action, Action::Post { .. }), metadata));
                }
            }
            lookups.iter().for_each(|(from, reference, ..)| holds.prefetch_candidate(*from, reference));
            for (from, reference, is_post, metadata) in lookups {
                if let Some(slot_index) = holds.find_slot(from, reference, None) {
                    (metadata.slot_index, metadata.has_slot) = (slot_index, true);
                    let hold = holds.get_hold(slot_index);
                    if is_post && !hold.is_batch_record() {
                        metadata.account_ids = [from, hold.to.get()];
                    }
                }
            }
        });
    }

    /// Deallocates the bodies before `end_index`. Only a `TransactionCursor` may read the others afterwards.
    pub fn deallocate_bodies(&mut self, end_index: usize) {
        let bodies = Arc::make_mut(&mut self.bodies);
        bodies.drain(..end_index - self.deallocated_count);
        bodies.shrink_to_fit();
        self.deallocated_count = end_index;
    }

    fn get_body(&self, index: usize) -> &Body {
        &self.bodies[index - self.deallocated_count]
    }

    fn has_payment(&self, index: usize) -> bool {
        self.metadata[index].is_unique && self.metadata[index].is_eligible
    }

    /// Returns the keys of the eligible bodies under rule version 4.
    pub fn list_window_keys(&self) -> Vec<WindowKey> {
        let get_key = |index: usize| {
            WindowKey::new(self.ids[index].get_expiry() / 1000, get_id_hash(&self.payment_hashes[index]))
        };
        let mut keys = Vec::with_capacity(self.body_count);
        keys.extend((0..self.body_count).filter(|&index| self.metadata[index].is_eligible).map(get_key));
        keys
    }

    /// Returns the payment hashes of the eligible unique bodies.
    pub fn list_payment_hashes(&self) -> Vec<ShortHash> {
        let mut hashes = Vec::with_capacity(self.body_count);
        hashes.extend(
            (0..self.body_count).filter(|&index| self.has_payment(index)).map(|index| self.payment_hashes[index]),
        );
        hashes
    }
}

/// Returns `None` if `body` is malformed or ineligible.
#[inline]
fn derive_metadata(body: &Body, block: &Block, window_floor: u64) -> Option<BodyMetadata> {
    let action = body
        .decode_action()
        .filter(|action| action.has_valid_mask(block.version) && is_eligible(body, block, window_floor))?;
    Some(BodyMetadata {
        account_ids: [body.from.get(), action.get_recipient_id().unwrap_or(NO_ACCOUNT)],
        releases_hold: action.get_hold_reference().is_some(),
        slot_index: 0,
        has_slot: false,
        creates_hold: matches!(action, Action::Hold { .. }),
        is_eligible: true,
        is_leg: action.get_leg().is_some(),
        is_unique: body.is_unique(),
        has_unusable_key: block.version >= RuleVersion::Two
            && action.get_new_key().is_some_and(|key| !is_usable_key(key)),
    })
}

/// E5, V8. `payment_hashes` is empty under rule version 1.
fn hash_bodies(chain_id: &[u8; 32], bodies: &[Body], ids: &mut [TransactionId], payment_hashes: &mut [ShortHash]) {
    let (mut payloads, mut digests) = ([[0; 144]; LANE_COUNT], [[0; 32]; LANE_COUNT]);
    for (start_index, bodies) in (0..).step_by(LANE_COUNT).zip(bodies.chunks(LANE_COUNT)) {
        for (payload, body) in payloads.iter_mut().zip(bodies) {
            concatenate_parts(payload, &[chain_id, bytes_of(body)]);
        }
        hash_chunks(Tag::Transaction, payloads[..bodies.len()].as_flattened(), 144, &mut digests);
        for ((id, body), digest) in ids[start_index..].iter_mut().zip(bodies).zip(&digests) {
            *id = TransactionId::new(body.expiry_height.get(), truncate_digest(*digest));
        }
        if !payment_hashes.is_empty() && bodies.iter().any(|body| body.version > 1) {
            let payment_ids = bodies.iter().map(|body| (body.from, &body.reference));
            hash_payment_ids(payment_ids, &mut payment_hashes[start_index..][..bodies.len()]);
        }
    }
}

/// V8, for up to `LANE_COUNT` payment ids and as many `hashes`.
fn hash_payment_ids<'a>(payment_ids: impl Iterator<Item = (U32, &'a Reference)>, hashes: &mut [ShortHash]) {
    let (mut payloads, mut digests) = ([[0; 20]; LANE_COUNT], [[0; 32]; LANE_COUNT]);
    for (payload, (from, reference)) in payloads.iter_mut().zip(payment_ids) {
        concatenate_parts(payload, &[bytes_of(&from), reference]);
    }
    hash_chunks(Tag::Payment, payloads[..hashes.len()].as_flattened(), 20, &mut digests);
    hashes.iter_mut().zip(&digests).for_each(|(hash, digest)| *hash = truncate_digest(*digest));
}

/// Computes the id of each release receipt (V19).
pub fn fill_release_ids(receipts: &mut [Receipt]) {
    process_chunks(receipts, 2 * BODIES_PER_TASK, true, |_, receipts| {
        let mut releases = receipts.iter_mut().filter(|receipt| receipt.kind == RELEASE_KIND).peekable();
        let mut hashes = [[0; 24]; LANE_COUNT];
        while releases.peek().is_some() {
            let batch: ArrayVec<_, LANE_COUNT> = releases.by_ref().take(LANE_COUNT).collect();
            hash_payment_ids(
                batch.iter().map(|receipt| (receipt.from, &receipt.reference)),
                &mut hashes[..batch.len()],
            );
            batch.into_iter().zip(&hashes).for_each(|(receipt, hash)| receipt.transaction_id.hash = *hash);
        }
    });
}

/// The results of a block's window lookups. Each rule version leaves the lists of the others empty.
#[derive(Default)]
pub struct WindowLookups {
    /// By body: whether it entered the replay window.
    pub is_executed: Vec<bool>,
    /// One for each hash of `list_payment_hashes`.
    pub payments: Vec<PaymentHandle>,
    /// One for each key of `list_window_keys`.
    pub orders: Vec<OrderHandle>,
}

/// Yields, in order, the bodies that are eligible and that the replay window does not skip.
pub struct TransactionCursor<'a> {
    prepared: &'a PreparedBodies,
    is_executed: &'a [bool],
    payments: std::slice::Iter<'a, PaymentHandle>,
    orders: std::slice::Iter<'a, OrderHandle>,
    indexes: Range<usize>,
}

impl<'a> TransactionCursor<'a> {
    pub fn new(prepared: &'a PreparedBodies, indexes: Range<usize>, lookups: &'a WindowLookups) -> Self {
        let WindowLookups { is_executed, payments, orders } = lookups;
        Self { prepared, is_executed, payments: payments.iter(), orders: orders.iter(), indexes }
    }

    #[inline(always)]
    pub fn read_transaction(&mut self, ledger: &LedgerView) -> Option<Transaction<'a>> {
        let prepared = self.prepared;
        loop {
            let index = self.indexes.next()?;
            if index + PREFETCH_DISTANCE < prepared.body_count {
                self.prefetch_state(ledger, index + PREFETCH_DISTANCE);
            }
            let payment = if prepared.has_payment(index) { self.payments.next().copied() } else { None };
            let (id, body) = (&prepared.ids[index], prepared.get_body(index));
            if prepared.metadata[index].is_eligible
                && self.is_executed.get(index) != Some(&false)
                && let Some(action) = body.decode_action()
            {
                let [sender_hint, recipient_hint] = ledger.accounts.get_body_hints(index);
                let BodyMetadata { has_unusable_key, has_slot, slot_index, .. } = prepared.metadata[index];
                let slot_hint = has_slot.then_some(slot_index);
                return Some(Transaction {
                    id,
                    body,
                    action,
                    payment,
                    order: self.orders.next().copied(),
                    has_unusable_key,
                    sender_hint,
                    recipient_hint,
                    slot_hint,
                });
            }
        }
    }

    #[inline(always)]
    fn prefetch_state(&self, ledger: &LedgerView, index: usize) {
        ledger.accounts.prefetch_accounts(index);
        let (metadata, body) = (&self.prepared.metadata[index], self.prepared.get_body(index));
        if metadata.has_slot {
            prefetch_value(ledger.holds.get_hold(metadata.slot_index));
        } else if metadata.creates_hold {
            ledger.holds.prefetch_index_entry(body.from.get(), &body.reference);
        }
    }
}
