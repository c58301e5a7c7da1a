//! The one function that decides whether votes form a quorum.

use qledger_types::{
    Declaration, ImplementationId, ImplementationSet, MAX_IMPLEMENTATIONS, Membership, Parameters, ValidatorId, Vote,
};
use serde::{Deserialize, Serialize};

use crate::analysis::sum_by_implementation;

/// An implementation agrees only with at least 1/50 (2%) of all stake, so that an empty one cannot pass Q2.
pub const IMPLEMENTATION_FLOOR_DIVISOR: u64 = 50;

/// The least number of other implementations that must agree for a standing vote to count (SW1).
pub(crate) const MIN_STANDING_IMPLEMENTATIONS: u8 = 3;

pub fn is_supermajority(stake: u64, total_stake: u64) -> bool {
    3 * u128::from(stake) > 2 * u128::from(total_stake)
}

/// A third of all stake includes an honest validator.
pub fn is_at_least_one_third(stake: u64, total_stake: u64) -> bool {
    3 * u128::from(stake) >= u128::from(total_stake)
}

/// The least voted stake with which an implementation of `registered_stake` agrees (Q2).
pub fn compute_agreeing_stake(parameters: &Parameters, registered_stake: u64, total_stake: u64) -> u64 {
    let share = parameters.implementation_quorum;
    let own_share =
        (u128::from(registered_stake).saturating_mul(u128::from(share.numerator))).div_ceil(share.denominator.into());
    u64::try_from(own_share).unwrap_or(u64::MAX).max(total_stake.div_ceil(IMPLEMENTATION_FLOOR_DIVISOR)).max(1)
}

/// What the rule needs from one verified vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Voter {
    pub validator: ValidatorId,
    /// From the vote's operator-signed declaration, if it carries one.
    pub declared_implementation: Option<ImplementationId>,
    /// The declaration is a standing one (SW1).
    pub is_standing: bool,
    pub attested: ImplementationSet,
}

impl Voter {
    /// The most that `validator` could contribute without a swap: it attests every implementation.
    pub fn assume_best_case(validator: ValidatorId) -> Self {
        Self { validator, declared_implementation: None, is_standing: false, attested: ImplementationSet(u8::MAX) }
    }

    /// Like [`Self::assume_best_case`], for a vote that carries `declaration`.
    pub fn assume_declared(validator: ValidatorId, declaration: Option<Declaration>) -> Self {
        Self {
            declared_implementation: declaration.map(|declaration| declaration.implementation),
            is_standing: declaration.is_some_and(|declaration| declaration.is_standing()),
            ..Self::assume_best_case(validator)
        }
    }

    /// The same voter, if the programs in `unusable` cannot be its cross-checks.
    pub fn exclude_cross_checks(self, membership: &Membership, unusable: ImplementationSet) -> Self {
        let Some(validator) = membership.get_active(self.validator).filter(|_| unusable.0 != 0) else { return self };
        let candidates = crate::plan_cross_checks(membership, self.validator).candidates.into_iter();
        // After a swap, the former implementation is a candidate only if it keeps stake.
        let keeps_stake = |former: &ImplementationId| {
            self.is_standing
                || membership.list_active().any(|(id, other)| id != self.validator && other.implementation == *former)
        };
        let former = Some(validator.implementation).filter(keeps_stake);
        let usable = candidates.chain(former).filter(|id| !unusable.contains(*id));
        let primary = self.declared_implementation.unwrap_or(validator.implementation);
        Self { attested: usable.chain([primary]).collect(), ..self }
    }
}

impl From<&Vote> for Voter {
    fn from(vote: &Vote) -> Self {
        let declared_implementation = vote.declaration.as_ref().map(|declaration| declaration.implementation);
        let is_standing = vote.declaration.as_ref().is_some_and(|declaration| declaration.is_standing());
        Self { validator: vote.validator, declared_implementation, is_standing, attested: vote.attested }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ImplementationTally {
    /// The implementation's stake, after the declarations of these voters.
    pub registered_stake: u64,
    pub voted_stake: u64,
    /// Whether the implementation counts towards Q2.
    pub agrees: bool,
    /// The stake of the voters that attest some other implementation (Q3).
    pub independent_stake: u64,
}

/// The outcome of each clause, with the figures behind it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Evaluation {
    pub total_stake: u64,
    pub voted_stake: u64,
    /// Indexed by implementation id.
    pub implementations: Vec<ImplementationTally>,
    /// Q1.
    pub has_supermajority: bool,
    /// Q2.
    pub has_diversity: bool,
    /// Q3.
    pub has_independence: bool,
}

impl Evaluation {
    pub fn is_quorum(&self) -> bool {
        self.has_supermajority && self.has_diversity && self.has_independence
    }

