//! Requests missing batches, and answers such requests (C27, C29).

use std::collections::BTreeMap;

use qledger_mempool::{Ancestry, Lane};
use qledger_types::{BatchHeader, BatchRequest, Hash, LaneCut, LaneTip, Message, PublicKey, ValidatorId};

use super::Mempool;
use crate::context::{Context, RoundView};
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// A missing batch is usually on its way, or being verified.
const PROPOSAL_FETCH_DELAY_MS: u64 = 60;
const GAP_FETCH_DELAY_MS: u64 = 300;
const FETCH_TIMEOUT_MS: u64 = 400;
/// A gap that nobody can fill is requested once in this many timeouts.
const MAX_BACKOFF_FACTOR: u32 = 16;
/// The owner may be the only holder of a gap, so it is asked once in this many requests.
const OWNER_REQUEST_PERIOD: u32 = 4;
const MAX_REQUESTED_BATCHES: u64 = 32;
/// A request for a gap walks the lane's detached batches outside any work budget, so it is delayed in proportion.
const WALK_STEPS_PER_DELAY_MS: u64 = 1024;

#[derive(Clone, Copy)]
struct Request {
    peer: PublicKey,
    lowest_sequence: u64,
    highest_sequence: u64,
    /// The reply starts with the lowest sequence number.
    is_ascending: bool,
}

impl Request {
    fn is_in_reply(&self, peer: PublicKey, sequence: u64) -> bool {
        peer == self.peer && (self.lowest_sequence..=self.highest_sequence).contains(&sequence)
    }

    fn is_last_in_reply(&self, peer: PublicKey, sequence: u64) -> bool {
        peer == self.peer && sequence == if self.is_ascending { self.highest_sequence } else { self.lowest_sequence }
    }
}

/// The search for the ancestors of one batch.
struct Fetch {
    target: LaneTip,
    next_request_ms: u64,
    attempt_count: u32,
    request: Option<Request>,
    /// The hash of the next ancestor in the reply. Other batches with these sequence numbers are forks.
    expected_hash: Hash,
    /// The last peer asked in rotation.
    fallback_peer: Option<PublicKey>,
    /// The lane's quota has refused a batch since the last request. Only the oldest missing batches can be finalized
    /// without the rest, so the next request ascends.
    is_over_quota: bool,
    /// From the reply to an ascending request: the preferred branch equals the owner's up to this sequence number.
    matched_sequence: Option<u64>,
}

/// Why a batch is fetched. A block's batches are exempt from quotas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Block,
    Gap,
}

#[derive(Default)]
pub(super) struct Fetches {
    active: BTreeMap<(Purpose, ValidatorId), Fetch>,
    /// The block that the fetches with [`Purpose::Block`] are for.
    block_hash: Option<Hash>,
    next_request_ms: u64,
}

impl Fetches {
    /// Cancels the fetches for any other block.
    pub fn select_block(&mut self, block_hash: Option<Hash>) {
        if std::mem::replace(&mut self.block_hash, block_hash) != block_hash {
            self.active.retain(|(purpose, _), _| *purpose != Purpose::Block);
        }
    }

    fn start_fetch(&mut self, purpose: Purpose, lane: ValidatorId, target: LaneTip, start_ms: u64) -> &mut Fetch {
        self.next_request_ms = self.next_request_ms.min(start_ms);
        self.active.entry((purpose, lane)).or_insert(Fetch {
            target,
            next_request_ms: start_ms,
            attempt_count: 0,
            request: None,
            expected_hash: target.hash,
            fallback_peer: None,
            is_over_quota: false,
            matched_sequence: None,
        })
    }

    /// Returns whether the batch is the next one in the reply to a block's request, and then expects its parent.
    pub fn follow_block_reply(&mut self, peer: PublicKey, header: &BatchHeader, hash: Hash) -> bool {
        let Some(fetch) = self.active.get_mut(&(Purpose::Block, header.lane)) else { return false };
        let is_expected = fetch.expected_hash == hash
            && fetch.request.is_some_and(|request| request.is_in_reply(peer, header.sequence));
        if is_expected {
            fetch.expected_hash = header.parent;
        }
        is_expected
    }

    pub fn is_in_ascending_reply(&self, peer: PublicKey, header: &BatchHeader) -> bool {
        let request = self.active.get(&(Purpose::Gap, header.lane)).and_then(|fetch| fetch.request);
        request.is_some_and(|request| request.is_ascending && request.is_in_reply(peer, header.sequence))
    }
}

