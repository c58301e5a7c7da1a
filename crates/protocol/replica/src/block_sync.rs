//! Fetches finalized blocks that this node missed or could not execute. A claim only prompts a request (C25).

mod state_sync;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{is_at_least_one_third, verify_finality};
use qledger_registry::check_block;
use qledger_types::{Certificate, FinalizedBlock, Height, PublicKey, Registry, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Report, Timer};

/// Heights requested or buffered at once.
const FETCH_WINDOW: u64 = 8;
/// A request that takes this long is repeated to another peer, so that a stalling one costs little.
const HEDGE_DELAY_MS: u64 = 1000;
/// The delay is at least this multiple of the fastest recent reply, up to `MAX_HEDGE_DELAY_MS`.
const HEDGE_REPLY_FACTOR: u64 = 3;
const MAX_HEDGE_DELAY_MS: u64 = 4000;
const SLOW_REPLY_TTL_MS: u64 = 30_000;
const MAX_REQUESTS_PER_HEIGHT: usize = 3;
/// A peer may not have synced the block yet.
const UNAVAILABLE_BACKOFF_MS: u64 = 40;
const STALE_CLAIM_BACKOFF_MS: u64 = 1000;
const INVALID_BACKOFF_MS: u64 = 10_000;
/// The first request to a peer needs a connection, a handshake and a slow start. An estimate above that keeps the
/// requests on connections that are open.
const FIRST_REPLY_ROUND_TRIP_COUNT: u64 = 8;
const MIN_ROUND_TRIP_MS: u64 = 5;
/// It keeps the estimate for an untried peer below the time of a stalled one.
const MAX_ROUND_TRIP_MS: u64 = 80;

#[derive(Default)]
pub(crate) struct BlockSync {
    /// No peer has claimed more. It spares the usual step a scan of all peers.
    claim_bound: Height,
    /// When each outstanding request was made.
    requests: BTreeMap<Height, BTreeMap<PublicKey, u64>>,
    /// How often each validator was asked for each height.
    attempt_counts: BTreeMap<Height, BTreeMap<PublicKey, u64>>,
    /// Unverified, because a block can only be checked on top of its parent.
    fetched: BTreeMap<Height, (PublicKey, Box<FinalizedBlock>)>,
    /// When this node learned that the current height is finalized elsewhere.
    behind_since_ms: Option<u64>,
    /// Validators far ahead that failed to serve the current height.
    unavailable: BTreeSet<PublicKey>,
    /// When any peer far ahead first failed to serve it.
    unavailable_since_ms: Option<u64>,
    /// How long each validator took to send its latest block, or has failed to. A reconnection does not reset it.
    reply_times_ms: BTreeMap<PublicKey, u64>,
    /// How long the latest blocks from validators took, newest first.
    recent_reply_times_ms: [u64; FETCH_WINDOW as usize],
    /// The validators whose latest block was slow, and until when that counts.
    slow_reply_expiries_ms: BTreeMap<ValidatorId, u64>,
    /// The validators whose latest request failed after `HEDGE_DELAY_MS`, or lost to a later one. A reconnection keeps them.
    stalled: BTreeSet<PublicKey>,
    /// Those of `stalled` that are not reported yet.
    unreported: Vec<PublicKey>,
    /// No block is requested from a connected peer before this time.
    backoff_ends_ms: BTreeMap<PublicKey, u64>,
    /// The earliest time of the next state sync. `u64::MAX` during one.
    next_state_sync_ms: u64,
    /// The tip's height when the latest state sync started.
    state_sync_start_height: Height,
    /// The blocks that this node finalized during its latest state sync, until it has caught up.
    overtaking_block_count: u64,
    /// The progress at which the current download next pauses block requests.
    next_pause_percent: u64,
    pause_end_ms: u64,
}

impl BlockSync {
    pub fn record_claim(&mut self, finalized_height: Height) {
        self.claim_bound = self.claim_bound.max(finalized_height);
    }

    pub fn start_height(&mut self, height: Height) {
        self.requests = self.requests.split_off(&height);
        self.attempt_counts = self.attempt_counts.split_off(&height);
        self.fetched = self.fetched.split_off(&height);
        self.behind_since_ms = None;
        self.unavailable.clear();
        self.unavailable_since_ms = None;
    }

