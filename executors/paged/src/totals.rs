//! The derived values of V5. They are maintained under both rule versions, so an upgrade (V6) scans nothing.

use bytemuck::Pod;

use crate::hashing::Tag;
use crate::records::{Account, Hold, MAX_ACCOUNTS, MAX_HOLDS, OPENED_BY_MEMBER};

/// An account or a slot of the hold table.
pub trait PagedRecord: Pod + Send + Sync {
    const TAG: Tag;
    const MAX_COUNT: usize;
    /// Returns the record's part of the supply.
    fn get_amount(&self) -> u64;
    /// Returns the member against whose quota the record counts.
    fn get_quota_member(&self) -> Option<u16>;
}

impl PagedRecord for Account {
    const TAG: Tag = Tag::Accounts;
    const MAX_COUNT: usize = MAX_ACCOUNTS;

    fn get_amount(&self) -> u64 {
        self.balance
    }

    fn get_quota_member(&self) -> Option<u16> {
        (self.get_attributes(OPENED_BY_MEMBER) != 0).then(|| self.get_member())
    }
}

impl PagedRecord for Hold {
    const TAG: Tag = Tag::Holds;
    const MAX_COUNT: usize = MAX_HOLDS;

    fn get_amount(&self) -> u64 {
        self.amount
    }

    fn get_quota_member(&self) -> Option<u16> {
        (self.amount != 0).then_some(self.member)
    }
}

/// Sums over a list of records, or the difference between two such sums.
#[derive(Clone, Default)]
pub struct Totals {
    pub amount: i128,
    /// Indexed by member. A missing element is 0.
    member_counts: Vec<i64>,
}

impl Totals {
    pub fn get_count(&self, member: u16) -> i64 {
        self.member_counts.get(usize::from(member)).copied().unwrap_or(0)
    }

    #[inline]
    pub fn add_count(&mut self, member: usize, count: i64) {
        if member >= self.member_counts.len() {
            self.member_counts.resize(member + 1, 0);
        }
        self.member_counts[member] += count;
    }

    /// `sign` is 1 to add `record`, and -1 to subtract it.
    #[inline]
    pub fn add_record(&mut self, record: &impl PagedRecord, sign: i64) {
        self.amount += i128::from(sign) * i128::from(record.get_amount());
        if let Some(member) = record.get_quota_member() {
            self.add_count(member.into(), sign);
        }
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.amount += other.amount;
        other.member_counts.iter().enumerate().for_each(|(member, count)| self.add_count(member, *count));
    }
}
