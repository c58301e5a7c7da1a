//! Decides when a whole state is fetched and installed. Block requests continue beside a slow download (C25).

use qledger_quorum::is_at_least_one_third;
use qledger_types::Height;

use super::BlockSync;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Below this lag peers are not even asked for checkpoints.
const MIN_STATE_SYNC_LAG: Height = 32;
const RETRY_DELAY_MS: u64 = 5000;
/// Each such step of a download pauses block requests, which would halve its speed. That is at most 51 s in all.
const PAUSE_STEP_PERCENT: u64 = 2;
const PAUSE_MS: u64 = 1000;

impl BlockSync {
    pub fn request_state(&mut self, context: &Context, outbox: &mut Outbox) {
        let lag = if self.claim_bound >= context.tip.height.saturating_add(MIN_STATE_SYNC_LAG) {
            context.peers.compute_network_height(context.get_membership()).saturating_sub(context.tip.height)
        } else {
            0
        };
        if lag < MIN_STATE_SYNC_LAG {
            self.overtaking_block_count = 0;
        }
        // Block sync would overtake another download within that distance too.
        let is_far_behind = lag >= MIN_STATE_SYNC_LAG.max(self.overtaking_block_count);
        // After key rotations, the peers that this node's membership names may hold any small stake.
        let is_stuck = self.unavailable_since_ms.is_some_and(|since_ms| {
            outbox.timers.poll_timer(Timer::StateSyncRetry, since_ms.saturating_add(RETRY_DELAY_MS))
        });
        if (is_far_behind || is_stuck || (!self.unavailable.is_empty() && self.is_history_unavailable(context)))
            && outbox.timers.poll_timer(Timer::StateSyncRetry, self.next_state_sync_ms)
        {
            (self.next_state_sync_ms, self.state_sync_start_height) = (u64::MAX, context.tip.height);
            outbox.push_effect(Effect::FetchState);
        }
    }

    pub fn record_download_progress(&mut self, context: &Context, percent: u64) {
        if percent >= self.next_pause_percent {
            self.next_pause_percent = percent.saturating_add(PAUSE_STEP_PERCENT);
            self.pause_end_ms = context.now.monotonic_ms.saturating_add(PAUSE_MS);
        }
    }

    pub fn receive_fetched_state(&mut self, context: &Context, outbox: &mut Outbox, height: Option<Height>) {
        self.overtaking_block_count = context.tip.height.saturating_sub(self.state_sync_start_height);
        self.next_pause_percent = 0;
        match height {
            Some(height) if height > context.tip.height => outbox.push_effect(Effect::InstallState),
            Some(_) => {
                self.next_state_sync_ms = 0;
                outbox.push_effect(Effect::DiscardState);
            }
            None => self.next_state_sync_ms = context.now.monotonic_ms.saturating_add(RETRY_DELAY_MS),
        }
    }

    /// Whether validators with a third of the stake failed to serve the next block.
    fn is_history_unavailable(&self, context: &Context) -> bool {
        let membership = context.get_membership();
        let validators = self.unavailable.iter().filter_map(|peer| context.peers.get_validator_id(peer));
        let stake = membership.sum_validator_stakes(validators);
        is_at_least_one_third(stake, membership.sum_stake())
    }
}
