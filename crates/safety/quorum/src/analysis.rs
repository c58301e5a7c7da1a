//! How much stake it takes to finalize a wrong root, to fork and to halt.
//!
//! Stake is treated as divisible and nobody swaps, so whole validators may need somewhat more.

use qledger_types::{Membership, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::rule::compute_agreeing_stake;

/// What an adversary needs when one implementation is faulty.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultCost {
    /// The least Byzantine stake that finalizes the implementation's wrong result.
    pub wrong_root_stake: u64,
    /// The least further Byzantine stake that forks when all of the implementation also double-signs.
    pub fork_stake: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Analysis {
    pub total_stake: u64,
    /// Indexed by the faulty implementation's id.
    pub fault_costs: Vec<FaultCost>,
    /// The least stake whose silence stops finality.
    pub halt_stake: u64,
}

pub(crate) fn sum_by_implementation(
    membership: &Membership,
    validators: impl IntoIterator<Item = ValidatorId>,
) -> Vec<u64> {
    let mut stakes = vec![0; membership.implementations.len()];
    for validator in validators.into_iter().filter_map(|id| membership.get_active(id)) {
        if let Some(stake) = stakes.get_mut(usize::from(validator.implementation)) {
            *stake = validator.stake.saturating_add(*stake);
        }
    }
    stakes
}

/// The registered stake of each implementation.
pub fn list_implementation_stakes(membership: &Membership) -> Vec<u64> {
    sum_by_implementation(membership, membership.list_active().map(|(id, _)| id))
}

pub(crate) fn compute_supermajority_stake(total_stake: u64) -> u64 {
    (total_stake.saturating_mul(2) / 3).saturating_add(1)
}

pub(crate) fn compute_supermajority_margin(live_stake: u64, total_stake: u64) -> u64 {
    live_stake.saturating_add(1).saturating_sub(compute_supermajority_stake(total_stake))
}

/// The least stake among the voters of `evaluation` without which Q3 fails.
pub(crate) fn compute_independence_margin(evaluation: &crate::Evaluation) -> u64 {
    let least_stake = evaluation.implementations.iter().map(|tally| tally.independent_stake).min();
    least_stake.unwrap_or(0).saturating_add(1).saturating_sub(evaluation.total_stake.div_ceil(3))
}

/// For each implementation, the least stake among the `live` validators without which it no longer agrees.
pub(crate) fn list_implementation_margins(
    membership: &Membership,
    live: impl IntoIterator<Item = ValidatorId>,
) -> Vec<u64> {
    let total_stake = membership.sum_stake();
    (list_implementation_stakes(membership).into_iter().zip(sum_by_implementation(membership, live)))
        .map(|(stake, live_stake)| {
            live_stake.saturating_add(1).saturating_sub(compute_agreeing_stake(
                &membership.parameters,
                stake,
                total_stake,
            ))
        })
        .collect()
}

/// The least stake without which fewer than `required_count` of the implementations with these `margins` agree.
pub(crate) fn compute_agreement_margin(mut margins: Vec<u64>, required_count: u8) -> u64 {
    margins.sort_unstable();
    let silenced_count = margins.len().saturating_add(1).saturating_sub(required_count.into());
    margins.into_iter().take(silenced_count).sum()
}

/// The least stake among the distinct `live` validators whose silence stops finality, or 0 if they are no quorum.
pub fn compute_live_margin(membership: &Membership, live: impl IntoIterator<Item = ValidatorId>) -> u64 {
    let live = Vec::from_iter(live);
    let margins = list_implementation_margins(membership, live.iter().copied());
    compute_supermajority_margin(membership.sum_validator_stakes(live), membership.sum_stake())
        .min(compute_agreement_margin(margins, membership.parameters.min_implementations))
}

/// `membership` must allow a quorum.
pub fn analyze_membership(membership: &Membership) -> Analysis {
    let (stakes, total_stake) = (list_implementation_stakes(membership), membership.sum_stake());
    let get_stake = |index: usize| stakes.get(index).copied().unwrap_or(0);
    let compute_required_stake = |index| compute_agreeing_stake(&membership.parameters, get_stake(index), total_stake);
    let list_members = |set: u32| (0..stakes.len()).filter(move |index| set & (1 << index) != 0);
    let agreeing_sets: Vec<u32> = (0..1_u32 << stakes.len())
        .filter(|set| set.count_ones() == u32::from(membership.parameters.min_implementations))
        .filter(|set| list_members(*set).all(|index| compute_required_stake(index) <= get_stake(index)))
        .collect();

    let compute_cost = |faulty: usize| {
        let list_others = |set: u32| list_members(set).filter(move |index| *index != faulty);
        // The stake outside the faulty implementation that a quorum with this agreeing set needs.
        let sum_outside = |set: u32| {
            let diversity_stake: u64 = list_others(set).map(compute_required_stake).sum();
            diversity_stake.max(compute_supermajority_stake(total_stake).saturating_sub(get_stake(faulty)))
        };
        let sum_double_signers = |left: u32, right: u32| {
            let shared: u64 = list_others(left & right)
                .map(|index| compute_required_stake(index).saturating_mul(2).saturating_sub(get_stake(index)))
                .sum();
            shared.max(
                sum_outside(left)
                    .saturating_add(sum_outside(right))
                    .saturating_sub(total_stake.saturating_sub(get_stake(faulty))),
            )
        };
        let pairs = agreeing_sets.iter().flat_map(|left| agreeing_sets.iter().map(move |right| (*left, *right)));
        let outside_stake = agreeing_sets.iter().map(|set| sum_outside(*set)).min().unwrap_or(total_stake);
        FaultCost {
            wrong_root_stake: outside_stake.max(total_stake.div_ceil(3)),
            fork_stake: pairs.map(|(left, right)| sum_double_signers(left, right)).min().unwrap_or(total_stake),
        }
    };
    Analysis {
        total_stake,
        fault_costs: (0..stakes.len()).map(compute_cost).collect(),
        halt_stake: compute_live_margin(membership, membership.list_active().map(|(id, _)| id)),
    }
}
