//! The signing guard (guard.md, sections 2 and 3), as a state machine without I/O. This file has the terms of U3.

mod messages;
mod position;
mod recovery;
mod slots;

use std::sync::Arc;

pub use messages::*;

use crate::certificate::CertificateVerifier;
use crate::codec::Codec;
use crate::crypto::{Domain, Hash, Key, hash_parts, tag};
use crate::error::Result;
use crate::formats::*;
use crate::membership::HashedMembership;
use crate::verdict::{Denial, Verdict};

/// What this process has approved in `used_slot`.
#[derive(Default)]
struct OpenSlot {
    block_hash: Option<Hash>,
    prevote: Option<Choice>,
    precommit: Option<Choice>,
}

impl OpenSlot {
    fn get_choice_mut(&mut self, phase: Phase) -> &mut Option<Choice> {
        match phase {
            Phase::Prevote => &mut self.prevote,
            Phase::Precommit => &mut self.precommit,
        }
    }
}

pub struct SigningGuard {
    chain_id: Hash,
    key: Key,
    thread_count: usize,
    record: Record,
    genesis_membership: Arc<HashedMembership>,
    supplied_membership: Option<Arc<HashedMembership>>,
    verifier: CertificateVerifier,
    is_recovering: bool,
    is_merged: bool,
    seed: Hash,
    nonce: Hash,
    early_proposal: Option<Proposal>,
    open_slot: Option<OpenSlot>,
}

impl SigningGuard {
    /// Without a stored `record`, the guard starts from the initial one (U2).
    pub fn new(genesis: &Genesis, key: Key, thread_count: usize, record: Option<Record>) -> Self {
        let parent = genesis.compute_block_id();
        let genesis_membership = Arc::new(HashedMembership::from(Membership::from_genesis(genesis)));
        let initial_record = Record {
            incarnation: 0,
            parent,
            membership_epoch: 0,
            membership_hash: genesis_membership.hash,
            manifest: None,
            limits: Limits { is_complete: true, ..Limits::default() },
        };
        SigningGuard {
            chain_id: parent.value.block_hash,
            key,
            thread_count,
            record: record.unwrap_or(initial_record),
            genesis_membership,
            supplied_membership: None,
            verifier: CertificateVerifier::new(thread_count),
            is_recovering: true,
            is_merged: false,
            seed: Hash::default(),
            nonce: Hash::default(),
            early_proposal: None,
            open_slot: None,
        }
    }

    /// The caller must sync the record (U2) before it releases the verdict.
    pub fn handle_request(&mut self, request: Request) -> Verdict {
        use Request::*;
        let is_signing = matches!(
            request,
            SignProposal(..) | SignPrevote(..) | SignPrecommit(..) | SignTimeout(..) | AnswerRecovery(..)
        );
        require!(Request, self.is_merged || !is_signing, "U3: the guard signs nothing before a merge");
        match request {
            SignProposal(proposal) => return self.approve_proposal(proposal),
            SignPrevote(vote, justification) => return self.approve_prevote(&vote, justification),
            SignPrecommit(vote, valid) => return self.approve_precommit(&vote, valid),
            SignTimeout(slot) => return self.approve_timeout(slot),
            AnswerRecovery(nonce) => return Ok(self.build_statement_message(nonce)),
            Start => self.start_recovery(),
            EnterHeight(certified, membership) => self.enter_height(&certified, membership)?,
            EnterRound(certificate) => self.enter_round(certificate)?,
            Recover(proof) => self.apply_recovery_proof(proof)?,
            ObserveVote(vote) => self.observe_signed_vote(&vote)?,
            AdoptRestart(approved, memberships) => self.adopt_restart(approved, memberships)?,
            StoreDeclaration(_) | GetStatus => {}
        }
        Ok(Vec::new())
    }

    pub fn get_status(&self) -> Status {
        Status {
            state: self.get_state(),
            is_complete: self.record.limits.is_complete,
            incarnation: self.record.incarnation,
            parent: self.record.parent,
            round: self.get_round(),
            first_open_round: self.get_first_open_round(self.get_height()),
            lock: self.get_lock(),
            nonce: self.nonce,
        }
    }

    pub fn get_limits(&self) -> &Limits {
        &self.record.limits
    }

    /// Encodes the record as it must be stored: a later process skips the round of an early proposal (G7).
    pub fn encode_record(&self) -> Vec<u8> {
        let mut record = self.record.clone();
        let early_height = self.early_proposal.as_ref().map_or(0, |proposal| proposal.height);
        record.limits.skip_first_round_through = record.limits.skip_first_round_through.max(early_height);
        record.to_bytes()
    }

    fn get_domain(&self) -> Domain {
        Domain { chain_id: self.chain_id, incarnation: self.record.incarnation }
    }

    fn get_height(&self) -> u64 {
        self.record.parent.height.saturating_add(1)
    }

    fn get_lock(&self) -> Option<(u32, Value)> {
        let certificate = &self.record.limits.lock.as_ref()?.certificate;
        (certificate.height == self.get_height()).then_some((certificate.round, certificate.value))
    }

    fn get_lock_round(&self) -> Option<u32> {
        self.get_lock().map(|(round, _)| round)
    }

    fn get_round(&self) -> u32 {
        let next_round = self.record.limits.round_certificate.as_ref().map(|exited| exited.round.saturating_add(1));
        next_round.max(self.get_lock_round()).unwrap_or(0)
    }

    fn is_abstaining(&self) -> bool {
        let (limits, height) = (&self.record.limits, self.get_height());
        !limits.is_complete || height <= limits.abstain_through || height < limits.used_slot.height
    }

    fn get_state(&self) -> State {
        match (self.is_recovering, self.is_abstaining()) {
            (true, _) => State::Recovering,
            (false, true) => State::Abstaining,
            (false, false) => State::Active,
        }
    }

    fn get_first_open_round(&self, height: u64) -> u32 {
        let Limits { used_slot, skip_first_round_through, .. } = self.record.limits;
        let first_unused_round = match used_slot.height.cmp(&height) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => used_slot.round.saturating_add(self.open_slot.is_none().into()),
            std::cmp::Ordering::Greater => u32::MAX,
        };
        first_unused_round.max((height <= skip_first_round_through).into())
    }

    fn close_through(&mut self, slot: Slot) {
        self.record.limits.used_slot = self.record.limits.used_slot.max(slot);
        self.open_slot = None;
    }

    fn skip_through(&mut self, height: u64) {
        let limits = &mut self.record.limits;
        limits.skip_first_round_through = limits.skip_first_round_through.max(height);
    }

    fn start_recovery(&mut self) {
        self.is_recovering = true;
        self.open_slot = None;
        self.skip_through(self.early_proposal.as_ref().map_or(0, |proposal| proposal.height));
        self.nonce = hash_parts(&[&[tag::RECOVERY_NONCE], &self.seed, &self.nonce]);
    }

    fn get_membership(&self) -> Result<Arc<HashedMembership>, Denial> {
        let mut candidates = self.supplied_membership.iter().chain([&self.genesis_membership]);
        let known = candidates.find(|candidate| candidate.hash == self.record.membership_hash);
        known.cloned().ok_or(Denial::NeedsMembership { epoch: self.record.membership_epoch })
    }

    fn find_own_id(&self, membership: &Membership) -> Option<u16> {
        membership.find_active_validator(&self.key).map(|(id, _)| id)
    }
}
