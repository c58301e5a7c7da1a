//! Signed answers for an observer that reaches no supermajority, through the relay of recovery queries (L7).

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_types::{Hash, HashTag, Height, Message, RecoveryStatement, ValidatorId};

use super::list_connected;
use crate::context::Context;
use crate::outbox::Outbox;

const NONCE_PREFIX: &[u8] = b"QLREADNC";
/// Below `MAX_REPEAT_DELAY_MS`, so that no repetition of one barrier is skipped.
const MIN_QUERY_INTERVAL_MS: u64 = 200;

/// Whether a recovery query with `nonce` belongs to a barrier.
pub(crate) fn is_barrier_nonce(nonce: &Hash) -> bool {
    nonce.0.starts_with(NONCE_PREFIX)
}

/// Nobody can sign the result before all of `nonces` exist, so a statement on it answers each of their barriers.
pub(crate) fn combine_nonces(nonces: &[Hash]) -> Hash {
    let mut nonce = Hash::from_value(HashTag::RecoveryNonce, &nonces);
    nonce.0[..8].copy_from_slice(NONCE_PREFIX);
    nonce
}

/// The bound (L2) that `statement` implies: a signer locks before it precommits a value.
pub(super) fn compute_bound(statement: &RecoveryStatement) -> Option<Height> {
    (!statement.is_abstaining).then(|| statement.height.saturating_sub(statement.lock_round.is_none().into()))
}

pub(super) struct RelayedQueries {
    /// A relay that could predict a nonce could collect its statements before the barrier starts.
    secret: Hash,
    next_query_ms: u64,
    /// Each relay's latest combined nonce, with the sequence number of the own barrier in it.
    combined_nonces: BTreeMap<ValidatorId, (Hash, u64)>,
}

impl RelayedQueries {
    pub fn new(process_nonce: u64, secret: Hash) -> Self {
        let secret = Hash::from_value(HashTag::RecoveryNonce, &(secret, process_nonce));
        Self { secret, next_query_ms: 0, combined_nonces: BTreeMap::new() }
    }

    fn compute_nonce(&self, sequence: u64) -> Hash {
        let mut nonce = Hash::from_value(HashTag::RecoveryNonce, &(self.secret, sequence));
        nonce.0[..8].copy_from_slice(NONCE_PREFIX);
        nonce.0[8..16].copy_from_slice(&sequence.to_le_bytes());
        nonce
    }

    pub fn receive_nonces(&mut self, relay: ValidatorId, nonces: &[Hash]) {
        if let Some(sequence) = nonces.iter().find_map(|nonce| self.find_own_sequence(nonce)) {
            self.combined_nonces.insert(relay, (combine_nonces(nonces), sequence));
        }
    }

    /// The barrier of this process that a statement on `nonce` answers.
    pub fn find_sequence(&self, nonce: &Hash) -> Option<u64> {
        let combined = self.combined_nonces.values().find(|(combined, _)| combined == nonce);
        combined.map(|(_, sequence)| *sequence).or_else(|| self.find_own_sequence(nonce))
    }

    fn find_own_sequence(&self, nonce: &Hash) -> Option<u64> {
        let sequence = u64::from_le_bytes(nonce.0[8..16].try_into().ok()?);
        (is_barrier_nonce(nonce) && self.compute_nonce(sequence) == *nonce).then_some(sequence)
    }

    pub fn send_queries(&mut self, context: &Context, outbox: &mut Outbox, sequence: u64) {
        let (membership, now_ms) = (context.get_membership(), context.now.monotonic_ms);
        let connected_stake = membership.sum_validator_stakes(list_connected(context));
        if now_ms >= self.next_query_ms && !is_supermajority(connected_stake, membership.sum_stake()) {
            self.next_query_ms = now_ms.saturating_add(MIN_QUERY_INTERVAL_MS);
            let query = Message::RecoveryQuery { nonce: self.compute_nonce(sequence) };
            list_connected(context).for_each(|id| outbox.send_message(context.get_key(id), query.clone()));
        }
    }
}
