//! The output of validation and the input of application.
//!
//! A plan holds final values, already checked, so applying it needs no check and no arithmetic on money. It is valid
//! only for the state that it was validated against.

use crate::records::{AssetRecord, Hold, Key};

/// The statuses of E9, V13, V14, V17, V43 and V58.
#[derive(Clone, Copy)]
pub enum Rejection {
    UnknownSender = 1,
    WrongKey = 2,
    DeadlinePassed = 3,
    UnknownRecipient = 4,
    SelfTransfer = 5,
    ZeroAmount = 6,
    InsufficientFunds = 7,
    BalanceOverflow = 8,
    AccountLimit = 9,
    Duplicate = 10,
    UnusableKey = 11,
    DebitsFrozen = 12,
    CreditsFrozen = 13,
    UnknownMember = 14,
    NotAuthorized = 15,
    AccountQuota = 16,
    HasMember = 17,
    NoMember = 18,
    SupplyOverflow = 19,
    UnknownHold = 20,
    HoldExpired = 21,
    HoldExists = 22,
    HoldQuota = 23,
    ExceedsHold = 24,
    GroupFailed = 25,
    RecordExists = 26,
    AssetMismatch = 27,
    SenderNotAdmitted = 28,
    MemberSuspended = 29,
    RecipientNotAdmitted = 30,
    UnknownAsset = 31,
    UnknownPayment = 32,
    RecordLimit = 33,
}

pub enum Plan {
    /// Skipped by conditions 3 and 4 of V40, which depend on earlier bodies.
    Skip,
    /// Rejected by V13. This is the only plan with a receipt that leaves a unique body's payment id unconsumed.
    RejectUnconsumed(Rejection),
    Reject(Rejection),
    Settle(Effect),
}

/// E10, V15 and V59. Every balance is the account's new balance.
pub enum Effect {
    Transfer(Transfer),
    OpenAccount { sender_balance: u64, key: Key, balance: u64, attributes: u16, asset: u8 },
    RotateKey { key: Key },
    Cancel,
    JoinMember { attributes: u16 },
    Freeze { to: u32, attributes: u16 },
    ReplaceKey { to: u32, key: Key },
    ChangeSupply { to: u32, balance: u64, supply: Supply },
    SetCredit(Credit),
    Hold { sender_balance: u64, hold: Hold },
    Post(Release, Transfer),
    Void(Release),
    StoreRecord(Hold),
}

pub struct Transfer {
    pub to: u32,
    pub sender_balance: u64,
    pub recipient_balance: u64,
}

/// The new supply of an asset (V53).
#[derive(Clone, Copy)]
pub struct Supply {
    pub asset: u8,
    pub amount: u64,
}

/// V59.
pub struct Credit {
    /// With `granted` 0, the account's record is freed.
    pub record: AssetRecord,
    pub balance: u64,
    /// `None` if `granted` is unchanged.
    pub supply: Option<Supply>,
    /// The absolute change of `granted`.
    pub amount: u64,
    pub is_decrease: bool,
}

/// V16.
pub struct Release {
    pub slot_index: u32,
    /// The new balance of the hold's `from`.
    pub balance: u64,
}

pub enum ReleaseCause {
    Post = 1,
    Void = 2,
    Expiry = 3,
}
