//! One seeded bug of `flat` for each rule family of version 2. [`BINARY_NAME`] takes the bug's name as its argument.
//! Each bug also shows under version 4.
//!
//! A trigger uses four consecutive accounts without a member, each with a balance of at least 100. The settings must
//! name the first as member 1, with an `account_quota` of 1, and the second as the issuer, and must allow one hold.

use qledger_types::{AccountId, Height, PublicKey, TransactionBody};

use crate::bodies::{
    Body, BodyBuilder, CANCEL, CUSTOMER, DEFUND, FREEZE, HOLD, ISSUER, MEMBER, OPEN_MEMBER_ACCOUNT, OUTSIDER, POST,
    ROTATE_KEY, SMALL_ORDER_KEY, USABLE_KEY, Validity, decode_blocks, set_reference,
};
use crate::{Symptom, version_4};

pub const BINARY_NAME: &str = "qledger-bug-version-2";

#[derive(Debug, Clone, Copy)]
pub struct TriggerContext {
    pub first_account: AccountId,
    pub get_key: fn(AccountId) -> PublicKey,
    pub expiry_height: Height,
    pub lifetime: u16,
    /// At or after the time of the trigger's first block, and before that of its second.
    pub hold_expires_ms: u64,
}

/// Encodes a trigger, given its builder and `hold_expires_ms`.
type EncodeBlocks = fn(&BodyBuilder, u64) -> Vec<Vec<Body>>;

#[derive(Debug, Clone, Copy)]
pub struct Bug {
    pub name: &'static str,
    pub symptom: Symptom,
    encode_blocks: EncodeBlocks,
}

impl Bug {
    const fn new(name: &'static str, symptom: Symptom, encode_blocks: EncodeBlocks) -> Self {
        Self { name, symptom, encode_blocks }
    }

    /// The bodies for consecutive blocks; the symptom appears in the last.
    pub fn build_blocks(&self, context: &TriggerContext) -> Vec<Vec<TransactionBody>> {
        let TriggerContext { first_account, get_key, expiry_height, lifetime, hold_expires_ms } = *context;
        let builder = BodyBuilder { first_account, get_key, validity: Validity::Heights { expiry_height, lifetime } };
        decode_blocks((self.encode_blocks)(&builder, hold_expires_ms))
    }

    /// Like [`Self::build_blocks`], with bodies of version 4.
    pub fn build_version_4_blocks(&self, context: &version_4::TriggerContext) -> Vec<Vec<TransactionBody>> {
        decode_blocks((self.encode_blocks)(&context.create_builder(), context.hold_expires_ms))
    }
}

pub const BUGS: [Bug; 12] = [
    Bug::new("duplicate-payment", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_transfer(1)], vec![builder.shift_creation_time(1000).build_transfer(2)]]
    }),
    Bug::new("ineffective-cancel", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_body(CANCEL, CUSTOMER, 0, &[])]]
    }),
    Bug::new("uncovered-window", Symptom::WrongStateRoot, |builder, _| vec![vec![builder.build_uncovered_transfer()]]),
    Bug::new("small-order-key", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_body(ROTATE_KEY, CUSTOMER, 0, &SMALL_ORDER_KEY)]]
    }),
    Bug::new("member-impersonation", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_join()], vec![builder.build_payment(FREEZE, OUTSIDER, 1, CUSTOMER)]]
    }),
    Bug::new("account-quota-off-by-one", Symptom::WrongStateRoot, |builder, _| {
        let body = builder.build_body(OPEN_MEMBER_ACCOUNT, MEMBER, 1, &USABLE_KEY);
        vec![vec![body], vec![set_reference(body, u8::MAX)]]
    }),
    Bug::new("ignored-freeze", Symptom::WrongStateRoot, |builder, _| {
        let freeze = builder.build_payment(FREEZE, MEMBER, 1, CUSTOMER);
        vec![vec![builder.build_join()], vec![freeze], vec![builder.build_transfer(1)]]
    }),
    Bug::new("defund-keeps-supply", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_join()], vec![builder.build_payment(DEFUND, ISSUER, 1, CUSTOMER)]]
    }),
    Bug::new("post-exceeds-hold", Symptom::WrongStateRoot, |builder, _| {
        vec![vec![builder.build_hold(10, 0)], vec![builder.build_body(POST, CUSTOMER, 11, &[HOLD])]]
    }),
    Bug::new("hold-expiry-units", Symptom::WrongStateRoot, |builder, hold_expires_ms| {
        vec![vec![builder.build_hold(10, hold_expires_ms)], vec![]]
    }),
    Bug::new("partial-group", Symptom::WrongStateRoot, |builder, _| vec![builder.build_group([1, u64::MAX])]),
    Bug::new("unindexed-balances", Symptom::WrongOutputs, |builder, _| {
        let overdraft = builder.build_transfer(u64::MAX);
        vec![vec![overdraft, set_reference(overdraft, u8::MAX)]]
    }),
];
