//! Selects the wire version of a connection (N28).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// Each wire version of this build, in ascending order, with the rule version from which a chain requires it. A release
/// that changes a message or a sync request appends a version with a new rule version, and keeps the previous one.
pub(crate) const WIRE_VERSIONS: VersionTable = &[(5, 1)];

pub(crate) type VersionTable = &'static [(u16, u16)];

/// The wire versions that a node accepts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionRange {
    /// The one that the rule version of its latest block requires.
    pub lowest: u16,
    pub highest: u16,
}

impl VersionRange {
    pub(crate) fn from_table(table: VersionTable, rule_version: u16) -> Self {
        let required = table.iter().rfind(|(_, first_rule_version)| *first_rule_version <= rule_version);
        Self { lowest: required.unwrap_or(&table[0]).0, highest: table[table.len() - 1].0 }
    }

    /// The lowest common version, so that a new build behaves like the previous one until the chain is upgraded.
    pub(crate) fn select_version(self, other: Self) -> Option<u16> {
        Some(self.lowest.max(other.lowest)).filter(|version| *version <= self.highest.min(other.highest))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self { lowest, highest } if lowest == highest => write!(formatter, "version {lowest}"),
            Self { lowest, highest } => write!(formatter, "versions {lowest} to {highest}"),
        }
    }
}
