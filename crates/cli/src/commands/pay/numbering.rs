//! Pairs equal rows with their attempts (K22).
//!
//! The ledger has no labels, and row ids depend only on the number of equal rows. So only the journal that signed an
//! attempt has its label, and a pairing that needs any other label is uncertain.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::discriminant;

use anyhow::Result;
use qledger_types::{Hash, HashTag};

use super::attempt::{Attempt, REPLACED_REASON};
use super::batch::RowId;
use super::input::PaymentRow;
use super::matching::{list_removed_attempts, match_attempts};
use super::other_versions::OtherVersions;

pub type LabelDigest = [u8; 8];

pub fn compute_label_digest(label: &str) -> LabelDigest {
    *Hash::from_value(HashTag::BatchContent, &label).0.first_chunk().expect("a digest has 32 bytes")
}

/// Numbers equal rows by line.
pub fn list_row_ids(rows: &[PaymentRow]) -> Vec<RowId> {
    let mut counts = HashMap::<RowId, u32>::with_capacity(rows.len());
    let build_id = |row: &PaymentRow| {
        let group_id = RowId::from(&row.payment);
        let count = counts.entry(group_id).or_default();
        *count += 1;
        RowId { occurrence: *count - 1, ..group_id }
    };
    rows.iter().map(build_id).collect()
}

/// Why every row of a group of equal rows is `unknown`, and is not retried.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Uncertainty {
    /// A marker has closed one of them, and its correction may have settled.
    Replaced,
    Ambiguous {
        settled_count: usize,
    },
}

impl Uncertainty {
    pub fn get_reason(self) -> &'static str {
        if self == Self::Replaced { REPLACED_REASON } else { "ambiguous" }
    }

    pub fn describe_group(self, RowId { from, to, amount, .. }: RowId) -> String {
        let fields = format!("from {from}, to {to}, amount {amount}");
        match self {
            Self::Replaced => format!(
                "this row was replaced by a corrected file, whose row may have settled: {fields}. Run the latest version \
                 of the file. If this is the latest, the row was replaced earlier, and only a new batch can pay it"
            ),
            Self::Ambiguous { settled_count } => format!(
                "{settled_count} of the batch's equal rows settled, and this journal cannot pair them with the file's \
                 labels: {fields}. Run the latest version of the file with the journal and the labels that paid them"
            ),
        }
    }
}

pub struct Pairing {
    /// The index of each row's current attempt.
    pub matches: Vec<Option<usize>>,
    /// By [`RowId::get_group_id`].
    pub uncertain_groups: BTreeMap<RowId, Uncertainty>,
}

/// `ids` is the result of [`list_row_ids`] for `rows`.
pub fn pair_rows(rows: &[PaymentRow], ids: &[RowId], attempts: &[Attempt], other: &OtherVersions) -> Result<Pairing> {
    let (mut matches, mut uncertain_groups) = (match_attempts(ids, attempts)?, BTreeMap::new());
    let is_closed = |index: &usize| other.closed_indexes.contains(index);
    let removed = list_removed_attempts(ids, attempts)?.into_iter().filter(|index| !is_closed(index));
    let reduced_groups: HashSet<_> = removed.map(|index| attempts[index].get_row().get_group_id()).collect();
    let mut groups = HashMap::<_, Vec<_>>::with_capacity(rows.len());
    ids.iter().enumerate().for_each(|(index, id)| groups.entry(id.get_group_id()).or_default().push(index));
    for (group_id, indexes) in groups {
        let unpaired = pair_by_label(rows, &indexes, attempts, &mut matches);
        let get_label = |index: usize| &rows[index].payment.reference;
        // Distinguishes unpaid, pending and settled rows.
        let get_state = |index: usize| {
            let attempt = matches[index].map(|index| &attempts[index]).filter(|attempt| attempt.may_have_settled())?;
            Some(attempt.resolution.as_ref().map(discriminant))
        };
        let is_interchangeable = if reduced_groups.contains(&group_id) {
            // The edit may have removed a paid row instead of the unpaid one.
            indexes.iter().all(|&index| get_label(index).is_empty())
        } else {
            indexes.iter().all(|&index| get_label(index) == get_label(indexes[0]))
                || indexes.iter().all(|&index| get_state(index) == get_state(indexes[0]))
        };
        let attempt_indexes = indexes.iter().filter_map(|&index| matches[index]);
        let other_count = other.settled_counts.get(&group_id).copied().unwrap_or(0);
        if attempt_indexes.clone().any(|index| is_closed(&index)) {
            uncertain_groups.insert(group_id, Uncertainty::Replaced);
        } else if other_count > 0
            || (!is_interchangeable && unpaired.iter().any(|&index| attempts[index].may_have_settled()))
        {
            let settled_count = other_count + attempt_indexes.filter(|&index| attempts[index].is_settled()).count();
            uncertain_groups.insert(group_id, Uncertainty::Ambiguous { settled_count });
        }
    }
    Ok(Pairing { matches, uncertain_groups })
}

/// Permutes the `matches` of the equal rows at `indexes`. Returns the attempts that it paired without their own labels.
fn pair_by_label(
    rows: &[PaymentRow],
    indexes: &[usize],
    attempts: &[Attempt],
    matches: &mut [Option<usize>],
) -> Vec<usize> {
    let has_own_label = |&index: &usize| {
        let label = compute_label_digest(&rows[index].payment.reference);
        matches[index].is_none_or(|attempt_index| attempts[attempt_index].label == Some(label))
    };
    // Rows with one label keep the order of their occurrences, as in a copy without the journal.
    if indexes.iter().all(has_own_label) {
        return Vec::new();
    }
    let mut rows_by_label = HashMap::<_, Vec<_>>::new();
    for &index in indexes.iter().rev() {
        rows_by_label.entry(compute_label_digest(&rows[index].payment.reference)).or_default().push(index);
    }
    let mut unpaired = Vec::from_iter(indexes.iter().filter_map(|&index| matches[index].take()));
    for may_have_settled in [true, false] {
        unpaired.retain(|&attempt_index| {
            let attempt = &attempts[attempt_index];
            let label = attempt.label.filter(|_| attempt.may_have_settled() == may_have_settled);
            let index = label.and_then(|label| rows_by_label.get_mut(&label)?.pop());
            index.inspect(|&index| matches[index] = Some(attempt_index)).is_none()
        });
    }
    let mut remaining = unpaired.clone();
    remaining.retain(|&attempt_index| {
        let index = attempts[attempt_index].earlier_label.and_then(|label| rows_by_label.get_mut(&label)?.pop());
        index.inspect(|&index| matches[index] = Some(attempt_index)).is_none()
    });
    let mut remaining = remaining.into_iter();
    indexes.iter().for_each(|&index| matches[index] = matches[index].or_else(|| remaining.next()));
    unpaired
}
