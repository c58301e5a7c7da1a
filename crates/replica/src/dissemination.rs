//! Seals the own lane, stores and fetches the others, and reports held tips to the proposers.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_mempool::{Ancestry, Intake, TipReports};
use qledger_types::{
    Batch, BatchRequest, Hash, LaneCut, LaneTip, MAX_BATCH_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS, Message, PublicKey,
    Transaction, ValidatorId,
};

use crate::{Effect, Replica};

/// A proposal counts as imminent from this long before the block is due: enough for a forward, a batch and a report.
const SEAL_LEAD_MS: u64 = 240;
/// The seal interval at other times. It also keeps a long halt's batch headers few.
const RELAXED_SEAL_INTERVAL_MS: u64 = 250;
/// Tips are reported from this long before the block is due.
const REPORT_LEAD_MS: u64 = 180;
/// A missing batch is usually on its way, or being verified.
const PROPOSAL_FETCH_DELAY_MS: u64 = 60;
const GAP_FETCH_DELAY_MS: u64 = 300;
const FETCH_TIMEOUT_MS: u64 = 400;
const MAX_REQUESTED_BATCHES: u64 = 32;
/// An owner whose lane has unfinalized batches and has been idle this long announces its head again.
const ANNOUNCE_INTERVAL_MS: u64 = 3000;
/// Forwarding smaller parts would cost the receivers more messages than it saves.
const MIN_FORWARD_COUNT: usize = 32;

/// The search for the ancestors of one batch.
struct Fetch {
    target: LaneTip,
    next_request_ms: u64,
    attempt_count: u32,
    /// The asked peer, and the lowest and highest sequence number asked for.
    request: Option<(PublicKey, u64, u64)>,
    /// The hash of the next ancestor in the reply. Other batches with these sequence numbers are forks.
    expected_hash: Hash,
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

    fn start_fetch(&mut self, purpose: Purpose, lane: ValidatorId, target: LaneTip, next_request_ms: u64) {
        self.fetches.entry((purpose, lane)).or_insert(Fetch {
            target,
            next_request_ms,
            attempt_count: 0,
            request: None,
            expected_hash: target.hash,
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
        let is_incomplete =
            |lane: &qledger_mempool::Lane| matches!(lane.trace_ancestry(head), Ancestry::Missing { .. });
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
            self.dissemination.fetches.retain(|(purpose, _), _| *purpose != Purpose::Block);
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

    /// Peers forward only up to half the backlog limit, so a lying one cannot use up this lane's guaranteed quota.
    pub(crate) fn receive_forward(&mut self, _sender: ValidatorId, transactions: &[Transaction]) {
        let backlog_count = self.lanes.get_backlog_count() + self.dissemination.intake.get_count();
        if self.validator.is_some() && backlog_count < self.settings.backlog_limit / 4 * 3 {
            self.dissemination.intake.add_forwarded(transactions);
        }
    }

    pub(crate) fn compute_intake_capacity(&self) -> u64 {
        let capacity = self.validator.map_or(0, |lane| self.lanes.compute_intake_capacity(lane));
        capacity.saturating_sub(self.dissemination.intake.get_count())
    }

    pub(crate) fn finalize_lanes(&mut self) {
        for (lane, mut orphans) in self.lanes.finalize_tips(&self.tip.registry) {
            let resubmit = self.get_key(lane) == self.public_key;
            if resubmit {
                orphans.certain.append(&mut orphans.possible);
            }
            self.outbox.push_effect(Effect::DropBatches { batches: orphans.certain, resubmit });
        }
        self.dissemination.fetches.retain(|(purpose, _), _| *purpose != Purpose::Block);
        self.dissemination.fetched_block = None;
    }

    pub(crate) fn advance_lanes(&mut self) {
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

    /// Every seal costs one message per validator, and only the last one before a proposal affects latency. So the
    /// lane seals often only while a proposal is imminent, and less often the more validators there are.
    fn get_seal_interval_ms(&mut self) -> u64 {
        let default_ms = (self.get_membership().validators.len() as u64 / 5).clamp(10, 60);
        let interval_ms = self.settings.seal_interval_ms.unwrap_or(default_ms);
        let is_imminent = self.ballot.get_proposal(self.machine.get_round()).is_none()
            && !self.is_halted()
            && self.outbox.poll_timer(self.machine.get_due_ms().saturating_sub(SEAL_LEAD_MS));
        if is_imminent { interval_ms } else { interval_ms.max(RELAXED_SEAL_INTERVAL_MS) }
    }

    fn seal_intake(&mut self, lane: ValidatorId) {
        if self.dissemination.intake.get_count() == 0 {
            return;
        }
        let interval_ms = self.get_seal_interval_ms();
        if !self.dissemination.intake.get_seal_time_ms(interval_ms).is_some_and(|time| self.outbox.poll_timer(time)) {
            return;
        }
        let peer_count = self.get_membership().validators.len() as u64 - 1;
        let lane_rate = self.settings.lane_bytes_per_second / (size_of::<Transaction>() as u64 * peer_count.max(1));
        let is_current = |finalized_height| finalized_height + 2 >= self.tip.height;
        let receivers: Vec<PublicKey> = (self.peers.list_validators())
            .filter_map(|(key, _, peer)| is_current(peer.finalized_height.min(self.tip.height)).then_some(key))
            .collect();
        let may_forward = !receivers.is_empty() && self.lanes.get_backlog_count() < self.settings.backlog_limit / 2;
        let drained =
            self.dissemination.intake.drain_transactions(self.now.monotonic_ms, may_forward.then_some(lane_rate));

        let part_size =
            ((lane_rate.saturating_mul(interval_ms) / 2000) as usize).clamp(MIN_FORWARD_COUNT, MAX_BATCH_TRANSACTIONS);
        for part in drained.to_forward.chunks(part_size) {
            let receiver = self.peers.select_peer(&receivers).expect("forwarding requires receivers");
            self.outbox.send_message(receiver, Message::Forward(part.into()));
        }
        for transactions in drained.to_seal.chunks(MAX_BATCH_TRANSACTIONS) {
            let head = self.lanes.get_lane(lane).expect("every validator has a lane").get_head();
            let batch = Arc::new(Batch::seal(&self.chain_id, &self.key, lane, head, transactions.into()));
            // `None` means that this very batch is already held from before a restart.
            if let Some(ordinal) = self.lanes.admit_batch(batch.get_header(), true) {
                self.outbox.push_effect(Effect::StoreBatch { batch: Arc::clone(&batch), ordinal });
            }
            self.outbox.broadcast_message(Message::Batch(batch));
        }
        self.dissemination.next_announcement_ms = self.now.monotonic_ms + ANNOUNCE_INTERVAL_MS;
    }

    fn report_tips(&mut self) {
        let ordinal = Some(self.lanes.get_last_ordinal());
        if self.dissemination.reported_ordinal == ordinal
            || self.ballot.get_proposal(self.machine.get_round()).is_some()
        {
            return;
        }
        let may_be_full = self.lanes.get_backlog_count() > MAX_BLOCK_TRANSACTIONS as u64;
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
        if let Some(peer) = preferred.or_else(|| self.peers.select_peer(&connected)) {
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
