//! Gives each row of a file its id, and so decides which of several equal rows owns which payment (K22).
//!
//! An occurrence has at most one label, for good. Equal rows are paired by those labels. If the labels are not known,
//! the rows are numbered by line, and have a status only if every pairing would give them the same one.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::attempt::{Attempt, REPLACED_REASON};
use super::batch::RowId;
use super::input::PaymentRow;
use super::journal::Journal;
use super::labels::{UNVERIFIED_LABEL, compute_label_deadline, compute_label_digest};
use super::matching::map_current_attempts;
use super::other_versions::OtherVersions;

/// Why every row of a group of equal rows is `unknown`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Uncertainty {
    /// A marker has closed one of them, and its correction may have settled.
    Replaced,
    /// The batch has a payment for them that may be another label's.
    Ambiguous { settled_count: usize },
    /// Their payments are exactly the batch's, so paying the remaining ones decides every label.
    Unpaired { settled_count: usize },
    /// The journal has a payment with another label than its row's, and this run has not read the ledger's labels.
    Unverified,
}

impl Uncertainty {
    pub fn allows_payment(self) -> bool {
        matches!(self, Self::Unpaired { .. })
    }

    pub fn get_reason(self) -> Option<&'static str> {
        match self {
            Self::Replaced => Some(REPLACED_REASON),
            Self::Ambiguous { .. } | Self::Unpaired { .. } => Some("ambiguous"),
            Self::Unverified => None,
        }
    }

    pub fn describe_group(self, RowId { from, to, amount, .. }: RowId) -> String {
        let fields = format!("from {from}, to {to}, amount {amount}");
        match self {
            Self::Replaced => format!(
                "this row was replaced by a corrected file, whose row may have settled: {fields}. Run the latest version \
                 of the file. If this is the latest, the row was replaced earlier, and only a new batch can pay it"
            ),
            Self::Ambiguous { settled_count } => format!(
                "{settled_count} of the batch's equal rows settled, and the batch has other labels or more of them than \
                 the file: {fields}. Run the latest version of the file, with the labels that it first had"
            ),
            Self::Unpaired { settled_count } => format!(
                "{settled_count} of the batch's equal rows settled, and the ledger does not record their labels: \
                 {fields}. --retry-rejected pays the others"
            ),
            Self::Unverified => format!("the labels of these rows were not read: {fields}. Run the same command again"),
        }
    }
}

#[derive(Default)]
pub struct Pairing {
    /// In the order of the file.
    pub rows: Vec<RowId>,
    /// By [`RowId::get_group_id`].
    pub uncertain_groups: BTreeMap<RowId, Uncertainty>,
    /// The ids of the groups in which another numbering could exchange labels.
    pub unpaired_groups: HashSet<RowId>,
    /// The indexes of the rows whose label the ledger must record before a row of their group is signed.
    pub unmarked_indexes: Vec<usize>,
}

/// What the journal and the ledger have for one occurrence.
#[derive(Default, Clone, Copy)]
struct Occurrence<'a> {
    attempt: Option<&'a Attempt>,
    /// The `deadline_ms` of its label marker.
    label_deadline_ms: Option<u64>,
    is_settled: bool,
    is_closed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Numbering {
    /// Each row has the occurrence of its label, or is new.
    ByLabel,
    /// No label marker matches a row.
    ByLine,
    /// Each label marker matches the row on its line, and the other occurrences have no known label.
    ByLineWithMarkers,
    /// Label markers match only some rows, and the others may have been relabelled or replaced.
    Partial,
}

/// The rows of a file with the same three fields, and the batch's occurrences of them.
#[derive(Default)]
struct Group<'a> {
    row_indexes: Vec<usize>,
    labels: Vec<&'a str>,
    occurrences: BTreeMap<u32, Occurrence<'a>>,
}

pub fn pair_rows(rows: &[PaymentRow], journal: &Journal, other: &OtherVersions) -> Pairing {
    let mut pairing =
        Pairing { rows: rows.iter().map(|row| RowId::from(&row.payment)).collect(), ..Pairing::default() };
    for (group_id, group) in collect_groups(rows, journal, other) {
        let (numbers, numbering) = group.number_rows(journal.get_batch_id().unwrap_or_default());
        let is_paired = numbering == Numbering::ByLabel;
        let needs_markers = is_paired && (group.has_markers() || !group.has_one_label());
        for (&index, number) in group.row_indexes.iter().zip(&numbers) {
            pairing.rows[index].occurrence = *number;
            if needs_markers && group.get_occurrence(*number).label_deadline_ms.is_none() {
                pairing.unmarked_indexes.push(index);
            }
        }
        if !is_paired && (!group.has_one_label() || !group.list_omitted(&numbers).is_empty()) {
            pairing.unpaired_groups.insert(group_id);
        }
        if let Some(uncertainty) = group.find_uncertainty(&numbers, numbering, other.group_ids.contains(&group_id)) {
            pairing.uncertain_groups.insert(group_id, uncertainty);
        }
    }
    pairing.unmarked_indexes.sort_unstable();
    pairing
}

