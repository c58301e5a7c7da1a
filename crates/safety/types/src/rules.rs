//! The chain's settings from rule version 2 on (V10).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::extended_list::{decode_extended_list, encode_extended_list};
use crate::{AccountId, Asset, AssetId, ImplementationSet, MAX_ASSETS, NO_ACCOUNT};

/// The newest version of the execution rules that this build implements.
pub const RULE_VERSION: u16 = 4;
/// The first rule version whose bodies have a creation time.
pub const ORDER_RULE_VERSION: u16 = 4;
/// The values of `max_lifetime_ms` from rule version 4 on. The window then has fewer than `MAX_OPEN_BUCKETS` seconds.
pub const ORDER_LIFETIMES_MS: std::ops::RangeInclusive<u32> = 2000..=12 * 3_600_000;
pub const MAX_MEMBERS: usize = 4095;
pub const MAX_VERSION_2_BLOCK_TRANSACTIONS: u64 = 245_760;
/// The most expired holds that one block releases.
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;

/// One plus an index into [`Rules::members`]. Never reused; 0 stands for no member.
pub type MemberId = u16;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// The account whose key acts for the member. Absent while the member is suspended: its accounts then do not pay.
    pub account: Option<AccountId>,
    /// The most accounts that the member can open.
    pub account_quota: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    #[serde(default = "get_omitted_rule_version")]
    pub version: u16,
    /// How long an order stays valid after its creation time: `lifetime_ms` of V38. Before version 4, `max_lifetime` is
    /// this time in block intervals.
    #[serde(default = "get_omitted_lifetime_ms")]
    pub max_lifetime_ms: u32,
    /// The most hashes in the open buckets, or in each of the two windows before version 4. It bounds every node's memory.
    #[serde(default = "get_omitted_window_limit")]
    pub window_limit: u64,
    /// The most open holds of one member, and separately its most batch records.
    pub hold_quota: u32,
    /// The issuer of asset 0: the account whose key funds and defunds members' accounts.
    pub issuer: Option<AccountId>,
    pub members: Vec<Member>,
    /// By asset id, from rule version 4 on. Empty until asset 0 is named. That one's `issuer` is the field above.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<Asset>,
    /// Whether only the accounts that a member has admitted pay and receive (V56).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_perimeter_closed: bool,
}

/// Follows the members, unless both have their defaults, so that earlier memberships keep their hashes.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RulesExtension {
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_ASSETS>")]
    assets: Vec<Asset>,
    is_perimeter_closed: bool,
}

impl BorshSerialize for Rules {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.get_settings(), self.issuer))?;
        let extension = RulesExtension { assets: self.assets.clone(), is_perimeter_closed: self.is_perimeter_closed };
        encode_extended_list(writer, &self.members, (extension != RulesExtension::default()).then_some(extension))
    }
}

impl BorshDeserialize for Rules {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (RuleSettings { version, max_lifetime_ms, window_limit, hold_quota }, issuer, flagged_length) =
            <(_, _, u32)>::deserialize_reader(reader)?;
        let member_count = crate::extended_list::get_list_length(flagged_length);
        if member_count > MAX_MEMBERS {
            return Err(io::Error::other(format!("list length is {member_count}, expected at most {MAX_MEMBERS}")));
        }
        let (members, extension) =
            decode_extended_list(&mut io::Read::chain(&flagged_length.to_le_bytes()[..], reader))?;
        if extension == Some(RulesExtension::default()) {
            return Err(io::Error::other("the extension of the rules is present but empty"));
        }
        let RulesExtension { assets, is_perimeter_closed } = extension.unwrap_or_default();
        Ok(Self { version, max_lifetime_ms, window_limit, hold_quota, issuer, members, assets, is_perimeter_closed })
    }
}

/// The chain id of a genesis file that omits `version` depends on this value, as does the replay of a dispute export.
fn get_omitted_rule_version() -> u16 {
    2
}

/// The chain id of a genesis file that omits `max_lifetime_ms` depends on this value. It is the default before version 4.
fn get_omitted_lifetime_ms() -> u32 {
    1_024_000
}

