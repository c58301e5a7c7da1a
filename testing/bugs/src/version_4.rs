//! One seeded bug of `flat` for each rule that version 4 adds. [`BINARY_NAME`] takes the bug's name as its argument.
//!
//! A trigger uses the first four reserved accounts, each with a balance of at least 100. The settings are those of `version_2`,
//! and also have an asset 1 whose issuer is the fourth account, and a member 2 that is suspended.

use qledger_types::{AccountId, PublicKey, TransactionBody};

use crate::Symptom;
use crate::bodies::{
    Body, BodyBuilder, CUSTOMER, FUND, ISSUER, JOIN_MEMBER, LEG, MEMBER, NEW_ACCOUNT, OPEN_MEMBER_ACCOUNT,
    RECORD_BATCH, ROTATE_KEY, SET_CREDIT, TRANSFER, USABLE_KEY, Validity, decode_blocks, set_reference,
    set_target_byte,
};

pub const BINARY_NAME: &str = "qledger-bug-version-4";

/// Exceeds `MAX_CLOCK_SKEW_MS` for as long as a test runs.
const FUTURE_OFFSET_MS: u64 = 3_600_000;
/// Exceeds every balance.
const LARGE_AMOUNT: u64 = 1 << 50;

#[derive(Debug, Clone, Copy)]
pub struct TriggerContext {
    pub first_account: AccountId,
    pub get_key: fn(AccountId) -> PublicKey,
    /// At or above the floor in every block of the trigger, and below the time of its first block.
    pub created_ms: u64,
    /// At or after the time of the trigger's first block, and before that of its second.
    pub hold_expires_ms: u64,
}

impl TriggerContext {
    pub(crate) fn create_builder(&self) -> BodyBuilder {
        let validity = Validity::CreatedMs(self.created_ms);
        BodyBuilder { first_account: self.first_account, get_key: self.get_key, validity }
    }

    fn build_transfer(&self, amount: u64) -> Body {
        self.create_builder().build_transfer(amount)
    }

    /// Opens an account of asset 1, and then sends a body of `kind` to it.
    fn build_foreign_payment(&self, kind: u8, sender_offset: u32) -> Vec<Vec<Body>> {
        let builder = self.create_builder();
        let opening = builder.build_body(OPEN_MEMBER_ACCOUNT, MEMBER, 1 + (1 << 16), &USABLE_KEY);
        vec![vec![opening], vec![builder.build_payment(kind, sender_offset, 1, NEW_ACCOUNT)]]
    }

