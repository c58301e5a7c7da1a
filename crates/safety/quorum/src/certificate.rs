//! Verification of declarations, votes, certificates and membership transitions.

use qledger_types::{
    BlockId, Certificate, CertifiedHeader, Choice, Declaration, Header, Height, ImplementationId, ImplementationSet,
    Incarnation, Membership, MembershipTransition, Phase, SignatureVerifier, Signed, ValidatorId, Vote,
};

use crate::batch::verify_in_one_batch;
use crate::{Voter, evaluate_quorum};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("validator {0} is not an active member")]
    UnknownValidator(ValidatorId),
    #[error("implementation {0} is not in the registry")]
    UnknownImplementation(ImplementationId),
    #[error("the signature of validator {0} is invalid")]
    Signature(ValidatorId),
    #[error("the declaration for validator {0} is not signed by its operator key")]
    DeclarationSignature(ValidatorId),
    #[error("declaration sequence {sequence} of validator {validator} is not above the recorded {recorded}")]
    StaleDeclaration { validator: ValidatorId, sequence: u64, recorded: u64 },
    #[error("the vote of validator {0} carries another validator's declaration")]
    ForeignDeclaration(ValidatorId),
    #[error("the attested set of validator {0} lacks its own implementation")]
    OwnImplementationNotAttested(ValidatorId),
    #[error("the certificate's endorsements are not in strictly ascending validator order")]
    EndorsementOrder,
    #[error("the certificate is no quorum: it fails {}", .0.join(" and "))]
    NoQuorum(Vec<&'static str>),
    #[error("the certificate is not a precommit certificate for the header at height {0}")]
    WrongSubject(Height),
    #[error("the message of validator {0} is no precommit or timeout of the certificate's height and round")]
    WrongRoundExit(ValidatorId),
    #[error("the header names membership epoch {actual}, expected {expected}")]
    WrongEpoch { actual: u64, expected: u64 },
    #[error("the membership is not the successor that the header at height {0} commits to")]
    WrongMembership(Height),
    #[error("incarnation {actual} is superseded by incarnation {current}")]
    StaleIncarnation { actual: Incarnation, current: Incarnation },
    #[error("the restart manifest's incarnation or one of its lists exceeds its limit")]
    ManifestLimit,
    #[error("operators with {stake} of {total_stake} stake have signed the restart manifest, which fails {}", clauses.join(" and "))]
    RestartApproval { stake: u64, total_stake: u64, clauses: Vec<&'static str> },
    #[error("block {0} does not match the restart manifest of its incarnation")]
    WrongRestart(Height),
}

/// Checks an ordinary declaration. A standing one is refused as stale.
pub fn verify_declaration(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    declaration: &Signed<Declaration>,
) -> Result<(), VerificationError> {
    let Declaration { validator, sequence, .. } = declaration.content;
    let member = membership.get_active(validator).ok_or(VerificationError::UnknownValidator(validator))?;
    if sequence <= member.declaration_sequence {
        return Err(VerificationError::StaleDeclaration { validator, sequence, recorded: member.declaration_sequence });
    }
    verify_declared_implementation(membership, verifier, declaration)
}

/// Checks everything but the sequence.
pub fn verify_declared_implementation(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    declaration: &Signed<Declaration>,
) -> Result<(), VerificationError> {
    let Declaration { validator, implementation, .. } = declaration.content;
    let member = membership.get_active(validator).ok_or(VerificationError::UnknownValidator(validator))?;
    if usize::from(implementation) >= membership.implementations.len() {
        return Err(VerificationError::UnknownImplementation(implementation));
    }
    if !declaration.is_signed_by(&member.operator_key, verifier) {
        return Err(VerificationError::DeclarationSignature(validator));
    }
    Ok(())
}

/// Checks a vote under the membership of its height (C2).
pub fn verify_vote(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    vote: &Signed<Vote>,
) -> Result<(), VerificationError> {
    verify_vote_in(membership.get_incarnation(), membership, verifier, vote)
}

fn verify_vote_in(
    incarnation: Incarnation,
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    vote: &Signed<Vote>,
) -> Result<(), VerificationError> {
    let id = vote.validator;
    let member = membership.get_active(id).ok_or(VerificationError::UnknownValidator(id))?;
    let mut implementation = member.implementation;
    if let Some(declaration) = &vote.declaration {
        if declaration.validator != id {
            return Err(VerificationError::ForeignDeclaration(id));
        }
        let verify = if declaration.is_standing() { verify_declared_implementation } else { verify_declaration };
        verify(membership, verifier, declaration)?;
        implementation = declaration.implementation;
    }
    if let Some(unknown) = find_unknown_implementation(membership, vote.attested) {
        return Err(VerificationError::UnknownImplementation(unknown));
    }
    if matches!(vote.choice, Choice::Value(_)) && !vote.attested.contains(implementation) {
        return Err(VerificationError::OwnImplementationNotAttested(id));
    }
    if !vote.is_signed_in(incarnation, &member.key, verifier) {
        return Err(VerificationError::Signature(id));
    }
    Ok(())
}

/// Like [`verify_vote`] for each of `votes`, with one batch verification.
pub fn verify_votes(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    votes: &[Signed<Vote>],
) -> Result<(), VerificationError> {
    verify_in_one_batch(verifier, |verifier| votes.iter().try_for_each(|vote| verify_vote(membership, verifier, vote)))
}

fn find_unknown_implementation(membership: &Membership, attested: ImplementationSet) -> Option<ImplementationId> {
    attested.list_members().find(|id| usize::from(*id) >= membership.implementations.len())
}

/// Checks a certificate of either phase under the membership of its height (C3).
pub fn verify_certificate(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    certificate: &Certificate,
) -> Result<(), VerificationError> {
    verify_certificate_in(membership.get_incarnation(), membership, verifier, certificate)
}

fn verify_certificate_in(
    incarnation: Incarnation,
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    certificate: &Certificate,
) -> Result<(), VerificationError> {
    if !certificate.endorsements.is_sorted_by(|left, right| left.validator < right.validator) {
        return Err(VerificationError::EndorsementOrder);
    }
    let evaluation = evaluate_quorum(membership, certificate.list_votes().map(|vote| Voter::from(&vote.content)));
    if !evaluation.is_quorum() {
        return Err(VerificationError::NoQuorum(evaluation.list_failed_clauses()));
    }
    verify_in_one_batch(verifier, |verifier| {
        certificate.list_votes().try_for_each(|vote| verify_vote_in(incarnation, membership, verifier, &vote))
    })
}

/// Checks that `certificate` finalizes `header`, given the membership of the header's epoch.
pub fn verify_finality(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    header: &Header,
    certificate: &Certificate,
) -> Result<(), VerificationError> {
    if header.membership_epoch != membership.epoch {
        return Err(VerificationError::WrongEpoch { actual: header.membership_epoch, expected: membership.epoch });
    }
    if certificate.phase != Phase::Precommit
        || certificate.height != header.height
        || certificate.value.block_hash != header.compute_hash()
    {
        return Err(VerificationError::WrongSubject(header.height));
    }
    let (actual, current) = (header.incarnation, membership.get_incarnation());
    if actual < current {
        return Err(VerificationError::StaleIncarnation { actual, current });
    }
    // The first block of an incarnation ends its epoch, so that a verifier needs the transition with the manifest.
    if actual > current && header.next_membership_hash == membership.compute_hash() {
        return Err(VerificationError::WrongRestart(header.height));
    }
    verify_certificate_in(actual, membership, verifier, certificate)
}

/// Checks that `transition.membership` is the successor of the trusted membership `previous`.
pub fn verify_transition(
    previous: &Membership,
    verifier: &dyn SignatureVerifier,
    transition: &MembershipTransition,
) -> Result<(), VerificationError> {
    let CertifiedHeader { header, certificate } = &transition.certified;
    verify_finality(previous, verifier, header, certificate)?;
    if Some(transition.membership.epoch) != previous.epoch.checked_add(1)
        || transition.membership.compute_hash() != header.next_membership_hash
    {
        return Err(VerificationError::WrongMembership(header.height));
    }
    if transition.membership.get_incarnation() != header.incarnation {
        return Err(VerificationError::WrongRestart(header.height));
    }
    if transition.membership.restart != previous.restart {
        let restart = transition.membership.restart.as_ref();
        let restart = restart.filter(|restart| restart.manifest.base == BlockId::from_parent(header));
        crate::verify_restart(previous, verifier, restart.ok_or(VerificationError::WrongRestart(header.height))?)?;
    }
    Ok(())
}
