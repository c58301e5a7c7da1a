//! Routes local intake to a near active lane, and takes it back if that lane fails (C27).

use std::collections::{BTreeMap, BTreeSet};

use qledger_mempool::{Lanes, PendingForwards, REGION_GAP_MS, SealedForward, SentForward, TokenBucket, list_rotation};
use qledger_types::{
    Hash, MAX_BATCH_TRANSACTIONS, Message, Transaction, TransactionId, ValidatorId, count_unit_prefix,
};

use super::View;
use super::sealing::{Sealer, build_bandwidth_quota};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Intake after an idle period leaves at once. A busy entry node collects it for this long.
const FORWARD_INTERVAL_MS: u64 = 4;
/// Forwarding smaller parts would cost the receivers more messages than it saves.
const MIN_FORWARD_COUNT: u64 = 32;
/// Transactions that were refused this often go to the own lane.
const MAX_REFUSAL_COUNT: u8 = 3;
/// How long a lane is avoided after a refusal, and after a timeout or a skipped batch.
const REFUSAL_AVOIDANCE_MS: u64 = 1000;
const FAILURE_AVOIDANCE_MS: u64 = 15_000;
/// Covers the owner's sync, the flight to a far region and scheduling delays.
const TIMEOUT_MARGIN_MS: u64 = 120;
/// Repeated timeouts double the next ones, so that an overloaded network is not sent everything twice.
const MAX_BACKOFF_EXPONENT: u64 = 4;
const BACKOFF_HALF_LIFE_MS: u64 = 4000;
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
    pub pending: PendingForwards,
    receivers: BTreeMap<ValidatorId, Receiver>,
    next_forward_ms: u64,
    /// Timeouts are doubled for each full [`BACKOFF_HALF_LIFE_MS`] until this time, so not after one faulty lane.
    backoff_end_ms: u64,
    /// The latest block's omissions were attributed to its proposer. That is never so twice in a row.
    was_proposer_slow: bool,
}

fn resubmit_forward(outbox: &mut Outbox, forward: SealedForward) {
    outbox.push_effect(Effect::ResubmitTransactions { batch: forward.batch.hash, range: forward.range });
}

impl Forwarder {
    pub fn add_intake(&mut self, transactions: &[Transaction]) {
        self.intake.extend_from_slice(transactions);
    }

    pub fn count_unsealed(&self) -> u64 {
        self.pending.count_unsealed().saturating_add(self.intake.len() as u64)
    }

    pub fn is_avoided(&self, context: &Context, lane: ValidatorId) -> bool {
        self.receivers.get(&lane).is_some_and(|receiver| context.now.monotonic_ms < receiver.avoided_until_ms)
    }

    fn avoid_lane(&mut self, context: &Context, lane: ValidatorId, duration_ms: u64) {
        let until_ms = &mut self.receivers.entry(lane).or_default().avoided_until_ms;
        *until_ms = context.now.monotonic_ms.saturating_add(duration_ms).max(*until_ms);
    }

    /// The time that a forward may take to reach every validator in a batch, if the lane seals every `interval_ms`.
    fn compute_timeout_ms(&self, view: View, interval_ms: u64) -> u64 {
        let backoff_ms = self.backoff_end_ms.saturating_sub(view.context.now.monotonic_ms);
        let queue_ms = view.pacing.fetch_delay_ms.saturating_mul(2).saturating_add(TIMEOUT_MARGIN_MS);
        interval_ms.saturating_add(queue_ms).saturating_mul(1 << (backoff_ms.saturating_sub(1) / BACKOFF_HALF_LIFE_MS))
    }

    fn double_timeout(&mut self, now_ms: u64) {
        let max_end_ms = now_ms.saturating_add(MAX_BACKOFF_EXPONENT * BACKOFF_HALF_LIFE_MS);
        self.backoff_end_ms = self.backoff_end_ms.max(now_ms).saturating_add(BACKOFF_HALF_LIFE_MS).min(max_end_ms);
    }

