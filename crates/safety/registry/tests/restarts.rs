//! F6 to F9 of `spec/forks.md`.

use qledger_quorum::{VerificationError, verify_finality, verify_restart, verify_transition};
use qledger_registry::{BlockError, RestartError, build_header, check_block, check_notice, select_kept_height};
use qledger_types::testing::*;
use qledger_types::*;

struct Chain {
    tip: ChainTip,
    membership: Membership,
    verifier: ChainVerifier,
}

impl Chain {
    fn new(stakes: &[(ImplementationId, u64)]) -> Self {
        let tip = build_genesis(stakes, Hash::ZERO, 1).build_tip();
        Self { membership: (*tip.registry.membership).clone(), verifier: ChainVerifier(tip.block_hash), tip }
    }

    fn approve_restart(
        &self,
        incarnation: Incarnation,
        operators: impl IntoIterator<Item = ValidatorId>,
    ) -> ApprovedRestart {
        approve_manifest(&self.verifier.0, build_manifest(incarnation, (&self.tip).into(), &self.membership), operators)
    }

    /// The first block of `restart`, certified in `signed_incarnation`.
    fn build_transition(
        &self,
        restart: &ApprovedRestart,
        signed_incarnation: Incarnation,
    ) -> (Block, MembershipTransition) {
        let body = Body { operations: vec![Operation::Restart(restart.clone().into())], ..Body::default() };
        let (header, registry) = build_header(&self.tip, &self.verifier, 0, 1, &body).unwrap();
        let voters = self.membership.with_restart(&self.approve_restart(signed_incarnation, []));
        let value = Value { block_hash: header.compute_hash(), result: self.tip.result };
        let certified = CertifiedHeader {
            header: header.clone(),
            certificate: build_certificate(&self.verifier.0, &voters, 1, value),
        };
        (Block { header, body }, MembershipTransition { certified, membership: (*registry.membership).clone() })
    }
}

fn build_id(height: Height, byte: u8) -> BlockId {
    let result = ExecutionResult { state_root: Hash::ZERO, receipts_root: Hash::ZERO, write_set_digest: Hash::ZERO };
    BlockId { height, value: Value { block_hash: Hash([byte; 32]), result } }
}

#[test]
fn largest_implementation_with_under_a_third_of_other_stake_signs_no_manifest() {
    let stakes = [(0, 62), (1, 16), (1, 4), (2, 9), (2, 2), (3, 5), (3, 2)];
    let chain = Chain::new(&stakes);
    let mut accepted_count = 0;
    for set in 0..1_u16 << stakes.len() {
        let operators = Vec::from_iter((0..stakes.len() as u16).filter(|id| set >> id & 1 == 1));
        let other_stake: u64 = operators.iter().filter(|id| **id > 0).map(|id| stakes[usize::from(*id)].1).sum();
        let is_accepted =
            verify_restart(&chain.membership, &chain.verifier, &chain.approve_restart(1, operators)).is_ok();
        assert_eq!(is_accepted, set & 1 == 1 && other_stake >= 34, "operators {set:07b}");
        accepted_count += usize::from(is_accepted);
    }
    assert_eq!(accepted_count, 5);
}

#[test]
fn all_operators_suffice_if_one_implementation_has_over_two_thirds() {
    let chain = Chain::new(&[(0, 80), (1, 10), (2, 7), (3, 3)]);
    for (operator_count, expected) in [(3, false), (4, true)] {
        let restart = chain.approve_restart(1, 0..operator_count);
        assert_eq!(verify_restart(&chain.membership, &chain.verifier, &restart).is_ok(), expected);
    }
}

#[test]
fn retired_or_repeated_keys_and_validator_keys_count_for_nothing() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let mut latest = chain.membership.clone();
    latest.validators[3].entry.operator_key = derive_operator_key(9).get_public_key();
    assert!(verify_restart(&latest, &chain.verifier, &chain.approve_restart(1, 0..4)).is_err());
    assert!(verify_restart(&latest, &chain.verifier, &chain.approve_restart(1, [0, 1, 2, 3, 9])).is_ok());
    let mut restart = chain.approve_restart(1, [0, 1, 1, 2, 2]);
    let key = derive_validator_key(3);
    let signature = restart.manifest.clone().sign(&chain.verifier.0, &key).signature;
    restart.approvals.extend(
        [key.get_public_key(), chain.membership.validators[3].operator_key]
            .map(|operator_key| Approval { operator_key, signature }),
    );
    assert!(verify_restart(&chain.membership, &chain.verifier, &restart).is_err());
}

#[test]
fn first_block_is_a_transition_whose_votes_sign_the_incarnation() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let restart = chain.approve_restart(7, 0..4);
    let (block, transition) = chain.build_transition(&restart, 7);
    assert_eq!(verify_transition(&chain.membership, &chain.verifier, &transition), Ok(()));
    assert_eq!(borsh::from_slice::<MembershipTransition>(&encode(&transition)).unwrap(), transition);
    for other_incarnation in [0, 6] {
        assert!(
            verify_transition(
                &chain.membership,
                &chain.verifier,
                &chain.build_transition(&restart, other_incarnation).1
            )
            .is_err()
        );
    }

    // A validator that has adopted the manifest accepts the same block, and no other.
    let mut adopted = chain.tip.clone();
    adopted.registry.membership = chain.membership.with_restart(&restart).into();
    assert_eq!(check_block(&adopted, &chain.verifier, &block), check_block(&chain.tip, &chain.verifier, &block));
    assert_eq!(build_header(&adopted, &chain.verifier, 0, 1, &Body::default()), Err(BlockError::MissingRestart));
    let (ordinary, value) = build_block(&chain.membership, 1, BlockId::from(&chain.tip).value, 1);
    let certificate = build_certificate(&chain.verifier.0, &chain.membership, 1, value);
    let verdict = verify_finality(&adopted.registry.membership, &chain.verifier, &ordinary.header, &certificate);
    assert_eq!(verdict, Err(VerificationError::StaleIncarnation { actual: 0, current: 7 }));
}

