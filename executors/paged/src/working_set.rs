//! The account overlay of a block: a copy of each account that its bodies reference, by ascending id.

use anyhow::Result;

use crate::mapped::{MappedArray, PREFETCH_DISTANCE, prefetch_record};
use crate::records::{Account, Body, Change};
use crate::rules::{AccountView, Role};
use crate::workers::Workers;

const COPY_TASK_RECORDS: usize = 2048;

#[derive(Default)]
pub struct WorkingSet {
    /// The copies of committed accounts, then the accounts that the block opened.
    records: MappedArray<Change>,
    /// One flag per record in use.
    dirty_flags: Vec<bool>,
    /// Element `2 * body_index + role` is that account's index in `records`. An index beyond the records in use
    /// denotes an account that does not exist yet.
    record_indexes: Vec<u32>,
    /// Scratch buffer of (account id, index in `record_indexes`).
    references: Vec<(u32, u32)>,
    account_count: usize,
}

impl WorkingSet {
    /// Copies the accounts that `bodies` reference. Sorting the references removes all lookups from the sequential
    /// execution loop, and yields the changes in the order of E13.
    pub fn load_accounts(&mut self, workers: &Workers, accounts: &[Account], bodies: &[Body]) -> Result<()> {
        self.references.clear();
        for (index, body) in (0..).step_by(2).zip(bodies) {
            // In kinds other than transfer the second reference is an arbitrary id, which is never written.
            self.references.extend([(body.from, index), (body.get_recipient_id(), index + 1)]);
        }
        radsort::sort_by_key(&mut self.references, |reference| reference.0);
        let committed_end = self.references.partition_point(|reference| (reference.0 as usize) < accounts.len());

        self.record_indexes.resize(self.references.len(), 0);
        let mut ids = Vec::with_capacity(committed_end);
        for &(id, index) in &self.references[..committed_end] {
            if ids.last() != Some(&id) {
                ids.push(id);
            }
            self.record_indexes[index as usize] = (ids.len() - 1) as u32;
        }
        for &(id, index) in &self.references[committed_end..] {
            self.record_indexes[index as usize] = (ids.len() + (id as usize - accounts.len())) as u32;
        }

        // Each body opens at most one account.
        self.records.resize(ids.len() + bodies.len())?;
        let tasks = ids.chunks(COPY_TASK_RECORDS).zip(self.records.chunks_mut(COPY_TASK_RECORDS));
        workers.run_tasks(ids.len(), tasks, |(ids, records)| {
            for (position, (&id, record)) in ids.iter().zip(records).enumerate() {
                if let Some(&upcoming_id) = ids.get(position + PREFETCH_DISTANCE) {
                    prefetch_record(accounts, upcoming_id as usize);
                }
                *record = Change { id, account: accounts[id as usize] };
            }
        });
        self.dirty_flags.clear();
        self.dirty_flags.resize(ids.len(), false);
        self.account_count = accounts.len();
        Ok(())
    }

    /// Returns the view for `bodies[body_index]`, and prefetches the accounts of a later body.
    #[inline]
    pub fn get_view(&mut self, body_index: usize) -> TransactionView<'_> {
        let record_indexes = self.record_indexes.as_chunks::<2>().0;
        for &index in record_indexes.get(body_index + PREFETCH_DISTANCE).into_iter().flatten() {
            prefetch_record(&self.records, index as usize);
        }
        TransactionView {
            records: &mut self.records,
            dirty_flags: &mut self.dirty_flags,
            account_count: &mut self.account_count,
            record_indexes: record_indexes[body_index],
        }
    }

    /// Ends the block: removes the records that no settled transaction wrote.
    pub fn retain_changes(&mut self) -> Result<()> {
        let records = &mut *self.records;
        let mut change_count = 0;
        for (index, _) in self.dirty_flags.iter().enumerate().filter(|(_, is_dirty)| **is_dirty) {
            if index != change_count {
                records[change_count] = records[index];
            }
            change_count += 1;
        }
        self.records.resize(change_count)
    }

    /// Returns the changes (E13) after `retain_changes`.
    pub fn get_changes(&self) -> &[Change] {
        &self.records
    }
}

pub struct TransactionView<'a> {
    records: &'a mut [Change],
    dirty_flags: &'a mut Vec<bool>,
    account_count: &'a mut usize,
    record_indexes: [u32; 2],
}

impl AccountView for TransactionView<'_> {
    #[inline]
    fn get_account_count(&self) -> usize {
        *self.account_count
    }

    #[inline]
    fn get_account(&self, role: Role) -> Option<Account> {
        let index = self.record_indexes[role as usize] as usize;
        (index < self.dirty_flags.len()).then(|| self.records[index].account)
    }

    #[inline]
    fn set_account(&mut self, role: Role, account: Account) {
        let index = self.record_indexes[role as usize] as usize;
        self.records[index].account = account;
        self.dirty_flags[index] = true;
    }

    fn append_account(&mut self, account: Account) {
        self.records[self.dirty_flags.len()] = Change { id: *self.account_count as u32, account };
        self.dirty_flags.push(true);
        *self.account_count += 1;
    }
}
