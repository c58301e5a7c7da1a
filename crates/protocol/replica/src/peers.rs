//! What each connected peer has claimed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qledger_quorum::is_at_least_one_third;
use qledger_types::{Height, Membership, Message, PublicKey, Round, Signed, ValidatorId, Vote, encode};

/// Messages kept per peer for a round or height that this node has not reached: two rounds' worth.
const MAX_DEFERRED_MESSAGES: usize = 8;
/// Limits the earlier messages that are kept too. Block sync alone stays up to 12 heights behind a distant network, and
/// only a node that has the messages of every later height closes that gap (bug 3044).
const MAX_DISPLACED_MESSAGES: usize = 64;
const MAX_DISPLACED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Peer {
    pub finalized_height: Height,
    /// The peer's round at the height after `finalized_height`.
    pub round: Round,
    /// The round of its lock at that height, from a recovery statement.
    pub lock_round: Option<Round>,
    pub is_diverged: bool,
    /// A peer that does not serve this node's key may keep the connection, but sends no message (N17).
    pub has_sent_message: bool,
    /// From its last status, unchecked.
    pub swap_state: Option<qledger_types::SwapState>,
    /// The height of its last `ProposerReady`.
    pub proposer_ready_height: Height,
    /// Its last status denied `can_vote`.
    pub cannot_vote: bool,
    /// The finalized height of its last status, if that claimed `can_vote`. At most this node's height at the time.
    pub ready_height: Option<Height>,
    /// The shortest one measured on this connection.
    pub round_trip_ms: Option<u64>,
    pub probe: crate::round_trips::ProbeState,
    deferred: VecDeque<Message>,
    /// Those that `deferred` had no room for, each with its encoded length.
    displaced: VecDeque<(Message, usize)>,
}

impl Peer {
    /// Records what the peer claims. Claims only rise while a connection lasts.
    pub fn record_position(&mut self, finalized_height: Height, round: Round, lock_round: Option<Round>) {
        if finalized_height > self.finalized_height {
            self.finalized_height = finalized_height;
            self.round = round;
            self.lock_round = lock_round;
        } else if finalized_height == self.finalized_height {
            self.round = self.round.max(round);
            self.lock_round = self.lock_round.max(lock_round);
        }
    }

    pub fn defer_message(&mut self, message: Message) {
        if self.deferred.contains(&message) {
            return;
        }
        if self.deferred.len() == MAX_DEFERRED_MESSAGES
            && let Some(oldest) = self.deferred.pop_front()
        {
            self.displace_message(oldest);
        }
        self.deferred.push_back(message);
    }

    fn displace_message(&mut self, message: Message) {
        let length = encode(&message).len();
        self.displaced.push_back((message, length));
        while self.displaced.len() > MAX_DISPLACED_MESSAGES
            || self.displaced.iter().map(|(_, length)| length).sum::<usize>() > MAX_DISPLACED_BYTES
        {
            self.displaced.pop_front();
        }
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    connected: BTreeMap<PublicKey, Peer>,
    validator_ids: BTreeMap<PublicKey, ValidatorId>,
    /// Outlives connections: a validator that lost its disk asks for its own vote. The asker verifies it.
    latest_votes: BTreeMap<ValidatorId, Signed<Vote>>,
    /// By signer: the peer that last delivered a new message of it, and when.
    pub routes: BTreeMap<ValidatorId, (ValidatorId, u64)>,
    /// The validators whose prevote was missing at a recent height. They are probably slow, paused or lagging.
    pub late_voters: BTreeSet<ValidatorId>,
}

impl Peers {
    pub fn set_membership(&mut self, membership: &Membership) {
        self.validator_ids = membership.list_active().map(|(id, validator)| (validator.key, id)).collect();
    }

    /// Discards the claims of an earlier connection: the peer may have restarted with less.
    pub fn connect_peer(&mut self, key: PublicKey) {
        self.connected.insert(key, Peer::default());
    }

    pub fn disconnect_peer(&mut self, key: &PublicKey) {
        self.connected.remove(key);
    }

    pub fn get_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.connected.get(key)
    }

    pub fn get_mut(&mut self, key: &PublicKey) -> Option<&mut Peer> {
        self.connected.get_mut(key)
    }

    pub fn count_connected(&self) -> usize {
        self.connected.len()
    }

    /// The number of active validators, connected or not.
    pub fn count_members(&self) -> usize {
        self.validator_ids.len()
    }

    pub fn get_validator_id(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.validator_ids.get(key).copied()
    }

