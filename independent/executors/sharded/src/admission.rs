//! The read-only rules that decide whether a body is skipped: E4, E7, V7, V9, V12, V28, V29, V36, V37, V57 and V40's times.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use sha2::{Digest as _, Sha256};
use zerocopy::IntoBytes;

use crate::block::{BlockHeader, Kind};
use crate::hash_index::LookupKey;
use crate::hashing::Tag;
use crate::records::{Body, MAX_ASSETS, MAX_CLOCK_SKEW_MS, MAX_GROUP_LEGS, MAX_LIFETIME, MAX_MEMBERS, RuleVersion};
use crate::window::Window;

/// The length of the prefix of each leg that `group_hash` covers.
const LEG_PREFIX_BYTES: usize = 88;

/// Returns `None` if the body is malformed (E4, V7, V29, V36) or is skipped for its `reference` (V28).
#[inline]
pub fn parse_kind(body: &Body, version: RuleVersion) -> Option<Kind> {
    let (lifetime, value) = (u64::from(body.lifetime.get()), body.value.get());
    match (body.version, version) {
        (4, RuleVersion::V4) if lifetime <= u64::from(body.kind == 14) => {}
        (_, RuleVersion::V4) => return None,
        (1, RuleVersion::V3) if body.reference != [0; 16] => return None,
        (1, _) if lifetime == 0 && body.kind <= 3 => {}
        (2, RuleVersion::V2 | RuleVersion::V3) if (1..=body.expiry_height.get()).contains(&lifetime) => {}
        _ => return None,
    }
    let is_version_4 = version == RuleVersion::V4;
    let is_member_id = |value| (1..=u64::from(MAX_MEMBERS)).contains(&value);
    let is_target_an_id = body.target.ends_with(&[0; 28]);
    Some(match body.kind {
        1 if is_version_4 || is_target_an_id => Kind::Transfer,
        2 => Kind::OpenAccount,
        3 if value == 0 => Kind::RotateKey,
        4 if value == 0 && body.target == [0; 32] => Kind::Cancel,
        5 if is_member_id(value & 0xFFFF) && value >> 16 < if is_version_4 { MAX_ASSETS as u64 } else { 1 } => {
            Kind::OpenMemberAccount
        }
        6 if is_member_id(value) && body.target == [0; 32] => Kind::JoinMember,
        7 if is_freeze_value(value, version) && is_target_an_id => Kind::Freeze,
        8 if u32::try_from(value).is_ok() => Kind::ReplaceKey,
        9 if is_target_an_id => Kind::Fund,
        10 if is_target_an_id => Kind::Defund,
        11 if is_version_4 || body.target.ends_with(&[0; 20]) => Kind::Hold,
        12 if body.target.ends_with(&[0; 16]) => Kind::Post,
        13 if value == 0 && body.target.ends_with(&[0; 16]) => Kind::Void,
        14 if body.get_leg_index() < body.get_leg_count() && body.get_leg_count() <= MAX_GROUP_LEGS => Kind::Leg,
        16 if is_version_4 && value == 0 && body.target.ends_with(&[0; 6]) => Kind::RecordBatch,
        17 if is_version_4 && body.target.ends_with(&[0; 20]) => Kind::SetCredit,
        _ => return None,
    })
}

/// Returns whether `version` allows a freeze with `value` (V7, V29).
fn is_freeze_value(value: u64, version: RuleVersion) -> bool {
    matches!((value, version), (0..=3, _) | (4 | 6 | 8 | 9, RuleVersion::V3 | RuleVersion::V4))
}

fn is_leg(body: &Body, version: RuleVersion) -> bool {
    parse_kind(body, version) == Some(Kind::Leg)
}

/// Returns how many of the following bodies can be in one group with `body`.
pub fn count_remaining_legs(body: &Body, version: RuleVersion) -> usize {
    if is_leg(body, version) { (body.get_leg_index()..body.get_leg_count()).skip(1).len() } else { 0 }
}

/// Returns the length of the unit that starts with the first of `bodies`, whose kind is `kind`.
/// Returns `None` for a leg at which no group starts (V9).
#[inline]
pub fn find_unit_length(kind: Kind, bodies: &[Body], version: RuleVersion) -> Option<usize> {
    if kind == Kind::Leg { find_group_length(bodies, version) } else { Some(1) }
}

fn find_group_length(bodies: &[Body], version: RuleVersion) -> Option<usize> {
    let first_leg = bodies.first()?;
    let (leg_count, group_hash) = (first_leg.get_leg_count(), first_leg.get_group_hash());
    let mut hasher = Sha256::new_with_prefix([Tag::Group as u8]);
    for (leg_index, leg) in bodies.get(..leg_count)?.iter().enumerate() {
        if (leg.get_leg_index(), leg.get_leg_count(), leg.get_group_hash()) != (leg_index, leg_count, group_hash)
            || !is_leg(leg, version)
            || (version == RuleVersion::V4 && leg.get_created_ms() != first_leg.get_created_ms())
            || leg.is_net() != first_leg.is_net()
        {
            return None;
        }
        hasher.update(leg.as_bytes().first_chunk::<LEG_PREFIX_BYTES>()?);
    }
    hasher.finalize().starts_with(&group_hash).then_some(leg_count)
}

/// Returns false if a well-formed body is skipped by condition 2 of V40.
#[inline]
pub fn is_creation_time_admissible(header: &BlockHeader, floor_ms: u64, body: &Body) -> bool {
    (floor_ms..=header.time_ms.saturating_add(MAX_CLOCK_SKEW_MS)).contains(&body.get_created_ms())
}

/// Returns false if a well-formed body is skipped by conditions 2 to 4 of E7 or 2 to 5 of V12.
#[inline]
pub fn is_admissible(window: &Window, header: &BlockHeader, payments_after: u64, body: &Body, key: &LookupKey) -> bool {
    let expiry = body.expiry_height.get();
    let max_lifetime = if body.is_unique() { header.settings.max_lifetime } else { MAX_LIFETIME };
    let unused_through = expiry.checked_sub(body.lifetime.get().into());
    expiry.checked_sub(header.height).is_some_and(|remaining_heights| remaining_heights < max_lifetime)
        && (!body.is_unique() || unused_through.is_some_and(|height| (payments_after..header.height).contains(&height)))
        && !window.contains_hash(expiry, key)
}