    pub fn lacks_only_independence(&self) -> bool {
        self.has_supermajority && self.has_diversity && !self.has_independence
    }

    pub fn list_failed_clauses(&self) -> Vec<&'static str> {
        [(self.has_supermajority, "Q1"), (self.has_diversity, "Q2"), (self.has_independence, "Q3")]
            .into_iter()
            .filter_map(|(holds, name)| (!holds).then_some(name))
            .collect()
    }
}

/// The implementations that agree among the distinct `voters` by registry stake alone: no declaration moves any stake.
pub fn list_agreeing_by_registry(membership: &Membership, voters: &[Voter]) -> ImplementationSet {
    let runs_registered = |voter: &&Voter| {
        membership.get_active(voter.validator).is_some_and(|validator| {
            !voter.is_standing
                && voter.declared_implementation.is_none_or(|declared| declared == validator.implementation)
                && voter.attested.contains(validator.implementation)
        })
    };
    let voted_stakes =
        sum_by_implementation(membership, voters.iter().filter(runs_registered).map(|voter| voter.validator));
    let total_stake = membership.sum_stake();
    (voted_stakes.into_iter().zip(crate::list_implementation_stakes(membership)).take(MAX_IMPLEMENTATIONS).zip(0..))
        .filter(|((voted, registered), _)| {
            *voted >= compute_agreeing_stake(&membership.parameters, *registered, total_stake)
        })
        .map(|(_, id)| id)
        .collect()
}

/// SW1: whether a standing vote of a validator of `registered` counts, given [`list_agreeing_by_registry`].
pub fn permits_standing_vote(
    membership: &Membership,
    agreeing: ImplementationSet,
    registered: ImplementationId,
) -> bool {
    let required_count = membership.parameters.min_implementations.max(MIN_STANDING_IMPLEMENTATIONS);
    agreeing.list_members().filter(|id| *id != registered).count() >= usize::from(required_count)
}

/// Applies Q1 to Q3 to distinct `voters` for one value. Voters that [`crate::verify_vote`] would refuse for their
/// validator or implementation are ignored.
pub fn evaluate_quorum(membership: &Membership, voters: impl IntoIterator<Item = Voter>) -> Evaluation {
    // No sum saturates, because the registry limits the total stake to `MAX_TOTAL_STAKE`.
    let stakes = crate::list_implementation_stakes(membership).into_iter().take(MAX_IMPLEMENTATIONS);
    let mut implementations: Vec<_> =
        stakes.map(|registered_stake| ImplementationTally { registered_stake, ..Default::default() }).collect();
    let mut voted_stake = 0_u64;
    let voters = Vec::from_iter(voters);
    let agreeing_by_registry = std::cell::LazyCell::new(|| list_agreeing_by_registry(membership, &voters));
    for voter in &voters {
        let Some(validator) = membership.get_active(voter.validator) else { continue };
        let implementation = voter.declared_implementation.unwrap_or(validator.implementation);
        let tally = implementations.get_mut(usize::from(implementation));
        let Some(tally) = tally.filter(|_| voter.attested.contains(implementation)) else { continue };
        if !voter.is_standing {
            tally.voted_stake = tally.voted_stake.saturating_add(validator.stake);
            tally.registered_stake = tally.registered_stake.saturating_add(validator.stake);
            if let Some(former) = implementations.get_mut(usize::from(validator.implementation)) {
                former.registered_stake = former.registered_stake.saturating_sub(validator.stake);
            }
        } else if !permits_standing_vote(membership, *agreeing_by_registry, validator.implementation) {
            continue;
        }
        voted_stake = voted_stake.saturating_add(validator.stake);
        for (id, tally) in (0..).zip(&mut implementations) {
            if voter.attested.contains_other_than(id) {
                tally.independent_stake = tally.independent_stake.saturating_add(validator.stake);
            }
        }
    }

    let total_stake = membership.sum_stake();
    for tally in &mut implementations {
        tally.agrees =
            tally.voted_stake >= compute_agreeing_stake(&membership.parameters, tally.registered_stake, total_stake);
    }
    let agreeing_count = implementations.iter().filter(|tally| tally.agrees).count();
    Evaluation {
        total_stake,
        voted_stake,
        has_supermajority: is_supermajority(voted_stake, total_stake),
        has_diversity: agreeing_count >= usize::from(membership.parameters.min_implementations),
        has_independence: implementations
            .iter()
            .all(|tally| is_at_least_one_third(tally.independent_stake, total_stake)),
        implementations,
    }
}

/// Whether these distinct validators would form a quorum if they all voted alike and cross-checked.
pub fn can_form_quorum(membership: &Membership, validators: impl IntoIterator<Item = ValidatorId>) -> bool {
    evaluate_quorum(membership, validators.into_iter().map(Voter::assume_best_case)).is_quorum()
}
