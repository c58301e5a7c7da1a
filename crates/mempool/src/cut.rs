//! A proposer's choice of lane tips: only what a supermajority reports holding, so that few validators must fetch.

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_types::{HeldTip, LaneCut, MAX_BLOCK_TRANSACTIONS, Membership, ValidatorId};

use crate::{Lane, Lanes};

/// Older reports still count towards a cut, but a proposer waits briefly for newer ones.
const REPORT_FRESHNESS_MS: u64 = 500;

#[derive(Debug, Default)]
pub struct TipReports {
    reports: BTreeMap<ValidatorId, (u64, Vec<HeldTip>)>,
}

pub struct Cut {
    pub lanes: Vec<LaneCut>,
    /// The block limit left widely held batches out.
    pub is_full: bool,
}

impl TipReports {
    /// Replaces the validator's report. `tips` must be in strictly ascending lane order.
    pub fn set_report(&mut self, validator: ValidatorId, now_ms: u64, tips: Vec<HeldTip>) {
        self.reports.insert(validator, (now_ms, tips));
    }

    pub fn has_fresh_supermajority(&self, membership: &Membership, now_ms: u64) -> bool {
        let fresh = self.reports.iter().filter(|(_, (time_ms, _))| time_ms + REPORT_FRESHNESS_MS >= now_ms);
        let stake = membership.sum_validator_stakes(fresh.map(|(id, _)| *id));
        is_supermajority(stake, membership.sum_stake())
    }

    /// Takes one batch from each lane in turn, so that a long backlog in one lane cannot starve the others.
    pub fn build_cut(&self, membership: &Membership, lanes: &Lanes) -> Cut {
        let mut open = self.list_widely_held(membership, lanes);
        let (mut tips, mut room, mut is_full) = (BTreeMap::new(), MAX_BLOCK_TRANSACTIONS as u64, false);
        let mut offset = 0;
        while !open.is_empty() {
            offset += 1;
            open.retain(|(id, lane, last_sequence)| {
                let sequence = lane.get_finalized().sequence + offset;
                let Some(batch) = lane.get_on_chain(sequence).filter(|_| sequence <= *last_sequence) else {
                    return false;
                };
                let count = lane.get_entry(&batch).map_or(0, |entry| u64::from(entry.transaction_count));
                if count > room {
                    is_full = true;
                    return false;
                }
                room -= count;
                tips.insert(*id, batch);
                true
            });
        }
        Cut { lanes: tips.into_iter().map(|(lane, tip)| LaneCut { lane, tip }).collect(), is_full }
    }

    /// Each lane with the highest sequence number of its preferred branch that a supermajority holds.
    fn list_widely_held<'a>(&self, membership: &Membership, lanes: &'a Lanes) -> Vec<(ValidatorId, &'a Lane, u64)> {
        let mut holdings = vec![Vec::new(); membership.validators.len()];
        for (reporter, (_, tips)) in &self.reports {
            let stake = membership.validators[usize::from(*reporter)].stake;
            for tip in tips {
                let Some(lane) = lanes.get_lane(tip.lane) else { continue };
                let finalized_sequence = lane.get_finalized().sequence;
                // A report from before the finalized tip wraps around to a negative offset.
                let Ok(offset) = u64::try_from(tip.sequence.wrapping_sub(finalized_sequence as u32).cast_signed())
                else {
                    continue;
                };
                let sequence = finalized_sequence + offset;
                let is_same_branch = match lane.get_on_chain(sequence) {
                    Some(batch) => tip.fingerprint.is_none() || HeldTip::new(tip.lane, batch) == *tip,
                    // A reporter that is ahead cannot be compared. Count it unless the owner has forked.
                    None => !lane.was_forked_recently(),
                };
                if is_same_branch {
                    holdings[usize::from(tip.lane)].push((sequence, stake));
                }
            }
        }
        let total_stake = membership.sum_stake();
        let mut widely_held: Vec<_> = ((0..).zip(holdings))
            .filter_map(|(id, mut holders)| {
                holders.sort_unstable();
                let mut sum = 0;
                let (sequence, _) = holders.into_iter().rev().find(|(_, stake)| {
                    sum += stake;
                    is_supermajority(sum, total_stake)
                })?;
                Some((id, lanes.get_lane(id)?, sequence))
            })
            .collect();
        // With more lanes than full batches in a block, a fixed order would starve the last ones.
        widely_held.sort_by_key(|(_, lane, _)| {
            lane.get_on_chain(lane.get_finalized().sequence + 1).and_then(|batch| Some(lane.get_entry(&batch)?.ordinal))
        });
        widely_held
    }
}
