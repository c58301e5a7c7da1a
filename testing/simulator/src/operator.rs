//! What operators do: swaps, patches, rejoins, key rotations and membership changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_registry::{preview_activation, preview_change};
use qledger_replica::{Event, Settings, StandingSwap};
use qledger_types::testing::{build_entry, derive_operator_key, derive_validator_key};
use qledger_types::{
    Approval, ApprovedChange, Change, ChangeAction, Declaration, Height, ImplementationId, ImplementationSet,
    Membership, Operation, Parameters, Readiness, Rejoin, Rotation, Rules, SecretKey, Signable, Signed, StagedAction,
    ValidatorId, Vote,
};

use crate::disk::Disk;
use crate::node::NodeIndex;
use crate::quorum_oracle::{Support, Supporters, is_quorum, is_under_one_third};
use crate::restart::RESTART_DELAY_MS;
use crate::scenario::{IMPLEMENTATION_COUNT, select_item};
use crate::standby::SIGNER_TIMEOUT_MS;
use crate::world::{World, trace};
use crate::{Checked, Counter};

/// Rotated keys are derived from ids that no validator has.
const ROTATED_KEY_STRIDE: ValidatorId = 512;

fn derive_rotated_key(validator: ValidatorId, rotation_count: u64) -> SecretKey {
    derive_validator_key(validator + ROTATED_KEY_STRIDE * rotation_count as ValidatorId)
}

#[derive(Default)]
pub struct Operator {
    /// Each validator's latest swap, until it is recorded.
    declarations: BTreeMap<ValidatorId, Signed<Declaration>>,
    /// Each validator's last sequence. A shared counter would exceed the per-validator `compute_sequence_limit`.
    declaration_sequences: BTreeMap<ValidatorId, u64>,
    /// The one change in flight, and the membership that it leads to.
    change: Option<(Operation, Membership)>,
    /// With their sequence numbers.
    rotations: BTreeMap<ValidatorId, (Operation, u64)>,
    has_started_repair: bool,
}

impl Operator {
    fn get_declared(&self, validator: ValidatorId) -> Option<ImplementationId> {
        self.declarations.get(&validator).map(|declaration| declaration.implementation)
    }
}

impl World {
    /// The current membership, and the one after the change in flight.
    fn list_memberships(&self) -> impl Iterator<Item = &Membership> {
        std::iter::once(&**self.checker.get_membership()).chain(self.operator.change.iter().map(|(_, next)| next))
    }

    /// Whether Byzantine validators, those that lost a disk, and `additional` hold under a third of the stake. A disk
    /// loss counts until the validator has recovered and every height that it has forgotten is finalized.
    pub fn is_within_fault_budget(&self, additional: Option<ValidatorId>) -> bool {
        let height = self.checker.get_tip().height + 1;
        let is_faulty = |id| {
            let signed_height = self.vote_checker.get_signed_height(id);
            Some(id) == additional
                || self.scenario.byzantine.contains(&id)
                || self.vote_checker.has_forgotten(id, height.min(signed_height))
        };
        self.list_memberships().all(|membership| is_under_one_third(membership, is_faulty))
    }

    /// Whether the validators that `is_voting` selects form a quorum after the pending swaps, attesting `attested`.
    pub fn can_finalize(&self, attested: u8, is_voting: impl Fn(ValidatorId) -> bool) -> bool {
        // A lost block is decided again. An unsynced block must not make `repair_network` end a fault.
        let stored_membership = self.find_honest_membership(Disk::get_height);
        let mut memberships = self.list_memberships().chain([&*stored_membership]);
        memberships.all(|membership| self.has_quorum(membership, attested, &is_voting))
    }

    /// Includes the durable membership, because a block that no honest disk holds is decided again.
    fn can_finalize_after_block_loss(&self) -> bool {
        self.can_finalize(u8::MAX, |_| true) && self.has_quorum(&self.get_durable_membership(), u8::MAX, |_| true)
    }

