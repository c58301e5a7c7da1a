//! Computes everything about a block's bodies that does not depend on the effects of earlier bodies.

use bytemuck::{Pod, Zeroable};
use hashbrown::HashTable;

use crate::body::is_usable_key;
use crate::hash_set::compute_keyed_hash;
use crate::hashing::{HashQueue, Tag, TaggedHasher, hash_values, truncate_digest};
use crate::mapped::prefetch_burst;
use crate::records::{Block, Body, ChainId, NO_ACCOUNT, RuleVersion, TransactionHash, TransactionId};
use crate::state::CommittedState;
use crate::table::{Rule, Target};

/// The prefix of each leg that `group_hash` covers (V9).
const HASHED_LEG_BYTES: usize = 88;

#[derive(Clone, Copy, Zeroable)]
pub struct Candidate {
    pub id: TransactionId,
    /// `None` if the body is skipped.
    pub rule: Option<&'static Rule>,
    pub payment_hash: TransactionHash,
    /// `compute_keyed_hash` of `id.hash` and of `payment_hash`.
    pub keyed_id_hash: u64,
    pub keyed_payment_hash: u64,
    /// The index of the block's first executed body with this `payment_hash`.
    pub payment_index: u32,
    pub is_unique: bool,
    /// Whether an earlier block consumed the payment id.
    pub is_consumed: bool,
    pub has_usable_key: bool,
}

impl Candidate {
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

/// Fills `candidates` by E7, V12 and V28, except for groups and repeats within the block. Fills `id_pairs` with the
/// two accounts to load for each body.
pub fn screen_bodies(
    state: &CommittedState,
    block: &Block,
    bodies: &[Body],
    candidates: &mut [Candidate],
    id_pairs: &mut [[u32; 2]],
) {
    let (window, payments) = (&state.window, state.payments.get_hash_set());
    let payments_after = state.payments.get_payments_after();
    let inputs = bodies.iter().map(|&body| TransactionHashInput { chain_id: *block.chain_id, body });
    hash_values(Tag::Transaction, inputs, |index, digest| {
        let body = &bodies[index];
        let id = TransactionId::new(body.expiry_height, truncate_digest(digest));
        let rule = body.find_rule(block.version).filter(|_| body.is_in_height_range(block, payments_after));
        let keyed_id_hash = compute_keyed_hash(&id.hash);
        candidates[index] = Candidate { id, keyed_id_hash, rule, is_unique: body.is_unique(), ..Candidate::zeroed() };
    });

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

    for ((body, candidate), id_pair) in bodies.iter().zip(candidates).zip(id_pairs) {
        if window
            .get_hash_set(body.expiry_height)
            .is_some_and(|hashes| hashes.contains_hash(&candidate.id.hash, candidate.keyed_id_hash))
        {
            candidate.rule = None;
        }
        *id_pair = [body.from, NO_ACCOUNT];
        let Some(rule) = candidate.rule else { continue };
        candidate.is_consumed =
            candidate.is_unique && payments.contains_hash(&candidate.payment_hash, candidate.keyed_payment_hash);
        candidate.has_usable_key =
            rule.target == Target::Key && block.version >= RuleVersion::Two && is_usable_key(&body.target);
        id_pair[1] = match rule.target {
            // The recipient of a hold of this block is loaded for the body that creates the hold.
            Target::HoldReference => {
                state.holds.find_hold(&body.get_hold_id()).map_or(NO_ACCOUNT, |stored| stored.hold.to)
            }
            _ => body.get_recipient_id(rule),
        };
    }
}

/// Returns the leg count of the group (V9) that starts at `bodies[0]`, unless there is none or a leg is skipped.
fn find_group_length(bodies: &[Body], candidates: &[Candidate]) -> Option<usize> {
    let first_leg = bodies[0].get_leg();
    let legs = bodies.get(..first_leg.leg_count.into())?;
    let mut hasher = TaggedHasher::new(Tag::Group);
    for (index, (body, candidate)) in (0..).zip(legs.iter().zip(candidates)) {
        let leg = body.get_leg();
        if !candidate.is_leg()
            || (leg.leg_index, leg.leg_count, leg.group_hash) != (index, first_leg.leg_count, first_leg.group_hash)
        {
            return None;
        }
        hasher.append_bytes(&bytemuck::bytes_of(body)[..HASHED_LEG_BYTES]);
    }
    hasher.into_digest().starts_with(&first_leg.group_hash).then_some(legs.len())
}

/// Skips the bodies that repeat an executed body of the block, and the legs outside executed groups (V12, V17.1).
pub fn skip_repeats_and_ungrouped_legs(bodies: &[Body], candidates: &mut [Candidate]) {
    let mut executed_indexes = HashTable::<u32>::with_capacity(candidates.len());
    let mut group_end = 0;
    for index in 0..candidates.len() {
        if index >= group_end && candidates[index].is_leg() {
            match find_group_length(&bodies[index..], &candidates[index..]) {
                Some(leg_count) => group_end = index + leg_count,
                None => candidates[index].rule = None,
            }
        }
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
