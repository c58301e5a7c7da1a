//! The settings of a block (V10).

use std::sync::OnceLock;

use anyhow::{Result, ensure};

use crate::layout::{LIFETIME_LIMIT, MAX_MEMBERS, Member, SettingsHeader};

#[derive(Default)]
pub struct Settings<'a> {
    pub max_lifetime: u64,
    pub hold_quota: u32,
    pub issuer: u32,
    members: &'a [Member],
    /// Sorted. Built on first use, because most blocks do not need it.
    member_accounts: OnceLock<Vec<u32>>,
}

impl<'a> Settings<'a> {
    pub fn new(header: &SettingsHeader, members: &'a [Member]) -> Result<Self> {
        let max_lifetime = u64::from(header.max_lifetime.get());
        ensure!(
            (1..=LIFETIME_LIMIT).contains(&max_lifetime),
            "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
        );
        ensure!(members.len() <= MAX_MEMBERS, "member_count {} exceeds the limit {MAX_MEMBERS}", members.len());
        let (hold_quota, issuer) = (header.hold_quota.get(), header.issuer.get());
        Ok(Self { max_lifetime, hold_quota, issuer, members, member_accounts: OnceLock::new() })
    }

    /// Returns `None` if `member` does not exist.
    pub fn get_member(&self, member: u16) -> Option<&'a Member> {
        self.members.get(usize::from(member.checked_sub(1)?))
    }

    pub fn is_authority(&self, id: u32) -> bool {
        let member_accounts = self.member_accounts.get_or_init(|| {
            let mut ids: Vec<_> = self.members.iter().map(|member| member.account.get()).collect();
            ids.sort_unstable();
            ids
        });
        id == self.issuer || member_accounts.binary_search(&id).is_ok()
    }
}
