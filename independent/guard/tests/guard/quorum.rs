use qledger_guard::certificate::CertificateVerifier;
use qledger_guard::crypto::Domain;
use qledger_guard::formats::*;
use qledger_guard::quorum::{Voter, check_quorum};

use crate::fixture::*;

/// Builds one validator for each pair of stake and implementation.
fn build_membership(validators: &[(u64, u8)]) -> Membership {
    let mut membership = Membership::from_genesis(&build_genesis(validators.len() as u16));
    for (validator, pair) in membership.validators.iter_mut().zip(validators) {
        (validator.entry.stake, validator.entry.implementation) = *pair;
    }
    membership
}

fn list_voters(membership: &Membership, ids: &[u16]) -> Vec<Voter> {
    membership.list_plain_voters(|id, _| ids.contains(&id))
}

fn build_declaring_voter(validator: u16, implementation: u8, sequence: u64) -> Voter {
    Voter {
        validator,
        attested: 1 << implementation,
        declaration: Some(Declaration { validator, implementation, sequence }),
    }
}

#[track_caller]
fn assert_violates(membership: &Membership, voters: &[Voter], clause: &str) {
    let reason = check_quorum(membership, voters).unwrap_err().0;
    assert!(reason.starts_with(clause), "{reason}");
}

#[test]
fn exactly_two_thirds_of_the_stake_is_no_quorum() {
    let membership = build_membership(&[(2, 0), (2, 1), (2, 2), (3, 3)]);
    assert_violates(&membership, &list_voters(&membership, &[0, 1, 2]), "Q1");
    check_quorum(&membership, &list_voters(&membership, &[1, 2, 3])).unwrap();
}

#[test]
fn implementation_agrees_only_with_two_percent_of_the_stake() {
    let membership = build_membership(&[(49, 0), (48, 1), (2, 2), (1, 3)]);
    check_quorum(&membership, &list_voters(&membership, &[0, 1, 2])).unwrap();
    assert_violates(&membership, &list_voters(&membership, &[0, 1, 3]), "Q2");
}

#[test]
fn dominant_implementation_needs_a_cross_check() {
    let membership = build_membership(&[(70, 0), (10, 1), (10, 2), (10, 3)]);
    let mut voters = list_voters(&membership, &[0, 1, 2, 3]);
    assert_violates(&membership, &voters, "Q3");
    voters[0].attested = 0b11;
    check_quorum(&membership, &voters).unwrap();
}

#[test]
fn ordinary_declaration_moves_stake_and_a_standing_one_does_not() {
    let membership = build_membership(&[(1, 0), (1, 1), (1, 1), (1, 2)]);
    let build_voters =
        |sequence| [list_voters(&membership, &[0, 1]), vec![build_declaring_voter(2, 3, sequence)]].concat();
    check_quorum(&membership, &build_voters(1)).unwrap();
    assert_violates(&membership, &build_voters(0), "Q1");
}

#[test]
fn standing_vote_counts_once_three_other_implementations_agree() {
    let membership = build_membership(&[(55, 0), (15, 1), (15, 2), (15, 3)]);
    let standing_voter = Voter { attested: 0b110, ..build_declaring_voter(0, 1, 0) };
    let build_voters = |ids| [list_voters(&membership, ids), vec![standing_voter]].concat();
    check_quorum(&membership, &build_voters(&[1, 2, 3])).unwrap();
    assert_violates(&membership, &build_voters(&[1, 2]), "Q1");
}

#[test]
fn remembered_certificate_validates_no_other_signature() {
    let chain = Chain::new(100);
    let certificate = chain.build_certificate(&chain.build_empty_block(0), 0, Phase::Prevote, 0..100);
    let mut verifier = CertificateVerifier::new(3);
    verifier.verify_certificate(&chain.domain, &chain.membership, &certificate).unwrap();

    let mutations: [fn(&mut Certificate); 7] = [
        |certificate| certificate.phase = Phase::Precommit,
        |certificate| certificate.round = 1,
        |certificate| certificate.value.result.state_root[0] ^= 1,
        |certificate| certificate.endorsements[99].signature[0] ^= 1,
        |certificate| certificate.endorsements[50].attested = 0b1111,
        |certificate| certificate.endorsements[1] = certificate.endorsements[0].clone(),
        |certificate| certificate.endorsements.truncate(66),
    ];
    for (index, mutate) in mutations.iter().enumerate() {
        let mut mutated = certificate.clone();
        mutate(&mut mutated);
        assert!(verifier.verify_certificate(&chain.domain, &chain.membership, &mutated).is_err(), "mutation {index}");
        assert!(CertificateVerifier::new(3).verify_certificate(&chain.domain, &chain.membership, &mutated).is_err());
    }
    let other_domain = Domain { incarnation: 1, ..chain.domain };
    assert!(verifier.verify_certificate(&other_domain, &chain.membership, &certificate).is_err());
    let mut rotated = chain.membership.membership.clone();
    rotated.validators[0].entry.key = KeyPair::for_validator(500).get_key();
    assert!(verifier.verify_certificate(&chain.domain, &rotated.into(), &certificate).is_err());
}
