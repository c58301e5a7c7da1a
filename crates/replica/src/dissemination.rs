//! Stores and fetches other validators' batches, and reports held tips to the proposers (C27, C28).

mod sealing;

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_mempool::{Ancestry, ForwardBuckets, Intake, Lane, TipReports};
use qledger_types::{
    Batch, BatchRequest, Hash, LaneCut, LaneTip, MAX_BLOCK_TRANSACTIONS, Message, PublicKey, ValidatorId,
};

use crate::{Effect, Replica};

/// Tips are reported from this long before the block is due.
const REPORT_LEAD_MS: u64 = 180;
/// A missing batch is usually on its way, or being verified.
const PROPOSAL_FETCH_DELAY_MS: u64 = 60;
const GAP_FETCH_DELAY_MS: u64 = 300;
const FETCH_TIMEOUT_MS: u64 = 400;
const MAX_REQUESTED_BATCHES: u64 = 32;
/// An owner whose lane has unfinalized batches and has been idle this long announces its head again.
const ANNOUNCE_INTERVAL_MS: u64 = 3000;

/// The search for the ancestors of one batch.
struct Fetch {
    target: LaneTip,
    next_request_ms: u64,
    attempt_count: u32,
    /// The asked peer, and the lowest and highest sequence number asked for.
    request: Option<(PublicKey, u64, u64)>,
    /// The hash of the next ancestor in the reply. Other batches with these sequence numbers are forks.
    expected_hash: Hash,
    /// The last peer asked in rotation.
    fallback_peer: Option<PublicKey>,
}

/// Why a batch is fetched. A block's batches are exempt from quotas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Block,
    Gap,
}

#[derive(Default)]
pub(crate) struct Dissemination {
    pub intake: Intake,
    pub tip_reports: TipReports,
    forward_buckets: ForwardBuckets,
    fetches: BTreeMap<(Purpose, ValidatorId), Fetch>,
    /// The block that the fetches with [`Purpose::Block`] are for.
    fetched_block: Option<Hash>,
    next_fetch_ms: u64,
    /// The lanes' last ordinal at the latest report of this round.
    reported_ordinal: Option<u64>,
    next_report_ms: u64,
    next_announcement_ms: u64,
}

impl Dissemination {
    pub fn require_report(&mut self) {
        (self.reported_ordinal, self.next_report_ms) = (None, 0);
    }

    fn cancel_block_fetches(&mut self) {
        self.fetches.retain(|(purpose, _), _| *purpose != Purpose::Block);
    }

    fn start_fetch(&mut self, purpose: Purpose, lane: ValidatorId, target: LaneTip, next_request_ms: u64) {
        self.fetches.entry((purpose, lane)).or_insert(Fetch {
            target,
            next_request_ms,
            attempt_count: 0,
            request: None,
            expected_hash: target.hash,
            fallback_peer: None,
        });
        self.next_fetch_ms = self.next_fetch_ms.min(next_request_ms);
    }
}

impl Replica {
    pub(crate) fn receive_batch(&mut self, peer: PublicKey, batch: Arc<Batch>) {
        let (header, hash) = (batch.get_header().content, batch.compute_hash());
        let mut is_exempt = false;
        for purpose in [Purpose::Block, Purpose::Gap] {
            if let Some(fetch) = self.dissemination.fetches.get_mut(&(purpose, header.lane))
                && let Some((asked, lowest, highest)) = fetch.request
                && asked == peer
                && (lowest..=highest).contains(&header.sequence)
            {
                if fetch.expected_hash == hash {
                    fetch.expected_hash = header.parent;
                    is_exempt |= purpose == Purpose::Block;
                }
                if header.sequence == lowest {
                    (fetch.next_request_ms, self.dissemination.next_fetch_ms) = (0, 0);
                }
            }
        }
        if let Some(ordinal) = self.lanes.admit_batch(&header, is_exempt) {
            self.note_lane_head(header.lane, LaneTip { sequence: header.sequence, hash });
            self.outbox.push_effect(Effect::StoreBatch { batch, ordinal });
        }
    }

