//! Transaction outcomes and account statements.

use std::ops::{ControlFlow, Range};

use qledger_types::{
    AccountId, Height, Receipt, Records, Transaction, TransactionId, compute_transaction_ids, split_units,
};
use rangemap::RangeSet;

use super::Ledger;
use crate::error::{Result, StorageError};
use crate::index::Query;
use crate::index::posting::{Position, build_id_range, build_statement_range};

pub const MAX_STATEMENT_PAGE: usize = 65_536;
/// A lookup that would read more blocks than this, for lack of an index, is refused.
pub(super) const MAX_UNINDEXED_HEIGHTS: u64 = 32;
/// Each attempt but the last found damaged or pruned data, which the next one no longer visits.
const MAX_ATTEMPTS: usize = 8;
/// Receipts this close together are fetched with one read.
const MAX_READ_GAP: u32 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LocatedReceipt {
    pub height: Height,
    pub index: u32,
    pub receipt: Receipt,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Executed(LocatedReceipt),
    /// No block up to this node's height executed it, and the expiry is above that height.
    Unexpired,
    /// This node holds every block of the id's lifetime, and none executed it.
    Expired,
    /// This node lacks the block that executed it or, after the expiry, a block that could have executed it.
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StatementEntry {
    /// The account's entry count after this transaction.
    pub entry_count: u64,
    pub located: LocatedReceipt,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StatementPage {
    pub height: Height,
    /// Ascending. Entries in blocks that this node lacks are absent, which their `entry_count` shows.
    pub entries: Vec<StatementEntry>,
}

/// The heights that can execute a transaction with this expiry, which is below `Height::MAX`.
/// Any height can hold a release receipt, whose expiry is 0.
pub(super) fn compute_lifetime(expiry: Height, longest_lifetime: u64) -> Range<Height> {
    if expiry == 0 { 1..Height::MAX } else { expiry.saturating_sub(longest_lifetime) + 1..expiry + 1 }
}

fn build_entry(account: AccountId, first_entry: u64, located: LocatedReceipt) -> Option<StatementEntry> {
    let Receipt { from, from_entry_count, to_entry_count, .. } = located.receipt;
    let entry_count = if from == account { from_entry_count } else { to_entry_count }.get();
    (entry_count >= first_entry).then_some(StatementEntry { entry_count, located })
}

impl Ledger {
    pub(super) fn get_longest_lifetime(&self) -> u64 {
        self.shared.stores.memberships.get_longest_lifetime(self.get_head().tip.registry.membership.epoch)
    }

    pub(super) fn repeat_until_stable<T>(&self, mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
        (0..MAX_ATTEMPTS).find_map(|_| attempt().transpose()).unwrap_or_else(|| {
            Err(StorageError::IndexLagging { unindexed_height_count: self.get_statistics().unindexed_height_count })
        })
    }

    /// Reads the receipts at ascending `positions`. Returns `None` if a block has become unreadable.
    pub(super) fn read_positions(&self, positions: &[Position]) -> Result<Option<Vec<LocatedReceipt>>> {
        let mut located = Vec::with_capacity(positions.len());
        let is_near = |left: &Position, right: &Position| {
            left.height == right.height && (left.index..=left.index + MAX_READ_GAP).contains(&right.index)
        };
        for group in positions.chunk_by(is_near) {
            let (Position { height, index: first_index }, last) = (group[0], group[group.len() - 1]);
            let receipts =
                self.get_local_ledger().read_receipts(height, first_index..last.index + 1)?.unwrap_or_default();
            for Position { index, .. } in group.iter().copied() {
                let Some(&receipt) = receipts.get((index - first_index) as usize) else { return Ok(None) };
                located.push(LocatedReceipt { height, index, receipt });
            }
        }
        Ok(Some(located))
    }

    /// Returns each id's outcome at the returned height. A miss on an unexpired id costs one hash probe; hits and
    /// expired ids may read the disk.
    pub fn find_outcomes(&self, ids: &[TransactionId]) -> Result<(Height, Vec<Outcome>)> {
        self.repeat_until_stable(|| self.try_find_outcomes(ids))
    }

    /// Returns the whole units that have an unexpired transaction without a known result. May read the disk.
    pub fn filter_executable_units(&self, transactions: &[Transaction]) -> Result<Records<Transaction>> {
        let (height, ids) = (self.get_height(), compute_transaction_ids(&self.get_chain_id(), transactions));
        let (indexes, ids): (Vec<_>, Vec<_>) =
            ids.into_iter().enumerate().filter(|(_, id)| id.get_expiry_height() > height).unzip();
        let mut is_executable = vec![false; transactions.len()];
        for (index, outcome) in indexes.into_iter().zip(self.find_outcomes(&ids)?.1) {
            is_executable[index] = !matches!(outcome, Outcome::Executed(_));
        }
        let mut end = 0;
        let units = split_units(transactions).filter(|unit| {
            end += unit.len();
            is_executable[end - unit.len()..end].contains(&true)
        });
        Ok(units.flatten().copied().collect())
    }

    fn try_find_outcomes(&self, ids: &[TransactionId]) -> Result<Option<(Height, Vec<Outcome>)>> {
        let (mut candidates, mut past_indexes) = (Vec::new(), Vec::new());
        let mut outcomes = vec![Outcome::Unexpired; ids.len()];
        let tables = self.shared.unexpired_ids.tables.read();
        let height = self.get_height();
        for (id_index, id) in ids.iter().enumerate() {
            if id.get_expiry_height() > height {
                tables.find_candidates(id).for_each(|position| candidates.push((position, id_index)));
                if tables.contains_window_prefix(id) {
                    outcomes[id_index] = Outcome::Unknown;
                }
            } else {
                past_indexes.push(id_index);
            }
        }
        drop(tables);
        if candidates.is_empty() && past_indexes.is_empty() {
            return Ok(Some((height, outcomes)));
        }

        let readable = self.shared.list_readable_heights(height);
        // A candidate above `height` is not published yet. Any other unreadable one is in a damaged or pruned block.
        for (position, id_index) in &candidates {
            if position.height <= height && !readable.contains(&position.height) {
                outcomes[*id_index] = Outcome::Unknown;
            }
        }
        candidates.retain(|(position, _)| readable.contains(&position.height));
        let longest_lifetime = self.get_longest_lifetime();
        for id_index in past_indexes.iter().copied() {
            let lifetime = compute_lifetime(ids[id_index].get_expiry_height(), longest_lifetime);
            let lifetime = lifetime.start..lifetime.end.min(height + 1);
            let is_covered = lifetime.is_empty() || readable.gaps(&lifetime).next().is_none();
            outcomes[id_index] = if is_covered { Outcome::Expired } else { Outcome::Unknown };
        }
        let release_indexes: Vec<_> =
            past_indexes.extract_if(.., |id_index| ids[*id_index].get_expiry_height() == 0).collect();
        let Some(past_candidates) = self.search_past_ids(ids, past_indexes, &readable)? else { return Ok(None) };
        candidates.extend(past_candidates);
        let Some(mut receipts) = self.read_candidates(candidates)? else { return Ok(None) };
        let release_ids: Vec<_> = release_indexes.iter().map(|id_index| ids[*id_index]).collect();
        let Some(releases) = self.find_releases(&release_ids, &readable)? else { return Ok(None) };
        receipts
            .extend(releases.into_iter().zip(release_indexes).filter_map(|(release, index)| Some((release?, index))));
        for (located, id_index) in receipts {
            if located.receipt.id == ids[id_index] {
                outcomes[id_index] = Outcome::Executed(located);
            }
        }
        Ok(Some((height, outcomes)))
    }

    /// Returns the candidate positions of the ids at `id_indexes`, whose expiries have passed.
    fn search_past_ids(
        &self,
        ids: &[TransactionId],
        mut id_indexes: Vec<usize>,
        readable: &RangeSet<Height>,
    ) -> Result<Option<Vec<(Position, usize)>>> {
        let longest_lifetime = self.get_longest_lifetime();
        id_indexes.sort_unstable_by_key(|id_index| ids[*id_index]);
        // Equal keys share a query, because queries must be disjoint.
        let groups: Vec<_> =
            id_indexes.chunk_by(|left, right| build_id_range(&ids[*left]) == build_id_range(&ids[*right])).collect();
        let queries: Vec<_> = (groups.iter().map(|group| &ids[group[0]]))
            .map(|id| Query {
                postings: build_id_range(id),
                heights: compute_lifetime(id.get_expiry_height(), longest_lifetime),
            })
            .collect();
        let heights = readable & &queries.iter().map(|query| query.heights.clone()).collect();
        let (stores, mut candidates) = (&self.shared.stores, Vec::new());
        let search = stores.index.visit_postings(
            &stores.blocks,
            &heights,
            &queries,
            MAX_UNINDEXED_HEIGHTS,
            |index, _, position| {
                candidates.extend(groups[index].iter().map(|id_index| (position, *id_index)));
                ControlFlow::Continue(())
            },
        );
        Ok(search?.map(|()| candidates))
    }

    /// Returns the account's entries from `first_entry` on. A page shorter than `limit`, which is clamped to
    /// [`MAX_STATEMENT_PAGE`], is the last unless it ends in the archive. Reads the disk.
    pub fn read_statement(&self, account: AccountId, first_entry: u64, limit: usize) -> Result<StatementPage> {
        let limit = limit.min(MAX_STATEMENT_PAGE);
        let mut page = self.read_stored_statement(account, first_entry, limit)?;
        if page.entries.first().is_none_or(|entry| entry.entry_count > first_entry.max(1)) {
            let (receipts, is_complete) = self.read_archived_entries(account, first_entry, limit)?;
            let archived: Vec<_> =
                receipts.into_iter().filter_map(|located| build_entry(account, first_entry, located)).collect();
            let last_entry = archived.last().map_or(0, |entry| entry.entry_count);
            let stored = page.entries.into_iter().filter(|entry| is_complete && entry.entry_count > last_entry);
            page.entries = archived.into_iter().chain(stored).take(limit).collect();
        }
        Ok(page)
    }

    fn read_stored_statement(&self, account: AccountId, first_entry: u64, limit: usize) -> Result<StatementPage> {
        let stores = &self.shared.stores;
        self.repeat_until_stable(|| {
            let (height, mut positions) = (self.get_height(), Vec::new());
            let queries = [Query { postings: build_statement_range(account, first_entry), heights: 1..height + 1 }];
            let heights = self.list_unpruned_heights(height);
            let search = stores.index.visit_postings(
                &stores.blocks,
                &heights,
                &queries,
                MAX_UNINDEXED_HEIGHTS,
                |_, _, position| {
                    positions.push(position);
                    if positions.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                },
            );
            let Some(()) = search? else { return Ok(None) };
            positions.truncate(limit);
            let receipts = self.read_positions(&positions)?;
            Ok(receipts.map(|receipts| StatementPage {
                height,
                entries: receipts
                    .into_iter()
                    .filter_map(|located| build_entry(account, first_entry, located))
                    .collect(),
            }))
        })
    }
}
