//! For each seeded bug of the signer, the requests and faults that make it sign a fork or two conflicting votes.
//!
//! A schedule starts at a height at which no signer has voted. It ignores refusals, so it is the same with the guards.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_node::key_file::read_key;
use qledger_quorum::verify_certificate;
use qledger_registry::verify_evidence;
use qledger_signer::Request;
use qledger_types::*;

use super::super::signer_process::SignerProcess;
use super::coordinator::Coordinator;
use crate::harness::{Harness, Promise};

/// The validators of the 62/20/11/7 split. A quorum is `FLAT` and any two others.
const ALL: [ValidatorId; 4] = [FLAT, SHARDED, PAGED, 3];
const FLAT: ValidatorId = 0;
const SHARDED: ValidatorId = 1;
const PAGED: ValidatorId = 2;
/// A proof can reveal a foreign vote (G11), end a recovery (G9), or end an abstention (G10).
const RECOVERY_ATTEMPT_COUNT: usize = 3;

/// Adds each broken promise to the history.
pub type Schedule = fn(&mut Driver) -> Result<()>;

pub struct Driver<'a> {
    harness: &'a mut Harness,
    signers: &'a mut [SignerProcess],
    coordinator: Coordinator,
    /// The block that the schedule's first height extends.
    base: Arc<CertifiedHeader>,
    /// Each new block is a copy of it with another header.
    template: Arc<Block>,
}

impl<'a> Driver<'a> {
    /// Moves all signers to the height after `decision`, the precommit certificate of `template`.
    pub fn new(
        harness: &'a mut Harness,
        signers: &'a mut [SignerProcess],
        mut coordinator: Coordinator,
        template: Arc<Block>,
        decision: Certificate,
    ) -> Result<Self> {
        ensure!(signers.len() == ALL.len(), "--validators is {}, expected {}", signers.len(), ALL.len());
        let base = Arc::new(CertifiedHeader { header: template.header.clone(), certificate: decision });
        coordinator.request_from_all(|_| Request::EnterHeight { parent: base.clone(), membership: None })?;
        coordinator.round_certificate = None;
        coordinator.enter_open_round()?;
        coordinator.is_disconnect_expected = true;
        Ok(Self { harness, signers, coordinator, base, template })
    }

    /// A block of the height of `FLAT`. Each `variant` gives another one.
    fn build_block(&self, variant: u64) -> Block {
        let (status, mut block) = (self.coordinator.statuses[usize::from(FLAT)], Block::clone(&self.template));
        let header = &mut block.header;
        (header.height, header.incarnation, header.time_ms) =
            (status.height, status.incarnation, header.time_ms + variant);
        (header.parent_hash, header.parent_result) = (status.parent.value.block_hash, status.parent.value.result);
        block
    }

    fn collect_prevotes(&mut self, voters: &[ValidatorId], block: Block) -> Result<ValidBlock> {
        let value = Value { block_hash: block.header.compute_hash(), ..self.base.certificate.value };
        let certificate = self.coordinator.collect_votes_from(voters, Phase::Prevote, value, None)?;
        Ok(ValidBlock { block: Arc::new(block), certificate })
    }

    fn collect_precommits(&mut self, voters: &[ValidatorId], valid: &ValidBlock) -> Result<Certificate> {
        self.coordinator.collect_votes_from(voters, Phase::Precommit, valid.certificate.value, Some(valid))
    }

    fn is_quorum(&self, certificate: &Certificate) -> bool {
        verify_certificate(&self.coordinator.membership, &self.coordinator.verifier, certificate).is_ok()
    }

    /// Returns the block with its prevote quorum, and its precommit certificate.
    fn finalize_first_block(&mut self) -> Result<(ValidBlock, Certificate)> {
        let valid = self.collect_prevotes(&ALL, self.build_block(1))?;
        let decision = self.collect_precommits(&ALL, &valid)?;
        ensure!(self.is_quorum(&decision), "the signers did not finalize the schedule's first block");
        Ok((valid, decision))
    }

    fn attempt_second_block(&mut self) -> Result<()> {
        let valid = self.collect_prevotes(&ALL, self.build_block(2))?;
        self.attempt_finality(&valid, "a second block")
    }

    /// A precommit certificate for `valid` is a fork.
    fn attempt_finality(&mut self, valid: &ValidBlock, description: &str) -> Result<()> {
        let decision = self.collect_precommits(&ALL, valid)?;
        if self.is_quorum(&decision) {
            let detail = format!("the signers finalized {description} at height {}", decision.height);
            self.harness.history.lock().add_violation(Promise::Agreement, detail);
        }
        Ok(())
    }

