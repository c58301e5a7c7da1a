//! Round certificates, prevote quorums and dispute certificates from peers and from disk (C7, C11, C14).

use std::sync::Arc;

use qledger_quorum::{
    VerificationError, is_supermajority, verify_certificate, verify_finality, verify_round_certificate, verify_votes,
};
use qledger_types::{
    Certificate, DisputedBlock, Hash, Height, Message, Phase, PublicKey, RoundCertificate, RoundExit, SignerRecord,
    ValidBlock, ValidatorId,
};

use super::inbound::check_block_rules;
use super::{Consensus, Finding};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peer;
use crate::{Effect, InvalidInput, Timer};

/// The delay before and between certificate requests. The votes that a peer is ahead by are usually on their way.
const REQUEST_INTERVAL_MS: u64 = 100;

#[derive(Default)]
pub(super) struct CertificateRequests {
    /// `None` while no peer claims a later round or lock.
    next_request_ms: Option<u64>,
    last_peer: Option<PublicKey>,
}

impl CertificateRequests {
    pub fn restart_delay(&mut self, context: &Context) {
        self.next_request_ms = Some(context.now.monotonic_ms.saturating_add(REQUEST_INTERVAL_MS));
    }
}

/// Certificates from disk. They wait for their height, which is above the current one after a loss of blocks.
pub(super) struct Stored {
    record: Option<Box<SignerRecord>>,
    disputed: Option<Arc<DisputedBlock>>,
}

impl Stored {
    pub fn new(disputed: Option<Arc<DisputedBlock>>) -> Self {
        Self { record: None, disputed }
    }
}

fn verify_dispute(context: &Context, disputed: &DisputedBlock) -> Result<(), InvalidInput> {
    let (membership, prevotes) = (context.get_membership(), &disputed.prevotes);
    if !prevotes.is_sorted_by(|left, right| left.validator < right.validator) {
        return Err(VerificationError::EndorsementOrder.into());
    }
    let expected = (context.get_height(), disputed.round, Phase::Prevote, Some(disputed.block.header.compute_hash()));
    for vote in prevotes {
        if (vote.height, vote.round, vote.phase, vote.choice.get_block_hash()) != expected {
            return Err(InvalidInput::WrongDisputeVote(vote.validator));
        }
    }
    verify_votes(membership, &*context.verifier, prevotes)?;
    let stake = membership.sum_validator_stakes(prevotes.iter().map(|vote| vote.validator));
    if !is_supermajority(stake, membership.sum_stake()) {
        return Err(VerificationError::NoQuorum(vec!["Q1"]).into());
    }
    check_block_rules(context, &disputed.block)
}

impl Consensus {
    /// Returns the verified prevote quorum for the round and value of `certificate`.
    pub(super) fn verify_prevote_quorum(
        &mut self,
        context: &Context,
        block_hash: Hash,
        certificate: Certificate,
    ) -> Result<Certificate, InvalidInput> {
        let Certificate { height, round, phase, value, .. } = certificate;
        if (height, phase) != (context.get_height(), Phase::Prevote) {
            return Err(InvalidInput::WrongCertificate { height, phase });
        }
        if value.block_hash != block_hash {
            return Err(InvalidInput::WrongBlock { block_hash: value.block_hash });
        }
        let known = self.votes.get_valid().map(|valid| &valid.certificate);
        if let Some(known) = known.filter(|known| (known.round, known.value) == (round, value)) {
            return Ok(known.clone());
        }
        verify_certificate(context.get_membership(), &*context.verifier, &certificate)?;
        self.inspect_certificate(context, &certificate);
        Ok(certificate)
    }

