//! The lanes: stores batches, reports held tips to the proposers, and builds and resolves cuts (C26 to C32).

mod fetching;
mod relay;
mod sealing;

use std::sync::Arc;

use qledger_mempool::{CutError, ForwardBuckets, Intake, Lane, Lanes, ResolvedCut, TipReports};
use qledger_types::{
    Batch, BatchHeader, Hash, HeldTip, LaneCut, LaneTip, MAX_VALIDATORS, Message, PublicKey, SigningKey, Transaction,
    ValidatorId,
};

use crate::context::{Context, RoundView};
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Tips are reported from this long before the block is due.
const REPORT_LEAD_MS: u64 = 180;
/// An owner whose lane has unfinalized batches and has been idle this long announces its head again.
const ANNOUNCE_INTERVAL_MS: u64 = 3000;
/// How long a proposer delays a due block for tip reports. Without them its cut would be empty.
const REPORT_WAIT_MS: u64 = 200;
/// How often a proposer with a large backlog checks whether a full block is widely held.
const FULL_CUT_INTERVAL_MS: u64 = 10;
/// Steps of a walk through a lane's detached batches that cost one work unit.
const WALK_STEPS_PER_UNIT: usize = 64;

pub(crate) struct Mempool {
    /// Signs the own lane's batches.
    key: Arc<dyn SigningKey>,
    lanes: Lanes,
    intake: Intake,
    tip_reports: TipReports,
    forward_buckets: ForwardBuckets,
    fetches: fetching::Fetches,
    /// The lanes' last ordinal at the latest report of this round.
    reported_ordinal: Option<u64>,
    next_report_ms: u64,
    next_announcement_ms: u64,
    next_cut_check_ms: u64,
}

/// The work units of tracing the ancestry of `tip`. Only a detached batch starts a walk.
fn estimate_walk_cost(lane: Option<&Lane>, tip: LaneTip) -> u32 {
    let lane = lane.filter(|lane| lane.is_detached(&tip));
    lane.map_or(0, |lane| (lane.count_detached_batches() / WALK_STEPS_PER_UNIT) as u32)
}

impl Mempool {
    /// `batches` are the stored ones beyond the tip.
    pub fn new(context: &Context, key: Arc<dyn SigningKey>, batches: &[BatchHeader]) -> Self {
        Self {
            key,
            lanes: Lanes::new(&context.tip.registry, context.settings.backlog_limit, batches),
            intake: Intake::default(),
            tip_reports: TipReports::default(),
            forward_buckets: ForwardBuckets::default(),
            fetches: fetching::Fetches::default(),
            reported_ordinal: None,
            next_report_ms: 0,
            next_announcement_ms: 0,
            next_cut_check_ms: 0,
        }
    }

    pub fn get_backlog_count(&self) -> u64 {
        self.lanes.get_backlog_count()
    }

    /// Grows with every stored batch.
    pub fn get_last_ordinal(&self) -> u64 {
        self.lanes.get_last_ordinal()
    }

    pub fn get_own_head(&self, context: &Context) -> LaneTip {
        context.validator.and_then(|lane| self.lanes.get_lane(lane)).map_or(LaneTip::EMPTY, Lane::get_head)
    }

    /// The work units that a lane message from `sender` costs, and 0 for any other message.
    pub fn estimate_cost(&self, sender: Option<ValidatorId>, message: &Message) -> u32 {
        match message {
            Message::Status(status) => {
                estimate_walk_cost(sender.and_then(|id| self.lanes.get_lane(id)), status.lane_head)
            }
            Message::Batch(batch) => {
                let header = batch.get_header();
                let parent = LaneTip { sequence: header.sequence.saturating_sub(1), hash: header.parent };
                // In an ascending reply, a held batch can switch the preferred branch.
                let tip = LaneTip { sequence: header.sequence, hash: batch.compute_hash() };
                let lane = self.lanes.get_lane(header.lane);
                estimate_walk_cost(lane, parent).max(estimate_walk_cost(lane, tip))
            }
            Message::BatchRequest(request) => request.batch_count.min(64).saturating_add(4),
            _ => 0,
        }
    }

    pub fn add_intake(&mut self, transactions: &[Transaction]) {
        self.intake.add_local(transactions);
    }

    /// The owner of `lane` has announced `head`.
    pub fn receive_lane_head(&mut self, context: &Context, lane: ValidatorId, head: LaneTip) {
        self.lanes.prefer_branch(lane, head);
        self.record_lane_head(context, lane, head);
    }

    pub fn receive_held_tips(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        tips: Vec<HeldTip>,
    ) -> Result<(), String> {
        if tips.len() > MAX_VALIDATORS || !tips.is_sorted_by(|left, right| left.lane < right.lane) {
            return Err(format!(
                "{} held tips, expected at most {MAX_VALIDATORS} in strictly ascending lane order",
                tips.len()
            ));
        }
        self.tip_reports.set_report(sender, context.now.monotonic_ms, tips);
        Ok(())
    }

    /// Lists the batches of `cut`, and fetches the missing ones for the block `block_hash`.
    pub fn resolve_cut(
        &mut self,
        context: &Context,
        block_hash: Hash,
        cut: &[LaneCut],
    ) -> Result<ResolvedCut, CutError> {
        let resolved = self.lanes.resolve_cut(cut);
        if let Err(CutError::Missing(missing)) = &resolved {
            self.require_batches(context, block_hash, missing);
        }
        resolved
    }