#[test]
fn first_block_has_no_batches_and_raises_the_floor_to_its_own_second() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let (Block { mut body, .. }, _) = chain.build_transition(&chain.approve_restart(7, 0..4), 7);
    let membership = Membership { rules: Some(Rules::default()), ..chain.membership.clone() };
    let window = membership.build_block_settings(5000, 9_000_250, body.records_restart()).unwrap().window;
    assert!(
        matches!(window, WindowSettings::Floor { lifetime_ms: 250, max_floor_step_ms: u32::MAX, .. }),
        "{window:?}"
    );
    body.cut.push(LaneCut { lane: 0, tip: LaneTip { sequence: 1, ..LaneTip::EMPTY } });
    assert_eq!(build_header(&chain.tip, &chain.verifier, 0, 1, &body), Err(BlockError::RestartCut));
}

#[test]
fn test_bug_3541_no_batch_follows_a_restart_before_rule_version_4() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let cut = vec![LaneCut { lane: 0, tip: LaneTip { sequence: 1, ..LaneTip::EMPTY } }];
    let (mut tip, body) = (chain.tip.clone(), Body { cut, ..Body::default() });
    let restarted = chain.membership.with_restart(&chain.approve_restart(7, 0..4));
    tip.height += 5;
    for (version, expected_error) in [(3, Some(BlockError::RestartCut)), (4, None)] {
        let rules = Some(Rules { version, ..Rules::default() });
        tip.registry.membership = Membership { rules, ..restarted.clone() }.into();
        assert_eq!(build_header(&tip, &chain.verifier, 0, tip.time_ms + 1, &body).err(), expected_error);
    }
}

#[test]
fn validators_cannot_certify_a_restart_without_the_operators() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let unapproved = chain.approve_restart(7, 0..3);
    let body = Body { operations: vec![Operation::Restart(unapproved.clone().into())], ..Body::default() };
    assert!(build_header(&chain.tip, &chain.verifier, 0, 1, &body).is_err());
    let (_, mut transition) = chain.build_transition(&chain.approve_restart(7, 0..4), 7);
    transition.membership.restart = Some(unapproved.into());
    let CertifiedHeader { header, certificate } = &mut transition.certified;
    header.next_membership_hash = transition.membership.compute_hash();
    let value = Value { block_hash: header.compute_hash(), ..certificate.value };
    *certificate = build_certificate(&chain.verifier.0, &transition.membership, 1, value);
    let verdict = verify_transition(&chain.membership, &chain.verifier, &transition);
    assert!(matches!(verdict, Err(VerificationError::RestartApproval { .. })), "{verdict:?}");
}

#[test]
fn unnamed_head_is_discarded_only_once_a_quorum_has_followed_the_manifest() {
    let chain = Chain::new(&DEFAULT_STAKES);
    let named = [build_id(4, 1), build_id(5, 1)];
    let manifest = RestartManifest {
        discarded_heads: vec![build_id(5, 1)],
        known_blocks: named.map(|id| qledger_types::KnownBlock { leaf: id.compute_leaf(), kept_height: 0 }).into(),
        ..chain.approve_restart(7, []).manifest
    };
    let approved = approve_manifest(&chain.verifier.0, manifest, 0..4);
    let certified = chain.build_transition(&approved, 7).1.certified;
    let pending = RestartNotice { approved, proof: None };
    let proved = RestartNotice {
        proof: Some(RestartProof { membership: chain.membership.clone(), certified }),
        ..pending.clone()
    };
    let check = |head, adopted, notice| check_notice(&chain.membership, &chain.verifier, head, adopted, notice);
    for head in named {
        assert_eq!(check(head, None, &pending), Ok(true));
        assert_eq!(check(head, Some(&pending), &pending), Ok(false));
    }
    for head in [build_id(4, 2), build_id(5, 2), build_id(6, 1)] {
        assert_eq!(check(head, None, &pending), Err(RestartError::UnnamedHead(head.into())));
        assert_eq!(check(head, None, &proved), Ok(true));
    }
    let later = RestartNotice { approved: chain.approve_restart(8, 0..4), proof: None };
    assert_eq!(check(build_id(4, 2), Some(&later), &proved), Err(RestartError::Superseded { actual: 7, adopted: 8 }));
}

#[test]
fn node_keeps_its_blocks_up_to_the_highest_named_one_that_it_stores() {
    let common_ancestors = vec![build_id(3, 0), build_id(6, 0)];
    let manifest = RestartManifest {
        common_ancestors,
        ..build_manifest(1, build_id(9, 0), &Chain::new(&DEFAULT_STAKES).membership)
    };
    for (fork_height, head_height, expected) in [(2, 20, 0), (5, 20, 3), (6, 8, 6), (9, 20, 9), (6, 6, 3)] {
        assert_eq!(select_kept_height(&manifest, build_id(head_height, 1), |id| id.height <= fork_height), expected);
    }
}
