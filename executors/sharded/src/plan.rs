//! The output of validation and the input of application.
//!
//! A plan holds final values, already checked, so applying it needs no check and no arithmetic on money. It is valid
//! only for the state that it was validated against.

use crate::records::{Hold, Key};

/// The statuses of E9, V13, V14 and V17.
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
}

pub enum Plan {
    /// Rejected by V13. This is the only plan that leaves a unique body's payment id unconsumed.
    RejectUnconsumed(Rejection),
    Reject(Rejection),
    Settle(Effect),
}

/// E10 and V15. Every balance is the account's new balance.
pub enum Effect {
    Transfer(Transfer),
    OpenAccount { sender_balance: u64, key: Key, balance: u64, attributes: u16 },
    RotateKey { key: Key },
    Cancel,
    JoinMember { attributes: u16 },
    Freeze { to: u32, attributes: u16 },
    ReplaceKey { to: u32, key: Key },
    ChangeSupply { to: u32, balance: u64, supply: u64 },
    Hold { sender_balance: u64, hold: Hold },
    Post(Release, Transfer),
    Void(Release),
}

pub struct Transfer {
    pub to: u32,
    pub sender_balance: u64,
    pub recipient_balance: u64,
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