    fn has_quorum(&self, membership: &Membership, attested: u8, is_voting: impl Fn(ValidatorId) -> bool) -> bool {
        let voters = membership.list_active().map(|(id, _)| id).filter(|id| is_voting(*id) && !self.is_absent(*id));
        let support = |id| (id, Support { declared: self.operator.get_declared(id), is_standing: false, attested });
        is_quorum(membership, &voters.map(support).collect::<Supporters>())
    }

    pub fn build_settings(&self, node: NodeIndex) -> Settings {
        let validator = self.nodes[node].validator;
        let standing_swap = self.scenario.standing_swap_after_ms.map(|after_ms| {
            let key = derive_operator_key(validator);
            StandingSwap::sign_declarations(&self.chain_id, &key, validator, IMPLEMENTATION_COUNT.into(), after_ms)
                .expect("a key in memory always signs")
        });
        let mut settings =
            Settings { standing_swap, restart_delay_ms: RESTART_DELAY_MS, ..self.scenario.settings.clone() };
        if let Some(limits) = settings.fixed_lane_limits.filter(|_| self.scenario.has_unequal_settings && node % 3 == 1)
        {
            settings.backlog_limit = limits.backlog_count / 2;
            settings.lane_bytes_per_second = limits.lane_bytes_per_second / 2;
        }
        settings
    }

    /// In every third slot, the standing declaration with which a colluder claims another implementation.
    pub fn sign_colluding_declaration(&self, validator: ValidatorId, vote: &Vote) -> Option<Signed<Declaration>> {
        let slot_sum = vote.height + u64::from(vote.round);
        self.scenario.standing_swap_after_ms.filter(|_| slot_sum.is_multiple_of(3))?;
        let implementation = ((slot_sum + u64::from(validator)) % u64::from(IMPLEMENTATION_COUNT)) as ImplementationId;
        Some(
            Declaration::build_standing(validator, implementation)
                .sign(&self.chain_id, &derive_operator_key(validator)),
        )
    }

    pub fn swap_validators(&mut self, nodes: &[NodeIndex]) {
        for node in nodes {
            let implementation = self.rng.u8(..IMPLEMENTATION_COUNT);
            self.swap_validator(self.nodes[*node].validator, implementation);
        }
    }

    /// Declares the swap unless it would leave no possible quorum.
    pub fn swap_validator(&mut self, validator: ValidatorId, implementation: ImplementationId) {
        if self.scenario.byzantine.contains(&validator)
            || self.is_absent(validator)
            || self.checker.get_membership().get_active(validator).is_none()
        {
            return;
        }
        let sequence = self.operator.declaration_sequences.entry(validator).or_default();
        *sequence += 1;
        let declaration = Declaration { validator, implementation, sequence: *sequence };
        let declarations = self.operator.declarations.clone();
        self.operator.declarations.insert(validator, declaration.sign(&self.chain_id, &derive_operator_key(validator)));
        if !self.can_finalize_after_block_loss() {
            self.operator.declarations = declarations;
        }
    }

    pub fn patch_program(&mut self, node: NodeIndex) {
        let Some(bug) = self.scenario.bug.filter(|_| !self.nodes[node].has_patched_program) else { return };
        self.coverage.increment_count(Counter::Patch);
        self.nodes[node].has_patched_program = true;
        self.schedule_event(node, 1, Event::ProgramReplaced(bug.implementation));
    }

    pub fn permit_rejoin(&mut self, node: NodeIndex) {
        let Some(status) = self.get_status(node).filter(|status| status.is_abstaining) else { return };
        let Some(validator) = status.validator else { return };
        let rejoin = Rejoin { validator, height: status.finalized_height + 1 };
        let rejoin = self.sign_in_incarnation(rejoin, &derive_operator_key(validator));
        if self.nodes[node].get_process().replica.check_rejoin(&rejoin).is_ok() {
            self.coverage.increment_count(Counter::OperatorRejoin);
            self.schedule_event(node, 1, Event::Rejoin(rejoin));
        }
    }

