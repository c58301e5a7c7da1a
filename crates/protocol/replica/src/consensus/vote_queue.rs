//! Queues the current round's votes until they could be a supermajority, and then verifies them in one batch.

use std::collections::BTreeMap;

use qledger_quorum::{verify_vote, verify_votes};
use qledger_types::{Certificate, Choice, Phase, Signed, ValidatorId, Vote};

use super::{Consensus, Finding};
use crate::context::Context;

/// The unverified votes of one phase. Each came from its signer, so nobody can displace another validator's vote.
#[derive(Default)]
pub(super) struct VoteQueue {
    votes: BTreeMap<ValidatorId, Signed<Vote>>,
    stake: u64,
}

impl Consensus {
    /// Queues `vote` if it can have no effect below a supermajority: it is its signer's first in this phase, is for the
    /// proposed block, and has no declaration. Returns whether it did.
    pub(super) fn try_queue_vote(&mut self, context: &Context, sender: ValidatorId, vote: &Signed<Vote>) -> bool {
        if (vote.height, vote.round) != (self.votes.get_height(), self.get_round()) {
            return false;
        }
        match self.vote_queues.get(&vote.phase).and_then(|queue| queue.votes.get(&vote.validator)) {
            Some(queued) if queued == vote => return true,
            Some(_) => self.verify_queued_votes(context, vote.phase),
            None => {}
        }
        let proposed_hash = self.votes.get_proposal(vote.round).map(|proposal| proposal.block_hash);
        let tally = self.votes.get_tally(vote.round, vote.phase);
        let can_wait = vote.validator == sender
            && vote.declaration.as_ref().is_none_or(|declaration| declaration.is_standing())
            && matches!(vote.choice, Choice::Value(value) if Some(value.block_hash) == proposed_hash)
            && tally.is_none_or(|tally| tally.get_certificate().is_none() && tally.get_vote(sender).is_none());
        if can_wait {
            self.votes.report_prevote(vote);
            let queue = self.vote_queues.entry(vote.phase).or_default();
            queue.stake = queue.stake.saturating_add(context.get_membership().sum_validator_stakes([sender]));
            queue.votes.insert(sender, vote.clone());
        }
        can_wait
    }

    /// Verifies each queue with which its phase would have a supermajority.
    pub(super) fn verify_decisive_votes(&mut self, context: &Context) {
        for phase in [Phase::Prevote, Phase::Precommit] {
            if self.vote_queues.get(&phase).is_some_and(|queue| self.votes.would_have_supermajority(phase, queue.stake))
            {
                self.verify_queued_votes(context, phase);
            }
        }
    }

    /// C21: a queued vote may form evidence with a vote in `certificate`.
    pub(super) fn verify_conflicting_votes(&mut self, context: &Context, certificate: &Certificate) {
        let mut queued = self.vote_queues.get(&certificate.phase).into_iter().flat_map(|queue| queue.votes.values());
        if queued.any(|vote| vote.round == certificate.round && vote.choice != Choice::Value(certificate.value)) {
            self.verify_queued_votes(context, certificate.phase);
        }
    }

    pub(super) fn verify_all_queued_votes(&mut self, context: &Context) {
        self.verify_queued_votes(context, Phase::Prevote);
        self.verify_queued_votes(context, Phase::Precommit);
    }

    /// Votes that a certificate has made redundant are dropped unverified.
    pub(super) fn verify_queued_votes(&mut self, context: &Context, phase: Phase) {
        let Some(queue) = self.vote_queues.remove(&phase) else { return };
        let (membership, tally) = (self.votes.get_membership(), self.votes.get_tally(self.get_round(), phase));
        let mut votes: Vec<_> =
            queue.votes.into_values().filter(|vote| tally.is_none_or(|tally| tally.is_informative(vote))).collect();
        if verify_votes(membership, &*context.verifier, &votes).is_err() {
            votes.retain(|vote| {
                let Err(error) = verify_vote(membership, &*context.verifier, vote) else { return true };
                self.findings.push(Finding::InvalidVote { peer: context.get_key(vote.validator), error: error.into() });
                false
            });
        }
        votes.into_iter().for_each(|vote| self.count_vote(vote));
    }
}