impl Mempool {
    /// Fetches the ancestors of `head` that are missing.
    pub fn record_lane_head(&mut self, context: &Context, lane: ValidatorId, head: LaneTip) {
        let is_incomplete = |lane: &Lane| matches!(lane.trace_ancestry(head), Ancestry::Missing { .. });
        if context.validator.is_none() || !self.lanes.get_lane(lane).is_some_and(is_incomplete) {
            return;
        }
        let start_ms = context.now.monotonic_ms.saturating_add(GAP_FETCH_DELAY_MS);
        let fetch = self.fetches.start_fetch(Purpose::Gap, lane, head, start_ms);
        // The owner may have abandoned the target, unless it has just answered a request by hash.
        let is_ascending = fetch.request.is_some_and(|request| request.is_ascending);
        if head.sequence > fetch.target.sequence || fetch.attempt_count > 1 || is_ascending {
            fetch.target = head;
        }
    }

    /// A complete reply is followed by the next request without a timeout, unless the quota would refuse that too.
    pub(super) fn record_batch(&mut self, context: &Context, peer: PublicKey, header: &BatchHeader, is_refused: bool) {
        let fetches = &mut self.fetches;
        if let Some(fetch) = fetches.active.get_mut(&(Purpose::Block, header.lane))
            && fetch.request.is_some_and(|request| request.is_last_in_reply(peer, header.sequence))
        {
            (fetch.next_request_ms, fetches.next_request_ms) = (0, 0);
        }
        let Some(fetch) = fetches.active.get_mut(&(Purpose::Gap, header.lane)) else { return };
        fetch.is_over_quota |= is_refused;
        let Some(request) = fetch.request.filter(|request| request.is_last_in_reply(peer, header.sequence)) else {
            return;
        };
        // The last batch may have been held already, although earlier ones were refused.
        let is_complete =
            if request.is_ascending { fetch.matched_sequence == Some(header.sequence) } else { !fetch.is_over_quota };
        if is_complete {
            let detached_count = self.lanes.get_lane(header.lane).map_or(0, Lane::count_detached_batches);
            let request_ms = context.now.monotonic_ms.saturating_add(detached_count as u64 / WALK_STEPS_PER_DELAY_MS);
            fetch.next_request_ms = fetch.next_request_ms.min(request_ms);
            fetches.next_request_ms = fetches.next_request_ms.min(request_ms);
        }
    }

    pub(super) fn is_parent_preferred(&self, header: &BatchHeader) -> bool {
        let parent = LaneTip { sequence: header.sequence.saturating_sub(1), hash: header.parent };
        self.lanes.get_lane(header.lane).is_some_and(|lane| lane.is_preferred(&parent))
    }

    /// Follows the owner's branch through `batch`, and notes where the next request starts.
    pub(super) fn follow_ascending_reply(&mut self, header: &BatchHeader, batch: LaneTip) {
        let is_linked = self.is_parent_preferred(header);
        self.lanes.prefer_branch(header.lane, batch);
        let is_held = self.lanes.get_lane(header.lane).is_some_and(|lane| lane.is_preferred(&batch));
        let Some(fetch) = self.fetches.active.get_mut(&(Purpose::Gap, header.lane)) else { return };
        if is_held || is_linked {
            fetch.matched_sequence = Some(batch.sequence.saturating_sub(u64::from(!is_held)));
        } else if fetch.request.is_some_and(|request| request.lowest_sequence == batch.sequence) {
            // The branches diverge somewhere below the request.
            fetch.matched_sequence = Some(0);
        }
    }

    pub fn require_batches(&mut self, context: &Context, block_hash: Hash, missing: &[LaneCut]) {
        let (fetches, start_ms) = (&mut self.fetches, context.now.monotonic_ms.saturating_add(PROPOSAL_FETCH_DELAY_MS));
        fetches.select_block(Some(block_hash));
        for cut in missing {
            fetches.start_fetch(Purpose::Block, cut.lane, cut.tip, start_ms);
        }
    }

    pub fn serve_batches(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey, request: BatchRequest) {
        let Some(lane) = self.lanes.get_lane(request.lane) else { return };
        let (tip, count) = (request.tip, u64::from(request.batch_count).min(MAX_REQUESTED_BATCHES));
        let batches: Vec<Hash> = if tip.hash == Hash::ZERO && context.validator == Some(request.lane) {
            let parent_sequences = tip.sequence.saturating_sub(count).max(lane.get_finalized().sequence)..tip.sequence;
            parent_sequences
                .map_while(|sequence| lane.get_preferred(sequence.saturating_add(1)))
                .map(|batch| batch.hash)
                .collect()
        } else {
            lane.walk_back(tip).take(count as usize).map(|(batch, _)| batch.hash).collect()
        };
        if !batches.is_empty() {
            outbox.push_effect(Effect::SendBatches { peer, batches });
        }
    }

