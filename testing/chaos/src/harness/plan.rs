//! The network that a scenario needs, independent of the number of validators.

use anyhow::{Result, ensure};
use qledger_devnet::{DEFAULT_SHARES, split_stake};
use qledger_types::{Parameters, Rules};

const DEFAULT_RATE: u64 = 1000;
/// Every validator verifies every signature, so on one machine the default rate falls as their number grows.
const MAX_DEFAULT_VERIFICATIONS_PER_SECOND: u64 = 64_000;

/// Validators of one implementation that a scenario treats alike. Several groups may share a label.
#[derive(Debug, Clone, Copy)]
pub struct Group {
    pub label: &'static str,
    pub implementation: &'static str,
    pub stake_percent: u32,
}

#[derive(Debug, Clone)]
pub struct NetworkPlan {
    /// Each gets exactly its stake, and at least one validator.
    pub groups: Vec<Group>,
    /// Used without `--validators`, if it exceeds the number of groups.
    pub default_validator_count: usize,
    /// Used without `--rate`, and reduced for many validators.
    pub default_rate: u64,
    /// Without `--node-cpus`, all nodes share this many CPUs.
    pub default_cpu_count: Option<usize>,
    pub parameters: Parameters,
    /// `None` for rule version 1.
    pub rules: Option<Rules>,
}

impl NetworkPlan {
    /// Takes `(label, implementation, stake_percent)`.
    pub fn new(groups: &[(&'static str, &'static str, u32)]) -> Self {
        let build_group = |&(label, implementation, stake_percent)| Group { label, implementation, stake_percent };
        Self {
            groups: groups.iter().map(build_group).collect(),
            default_validator_count: 0,
            default_rate: DEFAULT_RATE,
            default_cpu_count: None,
            parameters: Parameters::default(),
            rules: Some(Rules::default()),
        }
    }

    pub(super) fn get_default_rate(&self, validator_count: usize) -> u64 {
        self.default_rate.min(MAX_DEFAULT_VERIFICATIONS_PER_SECOND / validator_count as u64)
    }

    /// Each validator's group and stake, by id.
    pub(super) fn assign_validators(&self, validator_count: Option<usize>) -> Result<Vec<(Group, u64)>> {
        let group_count = self.groups.len();
        let validator_count = validator_count.unwrap_or(self.default_validator_count.max(group_count));
        ensure!(validator_count >= group_count, "--validators is {validator_count}, expected at least {group_count}");
        let shares = self.groups.iter().enumerate().map(|(index, group)| (index.to_string(), group.stake_percent));
        let validators = split_stake(&Vec::from_iter(shares), validator_count)?.into_iter();
        validators.map(|(index, stake)| Ok((self.groups[index.parse::<usize>()?], stake))).collect()
    }
}

impl Default for NetworkPlan {
    /// The 62/20/11/7 split, with each group labelled by its implementation.
    fn default() -> Self {
        Self::new(&DEFAULT_SHARES.map(|(name, stake_percent)| (name, name, stake_percent)))
    }
}
