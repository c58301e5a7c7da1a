//! Which of the two signature verifiers each validator runs, so that every quorum needs both (`spec/verifiers.md`).

use qledger_types::{Membership, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::analysis::compute_supermajority_stake;
use crate::is_supermajority;

/// The verifiers that must accept a signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verifiers {
    First,
    Second,
    Both,
}

impl Verifiers {
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Both
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::First => "first",
            Self::Second => "second",
            Self::Both => "both",
        }
    }
}

/// SV2. The rule ignores implementations, because a swap changes those without a block.
pub fn assign_verifiers(membership: &Membership) -> impl Iterator<Item = (ValidatorId, Verifiers)> {
    let (total_stake, mut lower_stake) = (membership.sum_stake(), 0_u64);
    membership.list_active().map(move |(id, validator)| {
        let higher_stake = total_stake.saturating_sub(lower_stake).saturating_sub(validator.stake);
        let side = if lower_stake <= higher_stake { Verifiers::First } else { Verifiers::Second };
        let side_stake = lower_stake.min(higher_stake).saturating_add(validator.stake);
        lower_stake = lower_stake.saturating_add(validator.stake);
        (id, if is_supermajority(side_stake, total_stake) { Verifiers::Both } else { side })
    })
}

/// What a forged payment takes if one verifier accepts it. Stake is treated as divisible.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgeryCost {
    pub faulty_verifier: Verifiers,
    /// The stake that is assigned only that verifier.
    pub exclusive_stake: u64,
    /// The least Byzantine stake that finalizes the payment, with the assigned verifiers.
    pub assigned_stake: u64,
    /// The same, if every validator runs both.
    pub series_stake: u64,
}

/// Uses Q1 alone, so the figures hold under any swaps.
pub fn compute_forgery_costs(membership: &Membership) -> [ForgeryCost; 2] {
    let series_stake = compute_supermajority_stake(membership.sum_stake());
    [Verifiers::First, Verifiers::Second].map(|faulty_verifier| {
        let exclusive = assign_verifiers(membership).filter(|(_, verifiers)| *verifiers == faulty_verifier);
        let exclusive_stake = membership.sum_validator_stakes(exclusive.map(|(id, _)| id));
        let assigned_stake = series_stake.saturating_sub(exclusive_stake);
        ForgeryCost { faulty_verifier, exclusive_stake, assigned_stake, series_stake }
    })
}
