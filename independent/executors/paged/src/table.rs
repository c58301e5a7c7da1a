//! The transaction rules as data: one row per kind and rule version, which `interpreter.rs` evaluates.

use Check::*;
use Effect::*;
use Role::{Recipient, Sender};

#[derive(Clone, Copy)]
pub enum Role {
    Sender,
    Recipient,
}

/// The meaning of a body's `value` (V7, V57).
#[derive(Clone, Copy, PartialEq)]
pub enum Value {
    Zero,
    Amount,
    Limit,
    Member,
    MemberAndAsset,
    Flags,
    AccountId,
}

/// The meaning of a body's `target` (V7, V57).
#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Empty,
    AccountId,
    Key,
    /// `to`, `returns` and `message_hash`.
    Payment,
    NewHold,
    NewHoldWithMessage,
    Credit,
    HoldReference,
    Leg,
    Record,
}

/// A condition that rejects a transaction (E9, V13, V14, V43, V58), or skips it (V40).
#[derive(Clone, Copy)]
pub enum Check {
    UnknownSender,
    WrongKey,
    DeadlinePassed,
    UnknownRecipient,
    SelfTransfer,
    ZeroAmount,
    InsufficientFunds(Role),
    BalanceOverflow,
    AccountLimit,
    Duplicate,
    UnusableKey,
    DebitsFrozen(Role),
    CreditsFrozen,
    UnknownMember,
    NotNamedMember,
    NotRecipientMember,
    NotIssuer,
    AccountQuota,
    HasMember,
    NoMember,
    SupplyOverflow,
    UnknownHold,
    HoldExpired,
    NewHoldExpired,
    HoldExists,
    HoldQuota,
    ExceedsHold,
    RecordExists,
    RecordQuota,
    /// An earlier body of the block added the id hash to this body's own bucket.
    RepeatedKey,
    /// Like `InsufficientFunds`, with the locked amount (V55).
    InsufficientUnlockedFunds(Role),
    PerimeterClosed,
    NotAssetIssuer,
    CreditSupplyOverflow,
    AssetMismatch,
    OutsidePerimeter(Role),
    MemberSuspended,
    UnknownAsset,
    UnknownPayment,
    /// A fund needs a supply record, and no slot is left.
    SupplyRecordLimit,
    CreditRecordLimit,
}

pub const SETTLED: u8 = 0;
pub const GROUP_FAILED: u8 = 25;

impl Check {
    pub fn get_status(self) -> u8 {
        match self {
            UnknownSender => 1,
            WrongKey => 2,
            DeadlinePassed => 3,
            UnknownRecipient => 4,
            SelfTransfer => 5,
            ZeroAmount => 6,
            InsufficientFunds(_) | InsufficientUnlockedFunds(_) => 7,
            BalanceOverflow => 8,
            AccountLimit => 9,
            Duplicate | RepeatedKey => 10,
            UnusableKey => 11,
            DebitsFrozen(_) => 12,
            CreditsFrozen => 13,
            UnknownMember => 14,
            NotNamedMember | NotRecipientMember | NotIssuer | NotAssetIssuer | PerimeterClosed => 15,
            AccountQuota => 16,
            HasMember => 17,
            NoMember => 18,
            SupplyOverflow | CreditSupplyOverflow => 19,
            UnknownHold => 20,
            HoldExpired | NewHoldExpired => 21,
            HoldExists => 22,
            HoldQuota | RecordQuota => 23,
            ExceedsHold => 24,
            RecordExists => 26,
            AssetMismatch => 27,
            OutsidePerimeter(Sender) => 28,
            MemberSuspended => 29,
            OutsidePerimeter(Recipient) => 30,
            UnknownAsset => 31,
            UnknownPayment => 32,
            SupplyRecordLimit | CreditRecordLimit => 33,
        }
    }
}

/// The `detail` of a release receipt (V19).
#[derive(Clone, Copy)]
pub enum Cause {
    Posted = 1,
    Voided = 2,
    Expired = 3,
}