/// The chain id of a genesis file that omits `window_limit` depends on this value.
fn get_omitted_window_limit() -> u64 {
    1 << 27
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            version: RULE_VERSION,
            // These two sustain 111,848 transfers/s (`journal/default-limits.md`).
            max_lifetime_ms: 300_000,
            window_limit: 1 << 26,
            hold_quota: 250_000,
            issuer: None,
            members: Vec::new(),
            assets: Vec::new(),
            is_perimeter_closed: false,
        }
    }
}

/// The part of [`Rules`] that one change sets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSettings {
    pub version: u16,
    pub max_lifetime_ms: u32,
    pub window_limit: u64,
    pub hold_quota: u32,
}

/// What a validator announces about its swap and its possible targets. It is unsigned, so only reports and tools use it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SwapState {
    pub validator: crate::ValidatorId,
    /// The unrecorded or standing swap that its next vote carries.
    pub declaration: Option<crate::Declaration>,
    /// The implementations whose current build has contradicted a certificate on its node.
    pub contradicted: ImplementationSet,
    /// Its cross-checks that have reproduced no recent certified result, nor executed the block of a halt.
    #[serde(default)]
    pub unhealthy: ImplementationSet,
    /// The implementations whose program on its node does not start or lacks the chain's rule version.
    pub unusable: ImplementationSet,
    /// It follows the chain, and only its executor keeps it from voting.
    #[serde(default)]
    pub needs_only_swap: bool,
}

impl Rules {
    /// The defaults of `version`. Before version 4, blocks below 63 ms shorten the lifetime, so that each height's share
    /// of `window_limit` is a full batch.
    pub fn from_version(version: u16, block_interval_ms: u32) -> Self {
        let mut rules = Self { version, ..Self::default() };
        if version < ORDER_RULE_VERSION {
            let max_heights = (rules.window_limit / crate::MAX_BATCH_TRANSACTIONS as u64) as u32;
            rules.max_lifetime_ms = get_omitted_lifetime_ms().min(block_interval_ms.saturating_mul(max_heights));
        }
        rules
    }

    pub fn get_settings(&self) -> RuleSettings {
        let Self { version, max_lifetime_ms, window_limit, hold_quota, .. } = *self;
        RuleSettings { version, max_lifetime_ms, window_limit, hold_quota }
    }

    pub fn get_member(&self, id: MemberId) -> Option<&Member> {
        self.members.get(usize::from(id).checked_sub(1)?)
    }

    /// By asset id. Asset 0 exists also while it has no name.
    pub fn list_issuers(&self) -> impl Iterator<Item = Option<AccountId>> {
        std::iter::once(self.issuer).chain(self.assets.iter().skip(1).map(|asset| asset.issuer))
    }

    pub fn find_asset(&self, code: &str) -> Option<AssetId> {
        (0..).zip(&self.assets).find(|(_, asset)| asset.code == code).map(|(id, _)| id)
    }

    pub fn compute_max_lifetime(&self, block_interval_ms: u32) -> u16 {
        u16::try_from(self.max_lifetime_ms.div_ceil(block_interval_ms.max(1)).max(1)).unwrap_or(u16::MAX)
    }

