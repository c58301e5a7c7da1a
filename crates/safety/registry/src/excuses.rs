//! From rule version 3 on, an operator's `rejoin` is recorded, and excuses its validator's double votes (C20, C21).

use std::collections::BTreeMap;

use qledger_quorum::VerificationError;
use qledger_types::{
    ChangeAction, Evidence, Height, Membership, Operation, Rejoin, SignatureVerifier, Signed, ValidatorId,
};

use crate::OperationError;

const EXCUSE_RULE_VERSION: u16 = 3;
/// Double votes wait for this many blocks, so that a correct proposer records a `rejoin` before a Byzantine one records them.
pub const DOUBLE_VOTE_DELAY_HEIGHTS: u64 = 64;

/// See [`qledger_types::Progress::excused_heights`].
type ExcusedHeights = BTreeMap<ValidatorId, Height>;

pub(crate) fn has_excuses(membership: &Membership) -> bool {
    membership.get_rule_version() >= EXCUSE_RULE_VERSION
}

pub(crate) fn verify_rejoin(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    height: Height,
    rejoin: &Signed<Rejoin>,
) -> Result<(), OperationError> {
    if !has_excuses(membership) || rejoin.height > height {
        return Err(OperationError::EarlyRejoin { rejoin_height: rejoin.height, height });
    }
    let validator = membership.get_active(rejoin.validator);
    let validator = validator.ok_or(VerificationError::UnknownValidator(rejoin.validator))?;
    let is_signed = rejoin.is_signed_in(membership.get_incarnation(), &validator.operator_key, verifier);
    is_signed.then_some(()).ok_or(OperationError::RejoinSignature(rejoin.validator))
}

/// Whether `operation` is evidence of double votes that a recorded `rejoin` or pardon covers.
pub fn is_excused(excused_heights: &ExcusedHeights, operation: &Operation) -> bool {
    matches!(operation, Operation::Evidence(Evidence::DoubleVote { first, .. })
        if excused_heights.get(&first.validator).is_some_and(|height| first.height <= *height))
}

/// Whether `operation` is evidence of double votes that a block at `height` may not record yet.
pub fn is_delayed(membership: &Membership, height: Height, operation: &Operation) -> bool {
    matches!(operation, Operation::Evidence(Evidence::DoubleVote { first, .. })
        if has_excuses(membership) && height < first.height.saturating_add(DOUBLE_VOTE_DELAY_HEIGHTS))
}

/// The part of `operation` that [`crate::apply_operation`] omits. `membership` is the one before it.
pub(crate) fn update_excuses(
    excused_heights: &mut ExcusedHeights,
    membership: &Membership,
    height: Height,
    operation: &Operation,
) -> Result<(), OperationError> {
    let (validator, last_height) = match operation {
        Operation::Evidence(evidence) if is_excused(excused_heights, operation) => {
            return Err(OperationError::StaleEvidence(evidence.get_offender()));
        }
        Operation::Evidence(evidence) if is_delayed(membership, height, operation) => {
            return Err(OperationError::EarlyEvidence { evidence_height: evidence.get_slot().0, height });
        }
        Operation::Rejoin(rejoin) => (rejoin.validator, rejoin.get_last_height()),
        Operation::Change(approved) if has_excuses(membership) => match approved.change.action {
            ChangeAction::Unjail(validator) => (validator, height),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    let excused_height = excused_heights.entry(validator).or_default();
    *excused_height = last_height.max(*excused_height);
    Ok(())
}
