//! Sends proposals and certificates to the validators that subscribe to this node (R4).

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::{Certificate, CollectedVotes, CollectorMessage, Height, Message, Phase, ValidatorId};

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
            if subscribers.ranks.insert(subscriber, rank).is_none()
                && let Some(collected) = &subscribers.published
            {
                send_collected_votes(context, outbox, subscriber, collected);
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

    /// `message` is a valid proposal of the current height from `proposer`.
    pub(super) fn relay_proposal(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        proposer: ValidatorId,
        message: &Message,
    ) {
        let ranks = self.subscribers.get(&context.get_height()).into_iter().flat_map(|subscribers| &subscribers.ranks);
        for (subscriber, _) in ranks.filter(|(subscriber, rank)| **rank == 0 && **subscriber != proposer) {
            outbox.send_message(context.get_key(*subscriber), message.clone());
        }
    }
}
