//! Verifies and applies evidence, declarations, rotations and governance changes.

use qledger_quorum::{VerificationError, is_supermajority, verify_declaration};
use qledger_types::{
    ApprovedChange, ChangeAction, Domain, Evidence, Height, Membership, Operation, Rotation, Signature,
    SignatureVerifier, Signed, Validator, ValidatorId, encode,
};

use crate::excuses::{has_excuses, verify_rejoin};
use crate::rules::{get_rules_mut, set_asset, set_issuer, set_member, set_rules};
use crate::{MembershipError, check_membership};

/// Bounds what one operator can add to the membership by itself.
pub const MAX_FORMER_KEYS: usize = 64;
const KEY_PROOF_RULE_VERSION: u16 = 3;
const INITIAL_SEQUENCE_LIMIT: u64 = 256;
const HEIGHTS_PER_SEQUENCE: u64 = 16_384;

/// The highest sequence of a declaration or rotation that a block at `height` may record. Each one starts an epoch
/// that every client and joiner must verify for ever, so one operator must not be able to add one per block.
pub fn compute_sequence_limit(height: Height) -> u64 {
    INITIAL_SEQUENCE_LIMIT.saturating_add(height / HEIGHTS_PER_SEQUENCE)
}

/// Whether a new validator key must sign its rotation. Clients that know only earlier rules cannot decode that form.
pub fn requires_key_proof(membership: &Membership) -> bool {
    membership.get_rule_version() >= KEY_PROOF_RULE_VERSION
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("the resulting membership is refused: {0}")]
    Membership(MembershipError),
    #[error("the two messages do not conflict: they must differ in content and share signer, height and round")]
    NoConflict,
    #[error("the two messages are not both signed by one key of validator {0}")]
    EvidenceSignature(ValidatorId),
    #[error("this offence of validator {0} is already recorded or was pardoned")]
    StaleEvidence(ValidatorId),
    #[error("evidence for height {evidence_height} cannot be recorded at height {height}")]
    EarlyEvidence { evidence_height: Height, height: Height },
    #[error("a rejoin of height {rejoin_height} cannot be recorded at height {height}, or precedes rule version 3")]
    EarlyRejoin { rejoin_height: Height, height: Height },
    #[error("the rejoin of validator {0} is not signed by its operator key")]
    RejoinSignature(ValidatorId),
    #[error("sequence is {actual}, expected {expected}")]
    Sequence { actual: u64, expected: u64 },
    #[error("sequence is {actual}, expected at most {limit} at height {height}")]
    SequenceLimit { actual: u64, limit: u64, height: Height },
    #[error("the rotation of validator {0} is not signed by its operator key")]
    RotationSignature(ValidatorId),
    #[error("the rotation is not signed by its new key; run `qledger membership prove` where that key is")]
    MissingKeyProof,
    #[error("a rotation with its new key's signature needs rule version {KEY_PROOF_RULE_VERSION}")]
    EarlyKeyProof,
    #[error("validator {0} has used its {MAX_FORMER_KEYS} key rotations")]
    RotationLimit(ValidatorId),
    #[error("approvals must be valid signatures by distinct operators of active validators")]
    Approval,
    #[error("approvals hold {stake} of {total_stake} stake, expected more than two thirds")]
    InsufficientApproval { stake: u64, total_stake: u64 },
    #[error("stake must be above 0; remove the validator instead")]
    ZeroStake,
    #[error(transparent)]
    UnusableKey(#[from] qledger_types::UnusableKey),
    #[error("the old key must be an active operator's, and the new one must be no operator's")]
    OperatorKey,
    #[error("a restart manifest is valid only as the first operation of the block after its base")]
    MisplacedRestart,
    #[error("the activation names no staged change or rotation")]
    NotStaged,
    #[error("the recent signatures of readiness form no quorum of the new membership")]
    NotReady,
    #[error("the readiness of validator {0} is not signed by its key")]
    ReadinessSignature(ValidatorId),
}

/// Not `#[from]`, which would also make the error a source, so that a chain of causes would print it twice.
impl From<MembershipError> for OperationError {
    fn from(error: MembershipError) -> Self {
        Self::Membership(error)
    }
}

/// Checks that `evidence` proves an offence in the incarnation of `membership`, whether or not it is recorded already.
pub fn verify_evidence(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    evidence: &Evidence,
) -> Result<(), OperationError> {
    let offender = evidence.get_offender();
    let validator =
        membership.validators.get(usize::from(offender)).ok_or(VerificationError::UnknownValidator(offender))?;
    let conflicts = match evidence {
        Evidence::DoubleProposal { first, second } => first.conflicts_with(second),
        Evidence::DoubleVote { first, second } => first.conflicts_with(second),
    };
    if !conflicts {
        return Err(OperationError::NoConflict);
    }
    let incarnation = membership.get_incarnation();
    let has_signed_both = |key| match evidence {
        Evidence::DoubleProposal { first, second } => {
            first.is_signed_in(incarnation, key, verifier) && second.is_signed_in(incarnation, key, verifier)
        }
        Evidence::DoubleVote { first, second } => {
            first.is_signed_in(incarnation, key, verifier) && second.is_signed_in(incarnation, key, verifier)
        }
    };
    if !std::iter::once(&validator.key).chain(&validator.former_keys).any(has_signed_both) {
        return Err(OperationError::EvidenceSignature(offender));
    }
    Ok(())
}

