//! Verification of timeouts and round certificates.

use qledger_types::{Membership, Phase, RoundCertificate, RoundExit, SignatureVerifier, Signed, Timeout};

use crate::batch::verify_in_one_batch;
use crate::{VerificationError, is_supermajority, verify_vote};

/// Checks a timeout under the membership of its height.
pub fn verify_timeout(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    timeout: &Signed<Timeout>,
) -> Result<(), VerificationError> {
    let id = timeout.validator;
    let member = membership.get_active(id).ok_or(VerificationError::UnknownValidator(id))?;
    timeout
        .is_signed_in(membership.get_incarnation(), &member.key, verifier)
        .then_some(())
        .ok_or(VerificationError::Signature(id))
}

/// Checks a round certificate under the membership of its height. It decides no value, so it needs only Q1.
pub fn verify_round_certificate(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    certificate: &RoundCertificate,
) -> Result<(), VerificationError> {
    if !certificate.exits.is_sorted_by(|left, right| left.get_validator() < right.get_validator()) {
        return Err(VerificationError::EndorsementOrder);
    }
    let slot = (certificate.height, certificate.round);
    let is_in_slot = |exit: &RoundExit| match exit {
        RoundExit::Precommit(vote) => vote.phase == Phase::Precommit && (vote.height, vote.round) == slot,
        RoundExit::Timeout(timeout) => (timeout.height, timeout.round) == slot,
    };
    if let Some(exit) = certificate.exits.iter().find(|exit| !is_in_slot(exit)) {
        return Err(VerificationError::WrongRoundExit(exit.get_validator()));
    }
    let members = certificate.exits.iter().filter_map(|exit| membership.get_active(exit.get_validator()));
    if !is_supermajority(members.map(|member| member.stake).sum(), membership.sum_stake()) {
        return Err(VerificationError::NoQuorum(vec!["Q1"]));
    }
    verify_in_one_batch(verifier, |verifier| {
        certificate.exits.iter().try_for_each(|exit| match exit {
            RoundExit::Precommit(vote) => verify_vote(membership, verifier, vote),
            RoundExit::Timeout(timeout) => verify_timeout(membership, verifier, timeout),
        })
    })
}
