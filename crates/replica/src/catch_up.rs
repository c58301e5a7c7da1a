//! Fetches finalized blocks that this node missed or could not execute. A claim only prompts a request (C25).

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{is_at_least_one_third, verify_finality};
use qledger_registry::check_block;
use qledger_types::{FinalizedBlock, Height, PublicKey, Registry};

use crate::{Effect, ExecutorState, Replica};

/// Heights requested or buffered at once.
const FETCH_WINDOW: u64 = 8;
/// A request that takes this long is repeated to another peer, so that a stalling one costs little.
const HEDGE_DELAY_MS: u64 = 1000;
const MAX_REQUESTS_PER_HEIGHT: usize = 3;
/// How long a node that is one block behind waits for its own votes and executor before it fetches.
const OWN_PROGRESS_WAIT_MS: u64 = 250;
/// A peer may not have synced the block yet.
const UNAVAILABLE_BACKOFF_MS: u64 = 40;
const STALE_CLAIM_BACKOFF_MS: u64 = 1000;
const INVALID_BACKOFF_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct CatchUp {
    /// No peer has claimed more. It spares the usual step a scan of all peers.
    claim_bound: Height,
    /// When each outstanding request was made.
    requests: BTreeMap<Height, BTreeMap<PublicKey, u64>>,
    /// Unverified, because a block can only be checked on top of its parent.
    fetched: BTreeMap<Height, (PublicKey, Box<FinalizedBlock>)>,
    /// When this node learned that the current height is finalized elsewhere.
    behind_since_ms: Option<u64>,
    /// Peers far ahead that failed to serve the current height.
    unavailable: BTreeSet<PublicKey>,
    /// Validators that were `HEDGE_DELAY_MS` late and have sent no block since. They are asked after the others.
    stalled: BTreeSet<PublicKey>,
}

impl CatchUp {
    pub fn note_claim(&mut self, finalized_height: Height) {
        self.claim_bound = self.claim_bound.max(finalized_height);
    }

    pub fn start_height(&mut self, height: Height) {
        self.requests = self.requests.split_off(&height);
        self.fetched = self.fetched.split_off(&height);
        self.behind_since_ms = None;
        self.unavailable.clear();
    }
}

impl Replica {
    fn start_fetch_backoff(&mut self, peer: &PublicKey, delay_ms: u64) {
        if let Some(state) = self.peers.get_mut(peer) {
            state.fetch_backoff_until_ms = self.now.monotonic_ms + delay_ms;
        }
    }

    pub(crate) fn receive_fetched_block(
        &mut self,
        peer: PublicKey,
        height: Height,
        reply: Option<Box<FinalizedBlock>>,
    ) {
        if self.catch_up.requests.get_mut(&height).and_then(|requests| requests.remove(&peer)).is_none() {
            return;
        }
        match reply {
            Some(finalized) => {
                self.catch_up.stalled.remove(&peer);
                self.catch_up.fetched.entry(height).or_insert((peer, finalized));
            }
            None if self.peers.get_peer(&peer).is_some_and(|state| state.finalized_height > height + FETCH_WINDOW) => {
                self.catch_up.unavailable.extend(self.peers.get_validator_id(&peer).map(|_| peer));
                self.start_fetch_backoff(&peer, STALE_CLAIM_BACKOFF_MS);
            }
            None => self.start_fetch_backoff(&peer, UNAVAILABLE_BACKOFF_MS),
        }
    }

    pub(crate) fn take_fetched_block(&mut self) -> Option<(FinalizedBlock, Registry)> {
        let (peer, finalized) = self.catch_up.fetched.remove(&self.get_height())?;
        match self.check_finalized_block(&finalized) {
            Ok(registry) => {
                self.inspect_certificate(&finalized.certificate);
                Some((*finalized, registry))
            }
            Err(reason) => {
                self.start_fetch_backoff(&peer, INVALID_BACKOFF_MS);
                self.reject_input(peer, &format!("finalized block {} is invalid: {reason}", self.get_height()));
                None
            }
        }
    }

