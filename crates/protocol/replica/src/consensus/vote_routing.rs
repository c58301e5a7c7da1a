//! Sends this node's votes to the collectors or to everyone, and obtains the certificates (R2, R3, R5, R6).

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::verify_certificate;
use qledger_types::{Choice, CollectedVotes, CollectorMessage, Height, Message, Phase, ValidatorId, Vote};

use super::Consensus;
use super::collectors::{CollectorRanking, list_collectors};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{InvalidInput, Timer};

/// Subscriptions at the start of a height, and at each retry.
const SUBSCRIPTION_COUNT: usize = 3;
const RETRIES_PER_TIMEOUT: u64 = 4;
/// Subscriptions per height to validators that are no collectors.
const MAX_EXTRA_SUBSCRIPTIONS: usize = 6;

/// After this many heights in a row at which collected votes timed out, the next `DIRECT_HEIGHT_COUNT` use none.
const MAX_TIMED_OUT_HEIGHTS: u32 = 2;
const DIRECT_HEIGHT_COUNT: u64 = 16;

/// This node's subscriptions at one height.
#[derive(Default)]
struct Subscriptions {
    requested: BTreeSet<ValidatorId>,
    /// Those of `requested` that have sent no precommit certificate.
    unanswered: BTreeSet<ValidatorId>,
    decision_time_ms: Option<u64>,
    /// The time of the latest retry.
    retry_time_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct VoteRouting {
    /// Empty while the network uses no collectors.
    ranking: CollectorRanking,
    current: Subscriptions,
    previous: Subscriptions,
    /// The own votes of this round that only the collectors were sent.
    collected_votes: BTreeMap<Phase, Message>,
    /// The phase and send time of the latest own vote for a value in this round.
    awaited: Option<(Phase, u64)>,
    /// All further votes of this height go to everyone.
    is_direct: bool,
    /// The consecutive heights with collected votes that timed out, and the latest of them.
    timed_out_count: u32,
    timed_out_height: Height,
}

fn is_connected(context: &Context, validator: ValidatorId) -> bool {
    context.peers.get_peer(&context.get_key(validator)).is_some()
}

impl VoteRouting {
    pub fn start_height(&mut self, context: &Context, outbox: &mut Outbox) {
        let finished = std::mem::take(&mut self.current);
        // The finished height's slower certificates are still in flight, unless they were already overdue.
        let overdue = finished.unanswered.iter().filter(|_| finished.retry_time_ms.is_some());
        self.previous.unanswered.iter().chain(overdue).for_each(|id| self.ranking.record_missing(*id));
        self.previous = finished;
        self.previous.decision_time_ms.get_or_insert(context.now.monotonic_ms);
        if !self.is_direct && !self.collected_votes.is_empty() {
            self.timed_out_count = 0;
        }
        self.is_direct = self.timed_out_count >= MAX_TIMED_OUT_HEIGHTS
            && context.get_height() <= self.timed_out_height.saturating_add(DIRECT_HEIGHT_COUNT);
        (self.collected_votes, self.awaited) = Default::default();

        let collectors =
            context.uses_collectors().then(|| list_collectors(context.get_membership(), context.get_height()));
        self.ranking.set_collectors(collectors.into_iter().flatten().filter(|id| Some(*id) != context.validator));
        let mut candidates = self.list_candidates(context);
        // The last subscription rotates over the other collectors, which keeps their delays measured.
        if let Some(others) = candidates.get_mut(SUBSCRIPTION_COUNT - 1..) {
            let offset = context.get_height().saturating_add(context.validator.unwrap_or(0).into()) as usize;
            others.sort_unstable();
            others.rotate_left(offset.checked_rem(others.len()).unwrap_or(0));
        }
        self.send_subscriptions(context, outbox, candidates);
    }

    /// The connected collectors without a subscription, best first.
    fn list_candidates(&self, context: &Context) -> Vec<ValidatorId> {
        let mut ranked = self.ranking.list_ranked(context.validator.unwrap_or(0));
        ranked.retain(|id| is_connected(context, *id) && !self.current.requested.contains(id));
        ranked
    }

