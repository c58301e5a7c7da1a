//! The rules that depend on a body alone: its form (E4, V7, V28, V29, V36, V57), height or time range (E7, V12, V40)
//! and usable keys (V18).

use bytemuck::{Pod, Zeroable};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::records::{
    Block, Body, MAX_ASSETS, MAX_CLOCK_SKEW_MS, MAX_GROUP_LEGS, MAX_LIFETIME, MAX_MEMBERS, NO_ACCOUNT, PaymentId,
    RuleVersion, SlotId,
};
use crate::table::{LEG_KIND, Rule, Target, VERSION_1_RULES, VERSION_2_RULES, VERSION_4_RULES, Value};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct LegTarget {
    to: u32,
    pub leg_index: u16,
    pub leg_count: u16,
    pub group_hash: [u8; 24],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct PaymentTarget {
    to: u32,
    /// `returns` in a transfer, and `expires_ms` in a hold or a set credit.
    argument: u64,
    message_hash: [u8; 20],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct RecordTarget {
    pub record_id: [u8; 16],
    pub digest_head: u32,
    pub digest_tail: [u8; 6],
    padding: [u8; 6],
}

impl Body {
    /// Returns the rule for this body's kind, or `None` if the body is malformed or V28 skips it.
    pub fn find_rule(&self, version: RuleVersion) -> Option<&'static Rule> {
        let is_header_valid = match self.version {
            _ if version == RuleVersion::Four => self.version == 4 && self.lifetime <= u16::from(self.kind == LEG_KIND),
            1 => {
                self.lifetime == 0
                    && usize::from(self.kind) <= VERSION_1_RULES.len()
                    && (version < RuleVersion::Three || self.reference == [0; 16])
            }
            2 => version >= RuleVersion::Two && (1..=self.expiry_height).contains(&self.lifetime.into()),
            _ => false,
        };
        let index = usize::from(self.kind).checked_sub(1)?;
        let rule = match version {
            RuleVersion::One => VERSION_1_RULES.get(index)?,
            RuleVersion::Two | RuleVersion::Three => VERSION_2_RULES.get(index)?,
            RuleVersion::Four => VERSION_4_RULES.get(index)?.as_ref()?,
        };
        let value = self.value;
        let is_value_valid = match rule.value {
            Value::Zero => value == 0,
            Value::Amount | Value::Limit => true,
            Value::MemberAndAsset => (1..=MAX_MEMBERS).contains(&(value as u16)) && value >> 16 < MAX_ASSETS.into(),
            Value::Member => (1..=MAX_MEMBERS.into()).contains(&value),
            Value::Flags => value <= 3 || (version >= RuleVersion::Three && matches!(value, 4 | 6 | 8 | 9)),
            Value::AccountId => value <= u32::MAX.into(),
        };
        let is_target_valid = match rule.target {
            Target::Empty => self.target == [0; 32],
            Target::AccountId => self.target.ends_with(&[0; 28]),
            Target::NewHold | Target::Credit => self.target.ends_with(&[0; 20]),
            Target::HoldReference => self.target.ends_with(&[0; 16]),
            Target::Record => self.target.ends_with(&[0; 6]),
            Target::Key | Target::Payment | Target::NewHoldWithMessage => true,
            Target::Leg => {
                let leg = self.get_leg();
                leg.leg_index < leg.leg_count && leg.leg_count <= MAX_GROUP_LEGS
            }
        };
        (is_header_valid && is_value_valid && is_target_valid).then_some(rule)
    }

    pub fn is_unique(&self) -> bool {
        self.version == 2
    }

    /// Returns false if E7.2, E7.3 or V12.2 to V12.4 skips this well-formed body.
    pub fn is_in_height_range(&self, block: &Block, payments_after: u64) -> bool {
        let Some(remaining_heights) = self.expiry_height.checked_sub(block.height) else { return false };
        if !self.is_unique() {
            return remaining_heights < MAX_LIFETIME;
        }
        let unused_through = self.expiry_height.saturating_sub(self.lifetime.into());
        remaining_heights < block.settings.max_lifetime && (payments_after..block.height).contains(&unused_through)
    }

    /// Returns false if V40.2 skips this body of version 4.
    pub fn is_in_time_range(&self, block: &Block, floor_ms: u64) -> bool {
        (floor_ms..=block.time_ms.saturating_add(MAX_CLOCK_SKEW_MS)).contains(&self.get_created_ms())
    }

    pub fn get_created_ms(&self) -> u64 {
        self.expiry_height
    }

    pub fn get_record(&self) -> RecordTarget {
        bytemuck::cast(self.target)
    }

    /// Returns `to`, or `NO_ACCOUNT` for a kind without that field.
    pub fn get_recipient_id(&self, rule: &Rule) -> u32 {
        match (rule.value, rule.target) {
            (
                _,
                Target::AccountId
                | Target::Payment
                | Target::NewHold
                | Target::NewHoldWithMessage
                | Target::Leg
                | Target::Credit,
            ) => self.get_leg().to,
            (Value::AccountId, _) => self.value as u32,
            _ => NO_ACCOUNT,
        }
    }

    pub fn get_leg(&self) -> LegTarget {
        bytemuck::cast(self.target)
    }

    /// Returns the `expires_ms` of a hold or a set credit.
    pub fn get_expires_ms(&self) -> u64 {
        bytemuck::cast::<_, PaymentTarget>(self.target).argument
    }

    pub fn get_returns(&self) -> u64 {
        bytemuck::cast::<_, PaymentTarget>(self.target).argument
    }

    /// Returns the `asset` of an open member account.
    pub fn get_asset(&self) -> u8 {
        (self.value >> 16) as u8
    }

    /// Returns whether this leg belongs to a net group (V60).
    pub fn is_net(&self) -> bool {
        self.version == 4 && self.lifetime == 1
    }

    /// Returns the receipt's `detail` (V19, V61), unless an effect replaces it.
    pub fn get_detail(&self, rule: &Rule) -> u16 {
        match (rule.value, rule.target) {
            (Value::Member | Value::MemberAndAsset | Value::Flags, _) => self.value as u16,
            (_, Target::Payment) => (self.get_returns() != 0).into(),
            (_, Target::Leg) => self.is_net().into(),
            _ => 0,
        }
    }

    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }

    /// Returns `from` and the slot reference (V43), or `None` for a kind that names no slot.
    pub fn get_slot_id(&self, rule: &Rule) -> Option<SlotId> {
        let reference = match rule.target {
            Target::NewHold | Target::NewHoldWithMessage => self.reference,
            Target::HoldReference | Target::Record => self.get_record().record_id,
            _ => return None,
        };
        Some(SlotId::Reference(PaymentId { from: self.from, reference }))
    }
}

/// V18.
pub fn is_usable_key(key: &[u8; 32]) -> bool {
    // `p` as (high, low) halves. `decompress` would reduce a larger `y`.
    const MODULUS: (u128, u128) = (u128::MAX >> 1, u128::MAX - 18);
    let [low, high]: [u128; 2] = bytemuck::cast(*key);
    (high & MODULUS.0, low) < MODULUS
        && CompressedEdwardsY(*key).decompress().is_some_and(|point| !point.is_small_order())
}
