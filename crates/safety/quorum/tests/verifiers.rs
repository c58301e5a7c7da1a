//! The assignment of signature verifiers (SV2).

use qledger_quorum::{Verifiers, assign_verifiers, compute_forgery_costs, is_supermajority};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{Hash, Membership};

fn build_membership(stakes: &[u64]) -> Membership {
    let mut membership = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_membership();
    let template = membership.validators[0].clone();
    membership.validators = vec![template; stakes.len()];
    membership.validators.iter_mut().zip(stakes).for_each(|(validator, stake)| validator.entry.stake = *stake);
    membership
}

#[test]
fn no_supermajority_runs_only_one_verifier_for_any_stake_split() {
    for validator_count in 1..=5 {
        for code in 0..7_u64.pow(validator_count) {
            let stakes = Vec::from_iter((0..validator_count).map(|index| (code / 7_u64.pow(index) % 7 + 1).pow(2)));
            let membership = build_membership(&stakes);
            let assigned = Vec::from_iter(assign_verifiers(&membership));
            for verifier in [Verifiers::First, Verifiers::Second] {
                let ids = assigned.iter().filter(|(_, verifiers)| *verifiers == verifier).map(|(id, _)| *id);
                assert!(!is_supermajority(membership.sum_validator_stakes(ids), membership.sum_stake()), "{stakes:?}");
            }
            assert!(assigned.iter().filter(|(_, verifiers)| *verifiers == Verifiers::Both).count() <= 1, "{stakes:?}");
        }
    }
}

#[test]
fn forgery_takes_a_sixth_of_the_stake_with_small_validators() {
    let compute_costs = |stakes: &[u64]| {
        compute_forgery_costs(&build_membership(stakes)).map(|cost| (cost.assigned_stake, cost.series_stake))
    };
    assert_eq!(compute_costs(&[1; 300]), [(51, 201); 2]);
    assert_eq!(compute_costs(&[62, 20, 11, 7]), [(5, 67), (29, 67)]);
    assert_eq!(compute_costs(&[82, 11, 7]), [(67, 67), (49, 67)]);
}
