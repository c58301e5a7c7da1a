//! Deterministic keys, genesis documents and certificates for tests. The keys are public knowledge.

use std::sync::Arc;

use crate::{
    Block, Body, Certificate, Choice, Endorsement, Genesis, Hash, HashTag, Header, Height, ImplementationId,
    ImplementationSet, Membership, PROTOCOL_VERSION, Parameters, Phase, SecretKey, Signable, ValidatorEntry,
    ValidatorId, Value, Vote,
};

/// One validator per implementation, as `(implementation, stake)`.
pub const DEFAULT_STAKES: [(ImplementationId, u64); 4] = [(0, 62), (1, 20), (2, 11), (3, 7)];

fn derive_key(role: &str, id: ValidatorId) -> SecretKey {
    SecretKey::from_seed(&Hash::from_parts(HashTag::Genesis, &[role.as_bytes(), &id.to_le_bytes()]).0)
}

pub fn derive_validator_key(id: ValidatorId) -> SecretKey {
    derive_key("test validator", id)
}

/// A replacement key with which [`build_certificate`] can sign.
pub fn derive_rotated_key(id: ValidatorId) -> SecretKey {
    derive_validator_key(ValidatorId::MAX - id)
}

pub fn derive_operator_key(id: ValidatorId) -> SecretKey {
    derive_key("test operator", id)
}

pub fn build_entry(id: ValidatorId, implementation: ImplementationId, stake: u64) -> ValidatorEntry {
    ValidatorEntry {
        name: format!("validator-{id}"),
        operator: format!("operator-{id}"),
        operator_key: derive_operator_key(id).get_public_key(),
        key: derive_validator_key(id).get_public_key(),
        address: format!("127.0.0.1:{}", 10_000 + id),
        stake,
        implementation,
    }
}

pub fn build_genesis(stakes: &[(ImplementationId, u64)], state_root: Hash, account_count: u64) -> Genesis {
    Genesis {
        version: PROTOCOL_VERSION,
        network_name: "test".into(),
        time_ms: 0,
        state_root,
        account_count,
        parameters: Parameters::default(),
        implementations: ["flat", "sharded", "paged", "tree"].map(String::from).into(),
        validators: (0..).zip(stakes).map(|(id, (kind, stake))| build_entry(id, *kind, *stake)).collect(),
        rules: None,
    }
}

/// A round-0 precommit certificate in which every validator attests its own implementation.
pub fn build_certificate(chain_id: &Hash, membership: &Membership, height: Height, value: Value) -> Certificate {
    let (round, phase, choice) = (0, Phase::Precommit, Choice::Value(value));
    let endorsements = membership
        .list_active()
        .map(|(validator, member)| {
            let attested = ImplementationSet::from_iter([member.implementation]);
            let vote = Vote { height, round, phase, choice, validator, attested, declaration: None };
            let rotated_key = (member.rotation_count > 0).then(|| derive_rotated_key(validator));
            let key = rotated_key.filter(|key| key.get_public_key() == member.key);
            Endorsement::from(&vote.sign(chain_id, &key.unwrap_or_else(|| derive_validator_key(validator))))
        })
        .collect();
    Certificate { height, round, phase, value, endorsements }
}

/// An empty block that keeps `membership` and its parent's result, and that block's value.
pub fn build_block(membership: &Membership, height: Height, parent: Value, time_ms: u64) -> (Arc<Block>, Value) {
    let body = Body::default();
    let header = Header {
        version: PROTOCOL_VERSION,
        height,
        round: 0,
        time_ms,
        parent_hash: parent.block_hash,
        parent_result: parent.result,
        body_hash: body.compute_hash(),
        membership_epoch: membership.epoch,
        next_membership_hash: membership.compute_hash(),
        next_progress_hash: Hash::ZERO,
    };
    let value = Value { block_hash: header.compute_hash(), result: parent.result };
    (Arc::new(Block { header, body }), value)
}
