//! The options that set the rule version, and its limits, members and issuer.

use anyhow::{Context, Result};
use qledger_types::{AccountId, ChangeAction, Member, Membership, RULE_VERSION, RuleSettings, Rules};

use crate::output::print_line;

const DEFAULT_ACCOUNT_QUOTA: u32 = 2_000_000;

/// Omitted options keep their values.
#[derive(clap::Args, Default)]
pub struct RuleArguments {
    /// How long a unique transaction can stay valid, and its reference is remembered by consensus [initially: 1024000]
    #[arg(long, value_name = "MS")]
    max_lifetime_ms: Option<u32>,
    /// The most transactions within one lifetime. It bounds memory and the size of a block [initially: 67108864]
    #[arg(long, value_name = "COUNT")]
    window_limit: Option<u64>,
    /// The most open holds of one member [initially: 250000]
    #[arg(long, value_name = "COUNT")]
    hold_quota: Option<u32>,
}

impl RuleArguments {
    /// Keeps the version, the members and the issuer of `current`.
    pub fn override_rules(&self, current: Rules) -> Rules {
        Rules {
            max_lifetime_ms: self.max_lifetime_ms.unwrap_or(current.max_lifetime_ms),
            window_limit: self.window_limit.unwrap_or(current.window_limit),
            hold_quota: self.hold_quota.unwrap_or(current.hold_quota),
            ..current
        }
    }

    /// Keeps the rule version, unless it is 1, which has no limits.
    pub fn build_settings(&self, membership: &Membership) -> RuleSettings {
        let initial = Rules::from_block_interval(membership.parameters.block_interval_ms);
        self.override_rules(membership.rules.clone().unwrap_or(initial)).get_settings()
    }
}

#[derive(clap::Args)]
pub struct GenesisRuleArguments {
    /// The version of the execution rules. A lower one is for executors that implement no later one [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(RULE_VERSION)))]
    pub rule_version: Option<u16>,
    #[command(flatten)]
    pub limits: RuleArguments,
}

impl GenesisRuleArguments {
    pub fn build_rules(&self, default_version: u16, block_interval_ms: Option<u32>) -> Option<Rules> {
        let initial = block_interval_ms.map_or_else(Rules::default, Rules::from_block_interval);
        let version = self.rule_version.unwrap_or(default_version);
        (version > 1).then(|| self.limits.override_rules(Rules { version, ..initial }))
    }
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// A new name registers a member, and a known one changes it
    name: String,
    /// The account whose key acts for the member. It must belong to no other member
    #[arg(long, value_name = "ID")]
    account: Option<AccountId>,
    /// Let no account act for the member
    #[arg(long, conflicts_with = "account")]
    suspend: bool,
    /// The most accounts that the member can open [initially: 2000000]
    #[arg(long, value_name = "COUNT")]
    account_quota: Option<u32>,
}

impl MemberArguments {
    pub fn build_action(&self, membership: &Membership) -> Result<ChangeAction> {
        let members = membership.rules.as_ref().map_or(&[][..], |rules| &rules.members);
        let index = members.iter().position(|member| member.name == self.name).unwrap_or(members.len());
        let current = members.get(index);
        let account = match (self.suspend, self.account) {
            (true, _) => None,
            (false, None) => current.context("a new member needs --account")?.account,
            (false, account) => account,
        };
        let account_quota =
            self.account_quota.or(current.map(|member| member.account_quota)).unwrap_or(DEFAULT_ACCOUNT_QUOTA);
        let member = Member { name: self.name.clone(), account, account_quota };
        Ok(ChangeAction::SetMember { id: (index + 1).try_into()?, member })
    }
}

pub fn describe_settings(settings: &RuleSettings) -> String {
    let RuleSettings { version, max_lifetime_ms, window_limit, hold_quota } = settings;
    format!(
        "rule version {version}, max_lifetime_ms {max_lifetime_ms}, window_limit {window_limit}, hold_quota {hold_quota}"
    )
}

pub fn describe_authority(account: Option<AccountId>) -> String {
    account.map_or_else(|| "no account".into(), |id| format!("account {id}"))
}

pub fn describe_member(member: &Member) -> String {
    format!("{:?}, with {} and account_quota {}", member.name, describe_authority(member.account), member.account_quota)
}

pub fn print_rules(membership: &Membership) {
    let Some(rules) = &membership.rules else { return print_line!("\nThe chain runs rule version 1.") };
    print_line!("\nThe chain runs {}.", describe_settings(&rules.get_settings()));
    print_line!("The issuer has {}.", describe_authority(rules.issuer));
    for (id, member) in (1..).zip(&rules.members) {
        print_line!("Member {id} is {}.", describe_member(member));
    }
}
