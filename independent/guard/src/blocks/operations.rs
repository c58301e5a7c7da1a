//! The requirements of each operation, and its effect on the registry (registry.md, section 2).

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::changes::compute_result;
use super::staging::{is_staging_required, verify_readiness};
use crate::codec::Codec;
use crate::crypto::*;
use crate::error::Result;
use crate::formats::*;
use crate::quorum::is_supermajority;
use crate::restart::verify_restart;

/// How long a double vote waits for a rejoin that may excuse it.
const DOUBLE_VOTE_DELAY_HEIGHTS: u64 = 64;

/// The registry while the operations of the block at `height` apply. After an error it must be dropped.
pub struct RegistryUpdate<'a> {
    pub chain_id: Hash,
    pub thread_count: usize,
    pub height: u64,
    pub membership: Cow<'a, Membership>,
    pub progress: Progress,
}

impl RegistryUpdate<'_> {
    /// The caller checks a restart's position in the block, its base and the cut.
    pub fn apply_operation(&mut self, operation: &Operation) -> Result<()> {
        match operation {
            Operation::Evidence(Evidence::DoubleProposal(first, second)) => self.apply_double_proposal(first, second),
            Operation::Evidence(Evidence::DoubleVote(first, second)) => self.apply_double_vote(first, second),
            Operation::Declaration(declaration) => self.apply_declaration(declaration),
            Operation::Rotation(rotation) => self.apply_rotation(rotation, None),
            Operation::ProvedRotation(rotation, key_signature) => self.apply_rotation(rotation, Some(key_signature)),
            Operation::Change(change, approvals) => self.apply_change(change, approvals),
            Operation::Rejoin(rejoin) => self.apply_rejoin(rejoin),
            Operation::Activation(activation) => self.apply_activation(activation),
            Operation::Restart(approved) => {
                verify_restart(&self.get_domain(), &self.membership, approved)?;
                self.membership.to_mut().restart = Some(approved.clone());
                Ok(())
            }
        }
    }

    fn get_domain(&self) -> Domain {
        Domain { chain_id: self.chain_id, incarnation: self.membership.get_incarnation() }
    }

    fn apply_double_proposal(&mut self, first: &Signed<Proposal>, second: &Signed<Proposal>) -> Result<()> {
        let (left, right) = (&first.payload, &second.payload);
        let get_subject = |proposal: &Proposal| (proposal.proposer, proposal.height, proposal.round);
        ensure!(
            get_subject(left) == get_subject(right) && left.block_hash != right.block_hash,
            "the proposals do not conflict"
        );
        let offender = self.verify_offence(left.proposer, left.height, label::PROPOSAL, [first, second])?;
        ensure!(!std::mem::replace(&mut offender.has_double_proposal, true), "a double proposal is already recorded");
        Ok(())
    }

    fn apply_double_vote(&mut self, first: &Signed<Vote>, second: &Signed<Vote>) -> Result<()> {
        let (left, right) = (&first.payload, &second.payload);
        let get_subject = |vote: &Vote| (vote.validator, vote.height, vote.round, vote.phase);
        ensure!(get_subject(left) == get_subject(right) && left.choice != right.choice, "the votes do not conflict");
        let is_excused =
            self.progress.excused_heights.iter().any(|&(id, height)| id == left.validator && left.height <= height);
        ensure!(!is_excused, "the double vote of height {} is excused", left.height);
        ensure!(
            self.membership.get_rule_version() < 3
                || Some(left.height) <= self.height.checked_sub(DOUBLE_VOTE_DELAY_HEIGHTS),
            "the double vote of height {} is under {DOUBLE_VOTE_DELAY_HEIGHTS} heights old",
            left.height
        );
        let offender = self.verify_offence(left.validator, left.height, label::VOTE, [first, second])?;
        ensure!(!std::mem::replace(&mut offender.has_double_vote, true), "a double vote is already recorded");
        Ok(())
    }

    /// Returns the offender, if one of its keys has signed both messages at a height that is not pardoned.
    fn verify_offence<T: Codec>(
        &mut self,
        id: u16,
        height: u64,
        label: &str,
        pair: [&Signed<T>; 2],
    ) -> Result<&mut Validator> {
        let domain = self.get_domain();
        let offender = self.membership.to_mut().get_validator_mut(id)?;
        ensure!(
            offender.pardoned_height < height && height <= self.height,
            "the offence of height {height} is pardoned or lies above the block"
        );
        let pair = pair.map(|signed| (&signed.signature, domain.build_incarnation_message(label, &signed.payload)));
        let has_signed_both = |key| pair.iter().all(|(signature, message)| is_signature_valid(key, signature, message));
        ensure!(offender.list_keys().any(has_signed_both), "no key of validator {id} has signed both messages");
        Ok(offender)
    }

    fn apply_rejoin(&mut self, Signed { payload: rejoin, signature }: &Signed<Rejoin>) -> Result<()> {
        ensure!(self.membership.get_rule_version() >= 3, "a rejoin needs rule version 3");
        ensure!(rejoin.height <= self.height, "the rejoin's height {} lies above the block", rejoin.height);
        let message = self.get_domain().build_incarnation_message(label::REJOIN, rejoin);
        self.verify_operator_signature(rejoin.validator, signature, &message)?;
        self.raise_excused_height(rejoin.validator, rejoin.height.saturating_add(2));
        Ok(())
    }

    fn apply_declaration(&mut self, Signed { payload: declaration, signature }: &Signed<Declaration>) -> Result<()> {
        let Declaration { validator: id, implementation, sequence } = *declaration;
        self.membership.check_implementation(implementation)?;
        self.check_sequence_limit(sequence)?;
        self.verify_operator_signature(
            id,
            signature,
            &self.get_domain().build_message(label::DECLARATION, declaration),
        )?;
        let validator = self.membership.to_mut().get_validator_mut(id)?;
        ensure!(sequence > validator.declaration_sequence, "the declaration's sequence {sequence} is outdated");
        (validator.entry.implementation, validator.declaration_sequence) = (implementation, sequence);
        Ok(())
    }

    fn apply_rotation(&mut self, signed: &Signed<Rotation>, key_signature: Option<&Signature>) -> Result<()> {
        let rotation = &signed.payload;
        let message = self.get_domain().build_message(label::ROTATION, rotation);
        self.verify_operator_signature(rotation.validator, &signed.signature, &message)?;
        self.check_sequence_limit(rotation.sequence)?;
        self.check_stored_key(&rotation.key)?;
        let needs_proof = self.membership.get_rule_version() >= 3;
        let validator = self.membership.to_mut().get_validator_mut(rotation.validator)?;
        if let Some(key_signature) = key_signature {
            ensure!(needs_proof, "operation 4 needs rule version 3");
            ensure!(is_signature_valid(&rotation.key, key_signature, &message), "the key has not signed its rotation");
        } else {
            ensure!(!needs_proof || rotation.key == validator.entry.key, "a new key must sign its rotation");
        }
        advance_counter(&mut validator.rotation_count, rotation.sequence)?;

        self.progress.staged_actions.retain(|staged| match staged {
            StagedAction::Rotation(other) => other.validator != rotation.validator,
            StagedAction::Change(_) => true,
        });
        self.stage_or_apply(StagedAction::Rotation(rotation.clone()))
    }

    fn apply_change(&mut self, change: &Change, approvals: &[Approval]) -> Result<()> {
        advance_counter(&mut self.membership.to_mut().change_count, change.sequence)?;
        self.verify_change_approvals(change, approvals)?;
        match &change.action {
            Action::Add(entry) => {
                [entry.key, entry.operator_key].iter().try_for_each(|key| self.check_stored_key(key))?
            }
            Action::Unjail(id) if self.membership.get_rule_version() >= 3 => {
                self.raise_excused_height(*id, self.height)
            }
            _ => {}
        }
        self.progress.staged_actions.retain(|staged| !matches!(staged, StagedAction::Change(_)));
        self.stage_or_apply(StagedAction::Change(change.clone()))
    }

    fn verify_change_approvals(&self, change: &Change, approvals: &[Approval]) -> Result<()> {
        let active_entries = || self.membership.list_active_validators().map(|(_, validator)| &validator.entry);
        let mut pending_keys: BTreeSet<&Key> = active_entries().map(|entry| &entry.operator_key).collect();
        let message = self.get_domain().build_message(label::CHANGE, change);
        let mut signatures = SignatureBatch::default();
        for (key, signature) in approvals {
            ensure!(pending_keys.remove(key), "an approval is repeated, or is by no active validator's operator");
            signatures.add_signature(key, signature, message.clone());
        }
        let approving_entries = active_entries().filter(|entry| !pending_keys.contains(&entry.operator_key));
        let stake = approving_entries.map(|entry| u128::from(entry.stake)).sum();
        let total_stake = self.membership.get_total_stake();
        ensure!(is_supermajority(stake, total_stake), "the approvals hold {stake} of {total_stake} stake");
        signatures.verify_all(self.thread_count, "the approvals")
    }

    /// M5.
    fn stage_or_apply(&mut self, action: StagedAction) -> Result<()> {
        let next = compute_result(&self.membership, &action, self.height)?;
        if is_staging_required(&self.membership, &next) {
            self.progress.staged_actions.push(action);
        } else {
            self.membership = Cow::Owned(next);
        }
        Ok(())
    }

    /// M6.
    fn apply_activation(&mut self, activation: &Activation) -> Result<()> {
        let domain = self.get_domain();
        let staged_actions = &mut self.progress.staged_actions;
        let index =
            (staged_actions.iter().position(|action| hash_value(tag::STAGED_ACTION, action) == activation.action_hash))
                .ok_or_else(|| error!("M6: no staged action has the activation's hash"))?;
        let next = compute_result(&self.membership, &staged_actions.remove(index), self.height)?;
        verify_readiness(&domain, &self.membership, &next, self.height, activation, self.thread_count)?;
        staged_actions.retain(|staged| match staged {
            StagedAction::Rotation(rotation) => next.get_active_validator(rotation.validator).is_ok(),
            StagedAction::Change(_) => true,
        });
        self.membership = Cow::Owned(next);
        Ok(())
    }

    fn verify_operator_signature(&self, id: u16, signature: &Signature, message: &[u8]) -> Result<()> {
        let operator_key = &self.membership.get_active_validator(id)?.entry.operator_key;
        ensure!(is_signature_valid(operator_key, signature, message), "the operator of validator {id} has not signed");
        Ok(())
    }

    fn check_sequence_limit(&self, sequence: u64) -> Result<()> {
        let limit = 256 + self.height / 16_384;
        ensure!(sequence <= limit, "the sequence {sequence} exceeds this height's limit of {limit}");
        Ok(())
    }

    fn check_stored_key(&self, key: &Key) -> Result<()> {
        ensure!(self.membership.rules.is_none() || is_key_usable(key), "V18: a key is not usable");
        Ok(())
    }

    fn raise_excused_height(&mut self, id: u16, height: u64) {
        let entries = &mut self.progress.excused_heights;
        let index = entries.partition_point(|&(other_id, _)| other_id < id);
        match entries.get_mut(index) {
            Some((other_id, excused_height)) if *other_id == id => *excused_height = height.max(*excused_height),
            _ => entries.insert(index, (id, height)),
        }
    }
}

fn advance_counter(counter: &mut u64, sequence: u64) -> Result<()> {
    ensure!(counter.checked_add(1) == Some(sequence), "the sequence {sequence} does not follow {counter}");
    *counter = sequence;
    Ok(())
}
