use std::convert::Infallible;
use std::sync::Arc;

use qledger_signer::{Output, RecoveryProof, Refusal, Request, Response, Signer, State, Status};
use qledger_types::testing::{build_block, build_genesis, derive_validator_key};
use qledger_types::*;

/// They form a quorum without the signer, which is validator 0.
pub const PEERS: [ValidatorId; 3] = [1, 2, 3];

pub struct Fixture {
    pub genesis: Genesis,
    pub chain_id: Hash,
    pub membership: Membership,
    pub signer: Signer,
    pub synced_record: SignerRecord,
    /// The peers' height, and the value before it.
    pub height: Height,
    pub parent: Value,
}

impl Fixture {
    /// Recovering at height 2, with a complete record.
    pub fn new() -> Self {
        let genesis = build_genesis(&[(0, 25), (1, 25), (2, 25), (3, 25)], Hash::ZERO, 1);
        let (chain_id, membership) = (genesis.compute_chain_id(), genesis.build_membership());
        let parent = Value { block_hash: chain_id, result: genesis.build_tip().result };
        let synced_record = SignerRecord { is_complete: true, ..SignerRecord::default() };
        let signer = start_signer(&genesis, synced_record.clone(), Hash::ZERO);
        let mut fixture = Self { genesis, chain_id, membership, signer, synced_record, height: 1, parent };
        fixture.enter_next_height(&PEERS);
        fixture
    }

    /// Active in round 0 of height 2.
    pub fn start_active() -> Self {
        let mut fixture = Self::new();
        assert_eq!(fixture.recover_with(&PEERS, (1, 0)), State::Active);
        fixture
    }

    pub fn restart_signer(&mut self) {
        self.signer = start_signer(&self.genesis, self.synced_record.clone(), self.get_status().nonce);
    }

    pub fn get_status(&self) -> Status {
        self.signer.get_status()
    }

    pub fn call_signer(&mut self, request: Request) -> Result<Response, Infallible> {
        self.signer.handle_request(request, |record| {
            self.synced_record = record.clone();
            Ok(())
        })
    }

    pub fn send_request(&mut self, request: Request) -> Result<Output, Refusal> {
        self.call_signer(request).unwrap().result
    }

    pub fn build_vote(&self, round: Round, phase: Phase, choice: Choice, validator: ValidatorId) -> Signed<Vote> {
        let attested = ImplementationSet(0b1111);
        let vote = Vote { height: self.height, round, phase, choice, validator, attested, declaration: None };
        vote.sign(&self.chain_id, &derive_validator_key(validator))
    }

    pub fn certify_value(&self, round: Round, phase: Phase, value: Value, voters: &[ValidatorId]) -> Certificate {
        let endorse = |id: &_| Endorsement::from(&self.build_vote(round, phase, Choice::Value(value), *id));
        Certificate { height: self.height, round, phase, value, endorsements: voters.iter().map(endorse).collect() }
    }

    pub fn build_valid(&self, round: Round, time_ms: u64) -> ValidBlock {
        let (block, value) = build_block(&self.membership, self.height, self.parent, time_ms);
        ValidBlock { block, certificate: self.certify_value(round, Phase::Prevote, value, &PEERS) }
    }

    /// A request for the signer's current round.
    pub fn build_request(&self, phase: Phase, value: Value, valid: Option<&ValidBlock>) -> Request {
        let vote = self.build_vote(self.get_status().round, phase, Choice::Value(value), 0).content;
        match phase {
            Phase::Prevote => {
                Request::SignPrevote { vote, justification: valid.map(|valid| valid.certificate.clone()) }
            }
            Phase::Precommit => Request::SignPrecommit { vote, valid: valid.cloned() },
        }
    }

    pub fn request_vote(&mut self, phase: Phase, valid: &ValidBlock) -> Result<Output, Refusal> {
        self.send_request(self.build_request(phase, valid.certificate.value, Some(valid)))
    }

    pub fn end_round(&mut self, round: Round, voters: &[ValidatorId]) -> Result<Output, Refusal> {
        let height = self.height;
        let sign =
            |&validator| Timeout { height, round, validator }.sign(&self.chain_id, &derive_validator_key(validator));
        let exits = voters.iter().map(sign).map(RoundExit::Timeout).collect();
        self.send_request(Request::EnterRound(Arc::new(RoundCertificate { height, round, exits })))
    }

    /// Finalizes a block that commits to `next_membership`, without telling the signer.
    pub fn finalize_block(&mut self, voters: &[ValidatorId], next_membership: Membership) -> MembershipTransition {
        let header =
            Header { next_membership_hash: next_membership.compute_hash(), ..self.build_valid(0, 1).block.header };
        self.parent.block_hash = header.compute_hash();
        let certificate = self.certify_value(0, Phase::Precommit, self.parent, voters);
        self.height += 1;
        self.membership = next_membership.clone();
        MembershipTransition { certified: CertifiedHeader { header, certificate }, membership: next_membership }
    }

    pub fn enter_next_height(&mut self, voters: &[ValidatorId]) {
        let parent = Arc::new(self.finalize_block(voters, self.membership.clone()).certified);
        self.send_request(Request::EnterHeight { parent, membership: None }).unwrap();
    }

    pub fn build_proof(
        &self,
        responders: &[ValidatorId],
        (height, round): (Height, Round),
        edit: impl Fn(&mut RecoveryStatement),
    ) -> RecoveryProof {
        let nonce = self.get_status().nonce;
        let statements = responders.iter().map(|id| derive_validator_key(*id)).map(|key| {
            let responder = key.get_public_key();
            let mut statement =
                RecoveryStatement { nonce, responder, height, round, lock_round: None, is_abstaining: false };
            edit(&mut statement);
            statement.sign(&self.chain_id, &key)
        });
        RecoveryProof { statements: statements.collect(), ..RecoveryProof::default() }
    }

    pub fn apply_proof(&mut self, proof: RecoveryProof) -> State {
        self.call_signer(Request::Recover(Box::new(proof))).unwrap().status.state
    }

    pub fn recover_with(&mut self, responders: &[ValidatorId], slot: (Height, Round)) -> State {
        self.apply_proof(self.build_proof(responders, slot, |_| {}))
    }
}

fn start_signer(genesis: &Genesis, record: SignerRecord, seed: Hash) -> Signer {
    let verifier = Arc::new(ChainVerifier(genesis.compute_chain_id()));
    Signer::new(genesis, Arc::new(derive_validator_key(0)), verifier, record, seed)
}
