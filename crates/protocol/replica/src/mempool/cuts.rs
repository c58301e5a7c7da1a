//! When a proposer cuts the lanes, and what a validator reports about lanes that it suspects (C29).

use std::collections::{BTreeMap, BTreeSet};

use qledger_mempool::{Cut, CutLimits, Lanes, MIN_TIMELY_LIMIT, TipReports, allows_early_block, compute_timely_limit};
use qledger_quorum::is_at_least_one_third;
use qledger_types::{Height, HeldTip, LaneCut, MAX_VALIDATORS, Message, Registry, ValidatorId};

use super::View;
use super::pacing::compute_next_due_ms;
use crate::Timer;
use crate::context::{Context, RoundView};
use crate::outbox::Outbox;

/// Changed tips are reported from this long before the block is due.
const REPORT_LEAD_MS: u64 = 180;
/// How often a proposer with a large backlog checks whether a block is full.
const FULL_CUT_INTERVAL_MS: u64 = 10;
/// A batch normally reaches all validators within this time of each other.
const OMISSION_MARGIN_MS: u64 = 150;
/// A suspicion lasts twice as long as the previous one, unless that ended [`MAX_SUSPICION_MS`] ago.
const MIN_SUSPICION_MS: u64 = 30_000;
const MAX_SUSPICION_MS: u64 = 3_600_000;
/// A lane is reported for this long after its return, so that every proposer that needs a report gets one.
const RETURN_REPORT_MARGIN_MS: u64 = 1000;
/// After its return, a lane is draining until a block leaves no batch of it that is this old.
const MIN_BACKLOG_AGE_MS: u64 = 2000;

#[derive(Default)]
struct Suspicion {
    end_ms: u64,
    duration_ms: u64,
    /// The lane is reported until this time, also for reasons that do not lengthen a later suspicion.
    report_end_ms: u64,
}

#[derive(Default)]
pub(super) struct Cuts {
    reports: TipReports,
    /// The draining lanes, each with the end of the return that its owner has announced. The own one is included.
    return_ends_ms: BTreeMap<ValidatorId, u64>,
    suspicions: BTreeMap<ValidatorId, Suspicion>,
    /// The latest `report_end_ms`.
    report_end_ms: u64,
    /// The latest report of this round, with the lanes' last ordinal when it was last found current.
    sent_report: Option<(u64, Vec<HeldTip>)>,
    next_report_ms: u64,
    next_cut_check_ms: u64,
    omission_check_height: Height,
    /// A height, and the earliest time at which a block for it that is not full can have been cut.
    cut_time: (Height, u64),
    finalization_ms: u64,
    /// `None` before the first block.
    timely_limit: Option<u64>,
}

/// The tip's time on the monotonic clock.
fn compute_tip_time_ms(context: &Context) -> u64 {
    context.now.monotonic_ms.saturating_sub(context.now.unix_ms.saturating_sub(context.tip.time_ms))
}

impl Cuts {
    /// The monotonic time at which the tip was due, or its own time if it was proposed early (C7).
    pub fn get_cut_ms(&self, context: &Context) -> u64 {
        self.cut_time.1.min(compute_tip_time_ms(context))
    }

    pub fn record_block(&mut self, context: &Context, transaction_count: u64) {
        let now_ms = context.now.monotonic_ms;
        let duration_ms = now_ms.saturating_sub(std::mem::replace(&mut self.finalization_ms, now_ms));
        self.timely_limit = Some(compute_timely_limit(transaction_count, duration_ms));
    }

    /// `lanes` must be at the block just finalized.
    pub fn forget_drained_lanes(&mut self, context: &Context, lanes: &Lanes) {
        let now_ms = context.now.monotonic_ms;
        self.return_ends_ms.retain(|id, end_ms| {
            let arrival_ms = lanes.get_lane(*id).and_then(|lane| lane.get_next_arrival_ms());
            now_ms < *end_ms || arrival_ms.is_some_and(|time_ms| now_ms.saturating_sub(time_ms) >= MIN_BACKLOG_AGE_MS)
        });
    }

