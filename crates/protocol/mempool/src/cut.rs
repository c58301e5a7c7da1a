//! A proposer's choice of lane tips: what it holds, and a supermajority probably does (C29).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use qledger_quorum::is_supermajority;
use qledger_types::{Height, HeldTip, LaneCut, LaneTip, MAX_BATCH_TRANSACTIONS, Membership, Registry, ValidatorId};

use crate::{BatchEntry, Lane, Lanes, MAX_LANE_BATCHES};

/// About 50 ms of execution. A larger block does not wait for its due time (C7).
pub const TARGET_BLOCK_TRANSACTIONS: u64 = 32_768;
/// [`compute_timely_limit`] never goes below it, so a block of this size may be full.
pub const MIN_TIMELY_LIMIT: u64 = 2 * TARGET_BLOCK_TRANSACTIONS;
/// Longer blocks make slow validators lag and rounds fail, which enlarges the next blocks (`journal/overload.md`).
const MAX_BLOCK_DURATION_MS: u64 = 750;
/// The batches that a block takes from one lane, or one per millisecond of the block interval if that is more.
const CUT_LANE_BATCH_COUNT: u64 = 2048;
/// What a block takes from all returning lanes together, per millisecond of the block interval.
const RETURNING_TRANSACTIONS_PER_MS: u64 = 32;
/// A tenth of the reporting and expected stake may lack a returning lane's batch. A third could be a whole region, whose clients
/// would wait for it.
const RETURNING_LACKING_DIVISOR: u64 = 10;
/// Bounds the delay that validators cause by withholding their reports, or by filling the returning lanes' capacity.
const MAX_RETURN_DELAY_MS: u64 = 4000;
/// Draining lanes take a quarter of a block on equal terms, and more only if the other lanes leave it. A returning region
/// has a lane for each validator, and the others have a few, so equal shares would give it most of each block.
const DRAINING_SHARE_DIVISOR: u64 = 4;

/// C7: the pool refills per height, so with less credit each early block would earn the credit for the next.
pub fn allows_early_block(registry: &Registry) -> bool {
    registry.get_burst_credit() > TARGET_BLOCK_TRANSACTIONS
}

/// What a fresh block may take. It is 0 until the burst pool allows a full batch, or smaller ones could starve it.
pub(crate) fn compute_cut_limit(block_limit: u64) -> u64 {
    if block_limit < MAX_BATCH_TRANSACTIONS as u64 { 0 } else { block_limit }
}

/// C29: what the chain finalizes in `MAX_BLOCK_DURATION_MS`, at the rate of a block that took `duration_ms`.
pub fn compute_timely_limit(transaction_count: u64, duration_ms: u64) -> u64 {
    let limit = transaction_count.saturating_mul(MAX_BLOCK_DURATION_MS).checked_div(duration_ms);
    limit.unwrap_or(u64::MAX).max(MIN_TIMELY_LIMIT)
}

/// Each validator's latest report, with the height at which it arrived. It lists only the lanes that it suspects.
#[derive(Debug, Default)]
pub struct TipReports {
    reports: BTreeMap<ValidatorId, (Height, Vec<HeldTip>)>,
}

#[derive(Debug, Clone, Copy)]
pub struct CutLimits<'a> {
    /// Later batches may not have reached the voters.
    pub max_arrival_ms: u64,
    /// The last batch that the proposer has sent of its own lane.
    pub own_head: LaneCut,
    /// The lanes of which a validator holds nothing, unless it reports otherwise.
    pub returning_lanes: &'a BTreeSet<ValidatorId>,
    /// The returning lanes, and those that still have the backlog of a return.
    pub draining_lanes: &'a BTreeSet<ValidatorId>,
    /// The other validators that a cut of the returning lanes waits for. A far region's reports can arrive after a quorum's.
    pub expected_reporters: &'a [ValidatorId],
    /// The rounds of this height whose proposed block no supermajority prevoted.
    pub failed_block_count: u32,
    /// See [`compute_timely_limit`].
    pub timely_limit: u64,
    /// For an early proposal (C7), the registry after its unfinalized parent.
    pub pending_parent: Option<&'a Registry>,
}

pub struct Cut {
    pub lanes: Vec<LaneCut>,
    /// The block limit left widely held batches out, or the cut exceeds [`TARGET_BLOCK_TRANSACTIONS`]. Such a block
    /// is due early only if [`allows_early_block`] holds.
    pub is_full: bool,
}

/// A lane from which a cut may take more batches.
struct OpenLane<'a> {
    id: ValidatorId,
    lane: &'a Lane,
    is_in_pending_parent: bool,
    next_sequence: u64,
    /// The highest sequence number of the preferred branch that a supermajority may hold.
    last_sequence: u64,
    max_arrival_ms: u64,
    /// Of a returning lane, the highest sequence number that nearly all validators report holding.
    confirmed_sequence: Option<u64>,
}

