//! Q1 to Q3, written from the specification. It shares no code with `qledger-quorum`.

use std::collections::BTreeMap;

use qledger_types::{ImplementationId, Membership, ValidatorId, Vote};

#[derive(Debug, Clone, Copy)]
pub struct Support {
    pub declared: Option<ImplementationId>,
    pub is_standing: bool,
    /// Bit `i` stands for implementation `i`.
    pub attested: u8,
}

impl From<&Vote> for Support {
    fn from(vote: &Vote) -> Self {
        Self {
            declared: vote.declaration.as_ref().map(|signed| signed.implementation),
            is_standing: vote.declaration.as_ref().is_some_and(|signed| signed.sequence == 0),
            attested: vote.attested.0,
        }
    }
}

pub type Supporters = BTreeMap<ValidatorId, Support>;

/// SW1: the implementations that agree by registry stake alone.
fn list_agreeing_by_registry(membership: &Membership, supporters: &Supporters) -> Vec<ImplementationId> {
    let share = membership.parameters.implementation_quorum;
    let is_agreeing = |implementation: &ImplementationId| {
        let is_counted = |vote: &Support| {
            !vote.is_standing
                && vote.declared.is_none_or(|id| id == *implementation)
                && vote.attested >> implementation & 1 == 1
        };
        let (mut registered_stake, mut voted_stake) = (0, 0);
        for (id, validator) in membership.list_active().filter(|(_, member)| member.implementation == *implementation) {
            registered_stake += validator.stake;
            voted_stake += if supporters.get(&id).is_some_and(is_counted) { validator.stake } else { 0 };
        }
        voted_stake * u64::from(share.denominator) >= registered_stake * u64::from(share.numerator)
            && voted_stake * 100 >= membership.sum_stake() * 2
    };
    (0..membership.implementations.len() as ImplementationId).filter(is_agreeing).collect()
}

pub fn is_quorum(membership: &Membership, supporters: &Supporters) -> bool {
    let agreeing_by_registry = std::cell::LazyCell::new(|| list_agreeing_by_registry(membership, supporters));
    let permits_standing = |registered: ImplementationId| {
        let other_count = agreeing_by_registry.iter().filter(|id| **id != registered).count();
        other_count >= usize::from(membership.parameters.min_implementations.max(3))
    };
    // One `(stake, implementation, attested)` per validator; `attested` is 0 unless its vote counts.
    let rows: Vec<(u64, ImplementationId, u8)> = (membership.list_active())
        .map(|(id, validator)| {
            let vote = supporters
                .get(&id)
                .filter(|vote| !vote.is_standing || permits_standing(validator.implementation))
                .map(|vote| (vote.declared.unwrap_or(validator.implementation), vote.attested));
            let counted = vote.filter(|(implementation, attested)| attested >> implementation & 1 == 1);
            let (implementation, attested) = counted.unwrap_or((validator.implementation, 0));
            (validator.stake, implementation, attested)
        })
        .collect();
    let sum_stake = |is_selected: &dyn Fn(ImplementationId, u8) -> bool| -> u64 {
        rows.iter().filter(|row| is_selected(row.1, row.2)).map(|row| row.0).sum()
    };
    let total_stake = sum_stake(&|_, _| true);
    let share = membership.parameters.implementation_quorum;
    let mut implementations = 0..membership.implementations.len() as ImplementationId;
    let agreeing = implementations.clone().filter(|id| {
        let registered_stake = sum_stake(&|implementation, _| implementation == *id);
        let voted_stake = sum_stake(&|implementation, attested| implementation == *id && attested != 0);
        voted_stake * u64::from(share.denominator) >= registered_stake * u64::from(share.numerator)
            && voted_stake * 100 >= total_stake * 2
    });
    sum_stake(&|_, attested| attested != 0) * 3 > total_stake * 2
        && agreeing.count() >= usize::from(membership.parameters.min_implementations)
        && implementations.all(|id| sum_stake(&|_, attested| attested & !(1 << id) != 0) * 3 >= total_stake)
}

/// Whether the selected validators hold under a third of the stake.
pub fn is_under_one_third(membership: &Membership, is_selected: impl Fn(ValidatorId) -> bool) -> bool {
    let selected = membership.list_active().filter(|(id, _)| is_selected(*id));
    selected.map(|(_, validator)| validator.stake).sum::<u64>() * 3 < membership.sum_stake()
}
