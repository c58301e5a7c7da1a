//! Restores the lanes' buckets from the peers' reports, so that neither a restart nor a lost disk refills them (C32).

use std::collections::BTreeMap;

use qledger_quorum::is_at_least_one_third;
use qledger_types::{QuotaUsage, ValidatorId};

use crate::Lanes;

#[derive(Debug, Default)]
pub struct QuotaReports {
    /// By lane and reporter. Each count includes the refill up to its arrival, so counts of different ages compare.
    counts: BTreeMap<ValidatorId, BTreeMap<ValidatorId, i64>>,
}

impl QuotaReports {
    /// Raises each lane's usage to the highest that a third of the stake, and so one honest validator, has reported.
    pub fn apply_report(&mut self, lanes: &mut Lanes, reporter: ValidatorId, report: &[QuotaUsage]) {
        let (refill_count, total_stake) = (lanes.count_total_refill(), lanes.get_membership().sum_stake());
        for QuotaUsage { lane, finalized_count } in report {
            if lanes.get_lane(*lane).is_none() {
                continue;
            }
            let counts = self.counts.entry(*lane).or_default();
            counts.insert(reporter, finalized_count.saturating_add(refill_count));
            let own_count = lanes.compute_usage(*lane).saturating_add(refill_count);
            let mut higher: Vec<_> = counts.iter().filter(|(_, count)| **count > own_count).collect();
            higher.sort_unstable_by_key(|(_, count)| std::cmp::Reverse(**count));
            let mut stake = 0_u64;
            let confirmed = higher.into_iter().find(|(id, _)| {
                stake = stake.saturating_add(lanes.get_membership().sum_validator_stakes([**id]));
                is_at_least_one_third(stake, total_stake)
            });
            if let Some((_, count)) = confirmed {
                lanes.charge_lane(*lane, count.abs_diff(own_count));
            }
        }
    }
}
