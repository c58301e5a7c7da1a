//! The lanes: routes intake into batches, stores and fetches batches, and builds and resolves cuts (C26 to C32).

mod bodies;
mod cuts;
mod fetching;
mod forwarding;
mod isolation;
mod observer_forwards;
mod pacing;
mod relaying;
mod repair;
mod resends;
mod sealing;

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_mempool::{BatchSource, CutError, Lane, Lanes, LoadMeter, Orphans, QuotaReports, ResolvedCut};
use qledger_registry::select_proposer;
use qledger_types::{
    Batch, BatchHeader, BatchRequest, ChangeAction, Hash, HeldTip, LaneCut, LaneMessage, LaneTip, Membership, Message,
    Operation, PublicKey, RelayedBatch, StagedAction, Transaction, ValidatorId,
};

use self::cuts::Cuts;
use self::fetching::{Fetches, HeadOrigin};
use self::forwarding::Forwarder;
use self::isolation::{Isolation, MAX_RETURN_MS};
use self::pacing::Pacing;
use self::repair::{GapTimeout, Repair};
use self::sealing::Sealer;
use crate::context::{Context, RoundView};
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Steps of a walk through a lane's batches that cost one work unit.
const WALK_STEPS_PER_UNIT: usize = 64;
/// The time in which a returning validator reconnects to all others.
const RECONNECTION_MS: u64 = 1500;
/// How long a lane is reported after a stalled fetch.
const STALLED_REPORT_MS: u64 = 3000;
/// What an observer holds while no validator takes it.
const MAX_OBSERVER_INTAKE: u64 = 65_536;
/// Exceeds the time for which peers keep the sessions of a key that they no longer serve.
const KEY_CHANGE_REFUSAL_MS: u64 = 10_000;
/// A node that gains a lane seals nothing for this long, in which the holders tell it the lane's head.
const HELD_HEAD_WAIT_MS: u64 = 1000;

/// What the mempool's parts read in one step.
#[derive(Clone, Copy)]
struct View<'a> {
    context: &'a Context,
    lanes: &'a Lanes,
    pacing: Pacing,
}

impl<'a> View<'a> {
    fn new(context: &'a Context, lanes: &'a Lanes, load: &LoadMeter) -> Self {
        Self { context, lanes, pacing: Pacing::new(context, lanes, load.get_rate()) }
    }

    /// `None` unless `validator` is connected. A peer that has answered no probe counts as far.
    fn get_round_trip_ms(&self, validator: ValidatorId) -> Option<u64> {
        let peer = self.context.peers.get_peer(&self.context.get_key(validator))?;
        Some(peer.round_trip_ms.map_or(pacing::MAX_ROUND_TRIP_MS, |known_ms| known_ms.min(pacing::MAX_ROUND_TRIP_MS)))
    }
}

pub(crate) struct Mempool {
    lanes: Lanes,
    load: LoadMeter,
    forwarder: Forwarder,
    isolation: Isolation,
    sealer: Sealer,
    fetches: Fetches,
    repair: Option<Repair>,
    gap_timeout: GapTimeout,
    cuts: Cuts,
    quota_reports: QuotaReports,
    /// The first proposer of the next height, unless the current block changes a penalty.
    next_proposer: ValidatorId,
    must_send_head: bool,
    /// No intake is accepted before this time, because the own key has stopped being a validator's.
    refusal_end_ms: u64,
    /// See [`HELD_HEAD_WAIT_MS`].
    first_seal_ms: u64,
}

/// The work units of tracing the ancestry of `tip`. Only a detached batch starts a walk.
fn estimate_walk_cost(lane: Option<&Lane>, tip: LaneTip) -> u32 {
    let lane = lane.filter(|lane| lane.is_detached(&tip));
    lane.map_or(0, |lane| (lane.count_detached_batches() / WALK_STEPS_PER_UNIT) as u32)
}

fn predict_next_proposer(context: &Context) -> ValidatorId {
    select_proposer(&context.tip.registry, context.get_height().saturating_add(1), 0)
}