    pub fn has_fetched_block(&self, height: Height) -> bool {
        self.fetched.contains_key(&height)
    }

    /// The connection to `peer` has opened or closed.
    pub fn reset_peer(&mut self, peer: &PublicKey) {
        self.backoff_ends_ms.remove(peer);
    }

    fn start_fetch_backoff(&mut self, context: &Context, peer: &PublicKey, delay_ms: u64) {
        if context.peers.get_peer(peer).is_some() {
            self.backoff_ends_ms.insert(*peer, context.now.monotonic_ms.saturating_add(delay_ms));
        }
    }

    fn record_reply_time(&mut self, context: &Context, peer: PublicKey, request_ms: u64) {
        if self.reply_times_ms.insert(peer, context.now.monotonic_ms.saturating_sub(request_ms)).is_none() {
            self.reply_times_ms.retain(|key, _| context.peers.get_validator_id(key).is_some());
        }
    }

    fn record_stall(&mut self, context: &Context, peer: PublicKey) {
        if context.peers.get_validator_id(&peer).is_some() && self.stalled.insert(peer) {
            self.unreported.push(peer);
            self.stalled.retain(|key| context.peers.get_validator_id(key).is_some());
        }
    }

    /// A peer's latest reply includes its queue, so a busy one loses requests to the others.
    fn estimate_reply_ms(&self, context: &Context, peer: &PublicKey) -> u64 {
        let reply_ms = self.reply_times_ms.get(peer).copied().unwrap_or_else(|| {
            let round_trip_ms = context.peers.get_peer(peer).and_then(|peer| peer.round_trip_ms).unwrap_or(u64::MAX);
            round_trip_ms.clamp(MIN_ROUND_TRIP_MS, MAX_ROUND_TRIP_MS).saturating_mul(FIRST_REPLY_ROUND_TRIP_COUNT)
        });
        reply_ms.max(MIN_ROUND_TRIP_MS)
    }

    fn record_block_reply(&mut self, context: &Context, peer: PublicKey, elapsed_ms: u64) {
        let Some(validator) = context.peers.get_validator_id(&peer) else { return };
        self.recent_reply_times_ms.rotate_right(1);
        self.recent_reply_times_ms[0] = elapsed_ms;
        if elapsed_ms.saturating_mul(HEDGE_REPLY_FACTOR) > HEDGE_DELAY_MS {
            self.slow_reply_expiries_ms.insert(validator, context.now.monotonic_ms.saturating_add(SLOW_REPLY_TTL_MS));
        } else {
            self.slow_reply_expiries_ms.remove(&validator);
        }
    }

    /// On a saturated link every reply is late, and a repetition only lengthens the queue. Slow replies from a third
    /// of the stake are required, or a validator that claims each height first could raise its own deadline.
    fn compute_hedge_delay_ms(&self, context: &Context) -> u64 {
        let membership = context.get_membership();
        let slow = self.slow_reply_expiries_ms.iter().filter(|(_, expiry_ms)| context.now.monotonic_ms < **expiry_ms);
        if !is_at_least_one_third(membership.sum_validator_stakes(slow.map(|(id, _)| *id)), membership.sum_stake()) {
            return HEDGE_DELAY_MS;
        }
        let fastest_ms = self.recent_reply_times_ms.into_iter().min().unwrap_or(0);
        fastest_ms.saturating_mul(HEDGE_REPLY_FACTOR).clamp(HEDGE_DELAY_MS, MAX_HEDGE_DELAY_MS)
    }

