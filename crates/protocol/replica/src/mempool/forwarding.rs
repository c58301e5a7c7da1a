//! Routes local intake to a near lane, and takes it back into the own lane if it misses its deadline (C27).

use std::collections::{BTreeMap, BTreeSet};

use qledger_mempool::{
    Lanes, LoadMeter, PendingForwards, REGION_GAP_MS, SealedForward, SentForward, TokenBucket, list_rotation,
};
use qledger_types::{
    Hash, MAX_BATCH_TRANSACTIONS, Message, Transaction, TransactionId, ValidatorId, count_unit_prefix,
};

use super::View;
use super::observer_forwards::ObserverForwards;
use super::pacing::{MAX_ROUND_TRIP_MS, MAX_SEAL_INTERVAL_MS};
use super::resends::Resends;
use super::sealing::{Sealer, build_bandwidth_quota};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Intake after an idle period leaves at once. A busy entry node collects it for this long.
const FORWARD_INTERVAL_MS: u64 = 2;
const OBSERVER_RETRY_MS: u64 = 100;
/// Forwarding smaller parts would cost the receivers more messages than it saves.
const MIN_FORWARD_COUNT: u64 = 32;
/// From this many transactions per second, intake fills batches by itself. Forwarding it would only add a verification.
const OWN_LANE_RATE: u64 = 8000;
/// The nearest of this many lanes is usually in the own region.
const CANDIDATES_PER_LANE: u64 = 16;
/// How long a lane is avoided after a refusal, and after a missed deadline.
const REFUSAL_AVOIDANCE_MS: u64 = 1000;
const FAILURE_AVOIDANCE_MS: u64 = 15_000;
/// Covers the owner's sync and scheduling delays.
const DEADLINE_MARGIN_MS: u64 = 40;
/// Repeated misses double the margin, so that an overloaded network is not sent everything twice.
const MAX_BACKOFF_EXPONENT: u64 = 6;
const BACKOFF_HALF_LIFE_MS: u64 = 4000;
/// After a halt, blocks may omit batches for this long, while the other validators fetch them.
const CATCH_UP_MS: u64 = 5000;
/// Bounds the duplicates that a proposer causes by leaving lanes out.
const MAX_RESUBMITTED_PER_BLOCK: usize = 4 * MAX_BATCH_TRANSACTIONS;

#[derive(Default, Clone, Copy)]
struct Receiver {
    avoided_until_ms: u64,
    /// Limits this node to half of the lane's bandwidth.
    bucket: TokenBucket,
}

#[derive(Default)]
pub(super) struct Forwarder {
    intake: Vec<Transaction>,
    intake_load: LoadMeter,
    pub pending: PendingForwards,
    observer_forwards: ObserverForwards,
    receivers: BTreeMap<ValidatorId, Receiver>,
    resends: Resends,
    next_forward_ms: u64,
    /// The margin is doubled for each full [`BACKOFF_HALF_LIFE_MS`] until this time, so not after one faulty lane.
    backoff_end_ms: u64,
    pub catch_up_end_ms: u64,
}

fn resubmit_forward(outbox: &mut Outbox, forward: SealedForward) {
    outbox.push_effect(Effect::ResubmitTransactions { batch: forward.batch.hash, range: forward.range });
}

impl Forwarder {
    pub fn add_intake(&mut self, context: &Context, transactions: &[Transaction]) {
        if context.validator.is_none() {
            self.resends.inspect_intake(context.now.monotonic_ms, transactions);
        }
        self.intake.extend_from_slice(transactions);
    }

    pub fn count_unsealed(&self) -> u64 {
        self.list_unsealed().map(|transactions| transactions.len() as u64).sum()
    }

    pub fn list_unsealed(&self) -> impl Iterator<Item = &[Transaction]> {
        let forwards = self.pending.list_unsealed().chain(self.observer_forwards.list_forwards());
        forwards.map(|forward| &forward[..]).chain([&self.intake[..]])
    }

