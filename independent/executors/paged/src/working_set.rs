//! The account overlay of a block: a copy of each account that its bodies reference, by ascending id.

use anyhow::Result;
use bytemuck::Zeroable;

use crate::mapped::{MappedArray, PREFETCH_DISTANCE, prefetch_record};
use crate::records::{Account, Change};
use crate::workers::Workers;

const COPY_TASK_RECORDS: usize = 2048;

#[derive(Default)]
pub struct WorkingSet {
    /// The copies of committed accounts, then the accounts that the block opened.
    records: MappedArray<Change<Account>>,
    /// One flag per record in use.
    dirty_flags: Vec<bool>,
    /// Element `2 * pair_index + role` is that account's index in `records`. An index beyond the records in use
    /// denotes an account that does not exist yet.
    record_indexes: Vec<u32>,
    /// Scratch buffer of (account id, index in `record_indexes`).
    references: Vec<(u32, u32)>,
    /// The ids of the copied accounts, ascending.
    ids: Vec<u32>,
    committed_account_count: usize,
}

impl WorkingSet {
    /// Assigns a record to the sender and the recipient in each of `id_pairs`. Sorting them removes the lookups from
    /// the sequential execution loop, and yields the changes in the order of E13.
    pub fn resolve_references(&mut self, account_count: usize, id_pairs: impl Iterator<Item = [u32; 2]>) {
        self.references.clear();
        for (index, [from, to]) in (0..).step_by(2).zip(id_pairs) {
            self.references.extend([(from, index), (to, index + 1)]);
        }
        radsort::sort_by_key(&mut self.references, |reference| reference.0);
        let committed_end = self.references.partition_point(|reference| (reference.0 as usize) < account_count);

        self.record_indexes.resize(self.references.len(), 0);
        let ids = &mut self.ids;
        ids.clear();
        for &(id, index) in &self.references[..committed_end] {
            if ids.last() != Some(&id) {
                ids.push(id);
            }
            self.record_indexes[index as usize] = (ids.len() - 1) as u32;
        }
        for &(id, index) in &self.references[committed_end..] {
            self.record_indexes[index as usize] = (ids.len() + (id as usize - account_count)) as u32;
        }

        self.dirty_flags.clear();
        self.dirty_flags.resize(ids.len(), false);
        self.committed_account_count = account_count;
    }

    /// Follows `resolve_references`. `copy_accounts(ids, records)` fills `records` with the accounts that have `ids`.
    pub fn load_accounts(
        &mut self,
        workers: &Workers,
        copy_accounts: impl Fn(&[u32], &mut [Change<Account>]) -> Result<()> + Sync,
    ) -> Result<()> {
        // Each body opens at most one account.
        self.records.resize(self.ids.len() + self.references.len() / 2)?;
        let tasks = self.ids.chunks(COPY_TASK_RECORDS).zip(self.records.chunks_mut(COPY_TASK_RECORDS));
        workers.try_run_tasks(self.ids.len() / 8, tasks, |(ids, records)| copy_accounts(ids, records))
    }

    /// Returns the record indexes of element `pair_index` of `id_pairs`, and prefetches the accounts of a later one.
    #[inline]
    pub fn get_record_indexes(&self, pair_index: usize) -> [usize; 2] {
        let record_indexes = self.record_indexes.as_chunks::<2>().0;
        for &index in record_indexes.get(pair_index + PREFETCH_DISTANCE).into_iter().flatten() {
            prefetch_record(&self.records, index as usize);
        }
        record_indexes[pair_index].map(|index| index as usize)
    }

    pub fn find_record_index(&self, id: u32) -> Option<usize> {
        match (id as usize).checked_sub(self.committed_account_count) {
            Some(offset) => Some(self.ids.len() + offset),
            None => self.ids.binary_search(&id).ok(),
        }
    }

    pub fn get_account_count(&self) -> usize {
        self.committed_account_count + self.dirty_flags.len() - self.ids.len()
    }