/// Applies `operation` at `height`, without staging it as [`crate::record_operation`] may.
/// On an error `membership` is unchanged.
pub fn apply_operation(
    membership: &mut Membership,
    verifier: &dyn SignatureVerifier,
    height: Height,
    operation: &Operation,
) -> Result<(), OperationError> {
    // Blocks under rule version 1 may hold such keys, and must still replay.
    if membership.rules.is_some() {
        crate::check_operation_keys(operation)?;
    }
    match operation {
        Operation::Evidence(evidence) => record_evidence(membership, verifier, height, evidence)?,
        Operation::Declaration(declaration) => {
            check_sequence_limit(declaration.sequence, height)?;
            verify_declaration(membership, verifier, declaration)?;
            let validator = get_active_mut(membership, declaration.validator)?;
            validator.entry.implementation = declaration.implementation;
            validator.declaration_sequence = declaration.sequence;
        }
        Operation::Rotation(rotation) => {
            *membership = build_rotated(membership, verifier, height, rotation, None)?;
        }
        Operation::ProvedRotation { rotation, key_signature } => {
            *membership = build_rotated(membership, verifier, height, rotation, Some(key_signature))?;
        }
        Operation::Change(approved) => *membership = build_changed(membership, verifier, height, approved)?,
        Operation::Rejoin(rejoin) => verify_rejoin(membership, verifier, height, rejoin)?,
        Operation::Restart(_) => return Err(OperationError::MisplacedRestart),
        Operation::Activation(_) => return Err(OperationError::NotStaged),
    }
    Ok(())
}

pub(crate) fn get_active_mut(
    membership: &mut Membership,
    id: ValidatorId,
) -> Result<&mut Validator, VerificationError> {
    let validator = membership.validators.get_mut(usize::from(id));
    validator.filter(|validator| validator.stake > 0).ok_or(VerificationError::UnknownValidator(id))
}

fn check_sequence(actual: u64, recorded_count: u64) -> Result<(), OperationError> {
    let expected = recorded_count.saturating_add(1);
    if actual == expected { Ok(()) } else { Err(OperationError::Sequence { actual, expected }) }
}

fn check_sequence_limit(actual: u64, height: Height) -> Result<(), OperationError> {
    let limit = compute_sequence_limit(height);
    if actual <= limit { Ok(()) } else { Err(OperationError::SequenceLimit { actual, limit, height }) }
}

fn record_evidence(
    membership: &mut Membership,
    verifier: &dyn SignatureVerifier,
    height: Height,
    evidence: &Evidence,
) -> Result<(), OperationError> {
    let (evidence_height, _) = evidence.get_slot();
    if evidence_height > height {
        return Err(OperationError::EarlyEvidence { evidence_height, height });
    }
    let offender = evidence.get_offender();
    let validator =
        membership.validators.get_mut(usize::from(offender)).ok_or(VerificationError::UnknownValidator(offender))?;
    // Checked before the signatures, because an offender can repeat a recorded offence at any rate.
    if *get_offence_flag(validator, evidence) || evidence_height <= validator.pardoned_height {
        return Err(OperationError::StaleEvidence(offender));
    }
    verify_evidence(membership, verifier, evidence)?;
    if let Some(validator) = membership.validators.get_mut(usize::from(offender)) {
        *get_offence_flag(validator, evidence) = true;
    }
    Ok(())
}

fn get_offence_flag<'a>(validator: &'a mut Validator, evidence: &Evidence) -> &'a mut bool {
    match evidence {
        Evidence::DoubleProposal { .. } => &mut validator.has_double_proposal,
        Evidence::DoubleVote { .. } => &mut validator.has_double_vote,
    }
}

fn build_rotated(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    height: Height,
    rotation: &Signed<Rotation>,
    key_signature: Option<&Signature>,
) -> Result<Membership, OperationError> {
    check_sequence_limit(rotation.sequence, height)?;
    let mut next = membership.clone();
    let validator = get_active_mut(&mut next, rotation.validator)?;
    check_sequence(rotation.sequence, validator.rotation_count)?;
    if !rotation.is_signed_by(&validator.operator_key, verifier) {
        return Err(OperationError::RotationSignature(rotation.validator));
    }
    let is_new_key = rotation.key != validator.key;
    validator.rotation_count = rotation.sequence;
    let next = apply_rotation(next, rotation)?;
    match key_signature {
        None if is_new_key && requires_key_proof(membership) => Err(OperationError::MissingKeyProof),
        Some(_) if !requires_key_proof(membership) => Err(OperationError::EarlyKeyProof),
        Some(signature) if !verifier.verify(&rotation.key, Domain::Rotation, &encode(&rotation.content), signature) => {
            Err(OperationError::MissingKeyProof)
        }
        _ => Ok(next),
    }
}

