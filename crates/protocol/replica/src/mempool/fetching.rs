//! Fetches missing batches, headers newest first and then payloads oldest first, and serves such requests (C30).

use std::collections::{BTreeMap, BTreeSet};

use qledger_mempool::{Ancestry, BatchSource, Lane, Lanes, MAX_LANE_BATCHES, REGION_GAP_MS};
use qledger_types::{
    BatchHeader, BatchRequest, Hash, LaneCut, LaneMessage, LaneTip, MAX_BATCH_TRANSACTIONS, MAX_REQUESTED_BATCHES,
    MAX_REQUESTED_HEADERS, Message, PublicKey, ValidatorId,
};

use super::View;
use crate::context::RoundView;
use crate::outbox::Outbox;
use crate::snapshot::SYNCING_LAG;
use crate::{Effect, Timer};

/// About 6 MB per reply.
const MAX_REQUESTED_TRANSACTIONS: u64 = 8 * MAX_BATCH_TRANSACTIONS as u64;
/// The batches in the first request, and in one after a timeout, whose replies may pile up on a slow link.
const INITIAL_WINDOW_COUNT: usize = 16;
/// A reply's timeout allows for this rate, about 9 MB/s.
const MIN_TRANSACTIONS_PER_MS: u64 = 50;
/// The time in which a near peer supplies what a relay dropped.
const NEAR_REPLY_MS: u64 = 100;
/// The other regions that one request for a block's batches goes to.
const MAX_FAR_PEER_COUNT: usize = 6;
/// The timeout doubles with each unanswered request up to these limits.
const MAX_BLOCK_TIMEOUT_MS: u64 = 400;
const MAX_GAP_TIMEOUT_MS: u64 = 3200;
/// A request for a gap walks the lane's detached batches outside any work budget, so it is delayed in proportion.
const WALK_STEPS_PER_DELAY_MS: u64 = 1024;

/// Why a batch is fetched. A block's batches are exempt from quotas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Block,
    Gap,
}

/// How a node learned of a lane's head. Anyone can replay a batch, so none replaces an announced target.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HeadOrigin {
    Announcement,
    AdmittedBatch,
    RefusedBatch,
}

/// The search for the ancestors of one batch.
struct Fetch {
    target: LaneTip,
    /// The owner has announced `target`, and the targets that `chain` leads to.
    is_announced: bool,
    /// Ancestors of a target, newest first, each with its transaction count, or 0 without its header.
    /// Only held batches are omitted between them.
    chain: Vec<(LaneTip, u32)>,
    /// The target from which `chain` was started.
    chain_target: LaneTip,
    /// Every unfinalized ancestor of the chain's oldest batch is held.
    is_linked: bool,
    /// The payloads of the latest request that are still missing.
    requested: Vec<LaneTip>,
    /// The most batches in the next request. Each complete reply quadruples it.
    window_count: usize,
    next_request_ms: u64,
    /// The requests since the last complete reply.
    unanswered_count: u32,
    asked_peer: Option<ValidatorId>,
    /// The last peer asked in rotation. With a shared one, concurrent fetches could each repeat a subset of the peers.
    fallback_peer: Option<ValidatorId>,
}

impl Fetch {
    /// Drops what has arrived from the chain, and returns its oldest batch, unless nothing can be fetched.
    fn update_chain(&mut self, lane: &Lane) -> Option<LaneTip> {
        let finalized_sequence = lane.get_finalized().sequence;
        let pop_oldest = || self.chain.pop_if(|(batch, _)| batch.sequence <= finalized_sequence || lane.is_held(batch));
        let newest_dropped = std::iter::from_fn(pop_oldest).last();
        // The search continues below the dropped batches, or the next request would be for the same headers.
        if let Some((dropped, _)) = newest_dropped.filter(|_| !self.is_linked && !self.chain.is_empty()) {
            match lane.trace_ancestry(dropped) {
                Ancestry::Complete => self.is_linked = true,
                Ancestry::Missing { batch, .. } => self.chain.push((batch, 0)),
                Ancestry::Conflicting => self.chain.clear(),
            }
        }
        if self.chain.is_empty() {
            let Ancestry::Missing { batch, .. } = lane.trace_ancestry(self.target) else { return None };
            if batch.sequence.saturating_sub(finalized_sequence) > MAX_LANE_BATCHES as u64 {
                return None;
            }
            (self.chain, self.chain_target, self.is_linked) = (vec![(batch, 0)], self.target, false);
        }
        self.chain.last().map(|(batch, _)| *batch)
    }

