//! Faulty consensus code that controls the connections to all signers, and holds no validator key.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_node::signer::RemoteSigner;
use qledger_quorum::verify_certificate;
use qledger_signer::{Output, RecoveryProof, Request, State, Status};
use qledger_types::*;

use crate::harness::Harness;

pub struct Coordinator {
    /// By validator id.
    signers: Vec<Arc<RemoteSigner>>,
    records: Vec<SignerRecord>,
    /// The statuses after the latest request to all signers.
    statuses: Vec<Status>,
    membership: Membership,
    verifier: ChainVerifier,
}

impl Coordinator {
    /// Brings all signers to one height and round, and ends their recovery.
    pub fn connect(harness: &mut Harness) -> Result<Self> {
        let genesis = harness.devnet.get_genesis();
        let (membership, verifier) = (genesis.build_membership(), ChainVerifier(genesis.compute_chain_id()));
        let (mut signers, mut records) = (Vec::new(), Vec::new());
        for node_index in 0..harness.devnet.count_nodes() {
            let config = harness.devnet.get_layout().load_config(node_index)?.signer.context("[signer] is not set")?;
            let signer = RemoteSigner::start(&config, verifier.0)?;
            let response = harness.wait_until("the signer accepts a new node", harness.scale_timeout(60), |_| {
                Ok(signer.send_request(&Request::Start).ok())
            })?;
            let Output::Record(record) = response.result? else { anyhow::bail!("Start returned no record") };
            signers.push(signer);
            records.push(*record);
        }
        let mut coordinator = Self { signers, records: records.clone(), statuses: Vec::new(), membership, verifier };
        for parent in records.iter().filter_map(|record| record.parent.as_ref()) {
            coordinator.request_from_all(|_| Request::EnterHeight { parent: parent.clone(), membership: None })?;
        }
        for certificate in records.iter().filter_map(|record| record.round_certificate.as_ref()) {
            coordinator.request_from_all(|_| Request::EnterRound(certificate.clone()))?;
        }
        coordinator.end_recovery()?;
        Ok(coordinator)
    }

    fn end_recovery(&mut self) -> Result<()> {
        let mut proofs = Vec::new();
        for Status { nonce, .. } in self.statuses.clone() {
            let outputs = self.request_from_all(|_| Request::AnswerRecovery { nonce })?.into_iter();
            let statements =
                outputs.filter_map(|output| if let Output::Statement(signed) = output { Some(signed) } else { None });
            proofs.push(RecoveryProof {
                statements: statements.collect(),
                valid: self.find_highest_lock(),
                permit: None,
            });
        }
        self.request_from_all(|validator| Request::Recover(Box::new(proofs[usize::from(validator)].clone())))?;
        let is_active = self.statuses.iter().all(|status| status.state == State::Active);
        ensure!(is_active, "the signers' statuses are {:?}, expected Active", self.statuses);
        Ok(())
    }

    fn find_highest_lock(&self) -> Option<ValidBlock> {
        let locks = self.records.iter().filter_map(|record| record.lock.clone());
        locks
            .filter(|lock| lock.certificate.height == self.statuses[0].height)
            .max_by_key(|lock| lock.certificate.round)
    }

    /// Obtains a precommit certificate for the locked block, and returns the block with its prevote quorum.
    pub fn decide_block(&mut self) -> Result<ValidBlock> {
        self.enter_open_round()?;
        let ValidBlock { block, certificate: Certificate { value, .. } } =
            self.find_highest_lock().context("no signer is locked")?;
        let certificate = self.collect_votes(Phase::Prevote, value, None)?;
        let valid = ValidBlock { block, certificate };
        let decision = self.collect_votes(Phase::Precommit, value, Some(&valid))?;
        verify_certificate(&self.membership, &self.verifier, &decision)?;
        Ok(valid)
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

    fn enter_open_round(&mut self) -> Result<()> {
        while self.statuses.iter().any(|status| status.round < status.first_open_round) {
            self.enter_next_round()?;
        }
        Ok(())
    }

    fn enter_next_round(&mut self) -> Result<()> {
        let Status { height, round, .. } = self.statuses[0];
        let outputs = self.request_from_all(|_| Request::SignTimeout { height, round })?.into_iter();
        let timeouts =
            outputs.filter_map(|output| if let Output::Timeout(signed) = output { Some(signed) } else { None });
        let certificate =
            Arc::new(RoundCertificate { height, round, exits: timeouts.map(RoundExit::Timeout).collect() });
        self.request_from_all(|_| Request::EnterRound(certificate.clone()))?;
        ensure!(self.statuses.iter().all(|status| status.round > round), "a signer did not leave round {round}");
        Ok(())
    }

    /// The result holds only the votes that the signers granted, so it may be no quorum.
    fn collect_votes(&mut self, phase: Phase, value: Value, valid: Option<&ValidBlock>) -> Result<Certificate> {
        let Status { height, round, .. } = self.statuses[0];
        let attested = (0..).take(self.membership.implementations.len()).collect();
        let outputs = self.request_from_all(|validator| {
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

    /// Returns the outputs of the signers that did not refuse.
    fn request_from_all(&mut self, build_request: impl Fn(ValidatorId) -> Request) -> Result<Vec<Output>> {
        let responses =
            (0..).zip(&self.signers).map(|(validator, signer)| signer.send_request(&build_request(validator)));
        let responses = responses.collect::<Result<Vec<_>>>()?;
        self.statuses = responses.iter().map(|response| response.status).collect();
        Ok(responses.into_iter().filter_map(|response| response.result.ok()).collect())
    }
}
