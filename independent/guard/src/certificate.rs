//! Valid votes (C2), certificates (C3) and round certificates (U6).

use std::collections::VecDeque;

use crate::crypto::{Domain, Hash, Signature, SignatureBatch, label};
use crate::error::Result;
use crate::formats::*;
use crate::membership::HashedMembership;
use crate::quorum::{Voter, check_quorum, get_bit, is_supermajority};

/// Enough for both phases of two rounds.
const MAX_REMEMBERED_CERTIFICATES: usize = 4;

/// C2, without signatures.
fn check_vote(membership: &Membership, vote: &Vote) -> Result<Voter> {
    let (id, attested) = (vote.validator, vote.attested);
    let declaration = vote.declaration.as_ref().map(|signed| signed.payload);
    let validator = membership.get_active_validator(id)?;
    let mut own_implementation = validator.entry.implementation;
    if let Some(declaration) = declaration {
        ensure!(declaration.validator == id, "C2: validator {id} carries a declaration of {}", declaration.validator);
        membership.check_implementation(declaration.implementation)?;
        ensure!(
            declaration.sequence == 0 || declaration.sequence > validator.declaration_sequence,
            "C2: validator {id} carries the outdated declaration {}",
            declaration.sequence
        );
        own_implementation = declaration.implementation;
    }
    ensure!(
        attested & !membership.get_implementation_set() == 0,
        "C2: validator {id} attests {attested:#b}, which names an unregistered implementation"
    );
    ensure!(
        !matches!(vote.choice, Choice::Value(_)) || attested & get_bit(own_implementation) != 0,
        "C2: validator {id} attests {attested:#b}, without its own implementation {own_implementation}"
    );
    Ok(Voter { validator: id, attested, declaration })
}

/// Adds the signatures that C2 requires: the validator's, and its operator's for a declaration.
fn add_vote_signatures(
    domain: &Domain,
    entry: &ValidatorEntry,
    vote: &Vote,
    signature: &Signature,
    signatures: &mut SignatureBatch,
) {
    signatures.add_signature(&entry.key, signature, domain.build_incarnation_message(label::VOTE, vote));
    if let Some(Signed { payload, signature }) = &vote.declaration {
        signatures.add_signature(&entry.operator_key, signature, domain.build_message(label::DECLARATION, payload));
    }
}

struct VerifiedCertificate {
    domain: Domain,
    membership_hash: Hash,
    certificate: Certificate,
}

/// Verifies certificates, and remembers the latest so that it verifies no endorsement twice.
pub struct CertificateVerifier {
    thread_count: usize,
    verified: VecDeque<VerifiedCertificate>,
}

impl CertificateVerifier {
    pub fn new(thread_count: usize) -> Self {
        CertificateVerifier { thread_count, verified: VecDeque::new() }
    }

    /// C3.
    pub fn verify_certificate(
        &mut self,
        domain: &Domain,
        hashed: &HashedMembership,
        certificate: &Certificate,
    ) -> Result<()> {
        let membership = &hashed.membership;
        ensure!(
            certificate.endorsements.is_sorted_by(|left, right| left.validator < right.validator),
            "C3: the endorsements are not in strictly ascending validator order"
        );
        let get_subject = |other: &Certificate| (other.height, other.round, other.phase, other.value);
        let earlier_lists: Vec<&[Endorsement]> = (self.verified.iter())
            .filter(|earlier| earlier.domain == *domain && earlier.membership_hash == hashed.hash)
            .filter(|earlier| get_subject(&earlier.certificate) == get_subject(certificate))
            .map(|earlier| earlier.certificate.endorsements.as_slice())
            .collect();

        let mut signatures = SignatureBatch::default();
        let mut voters = Vec::with_capacity(certificate.endorsements.len());
        let mut has_new_endorsement = false;
        for endorsement in &certificate.endorsements {
            let vote = certificate.build_vote(endorsement);
            voters.push(check_vote(membership, &vote)?);
            if !earlier_lists.iter().any(|list| find_endorsement(list, vote.validator) == Some(endorsement)) {
                let entry = &membership.get_active_validator(vote.validator)?.entry;
                add_vote_signatures(domain, entry, &vote, &endorsement.signature, &mut signatures);
                has_new_endorsement = true;
            }
        }
        check_quorum(membership, &voters)?;
        signatures.verify_all(self.thread_count, "the certificate")?;

        if has_new_endorsement {
            self.verified.truncate(MAX_REMEMBERED_CERTIFICATES - 1);
            let certificate = certificate.clone();
            self.verified.push_front(VerifiedCertificate {
                domain: *domain,
                membership_hash: hashed.hash,
                certificate,
            });
        }
        Ok(())
    }
}

/// `endorsements` must ascend by validator.
pub fn find_endorsement(endorsements: &[Endorsement], validator: u16) -> Option<&Endorsement> {
    endorsements.get(endorsements.binary_search_by_key(&validator, |endorsement| endorsement.validator).ok()?)
}

/// Verifies a supermajority's precommits or timeouts of one round.
pub fn verify_round_certificate(
    domain: &Domain,
    membership: &Membership,
    certificate: &RoundCertificate,
    thread_count: usize,
) -> Result<()> {
    let mut signatures = SignatureBatch::default();
    let mut previous_id = None;
    let mut stake = 0;
    for exit in &certificate.exits {
        let (slot, id) = match exit {
            RoundExit::Precommit(Signed { payload: vote, .. }) => ((vote.height, vote.round), vote.validator),
            RoundExit::Timeout(Signed { payload: timeout, .. }) => ((timeout.height, timeout.round), timeout.validator),
        };
        ensure!(slot == (certificate.height, certificate.round), "U6: the exit of validator {id} names slot {slot:?}");
        ensure!(previous_id.replace(id) < Some(id), "U6: the exits do not ascend strictly at validator {id}");
        let entry = &membership.get_active_validator(id)?.entry;
        stake += u128::from(entry.stake);
        match exit {
            RoundExit::Precommit(Signed { payload: vote, signature }) => {
                ensure!(vote.phase == Phase::Precommit, "U6: the exit of validator {id} is a prevote");
                check_vote(membership, vote)?;
                add_vote_signatures(domain, entry, vote, signature, &mut signatures);
            }
            RoundExit::Timeout(Signed { payload, signature }) => {
                signatures.add_signature(
                    &entry.key,
                    signature,
                    domain.build_incarnation_message(label::TIMEOUT, payload),
                );
            }
        }
    }
    let total_stake = membership.get_total_stake();
    ensure!(is_supermajority(stake, total_stake), "U6: the round certificate has {stake} of {total_stake} stake");
    signatures.verify_all(thread_count, "the round certificate")
}