    fn check_finalized_block(&self, finalized: &FinalizedBlock) -> Result<Registry, Box<dyn std::error::Error>> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        if !outputs.matches_result(&certificate.value.result) {
            return Err("its receipts or write set do not match the certified result".into());
        }
        verify_finality(self.get_membership(), &*self.verifier, &block.header, certificate)?;
        Ok(check_block(&self.tip, &*self.verifier, block)?)
    }

    pub(crate) fn is_history_unavailable(&self) -> bool {
        let membership = self.get_membership();
        let validators = self.catch_up.unavailable.iter().filter_map(|peer| self.peers.get_validator_id(peer));
        let stake = membership.sum_validator_stakes(validators);
        is_at_least_one_third(stake, membership.sum_stake())
    }

    /// How long this node's own executor may still take to produce the current height's outputs.
    fn estimate_own_progress_ms(&self) -> u64 {
        let is_executing = self.executors.get_primary_state() == Some(ExecutorState::Ready);
        match self.ballot.get_decision().map(|decision| decision.value.block_hash) {
            _ if !is_executing || !self.recovery.is_caught_up() => 0,
            Some(block_hash) if self.ballot.get_block(&block_hash).is_none() => 0,
            Some(block_hash) if self.executors.find_primary_execution(&block_hash).is_some() => 0,
            Some(block_hash) => OWN_PROGRESS_WAIT_MS + self.candidates.estimate_work_ms(&block_hash),
            None => OWN_PROGRESS_WAIT_MS,
        }
    }

    pub(crate) fn advance_catch_up(&mut self) {
        let height = self.get_height();
        if self.catch_up.claim_bound >= height {
            self.catch_up.claim_bound = self.peers.list_all().map(|(_, peer)| peer.finalized_height).max().unwrap_or(0);
        }
        let is_decided = self.ballot.get_decision().is_some();
        let last_height = self.catch_up.claim_bound.max(if is_decided { height } else { 0 });
        if last_height < height {
            return;
        }
        let behind_since_ms = *self.catch_up.behind_since_ms.get_or_insert(self.now.monotonic_ms);
        if last_height > height || self.outbox.poll_timer(behind_since_ms + self.estimate_own_progress_ms()) {
            (height..=last_height.min(height + FETCH_WINDOW - 1)).for_each(|height| self.request_block(height));
        }
    }

    fn request_block(&mut self, height: Height) {
        if self.catch_up.fetched.contains_key(&height) {
            return;
        }
        let requests = self.catch_up.requests.entry(height).or_default();
        // An observer's stalled request must not delay a request to a validator.
        let to_validators = requests.iter().filter(|(key, _)| self.peers.get_validator_id(key).is_some());
        let hedge_time_ms = to_validators.map(|(_, time_ms)| time_ms + HEDGE_DELAY_MS).max().unwrap_or(0);
        if requests.len() >= MAX_REQUESTS_PER_HEIGHT || !self.outbox.poll_timer(hedge_time_ms) {
            return;
        }
        self.catch_up.stalled.extend(requests.keys().filter(|key| self.peers.get_validator_id(key).is_some()));
        // A later height's reply is buffered unverified, at up to 128 MiB.
        let may_ask_observer = requests.keys().all(|key| self.peers.get_validator_id(key).is_some())
            && (self.validator.is_none() || height == self.tip.height + 1);
        let (holders, are_validators) = self.list_preferred_holders(height);
        if let Some(peer) = self.peers.select_peer(&holders).filter(|_| are_validators || may_ask_observer) {
            self.catch_up.requests.entry(height).or_default().insert(peer, self.now.monotonic_ms);
            self.outbox.start_timer(HEDGE_DELAY_MS);
            self.outbox.push_effect(Effect::FetchBlock { peer, height });
        }
    }

    /// The peers to ask next for the block at `height`, and whether they are validators or observers.
    fn list_preferred_holders(&mut self, height: Height) -> (Vec<PublicKey>, bool) {
        // The signers of a certificate are about to hold its block, although they have not said so yet.
        let decision = self.ballot.get_decision().filter(|decision| decision.height == height);
        let is_signer = |id| {
            decision
                .is_some_and(|decision| decision.endorsements.binary_search_by_key(&id, |vote| vote.validator).is_ok())
        };
        let requests = self.catch_up.requests.get(&height);
        let (mut validators, mut observers) = (Vec::new(), Vec::new());
        // One false claim makes this run in every step, so the other peers are skipped without a lookup.
        let claimants = self.peers.list_all().filter(|(_, peer)| peer.finalized_height >= height || decision.is_some());
        for (key, peer) in claimants.filter(|(key, _)| requests.is_none_or(|requests| !requests.contains_key(key))) {
            let validator = self.peers.get_validator_id(key);
            if (peer.finalized_height >= height || validator.is_some_and(is_signer))
                && self.outbox.poll_timer(peer.fetch_backoff_until_ms)
            {
                let holders = if validator.is_some() { &mut validators } else { &mut observers };
                holders.push(*key);
            }
        }
        // Anyone can connect as an observer and claim a height, so observers are asked only when no validator can be.
        let are_validators = !validators.is_empty();
        let mut holders = if are_validators { validators } else { observers };
        if holders.iter().any(|key| !self.catch_up.stalled.contains(key)) {
            holders.retain(|key| !self.catch_up.stalled.contains(key));
        }
        (holders, are_validators)
    }
}
