//! An isolated validator holds its intake. On its return it announces that, and seals the intake gradually (C27).
//!
//! Near peers receive such a backlog seconds before far ones, because a new connection starts with a small window.
//! Only the owner can tell its return from the loss of one connection.

use qledger_mempool::SealQueue;
use qledger_quorum::is_at_least_one_third;
use qledger_types::{LaneMessage, MAX_BATCH_TRANSACTIONS, Message, PublicKey, Transaction};

use super::sealing::Sealer;
use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

/// 46 MB. Further intake is sealed.
const MAX_DEFERRED_COUNT: u64 = 1 << 18;
/// One block may have been in flight at the disconnection. Another shows that a peer reaches a quorum.
const RELAYED_BLOCK_COUNT: u64 = 2;
/// The time in which the remaining peers reconnect.
const RELEASE_DELAY_MS: u64 = 1000;
/// Keeps the batches few, although a whole region seals at once.
const RELEASE_INTERVAL_MS: u64 = 100;
/// The intake leaves this many times faster than it arrived, however many validators return together.
const MAX_RELEASE_SPEEDUP: u64 = 4;
const MIN_RELEASE_SPEEDUP: u64 = 2;
/// Between those limits, the speedup times the network's transactions per second. Every validator verifies the release.
const RELEASE_RATE_BUDGET: u64 = 200_000;
const MAX_RELEASE_MS: u64 = 60_000;
/// A return lasts this long after the release, so that the others can fetch the lane.
const FETCH_ALLOWANCE_MS: u64 = 8000;
/// A validator that no other has served for this long may have been removed, and would then never deliver its intake.
const UNSERVED_TIMEOUT_MS: u64 = 20_000;
pub(super) const MAX_RETURN_MS: u64 = RELEASE_DELAY_MS + MAX_RELEASE_MS + FETCH_ALLOWANCE_MS;

/// Whether the validators that this one does not reach may be finalizing blocks.
fn has_few_peers(context: &Context) -> bool {
    let membership = context.get_membership();
    let connected_ids = context.peers.list_validators().map(|(_, id, _)| id).chain(context.validator);
    context.validator.is_some()
        && !is_at_least_one_third(membership.sum_validator_stakes(connected_ids), membership.sum_stake())
}

fn is_served(context: &Context) -> bool {
    context.peers.count_members() == 1 || context.peers.list_validators().any(|(_, _, peer)| peer.has_sent_message)
}

fn build_return_message(duration_ms: u64) -> Message {
    Message::Lane(LaneMessage::Returning { duration_ms: duration_ms as u32 })
}

#[derive(Default)]
pub(super) struct Isolation {
    is_isolated: bool,
    last_served_ms: u64,
    /// The network's transactions per second at the last block before the isolation.
    load_rate: u64,
    /// Since the start of the isolation.
    finalized_count: u64,
    /// The peers are few, but blocks have arrived through them.
    has_relay: bool,
    deferred: SealQueue,
    /// When `deferred` was last empty.
    deferral_start_ms: u64,
    /// The intake of the return since the last release.
    live: Vec<Transaction>,
    next_release_ms: u64,
    release_period_ms: std::ops::Range<u64>,
    return_end_ms: u64,
}

impl Isolation {
    /// `stored_count` transactions of the own lane are not final, and a restart may have ended an isolation.
    pub fn new(context: &Context, stored_count: u64) -> Self {
        let is_isolated = stored_count >= MAX_BATCH_TRANSACTIONS as u64;
        Self { is_isolated, last_served_ms: context.now.monotonic_ms, ..Self::default() }
    }

    pub fn record_contact(&mut self, context: &Context) {
        if is_served(context) {
            self.last_served_ms = context.now.monotonic_ms;
        }
    }

    pub fn is_unserved(&self, context: &Context, now_ms: u64) -> bool {
        context.validator.is_some()
            && !is_served(context)
            && now_ms >= self.last_served_ms.saturating_add(UNSERVED_TIMEOUT_MS)
    }

    pub fn count_held(&self) -> u64 {
        self.deferred.get_count().saturating_add(self.live.len() as u64)
    }

    pub fn take_held(&mut self) -> Vec<Transaction> {
        let mut transactions = self.deferred.take_all();
        transactions.append(&mut self.live);
        transactions
    }

    pub fn record_disconnection(&mut self, context: &Context) {
        if !self.is_isolated {
            self.finalized_count = 0;
        }
        // Otherwise an observer that keeps reconnecting would restart the deferral each time.
        self.has_relay &= context.peers.list_validators().next().is_some();
        self.is_isolated = !self.has_relay && has_few_peers(context);
    }

