//! Verified proposals of slots that this node has not reached. They outlive their connection (C21).

use std::collections::BTreeMap;

use qledger_types::{Hash, Height, Proposal, ProposalState, Round, Signed, StoredProposal, ValidatorId};

use crate::context::Context;

/// Per proposer. It exceeds two proposals for each of the 15 slots within a distance of 4.
const MAX_PROPOSAL_COUNT: usize = 32;
/// Two proposals of one slot are evidence, so a third is not kept.
const MAX_COUNT_PER_SLOT: usize = 2;

type Key = (Height, Round, Hash);

#[derive(Default)]
pub(super) struct FutureProposals {
    by_proposer: BTreeMap<ValidatorId, BTreeMap<Key, StoredProposal>>,
    /// No entry has a lower slot. It spares the usual step a scan of all proposers.
    min_slot: Option<(Height, Round)>,
    pub has_unstored: bool,
}

fn build_key(proposal: &Proposal) -> Key {
    (proposal.height, proposal.round, proposal.block_hash)
}

impl FutureProposals {
    /// Keeps `proposal` if its proposer's current key signed it, and it is among that proposer's nearest ones.
    pub fn receive_proposal(&mut self, context: &Context, current_round: Round, proposal: &Signed<Proposal>) {
        let Some(signer) = context.get_membership().get_active(proposal.proposer).map(|validator| validator.key) else {
            return;
        };
        // The heights and rounds that this node must pass to reach the slot.
        let compute_distance = |&(height, round, _): &Key| match height.saturating_sub(context.get_height()) {
            0 => u64::from(round.saturating_sub(current_round)),
            height_count => height_count.saturating_add(round.into()),
        };
        let (key, entries) = (build_key(proposal), self.by_proposer.entry(proposal.proposer).or_default());
        let farthest =
            entries.keys().copied().max_by_key(compute_distance).filter(|_| entries.len() >= MAX_PROPOSAL_COUNT);
        if entries.contains_key(&key)
            || entries.keys().filter(|other| (other.0, other.1) == (key.0, key.1)).count() >= MAX_COUNT_PER_SLOT
            || farthest.is_some_and(|farthest| compute_distance(&farthest) <= compute_distance(&key))
            || !context.is_signed_by(proposal, &signer)
        {
            return;
        }
        farthest.and_then(|farthest| entries.remove(&farthest));
        self.insert_proposal(StoredProposal { proposal: proposal.clone(), signer, state: ProposalState::Future });
    }

    pub fn insert_proposal(&mut self, stored: StoredProposal) {
        let key @ (height, round, _) = build_key(&stored.proposal);
        self.min_slot = self.min_slot.into_iter().chain([(height, round)]).min();
        self.by_proposer.entry(stored.proposal.proposer).or_default().insert(key, stored);
        self.has_unstored = true;
    }

    /// Removes the proposals up to `last_slot`.
    pub fn take_proposals(&mut self, last_slot: (Height, Round)) -> Vec<StoredProposal> {
        let mut taken = Vec::new();
        if self.min_slot.is_some_and(|slot| slot <= last_slot) {
            self.by_proposer.retain(|_, entries| {
                let last_key = (last_slot.0, last_slot.1, Hash([u8::MAX; 32]));
                taken.extend(entries.extract_if(..=last_key, |_, _| true).map(|(_, stored)| stored));
                !entries.is_empty()
            });
            let first_keys = self.by_proposer.values().filter_map(|entries| entries.keys().next());
            self.min_slot = first_keys.map(|(height, round, _)| (*height, *round)).min();
        }
        taken
    }

    pub fn list_stored(&self) -> impl Iterator<Item = &StoredProposal> {
        self.by_proposer.values().flat_map(BTreeMap::values)
    }
}
