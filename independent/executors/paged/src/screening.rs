//! Computes everything about a block's bodies that does not depend on the effects of earlier bodies.

use ahash::AHashMap;
use bytemuck::{Pod, Zeroable};
use hashbrown::HashTable;

use crate::body::is_usable_key;
use crate::hash_set::compute_keyed_hash;
use crate::hashing::{HashQueue, Tag, TaggedHasher, hash_values, truncate_digest};
use crate::mapped::prefetch_burst;
use crate::order_index::{Occurrence, compute_keyed_id_hash};
use crate::orders::OrderWindow;
use crate::records::{
    Block, Body, ChainId, IdHash, NO_ACCOUNT, RuleVersion, TransactionHash, TransactionId, WindowKey,
};
use crate::state::CommittedState;
use crate::table::{Rule, Target};

/// The prefix of each leg that `group_hash` covers (V9).
const HASHED_LEG_BYTES: usize = 88;

#[derive(Clone, Copy, Zeroable)]
pub struct Candidate {
    pub id: TransactionId,
    /// `None` if the body is skipped.
    pub rule: Option<&'static Rule>,
    /// Under rule version 4, the id hash and 8 zero bytes.
    pub payment_hash: TransactionHash,
    /// `compute_keyed_hash` of `id.hash` and of `payment_hash`. Rule version 4 has only the second, from
    /// `compute_keyed_id_hash`.
    pub keyed_id_hash: u64,
    pub keyed_payment_hash: u64,
    /// The index of the block's first executed body with this `payment_hash`.
    pub payment_index: u32,
    /// Under rule version 4, the same for `get_window_key`.
    pub key_index: u32,
    pub is_unique: bool,
    /// Whether an earlier block consumed the payment id.
    pub is_consumed: bool,
    pub has_usable_key: bool,
}

impl Candidate {
    /// Returns the key that a body of version 4 adds to the window.
    #[inline]
    pub fn get_window_key(&self) -> WindowKey {
        WindowKey::new(self.id.get_expiry() / 1000, truncate_digest(self.payment_hash))
    }

    pub fn is_leg(&self) -> bool {
        self.rule.is_some_and(|rule| rule.target == Target::Leg)
    }
}

/// The hash input of E5, after its tag.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct TransactionHashInput {
    chain_id: ChainId,
    body: Body,
}

/// Fills `candidates` by E7, V12, V28 and V40, except for groups, senders and repeats within the block. Fills
/// `id_pairs` with the two accounts to load for each body. `orders` is the window of a block of version 4.
pub fn screen_bodies(
    state: &CommittedState,
    orders: Option<&OrderWindow>,
    block: &Block,
    bodies: &[Body],
    candidates: &mut [Candidate],
    id_pairs: &mut [[u32; 2]],
) {
    let inputs = bodies.iter().map(|&body| TransactionHashInput { chain_id: *block.chain_id, body });
    hash_values(Tag::Transaction, inputs, |index, digest| {
        let body = &bodies[index];
        let id = TransactionId::new(body.expiry_height, truncate_digest(digest));
        candidates[index] = Candidate { id, rule: body.find_rule(block.version), ..Candidate::zeroed() };
    });
    match orders {
        Some(orders) => search_order_window(orders, block, bodies, candidates),
        None => search_height_windows(state, block, bodies, candidates),
    }
    for ((body, candidate), id_pair) in bodies.iter().zip(candidates).zip(id_pairs) {
        *id_pair = [NO_ACCOUNT; 2];
        let Some(rule) = candidate.rule else { continue };
        candidate.has_usable_key =
            rule.target == Target::Key && block.version >= RuleVersion::Two && is_usable_key(&body.target);
        id_pair[0] = body.from;
        id_pair[1] = match rule.target {
            // The recipient of a hold of this block is loaded for the body that creates the hold.
            _ if rule.pays_hold() => {
                let slot = body.get_slot_id(rule).and_then(|id| state.holds.find_slot(&id));
                slot.filter(|stored| stored.hold.is_hold()).map_or(NO_ACCOUNT, |stored| stored.hold.to)
            }
            _ => body.get_recipient_id(rule),
        };
    }
}

/// V40.2, V40.4 and the duplicates of earlier blocks.
fn search_order_window(orders: &OrderWindow, block: &Block, bodies: &[Body], candidates: &mut [Candidate]) {
    hash_values(Tag::Payment, bodies.iter().map(Body::get_payment_id), |index, digest| {
        let (candidate, hash): (_, IdHash) = (&mut candidates[index], truncate_digest(digest));
        candidate.payment_hash[..hash.len()].copy_from_slice(&hash);
        candidate.keyed_payment_hash = compute_keyed_id_hash(&hash);
        candidate.is_unique = true;
    });
    let probed_groups = candidates.iter().map(|candidate| orders.get_probed_groups(candidate.keyed_payment_hash));
    prefetch_burst(Vec::from_iter(probed_groups).as_flattened());

    let floor_ms = orders.get_bounds().floor_ms;
    for (body, candidate) in bodies.iter().zip(candidates) {
        let find_occurrence = || orders.find_occurrence(&candidate.get_window_key(), candidate.keyed_payment_hash);
        match body.is_in_time_range(block, floor_ms).then(find_occurrence) {
            None | Some(Occurrence::OwnBucket) => candidate.rule = None,
            Some(occurrence) => candidate.is_consumed = occurrence == Occurrence::OtherBucket,
        }
    }
}

