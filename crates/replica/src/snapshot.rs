//! Builds [`ReplicaStatus`].

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_consensus::Ballot;
use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::{Choice, Vote};

use crate::finality::{MAX_DISPUTE_COUNT, has_dispute};
use crate::{NodeState, Now, Replica, ReplicaStatus, ResultSupport, VoteSummary};

/// A node this many heights behind the network reports that it is syncing.
const SYNCING_LAG: u64 = 3;

impl Replica {
    fn compute_finality_age_ms(&self, now: Now) -> u64 {
        let observed_age_ms = now.monotonic_ms.saturating_sub(self.context.finalized_at_ms);
        // This process did not see when its first tip was finalized. The genesis time may be long before the launch.
        let is_first_tip =
            self.recovery.get_caught_up_height() == Some(self.context.tip.height) && self.context.tip.height > 0;
        if is_first_tip {
            observed_age_ms.max(now.unix_ms.saturating_sub(self.context.tip.time_ms))
        } else {
            observed_age_ms
        }
    }

    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let membership = Arc::clone(self.context.get_membership());
        let network_height = self.context.peers.compute_network_height(&membership).max(self.context.tip.height);
        let finality_age_ms = self.compute_finality_age_ms(now);
        let state = if !self.recovery.is_caught_up() {
            NodeState::Syncing
        } else if self.execution.is_diverged() {
            NodeState::Diverged
        } else if network_height - self.context.tip.height >= SYNCING_LAG {
            NodeState::Syncing
        } else if finality_age_ms >= self.context.get_halt_age_ms() {
            NodeState::Halted
        } else {
            NodeState::Live
        };
        let own_id = self.context.validator.filter(|_| self.execution.is_diverged());
        let diverged =
            self.context.peers.list_validators().filter(|(_, _, peer)| peer.is_diverged).map(|(_, id, _)| id);
        let previous_dispute = self.previous_ballot.as_ref().filter(|ballot| has_dispute(ballot)).map(summarize_votes);
        let disputed_hash = self.ballot.get_block_to_repropose().map(|block| block.header.compute_hash());
        ReplicaStatus {
            state,
            is_caught_up: self.recovery.is_caught_up(),
            finalized_height: self.context.tip.height,
            network_height,
            is_history_unavailable: self.block_sync.is_history_unavailable(&self.context),
            round: self.machine.get_round(),
            finality_age_ms,
            validator: self.context.validator,
            implementation: self.execution.get_primary(),
            is_abstaining: self.context.validator.is_some() && self.is_abstaining(),
            executors: self.execution.list_statuses(),
            connected_validators: collect_sorted(self.context.peers.list_validators().map(|(_, id, _)| id)),
            diverged_validators: collect_sorted(diverged.chain(own_id)),
            declarations: self.evidence.list_declarations().collect(),
            backlog_count: self.mempool.get_backlog_count(),
            intake_capacity: self.mempool.compute_intake_capacity(&self.context),
            current_votes: summarize_votes(&self.ballot),
            previous_votes: self.previous_ballot.as_ref().map(summarize_votes),
            disputes: previous_dispute
                .into_iter()
                .chain(self.disputes.iter().cloned())
                .take(MAX_DISPUTE_COUNT)
                .collect(),
            disputed_block: disputed_hash.and_then(|block_hash| self.execution.get_request(&block_hash).cloned()),
            pending_operations: self.evidence.list_gossiped().cloned().collect(),
            membership,
        }
    }
}

fn collect_sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.collect();
    items.sort_unstable();
    items
}

pub(crate) fn summarize_votes(ballot: &Ballot) -> VoteSummary {
    let (membership, prevotes) = (ballot.get_membership(), ballot.get_latest_prevotes());
    let mut votes_by_choice: BTreeMap<Choice, Vec<&Vote>> = BTreeMap::new();
    prevotes.values().for_each(|vote| votes_by_choice.entry(vote.choice).or_default().push(vote));
    let mut results: Vec<ResultSupport> = (votes_by_choice.into_iter())
        .filter_map(|(choice, votes)| {
            let mut stake_by_implementation = vec![0; membership.implementations.len()];
            for voter in votes.iter().map(|vote| Voter::from(*vote)) {
                let validator = &membership.validators[usize::from(voter.validator)];
                let implementation = voter.declared_implementation.unwrap_or(validator.implementation);
                // Prevotes that arrive after a quorum are noted without being verified.
                if let Some(stake) = stake_by_implementation.get_mut(usize::from(implementation)) {
                    *stake += validator.stake;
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
    let missing_validators =
        membership.list_active().map(|(id, _)| id).filter(|id| !prevotes.contains_key(id)).collect();
    VoteSummary { height: ballot.get_height(), results, missing_validators }
}