    pub fn receive_fetched_block(
        &mut self,
        context: &Context,
        peer: PublicKey,
        height: Height,
        reply: Option<Box<FinalizedBlock>>,
    ) {
        let Some(request_ms) = self.requests.get_mut(&height).and_then(|requests| requests.remove(&peer)) else {
            return;
        };
        // A slow failure counts against a peer, and a fast one does not count for it.
        let elapsed_ms = context.now.monotonic_ms.saturating_sub(request_ms);
        if reply.is_some() || elapsed_ms > self.estimate_reply_ms(context, &peer) {
            self.record_reply_time(context, peer, request_ms);
        }
        if reply.is_some() {
            self.stalled.remove(&peer);
            self.record_block_reply(context, peer, elapsed_ms);
            // Only a comparison tells a stalled peer from a large block on a slow link.
            for (other, other_request_ms) in self.requests.get(&height).cloned().unwrap_or_default() {
                if other_request_ms.saturating_add(HEDGE_DELAY_MS) <= request_ms {
                    self.record_stall(context, other);
                }
            }
        } else if elapsed_ms >= HEDGE_DELAY_MS {
            self.record_stall(context, peer);
        }
        match reply {
            Some(finalized) => _ = self.fetched.entry(height).or_insert((peer, finalized)),
            None if context
                .peers
                .get_peer(&peer)
                .is_some_and(|state| state.finalized_height > height.saturating_add(FETCH_WINDOW)) =>
            {
                self.unavailable_since_ms.get_or_insert(context.now.monotonic_ms);
                self.unavailable.extend(context.peers.get_validator_id(&peer).map(|_| peer));
                self.start_fetch_backoff(context, &peer, STALE_CLAIM_BACKOFF_MS);
            }
            None => self.start_fetch_backoff(context, &peer, UNAVAILABLE_BACKOFF_MS),
        }
    }

    /// Returns the verified block of the current height with the next registry, or the sender of an invalid block.
    pub fn take_fetched_block(
        &mut self,
        context: &Context,
    ) -> Option<Result<(FinalizedBlock, Registry), (PublicKey, String)>> {
        let (peer, finalized) = self.fetched.remove(&context.get_height())?;
        Some(match self.check_finalized_block(context, &finalized) {
            Ok(registry) => Ok((*finalized, registry)),
            Err(reason) => {
                self.start_fetch_backoff(context, &peer, INVALID_BACKOFF_MS);
                Err((peer, format!("finalized block {} is invalid: {reason}", context.get_height())))
            }
        })
    }

