//! Receipts (E12, V19, V61).

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{
    AccountId, AssetId, NO_ACCOUNT, ORDER_TRANSACTION_VERSION, OrderId, PaymentId, Reference, TransactionId,
    TransactionKind,
};

/// By status, from 1 (E9, V13, V14, V17, V58).
const REJECTION_NAMES: [&str; 33] = [
    "unknown_sender",
    "wrong_key",
    "deadline_passed",
    "unknown_recipient",
    "self_transfer",
    "zero_amount",
    "insufficient_funds",
    "balance_overflow",
    "account_limit",
    "duplicate",
    "unusable_key",
    "debits_frozen",
    "credits_frozen",
    "unknown_member",
    "not_authorized",
    "account_quota",
    "has_member",
    "no_member",
    "supply_overflow",
    "unknown_hold",
    "hold_expired",
    "hold_exists",
    "hold_quota",
    "exceeds_hold",
    "group_failed",
    "record_exists",
    "asset_mismatch",
    "sender_not_admitted",
    "member_suspended",
    "recipient_not_admitted",
    "unknown_asset",
    "unknown_payment",
    "record_limit",
];

pub const STATUS_UNKNOWN_SENDER: u8 = 1;
pub const STATUS_WRONG_KEY: u8 = 2;
/// Another transaction consumed the payment id. That one's receipt is the payment's result, and may be a settlement.
pub const STATUS_DUPLICATE: u8 = 10;
pub const STATUS_UNKNOWN_HOLD: u8 = 20;
pub const STATUS_RECORD_EXISTS: u8 = 26;

/// The name of a status, or `None` for a settlement.
pub fn get_rejection_reason(status: u8) -> Option<&'static str> {
    Some(REJECTION_NAMES.get(usize::from(status).checked_sub(1)?).unwrap_or(&"unknown_status"))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Receipt {
    pub id: TransactionId,
    pub reference: Reference,
    pub kind: u8,
    pub status: u8,
    /// 4 for a body of version 4, 1 for one of version 2, and else 0.
    pub is_unique: U16,
    /// A member id, the flags of a freeze, or the cause of a release: 1 post, 2 void, 3 expiry. It is 1 for a return, a
    /// net leg, and a set credit that takes credit back.
    pub detail: U16,
    /// The asset, then zero.
    pub reserved: [u8; 2],
    pub from: U32,
    pub to: U32,
    pub amount: U64,
    pub from_balance: U64,
    pub from_entry_count: U64,
    pub to_balance: U64,
    pub to_entry_count: U64,
}

/// A settled receipt's effect on one account: one line of that account's statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    pub account: AccountId,
    pub balance_change: i128,
    pub balance: u64,
    pub entry_count: u64,
}

impl Receipt {
    pub fn is_settled(&self) -> bool {
        self.status == 0
    }

    /// The name of the status, or `None` if the transaction settled.
    pub fn get_rejection_reason(&self) -> Option<&'static str> {
        get_rejection_reason(self.status)
    }

    pub fn get_kind(&self) -> Option<TransactionKind> {
        TransactionKind::from_code(self.kind)
    }

    pub fn get_asset(&self) -> AssetId {
        self.reserved[0]
    }

    pub fn is_net_leg(&self) -> bool {
        self.kind == TransactionKind::Leg as u8 && self.detail == 1
    }

    /// What it adds to the supply of its asset.
    pub fn get_supply_change(&self) -> i128 {
        let amount = if self.is_settled() { i128::from(self.amount.get()) } else { 0 };
        match (self.get_kind(), self.detail.get()) {
            (Some(TransactionKind::Fund), _) | (Some(TransactionKind::SetCredit), 0) => amount,
            (Some(TransactionKind::Defund | TransactionKind::SetCredit), _) => -amount,
            _ => 0,
        }
    }

    /// The order whose own receipt this is (O5). `None` for a release, and before version 4.
    pub fn get_order_id(&self) -> Option<OrderId> {
        let order = OrderId { from: self.from.get(), reference: self.reference, created_ms: self.id.get_created_ms() };
        (self.is_unique == u16::from(ORDER_TRANSACTION_VERSION)).then_some(order)
    }

    /// The payment id that the transaction consumed, and whose result this receipt therefore is (V20).
    pub fn get_consumed_payment(&self) -> Option<PaymentId> {
        let has_consumed =
            self.is_unique != 0 && !matches!(self.status, STATUS_UNKNOWN_SENDER | STATUS_WRONG_KEY | STATUS_DUPLICATE);
        has_consumed.then_some(PaymentId { from: self.from.get(), reference: self.reference })
    }

    /// The consumed payment id, or the sender and nonzero reference of a settled body of version 1 (K18).
    pub fn get_decided_payment(&self) -> Option<PaymentId> {
        let is_settled_body = self.status == 0 && self.kind != TransactionKind::Release as u8;
        let id = PaymentId { from: self.from.get(), reference: self.reference };
        self.get_consumed_payment().or((is_settled_body && id.reference != Reference::ZERO).then_some(id))
    }

    /// The sender's entry, then the recipient's (V15). A rejected receipt has none.
    #[inline]
    pub fn list_entries(&self) -> impl Iterator<Item = Entry> + use<> {
        let amount = i128::from(self.amount.get());
        let (from_change, to_change) = match self.get_kind() {
            Some(TransactionKind::Fund | TransactionKind::Defund | TransactionKind::SetCredit) => {
                (0, Some(self.get_supply_change()))
            }
            Some(TransactionKind::Hold | TransactionKind::Void) => (-amount, None),
            Some(TransactionKind::Release) => (amount, None),
            _ => (-amount, (self.to != NO_ACCOUNT).then_some(amount)),
        };
        let build_entry = |account: U32, change: Option<i128>, balance: U64, entry_count: U64| {
            change.filter(|_| self.is_settled()).map(|balance_change| Entry {
                account: account.get(),
                balance_change,
                balance: balance.get(),
                entry_count: entry_count.get(),
            })
        };
        let sender = build_entry(self.from, Some(from_change), self.from_balance, self.from_entry_count);
        sender.into_iter().chain(build_entry(self.to, to_change, self.to_balance, self.to_entry_count))
    }

    pub fn find_entry(&self, account: AccountId) -> Option<Entry> {
        self.list_entries().find(|entry| entry.account == account)
    }
}

/// Visits the entries of `receipts`, which are in block order, so that each account's ascend. That differs from the
/// order of the receipts only within net groups (V60). A receipt without an entry is not visited.
pub fn visit_entries<'a>(
    receipts: impl IntoIterator<Item = (u32, &'a Receipt)>,
    mut visit_entry: impl FnMut(u32, &'a Receipt, Entry),
) {
    let (mut receipts, mut net_entries) = (receipts.into_iter().peekable(), Vec::new());
    while let Some((index, receipt)) = receipts.next() {
        if !receipt.is_net_leg() {
            receipt.list_entries().for_each(|entry| visit_entry(index, receipt, entry));
            continue;
        }
        net_entries.extend(receipt.list_entries().map(|entry| (index, receipt, entry)));
        if receipts.peek().is_none_or(|(_, next)| !next.is_net_leg()) {
            net_entries.sort_by_key(|(.., entry)| entry.entry_count);
            net_entries.drain(..).for_each(|(index, receipt, entry)| visit_entry(index, receipt, entry));
        }
    }
}
