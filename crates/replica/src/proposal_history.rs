//! Remembers signed proposals, so that a second one for the same slot becomes evidence (C21).

use std::collections::BTreeMap;

use qledger_registry::select_proposer;
use qledger_types::{Evidence, Height, Message, Proposal, Round, Signed, ValidatorId};

use crate::inbound::Checked;
use crate::{Effect, Replica};

/// Slots kept in memory. Older heights are compared with the proposal stored beside their block.
const MAX_SLOT_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct ProposalHistory {
    /// Only proposals of the scheduled proposer of a reached slot, so nobody can flood it to evict its own.
    proposals: BTreeMap<(Height, Round), Signed<Proposal>>,
    /// When a late proposal of each validator was last passed on.
    relay_times_ms: BTreeMap<ValidatorId, u64>,
}

impl ProposalHistory {
    pub fn insert_proposal(&mut self, proposal: &Signed<Proposal>) {
        self.proposals.insert((proposal.height, proposal.round), proposal.clone());
        if self.proposals.len() > MAX_SLOT_COUNT {
            self.proposals.pop_first();
        }
    }

    pub fn get_proposal(&self, height: Height, round: Round) -> Option<&Signed<Proposal>> {
        self.proposals.get(&(height, round))
    }
}

const RELAY_INTERVAL_MS: u64 = 250;

impl Replica {
    /// Verifies a proposal from any source, and compares it with the one known for its slot.
    pub(crate) fn inspect_proposal(&mut self, proposal: &Signed<Proposal>) -> Checked {
        let Proposal { height, round, proposer, .. } = proposal.content;
        let known = self.proposal_history.get_proposal(height, round).cloned();
        let is_reached = (height, round) <= (self.get_height(), self.machine.get_round().saturating_add(1));
        if known.as_ref() == Some(proposal) || !is_reached {
            return Ok(());
        }
        let validator = self.get_membership().validators.get(usize::from(proposer)).ok_or("unknown proposer")?;
        let former_keys = validator.former_keys.iter().filter(|_| height < self.get_height());
        if !std::iter::once(&validator.key).chain(former_keys).any(|key| proposal.is_signed_by(key, &*self.verifier)) {
            return Err(format!("the signature on a proposal of validator {proposer} is invalid").into());
        }
        match known {
            Some(known) => self.compare_proposals(&known, proposal),
            None if height < self.get_height() => {
                // Late prevotes of the previous height repeat their proposal; one look-up is enough for all of them.
                let is_previous = self.previous_ballot.as_ref().is_some_and(|previous| previous.get_height() == height);
                if !is_previous {
                    self.outbox.push_effect(Effect::LoadProposal(proposal.clone()));
                }
            }
            None if proposer == select_proposer(&self.tip.registry, height, round) => {
                self.proposal_history.insert_proposal(proposal);
            }
            None => {}
        }
        Ok(())
    }

    /// A proposer sent a proposal for a past slot. If this node cannot compare it, another node may.
    pub(crate) fn receive_late_proposal(&mut self, proposal: Signed<Proposal>) -> Checked {
        self.inspect_proposal(&proposal)?;
        let now_ms = self.now.monotonic_ms;
        let history = &mut self.proposal_history;
        if history.get_proposal(proposal.height, proposal.round).is_none()
            && history.relay_times_ms.get(&proposal.proposer).is_none_or(|last| now_ms >= last + RELAY_INTERVAL_MS)
        {
            history.relay_times_ms.insert(proposal.proposer, now_ms);
            self.outbox.broadcast_message(Message::LateProposal(proposal));
        }
        Ok(())
    }

    pub(crate) fn compare_proposals(&mut self, first: &Signed<Proposal>, second: &Signed<Proposal>) {
        if (first.round, first.proposer) == (second.round, second.proposer) && first.block_hash != second.block_hash {
            let (first, second) = (Box::new(first.clone()), Box::new(second.clone()));
            self.publish_evidence(Evidence::DoubleProposal { first, second });
        }
    }
}
