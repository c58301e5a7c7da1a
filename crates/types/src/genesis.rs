//! The genesis document, whose hash is the chain id.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ChainTip, Domain, ExecutionResult, Hash, HashTag, LaneTip, Membership, Parameters, Penalty, Progress, Registry,
    Signable, Validator, ValidatorEntry,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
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
            epoch: 0,
            change_count: 0,
            parameters: self.parameters,
            implementations: self.implementations.clone(),
            validators: self.validators.iter().cloned().map(Validator::new).collect(),
        }
    }

    /// Height 0. Its block hash is the chain id.
    pub fn build_tip(&self) -> ChainTip {
        let count = self.validators.len();
        let progress = Progress { lane_tips: vec![LaneTip::EMPTY; count], penalties: vec![Penalty::default(); count] };
        ChainTip {
            height: 0,
            block_hash: self.compute_chain_id(),
            time_ms: self.time_ms,
            result: ExecutionResult {
                state_root: self.state_root,
                receipts_root: Hash::ZERO,
                write_set_digest: Hash::ZERO,
            },
            registry: Registry { membership: Arc::new(self.build_membership()), progress },
        }
    }
}
