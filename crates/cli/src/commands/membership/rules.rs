//! The options that set the rule version, and its limits, members, assets and issuers.

use anyhow::{Context, Result};
use qledger_types::{
    AccountId, Asset, ChangeAction, Member, Membership, ORDER_LIFETIMES_MS, ORDER_RULE_VERSION, Parameters,
    RULE_VERSION, RuleSettings, Rules,
};

use crate::output::print_line;

const DEFAULT_ACCOUNT_QUOTA: u32 = 2_000_000;

/// Omitted options keep their values.
#[derive(clap::Args, Default)]
pub struct RuleArguments {
    /// How long an order stays valid after its creation time, from 2000 to 43200000 [initially: 300000]
    #[arg(long, value_name = "MS")]
    max_lifetime_ms: Option<u32>,
    /// The most transactions within one lifetime. It bounds memory and the size of a block [initially: 67108864]
    #[arg(long, value_name = "COUNT")]
    window_limit: Option<u64>,
    /// The most open holds of one member, and separately its most batch records [initially: 250000]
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
        self.build_upgrade(membership, membership.rules.as_ref().map_or(RULE_VERSION, |rules| rules.version))
    }

    /// Keeps the current limits, except for a lifetime that `version` does not allow.
    pub fn build_upgrade(&self, membership: &Membership, version: u16) -> RuleSettings {
        let initial = Rules::from_version(version, membership.parameters.block_interval_ms);
        let mut rules = Rules { version, ..membership.rules.clone().unwrap_or(initial) };
        if version >= ORDER_RULE_VERSION {
            rules.max_lifetime_ms = rules.max_lifetime_ms.clamp(*ORDER_LIFETIMES_MS.start(), *ORDER_LIFETIMES_MS.end());
        }
        self.override_rules(rules).get_settings()
    }
}

#[derive(clap::Args)]
pub struct GenesisRuleArguments {
    /// The version of the execution rules. A lower one is for executors that implement no later one [default: 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(RULE_VERSION)))]
    pub rule_version: Option<u16>,
    #[command(flatten)]
    pub limits: RuleArguments,
}

impl GenesisRuleArguments {
    pub fn build_rules(&self, default_version: u16, block_interval_ms: Option<u32>) -> Option<Rules> {
        let block_interval_ms = block_interval_ms.unwrap_or(Parameters::default().block_interval_ms);
        let version = self.rule_version.unwrap_or(default_version);
        (version > 1).then(|| self.limits.override_rules(Rules::from_version(version, block_interval_ms)))
    }
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// A new name registers a member, and a known one changes it
    name: String,
    /// The account whose key acts for the member. It must belong to no other member
    #[arg(long, value_name = "ID")]
    account: Option<AccountId>,
    /// Stop every payment from its accounts, and let no account act for it. --account restores it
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

#[derive(clap::Args)]
pub struct AssetArguments {
    /// A new code, such as EUR, registers an asset, and a known one changes its issuer
    code: String,
    /// The number of decimals of a new asset. Like the code, it can never change
    #[arg(long, value_name = "N")]
    scale: Option<u8>,
    /// The account whose key funds the asset's accounts and sets their credit. It must belong to no member
    #[arg(long, value_name = "ID")]
    issuer: Option<AccountId>,
    /// Let no account act for its issuer
    #[arg(long, conflicts_with = "issuer")]
    suspend: bool,
}

impl AssetArguments {
    pub fn build_action(&self, membership: &Membership) -> Result<ChangeAction> {
        let rules = membership.rules.as_ref().context("assets need rule version 4; see `qledger upgrade`")?;
        let index = rules.find_asset(&self.code).map_or(rules.assets.len(), usize::from);
        let scale = self.scale.or(rules.assets.get(index).map(|asset| asset.scale));
        let issuer = self.issuer.or(rules.list_issuers().nth(index).flatten()).filter(|_| !self.suspend);
        let asset = Asset { code: self.code.clone(), scale: scale.context("a new asset needs --scale")?, issuer };
        Ok(ChangeAction::SetAsset { id: index.try_into()?, asset })
    }
}

pub fn describe_asset(Asset { code, scale, issuer }: &Asset) -> String {
    format!("{code:?}, with scale {scale} and {} as its issuer", describe_authority(*issuer))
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
    for (id, asset) in rules.assets.iter().enumerate() {
        print_line!("Asset {id} is {}.", describe_asset(asset));
    }
    if rules.version >= ORDER_RULE_VERSION {
        let (state, payers) = if rules.is_perimeter_closed { ("closed", "only admitted") } else { ("open", "all") };
        print_line!("The perimeter is {state}: {payers} accounts can pay and receive.");
    }
}
