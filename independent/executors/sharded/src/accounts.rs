//! The accounts of a full or a partial state (X12), behind the one interface that the rules use.

use anyhow::{Result, bail};

use crate::branch_tree::{BranchTree, BranchUndo};
use crate::parallel::Schedule;
use crate::records::{Account, Change, Digest};
use crate::table::{Table, TableUndo};
use crate::witness::Witness;

pub enum Accounts {
    Full(Table<Account>),
    /// The witness is that of the current block, and is stale between blocks.
    Partial(BranchTree, Witness),
}

pub enum AccountsUndo {
    Full(TableUndo<Account>),
    Partial(BranchUndo),
}

impl Accounts {
    pub fn get_root(&self) -> Digest {
        match self {
            Self::Full(table) => table.get_root(),
            Self::Partial(tree, _) => tree.get_root(),
        }
    }

    /// Valid only during a block, as are the methods that access an account.
    pub fn get_record_count(&self) -> u64 {
        match self {
            Self::Full(table) => table.get_record_count(),
            Self::Partial(_, witness) => witness.get_account_count() as u64,
        }
    }

    #[inline(always)]
    pub fn get_record(&self, id: u32) -> Option<&Account> {
        match self {
            Self::Full(table) => table.get_record(id),
            Self::Partial(_, witness) => witness.get_account(id),
        }
    }

    #[inline]
    pub fn prefetch_records(&self, ids: impl Iterator<Item = u32> + Clone) {
        match self {
            Self::Full(table) => ids.for_each(|id| table.prefetch_record(id)),
            Self::Partial(_, witness) => witness.prefetch_accounts(ids),
        }
    }

    /// Adds the existing account `id` to the block's write set.
    #[inline(always)]
    pub fn modify_record(&mut self, id: u32) -> &mut Account {
        match self {
            Self::Full(table) => table.modify_record(id),
            Self::Partial(_, witness) => witness.modify_account(id),
        }
    }

    /// Appends `account` to reserved capacity and returns its id.
    pub fn append_record(&mut self, account: Account) -> u32 {
        match self {
            Self::Full(table) => table.append_record(account),
            Self::Partial(_, witness) => witness.append_account(account),
        }
    }

    /// Replaces `changes` with the block's changes (E13) and updates the root.
    pub fn finish_block(&mut self, changes: &mut Vec<Change<Account>>, schedule: Schedule) -> Result<AccountsUndo> {
        match self {
            Self::Full(table) => Ok(AccountsUndo::Full(table.finish_block(changes, schedule))),
            Self::Partial(tree, witness) => tree
                .update_branches(witness.get_account_count(), witness.finish_block(changes)?)
                .map(AccountsUndo::Partial),
        }
    }

    /// Reverts the newest block.
    pub fn discard_block(&mut self, undo: AccountsUndo) -> Result<()> {
        match (self, undo) {
            (Self::Full(table), AccountsUndo::Full(undo)) => table.discard_block(undo),
            (Self::Partial(tree, _), AccountsUndo::Partial(undo)) => tree.revert_update(undo),
            _ => bail!("the undo log belongs to the other form of state"),
        }
    }
}