    pub fn propose_rotation(&mut self, node: NodeIndex) {
        let validator = self.nodes[node].validator;
        let Some(member) = self.checker.get_membership().get_active(validator) else { return };
        if self.nodes[node].is_byzantine || self.operator.rotations.contains_key(&validator) {
            return;
        }
        let sequence = member.rotation_count + 1;
        let key = derive_rotated_key(validator, sequence);
        let rotation = Rotation { validator, sequence, key: key.get_public_key(), address: member.address.clone() };
        let key_signature = rotation.clone().sign(&self.chain_id, &key).signature;
        let rotation = rotation.sign(&self.chain_id, &derive_operator_key(validator));
        let operation = Operation::ProvedRotation { rotation, key_signature };
        self.operator.rotations.insert(validator, (operation, sequence));
    }

    pub fn propose_change(&mut self, node: NodeIndex) {
        if self.operator.change.is_some() {
            return;
        }
        let (membership, validator) = (self.checker.get_membership(), self.nodes[node].validator);
        let stake = self.rng.u64(1..=2 * membership.sum_stake() / membership.validators.len() as u64);
        let spare_id = self.scenario.stakes.len() as ValidatorId;
        let jailed = membership.list_active().find(|(_, member)| member.is_jailed());
        let action = match (self.rng.u8(..6), jailed) {
            (1 | 2 | 4, _) if membership.get_rule_version() < qledger_types::RULE_VERSION => {
                ChangeAction::SetRules(Rules::default().get_settings())
            }
            (0..2, _) if membership.validators.len() == usize::from(spare_id) => {
                ChangeAction::AddValidator(build_entry(spare_id, self.rng.u8(..IMPLEMENTATION_COUNT), stake))
            }
            (0..3, _) => ChangeAction::RemoveValidator(validator),
            (3, _) => ChangeAction::SetStake { validator, stake },
            (_, Some((id, _))) => ChangeAction::Unjail(id),
            (_, None) => {
                let block_interval_ms = select_item(&mut self.rng, &[300, 600, 1200]);
                ChangeAction::SetParameters(Parameters { block_interval_ms, ..membership.parameters })
            }
        };
        self.approve_change(action);
    }

    /// Makes `action` the change in flight, and returns true, unless it would exceed the fault budget or leave no quorum.
    pub fn approve_change(&mut self, action: ChangeAction) -> bool {
        let membership = self.checker.get_membership();
        let Ok(next) = preview_change(membership, 0, &action) else { return false };
        let change = Change { sequence: next.change_count, action };
        let approve = |(id, member): (ValidatorId, &qledger_types::Validator)| Approval {
            operator_key: member.operator_key,
            signature: change.clone().sign(&self.chain_id, &derive_operator_key(id)).signature,
        };
        let approvals = membership.list_active().map(approve).collect();
        self.operator.change = Some((Operation::Change(ApprovedChange { change, approvals }), next));
        if !self.is_within_fault_budget(None) || !self.can_finalize(u8::MAX, |_| true) {
            self.operator.change = None;
        }
        self.operator.change.is_some()
    }

    /// Repeats every operation until it is recorded, and after the heal time repairs what blocks a quorum.
    pub fn run_operators(&mut self) -> Checked {
        self.retire_recorded_operations();
        self.install_keys();
        self.advance_join();
        self.report_idle_programs()?;
        self.restart_halted_chain();
        if self.is_healed() {
            self.move_signer(false, SIGNER_TIMEOUT_MS);
            self.repair_network();
        }
        for (validator, declaration) in self.operator.declarations.clone() {
            let node = &mut self.nodes[usize::from(validator)];
            let is_stored = node.disk.record.declaration.as_ref() == Some(&declaration);
            if !is_stored && node.is_responsive() && node.get_process().replica.check_declaration(&declaration).is_ok()
            {
                self.step_node(validator.into(), Event::Swap(declaration))?;
            }
        }
        let requires_proof = qledger_registry::requires_key_proof(self.checker.get_membership());
        let rotations = self.operator.rotations.values().map(|(operation, _)| {
            if requires_proof { operation.clone() } else { operation.strip_key_proof().into_owned() }
        });
        let change = self.operator.change.iter().map(|(operation, _)| operation.clone());
        let tip = self.checker.get_tip();
        // As `membership submit --validator-key` does, because no node runs with a rotation's key before it is active.
        let readiness = tip.registry.progress.staged.iter().filter_map(|action| {
            let StagedAction::Rotation(rotation) = action else { return None };
            let readiness = Readiness {
                key: rotation.key,
                action_hash: action.compute_hash(),
                height: tip.height,
                declaration: None,
                attested: ImplementationSet(u8::MAX),
            };
            Some(readiness.sign(&self.chain_id, &derive_rotated_key(rotation.validator, rotation.sequence)).into())
        });
        for operation in rotations.chain(change).chain(readiness).collect::<Vec<_>>() {
            let index = self.rng.usize(..self.nodes.len());
            let node = &mut self.nodes[index];
            if node.is_responsive() && node.get_process().replica.check_operation(&operation).is_ok() {
                self.step_node(index, Event::SubmitOperation(operation))?;
            }
        }
        Ok(())
    }