    pub fn advance_forwards(&mut self, view: View, outbox: &mut Outbox, sealer: &mut Sealer) {
        let (context, now_ms) = (view.context, view.context.now.monotonic_ms);
        while let Some((deadline_ms, lane)) = self.pending.find_next_deadline()
            && outbox.timers.poll_timer(Timer::ForwardTimeout, deadline_ms)
        {
            let forwards = self.pending.take_unsealed(lane);
            // An observer receives no batches. A connected validator that has not refused has taken over.
            if context.validator.is_none() && view.get_round_trip_ms(lane).is_some() {
                continue;
            }
            forwards.iter().for_each(|forward| sealer.push_transactions(&forward.transactions));
            self.avoid_lane(context, lane, FAILURE_AVOIDANCE_MS);
            self.double_timeout(now_ms);
        }
        if context.validator.is_none() {
            self.intake.extend(sealer.take_queued());
        }
        if !self.intake.is_empty() && outbox.timers.poll_timer(Timer::Forward, self.next_forward_ms) {
            self.next_forward_ms = now_ms.saturating_add(FORWARD_INTERVAL_MS);
            let intake = std::mem::take(&mut self.intake);
            self.route_transactions(view, outbox, sealer, &intake, 0);
        }
    }

    pub fn receive_refusal(
        &mut self,
        view: View,
        outbox: &mut Outbox,
        sealer: &mut Sealer,
        lane: ValidatorId,
        first_id: TransactionId,
    ) {
        let is_first = |first: &Transaction| first.body.compute_id(&view.context.chain_id) == first_id;
        if let Some(SentForward { transactions, refusal_count, .. }) = self.pending.take_refused(lane, is_first) {
            self.avoid_lane(view.context, lane, REFUSAL_AVOIDANCE_MS);
            self.route_transactions(view, outbox, sealer, &transactions, refusal_count.saturating_add(1));
        }
    }

