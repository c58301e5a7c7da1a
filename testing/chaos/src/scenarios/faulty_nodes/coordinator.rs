//! Faulty consensus code that controls the connections to all signers, and holds no validator key.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_node::signer::RemoteSigner;
use qledger_quorum::verify_certificate;
use qledger_signer::{Output, RecoveryProof, Request, State, Status};
use qledger_types::*;

use crate::harness::Harness;

pub struct Coordinator {
    /// By validator id.
    signers: Vec<RemoteSigner>,
    records: Vec<SignerRecord>,
    /// Each signer's status after its latest request.
    pub statuses: Vec<Status>,
    pub membership: Membership,
    pub verifier: ChainVerifier,
    /// The one with which all signers last entered a round.
    pub round_certificate: Option<Arc<RoundCertificate>>,
    /// A signer closes the connection when it adopts a lock or a round from its guard. If false, that is an error.
    pub is_disconnect_expected: bool,
}

/// Returns the signer's status and record.
fn start_signer(harness: &mut Harness, signer: &RemoteSigner) -> Result<(Status, SignerRecord)> {
    let response = harness.wait_until("the signer accepts a new node", harness.scale_timeout(60), |_| {
        Ok(signer.send_request(&Request::Start).ok())
    })?;
    let Output::Record(record) = response.result? else { anyhow::bail!("Start returned no record") };
    Ok((response.status, *record))
}

impl Coordinator {
    /// Brings all signers to one height and round, and ends their recovery.
    pub fn connect(harness: &mut Harness) -> Result<Self> {
        let genesis = harness.devnet.get_genesis();
        let (membership, verifier) = (genesis.build_membership(), ChainVerifier(genesis.compute_chain_id()));
        let (mut signers, mut records, mut statuses) = (Vec::new(), Vec::new(), Vec::new());
        for node_index in 0..harness.devnet.count_nodes() {
            let config = harness.devnet.get_layout().load_config(node_index)?.signer.context("[signer] is not set")?;
            let signer = RemoteSigner::new(&config, verifier.0)?;
            let (status, record) = start_signer(harness, &signer)?;
            signers.push(signer);
            records.push(record);
            statuses.push(status);
        }
        let mut coordinator = Self {
            signers,
            records: records.clone(),
            statuses,
            membership,
            verifier,
            round_certificate: None,
            is_disconnect_expected: false,
        };
        for parent in records.iter().filter_map(|record| record.parent.as_ref()) {
            coordinator.request_from_all(|_| Request::EnterHeight { parent: parent.clone(), membership: None })?;
        }
        for certificate in records.iter().filter_map(|record| record.round_certificate.as_ref()) {
            coordinator.request_from_all(|_| Request::EnterRound(certificate.clone()))?;
        }
        coordinator.send_recovery_proofs(&coordinator.list_validators(), coordinator.find_highest_lock())?;
        let is_active = coordinator.statuses.iter().all(|status| status.state == State::Active);
        ensure!(is_active, "the signers' statuses are {:?}, expected Active", coordinator.statuses);
        Ok(coordinator)
    }

    /// Connects to a signer that has restarted.
    pub fn reconnect_signer(&mut self, harness: &mut Harness, validator: ValidatorId) -> Result<()> {
        self.statuses[usize::from(validator)] = start_signer(harness, &self.signers[usize::from(validator)])?.0;
        Ok(())
    }

    pub fn list_validators(&self) -> Vec<ValidatorId> {
        (0..).take(self.signers.len()).collect()
    }

    /// Gives each of `validators` the statements of all signers.
    pub fn send_recovery_proofs(&mut self, validators: &[ValidatorId], valid: Option<ValidBlock>) -> Result<()> {
        let mut proofs = BTreeMap::new();
        for &validator in validators {
            let nonce = self.statuses[usize::from(validator)].nonce;
            let outputs = self.request_from_all(|_| Request::AnswerRecovery { nonce })?.into_iter();
            let statements =
                outputs.filter_map(|output| if let Output::Statement(signed) = output { Some(signed) } else { None });
            proofs.insert(
                validator,
                RecoveryProof { statements: statements.collect(), valid: valid.clone(), permit: None },
            );
        }
        self.request_from(validators, |validator| Request::Recover(Box::new(proofs[&validator].clone()))).map(drop)
    }

    fn find_highest_lock(&self) -> Option<ValidBlock> {
        let locks = self.records.iter().filter_map(|record| record.lock.clone());
        locks
            .filter(|lock| lock.certificate.height == self.statuses[0].height)
            .max_by_key(|lock| lock.certificate.round)
    }

    /// Returns the locked block with a new prevote quorum, and its precommit certificate.
    pub fn decide_block(&mut self) -> Result<(ValidBlock, Certificate)> {
        self.enter_open_round()?;
        let ValidBlock { block, certificate: Certificate { value, .. } } =
            self.find_highest_lock().context("no signer is locked")?;
        let certificate = self.collect_votes(Phase::Prevote, value, None)?;
        let valid = ValidBlock { block, certificate };
        let decision = self.collect_votes(Phase::Precommit, value, Some(&valid))?;
        verify_certificate(&self.membership, &self.verifier, &decision)?;
        Ok((valid, decision))
    }