    /// Returns the next request, and the number of transactions in its reply as far as that is known.
    fn build_request(&mut self, id: ValidatorId, lane: &Lane, oldest: LaneTip, credit: u64) -> (Message, u64) {
        self.requested.clear();
        // A missing batch at or below the head is on another branch.
        let base = if oldest.sequence > lane.get_head().sequence { lane.get_head() } else { lane.get_finalized() };
        let missing_count = oldest.sequence.saturating_sub(base.sequence);
        // One missing batch needs no header, unless its payload was refused for being on another branch.
        if !self.is_linked && (missing_count > 1 || self.unanswered_count > 2) {
            let header_count = missing_count.min(MAX_REQUESTED_HEADERS as u64) as u32;
            return (Message::Lane(LaneMessage::HeaderRequest { lane: id, tip: oldest, header_count }), 0);
        }
        let mut transaction_count = 0_u64;
        for (batch, count) in self.chain.iter().rev().take(self.window_count) {
            if transaction_count < credit.clamp(1, MAX_REQUESTED_TRANSACTIONS) && !lane.is_held(batch) {
                transaction_count = transaction_count.saturating_add(u64::from(*count));
                self.requested.push(*batch);
            }
        }
        (Message::BatchRequest(BatchRequest { lane: id, batches: self.requested.clone() }), transaction_count)
    }

    /// Extends the chain by the `headers` that continue it, and returns whether any did.
    fn extend_chain(&mut self, lane: &Lane, headers: &[BatchHeader]) -> bool {
        let mut is_extended = false;
        for header in headers.iter().take_while(|header| header.sequence > lane.get_finalized().sequence) {
            let tip = LaneTip { sequence: header.sequence, hash: header.compute_hash() };
            let Some(oldest) = self.chain.last_mut().filter(|(batch, _)| !self.is_linked && *batch == tip) else {
                break;
            };
            let parent = header.get_parent_tip();
            self.is_linked = lane.is_preferred(&parent);
            if !self.is_linked && parent.sequence <= lane.get_finalized().sequence {
                // The branch conflicts with the finalized tip.
                (self.chain, self.target) = (Vec::new(), lane.get_finalized());
                return true;
            }
            (oldest.1, is_extended) = (header.transaction_count, true);
            self.chain.extend((!self.is_linked).then_some((parent, 0)));
        }
        is_extended
    }

    /// The peer that last answered, or a near one. After it come the two `likely_holders` and any validator, in turn.
    fn select_peer(
        &mut self,
        view: View,
        outbox: &mut Outbox,
        likely_holders: [ValidatorId; 2],
    ) -> Option<ValidatorId> {
        let peers = &view.context.peers;
        let preferred = match (self.unanswered_count, self.unanswered_count % 4) {
            (0, _) => self.asked_peer.or_else(|| select_near_peer(view, outbox)),
            (_, 1) => Some(likely_holders[0]),
            (_, 2) => Some(likely_holders[1]),
            _ => None,
        };
        let preferred = preferred.map(|id| view.context.find_route(id).unwrap_or(id));
        preferred.filter(|id| view.get_round_trip_ms(*id).is_some()).or_else(|| {
            let previous = self.fallback_peer.or(view.context.validator)?;
            let ids = peers.list_validators().map(|(_, id, _)| id);
            self.fallback_peer = ids.min_by_key(|id| id.wrapping_sub(previous).wrapping_sub(1));
            self.fallback_peer
        })
    }