    /// Ends an isolation through which blocks arrive, and then returns the duration of the return.
    pub fn record_finalization(&mut self, context: &Context, outbox: &mut Outbox, load_rate: u64) -> Option<u64> {
        if !self.is_isolated && context.now.monotonic_ms >= self.return_end_ms {
            self.load_rate = load_rate;
        }
        self.finalized_count = self.finalized_count.saturating_add(1);
        if !self.is_isolated || self.finalized_count < RELAYED_BLOCK_COUNT {
            return None;
        }
        (self.is_isolated, self.has_relay) = (false, has_few_peers(context));
        Some(self.announce_return(context, outbox))
    }

    /// Starts a return, and returns its duration.
    pub fn announce_return(&mut self, context: &Context, outbox: &mut Outbox) -> u64 {
        self.schedule_return(context.now.monotonic_ms);
        let duration_ms = self.return_end_ms.saturating_sub(context.now.monotonic_ms);
        outbox.broadcast_message(build_return_message(duration_ms));
        duration_ms
    }

    fn schedule_return(&mut self, now_ms: u64) {
        let deferral_ms = if self.deferred.get_count() > 0 { now_ms.saturating_sub(self.deferral_start_ms) } else { 0 };
        let start_ms = now_ms.saturating_add(RELEASE_DELAY_MS);
        let speedup = RELEASE_RATE_BUDGET.checked_div(self.load_rate).unwrap_or(u64::MAX);
        let duration_ms = deferral_ms.div_euclid(speedup.clamp(MIN_RELEASE_SPEEDUP, MAX_RELEASE_SPEEDUP));
        self.release_period_ms = start_ms..start_ms.saturating_add(MAX_RELEASE_MS.min(duration_ms));
        self.return_end_ms = self.release_period_ms.end.saturating_add(FETCH_ALLOWANCE_MS);
    }

    /// Tells `peer` of this validator's return, and returns its remaining duration, if one is in progress.
    pub fn record_connection(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey) -> Option<u64> {
        let (now_ms, was_isolated) = (context.now.monotonic_ms, self.is_isolated);
        if was_isolated {
            self.schedule_return(now_ms);
            self.is_isolated = has_few_peers(context);
        }
        self.has_relay = self.has_relay && has_few_peers(context);
        let duration_ms = self.return_end_ms.checked_sub(now_ms).filter(|duration_ms| *duration_ms > 0)?;
        let message = build_return_message(duration_ms);
        if was_isolated && !self.is_isolated {
            // The own region was never disconnected.
            outbox.broadcast_message(message);
        } else {
            outbox.send_message(peer, message);
        }
        Some(duration_ms)
    }

    /// Returns whether it has taken `transactions`. A return brings its clients' resends, which would delay another lane.
    pub fn try_take_intake(&mut self, context: &Context, transactions: &[Transaction]) -> bool {
        if self.is_isolated && self.deferred.get_count() < MAX_DEFERRED_COUNT {
            if self.deferred.get_count() == 0 {
                self.deferral_start_ms = context.now.monotonic_ms;
            }
            self.deferred.push_transactions(transactions);
        } else if context.now.monotonic_ms < self.return_end_ms {
            self.live.extend_from_slice(transactions);
        } else {
            return false;
        }
        true
    }

    /// Moves the intake that is due into the own lane.
    pub fn release_intake(&mut self, context: &Context, outbox: &mut Outbox, sealer: &mut Sealer) {
        let (now_ms, mut release_count) = (context.now.monotonic_ms, self.deferred.get_count());
        if self.count_held() > 0 && !sealer.is_closing() && context.validator.is_some() {
            // A new membership can end an isolation without a connection.
            self.is_isolated = self.is_isolated && has_few_peers(context);
            if self.is_isolated || !outbox.timers.poll_timer(Timer::Forward, self.next_release_ms) {
                return;
            }
            self.next_release_ms = outbox.timers.start_timer(Timer::Forward, RELEASE_INTERVAL_MS);
            let step_count = self.release_period_ms.end.saturating_sub(now_ms) / RELEASE_INTERVAL_MS;
            release_count =
                if now_ms < self.release_period_ms.start { 0 } else { release_count.div_ceil(step_count.max(1)) };
        }
        sealer.push_transactions(&std::mem::take(&mut self.live));
        while release_count > 0
            && let Some(payload) = self.deferred.pop_payload(release_count as usize)
        {
            release_count = release_count.saturating_sub(payload.len() as u64);
            sealer.push_transactions(&payload);
        }
    }
}
