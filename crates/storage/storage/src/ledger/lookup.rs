//! Transactions by their id, and account statements.

use std::ops::{ControlFlow, Range};
use std::time::Instant;

use qledger_types::{AccountId, Height, Receipt, TransactionId};
use rangemap::RangeSet;

use super::Ledger;
use super::remote::BLOCK_READS_TIMEOUT;
use super::reread::check_searched;
use crate::error::{Result, StorageError};
use crate::index::Query;
use crate::index::posting::{Position, Posting, build_body_range, build_id_range, build_statement_range};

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
    /// No block up to this node's height executed it, and a later one can.
    Unexpired,
    /// This node holds every block of the id's lifetime, and none executed it.
    Expired,
    /// This node lacks a block that could have executed it.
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

/// The heights that can execute a body of version 1 or 2 with this expiry.
/// Any height can hold a release receipt, whose expiry is 0.
fn compute_lifetime(expiry: Height, longest_lifetime: u64) -> Range<Height> {
    if expiry == 0 {
        1..Height::MAX
    } else {
        expiry.saturating_sub(longest_lifetime).saturating_add(1)..expiry.saturating_add(1)
    }
}

fn build_entry(account: AccountId, first_entry: u64, located: LocatedReceipt) -> Option<StatementEntry> {
    let Receipt { from, from_entry_count, to_entry_count, .. } = located.receipt;
    let entry_count = if from == account { from_entry_count } else { to_entry_count }.get();
    (entry_count >= first_entry).then_some(StatementEntry { entry_count, located })
}

impl Ledger {
    fn get_longest_lifetime(&self) -> u64 {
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

    /// Returns the outcome of `id` at the returned height. Reads the disk, and then a view reads the archive.
    pub fn find_transaction(&self, id: &TransactionId) -> Result<(Height, Outcome)> {
        let local = self.get_local_ledger().search_id(id)?;
        if local.1 == Outcome::Unknown && self.view.is_some() { self.search_id(id) } else { Ok(local) }
    }

    /// An id does not show its body's version, so its prefix counts as both an expiry height and a creation time.
    fn search_id(&self, id: &TransactionId) -> Result<(Height, Outcome)> {
        // Backfill can add a block during the search, and damage can remove one.
        let (was_available, (height, window)) = (self.list_available_heights(), self.get_window());
        let (prefix, deadline) = (id.get_prefix(), Instant::now() + BLOCK_READS_TIMEOUT);
        let lifetime = compute_lifetime(prefix, self.get_longest_lifetime());
        let lifetime = lifetime.start.min(height + 1)..lifetime.end.min(height + 1);
        let (mut found, mut heights) = (self.find_receipt(id, build_id_range(id), lifetime.clone())?, 0..0);
        if found.is_none() && window.is_some() {
            heights = self.find_execution_heights(prefix / 1000..=prefix / 1000, height, deadline)?;
            found = self.find_receipt(id, build_body_range(id), heights.clone())?;
        }
        let available = &was_available & &self.list_available_heights();
        let is_covered = |heights: &Range<Height>| heights.is_empty() || available.gaps(heights).next().is_none();
        let can_execute = prefix == 0 || window.map_or(prefix > height, |window| prefix >= window.floor_ms);
        let outcome = match found {
            Some(located) => Outcome::Executed(located),
            None if !is_covered(&lifetime) || !is_covered(&heights) => Outcome::Unknown,
            None if can_execute => Outcome::Unexpired,
            None => Outcome::Expired,
        };
        Ok((height, outcome))
    }

    fn find_receipt(
        &self,
        id: &TransactionId,
        postings: Range<Posting>,
        heights: Range<Height>,
    ) -> Result<Option<LocatedReceipt>> {
        if heights.is_empty() {
            return Ok(None);
        }
        let (receipts, skipped) = self.read_stored_key(postings.clone(), heights.clone())?;
        let found = match receipts.into_iter().find(|located| located.receipt.id == *id) {
            None => self.find_archived_receipt(id, postings, heights.clone())?,
            stored => stored,
        };
        if found.is_none() {
            check_searched(&skipped, heights)?;
        }
        Ok(found)
    }

    /// Returns the account's entries from `first_entry` on. A page shorter than `limit`, which is clamped to
    /// [`MAX_STATEMENT_PAGE`], is the last unless it ends in the archive. Reads the disk. Fails with
    /// `BlockUnavailable` if the page may lack an entry of an unreadable block, and names the highest such block.
    pub fn read_statement(&self, account: AccountId, first_entry: u64, limit: usize) -> Result<StatementPage> {
        let limit = limit.min(MAX_STATEMENT_PAGE);
        let ((mut page, skipped), mut ends_in_archive) =
            (self.read_stored_statement(account, first_entry, limit)?, false);
        if page.entries.first().is_none_or(|entry| entry.entry_count > first_entry.max(1)) {
            let (receipts, is_complete) = self.read_archived_entries(account, first_entry, limit)?;
            let archived: Vec<_> =
                receipts.into_iter().filter_map(|located| build_entry(account, first_entry, located)).collect();
            let last_entry = archived.last().map_or(0, |entry| entry.entry_count);
            let stored = page.entries.into_iter().filter(|entry| is_complete && entry.entry_count > last_entry);
            page.entries = archived.into_iter().chain(stored).take(limit).collect();
            ends_in_archive = !is_complete;
        }
        let (mut next_entry, mut start_height) = (first_entry.max(1), 1);
        for entry in &page.entries {
            if entry.entry_count > next_entry {
                check_searched(&skipped, start_height..entry.located.height)?;
            }
            (next_entry, start_height) = (entry.entry_count + 1, entry.located.height);
        }
        if page.entries.len() < limit && !ends_in_archive {
            check_searched(&skipped, start_height..Height::MAX)?;
        }
        Ok(page)
    }

    /// Also returns the unsearchable heights that it skipped.
    fn read_stored_statement(
        &self,
        account: AccountId,
        first_entry: u64,
        limit: usize,
    ) -> Result<(StatementPage, RangeSet<Height>)> {
        let stores = &self.shared.stores;
        self.repeat_until_stable(|| {
            let (height, mut positions) = (self.get_height(), Vec::new());
            let queries = [Query { postings: build_statement_range(account, first_entry), heights: 1..height + 1 }];
            let mut heights = self.list_unpruned_heights(height);
            let skipped = self.take_unsearchable_heights(&mut heights);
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
            let Some(receipts) = self.read_positions(&positions)? else { return Ok(None) };
            let entries = receipts.into_iter().filter_map(|located| build_entry(account, first_entry, located));
            Ok(Some((StatementPage { height, entries: entries.collect() }, skipped)))
        })
    }
}
