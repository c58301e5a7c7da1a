//! Groups: legs that settle together or not at all (V9).

use zerocopy::IntoBytes;

use crate::transaction::truncate_digest;
use crate::{Action, GroupHash, Hash, HashTag, TransactionBody, TransactionKind};

pub const MAX_GROUP_LEGS: usize = 4096;
/// Every byte of a leg's body before its `group_hash`.
const HASHED_BYTES: usize = 88;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error("the group has {0} legs, expected 1 to {MAX_GROUP_LEGS}")]
    LegCount(usize),
    #[error("body {0} of the group is not a unique transfer")]
    NotUniqueTransfer(usize),
    #[error("body {index} is not leg {index} of {leg_count} with the group_hash of these bodies")]
    WrongLeg { index: usize, leg_count: usize },
}

fn compute_group_hash<'a>(bodies: impl Iterator<Item = &'a TransactionBody>) -> GroupHash {
    let parts: Vec<_> = bodies.map(|body| &body.as_bytes()[..HASHED_BYTES]).collect();
    GroupHash(truncate_digest(&Hash::from_parts(HashTag::Group, &parts)))
}

fn check_leg_count(leg_count: usize) -> Result<u16, GroupError> {
    (1..=MAX_GROUP_LEGS).contains(&leg_count).then_some(leg_count as u16).ok_or(GroupError::LegCount(leg_count))
}

/// Turns unique transfers into the legs of one group, in this order. Each sender then signs its own legs.
pub fn build_group(transfers: &[TransactionBody]) -> Result<Vec<TransactionBody>, GroupError> {
    let leg_count = check_leg_count(transfers.len())?;
    let build_legs = |group_hash| {
        let build_leg = |(leg_index, body): (u16, &TransactionBody)| match body.parse_action() {
            Ok(Action::Transfer { to, amount }) if body.is_unique() => {
                let (_, target) = Action::Leg { to, amount, leg_index, leg_count, group_hash }.encode_arguments();
                Ok(TransactionBody { kind: TransactionKind::Leg as u8, target, ..*body })
            }
            _ => Err(GroupError::NotUniqueTransfer(leg_index.into())),
        };
        (0..).zip(transfers).map(build_leg).collect::<Result<Vec<_>, _>>()
    };
    build_legs(compute_group_hash(build_legs(GroupHash::ZERO)?.iter()))
}

/// Checks that `bodies` are exactly one group. A sender must do this before it signs a leg that another built.
pub fn check_group<'a>(bodies: impl ExactSizeIterator<Item = &'a TransactionBody> + Clone) -> Result<(), GroupError> {
    let (expected_count, expected_hash) = (check_leg_count(bodies.len())?, compute_group_hash(bodies.clone()));
    (0..).zip(bodies).try_for_each(|(index, body)| match body.parse_action() {
        Ok(Action::Leg { leg_index, leg_count, group_hash, .. })
            if (leg_index, leg_count, group_hash) == (index, expected_count, expected_hash) =>
        {
            Ok(())
        }
        _ => Err(GroupError::WrongLeg { index: index.into(), leg_count: expected_count.into() }),
    })
}
