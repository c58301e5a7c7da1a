//! Who prevoted for which result, for the status and the halt report.

use std::collections::{BTreeMap, BTreeSet};

use qledger_consensus::VoteKeeper;
use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::{Choice, FinalizedBlock, Height, ValidatorId, Value, Vote};

use super::Consensus;
use crate::{ResultSupport, VoteSummary};

impl Consensus {
    pub fn summarize_current_votes(&self) -> VoteSummary {
        summarize_votes(&self.votes)
    }

    pub fn summarize_previous_votes(&self) -> Option<VoteSummary> {
        self.previous_votes.as_ref().map(summarize_votes)
    }

    /// The finalized heights at which prevotes or own executors had different results for one block, latest first.
    pub fn list_conflicts(&self) -> Vec<VoteSummary> {
        let previous = self.previous_votes.as_ref().and_then(summarize_conflict);
        self.history.list_conflicts(self.votes.get_height(), previous)
    }

    /// Reports `height` as a dispute, although no prevote may name `value`: a cross-check's or a late result gets none.
    pub fn record_contradiction(&mut self, height: Height, value: Value) {
        let keeper = self.previous_votes.iter().chain([&self.votes]).find(|keeper| keeper.get_height() == height);
        let mut summary =
            keeper.map_or(VoteSummary { height, results: Vec::new(), missing_validators: Vec::new() }, summarize_votes);
        let (block_hash, result, membership) = (value.block_hash, Some(value.result), self.votes.get_membership());
        if !summary.results.iter().any(|support| (support.block_hash, support.result) == (block_hash, result)) {
            summary.results.push(ResultSupport {
                block_hash,
                result,
                validators: Vec::new(),
                stake_by_implementation: vec![0; membership.implementations.len()],
                evaluation: evaluate_quorum(membership, std::iter::empty::<Voter>()),
            });
        }
        self.history.record_contradiction(summary);
    }

    /// A sample for the clock check, if `finalized` was built and proposed in the current round.
    pub fn compute_accepted_offsets_ms(
        &self,
        finalized: &FinalizedBlock,
        max_wait_ms: u64,
    ) -> Option<std::ops::RangeInclusive<i128>> {
        let header = &finalized.block.header;
        let is_fresh = header.round == self.votes.get_round() && header.round == finalized.certificate.round;
        self.machine.compute_accepted_offsets_ms(header.time_ms, max_wait_ms).filter(|_| is_fresh)
    }

    pub fn restore_conflicts(&mut self, conflicts: Vec<VoteSummary>) {
        conflicts.into_iter().for_each(|conflict| self.history.record_conflict(conflict));
    }

    /// The validators with no prevote at `height_count` consecutive heights, nor since.
    pub fn list_absent_voters(&self, height_count: u64) -> Vec<ValidatorId> {
        let mut absent: BTreeSet<_> = self.history.list_absent_voters(height_count).collect();
        for vote in self.previous_votes.iter().chain([&self.votes]).flat_map(VoteKeeper::list_reported_prevotes) {
            absent.remove(&vote.validator);
        }
        absent.into_iter().collect()
    }

    /// C27, C28: the validators with no prevote at one of the recent heights.
    pub fn list_late_voters(&self) -> BTreeSet<ValidatorId> {
        self.history.list_late_voters().collect()
    }

    pub(super) fn archive_round(&mut self) {
        if let Some(conflict) = summarize_conflict(&self.votes) {
            self.history.record_conflict(conflict);
        }
    }

    pub(super) fn archive_votes(&mut self, finished: VoteKeeper) {
        if let Some(votes) = self.summarize_previous_votes() {
            self.history.record_voters(&votes);
        }
        if let Some(conflict) = self.previous_votes.replace(finished).as_ref().and_then(summarize_conflict) {
            self.history.record_conflict(conflict);
        }
    }
}

fn summarize_votes(keeper: &VoteKeeper) -> VoteSummary {
    let (membership, prevotes) = (keeper.get_membership(), keeper.list_reported_prevotes());
    let mut votes_by_choice: BTreeMap<Choice, Vec<&Vote>> = BTreeMap::new();
    prevotes.clone().for_each(|vote| votes_by_choice.entry(vote.choice).or_default().push(vote));
    let mut results: Vec<ResultSupport> = (votes_by_choice.into_iter())
        .filter_map(|(choice, votes)| {
            let mut stake_by_implementation = vec![0; membership.implementations.len()];
            for voter in votes.iter().map(|vote| Voter::from(*vote)) {
                let validator = membership.get_active(voter.validator)?;
                let implementation = voter.declared_implementation.unwrap_or(validator.implementation);
                // Prevotes that arrive after a quorum are reported without being verified.
                if let Some(stake) = stake_by_implementation.get_mut(usize::from(implementation)) {
                    *stake = validator.stake.saturating_add(*stake);
                }
            }
            Some(ResultSupport {
                block_hash: choice.get_block_hash()?,
                result: if let Choice::Value(value) = choice { Some(value.result) } else { None },
                validators: votes.iter().map(|vote| vote.validator).collect(),
                stake_by_implementation,
                evaluation: evaluate_quorum(membership, votes.iter().map(|vote| Voter::from(*vote))),
            })
        })
        .collect();
    results.sort_by_key(|support| std::cmp::Reverse(support.stake_by_implementation.iter().sum::<u64>()));
    let voters: BTreeSet<_> = prevotes.map(|vote| vote.validator).collect();
    let missing_validators = membership.list_active().map(|(id, _)| id).filter(|id| !voters.contains(id)).collect();
    VoteSummary { height: keeper.get_height(), results, missing_validators }
}

fn summarize_conflict(keeper: &VoteKeeper) -> Option<VoteSummary> {
    has_conflicting_results(keeper.list_reported_prevotes().map(|vote| vote.choice)).then(|| summarize_votes(keeper))
}

/// `Choice::Failed` conflicts with no result: a correct executor that is slow or importing also causes it.
fn has_conflicting_results(choices: impl IntoIterator<Item = Choice>) -> bool {
    let mut results = BTreeMap::new();
    choices.into_iter().any(|choice| match choice {
        Choice::Value(value) => *results.entry(value.block_hash).or_insert(value.result) != value.result,
        Choice::Nil | Choice::Failed(_) => false,
    })
}

#[cfg(test)]
mod tests {
    use qledger_types::{ExecutionResult, Hash, Value};

    use super::*;

    fn build_choice(block_hash: Hash, state_root: Hash) -> Choice {
        let result = ExecutionResult { state_root, receipts_root: Hash::ZERO, write_set_digest: Hash::ZERO };
        Choice::Value(Value { block_hash, result })
    }

    #[test]
    fn conflict_requires_two_results_for_one_block() {
        let (first_hash, second_hash) = (Hash::ZERO, Hash([1; 32]));
        let (choice, failed) = (build_choice(first_hash, first_hash), Choice::Failed(first_hash));
        assert!(!has_conflicting_results([choice, failed, Choice::Nil, choice]));
        assert!(!has_conflicting_results([choice, build_choice(second_hash, second_hash)]));
        assert!(has_conflicting_results([failed, choice, build_choice(first_hash, second_hash)]));
    }
}
