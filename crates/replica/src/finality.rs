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
        if self.context.tip.height >= self.context.durable_height + MAX_UNSYNCED_BLOCKS {
            return false;
        }
        let Some((finalized, registry)) = self.take_decided_block().or_else(|| self.take_fetched_block()) else {
            return false;
        };
        self.finalize_block(finalized, registry);
        true
    }

    fn take_fetched_block(&mut self) -> Option<(FinalizedBlock, Registry)> {
        let fetched = self.block_sync.take_fetched_block(&self.context)?;
        let (finalized, registry) = fetched.map_err(|(peer, reason)| self.reject_input(peer, &reason)).ok()?;
        self.inspect_certificate(&finalized.certificate);
        Some((finalized, registry))
    }

    fn take_decided_block(&self) -> Option<(FinalizedBlock, Registry)> {
        let certificate = self.ballot.get_decision()?;
        let block = Arc::clone(self.ballot.get_block(&certificate.value.block_hash)?);
        let outputs = self.execution.find_outputs(&certificate.value)?;
        let registry = check_block(&self.context.tip, &*self.context.verifier, &block)
            .expect("the ballot holds only checked blocks");
        let (certificate, outputs) = (certificate.clone(), Arc::clone(outputs));
        Some((FinalizedBlock { block, certificate, proposal: None, outputs }, registry))
    }

    fn finalize_block(&mut self, mut finalized: FinalizedBlock, registry: Registry) {
        let (height, value) = (self.context.get_height(), finalized.certificate.value);
        if let Some(proposal) = finalized.proposal.take() {
            // It came from a peer. A forged one is simply not stored.
            let _ =
                self.evidence.inspect_proposal(&self.context, &mut self.outbox, self.machine.get_round(), &proposal);
        }
        finalized.proposal = self.evidence.get_proposal(height, finalized.certificate.round).cloned();
        self.outbox.report_stage(self.context.get_height(), Stage::Finalized);
        self.execution.finalize_value(&mut self.outbox, height, &value);

        let has_new_membership = registry.membership.epoch != self.context.get_membership().epoch;
        self.context.tip = Arc::new(build_tip(&finalized.block.header, value.result, registry));
        self.context.finalized_at_ms = self.context.now.monotonic_ms;
        self.outbox.push_effect(Effect::Commit { finalized: Arc::new(finalized), tip: Arc::clone(&self.context.tip) });
        self.mempool.finalize_lanes(&self.context, &mut self.outbox);
        if has_new_membership {
            self.adopt_membership();
        } else if self.evidence.has_evidence_at(self.context.get_height()) {
            self.evidence.prune_operations(&self.context, &mut self.outbox);
        }
        let ballot = Ballot::new(self.context.get_height(), Arc::clone(self.context.get_membership()));
        let finished = std::mem::replace(&mut self.ballot, ballot);
        if let Some(earlier) = self.previous_ballot.replace(finished).filter(has_dispute) {
            self.disputes.push_front(summarize_votes(&earlier));
            self.disputes.truncate(MAX_DISPUTE_COUNT);
        }
        self.start_height();
    }

    pub(crate) fn adopt_membership(&mut self) {
        let membership = Arc::clone(self.context.get_membership());
        self.context.validator = membership.find_by_key(&self.context.public_key);
        self.context.peers.set_membership(&membership);
        self.execution.request_plan();
        self.evidence.prune_operations(&self.context, &mut self.outbox);
        self.outbox.push_effect(Effect::SetMembership(membership));
    }

    pub(crate) fn start_height(&mut self) {
        // The block is due one interval after its parent's time, but a wrong clock cannot delay it further.
        let interval_ms = u64::from(self.context.get_membership().parameters.block_interval_ms);
        let delay_ms = self
            .context
            .tip
            .time_ms
            .saturating_add(interval_ms)
            .saturating_sub(self.context.now.unix_ms)
            .min(interval_ms);
        self.machine.start_height(self.context.now.monotonic_ms, self.context.now.monotonic_ms + delay_ms);

        let record = self.guard.get_record();
        if record.height == self.context.get_height() {
            self.machine.enter_round(record.round.saturating_add(1), self.context.now.monotonic_ms);
            if let Some(valid) = record.valid.clone() {
                self.ballot.add_valid(valid);
            }
        }
        for (_, validator, peer) in self.context.peers.list_validators() {
            if peer.finalized_height == self.context.tip.height {
                self.ballot.note_round(validator, peer.round);
            }
        }
        self.block_sync.start_height(self.context.get_height());
        self.recovery.start_height();
        self.start_round();

        let status = self.build_status_message();
        for observer in self.context.peers.list_observers() {
            self.outbox.send_message(observer, status.clone());
        }
        if self.context.tip.height.is_multiple_of(OPERATION_REPEAT_HEIGHTS) {
            for operation in self.evidence.list_gossiped().cloned().collect::<Vec<_>>() {
                self.outbox.send_to_proposers(&self.context, self.voting.proposers, &Message::Operation(operation));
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
