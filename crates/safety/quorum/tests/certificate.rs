//! Certificates with real signatures, and the cross-check plan.

use qledger_quorum::{VerificationError, plan_cross_checks, verify_certificate};
use qledger_types::testing::*;
use qledger_types::*;

fn build_case() -> (Hash, Membership, Certificate) {
    let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
    let (chain_id, membership) = (genesis.compute_chain_id(), genesis.build_membership());
    let value = Value { block_hash: Hash([1; 32]), result: genesis.build_tip().result };
    let certificate = build_certificate(&chain_id, &membership, 1, value);
    (chain_id, membership, certificate)
}

#[test]
fn altered_certificates_are_refused() {
    let (chain_id, membership, certificate) = build_case();
    let verify = |alter: fn(&mut Certificate)| {
        let mut altered = certificate.clone();
        alter(&mut altered);
        verify_certificate(&membership, &ChainVerifier(chain_id), &altered)
    };
    assert_eq!(verify(|_| {}), Ok(()));
    assert_eq!(verify(|altered| altered.round = 1), Err(VerificationError::Signature(0)));
    assert_eq!(verify(|altered| altered.endorsements[0].attested.0 = 3), Err(VerificationError::Signature(0)));
    assert_eq!(verify(|altered| altered.endorsements.truncate(3)), Err(VerificationError::NoQuorum(vec!["Q3"])));
    assert_eq!(verify(|altered| altered.endorsements[1].validator = 0), Err(VerificationError::EndorsementOrder));
    let other_chain = verify_certificate(&membership, &ChainVerifier(Hash::ZERO), &certificate);
    assert_eq!(other_chain, Err(VerificationError::Signature(0)));
}

#[test]
fn a_declaration_needs_the_operator_key() {
    let (chain_id, membership, certificate) = build_case();
    let verify = |key: SecretKey| {
        let mut vote = certificate.list_votes().next().unwrap().content;
        vote.declaration = Some(Declaration { validator: 0, implementation: 3, sequence: 1 }.sign(&chain_id, &key));
        vote.attested = ImplementationSet::from_iter([2, 3]);
        let mut swapped = certificate.clone();
        swapped.endorsements[0] = Endorsement::from(&vote.sign(&chain_id, &derive_validator_key(0)));
        verify_certificate(&membership, &ChainVerifier(chain_id), &swapped)
    };
    assert_eq!(verify(derive_operator_key(0)), Ok(()));
    assert_eq!(verify(derive_validator_key(0)), Err(VerificationError::DeclarationSignature(0)));
}

#[test]
fn only_the_majority_implementation_keeps_cross_checks_warm() {
    let (_, membership, _) = build_case();
    assert_eq!([0, 1, 2, 3].map(|id| plan_cross_checks(&membership, id).warm_count), [2, 0, 0, 0]);

    let mut stakes = vec![(0, 1); 62];
    stakes.extend(&DEFAULT_STAKES[1..]);
    let membership = build_genesis(&stakes, Hash::ZERO, 1).build_membership();
    let mut spread = [0, 20, 11, 7];
    for plan in (0..62).map(|id| plan_cross_checks(&membership, id)) {
        assert_eq!(plan.warm_count, 1);
        spread[usize::from(plan.candidates[0])] += 1;
    }
    assert_eq!(spread, [0, 34, 33, 33]);
}