    pub fn record_disconnection(&mut self, context: &Context) {
        self.intake.extend(self.observer_forwards.take_disconnected(context));
    }

    fn is_avoided(&self, context: &Context, lane: ValidatorId) -> bool {
        self.receivers.get(&lane).is_some_and(|receiver| context.now.monotonic_ms < receiver.avoided_until_ms)
    }

    pub fn avoid_lane(&mut self, context: &Context, lane: ValidatorId, duration_ms: u64) {
        let until_ms = &mut self.receivers.entry(lane).or_default().avoided_until_ms;
        *until_ms = context.now.monotonic_ms.saturating_add(duration_ms).max(*until_ms);
    }

    fn record_missed_deadline(&mut self, context: &Context, lane: ValidatorId) {
        if !self.is_avoided(context, lane) {
            let now_ms = context.now.monotonic_ms;
            let max_end_ms = now_ms.saturating_add(MAX_BACKOFF_EXPONENT * BACKOFF_HALF_LIFE_MS);
            self.backoff_end_ms = self.backoff_end_ms.max(now_ms).saturating_add(BACKOFF_HALF_LIFE_MS).min(max_end_ms);
        }
        self.avoid_lane(context, lane, FAILURE_AVOIDANCE_MS);
    }

    /// The time in which a forward to `lane` must return in a batch.
    fn compute_timeout_ms(&self, view: View, lane: ValidatorId) -> u64 {
        let View { context, pacing, .. } = view;
        let backoff_ms = self.backoff_end_ms.saturating_sub(context.now.monotonic_ms);
        let margin_ms = pacing.fetch_delay_ms.saturating_mul(2).saturating_add(DEADLINE_MARGIN_MS);
        // The owner may notice a halt first.
        let may_be_halted =
            context.now.monotonic_ms.saturating_sub(context.finalized_at_ms) >= context.get_halt_age_ms() / 2;
        // For an observer it is the retention of an accepted forward, which costs no latency.
        let round_trip_ms = context.validator.and(view.get_round_trip_ms(lane)).unwrap_or(MAX_ROUND_TRIP_MS);
        (margin_ms.saturating_mul(1 << (backoff_ms.saturating_sub(1) / BACKOFF_HALF_LIFE_MS)))
            .saturating_add(if may_be_halted { MAX_SEAL_INTERVAL_MS } else { pacing.seal_interval_ms })
            .saturating_add(round_trip_ms)
    }

    pub fn advance_forwards(&mut self, view: View, outbox: &mut Outbox, sealer: &mut Sealer) {
        let (context, now_ms) = (view.context, view.context.now.monotonic_ms);
        if context.is_halted() {
            self.catch_up_end_ms = now_ms.saturating_add(CATCH_UP_MS).max(self.catch_up_end_ms);
        }
        while let Some((deadline_ms, lane)) = self.pending.find_next_deadline()
            && outbox.timers.poll_timer(Timer::ForwardTimeout, deadline_ms)
        {
            let forwards = self.pending.take_unsealed(lane);
            forwards.iter().for_each(|forward| sealer.push_transactions(&forward.transactions));
            self.record_missed_deadline(context, lane);
        }
        for (lane, forward) in self.observer_forwards.take_timed_out(outbox) {
            self.resends.suspect_lane(now_ms, lane);
            self.intake.extend_from_slice(&forward);
        }
        if context.validator.is_none() {
            self.intake.extend(sealer.take_queued());
        }
        if !self.intake.is_empty() && outbox.timers.poll_timer(Timer::Forward, self.next_forward_ms) {
            self.next_forward_ms = now_ms.saturating_add(FORWARD_INTERVAL_MS);
            self.route_intake(view, outbox, sealer);
        }
    }

