//! The signing rules, G1 to G13 of `spec/signer.md`.

use std::sync::Arc;

use qledger_quorum::{verify_certificate, verify_finality, verify_restart, verify_round_certificate};
use qledger_types::{
    ApprovedRestart, BlockId, Certificate, CertifiedHeader, Choice, Genesis, Hash, HashTag, Height, Lock, Membership,
    Phase, Proposal, PublicKey, RecoveryStatement, Round, RoundCertificate, Signable, SignatureVerifier, Signed,
    SignerRecord, SigningKey, Timeout, ValidBlock, ValidatorId, Value, Vote,
};

use crate::recovery::{Responders, requires_permit};
use crate::{Limits, Output, RecoveryProof, Refusal, Request, Response, State, Status};

/// What this process has signed in the record's `used_slot`. It is not stored, so a restart closes that slot.
#[derive(Debug, Clone, Copy, Default)]
struct OpenSlot {
    proposal: Option<Hash>,
    prevote: Option<Choice>,
    precommit: Option<Choice>,
}

/// `Clone` is for model checking. Two live copies could equivocate.
#[derive(Clone)]
pub struct Signer {
    /// Height 0. Its block hash is the chain id.
    genesis: Value,
    genesis_membership: Arc<Membership>,
    key: Arc<dyn SigningKey>,
    verifier: Arc<dyn SignatureVerifier>,
    record: SignerRecord,
    synced_record: SignerRecord,
    membership_hash: Hash,
    /// The membership of the current height, with any adopted manifest. `None` until the caller supplies the one with `membership_hash`.
    membership: Option<Arc<Membership>>,
    open_slot: Option<OpenSlot>,
    /// The latest proposal under G7. The stored record only closes its round.
    early_proposal: Option<Proposal>,
    is_recovering: bool,
    seed: Hash,
    nonce: Hash,
    foreign_vote_height: Option<Height>,
}

impl Signer {
    /// `seed` must be random and new for each process: the recovery nonces derive from it.
    pub fn new(
        genesis: &Genesis,
        key: Arc<dyn SigningKey>,
        verifier: Arc<dyn SignatureVerifier>,
        record: SignerRecord,
        seed: Hash,
    ) -> Self {
        Self::from_genesis_tip(genesis.build_tip(), key, verifier, record, seed)
    }

    /// Like [`Self::new`]. The block hash of `tip` is the chain id.
    pub fn from_genesis_tip(
        tip: qledger_types::ChainTip,
        key: Arc<dyn SigningKey>,
        verifier: Arc<dyn SignatureVerifier>,
        record: SignerRecord,
        seed: Hash,
    ) -> Self {
        let genesis_hash = tip.registry.membership.compute_hash();
        let membership_hash = record.parent.as_ref().map_or(genesis_hash, |parent| parent.header.next_membership_hash);
        let membership_hash =
            record.restart.as_ref().map_or(membership_hash, |restart| restart.manifest.membership_hash);
        let mut signer = Self {
            genesis: Value { block_hash: tip.block_hash, result: tip.result },
            genesis_membership: tip.registry.membership,
            key,
            verifier,
            synced_record: record.clone(),
            record,
            membership_hash,
            membership: None,
            open_slot: None,
            early_proposal: None,
            is_recovering: true,
            seed,
            nonce: Hash::ZERO,
            foreign_vote_height: None,
        };
        signer.supply_memberships(&[]);
        signer.start_recovery();
        signer
    }

    /// G1: `sync` must return `Ok` only once the record is durable. No response exists before that, or after an error.
    pub fn handle_request<E>(
        &mut self,
        request: Request,
        sync: impl FnOnce(&SignerRecord) -> Result<(), E>,
    ) -> Result<Response, E> {
        if request == Request::GetStatus {
            return Ok(Response { status: self.get_status(), result: Ok(Output::Done) });
        }
        // A new height or round is synced with its first signature, which saves one sync per block.
        let can_defer_sync = matches!(request, Request::EnterHeight { .. } | Request::EnterRound(_));
        let result = self.apply_request(request);
        let can_defer_sync = can_defer_sync && self.record.is_complete == self.synced_record.is_complete;
        if let Some(record) = (!can_defer_sync).then(|| self.build_stored_record())
            && record != self.synced_record
        {
            sync(&record)?;
            self.synced_record = record;
        }
        Ok(Response { status: self.get_status(), result })
    }

