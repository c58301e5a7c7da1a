//! The part of the state that validation reads and that plans modify.

use crate::holds::Holds;
use crate::pending_payments::PendingPayments;
use crate::records::{Account, MemberCounts, RuleVersion};
use crate::table::Table;

/// `supply` and `opened_counts` (V5) are maintained under version 1 too, so an upgrade (V6) reads no account.
pub struct Ledger {
    /// The state's version, 1 or 2 (V27).
    pub version: RuleVersion,
    pub accounts: Table<Account>,
    pub holds: Holds,
    pub pending_payments: PendingPayments,
    /// Can exceed 2^64 - 1 under version 1 only.
    pub supply: i128,
    pub opened_counts: MemberCounts,
}
