//! Keeps received proposals durable, and resends the lost ones until every validator has compared them (C21).
//!
//! A proposal is *lost* once its round has ended, unless that round finalized its block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{Certificate, Height, Message, Proposal, ProposalState, Round, StoredProposal, ValidatorId};

use super::MAX_PENDING_LOADS;
use super::future::FutureProposals;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Beyond this, the oldest delivered proposal is evicted, or else one of the proposer with the most.
const MAX_LOST_COUNT: usize = 1024;
const RESEND_INTERVAL_MS: u64 = 1000;

type Slot = (Height, Round);

struct Entry {
    stored: StoredProposal,
    /// The peers that have sent or acknowledged the proposal.
    holders: BTreeSet<ValidatorId>,
    /// The proposal is stored beside its finalized block, which may not be durable yet.
    is_finalized: bool,
    /// No [`Effect::StoreProposals`] has included it yet.
    is_new: bool,
}

impl Entry {
    fn is_delivered(&self) -> bool {
        self.stored.state == ProposalState::Delivered
    }
}

#[derive(Default)]
pub(super) struct ProposalStore {
    /// Written for every block, so it is kept apart from the much longer `lost`.
    current: BTreeMap<Slot, Entry>,
    lost: BTreeMap<Slot, Entry>,
    /// Written with `current`.
    pub future: FutureProposals,
    /// `None` while all of `lost` is delivered.
    next_resend_ms: Option<u64>,
}

fn list_stored(entries: &BTreeMap<Slot, Entry>) -> Vec<StoredProposal> {
    entries.values().map(|entry| entry.stored.clone()).collect()
}

/// The lowest of the most frequent `values`.
fn find_most_frequent<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    for value in values {
        let count = counts.entry(value).or_default();
        *count = count.saturating_add(1);
    }
    counts.into_iter().min_by_key(|(_, count)| Reverse(*count)).map(|(value, _)| value)
}

impl ProposalStore {
    pub fn insert_proposal(&mut self, stored: StoredProposal) {
        let slot = (stored.proposal.height, stored.proposal.round);
        self.current.insert(slot, Entry { stored, holders: BTreeSet::new(), is_finalized: false, is_new: true });
    }

    pub fn get_lost(&self, slot: Slot) -> Option<&StoredProposal> {
        self.lost.get(&slot).map(|entry| &entry.stored)
    }

    pub fn record_holder(&mut self, holder: ValidatorId, proposal: &Proposal) {
        let slot = (proposal.height, proposal.round);
        if let Some(entry) = self.current.get_mut(&slot).or(self.lost.get_mut(&slot))
            && entry.stored.proposal.content == *proposal
        {
            entry.holders.insert(holder);
        }
    }

    pub fn record_finalized(&mut self, certificate: &Certificate) {
        if let Some(entry) = self.current.get_mut(&(certificate.height, certificate.round)) {
            entry.is_finalized = entry.stored.proposal.block_hash == certificate.value.block_hash;
        }
    }

    /// Stores and resends what is due. `round` is the current one.
    pub fn advance_store(&mut self, context: &Context, outbox: &mut Outbox, round: Round) {
        self.current.retain(|(height, _), entry| !entry.is_finalized || *height > context.durable_height);
        let mut must_store_lost = false;
        for (slot, entry) in self.current.extract_if(..(context.get_height(), round), |_, entry| !entry.is_finalized) {
            self.lost.insert(slot, entry);
            self.next_resend_ms.get_or_insert(context.now.monotonic_ms.saturating_add(RESEND_INTERVAL_MS));
            must_store_lost = true;
        }
        while self.lost.len() > MAX_LOST_COUNT {
            self.evict_lost_proposal();
        }
        if self.next_resend_ms.is_some_and(|time_ms| outbox.timers.poll_timer(Timer::ProposalResend, time_ms)) {
            must_store_lost |= self.mark_delivered(context);
            self.resend_proposals(context, outbox);
        }
        // A node that catches up finalizes each proposal in the step that receives it, and writes nothing here.
        let has_new_future = std::mem::take(&mut self.future.has_unstored);
        if must_store_lost || has_new_future || self.current.values().any(|entry| entry.is_new && !entry.is_finalized) {
            self.current.values_mut().for_each(|entry| entry.is_new = false);
            let lost = must_store_lost.then(|| list_stored(&self.lost));
            let mut current = list_stored(&self.current);
            current.extend(self.future.list_stored().cloned());
            outbox.push_effect(Effect::StoreProposals { current, lost });
        }
    }

    fn evict_lost_proposal(&mut self) {
        if self.lost.extract_if(.., |_, entry| entry.is_delivered()).next().is_none() {
            let proposer = find_most_frequent(self.lost.values().map(|entry| entry.stored.proposal.proposer));
            let is_selected = |entry: &Entry| Some(entry.stored.proposal.proposer) == proposer;
            // The rounds of a halt must not displace the proposals of other heights.
            let selected = self.lost.values().filter(|entry| is_selected(entry));
            let height = find_most_frequent(selected.map(|entry| entry.stored.proposal.height));
            self.lost.extract_if(.., |slot, entry| is_selected(entry) && Some(slot.0) == height).next();
        }
    }

    /// Returns whether a proposal has reached every validator. A supermajority is not enough: a validator that no longer
    /// knows the slot's proposer acknowledges a proposal without keeping it, so only the other witness can compare it.
    fn mark_delivered(&mut self, context: &Context) -> bool {
        let (membership, mut has_changed) = (context.get_membership(), false);
        for entry in self.lost.values_mut().filter(|entry| !entry.is_delivered()) {
            entry.holders.extend(context.validator);
            if membership.list_active().all(|(id, _)| entry.holders.contains(&id)) {
                (entry.stored.state, has_changed) = (ProposalState::Delivered, true);
            }
        }
        has_changed
    }

    /// Sends each peer as many proposals as it compares with its disk at once, oldest first.
    fn resend_proposals(&mut self, context: &Context, outbox: &mut Outbox) {
        let pending = Vec::from_iter(self.lost.values().filter(|entry| !entry.is_delivered()));
        for (peer, validator, _) in context.peers.list_validators() {
            for entry in pending.iter().filter(|entry| !entry.holders.contains(&validator)).take(MAX_PENDING_LOADS) {
                outbox.send_message(peer, Message::LateProposal(entry.stored.proposal.clone()));
            }
        }
        self.next_resend_ms =
            (!pending.is_empty()).then(|| outbox.timers.start_timer(Timer::ProposalResend, RESEND_INTERVAL_MS));
    }
}
