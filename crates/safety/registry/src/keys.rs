//! Checks for the keys of new entries and operations. They are not part of [`crate::apply_operation`] or
//! [`crate::check_genesis`], because stored history may hold an unusable key and must replay.

use qledger_types::{ChangeAction, Operation, UnusableKey, ValidatorEntry};

pub fn check_entry_keys(entry: &ValidatorEntry) -> Result<(), UnusableKey> {
    entry.key.check_usable()?;
    entry.operator_key.check_usable()
}

/// Checks every key that `operation` would store in the membership.
pub fn check_operation_keys(operation: &Operation) -> Result<(), UnusableKey> {
    match operation {
        Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => rotation.key.check_usable(),
        Operation::Change(approved) => match &approved.change.action {
            ChangeAction::AddValidator(entry) => check_entry_keys(entry),
            _ => Ok(()),
        },
        _ => Ok(()),
    }
}
