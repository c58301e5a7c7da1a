//! The accounts that a block references, copied out of the tree in ascending id order.

use crate::account_tree::{AccountTree, Version};
use crate::prefetch::prefetch_value;
use crate::records::{Account, Body, Change, U32};
use crate::rules::TRANSFER;
use bytemuck::Zeroable;

#[derive(Clone, Copy)]
pub enum Role {
    Sender = 0,
    Recipient = 1,
}

#[derive(Default)]
pub struct WorkingSet {
    /// The loaded accounts, followed by the accounts that the block opens.
    records: Vec<Change>,
    is_modified: Vec<bool>,
    loaded_count: usize,
    initial_account_count: u32,
    /// Pairs of an account id and the `record_indexes` element that refers to it.
    references: Vec<(u32, u32)>,
    /// The index in `records` for `2 * body_index + role`; set only if the account existed before the block.
    record_indexes: Vec<u32>,
}

impl WorkingSet {
    /// Loads each account of `version` that one of `bodies` references.
    pub fn load_accounts(&mut self, tree: &AccountTree, version: Version, bodies: &[Body]) {
        self.initial_account_count = version.account_count;
        self.references.clear();
        for (sender_reference, body) in (0..).step_by(2).zip(bodies) {
            if body.from.get() < version.account_count {
                self.references.push((body.from.get(), sender_reference));
            }
            if body.kind == TRANSFER && body.get_recipient_id() < version.account_count {
                self.references.push((body.get_recipient_id(), sender_reference + 1));
            }
        }
        radsort::sort_by_key(&mut self.references, |&(id, _)| id);

        self.records.clear();
        self.record_indexes.resize(2 * bodies.len(), 0);
        let mut previous_id = None;
        for &(id, reference) in &self.references {
            if previous_id.replace(id) != Some(id) {
                self.records.push(Change { id: U32::new(id), account: Account::zeroed() });
            }
            self.record_indexes[reference as usize] = self.records.len() as u32 - 1;
        }
        self.loaded_count = self.records.len();
        self.is_modified.clear();
        self.is_modified.resize(self.loaded_count, false);
        tree.load_accounts(version, &mut self.records);
    }

    /// Includes the accounts opened so far in this block.
    pub fn get_account_count(&self) -> u32 {
        self.initial_account_count + (self.records.len() - self.loaded_count) as u32
    }

    pub fn prefetch_accounts(&self, body_index: usize) {
        for &record_index in &self.record_indexes[2 * body_index..][..2] {
            prefetch_value(self.records.as_ptr().wrapping_add(record_index as usize));
        }
    }

    /// Returns the record index of account `id`, which has `role` in body `body_index`, if the account exists.
    pub fn find_record(&self, body_index: usize, role: Role, id: u32) -> Option<usize> {
        let record_index = match id.checked_sub(self.initial_account_count) {
            None => self.record_indexes[2 * body_index + role as usize] as usize,
            Some(opened_index) => self.loaded_count + opened_index as usize,
        };
        (record_index < self.records.len()).then_some(record_index)
    }

    pub fn get_account(&self, record_index: usize) -> &Account {
        &self.records[record_index].account
    }

    pub fn modify_account(&mut self, record_index: usize) -> &mut Account {
        self.is_modified[record_index] = true;
        &mut self.records[record_index].account
    }

    /// Appends an account with zero balance and entry count, and returns its record index.
    pub fn open_account(&mut self, key: [u8; 32]) -> usize {
        self.records
            .push(Change { id: U32::new(self.get_account_count()), account: Account { key, ..Account::zeroed() } });
        self.is_modified.push(true);
        self.records.len() - 1
    }

    /// Reduces the records to the block's changes (E13). Invalidates record indexes until the next load.
    pub fn extract_changes(&mut self) -> &[Change] {
        let mut is_modified = self.is_modified.iter();
        self.records.retain(|_| is_modified.next() == Some(&true));
        &self.records
    }
}
