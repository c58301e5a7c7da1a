//! The coming proposers announce that they are ready, so that the round of a silent one can end at once (C13).

use std::collections::BTreeMap;

use qledger_registry::{WEIGHTED_ROUND_COUNT, select_proposer};
use qledger_types::{CollectorMessage, Height, Message, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;

/// A node that fetches this many consecutive blocks without executing them is lagging, and lacks the batches for a fresh one.
const LAGGING_FETCH_COUNT: u32 = 2;
const LAGGING_DURATION_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct ProposerReadiness {
    /// By validator, then height: when this node became ready at a height at which that validator must announce itself.
    expected_times_ms: BTreeMap<(ValidatorId, Height), u64>,
    ready_height: Height,
    fetched_count: u32,
    lagging_end_ms: u64,
}

impl ProposerReadiness {
    pub fn record_finalized_block(&mut self, context: &Context, was_executed: bool) {
        self.fetched_count = if was_executed { 0 } else { self.fetched_count.saturating_add(1) };
        if self.fetched_count >= LAGGING_FETCH_COUNT {
            self.lagging_end_ms = context.now.monotonic_ms.saturating_add(LAGGING_DURATION_MS);
        }
    }

    pub(super) fn is_lagging(&self, context: &Context) -> bool {
        context.now.monotonic_ms < self.lagging_end_ms
    }

    /// This node can vote at the current height. Acts once per height.
    pub(super) fn record_ready(&mut self, context: &Context, outbox: &mut Outbox) {
        let height = context.get_height();
        if std::mem::replace(&mut self.ready_height, height) == height {
            return;
        }
        self.expected_times_ms.retain(|(_, expected_height), _| *expected_height >= context.tip.height);
        // The proposer of round 0 sends its proposal instead.
        let current_slots = (1..WEIGHTED_ROUND_COUNT).map(|round| (height, round));
        let next_slots = (0..WEIGHTED_ROUND_COUNT).map(|round| (height.saturating_add(1), round));
        for (slot_height, round) in current_slots.chain(next_slots) {
            let proposer = select_proposer(&context.tip.registry, slot_height, round);
            self.expected_times_ms.insert((proposer, height), context.now.monotonic_ms);
        }
        let is_expected = context.validator.is_some_and(|own| self.expected_times_ms.contains_key(&(own, height)));
        if is_expected && !self.is_lagging(context) {
            outbox.broadcast_message(Message::Collector(CollectorMessage::ProposerReady { height }));
        }
    }

    /// Since when an announcement of `proposer` is missing.
    pub(super) fn find_silence_start_ms(&self, context: &Context, proposer: ValidatorId) -> Option<u64> {
        // No route passes an announcement on.
        let peer =
            context.peers.get_peer(&context.get_key(proposer)).filter(|_| context.find_route(proposer).is_none());
        let first_height = peer?.proposer_ready_height.saturating_add(1);
        let mut missing = self.expected_times_ms.range((proposer, first_height)..=(proposer, Height::MAX));
        missing.next().map(|(_, time_ms)| *time_ms)
    }
}
