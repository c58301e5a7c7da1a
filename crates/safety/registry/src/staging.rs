//! Stages the changes and rotations that alter a quorum, and activates them on the new quorum's signatures (C34).

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::{
    Activation, ChainTip, Change, ChangeAction, Height, Membership, ORDER_RULE_VERSION, Operation, Readiness,
    SignatureVerifier, StagedAction, Validator, ValidatorId,
};

use crate::operation::{apply_action, apply_rotation, get_active_mut};
use crate::{AdmissionError, OperationError, apply_operation};

const MIN_READINESS_HEIGHTS: u64 = 10;
/// With short blocks, a signature needs more heights to reach a proposer.
const MIN_READINESS_MS: u32 = 2000;

/// How far below a block's parent the height of a signature may be that the block counts.
pub fn compute_readiness_heights(membership: &Membership) -> u64 {
    u64::from(MIN_READINESS_MS.div_ceil(membership.parameters.block_interval_ms.max(1))).max(MIN_READINESS_HEIGHTS)
}

/// Whether votes that form a quorum under `current` might form none under `next`.
fn alters_quorum(current: &Membership, next: &Membership) -> bool {
    let describe = |membership: &Membership| {
        let voters = Vec::from_iter(membership.list_active().map(|(_, member)| (member.key, member.stake)));
        let parameters = membership.parameters;
        (voters, parameters.min_implementations, parameters.implementation_quorum, membership.get_rule_version())
    };
    describe(current) != describe(next)
}

/// Records `operation` in the block after `parent`. On an error `membership` and `staged` are unchanged.
pub fn record_operation(
    membership: &mut Membership,
    staged: &mut Vec<StagedAction>,
    parent: &ChainTip,
    verifier: &dyn SignatureVerifier,
    operation: &Operation,
) -> Result<(), OperationError> {
    let height = parent.height.saturating_add(1);
    if let Operation::Activation(activation) = operation {
        let action = staged.iter().find(|action| action.compute_hash() == activation.action_hash);
        let action = action.ok_or(OperationError::NotStaged)?.clone();
        let next = preview_activation(membership, height, &action)?;
        check_signatures(membership, &next, parent.height, verifier, activation)?;
        let is_removed = |id| next.get_active(id).is_none();
        staged.retain(|other| *other != action && !other.get_rotated_validator().is_some_and(is_removed));
        *membership = next;
        return Ok(());
    }
    let Some(action) = StagedAction::from_operation(operation) else {
        return apply_operation(membership, verifier, height, operation);
    };
    let mut next = membership.clone();
    apply_operation(&mut next, verifier, height, operation)?;
    staged.retain(|other| other.get_rotated_validator() != action.get_rotated_validator());
    if next.get_rule_version() < ORDER_RULE_VERSION || !alters_quorum(membership, &next) {
        *membership = next;
        return Ok(());
    }
    // The sequence number is used now, so that nobody can stage a superseded action again.
    match &action {
        StagedAction::Change(change) => membership.change_count = change.sequence,
        StagedAction::Rotation(rotation) => {
            get_active_mut(membership, rotation.validator)?.rotation_count = rotation.sequence;
        }
    }
    staged.push(action);
    Ok(())
}

/// Before rule version 4 a block stages nothing, so a node refuses its operator an action that alters the quorum. The
/// upgrade may need a dead or stolen key gone, so a removal or rotation passes if `has_quorum` finds a quorum of the new
/// membership without that validator. This is no part of a block's validity, because earlier blocks hold such actions.
pub fn check_unstaged_action(
    membership: &Membership,
    action: &StagedAction,
    has_quorum: impl FnOnce(&Membership, ValidatorId) -> bool,
) -> Result<(), AdmissionError> {
    // The check of the operation itself names the cause of an invalid action.
    let Ok(next) = preview_activation(membership, 0, action) else { return Ok(()) };
    let rule_version = membership.get_rule_version();
    if next.get_rule_version() >= ORDER_RULE_VERSION || !alters_quorum(membership, &next) {
        return Ok(());
    }
    let validator = match action {
        StagedAction::Rotation(rotation) => rotation.validator,
        StagedAction::Change(Change { action: ChangeAction::RemoveValidator(id), .. }) => *id,
        StagedAction::Change(_) => return Err(AdmissionError::UnstagedChange { rule_version }),
    };
    if has_quorum(&next, validator) { Ok(()) } else { Err(AdmissionError::NeededValidator { rule_version, validator }) }
}

/// The membership that the staged `action` gives. A later operation may have made it invalid.
pub fn preview_activation(
    membership: &Membership,
    height: Height,
    action: &StagedAction,
) -> Result<Membership, OperationError> {
    match action {
        StagedAction::Change(change) => apply_action(membership.clone(), height, &change.action),
        StagedAction::Rotation(rotation) => apply_rotation(membership.clone(), rotation),
    }
}

/// A signature that is stale or of another action or key is ignored, because an earlier operation of the block may
/// have replaced its key.
fn check_signatures(
    current: &Membership,
    next: &Membership,
    parent_height: Height,
    verifier: &dyn SignatureVerifier,
    activation: &Activation,
) -> Result<(), OperationError> {
    let heights = parent_height.saturating_sub(compute_readiness_heights(current))..=parent_height;
    let counted: BTreeMap<_, _> = (activation.signatures.iter())
        .filter(|signed| signed.action_hash == activation.action_hash && heights.contains(&signed.height))
        .filter_map(|signed| Some((next.find_by_key(&signed.key)?, signed)))
        .collect();
    let find_voter = |id| {
        let Readiness { declaration, attested, .. } = counted.get(&id)?.content;
        Some(Voter { attested, ..Voter::assume_declared(id, declaration) })
    };
    let is_upgrade = next.get_rule_version() > current.get_rule_version();
    if !has_quorum_without(next, &|_| false, &find_voter) || (is_upgrade && !keeps_margin(next, &find_voter)) {
        return Err(OperationError::NotReady);
    }
    match counted.iter().find(|(_, signed)| !signed.is_signed_by(&signed.key, verifier)) {
        Some((id, _)) => Err(OperationError::ReadinessSignature(*id)),
        None => Ok(()),
    }
}

fn has_quorum_without(
    membership: &Membership,
    is_absent: &dyn Fn(&Validator) -> bool,
    find_voter: &dyn Fn(ValidatorId) -> Option<Voter>,
) -> bool {
    let present = membership.list_active().filter(|(_, validator)| !is_absent(validator));
    evaluate_quorum(membership, present.filter_map(|(id, _)| find_voter(id))).is_quorum()
}

/// No change undoes an upgrade, so its signers must survive each loss of one operator or implementation that the whole
/// membership survives.
fn keeps_margin(membership: &Membership, find_voter: &dyn Fn(ValidatorId) -> Option<Voter>) -> bool {
    let survives = |is_absent: &dyn Fn(&Validator) -> bool| {
        has_quorum_without(membership, is_absent, find_voter)
            || !has_quorum_without(membership, is_absent, &|id| Some(Voter::assume_best_case(id)))
    };
    let (operator_keys, implementations): (BTreeSet<_>, BTreeSet<_>) =
        membership.list_active().map(|(_, member)| (member.operator_key, member.implementation)).unzip();
    operator_keys.iter().all(|key| survives(&|member| member.operator_key == *key))
        && implementations.iter().all(|id| survives(&|member| member.implementation == *id))
}