impl Mempool {
    /// `batches` are the stored ones beyond the tip.
    pub fn new(context: &Context, batches: &[BatchHeader]) -> Self {
        let own_batches = batches.iter().filter(|batch| batch.signer == context.public_key);
        Self {
            lanes: Lanes::new(
                &context.tip.registry,
                context.settings.backlog_limit,
                context.settings.fixed_lane_limits,
                batches,
            ),
            load: LoadMeter::default(),
            forwarder: Forwarder::default(),
            isolation: Isolation::new(context, own_batches.map(|batch| u64::from(batch.transaction_count)).sum()),
            sealer: Sealer::default(),
            fetches: Fetches::default(),
            repair: Some(Repair::default()),
            gap_timeout: GapTimeout::default(),
            cuts: Cuts::default(),
            quota_reports: QuotaReports::default(),
            next_proposer: predict_next_proposer(context),
            must_send_head: false,
            refusal_end_ms: 0,
            first_seal_ms: 0,
        }
    }

    pub fn get_backlog_count(&self) -> u64 {
        let resubmitted_count = self.gap_timeout.count_resubmitted_transactions(&self.lanes);
        self.lanes.get_backlog_count().saturating_sub(resubmitted_count).saturating_add(self.isolation.count_held())
    }

    /// When the oldest batch arrived that this node's intake waits in or behind.
    pub fn find_queue_start_ms(&self, context: &Context) -> Option<u64> {
        let lanes = context.validator.into_iter().chain(self.forwarder.pending.list_sealed_lanes());
        lanes.filter_map(|lane| self.lanes.find_queue_start_ms(lane)).min()
    }

    pub fn list_required_tips(&self) -> impl Iterator<Item = LaneCut> {
        self.fetches.list_required_tips()
    }

    /// Grows with every stored batch.
    pub fn get_last_ordinal(&self) -> u64 {
        self.lanes.get_last_ordinal()
    }

    /// The own lane's latest batch that peers may know of.
    pub fn get_own_head(&self, context: &Context) -> LaneTip {
        let lane = context.validator.and_then(|lane| self.lanes.get_lane(lane));
        self.sealer.get_unsent_parent().or(lane.map(Lane::get_head)).unwrap_or(LaneTip::EMPTY)
    }

    /// The accepted transactions that are in no batch that peers have been sent.
    pub fn count_unsent(&self) -> u64 {
        self.count_unsealed().saturating_add(self.sealer.count_unsynced())
    }

    /// Removes the transactions of [`Self::count_unsent`].
    pub fn take_unsent(&mut self) -> Vec<Transaction> {
        let mut transactions = self.sealer.take_queued();
        std::mem::take(&mut self.forwarder)
            .list_unsealed()
            .for_each(|unsealed| transactions.extend_from_slice(unsealed));
        transactions.extend(self.isolation.take_held());
        transactions
    }

    fn count_unsealed(&self) -> u64 {
        self.count_unrouted().saturating_add(self.sealer.count_queued())
    }

    /// The intake that the own lane may yet have to take.
    fn count_unrouted(&self) -> u64 {
        self.forwarder.count_unsealed().saturating_add(self.isolation.count_held())
    }

    /// C27: whether no validator has served this one for so long that it must not answer `pending`.
    pub fn is_unserved(&self, context: &Context, now_ms: u64) -> bool {
        self.isolation.is_unserved(context, now_ms)
    }

    /// The own lane must be able to take every forward that fails.
    pub fn compute_intake_capacity(&self, context: &Context) -> u64 {
        let capacity = match context.validator {
            _ if self.sealer.has_pending_key_change || context.now.monotonic_ms < self.refusal_end_ms => 0,
            Some(lane) => self.lanes.compute_intake_capacity(lane),
            // A validator also has sessions with keys that it does not serve (N18).
            None if context.peers.list_validators().any(|(_, _, peer)| peer.has_sent_message) => MAX_OBSERVER_INTAKE,
            None => 0,
        };
        capacity.saturating_sub(self.count_unsealed())
    }