    /// Fetches the ancestors of `head` that are missing.
    pub(crate) fn note_lane_head(&mut self, lane: ValidatorId, head: LaneTip) {
        let is_incomplete = |lane: &Lane| matches!(lane.trace_ancestry(head), Ancestry::Missing { .. });
        if self.validator.is_none() || !self.lanes.get_lane(lane).is_some_and(is_incomplete) {
            return;
        }
        self.dissemination.start_fetch(Purpose::Gap, lane, head, self.now.monotonic_ms + GAP_FETCH_DELAY_MS);
        // The owner may have abandoned the branch that an earlier, unanswered fetch is following.
        if let Some(fetch) = self.dissemination.fetches.get_mut(&(Purpose::Gap, lane))
            && (head.sequence > fetch.target.sequence || fetch.attempt_count > 1)
        {
            fetch.target = head;
        }
    }

    pub(crate) fn require_batches(&mut self, block_hash: Hash, missing: &[LaneCut]) {
        if self.dissemination.fetched_block.replace(block_hash) != Some(block_hash) {
            self.dissemination.cancel_block_fetches();
        }
        let time_ms = self.now.monotonic_ms + PROPOSAL_FETCH_DELAY_MS;
        missing.iter().for_each(|cut| self.dissemination.start_fetch(Purpose::Block, cut.lane, cut.tip, time_ms));
    }

    pub(crate) fn serve_batches(&mut self, peer: PublicKey, request: BatchRequest) {
        let Some(lane) = self.lanes.get_lane(request.lane) else { return };
        let count = u64::from(request.batch_count).min(MAX_REQUESTED_BATCHES) as usize;
        let batches: Vec<Hash> = lane.walk_back(request.tip).take(count).map(|(batch, _)| batch.hash).collect();
        if !batches.is_empty() {
            self.outbox.push_effect(Effect::SendBatches { peer, batches });
        }
    }

    fn refill_buckets(&mut self) {
        self.lanes.refill_buckets(self.now.monotonic_ms, self.settings.network_transactions_per_second);
    }

    pub(crate) fn finalize_lanes(&mut self) {
        self.refill_buckets();
        for (lane, mut orphans) in self.lanes.finalize_tips(&self.tip.registry) {
            let resubmit = self.get_key(lane) == self.public_key;
            if resubmit {
                orphans.certain.append(&mut orphans.possible);
            }
            self.outbox.push_effect(Effect::DropBatches { batches: orphans.certain, resubmit });
        }
        self.dissemination.cancel_block_fetches();
        self.dissemination.fetched_block = None;
    }

    pub(crate) fn advance_lanes(&mut self) {
        self.refill_buckets();
        let Some(lane) = self.validator else { return };
        if self.recovery.is_caught_up() {
            self.seal_intake(lane);
        }
        self.report_tips();
        if !self.dissemination.fetches.is_empty() && self.outbox.poll_timer(self.dissemination.next_fetch_ms) {
            self.request_batches();
        }
        let has_backlog = self.lanes.get_lane(lane).is_some_and(|lane| lane.get_batch_count() > 0);
        if has_backlog && self.outbox.poll_timer(self.dissemination.next_announcement_ms) {
            self.dissemination.next_announcement_ms = self.outbox.start_timer(ANNOUNCE_INTERVAL_MS);
            self.outbox.broadcast_message(self.build_status_message());
        }
    }