    fn route_transactions(
        &mut self,
        view: View,
        outbox: &mut Outbox,
        sealer: &mut Sealer,
        mut remaining: &[Transaction],
        refusal_count: u8,
    ) {
        let (context, now_ms) = (view.context, view.context.now.monotonic_ms);
        while !remaining.is_empty()
            && !sealer.is_stopping
            && refusal_count < MAX_REFUSAL_COUNT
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
            let timeout_ms = self.compute_timeout_ms(view, view.pacing.relaxed_seal_interval_ms);
            let timeout_ms = timeout_ms.saturating_add(view.get_round_trip_ms(lane).unwrap_or(0));
            let deadline_ms = outbox.timers.start_timer(Timer::ForwardTimeout, timeout_ms);
            self.pending.add_forward(
                lane,
                SentForward { transactions: part.into(), sent_ms: now_ms, deadline_ms, refusal_count },
            );
            outbox.send_message(context.get_key(lane), Message::Forward(part.into()));
        }
        if context.validator.is_some() {
            sealer.accept_transactions(view, remaining);
        } else if !remaining.is_empty() {
            self.intake.extend_from_slice(remaining);
            self.next_forward_ms = outbox.timers.start_timer(Timer::Forward, view.pacing.relaxed_seal_interval_ms);
        }
    }

    /// The nearest active lane with credit, or else the next one of the rotation that has any. Returns its credit too.
    fn select_lane(&self, view: View, sealer: &Sealer) -> Option<(ValidatorId, u64)> {
        let View { context, lanes, pacing } = view;
        let mut usable = list_rotation(lanes.get_active_count(), context.now.unix_ms).filter_map(|index| {
            let lane = *lanes.get_active_ids().get(index)?;
            if Some(lane) == context.validator {
                return Some((None, lane, sealer.compute_credit(view)));
            }
            let round_trip_ms = view.get_round_trip_ms(lane).filter(|_| !self.is_avoided(context, lane))?;
            let bucket = self.receivers.get(&lane).copied().unwrap_or_default().bucket;
            let quota = build_bandwidth_quota(pacing.bandwidth_rate / 2);
            // What an observer sends is routed again, so only its length is limited, and not its bandwidth.
            let credit = context
                .validator
                .map_or(lanes.compute_forward_limit(), |_| bucket.compute_credit(quota, context.now.monotonic_ms));
            // Each sender ranks equally near lanes differently, which spreads the load over them.
            let rank = context.public_key.0.get(usize::from(lane) % 31).copied();
            Some((Some((round_trip_ms / REGION_GAP_MS, rank)), lane, credit))
        });
        let nearest = usable.by_ref().take(pacing.active_lane_count as usize).filter(|(.., credit)| *credit > 0).min();
        nearest.or_else(|| usable.find(|(.., credit)| *credit > 0)).map(|(_, lane, credit)| (lane, credit))
    }

    /// Takes back the forwards that the block just finalized left out, although they were sent a timeout before it was
    /// due at `cut_ms`: an owner may have sent the batch to nobody else. `view.lanes` must still be at the parent block.
    pub fn resubmit_skipped(&mut self, view: View, outbox: &mut Outbox, cut_ms: u64) {
        let lane_tips = &view.context.tip.registry.progress.lane_tips;
        let included_count = view.lanes.count_included(lane_tips);
        let free_count = view.context.get_membership().get_block_limit().saturating_sub(included_count);
        if free_count < MAX_BATCH_TRANSACTIONS as u64 {
            return;
        }
        let (timeout_ms, mut budget) =
            (self.compute_timeout_ms(view, view.pacing.seal_interval_ms), MAX_RESUBMITTED_PER_BLOCK);
        // These are final, unless the block has taken another branch.
        self.pending.take_sealed(|id, forward| {
            view.lanes.get_lane(id).zip(lane_tips.get(usize::from(id))).is_some_and(|(lane, tip)| {
                forward.batch.sequence <= tip.sequence && lane.is_preferred(tip) && lane.is_preferred(&forward.batch)
            })
        });
        // A block that omits old batches of several lanes had a slow proposer. The next one follows at once (C7).
        let omitted_lanes = (0..).zip(lane_tips).filter(|(id, tip)| {
            let find_arrival_ms = |lane: &qledger_mempool::Lane| {
                Some(lane.walk_back(lane.get_preferred(tip.sequence.saturating_add(1))?).next()?.1.arrival_ms)
            };
            let arrival_ms = view.lanes.get_lane(*id).and_then(find_arrival_ms);
            arrival_ms.is_some_and(|arrival_ms| arrival_ms.saturating_add(timeout_ms) <= cut_ms)
        });
        self.was_proposer_slow = !self.was_proposer_slow && omitted_lanes.count() > 1;
        if self.was_proposer_slow {
            return;
        }
        let skipped = self.pending.take_sealed(|lane, forward| {
            let is_skipped = budget > 0
                && lane_tips.get(usize::from(lane)).is_some_and(|tip| forward.batch.sequence > tip.sequence)
                && forward.sent_ms.saturating_add(timeout_ms) <= cut_ms;
            budget = budget.saturating_sub(if is_skipped { forward.range.len() } else { 0 });
            is_skipped
        });
        // A block that leaves most of the backlog out has a slow proposer, and other lanes would fare no better.
        if !skipped.is_empty() && included_count >= view.lanes.get_backlog_count() / 2 {
            self.double_timeout(view.context.now.monotonic_ms);
            skipped.iter().for_each(|(lane, _)| self.avoid_lane(view.context, *lane, FAILURE_AVOIDANCE_MS));
        }
        skipped.into_iter().for_each(|(_, forward)| resubmit_forward(outbox, forward));
    }

    pub fn resubmit_orphaned(&mut self, outbox: &mut Outbox, lane: ValidatorId, orphans: &BTreeSet<Hash>) {
        self.pending.take_orphaned(lane, orphans).into_iter().for_each(|forward| resubmit_forward(outbox, forward));
    }

    pub fn forget_finalized(&mut self, lanes: &Lanes) {
        self.pending.take_sealed(|lane, forward| lanes.get_lane(lane).is_none_or(|lane| !lane.is_held(&forward.batch)));
    }
}