    /// The work units that a lane message from `sender` costs, and 0 for any other message.
    pub fn estimate_cost(&self, sender: Option<ValidatorId>, message: &Message) -> u32 {
        let estimate_head_cost = |head| estimate_walk_cost(sender.and_then(|id| self.lanes.get_lane(id)), head);
        match message {
            Message::Status(status) => estimate_head_cost(status.lane_head),
            Message::Lane(LaneMessage::Head(head)) => estimate_head_cost(*head),
            Message::Lane(LaneMessage::HeaderRequest { header_count, .. }) => (header_count / 32).clamp(1, 32),
            Message::Lane(LaneMessage::Headers(headers)) => (headers.len() / 32) as u32,
            Message::Lane(LaneMessage::ForwardRefusal(_) | LaneMessage::ForwardAcceptance(_)) => 2,
            // It may start a walk of the own lane, and is sent only once per connection.
            Message::Lane(LaneMessage::HeldHead(_)) => 32,
            Message::Lane(LaneMessage::RoutedHeads(heads)) => (heads.iter())
                .map(|head| estimate_walk_cost(self.lanes.get_lane(head.lane), head.tip))
                .fold((heads.len() / 16) as u32, u32::saturating_add),
            Message::Lane(LaneMessage::QuotaReport(report)) => report.len() as u32,
            Message::Batch(batch) => self.estimate_batch_cost(batch.get_header()),
            Message::BatchRequest(request) => (request.batches.len() as u32).saturating_add(4),
            _ => 0,
        }
    }

    /// A correct peer that supplies a block's batches must not pay for the owner's other branches.
    fn estimate_batch_cost(&self, header: &BatchHeader) -> u32 {
        if self.fetches.is_linked_request(header) {
            return 0;
        }
        estimate_walk_cost(self.lanes.get_lane(header.lane), header.get_parent_tip())
    }

    pub fn add_intake(&mut self, context: &Context, transactions: &[Transaction]) {
        if !self.isolation.try_take_intake(context, transactions) {
            self.forwarder.add_intake(context, transactions);
        }
    }

    /// Takes back forwarded transactions that their lane did not get finalized.
    pub fn add_resubmitted(&mut self, transactions: &[Transaction]) {
        self.sealer.push_transactions(transactions);
    }

    pub fn store_own_batch(&mut self, context: &Context, outbox: &mut Outbox, batch: Option<Arc<Batch>>) {
        self.set_clock(context);
        let Some(batch) = batch else {
            // C27: the node may stop, or leave the mesh, before its key signs again.
            let payloads = self.sealer.record_signing_failure(context);
            return payloads.iter().for_each(|payload| self.forwarder.add_intake(context, payload));
        };
        if let Some(transaction_count) = self.sealer.store_batch(context, outbox, &mut self.lanes, batch) {
            self.repair = None;
            self.load.record_transactions(context.now.monotonic_ms, transaction_count.into());
        }
    }

    pub fn record_synced(&mut self, ordinal: u64) {
        self.sealer.record_synced(ordinal);
    }

    /// SV5: proposers with the other verifier hold the batch, and omit it only if this node reports its lane.
    pub fn record_refused_batch(&mut self, context: &Context, header: &BatchHeader) {
        if self.lanes.check_batch(header).is_some() {
            self.cuts.suspect_lane(context, header.lane);
        }
    }

    /// C30: the stored copies of `hashes` are lost.
    pub fn refetch_batches(&mut self, context: &Context, hashes: &BTreeSet<Hash>) {
        for LaneCut { lane, tip } in self.lanes.forget_batches(hashes) {
            if context.validator == Some(lane) {
                self.repair = Some(Repair::default());
            }
            self.fetches.record_head(View::new(context, &self.lanes, &self.load), lane, tip, HeadOrigin::AdmittedBatch);
        }
    }

    /// From now on the own lane refuses forwards, and seals all intake at once.
    pub fn begin_shutdown(&mut self) {
        self.sealer.is_stopping = true;
    }

