//! The extension point from which test binaries build Byzantine nodes.

use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Hash, PublicKey, SignatureLibrary, SignedPayload, Transaction};

/// Each default method changes nothing.
pub trait Interceptor: Send + Sync {
    /// Receives the effects of `Replica::new`, again after every state sync.
    fn rewrite_initial_effects(&self, effects: Vec<Effect>) -> Vec<Effect> {
        effects
    }

    /// Runs on the replica thread for every event.
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        replica.step(now, event)
    }

    /// Runs on the replica thread for each group of peer messages that were queued together.
    fn step_messages(&self, replica: &mut Replica, now: Now, messages: Vec<Event>) -> Vec<Effect> {
        messages.into_iter().flat_map(|event| self.step_replica(replica, now, event)).collect()
    }

    /// Runs for every check of transactions by one verifier.
    fn verify_signatures(
        &self,
        library: SignatureLibrary,
        chain_id: &Hash,
        transactions: &[&Transaction],
        headers: &[&SignedPayload],
    ) -> bool {
        library.verify_together(chain_id, transactions.iter().copied(), headers.iter().copied())
    }

    /// Whether a vote needs the block guard's approval (U15), which a Byzantine validator can omit.
    fn requires_vote_approval(&self) -> bool {
        true
    }

    /// Returns the `targets` to which this node relays a batch.
    fn select_relay_targets(&self, targets: Vec<PublicKey>) -> Vec<PublicKey> {
        targets
    }

    /// Answers a sync request; `serve` computes the correct response to any request. `None` leaves it unanswered.
    fn serve_request(&self, _peer: PublicKey, request: &[u8], serve: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Vec<u8>> {
        Some(serve(request))
    }
}

pub(crate) struct Identity;

impl Interceptor for Identity {
    fn step_messages(&self, replica: &mut Replica, now: Now, messages: Vec<Event>) -> Vec<Effect> {
        replica.step_events(now, messages)
    }
}