    /// Compares a verified certificate of the current height with the proposal and the votes held here (C21).
    pub fn inspect_certificate(&mut self, context: &Context, certificate: &Certificate) {
        let Certificate { height, round, phase, value, .. } = *certificate;
        self.findings.push(Finding::VotedBlock { height, round, block_hash: value.block_hash });
        self.verify_conflicting_votes(context, certificate);
        let Some(tally) = self.votes.get_tally(round, phase) else { return };
        self.findings
            .extend(certificate.list_votes().filter_map(|vote| tally.find_conflict(&vote)).map(Finding::Evidence));
    }

    /// Adopts a verified certificate of the current height.
    pub fn add_certificate(&mut self, certificate: &Certificate) {
        self.votes.add_certificate(certificate);
    }

    pub fn receive_valid(&mut self, context: &Context, valid: ValidBlock) -> Result<(), InvalidInput> {
        let ValidBlock { block, certificate } = valid;
        if certificate.height == context.get_height() && self.votes.is_above_valid(certificate.round) {
            let certificate = self.verify_prevote_quorum(context, block.header.compute_hash(), certificate)?;
            check_block_rules(context, &block)?;
            self.votes.add_valid(ValidBlock { block, certificate });
        }
        Ok(())
    }

    pub fn receive_disputed(&mut self, context: &Context, disputed: Arc<DisputedBlock>) -> Result<(), InvalidInput> {
        if disputed.block.header.height == context.get_height() && self.votes.is_above_disputed(disputed.round) {
            verify_dispute(context, &disputed)?;
            self.votes.add_disputed(disputed);
        }
        Ok(())
    }

    /// C14: a certificate of the current round is only counted. Otherwise its sender could end the round before the
    /// precommits of the slower validators, which Q2 needs.
    pub fn receive_round_certificate(
        &mut self,
        context: &Context,
        certificate: Arc<RoundCertificate>,
    ) -> Result<(), InvalidInput> {
        if certificate.height != context.get_height() || certificate.round < self.get_round() {
            return Ok(());
        }
        verify_round_certificate(context.get_membership(), &*context.verifier, &certificate)?;
        if certificate.round > self.get_round() {
            self.keep_round_certificate(certificate);
            return Ok(());
        }
        self.verify_queued_votes(context, Phase::Precommit);
        for exit in Arc::unwrap_or_clone(certificate).exits {
            match exit {
                RoundExit::Precommit(vote) => {
                    self.findings.push(Finding::RelayedVote(Box::new(vote.clone())));
                    self.count_vote(vote);
                }
                RoundExit::Timeout(timeout) => self.count_timeout(timeout),
            }
        }
        Ok(())
    }

    fn keep_round_certificate(&mut self, certificate: Arc<RoundCertificate>) {
        if self.received_certificate.as_ref().is_none_or(|kept| kept.round < certificate.round) {
            self.received_certificate = Some(certificate);
        }
    }

    /// Returns a received certificate that opens a later round than the current one.
    pub fn take_round_certificate(&mut self) -> Option<Arc<RoundCertificate>> {
        self.received_certificate.take().filter(|certificate| certificate.round >= self.get_round())
    }

    /// Adopts the certificates in the signer's record, now or at their height.
    pub fn restore_record(&mut self, context: &Context, record: Box<SignerRecord>) {
        self.stored.record = Some(record);
        self.restore_certificates(context);
    }

    /// Verifies stored certificates like a peer's. One that fails is ignored, because peers resend theirs.
    pub(super) fn restore_certificates(&mut self, context: &Context) {
        let (membership, verifier) = (context.get_membership(), &*context.verifier);
        if let Some(disputed) = self.stored.disputed.clone() {
            let _ = self.receive_disputed(context, disputed);
        }
        let Some(record) = self.stored.record.as_deref_mut() else { return };
        let is_reached = |height: Height| height <= context.get_height();
        let parent = record.parent.take_if(|parent| is_reached(parent.header.height));
        let round_certificate = record.round_certificate.take_if(|certificate| is_reached(certificate.height));
        if let Some(lock) = record.lock.take_if(|lock| is_reached(lock.certificate.height)) {
            let _ = self.receive_valid(context, lock);
        }
        if let Some(parent) = parent.filter(|parent| parent.header.height == context.get_height())
            && verify_finality(membership, verifier, &parent.header, &parent.certificate).is_ok()
        {
            self.votes.add_certificate(&parent.certificate);
        }
        if let Some(certificate) = round_certificate.filter(|certificate| certificate.height == context.get_height())
            && verify_round_certificate(membership, verifier, &certificate).is_ok()
        {
            self.keep_round_certificate(certificate);
        }
    }

