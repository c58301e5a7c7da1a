//! Seals intake into the own lane, and forwards what exceeds that lane's rate (C26, C32).

use std::sync::Arc;

use qledger_mempool::ForwardRole;
use qledger_types::{
    Batch, MAX_BATCH_TRANSACTIONS, Message, PublicKey, Transaction, ValidatorId, count_unit_prefix, pack_units,
};

use super::{ANNOUNCE_INTERVAL_MS, Mempool};
use crate::context::{Context, RoundView};
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// A proposal counts as imminent from this long before the block is due: enough for a forward, a batch and a report.
const SEAL_LEAD_MS: u64 = 240;
/// The seal interval at other times. It also keeps a long halt's batch headers few.
const RELAXED_SEAL_INTERVAL_MS: u64 = 250;
/// Forwarding smaller parts would cost the receivers more messages than it saves.
const MIN_FORWARD_COUNT: usize = 32;
/// A validator that is more heights behind than this receives no forwards.
const MAX_RECEIVER_LAG: u64 = 2;

impl Mempool {
    pub fn compute_intake_capacity(&self, context: &Context) -> u64 {
        let capacity = match context.validator {
            Some(lane) => self.lanes.compute_intake_capacity(lane),
            None => self.compute_relay_capacity(context),
        };
        capacity.saturating_sub(self.intake.get_count())
    }

    pub fn receive_forward(&mut self, context: &Context, sender: ValidatorId, transactions: &[Transaction]) {
        let unsealed_count = self.intake.get_count();
        if context
            .validator
            .is_some_and(|lane| self.lanes.accepts_forwards(ForwardRole::Receiver, lane, unsealed_count))
            && self.try_charge_forward(context, ForwardRole::Receiver, sender, transactions.len())
        {
            self.intake.add_forwarded(transactions);
        }
    }

    pub(super) fn seal_intake(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView, lane: ValidatorId) {
        if self.intake.get_count() == 0 {
            return;
        }
        let interval_ms = self.poll_seal_interval_ms(context, outbox, round);
        if !outbox.timers.poll_timer(Timer::Seal, self.intake.get_seal_time_ms(interval_ms)) {
            return;
        }
        let broadcast_bytes = self.count_peers().saturating_mul(size_of::<Transaction>() as u64);
        let bandwidth_rate = context.settings.lane_bytes_per_second.checked_div(broadcast_bytes).unwrap_or(u64::MAX);
        let lane_rate = bandwidth_rate.min(self.lanes.get_lane_rate());
        let kept_rate = lane_rate.min(self.compute_max_kept_rate(context, lane));
        let mut drained = self.intake.drain_transactions(context.now.monotonic_ms, kept_rate);

        // Half of what a lane may seal in one interval.
        let part_count = (lane_rate.saturating_mul(interval_ms) / 2000) as usize;
        let part_count = part_count.clamp(MIN_FORWARD_COUNT, MAX_BATCH_TRANSACTIONS);
        drained.to_seal.extend_from_slice(self.forward_transactions(context, outbox, &drained.to_forward, part_count));
        pack_units(&drained.to_seal, MAX_BATCH_TRANSACTIONS)
            .for_each(|transactions| self.seal_batch(context, outbox, lane, transactions));
    }

    /// The local transactions per second that the own lane's headroom allows it to keep.
    fn compute_max_kept_rate(&self, context: &Context, lane: ValidatorId) -> u64 {
        let lane_rate = self.lanes.get_lane_rate();
        if self.lanes.accepts_forwards(ForwardRole::Sender, lane, 0) {
            lane_rate
        } else if context.is_halted() {
            // Headroom cannot recover during a halt, so the rest is reserved for what cannot be forwarded.
            0
        } else {
            // Below `lane_rate`, so that headroom recovers. Not 0: after a flood of all honest lanes, only Byzantine
            // lanes pass the sender's test, and their owners could drop every local transaction.
            lane_rate.saturating_sub(lane_rate / 4)
        }
    }

    /// Every seal costs one message per validator, and only the last one before a proposal affects latency. So the
    /// lane seals often only while a proposal is imminent, and less often the more validators there are.
    fn poll_seal_interval_ms(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView) -> u64 {
        let default_ms = (context.get_membership().validators.len() as u64 / 5).clamp(10, 60);
        let interval_ms = context.settings.seal_interval_ms.unwrap_or(default_ms);
        let is_imminent = !round.has_proposal
            && !context.is_halted()
            && outbox.timers.poll_timer(Timer::SealWindow, round.due_ms.saturating_sub(SEAL_LEAD_MS));
        if is_imminent { interval_ms } else { interval_ms.max(RELAXED_SEAL_INTERVAL_MS) }
    }

    fn seal_batch(&mut self, context: &Context, outbox: &mut Outbox, lane: ValidatorId, transactions: &[Transaction]) {
        let head = self.lanes.get_lane(lane).expect("every validator has a lane").get_head();
        let Ok(batch) = Batch::try_seal(&context.chain_id, &self.key, lane, head, transactions.into()).map(Arc::new)
        else {
            // The remote signer or the token is unavailable.
            return self
                .intake
                .defer_transactions(transactions, context.now.monotonic_ms.saturating_add(RELAXED_SEAL_INTERVAL_MS));
        };
        // `None` means that this very batch is already held from before a restart.
        if let Some(ordinal) = self.lanes.admit_batch(batch.get_header(), true) {
            outbox.push_effect(Effect::StoreBatch { batch: Arc::clone(&batch), ordinal });
        }
        outbox.broadcast_message(Message::Batch(batch));
        self.next_announcement_ms = context.now.monotonic_ms.saturating_add(ANNOUNCE_INTERVAL_MS);
    }

    /// Forwards up to `part_count` transactions to each receiver in turn, and returns those that no quota allows.
    fn forward_transactions<'a>(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut remaining: &'a [Transaction],
        part_count: usize,
    ) -> &'a [Transaction] {
        let mut receivers = if remaining.is_empty() { Vec::new() } else { self.list_receivers(context) };
        while !remaining.is_empty()
            && let Some(receiver) = outbox.select_peer(&receivers)
        {
            let (part, rest) = remaining.split_at(count_unit_prefix(remaining, part_count));
            let id = context.peers.get_validator_id(&receiver).expect("receivers are validators");
            if self.try_charge_forward(context, ForwardRole::Sender, id, part.len()) {
                outbox.send_message(receiver, Message::Forward(part.into()));
                remaining = rest;
            } else {
                receivers.retain(|other| *other != receiver);
            }
        }
        remaining
    }

    pub(super) fn list_receivers(&self, context: &Context) -> Vec<PublicKey> {
        (context.peers.list_validators())
            .filter(|(_, _, peer)| peer.finalized_height.saturating_add(MAX_RECEIVER_LAG) >= context.tip.height)
            .filter_map(|(key, lane, _)| self.lanes.accepts_forwards(ForwardRole::Sender, lane, 0).then_some(key))
            .collect()
    }

    fn try_charge_forward(&mut self, context: &Context, role: ForwardRole, peer: ValidatorId, count: usize) -> bool {
        let total_rate = context.settings.forward_transactions_per_second.max(self.lanes.get_lane_rate());
        let pair_rate = total_rate.div_ceil(self.count_peers());
        self.forward_buckets.try_charge_forward(role, peer, pair_rate, context.now.monotonic_ms, count as u64)
    }

    /// The other active validators, but at least 1.
    fn count_peers(&self) -> u64 {
        self.lanes.get_active_count().saturating_sub(1).max(1)
    }
}