/// One step of settlement (E10, V15, V59). After the last, the interpreter increments the sender's entry count.
#[derive(Clone, Copy)]
pub enum Effect {
    Debit(Role),
    CreditRecipient,
    /// Increments the recipient's entry count, and copies it, the balance and the asset to the receipt.
    RecordRecipientEntry,
    /// Appends an all-zero account, which becomes the recipient.
    AppendAccount,
    SetKey(Role),
    AssignOpeningMember,
    JoinMember,
    SetFreezeFlags,
    IncreaseSupply,
    DecreaseSupply,
    StoreHold,
    StoreRecord,
    ReleaseHold(Cause),
    AssignSenderAsset,
    AssignNamedAsset,
    SetCredit,
}

pub struct Rule {
    pub value: Value,
    pub target: Target,
    pub checks: &'static [Check],
    pub effects: &'static [Effect],
}

impl Rule {
    /// Returns whether the recipient is that of the named hold.
    pub fn pays_hold(&self) -> bool {
        (self.value, self.target) == (Value::Amount, Target::HoldReference)
    }
}

/// V13: the checks that precede those of every kind. Only a unique body can be a duplicate.
pub const SENDER_CHECKS: &[Check] = &[UnknownSender, WrongKey, Duplicate];

/// V40.3 and V40.4: the checks that skip a body of version 4. Screening covers the keys of earlier blocks.
pub const ORDER_SKIP_CHECKS: &[Check] = &[UnknownSender, WrongKey, RepeatedKey];

/// V40: what remains of `SENDER_CHECKS` for an executed body of version 4.
pub const ORDER_SENDER_CHECKS: &[Check] = &[Duplicate];

/// E9 and E10, indexed by `kind - 1`.
pub static VERSION_1_RULES: [Rule; 3] = [
    Rule {
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            SelfTransfer,
            ZeroAmount,
            InsufficientFunds(Sender),
            BalanceOverflow,
        ],
        ..TRANSFER
    },
    Rule { checks: &[DeadlinePassed, ZeroAmount, InsufficientFunds(Sender), AccountLimit], ..OPEN_ACCOUNT },
    Rule { checks: &[DeadlinePassed], ..ROTATE_KEY },
];

/// V14 and V15, indexed by `kind - 1`. Rule version 3 uses the same rows (V30).
pub static VERSION_2_RULES: [Rule; 14] = [
    TRANSFER,
    OPEN_ACCOUNT,
    ROTATE_KEY,
    CANCEL,
    OPEN_MEMBER_ACCOUNT,
    JOIN_MEMBER,
    FREEZE,
    REPLACE_KEY,
    FUND,
    DEFUND,
    HOLD,
    POST,
    VOID,
    LEG,
];

const TRANSFER: Rule = Rule {
    value: Value::Amount,
    target: Target::AccountId,
    checks: &[
        DeadlinePassed,
        UnknownRecipient,
        SelfTransfer,
        ZeroAmount,
        DebitsFrozen(Sender),
        CreditsFrozen,
        InsufficientFunds(Sender),
    ],
    effects: &[Debit(Sender), CreditRecipient, RecordRecipientEntry],
};

const OPEN_ACCOUNT: Rule = Rule {
    value: Value::Amount,
    target: Target::Key,
    checks: &[DeadlinePassed, ZeroAmount, DebitsFrozen(Sender), InsufficientFunds(Sender), AccountLimit, UnusableKey],
    effects: &[AppendAccount, SetKey(Recipient), Debit(Sender), CreditRecipient, RecordRecipientEntry],
};

const ROTATE_KEY: Rule = Rule {
    value: Value::Zero,
    target: Target::Key,
    checks: &[DeadlinePassed, UnusableKey],
    effects: &[SetKey(Sender)],
};

const CANCEL: Rule = Rule { value: Value::Zero, target: Target::Empty, checks: &[DeadlinePassed], effects: &[] };

const OPEN_MEMBER_ACCOUNT: Rule = Rule {
    value: Value::Member,
    target: Target::Key,
    checks: &[DeadlinePassed, UnknownMember, NotNamedMember, AccountQuota, AccountLimit, UnusableKey],
    effects: &[AppendAccount, SetKey(Recipient), AssignOpeningMember, RecordRecipientEntry],
};