    /// C7: returns the cut of a fresh block once that is due, or earlier if it is full.
    pub fn poll_cut(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView) -> Option<Vec<LaneCut>> {
        let (now_ms, membership) = (context.now.monotonic_ms, context.get_membership());
        let is_due = outbox.timers.poll_timer(Timer::BlockDue, round.due_ms);
        if !is_due {
            if !self.lanes.may_fill_block() || !outbox.timers.poll_timer(Timer::FullCutCheck, self.next_cut_check_ms) {
                return None;
            }
            self.next_cut_check_ms = outbox.timers.start_timer(Timer::FullCutCheck, FULL_CUT_INTERVAL_MS);
        }
        self.tip_reports.set_report(context.validator?, now_ms, self.lanes.list_held_tips());
        let wait_end_ms = round.round_start_ms.max(round.due_ms).saturating_add(REPORT_WAIT_MS);
        if !self.tip_reports.has_fresh_supermajority(membership, now_ms)
            && !outbox.timers.poll_timer(Timer::TipReportWait, wait_end_ms)
        {
            return None;
        }
        let cut = self.tip_reports.build_cut(membership, &self.lanes);
        (is_due || cut.is_full).then_some(cut.lanes)
    }

    pub fn require_report(&mut self) {
        (self.reported_ordinal, self.next_report_ms) = (None, 0);
    }

    pub fn receive_batch(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey, batch: Arc<Batch>) {
        let (header, hash) = (batch.get_header().content, batch.compute_hash());
        let tip = LaneTip { sequence: header.sequence, hash };
        let is_ascending = self.fetches.is_in_ascending_reply(peer, &header);
        let is_exempt = self.fetches.follow_block_reply(peer, &header, hash)
            || (is_ascending && self.is_parent_preferred(&header) && self.lanes.try_charge_reserve(&header));
        let ordinal = self.lanes.admit_batch(&header, is_exempt);
        let is_refused = ordinal.is_none() && self.lanes.exceeds_quota(&header);
        // Neither an ascending reply nor a refused batch that anyone can relay again may lower the fetch's target.
        if is_ascending {
            self.follow_ascending_reply(&header, tip);
        } else if ordinal.is_some() || (is_refused && peer == context.get_key(header.lane)) {
            self.record_lane_head(context, header.lane, tip);
        }
        self.record_batch(context, peer, &header, is_refused);
        if let Some(ordinal) = ordinal {
            outbox.push_effect(Effect::StoreBatch { batch, ordinal });
        }
    }

    fn set_quota_clock(&mut self, context: &Context) {
        self.lanes.set_quota_clock(context.now.monotonic_ms, context.settings.network_transactions_per_second);
    }

    pub fn finalize_lanes(&mut self, context: &Context, outbox: &mut Outbox) {
        self.set_quota_clock(context);
        for (lane, mut orphans) in self.lanes.finalize_tips(&context.tip.registry) {
            let resubmit = context.get_key(lane) == context.public_key;
            if resubmit {
                orphans.certain.append(&mut orphans.possible);
            }
            outbox.push_effect(Effect::DropBatches { batches: orphans.certain, resubmit });
        }
        self.fetches.select_block(None);
    }

    /// Seals, reports and fetches what is due. Returns whether the own lane's head must be announced again.
    pub fn advance_lanes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        round: &RoundView,
        is_caught_up: bool,
    ) -> bool {
        self.set_quota_clock(context);
        let Some(lane) = context.validator else {
            self.relay_intake(context, outbox);
            return false;
        };
        if is_caught_up {
            self.seal_intake(context, outbox, round, lane);
        }
        self.report_tips(context, outbox, round);
        self.request_batches(context, outbox, round);
        let has_backlog = self.lanes.get_lane(lane).is_some_and(|lane| lane.get_batch_count() > 0);
        let must_announce = has_backlog && outbox.timers.poll_timer(Timer::LaneAnnouncement, self.next_announcement_ms);
        if must_announce {
            self.next_announcement_ms = outbox.timers.start_timer(Timer::LaneAnnouncement, ANNOUNCE_INTERVAL_MS);
        }
        must_announce
    }

    fn report_tips(&mut self, context: &Context, outbox: &mut Outbox, round: &RoundView) {
        let ordinal = Some(self.lanes.get_last_ordinal());
        if self.reported_ordinal == ordinal || round.has_proposal {
            return;
        }
        let may_be_full = self.lanes.may_fill_block();
        let window_start_ms = if may_be_full { 0 } else { round.due_ms.saturating_sub(REPORT_LEAD_MS) };
        if outbox.timers.poll_timer(Timer::TipReport, window_start_ms.max(self.next_report_ms)) {
            let interval_ms = (context.get_membership().validators.len() as u64 / 8).clamp(4, 40);
            self.next_report_ms = context.now.monotonic_ms.saturating_add(interval_ms);
            self.reported_ordinal = ordinal;
            outbox.send_to_proposers(context, round.proposers, &Message::HeldTips(self.lanes.list_held_tips()));
        }
    }
}
