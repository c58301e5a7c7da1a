//! Gives each of several equal rows its occurrence, so that it keeps its own status when the file is re-sorted (K22).

use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Hash, HashTag};

use super::attempt::Attempt;
use super::batch::{Order, RowId};
use super::input::PaymentRow;

/// What distinguished a row from equal ones in the latest run.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowLabel {
    digest: [u8; 8],
    /// The number of equal rows on earlier lines.
    position: u32,
}

/// `None` for a row without a label.
fn compute_label_digest(row: &PaymentRow) -> Option<[u8; 8]> {
    let label = Some(&row.payment.reference).filter(|label| !label.is_empty())?;
    Hash::from_value(HashTag::BatchContent, label).0.first_chunk().copied()
}

/// The indexes of the rows that have each id, without its occurrence.
fn group_equal_rows(rows: &[PaymentRow]) -> HashMap<RowId, Vec<usize>> {
    let mut groups = HashMap::<_, Vec<_>>::with_capacity(rows.len());
    rows.iter().enumerate().for_each(|(index, row)| groups.entry((&row.payment).into()).or_default().push(index));
    groups
}

/// `ids` are those of `rows`.
pub fn list_labels(rows: &[PaymentRow], ids: &[RowId]) -> Vec<(RowId, RowLabel)> {
    let positions = group_equal_rows(rows).into_values().flat_map(|indexes| indexes.into_iter().zip(0..));
    let build_label = |(index, position): (usize, _)| {
        Some((ids[index], RowLabel { digest: compute_label_digest(&rows[index])?, position }))
    };
    positions.filter_map(build_label).collect()
}

pub fn has_equal_rows_with_distinct_labels(rows: &[PaymentRow]) -> bool {
    let mut labels = HashMap::new();
    rows.iter().any(|PaymentRow { payment, .. }| {
        *labels.entry(RowId::from(payment)).or_insert(&payment.reference) != &payment.reference
    })
}

/// Whether one of `orders` is for a row that a copy with other labels would give a lower, removed occurrence.
pub fn skips_occurrence(rows: &[RowId], orders: &[Order]) -> bool {
    let mut counts = HashMap::<_, u32>::new();
    rows.iter().for_each(|row| *counts.entry(RowId { occurrence: 0, ..*row }).or_default() += 1);
    let get_count = |row| counts.get(&RowId { occurrence: 0, ..row }).copied().unwrap_or(0);
    orders.iter().any(|order| order.row.occurrence >= get_count(order.row))
}

/// A row takes the occurrence that `labels` has for its label, and relabelled rows keep the order of their lines. Other
/// rows are numbered in the order of their labels if `sorts_by_label`, and otherwise of their lines.
pub fn list_row_ids(
    rows: &[PaymentRow],
    attempts: &[Attempt],
    labels: &HashMap<RowId, RowLabel>,
    sorts_by_label: bool,
) -> Vec<RowId> {
    // A later attempt of a row overwrites the one that it replaced.
    let mut current_attempts = BTreeMap::new();
    current_attempts.extend(attempts.iter().filter_map(|attempt| Some((attempt.get_order()?.row, attempt))));
    let mut ids = Vec::from_iter(rows.iter().map(|row| RowId::from(&row.payment)));
    for (id, mut indexes) in group_equal_rows(rows) {
        let journaled = current_attempts.range(id..=RowId { occurrence: u32::MAX, ..id });
        let count = journaled.clone().next_back().map_or(0, |(last, _)| last.occurrence + 1);
        let rank_occurrence = |occurrence: &u32| match current_attempts.get(&RowId { occurrence: *occurrence, ..id }) {
            Some(attempt) if attempt.may_have_settled() => 0,
            Some(attempt) if attempt.is_replaced() => 2,
            _ => 1,
        };
        // A new occurrence is taken only when no journaled one is left, so a changed label is never a new payment.
        let mut occurrences = Vec::from_iter(0..count);
        occurrences.sort_by_key(rank_occurrence);
        let mut occurrences_by_label = HashMap::<_, Vec<_>>::new();
        for &occurrence in occurrences.iter().rev() {
            if let Some(label) = labels.get(&RowId { occurrence, ..id }) {
                occurrences_by_label.entry(label.digest).or_default().push(occurrence);
            }
        }
        let mut taken = BTreeSet::new();
        indexes.retain(|&index| {
            let label = compute_label_digest(&rows[index]);
            let Some(occurrence) = label.and_then(|label| occurrences_by_label.get_mut(&label)?.pop()) else {
                return true;
            };
            ids[index].occurrence = occurrence;
            taken.insert(occurrence);
            false
        });
        let remaining = occurrences.into_iter().filter(|occurrence| !taken.contains(occurrence)).chain(count..);
        let mut remaining = Vec::from_iter(remaining.take(indexes.len()));
        let get_position = |occurrence| labels.get(&RowId { occurrence, ..id }).map(|label| label.position);
        remaining.sort_by_key(|&occurrence| (get_position(occurrence).unwrap_or(u32::MAX), occurrence));
        if sorts_by_label && remaining.iter().all(|&occurrence| get_position(occurrence).is_none()) {
            indexes.sort_by_key(|index| &rows[*index].payment.reference);
        }
        indexes.into_iter().zip(remaining).for_each(|(index, occurrence)| ids[index].occurrence = occurrence);
    }
    ids
}

/// Bodies of version 1 have no occurrence, so `matches` pairs them with equal rows by line. Pairs them by label instead.
pub fn pair_version_1_rows(
    rows: &[PaymentRow],
    matches: &mut [Option<usize>],
    labels_by_attempt: &HashMap<usize, String>,
) {
    if labels_by_attempt.is_empty() {
        return;
    }
    for mut indexes in group_equal_rows(rows).into_values() {
        let mut remaining = Vec::from_iter(indexes.iter().map(|index| matches[*index]));
        let (mut attempts_by_label, mut taken) = (HashMap::<_, Vec<_>>::new(), BTreeSet::new());
        for &attempt_index in remaining.iter().rev().flatten() {
            attempts_by_label.entry(labels_by_attempt.get(&attempt_index)).or_default().push(attempt_index);
        }
        indexes.retain(|&index| {
            matches[index] = attempts_by_label.get_mut(&Some(&rows[index].payment.reference)).and_then(Vec::pop);
            taken.extend(matches[index]);
            matches[index].is_none()
        });
        remaining.retain(|attempt_index| attempt_index.is_none_or(|index| !taken.contains(&index)));
        indexes.into_iter().zip(remaining).for_each(|(index, attempt_index)| matches[index] = attempt_index);
    }
}
