//! A change or rotation that alters a quorum takes effect only on the signatures of the new one (C34).

use qledger_registry::{BlockError, OperationError, build_header, build_tip};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_operator_key, derive_validator_key};
use qledger_types::*;

const CHAIN_ID: Hash = Hash([7; 32]);
const ALL_IMPLEMENTATIONS: ImplementationSet = ImplementationSet(0b1111);
const NEW_KEY_ID: ValidatorId = 77;

struct Chain(ChainTip);

impl Chain {
    fn new(rules: Option<Rules>) -> Self {
        let mut tip = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip();
        std::sync::Arc::make_mut(&mut tip.registry.membership).rules = rules;
        Self(tip)
    }

    fn get_membership(&self) -> &Membership {
        &self.0.registry.membership
    }

    fn get_staged(&self) -> &[StagedAction] {
        &self.0.registry.progress.staged
    }

    /// Appends a block one second after the tip.
    fn record_operations(&mut self, operations: impl IntoIterator<Item = Operation>) -> Result<(), OperationError> {
        let body = Body { operations: Vec::from_iter(operations), ..Body::default() };
        assert_eq!(borsh::from_slice::<Body>(&encode(&body)).unwrap(), body);
        match build_header(&self.0, &ChainVerifier(CHAIN_ID), 0, self.0.time_ms + 1000, &body) {
            Ok((header, registry)) => {
                assert_eq!(borsh::from_slice::<Registry>(&encode(&registry)).unwrap(), registry);
                self.0 = build_tip(&header, self.0.result, registry);
                Ok(())
            }
            Err(BlockError::Operation { error, .. }) => Err(error),
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the recorded operation.
    fn record_change(&mut self, action: ChangeAction) -> Operation {
        let change = Change { sequence: self.get_membership().change_count + 1, action };
        let approvals = Vec::from_iter((0..4).map(derive_operator_key).map(|key| Approval {
            operator_key: key.get_public_key(),
            signature: change.clone().sign(&CHAIN_ID, &key).signature,
        }));
        let operation = Operation::Change(ApprovedChange { change, approvals });
        self.record_operations([operation.clone()]).unwrap();
        operation
    }

    fn record_rotation(&mut self, validator: ValidatorId, key_id: ValidatorId) {
        let (key, current) = (derive_validator_key(key_id), self.get_membership().get_active(validator).unwrap());
        let (sequence, address) = (current.rotation_count + 1, current.address.clone());
        let rotation = Rotation { validator, sequence, key: key.get_public_key(), address };
        let key_signature = rotation.clone().sign(&CHAIN_ID, &key).signature;
        let rotation = rotation.sign(&CHAIN_ID, &derive_operator_key(validator));
        self.record_operations([Operation::ProvedRotation { rotation, key_signature }]).unwrap();
    }

    /// The signatures of `key_ids` for the oldest staged action, at the tip.
    fn sign_activation(&self, key_ids: &[ValidatorId]) -> Activation {
        let action_hash = self.get_staged()[0].compute_hash();
        let sign_readiness = |key: SecretKey| {
            let (height, attested) = (self.0.height, ALL_IMPLEMENTATIONS);
            Readiness { key: key.get_public_key(), action_hash, height, declaration: None, attested }
                .sign(&CHAIN_ID, &key)
        };
        let signatures = key_ids.iter().copied().map(derive_validator_key).map(sign_readiness).collect();
        Activation { action_hash, signatures }
    }

    fn activate_action(&mut self, key_ids: &[ValidatorId]) -> Result<(), OperationError> {
        self.record_operations([Operation::Activation(self.sign_activation(key_ids))])
    }
}

/// Afterwards every quorum needs validator 3.
fn build_strict_policy() -> ChangeAction {
    ChangeAction::SetParameters(Parameters { min_implementations: 4, ..Parameters::default() })
}

fn stage_strict_policy() -> (Chain, Operation) {
    let mut chain = Chain::new(Some(Rules::default()));
    let operation = chain.record_change(build_strict_policy());
    (chain, operation)
}

#[test]
fn change_needs_a_quorum_of_the_new_membership() {
    let (mut chain, _) = stage_strict_policy();
    for key_ids in [&[][..], &[0, 1, 2], &[0, 1, 2, 2], &[0, 1, 2, NEW_KEY_ID]] {
        assert_eq!(chain.activate_action(key_ids), Err(OperationError::NotReady), "{key_ids:?}");
    }
    assert_eq!(chain.get_membership().parameters.min_implementations, 3);
    let activation = chain.sign_activation(&[0, 1, 2, 3]);
    chain.record_operations([Operation::Activation(activation.clone())]).unwrap();
    let membership = chain.get_membership();
    assert_eq!((membership.parameters.min_implementations, membership.change_count, membership.epoch), (4, 1, 2));
    assert_eq!(chain.record_operations([Operation::Activation(activation)]), Err(OperationError::NotStaged));
}

#[test]
fn forged_stale_or_foreign_signature_does_not_count() {
    let (mut chain, _) = stage_strict_policy();
    let activation = chain.sign_activation(&[0, 1, 2, 3]);
    let mut forged = activation.clone();
    forged.signatures[3].signature = forged.signatures[2].signature;
    assert_eq!(chain.record_operations([Operation::Activation(forged)]), Err(OperationError::ReadinessSignature(3)));

    let content = activation.signatures[3].content;
    let swap = Declaration { validator: 3, implementation: 1, sequence: 1 };
    for readiness in [
        Readiness { action_hash: Hash::ZERO, ..content },
        Readiness { height: content.height + 1, ..content },
        Readiness { attested: ImplementationSet(0b0111), ..content },
        Readiness { declaration: Some(swap), ..content },
        Readiness { declaration: Some(Declaration { implementation: u8::MAX, ..swap }), ..content },
    ] {
        let mut other = activation.clone();
        other.signatures[3] = readiness.sign(&CHAIN_ID, &derive_validator_key(3));
        assert_eq!(chain.record_operations([Operation::Activation(other)]), Err(OperationError::NotReady));
    }
    (0..11).for_each(|_| chain.record_operations([]).unwrap());
    assert_eq!(chain.record_operations([Operation::Activation(activation)]), Err(OperationError::NotReady));
}

#[test]
fn later_change_supersedes_the_staged_one_for_ever() {
    let (mut chain, superseded) = stage_strict_policy();
    let (old_key, new_key) = (derive_operator_key(3).get_public_key(), derive_operator_key(77).get_public_key());
    chain.record_change(ChangeAction::ReplaceOperatorKey { old_key, new_key });
    assert_eq!((chain.get_staged(), chain.get_membership().validators[3].operator_key), (&[][..], new_key));
    assert_eq!(chain.record_operations([superseded]), Err(OperationError::Sequence { actual: 1, expected: 3 }));
}

#[test]
fn rotation_needs_its_new_key_only_if_the_quorum_does() {
    for (validator, expected) in [(0, Err(OperationError::NotReady)), (3, Ok(()))] {
        let mut chain = Chain::new(Some(Rules::default()));
        chain.record_rotation(validator, NEW_KEY_ID);
        assert_eq!(chain.activate_action(&[0, 1, 2, 3]), expected);
        if expected.is_err() {
            chain.activate_action(&[NEW_KEY_ID, 1, 2]).unwrap();
        }
        let rotated = chain.get_membership().get_active(validator).unwrap();
        assert_eq!((rotated.key, rotated.rotation_count), (derive_validator_key(NEW_KEY_ID).get_public_key(), 1));
    }
}

#[test]
fn staged_rotation_ends_with_a_later_one_or_with_the_removal_of_its_validator() {
    let mut chain = Chain::new(Some(Rules::default()));
    chain.record_change(ChangeAction::RemoveValidator(3));
    chain.record_rotation(0, NEW_KEY_ID);
    chain.record_rotation(3, NEW_KEY_ID + 1);
    chain.record_rotation(0, 0);
    assert_eq!(chain.get_staged().len(), 2);
    chain.activate_action(&[0, 1, 2]).unwrap();
    assert_eq!(chain.get_staged(), []);
}

#[test]
fn earlier_rule_version_stages_only_its_upgrade_which_must_keep_the_margin() {
    let mut chain = Chain::new(None);
    chain.record_change(ChangeAction::SetStake { validator: 3, stake: DEFAULT_STAKES[3].1 + 1 });
    assert_eq!(chain.get_staged(), []);
    chain.record_change(ChangeAction::SetRules(Rules::default().get_settings()));
    assert_eq!(chain.activate_action(&[0, 1, 2]), Err(OperationError::NotReady));
    let mut old_cross_checks = chain.sign_activation(&[0, 1, 2, 3]);
    let readiness = Readiness { attested: ImplementationSet(1), ..old_cross_checks.signatures[0].content };
    old_cross_checks.signatures[0] = readiness.sign(&CHAIN_ID, &derive_validator_key(0));
    assert_eq!(chain.record_operations([Operation::Activation(old_cross_checks)]), Err(OperationError::NotReady));
    assert_eq!(chain.get_membership().get_rule_version(), 1);
    chain.activate_action(&[0, 1, 2, 3]).unwrap();
    assert_eq!(chain.get_membership().get_rule_version(), ORDER_RULE_VERSION);
}
