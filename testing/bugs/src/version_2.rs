//! One seeded bug of `flat` for each rule family of version 2. [`BINARY_NAME`] takes the bug's name as its argument.
//!
//! A trigger uses four consecutive accounts without a member, each with a balance of at least 100. The settings must
//! name the first as member 1, with an `account_quota` of 1, and the second as the issuer, and must allow one hold.

use qledger_types::{AccountId, Height, PublicKey, TransactionBody};
use sha2::{Digest, Sha256};

use crate::Symptom;

pub const BINARY_NAME: &str = "qledger-bug-version-2";

// Offsets from `first_account`.
const MEMBER: u32 = 0;
const ISSUER: u32 = 1;
const CUSTOMER: u32 = 2;
const OUTSIDER: u32 = 3;

// The kinds of V7.
const TRANSFER: u8 = 1;
const ROTATE_KEY: u8 = 3;
const CANCEL: u8 = 4;
const OPEN_MEMBER_ACCOUNT: u8 = 5;
const JOIN_MEMBER: u8 = 6;
const FREEZE: u8 = 7;
const DEFUND: u8 = 10;
const HOLD: u8 = 11;
const POST: u8 = 12;
const LEG: u8 = 14;

/// The low byte of the y coordinate of a key of large order, and of one of order 4.
const USABLE_KEY: [u8; 1] = [3];
const SMALL_ORDER_KEY: [u8; 1] = [0];

/// An encoded body (V7). Triggers include bodies that a client refuses to build.
type Body = [u8; 112];

#[derive(Debug, Clone, Copy)]
pub struct TriggerContext {
    pub first_account: AccountId,
    pub get_key: fn(AccountId) -> PublicKey,
    pub expiry_height: Height,
    pub lifetime: u16,
    /// At or after the time of the trigger's first block, and before that of its second.
    pub hold_expires_ms: u64,
}

impl TriggerContext {
    /// The reference is `kind`, so a sender's bodies of different kinds have different payment ids.
    fn build_body(&self, kind: u8, sender_offset: u32, value: u64, target: &[u8]) -> Body {
        let (mut body, from) = ([0; 112], self.first_account + sender_offset);
        body[..2].copy_from_slice(&[2, kind]);
        body[2..4].copy_from_slice(&self.lifetime.to_le_bytes());
        body[4..8].copy_from_slice(&from.to_le_bytes());
        body[8..24].copy_from_slice([value, self.expiry_height].map(u64::to_le_bytes).as_flattened());
        body[48..80].copy_from_slice(zerocopy::IntoBytes::as_bytes(&(self.get_key)(from)));
        body[80..][..target.len()].copy_from_slice(target);
        set_reference(body, kind)
    }

    fn build_payment(&self, kind: u8, sender_offset: u32, value: u64, recipient_offset: u32) -> Body {
        self.build_body(kind, sender_offset, value, &(self.first_account + recipient_offset).to_le_bytes())
    }

    fn build_transfer(&self, amount: u64) -> Body {
        self.build_payment(TRANSFER, CUSTOMER, amount, OUTSIDER)
    }

    fn build_join(&self) -> Body {
        self.build_body(JOIN_MEMBER, CUSTOMER, 1, &[])
    }

    fn build_hold(&self, amount: u64, expires_ms: u64) -> Body {
        let mut body = self.build_payment(HOLD, CUSTOMER, amount, OUTSIDER);
        body[84..92].copy_from_slice(&expires_ms.to_le_bytes());
        body
    }

    /// Has the least possible `unused_through`, which V12 skips once the height exceeds `max_lifetime + 1`.
    fn build_uncovered_transfer(&self) -> Body {
        Self { lifetime: self.expiry_height.try_into().unwrap_or(u16::MAX), ..*self }.build_transfer(1)
    }

    fn build_group(&self, amounts: [u64; 2]) -> Vec<Body> {
        let mut legs = amounts.map(|amount| self.build_payment(LEG, CUSTOMER, amount, OUTSIDER));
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
}

fn set_reference(mut body: Body, reference: u8) -> Body {
    body[32] = reference;
    body
}

#[derive(Debug, Clone, Copy)]
pub struct Bug {
    pub name: &'static str,
    pub symptom: Symptom,
    encode_blocks: fn(&TriggerContext) -> Vec<Vec<Body>>,
}

impl Bug {
    const fn new(name: &'static str, symptom: Symptom, encode_blocks: fn(&TriggerContext) -> Vec<Vec<Body>>) -> Self {
        Self { name, symptom, encode_blocks }
    }

    /// The bodies for consecutive blocks; the symptom appears in the last.
    pub fn build_blocks(&self, context: &TriggerContext) -> Vec<Vec<TransactionBody>> {
        let decode_body = |body: Body| zerocopy::transmute!(body);
        (self.encode_blocks)(context).into_iter().map(|block| block.into_iter().map(decode_body).collect()).collect()
    }
}

pub const BUGS: [Bug; 12] = [
    Bug::new("duplicate-payment", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_transfer(1)], vec![context.build_transfer(2)]]
    }),
    Bug::new("ineffective-cancel", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_body(CANCEL, CUSTOMER, 0, &[])]]
    }),
    Bug::new("uncovered-window", Symptom::WrongStateRoot, |context| vec![vec![context.build_uncovered_transfer()]]),
    Bug::new("small-order-key", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_body(ROTATE_KEY, CUSTOMER, 0, &SMALL_ORDER_KEY)]]
    }),
    Bug::new("member-impersonation", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_join()], vec![context.build_payment(FREEZE, OUTSIDER, 1, CUSTOMER)]]
    }),
    Bug::new("account-quota-off-by-one", Symptom::WrongStateRoot, |context| {
        let body = context.build_body(OPEN_MEMBER_ACCOUNT, MEMBER, 1, &USABLE_KEY);
        vec![vec![body], vec![set_reference(body, u8::MAX)]]
    }),
    Bug::new("ignored-freeze", Symptom::WrongStateRoot, |context| {
        let freeze = context.build_payment(FREEZE, MEMBER, 1, CUSTOMER);
        vec![vec![context.build_join()], vec![freeze], vec![context.build_transfer(1)]]
    }),
    Bug::new("defund-keeps-supply", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_join()], vec![context.build_payment(DEFUND, ISSUER, 1, CUSTOMER)]]
    }),
    Bug::new("post-exceeds-hold", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_hold(10, 0)], vec![context.build_body(POST, CUSTOMER, 11, &[HOLD])]]
    }),
    Bug::new("hold-expiry-units", Symptom::WrongStateRoot, |context| {
        vec![vec![context.build_hold(10, context.hold_expires_ms)], vec![]]
    }),
    Bug::new("partial-group", Symptom::WrongStateRoot, |context| vec![context.build_group([1, u64::MAX])]),
    Bug::new("unindexed-balances", Symptom::WrongOutputs, |context| {
        let overdraft = context.build_transfer(u64::MAX);
        vec![vec![overdraft, set_reference(overdraft, u8::MAX)]]
    }),
];
