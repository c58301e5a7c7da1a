//! What the rules return: a rejection, or a list of postings.

use crate::body::RecordTarget;
use crate::records::{Attributes, CreditLine, Key, Reference};
use crate::working_set::AccountHandle;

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
        asset: u8,
    },
    NewHold {
        from: u32,
        to: u32,
        reference: &'a Reference,
        amount: u64,
        expires_ms: u64,
        pool: u16,
        asset: u8,
    },
    /// V34.
    NewRecord {
        from: u32,
        target: &'a RecordTarget,
        expires_ms: u64,
        pool: u16,
    },
    /// V16. `owner` is the hold's `from`.
    Release {
        slot_index: u32,
        owner: AccountHandle,
        cause: ReleaseCause,
    },
    /// Replaces the supply of `asset`.
    Supply {
        asset: u8,
        supply: u64,
    },
    /// Replaces the credit record of the recipient, or frees it if `line.granted` is 0 (V59).
    CreditRecord {
        account_id: u32,
        handle: AccountHandle,
        line: CreditLine,
    },
}

/// The postings of one transaction, in order of application.
pub type Postings<'a> = arrayvec::ArrayVec<Posting<'a>, 4>;

pub type Decision<'a> = Result<Postings<'a>, Rejection>;