    /// C26: while a staged action or one of the pending `operations` would end this key's ownership, the lane accepts nothing, and seals its intake at once.
    pub fn inspect_operations<'a>(&mut self, context: &Context, operations: impl Iterator<Item = &'a Operation>) {
        let staged = context.tip.registry.progress.staged.iter().cloned();
        self.sealer.has_pending_key_change = context.validator.is_some_and(|own| {
            operations.filter_map(StagedAction::from_operation).chain(staged).any(|action| match action {
                StagedAction::Rotation(rotation) => rotation.validator == own && rotation.key != context.public_key,
                StagedAction::Change(change) => change.action == ChangeAction::RemoveValidator(own),
            })
        });
    }

    pub fn get_head(&self, lane: ValidatorId) -> Option<LaneCut> {
        Some(LaneCut { lane, tip: self.lanes.get_lane(lane)?.get_head() })
    }

    /// Whether the lane is final up to the sequence number of `cut`, on any branch.
    pub fn is_finalized(&self, cut: LaneCut) -> bool {
        self.lanes.get_lane(cut.lane).is_none_or(|lane| lane.get_finalized().sequence >= cut.tip.sequence)
    }

    /// The owner of `lane` has announced `head`.
    pub fn receive_lane_head(&mut self, context: &Context, lane: ValidatorId, head: LaneTip) {
        self.lanes.prefer_branch(lane, head);
        self.fetches.record_head(View::new(context, &self.lanes, &self.load), lane, head, HeadOrigin::Announcement);
    }

    pub fn receive_held_tips(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        tips: Vec<HeldTip>,
    ) -> Result<(), String> {
        self.cuts.receive_report(context, sender, tips)
    }

    pub fn receive_message(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorId,
        message: LaneMessage,
    ) {
        let view = View::new(context, &self.lanes, &self.load);
        match message {
            LaneMessage::Head(head) => self.receive_lane_head(context, sender, head),
            LaneMessage::HeaderRequest { lane, tip, header_count } => {
                fetching::serve_headers(view, outbox, sender, LaneCut { lane, tip }, header_count)
            }
            LaneMessage::Headers(headers) => self.fetches.receive_headers(view, sender, &headers),
            LaneMessage::QuotaReport(report) => {
                self.set_clock(context);
                self.quota_reports.apply_report(&mut self.lanes, sender, &report)
            }
            LaneMessage::RelayAck(sequence) => {
                self.sealer.relays.record_acknowledgement(context.now.monotonic_ms, sender, sequence)
            }
            LaneMessage::Returning { duration_ms } => {
                let duration_ms = MAX_RETURN_MS.min(duration_ms.into());
                self.cuts.record_return(context, sender, duration_ms);
                self.forwarder.avoid_lane(context, sender, duration_ms);
            }
            LaneMessage::HeldHead(head) => {
                if let Some(lane) = context.validator {
                    self.fetches.record_head(view, lane, head, HeadOrigin::RefusedBatch);
                }
            }
            LaneMessage::RoutedHeads(heads) => {
                for head in heads.into_iter().filter(|head| context.find_route(head.lane) == Some(sender)) {
                    self.fetches.record_head(view, head.lane, head.tip, HeadOrigin::AdmittedBatch);
                }
            }
            LaneMessage::ForwardRefusal(first_id) => {
                self.forwarder.receive_refusal(context, &mut self.sealer, sender, first_id)
            }
            LaneMessage::ForwardAcceptance(first_id) => self.forwarder.receive_acceptance(view, sender, first_id),
        }
    }

    /// An observer's forward counts as local intake, but cannot use the capacity that is kept for local clients.
    pub fn receive_forward(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        forward: &[Transaction],
    ) {
        let view = View::new(context, &self.lanes, &self.load);
        let Some(first) = forward.first() else { return };
        let build_answer = match context.peers.get_validator_id(&peer) {
            // The batch is the answer.
            Some(sender) if self.sealer.try_accept_forward(view, sender, forward) => return,
            None if self.sealer.is_caught_up
                && self.sealer.has_forward_capacity(view, self.count_unrouted(), forward) =>
            {
                self.add_intake(context, forward);
                LaneMessage::ForwardAcceptance
            }
            _ => LaneMessage::ForwardRefusal,
        };
        outbox.send_message(peer, Message::Lane(build_answer(first.body.compute_id(&context.chain_id))));
    }

    /// R12: without these, a batch would wait until its owner or a neighbor of it proposes.
    pub fn send_routed_heads(&self, outbox: &mut Outbox, peer: PublicKey, owners: &[ValidatorId]) {
        let heads = owners.iter().filter_map(|owner| self.get_head(*owner));
        let heads = Vec::from_iter(heads.filter(|head| !self.is_finalized(*head)));
        if !heads.is_empty() {
            outbox.send_message(peer, Message::Lane(LaneMessage::RoutedHeads(heads)));
        }
    }

    pub fn serve_batches(&self, outbox: &mut Outbox, peer: PublicKey, request: &BatchRequest) {
        fetching::serve_batches(&self.lanes, outbox, peer, request);
    }

    /// Lists the batches of `cut`, and fetches the missing ones for the block `block_hash`.
    pub fn resolve_cut(
        &mut self,
        context: &Context,
        block_hash: Hash,
        cut: &[LaneCut],
    ) -> Result<ResolvedCut, CutError> {
        let resolved = self.lanes.resolve_cut(cut);
        match &resolved {
            Ok(_) => self.lanes.pin_cut(cut),
            Err(CutError::Missing(missing)) => {
                self.fetches.require_batches(View::new(context, &self.lanes, &self.load), block_hash, cut, missing)
            }
            Err(CutError::Invalid) => {}
        }
        resolved
    }

    /// C7: returns the cut of a fresh block once that is due, or earlier if it is full.
    pub fn poll_cut(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView) -> Option<Vec<LaneCut>> {
        let own_head = LaneCut { lane: context.validator?, tip: self.get_own_head(context) };
        self.cuts.poll_cut(View::new(context, &self.lanes, &self.load), outbox, round, own_head)
    }

    pub fn has_batch(&self, cut: &LaneCut) -> bool {
        self.lanes.get_lane(cut.lane).is_some_and(|lane| lane.is_held(&cut.tip))
    }

    /// A relay cannot be charged for the owner's detached branch, so a batch that would walk one is left to a fetch.
    pub fn receive_relayed_batch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        relayed: RelayedBatch,
    ) {
        let RelayedBatch { targets, batch } = relayed;
        let header = batch.get_header();
        if !targets.is_empty() {
            outbox.send_message(peer, Message::Lane(LaneMessage::RelayAck(header.sequence)));
        }
        if self.estimate_batch_cost(header) == 0 || !self.lanes.has_current_key(header) {
            self.receive_batch(context, outbox, None, batch);
        } else if let Some(tip) = self.lanes.check_batch(header) {
            self.fetches.record_head(
                View::new(context, &self.lanes, &self.load),
                header.lane,
                tip,
                HeadOrigin::RefusedBatch,
            );
        }
    }

    pub fn receive_batch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: Option<ValidatorId>,
        batch: Arc<Batch>,
    ) {
        let (header, now_ms) = (batch.get_header().content, context.now.monotonic_ms);
        let Some(tip) = self.lanes.check_batch(&header) else { return };
        self.set_clock(context);
        let source = match self.fetches.find_source(header.lane, &tip) {
            None | Some(BatchSource::Peer) if sender == Some(header.lane) => BatchSource::Owner,
            // C26: a former key may be stolen, so only a hash that this node has asked for authenticates its batch.
            None if !self.lanes.has_current_key(&header) => return,
            source => source.unwrap_or(BatchSource::Peer),
        };
        // Otherwise the owner could discard the partly fetched branch of a disputed block every second.
        let may_evict = !self.fetches.has_block_fetch(header.lane);
        let evicted = if may_evict { self.lanes.evict_abandoned(&header, source) } else { Vec::new() };
        if !evicted.is_empty() {
            self.forwarder.resubmit_orphaned(outbox, header.lane, &BTreeSet::from_iter(evicted));
        }
        let ordinal = self.lanes.admit_batch(&header, source);
        let view = View::new(context, &self.lanes, &self.load);
        let origin = if ordinal.is_some() { HeadOrigin::AdmittedBatch } else { HeadOrigin::RefusedBatch };
        if !self.fetches.is_linked_request(&header) {
            self.fetches.record_head(view, header.lane, tip, origin);
        }
        let Some(ordinal) = ordinal else { return };
        if !self.fetches.record_batch(view, header.lane, &tip) {
            self.load.record_transactions(now_ms, header.transaction_count.into());
        }
        self.forwarder.pending.record_batch(header.lane, tip, batch.get_transactions());
        outbox.push_effect(Effect::StoreBatch { batch, ordinal });
    }

    fn set_clock(&mut self, context: &Context) {
        self.lanes.set_quota_clock(context.now.monotonic_ms);
        self.load.record_transactions(context.now.monotonic_ms, 0);
    }

    pub fn finalize_lanes(&mut self, context: &Context, outbox: &mut Outbox, floor_ms: Option<u64>) {
        self.set_clock(context);
        self.forwarder.resubmit_skipped(
            View::new(context, &self.lanes, &self.load),
            outbox,
            self.cuts.get_cut_ms(context),
        );
        self.cuts.record_block(context, self.lanes.count_included(&context.tip.registry.progress.lane_tips));
        let previous = Arc::clone(self.lanes.get_membership());
        // C31: with a clock that is behind the floor, every block would drop the batches that the previous one left.
        let unix_ms = context.now.unix_ms.max(context.tip.time_ms);
        let floor = floor_ms.map(|floor_ms| qledger_mempool::FloorSample { floor_ms, unix_ms });
        for (lane, orphans) in self.lanes.finalize_tips(&context.tip.registry, floor) {
            self.drop_orphans(context, outbox, lane, orphans);
        }
        self.cuts.forget_drained_lanes(context, &self.lanes);
        if previous.epoch != context.get_membership().epoch {
            self.follow_key_changes(context, outbox, &previous);
        }
        if let Some(duration_ms) = self.isolation.record_finalization(context, outbox, self.load.get_rate()) {
            self.record_own_return(context, duration_ms);
        }
        self.forwarder.forget_finalized(&self.lanes);
        self.fetches.select_block(None, &[]);
        self.next_proposer = predict_next_proposer(context);
    }

    /// C26: a lane continues under its new key, perhaps on a node that has none of its batches.
    fn follow_key_changes(&mut self, context: &Context, outbox: &mut Outbox, previous: &Membership) {
        let (membership, now_ms) = (context.get_membership(), context.now.monotonic_ms);
        if context.validator.is_some() && membership.find_by_key(&context.public_key).is_none() {
            self.refusal_end_ms = now_ms.saturating_add(KEY_CHANGE_REFUSAL_MS);
        }
        for (lane, owner) in membership.list_active() {
            if previous.get_active(lane).is_none_or(|former| former.key == owner.key) {
                continue;
            }
            if owner.key == context.public_key {
                self.first_seal_ms = now_ms.saturating_add(HELD_HEAD_WAIT_MS);
                // As an observer it has ignored the heads of the holders that finalized the block earlier.
                outbox.broadcast_message(Message::ResendRequest);
            } else {
                self.send_held_head(outbox, lane, owner.key);
            }
        }
    }

    fn send_held_head(&self, outbox: &mut Outbox, lane: ValidatorId, owner: PublicKey) {
        if let Some(lane) = self.lanes.get_lane(lane).filter(|lane| lane.get_head() != lane.get_finalized()) {
            outbox.send_message(owner, Message::Lane(LaneMessage::HeldHead(lane.get_head())));
        }
    }

    fn drop_orphans(&mut self, context: &Context, outbox: &mut Outbox, lane: ValidatorId, orphans: Orphans) {
        let hashes = BTreeSet::from_iter(orphans.certain.iter().chain(&orphans.possible).copied());
        self.forwarder.resubmit_orphaned(outbox, lane, &hashes);
        let resubmit = context.get_key(lane) == context.public_key;
        if resubmit && !orphans.possible.is_empty() {
            outbox.push_effect(Effect::ResubmitBatches(orphans.possible));
        }
        outbox.push_effect(Effect::DropBatches { batches: orphans.certain, resubmit });
    }

    /// The validator `peer` has connected, perhaps after a restart.
    pub fn connect_validator(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey) {
        self.require_report();
        self.set_clock(context);
        if let Some(id) =
            context.peers.get_validator_id(&peer).filter(|_| self.sealer.is_caught_up && !context.is_halted())
        {
            self.forwarder.avoid_lane(context, id, RECONNECTION_MS);
        }
        if let Some(duration_ms) = self.isolation.record_connection(context, outbox, peer) {
            self.record_own_return(context, duration_ms);
        }
        context.peers.get_validator_id(&peer).into_iter().for_each(|lane| self.send_held_head(outbox, lane, peer));
        let report = self.lanes.build_quota_report();
        if !report.is_empty() {
            outbox.send_message(peer, Message::Lane(LaneMessage::QuotaReport(report)));
        }
    }

    /// C27: a state sync ends an absence, and the previous replica's return has ended with it.
    pub fn begin_return(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.validator.is_some() {
            let duration_ms = self.isolation.announce_return(context, outbox);
            self.record_own_return(context, duration_ms);
        }
    }

    fn record_own_return(&mut self, context: &Context, duration_ms: u64) {
        let Some(lane) = context.validator else { return };
        self.cuts.record_return(context, lane, duration_ms);
        // Blocks may omit the forwards that are in other returning lanes.
        self.forwarder.catch_up_end_ms = context.now.monotonic_ms.saturating_add(duration_ms);
    }

    pub fn record_disconnection(&mut self, context: &Context) {
        self.isolation.record_disconnection(context);
        self.forwarder.record_disconnection(context);
    }

    /// A round or a connection has started, so the proposers may lack the own head and report.
    pub fn require_report(&mut self) {
        self.cuts.require_report();
        self.must_send_head = true;
    }

    /// C30: whether sealing waits for lost batches of the own lane.
    fn poll_repair(&mut self, context: &Context, outbox: &mut Outbox) -> bool {
        let Some((repair, id)) = self.repair.as_mut().zip(context.validator) else { return false };
        let lane = self.lanes.get_lane(id).filter(|lane| self.fetches.has_gap_above_head(id, lane));
        !self.sealer.is_closing() && lane.is_some_and(|lane| repair.poll_wait(outbox, lane.get_head()))
    }

    /// Forwards, seals, reports and fetches what is due. Returns whether the own lane's head must be announced again.
    pub fn advance_lanes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        round: &RoundView,
        is_caught_up: bool,
    ) -> bool {
        self.set_clock(context);
        self.sealer.is_caught_up = is_caught_up
            && outbox.timers.poll_timer(Timer::Seal, self.first_seal_ms)
            && !self.poll_repair(context, outbox);
        let view = View::new(context, &self.lanes, &self.load);
        self.isolation.record_contact(context);
        self.isolation.release_intake(context, outbox, &mut self.sealer);
        if is_caught_up || context.validator.is_none() {
            self.forwarder.advance_forwards(view, outbox, &mut self.sealer);
        }
        let Some(lane) = context.validator else { return false };
        self.sealer.request_seal(view, outbox, lane);
        let upcoming_proposer = if round.has_proposal { self.next_proposer } else { round.proposers[0] };
        self.sealer.send_batches(view, outbox, upcoming_proposer);
        self.fetches.send_requests(view, outbox, round);
        for late_lane in self.fetches.poll_late_lanes(view, outbox) {
            self.cuts.suspect_lane(context, late_lane);
        }
        for stalled_lane in self.fetches.list_stalled_lanes() {
            self.cuts.report_lane(context, stalled_lane, STALLED_REPORT_MS);
        }
        let proposers = [round.proposers[0], round.proposers[1], self.next_proposer];
        self.cuts.send_report(view, outbox, round, proposers);

        let own_lane = self.lanes.get_lane(lane).expect("every validator has a lane");
        if is_caught_up {
            self.gap_timeout.resubmit_detached_batches(outbox, lane, own_lane);
        }
        let has_backlog = own_lane.get_batch_count() > 0;
        // No later batch may follow to reveal that a relay dropped the last one.
        if std::mem::take(&mut self.must_send_head) && has_backlog {
            let head = Message::Lane(LaneMessage::Head(self.get_own_head(context)));
            outbox.send_to_proposers(context, round.proposers, &head);
        }
        self.sealer.poll_announcement(context, outbox, own_lane)
    }
}
