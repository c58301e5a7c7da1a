//! Operations and the proposer schedule.

use std::sync::Arc;

use qledger_registry::*;
use qledger_types::testing::*;
use qledger_types::*;

struct Chain {
    id: Hash,
    tip: ChainTip,
}

impl Chain {
    fn new() -> Self {
        let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
        Self { id: genesis.compute_chain_id(), tip: genesis.build_tip() }
    }

    fn append_block(&mut self, round: Round, operations: Vec<Operation>) -> Result<(), BlockError> {
        self.append_body(round, Body { operations, ..Body::default() })
    }

    fn append_transactions(&mut self, transaction_count: u64) -> Result<(), BlockError> {
        self.append_body(0, Body { transaction_count: Some(transaction_count as u32), ..Body::default() })
    }

    fn record_change(&mut self, action: ChangeAction) {
        self.record_operation(self.approve_change(action, &[0, 1])).unwrap();
    }

    fn append_body(&mut self, round: Round, body: Body) -> Result<(), BlockError> {
        let (header, registry) = build_header(&self.tip, &ChainVerifier(self.id), round, self.tip.time_ms + 1, &body)?;
        self.tip = build_tip(&header, self.tip.result, registry);
        Ok(())
    }

    fn record_operation(&mut self, operation: Operation) -> Result<(), OperationError> {
        self.append_block(0, vec![operation]).map_err(|error| match error {
            BlockError::Operation { error, .. } => error,
            other => panic!("{other}"),
        })
    }

    fn approve_change(&self, action: ChangeAction, operators: &[ValidatorId]) -> Operation {
        let change = Change { sequence: self.tip.registry.membership.change_count + 1, action };
        let approve = |key: SecretKey| Approval {
            operator_key: key.get_public_key(),
            signature: change.clone().sign(&self.id, &key).signature,
        };
        let approvals = operators.iter().map(|id| approve(derive_operator_key(*id))).collect();
        Operation::Change(ApprovedChange { change, approvals })
    }

    fn build_evidence(&self, proposer: ValidatorId, block_bytes: [u8; 2]) -> Operation {
        let [first, second] = block_bytes.map(|byte| {
            let proposal = Proposal { height: 1, round: 0, proposer, block_hash: Hash([byte; 32]) };
            Box::new(proposal.sign(&self.id, &derive_validator_key(proposer)))
        });
        Operation::Evidence(Evidence::DoubleProposal { first, second })
    }

    fn count_slots(&self, validator: ValidatorId, round: Round) -> usize {
        let heights = self.tip.height + 1..=self.tip.height + 1000;
        heights.filter(|height| select_proposer(&self.tip.registry, *height, round) == validator).count()
    }
}

#[test]
fn evidence_jails_once_and_survives_a_key_rotation() {
    let mut chain = Chain::new();
    assert_eq!(chain.record_operation(chain.build_evidence(1, [1, 1])), Err(OperationError::NoConflict));
    let key = derive_validator_key(9).get_public_key();
    let rotation = Rotation { validator: 1, sequence: 1, key, address: "localhost:1".into() };
    chain.record_operation(Operation::Rotation(rotation.sign(&chain.id, &derive_operator_key(1)))).unwrap();

    chain.record_operation(chain.build_evidence(1, [1, 2])).unwrap();
    assert_eq!([0, 3, 9].map(|round| chain.count_slots(1, round)), [0; 3]);
    assert_eq!(chain.record_operation(chain.build_evidence(1, [1, 3])), Err(OperationError::StaleEvidence(1)));

    chain.record_operation(chain.approve_change(ChangeAction::Unjail(1), &[0, 3])).unwrap();
    assert!(chain.count_slots(1, 0) > 0);
    assert_eq!(chain.record_operation(chain.build_evidence(1, [1, 2])), Err(OperationError::StaleEvidence(1)));
}

#[test]
fn test_bug_712_evidence_is_refused_below_its_height() {
    let mut chain = Chain::new();
    let [first, second] = [1, 2].map(|byte| {
        let proposal = Proposal { height: 2, round: 0, proposer: 1, block_hash: Hash([byte; 32]) };
        Box::new(proposal.sign(&chain.id, &derive_validator_key(1)))
    });
    let evidence = Operation::Evidence(Evidence::DoubleProposal { first, second });
    let expected = OperationError::EarlyEvidence { evidence_height: 2, height: 1 };
    assert_eq!(chain.record_operation(evidence.clone()), Err(expected));
    chain.append_block(0, Vec::new()).unwrap();
    chain.record_operation(evidence).unwrap();
}

