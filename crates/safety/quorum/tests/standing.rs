//! Standing declarations (SW1).

use qledger_quorum::{VerificationError, Voter, evaluate_quorum, verify_certificate, verify_declaration};
use qledger_types::testing::*;
use qledger_types::*;

#[test]
fn standing_declaration_counts_only_with_three_other_implementations() {
    let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
    let (chain_id, membership) = (genesis.compute_chain_id(), genesis.build_membership());
    let value = Value { block_hash: Hash([1; 32]), result: genesis.build_tip().result };
    let verify_with = |declaration: &Signed<Declaration>, voter_count| {
        let mut certificate = build_certificate(&chain_id, &membership, 1, value);
        let mut vote = certificate.list_votes().next().unwrap().content;
        (vote.declaration, vote.attested) = (Some(declaration.clone()), ImplementationSet::from_iter([2, 3]));
        certificate.endorsements[0] = Endorsement::from(&vote.sign(&chain_id, &derive_validator_key(0)));
        certificate.endorsements.truncate(voter_count);
        verify_certificate(&membership, &ChainVerifier(chain_id), &certificate)
    };
    let standing = Declaration::build_standing(0, 3).sign(&chain_id, &derive_operator_key(0));
    assert_eq!(verify_with(&standing, 4), Ok(()));
    assert_eq!(verify_with(&standing, 3), Err(VerificationError::NoQuorum(vec!["Q1", "Q2", "Q3"])));

    let ordinary = Declaration { sequence: 1, ..standing.content };
    assert_eq!(verify_with(&ordinary.sign(&chain_id, &derive_operator_key(0)), 3), Ok(()));
    let relabelled = Signed { content: ordinary, signature: standing.signature };
    for forged in [relabelled, standing.content.sign(&chain_id, &derive_validator_key(0))] {
        assert_eq!(verify_with(&forged, 4), Err(VerificationError::DeclarationSignature(0)));
    }
    let as_operation = verify_declaration(&membership, &ChainVerifier(chain_id), &standing);
    assert_eq!(as_operation, Err(VerificationError::StaleDeclaration { validator: 0, sequence: 0, recorded: 0 }));
}

/// So S1 to S3 hold as without standing declarations: Byzantine voters could always cast the plain votes.
#[test]
fn every_quorum_with_standing_votes_is_also_one_of_plain_votes() {
    let stakes = [(0, 25), (0, 37), (1, 14), (1, 6), (2, 11), (3, 7)];
    let membership = build_genesis(&stakes, Hash::ZERO, 1).build_membership();
    let mut standing_quorum_count = 0;
    // One base-6 digit per validator: a standing vote for implementation 0 to 3, a plain vote, or none.
    for code in 0..6_u32.pow(6) {
        let digits = (0..6).map(|id: u16| (id, (code / 6_u32.pow(id.into()) % 6) as u8));
        let voters = digits.filter(|(_, digit)| *digit < 5).map(|(id, digit)| Voter {
            declared_implementation: (digit < 4).then_some(digit),
            is_standing: digit < 4,
            ..Voter::assume_best_case(id)
        });
        if evaluate_quorum(&membership, voters.clone()).is_quorum() {
            standing_quorum_count += usize::from(voters.clone().any(|voter| voter.is_standing));
            let plain = voters.map(|voter| Voter::assume_best_case(voter.validator));
            assert!(evaluate_quorum(&membership, plain).is_quorum(), "code {code}");
        }
    }
    assert!(standing_quorum_count > 0);
}

#[test]
fn test_bug_605_margin_counts_standing_swaps() {
    let membership = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_membership();
    let (declaration, empty) = (Declaration::build_standing(0, 3), ImplementationSet(0));
    let states = [SwapState {
        validator: 0,
        declaration: Some(declaration),
        contradicted: empty,
        unhealthy: empty,
        unusable: empty,
        needs_only_swap: false,
    }];
    let standing = qledger_quorum::VoterModel::new(&membership, &[], &states);
    assert_eq!(standing.compute_margin(&(0..4).collect()), membership.validators[3].stake / 3 + 1);
    for swap in (0..4).flat_map(|validator| (0..4).map(move |target| Some((validator, target)))).chain([None]) {
        let model = standing.apply_swaps(swap);
        for mask in 0..16 {
            let live = (0..4).filter(|id| mask >> id & 1 == 1).collect();
            assert_eq!(model.compute_margin(&live) > 0, model.can_form_quorum(&live), "{swap:?}, {live:?}");
        }
    }
}