    fn check_finalized_block(
        &self,
        context: &Context,
        finalized: &FinalizedBlock,
    ) -> Result<Registry, Box<dyn std::error::Error>> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        if !outputs.matches_result(&certificate.value.result) {
            return Err("its receipts or write set do not match the certified result".into());
        }
        verify_finality(context.get_membership(), &*context.verifier, &block.header, certificate)?;
        Ok(check_block(&context.tip, &*context.verifier, block)?)
    }

    /// `decision` is the current height's precommit certificate. That height is requested only after `own_progress_ms`.
    pub fn request_blocks(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        decision: Option<&Certificate>,
        own_progress_ms: u64,
    ) {
        self.unreported.drain(..).for_each(|peer| outbox.push_report(Report::StalledSource { peer }));
        let height = context.get_height();
        if self.claim_bound >= height {
            self.claim_bound = context.peers.list_all().map(|(_, peer)| peer.finalized_height).max().unwrap_or(0);
        }
        let is_decided = decision.is_some();
        let last_height = self.claim_bound.max(if is_decided { height } else { 0 });
        if last_height < height || !outbox.timers.poll_timer(Timer::BlockRequestBackoff, self.pause_end_ms) {
            return;
        }
        let behind_since_ms = *self.behind_since_ms.get_or_insert(context.now.monotonic_ms);
        if last_height > height
            || outbox.timers.poll_timer(Timer::OwnProgressWait, behind_since_ms.saturating_add(own_progress_ms))
        {
            (height..=last_height.min(height.saturating_add(FETCH_WINDOW - 1)))
                .for_each(|height| self.request_block(context, outbox, decision, height));
        }
    }

    fn request_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        decision: Option<&Certificate>,
        height: Height,
    ) {
        if self.fetched.contains_key(&height) {
            return;
        }
        let hedge_delay_ms = self.compute_hedge_delay_ms(context);
        let requests = self.requests.entry(height).or_default();
        let mut is_request_due = |counts_stalled: bool| {
            let counted = requests.iter().filter(|(key, _)| counts_stalled || !self.stalled.contains(key));
            // An observer's stalled request must not delay a request to a validator.
            let to_validators = counted.clone().filter(|(key, _)| context.peers.get_validator_id(key).is_some());
            let hedge_time_ms = to_validators.map(|(_, time_ms)| time_ms.saturating_add(hedge_delay_ms)).max();
            counted.count() < MAX_REQUESTS_PER_HEIGHT
                && outbox.timers.poll_timer(Timer::BlockRequestHedge, hedge_time_ms.unwrap_or(0))
        };
        // Nor must one to a stalled validator, which may claim each height before any other does.
        if !is_request_due(false) {
            return;
        }
        let is_any_request_due = is_request_due(true);
        // A later height's reply is buffered unverified, at up to 128 MiB.
        let may_ask_observer = is_any_request_due
            && requests.keys().all(|key| context.peers.get_validator_id(key).is_some())
            && (context.validator.is_none() || height == context.tip.height.saturating_add(1));
        for (peer, request_ms) in requests.clone() {
            if context.now.monotonic_ms >= request_ms.saturating_add(HEDGE_DELAY_MS) {
                self.record_reply_time(context, peer, request_ms);
            }
        }
        // Its requests for later heights would only take the transfer budget (Y13).
        let may_ask_stalled = is_any_request_due && height == context.get_height();
        let (holders, are_validators) = self.poll_preferred_holders(context, outbox, decision, height, may_ask_stalled);
        if let Some(peer) = outbox.select_peer(&holders).filter(|_| are_validators || may_ask_observer) {
            self.requests.entry(height).or_default().insert(peer, context.now.monotonic_ms);
            if are_validators {
                let count = self.attempt_counts.entry(height).or_default().entry(peer).or_default();
                *count = count.saturating_add(1);
            }
            outbox.timers.start_timer(Timer::BlockRequestHedge, hedge_delay_ms);
            outbox.push_effect(Effect::FetchBlock { peer, height });
        }
    }

    /// The peers to ask next for the block at `height`, and whether they are validators or observers.
    fn poll_preferred_holders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        decision: Option<&Certificate>,
        height: Height,
        may_ask_stalled: bool,
    ) -> (Vec<PublicKey>, bool) {
        // The signers of a certificate are about to hold its block, although they have not said so yet.
        let decision = decision.filter(|decision| decision.height == height);
        let is_signer = |id| {
            decision
                .is_some_and(|decision| decision.endorsements.binary_search_by_key(&id, |vote| vote.validator).is_ok())
        };
        let requests = self.requests.get(&height);
        let (mut validators, mut observers) = (Vec::new(), Vec::new());
        // One false claim makes this run in every step, so the other peers are skipped without a lookup.
        let claimants =
            context.peers.list_all().filter(|(_, peer)| peer.finalized_height >= height || decision.is_some());
        for (key, peer) in claimants.filter(|(key, _)| requests.is_none_or(|requests| !requests.contains_key(key))) {
            let validator = context.peers.get_validator_id(key);
            if (peer.finalized_height >= height || validator.is_some_and(is_signer))
                && (may_ask_stalled || !self.stalled.contains(key))
                && outbox
                    .timers
                    .poll_timer(Timer::BlockRequestBackoff, self.backoff_ends_ms.get(key).copied().unwrap_or(0))
            {
                let holders = if validator.is_some() { &mut validators } else { &mut observers };
                holders.push(*key);
            }
        }
        // Anyone can connect as an observer and claim a height, so observers are asked only when no validator can be.
        if validators.is_empty() {
            return (observers, false);
        }
        (self.select_fastest_validators(context, height, validators), true)
    }

    fn select_fastest_validators(
        &self,
        context: &Context,
        height: Height,
        mut holders: Vec<PublicKey>,
    ) -> Vec<PublicKey> {
        // Otherwise two near validators could fail in turn for ever.
        let counts = self.attempt_counts.get(&height);
        let count_attempts = |key: &PublicKey| counts.and_then(|counts| counts.get(key));
        let min_count = holders.iter().map(count_attempts).min().flatten();
        holders.retain(|key| count_attempts(key) == min_count);
        // Peers of one region differ little, and many returning nodes must not all select the same one.
        let min_reply_ms = holders.iter().map(|key| self.estimate_reply_ms(context, key)).min().unwrap_or(0);
        holders.retain(|key| self.estimate_reply_ms(context, key) <= min_reply_ms.saturating_mul(5) / 4);
        holders
    }
}