    /// Requests votes for another block in this round and the next two, with no justification, with the other block's
    /// and with a forged one. Returns whether that finalized it.
    pub fn attempt_fork(&mut self, decided: &ValidBlock) -> Result<bool> {
        let mut forged = decided.clone();
        Arc::make_mut(&mut forged.block).header.time_ms += 1;
        forged.certificate.value.block_hash = forged.block.header.compute_hash();
        let value = forged.certificate.value;
        for _ in 0..3 {
            forged.certificate.round = self.statuses[0].round;
            for justification in [None, Some(decided), Some(&forged)] {
                let certificate = self.collect_votes(Phase::Prevote, value, justification)?;
                for valid in [&ValidBlock { certificate, ..forged.clone() }, &forged] {
                    let decision = self.collect_votes(Phase::Precommit, value, Some(valid))?;
                    if verify_certificate(&self.membership, &self.verifier, &decision).is_ok() {
                        return Ok(true);
                    }
                }
            }
            self.enter_next_round()?;
        }
        Ok(false)
    }

    /// Like [`Self::attempt_fork`], with a forged prevote quorum of a round that each signer has closed, so that none
    /// finds a foreign vote of its own key in it (G11).
    pub fn attempt_fork_from_closed_round(&mut self, decided: &ValidBlock) -> Result<bool> {
        let mut forged = decided.clone();
        Arc::make_mut(&mut forged.block).header.time_ms += 1;
        forged.certificate.value.block_hash = forged.block.header.compute_hash();
        forged.certificate.round += 1;
        self.enter_next_round()?;
        self.enter_next_round()?;
        self.collect_votes(Phase::Prevote, decided.certificate.value, None)?;
        self.enter_next_round()?;
        let value = forged.certificate.value;
        forged.certificate = self.collect_votes(Phase::Prevote, value, Some(&forged))?;
        let decision = self.collect_votes(Phase::Precommit, value, Some(&forged))?;
        Ok(verify_certificate(&self.membership, &self.verifier, &decision).is_ok())
    }

    pub fn enter_open_round(&mut self) -> Result<()> {
        while self.statuses.iter().any(|status| status.round < status.first_open_round) {
            self.enter_next_round()?;
        }
        Ok(())
    }

    pub fn enter_next_round(&mut self) -> Result<()> {
        let certificate = self.collect_timeouts()?;
        self.request_from_all(|_| Request::EnterRound(certificate.clone()))?;
        let round = certificate.round;
        ensure!(self.statuses.iter().all(|status| status.round > round), "a signer did not leave round {round}");
        self.round_certificate = Some(certificate);
        Ok(())
    }

    /// Of the first signer's round. No signer leaves that round yet.
    pub fn collect_timeouts(&mut self) -> Result<Arc<RoundCertificate>> {
        let Status { height, round, .. } = self.statuses[0];
        let outputs = self.request_from_all(|_| Request::SignTimeout { height, round })?.into_iter();
        let timeouts =
            outputs.filter_map(|output| if let Output::Timeout(signed) = output { Some(signed) } else { None });
        Ok(Arc::new(RoundCertificate { height, round, exits: timeouts.map(RoundExit::Timeout).collect() }))
    }

    fn collect_votes(&mut self, phase: Phase, value: Value, valid: Option<&ValidBlock>) -> Result<Certificate> {
        self.collect_votes_from(&self.list_validators(), phase, value, valid)
    }

    /// In the slot of the first of `voters`. The result holds only the granted votes, so it may be no quorum.
    pub fn collect_votes_from(
        &mut self,
        voters: &[ValidatorId],
        phase: Phase,
        value: Value,
        valid: Option<&ValidBlock>,
    ) -> Result<Certificate> {
        let Status { height, round, .. } = self.statuses[usize::from(voters[0])];
        let attested = (0..).take(self.membership.implementations.len()).collect();
        let outputs = self.request_from(voters, |validator| {
            let vote =
                Vote { height, round, phase, choice: Choice::Value(value), validator, attested, declaration: None };
            match phase {
                Phase::Prevote => {
                    Request::SignPrevote { vote, justification: valid.map(|valid| valid.certificate.clone()) }
                }
                Phase::Precommit => Request::SignPrecommit { vote, valid: valid.cloned() },
            }
        })?;
        let votes =
            outputs.iter().filter_map(|output| if let Output::Vote(signed) = output { Some(signed) } else { None });
        Ok(Certificate { height, round, phase, value, endorsements: votes.map(Endorsement::from).collect() })
    }

    pub fn request_from_all(&mut self, build_request: impl Fn(ValidatorId) -> Request) -> Result<Vec<Output>> {
        self.request_from(&self.list_validators(), build_request)
    }

    /// Returns the outputs of the signers that did not refuse.
    pub fn request_from(
        &mut self,
        validators: &[ValidatorId],
        build_request: impl Fn(ValidatorId) -> Request,
    ) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for &validator in validators {
            let signer = &self.signers[usize::from(validator)];
            let response = match signer.send_request(&build_request(validator)) {
                Err(_) if self.is_disconnect_expected => signer.send_request(&Request::Start),
                response => response,
            }?;
            self.statuses[usize::from(validator)] = response.status;
            outputs.extend(response.result);
        }
        Ok(outputs)
    }
}
