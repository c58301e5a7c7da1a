//! Verification of restart manifests (F6 in `spec/forks.md`).

use std::collections::BTreeSet;

use qledger_types::{
    ApprovedRestart, BlockId, Domain, ImplementationSet, MAX_INCARNATION, MAX_KNOWN_BLOCKS, MAX_MANIFEST_BLOCKS,
    MAX_VALIDATORS, Membership, RestartManifest, RestartProof, SignatureVerifier, encode,
};

use crate::{Evaluation, VerificationError, Voter, evaluate_quorum, verify_finality};

/// The quorum rule for the operators of `membership` that have signed, each attesting only its own implementations.
/// Another key's approval is ignored, because it may count in the membership of another branch.
pub fn evaluate_approvals(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    restart: &ApprovedRestart,
) -> Evaluation {
    let payload = encode(&restart.manifest);
    // One signature check per operator, however long the list is.
    let mut unchecked: BTreeSet<_> = membership.list_active().map(|(_, member)| member.operator_key).collect();
    let approvers: BTreeSet<_> = (restart.approvals.iter())
        .filter(|approval| unchecked.remove(&approval.operator_key))
        .filter(|approval| verifier.verify(&approval.operator_key, Domain::Restart, &payload, &approval.signature))
        .map(|approval| approval.operator_key)
        .collect();
    let voters = membership.list_active().filter(|(_, member)| approvers.contains(&member.operator_key));
    evaluate_quorum(
        membership,
        voters.map(|(id, member)| Voter {
            attested: ImplementationSet::from_iter([member.implementation]),
            ..Voter::assume_best_case(id)
        }),
    )
}

/// Checks that the operators of `membership`, the verifier's latest, have approved `restart`, and that it is not
/// superseded. All operators always suffice: Q3 cannot hold if one implementation has over two thirds of the stake.
pub fn verify_restart(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    restart: &ApprovedRestart,
) -> Result<(), VerificationError> {
    let manifest = &restart.manifest;
    let (actual, current) = (manifest.incarnation, membership.get_incarnation());
    let is_adopted = membership.restart.as_ref().is_some_and(|adopted| adopted.manifest == *manifest);
    if actual <= current && !is_adopted {
        return Err(VerificationError::StaleIncarnation { actual, current });
    }
    if actual > MAX_INCARNATION
        || manifest.discarded_heads.len().max(manifest.common_ancestors.len()) > MAX_MANIFEST_BLOCKS
        || manifest.known_blocks.len() > MAX_KNOWN_BLOCKS
        || manifest.record_ids.len().max(restart.approvals.len()) > MAX_VALIDATORS
    {
        return Err(VerificationError::ManifestLimit);
    }
    let evaluation = evaluate_approvals(membership, verifier, restart);
    let Evaluation { voted_stake: stake, total_stake, .. } = evaluation;
    if !evaluation.is_quorum() && stake < total_stake {
        return Err(VerificationError::RestartApproval {
            stake,
            total_stake,
            clauses: evaluation.list_failed_clauses(),
        });
    }
    Ok(())
}

/// Checks that the validators of the base's membership have finalized the first block of `manifest`.
pub fn verify_restart_proof(
    verifier: &dyn SignatureVerifier,
    manifest: &RestartManifest,
    proof: &RestartProof,
) -> Result<(), VerificationError> {
    let header = &proof.certified.header;
    if proof.membership.compute_hash() != manifest.membership_hash
        || (header.incarnation, BlockId::from_parent(header)) != (manifest.incarnation, manifest.base)
    {
        return Err(VerificationError::WrongRestart(header.height));
    }
    verify_finality(&proof.membership, verifier, header, &proof.certified.certificate)
}