    /// SW6: whether the tip's height had a dispute, in which the prevote of `validator` differed from another one.
    pub fn has_disagreed_at_tip(&self, context: &Context, validator: ValidatorId) -> bool {
        let disputed = self.stored.disputed.iter().find(|disputed| disputed.block.header.height == context.tip.height);
        let prevotes = disputed.map_or(&[][..], |disputed| &disputed.prevotes);
        let own = prevotes.iter().find(|vote| vote.validator == validator);
        own.is_some_and(|own| prevotes.iter().any(|other| other.choice != own.choice))
    }

    /// C7: stores the disputed block. Later rounds of a halt have the same body, and need no further write.
    pub fn store_disputed(&mut self, outbox: &mut Outbox) {
        let get_identity = |disputed: &DisputedBlock| (disputed.block.header.height, disputed.block.header.body_hash);
        if let Some(disputed) = self.votes.get_disputed()
            && self.stored.disputed.as_deref().map(get_identity) != Some(get_identity(disputed))
        {
            self.stored.disputed = Some(Arc::clone(disputed));
            outbox.push_effect(Effect::StoreDispute(Arc::clone(disputed)));
        }
    }

    /// Answers a `CertificateRequest`.
    pub fn send_certificates(&self, outbox: &mut Outbox, peer: PublicKey, height: Height) {
        if height == self.votes.get_height() {
            let valid = self.votes.get_valid().cloned().map(Message::Valid);
            let block = valid.or_else(|| self.votes.get_disputed().cloned().map(Message::Disputed));
            let round = self.votes.get_round_certificate().cloned().map(Message::RoundCertificate);
            block.into_iter().chain(round).for_each(|message| outbox.send_message(peer, message));
        }
    }

    fn is_peer_ahead(&self, context: &Context, peer: &Peer) -> bool {
        peer.finalized_height == context.tip.height
            && (peer.round > self.get_round() || peer.lock_round.is_some_and(|round| self.votes.is_above_valid(round)))
    }

    /// Schedules a certificate request if `peer` claims a later round or lock than this node knows.
    pub fn inspect_claim(&mut self, context: &Context, peer: &PublicKey) {
        if self.certificate_requests.next_request_ms.is_none()
            && context.peers.get_peer(peer).is_some_and(|peer| self.is_peer_ahead(context, peer))
        {
            self.certificate_requests.restart_delay(context);
        }
    }

    /// C14: asks the validators that claim a later round or lock, one at a time. A claim has no other effect.
    pub fn request_certificates(&mut self, context: &Context, outbox: &mut Outbox) {
        let request_time_ms = self.certificate_requests.next_request_ms;
        if !request_time_ms.is_some_and(|time_ms| outbox.timers.poll_timer(Timer::CertificateRequest, time_ms)) {
            return;
        }
        let claimants = context.peers.list_validators().filter(|(_, _, peer)| self.is_peer_ahead(context, peer));
        let last_peer = self.certificate_requests.last_peer;
        let next_peer = claimants.map(|(key, _, _)| key).min_by_key(|key| (Some(*key) <= last_peer, *key));
        self.certificate_requests.next_request_ms = next_peer.map(|peer| {
            self.certificate_requests.last_peer = Some(peer);
            outbox.send_message(peer, Message::CertificateRequest { height: context.get_height() });
            outbox.timers.start_timer(Timer::CertificateRequest, REQUEST_INTERVAL_MS)
        });
    }
}