const JOIN_MEMBER: Rule = Rule {
    value: Value::Member,
    target: Target::Empty,
    checks: &[DeadlinePassed, UnknownMember, HasMember],
    effects: &[JoinMember],
};

const FREEZE: Rule = Rule {
    value: Value::Flags,
    target: Target::AccountId,
    checks: &[DeadlinePassed, UnknownRecipient, NoMember, NotRecipientMember],
    effects: &[SetFreezeFlags, RecordRecipientEntry],
};

const REPLACE_KEY: Rule = Rule {
    value: Value::AccountId,
    target: Target::Key,
    checks: &[DeadlinePassed, UnknownRecipient, NoMember, NotRecipientMember, UnusableKey],
    effects: &[SetKey(Recipient), RecordRecipientEntry],
};

const FUND: Rule = Rule {
    value: Value::Amount,
    target: Target::AccountId,
    checks: &[
        DeadlinePassed,
        NotIssuer,
        UnknownRecipient,
        SelfTransfer,
        ZeroAmount,
        NoMember,
        CreditsFrozen,
        SupplyOverflow,
    ],
    effects: &[IncreaseSupply, CreditRecipient, RecordRecipientEntry],
};

const DEFUND: Rule = Rule {
    value: Value::Amount,
    target: Target::AccountId,
    checks: &[
        DeadlinePassed,
        NotIssuer,
        UnknownRecipient,
        SelfTransfer,
        ZeroAmount,
        NoMember,
        DebitsFrozen(Recipient),
        InsufficientFunds(Recipient),
    ],
    effects: &[DecreaseSupply, Debit(Recipient), RecordRecipientEntry],
};

const HOLD: Rule = Rule {
    value: Value::Amount,
    target: Target::NewHold,
    checks: &[
        DeadlinePassed,
        UnknownRecipient,
        SelfTransfer,
        ZeroAmount,
        DebitsFrozen(Sender),
        CreditsFrozen,
        InsufficientFunds(Sender),
        NewHoldExpired,
        HoldExists,
        HoldQuota,
    ],
    effects: &[Debit(Sender), StoreHold],
};

const POST: Rule = Rule {
    value: Value::Amount,
    target: Target::HoldReference,
    checks: &[DeadlinePassed, UnknownHold, HoldExpired, ZeroAmount, ExceedsHold, DebitsFrozen(Sender), CreditsFrozen],
    effects: &[ReleaseHold(Cause::Posted), Debit(Sender), CreditRecipient, RecordRecipientEntry],
};

const VOID: Rule = Rule {
    value: Value::Zero,
    target: Target::HoldReference,
    checks: &[DeadlinePassed, UnknownHold],
    effects: &[ReleaseHold(Cause::Voided)],
};

const LEG: Rule = Rule { target: Target::Leg, ..TRANSFER };

pub const LEG_KIND: u8 = 14;

