//! The chain's settings from rule version 2 on (V10).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, ImplementationSet, NO_ACCOUNT};

/// The newest version of the execution rules that this build implements.
pub const RULE_VERSION: u16 = 3;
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
    /// The account whose key acts for the member. Absent while the member is suspended.
    pub account: Option<AccountId>,
    /// The most accounts that the member can open.
    pub account_quota: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    #[serde(default = "get_omitted_rule_version")]
    pub version: u16,
    /// `max_lifetime` is this time in block intervals, so that shorter blocks do not shorten it.
    pub max_lifetime_ms: u32,
    /// The most hashes in the replay window, and in the payment window. It bounds every node's memory.
    #[serde(default = "get_omitted_window_limit")]
    pub window_limit: u64,
    /// The most open holds of one member.
    pub hold_quota: u32,
    /// The account whose key funds and defunds members' accounts.
    pub issuer: Option<AccountId>,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_MEMBERS>")]
    pub members: Vec<Member>,
}

/// The chain id of a genesis file that omits `version` depends on this value, as does the replay of a dispute export.
fn get_omitted_rule_version() -> u16 {
    2
}

/// The chain id of a genesis file that omits `window_limit` depends on this value.
fn get_omitted_window_limit() -> u64 {
    1 << 27
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            version: RULE_VERSION,
            max_lifetime_ms: 1_024_000,
            // Full windows then fit a 16 GiB validator with 40 million accounts and two executors.
            window_limit: 1 << 26,
            hold_quota: 250_000,
            issuer: None,
            members: Vec::new(),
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

/// A node's announcement that it implements `rule_version`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RuleSupport {
    pub rule_version: u16,
    /// Its primary and cross-check executors, including those that it would start on demand.
    pub running: ImplementationSet,
    /// Those of them that implement that version, and are ready or not started.
    pub supporting: ImplementationSet,
}

/// What a validator announces about its swap and its possible targets. It is unsigned, so only reports and tools use it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SwapState {
    pub validator: crate::ValidatorId,
    /// The unrecorded or standing swap that its next vote carries.
    pub declaration: Option<crate::Declaration>,
    /// The implementations that it has seen contradicted, since it replaced their program.
    pub contradicted: ImplementationSet,
    /// The implementations whose program on its node does not start or lacks the chain's rule version.
    pub unusable: ImplementationSet,
    /// It follows the chain, and only its executor keeps it from voting.
    #[serde(default)]
    pub needs_only_swap: bool,
}

/// A validator that votes, or an observer that has caught up and would vote if a change added it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadyNode {
    pub key: crate::PublicKey,
    /// The swap that its next vote carries.
    pub declaration: Option<crate::Declaration>,
    /// Announced only while the chain runs older rules.
    pub rule_support: Option<RuleSupport>,
    /// The implementations that it could not vote or cross-check with, because their program does not start or lacks
    /// the chain's rule version.
    #[serde(default)]
    pub unusable: ImplementationSet,
}

impl Rules {
    /// The defaults. Below 63 ms, the lifetime is shortened so that each block can hold a full batch.
    pub fn from_block_interval(block_interval_ms: u32) -> Self {
        let rules = Self::default();
        let max_heights = (rules.window_limit / crate::MAX_BATCH_TRANSACTIONS as u64) as u32;
        Self { max_lifetime_ms: rules.max_lifetime_ms.min(block_interval_ms.saturating_mul(max_heights)), ..rules }
    }

    pub fn get_settings(&self) -> RuleSettings {
        let Self { version, max_lifetime_ms, window_limit, hold_quota, .. } = *self;
        RuleSettings { version, max_lifetime_ms, window_limit, hold_quota }
    }

    pub fn get_member(&self, id: MemberId) -> Option<&Member> {
        self.members.get(usize::from(id).checked_sub(1)?)
    }

    pub fn compute_max_lifetime(&self, block_interval_ms: u32) -> u16 {
        u16::try_from(self.max_lifetime_ms.div_ceil(block_interval_ms.max(1)).max(1)).unwrap_or(u16::MAX)
    }

    pub fn build_block_settings(&self, block_interval_ms: u32) -> BlockSettings {
        let encode_member = |member: &Member| (member.account.unwrap_or(NO_ACCOUNT), member.account_quota);
        BlockSettings {
            rule_version: self.version,
            max_lifetime: self.compute_max_lifetime(block_interval_ms).into(),
            hold_quota: self.hold_quota,
            issuer: self.issuer.unwrap_or(NO_ACCOUNT),
            members: self.members.iter().map(encode_member).collect(),
        }
    }
}

/// Its Borsh encoding is that part of an execute request (X9).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockSettings {
    /// It selects the type of the request (X10), and is no part of its payload.
    #[borsh(skip)]
    #[serde(default = "get_omitted_rule_version")]
    pub rule_version: u16,
    pub max_lifetime: u32,
    pub hold_quota: u32,
    pub issuer: AccountId,
    /// Each member's account and account quota.
    pub members: Vec<(AccountId, u32)>,
}
