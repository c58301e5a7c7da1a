//! A context and an outbox for the tests of one component.

use std::sync::Arc;

use qledger_signer::{State, Status};
use qledger_types::testing::{build_genesis, derive_validator_key};
use qledger_types::{ChainVerifier, Hash, ImplementationId, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Effect, Now, Settings};

pub const CHAIN_ID: Hash = Hash([7; 32]);

/// A node at genesis, connected to all other validators. It is an observer if `own_id` is no index of `stakes`.
pub fn build_context(stakes: &[(ImplementationId, u64)], own_id: ValidatorId) -> Context {
    let tip = Arc::new(build_genesis(stakes, Hash::ZERO, 1).build_tip());
    let membership = &tip.registry.membership;
    let mut peers = Peers::default();
    peers.set_membership(membership);
    membership.list_active().filter(|(id, _)| *id != own_id).for_each(|(_, peer)| peers.connect_peer(peer.key));
    Context {
        chain_id: CHAIN_ID,
        public_key: derive_validator_key(own_id).get_public_key(),
        validator: membership.get_active(own_id).map(|_| own_id),
        settings: Settings::default(),
        verifier: Arc::new(ChainVerifier(CHAIN_ID)),
        now: Now { monotonic_ms: 0, unix_ms: 0 },
        durable_height: 0,
        finalized_at_ms: 0,
        peers,
        tip,
    }
}

pub fn collect_effects(context: &Context, run_step: impl FnOnce(&mut Outbox)) -> Vec<Effect> {
    let mut outbox = Outbox::new(context.now.monotonic_ms, 0);
    run_step(&mut outbox);
    outbox.take_effects()
}

/// A signer with a complete record in round 0 of height 1.
pub fn build_signer_status(state: State) -> Status {
    let parent = (&*build_context(&qledger_types::testing::DEFAULT_STAKES, 0).tip).into();
    Status {
        state,
        has_complete_record: true,
        record_id: None,
        incarnation: 0,
        parent,
        highest_parent: parent,
        height: 1,
        round: 0,
        first_open_round: 0,
        lock: None,
        nonce: Hash::ZERO,
        precommit_height: None,
        foreign_vote_height: None,
    }
}
