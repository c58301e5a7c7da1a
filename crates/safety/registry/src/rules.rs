//! What makes the rule settings acceptable, and the changes to them.

use std::collections::BTreeSet;

use qledger_types::{
    AccountId, Asset, AssetId, LIFETIME_LIMIT, MAX_ASSET_SCALE, MAX_ASSETS, MAX_BATCH_TRANSACTIONS, MAX_HOLDS,
    MAX_MEMBERS, Member, MemberId, Membership, NO_ACCOUNT, ORDER_LIFETIMES_MS, ORDER_RULE_VERSION, RULE_VERSION,
    RuleSettings, Rules,
};

use crate::MembershipError;
use crate::membership::{MAX_NAME_BYTES, check_text, require_condition};

/// Fewer heights would let an admitted transaction expire on its way into a block.
const MIN_LIFETIME: u64 = 16;
/// From rule version 4 on, `window_limit` is at least this and one hash per millisecond of the lifetime. An empty burst
/// pool then refills a full batch within about 8 s, or two blocks.
const MIN_WINDOW_LIMIT: u64 = 1 << 22;

fn check_window(rules: &Rules) -> Result<(), MembershipError> {
    let (lifetime_ms, limit) = (rules.max_lifetime_ms, rules.window_limit);
    require_condition(ORDER_LIFETIMES_MS.contains(&lifetime_ms), || {
        format!(
            "max_lifetime_ms is {lifetime_ms}, expected {} to {}",
            ORDER_LIFETIMES_MS.start(),
            ORDER_LIFETIMES_MS.end()
        )
    })?;
    let min_limit = MIN_WINDOW_LIMIT.max(lifetime_ms.into());
    require_condition(limit >= min_limit, || {
        format!("window_limit is {limit}, expected at least {min_limit} with max_lifetime_ms {lifetime_ms}")
    })
}

/// Rule versions 2 and 3.
fn check_expiry_windows(membership: &Membership, rules: &Rules) -> Result<(), MembershipError> {
    let lifetime = u64::from(rules.max_lifetime_ms.div_ceil(membership.parameters.block_interval_ms));
    require_condition((MIN_LIFETIME..=LIFETIME_LIMIT).contains(&lifetime), || {
        format!("max_lifetime_ms is {lifetime} block intervals, expected {MIN_LIFETIME} to {LIFETIME_LIMIT}")
    })?;
    require_condition(membership.get_block_limit() >= MAX_BATCH_TRANSACTIONS as u64, || {
        let (limit, heights) = (rules.window_limit, membership.get_window_heights());
        format!("window_limit is {limit}, expected at least {MAX_BATCH_TRANSACTIONS} for each of {heights} heights")
    })
}

fn check_banking_rules(rules: &Rules) -> Result<(), MembershipError> {
    let is_used = rules.is_perimeter_closed || !rules.assets.is_empty();
    require_condition(!is_used || rules.version >= ORDER_RULE_VERSION, || {
        format!("assets and a closed perimeter need rule version {ORDER_RULE_VERSION}; see `qledger upgrade`")
    })?;
    require_condition(!rules.is_perimeter_closed || !rules.members.is_empty(), || {
        "a closed perimeter without a member would stop every payment; register the members first".into()
    })?;
    require_condition(rules.assets.len() <= MAX_ASSETS, || format!("there are over {MAX_ASSETS} assets"))?;
    require_condition(rules.assets.first().is_none_or(|asset| asset.issuer == rules.issuer), || {
        "the issuer of asset 0 differs from the field `issuer`".into()
    })?;
    let mut codes = BTreeSet::new();
    rules.assets.iter().try_for_each(|Asset { code, scale, .. }| {
        let is_allowed = |byte: u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        let starts_with_letter = code.starts_with(|first: char| first.is_ascii_uppercase());
        require_condition(
            (3..=12).contains(&code.len()) && starts_with_letter && code.bytes().all(is_allowed),
            || format!("asset code is {code:.40?}, expected a capital letter and 2 to 11 capital letters or digits"),
        )?;
        require_condition(*scale <= MAX_ASSET_SCALE, || {
            format!("the scale of {code} is {scale}, expected 0 to {MAX_ASSET_SCALE}")
        })?;
        require_condition(codes.insert(code), || format!("asset code {code} is used twice"))
    })
}

pub(crate) fn check_rules(membership: &Membership) -> Result<(), MembershipError> {
    let Some(rules) = &membership.rules else { return Ok(()) };
    require_condition((2..=RULE_VERSION).contains(&rules.version), || {
        format!("the rule version is {}, expected 2 to {RULE_VERSION}", rules.version)
    })?;
    if rules.version >= ORDER_RULE_VERSION { check_window(rules) } else { check_expiry_windows(membership, rules) }?;
    check_banking_rules(rules)?;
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
    rules.members.iter().filter_map(|member| member.account).chain(rules.list_issuers().flatten()).try_for_each(
        |account| {
            require_condition(accounts.insert(account), || {
                format!("account {account} is reserved, or already acts for a member or the issuer")
            })
        },
    )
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

pub(crate) fn set_issuer(rules: &mut Rules, issuer: Option<AccountId>) {
    rules.issuer = issuer;
    rules.assets.iter_mut().take(1).for_each(|asset| asset.issuer = issuer);
}

pub(crate) fn set_asset(rules: &mut Rules, id: AssetId, asset: Asset) -> Result<(), MembershipError> {
    let (index, asset_count, issuer) = (usize::from(id), rules.assets.len(), asset.issuer);
    require_condition(index <= asset_count, || {
        format!("the asset id is {id}, expected that of one of the {asset_count} named assets, or the next")
    })?;
    match rules.assets.get_mut(index) {
        Some(Asset { code, scale, issuer }) => {
            // Another code or scale would change the value of every balance.
            require_condition((&*code, *scale) == (&asset.code, asset.scale), || {
                format!("asset {id} is {code} with scale {scale}, and neither can change")
            })?;
            *issuer = asset.issuer;
        }
        None => rules.assets.push(asset),
    }
    if id == 0 {
        set_issuer(rules, issuer);
    }
    Ok(())
}
