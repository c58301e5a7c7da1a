//! The supply and the opened counts (V5). They are also kept under rule version 1, so an upgrade scans nothing.

use crate::records::{Account, Attributes, MAX_MEMBERS};
use anyhow::{Context, Result};

#[derive(Clone)]
pub struct Totals {
    /// Can exceed `u64` under rule version 1, and between the steps of an apply.
    pub supply: u128,
    /// By member.
    opened_counts: Vec<u32>,
}

impl Totals {
    pub fn new() -> Self {
        Self { supply: 0, opened_counts: vec![0; usize::from(MAX_MEMBERS) + 1] }
    }

    pub fn get_checked_supply(&self) -> Result<u64> {
        u64::try_from(self.supply).ok().with_context(|| format!("the supply {} exceeds 2^64 - 1", self.supply))
    }

    pub fn get_opened_count(&self, member: u16) -> u32 {
        self.opened_counts[usize::from(member)]
    }

    /// A new account replaces attributes of 0.
    #[inline]
    pub fn replace_attributes(&mut self, previous: Attributes, current: Attributes) {
        if previous != current {
            self.opened_counts[usize::from(previous.get_member())] -= u32::from(previous.has_flag(Attributes::OPENED));
            self.opened_counts[usize::from(current.get_member())] += u32::from(current.has_flag(Attributes::OPENED));
        }
    }

    pub fn add_account(&mut self, account: &Account) {
        self.supply += u128::from(account.balance.get());
        self.replace_attributes(Attributes(0), account.get_attributes());
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.supply += other.supply;
        self.opened_counts.iter_mut().zip(&other.opened_counts).for_each(|(count, other)| *count += other);
    }

    pub fn remove_account(&mut self, account: &Account) {
        self.supply -= u128::from(account.balance.get());
        self.replace_attributes(account.get_attributes(), Attributes(0));
    }
}
