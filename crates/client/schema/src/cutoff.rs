//! A member's balances, holds and entries at past heights, derived from later state and the receipts in between.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use qledger_types::{
    Account, AccountId, Entry, Height, Hold, MemberId, Receipt, Reference, TransactionKind, visit_entries,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zerocopy::FromBytes;

use crate::{Amount, StateSegment, StateTable, StatementEntry};

/// The last block whose time is at most the requested one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightView {
    pub height: Height,
    pub time_ms: u64,
    /// The time of the next block.
    pub next_time_ms: u64,
}

/// An account after the block at `height`. Both values are 0 before its opening.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceView {
    pub account: AccountId,
    pub height: Height,
    pub balance: Amount,
    pub entry_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberBalance {
    pub account: AccountId,
    /// It excludes `held`.
    pub balance: Amount,
    /// The sum of the account's open holds.
    pub held: Amount,
    pub entry_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHold {
    pub from: AccountId,
    pub reference: Reference,
    pub to: AccountId,
    pub amount: Amount,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberEntry {
    pub account: AccountId,
    #[serde(flatten)]
    pub entry: StatementEntry,
}

/// A member's accounts and open holds after the block at `height`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MemberSnapshot {
    pub member: MemberId,
    pub height: Height,
    /// By ascending account.
    pub balances: Vec<MemberBalance>,
    /// By ascending `from` and `reference`.
    pub holds: Vec<OpenHold>,
}

/// The balance and the entry count just before `entry`.
pub fn revert_entry(entry: &Entry) -> (Amount, u64) {
    (Amount((i128::from(entry.balance) - entry.balance_change) as u64), entry.entry_count - 1)
}

/// The account that `receipt` adds to `member`. No transaction removes one.
fn find_added_account(member: MemberId, receipt: &Receipt) -> Option<AccountId> {
    match receipt.get_kind().filter(|_| receipt.is_settled() && receipt.detail == member)? {
        TransactionKind::OpenMemberAccount => Some(receipt.to.get()),
        TransactionKind::JoinMember => Some(receipt.from.get()),
        _ => None,
    }
}

/// Takes records that were read at any heights from `height` on, and then the receipts of every block from
/// `height + 1` to the highest of those, in order. The first later entry or receipt of a record gives its value at `height`.
pub struct SnapshotBuilder {
    member: MemberId,
    height: Height,
    /// Each with whether a receipt has determined it.
    balances: HashMap<AccountId, (MemberBalance, bool)>,
    holds: BTreeMap<(AccountId, Reference), OpenHold>,
    /// `None` if a later receipt created the hold. Its release removes that entry, unless it must hide one of `holds`.
    reverted_holds: BTreeMap<(AccountId, Reference), Option<OpenHold>>,
}

impl SnapshotBuilder {
    pub fn new(member: MemberId, height: Height) -> Self {
        Self { member, height, balances: HashMap::default(), holds: BTreeMap::new(), reverted_holds: BTreeMap::new() }
    }

    /// Ignores the accounts of other members.
    fn add_accounts<'a>(&mut self, accounts: impl IntoIterator<Item = (AccountId, &'a Account)>) {
        for (account, record) in accounts.into_iter().filter(|(_, record)| record.get_member() == Some(self.member)) {
            let (balance, entry_count) = (Amount(record.balance.get()), record.entry_count.get());
            self.balances.insert(account, (MemberBalance { account, balance, held: Amount(0), entry_count }, false));
        }
    }

    /// Ignores free slots, and the holds of other accounts.
    fn add_holds(&mut self, slots: &[Hold]) {
        for slot in slots.iter().filter(|slot| slot.amount != 0 && self.balances.contains_key(&slot.from.get())) {
            let (from, to, amount) = (slot.from.get(), slot.to.get(), Amount(slot.amount.get()));
            self.holds.entry((from, slot.reference)).or_insert(OpenHold {
                from,
                reference: slot.reference,
                to,
                amount,
            });
        }
    }

    /// `segment` must match a state root. Add all accounts before any holds.
    pub fn add_segment(&mut self, table: StateTable, segment: &StateSegment) {
        match table {
            StateTable::Accounts => {
                let accounts = <[Account]>::ref_from_bytes(&segment.records).unwrap_or_default();
                self.add_accounts(segment.list_record_indexes().zip(accounts));
            }
            StateTable::Holds => self.add_holds(<[Hold]>::ref_from_bytes(&segment.records).unwrap_or_default()),
        }
    }

    /// `receipts` may omit those without an entry of an account that belongs to the member after the block.
    pub fn revert_block<'a>(&mut self, receipts: impl IntoIterator<Item = &'a Receipt>) {
        for receipt in receipts.into_iter().filter(|receipt| receipt.is_settled()) {
            for entry in receipt.list_entries() {
                // In a net group, an account's first entry need not be in its first receipt (V60).
                if let Some((row, is_reverted)) = self.balances.get_mut(&entry.account)
                    && (!*is_reverted || entry.entry_count <= row.entry_count)
                {
                    ((row.balance, row.entry_count), *is_reverted) = (revert_entry(&entry), true);
                }
            }
            if let Some(account) = find_added_account(self.member, receipt) {
                self.balances.remove(&account);
            }
            let (from, reference) = (receipt.from.get(), receipt.reference);
            if let Some(kind @ (TransactionKind::Hold | TransactionKind::Release)) = receipt.get_kind()
                && self.balances.contains_key(&from)
            {
                let hold = OpenHold { from, reference, to: receipt.to.get(), amount: Amount(receipt.amount.get()) };
                let earlier_hold = (kind == TransactionKind::Release).then_some(hold);
                let key = (from, reference);
                let is_later_hold = self.reverted_holds.entry(key).or_insert(earlier_hold).is_none();
                if is_later_hold && kind == TransactionKind::Release && !self.holds.contains_key(&key) {
                    self.reverted_holds.remove(&key);
                }
            }
        }
    }

    pub fn build_snapshot(mut self) -> MemberSnapshot {
        for hold in self.holds.into_values() {
            self.reverted_holds.entry((hold.from, hold.reference)).or_insert(Some(hold));
        }
        let mut holds = Vec::new();
        for hold in self.reverted_holds.into_values().flatten() {
            if let Some((row, _)) = self.balances.get_mut(&hold.from) {
                row.held.0 += hold.amount.0;
                holds.push(hold);
            }
        }
        let mut balances: Vec<_> = self.balances.into_values().map(|(row, _)| row).collect();
        balances.sort_unstable_by_key(|row| row.account);
        MemberSnapshot { member: self.member, height: self.height, balances, holds }
    }
}

