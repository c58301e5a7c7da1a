//! Transaction bodies and their decoding (E4, V7, V29).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::records::{Key, MAX_MEMBERS, Reference, RuleVersion, ShortHash, U16, U32, U64};
use bytemuck::{Pod, Zeroable, cast_ref};

const MAX_GROUP_LEGS: u16 = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    pub lifetime: U16,
    pub from: U32,
    value: U64,
    pub expiry_height: U64,
    pub deadline_ms: U64,
    pub reference: Reference,
    pub key: Key,
    target: [u8; 32],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct LegTarget {
    pub to: U32,
    pub leg_index: U16,
    pub leg_count: U16,
    pub group_hash: ShortHash,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct HoldTarget {
    to: U32,
    expires_ms: U64,
    padding: [u8; 20],
}

/// The kind, `value` and `target` of a well-formed body.
#[derive(Clone, Copy)]
pub enum Action<'a> {
    Transfer { to: u32, amount: u64 },
    OpenAccount { key: &'a Key, amount: u64 },
    RotateKey { key: &'a Key },
    Cancel,
    OpenMemberAccount { key: &'a Key, member: u16 },
    JoinMember { member: u16 },
    Freeze { to: u32, flags: u16 },
    ReplaceKey { to: u32, key: &'a Key },
    Fund { to: u32, amount: u64 },
    Defund { to: u32, amount: u64 },
    Hold { to: u32, amount: u64, expires_ms: u64 },
    Post { hold_reference: &'a Reference, amount: u64 },
    Void { hold_reference: &'a Reference },
    Leg { target: &'a LegTarget, amount: u64 },
}

impl Body {
    pub fn is_unique(&self) -> bool {
        self.version == 2
    }

    /// Returns `None` if the body is malformed under rule version 3. See also `Action::has_valid_mask`.
    #[inline(always)]
    pub fn decode_action(&self) -> Option<Action<'_>> {
        let lifetime = u64::from(self.lifetime.get());
        let has_valid_header = match self.version {
            1 => self.kind <= 3 && lifetime == 0,
            2 => (1..=self.expiry_height.get()).contains(&lifetime),
            _ => false,
        };
        let (value, key) = (self.value.get(), &self.target);
        let hold: &HoldTarget = cast_ref(&self.target);
        let leg: &LegTarget = cast_ref(&self.target);
        let [hold_reference, reference_padding]: &[Reference; 2] = cast_ref(&self.target);
        let (to, expires_ms) = (hold.to.get(), hold.expires_ms.get());
        let has_only_to = || expires_ms == 0 && hold.padding == [0; 20];
        let is_member_id = || (1..=u64::from(MAX_MEMBERS)).contains(&value);
        Some(match self.kind {
            _ if !has_valid_header => return None,
            1 if has_only_to() => Action::Transfer { to, amount: value },
            2 => Action::OpenAccount { key, amount: value },
            3 if value == 0 => Action::RotateKey { key },
            4 if value == 0 && self.target == [0; 32] => Action::Cancel,
            5 if is_member_id() => Action::OpenMemberAccount { key, member: value as u16 },
            6 if is_member_id() && self.target == [0; 32] => Action::JoinMember { member: value as u16 },
            7 if matches!(value, 0..=4 | 6 | 8 | 9) && has_only_to() => Action::Freeze { to, flags: value as u16 },
            8 => Action::ReplaceKey { to: u32::try_from(value).ok()?, key },
            9 if has_only_to() => Action::Fund { to, amount: value },
            10 if has_only_to() => Action::Defund { to, amount: value },
            11 if hold.padding == [0; 20] => Action::Hold { to, amount: value, expires_ms },
            12 if *reference_padding == [0; 16] => Action::Post { hold_reference, amount: value },
            13 if value == 0 && *reference_padding == [0; 16] => Action::Void { hold_reference },
            14 if leg.leg_index.get() < leg.leg_count.get() && leg.leg_count.get() <= MAX_GROUP_LEGS => {
                Action::Leg { target: leg, amount: value }
            }
            _ => return None,
        })
    }
}

impl<'a> Action<'a> {
    /// Returns false for a freeze with a mask if `version` is below 3, where it is malformed (V29).
    #[inline(always)]
    pub fn has_valid_mask(self, version: RuleVersion) -> bool {
        version >= RuleVersion::Three || !matches!(self, Self::Freeze { flags: 4.., .. })
    }

    /// Returns the body's `to`.
    #[inline(always)]
    pub fn get_recipient_id(self) -> Option<u32> {
        match self {
            Self::Transfer { to, .. }
            | Self::Freeze { to, .. }
            | Self::ReplaceKey { to, .. }
            | Self::Fund { to, .. }
            | Self::Defund { to, .. }
            | Self::Hold { to, .. } => Some(to),
            Self::Leg { target, .. } => Some(target.to.get()),
            _ => None,
        }
    }

    /// Returns 0 for a kind whose `value` is no amount.
    #[inline(always)]
    pub fn get_amount(self) -> u64 {
        match self {
            Self::Transfer { amount, .. }
            | Self::OpenAccount { amount, .. }
            | Self::Fund { amount, .. }
            | Self::Defund { amount, .. }
            | Self::Hold { amount, .. }
            | Self::Post { amount, .. }
            | Self::Leg { amount, .. } => amount,
            _ => 0,
        }
    }

    /// Returns the receipt's `detail` (V19).
    #[inline(always)]
    pub fn get_detail(self) -> u16 {
        match self {
            Self::OpenMemberAccount { member, .. } | Self::JoinMember { member } => member,
            Self::Freeze { flags, .. } => flags,
            _ => 0,
        }
    }

    pub fn get_new_key(self) -> Option<&'a Key> {
        match self {
            Self::OpenAccount { key, .. }
            | Self::RotateKey { key }
            | Self::OpenMemberAccount { key, .. }
            | Self::ReplaceKey { key, .. } => Some(key),
            _ => None,
        }
    }

    pub fn get_hold_reference(self) -> Option<&'a Reference> {
        match self {
            Self::Post { hold_reference, .. } | Self::Void { hold_reference } => Some(hold_reference),
            _ => None,
        }
    }

    pub fn get_leg(self) -> Option<&'a LegTarget> {
        if let Self::Leg { target, .. } = self { Some(target) } else { None }
    }
}
