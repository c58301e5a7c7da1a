//! A proposer's choice of lane tips: what it holds, unless a third of the stake has reported lacking it (C29).

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_types::{Height, HeldTip, LaneCut, LaneTip, Membership, ValidatorId};

use crate::{BatchEntry, Lane, Lanes};

/// About 50 ms of execution. A larger block does not wait for its due time (C7).
pub const TARGET_BLOCK_TRANSACTIONS: u64 = 32_768;

/// Each validator's latest report, with the height at which it arrived. It lists only the lanes that it suspects.
#[derive(Debug, Default)]
pub struct TipReports {
    reports: BTreeMap<ValidatorId, (Height, Vec<HeldTip>)>,
}

#[derive(Debug, Clone, Copy)]
pub struct CutLimits {
    /// Later batches may not have reached the voters.
    pub max_arrival_ms: u64,
    /// The last batch that the proposer has sent of its own lane.
    pub own_head: LaneCut,
}

pub struct Cut {
    pub lanes: Vec<LaneCut>,
    /// The block limit left widely held batches out, or the cut exceeds [`TARGET_BLOCK_TRANSACTIONS`].
    pub is_full: bool,
}

/// A lane from which a cut may take more batches.
struct OpenLane<'a> {
    id: ValidatorId,
    lane: &'a Lane,
    next_sequence: u64,
    /// The highest sequence number of the preferred branch that a supermajority may hold.
    last_sequence: u64,
    max_arrival_ms: u64,
}

impl OpenLane<'_> {
    fn get_next_batch(&self) -> Option<(LaneTip, &BatchEntry)> {
        let batch = self.lane.get_preferred(self.next_sequence).filter(|batch| batch.sequence <= self.last_sequence)?;
        Some((batch, self.lane.get_entry(&batch).filter(|entry| entry.arrival_ms <= self.max_arrival_ms)?))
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

    /// Takes one batch from each lane in turn, so that a long backlog in one lane cannot starve the others.
    pub fn build_cut(&self, membership: &Membership, lanes: &Lanes, limits: CutLimits) -> Cut {
        let mut open_lanes = self.list_open_lanes(membership, lanes, limits);
        // With more lanes than full batches in a block, a fixed order would starve the last ones.
        open_lanes.sort_by_cached_key(|open| open.get_next_batch().map(|(_, entry)| entry.ordinal));
        let (mut tips, mut capacity, mut is_full) = (BTreeMap::new(), lanes.get_cut_limit(), false);
        while !open_lanes.is_empty() {
            open_lanes.retain_mut(|open| {
                let Some((batch, entry)) = open.get_next_batch() else { return false };
                let count = u64::from(entry.transaction_count);
                if count > capacity {
                    is_full = true;
                    return false;
                }
                capacity = capacity.saturating_sub(count);
                open.next_sequence = batch.sequence.saturating_add(1);
                tips.insert(open.id, batch);
                true
            });
        }
        is_full |= lanes.get_cut_limit().saturating_sub(capacity) > TARGET_BLOCK_TRANSACTIONS;
        Cut { lanes: tips.into_iter().map(|(lane, tip)| LaneCut { lane, tip }).collect(), is_full }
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
        let open_lane = |(id, mut reports): (ValidatorId, Vec<(u64, u64)>)| {
            reports.sort_unstable();
            let mut holder_stake = total_stake;
            let limiting_report = reports.into_iter().find(|(_, stake)| {
                holder_stake = holder_stake.saturating_sub(*stake);
                !is_supermajority(holder_stake, total_stake)
            });
            let sent_sequence = if id == limits.own_head.lane { limits.own_head.tip.sequence } else { u64::MAX };
            let lane = lanes.get_lane(id).filter(|lane| lane.next_cut_ms <= limits.max_arrival_ms)?;
            Some(OpenLane {
                id,
                lane,
                next_sequence: lane.get_finalized().sequence.saturating_add(1),
                last_sequence: limiting_report.map_or(sent_sequence, |(sequence, _)| sequence.min(sent_sequence)),
                max_arrival_ms: limits.max_arrival_ms,
            })
        };
        (0..).zip(reports_by_lane).filter_map(open_lane).collect()
    }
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
