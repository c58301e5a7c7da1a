//! The genesis document, whose hash is the chain id.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ChainTip, Domain, ExecutionResult, Hash, HashTag, LaneTip, Membership, Parameters, Penalty, Progress, Registry,
    Rules, Signable, Validator, ValidatorEntry,
};

/// The first version of a genesis with `rules`. One of version 1 has none.
pub const FIRST_GENESIS_VERSION_WITH_RULES: u16 = 2;
/// The version of a new genesis with `rules`. Its chain starts with consensus version 2.
pub const GENESIS_VERSION: u16 = 3;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u16,
    pub network_name: String,
    pub time_ms: u64,
    /// The root of the state at height 0.
    pub state_root: Hash,
    pub account_count: u64,
    pub parameters: Parameters,
    pub implementations: Vec<String>,
    pub validators: Vec<ValidatorEntry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<Rules>,
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, network_name, time_ms, state_root, account_count, .. } = self;
        borsh::to_writer(&mut *writer, &(version, network_name, time_ms, state_root, account_count))?;
        borsh::to_writer(&mut *writer, &(&self.parameters, &self.implementations, &self.validators))?;
        self.rules.iter().try_for_each(|rules| borsh::to_writer(&mut *writer, rules))
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, network_name, time_ms, state_root, account_count, parameters, implementations, validators) =
            BorshDeserialize::deserialize_reader(reader)?;
        let rules =
            (version >= FIRST_GENESIS_VERSION_WITH_RULES).then(|| Rules::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            version,
            network_name,
            time_ms,
            state_root,
            account_count,
            parameters,
            implementations,
            validators,
            rules,
        })
    }
}

impl Signable for ValidatorEntry {
    const DOMAIN: Domain = Domain::GenesisEntry;
}

impl Genesis {
    pub fn compute_chain_id(&self) -> Hash {
        Hash::from_value(HashTag::Genesis, self)
    }

    pub fn build_membership(&self) -> Membership {
        Membership {
            restart: None,
            epoch: 0,
            change_count: 0,
            parameters: self.parameters,
            implementations: self.implementations.clone(),
            validators: self.validators.iter().cloned().map(Validator::new).collect(),
            rules: self.rules.clone(),
        }
    }

    /// Height 0. Its block hash is the chain id.
    pub fn build_tip(&self) -> ChainTip {
        let count = self.validators.len();
        let membership = Arc::new(self.build_membership());
        let has_burst_pool =
            self.version >= GENESIS_VERSION || membership.get_rule_version() >= crate::ORDER_RULE_VERSION;
        let progress = Progress {
            lane_tips: vec![LaneTip::EMPTY; count],
            penalties: vec![Penalty::default(); count],
            burst_usage: has_burst_pool.then_some(0),
            excused_heights: Default::default(),
            ancestors: None,
            staged: Vec::new(),
        };
        ChainTip {
            height: 0,
            block_hash: self.compute_chain_id(),
            time_ms: self.time_ms,
            result: ExecutionResult {
                state_root: self.state_root,
                receipts_root: Hash::ZERO,
                write_set_digest: Hash::ZERO,
            },
            registry: Registry { membership, progress },
        }
    }
}