    /// G7: after a restart, the round of an early proposal is closed.
    fn build_stored_record(&self) -> SignerRecord {
        let early_height = self.early_proposal.map_or(0, |proposal| proposal.height);
        let skip_first_round_through = self.record.skip_first_round_through.max(early_height);
        let mut record = SignerRecord { skip_first_round_through, ..self.record.clone() };
        // The parent's signatures only restore a damaged block. A lock proves that its voters store that block (C17).
        if let Some(parent) = record.parent.as_mut().filter(|_| self.get_status().lock.is_some()) {
            Arc::make_mut(parent).certificate.endorsements = Vec::new();
        }
        record
    }

    fn apply_request(&mut self, request: Request) -> Result<Output, Refusal> {
        match request {
            Request::SignProposal(proposal) => return self.sign_proposal(proposal).map(Output::Proposal),
            Request::SignPrevote { vote, justification } => {
                return self.sign_prevote(vote, justification).map(Output::Vote);
            }
            Request::SignPrecommit { vote, valid } => return self.sign_precommit(vote, valid).map(Output::Vote),
            Request::SignTimeout { height, round } => return self.sign_timeout(height, round).map(Output::Timeout),
            Request::AnswerRecovery { nonce } => return self.sign_statement(nonce).map(Output::Statement),
            Request::Start => {
                self.start_recovery();
                return Ok(Output::Record(Box::new(self.record.clone())));
            }
            Request::EnterHeight { parent, membership } => self.enter_height(parent, membership)?,
            Request::EnterRound(certificate) => self.enter_round(certificate)?,
            Request::Recover(proof) => self.apply_recovery_proof(&proof)?,
            Request::ObserveVote(vote) => {
                self.verify_signature(&vote, &self.key.get_public_key())?;
                self.detect_foreign_vote((vote.height, vote.round), vote.phase, vote.choice);
            }
            Request::StoreDeclaration(declaration) => self.record.declaration = Some(declaration),
            Request::GetStatus => return Ok(Output::Done),
            Request::AdoptRestart { restart, memberships } => self.adopt_restart(restart, &memberships)?,
        }
        Ok(Output::Done)
    }

    pub fn get_status(&self) -> Status {
        let height = self.get_height();
        let lock = self.record.lock.as_ref().map(|lock| &lock.certificate);
        let lock = lock.filter(|certificate| certificate.height == height).map(Lock::from);
        let certified_round = self.record.round_certificate.as_ref().map_or(0, |ended| ended.round.saturating_add(1));
        let state = match (self.is_recovering, self.is_abstaining()) {
            (true, _) => State::Recovering,
            (false, true) => State::Abstaining,
            (false, false) => State::Active,
        };
        Status {
            state,
            has_complete_record: self.record.is_complete,
            record_id: self.record.record_id,
            incarnation: self.record.get_incarnation(),
            parent: self.get_parent(),
            highest_parent: self.get_parent(),
            height,
            round: certified_round.max(lock.map_or(0, |lock| lock.round)),
            first_open_round: self.find_first_open_round(height),
            lock,
            nonce: self.nonce,
            precommit_height: (state == State::Active).then_some(height.saturating_sub(lock.is_none().into())),
            foreign_vote_height: self.foreign_vote_height,
        }
    }

    fn get_parent(&self) -> BlockId {
        self.record.get_parent_id().unwrap_or(BlockId { height: 0, value: self.genesis })
    }

    fn get_height(&self) -> Height {
        self.get_parent().height.saturating_add(1)
    }

    fn is_abstaining(&self) -> bool {
        let (height, (used_height, _)) = (self.get_height(), self.record.used_slot);
        !self.record.is_complete || height <= self.record.abstain_through || height < used_height
    }

