//! What makes the settings of rule version 2 acceptable, and the changes to them.

use std::collections::BTreeSet;

use qledger_types::{
    LIFETIME_LIMIT, MAX_BATCH_TRANSACTIONS, MAX_HOLDS, MAX_MEMBERS, Member, MemberId, Membership, NO_ACCOUNT,
    RULE_VERSION, RuleSettings, Rules,
};

use crate::MembershipError;
use crate::membership::{MAX_NAME_BYTES, check_text, require_condition};

/// Fewer heights would let an admitted transaction expire on its way into a block.
const MIN_LIFETIME: u64 = 16;

pub(crate) fn check_rules(membership: &Membership) -> Result<(), MembershipError> {
    let Some(rules) = &membership.rules else { return Ok(()) };
    require_condition((2..=RULE_VERSION).contains(&rules.version), || {
        format!("the rule version is {}, expected 2 to {RULE_VERSION}", rules.version)
    })?;
    let lifetime = u64::from(rules.max_lifetime_ms.div_ceil(membership.parameters.block_interval_ms));
    require_condition((MIN_LIFETIME..=LIFETIME_LIMIT).contains(&lifetime), || {
        format!("max_lifetime_ms is {lifetime} block intervals, expected {MIN_LIFETIME} to {LIFETIME_LIMIT}")
    })?;
    require_condition(membership.get_block_limit() >= MAX_BATCH_TRANSACTIONS as u64, || {
        let (limit, heights) = (rules.window_limit, membership.get_window_heights());
        format!("window_limit is {limit}, expected at least {MAX_BATCH_TRANSACTIONS} for each of {heights} heights")
    })?;
    require_condition(rules.members.len() <= MAX_MEMBERS, || format!("there are over {MAX_MEMBERS} members"))?;
    // Otherwise some members could fill the table, and leave no slot for the others.
    let pool_count = (rules.members.len() as u64).saturating_add(1);
    require_condition(pool_count.saturating_mul(rules.hold_quota.into()) <= MAX_HOLDS, || {
        format!("{pool_count} hold pools with hold_quota {} exceed {MAX_HOLDS} holds; lower it", rules.hold_quota)
    })?;
    let (mut names, mut accounts) = (BTreeSet::new(), BTreeSet::from([NO_ACCOUNT]));
    for Member { name, .. } in &rules.members {
        check_text("member name", name, MAX_NAME_BYTES)?;
        require_condition(names.insert(name), || format!("member name {name:?} is used twice"))?;
    }
    rules.members.iter().filter_map(|member| member.account).chain(rules.issuer).try_for_each(|account| {
        require_condition(accounts.insert(account), || {
            format!("account {account} is reserved, or already acts for a member or the issuer")
        })
    })
}

pub(crate) fn set_rules(membership: &mut Membership, settings: RuleSettings) -> Result<(), MembershipError> {
    let current_version = membership.get_rule_version();
    require_condition(settings.version >= current_version, || {
        format!("the rule version is {}, expected at least the current {current_version}", settings.version)
    })?;
    let RuleSettings { version, max_lifetime_ms, window_limit, hold_quota } = settings;
    let current = membership.rules.take().unwrap_or_default();
    membership.rules = Some(Rules { version, max_lifetime_ms, window_limit, hold_quota, ..current });
    Ok(())
}

pub(crate) fn get_rules_mut(membership: &mut Membership) -> Result<&mut Rules, MembershipError> {
    let message = "members and an issuer need rule version 2; see `qledger upgrade`";
    membership.rules.as_mut().ok_or_else(|| MembershipError(message.into()))
}

pub(crate) fn set_member(rules: &mut Rules, id: MemberId, member: Member) -> Result<(), MembershipError> {
    let (index, member_count) = (usize::from(id).wrapping_sub(1), rules.members.len());
    require_condition(index <= member_count, || {
        format!("the member id is {id}, expected that of one of the {member_count} members, or the next")
    })?;
    match rules.members.get_mut(index) {
        Some(existing) => *existing = member,
        None => rules.members.push(member),
    }
    Ok(())
}
