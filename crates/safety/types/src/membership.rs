//! The registry: who validates (membership), and what changes with every block (progress).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::extended_list::{decode_extended_list, encode_extended_list};
use crate::{
    ApprovedRestart, BlockSettings, Hash, HashTag, Height, ImplementationId, Incarnation, LaneTip,
    MAX_BATCH_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS, MAX_LIFETIME, MAX_VERSION_2_BLOCK_TRANSACTIONS, ORDER_RULE_VERSION,
    PublicKey, Rules, ValidatorId,
};

/// Includes removed validators, whose ids are never reused.
pub const MAX_VALIDATORS: usize = 2048;
pub const MAX_IMPLEMENTATIONS: usize = 8;
/// Keeps every stake exact as a JSON number.
pub const MAX_TOTAL_STAKE: u64 = 1 << 53;

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Fraction {
    pub numerator: u32,
    pub denominator: u32,
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub block_interval_ms: u32,
    /// How many implementations must agree (Q2).
    pub min_implementations: u8,
    /// The share of its own stake with which an implementation agrees (Q2).
    pub implementation_quorum: Fraction,
}

impl Default for Parameters {
    fn default() -> Self {
        let implementation_quorum = Fraction { numerator: 2, denominator: 3 };
        Self { block_interval_ms: 1000, min_implementations: 3, implementation_quorum }
    }
}

/// What an operator states about a validator, in genesis or when it joins.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    pub name: String,
    pub operator: String,
    /// Signs declarations, rotations and changes. The node never holds it.
    pub operator_key: PublicKey,
    /// Signs votes, proposals and batches, and authenticates the node's connections.
    pub key: PublicKey,
    /// The mesh listener, as `host:port`.
    pub address: String,
    /// Zero for a removed validator.
    pub stake: u64,
    pub implementation: ImplementationId,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Validator {
    pub entry: ValidatorEntry,
    /// The sequence number of the last recorded declaration.
    pub declaration_sequence: u64,
    /// The keys before each rotation. Evidence signed with them stays valid.
    pub former_keys: Vec<PublicKey>,
    /// The number of recorded rotations.
    pub rotation_count: u64,
    pub has_double_proposal: bool,
    pub has_double_vote: bool,
    /// Evidence at or below this height was pardoned.
    pub pardoned_height: Height,
}

impl Validator {
    pub fn new(entry: ValidatorEntry) -> Self {
        Self {
            entry,
            declaration_sequence: 0,
            former_keys: Vec::new(),
            rotation_count: 0,
            has_double_proposal: false,
            has_double_vote: false,
            pardoned_height: 0,
        }
    }

    /// A jailed validator votes, but does not propose.
    pub fn is_jailed(&self) -> bool {
        self.has_double_proposal || self.has_double_vote
    }
}

impl std::ops::Deref for Validator {
    type Target = ValidatorEntry;

    fn deref(&self) -> &ValidatorEntry {
        &self.entry
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// Grows by one with every block that changes the membership.
    pub epoch: u64,
    /// The number of recorded governance changes.
    pub change_count: u64,
    pub parameters: Parameters,
    pub implementations: Vec<String>,
    pub validators: Vec<Validator>,
    /// Absent under rule version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<Rules>,
    /// The latest restart. Absent in incarnation 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart: Option<Box<ApprovedRestart>>,
}

/// Set in the encoded `epoch` if `rules` follows, so that memberships without rules keep their hashes.
const RULES_FLAG: u64 = 1 << 63;
/// The same for `restart`, which follows `rules`.
const RESTART_FLAG: u64 = 1 << 62;
const EPOCH_MASK: u64 = RESTART_FLAG - 1;

impl BorshSerialize for Membership {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, change_count, parameters, implementations, validators, rules, restart } = self;
        // An epoch from JSON is unchecked, and must not imitate the flag.
        let flagged_epoch = (*epoch).min(EPOCH_MASK)
            | rules.as_ref().map_or(0, |_| RULES_FLAG)
            | restart.as_ref().map_or(0, |_| RESTART_FLAG);
        borsh::to_writer(&mut *writer, &(flagged_epoch, change_count, parameters, implementations, validators))?;
        rules.iter().try_for_each(|rules| borsh::to_writer(&mut *writer, rules))?;
        restart.iter().try_for_each(|restart| borsh::to_writer(&mut *writer, restart))
    }
}