    fn send_subscriptions(&mut self, context: &Context, outbox: &mut Outbox, candidates: Vec<ValidatorId>) {
        for validator in candidates.into_iter().take(SUBSCRIPTION_COUNT) {
            let (height, rank) = (context.get_height(), self.current.requested.len() as u8);
            outbox.send_message(
                context.get_key(validator),
                Message::Collector(CollectorMessage::Subscribe { height, rank }),
            );
            self.current.requested.insert(validator);
            self.current.unanswered.insert(validator);
        }
    }

    /// Subscribes to the first of `validators` that have no subscription at this height.
    pub fn subscribe_to_any(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        validators: impl Iterator<Item = ValidatorId>,
    ) {
        let mut seen = BTreeSet::new();
        let candidates = validators.filter(|id| !self.current.requested.contains(id) && seen.insert(*id)).collect();
        self.send_subscriptions(context, outbox, candidates);
    }

    /// R5: further collectors, and then other validators, to which a collector may have sent the certificate.
    fn retry_subscriptions(&mut self, context: &Context, outbox: &mut Outbox) {
        self.current.retry_time_ms = Some(context.now.monotonic_ms);
        let max_count = self.ranking.list_collectors().len().saturating_add(MAX_EXTRA_SUBSCRIPTIONS);
        let mut candidates = self.list_candidates(context);
        if candidates.is_empty() && self.current.requested.len() < max_count {
            let others = context.peers.list_validators().filter(|(_, id, _)| !self.current.requested.contains(id));
            let keys = Vec::from_iter(others.map(|(key, _, _)| key));
            let selected = std::iter::from_fn(|| context.peers.get_validator_id(&outbox.select_peer(&keys)?));
            candidates.extend(selected.take(keys.len().min(SUBSCRIPTION_COUNT)));
        }
        self.send_subscriptions(context, outbox, candidates);
    }

    pub fn send_to_collectors(&self, context: &Context, outbox: &mut Outbox, message: &Message) {
        self.ranking.list_collectors().for_each(|id| outbox.send_message(context.get_key(id), message.clone()));
    }

    /// R6: sends everyone the votes that only the collectors were sent.
    pub fn broadcast_collected_votes(&mut self, outbox: &mut Outbox) {
        for message in std::mem::take(&mut self.collected_votes).into_values() {
            self.is_direct = true;
            outbox.broadcast_message(message);
        }
    }

    pub fn leave_round(&mut self, outbox: &mut Outbox) {
        self.broadcast_collected_votes(outbox);
        self.awaited = None;
    }

    /// Records a precommit certificate of the current or the previous `height`. Returns whether it was awaited.
    fn record_answer(&mut self, context: &Context, sender: ValidatorId, height: Height) -> bool {
        let subscriptions = if height == context.get_height() { &mut self.current } else { &mut self.previous };
        let decision_time_ms = *subscriptions.decision_time_ms.get_or_insert(context.now.monotonic_ms);
        let was_awaited = subscriptions.unanswered.remove(&sender);
        if was_awaited {
            self.ranking.record_delay(sender, context.now.monotonic_ms.saturating_sub(decision_time_ms));
        }
        was_awaited
    }
}

impl Consensus {
    /// Whether a precommit certificate has the slot and value of `vote`, so that nobody needs the vote.
    fn is_decided(&self, vote: &Vote) -> bool {
        let mut decisions = self.previous_votes.iter().chain([&self.votes]).filter_map(|votes| votes.get_decision());
        decisions.any(|decision| {
            (decision.height, decision.round, Choice::Value(decision.value)) == (vote.height, vote.round, vote.choice)
        })
    }

