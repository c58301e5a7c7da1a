//! Remembers signed proposals, so that a second one for the same slot becomes evidence (C21).

mod future;
mod store;

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::VerificationError;
use qledger_registry::select_proposer;
use qledger_types::{
    Certificate, Evidence, Hash, Height, Message, Proposal, ProposalState, PublicKey, Round, Signed, StoredProposal,
    ValidatorId,
};

use self::store::ProposalStore;
use super::EvidencePool;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, InvalidInput};

/// Slots kept in memory. Older heights are compared with the proposal stored beside their block.
const MAX_SLOT_COUNT: usize = 16_384;
/// Any peer can cause a disk read, so the excess is dropped. Other nodes receive the same proposal.
const MAX_PENDING_LOADS: usize = 8;
const RELAY_INTERVAL_MS: u64 = 250;

#[derive(Default)]
pub(crate) struct ProposalHistory {
    /// Each proposal with the key that signed it. Only proposals of the scheduled proposer of a reached slot, so
    /// nobody can flood it to evict its own.
    proposals: BTreeMap<(Height, Round), (Signed<Proposal>, PublicKey)>,
    /// The scheduled proposer of each reached slot and its key, which the registry of a later height no longer determines.
    schedule: BTreeMap<(Height, Round), (ValidatorId, PublicKey)>,
    /// The slots whose proposal this node has not sent to its peers in any form.
    unsent_slots: BTreeSet<(Height, Round)>,
    /// The slots of the last two heights whose proposal was sent again because a vote names another block.
    contradicted_slots: BTreeSet<(Height, Round)>,
    /// When a proposal of each validator for a slot outside `schedule` was last passed on.
    relay_times_ms: BTreeMap<ValidatorId, u64>,
    /// For each key that signed a loaded proposal, one height at which it was its validator's key.
    height_keys: BTreeMap<(ValidatorId, Height), PublicKey>,
    store: ProposalStore,
    /// The senders that await an acknowledgement, each until the [`Effect::LoadProposal`] of its proposal is answered.
    pending_acks: Vec<(PublicKey, Proposal)>,
}

impl ProposalHistory {
    pub fn insert_proposal(&mut self, proposal: &Signed<Proposal>, signer: PublicKey) {
        self.proposals.insert((proposal.height, proposal.round), (proposal.clone(), signer));
        self.unsent_slots.insert((proposal.height, proposal.round));
        self.store.insert_proposal(StoredProposal {
            proposal: proposal.clone(),
            signer,
            state: ProposalState::Undelivered,
        });
        if self.proposals.len() > MAX_SLOT_COUNT {
            self.proposals.pop_first();
        }
    }

    pub fn get_proposal(&self, height: Height, round: Round) -> Option<&Signed<Proposal>> {
        self.find_known((height, round)).map(|(proposal, _)| proposal)
    }

    /// The proposal of `slot` and its key. A lost one can be older than all of `proposals`.
    fn find_known(&self, slot: (Height, Round)) -> Option<(&Signed<Proposal>, &PublicKey)> {
        let recent = self.proposals.get(&slot).map(|(proposal, signer)| (proposal, signer));
        recent.or_else(|| self.store.get_lost(slot).map(|stored| (&stored.proposal, &stored.signer)))
    }

    /// The key that signed the known proposal with the slot and proposer of `proposal`.
    fn get_known_signer(&self, proposal: &Proposal) -> Option<PublicKey> {
        let (known, signer) = self.find_known((proposal.height, proposal.round))?;
        (known.proposer == proposal.proposer).then_some(*signer)
    }

    /// The key that signed `stored`, which is from the block log. A key is in use at consecutive heights, so one that
    /// was found before is a neighbour in `height_keys`, and all former keys are tried only once for each key.
    fn find_stored_signer(&mut self, context: &Context, stored: &Signed<Proposal>) -> Option<PublicKey> {
        let position = (stored.proposer, stored.height);
        let has_signed = |key: &PublicKey| context.is_signed_by(stored, key);
        let neighbours = [self.height_keys.range(position..).next(), self.height_keys.range(..position).next_back()];
        if let Some(key) = neighbours.into_iter().flatten().map(|(_, key)| *key).find(has_signed) {
            return Some(key);
        }
        let validator = context.get_membership().validators.get(usize::from(stored.proposer))?;
        let key = validator.former_keys.iter().copied().chain([validator.key]).rfind(has_signed)?;
        self.height_keys.insert(position, key);
        Some(key)
    }

