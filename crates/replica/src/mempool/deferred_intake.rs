//! Holds an isolated validator's intake, and releases it gradually after the reconnection (C27).
//!
//! Sealed at once, it would precede the lane's live batches, and every other validator would fetch it from its owner.

use qledger_mempool::SealQueue;
use qledger_quorum::is_at_least_one_third;
use qledger_types::Transaction;

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

/// 46 MB. Further intake is sealed.
const MAX_DEFERRED_COUNT: u64 = 1 << 18;
/// The time in which the remaining peers reconnect.
const RELEASE_DELAY_MS: u64 = 1000;
const RELEASE_INTERVAL_MS: u64 = 20;
/// The intake leaves this many times faster than it arrived, however many validators return together.
const RELEASE_SPEEDUP: u64 = 4;
const MAX_RELEASE_MS: u64 = 60_000;

/// Whether the validators that this one does not reach may be finalizing blocks.
fn is_isolated(context: &Context) -> bool {
    let membership = context.get_membership();
    let connected_ids = context.peers.list_validators().map(|(_, id, _)| id).chain(context.validator);
    !is_at_least_one_third(membership.sum_validator_stakes(connected_ids), membership.sum_stake())
}

#[derive(Default)]
pub(super) struct DeferredIntake {
    queue: SealQueue,
    is_isolated: bool,
    next_update_ms: u64,
    /// When the queue was last empty.
    start_ms: u64,
    release_period_ms: std::ops::Range<u64>,
}

impl DeferredIntake {
    pub fn get_count(&self) -> u64 {
        self.queue.get_count()
    }

    /// Moves `intake` into the queue during an isolation, and afterwards adds the part of the queue that is due.
    pub fn exchange_intake(&mut self, context: &Context, outbox: &mut Outbox, intake: &mut Vec<Transaction>) {
        let now_ms = context.now.monotonic_ms;
        if self.get_count() == 0 {
            if intake.is_empty() {
                return;
            }
            self.start_ms = now_ms;
        }
        if outbox.timers.poll_timer(Timer::Forward, self.next_update_ms) {
            self.next_update_ms = outbox.timers.start_timer(Timer::Forward, RELEASE_INTERVAL_MS);
            self.is_isolated = is_isolated(context);
            if self.is_isolated {
                let release_ms = now_ms.saturating_add(RELEASE_DELAY_MS);
                let duration_ms = now_ms.saturating_sub(self.start_ms) / RELEASE_SPEEDUP;
                self.release_period_ms = release_ms..release_ms.saturating_add(duration_ms.min(MAX_RELEASE_MS));
            } else if now_ms >= self.release_period_ms.start {
                let step_count = self.release_period_ms.end.saturating_sub(now_ms) / RELEASE_INTERVAL_MS;
                self.release_intake(self.get_count().div_ceil(step_count.max(1)), intake);
            }
        }
        if self.is_isolated && self.get_count() < MAX_DEFERRED_COUNT {
            self.queue.push_transactions(&std::mem::take(intake));
        }
    }

    pub fn release_intake(&mut self, mut transaction_count: u64, intake: &mut Vec<Transaction>) {
        while transaction_count > 0
            && let Some(payload) = self.queue.pop_payload(transaction_count as usize)
        {
            transaction_count = transaction_count.saturating_sub(payload.len() as u64);
            intake.extend_from_slice(&payload);
        }
    }
}