/// V57 to V59, indexed by `kind - 1`. Kind 15 is that of a release receipt.
pub static VERSION_4_RULES: [Option<Rule>; 17] = [
    Some(Rule {
        target: Target::Payment,
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            SelfTransfer,
            ZeroAmount,
            UnknownPayment,
            AssetMismatch,
            OutsidePerimeter(Sender),
            MemberSuspended,
            DebitsFrozen(Sender),
            OutsidePerimeter(Recipient),
            CreditsFrozen,
            InsufficientUnlockedFunds(Sender),
        ],
        ..TRANSFER
    }),
    Some(Rule {
        checks: &[
            DeadlinePassed,
            PerimeterClosed,
            ZeroAmount,
            MemberSuspended,
            DebitsFrozen(Sender),
            InsufficientUnlockedFunds(Sender),
            AccountLimit,
            UnusableKey,
        ],
        effects: &[
            AppendAccount,
            SetKey(Recipient),
            AssignSenderAsset,
            Debit(Sender),
            CreditRecipient,
            RecordRecipientEntry,
        ],
        ..OPEN_ACCOUNT
    }),
    Some(ROTATE_KEY),
    Some(CANCEL),
    Some(Rule {
        value: Value::MemberAndAsset,
        target: Target::Key,
        checks: &[DeadlinePassed, UnknownMember, NotNamedMember, UnknownAsset, AccountQuota, AccountLimit, UnusableKey],
        effects: &[AppendAccount, SetKey(Recipient), AssignOpeningMember, AssignNamedAsset, RecordRecipientEntry],
    }),
    Some(JOIN_MEMBER),
    Some(FREEZE),
    Some(REPLACE_KEY),
    Some(Rule {
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            NotAssetIssuer,
            SelfTransfer,
            ZeroAmount,
            NoMember,
            OutsidePerimeter(Recipient),
            CreditsFrozen,
            SupplyOverflow,
            SupplyRecordLimit,
        ],
        ..FUND
    }),
    Some(Rule {
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            NotAssetIssuer,
            SelfTransfer,
            ZeroAmount,
            NoMember,
            DebitsFrozen(Recipient),
            InsufficientUnlockedFunds(Recipient),
        ],
        ..DEFUND
    }),
    Some(Rule {
        target: Target::NewHoldWithMessage,
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            SelfTransfer,
            ZeroAmount,
            AssetMismatch,
            OutsidePerimeter(Sender),
            MemberSuspended,
            DebitsFrozen(Sender),
            OutsidePerimeter(Recipient),
            CreditsFrozen,
            InsufficientUnlockedFunds(Sender),
            NewHoldExpired,
            RecordExists,
            HoldExists,
            HoldQuota,
        ],
        ..HOLD
    }),
    Some(Rule {
        checks: &[
            DeadlinePassed,
            RecordExists,
            UnknownHold,
            HoldExpired,
            ZeroAmount,
            ExceedsHold,
            OutsidePerimeter(Sender),
            MemberSuspended,
            DebitsFrozen(Sender),
            OutsidePerimeter(Recipient),
            CreditsFrozen,
        ],
        ..POST
    }),
    Some(Rule { checks: &[DeadlinePassed, RecordExists, UnknownHold], ..VOID }),
    Some(Rule {
        checks: &[
            DeadlinePassed,
            UnknownRecipient,
            SelfTransfer,
            ZeroAmount,
            AssetMismatch,
            OutsidePerimeter(Sender),
            MemberSuspended,
            DebitsFrozen(Sender),
            OutsidePerimeter(Recipient),
            CreditsFrozen,
            InsufficientUnlockedFunds(Sender),
        ],
        ..LEG
    }),
    None,
    Some(RECORD_BATCH),
    Some(SET_CREDIT),
];

const RECORD_BATCH: Rule = Rule {
    value: Value::Zero,
    target: Target::Record,
    checks: &[DeadlinePassed, RecordExists, HoldExists, RecordQuota],
    effects: &[StoreRecord],
};

const SET_CREDIT: Rule = Rule {
    value: Value::Limit,
    target: Target::Credit,
    checks: &[
        DeadlinePassed,
        UnknownRecipient,
        NotAssetIssuer,
        SelfTransfer,
        NoMember,
        CreditSupplyOverflow,
        CreditRecordLimit,
    ],
    effects: &[SetCredit, RecordRecipientEntry],
};

/// Step 1 of V60, after which the sender's entry count stays as it is.
pub static NET_LEG_CREDIT: Rule = Rule {
    checks: &[
        DeadlinePassed,
        UnknownRecipient,
        SelfTransfer,
        ZeroAmount,
        AssetMismatch,
        OutsidePerimeter(Sender),
        MemberSuspended,
        DebitsFrozen(Sender),
        OutsidePerimeter(Recipient),
        CreditsFrozen,
        BalanceOverflow,
    ],
    effects: &[CreditRecipient, RecordRecipientEntry],
    ..LEG
};

/// Step 2 of V60.
pub static NET_LEG_DEBIT: Rule =
    Rule { checks: &[InsufficientUnlockedFunds(Sender)], effects: &[Debit(Sender)], ..LEG };