/// The conditions of E7, V12 and V13 on heights, the replay window and the payment window.
fn search_height_windows(state: &CommittedState, block: &Block, bodies: &[Body], candidates: &mut [Candidate]) {
    let (window, payments) = (&state.window, state.payments.get_hash_set());
    let payments_after = state.payments.get_payments_after();
    for (body, candidate) in bodies.iter().zip(&mut *candidates) {
        candidate.rule = candidate.rule.filter(|_| body.is_in_height_range(block, payments_after));
        (candidate.keyed_id_hash, candidate.is_unique) = (compute_keyed_hash(&candidate.id.hash), body.is_unique());
    }

    let mut queue = HashQueue::new(Tag::Payment);
    let mut store_payment_hash = |index: usize, digest| {
        let candidate = &mut candidates[index];
        candidate.payment_hash = truncate_digest(digest);
        candidate.keyed_payment_hash = compute_keyed_hash(&candidate.payment_hash);
    };
    for (index, body) in bodies.iter().enumerate().filter(|(_, body)| body.is_unique()) {
        queue.push_input(index, body.get_payment_id(), &mut store_payment_hash);
    }
    queue.flush_digests(store_payment_hash);

    let mut probed_lines = Vec::with_capacity(2 * bodies.len());
    for candidate in candidates.iter().filter(|candidate| candidate.is_unique) {
        probed_lines.extend(payments.get_probed_lines(candidate.keyed_payment_hash));
    }
    for candidate in candidates.iter() {
        let hashes = window.get_hash_set(candidate.id.get_expiry());
        probed_lines.extend(hashes.and_then(|hashes| hashes.get_probed_lines(candidate.keyed_id_hash)));
    }
    prefetch_burst(probed_lines.as_flattened());

    for (body, candidate) in bodies.iter().zip(candidates) {
        if window
            .get_hash_set(body.expiry_height)
            .is_some_and(|hashes| hashes.contains_hash(&candidate.id.hash, candidate.keyed_id_hash))
        {
            candidate.rule = None;
        }
        candidate.is_consumed =
            candidate.is_unique && payments.contains_hash(&candidate.payment_hash, candidate.keyed_payment_hash);
    }
}

/// Returns the leg count of the group (V9, V37) that starts at `bodies[0]`, unless there is none or a leg is skipped.
fn find_group_length(bodies: &[Body], candidates: &[Candidate]) -> Option<usize> {
    let first_leg = bodies[0].get_leg();
    let legs = bodies.get(..first_leg.leg_count.into())?;
    let mut hasher = TaggedHasher::new(Tag::Group);
    for (index, (body, candidate)) in (0..).zip(legs.iter().zip(candidates)) {
        let leg = body.get_leg();
        if !candidate.is_leg()
            || (leg.leg_index, leg.leg_count, leg.group_hash) != (index, first_leg.leg_count, first_leg.group_hash)
            || (body.version == 4 && body.get_created_ms() != bodies[0].get_created_ms())
            || body.is_net() != bodies[0].is_net()
        {
            return None;
        }
        hasher.append_bytes(&bytemuck::bytes_of(body)[..HASHED_LEG_BYTES]);
    }
    hasher.into_digest().starts_with(&first_leg.group_hash).then_some(legs.len())
}

/// Skips the legs outside executed groups (V12.1, V17.1, V40.1, V44.1).
pub fn skip_ungrouped_legs(bodies: &[Body], candidates: &mut [Candidate]) {
    let mut group_end = 0;
    for index in 0..candidates.len() {
        if index >= group_end && candidates[index].is_leg() {
            match find_group_length(&bodies[index..], &candidates[index..]) {
                Some(leg_count) => group_end = index + leg_count,
                None => candidates[index].rule = None,
            }
        }
    }
}

/// Skips the bodies that repeat an executed body of the block (E7.4, V12.5).
pub fn skip_repeats(candidates: &mut [Candidate]) {
    let mut executed_indexes = HashTable::<u32>::with_capacity(candidates.len());
    for index in 0..candidates.len() {
        // A leg commits to its whole group, so either every leg of a group is a repeat or none is.
        let Candidate { id, rule: Some(_), .. } = candidates[index] else { continue };
        let is_equal = |other: &u32| candidates[*other as usize].id == id;
        let rehash_entry = |other: &u32| candidates[*other as usize].keyed_id_hash;
        let entry = executed_indexes.entry(candidates[index].keyed_id_hash, is_equal, rehash_entry);
        if *entry.or_insert(index as u32).get() != index as u32 {
            candidates[index].rule = None;
        }
    }
}

pub fn assign_payment_indexes(candidates: &mut [Candidate]) {
    let mut first_indexes = None;
    for index in 0..candidates.len() {
        let Candidate { payment_hash, rule: Some(_), is_unique: true, .. } = candidates[index] else { continue };
        let first_indexes = first_indexes.get_or_insert_with(|| HashTable::<u32>::with_capacity(candidates.len()));
        let is_equal = |other: &u32| candidates[*other as usize].payment_hash == payment_hash;
        let rehash_entry = |other: &u32| candidates[*other as usize].keyed_payment_hash;
        let entry = first_indexes.entry(candidates[index].keyed_payment_hash, is_equal, rehash_entry);
        candidates[index].payment_index = *entry.or_insert(index as u32).get();
    }
}

/// Follows `assign_payment_indexes`. Only a hash with several seconds in the block needs another table.
pub fn assign_key_indexes(candidates: &mut [Candidate]) {
    let mut first_indexes = AHashMap::new();
    for index in 0..candidates.len() {
        let Candidate { rule: Some(_), payment_index, .. } = candidates[index] else { continue };
        let key = candidates[index].get_window_key();
        candidates[index].key_index = if key == candidates[payment_index as usize].get_window_key() {
            payment_index
        } else {
            *first_indexes.entry(key).or_insert(index as u32)
        };
    }
}
