//! The derived values of V5. They are maintained under both rule versions, so an upgrade (V6) scans nothing.

use bytemuck::Pod;

use crate::hashing::Tag;
use crate::records::{Account, Hold, OPENED_BY_MEMBER};

/// An account or a slot of the hold table.
pub trait PagedRecord: Pod + Send + Sync {
    const TAG: Tag;
    /// Returns the record's part of the supply.
    fn get_amount(&self) -> u64;
    /// Returns the asset of that amount under rule version 4.
    fn get_asset(&self) -> u8;
    /// Returns the index in `Totals` of the quota against which the record counts.
    fn get_quota_index(&self) -> Option<usize>;
}

impl PagedRecord for Account {
    const TAG: Tag = Tag::Accounts;

    fn get_amount(&self) -> u64 {
        self.balance
    }

    fn get_asset(&self) -> u8 {
        Account::get_asset(self)
    }

    fn get_quota_index(&self) -> Option<usize> {
        (self.get_attributes(OPENED_BY_MEMBER) != 0).then(|| self.get_member().into())
    }
}

impl PagedRecord for Hold {
    const TAG: Tag = Tag::Holds;

    fn get_amount(&self) -> u64 {
        self.amount
    }

    fn get_asset(&self) -> u8 {
        self.padding[0]
    }

    fn get_quota_index(&self) -> Option<usize> {
        if self.is_credit_record() {
            return Some(CREDIT_QUOTA_INDEX);
        }
        (self.is_hold() || self.is_record()).then(|| get_pool_quota_index(self.member, self.is_record()))
    }
}

/// Counts the credit records (V54).
pub const CREDIT_QUOTA_INDEX: usize = 0;

/// A hold pool has a hold count and a record count (V34).
pub fn get_pool_quota_index(pool: u16, is_record: bool) -> usize {
    1 + 2 * usize::from(pool) + usize::from(is_record)
}

/// Sums over a list of records, or the difference between two such sums.
#[derive(Clone, Default)]
pub struct Totals {
    pub amount: i128,
    /// The part of `amount` that rule version 4 assigns to asset 0 (V53).
    pub asset_0_amount: i128,
    /// Indexed by `get_quota_index`. A missing element is 0.
    quota_counts: Vec<i64>,
}

impl Totals {
    pub fn from_counts(counts: &[u32]) -> Self {
        let length = counts.iter().rposition(|count| *count != 0).map_or(0, |index| index + 1);
        Self { quota_counts: counts[..length].iter().map(|&count| count.into()).collect(), ..Self::default() }
    }

    pub fn get_count(&self, index: usize) -> i64 {
        self.quota_counts.get(index).copied().unwrap_or(0)
    }

    #[inline]
    pub fn add_count(&mut self, index: usize, count: i64) {
        if index >= self.quota_counts.len() {
            self.quota_counts.resize(index + 1, 0);
        }
        self.quota_counts[index] += count;
    }

    /// `sign` is 1 to add `record`, and -1 to subtract it.
    #[inline]
    pub fn add_record(&mut self, record: &impl PagedRecord, sign: i64) {
        let amount = i128::from(sign) * i128::from(record.get_amount());
        self.amount += amount;
        self.asset_0_amount += if record.get_asset() == 0 { amount } else { 0 };
        if let Some(index) = record.get_quota_index() {
            self.add_count(index, sign);
        }
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.amount += other.amount;
        self.asset_0_amount += other.asset_0_amount;
        other.quota_counts.iter().enumerate().for_each(|(index, count)| self.add_count(index, *count));
    }
}
