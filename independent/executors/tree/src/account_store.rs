//! The two forms of a state's accounts (X12).

use crate::branch_tree::BranchTree;
use crate::record_tree::{RecordTree, Version};
use crate::records::{Account, Change};
use crate::witness::Witness;
use anyhow::Result;
use std::io::{Read, Take};

pub enum AccountStore {
    Full(RecordTree<Account>),
    /// `witness` has the accounts of the block that is being executed.
    Partial {
        tree: BranchTree,
        witness: Witness,
    },
}

impl AccountStore {
    pub fn is_partial(&self) -> bool {
        matches!(self, Self::Partial { .. })
    }

    /// Reads what follows the bodies of a block on `version`: a witness, or nothing for a full state.
    pub fn read_witness(&mut self, version: Version, input: &mut Take<impl Read>) -> Result<()> {
        match self {
            Self::Full(_) => Ok(()),
            Self::Partial { tree, witness } => witness.read_witness(input, version.record_count, tree),
        }
    }

    /// Fills in the `record` of each of `accounts`. The ids must ascend and exist in `version`, which is the newest.
    pub fn load_accounts(&self, version: Version, accounts: &mut [Change<Account>]) -> Result<()> {
        match self {
            Self::Full(tree) => tree.load_records(version, accounts),
            Self::Partial { witness, .. } => witness.load_accounts(accounts)?,
        }
        Ok(())
    }

    /// Returns a new pending version: `version` with a block's `changes`.
    pub fn push_version(&mut self, version: Version, changes: &[Change<Account>]) -> Result<Version> {
        match self {
            Self::Full(tree) => tree.push_version(version, changes),
            Self::Partial { tree, witness } => {
                let account_count = witness.write_changes(changes, tree)?;
                Ok(Version::from_root(tree.get_merkle_root(), account_count))
            }
        }
    }

    /// Commits the oldest pending version.
    pub fn commit_version(&mut self) {
        match self {
            Self::Full(tree) => tree.commit_version(),
            Self::Partial { tree, .. } => tree.commit_version(),
        }
    }

    /// Discards the newest pending version.
    pub fn discard_version(&mut self) {
        match self {
            Self::Full(tree) => tree.discard_version(),
            Self::Partial { tree, .. } => tree.discard_version(),
        }
    }
}