    /// A real node always tests the programs that it does not run. Only a staged upgrade depends on a success (C34).
    fn report_idle_programs(&mut self) -> Checked {
        let rule_version = self.checker.get_membership().get_rule_version();
        if self.operator.change.as_ref().is_none_or(|(_, next)| next.get_rule_version() <= rule_version) {
            return Ok(());
        }
        for node in 0..self.nodes.len() {
            for implementation in 0..IMPLEMENTATION_COUNT {
                if self.nodes[node].is_responsive() {
                    let rule_version = Some(qledger_types::RULE_VERSION);
                    self.step_node(node, Event::ProgramChecked { implementation, rule_version })?;
                }
            }
        }
        Ok(())
    }

    fn retire_recorded_operations(&mut self) {
        let membership = self.checker.get_membership().clone();
        let staged = self.checker.get_tip().registry.progress.staged.clone();
        let is_staged = |validator| staged.iter().any(|action| action.get_rotated_validator() == validator);
        self.operator.change.take_if(|(_, next)| next.change_count <= membership.change_count && !is_staged(None));
        // `next` predates the declarations recorded since the change was proposed, which are retired below.
        if let Some((_, next)) = &mut self.operator.change {
            for (next_member, member) in next.validators.iter_mut().zip(&membership.validators) {
                next_member.entry.implementation = member.implementation;
            }
        }
        // A block that no honest disk holds is decided again, for which a validator needs its unrecorded swap.
        let durable_membership = self.get_durable_membership();
        self.operator.declarations.retain(|id, declaration| {
            membership.get_active(*id).is_some()
                && (durable_membership.validators.get(usize::from(*id)))
                    .is_none_or(|member| member.declaration_sequence < declaration.sequence)
        });
        self.operator.rotations.retain(|id, (_, sequence)| {
            membership.get_active(*id).is_some_and(|member| member.rotation_count < *sequence || is_staged(Some(*id)))
        });
    }

    /// The latest membership that an honest node shows to clients.
    fn get_durable_membership(&self) -> Arc<Membership> {
        self.find_honest_membership(|disk| disk.synced_height)
    }

    /// The membership after the highest height that `get_height` returns for an honest node's disk.
    fn find_honest_membership(&self, get_height: impl Fn(&Disk) -> Height) -> Arc<Membership> {
        let honest_heights = self.nodes.iter().filter(|node| !node.is_byzantine).map(|node| get_height(&node.disk));
        Arc::clone(&self.checker.get_tip_at(honest_heights.max().unwrap_or(0)).registry.membership)
    }

    /// Restarts nodes with the keys of the durable membership.
    fn install_keys(&mut self) {
        let membership = self.get_durable_membership();
        for (validator, member) in membership.list_active() {
            if self.nodes[usize::from(validator)].public_key != member.key && !self.is_unassigned(validator.into()) {
                let downtime_ms = self.draw_duration_ms();
                self.crash_node(validator.into(), downtime_ms);
                let node = &mut self.nodes[usize::from(validator)];
                (node.public_key, node.key) =
                    (member.key, derive_rotated_key(validator, member.former_keys.len() as u64));
            }
        }
    }

