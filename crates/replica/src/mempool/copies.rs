//! Resubmits the batches of a cleared lane that another validator has probably taken too (C26).
//!
//! A duplicate uses the burst pool. So large copies wait until the other validator's have executed.

use std::collections::VecDeque;

use qledger_mempool::Lanes;
use qledger_types::{Hash, Height, MAX_BATCH_TRANSACTIONS};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Under a permanent overload, copies wait for this fraction of the replay window.
const WINDOW_DIVISOR: u64 = 4;
/// The time per full batch, whose lookup blocks the replica thread.
const RELEASE_INTERVAL_MS: u64 = 10;

pub(super) struct Copies {
    /// Each batch with its transaction count.
    batches: VecDeque<(Hash, u32)>,
    /// How long the chain must have spare capacity before the release.
    idle_timeout_ms: u64,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    New,
    Waiting { release_ms: u64, release_height: Height, burst_credit: u64 },
    Releasing { next_ms: u64 },
}

/// Whether one height's share of `window_limit` covers batches with `transaction_counts`. The pool's credit cannot
/// decide this, because a holder of a prefix does not know how much of it the whole lane needs.
pub(super) fn fits_one_height(context: &Context, transaction_counts: impl Iterator<Item = u32>) -> bool {
    transaction_counts.map(u64::from).sum::<u64>() <= context.get_membership().get_block_limit()
}

impl Copies {
    pub fn new(batches: impl Iterator<Item = (Hash, u32)>, idle_timeout_ms: u64) -> Self {
        Self { batches: batches.collect(), idle_timeout_ms, state: State::New }
    }

    /// Resubmits the batches that are due, and returns whether any remain.
    pub fn release_batches(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        lanes: &Lanes,
        is_caught_up: bool,
    ) -> bool {
        if self.batches.is_empty() {
            return false;
        }
        let (now_ms, credit) = (context.now.monotonic_ms, context.tip.registry.get_burst_credit());
        let idle_end_ms = now_ms.saturating_add(self.idle_timeout_ms);
        if let State::New = self.state {
            if fits_one_height(context, self.batches.iter().map(|(_, count)| *count)) {
                let batches = self.batches.drain(..).map(|(hash, _)| hash).collect();
                outbox.push_effect(Effect::DropBatches { batches, resubmit: true });
                return false;
            }
            let release_height =
                context.get_height().saturating_add(context.get_membership().get_window_heights() / WINDOW_DIVISOR);
            self.state = State::Waiting { release_ms: idle_end_ms, release_height, burst_credit: credit };
        }
        if let State::Waiting { release_ms, release_height, burst_credit } = &mut self.state {
            // Short blocks can take the other validator's batches as they arrive, which only the credit shows.
            if std::mem::replace(burst_credit, credit) > credit || lanes.may_fill_block() || !is_caught_up {
                *release_ms = idle_end_ms;
            }
            if context.get_height() >= *release_height || outbox.timers.poll_timer(Timer::Forward, *release_ms) {
                self.state = State::Releasing { next_ms: now_ms };
            }
        }
        if let State::Releasing { next_ms } = &mut self.state
            && outbox.timers.poll_timer(Timer::Forward, *next_ms)
        {
            *next_ms = outbox.timers.start_timer(Timer::Forward, RELEASE_INTERVAL_MS);
            let (mut batches, mut released_count) = (Vec::new(), 0usize);
            while released_count < MAX_BATCH_TRANSACTIONS
                && let Some((hash, count)) = self.batches.pop_front()
            {
                batches.push(hash);
                released_count = released_count.saturating_add(count as usize);
            }
            outbox.push_effect(Effect::ResubmitUnexecuted(batches.clone()));
            outbox.push_effect(Effect::DropBatches { batches, resubmit: false });
        }
        !self.batches.is_empty()
    }
}
