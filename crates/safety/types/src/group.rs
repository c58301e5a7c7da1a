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
    #[error("body {0} of the group is not a unique transfer without a message_hash and a link")]
    NotUniqueTransfer(usize),
    #[error(
        "body {index} is not leg {index} of {leg_count} with the group_hash of these bodies and the is_net of body 0"
    )]
    WrongLeg { index: usize, leg_count: usize },
    #[error("body {0} of the group has another version or created_ms than body 0")]
    CreationTime(usize),
}

fn compute_group_hash<'a>(bodies: impl Iterator<Item = &'a TransactionBody>) -> GroupHash {
    let parts: Vec<_> = bodies.map(|body| &body.as_bytes()[..HASHED_BYTES]).collect();
    GroupHash(truncate_digest(&Hash::from_parts(HashTag::Group, &parts)))
}

fn check_leg_count(leg_count: usize) -> Result<u16, GroupError> {
    (1..=MAX_GROUP_LEGS).contains(&leg_count).then_some(leg_count as u16).ok_or(GroupError::LegCount(leg_count))
}

/// V37.
fn check_creation_times<'a>(bodies: impl Iterator<Item = &'a TransactionBody>) -> Result<(), GroupError> {
    let mut times = bodies.map(TransactionBody::get_created_ms);
    let first = times.next();
    times.position(|time| Some(time) != first).map_or(Ok(()), |index| Err(GroupError::CreationTime(index + 1)))
}

/// Turns unique transfers into the legs of one group, in this order. Each sender then signs its own legs.
pub fn build_group(transfers: &[TransactionBody]) -> Result<Vec<TransactionBody>, GroupError> {
    build_legs(transfers, false)
}

/// Like [`build_group`], for a group that settles on net positions (V60). The transfers must have version 4.
pub fn build_net_group(transfers: &[TransactionBody]) -> Result<Vec<TransactionBody>, GroupError> {
    build_legs(transfers, true)
}

fn build_legs(transfers: &[TransactionBody], is_net: bool) -> Result<Vec<TransactionBody>, GroupError> {
    let leg_count = check_leg_count(transfers.len())?;
    check_creation_times(transfers.iter())?;
    let build_with_hash = |group_hash| {
        let build_leg = |(leg_index, body): (u16, &TransactionBody)| match body.parse_action() {
            Ok(Action::Transfer { to, amount }) if body.is_unique() => {
                let (_, target) =
                    Action::Leg { to, amount, leg_index, leg_count, group_hash, is_net }.encode_arguments();
                let lifetime = if is_net { 1.into() } else { body.lifetime };
                Ok(TransactionBody { kind: TransactionKind::Leg as u8, lifetime, target, ..*body })
            }
            _ => Err(GroupError::NotUniqueTransfer(leg_index.into())),
        };
        (0..).zip(transfers).map(build_leg).collect::<Result<Vec<_>, _>>()
    };
    build_with_hash(compute_group_hash(build_with_hash(GroupHash::ZERO)?.iter()))
}

/// Checks that `bodies` are exactly one group. A sender must do this before it signs a leg that another built.
pub fn check_group<'a>(bodies: impl ExactSizeIterator<Item = &'a TransactionBody> + Clone) -> Result<(), GroupError> {
    let (expected_count, expected_hash) = (check_leg_count(bodies.len())?, compute_group_hash(bodies.clone()));
    check_creation_times(bodies.clone())?;
    let is_net_group = bodies.clone().take(1).any(|body| body.parse_action().is_ok_and(|leg| leg.is_net_leg()));
    (0..).zip(bodies).try_for_each(|(index, body)| match body.parse_action() {
        Ok(Action::Leg { leg_index, leg_count, group_hash, is_net, .. })
            if (leg_index, leg_count, group_hash, is_net) == (index, expected_count, expected_hash, is_net_group) =>
        {
            Ok(())
        }
        _ => Err(GroupError::WrongLeg { index: index.into(), leg_count: expected_count.into() }),
    })
}