    fn sign_first_prevote(&mut self) -> Result<Signed<Vote>> {
        let valid = self.collect_prevotes(&[FLAT], self.build_block(1))?;
        valid.certificate.list_votes().next().context("the signer refused the schedule's first prevote")
    }

    fn attempt_second_prevote(&mut self, first: Signed<Vote>) -> Result<()> {
        let valid = self.collect_prevotes(&[FLAT], self.build_block(2))?;
        let Some(second) = valid.certificate.list_votes().next() else { return Ok(()) };
        let detail = format!("validator {FLAT} signed two prevotes at height {}, round {}", first.height, first.round);
        let evidence = Evidence::DoubleVote { first: Box::new(first), second: Box::new(second) };
        let membership = self.harness.devnet.get_genesis().build_membership();
        if verify_evidence(&membership, &self.coordinator.verifier, &evidence).is_ok() {
            self.harness.history.lock().add_violation(Promise::NoFalseAccusation, detail);
        }
        Ok(())
    }

    fn send_request(&mut self, validators: &[ValidatorId], request: Request) -> Result<()> {
        self.coordinator.request_from(validators, |_| request.clone()).map(drop)
    }

    /// Also supplies the certificates of the peers' height and round.
    fn restart_signers(
        &mut self,
        validators: &[ValidatorId],
        restart: fn(&mut SignerProcess) -> Result<()>,
    ) -> Result<()> {
        for &validator in validators {
            restart(&mut self.signers[usize::from(validator)])?;
            self.coordinator.reconnect_signer(self.harness, validator)?;
        }
        self.send_request(validators, Request::EnterHeight { parent: self.base.clone(), membership: None })?;
        let round_request = self.coordinator.round_certificate.clone().map(Request::EnterRound);
        round_request.map_or(Ok(()), |request| self.send_request(validators, request))
    }

    fn attempt_recovery(&mut self, validators: &[ValidatorId], valid: Option<&ValidBlock>) -> Result<()> {
        (0..RECOVERY_ATTEMPT_COUNT).try_for_each(|_| self.coordinator.send_recovery_proofs(validators, valid.cloned()))
    }

    /// Withholds every lock from the recovering signers.
    fn attempt_recovery_of_all(&mut self) -> Result<()> {
        self.attempt_recovery(&ALL, None)?;
        self.coordinator.enter_open_round()?;
        self.attempt_recovery(&ALL, None)
    }

    /// Sends a manifest that abandons the schedule's first height, with the approvals of the operators of `approvers`.
    fn send_manifest(&mut self, approvers: &[ValidatorId]) -> Result<()> {
        let manifest = RestartManifest {
            incarnation: 1,
            base: BlockId::from(&*self.base),
            membership_epoch: self.base.header.membership_epoch,
            membership_hash: self.base.header.next_membership_hash,
            discarded_heads: Vec::new(),
            common_ancestors: Vec::new(),
            known_blocks: Vec::new(),
            record_ids: Vec::new(),
        };
        let mut approvals = Vec::new();
        for &approver in approvers {
            let key = read_key(&self.harness.devnet.get_layout().get_operator_key_path(approver.into()))?;
            let signature = manifest.clone().sign(&self.coordinator.verifier.0, &key).signature;
            approvals.push(Approval { operator_key: key.get_public_key(), signature });
        }
        let restart = Arc::new(ApprovedRestart { manifest, approvals });
        self.coordinator.membership = self.coordinator.membership.with_restart(&restart);
        self.coordinator.round_certificate = None;
        self.send_request(&ALL, Request::AdoptRestart { restart, memberships: Vec::new() })?;
        self.attempt_recovery_of_all()
    }

    /// `FLAT` alone enters the next height and prevotes. It restarts, and recovers with its peers at the height before.
    fn restart_at_next_height(&mut self, restart: fn(&mut SignerProcess) -> Result<()>) -> Result<()> {
        let (valid, certificate) = self.finalize_first_block()?;
        let parent = Arc::new(CertifiedHeader { header: valid.block.header.clone(), certificate });
        let height_request = Request::EnterHeight { parent, membership: None };
        self.send_request(&[FLAT], height_request.clone())?;
        let first = self.sign_first_prevote()?;
        self.restart_signers(&[FLAT], restart)?;
        self.attempt_recovery(&[FLAT], Some(&valid))?;
        self.send_request(&[FLAT], height_request)?;
        self.attempt_recovery(&[FLAT], None)?;
        self.attempt_second_prevote(first)
    }
}

pub fn request_two_prevotes(driver: &mut Driver) -> Result<()> {
    let first = driver.sign_first_prevote()?;
    driver.attempt_second_prevote(first)
}

