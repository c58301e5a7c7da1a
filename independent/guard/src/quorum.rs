//! The quorum rule: Q1 to Q3, C1 and SW1. It counts stake and verifies no signature.

use crate::error::Result;
use crate::formats::{Declaration, Membership};

pub const MAX_IMPLEMENTATIONS: usize = 8;

/// What the quorum rule needs of one vote.
#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub validator: u16,
    pub attested: u8,
    pub declaration: Option<Declaration>,
}

/// A voter, resolved against the registry.
struct Ballot {
    stake: u128,
    attested: u8,
    registered: u8,
    declared: u8,
    is_standing: bool,
}

pub fn is_supermajority(stake: u128, total_stake: u128) -> bool {
    3 * stake > 2 * total_stake
}

pub fn is_third(stake: u128, total_stake: u128) -> bool {
    3 * stake >= total_stake
}

/// Succeeds if `voters`, who must be distinct and active, satisfy Q1 to Q3.
pub fn check_quorum(membership: &Membership, voters: &[Voter]) -> Result<()> {
    let ballots = resolve_ballots(membership, voters)?;
    let total_stake = membership.get_total_stake();
    let min_implementations = u32::from(membership.parameters.min_implementations);

    let registry_agreement = find_agreement(membership, &ballots, false);
    let is_counted = |ballot: &&Ballot| {
        !ballot.is_standing
            || (registry_agreement & !get_bit(ballot.registered)).count_ones() >= min_implementations.max(3)
    };

    let stake = sum_stake(ballots.iter().filter(is_counted));
    ensure!(is_supermajority(stake, total_stake), "Q1: the voters hold {stake} of {total_stake} stake");

    let agreeing_count = find_agreement(membership, &ballots, true).count_ones();
    ensure!(
        agreeing_count >= min_implementations,
        "Q2: {agreeing_count} implementations agree, {min_implementations} are required"
    );

    for implementation in 0..membership.implementations.len().min(MAX_IMPLEMENTATIONS) as u8 {
        let attests_another = |ballot: &&Ballot| ballot.attested & !get_bit(implementation) != 0;
        let stake = sum_stake(ballots.iter().filter(is_counted).filter(attests_another));
        ensure!(
            is_third(stake, total_stake),
            "Q3: {stake} of {total_stake} stake attests an implementation other than {implementation}"
        );
    }
    Ok(())
}

/// Returns the bit of `implementation` in an attested set, or 0 if it has none.
pub fn get_bit(implementation: u8) -> u8 {
    1u8.checked_shl(implementation.into()).unwrap_or(0)
}

fn sum_stake<'a>(ballots: impl Iterator<Item = &'a Ballot>) -> u128 {
    ballots.map(|ballot| ballot.stake).sum()
}

fn resolve_ballots(membership: &Membership, voters: &[Voter]) -> Result<Vec<Ballot>> {
    let mut has_voted = vec![false; membership.validators.len()];
    let resolve_ballot = |voter: &Voter| {
        let entry = &membership.get_active_validator(voter.validator)?.entry;
        let is_repeated =
            has_voted.get_mut(usize::from(voter.validator)).is_none_or(|flag| std::mem::replace(flag, true));
        ensure!(!is_repeated, "validator {} is counted twice", voter.validator);
        Ok(Ballot {
            stake: entry.stake.into(),
            attested: voter.attested,
            registered: entry.implementation,
            declared: voter.declaration.map_or(entry.implementation, |declaration| declaration.implementation),
            is_standing: voter.declaration.is_some_and(|declaration| declaration.sequence == 0),
        })
    };
    voters.iter().map(resolve_ballot).collect()
}

/// Returns the set of agreeing implementations: that of Q2 if `moves_stake`, else that by registry stake alone (SW1).
fn find_agreement(membership: &Membership, ballots: &[Ballot], moves_stake: bool) -> u8 {
    let total_stake = membership.get_total_stake();
    let parameters = &membership.parameters;
    let is_agreeing = |&implementation: &u8| {
        let registered = membership.validators.iter().filter(|other| other.entry.implementation == implementation);
        let mut implementation_stake: u128 = registered.map(|validator| u128::from(validator.entry.stake)).sum();
        let mut voting_stake = 0;
        for ballot in ballots.iter().filter(|ballot| !ballot.is_standing) {
            match (ballot.registered == implementation, ballot.declared == implementation) {
                (true, true) => voting_stake += ballot.stake,
                (true, false) if moves_stake => implementation_stake -= ballot.stake,
                (false, true) if moves_stake => {
                    implementation_stake += ballot.stake;
                    voting_stake += ballot.stake;
                }
                _ => {}
            }
        }
        50 * voting_stake >= total_stake
            && voting_stake * u128::from(parameters.quorum_denominator)
                >= implementation_stake * u128::from(parameters.quorum_numerator)
    };
    let implementations = 0..membership.implementations.len().min(MAX_IMPLEMENTATIONS) as u8;
    implementations.filter(is_agreeing).fold(0, |set, implementation| set | get_bit(implementation))
}