impl BorshDeserialize for Membership {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (flagged_epoch, change_count, parameters, implementations, validators): (u64, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let rules = (flagged_epoch & RULES_FLAG != 0).then(|| Rules::deserialize_reader(reader)).transpose()?;
        let restart = (flagged_epoch & RESTART_FLAG != 0).then(|| Box::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            epoch: flagged_epoch & EPOCH_MASK,
            change_count,
            parameters,
            implementations,
            validators,
            rules,
            restart,
        })
    }
}

impl Membership {
    pub fn get_incarnation(&self) -> Incarnation {
        self.restart.as_ref().map_or(0, |restart| restart.manifest.incarnation)
    }

    /// The first height of the incarnation, or 0 before any restart. Up to it, a discarded branch has certificates too.
    pub fn get_restart_height(&self) -> Height {
        self.restart.as_ref().map_or(0, |restart| restart.manifest.get_first_height())
    }

    /// The membership that votes on the first block of `restart`, if `self` is the one that its base commits to.
    pub fn with_restart(&self, restart: &ApprovedRestart) -> Self {
        Self { restart: Some(Box::new(restart.clone())), ..self.clone() }
    }

    pub fn get_rule_version(&self) -> u16 {
        self.rules.as_ref().map_or(1, |rules| rules.version)
    }

    /// In heights, for bodies of version 2. `None` under rule version 1, which has none.
    pub fn get_max_lifetime(&self) -> Option<u16> {
        self.rules.as_ref().map(|rules| rules.compute_max_lifetime(self.parameters.block_interval_ms))
    }

    /// The lifetime in block intervals, with a minimum that leaves short lifetimes room for a backlog. Before rule
    /// version 4 it is the most heights for which a transaction can stay executable, or in the replay window.
    pub fn get_window_heights(&self) -> u64 {
        let lifetime_ms = self.rules.as_ref().map_or(0, |rules| rules.max_lifetime_ms);
        let min_heights = if self.get_rule_version() >= ORDER_RULE_VERSION { 256 } else { MAX_LIFETIME };
        u64::from(lifetime_ms.div_ceil(self.parameters.block_interval_ms.max(1))).max(min_heights)
    }

    /// One height's share of `window_limit`, and at least a full batch from rule version 4 on. It is the limit of a
    /// block only without the burst pool: see [`Registry::get_block_limit`].
    pub fn get_block_limit(&self) -> u64 {
        self.rules.as_ref().map_or(MAX_BLOCK_TRANSACTIONS as u64, |rules| {
            let min_limit = if rules.version >= ORDER_RULE_VERSION { MAX_BATCH_TRANSACTIONS as u64 } else { 0 };
            (rules.window_limit / self.get_window_heights()).clamp(min_limit, MAX_VERSION_2_BLOCK_TRANSACTIONS)
        })
    }