impl OpenLane<'_> {
    fn get_next_batch(&self) -> Option<(LaneTip, &BatchEntry)> {
        let batch = self.lane.get_preferred(self.next_sequence).filter(|batch| batch.sequence <= self.last_sequence)?;
        let entry = self.lane.get_entry(&batch).filter(|entry| entry.arrival_ms <= self.max_arrival_ms)?;
        self.get_return_limit(entry).is_none_or(|sequence| batch.sequence <= sequence).then_some((batch, entry))
    }

    /// `None` unless the limits of a returning lane apply to `entry`.
    fn get_return_limit(&self, entry: &BatchEntry) -> Option<u64> {
        self.confirmed_sequence.filter(|_| self.max_arrival_ms < entry.arrival_ms.saturating_add(MAX_RETURN_DELAY_MS))
    }
}

impl TipReports {
    /// Replaces the validator's report. `tips` must be in strictly ascending lane order.
    pub fn set_report(&mut self, validator: ValidatorId, height: Height, tips: Vec<HeldTip>) {
        self.reports.insert(validator, (height, tips));
    }

    pub fn remove_reports_below(&mut self, min_height: Height) {
        self.reports.retain(|_, (height, _)| *height >= min_height);
    }

    /// Takes each batch from the lane with the fewest transactions in the cut, so that neither a long backlog nor large
    /// batches can starve another lane.
    pub fn build_cut(&self, membership: &Membership, lanes: &Lanes, limits: CutLimits) -> Cut {
        let mut open_lanes = self.list_open_lanes(membership, lanes, limits);
        // With more lanes than full batches in a block, a fixed order would starve the last ones. A lane waits from its
        // last inclusion, because the oldest batch is always that of the longest backlog.
        open_lanes.sort_by_cached_key(|open| {
            let (_, entry) = open.get_next_batch()?;
            Some((open.is_in_pending_parent, open.lane.last_inclusion.max((entry.ordinal, 0)), entry.ordinal))
        });
        let full_limit =
            limits.pending_parent.map_or(lanes.get_cut_limit(), |parent| compute_cut_limit(parent.get_block_limit()));
        let reduced_limit = full_limit.unbounded_shr(limits.failed_block_count);
        let cut_limit = reduced_limit.max(MAX_BATCH_TRANSACTIONS as u64).min(full_limit).min(limits.timely_limit);
        let (mut tips, mut capacity, mut is_full) = (BTreeMap::new(), cut_limit, false);
        // A large block would delay the live transfers in it.
        let mut returning_capacity = RETURNING_TRANSACTIONS_PER_MS
            .saturating_mul(membership.parameters.block_interval_ms.into())
            .max(MAX_BATCH_TRANSACTIONS as u64);
        let mut draining_capacity = cut_limit / DRAINING_SHARE_DIVISOR;
        let mut turns = BinaryHeap::from_iter((0..open_lanes.len()).map(|index| Reverse((false, 0_u64, index))));
        while let Some(Reverse((is_deferred, taken_count, index))) = turns.pop() {
            let Some(open) = open_lanes.get_mut(index) else { continue };
            let Some((batch, entry)) = open.get_next_batch() else { continue };
            let is_draining = limits.draining_lanes.contains(&open.id);
            if is_draining && draining_capacity == 0 && !is_deferred {
                turns.push(Reverse((true, taken_count, index)));
                continue;
            }
            let count = u64::from(entry.transaction_count);
            if count > capacity {
                is_full = true;
                continue;
            }
            if open.get_return_limit(entry).is_some() {
                let Some(remaining) = returning_capacity.checked_sub(count) else { continue };
                returning_capacity = remaining;
            }
            capacity = capacity.saturating_sub(count);
            draining_capacity = draining_capacity.saturating_sub(if is_draining { count } else { 0 });
            open.next_sequence = batch.sequence.saturating_add(1);
            tips.insert(open.id, batch);
            turns.push(Reverse((is_deferred, taken_count.saturating_add(count), index)));
        }
        is_full |= cut_limit.saturating_sub(capacity) > TARGET_BLOCK_TRANSACTIONS;
        Cut { lanes: tips.into_iter().map(|(lane, tip)| LaneCut { lane, tip }).collect(), is_full }
    }

    fn has_report(&self, reporter: ValidatorId, lane: ValidatorId) -> bool {
        self.reports.get(&reporter).is_some_and(|(_, tips)| tips.binary_search_by_key(&lane, |tip| tip.lane).is_ok())
    }

