//! Which cross-check executors a validator keeps warm.

use qledger_types::{ImplementationId, Membership, ValidatorId};

use crate::{is_at_least_one_third, is_supermajority, list_implementation_stakes};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CrossCheckPlan {
    /// The other implementations that hold stake, best first. The first is also the best target for a swap.
    pub candidates: Vec<ImplementationId>,
    /// How many of them to keep warm.
    pub warm_count: usize,
}

/// Plans for one active validator. Validators of one implementation spread over the others, so that swapping
/// each to its first candidate leaves the stake as even as possible.
pub fn plan_cross_checks(membership: &Membership, validator: ValidatorId) -> CrossCheckPlan {
    let Some(primary) = membership.validators.get(usize::from(validator)).map(|own| own.implementation) else {
        return CrossCheckPlan { candidates: Vec::new(), warm_count: 0 };
    };
    let stakes = list_implementation_stakes(membership);
    let total_stake = membership.sum_stake();
    let mut others: Vec<(u64, ImplementationId)> =
        stakes.iter().copied().zip(0..).filter(|(stake, id)| *id != primary && *stake > 0).collect();
    // No cross-check helps after a loss that breaks Q1.
    let survivable = others
        .iter()
        .map(|(stake, _)| *stake)
        .filter(|stake| is_supermajority(total_stake.saturating_sub(*stake), total_stake));
    let largest_other = survivable.max().unwrap_or(0);
    let other_stake: u64 = others.iter().map(|(stake, _)| stake).sum();
    let is_needed = !is_at_least_one_third(other_stake.saturating_sub(largest_other), total_stake);

    let mut candidates = Vec::new();
    for (id, member) in membership.list_active().filter(|(_, member)| member.implementation == primary) {
        others.sort_unstable();
        if id == validator {
            candidates = others.iter().map(|(_, implementation)| *implementation).collect();
        }
        if let Some((stake, _)) = others.first_mut() {
            *stake = stake.saturating_add(member.stake);
        }
    }
    if candidates.is_empty() {
        candidates = (0..).take(stakes.len()).filter(|id| *id != primary).collect();
    }
    // If even the best spread leaves one implementation above two thirds, Q3 needs a cross-check after the swap too.
    let needs_second = others.iter().any(|(stake, _)| is_supermajority(*stake, total_stake));
    let warm_count = if is_needed { usize::from(needs_second).saturating_add(1) } else { 0 };
    CrossCheckPlan { warm_count: warm_count.min(candidates.len()), candidates }
}