    /// Sends the next request, and returns `None` if the fetch has ended.
    fn send_request(
        &mut self,
        view: View,
        outbox: &mut Outbox,
        (purpose, id): (Purpose, ValidatorId),
        proposer: ValidatorId,
    ) -> Option<()> {
        let membership = view.context.get_membership();
        let lane = membership.get_active(id).and(view.lanes.get_lane(id))?;
        // The owner may have abandoned the chain's branch. The search for one target's headers is kept, because each
        // peer may hold only a part of them.
        if self.unanswered_count % 4 == 3 && (self.is_linked || self.chain_target != self.target) {
            self.chain.clear();
        }
        if self.unanswered_count > 0 {
            self.window_count = INITIAL_WINDOW_COUNT;
        }
        let oldest = self.update_chain(lane)?;
        let (likely_holders, max_timeout_ms, credit) = match purpose {
            Purpose::Block if self.count_transactions(lane) > view.context.tip.registry.get_block_limit() => {
                return None;
            }
            Purpose::Block => ([proposer, id], MAX_BLOCK_TIMEOUT_MS, u64::MAX),
            Purpose::Gap => ([id, proposer], MAX_GAP_TIMEOUT_MS, view.lanes.compute_admission_credit(lane)),
        };
        let (request, transaction_count) = self.build_request(id, lane, oldest, credit);
        let (is_first, is_repeated) = (self.asked_peer.is_none(), self.unanswered_count > 0);
        self.asked_peer = self.select_peer(view, outbox, likely_holders);
        let mut peers = BTreeSet::from_iter(self.asked_peer);
        // A light load can afford more replies. One near peer may be the relay that dropped the batch, or in its group.
        let (is_for_block, is_light_load) = (purpose == Purpose::Block, view.pacing.lanes_per_region == 1);
        if is_light_load && ((is_first && !self.is_announced) || (is_repeated && is_for_block)) {
            peers.extend(select_near_peer(view, outbox));
        }
        // A failing owner or proposer may have reached only one region. The first to answer supplies the rest, so the
        // voters do not all download from the proposer.
        if is_for_block && !self.is_linked && (is_light_load || self.requested.is_empty()) {
            peers.extend(select_far_peers(view, outbox));
        }
        for peer in peers {
            outbox.send_message(view.context.get_key(peer), request.clone());
        }
        let wait_ms = view.pacing.fetch_delay_ms.saturating_mul(2 << self.unanswered_count.min(8)).min(max_timeout_ms);
        let round_trip_ms = self.asked_peer.and_then(|peer| view.get_round_trip_ms(peer)).unwrap_or(0);
        let transfer_ms = round_trip_ms.saturating_add(transaction_count / MIN_TRANSACTIONS_PER_MS);
        self.next_request_ms = view.context.now.monotonic_ms.saturating_add(wait_ms).saturating_add(transfer_ms);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        Some(())
    }

    /// A lower bound of the transactions between the preferred branch and the target.
    fn count_transactions(&self, lane: &Lane) -> u64 {
        let Ancestry::Missing { transaction_count, .. } = lane.trace_ancestry(self.target) else { return 0 };
        transaction_count.max(self.chain.iter().map(|(_, count)| u64::from(*count)).sum())
    }

    /// A complete reply is followed by the next request without a timeout. Returns that request's time.
    fn complete_request(&mut self, view: View, lane: &Lane) -> u64 {
        let walk_length = lane.count_detached_batches().saturating_add(self.chain.len() / 16) as u64;
        self.unanswered_count = 0;
        self.window_count = self.window_count.saturating_mul(4).min(MAX_REQUESTED_BATCHES);
        self.next_request_ms = view.context.now.monotonic_ms.saturating_add(walk_length / WALK_STEPS_PER_DELAY_MS);
        self.next_request_ms
    }
}

fn select_near_peer(view: View, outbox: &mut Outbox) -> Option<ValidatorId> {
    let peers = &view.context.peers;
    let list_peers = || peers.list_validators().map(|(key, _, peer)| (peer.round_trip_ms.unwrap_or(u64::MAX), key));
    let limit_ms = list_peers().min()?.0.saturating_add(REGION_GAP_MS);
    let near: Vec<_> = list_peers().filter(|(time_ms, _)| *time_ms <= limit_ms).map(|(_, key)| key).collect();
    peers.get_validator_id(&outbox.select_peer(&near)?)
}

