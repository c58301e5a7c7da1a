//! The rules that depend on a body alone: its form (E4, V7, V28, V29), height range (E7, V12) and usable keys (V18).

use bytemuck::{Pod, Zeroable};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::records::{Block, Body, MAX_GROUP_LEGS, MAX_LIFETIME, MAX_MEMBERS, NO_ACCOUNT, PaymentId, RuleVersion};
use crate::table::{Rule, Target, VERSION_1_RULES, VERSION_2_RULES, Value};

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
struct HoldTarget {
    to: u32,
    expires_ms: u64,
    padding: [u8; 20],
}

impl Body {
    /// Returns the rule for this body's kind, or `None` if the body is malformed or V28 skips it.
    pub fn find_rule(&self, version: RuleVersion) -> Option<&'static Rule> {
        let is_header_valid = match self.version {
            1 => {
                self.lifetime == 0
                    && usize::from(self.kind) <= VERSION_1_RULES.len()
                    && (version < RuleVersion::Three || self.reference == [0; 16])
            }
            2 => version >= RuleVersion::Two && (1..=self.expiry_height).contains(&self.lifetime.into()),
            _ => false,
        };
        let rules: &[Rule] = if version == RuleVersion::One { &VERSION_1_RULES } else { &VERSION_2_RULES };
        let rule = rules.get(usize::from(self.kind).checked_sub(1)?)?;
        let value = self.value;
        let is_value_valid = match rule.value {
            Value::Zero => value == 0,
            Value::Amount => true,
            Value::Member => (1..=MAX_MEMBERS.into()).contains(&value),
            Value::Flags => value <= 3 || (version >= RuleVersion::Three && matches!(value, 4 | 6 | 8 | 9)),
            Value::AccountId => value <= u32::MAX.into(),
        };
        let is_target_valid = match rule.target {
            Target::Empty => self.target == [0; 32],
            Target::AccountId => self.target.ends_with(&[0; 28]),
            Target::NewHold => self.target.ends_with(&[0; 20]),
            Target::HoldReference => self.target.ends_with(&[0; 16]),
            Target::Key => true,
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

    /// Returns `to`, or `NO_ACCOUNT` for a kind without that field.
    pub fn get_recipient_id(&self, rule: &Rule) -> u32 {
        match (rule.value, rule.target) {
            (_, Target::AccountId | Target::NewHold | Target::Leg) => self.get_leg().to,
            (Value::AccountId, _) => self.value as u32,
            _ => NO_ACCOUNT,
        }
    }

    pub fn get_leg(&self) -> LegTarget {
        bytemuck::cast(self.target)
    }

    pub fn get_hold_expiry_ms(&self) -> u64 {
        bytemuck::cast::<_, HoldTarget>(self.target).expires_ms
    }

    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }

    /// Returns the payment id of the hold that a post or a void names.
    pub fn get_hold_id(&self) -> PaymentId {
        let [reference, _]: [[u8; 16]; 2] = bytemuck::cast(self.target);
        PaymentId { from: self.from, reference }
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
