//! Encodes the bodies of triggers, which include some that a client refuses to build.

use qledger_types::{AccountId, PublicKey, TransactionBody};
use sha2::{Digest, Sha256};

// Offsets from `first_account`.
pub const MEMBER: u32 = 0;
pub const ISSUER: u32 = 1;
pub const CUSTOMER: u32 = 2;
pub const OUTSIDER: u32 = 3;
/// The first account that a trigger opens, because the reserved accounts are the last ones.
pub const NEW_ACCOUNT: u32 = crate::RESERVED_ACCOUNT_COUNT;

// The kinds of V7, V36 and V57.
pub const TRANSFER: u8 = 1;
pub const ROTATE_KEY: u8 = 3;
pub const CANCEL: u8 = 4;
pub const OPEN_MEMBER_ACCOUNT: u8 = 5;
pub const JOIN_MEMBER: u8 = 6;
pub const FREEZE: u8 = 7;
pub const FUND: u8 = 9;
pub const DEFUND: u8 = 10;
pub const HOLD: u8 = 11;
pub const POST: u8 = 12;
pub const LEG: u8 = 14;
pub const RECORD_BATCH: u8 = 16;
pub const SET_CREDIT: u8 = 17;

/// The low byte of the y coordinate of a key of large order, and of one of order 4.
pub const USABLE_KEY: [u8; 1] = [3];
pub const SMALL_ORDER_KEY: [u8; 1] = [0];

pub type Body = [u8; 112];

/// The fields in which bodies of versions 2 and 4 differ.
#[derive(Debug, Clone, Copy)]
pub enum Validity {
    Heights { expiry_height: u64, lifetime: u16 },
    CreatedMs(u64),
}

#[derive(Debug, Clone, Copy)]
pub struct BodyBuilder {
    pub first_account: AccountId,
    pub get_key: fn(AccountId) -> PublicKey,
    pub validity: Validity,
}

impl BodyBuilder {
    /// Has no effect on bodies of version 2.
    pub fn shift_creation_time(&self, offset_ms: u64) -> Self {
        let Validity::CreatedMs(created_ms) = self.validity else { return *self };
        Self { validity: Validity::CreatedMs(created_ms + offset_ms), ..*self }
    }

    /// The reference is `kind`, so a sender's bodies of different kinds have different payment ids.
    pub fn build_body(&self, kind: u8, sender_offset: u32, value: u64, target: &[u8]) -> Body {
        let (mut body, from) = ([0; 112], self.first_account + sender_offset);
        let (version, lifetime, height_or_time) = match self.validity {
            Validity::Heights { expiry_height, lifetime } => (2, lifetime, expiry_height),
            Validity::CreatedMs(created_ms) => (4, 0, created_ms),
        };
        body[..2].copy_from_slice(&[version, kind]);
        body[2..4].copy_from_slice(&lifetime.to_le_bytes());
        body[4..8].copy_from_slice(&from.to_le_bytes());
        body[8..24].copy_from_slice([value, height_or_time].map(u64::to_le_bytes).as_flattened());
        body[48..80].copy_from_slice(zerocopy::IntoBytes::as_bytes(&(self.get_key)(from)));
        body[80..][..target.len()].copy_from_slice(target);
        set_reference(body, kind)
    }

    pub fn build_payment(&self, kind: u8, sender_offset: u32, value: u64, recipient_offset: u32) -> Body {
        self.build_body(kind, sender_offset, value, &(self.first_account + recipient_offset).to_le_bytes())
    }

    pub fn build_transfer(&self, amount: u64) -> Body {
        self.build_payment(TRANSFER, CUSTOMER, amount, OUTSIDER)
    }

    pub fn build_join(&self) -> Body {
        self.build_body(JOIN_MEMBER, CUSTOMER, 1, &[])
    }

    pub fn build_hold(&self, amount: u64, expires_ms: u64) -> Body {
        let mut body = self.build_payment(HOLD, CUSTOMER, amount, OUTSIDER);
        body[84..92].copy_from_slice(&expires_ms.to_le_bytes());
        body
    }

    /// Has the least possible `unused_through`, which V12 skips once the height exceeds `max_lifetime + 1`, or the
    /// least possible `created_ms`, which V40 skips.
    pub fn build_uncovered_transfer(&self) -> Body {
        let validity = match self.validity {
            Validity::Heights { expiry_height, .. } => {
                Validity::Heights { expiry_height, lifetime: expiry_height.try_into().unwrap_or(u16::MAX) }
            }
            Validity::CreatedMs(_) => Validity::CreatedMs(0),
        };
        Self { validity, ..*self }.build_transfer(1)
    }

    /// The legs have the references `LEG` and `LEG + 1`.
    pub fn build_group(&self, amounts: [u64; 2]) -> Vec<Body> {
        link_legs(amounts.map(|amount| self.build_payment(LEG, CUSTOMER, amount, OUTSIDER)))
    }

    /// Two legs that offset each other.
    pub fn build_net_group(&self, amount: u64) -> Vec<Body> {
        let mut legs =
            [(CUSTOMER, OUTSIDER), (OUTSIDER, CUSTOMER)].map(|(from, to)| self.build_payment(LEG, from, amount, to));
        legs.iter_mut().for_each(|leg| leg[2] = 1);
        link_legs(legs)
    }
}

fn link_legs(mut legs: [Body; 2]) -> Vec<Body> {
    let mut hasher = Sha256::new_with_prefix([0x20]);
    for (leg, leg_index) in legs.iter_mut().zip(0..) {
        *leg = set_reference(*leg, LEG + leg_index);
        leg[84..88].copy_from_slice(&[leg_index, 0, 2, 0]);
        hasher.update(&leg[..88]);
    }
    let group_hash = hasher.finalize();
    legs.iter_mut().for_each(|leg| leg[88..].copy_from_slice(&group_hash[..24]));
    legs.into()
}

/// Sets one byte of `target`.
pub fn set_target_byte(mut body: Body, offset: usize, byte: u8) -> Body {
    body[80 + offset] = byte;
    body
}

pub fn set_reference(mut body: Body, reference: u8) -> Body {
    body[32] = reference;
    body
}

pub fn decode_blocks(blocks: Vec<Vec<Body>>) -> Vec<Vec<TransactionBody>> {
    let decode_body = |body: Body| zerocopy::transmute!(body);
    blocks.into_iter().map(|block| block.into_iter().map(decode_body).collect()).collect()
}