    /// `elapsed_ms` is the block's time less its parent's.
    pub fn build_block_settings(&self, block_interval_ms: u32, elapsed_ms: u64) -> BlockSettings {
        let window = if self.version >= ORDER_RULE_VERSION {
            // A longer gap is a halt or a clock jump, which must not expire the backlog.
            let counted_ms = elapsed_ms.min((4 * u64::from(block_interval_ms)).max(1000));
            let max_floor_step_ms = u32::try_from(counted_ms * 5 / 4).unwrap_or(u32::MAX);
            let Self { max_lifetime_ms: lifetime_ms, window_limit, .. } = *self;
            WindowSettings::Floor { lifetime_ms, max_floor_step_ms, window_limit }
        } else {
            WindowSettings::Expiry { max_lifetime: self.compute_max_lifetime(block_interval_ms).into() }
        };
        let encode_member = |member: &Member| (member.account.unwrap_or(NO_ACCOUNT), member.account_quota);
        BlockSettings {
            rule_version: self.version,
            window,
            hold_quota: self.hold_quota,
            issuer: self.issuer.unwrap_or(NO_ACCOUNT),
            members: self.members.iter().map(encode_member).collect(),
            other_issuers: self.list_issuers().skip(1).map(|issuer| issuer.unwrap_or(NO_ACCOUNT)).collect(),
            is_perimeter_closed: self.is_perimeter_closed,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum WindowSettings {
    /// Rule versions 2 and 3, in heights (V10).
    Expiry { max_lifetime: u32 },
    /// Rule version 4 (V38).
    Floor { lifetime_ms: u32, max_floor_step_ms: u32, window_limit: u64 },
}

/// Its Borsh encoding is that part of an execute request (X9, X11).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSettings {
    /// It selects the type of the request (X10), and is no part of its payload.
    #[serde(default = "get_omitted_rule_version")]
    pub rule_version: u16,
    #[serde(flatten)]
    pub window: WindowSettings,
    pub hold_quota: u32,
    pub issuer: AccountId,
    /// Each member's account and account quota.
    pub members: Vec<(AccountId, u32)>,
    /// Those of the assets from 1 on (V56).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_issuers: Vec<AccountId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_perimeter_closed: bool,
}

impl BorshSerialize for BlockSettings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.window {
            WindowSettings::Expiry { max_lifetime } => {
                borsh::to_writer(writer, &(max_lifetime, self.hold_quota, self.issuer, &self.members))
            }
            WindowSettings::Floor { lifetime_ms, max_floor_step_ms, window_limit } => {
                borsh::to_writer(&mut *writer, &(lifetime_ms, max_floor_step_ms, window_limit, self.hold_quota))?;
                let counts = [self.is_perimeter_closed.into(), 1 + self.other_issuers.len(), self.members.len()];
                let members = self.members.iter().flat_map(|&(account, quota)| [account, quota]);
                let mut words = counts.map(|count| count as u32).into_iter().chain(self.list_issuers()).chain(members);
                words.try_for_each(|word| writer.write_all(&word.to_le_bytes()))
            }
        }
    }
}

impl BlockSettings {
    /// By asset id.
    pub fn list_issuers(&self) -> impl Iterator<Item = AccountId> {
        std::iter::once(self.issuer).chain(self.other_issuers.iter().copied())
    }

    /// F13: the block that records a restart raises the floor to the start of its own second, so that every order of an
    /// earlier second gets its receipt from the kept blocks, or a proof of absence.
    pub fn void_earlier_orders(&mut self, time_ms: u64) {
        if let WindowSettings::Floor { lifetime_ms, max_floor_step_ms, .. } = &mut self.window {
            (*lifetime_ms, *max_floor_step_ms) = ((time_ms % 1000) as u32, u32::MAX);
        }
    }

    /// Reads the settings of an execute request of `rule_version`.
    pub fn read_request(rule_version: u16, reader: &mut impl io::Read) -> io::Result<Self> {
        if rule_version < ORDER_RULE_VERSION {
            let (max_lifetime, hold_quota, issuer, members) = BorshDeserialize::deserialize_reader(reader)?;
            let (window, other_issuers) = (WindowSettings::Expiry { max_lifetime }, Vec::new());
            return Ok(Self {
                rule_version,
                window,
                hold_quota,
                issuer,
                members,
                other_issuers,
                is_perimeter_closed: false,
            });
        }
        let (lifetime_ms, max_floor_step_ms, window_limit, hold_quota) = BorshDeserialize::deserialize_reader(reader)?;
        let [perimeter_flag, issuer_count, member_count, issuer] = <[u32; 4]>::deserialize_reader(reader)?;
        if perimeter_flag > 1 || !(1..=MAX_ASSETS as u32).contains(&issuer_count) {
            let message =
                format!("is_perimeter_closed {perimeter_flag} or issuer_count {issuer_count} is out of range");
            return Err(io::Error::other(message));
        }
        Ok(Self {
            rule_version,
            window: WindowSettings::Floor { lifetime_ms, max_floor_step_ms, window_limit },
            hold_quota,
            issuer,
            other_issuers: (1..issuer_count).map(|_| u32::deserialize_reader(reader)).collect::<Result<_, _>>()?,
            members: (0..member_count)
                .map(|_| BorshDeserialize::deserialize_reader(reader))
                .collect::<Result<_, _>>()?,
            is_perimeter_closed: perimeter_flag == 1,
        })
    }
}
