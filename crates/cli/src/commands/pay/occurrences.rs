//! Finds rows of a batch among transfers, also if many earlier equal rows have no result (K23).
//!
//! A reference is a hash of its occurrence, so each group of equal transfers takes [`MAX_UNDECIDED_ROWS`] hashes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};

use qledger_types::{AccountId, Reference};
use rayon::prelude::*;

use super::batch::{Order, RowId};
use super::location::read_linked_journals;
use crate::output::print_progress;

/// An earlier release sends at most 32 chunks of 4,096 rows that have no result.
const MAX_UNDECIDED_ROWS: u32 = 32 * 4096;
/// A group with this many fields of an unpaid row is always tested.
const SIMILAR_FIELD_COUNT: u32 = 2;
/// Limits the other groups, because testing every transfer of a busy chain would take days.
const MAX_DISSIMILAR_GROUPS: usize = 256;
/// At this count, the stored references are tested and discarded.
const MAX_STORED_REFERENCES: usize = 1 << 20;
const GROUPS_PER_PROGRESS_LINE: usize = 512;

/// The sender, recipient and amount of a row, each of which may be omitted.
type FieldSubset = (Option<AccountId>, Option<AccountId>, Option<u64>);
/// Whether each transfer has settled, by reference.
type Transfers = HashMap<Reference, bool>;

fn select_fields(row: RowId, mask: u8) -> FieldSubset {
    ((mask & 1 != 0).then_some(row.from), (mask & 2 != 0).then_some(row.to), (mask & 4 != 0).then_some(row.amount))
}

#[derive(Default)]
pub struct OccurrenceSearch {
    batch_id: String,
    state_directory: Option<PathBuf>,
    unpaid_fields: HashSet<FieldSubset>,
    /// By group id, the occurrence after the highest one that is known or was found.
    next_occurrences: HashMap<RowId, u32>,
    similar_groups: HashMap<RowId, Transfers>,
    /// By the number of shared fields and the group id.
    dissimilar_groups: BTreeMap<(u32, RowId), Transfers>,
    reference_count: usize,
    are_settled: HashMap<RowId, bool>,
}

impl OccurrenceSearch {
    pub fn new(
        batch_id: &str,
        unpaid_rows: &[RowId],
        known_rows: &HashSet<RowId>,
        state_directory: Option<&Path>,
    ) -> Self {
        let state_directory = state_directory.map(Path::to_owned);
        let unpaid_fields = unpaid_rows.iter().flat_map(|row| (1..7).map(|mask| select_fields(*row, mask))).collect();
        let mut search = Self { batch_id: batch_id.into(), state_directory, unpaid_fields, ..Self::default() };
        known_rows.iter().for_each(|row| search.record_occurrence(*row));
        search
    }

    fn record_occurrence(&mut self, row: RowId) {
        let next_occurrence = self.next_occurrences.entry(row.get_group_id()).or_default();
        *next_occurrence = (row.occurrence + 1).max(*next_occurrence);
    }

    pub async fn add_transfer(&mut self, group_id: RowId, reference: Reference, is_settled: bool) {
        let shared_masks = (1..7).filter(|mask| self.unpaid_fields.contains(&select_fields(group_id, *mask)));
        let transfers = match shared_masks.map(u8::count_ones).max().unwrap_or(0) {
            SIMILAR_FIELD_COUNT => self.similar_groups.entry(group_id).or_default(),
            field_count => self.dissimilar_groups.entry((field_count, group_id)).or_default(),
        };
        let previous_count = transfers.len();
        *transfers.entry(reference).or_default() |= is_settled;
        self.reference_count += transfers.len() - previous_count;
        if self.dissimilar_groups.len() > MAX_DISSIMILAR_GROUPS {
            self.reference_count -= self.dissimilar_groups.pop_first().map_or(0, |(_, transfers)| transfers.len());
        }
        if self.reference_count >= MAX_STORED_REFERENCES {
            self.search_groups().await;
        }
    }

    /// Whether generation 0 has settled, for each row that is among the added transfers.
    pub async fn find_rows(mut self) -> HashMap<RowId, bool> {
        self.search_groups().await;
        self.are_settled
    }

    /// A reference that derives from another batch id is no row of this batch.
    fn remove_rows_of_other_batches(&mut self) {
        for journal in self.state_directory.as_deref().into_iter().flat_map(read_linked_journals) {
            let Some(other_id) = journal.get_batch_id().filter(|id| *id != self.batch_id) else { continue };
            for order in journal.get_attempts().iter().filter_map(|attempt| attempt.get_order()) {
                if let Some(transfers) = self.similar_groups.get_mut(&order.row.get_group_id()) {
                    transfers.remove(&order.derive_reference(other_id));
                }
            }
        }
        self.similar_groups.retain(|_, transfers| !transfers.is_empty());
    }

    async fn search_groups(&mut self) {
        // For fewer groups, reading every journal could take longer than the search.
        if self.similar_groups.len() > MAX_DISSIMILAR_GROUPS {
            self.remove_rows_of_other_batches();
        }
        let dissimilar_groups = std::mem::take(&mut self.dissimilar_groups).into_iter();
        let mut groups = Vec::from_iter(dissimilar_groups.map(|((_, group_id), transfers)| (group_id, transfers)));
        groups.extend(self.similar_groups.drain());
        self.reference_count = 0;
        for (index, chunk) in groups.chunks(GROUPS_PER_PROGRESS_LINE).enumerate() {
            if index > 0 {
                let (tested_count, group_count) = (index * GROUPS_PER_PROGRESS_LINE, groups.len());
                print_progress!("{tested_count} of {group_count} similar transfers compared with this batch");
            }
            let rows: Vec<_> = chunk
                .par_iter()
                .flat_map_iter(|(group_id, transfers)| self.search_group(*group_id, transfers))
                .collect();
            rows.iter().for_each(|(row, _)| self.record_occurrence(*row));
            self.are_settled.extend(rows);
            // Lets the command handle a signal.
            tokio::task::yield_now().await;
        }
    }

    fn search_group(&self, group_id: RowId, transfers: &Transfers) -> Vec<(RowId, bool)> {
        let mut next_occurrence = self.next_occurrences.get(&group_id).copied().unwrap_or(0);
        let (mut order, mut rows) = (Order { row: group_id, generation: 0, unused_through: None }, Vec::new());
        while rows.len() < transfers.len() && order.row.occurrence < next_occurrence + MAX_UNDECIDED_ROWS {
            if let Some(is_settled) = transfers.get(&order.derive_reference(&self.batch_id)) {
                rows.push((order.row, *is_settled));
                next_occurrence = next_occurrence.max(order.row.occurrence + 1);
            }
            order.row.occurrence += 1;
        }
        rows
    }
}
