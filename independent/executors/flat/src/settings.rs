//! The settings of a block (V10, V38, V56).

use std::sync::OnceLock;

use anyhow::{Result, ensure};
use zerocopy::little_endian::U32;

use crate::layout::{Attributes, FloorSettings, LIFETIME_LIMIT, MAX_ASSETS, MAX_MEMBERS, Member, NO_ACCOUNT};

#[derive(Default)]
pub struct Settings<'a> {
    /// Zero under rule version 4, and the next three fields under earlier versions.
    pub max_lifetime: u64,
    pub lifetime_ms: u64,
    /// `u64::MAX` means no limit (V41).
    pub max_floor_step_ms: u64,
    pub window_limit: u64,
    pub hold_quota: u32,
    pub is_perimeter_closed: bool,
    /// Has one element under rule versions 2 and 3.
    issuers: &'a [U32],
    members: &'a [Member],
    /// Sorted. Built on first use, because most blocks do not need it.
    member_accounts: OnceLock<Vec<u32>>,
}

impl<'a> Settings<'a> {
    pub fn from_max_lifetime(max_lifetime: u64) -> Result<Self> {
        ensure!(
            (1..=LIFETIME_LIMIT).contains(&max_lifetime),
            "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
        );
        Ok(Self { max_lifetime, ..Self::default() })
    }

    pub fn from_floor_settings(settings: &FloorSettings) -> Self {
        Self {
            lifetime_ms: settings.lifetime_ms.get().into(),
            max_floor_step_ms: match settings.max_floor_step_ms.get() {
                u32::MAX => u64::MAX,
                step_ms => step_ms.into(),
            },
            window_limit: settings.window_limit.get(),
            ..Self::default()
        }
    }

    pub fn add_authorities(self, issuers: &'a [U32], members: &'a [Member]) -> Result<Self> {
        ensure!(members.len() <= MAX_MEMBERS, "member_count {} exceeds the limit {MAX_MEMBERS}", members.len());
        ensure!(
            (1..=MAX_ASSETS).contains(&issuers.len()),
            "issuer_count {} is outside 1 to {MAX_ASSETS}",
            issuers.len()
        );
        Ok(Self { issuers, members, ..self })
    }

    /// Returns `None` if `asset` does not exist.
    pub fn get_issuer(&self, asset: u8) -> Option<u32> {
        self.issuers.get(usize::from(asset)).map(|issuer| issuer.get())
    }

    #[inline]
    pub fn is_outside_perimeter(&self, attributes: Attributes) -> bool {
        self.is_perimeter_closed && !attributes.has_flag(Attributes::ADMITTED)
    }

    #[inline]
    pub fn is_suspended(&self, member: u16) -> bool {
        self.get_member(member).is_some_and(|member| member.account == NO_ACCOUNT)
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
        self.issuers.contains(&id.into()) || member_accounts.binary_search(&id).is_ok()
    }
}
