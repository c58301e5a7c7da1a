//! What the rules return: a rejection, or a list of postings.

use crate::records::{Attributes, Key, Reference};
use crate::working_set::AccountHandle;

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

/// V19.
#[derive(Clone, Copy)]
pub enum ReleaseCause {
    Post = 1,
    Void = 2,
    Expiry = 3,
}

/// A change of one account. Each also increments the account's entry count.
#[derive(Clone, Copy)]
pub enum Effect<'a> {
    CountOnly,
    Debit(u64),
    Credit(u64),
    SetKey(&'a Key),
    SetAttributes(Attributes),
}

#[derive(Clone, Copy)]
pub enum Posting<'a> {
    Sender(AccountHandle, Effect<'a>),
    Recipient(AccountHandle, Effect<'a>),
    /// Appends an account, which is the recipient.
    NewAccount {
        key: &'a Key,
        balance: u64,
        attributes: Attributes,
    },
    NewHold {
        from: u32,
        to: u32,
        reference: &'a Reference,
        amount: u64,
        expires_ms: u64,
        pool: u16,
    },
    /// V16. `owner` is the hold's `from`.
    Release {
        slot_index: u32,
        owner: AccountHandle,
        cause: ReleaseCause,
    },
    /// Replaces the supply.
    Supply(u64),
}

/// The postings of one transaction, in order of application.
pub type Postings<'a> = arrayvec::ArrayVec<Posting<'a>, 3>;

pub type Decision<'a> = Result<Postings<'a>, Rejection>;