    /// Every record has the same `record_id`.
    fn build_record(&self, reference: u8) -> Body {
        set_reference(self.create_builder().build_body(RECORD_BATCH, CUSTOMER, 0, &[1; 26]), reference)
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Trigger {
    /// The bodies of [`Bug::build_blocks`].
    Bodies(fn(&TriggerContext) -> Vec<Vec<Body>>),
    /// A block whose `time_ms − lifetime_ms` exceeds the floor by more than `max_floor_step_ms`, as after a halt.
    FloorLag,
    /// A block that leaves more than `window_limit` hashes in open buckets.
    FullWindow,
    /// A block that seals a bucket with many hashes. With 20, `unsorted-sealed-keys` is missed once in 10^18 runs.
    SealedBucket,
    /// The first block of version 4, if the payment window is not empty.
    Upgrade,
    /// Any transfer between accounts without a member, while the perimeter is closed. [`Bug::build_blocks`] has one.
    ClosedPerimeter,
}

#[derive(Debug, Clone, Copy)]
pub struct Bug {
    pub name: &'static str,
    pub symptom: Symptom,
    pub trigger: Trigger,
}

impl Bug {
    const fn new(name: &'static str, symptom: Symptom, trigger: Trigger) -> Self {
        Self { name, symptom, trigger }
    }

    const fn from_bodies(name: &'static str, encode_blocks: fn(&TriggerContext) -> Vec<Vec<Body>>) -> Self {
        Self::new(name, Symptom::WrongStateRoot, Trigger::Bodies(encode_blocks))
    }

    /// The bodies for consecutive blocks; the symptom appears in the last. Empty if the trigger is no transaction.
    pub fn build_blocks(&self, context: &TriggerContext) -> Vec<Vec<TransactionBody>> {
        decode_blocks(match self.trigger {
            Trigger::Bodies(encode_blocks) => encode_blocks(context),
            Trigger::ClosedPerimeter => vec![vec![context.build_transfer(1)]],
            _ => Vec::new(),
        })
    }
}

pub const BUGS: [Bug; 21] = [
    Bug::from_bodies("ignored-floor", |context| vec![vec![context.create_builder().build_uncovered_transfer()]]),
    Bug::from_bodies("ignored-skew", |context| {
        vec![vec![context.create_builder().shift_creation_time(FUTURE_OFFSET_MS).build_transfer(1)]]
    }),
    Bug::from_bodies("wrong-key-uses-reference", |context| {
        vec![vec![context.create_builder().build_body(ROTATE_KEY, CUSTOMER, 0, &USABLE_KEY), context.build_transfer(1)]]
    }),
    Bug::from_bodies("repeated-order", |context| vec![vec![context.build_transfer(1), context.build_transfer(2)]]),
    Bug::from_bodies("unrecorded-duplicate", |context| {
        vec![
            vec![context.build_transfer(1)],
            vec![context.create_builder().shift_creation_time(1000).build_transfer(1)],
        ]
    }),
    Bug::from_bodies("partial-group-skip", |context| {
        let transfer = set_reference(context.build_transfer(1), LEG + 1);
        vec![[vec![transfer], context.create_builder().build_group([1, 1])].concat()]
    }),
    Bug::from_bodies("replaced-record", |context| vec![vec![context.build_record(1)], vec![context.build_record(2)]]),
    Bug::from_bodies("early-record-expiry", |context| vec![vec![context.build_record(1)], vec![]]),
    Bug::new("unbounded-floor-step", Symptom::WrongStateRoot, Trigger::FloorLag),
    Bug::new("ignored-window-limit", Symptom::WrongStateRoot, Trigger::FullWindow),
    Bug::new("unsorted-sealed-keys", Symptom::WrongOutputs, Trigger::SealedBucket),
    Bug::new("incomplete-sealed-keys", Symptom::WrongOutputs, Trigger::SealedBucket),
    Bug::new("dropped-carry", Symptom::WrongStateRoot, Trigger::Upgrade),
    Bug::new("open-perimeter", Symptom::WrongStateRoot, Trigger::ClosedPerimeter),
    Bug::from_bodies("suspended-member-pays", |context| {
        vec![vec![context.create_builder().build_body(JOIN_MEMBER, CUSTOMER, 2, &[])], vec![context.build_transfer(1)]]
    }),
    Bug::from_bodies("message-is-padding", |context| vec![vec![set_target_byte(context.build_transfer(1), 31, 1)]]),
    Bug::from_bodies("unchecked-return", |context| vec![vec![set_target_byte(context.build_transfer(1), 11, 0xFF)]]),
    Bug::from_bodies("mixed-assets", |context| context.build_foreign_payment(TRANSFER, CUSTOMER)),
    Bug::from_bodies("foreign-issuer", |context| context.build_foreign_payment(FUND, ISSUER)),
    Bug::from_bodies("unlocked-credit", |context| {
        let builder = context.create_builder();
        let expired_credit = set_target_byte(builder.build_payment(SET_CREDIT, ISSUER, LARGE_AMOUNT, CUSTOMER), 4, 1);
        vec![vec![builder.build_join()], vec![expired_credit], vec![builder.build_transfer(LARGE_AMOUNT)]]
    }),
    Bug::from_bodies("gross-net-group", |context| vec![context.create_builder().build_net_group(LARGE_AMOUNT)]),
];