    /// What executors are told with a block whose time is `time_ms`. `None` under rule version 1.
    pub fn build_block_settings(
        &self,
        parent_time_ms: u64,
        time_ms: u64,
        records_restart: bool,
    ) -> Option<BlockSettings> {
        let elapsed_ms = time_ms.saturating_sub(parent_time_ms);
        let mut settings = self.rules.as_ref()?.build_block_settings(self.parameters.block_interval_ms, elapsed_ms);
        if records_restart {
            settings.void_earlier_orders(time_ms);
        }
        Some(settings)
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::Membership, self)
    }

    pub fn sum_stake(&self) -> u64 {
        self.validators.iter().map(|validator| validator.stake).sum()
    }

    /// Every id must be an index of `validators`.
    pub fn sum_validator_stakes(&self, ids: impl IntoIterator<Item = ValidatorId>) -> u64 {
        ids.into_iter().map(|id| self.validators[usize::from(id)].stake).sum()
    }

    /// Returns `None` for an unknown or removed validator.
    pub fn get_active(&self, id: ValidatorId) -> Option<&Validator> {
        self.validators.get(usize::from(id)).filter(|validator| validator.stake > 0)
    }

    pub fn list_active(&self) -> impl Iterator<Item = (ValidatorId, &Validator)> + Clone {
        (0..).zip(&self.validators).filter(|(_, validator)| validator.stake > 0)
    }

    pub fn find_by_key(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.list_active().find(|(_, validator)| validator.key == *key).map(|(id, _)| id)
    }

    pub fn find_implementation(&self, name: &str) -> Option<ImplementationId> {
        (0..).zip(&self.implementations).find(|(_, candidate)| *candidate == name).map(|(id, _)| id)
    }
}

/// Keeps a proposer that missed its round out of the first rounds for a while.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Penalty {
    pub miss_count: u8,
    pub until_height: Height,
}

/// Both lists are indexed by validator id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Progress {
    pub lane_tips: Vec<LaneTip>,
    pub penalties: Vec<Penalty>,
    /// The transactions that the burst pool lacks. Absent before consensus version 2.
    pub burst_usage: Option<u64>,
    /// Each validator's double votes at or below this height are no evidence. Empty before rule version 3.
    pub excused_heights: BTreeMap<ValidatorId, Height>,
    /// The blocks below the one that commits to this progress. Absent before rule version 4.
    pub ancestors: Option<crate::Accumulator>,
    /// The recorded actions that are not in effect yet, oldest first (C34).
    pub staged: Vec<crate::StagedAction>,
}

/// Precedes the accumulator, at the start of the encoding. No list of lane tips has this length.
const ACCUMULATOR_MARKER: [u8; 4] = [0xFF; 4];
/// The same for `staged`, which follows the accumulator unless it is empty.
const STAGED_MARKER: [u8; 4] = [0xFE, 0xFF, 0xFF, 0xFF];

impl BorshSerialize for Progress {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.ancestors
            .iter()
            .try_for_each(|ancestors| borsh::to_writer(&mut *writer, &(ACCUMULATOR_MARKER, ancestors)))?;
        if !self.staged.is_empty() {
            borsh::to_writer(&mut *writer, &(STAGED_MARKER, &self.staged))?;
        }
        let excused_heights = Some(&self.excused_heights).filter(|heights| !heights.is_empty());
        encode_extended_list(writer, &self.lane_tips, excused_heights)?;
        encode_extended_list(writer, &self.penalties, self.burst_usage)
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut prefix, mut ancestors) = (<[u8; 4]>::deserialize_reader(reader)?, None);
        if prefix == ACCUMULATOR_MARKER {
            ancestors = Some(crate::Accumulator::deserialize_reader(reader)?);
            prefix = <[u8; 4]>::deserialize_reader(reader)?;
        }
        let mut staged = Vec::new();
        if prefix == STAGED_MARKER {
            staged = crate::decode_bounded_list::<_, _, { MAX_VALIDATORS + 1 }>(reader)?;
            if staged.is_empty() {
                return Err(io::Error::other("the list of staged actions is present but empty"));
            }
            prefix = <[u8; 4]>::deserialize_reader(reader)?;
        }
        let (lane_tips, excused_heights) = decode_extended_list(&mut io::Read::chain(&prefix[..], &mut *reader))?;
        let (penalties, burst_usage) = decode_extended_list(reader)?;
        Ok(Self {
            lane_tips,
            penalties,
            burst_usage,
            excused_heights: excused_heights.unwrap_or_default(),
            ancestors,
            staged,
        })
    }
}

impl Progress {
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::Progress, self)
    }
}

/// Governs one height. The previous height's header commits to it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    pub membership: Arc<Membership>,
    pub progress: Progress,
}
