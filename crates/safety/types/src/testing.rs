//! Deterministic keys, genesis documents and certificates for tests. The keys are public knowledge.

use std::sync::Arc;

use crate::{
    Approval, ApprovedRestart, Block, BlockId, Body, Certificate, Choice, Endorsement, Genesis, Hash, HashTag, Header,
    Height, ImplementationId, ImplementationSet, Incarnation, Membership, PROTOCOL_VERSION, Parameters, Phase,
    RestartManifest, SecretKey, Signable, ValidatorEntry, ValidatorId, Value, Vote,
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
            let key = key.unwrap_or_else(|| derive_validator_key(validator));
            let signed = vote.try_sign_in(membership.get_incarnation(), chain_id, &key);
            Endorsement::from(&signed.expect("a key in memory always signs"))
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
        incarnation: membership.get_incarnation(),
        ancestors: None,
    };
    let value = Value { block_hash: header.compute_hash(), result: parent.result };
    (Arc::new(Block { header, body }), value)
}

/// A manifest that names no head and no signing record. `membership` is the one that `base` commits to.
pub fn build_manifest(incarnation: Incarnation, base: BlockId, membership: &Membership) -> RestartManifest {
    RestartManifest {
        incarnation,
        base,
        membership_epoch: membership.epoch,
        membership_hash: membership.compute_hash(),
        discarded_heads: Vec::new(),
        common_ancestors: Vec::new(),
        known_blocks: Vec::new(),
        record_ids: Vec::new(),
    }
}

/// Signs `manifest` with the operator keys of the validators `ids`.
pub fn approve_manifest(
    chain_id: &Hash,
    manifest: RestartManifest,
    ids: impl IntoIterator<Item = ValidatorId>,
) -> ApprovedRestart {
    let approve = |key: SecretKey| Approval {
        operator_key: key.get_public_key(),
        signature: manifest.clone().sign(chain_id, &key).signature,
    };
    let approvals = ids.into_iter().map(derive_operator_key).map(approve).collect();
    ApprovedRestart { manifest, approvals }
}

/// Of epoch 0. Each of `signers` delegates to the same key.
pub fn build_read_certificate(
    chain_id: &Hash,
    claim: crate::Claim,
    signers: impl IntoIterator<Item = ValidatorId>,
) -> crate::ReadCertificate {
    let (tree, key) = (crate::ClaimTree::new(vec![claim]), derive_key("test delegate", 0));
    let sign_claims = |validator| crate::ReadSignature {
        validator,
        delegation: crate::Signable::sign(
            crate::Delegation { key: key.get_public_key() },
            chain_id,
            &derive_validator_key(validator),
        ),
        signature: tree.sign_root(chain_id, &key),
    };
    let signatures = Vec::from_iter(signers.into_iter().map(sign_claims));
    tree.build_certificates(0, &signatures).next().expect("the tree has one claim")
}
