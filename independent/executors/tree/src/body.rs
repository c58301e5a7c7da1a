//! Transaction bodies and their decoding (E4, V7, V29, V36, V57).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::records::{Key, MAX_ASSETS, MAX_MEMBERS, Reference, RuleVersion, ShortHash, U16, U32, U64};
use bytemuck::{Pod, Zeroable, cast_ref};

const MAX_GROUP_LEGS: u16 = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    /// `is_net` in a leg of version 4.
    pub lifetime: U16,
    pub from: U32,
    value: U64,
    /// `created_ms` in a body of version 4.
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
    /// `returns` in a transfer.
    expires_ms: U64,
    /// `message_hash` in a transfer or hold of version 4.
    padding: [u8; 20],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct RecordTarget {
    pub record_id: Reference,
    pub digest_prefix: U32,
    pub digest_suffix: [u8; 6],
    padding: [u8; 6],
}

/// The kind, `value` and `target` of a well-formed body.
#[derive(Clone, Copy)]
pub enum Action<'a> {
    Transfer { to: u32, amount: u64, returns: u64 },
    OpenAccount { key: &'a Key, amount: u64 },
    RotateKey { key: &'a Key },
    Cancel,
    OpenMemberAccount { key: &'a Key, member: u16, asset: u8 },
    JoinMember { member: u16 },
    Freeze { to: u32, flags: u16 },
    ReplaceKey { to: u32, key: &'a Key },
    Fund { to: u32, amount: u64 },
    Defund { to: u32, amount: u64 },
    Hold { to: u32, amount: u64, expires_ms: u64 },
    Post { hold_reference: &'a Reference, amount: u64 },
    Void { hold_reference: &'a Reference },
    Leg { target: &'a LegTarget, amount: u64, is_net: bool },
    RecordBatch { target: &'a RecordTarget },
    SetCredit { to: u32, limit: u64, expires_ms: u64 },
}

impl Body {
    pub fn is_unique(&self) -> bool {
        self.version == 2
    }

    pub fn is_net_leg(&self) -> bool {
        self.version == 4 && self.lifetime.get() == 1
    }

    /// Returns `None` unless the body has version 4.
    pub fn get_created_ms(&self) -> Option<u64> {
        (self.version == 4).then_some(self.expiry_height.get())
    }

    /// Returns `None` if the body is malformed under every rule version. See also `Action::has_valid_mask`.
    #[inline(always)]
    pub fn decode_action(&self) -> Option<Action<'_>> {
        let lifetime = u64::from(self.lifetime.get());
        let has_valid_header = match self.version {
            1 => self.kind <= 3 && lifetime == 0,
            2 => self.kind <= 14 && (1..=self.expiry_height.get()).contains(&lifetime),
            4 => lifetime <= u64::from(self.kind == 14),
            _ => false,
        };
        let (value, key) = (self.value.get(), &self.target);
        let hold: &HoldTarget = cast_ref(&self.target);
        let leg: &LegTarget = cast_ref(&self.target);
        let record: &RecordTarget = cast_ref(&self.target);
        let [hold_reference, reference_padding]: &[Reference; 2] = cast_ref(&self.target);
        let (to, expires_ms) = (hold.to.get(), hold.expires_ms.get());
        let has_only_to = || expires_ms == 0 && hold.padding == [0; 20];
        let is_member_id = |value| (1..=u64::from(MAX_MEMBERS)).contains(&value);
        let (is_version_4, asset) = (self.version == 4, value >> 16);
        Some(match self.kind {
            _ if !has_valid_header => return None,
            1 if is_version_4 || has_only_to() => Action::Transfer { to, amount: value, returns: expires_ms },
            2 => Action::OpenAccount { key, amount: value },
            3 if value == 0 => Action::RotateKey { key },
            4 if value == 0 && self.target == [0; 32] => Action::Cancel,
            5 if is_member_id(value & 0xFFFF) && (asset == 0 || (is_version_4 && asset < MAX_ASSETS.into())) => {
                Action::OpenMemberAccount { key, member: value as u16, asset: asset as u8 }
            }
            6 if is_member_id(value) && self.target == [0; 32] => Action::JoinMember { member: value as u16 },
            7 if matches!(value, 0..=4 | 6 | 8 | 9) && has_only_to() => Action::Freeze { to, flags: value as u16 },
            8 => Action::ReplaceKey { to: u32::try_from(value).ok()?, key },
            9 if has_only_to() => Action::Fund { to, amount: value },
            10 if has_only_to() => Action::Defund { to, amount: value },
            11 if is_version_4 || hold.padding == [0; 20] => Action::Hold { to, amount: value, expires_ms },
            12 if *reference_padding == [0; 16] => Action::Post { hold_reference, amount: value },
            13 if value == 0 && *reference_padding == [0; 16] => Action::Void { hold_reference },
            14 if leg.leg_index.get() < leg.leg_count.get() && leg.leg_count.get() <= MAX_GROUP_LEGS => {
                Action::Leg { target: leg, amount: value, is_net: self.is_net_leg() }
            }
            16 if value == 0 && record.padding == [0; 6] => Action::RecordBatch { target: record },
            17 if hold.padding == [0; 20] => Action::SetCredit { to, limit: value, expires_ms },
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
            | Self::SetCredit { to, .. }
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

    /// Returns the receipt's `detail` (V19, V61), except for a settled set credit.
    #[inline(always)]
    pub fn get_detail(self) -> u16 {
        match self {
            Self::OpenMemberAccount { member, .. } | Self::JoinMember { member } => member,
            Self::Freeze { flags, .. } => flags,
            Self::Transfer { returns, .. } => (returns != 0).into(),
            Self::Leg { is_net, .. } => is_net.into(),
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
