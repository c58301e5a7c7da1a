//! A valid membership (M4).

use std::collections::BTreeSet;

use crate::error::Result;
use crate::formats::*;
use crate::quorum::MAX_IMPLEMENTATIONS;

const MAX_VALIDATORS: usize = 2048;
const MAX_TOTAL_STAKE: u128 = 1 << 53;
const MAX_MEMBERS: usize = 4095;
const MAX_ASSETS: usize = 32;

impl Membership {
    pub fn check_validity(&self) -> Result<()> {
        let Parameters { block_interval_ms, min_implementations, quorum_numerator, quorum_denominator } =
            self.parameters;
        ensure!((50..=60_000).contains(&block_interval_ms), "block_interval_ms {block_interval_ms} is out of range");
        ensure!(min_implementations >= 2, "min_implementations {min_implementations} is below 2");
        ensure!(
            2 * u64::from(quorum_numerator) > u64::from(quorum_denominator) && quorum_numerator <= quorum_denominator,
            "implementation_quorum {quorum_numerator}/{quorum_denominator} is out of range"
        );
        ensure!(self.implementations.len() <= MAX_IMPLEMENTATIONS, "there are over 8 implementations");
        for name in &self.implementations {
            let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
            ensure!((1..=32).contains(&name.len()) && name.bytes().all(is_allowed), "invalid implementation {name:?}");
        }
        ensure!(are_distinct(&self.implementations), "two implementations have the same name");
        ensure!(self.validators.len() <= MAX_VALIDATORS, "there are over {MAX_VALIDATORS} validators");
        ensure!((1..=MAX_TOTAL_STAKE).contains(&self.get_total_stake()), "the total stake is 0 or above 2^53");
        for Validator { entry, .. } in &self.validators {
            check_name(&entry.name)?;
            check_name(&entry.operator)?;
            check_address(&entry.address)?;
            self.check_implementation(entry.implementation)?;
        }
        ensure!(are_distinct(self.validators.iter().flat_map(Validator::list_keys)), "a validator key is used twice");
        ensure!(self.can_form_quorum(|_, _| true), "no quorum would be possible");
        self.rules.as_ref().map_or(Ok(()), |rules| rules.check_limits(block_interval_ms))
    }
}

impl Rules {
    fn check_limits(&self, block_interval_ms: u32) -> Result<()> {
        let RuleSettings { version, max_lifetime_ms, window_limit, hold_quota } = self.settings;
        ensure!((2..=4).contains(&version), "rule version {version} is unknown");
        if version == 4 {
            ensure!(
                (2000..=43_200_000).contains(&max_lifetime_ms),
                "max_lifetime_ms {max_lifetime_ms} is out of range"
            );
            ensure!(window_limit >= u64::from(max_lifetime_ms).max(1 << 22), "window_limit {window_limit} is too low");
        } else {
            let lifetime = self.settings.get_lifetime_heights(block_interval_ms);
            ensure!((16..=65_535).contains(&lifetime), "max_lifetime {lifetime} is out of range");
            let share = window_limit / self.settings.get_window_heights(block_interval_ms);
            ensure!(share >= 4096, "a height's share of {share} transactions is below 4096");
            ensure!(!self.has_banking_fields(), "assets and the perimeter need rule version 4");
        }

        ensure!(self.members.len() <= MAX_MEMBERS, "there are over {MAX_MEMBERS} members");
        self.members.iter().try_for_each(|member| check_name(&member.name))?;
        ensure!(are_distinct(self.members.iter().map(|member| &member.name)), "two members have the same name");
        let authorities = self.members.iter().map(|member| member.account).chain(self.list_issuers()).flatten();
        ensure!(are_distinct(authorities.chain([NO_ACCOUNT])), "an account acts twice, or is NO_ACCOUNT");
        let pool_count = self.members.len() as u64 + 1;
        ensure!(u64::from(hold_quota) * pool_count <= 1 << 24, "hold_quota {hold_quota} exceeds the hold table");
        ensure!(!self.is_perimeter_closed || !self.members.is_empty(), "a closed perimeter needs a member");

        ensure!(self.assets.len() <= MAX_ASSETS, "there are over {MAX_ASSETS} assets");
        ensure!(are_distinct(self.assets.iter().map(|asset| &asset.code)), "two assets have the same code");
        ensure!(self.assets.first().is_none_or(|asset| asset.issuer == self.issuer), "asset 0 has another issuer");
        for asset in &self.assets {
            let is_code_valid = (3..=12).contains(&asset.code.len())
                && asset.code.starts_with(|first: char| first.is_ascii_uppercase())
                && asset.code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
            ensure!(is_code_valid && asset.scale <= 18, "invalid asset {:?} with scale {}", asset.code, asset.scale);
        }
        Ok(())
    }
}

fn are_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
}

fn check_name(name: &str) -> Result<()> {
    ensure!((1..=64).contains(&name.len()) && !name.chars().any(char::is_control), "invalid name {name:?}");
    Ok(())
}

fn check_address(address: &str) -> Result<()> {
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(has_port && address.len() <= 255 && !address.chars().any(char::is_control), "invalid address {address:?}");
    Ok(())
}