    fn get_scheduled_key(&self, proposal: &Proposal) -> Option<PublicKey> {
        let (proposer, key) = self.schedule.get(&(proposal.height, proposal.round))?;
        (*proposer == proposal.proposer).then_some(*key)
    }
}

impl EvidencePool {
    pub fn get_proposal(&self, height: Height, round: Round) -> Option<&Signed<Proposal>> {
        self.proposal_history.get_proposal(height, round)
    }

    pub fn record_own_proposal(&mut self, context: &Context, proposal: &Signed<Proposal>) {
        self.proposal_history.insert_proposal(proposal, context.public_key);
    }

    /// Drops the proposals of an earlier incarnation, whose slots are fresh again (F5).
    pub fn restore_proposals(&mut self, context: &Context, proposals: Vec<StoredProposal>) {
        for stored in proposals {
            if context.get_incarnation() > 0 && !context.is_signed_by(&stored.proposal, &stored.signer) {
                continue;
            }
            if stored.state == ProposalState::Future {
                self.proposal_history.store.future.insert_proposal(stored);
                continue;
            }
            let slot = (stored.proposal.height, stored.proposal.round);
            self.proposal_history.proposals.insert(slot, (stored.proposal.clone(), stored.signer));
            self.proposal_history.store.insert_proposal(stored);
        }
    }

    /// C21: syncs the new proposals, and resends those that lost before `round` of the current height.
    pub fn advance_proposal_store(&mut self, context: &Context, outbox: &mut Outbox, round: Round) {
        self.inspect_reached_proposals(context, outbox, round);
        self.proposal_history.store.advance_store(context, outbox, round);
    }

    pub fn keep_future_proposal(&mut self, context: &Context, current_round: Round, proposal: &Signed<Proposal>) {
        if context.validator.is_some() {
            self.proposal_history.store.future.receive_proposal(context, current_round, proposal);
        }
    }

    /// C21: compares the proposals that arrived for a future slot, up to the round after `round` of the current height.
    fn inspect_reached_proposals(&mut self, context: &Context, outbox: &mut Outbox, round: Round) {
        for stored in self.proposal_history.store.future.take_proposals((context.get_height(), round.saturating_add(1)))
        {
            let Proposal { height, round: proposal_round, .. } = stored.proposal.content;
            // Both calls fail only if the proposer's key has changed since the proposal arrived.
            if height == context.get_height() {
                _ = self.inspect_proposal(context, outbox, round, &stored.proposal);
            } else if height >= self.first_height {
                _ = self.receive_late_proposal(context, outbox, round, stored.proposal);
            } else if self.get_proposal(height, proposal_round).is_none() {
                // A state sync skipped its height, so only the peers can compare it.
                let store = &mut self.proposal_history.store;
                store.insert_proposal(StoredProposal { state: ProposalState::Undelivered, ..stored });
            }
        }
    }

    /// `holder` has sent or acknowledged `proposal`.
    pub fn record_proposal_holder(&mut self, holder: ValidatorId, proposal: &Proposal) {
        self.proposal_history.store.record_holder(holder, proposal);
    }

    /// Records the `proposers` of `round` and of the round after it.
    pub fn record_schedule(&mut self, context: &Context, round: Round, proposers: [ValidatorId; 2]) {
        let (height, proposers) = (context.get_height(), proposers.map(|id| (id, context.get_key(id))));
        let schedule = &mut self.proposal_history.schedule;
        schedule.extend([(height, round), (height, round.saturating_add(1))].into_iter().zip(proposers));
        while schedule.len() > MAX_SLOT_COUNT {
            schedule.pop_first();
        }
    }

    /// C21: returns the proposal that the own prevote of this slot carries.
    pub fn attach_proposal(&mut self, height: Height, round: Round) -> Option<Signed<Proposal>> {
        self.proposal_history.unsent_slots.remove(&(height, round));
        self.get_proposal(height, round).cloned()
    }

    /// C21: sends every proposal below `round` of the current height that no own prevote has carried.
    pub fn send_unattached_proposals(&mut self, context: &Context, outbox: &mut Outbox, round: Round) {
        let history = &mut self.proposal_history;
        for slot in history.unsent_slots.extract_if(..(context.get_height(), round), |_| true) {
            if let Some((proposal, _)) = history.proposals.get(&slot).filter(|_| context.validator.is_some()) {
                outbox.broadcast_message(Message::LateProposal(proposal.clone()));
            }
        }
    }

