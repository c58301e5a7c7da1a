//! Tracks each forward until a block includes it, so that no owner can drop it (C27).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use qledger_types::{Hash, LaneTip, Records, Transaction, ValidatorId};

/// A forward that no held batch contains yet.
#[derive(Debug)]
pub struct SentForward {
    pub transactions: Records<Transaction>,
    pub deadline_ms: u64,
}

/// A forward inside a held batch. Its transactions are on disk, so a halt's backlog takes little memory.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SealedForward {
    pub batch: LaneTip,
    pub range: Range<usize>,
    pub deadline_ms: u64,
}

/// By lane, oldest first. No queue is empty.
#[derive(Debug, Default)]
pub struct PendingForwards {
    sent: BTreeMap<ValidatorId, VecDeque<SentForward>>,
    sealed: BTreeMap<ValidatorId, VecDeque<SealedForward>>,
}

fn find_range(batch: &[Transaction], forward: &[Transaction]) -> Option<Range<usize>> {
    let reference = forward.first()?.body.reference;
    let is_match = |window: &[Transaction]| {
        window.first().is_some_and(|first| first.body.reference == reference) && window == forward
    };
    let start = batch.windows(forward.len()).position(is_match)?;
    Some(start..start.saturating_add(forward.len()))
}

impl PendingForwards {
    pub fn add_forward(&mut self, lane: ValidatorId, forward: SentForward) {
        self.sent.entry(lane).or_default().push_back(forward);
    }

    /// The transactions that no held batch contains yet.
    pub fn list_unsealed(&self) -> impl Iterator<Item = &Records<Transaction>> {
        self.sent.values().flatten().map(|forward| &forward.transactions)
    }

    /// The lanes whose held batches contain a forward.
    pub fn list_sealed_lanes(&self) -> impl Iterator<Item = ValidatorId> {
        self.sealed.keys().copied()
    }

    /// The earliest deadline of any lane's oldest unsealed forward, with that lane.
    pub fn find_next_deadline(&self) -> Option<(u64, ValidatorId)> {
        self.sent.iter().filter_map(|(lane, forwards)| Some((forwards.front()?.deadline_ms, *lane))).min()
    }

    pub fn take_unsealed(&mut self, lane: ValidatorId) -> VecDeque<SentForward> {
        self.sent.remove(&lane).unwrap_or_default()
    }

    /// Removes the oldest unsealed forward to `lane` whose first transaction passes `is_first`.
    pub fn take_refused(&mut self, lane: ValidatorId, is_first: impl Fn(&Transaction) -> bool) -> Option<SentForward> {
        let forwards = self.sent.get_mut(&lane)?;
        let index = forwards.iter().position(|forward| forward.transactions.first().is_some_and(&is_first))?;
        let refused = forwards.remove(index);
        self.sent.retain(|_, forwards| !forwards.is_empty());
        refused
    }

    /// Finds the forwards to `lane` among the `transactions` of its stored `batch`.
    pub fn record_batch(&mut self, lane: ValidatorId, batch: LaneTip, transactions: &[Transaction]) {
        let Some(forwards) = self.sent.get_mut(&lane) else { return };
        forwards.retain(|forward| {
            let Some(range) = find_range(transactions, &forward.transactions) else { return true };
            let sealed = self.sealed.entry(lane).or_default();
            let index = sealed.partition_point(|other| other.batch.sequence <= batch.sequence);
            sealed.insert(index, SealedForward { batch, range, deadline_ms: forward.deadline_ms });
            false
        });
        self.sent.retain(|_, forwards| !forwards.is_empty());
    }

    /// Removes the forwards inside the `orphans` of `lane`.
    pub fn take_orphaned(&mut self, lane: ValidatorId, orphans: &BTreeSet<Hash>) -> VecDeque<SealedForward> {
        let forwards = self.sealed.remove(&lane).unwrap_or_default().into_iter();
        let (orphaned, kept): (VecDeque<_>, _) = forwards.partition(|forward| orphans.contains(&forward.batch.hash));
        self.sealed.extend((!kept.is_empty()).then_some((lane, kept)));
        orphaned
    }

    /// Removes each lane's oldest sealed forwards for as long as they pass `is_selected`.
    pub fn take_sealed(
        &mut self,
        mut is_selected: impl FnMut(ValidatorId, &SealedForward) -> bool,
    ) -> Vec<(ValidatorId, SealedForward)> {
        let mut selected = Vec::new();
        self.sealed.retain(|lane, forwards| {
            while let Some(forward) = forwards.pop_front_if(|forward| is_selected(*lane, forward)) {
                selected.push((*lane, forward));
            }
            !forwards.is_empty()
        });
        selected
    }
}