    fn list_open_lanes<'a>(&self, membership: &Membership, lanes: &'a Lanes, limits: CutLimits) -> Vec<OpenLane<'a>> {
        let mut reports_by_lane = vec![Vec::new(); membership.validators.len()];
        for (reporter, (_, tips)) in &self.reports {
            let stake = membership.sum_validator_stakes([*reporter]);
            for tip in tips {
                if let Some((lane, reports)) =
                    lanes.get_lane(tip.lane).zip(reports_by_lane.get_mut(usize::from(tip.lane)))
                {
                    reports.push((find_held_sequence(lane, tip).unwrap_or(0), stake));
                }
            }
        }
        let total_stake = membership.sum_stake();
        let proposer_stake = membership.get_active(limits.own_head.lane).map_or(0, |proposer| proposer.stake);
        let max_batch_count = compute_max_batch_count(membership, limits.failed_block_count);
        let open_lane = |(id, mut reports): (ValidatorId, Vec<(u64, u64)>)| {
            reports.sort_unstable();
            let held_sequence = find_widely_held(&reports, total_stake, |stake| is_supermajority(stake, total_stake));
            let confirmed_sequence = limits.returning_lanes.contains(&id).then(|| {
                let unreported =
                    limits.expected_reporters.iter().copied().filter(|expected| !self.has_report(*expected, id));
                reports.insert(0, (0, membership.sum_validator_stakes(unreported)));
                let counted_stake: u64 = reports.iter().map(|(_, stake)| *stake).chain([proposer_stake]).sum();
                let min_stake = counted_stake.saturating_sub(counted_stake / RETURNING_LACKING_DIVISOR);
                find_widely_held(&reports, counted_stake, |stake| {
                    stake >= min_stake && is_supermajority(stake, total_stake)
                })
            });
            let sent_sequence = if id == limits.own_head.lane { limits.own_head.tip.sequence } else { u64::MAX };
            let lane = lanes.get_lane(id)?;
            let pending_tip = limits.pending_parent.and_then(|parent| parent.progress.lane_tips.get(usize::from(id)));
            let pending_tip = pending_tip.copied().filter(|tip| *tip != lane.get_finalized());
            let base_sequence = pending_tip.unwrap_or(lane.get_finalized()).sequence;
            pending_tip.is_none_or(|tip| lane.is_preferred(&tip)).then_some(OpenLane {
                id,
                lane,
                is_in_pending_parent: pending_tip.is_some(),
                next_sequence: base_sequence.saturating_add(1),
                last_sequence: held_sequence.min(sent_sequence).min(base_sequence.saturating_add(max_batch_count)),
                max_arrival_ms: limits.max_arrival_ms,
                confirmed_sequence,
            })
        };
        (0..).zip(reports_by_lane).filter_map(open_lane).collect()
    }
}

/// A voter may have to fetch all batches that a block takes from a lane, so each failed block quarters their number.
fn compute_max_batch_count(membership: &Membership, failed_block_count: u32) -> u64 {
    let count = u64::from(membership.parameters.block_interval_ms).clamp(CUT_LANE_BATCH_COUNT, MAX_LANE_BATCHES as u64);
    count.unbounded_shr(failed_block_count.saturating_mul(2)).max(1)
}

/// The highest sequence number whose holders are enough. `reports` are ascending sequence numbers with their stakes,
/// and the rest of `holder_stake` holds everything.
fn find_widely_held(reports: &[(u64, u64)], mut holder_stake: u64, is_enough: impl Fn(u64) -> bool) -> u64 {
    let limiting_report = reports.iter().find(|(_, stake)| {
        holder_stake = holder_stake.saturating_sub(*stake);
        !is_enough(holder_stake)
    });
    limiting_report.map_or(u64::MAX, |(sequence, _)| *sequence)
}

/// The full sequence number of a reported tip, unless it is below the finalized tip or on another branch.
fn find_held_sequence(lane: &Lane, tip: &HeldTip) -> Option<u64> {
    let finalized_sequence = lane.get_finalized().sequence;
    // A report from before the finalized tip wraps around to a negative offset.
    let offset = u64::try_from(tip.sequence.wrapping_sub(finalized_sequence as u32).cast_signed()).ok()?;
    let sequence = finalized_sequence.saturating_add(offset);
    let is_same_branch = match lane.get_preferred(sequence) {
        Some(batch) => tip.fingerprint.is_none() || HeldTip::new(tip.lane, batch) == *tip,
        // A reporter that is ahead cannot be compared. Count it unless the owner has forked.
        None => !lane.was_forked_recently(),
    };
    is_same_branch.then_some(sequence)
}