/// One validator of each other region, nearest first.
fn select_far_peers(view: View, outbox: &mut Outbox) -> Vec<ValidatorId> {
    let peers = &view.context.peers;
    let timely_peers = peers.list_validators().filter(|(_, id, _)| !peers.late_voters.contains(id));
    let mut sorted = Vec::from_iter(timely_peers.filter_map(|(key, _, peer)| Some((peer.round_trip_ms?, key))));
    sorted.sort_unstable();
    let regions = sorted.chunk_by(|nearer, farther| farther.0.saturating_sub(nearer.0) <= REGION_GAP_MS);
    let select_member = |region: &[(u64, PublicKey)]| {
        peers.get_validator_id(&outbox.select_peer(&Vec::from_iter(region.iter().map(|(_, key)| *key)))?)
    };
    regions.skip(1).take(MAX_FAR_PEER_COUNT).filter_map(select_member).collect()
}

#[derive(Default)]
pub(super) struct Fetches {
    active: BTreeMap<(Purpose, ValidatorId), Fetch>,
    /// The block that the fetches with [`Purpose::Block`] are for.
    block_hash: Option<Hash>,
    block_cut: Vec<LaneCut>,
    block_deadline_ms: Option<u64>,
    /// That block's tips of the lanes that were incomplete.
    incomplete_tips: Vec<LaneCut>,
    /// The tips that were still incomplete at their block's deadline, and are not held yet.
    late_tips: BTreeMap<ValidatorId, LaneTip>,
    next_request_ms: u64,
}

impl Fetches {
    /// Cancels the fetches for any other cut. A disputed block has another hash in each round, and its fetches continue.
    pub fn select_block(&mut self, block_hash: Option<Hash>, cut: &[LaneCut]) {
        if std::mem::replace(&mut self.block_hash, block_hash) != block_hash && self.block_cut != cut {
            self.block_cut = cut.to_vec();
            self.active.retain(|(purpose, _), _| *purpose != Purpose::Block);
        }
    }

    fn start_fetch(&mut self, view: View, purpose: Purpose, lane: ValidatorId, target: LaneTip) -> &mut Fetch {
        let start_ms = view.context.now.monotonic_ms.saturating_add(view.pacing.fetch_delay_ms);
        self.next_request_ms = self.next_request_ms.min(start_ms);
        self.active.entry((purpose, lane)).or_insert_with(|| Fetch {
            target,
            is_announced: false,
            chain: Vec::new(),
            chain_target: target,
            is_linked: false,
            requested: Vec::new(),
            window_count: INITIAL_WINDOW_COUNT,
            next_request_ms: start_ms,
            unanswered_count: 0,
            asked_peer: None,
            fallback_peer: None,
        })
    }

    pub fn require_batches(&mut self, view: View, block_hash: Hash, cut: &[LaneCut], missing: &[LaneCut]) {
        if self.block_hash != Some(block_hash) {
            let is_incomplete = |tip: &LaneCut| missing.binary_search_by_key(&tip.lane, |cut| cut.lane).is_ok();
            self.incomplete_tips = cut.iter().copied().filter(is_incomplete).collect();
            let wait_ms = view.pacing.fetch_delay_ms.saturating_add(NEAR_REPLY_MS);
            self.block_deadline_ms = Some(view.context.now.monotonic_ms.saturating_add(wait_ms));
        }
        self.select_block(Some(block_hash), cut);
        for cut in missing {
            self.start_fetch(view, Purpose::Block, cut.lane, cut.tip);
        }
    }