pub(crate) fn apply_rotation(mut next: Membership, rotation: &Rotation) -> Result<Membership, OperationError> {
    let validator = get_active_mut(&mut next, rotation.validator)?;
    if rotation.key != validator.key {
        if validator.former_keys.len() >= MAX_FORMER_KEYS {
            return Err(OperationError::RotationLimit(rotation.validator));
        }
        validator.former_keys.push(std::mem::replace(&mut validator.entry.key, rotation.key));
    }
    validator.entry.address.clone_from(&rotation.address);
    check_membership(&next)?;
    Ok(next)
}

/// The stake of the operators that have validly approved.
pub fn sum_approved_stake(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    approved: &ApprovedChange,
) -> Result<u64, OperationError> {
    let payload = encode(&approved.change);
    let mut approvers = std::collections::BTreeSet::new();
    approved.approvals.iter().try_fold(0, |sum, approval| {
        let validators = membership.validators.iter().filter(|member| member.operator_key == approval.operator_key);
        let stake: u64 = validators.map(|member| member.stake).sum();
        let is_valid = stake > 0
            && approvers.insert(approval.operator_key)
            && verifier.verify(&approval.operator_key, Domain::Change, &payload, &approval.signature);
        if is_valid { Ok(stake.saturating_add(sum)) } else { Err(OperationError::Approval) }
    })
}

fn build_changed(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    height: Height,
    approved: &ApprovedChange,
) -> Result<Membership, OperationError> {
    check_sequence(approved.change.sequence, membership.change_count)?;
    let (stake, total_stake) = (sum_approved_stake(membership, verifier, approved)?, membership.sum_stake());
    if !is_supermajority(stake, total_stake) {
        return Err(OperationError::InsufficientApproval { stake, total_stake });
    }
    preview_change(membership, height, &approved.change.action)
}

/// The membership that `action` would give if it were approved.
pub fn preview_change(
    membership: &Membership,
    height: Height,
    action: &ChangeAction,
) -> Result<Membership, OperationError> {
    let change_count = membership.change_count.saturating_add(1);
    apply_action(Membership { change_count, ..membership.clone() }, height, action)
}

pub(crate) fn apply_action(
    mut next: Membership,
    height: Height,
    action: &ChangeAction,
) -> Result<Membership, OperationError> {
    match action {
        ChangeAction::AddValidator(entry) if entry.stake == 0 => return Err(OperationError::ZeroStake),
        ChangeAction::AddValidator(entry) => next.validators.push(Validator::new(entry.clone())),
        ChangeAction::RemoveValidator(id) => get_active_mut(&mut next, *id)?.entry.stake = 0,
        ChangeAction::SetStake { stake: 0, .. } => return Err(OperationError::ZeroStake),
        ChangeAction::SetStake { validator, stake } => get_active_mut(&mut next, *validator)?.entry.stake = *stake,
        ChangeAction::Unjail(id) => {
            let has_excuses = has_excuses(&next);
            let validator = get_active_mut(&mut next, *id)?;
            // P5: a pardon of double votes must not keep an earlier double proposal off the chain.
            if validator.has_double_proposal || !has_excuses {
                validator.pardoned_height = height;
            }
            (validator.has_double_proposal, validator.has_double_vote) = (false, false);
        }
        ChangeAction::SetParameters(parameters) => next.parameters = *parameters,
        ChangeAction::AddImplementation(name) => next.implementations.push(name.clone()),
        // `build_header` applies it, because the consensus version is part of the progress.
        ChangeAction::UpgradeConsensus => {}
        ChangeAction::SetRules(settings) => set_rules(&mut next, *settings)?,
        ChangeAction::SetMember { id, member } => set_member(get_rules_mut(&mut next)?, *id, member.clone())?,
        ChangeAction::SetIssuer(account) => set_issuer(get_rules_mut(&mut next)?, *account),
        ChangeAction::SetAsset { id, asset } => set_asset(get_rules_mut(&mut next)?, *id, asset.clone())?,
        ChangeAction::SetPerimeter { is_closed } => get_rules_mut(&mut next)?.is_perimeter_closed = *is_closed,
        ChangeAction::ReplaceOperatorKey { old_key, new_key } => {
            new_key.check_usable()?;
            // Validator keys are not compared: the holder of the old key could rotate one to `new_key`.
            if next.validators.iter().any(|validator| validator.operator_key == *new_key)
                || next.list_active().all(|(_, entry)| entry.operator_key != *old_key)
            {
                return Err(OperationError::OperatorKey);
            }
            let operated = next.validators.iter_mut().filter(|validator| validator.operator_key == *old_key);
            operated.for_each(|validator| validator.entry.operator_key = *new_key);
        }
    }
    check_membership(&next)?;
    Ok(next)
}