    pub fn receive_refusal(
        &mut self,
        context: &Context,
        sealer: &mut Sealer,
        lane: ValidatorId,
        first_id: TransactionId,
    ) {
        let is_first = |first: &Transaction| first.body.compute_id(&context.chain_id) == first_id;
        let forward = self.pending.take_refused(lane, is_first).map(|forward| forward.transactions);
        if let Some(forward) = forward.or_else(|| self.observer_forwards.take_answered(context, lane, first_id)) {
            self.avoid_lane(context, lane, REFUSAL_AVOIDANCE_MS);
            sealer.push_transactions(&forward);
        }
    }

    pub fn receive_acceptance(&mut self, view: View, lane: ValidatorId, first_id: TransactionId) {
        let retention_ms = self.compute_timeout_ms(view, lane);
        self.observer_forwards.record_acceptance(view.context, lane, first_id, retention_ms);
    }

    fn route_intake(&mut self, view: View, outbox: &mut Outbox, sealer: &mut Sealer) {
        let (context, now_ms) = (view.context, view.context.now.monotonic_ms);
        let intake = std::mem::take(&mut self.intake);
        self.intake_load.record_transactions(now_ms, intake.len() as u64);
        let mut remaining = &intake[..];
        // An observer has no lane, so it forwards also during its shutdown.
        let must_seal = sealer.is_stopping && context.validator.is_some() && !sealer.has_signing_failure(context);
        while !remaining.is_empty()
            && !must_seal
            && let Some((lane, credit)) = self.select_lane(view, sealer)
        {
            let limit = credit.clamp(MIN_FORWARD_COUNT, MAX_BATCH_TRANSACTIONS as u64) as usize;
            let part;
            (part, remaining) = remaining.split_at(count_unit_prefix(remaining, limit));
            if Some(lane) == context.validator {
                sealer.accept_transactions(view, part);
                continue;
            }
            let quota = build_bandwidth_quota(view.pacing.bandwidth_rate / 2);
            self.receivers.entry(lane).or_default().bucket.charge_count(quota, now_ms, part.len() as u64);
            if context.validator.is_some() {
                let deadline_ms = outbox.timers.start_timer(Timer::ForwardTimeout, self.compute_timeout_ms(view, lane));
                self.pending.add_forward(lane, SentForward { transactions: part.into(), deadline_ms });
            } else {
                self.observer_forwards.add_forward(context, outbox, lane, part);
                self.resends.record_forward(lane, part);
            }
            outbox.send_message(context.get_key(lane), Message::Forward(part.into()));
        }
        if context.validator.is_some() {
            sealer.accept_transactions(view, remaining);
        } else if !remaining.is_empty() {
            self.intake.extend_from_slice(remaining);
            self.next_forward_ms = outbox.timers.start_timer(Timer::Forward, OBSERVER_RETRY_MS);
        }
    }