    /// R2. `message` carries the own `vote`.
    pub(super) fn route_own_vote(&mut self, context: &Context, outbox: &mut Outbox, vote: &Vote, message: Message) {
        let is_current = (vote.height, vote.round) == (self.votes.get_height(), self.get_round());
        let awaits_certificate = is_current && matches!(vote.choice, Choice::Value(_));
        let can_collect = (awaits_certificate || self.is_decided(vote))
            && vote.declaration.as_ref().is_none_or(|declaration| declaration.is_standing())
            && !self.routing.is_direct
            && self.votes.get_disputed().is_none()
            && self.routing.ranking.list_responsive().any(|id| is_connected(context, id));
        if awaits_certificate && self.routing.awaited.is_none_or(|(phase, _)| phase < vote.phase) {
            self.routing.awaited = Some((vote.phase, context.now.monotonic_ms));
        }
        if can_collect {
            self.routing.send_to_collectors(context, outbox, &message);
            self.routing.collected_votes.extend(is_current.then_some((vote.phase, message)));
        } else {
            self.routing.broadcast_collected_votes(outbox);
            outbox.broadcast_message(message);
        }
    }

    /// R6: a vote that the finalized value contradicts must reach every node's reports.
    pub(super) fn broadcast_dissenting_votes(&mut self, outbox: &mut Outbox) {
        let mut messages = self.routing.collected_votes.values();
        if messages.any(|message| matches!(message, Message::Vote { vote, .. } if !self.is_decided(vote))) {
            self.routing.broadcast_collected_votes(outbox);
        }
    }

    /// R5 and R6, while the latest own vote has no certificate. `work_ms` is the proposed block's work allowance.
    pub(super) fn await_certificate(&mut self, context: &Context, outbox: &mut Outbox, work_ms: u64) {
        let Some((phase, vote_time_ms)) = self.routing.awaited.filter(|_| context.uses_collectors()) else { return };
        if self.votes.get_latest_certificate().is_some_and(|certificate| certificate.phase >= phase) {
            return;
        }
        let (start_ms, timeout_ms) = (vote_time_ms.saturating_add(work_ms), self.machine.get_timeout_ms());
        let has_timed_out = outbox.timers.poll_timer(Timer::VoteFallback, start_ms.saturating_add(timeout_ms));
        if has_timed_out && !self.routing.collected_votes.is_empty() {
            self.routing.timed_out_count = self.routing.timed_out_count.saturating_add(1);
            self.routing.timed_out_height = context.get_height();
        }
        if has_timed_out || self.votes.has_nil_third() {
            self.routing.broadcast_collected_votes(outbox);
        }
        let interval_ms = timeout_ms.div_ceil(RETRIES_PER_TIMEOUT);
        let retry_time_ms = start_ms.max(self.routing.current.retry_time_ms.unwrap_or(0)).saturating_add(interval_ms);
        if outbox.timers.poll_timer(Timer::VoteFallback, retry_time_ms) {
            self.routing.retry_subscriptions(context, outbox);
            outbox.timers.start_timer(Timer::VoteFallback, interval_ms);
        }
    }

    /// Verifies a certificate only if it is new here.
    pub fn receive_collected_votes(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        collected: &CollectedVotes,
    ) -> Result<(), InvalidInput> {
        let CollectedVotes { certificate, prevoters } = collected;
        let (height, round, phase) = (certificate.height, certificate.round, certificate.phase);
        let is_retained = !self.is_future_slot(height, round) && !self.is_past_slot(height, round);
        let is_new = height == context.get_height()
            && self.votes.get_decision().is_none()
            && (is_retained || phase == Phase::Precommit)
            && self.votes.get_tally(round, phase).is_none_or(|tally| tally.get_certificate().is_none());
        if is_new {
            verify_certificate(context.get_membership(), &*context.verifier, certificate)?;
            self.inspect_certificate(context, certificate);
            self.votes.add_certificate(certificate);
        }
        if phase == Phase::Precommit
            && let Some(votes) =
                self.previous_votes.iter_mut().chain([&mut self.votes]).find(|votes| votes.get_height() == height)
            && votes.get_decision().is_some_and(|decision| decision.value == certificate.value)
            && self.routing.record_answer(context, sender, height)
        {
            votes.report_prevoters(prevoters);
        }
        Ok(())
    }
}