    /// C21: sends the known proposal of the slot, once, if a vote or certificate names another `block_hash`.
    pub fn compare_voted_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        slot: (Height, Round),
        block_hash: Hash,
    ) {
        let history = &mut self.proposal_history;
        if let Some((proposal, _)) =
            history.proposals.get(&slot).filter(|(proposal, _)| proposal.block_hash != block_hash)
            && context.validator.is_some()
            && history.contradicted_slots.insert(slot)
        {
            history.unsent_slots.remove(&slot);
            history.contradicted_slots.retain(|(height, _)| *height >= context.tip.height);
            outbox.broadcast_message(Message::LateProposal(proposal.clone()));
        }
    }

    /// Returns the proposal to store beside the block that `certificate` finalizes. One that matches the certificate
    /// need not be sent, because the holders of any other send theirs.
    pub fn finalize_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        certificate: &Certificate,
    ) -> Option<Signed<Proposal>> {
        self.inspect_reached_proposals(context, outbox, certificate.round);
        self.compare_voted_block(
            context,
            outbox,
            (certificate.height, certificate.round),
            certificate.value.block_hash,
        );
        self.proposal_history.store.record_finalized(certificate);
        self.attach_proposal(certificate.height, certificate.round)
    }

    /// Returns the key that signed `proposal`, or `None` if it may be a former key that only the block log reveals.
    fn find_signer(&self, context: &Context, proposal: &Signed<Proposal>) -> Result<Option<PublicKey>, InvalidInput> {
        let Proposal { height, proposer, .. } = proposal.content;
        let validator = context.tip.registry.membership.validators.get(usize::from(proposer));
        let validator = validator.ok_or(VerificationError::UnknownValidator(proposer))?;
        let history = &self.proposal_history;
        let former_key = validator.former_keys.last().copied().filter(|_| height <= context.tip.height);
        let slot_key = history.get_known_signer(proposal).or(history.get_scheduled_key(proposal)).or(former_key);
        let mut keys = slot_key.filter(|key| *key != validator.key).into_iter().chain([validator.key]);
        match keys.find(|key| context.is_signed_by(proposal, key)) {
            None if former_key.is_none() => Err(VerificationError::Signature(proposer).into()),
            signer => Ok(signer),
        }
    }

    fn load_stored_proposal(&mut self, context: &Context, outbox: &mut Outbox, received: &Signed<Proposal>) {
        // If this process stored the block at that height, the proposal beside it came from `proposals`.
        let is_previous = received.height == context.tip.height && received.height >= self.first_height;
        if !is_previous && self.pending_load_count < MAX_PENDING_LOADS {
            self.pending_load_count = self.pending_load_count.saturating_add(1);
            outbox.push_effect(Effect::LoadProposal(received.clone()));
        }
    }

    /// Verifies a proposal from any source, and compares it with the one known for its slot. Returns false if
    /// it compared nothing: for a duplicate, a future slot, or a past height whose key is not in memory.
    pub fn inspect_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        current_round: Round,
        proposal: &Signed<Proposal>,
    ) -> Result<bool, InvalidInput> {
        let Proposal { height, round, proposer, .. } = proposal.content;
        let known = self.proposal_history.get_proposal(height, round).cloned();
        if known.as_ref() == Some(proposal) {
            return Ok(false);
        }
        if (height, round) > (context.get_height(), current_round.saturating_add(1)) {
            self.keep_future_proposal(context, current_round, proposal);
            return Ok(false);
        }
        let Some(signer) = self.find_signer(context, proposal)? else {
            if known.is_none() {
                self.load_stored_proposal(context, outbox, proposal);
            }
            return Ok(false);
        };
        let is_same_signer = self.proposal_history.get_known_signer(proposal) == Some(signer);
        match known {
            Some(known) if known.conflicts_with(proposal) && is_same_signer => {
                self.publish_double_proposal(context, outbox, known, proposal.clone());
            }
            None if height < context.get_height() => {
                if self.proposal_history.get_scheduled_key(proposal) == Some(signer) {
                    self.proposal_history.insert_proposal(proposal, signer);
                }
                self.load_stored_proposal(context, outbox, proposal);
            }
            None if proposer == select_proposer(&context.tip.registry, height, round) => {
                self.proposal_history.insert_proposal(proposal, signer);
            }
            _ => {}
        }
        Ok(true)
    }

    /// Inspects a [`Message::LateProposal`], and acknowledges it once it is compared. `sender` repeats any other.
    pub fn receive_relayed_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        current_round: Round,
        sender: PublicKey,
        proposal: &Signed<Proposal>,
    ) -> Result<(), InvalidInput> {
        let (was_known, load_count) =
            (self.get_proposal(proposal.height, proposal.round) == Some(proposal), self.pending_load_count);
        let needs_load =
            proposal.height < context.get_height() && self.get_proposal(proposal.height, proposal.round).is_none();
        if needs_load && load_count >= MAX_PENDING_LOADS {
            return Ok(());
        }
        let is_verified = self.inspect_proposal(context, outbox, current_round, proposal)?;
        context.peers.get_validator_id(&sender).into_iter().for_each(|id| self.record_proposal_holder(id, proposal));
        if self.pending_load_count > load_count {
            self.proposal_history.pending_acks.push((sender, proposal.content));
        } else if was_known || is_verified {
            outbox.send_message(sender, Message::ProposalAck(proposal.content));
        }
        Ok(())
    }

    /// A proposer sent a proposal for a past slot. If this node cannot compare it, another node may.
    pub fn receive_late_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        current_round: Round,
        proposal: Signed<Proposal>,
    ) -> Result<(), InvalidInput> {
        let is_verified = self.inspect_proposal(context, outbox, current_round, &proposal)?;
        let now_ms = context.now.monotonic_ms;
        let history = &mut self.proposal_history;
        if is_verified
            && history.get_proposal(proposal.height, proposal.round).is_none()
            && history
                .relay_times_ms
                .get(&proposal.proposer)
                .is_none_or(|last| now_ms >= last.saturating_add(RELAY_INTERVAL_MS))
        {
            history.relay_times_ms.insert(proposal.proposer, now_ms);
            outbox.broadcast_message(Message::LateProposal(proposal));
        }
        Ok(())
    }

    /// Compares a proposal from a non-validator with the one in memory, at the cost of at most one signature check.
    pub fn compare_known_proposal(&mut self, context: &Context, outbox: &mut Outbox, received: Signed<Proposal>) {
        if let Some((known, signer)) = self.proposal_history.find_known((received.height, received.round))
            && known.conflicts_with(&received)
            && context.is_signed_by(&received, signer)
        {
            self.publish_double_proposal(context, outbox, known.clone(), received);
        }
    }

    /// Proposals of two different keys are no evidence, and refusing them as such would try every former key.
    pub fn compare_stored_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        stored: Option<Signed<Proposal>>,
        received: Signed<Proposal>,
    ) {
        self.pending_load_count = self.pending_load_count.saturating_sub(1);
        if let Some(stored) = stored
            && stored.conflicts_with(&received)
            && let Some(signer) = self.proposal_history.find_stored_signer(context, &stored)
            && context.is_signed_by(&received, &signer)
        {
            self.publish_double_proposal(context, outbox, stored, received.clone());
        }
        let pending_acks = &mut self.proposal_history.pending_acks;
        for (sender, proposal) in pending_acks.extract_if(.., |(_, proposal)| *proposal == received.content) {
            outbox.send_message(sender, Message::ProposalAck(proposal));
        }
    }

    fn publish_double_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        first: Signed<Proposal>,
        second: Signed<Proposal>,
    ) {
        self.publish_evidence(
            context,
            outbox,
            Evidence::DoubleProposal { first: Box::new(first), second: Box::new(second) },
        );
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Signable;
    use qledger_types::testing::{DEFAULT_STAKES, derive_validator_key};

    use super::*;
    use crate::test_context::{CHAIN_ID, build_context, collect_effects};

    /// Delivers a proposal for round 0 from every validator.
    fn receive_proposals() -> (Context, EvidencePool) {
        let context = build_context(&DEFAULT_STAKES, 2);
        let mut pool = EvidencePool::new(&context, Vec::new());
        for proposer in (0..4).rev() {
            let proposal = Proposal { height: 1, round: 0, proposer, block_hash: Hash::ZERO }
                .sign(&CHAIN_ID, &derive_validator_key(proposer));
            pool.inspect_proposal(&context, &mut Outbox::new(0, 0), 0, &proposal).unwrap();
        }
        (context, pool)
    }

    #[test]
    fn scheduled_proposal_without_a_prevote_is_sent_once_after_its_round() {
        let (context, mut pool) = receive_proposals();
        assert_eq!(pool.get_proposal(1, 0).unwrap().proposer, select_proposer(&context.tip.registry, 1, 0));
        let message_counts = [0, 1, 2].map(|round| {
            collect_effects(&context, |outbox| pool.send_unattached_proposals(&context, outbox, round)).len()
        });
        assert_eq!(message_counts, [0, 1, 0]);
    }

    #[test]
    fn proposal_in_a_prevote_is_not_sent_again() {
        let (context, mut pool) = receive_proposals();
        assert!(pool.attach_proposal(1, 0).is_some());
        assert!(collect_effects(&context, |outbox| pool.send_unattached_proposals(&context, outbox, 1)).is_empty());
    }
}
