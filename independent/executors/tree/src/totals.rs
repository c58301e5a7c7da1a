//! The supply of asset 0 and the opened counts (V5, V53). They are also kept under rule version 1, so an upgrade scans nothing.

use crate::records::{Account, Attributes, MAX_MEMBERS, RuleVersion, U32, read_record};
use anyhow::{Context, Result};
use std::io::Read;

/// X12.
pub type OpenedCounts = [U32; MAX_MEMBERS as usize + 1];

#[derive(Clone)]
pub struct Totals {
    /// Can exceed `u64` under rule version 1, and between the steps of an apply.
    pub supply: u128,
    /// By member.
    opened_counts: Vec<u32>,
}

/// Returns what `account` adds to the supply of asset 0.
fn get_base_balance(account: &Account, version: RuleVersion) -> u128 {
    if account.get_asset(version) == 0 { account.balance.get().into() } else { 0 }
}

impl Totals {
    pub fn new() -> Self {
        Self { supply: 0, opened_counts: vec![0; usize::from(MAX_MEMBERS) + 1] }
    }

    /// Reads the opened counts of a partial state.
    pub fn read_totals(input: &mut impl Read, supply: u64) -> Result<Self> {
        let opened_counts: OpenedCounts = read_record(input, "opened counts")?;
        Ok(Self { supply: supply.into(), opened_counts: opened_counts.map(U32::get).into() })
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
            // A partial state has no count for member 0, and the others are unverified (X13).
            for (attributes, sign) in [(previous, -1), (current, 1)] {
                let count = &mut self.opened_counts[usize::from(attributes.get_member())];
                *count = count.wrapping_add_signed(sign * i32::from(attributes.has_flag(Attributes::OPENED)));
            }
        }
    }

    pub fn add_account(&mut self, account: &Account, version: RuleVersion) {
        self.supply += get_base_balance(account, version);
        self.replace_attributes(Attributes(0), account.get_attributes());
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.supply += other.supply;
        self.opened_counts.iter_mut().zip(&other.opened_counts).for_each(|(count, other)| *count += other);
    }

    pub fn remove_account(&mut self, account: &Account, version: RuleVersion) {
        self.supply -= get_base_balance(account, version);
        self.replace_attributes(account.get_attributes(), Attributes(0));
    }
}