    fn report_tips(&mut self) {
        let ordinal = Some(self.lanes.get_last_ordinal());
        if self.dissemination.reported_ordinal == ordinal
            || self.ballot.get_proposal(self.machine.get_round()).is_some()
        {
            return;
        }
        let may_be_full = self.lanes.may_fill_block();
        let window_start_ms = if may_be_full { 0 } else { self.machine.get_due_ms().saturating_sub(REPORT_LEAD_MS) };
        if self.outbox.poll_timer(window_start_ms.max(self.dissemination.next_report_ms)) {
            let interval_ms = (self.get_membership().validators.len() as u64 / 8).clamp(4, 40);
            self.dissemination.next_report_ms = self.now.monotonic_ms + interval_ms;
            self.dissemination.reported_ordinal = ordinal;
            self.send_to_proposers(&Message::HeldTips(self.lanes.list_held_tips()));
        }
    }

    fn request_batches(&mut self) {
        let mut fetches = std::mem::take(&mut self.dissemination.fetches);
        fetches.retain(|(purpose, lane), fetch| {
            fetch.next_request_ms > self.now.monotonic_ms || self.continue_fetch(*purpose, *lane, fetch)
        });
        self.dissemination.next_fetch_ms =
            fetches.values().map(|fetch| fetch.next_request_ms).min().unwrap_or(u64::MAX);
        self.outbox.poll_timer(self.dissemination.next_fetch_ms);
        self.dissemination.fetches = fetches;
    }

    /// Each fetch has its own rotation. With a shared one, concurrent fetches could each repeat a fixed subset of peers.
    fn select_fallback_peer(&mut self, fetch: &mut Fetch, connected: &[PublicKey]) -> Option<PublicKey> {
        fetch.fallback_peer = match connected.iter().position(|peer| Some(*peer) == fetch.fallback_peer) {
            Some(index) => Some(connected[(index + 1) % connected.len()]),
            None => self.peers.select_peer(connected),
        };
        fetch.fallback_peer
    }

    /// Requests the newest missing ancestors, and returns whether any is missing.
    fn continue_fetch(&mut self, purpose: Purpose, id: ValidatorId, fetch: &mut Fetch) -> bool {
        let Some(lane) = self.lanes.get_lane(id).filter(|_| self.get_membership().get_active(id).is_some()) else {
            return false;
        };
        let Ancestry::Missing { batch: tip, transaction_count } = lane.trace_ancestry(fetch.target) else {
            return false;
        };
        if purpose == Purpose::Block && transaction_count > MAX_BLOCK_TRANSACTIONS as u64 {
            return false;
        }
        let has_progressed = fetch.request.is_some_and(|(_, _, highest)| tip.sequence < highest);
        let previous_peer = fetch.request.map(|(peer, _, _)| peer).filter(|_| has_progressed);
        fetch.attempt_count = if has_progressed { 1 } else { fetch.attempt_count + 1 };
        let known_sequence = Some(lane.get_head().sequence).filter(|head| *head < tip.sequence);
        let count = (tip.sequence - known_sequence.unwrap_or(lane.get_finalized().sequence)).min(MAX_REQUESTED_BATCHES);

        // The owner holds an honest lane and the proposer holds its block. After them, any validator may.
        let likely_holder = match (fetch.attempt_count, purpose) {
            (1, _) => Some(self.get_key(id)),
            (2, Purpose::Block) => Some(self.get_key(self.voting.proposers[0])),
            _ => None,
        };
        let connected: Vec<PublicKey> = self.peers.list_validators().map(|(key, _, _)| key).collect();
        let preferred = previous_peer.or(likely_holder).filter(|peer| connected.contains(peer));
        if let Some(peer) = preferred.or_else(|| self.select_fallback_peer(fetch, &connected)) {
            fetch.request = Some((peer, tip.sequence - count + 1, tip.sequence));
            fetch.expected_hash = tip.hash;
            self.outbox
                .send_message(peer, Message::BatchRequest(BatchRequest { lane: id, tip, batch_count: count as u32 }));
        }
        // A gap that nobody can fill must not cost much for ever.
        let backoff = if purpose == Purpose::Gap { u64::from(fetch.attempt_count.min(16)) } else { 1 };
        fetch.next_request_ms = self.now.monotonic_ms + FETCH_TIMEOUT_MS * backoff;
        true
    }
}
