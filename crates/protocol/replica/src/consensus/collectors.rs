//! The collectors of a height, and the order in which this node subscribes to them (R1, R3).

use std::collections::BTreeMap;

use qledger_types::{Height, Membership, ValidatorId};

/// One collector is replaced after this many heights, so that measured delays stay useful.
const REPLACEMENT_HEIGHTS: u64 = 16;
const MIN_COLLECTOR_COUNT: usize = 3;
/// With fewer, one of four regions often has no collector, and its certificates take a second wide-area hop.
const REGIONAL_COLLECTOR_COUNT: usize = 16;
/// Limits the draws when a few validators hold most of the stake.
const DRAWS_PER_COLLECTOR: usize = 4;
/// The fractional part of the square root of 2, times 2^64. Its multiples spread evenly, and differ from the proposers'.
const DRAW_STEP: u64 = 0x6A09_E667_F3BC_C909;

/// R1.
pub fn list_collectors(membership: &Membership, height: Height) -> Vec<ValidatorId> {
    let mut total_stake = 0_u64;
    let unjailed = membership.list_active().filter(|(_, validator)| !validator.is_jailed());
    let cumulative_stakes = Vec::from_iter(unjailed.map(|(id, validator)| {
        total_stake = total_stake.saturating_add(validator.stake);
        (total_stake, id)
    }));
    let regional_count = (cumulative_stakes.len().saturating_sub(1) / 3).min(REGIONAL_COLLECTOR_COUNT);
    let collector_count =
        (cumulative_stakes.len().isqrt().saturating_mul(2) / 3).max(regional_count).max(MIN_COLLECTOR_COUNT);
    let mut collectors = Vec::new();
    for draw in (height / REPLACEMENT_HEIGHTS..).take(collector_count.saturating_mul(DRAWS_PER_COLLECTOR)) {
        let offset = (u128::from(draw.wrapping_mul(DRAW_STEP)).saturating_mul(total_stake.into()) >> 64) as u64;
        let drawn = cumulative_stakes.get(cumulative_stakes.partition_point(|(stake, _)| *stake <= offset));
        collectors.extend(drawn.map(|(_, id)| *id).filter(|id| !collectors.contains(id)));
    }
    collectors.truncate(collector_count);
    collectors
}

/// How a collector has served this node. Better ones sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Delivery {
    Unmeasured,
    /// The mean time by which its precommit certificates followed this node's decisions.
    Delayed {
        delay_ms: u64,
    },
    /// It did not answer the latest subscription.
    Missing,
}

/// The current collectors other than this node.
#[derive(Default)]
pub(super) struct CollectorRanking(BTreeMap<ValidatorId, Delivery>);

impl CollectorRanking {
    pub fn set_collectors(&mut self, collectors: impl Iterator<Item = ValidatorId>) {
        self.0 = collectors.map(|id| (id, self.0.get(&id).copied().unwrap_or(Delivery::Unmeasured))).collect();
    }

    pub fn list_collectors(&self) -> impl ExactSizeIterator<Item = ValidatorId> {
        self.0.keys().copied()
    }

    pub fn list_responsive(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.iter().filter(|(_, delivery)| **delivery != Delivery::Missing).map(|(id, _)| *id)
    }

    /// Best first. Ties are broken differently for each `own_id`, which spreads the subscribers.
    pub fn list_ranked(&self, own_id: ValidatorId) -> Vec<ValidatorId> {
        let mut ranked = Vec::from_iter(self.list_collectors());
        ranked.rotate_left(usize::from(own_id).checked_rem(self.0.len()).unwrap_or(0));
        ranked.sort_by_key(|id| self.0.get(id));
        ranked
    }

    pub fn record_delay(&mut self, collector: ValidatorId, sample_ms: u64) {
        self.0.entry(collector).and_modify(|delivery| {
            let previous_ms = if let Delivery::Delayed { delay_ms } = *delivery { delay_ms } else { sample_ms };
            *delivery = Delivery::Delayed { delay_ms: previous_ms.midpoint(sample_ms) };
        });
    }

    pub fn record_missing(&mut self, collector: ValidatorId) {
        self.0.entry(collector).and_modify(|delivery| *delivery = Delivery::Missing);
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Hash;
    use qledger_types::testing::build_genesis;

    use super::*;

    #[test]
    fn one_of_sixteen_collectors_is_replaced_at_a_time() {
        let stakes = Vec::from_iter((0..320).map(|index| ((index % 4) as u8, 10)));
        let membership = build_genesis(&stakes, Hash::ZERO, 1).build_membership();
        let [first, last, next] = [16, 31, 32].map(|height| list_collectors(&membership, height));
        assert_eq!((first.len(), &first, &first[1..]), (16, &last, &next[..15]));
    }

    #[test]
    fn new_collectors_rank_first_and_missing_ones_last() {
        let mut ranking = CollectorRanking::default();
        ranking.set_collectors(0..4);
        ranking.record_missing(1);
        [(0, 0), (2, 30), (3, 5)].into_iter().for_each(|(id, delay_ms)| ranking.record_delay(id, delay_ms));
        ranking.set_collectors(1..5);
        assert_eq!(ranking.list_ranked(9), [4, 3, 2, 1]);
    }
}