    /// Fetches the missing ancestors of `head`.
    pub fn record_head(&mut self, view: View, id: ValidatorId, head: LaneTip, origin: HeadOrigin) {
        let Some(lane) = view.context.validator.and(view.lanes.get_lane(id)) else { return };
        // A gap that has closed must not pass its deadline on to the next one.
        if self.active.get(&(Purpose::Gap, id)).is_some_and(|fetch| lane.is_preferred(&fetch.target)) {
            self.active.remove(&(Purpose::Gap, id));
        }
        let is_announced = origin == HeadOrigin::Announcement;
        if matches!(lane.trace_ancestry(head), Ancestry::Missing { .. }) {
            let fetch = self.start_fetch(view, Purpose::Gap, id, head);
            // The owner may have abandoned a target that nobody answers for.
            let is_better = head.sequence > fetch.target.sequence
                || (origin != HeadOrigin::RefusedBatch && fetch.unanswered_count > 1);
            if is_announced && !fetch.is_announced {
                if fetch.target != head {
                    (fetch.chain, fetch.requested) = (Vec::new(), Vec::new());
                }
                (fetch.target, fetch.is_announced) = (head, true);
            } else if is_better && is_announced == fetch.is_announced {
                fetch.target = head;
            }
        } else if let Some(fetch) = self.active.get_mut(&(Purpose::Gap, id)) {
            fetch.is_announced &= !is_announced;
        }
    }

    pub fn has_gap_above_head(&self, id: ValidatorId, lane: &Lane) -> bool {
        self.active.get(&(Purpose::Gap, id)).is_some_and(|fetch| fetch.target.sequence > lane.get_head().sequence)
    }

    pub fn list_required_tips(&self) -> impl Iterator<Item = LaneCut> {
        self.incomplete_tips.iter().copied().filter(|tip| self.has_block_fetch(tip.lane))
    }

    pub fn has_block_fetch(&self, lane: ValidatorId) -> bool {
        self.active.contains_key(&(Purpose::Block, lane))
    }

    /// Whether `header` is of a batch that was requested for a block, and whose ancestors are all held or known.
    pub fn is_linked_request(&self, header: &BatchHeader) -> bool {
        self.active.get(&(Purpose::Block, header.lane)).is_some_and(|fetch| {
            fetch.is_linked
                && fetch.requested.contains(&LaneTip { sequence: header.sequence, hash: header.compute_hash() })
        })
    }

    /// The source of `batch`, as far as the fetches for it show. `None` if no fetch names it.
    pub fn find_source(&self, lane: ValidatorId, batch: &LaneTip) -> Option<BatchSource> {
        let find_fetch = |purpose| {
            self.active.get(&(purpose, lane)).filter(|fetch| fetch.target == *batch || fetch.requested.contains(batch))
        };
        match (find_fetch(Purpose::Block), find_fetch(Purpose::Gap)) {
            (Some(_), _) => Some(BatchSource::Required),
            (_, gap) => gap.map(|fetch| if fetch.is_announced { BatchSource::Owner } else { BatchSource::Peer }),
        }
    }

    /// Notes that `batch` is held, and returns whether it was requested.
    pub fn record_batch(&mut self, view: View, id: ValidatorId, batch: &LaneTip) -> bool {
        let mut was_requested = false;
        for purpose in [Purpose::Block, Purpose::Gap] {
            if let Some((fetch, lane)) = self.active.get_mut(&(purpose, id)).zip(view.lanes.get_lane(id))
                && fetch.requested.contains(batch)
            {
                // The timeout must not grow while the quota admits a part of each reply.
                (was_requested, fetch.unanswered_count) = (true, fetch.unanswered_count.min(1));
                fetch.requested.retain(|requested| requested != batch);
                if fetch.requested.is_empty() {
                    self.next_request_ms = self.next_request_ms.min(fetch.complete_request(view, lane));
                }
            }
        }
        // The lane advances without a request, so the rest is in a queue, which a request would only lengthen.
        if !was_requested
            && view.lanes.get_lane(id).is_some_and(|lane| lane.get_head() == *batch)
            && let Some(fetch) = self.active.get_mut(&(Purpose::Gap, id))
        {
            let request_ms = view.context.now.monotonic_ms.saturating_add(view.pacing.fetch_delay_ms);
            fetch.next_request_ms = fetch.next_request_ms.max(request_ms);
        }
        was_requested
    }