    pub fn receive_report(&mut self, context: &Context, sender: ValidatorId, tips: Vec<HeldTip>) -> Result<(), String> {
        if tips.len() > MAX_VALIDATORS || !tips.is_sorted_by(|left, right| left.lane < right.lane) {
            return Err(format!(
                "{} held tips, expected at most {MAX_VALIDATORS} in strictly ascending lane order",
                tips.len()
            ));
        }
        self.reports.set_report(sender, context.get_height(), tips);
        Ok(())
    }

    pub fn poll_cut(
        &mut self,
        view: View,
        outbox: &mut Outbox,
        round: &RoundView,
        own_head: LaneCut,
    ) -> Option<Vec<LaneCut>> {
        let lanes = view.lanes;
        let is_on_time = outbox.timers.poll_timer(Timer::BlockDue, round.due_ms);
        if !is_on_time && !allows_early_block(&view.context.tip.registry) {
            return None;
        }
        let is_due = is_on_time || self.has_omitted_batches(view, round, own_head);
        if !is_due {
            if !lanes.may_fill_block() || !outbox.timers.poll_timer(Timer::FullCutCheck, self.next_cut_check_ms) {
                return None;
            }
            self.next_cut_check_ms = outbox.timers.start_timer(Timer::FullCutCheck, FULL_CUT_INTERVAL_MS);
        }
        let cut = self.build_cut(view, own_head, round.failed_block_count, None);
        (is_due || cut.is_full).then_some(cut.lanes)
    }

    pub fn build_cut(
        &mut self,
        view: View,
        own_head: LaneCut,
        failed_block_count: u32,
        pending_parent: Option<&Registry>,
    ) -> Cut {
        let View { context, pacing, .. } = view;
        // A proposer is sent reports from one height ahead.
        self.reports.remove_reports_below(context.tip.height);
        // The batches of an early proposal spread while the voters wait for its parent's precommits.
        let min_age_ms = if pending_parent.is_some() { 0 } else { pacing.min_batch_age_ms };
        let max_arrival_ms = context.now.monotonic_ms.saturating_sub(min_age_ms);
        self.build_cut_before(view, own_head, max_arrival_ms, failed_block_count, pending_parent)
    }

    fn build_cut_before(
        &self,
        view: View,
        own_head: LaneCut,
        max_arrival_ms: u64,
        failed_block_count: u32,
        pending_parent: Option<&Registry>,
    ) -> Cut {
        let membership = view.context.get_membership();
        if qledger_registry::excludes_batches(membership) {
            return Cut { lanes: Vec::new(), is_full: false };
        }
        let returns = self.return_ends_ms.iter().filter(|(_, end_ms)| view.context.now.monotonic_ms < **end_ms);
        // Without a third of the stake the chain was halted, and its whole backlog is due.
        let keep_minority = |lanes: BTreeSet<ValidatorId>| {
            let stake = membership.sum_validator_stakes(lanes.iter().copied());
            if is_at_least_one_third(stake, membership.sum_stake()) { BTreeSet::new() } else { lanes }
        };
        let returning_lanes = keep_minority(returns.map(|(lane, _)| *lane).collect());
        let connected_ids = view.context.peers.list_validators().map(|(_, id, _)| id);
        let expected_reporters = &Vec::from_iter(connected_ids.filter(|id| !returning_lanes.contains(id)));
        let limits = CutLimits {
            max_arrival_ms,
            own_head,
            returning_lanes: &returning_lanes,
            draining_lanes: &keep_minority(self.return_ends_ms.keys().copied().collect()),
            expected_reporters,
            failed_block_count,
            timely_limit: self.timely_limit.unwrap_or(MIN_TIMELY_LIMIT),
            pending_parent,
        };
        self.reports.build_cut(membership, view.lanes, limits)
    }

