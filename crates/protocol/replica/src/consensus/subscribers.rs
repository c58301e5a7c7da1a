//! Sends proposals and certificates to the validators that subscribe to this node (R4).

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::{Certificate, CollectedVotes, CollectorMessage, Height, Message, Phase, Round, ValidatorId};

use super::Consensus;
use crate::context::Context;
use crate::outbox::Outbox;

/// Subscriptions are accepted up to this many heights above the current one.
const MAX_HEIGHT_LEAD: u64 = 2;

/// The subscribers of one height.
#[derive(Default)]
pub(super) struct Subscribers {
    ranks: BTreeMap<ValidatorId, u8>,
    /// The latest certificate that they were sent.
    published: Option<Arc<CollectedVotes>>,
}

fn send_collected_votes(
    context: &Context,
    outbox: &mut Outbox,
    subscriber: ValidatorId,
    collected: &Arc<CollectedVotes>,
) {
    outbox.send_message(
        context.get_key(subscriber),
        Message::Collector(CollectorMessage::Collected(Arc::clone(collected))),
    );
}

impl Consensus {
    pub fn add_subscriber(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        subscriber: ValidatorId,
        height: Height,
        rank: u8,
    ) {
        if (context.tip.height..=context.get_height().saturating_add(MAX_HEIGHT_LEAD)).contains(&height) {
            let subscribers = self.subscribers.entry(height).or_default();
            if subscribers.ranks.insert(subscriber, rank).is_some() {
                return;
            }
            if let Some(collected) = &subscribers.published {
                send_collected_votes(context, outbox, subscriber, collected);
            }
            // An early proposal precedes the subscriptions.
            if height == context.get_height() {
                self.relay_proposal(context, outbox, self.get_round(), [subscriber]);
            }
        }
    }

    /// Sends the latest certificate once, whether this node formed or received it.
    pub(super) fn publish_certificate(&mut self, context: &Context, outbox: &mut Outbox) {
        let Some(certificate) = self.votes.get_latest_certificate() else { return };
        let subscribers = self.subscribers.entry(certificate.height).or_default();
        let get_step = |certificate: &Certificate| (certificate.round, certificate.phase);
        if subscribers.published.as_ref().is_some_and(|sent| get_step(&sent.certificate) == get_step(certificate)) {
            return;
        }
        let prevoters = if certificate.phase == Phase::Precommit { self.votes.list_prevoters() } else { Vec::new() };
        let collected =
            subscribers.published.insert(Arc::new(CollectedVotes { certificate: certificate.clone(), prevoters }));
        let mut ranked = Vec::from_iter(&subscribers.ranks);
        ranked.sort_by_key(|(_, rank)| **rank);
        ranked.into_iter().for_each(|(subscriber, _)| send_collected_votes(context, outbox, *subscriber, collected));
    }

    /// Sends the valid proposal of `round` at the current height to each of `receivers` but its proposer.
    pub(super) fn relay_proposal(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        round: Round,
        receivers: impl IntoIterator<Item = ValidatorId>,
    ) {
        let Some((proposal, block, justification)) = self.votes.get_proposed_block(round) else { return };
        for receiver in receivers.into_iter().filter(|receiver| *receiver != proposal.proposer) {
            let (proposal, block, justification) = (proposal.clone(), Arc::clone(block), justification.cloned());
            outbox.send_message(context.get_key(receiver), Message::Proposal { proposal, block, justification });
        }
    }

    pub(super) fn list_subscribers(&self) -> impl Iterator<Item = ValidatorId> {
        self.subscribers
            .get(&self.votes.get_height())
            .into_iter()
            .flat_map(|subscribers| subscribers.ranks.keys().copied())
    }
}