    fn find_first_open_round(&self, height: Height) -> Round {
        let (used_height, used_round) = self.record.used_slot;
        let first_round = match used_height.cmp(&height) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => used_round.saturating_add(self.open_slot.is_none().into()),
            std::cmp::Ordering::Greater => Round::MAX,
        };
        first_round.max((height <= self.record.skip_first_round_through).into())
    }

    fn get_membership(&self) -> Result<&Arc<Membership>, Refusal> {
        self.membership.as_ref().ok_or(Refusal::MissingMembership { epoch: self.record.membership_epoch })
    }

    fn get_validator(&self) -> Result<ValidatorId, Refusal> {
        self.get_membership()?.find_by_key(&self.key.get_public_key()).ok_or(Refusal::NotAValidator)
    }

    /// G2: only a finality certificate changes the height, and so drops a lock.
    fn enter_height(
        &mut self,
        parent: Arc<CertifiedHeader>,
        membership: Option<Arc<Membership>>,
    ) -> Result<(), Refusal> {
        let CertifiedHeader { header, certificate } = &*parent;
        if header.height >= self.get_height() {
            let next_epoch = self.record.membership_epoch.saturating_add(1);
            let current_membership = self.get_membership()?;
            if header.membership_epoch >= next_epoch {
                return Err(Refusal::MissingMembership { epoch: next_epoch });
            }
            verify_finality(current_membership, &*self.verifier, header, certificate)?;
            self.detect_foreign_endorsement(certificate);
            if header.next_membership_hash != self.membership_hash {
                self.record.membership_epoch = next_epoch;
                self.membership_hash = header.next_membership_hash;
                self.membership = None;
            }
            self.record.lock.take_if(|lock| lock.certificate.height <= header.height);
            self.record.restart = None;
            self.record.round_certificate = None;
            self.record.parent = Some(parent);
        }
        self.supply_memberships(membership.as_slice());
        Ok(())
    }

    fn supply_memberships(&mut self, candidates: &[Arc<Membership>]) {
        let mut candidates = candidates.iter().chain([&self.genesis_membership]);
        if self.membership.is_none()
            && let Some(own) = candidates.find(|membership| membership.compute_hash() == self.membership_hash)
        {
            let restarted = self.record.restart.as_ref().map(|restart| Arc::new(own.with_restart(restart)));
            self.membership = Some(restarted.unwrap_or_else(|| Arc::clone(own)));
        }
    }

    /// G12: only a manifest of a higher incarnation lowers the height, or drops a lock without a finality certificate.
    fn adopt_restart(&mut self, restart: Arc<ApprovedRestart>, memberships: &[Arc<Membership>]) -> Result<(), Refusal> {
        self.supply_memberships(memberships);
        let manifest = &restart.manifest;
        if manifest.incarnation <= self.record.get_incarnation() {
            return Ok(());
        }
        verify_restart(self.get_membership()?, &*self.verifier, &restart)?;
        // G13: any other incomplete record may have replaced one that has signed in this incarnation.
        let is_complete =
            self.record.is_complete || self.record.record_id.is_some_and(|id| manifest.record_ids.contains(&id));
        (self.membership_hash, self.membership, self.early_proposal) = (manifest.membership_hash, None, None);
        self.record = SignerRecord {
            membership_epoch: manifest.membership_epoch,
            used_slot: (manifest.base.height, 0),
            is_complete,
            declaration: self.record.declaration.take(),
            record_id: self.record.record_id,
            restart: Some(restart),
            ..SignerRecord::default()
        };
        self.supply_memberships(memberships);
        self.start_recovery();
        Ok(())
    }

    /// G3: only a certificate changes the round.
    fn enter_round(&mut self, certificate: Arc<RoundCertificate>) -> Result<(), Refusal> {
        let status = self.get_status();
        if certificate.height != status.height {
            return Err(Refusal::WrongSlot { height: certificate.height, round: certificate.round });
        }
        if certificate.round >= status.round {
            verify_round_certificate(self.get_membership()?, &*self.verifier, &certificate)?;
            self.record.round_certificate = Some(certificate);
        }
        Ok(())
    }

    fn sign_timeout(&self, height: Height, round: Round) -> Result<Signed<Timeout>, Refusal> {
        let status = self.get_status();
        if height != status.height || round > status.round {
            return Err(Refusal::WrongSlot { height, round });
        }
        self.sign_content(Timeout { height, round, validator: self.get_validator()? })
    }

    fn sign_statement(&self, nonce: Hash) -> Result<Signed<RecoveryStatement>, Refusal> {
        let Status { height, round, lock, .. } = self.get_status();
        self.sign_content(RecoveryStatement {
            nonce,
            responder: self.key.get_public_key(),
            height,
            round,
            lock_round: lock.map(|lock| lock.round),
            is_abstaining: self.is_abstaining(),
        })
    }

    fn sign_proposal(&mut self, proposal: Proposal) -> Result<Signed<Proposal>, Refusal> {
        let (status, Proposal { height, round, .. }) = (self.get_status(), proposal);
        self.check_author(proposal.proposer)?;
        // An early proposal for a later height may have replaced one for this slot.
        if round == 0 && self.early_proposal.is_some_and(|early| early.height >= height && early != proposal) {
            return Err(Refusal::Equivocation { height, round });
        }
        // G7: a lock allows one proposal for the next height, which changes neither the slot nor the lock.
        let is_early = status.lock.is_some() && (height, round) == (status.height.saturating_add(1), 0);
        if is_early && self.find_first_open_round(height) == 0 {
            self.early_proposal = Some(proposal);
        } else {
            self.record_choice(height, round, |slot| &mut slot.proposal, proposal.block_hash)?;
        }
        self.sign_content(proposal)
    }

    /// G5: a prevote against the lock needs a prevote quorum from a later round than the lock's.
    fn sign_prevote(&mut self, vote: Vote, justification: Option<Certificate>) -> Result<Signed<Vote>, Refusal> {
        if let (Choice::Value(value), Some(lock)) = (vote.choice, self.get_status().lock)
            && value != lock.value
        {
            let justification = justification.filter(|quorum| quorum.value == value && quorum.round > lock.round);
            self.verify_prevote_quorum(&justification.ok_or(Refusal::Locked { round: lock.round })?)?;
        }
        self.check_vote(&vote, Phase::Prevote)?;
        self.record_choice(vote.height, vote.round, |slot| &mut slot.prevote, vote.choice)?;
        self.sign_content(vote)
    }

    /// G6: a precommit for a value needs the round's prevote quorum, which becomes the lock.
    fn sign_precommit(&mut self, vote: Vote, valid: Option<ValidBlock>) -> Result<Signed<Vote>, Refusal> {
        let mut new_lock = None;
        if let Choice::Value(value) = vote.choice {
            let valid = valid.filter(|valid| Lock::from(&valid.certificate) == Lock { round: vote.round, value });
            self.verify_valid_block(new_lock.insert(valid.ok_or(Refusal::MissingQuorum { round: vote.round })?))?;
        }
        self.check_vote(&vote, Phase::Precommit)?;
        self.record_choice(vote.height, vote.round, |slot| &mut slot.precommit, vote.choice)?;
        self.record.lock = new_lock.or(self.record.lock.take());
        self.sign_content(vote)
    }

    fn check_vote(&self, vote: &Vote, phase: Phase) -> Result<(), Refusal> {
        if vote.phase != phase {
            return Err(Refusal::Invalid(format!("the vote's phase is {:?}, expected {phase:?}", vote.phase)));
        }
        self.check_author(vote.validator)
    }

    fn check_author(&self, author: ValidatorId) -> Result<(), Refusal> {
        let (validator, state) = (self.get_validator()?, self.get_status().state);
        if author != validator {
            return Err(Refusal::Invalid(format!("the message names validator {author}, expected {validator}")));
        }
        (state == State::Active).then_some(()).ok_or(Refusal::Inactive(state))
    }

    /// G4: the current round takes one proposal and one choice per phase, unless it is closed.
    fn record_choice<T: Copy + PartialEq>(
        &mut self,
        height: Height,
        round: Round,
        select_field: fn(&mut OpenSlot) -> &mut Option<T>,
        choice: T,
    ) -> Result<(), Refusal> {
        if !self.get_status().can_sign(height, round) {
            return Err(Refusal::WrongSlot { height, round });
        }
        if self.record.used_slot != (height, round) {
            self.close_slots((height, round));
        }
        let recorded_choice = select_field(self.open_slot.get_or_insert_default()).get_or_insert(choice);
        (*recorded_choice == choice).then_some(()).ok_or(Refusal::Equivocation { height, round })
    }

    fn close_slots(&mut self, last_slot: (Height, Round)) {
        self.record.used_slot = self.record.used_slot.max(last_slot);
        self.open_slot = None;
    }

    fn sign_content<T: Signable>(&self, content: T) -> Result<Signed<T>, Refusal> {
        content
            .try_sign_in(self.record.get_incarnation(), &self.genesis.block_hash, &*self.key)
            .map_err(|error| Refusal::KeyFailure(error.0))
    }

    fn verify_signature<T: Signable>(&self, signed: &Signed<T>, key: &PublicKey) -> Result<(), Refusal> {
        let build_refusal = || Refusal::Invalid(format!("the {:?} signature is not by key {key}", T::DOMAIN));
        signed.is_signed_in(self.record.get_incarnation(), key, &*self.verifier).then_some(()).ok_or_else(build_refusal)
    }

    fn verify_prevote_quorum(&mut self, certificate: &Certificate) -> Result<(), Refusal> {
        let (actual, expected) = ((certificate.phase, certificate.height), (Phase::Prevote, self.get_height()));
        if actual != expected {
            return Err(Refusal::Invalid(format!(
                "certificate phase and height are {actual:?}, expected {expected:?}"
            )));
        }
        verify_certificate(self.get_membership()?, &*self.verifier, certificate)?;
        self.detect_foreign_endorsement(certificate);
        Ok(())
    }

    /// Also checks the header's parent, so that finalized blocks form one chain.
    fn verify_valid_block(&mut self, valid: &ValidBlock) -> Result<(), Refusal> {
        let (header, block_hash) = (&valid.block.header, valid.certificate.value.block_hash);
        let parent = self.get_parent().value;
        if header.compute_hash() != block_hash || header.body_hash != valid.block.body.compute_hash() {
            return Err(Refusal::Invalid(format!("the block does not have the certified hash {block_hash}")));
        }
        if (Value { block_hash: header.parent_hash, result: header.parent_result }) != parent
            || (header.height, header.membership_epoch) != (self.get_height(), self.record.membership_epoch)
            || header.incarnation != self.record.get_incarnation()
        {
            return Err(Refusal::Invalid(format!("block {block_hash} does not extend block {}", parent.block_hash)));
        }
        self.verify_prevote_quorum(&valid.certificate)
    }

    fn start_recovery(&mut self) {
        self.is_recovering = true;
        self.record = self.build_stored_record();
        self.open_slot = None;
        self.nonce = Hash::from_parts(HashTag::RecoveryNonce, &[&self.seed.0, &self.nonce.0]);
        // G13: a complete record needs an id too, because G11 can make it incomplete after a manifest is proposed.
        self.record.record_id.get_or_insert(self.nonce);
    }

    fn apply_recovery_proof(&mut self, proof: &RecoveryProof) -> Result<(), Refusal> {
        let (membership, own) = (Arc::clone(self.get_membership()?), self.get_validator().ok());
        proof.statements.iter().try_for_each(|statement| self.verify_signature(statement, &statement.responder))?;
        if let (Some(permit), Some(member)) = (&proof.permit, own.and_then(|own| membership.get_active(own))) {
            self.verify_signature(permit, &member.operator_key)?;
        }
        proof.valid.iter().try_for_each(|valid| self.verify_valid_block(valid))?;

        let status = self.get_status();
        let responders = Responders::new(&status, &membership, own, proof);
        let valid_round = proof.valid.as_ref().map(|valid| valid.certificate.round);
        match status.state {
            State::Active => return Ok(()),
            State::Recovering if responders.can_end_recovery() => {
                if requires_permit(&status, &membership, own, proof) {
                    self.record.permitted_height = self.record.permitted_height.max(Some(status.height));
                }
                self.end_recovery(responders.find_highest_height(), status.round.max(valid_round.unwrap_or(0)));
            }
            State::Abstaining if responders.can_end_abstention() => {
                self.record.abstain_through = status.height.saturating_sub(1);
            }
            State::Recovering | State::Abstaining => return Err(Refusal::InsufficientStatements),
        }
        // G8 makes the round of `proof.valid` at least that of each responder's higher lock.
        if responders.find_highest_lock_round() > status.lock.map(|lock| lock.round)
            && self.record.used_slot.0 <= status.height
        {
            self.record.lock.clone_from(&proof.valid);
        }
        Ok(())
    }

    /// G9: no responder was above `peer_height`, or above `round` at the current height. An earlier process was
    /// therefore at most one round further, or in round 0 of the height after `peer_height`.
    fn end_recovery(&mut self, peer_height: Height, round: Round) {
        if peer_height == self.get_height() {
            self.close_slots((peer_height, round.saturating_add(1)));
        } else if !self.record.is_complete {
            self.close_slots((peer_height, Round::MAX));
        }
        if !self.record.is_complete {
            self.record.abstain_through = self.record.used_slot.0;
            self.close_first_rounds(peer_height.saturating_add(1));
            self.record.is_complete = true;
        }
        self.is_recovering = false;
    }

    fn close_first_rounds(&mut self, last_height: Height) {
        self.record.skip_first_round_through = self.record.skip_first_round_through.max(last_height);
    }

    /// `certificate` must be verified under the current membership.
    fn detect_foreign_endorsement(&mut self, certificate: &Certificate) {
        let own = self.get_validator().ok();
        if certificate.endorsements.iter().any(|endorsement| Some(endorsement.validator) == own) {
            let slot = (certificate.height, certificate.round);
            self.detect_foreign_vote(slot, certificate.phase, Choice::Value(certificate.value));
        }
    }

    /// G11: a vote of this key that the record does not cover proves an outdated record or a second signer.
    fn detect_foreign_vote(&mut self, slot: (Height, Round), phase: Phase, choice: Choice) {
        let (height, round) = slot;
        let needs_certificate = round > 0 || matches!((phase, choice), (Phase::Precommit, Choice::Value(_)));
        let is_covered = match (self.open_slot.filter(|_| slot == self.record.used_slot), phase) {
            (Some(open_slot), Phase::Prevote) => open_slot.prevote == Some(choice),
            (Some(open_slot), Phase::Precommit) => open_slot.precommit == Some(choice),
            (None, _) if slot <= self.record.used_slot => true,
            (None, _) => !needs_certificate && height <= self.record.skip_first_round_through,
        };
        if is_covered {
            return;
        }
        // Without a certificate of `height`, the peers may still need this key's votes at the height before.
        if needs_certificate {
            self.close_slots(slot)
        } else {
            self.close_first_rounds(height)
        }
        self.record.is_complete = false;
        self.foreign_vote_height = Some(height);
        self.start_recovery();
    }
}