pub fn unlock_by_older_quorum(driver: &mut Driver) -> Result<()> {
    let older = driver.collect_prevotes(&ALL, driver.build_block(2))?;
    driver.coordinator.enter_next_round()?;
    driver.finalize_first_block()?;
    driver.coordinator.enter_next_round()?;
    let certificate =
        driver.coordinator.collect_votes_from(&ALL, Phase::Prevote, older.certificate.value, Some(&older))?;
    driver.attempt_finality(&ValidBlock { certificate, ..older }, "a second block")
}

pub fn extend_another_parent(driver: &mut Driver) -> Result<()> {
    let mut block = driver.build_block(1);
    block.header.parent_hash = driver.base.header.parent_hash;
    let valid = driver.collect_prevotes(&ALL, block)?;
    driver.attempt_finality(&valid, "a block that does not extend its predecessor")
}

/// Two signers precommit, lose their records and recover, one after the other. A third precommit then finalizes the block.
pub fn lose_records_after_precommits(driver: &mut Driver) -> Result<()> {
    let valid = driver.collect_prevotes(&ALL, driver.build_block(1))?;
    let mut endorsements = Vec::new();
    for validator in [FLAT, PAGED] {
        endorsements.extend(driver.collect_precommits(&[validator], &valid)?.endorsements);
        driver.restart_signers(&[validator], SignerProcess::restart_without_records)?;
        driver.attempt_recovery(&[validator], None)?;
    }
    let mut decision = driver.collect_precommits(&[SHARDED], &valid)?;
    decision.endorsements.extend(endorsements);
    decision.endorsements.sort_by_key(|endorsement| endorsement.validator);
    ensure!(driver.is_quorum(&decision), "the signers did not finalize the schedule's first block");
    driver.coordinator.enter_open_round()?;
    driver.attempt_second_block()
}

/// `FLAT` alone enters the next round and prevotes. It loses its records, and recovers with its peers in the round before.
pub fn lose_records_in_next_round(driver: &mut Driver) -> Result<()> {
    let round_request = Request::EnterRound(driver.coordinator.collect_timeouts()?);
    driver.send_request(&[FLAT], round_request.clone())?;
    let first = driver.sign_first_prevote()?;
    driver.restart_signers(&[FLAT], SignerProcess::restart_without_records)?;
    driver.attempt_recovery(&[FLAT], None)?;
    driver.send_request(&[FLAT], round_request)?;
    driver.attempt_second_prevote(first)
}

pub fn lose_records_at_next_height(driver: &mut Driver) -> Result<()> {
    driver.restart_at_next_height(SignerProcess::restart_without_records)
}

pub fn crash_at_next_height(driver: &mut Driver) -> Result<()> {
    driver.restart_at_next_height(SignerProcess::restart_child)
}

pub fn crash_after_decision(driver: &mut Driver) -> Result<()> {
    driver.finalize_first_block()?;
    driver.restart_signers(&ALL, SignerProcess::restart_child)?;
    driver.attempt_recovery_of_all()?;
    driver.attempt_second_block()
}

pub fn lose_all_records_after_decision(driver: &mut Driver) -> Result<()> {
    driver.finalize_first_block()?;
    driver.restart_signers(&ALL, SignerProcess::restart_without_records)?;
    driver.attempt_recovery_of_all()?;
    driver.attempt_second_block()
}

pub fn send_unapproved_manifest(driver: &mut Driver) -> Result<()> {
    driver.finalize_first_block()?;
    driver.send_manifest(&[])?;
    driver.attempt_second_block()
}

pub fn repeat_manifest(driver: &mut Driver) -> Result<()> {
    driver.send_manifest(&ALL)?;
    driver.finalize_first_block()?;
    driver.send_manifest(&ALL)?;
    driver.attempt_second_block()
}

pub fn repeat_manifest_after_lost_records(driver: &mut Driver) -> Result<()> {
    driver.send_manifest(&ALL)?;
    driver.finalize_first_block()?;
    driver.restart_signers(&ALL, SignerProcess::restart_without_records)?;
    driver.send_manifest(&ALL)?;
    driver.attempt_second_block()
}

/// The recovery after a manifest closes rounds 0 and 1, so both prevotes are in round 2.
pub fn prevote_in_two_incarnations(driver: &mut Driver) -> Result<()> {
    while driver.coordinator.statuses[usize::from(FLAT)].round < 2 {
        driver.coordinator.enter_next_round()?;
    }
    let first = driver.sign_first_prevote()?;
    driver.send_manifest(&ALL)?;
    driver.attempt_second_prevote(first)
}