#[test]
fn a_change_needs_distinct_operators_with_a_supermajority_and_must_leave_a_quorum() {
    let mut chain = Chain::new();
    let remove = ChangeAction::RemoveValidator;
    let insufficient = OperationError::InsufficientApproval { stake: 62, total_stake: 100 };
    assert_eq!(chain.record_operation(chain.approve_change(remove(3), &[0])), Err(insufficient));
    assert_eq!(chain.record_operation(chain.approve_change(remove(3), &[0, 0])), Err(OperationError::Approval));
    let approved = chain.approve_change(remove(3), &[0, 1]);
    chain.record_operation(approved.clone()).unwrap();
    assert_eq!(chain.record_operation(approved), Err(OperationError::Sequence { actual: 1, expected: 2 }));
    assert!(matches!(
        chain.record_operation(chain.approve_change(remove(2), &[0, 1])),
        Err(OperationError::Membership(_))
    ));
}

#[test]
fn the_schedule_follows_stake_and_skips_a_proposer_that_missed_its_round() {
    let mut chain = Chain::new();
    for (validator, (_, stake)) in (0..).zip(DEFAULT_STAKES) {
        assert!(chain.count_slots(validator, 0).abs_diff(10 * stake as usize) <= 3);
        assert_eq!(chain.count_slots(validator, WEIGHTED_ROUND_COUNT), 250);
    }
    let absent = select_proposer(&chain.tip.registry, 1, 0);
    chain.append_block(1, Vec::new()).unwrap();
    assert!((2..=17).all(|height| select_proposer(&chain.tip.registry, height, 0) != absent));
    assert!(chain.count_slots(absent, 0) > 0);
}

#[test]
fn one_operator_cannot_start_an_epoch_in_every_block() {
    let mut chain = Chain::new();
    Arc::make_mut(&mut chain.tip.registry.membership).validators[1].rotation_count = 256;
    let (operator_key, entry) = (derive_operator_key(1), build_entry(1, 1, 20));
    let declaration = Declaration { validator: 1, implementation: 1, sequence: 257 }.sign(&chain.id, &operator_key);
    let rotation = Rotation { validator: 1, sequence: 257, key: entry.key, address: entry.address };
    let operations =
        [Operation::Declaration(declaration), Operation::Rotation(rotation.sign(&chain.id, &operator_key))];
    for operation in operations.clone() {
        assert_eq!(
            chain.record_operation(operation),
            Err(OperationError::SequenceLimit { actual: 257, limit: 256, height: 1 })
        );
    }
    chain.tip.height = 16_383;
    assert_eq!(chain.append_block(0, operations.into()), Ok(()));
}

#[test]
fn key_rotations_stop_at_the_limit_but_address_changes_do_not() {
    let mut chain = Chain::new();
    let (chain_id, operator_key) = (chain.id, derive_operator_key(1));
    let build_rotation = |sequence: u16, key_index: u16| {
        let (key, address) = (derive_validator_key(100 + key_index).get_public_key(), format!("localhost:{sequence}"));
        let rotation = Rotation { validator: 1, sequence: sequence.into(), key, address };
        Operation::Rotation(rotation.sign(&chain_id, &operator_key))
    };
    chain.append_block(0, (1..=63).map(|index| build_rotation(index, index)).collect()).unwrap();
    assert!(matches!(chain.record_operation(build_rotation(64, 1)), Err(OperationError::Membership(_))));
    assert_eq!(chain.record_operation(build_rotation(64, 64)), Ok(()));
    assert_eq!(chain.record_operation(build_rotation(65, 65)), Err(OperationError::RotationLimit(1)));
    assert_eq!(chain.record_operation(build_rotation(65, 64)), Ok(()));
    let validator = &chain.tip.registry.membership.validators[1];
    assert_eq!((validator.former_keys.len(), validator.address.as_str()), (64, "localhost:65"));
}

