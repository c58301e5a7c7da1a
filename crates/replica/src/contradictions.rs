//! The implementations that lost a dispute, so that no operator swaps back to one by accident.
//!
//! A swap discards the old executor, and a disputed block has a new hash in each round. So the final certificate is
//! compared with the prevotes of the failed rounds, and not with a local result.

use std::collections::BTreeSet;

use qledger_quorum::{Evaluation, Voter, evaluate_quorum};
use qledger_types::{Certificate, ImplementationId, Membership, ValidatorId};

use crate::context::Context;
use crate::execution::Execution;
use crate::{ExecutorState, VoteSummary};

#[derive(Default)]
pub(crate) struct Contradictions {
    /// The sets of implementations that agreed on one of several results in a round of the current height.
    disputing_sets: BTreeSet<BTreeSet<ImplementationId>>,
    contradicted: BTreeSet<ImplementationId>,
}

fn list_agreeing(evaluation: &Evaluation) -> BTreeSet<ImplementationId> {
    (0..).zip(&evaluation.implementations).filter(|(_, tally)| tally.agrees).map(|(id, _)| id).collect()
}

impl Contradictions {
    pub fn record_failed_round(&mut self, prevotes: &VoteSummary) {
        let results = prevotes.results.iter().filter(|support| support.result.is_some());
        for support in results.clone() {
            if results.clone().any(|other| other.block_hash == support.block_hash && other.result != support.result) {
                self.disputing_sets.insert(list_agreeing(&support.evaluation));
            }
        }
    }

    pub fn finalize_height(&mut self, membership: &Membership, certificate: &Certificate) {
        if !self.disputing_sets.is_empty() {
            let voters = certificate.list_votes().map(|vote| Voter::from(&vote.content));
            let agreeing = list_agreeing(&evaluate_quorum(membership, voters));
            let sets = std::mem::take(&mut self.disputing_sets).into_iter();
            self.contradicted.extend(sets.filter(|set| set.is_disjoint(&agreeing)).flatten());
        }
    }

    /// Call this before a swap or a retry discards a contradicted executor.
    pub fn record_executors(&mut self, execution: &Execution) {
        let statuses = execution.list_statuses().into_iter();
        self.contradicted.extend(
            statuses.filter(|status| status.state == ExecutorState::Contradicted).map(|status| status.implementation),
        );
    }

    /// Whether this node, or `validator` itself, has seen that validator's registered implementation contradicted.
    pub fn is_registered_contradicted(&self, context: &Context, validator: ValidatorId) -> bool {
        context.get_membership().get_active(validator).is_some_and(|entry| {
            let announced = context.peers.get_peer(&entry.key).and_then(|peer| peer.swap_state);
            self.contradicted.contains(&entry.implementation)
                || announced.is_some_and(|state| state.contradicted.contains(entry.implementation))
        })
    }

    pub fn add_contradicted(&mut self, implementations: Vec<ImplementationId>) {
        self.contradicted.extend(implementations);
    }

    pub fn forget_implementation(&mut self, implementation: ImplementationId) {
        self.contradicted.remove(&implementation);
    }

    pub fn list_contradicted(&self) -> impl Iterator<Item = ImplementationId> {
        self.contradicted.iter().copied()
    }
}