    pub fn list_validators(&self) -> impl Iterator<Item = (PublicKey, ValidatorId, &Peer)> {
        self.connected.iter().filter_map(|(key, peer)| Some((*key, self.get_validator_id(key)?, peer)))
    }

    pub fn list_observers(&self) -> impl Iterator<Item = PublicKey> {
        self.connected.keys().filter(|key| !self.validator_ids.contains_key(key)).copied()
    }

    pub fn list_all(&self) -> impl Iterator<Item = (&PublicKey, &Peer)> {
        self.connected.iter()
    }

    pub fn take_deferred(&mut self) -> Vec<(PublicKey, Message)> {
        let peers = self.connected.iter_mut();
        peers.flat_map(|(key, peer)| peer.deferred.drain(..).map(|message| (*key, message))).collect()
    }

    /// Removes the displaced messages up to `height`, and returns those of `height`.
    pub fn take_displaced(&mut self, height: Height) -> Vec<(PublicKey, Message)> {
        let mut taken = Vec::new();
        for (key, peer) in &mut self.connected {
            peer.displaced.retain(|(message, _)| {
                let message_height = message.get_signed_slot().map_or(0, |(height, ..)| height);
                taken.extend((message_height == height).then(|| (*key, message.clone())));
                message_height > height
            });
        }
        taken
    }

    pub fn record_vote(&mut self, vote: &Signed<Vote>) {
        let held = self.latest_votes.get(&vote.validator);
        if held.is_none_or(|held| (held.height, held.round, held.phase) < (vote.height, vote.round, vote.phase)) {
            self.latest_votes.insert(vote.validator, vote.clone());
        }
    }

    pub fn record_route(&mut self, signer: ValidatorId, route: ValidatorId, now_ms: u64) {
        self.routes.insert(signer, (route, now_ms));
    }

    pub fn get_latest_vote(&self, key: &PublicKey) -> Option<&Signed<Vote>> {
        self.latest_votes.get(&self.get_validator_id(key)?)
    }

    /// The highest finalized height that at least one honest validator claims.
    pub fn compute_network_height(&self, membership: &Membership) -> Height {
        self.compute_claimed_height(membership, membership.sum_stake())
    }

    /// Like [`Self::compute_network_height`], but of the connected stake, which is small for an observer with few peers.
    pub fn compute_connected_height(&self, membership: &Membership) -> Option<Height> {
        let connected_stake = membership.sum_validator_stakes(self.list_validators().map(|(_, id, _)| id));
        (connected_stake > 0).then(|| self.compute_claimed_height(membership, connected_stake))
    }

    fn compute_claimed_height(&self, membership: &Membership, total_stake: u64) -> Height {
        let mut claims: Vec<_> = self.list_validators().map(|(_, id, peer)| (peer.finalized_height, id)).collect();
        claims.sort_unstable();
        let mut stake = 0_u64;
        let claim = claims.into_iter().rev().find(|(_, id)| {
            stake = stake.saturating_add(membership.sum_validator_stakes([*id]));
            is_at_least_one_third(stake, total_stake)
        });
        claim.map_or(0, |(height, _)| height)
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::DEFAULT_STAKES;

    use super::*;
    use crate::test_context::build_context;

    #[test]
    fn only_the_latest_distinct_messages_are_deferred() {
        let mut peer = Peer::default();
        (0..20).chain([19]).for_each(|height| peer.defer_message(Message::CertificateRequest { height }));
        assert!(peer.deferred.into_iter().eq((12..20).map(|height| Message::CertificateRequest { height })));
    }

    #[test]
    fn displaced_messages_are_limited_in_count_and_bytes() {
        let mut peer = Peer::default();
        (0..100).for_each(|height| peer.defer_message(Message::CertificateRequest { height }));
        assert_eq!(peer.displaced.len(), MAX_DISPLACED_MESSAGES);
        let transactions = vec![0; 2048 * size_of::<qledger_types::Transaction>()];
        peer.displace_message(Message::Forward(qledger_types::Records::from_bytes(transactions).unwrap()));
        assert!(peer.displaced.is_empty());
    }

    #[test]
    fn network_height_needs_the_claims_of_one_third() {
        let mut context = build_context(&DEFAULT_STAKES, 0);
        for (validator, height, expected_height) in [(1, 900, 0), (2, 800, 0), (3, 700, 700)] {
            let key = context.get_key(validator);
            context.peers.get_mut(&key).unwrap().record_position(height, 0, None);
            assert_eq!(context.peers.compute_network_height(context.get_membership()), expected_height);
        }
    }
}