#[test]
fn recorded_evidence_is_refused_without_a_signature_check() {
    struct UnusedVerifier;
    impl SignatureVerifier for UnusedVerifier {
        fn verify(&self, _: &PublicKey, domain: Domain, _: &[u8], _: &Signature) -> bool {
            panic!("unexpected signature check in domain {domain:?}")
        }
    }
    let mut chain = Chain::new();
    let evidence = chain.build_evidence(1, [1, 2]);
    chain.record_operation(evidence.clone()).unwrap();
    let membership = Arc::make_mut(&mut chain.tip.registry.membership);
    assert_eq!(apply_operation(membership, &UnusedVerifier, 2, &evidence), Err(OperationError::StaleEvidence(1)));
}

const WINDOW_LIMIT: u64 = 1 << 22;

fn build_chain(stakes: &[(ImplementationId, u64)], version: u16) -> Chain {
    let rules = Some(Rules { version: 3, window_limit: WINDOW_LIMIT, max_lifetime_ms: 1_024_000, ..Rules::default() });
    let genesis = Genesis { version, rules, ..build_genesis(stakes, Hash::ZERO, 1) };
    check_genesis(&genesis).unwrap();
    Chain { id: genesis.compute_chain_id(), tip: genesis.build_tip() }
}

#[test]
fn test_bug_1067_rule_version_4_implies_the_burst_pool() {
    let rules = Rules { window_limit: WINDOW_LIMIT, max_lifetime_ms: 1_024_000, ..Rules::default() };
    let genesis = Genesis { version: 2, rules: Some(rules.clone()), ..build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1) };
    assert_eq!(genesis.build_tip().registry.progress.burst_usage, Some(0));
    for mut chain in [Chain::new(), build_chain(&DEFAULT_STAKES, 2)] {
        assert!(!chain.tip.registry.has_consensus_version_2());
        chain.record_change(ChangeAction::SetRules(rules.get_settings()));
        let (action_hash, height) = (chain.tip.registry.progress.staged[0].compute_hash(), chain.tip.height);
        let signatures = Vec::from_iter((0..4).map(derive_validator_key).map(|key| {
            let attested = ImplementationSet(0b1111);
            Readiness { key: key.get_public_key(), action_hash, height, declaration: None, attested }
                .sign(&chain.id, &key)
        }));
        chain.record_operation(Operation::Activation(Activation { action_hash, signatures })).unwrap();
        assert_eq!(chain.tip.registry.progress.burst_usage, Some(WINDOW_LIMIT / 2));
        chain.append_transactions(0).unwrap();
        assert_eq!(chain.tip.registry.get_block_limit(), 4096);
    }
}

#[test]
fn full_blocks_stay_within_the_window_limit_also_across_the_upgrade() {
    for (genesis_version, first_limit) in [(2, 4096), (3, MAX_VERSION_2_BLOCK_TRANSACTIONS)] {
        let (mut chain, mut counts) = (build_chain(&DEFAULT_STAKES, genesis_version), Vec::new());
        assert_eq!(chain.tip.registry.get_block_limit(), first_limit);
        if genesis_version == 2 {
            assert_eq!(chain.append_transactions(1), Err(BlockError::TransactionCount(1)));
            counts = vec![first_limit; 1024];
            chain.record_change(ChangeAction::UpgradeConsensus);
        }
        for index in 0..3000 {
            let limit = chain.tip.registry.get_block_limit();
            assert_eq!(chain.append_transactions(limit + 1), Err(BlockError::TransactionCount(limit as u32 + 1)));
            counts.push(if (500..1700).contains(&index) { 0 } else { limit });
            chain.append_transactions(*counts.last().unwrap()).unwrap();
        }
        assert_eq!(counts.windows(1024).map(|window| window.iter().sum()).max(), Some(WINDOW_LIMIT));
        chain.record_change(ChangeAction::UpgradeConsensus);
        assert_eq!(chain.tip.registry.get_block_limit(), 2048, "a repeated upgrade refilled the pool");
    }
}

#[test]
fn declared_count_must_be_exact_and_an_absent_one_allows_the_refill() {
    let registry = build_chain(&DEFAULT_STAKES, GENESIS_VERSION).tip.registry;
    assert_eq!([4, 5, 6].map(|count| registry.is_count_valid(Some(5), count)), [false, true, false]);
    assert_eq!([2048, 2049].map(|count| registry.is_count_valid(None, count)), [true, false]);
}

