//! What the reports keep from earlier heights and rounds: disputes, and who has stopped voting.

use std::collections::{BTreeMap, VecDeque};

use qledger_types::{Height, ValidatorId};

use crate::VoteSummary;

/// The number of finalized heights with conflicting results that are reported.
const MAX_CONFLICT_COUNT: usize = 16;
/// A validator counts as late for this many heights after a missing prevote.
const LATE_HEIGHT_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct VoteHistory {
    /// Latest first. The first may be of the height being decided.
    conflicts: VecDeque<VoteSummary>,
    /// The heights at which a certificate contradicted an executor of this node. A conflict of prevotes says more.
    contradictions: BTreeMap<Height, VoteSummary>,
    /// The number of consecutive heights without a prevote.
    missed_counts: BTreeMap<ValidatorId, u64>,
    /// The latest height without a prevote, within [`LATE_HEIGHT_COUNT`].
    missed_heights: BTreeMap<ValidatorId, Height>,
}

impl VoteHistory {
    /// Of one height's rounds it keeps the earliest with the most voters: swaps remove the conflict from later ones.
    pub fn record_conflict(&mut self, conflict: VoteSummary) {
        match self.conflicts.iter_mut().find(|held| held.height == conflict.height) {
            Some(held) if conflict.missing_validators.len() < held.missing_validators.len() => *held = conflict,
            Some(_) => {}
            None => {
                self.conflicts.insert(self.conflicts.partition_point(|held| held.height > conflict.height), conflict);
                self.conflicts.truncate(MAX_CONFLICT_COUNT);
            }
        }
    }

    pub fn record_contradiction(&mut self, summary: VoteSummary) {
        self.contradictions.entry(summary.height).or_insert(summary);
        if self.contradictions.len() > MAX_CONFLICT_COUNT {
            self.contradictions.pop_first();
        }
    }

    /// `latest` is the conflict of the last finalized height, which is not recorded yet.
    pub fn list_conflicts(&self, undecided_height: Height, latest: Option<VoteSummary>) -> Vec<VoteSummary> {
        let mut summaries = BTreeMap::new();
        for summary in self.conflicts.iter().chain(&latest).chain(self.contradictions.values()) {
            summaries.entry(summary.height).or_insert(summary);
        }
        summaries.range(..undecided_height).rev().take(MAX_CONFLICT_COUNT).map(|(_, held)| (*held).clone()).collect()
    }

    /// Ignores a height at which this node saw no quorum, such as one that it fetched.
    pub fn record_voters(&mut self, votes: &VoteSummary) {
        if votes.results.iter().any(|support| support.evaluation.has_supermajority) {
            let count_missed = |id| self.missed_counts.get(id).map_or(1, |count| count.saturating_add(1));
            self.missed_counts = votes.missing_validators.iter().map(|id| (*id, count_missed(id))).collect();
            self.missed_heights.extend(votes.missing_validators.iter().map(|id| (*id, votes.height)));
        }
        self.missed_heights.retain(|_, height| votes.height < height.saturating_add(LATE_HEIGHT_COUNT));
    }

    pub fn list_late_voters(&self) -> impl Iterator<Item = ValidatorId> {
        self.missed_heights.keys().copied()
    }

    pub fn list_absent_voters(&self, height_count: u64) -> impl Iterator<Item = ValidatorId> {
        self.missed_counts.iter().filter(move |(_, count)| **count >= height_count).map(|(id, _)| *id)
    }
}
