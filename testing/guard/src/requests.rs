//! Random requests near a signer's status. About half are valid.

use std::sync::Arc;

use qledger_quorum::verify_certificate;
use qledger_signer::{RecoveryProof, Request, State, Status};
use qledger_types::*;
use rand::RngExt;

use crate::chain::{Candidate, Chain};

pub struct Requester {
    pub chain: Chain,
    pub own_key: PublicKey,
    /// The blocks of the chain's next height.
    candidates: Vec<Candidate>,
}

impl Requester {
    pub fn new(seed: u64) -> Self {
        let chain = Chain::new(seed);
        Self { own_key: chain.genesis.validators[(seed / 3 % 4) as usize].key, chain, candidates: Vec::new() }
    }

    fn draw_candidate(&mut self) -> Candidate {
        while self.candidates.len() < 2 {
            let operation_count = self.chain.draw_item(&[0, 0, 0, 2]);
            self.candidates.push(self.chain.draw_candidate(operation_count).0);
        }
        self.chain.draw_item(&self.candidates)
    }

    fn find_own_id(&self) -> ValidatorId {
        self.chain.build_membership().find_by_key(&self.own_key).unwrap_or(0)
    }

    /// Mostly omits the own endorsement, which would start a recovery (G11), if the quorum does not need it.
    fn draw_certificate(&mut self, round: Round, phase: Phase, value: Value, is_faulty: bool) -> Certificate {
        let certificate = self.chain.build_certificate(round, phase, value, is_faulty);
        let (mut reduced, own_id) = (certificate.clone(), self.find_own_id());
        reduced.endorsements.retain(|endorsement| endorsement.validator != own_id);
        let is_quorum = verify_certificate(&self.chain.build_membership(), &*self.chain.verifier, &reduced).is_ok();
        if is_quorum && !self.chain.draw_one_in(8) { reduced } else { certificate }
    }

    fn draw_valid_block(&mut self, round: Round) -> ValidBlock {
        let (candidate, is_faulty) = (self.draw_candidate(), self.chain.draw_one_in(4));
        let phase = if self.chain.draw_one_in(30) { Phase::Precommit } else { Phase::Prevote };
        let block = if self.chain.draw_one_in(20) { self.draw_candidate().block } else { candidate.block };
        ValidBlock { block, certificate: self.draw_certificate(round, phase, candidate.value, is_faulty) }
    }

    fn draw_round(&mut self, status: &Status) -> Round {
        status.round.saturating_add_signed(self.chain.draw_item(&[0, 0, 0, 0, 0, 0, 0, 0, 1, -1, -2]))
    }

    fn draw_vote(&mut self, status: &Status, phase: Phase) -> Vote {
        let value = self.draw_candidate().value;
        let choice = self.chain.draw_item(&[Choice::Value(value), Choice::Value(value), Choice::Nil]);
        let height = status.height + u64::from(self.chain.draw_one_in(30));
        let validator = self.find_own_id() + u16::from(self.chain.draw_one_in(30));
        let attested = ImplementationSet(self.chain.random.random());
        Vote { height, round: self.draw_round(status), phase, choice, validator, attested, declaration: None }
    }

    fn draw_round_certificate(&mut self, status: &Status) -> RoundCertificate {
        let (membership, height, round) = (self.chain.build_membership(), status.height, self.draw_round(status));
        let (incarnation, is_faulty, mut exits) = (membership.get_incarnation(), self.chain.draw_one_in(4), Vec::new());
        for (validator, member) in self.chain.draw_validators(&membership, 0.1) {
            let phase = if is_faulty && self.chain.draw_one_in(8) { Phase::Prevote } else { Phase::Precommit };
            let template = Vote { height, round, ..self.draw_vote(status, phase) };
            let vote = self.chain.build_vote(validator, &member, &template, is_faulty);
            exits.push(match self.chain.draw_one_in(2) {
                true => RoundExit::Precommit(self.chain.sign_content(vote, &member.key, incarnation)),
                false => RoundExit::Timeout(self.chain.sign_content(
                    Timeout { height, round, validator },
                    &member.key,
                    incarnation,
                )),
            });
        }
        RoundCertificate { height, round, exits }
    }