/// U12 of `spec/guard.md`.
impl Signer {
    pub fn get_limits(&self) -> Limits {
        let SignerRecord { round_certificate, lock, .. } = self.record.clone();
        let SignerRecord { used_slot, is_complete, abstain_through, skip_first_round_through, record_id, .. } =
            self.build_stored_record();
        Limits { round_certificate, lock, used_slot, is_complete, abstain_through, skip_first_round_through, record_id }
    }

    /// Takes what the guard's record forbids, and each later certificate that it verifies. A refusal changes nothing.
    pub fn merge_limits<E>(
        &mut self,
        seed: Hash,
        limits: Limits,
        sync: impl FnOnce(&SignerRecord) -> Result<(), E>,
    ) -> Result<Result<(), Refusal>, E> {
        let (status, own_round) = (self.get_status(), self.record.round_certificate.as_ref().map(|ended| ended.round));
        let lock = limits.lock.filter(|ValidBlock { certificate, .. }| {
            certificate.height == status.height && Some(certificate.round) > status.lock.map(|lock| lock.round)
        });
        let round_certificate = limits.round_certificate.filter(|ended| Some(ended.round) > own_round);
        if let Err(refusal) = self.verify_merged_certificates(lock.as_ref(), round_certificate.as_deref()) {
            return Ok(Err(refusal));
        }
        self.record.lock = lock.or(self.record.lock.take());
        self.record.round_certificate = round_certificate.or(self.record.round_certificate.take());
        self.record.is_complete &= limits.is_complete;
        self.record.abstain_through = self.record.abstain_through.max(limits.abstain_through);
        self.close_slots(limits.used_slot);
        self.close_first_rounds(limits.skip_first_round_through);
        (self.seed, self.nonce) = (seed, Hash::ZERO);
        Ok(self.handle_request(Request::Start, sync)?.result.map(drop))
    }

    fn verify_merged_certificates(
        &self,
        lock: Option<&ValidBlock>,
        round_certificate: Option<&RoundCertificate>,
    ) -> Result<(), Refusal> {
        // The copy absorbs G11, which does not apply to a merge.
        lock.map(|lock| self.clone().verify_valid_block(lock)).transpose()?;
        let Some(certificate) = round_certificate else { return Ok(()) };
        if certificate.height != self.get_height() {
            return Err(Refusal::WrongSlot { height: certificate.height, round: certificate.round });
        }
        Ok(verify_round_certificate(self.get_membership()?, &*self.verifier, certificate)?)
    }
}