    /// The implementation whose bug is still installed on some node.
    pub fn get_faulty_implementation(&self) -> Option<ImplementationId> {
        let bug = self.scenario.bug.filter(|_| self.nodes.iter().any(|node| !node.has_patched_program));
        bug.map(|bug| bug.implementation)
    }

    /// `None` if `node` runs the patched program.
    pub fn get_node_faulty_implementation(&self, node: NodeIndex) -> Option<ImplementationId> {
        self.scenario.bug.filter(|_| !self.nodes[node].has_patched_program).map(|bug| bug.implementation)
    }

    /// A swap is recorded only after a vote, which a validator that swapped to an unpatched program may never cast.
    pub fn has_pending_operations(&self) -> bool {
        let Operator { declarations, change, rotations, .. } = &self.operator;
        let must_be_recorded = |(id, declaration): (&ValidatorId, &Signed<Declaration>)| {
            Some(declaration.implementation) != self.get_node_faulty_implementation(usize::from(*id))
        };
        let staged = &self.checker.get_tip().registry.progress.staged;
        let excused_count = staged.iter().filter(|action| self.may_stay_staged(action)).count();
        declarations.iter().any(must_be_recorded) || usize::from(change.is_some()) + rotations.len() > excused_count
    }

    /// C34: whether the activation of `action` needs the readiness of a validator with a permanent fault.
    fn may_stay_staged(&self, action: &StagedAction) -> bool {
        if !self.scenario.has_permanent_faults {
            return false;
        }
        let (current, height) = (self.checker.get_membership(), self.checker.get_tip().height + 1);
        // A later operation has made the action invalid.
        let Ok(next) = preview_activation(current, height, action) else { return true };
        let faulty = self.get_faulty_implementation();
        let is_correct = |id: ValidatorId| {
            let implementation = self.operator.get_declared(id).or(next.get_active(id).map(|each| each.implementation));
            let is_byzantine = self.adversary.is_active() && self.scenario.byzantine.contains(&id);
            !is_byzantine && implementation != faulty
        };
        // An upgrade also needs a margin, which any faulty validator can remove.
        if next.get_rule_version() > current.get_rule_version() {
            return !next.list_active().all(|(id, _)| is_correct(id));
        }
        !self.has_quorum(&next, !faulty.map_or(0, |implementation| 1 << implementation), is_correct)
    }

    /// P4: faults stay only while the correct validators can form a quorum without the faulty ones.
    fn repair_network(&mut self) {
        let faulty = self.get_faulty_implementation();
        let is_first_repair = !std::mem::replace(&mut self.operator.has_started_repair, true);
        if let Some(faulty) =
            faulty.filter(|_| is_first_repair && self.scenario.has_permanent_faults && self.rng.bool())
        {
            let membership = self.checker.get_membership().clone();
            for (id, _) in membership.list_active().filter(|(_, member)| member.implementation == faulty) {
                let implementation = (faulty + self.rng.u8(1..IMPLEMENTATION_COUNT)) % IMPLEMENTATION_COUNT;
                self.swap_validator(id, implementation);
            }
        }
        let attested = !faulty.map_or(0, |implementation| 1 << implementation);
        let can_finalize_without_byzantine = self.can_finalize(attested, |id| !self.scenario.byzantine.contains(&id));
        if !(self.scenario.has_permanent_faults && can_finalize_without_byzantine) {
            self.stop_adversary();
        }
        if faulty.is_some() && !(self.scenario.has_permanent_faults && self.can_finalize(attested, |_| true)) {
            trace!(self, "every node gets the patched program");
            (0..self.nodes.len()).for_each(|node| self.patch_program(node));
        }
        // A Byzantine validator that never answers blocks an automatic rejoin, so the operator must permit it.
        if self.adversary.is_active() {
            (0..self.nodes.len()).for_each(|node| self.permit_rejoin(node));
        }
    }
}