    fn draw_recovery_proof(&mut self, status: &Status) -> RecoveryProof {
        let (membership, is_faulty) = (self.chain.build_membership(), self.chain.draw_one_in(2));
        let (valid_round, height_lag) = (self.draw_round(status), u64::from(self.chain.draw_one_in(2)));
        let valid = self.chain.draw_one_in(4).then(|| self.draw_valid_block(valid_round));
        let (abstention_period, mut statements) = (self.chain.draw_item(&[1, 3, 1000, 1000]), Vec::new());
        for (_, member) in self.chain.draw_validators(&membership, if is_faulty { 0.25 } else { 0.0 }) {
            let has_lock = (valid.is_some() || is_faulty) && self.chain.draw_one_in(3);
            let statement = RecoveryStatement {
                nonce: if is_faulty && self.chain.draw_one_in(12) { Hash::ZERO } else { status.nonce },
                responder: member.key,
                height: status.height - height_lag + u64::from(is_faulty && self.chain.draw_one_in(8)),
                round: if is_faulty { self.draw_round(status) } else { status.round },
                lock_round: has_lock.then_some(valid_round),
                is_abstaining: self.chain.draw_one_in(abstention_period),
            };
            let incarnation = status.incarnation + u64::from(is_faulty && self.chain.draw_one_in(40));
            statements.push(self.chain.sign_content(statement, &member.key, incarnation));
        }
        let permit = self.chain.draw_one_in(3).then(|| {
            let validator = self.find_own_id();
            let rejoin = Rejoin { validator, height: status.height.saturating_sub(self.chain.draw_item(&[0, 1, 2])) };
            self.chain.sign_content(
                rejoin,
                &membership.validators[usize::from(validator)].operator_key,
                status.incarnation,
            )
        });
        RecoveryProof { statements, valid, permit }
    }

    /// Finalizes up to three blocks. The request names only the last, and a faulty certificate finalizes nothing.
    fn draw_height_request(&mut self, status: &Status) -> Request {
        for _ in 0..self.chain.draw_item(&[1, 1, 1, 3]) {
            let (candidate, is_faulty) = (self.draw_candidate(), self.chain.draw_one_in(4));
            let certificate = self.draw_certificate(status.round, Phase::Precommit, candidate.value, is_faulty);
            if verify_certificate(&self.chain.build_membership(), &*self.chain.verifier, &certificate).is_err() {
                let parent = Arc::new(CertifiedHeader { header: candidate.block.header.clone(), certificate });
                return Request::EnterHeight { parent, membership: None };
            }
            self.chain.append_block(&candidate, certificate);
            self.candidates.clear();
        }
        self.list_position_requests().pop().expect("the chain has a block")
    }

    fn draw_restart_request(&mut self, status: &Status) -> Request {
        let record_ids = Vec::from_iter(status.record_id.filter(|_| self.chain.draw_one_in(2)));
        let (restart, membership) = (self.chain.draw_restart(record_ids, 0.2), self.chain.build_membership());
        let memberships = vec![self.chain.get_link().tip.registry.membership.clone()];
        if qledger_quorum::verify_restart(&membership, &*self.chain.verifier, &restart).is_ok() {
            self.chain.adopt_restart(restart.clone());
            self.candidates.clear();
        }
        Request::AdoptRestart { restart: Arc::new(restart), memberships }
    }

    /// What a node sends to a signer that has started or is behind.
    pub fn list_position_requests(&self) -> Vec<Request> {
        let link = self.chain.get_link();
        let membership = link.tip.registry.membership.clone();
        let restart = self.chain.build_membership().restart.map(Arc::from);
        let adoption = restart.map(|restart| Request::AdoptRestart { restart, memberships: vec![membership.clone()] });
        let entry = link.certified.clone().map(|parent| Request::EnterHeight { parent, membership: Some(membership) });
        adoption.into_iter().chain(entry).collect()
    }

    pub fn draw_request(&mut self, status: &Status) -> Request {
        if status.state != State::Active && self.chain.draw_one_in(2) {
            return Request::Recover(self.draw_recovery_proof(status).into());
        }
        match self.chain.random.random_range(0..100) {
            0..10 => self.draw_height_request(status),
            10..24 => Request::EnterRound(self.draw_round_certificate(status).into()),
            24..36 => {
                let (height, round) = self.chain.draw_item(&[(status.height, status.round), (status.height + 1, 0)]);
                let block_hash = self.draw_candidate().value.block_hash;
                Request::SignProposal(Proposal { height, round, proposer: self.find_own_id(), block_hash })
            }
            36..60 => {
                let (vote, round) = (self.draw_vote(status, Phase::Prevote), self.draw_round(status));
                let justification = self.chain.draw_one_in(2).then(|| self.draw_valid_block(round).certificate);
                Request::SignPrevote { vote, justification }
            }
            60..84 => {
                let mut vote = self.draw_vote(status, Phase::Precommit);
                let valid = self.draw_valid_block(vote.round);
                if vote.choice != Choice::Nil && !self.chain.draw_one_in(10) {
                    vote.choice = Choice::Value(valid.certificate.value);
                }
                Request::SignPrecommit { vote, valid: (!self.chain.draw_one_in(20)).then_some(valid) }
            }
            84..89 => Request::SignTimeout { height: status.height, round: self.draw_round(status) },
            89..94 => Request::AnswerRecovery { nonce: self.chain.draw_hash() },
            94..96 => {
                let phase = self.chain.draw_item(&[Phase::Prevote, Phase::Precommit]);
                let vote = self.draw_vote(status, phase);
                Request::ObserveVote(self.chain.sign_content(vote, &self.own_key, status.incarnation))
            }
            96 => Request::Start,
            97 => Request::Recover(self.draw_recovery_proof(status).into()),
            _ => self.draw_restart_request(status),
        }
    }
}