    /// Returns the lane for the next intake, with its credit. All nodes of a region select the same few lanes.
    fn select_lane(&self, view: View, sealer: &Sealer) -> Option<(ValidatorId, u64)> {
        let View { context, lanes, pacing } = view;
        let own_credit = sealer.compute_credit(view);
        if own_credit > 0 && self.intake_load.get_rate() >= OWN_LANE_RATE {
            return Some((context.validator?, own_credit));
        }
        let usable = list_rotation(lanes.get_active_count(), context.now.unix_ms)
            .filter_map(|index| {
                let lane = *lanes.get_active_ids().get(index)?;
                let is_late = context.peers.late_voters.contains(&lane);
                if Some(lane) == context.validator {
                    return Some(((None, None, 0, is_late), lane, own_credit));
                }
                let Receiver { avoided_until_ms, bucket } = self.receivers.get(&lane).copied().unwrap_or_default();
                let avoidance_end_ms = self.is_avoided(context, lane).then_some(avoided_until_ms);
                // An avoided lane is still better than an own one that cannot seal.
                let is_usable = avoidance_end_ms.is_none() || sealer.has_signing_failure(context);
                let round_trip_ms = view.get_round_trip_ms(lane).filter(|_| is_usable)?;
                let quota = build_bandwidth_quota(pacing.bandwidth_rate / 2);
                // What an observer sends is routed again, so only its length is limited, and not its bandwidth.
                let credit = context
                    .validator
                    .map_or(lanes.compute_forward_limit(), |_| bucket.compute_credit(quota, context.now.monotonic_ms));
                let suspicion_end_ms = self.resends.get_suspicion_end_ms(context.now.monotonic_ms, lane);
                Some(((avoidance_end_ms, suspicion_end_ms, round_trip_ms / REGION_GAP_MS, is_late), lane, credit))
            })
            .filter(|(.., credit)| *credit > 0);
        let candidate_count = pacing.lanes_per_region.saturating_mul(CANDIDATES_PER_LANE);
        let mut candidates: Vec<_> = usable.take(candidate_count as usize).collect();
        let min_distance = candidates.iter().map(|(distance, ..)| *distance).min()?;
        candidates.retain(|(distance, ..)| *distance == min_distance);
        candidates.truncate(pacing.lanes_per_region as usize);
        // Each sender ranks them differently, which spreads the load over them.
        let get_rank =
            |lane| context.public_key.0.get(usize::from(lane) % 31).filter(|_| Some(lane) != context.validator);
        candidates.into_iter().map(|(_, lane, credit)| (lane, credit)).min_by_key(|(lane, _)| get_rank(*lane))
    }

    /// Takes back the forwards that the block just finalized left out, although their deadline had passed at its proposer
    /// by `cut_ms`: an owner may have sent the batch to nobody else. `view.lanes` must still be at the parent block.
    pub fn resubmit_skipped(&mut self, view: View, outbox: &mut Outbox, cut_ms: u64) {
        let View { context, lanes, .. } = view;
        let lane_tips = &context.tip.registry.progress.lane_tips;
        let cut_limit = lanes.get_cut_limit().min(qledger_mempool::MIN_TIMELY_LIMIT);
        let free_count = cut_limit.saturating_sub(lanes.count_included(lane_tips));
        if free_count < MAX_BATCH_TRANSACTIONS as u64 || context.now.monotonic_ms < self.catch_up_end_ms {
            return;
        }
        // These are final, unless the block has taken another branch.
        self.pending.take_sealed(|id, forward| {
            lanes.get_lane(id).zip(lane_tips.get(usize::from(id))).is_some_and(|(lane, tip)| {
                forward.batch.sequence <= tip.sequence && lane.is_preferred(tip) && lane.is_preferred(&forward.batch)
            })
        });
        let round_trips_ms = context.peers.list_all().filter_map(|(_, peer)| peer.round_trip_ms);
        let flight_ms = round_trips_ms.max().unwrap_or(0).min(MAX_ROUND_TRIP_MS) / 2;
        let mut budget = MAX_RESUBMITTED_PER_BLOCK;
        let skipped = self.pending.take_sealed(|lane, forward| {
            let is_skipped = budget > 0
                && lane_tips.get(usize::from(lane)).is_some_and(|tip| forward.batch.sequence > tip.sequence)
                && forward.deadline_ms.saturating_add(flight_ms) <= cut_ms;
            budget = budget.saturating_sub(if is_skipped { forward.range.len() } else { 0 });
            is_skipped
        });
        for (lane, forward) in skipped {
            self.record_missed_deadline(context, lane);
            resubmit_forward(outbox, forward);
        }
    }

    pub fn resubmit_orphaned(&mut self, outbox: &mut Outbox, lane: ValidatorId, orphans: &BTreeSet<Hash>) {
        self.pending.take_orphaned(lane, orphans).into_iter().for_each(|forward| resubmit_forward(outbox, forward));
    }

    pub fn forget_finalized(&mut self, lanes: &Lanes) {
        self.pending.take_sealed(|lane, forward| lanes.get_lane(lane).is_none_or(|lane| !lane.is_held(&forward.batch)));
    }
}