    /// C7: whether the parent omitted batches that this node held well before the parent's time. Checks once per height.
    fn has_omitted_batches(&mut self, view: View, round: &RoundView, own_head: LaneCut) -> bool {
        let View { context, pacing, .. } = view;
        if round.is_parent_early
            || std::mem::replace(&mut self.omission_check_height, context.get_height()) == context.get_height()
        {
            return false;
        }
        let margin_ms = OMISSION_MARGIN_MS.saturating_add(pacing.fetch_delay_ms);
        let cut =
            self.build_cut_before(view, own_head, compute_tip_time_ms(context).saturating_sub(margin_ms), 0, None);
        cut.lanes.iter().any(|cut| cut.lane != own_head.lane)
    }

    /// A block needed batches of `lane` that neither this node nor a near peer had.
    pub fn suspect_lane(&mut self, context: &Context, lane: ValidatorId) {
        let (now_ms, suspicion) = (context.now.monotonic_ms, self.suspicions.entry(lane).or_default());
        if now_ms >= suspicion.end_ms {
            let is_repeated = now_ms < suspicion.end_ms.saturating_add(MAX_SUSPICION_MS);
            let doubled_ms = if is_repeated { suspicion.duration_ms.saturating_mul(2) } else { 0 };
            suspicion.duration_ms = doubled_ms.clamp(MIN_SUSPICION_MS, MAX_SUSPICION_MS);
            let duration_ms = suspicion.duration_ms;
            suspicion.end_ms = now_ms.saturating_add(duration_ms);
            self.report_lane(context, lane, duration_ms);
        }
    }

    pub fn record_return(&mut self, context: &Context, lane: ValidatorId, duration_ms: u64) {
        self.return_ends_ms.insert(lane, context.now.monotonic_ms.saturating_add(duration_ms));
        self.report_lane(context, lane, duration_ms.saturating_add(RETURN_REPORT_MARGIN_MS));
    }

    /// Reports the held tip of `lane` for at least `duration_ms`.
    pub fn report_lane(&mut self, context: &Context, lane: ValidatorId, duration_ms: u64) {
        let end_ms = &mut self.suspicions.entry(lane).or_default().report_end_ms;
        let is_new = context.now.monotonic_ms >= *end_ms;
        *end_ms = context.now.monotonic_ms.saturating_add(duration_ms).max(*end_ms);
        self.report_end_ms = self.report_end_ms.max(*end_ms);
        // Like a new batch, it is reported at a limited rate, because any owner can cause it.
        if let Some((ordinal, _)) = self.sent_report.as_mut().filter(|_| is_new) {
            *ordinal = u64::MAX;
        }
    }

    pub fn require_report(&mut self) {
        self.sent_report = None;
    }

    /// Reports once per round, and again after a change while a proposal is imminent.
    pub fn send_report(&mut self, view: View, outbox: &mut Outbox, round: &RoundView, proposers: [ValidatorId; 3]) {
        let (View { context, lanes, .. }, now_ms) = (view, view.context.now.monotonic_ms);
        if self.cut_time.0 != context.get_height() {
            self.cut_time = (context.get_height(), round.due_ms);
        }
        if now_ms >= self.report_end_ms {
            return;
        }
        let update_ms = compute_next_due_ms(context, round).saturating_sub(REPORT_LEAD_MS).max(self.next_report_ms);
        if let Some((ordinal, _)) = &self.sent_report
            && (*ordinal == lanes.get_last_ordinal() || !outbox.timers.poll_timer(Timer::TipReport, update_ms))
        {
            return;
        }
        let is_suspected = |lane| self.suspicions.get(&lane).is_some_and(|suspicion| now_ms < suspicion.report_end_ms);
        let tips = lanes.list_held_tips(is_suspected);
        if self.sent_report.as_ref().is_none_or(|(_, sent)| *sent != tips) {
            self.next_report_ms = now_ms.saturating_add((lanes.get_active_count() / 8).clamp(4, 40));
            for proposer in BTreeSet::from(proposers).into_iter().filter(|id| Some(*id) != context.validator) {
                outbox.send_message(context.get_key(proposer), Message::HeldTips(tips.clone()));
            }
        }
        self.sent_report = Some((lanes.get_last_ordinal(), tips));
    }
}
