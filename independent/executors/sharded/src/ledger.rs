//! The part of the state that validation reads and that plans modify.

use crate::accounts::Accounts;
use crate::holds::Holds;
use crate::pending_keys::PendingKeys;
use crate::pending_payments::PendingPayments;
use crate::records::{Account, MemberCounts, Record, RuleVersion};

/// `supply` and `opened_counts` (V5) are maintained under version 1 too, so an upgrade (V6) reads no account.
pub struct Ledger {
    /// The state's version, 1, 2 or 4 (V27).
    pub version: RuleVersion,
    pub accounts: Accounts,
    pub holds: Holds,
    pub pending_payments: PendingPayments,
    pub pending_keys: PendingKeys,
    /// That of asset 0 (V53). Can exceed 2^64 - 1 under version 1 only.
    pub supply: i128,
    pub opened_counts: MemberCounts,
}

impl Ledger {
    /// Before version 4 the asset's bits belong to the entry count (V52).
    #[inline]
    pub fn get_asset(&self, account: &Account) -> u8 {
        if self.version == RuleVersion::V4 { account.get_asset() } else { 0 }
    }
}