    #[inline]
    pub fn get_account(&self, index: usize) -> Option<&Account> {
        (index < self.dirty_flags.len()).then(|| &self.records[index].record)
    }

    /// Returns the account for writing, and includes it in the changes.
    #[inline]
    pub fn modify_account(&mut self, index: usize) -> Option<&mut Account> {
        *self.dirty_flags.get_mut(index)? = true;
        Some(&mut self.records[index].record)
    }

    /// Appends an all-zero account, and returns its id and its record index.
    pub fn append_account(&mut self) -> (u32, usize) {
        let (id, index) = (self.get_account_count() as u32, self.dirty_flags.len());
        self.records[index] = Change { id, record: Account::zeroed() };
        self.dirty_flags.push(true);
        (id, index)
    }

    pub fn save_account(&self, index: usize) -> Option<SavedAccount> {
        Some(SavedAccount { index, account: *self.get_account(index)?, is_dirty: self.dirty_flags[index] })
    }

    pub fn restore_account(&mut self, saved: SavedAccount) {
        self.records[saved.index].record = saved.account;
        self.dirty_flags[saved.index] = saved.is_dirty;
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
    pub fn get_changes(&self) -> &[Change<Account>] {
        &self.records
    }
}

/// An entry of a group's undo log.
pub struct SavedAccount {
    index: usize,
    account: Account,
    is_dirty: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::holds::{HoldOverlay, HoldTable};
    use crate::ledger::Ledger;
    use crate::pages::PageStore;
    use crate::records::RuleVersion::{One, Two};
    use crate::records::{Block, Body, MAX_ACCOUNTS, Member, NO_ACCOUNT, Receipt, Settings};
    use crate::screening::Candidate;

    /// A state of `MAX_ACCOUNTS` accounts is too large for a conformance vector.
    #[test]
    fn rejects_open_account_at_the_account_limit() {
        let workers = Workers::new(1);
        let holds = HoldTable::new(PageStore::load_records(&workers, 0, |_, _| Ok(())).unwrap());
        let cases =
            [(One, 2, 0, 6), (One, 2, 11, 7), (One, 2, 10, 9), (Two, 2, 11, 7), (Two, 2, 10, 9), (Two, 5, 1, 9)];
        for (version, kind, value, expected_status) in cases {
            let (mut accounts, mut sender) = (WorkingSet::default(), Account::zeroed());
            sender.balance = 10;
            accounts.resolve_references(1, [[0, NO_ACCOUNT]].into_iter());
            accounts.load_accounts(&workers, |_, _| Ok(())).unwrap();
            accounts.records[0].record = sender;
            accounts.committed_account_count = MAX_ACCOUNTS;
            let body = Body {
                version: version as u8,
                kind,
                lifetime: version as u16 - 1,
                value,
                expiry_height: 1,
                ..Body::zeroed()
            };
            let settings = Settings { members: vec![Member { account: 0, account_quota: 1 }], ..Settings::default() };
            let mut receipts = [Receipt::zeroed()];
            let mut ledger = Ledger {
                block: &Block {
                    version,
                    chain_id: &[0; 32],
                    height: 1,
                    time_ms: 0,
                    body_count: 1,
                    witness_bytes: 0,
                    settings,
                },
                bodies: &[body],
                candidates: &[Candidate { rule: body.find_rule(version), ..Candidate::zeroed() }],
                accounts: &mut accounts,
                holds: HoldOverlay::new(&holds),
                supply: 10,
                opened_counts: Default::default(),
                authorities: Default::default(),
                consumed_flags: vec![false],
                payment_hashes: &mut Vec::new(),
                executed_flags: vec![false],
                added_keys: &mut Vec::new(),
                unused_receipts: receipts.iter_mut(),
            };
            ledger.execute_block(&[]).unwrap();
            assert_eq!((receipts[0].status, receipts[0].to), (expected_status, NO_ACCOUNT));
            assert_eq!(accounts.dirty_flags, [false]);
        }
    }
}