    pub(super) fn request_batches(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView) {
        let fetches = &mut self.fetches;
        if fetches.active.is_empty() || !outbox.timers.poll_timer(Timer::BatchFetch, fetches.next_request_ms) {
            return;
        }
        let mut active = std::mem::take(&mut fetches.active);
        active.retain(|(purpose, lane), fetch| {
            fetch.next_request_ms > context.now.monotonic_ms
                || self.continue_fetch(context, outbox, round, *purpose, *lane, fetch)
        });
        let fetches = &mut self.fetches;
        fetches.next_request_ms = active.values().map(|fetch| fetch.next_request_ms).min().unwrap_or(u64::MAX);
        fetches.active = active;
        outbox.timers.set_timer(Timer::BatchFetch, fetches.next_request_ms);
    }

    /// Each fetch has its own rotation. With a shared one, concurrent fetches could each repeat a subset of the peers.
    /// `connected` is in ascending order.
    fn select_fallback_peer(
        &mut self,
        outbox: &mut Outbox,
        fetch: &mut Fetch,
        connected: &[PublicKey],
    ) -> Option<PublicKey> {
        let peer = match fetch.fallback_peer {
            Some(previous) => *connected.iter().find(|peer| **peer > previous).or(connected.first())?,
            None => outbox.select_peer(connected)?,
        };
        Some(*fetch.fallback_peer.insert(peer))
    }

    /// Requests missing ancestors of the target, and returns whether any is missing.
    fn continue_fetch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        round: &RoundView,
        purpose: Purpose,
        id: ValidatorId,
        fetch: &mut Fetch,
    ) -> bool {
        let Some(lane) = self.lanes.get_lane(id).filter(|_| context.get_membership().get_active(id).is_some()) else {
            return false;
        };
        let Ancestry::Missing { batch: missing, transaction_count } = lane.trace_ancestry(fetch.target) else {
            return false;
        };
        // No batch has a zero hash, and a request for it would be answered by sequence number.
        if missing.hash == Hash::ZERO {
            return false;
        }
        if purpose == Purpose::Block && transaction_count > context.get_membership().get_block_limit() {
            return false;
        }
        let (head_sequence, finalized_sequence) = (lane.get_head().sequence, lane.get_finalized().sequence);
        let answered = fetch.request.filter(|request| match request.is_ascending {
            true => fetch.matched_sequence >= Some(request.lowest_sequence),
            false => missing.sequence < request.highest_sequence,
        });
        fetch.attempt_count = if answered.is_some() { 1 } else { fetch.attempt_count.saturating_add(1) };
        let known_sequence = if head_sequence < missing.sequence { head_sequence } else { finalized_sequence };

        let connected: Vec<PublicKey> = context.peers.list_validators().map(|(key, _, _)| key).collect();
        let owner = context.get_key(id);
        // Only the owner knows its branch without a hash. If it does not answer, the next request descends again.
        let is_over_quota = std::mem::take(&mut fetch.is_over_quota);
        let ascent_start = (fetch.matched_sequence.take().or(is_over_quota.then_some(known_sequence)))
            .map(|sequence| sequence.max(finalized_sequence))
            .filter(|sequence| *sequence < missing.sequence && connected.contains(&owner));
        let count = missing.sequence.saturating_sub(ascent_start.unwrap_or(known_sequence)).min(MAX_REQUESTED_BATCHES);
        let tip =
            ascent_start.map_or(missing, |start| LaneTip { sequence: start.saturating_add(count), hash: Hash::ZERO });
        let is_ascending = ascent_start.is_some();
        // The owner holds an honest lane and the proposer holds its block. After them, any validator may.
        let likely_holder = match (answered, fetch.attempt_count, purpose) {
            _ if is_ascending => Some(owner),
            (Some(request), _, _) => Some(request.peer),
            (None, 1, _) => Some(owner),
            (None, count, Purpose::Gap) if count % OWNER_REQUEST_PERIOD == 1 => Some(owner),
            (None, 2, Purpose::Block) => Some(context.get_key(round.proposers[0])),
            _ => None,
        };
        let preferred = likely_holder.filter(|peer| connected.contains(peer));
        if let Some(peer) = preferred.or_else(|| self.select_fallback_peer(outbox, fetch, &connected)) {
            let (lowest_sequence, highest_sequence) =
                (tip.sequence.saturating_sub(count).saturating_add(1), tip.sequence);
            fetch.request = Some(Request { peer, lowest_sequence, highest_sequence, is_ascending });
            fetch.expected_hash = tip.hash;
            let request = BatchRequest { lane: id, tip, batch_count: count as u32 };
            outbox.send_message(peer, Message::BatchRequest(request));
        }
        let backoff_factor = if purpose == Purpose::Gap { fetch.attempt_count.min(MAX_BACKOFF_FACTOR) } else { 1 };
        fetch.next_request_ms =
            context.now.monotonic_ms.saturating_add(FETCH_TIMEOUT_MS.saturating_mul(backoff_factor.into()));
        true
    }
}
