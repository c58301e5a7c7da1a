//! Rejection statuses, and the precedence that selects one of several violated checks (E9, V14, V58).

use crate::layout::RuleVersion;
use crate::transaction::Kind;

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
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

/// The set of checks that a transaction's mutations violated, with one bit per status.
#[derive(Clone, Copy, Default)]
pub struct Violations(u64);

impl Violations {
    #[inline]
    pub fn insert_if(&mut self, condition: bool, status: Status) {
        self.0 |= u64::from(condition) << status as u8;
    }

    /// Returns `value`, and inserts `status` if it is `None`.
    #[inline]
    pub fn require_value<T>(&mut self, value: Option<T>, status: Status) -> Option<T> {
        self.insert_if(value.is_none(), status);
        value
    }

    /// Returns the status code of the first violated check of `kind`. A violation that `kind` does not check is ignored.
    #[inline]
    pub fn select_status(self, kind: Kind, version: RuleVersion) -> Option<u8> {
        if self.0 == 0 {
            return None;
        }
        let checks: &[u8] = match kind {
            // Statuses 11 to 13 never occur under rule version 1, nor those from 26 on before version 4.
            // After version 1, only a net group violates 8 without 7.
            Kind::Transfer | Kind::Leg => &[3, 4, 5, 6, 32, 27, 28, 29, 12, 30, 13, 7, 8],
            Kind::OpenAccount => &[3, 15, 6, 29, 12, 7, 9, 11],
            Kind::RotateKey => &[3, 11],
            Kind::Cancel => &[3],
            Kind::OpenMemberAccount => &[3, 14, 15, 31, 16, 9, 11],
            Kind::JoinMember => &[3, 14, 17],
            Kind::Freeze => &[3, 4, 18, 15],
            Kind::ReplaceKey => &[3, 4, 18, 15, 11],
            Kind::Fund if version == RuleVersion::Four => &[3, 4, 15, 5, 6, 18, 30, 13, 19, 33],
            Kind::Defund if version == RuleVersion::Four => &[3, 4, 15, 5, 6, 18, 12, 7],
            Kind::Fund => &[3, 15, 4, 5, 6, 18, 13, 19],
            Kind::Defund => &[3, 15, 4, 5, 6, 18, 12, 7],
            Kind::Hold => &[3, 4, 5, 6, 27, 28, 29, 12, 30, 13, 7, 21, 26, 22, 23],
            Kind::Post => &[3, 26, 20, 21, 6, 24, 28, 29, 12, 30, 13],
            Kind::Void => &[3, 26, 20],
            Kind::RecordBatch => &[3, 26, 22, 23],
            Kind::SetCredit => &[3, 4, 15, 5, 18, 19, 33],
        };
        checks.iter().copied().find(|&code| self.0 >> code & 1 == 1)
    }
}
