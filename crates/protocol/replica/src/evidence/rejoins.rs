//! A validator that rejoined with a permit cannot know its earlier votes, so they are no evidence against it (C20).

use qledger_types::{Evidence, Message, Operation, Rejoin, Signed};

use super::EvidencePool;
use crate::context::Context;
use crate::outbox::Outbox;

/// A double proposal is never excused (P5).
pub(super) fn is_excused(rejoin: &Rejoin, operation: &Operation) -> bool {
    matches!(operation, Operation::Evidence(Evidence::DoubleVote { first, .. })
        if first.validator == rejoin.validator && (rejoin.height..=rejoin.get_last_height()).contains(&first.height))
}

pub(super) fn is_signed(context: &Context, rejoin: &Signed<Rejoin>) -> bool {
    let validator = context.get_membership().get_active(rejoin.validator);
    validator.is_some_and(|validator| context.is_signed_by(rejoin, &validator.operator_key))
}

impl EvidencePool {
    /// Returns whether `rejoin` is new and signed by its validator's operator.
    pub fn record_rejoin(&mut self, context: &Context, outbox: &mut Outbox, rejoin: &Signed<Rejoin>) -> bool {
        if self.rejoins.get(&rejoin.validator).is_some_and(|known| known.height >= rejoin.height)
            || !is_signed(context, rejoin)
        {
            return false;
        }
        self.rejoins.insert(rejoin.validator, rejoin.clone());
        let excused_count = self.operations.extract_if(.., |_, operation| is_excused(rejoin, operation)).count();
        if excused_count > 0 || context.validator == Some(rejoin.validator) {
            self.store_operations(context, outbox);
        }
        true
    }

    pub fn get_own_rejoin(&self, context: &Context) -> Option<&Signed<Rejoin>> {
        self.rejoins.get(&context.validator?)
    }

    pub(super) fn list_unrecorded_rejoins(&self, context: &Context) -> Vec<Operation> {
        let excused_heights = &context.tip.registry.progress.excused_heights;
        let is_unrecorded =
            |rejoin: &&Signed<Rejoin>| excused_heights.get(&rejoin.validator) < Some(&rejoin.get_last_height());
        self.rejoins.values().filter(is_unrecorded).cloned().map(Operation::Rejoin).collect()
    }

    /// For a new connection. The peer's own permit restores what its restart has lost.
    pub fn list_rejoin_messages(&self, context: &Context, peer: &qledger_types::PublicKey) -> Vec<Message> {
        let ids = context.validator.into_iter().chain(context.peers.get_validator_id(peer));
        ids.filter_map(|id| self.rejoins.get(&id)).cloned().map(Message::Rejoin).collect()
    }
}
