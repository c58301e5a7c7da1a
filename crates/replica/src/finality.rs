//! Finalizes a block and moves to the next height.

use std::sync::Arc;

use qledger_consensus::Ballot;
use qledger_registry::{build_tip, check_block};
use qledger_types::{Choice, FinalizedBlock, Message, Registry};

use crate::snapshot::summarize_votes;
use crate::{Effect, Replica, Stage};

/// Finalized blocks that may wait for the disk. Catch-up pauses beyond this.
const MAX_UNSYNCED_BLOCKS: u64 = 4;
pub(crate) const MAX_DISPUTE_COUNT: usize = 16;
/// Pending operations are sent again to the proposer after this many heights, in case a message was lost.
const OPERATION_REPEAT_HEIGHTS: u64 = 2;

impl Replica {
    /// Finalizes the current height if its certificate, block and outputs are all here, and returns whether it did.
    pub(crate) fn advance_finality(&mut self) -> bool {
        if self.tip.height >= self.durable_height + MAX_UNSYNCED_BLOCKS {
            return false;
        }
        let Some((finalized, registry)) = self.take_decided_block().or_else(|| self.take_fetched_block()) else {
            return false;
        };
        self.finalize_block(finalized, registry);
        true
    }

    pub(crate) fn is_tip_durable(&self) -> bool {
        self.durable_height >= self.tip.height
    }

    fn take_decided_block(&self) -> Option<(FinalizedBlock, Registry)> {
        let certificate = self.ballot.get_decision()?;
        let block = Arc::clone(self.ballot.get_block(&certificate.value.block_hash)?);
        let outputs = self.executors.find_primary_execution(&certificate.value.block_hash)?.outputs.as_ref()?;
        if !outputs.matches_result(&certificate.value.result) {
            return None;
        }
        let registry = check_block(&self.tip, &*self.verifier, &block).expect("the ballot holds only checked blocks");
        let (certificate, outputs) = (certificate.clone(), Arc::clone(outputs));
        Some((FinalizedBlock { block, certificate, proposal: None, outputs }, registry))
    }

    fn finalize_block(&mut self, mut finalized: FinalizedBlock, registry: Registry) {
        let (height, value) = (self.get_height(), finalized.certificate.value);
        if let Some(proposal) = finalized.proposal.take() {
            // It came from a peer. A forged one is simply not stored.
            let _ = self.inspect_proposal(&proposal);
        }
        finalized.proposal = self.proposal_history.get_proposal(height, finalized.certificate.round).cloned();
        self.report_stage(Stage::Finalized);
        for executor in self.executors.finalize_value(&value) {
            self.contradict_executor(executor, height);
        }

        let has_new_membership = registry.membership.epoch != self.get_membership().epoch;
        self.tip = Arc::new(build_tip(&finalized.block.header, value.result, registry));
        self.finalized_at_ms = self.now.monotonic_ms;
        self.outbox.push_effect(Effect::Commit { finalized: Arc::new(finalized), tip: Arc::clone(&self.tip) });
        self.finalize_lanes();
        if has_new_membership {
            self.adopt_membership();
        } else if self.operations.has_evidence_at(self.get_height()) {
            self.prune_operations();
        }
        let ballot = Ballot::new(self.get_height(), Arc::clone(self.get_membership()));
        let finished = std::mem::replace(&mut self.ballot, ballot);
        if let Some(earlier) = self.previous_ballot.replace(finished).filter(has_dispute) {
            self.disputes.push_front(summarize_votes(&earlier));
            self.disputes.truncate(MAX_DISPUTE_COUNT);
        }
        self.start_height();
    }

    pub(crate) fn adopt_membership(&mut self) {
        let membership = Arc::clone(self.get_membership());
        self.validator = membership.find_by_key(&self.public_key);
        self.peers.set_membership(&membership);
        self.executors.request_plan();
        self.prune_operations();
        self.outbox.push_effect(Effect::SetMembership(membership));
    }

    pub(crate) fn start_height(&mut self) {
        // The block is due one interval after its parent's time, but a wrong clock cannot delay it further.
        let interval_ms = u64::from(self.get_membership().parameters.block_interval_ms);
        let delay_ms = self.tip.time_ms.saturating_add(interval_ms).saturating_sub(self.now.unix_ms).min(interval_ms);
        self.machine.start_height(self.now.monotonic_ms, self.now.monotonic_ms + delay_ms);

        let record = self.guard.get_record();
        if record.height == self.get_height() {
            self.machine.enter_round(record.round.saturating_add(1), self.now.monotonic_ms);
            if let Some(valid) = record.valid.clone() {
                self.ballot.add_valid(valid);
            }
        }
        for (_, validator, peer) in self.peers.list_validators() {
            if peer.finalized_height == self.tip.height {
                self.ballot.note_round(validator, peer.round);
            }
        }
        self.voting.reported_stages.clear();
        self.catch_up.start_height(self.get_height());
        self.recovery.start_height();
        self.start_round();

        let status = self.build_status_message();
        for observer in self.peers.list_observers() {
            self.outbox.send_message(observer, status.clone());
        }
        if self.tip.height.is_multiple_of(OPERATION_REPEAT_HEIGHTS) {
            for operation in self.operations.list_gossiped().cloned().collect::<Vec<_>>() {
                self.send_to_proposers(&Message::Operation(operation));
            }
        }
    }
}

/// Whether two validators' latest prevotes have different results for one block. `Choice::Failed` has no result: a
/// correct executor that is slow or importing also causes it.
pub(crate) fn has_dispute(ballot: &Ballot) -> bool {
    has_conflicting_results(ballot.get_latest_prevotes().values().map(|vote| vote.choice))
}

fn has_conflicting_results(choices: impl IntoIterator<Item = Choice>) -> bool {
    let mut results = std::collections::BTreeMap::new();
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
    fn dispute_requires_two_results_for_one_block() {
        let (first_hash, second_hash) = (Hash::ZERO, Hash([1; 32]));
        let (choice, failed) = (build_choice(first_hash, first_hash), Choice::Failed(first_hash));
        assert!(!has_conflicting_results([choice, failed, Choice::Nil, choice]));
        assert!(!has_conflicting_results([choice, build_choice(second_hash, second_hash)]));
        assert!(has_conflicting_results([failed, choice, build_choice(first_hash, second_hash)]));
    }
}