/// A position in a member's statement: the member's accounts after the block at `height`.
#[derive(Debug, Clone)]
pub struct MemberCursor {
    member: MemberId,
    height: Height,
    accounts: HashSet<AccountId>,
}

impl From<&MemberSnapshot> for MemberCursor {
    fn from(snapshot: &MemberSnapshot) -> Self {
        Self::new(snapshot.member, snapshot.height, snapshot.balances.iter().map(|row| row.account))
    }
}

impl MemberCursor {
    pub fn new(member: MemberId, height: Height, accounts: impl IntoIterator<Item = AccountId>) -> Self {
        Self { member, height, accounts: accounts.into_iter().collect() }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Advances over the next block, and returns the member's entries in it.
    pub fn apply_block(&mut self, time_ms: u64, receipts: &[Receipt]) -> Vec<MemberEntry> {
        self.apply_receipts(time_ms, (0..).zip(receipts))
    }

    /// The member's entries in the block at `height`, without a snapshot. `accounts` are the member's after the block,
    /// or at least the changed ones, and `receipts` those with an entry of one of them, each with its index.
    pub fn list_block_entries(
        member: MemberId,
        height: Height,
        time_ms: u64,
        accounts: &[AccountId],
        receipts: &[(u32, Receipt)],
    ) -> Vec<MemberEntry> {
        let mut cursor = Self::new(member, height - 1, accounts.iter().copied());
        for account in receipts.iter().filter_map(|(_, receipt)| find_added_account(member, receipt)) {
            cursor.accounts.remove(&account);
        }
        cursor.apply_receipts(time_ms, receipts.iter().map(|(index, receipt)| (*index, receipt)))
    }

    fn apply_receipts<'a>(
        &mut self,
        time_ms: u64,
        receipts: impl Iterator<Item = (u32, &'a Receipt)>,
    ) -> Vec<MemberEntry> {
        self.height += 1;
        let mut entries = Vec::new();
        visit_entries(receipts, |index, receipt, Entry { account, .. }| {
            self.accounts.extend(find_added_account(self.member, receipt));
            if self.accounts.contains(&account) {
                let entry = StatementEntry::new(account, self.height, index, time_ms, receipt);
                entries.push(MemberEntry { account, entry });
            }
        });
        entries
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn block_entries_of_a_joining_account_start_with_its_join() {
        let build_receipt = |kind: TransactionKind, from: AccountId, to: AccountId| {
            let (kind, from, to) = (kind as u8, from.into(), to.into());
            Receipt { kind, from, to, detail: 3.into(), ..Receipt::new_zeroed() }
        };
        let transfer = build_receipt(TransactionKind::Transfer, 7, 8);
        let join = build_receipt(TransactionKind::JoinMember, 8, qledger_types::NO_ACCOUNT);
        let entries = MemberCursor::list_block_entries(3, 20, 0, &[7, 8], &[(1, transfer), (4, join), (6, transfer)]);
        let positions = Vec::from_iter(entries.iter().map(|row| (row.entry.height, row.entry.index, row.account)));
        assert_eq!(positions, [(20, 1, 7), (20, 4, 8), (20, 6, 7), (20, 6, 8)]);
    }
}