#[test]
fn penalty_outlasts_several_turns_and_moves_no_other_turn() {
    let mut chain = build_chain(&Vec::from_iter((0..320).map(|id| ((id % 4) as u8, 10))), GENESIS_VERSION);
    let list_proposers =
        |chain: &Chain| Vec::from_iter((1..=1280).map(|height| select_proposer(&chain.tip.registry, height, 0)));
    let before = list_proposers(&chain);
    assert!(before[1..].contains(&before[0]));
    chain.append_block(1, Vec::new()).unwrap();
    for (old, new) in before.iter().zip(list_proposers(&chain)) {
        assert_eq!(*old != new, *old == before[0]);
    }
}

fn build_double_vote(chain: &Chain, height: Height) -> Operation {
    let [first, second] = [Choice::Nil, Choice::Failed(Hash::ZERO)].map(|choice| {
        let (phase, attested) = (Phase::Prevote, ImplementationSet::default());
        let vote = Vote { height, round: 0, phase, choice, validator: 1, attested, declaration: None };
        Box::new(vote.sign(&chain.id, &derive_validator_key(1)))
    });
    Operation::Evidence(Evidence::DoubleVote { first, second })
}

fn build_rejoin(chain: &Chain, height: Height, operator: ValidatorId) -> Operation {
    Operation::Rejoin(Rejoin { validator: 1, height }.sign(&chain.id, &derive_operator_key(operator)))
}

#[test]
fn test_bug_416_recorded_rejoin_excuses_its_double_votes_before_a_block_can_record_them() {
    let mut chain = build_chain(&DEFAULT_STAKES, GENESIS_VERSION);
    chain.tip.height = DOUBLE_VOTE_DELAY_HEIGHTS - 1;
    let expected = OperationError::EarlyEvidence { evidence_height: 1, height: DOUBLE_VOTE_DELAY_HEIGHTS };
    assert_eq!(chain.record_operation(build_double_vote(&chain, 1)), Err(expected));
    chain.record_operation(build_rejoin(&chain, 1, 1)).unwrap();
    let registry = &chain.tip.registry;
    assert_eq!(registry.membership.epoch, 0);
    assert_eq!(borsh::from_slice::<Registry>(&encode(registry)).unwrap(), *registry);

    chain.tip.height = 1000;
    for height in 1..=3 {
        assert_eq!(chain.record_operation(build_double_vote(&chain, height)), Err(OperationError::StaleEvidence(1)));
    }
    assert_eq!(chain.record_operation(build_double_vote(&chain, 4)), Ok(()));
    assert_eq!(chain.record_operation(chain.build_evidence(1, [1, 2])), Ok(()));
}

#[test]
fn rejoin_needs_rule_version_3_its_operator_and_a_reached_height() {
    let mut chain = build_chain(&DEFAULT_STAKES, GENESIS_VERSION);
    assert_eq!(chain.record_operation(build_rejoin(&chain, 1, 2)), Err(OperationError::RejoinSignature(1)));
    let expected = OperationError::EarlyRejoin { rejoin_height: 2, height: 1 };
    assert_eq!(chain.record_operation(build_rejoin(&chain, 2, 1)), Err(expected));

    Arc::make_mut(&mut chain.tip.registry.membership).rules.as_mut().unwrap().version = 2;
    assert!(matches!(chain.record_operation(build_rejoin(&chain, 1, 1)), Err(OperationError::EarlyRejoin { .. })));
    assert_eq!(chain.record_operation(build_double_vote(&chain, 1)), Ok(()));
    chain.record_change(ChangeAction::Unjail(1));
    assert_eq!(chain.tip.registry.membership.validators[1].pardoned_height, 2);
    assert!(chain.tip.registry.progress.excused_heights.is_empty());
}

#[test]
fn test_bug_883_pardon_of_double_votes_leaves_an_earlier_double_proposal_recordable() {
    let mut chain = build_chain(&DEFAULT_STAKES, GENESIS_VERSION);
    chain.tip.height = DOUBLE_VOTE_DELAY_HEIGHTS;
    for evidence in [build_double_vote(&chain, 1), chain.build_evidence(1, [1, 2])] {
        assert_eq!(chain.record_operation(evidence.clone()), Ok(()));
        let pardon = chain.approve_change(ChangeAction::Unjail(1), &[0, 1]);
        let expected = BlockError::Operation { index: 1, error: OperationError::StaleEvidence(1) };
        assert_eq!(chain.append_block(0, vec![pardon.clone(), evidence.clone()]), Err(expected));
        chain.record_operation(pardon).unwrap();
        assert_eq!(chain.record_operation(evidence), Err(OperationError::StaleEvidence(1)));
    }
}
