//! The accounts that a block references, copied out of the tree or the witness in ascending id order.

use crate::account_store::AccountStore;
use crate::holds::HoldTable;
use crate::prefetch::prefetch_value;
use crate::preparation::PreparedBodies;
use crate::record_tree::Version;
use crate::records::{Account, Change, NO_ACCOUNT, U32};
use anyhow::Result;
use bytemuck::Zeroable;

/// The index of an account in the working set.
#[derive(Clone, Copy)]
pub struct AccountHandle(u32);

#[derive(Default)]
pub struct WorkingSet {
    /// The loaded accounts, followed by the accounts that the block opens.
    records: Vec<Change<Account>>,
    is_modified: Vec<bool>,
    /// Includes the accounts opened so far in this block.
    account_count: u32,
    body_count: usize,
    /// Pairs of an account id and the index of its element of `hints`.
    references: Vec<(u32, u32)>,
    /// The sender and the recipient of each body, then the owner of each expired hold. An element is arbitrary if
    /// its account was unknown before the block.
    hints: Vec<AccountHandle>,
}

impl WorkingSet {
    /// Lists the accounts below `account_count` that the block can access, all of which it names (X14). The recipient
    /// of a hold that the block itself creates is listed for the body that creates it.
    pub fn collect_references(
        &mut self,
        prepared: &PreparedBodies,
        holds: &HoldTable,
        expired_slots: &[u32],
        account_count: u32,
    ) {
        self.body_count = prepared.get_metadata().len();
        self.references.clear();
        for (hint_index, metadata) in (0..).step_by(2).zip(prepared.get_metadata()) {
            let [from, to] = metadata.account_ids;
            self.references.extend([(from, hint_index), (to, hint_index + 1)]);
        }
        let owner_ids = expired_slots
            .iter()
            .map(|&slot_index| holds.get_hold(slot_index))
            .map(|hold| if hold.is_batch_record() { NO_ACCOUNT } else { hold.from.get() });
        self.references.extend(owner_ids.zip(2 * self.body_count as u32..));
        self.hints.resize(2 * self.body_count + expired_slots.len(), AccountHandle(0));

        self.account_count = account_count;
        self.references.retain(|&(id, _)| id < account_count);
        radsort::sort_by_key(&mut self.references, |&(id, _)| id);
        self.records.clear();
        let mut previous_id = None;
        for &(id, hint_index) in &self.references {
            if previous_id.replace(id) != Some(id) {
                self.records.push(Change { id: U32::new(id), record: Account::zeroed() });
            }
            self.hints[hint_index as usize] = AccountHandle(self.records.len() as u32 - 1);
        }
        self.is_modified.clear();
        self.is_modified.resize(self.records.len(), false);
    }

    /// Loads each account of `version` that `collect_references` listed.
    pub fn load_accounts(&mut self, store: &AccountStore, version: Version) -> Result<()> {
        store.load_accounts(version, &mut self.records)
    }

    pub fn get_account_count(&self) -> u32 {
        self.account_count
    }

    /// Returns the hints for the sender and the recipient.
    #[inline]
    pub fn get_body_hints(&self, body_index: usize) -> [AccountHandle; 2] {
        self.hints.as_chunks().0[body_index]
    }

    pub fn get_expiry_hint(&self, expiry_index: usize) -> AccountHandle {
        self.hints[2 * self.body_count + expiry_index]
    }

    #[inline]
    pub fn prefetch_accounts(&self, body_index: usize) {
        for handle in self.get_body_hints(body_index) {
            prefetch_value(self.records.as_ptr().wrapping_add(handle.0 as usize));
        }
    }

    /// Returns the handle of the referenced account `id`, if it exists. `hint` affects only speed.
    #[inline(always)]
    pub fn find_account(&self, id: u32, hint: AccountHandle) -> Option<AccountHandle> {
        if self.records.get(hint.0 as usize).is_some_and(|change| change.id.get() == id) {
            return Some(hint);
        }
        self.search_account(id)
    }

    #[cold]
    fn search_account(&self, id: u32) -> Option<AccountHandle> {
        self.records.binary_search_by_key(&id, |change| change.id.get()).ok().map(|index| AccountHandle(index as u32))
    }

    #[inline]
    pub fn get_account(&self, handle: AccountHandle) -> &Account {
        &self.records[handle.0 as usize].record
    }

    #[inline]
    pub fn modify_account(&mut self, handle: AccountHandle) -> &mut Account {
        self.is_modified[handle.0 as usize] = true;
        &mut self.records[handle.0 as usize].record
    }

    pub fn open_account(&mut self, record: Account) -> AccountHandle {
        self.records.push(Change { id: U32::new(self.account_count), record });
        self.is_modified.push(true);
        self.account_count += 1;
        AccountHandle(self.records.len() as u32 - 1)
    }

    /// Reduces the records to the block's changes (E13). Invalidates the handles until the next load.
    pub fn extract_changes(&mut self) -> &[Change<Account>] {
        let mut is_modified = self.is_modified.iter();
        self.records.retain(|_| is_modified.next() == Some(&true));
        &self.records
    }
}