fn collect_groups<'a>(
    rows: &'a [PaymentRow],
    journal: &'a Journal,
    other: &OtherVersions,
) -> HashMap<RowId, Group<'a>> {
    let mut groups = HashMap::<_, Group>::with_capacity(rows.len());
    for (index, PaymentRow { payment, .. }) in rows.iter().enumerate() {
        let group = groups.entry(RowId::from(payment)).or_default();
        group.row_indexes.push(index);
        group.labels.push(&payment.reference);
    }
    let (attempts, markers) = (map_current_attempts(journal.get_attempts()), journal.get_label_markers());
    for row in attempts.keys().chain(markers.keys()).chain(other.are_settled.keys()) {
        let Some(group) = groups.get_mut(&row.get_group_id()) else { continue };
        let attempt = attempts.get(row).map(|&index| &journal.get_attempts()[index]);
        let occurrence = Occurrence {
            attempt,
            label_deadline_ms: markers.get(row).copied(),
            is_settled: attempt.is_some_and(Attempt::is_settled) || other.are_settled.get(row) == Some(&true),
            is_closed: attempts.get(row).is_some_and(|index| other.closed_indexes.contains(index)),
        };
        group.occurrences.insert(row.occurrence, occurrence);
    }
    groups
}

impl Group<'_> {
    fn has_markers(&self) -> bool {
        self.occurrences.values().any(|occurrence| occurrence.label_deadline_ms.is_some())
    }

    fn has_one_label(&self) -> bool {
        self.labels.iter().all(|label| *label == self.labels[0])
    }

    fn get_occurrence(&self, number: u32) -> Occurrence<'_> {
        self.occurrences.get(&number).copied().unwrap_or_default()
    }

    /// The occurrences that are not among `numbers`, except those that this journal has closed.
    fn list_omitted(&self, numbers: &[u32]) -> Vec<Occurrence<'_>> {
        let numbers = BTreeSet::from_iter(numbers);
        let omitted = self.occurrences.iter().filter(|(number, _)| !numbers.contains(number));
        omitted.map(|(_, other)| *other).filter(|other| !other.attempt.is_some_and(Attempt::is_replaced)).collect()
    }

    /// Returns each row's occurrence.
    ///
    /// A row without an occurrence is new only if every occurrence has a row. Otherwise it may have been relabelled.
    fn number_rows(&self, batch_id: &str) -> (Vec<u32>, Numbering) {
        let has_markers = self.has_markers();
        let compute_key = |digest| if has_markers { compute_label_deadline(batch_id, digest) } else { digest };
        let get_journaled_key = |occurrence: &Occurrence| occurrence.attempt?.label.map(compute_key);
        // If another copy has marked part of the group in another order, the journal's labels of the rest are obsolete.
        let has_conflict = self.occurrences.values().any(|occurrence| {
            occurrence.label_deadline_ms.zip(get_journaled_key(occurrence)).is_some_and(|(marked, own)| marked != own)
        });
        let is_free = |occurrence: &Occurrence| {
            let is_pending = occurrence.attempt.is_some_and(|attempt| attempt.resolution.is_none());
            has_conflict && is_pending && !occurrence.is_settled && occurrence.label_deadline_ms.is_none()
        };
        let mut numbers_by_label = BTreeMap::<_, Vec<_>>::new();
        for (number, occurrence) in self.occurrences.iter().rev().filter(|(_, occurrence)| !is_free(occurrence)) {
            let label = occurrence.label_deadline_ms.or_else(|| get_journaled_key(occurrence));
            numbers_by_label.entry(label).or_default().push(*number);
        }
        let take_number =
            |label: &&str| numbers_by_label.get_mut(&Some(compute_key(compute_label_digest(label))))?.pop();
        let mut numbers = Vec::from_iter(self.labels.iter().map(take_number));
        let remaining = BTreeSet::from_iter(numbers_by_label.into_values().flatten());
        let is_paired = remaining.is_empty() || !numbers.contains(&None);
        if !is_paired && (!has_markers || numbers.iter().all(Option::is_none)) {
            return ((0..).take(numbers.len()).collect(), Numbering::ByLine);
        }
        let is_unlabelled = |number: &u32| {
            let Occurrence { attempt, label_deadline_ms, .. } = self.get_occurrence(*number);
            let label = attempt.and_then(|attempt| attempt.label);
            label_deadline_ms.is_none() && label.is_none_or(|label| label == UNVERIFIED_LABEL)
        };
        if !is_paired
            && remaining.iter().all(is_unlabelled)
            && (0..).zip(&numbers).all(|(index, number)| number.is_none_or(|number| number == index))
        {
            return ((0..).take(numbers.len()).collect(), Numbering::ByLineWithMarkers);
        }
        let numbering = if is_paired { Numbering::ByLabel } else { Numbering::Partial };
        // New rows keep the order of their lines, which earlier releases assume.
        let unused_numbers = (0..).filter(|number| self.occurrences.get(number).is_none_or(is_free));
        let free_numbers = remaining.into_iter().chain(unused_numbers);
        let mut indexes = Vec::from_iter((0..numbers.len()).filter(|index| numbers[*index].is_none()));
        if has_conflict {
            let journaled_numbers = self.list_journaled_numbers();
            indexes.sort_by_key(|index| journaled_numbers[*index].unwrap_or(u32::MAX));
        }
        for (index, free_number) in indexes.into_iter().zip(free_numbers) {
            numbers[index] = Some(free_number);
        }
        (numbers.into_iter().flatten().collect(), numbering)
    }

    /// Each row's occurrence by the journal's labels. Renumbering keeps their order, so that an added row takes no
    /// occurrence of an earlier version.
    fn list_journaled_numbers(&self) -> Vec<Option<u32>> {
        let mut numbers_by_label = HashMap::<_, Vec<_>>::new();
        for (number, occurrence) in self.occurrences.iter().rev() {
            numbers_by_label.entry(occurrence.attempt.and_then(|attempt| attempt.label)).or_default().push(*number);
        }
        self.labels.iter().map(|label| numbers_by_label.get_mut(&Some(compute_label_digest(label)))?.pop()).collect()
    }

    /// Whether the batch has a payment that may belong to one of the rows, or to a label that the file lacks.
    fn is_ambiguous(&self, numbers: &[u32], numbering: Numbering) -> bool {
        let own = Vec::from_iter(numbers.iter().map(|number| self.get_occurrence(*number)));
        let (omitted, are_settled) = (self.list_omitted(numbers), own.iter().all(|occurrence| occurrence.is_settled));
        // Rows with one label are interchangeable, so an omitted settlement with that label may be an unpaid row's.
        let own_labels = BTreeSet::from_iter(own.iter().map(|occurrence| occurrence.label_deadline_ms));
        let is_own_payment = |other: &Occurrence| other.is_settled && own_labels.contains(&other.label_deadline_ms);
        let is_unlabelled = self.labels.iter().all(|label| label.is_empty());
        match numbering {
            Numbering::Partial => true,
            Numbering::ByLine if self.has_markers() => !are_settled || !omitted.is_empty(),
            Numbering::ByLine | Numbering::ByLineWithMarkers if !is_unlabelled => {
                !omitted.iter().all(|other| other.is_settled && are_settled)
            }
            _ => !are_settled && omitted.iter().any(is_own_payment),
        }
    }

    fn find_uncertainty(&self, numbers: &[u32], numbering: Numbering, is_fetched: bool) -> Option<Uncertainty> {
        let own = Vec::from_iter(numbers.iter().map(|number| self.get_occurrence(*number)));
        let settled_count = self.occurrences.values().filter(|occurrence| occurrence.is_settled).count();
        let payments = Vec::from_iter(own.iter().map(|own| own.attempt.filter(|attempt| attempt.may_have_settled())));
        // Distinguishes unpaid, pending and settled rows.
        let states = HashSet::<_>::from_iter(payments.iter().map(|attempt| attempt.map(Attempt::is_settled)));
        if own.iter().any(|occurrence| occurrence.is_closed) {
            Some(Uncertainty::Replaced)
        } else if self.is_ambiguous(numbers, numbering) {
            Some(Uncertainty::Ambiguous { settled_count })
        } else if numbering == Numbering::ByLabel {
            None
        } else if states.len() > 1 && !self.has_one_label() {
            Some(Uncertainty::Unpaired { settled_count })
        } else {
            let has_other_label = payments.iter().flatten().any(|attempt| attempt.label.is_some());
            (has_other_label && !is_fetched).then_some(Uncertainty::Unverified)
        }
    }
}