    pub fn receive_headers(&mut self, view: View, sender: ValidatorId, headers: &[BatchHeader]) {
        let Some(id) = headers.first().map(|header| header.lane) else { return };
        for purpose in [Purpose::Block, Purpose::Gap] {
            if let Some((fetch, lane)) = self.active.get_mut(&(purpose, id)).zip(view.lanes.get_lane(id))
                && fetch.extend_chain(lane, headers)
            {
                // A peer that sends a few headers at a time must not keep the fetch to itself.
                let is_at_head = fetch.chain.last().is_none_or(|(batch, _)| batch.sequence == lane.get_head().sequence);
                if fetch.is_linked || is_at_head || headers.len() == MAX_REQUESTED_HEADERS {
                    fetch.asked_peer = Some(sender);
                    self.next_request_ms = self.next_request_ms.min(fetch.complete_request(view, lane));
                }
            }
        }
    }

    /// Returns, once per block, the lanes that were incomplete when a near peer would have answered. A proposer can
    /// invent a tip, so a lane is returned only once the signed batch of that tip is held.
    pub fn poll_late_lanes(&mut self, view: View, outbox: &mut Outbox) -> Vec<ValidatorId> {
        if self.block_deadline_ms.take_if(|time_ms| outbox.timers.poll_timer(Timer::BatchFetch, *time_ms)).is_some() {
            let late = self.incomplete_tips.drain(..).filter(|cut| {
                let ancestry = view.lanes.get_lane(cut.lane).map(|lane| lane.trace_ancestry(cut.tip));
                matches!(ancestry, Some(Ancestry::Missing { .. }))
            });
            self.late_tips.extend(late.map(|cut| (cut.lane, cut.tip)));
        }
        let is_held =
            |id: &ValidatorId, tip: &mut LaneTip| view.lanes.get_lane(*id).is_some_and(|lane| lane.is_held(tip));
        self.late_tips.extract_if(.., is_held).map(|(id, _)| id).collect()
    }

    /// The lanes with a gap that neither a near peer nor the owner has filled in time.
    pub fn list_stalled_lanes(&self) -> impl Iterator<Item = ValidatorId> {
        let stalled =
            self.active.iter().filter(|((purpose, _), fetch)| *purpose == Purpose::Gap && fetch.unanswered_count > 2);
        stalled.map(|((_, lane), _)| *lane)
    }

    pub fn send_requests(&mut self, view: View, outbox: &mut Outbox, round: &RoundView) {
        if self.active.is_empty() || !outbox.timers.poll_timer(Timer::BatchFetch, self.next_request_ms) {
            return;
        }
        // The gaps of a node that lags are mostly final already, and the replies would compete with its blocks.
        let network_height = view.context.peers.compute_network_height(view.context.get_membership());
        let is_lagging = network_height >= view.context.tip.height.saturating_add(SYNCING_LAG);
        self.active.retain(|&(purpose, lane), fetch| {
            if is_lagging && purpose == Purpose::Gap {
                fetch.next_request_ms = view.context.now.monotonic_ms.saturating_add(NEAR_REPLY_MS);
            }
            if fetch.next_request_ms > view.context.now.monotonic_ms {
                return true;
            }
            fetch.send_request(view, outbox, (purpose, lane), round.proposers[0]).is_some()
        });
        self.next_request_ms = self.active.values().map(|fetch| fetch.next_request_ms).min().unwrap_or(u64::MAX);
        outbox.timers.set_timer(Timer::BatchFetch, self.next_request_ms);
    }
}

pub(super) fn serve_headers(view: View, outbox: &mut Outbox, peer: ValidatorId, newest: LaneCut, header_count: u32) {
    let headers = view.lanes.list_headers(newest, (header_count as usize).min(MAX_REQUESTED_HEADERS));
    if !headers.is_empty() {
        outbox.send_message(view.context.get_key(peer), Message::Lane(LaneMessage::Headers(headers)));
    }
}

pub(super) fn serve_batches(lanes: &Lanes, outbox: &mut Outbox, peer: PublicKey, request: &BatchRequest) {
    let Some(lane) = lanes.get_lane(request.lane) else { return };
    let held = request.batches.iter().take(MAX_REQUESTED_BATCHES).filter(|batch| lane.find_served(batch).is_some());
    let batches: Vec<Hash> = held.map(|batch| batch.hash).collect();
    if !batches.is_empty() {
        outbox.push_effect(Effect::SendBatches { peer, batches });
    }
}
