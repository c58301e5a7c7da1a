//! The unfinalized batches of one lane, which may have gaps and forks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qledger_types::{Hash, LaneTip};

use crate::token_bucket::TokenBucket;

/// An owner stops sealing at half of this.
pub const MAX_LANE_BATCHES: usize = 65_536;
/// The batches of this many latest blocks are still served, because a quorum can finalize a block before a slower
/// validator's request for them arrives (C30).
const SERVED_BLOCK_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchEntry {
    pub parent: Hash,
    pub transaction_count: u32,
    pub payload_hash: Hash,
    /// The index of its signer in the owner's keys, oldest first.
    pub key_index: u8,
    /// The monotonic time of its admission.
    pub arrival_ms: u64,
    /// The position in the batch log, or 0 if the batch was durable at start.
    pub ordinal: u64,
}

/// Where the ancestors of a batch lead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ancestry {
    /// To the finalized tip, through held batches.
    Complete,
    /// To this batch, which is not held, after `transaction_count` held transactions.
    Missing { batch: LaneTip, transaction_count: u64 },
    /// Past the finalized tip: the batch can never be finalized.
    Conflicting,
}

#[derive(Debug)]
pub struct Lane {
    finalized: LaneTip,
    /// The highest `key_index` that this process has seen finalized. No earlier key extends the lane (C26).
    pub(crate) min_key_index: u8,
    batches: BTreeMap<LaneTip, BatchEntry>,
    /// The held batches that each of the latest blocks finalized, oldest block first.
    finalized_batches: [BTreeMap<LaneTip, BatchEntry>; SERVED_BLOCK_COUNT],
    /// The preferred branch, from the finalized tip's child on. Only the owner or a block switches it.
    preferred_branch: VecDeque<Hash>,
    transaction_count: u64,
    /// Counts down once per finalized block after a fork was seen.
    fork_countdown: u8,
    /// The transactions in `preferred_branch`.
    preferred_count: u64,
    /// The held batches that share their parent with an earlier one: the branches beyond the first.
    fork_count: usize,
    /// The tips of the current height's proposals. A prevote promises to keep them and their ancestors.
    pub(crate) proposed_tips: BTreeSet<LaneTip>,
    /// With their ordinals. They stay in the log, because a block that this node has not seen may include them.
    evicted: BTreeMap<LaneTip, u64>,
    /// The parent of each batch whose stored copy is lost, which shows when a block orphans its held descendants.
    lost_parents: BTreeMap<LaneTip, LaneTip>,
    pub(crate) next_eviction_ms: u64,
    /// The last admitted ordinal and the count of finalized heights, when a block last included this lane.
    pub(crate) last_inclusion: (u64, u64),
    /// The consecutive blocks that have included nothing of this lane, although it held its next batch.
    pub(crate) omission_count: u64,
    /// Charged for every admitted transaction (C32).
    pub(crate) bucket: TokenBucket,
}

impl Lane {
    pub(crate) fn new(finalized: LaneTip) -> Self {
        Self {
            finalized,
            min_key_index: 0,
            batches: BTreeMap::new(),
            finalized_batches: Default::default(),
            preferred_branch: VecDeque::new(),
            transaction_count: 0,
            fork_countdown: 0,
            preferred_count: 0,
            fork_count: 0,
            proposed_tips: BTreeSet::new(),
            evicted: BTreeMap::new(),
            lost_parents: BTreeMap::new(),
            next_eviction_ms: 0,
            omission_count: 0,
            last_inclusion: (0, 0),
            bucket: TokenBucket::default(),
        }
    }

    pub fn get_finalized(&self) -> LaneTip {
        self.finalized
    }

    pub fn get_head(&self) -> LaneTip {
        let sequence = self.finalized.sequence.saturating_add(self.preferred_branch.len() as u64);
        LaneTip { sequence, hash: self.preferred_branch.back().copied().unwrap_or(self.finalized.hash) }
    }

    pub fn get_transaction_count(&self) -> u64 {
        self.transaction_count
    }

    pub fn get_batch_count(&self) -> usize {
        self.batches.len()
    }

    /// The held batches of all branches, oldest first.
    pub fn list_batch_hashes(&self) -> Vec<Hash> {
        self.batches.keys().map(|batch| batch.hash).collect()
    }

    /// The held batches outside the preferred branch, which bounds the steps of [`Self::trace_ancestry`].
    pub fn count_detached_batches(&self) -> usize {
        self.batches.len().saturating_sub(self.preferred_branch.len())
    }

    pub(crate) fn count_detached_transactions(&self) -> u64 {
        self.transaction_count.saturating_sub(self.preferred_count)
    }

    /// The transactions in `tip` and its held ancestors above the sequence number `base_sequence`.
    pub(crate) fn count_transactions_above(&self, tip: LaneTip, base_sequence: u64) -> u64 {
        let ancestors = self.walk_back(tip).take_while(|(batch, _)| batch.sequence > base_sequence);
        ancestors.map(|(_, entry)| u64::from(entry.transaction_count)).sum()
    }

    pub fn is_held(&self, batch: &LaneTip) -> bool {
        self.batches.contains_key(batch)
    }

    /// The entry of a batch that is held, or that one of the latest blocks finalized.
    pub fn find_served(&self, batch: &LaneTip) -> Option<&BatchEntry> {
        std::iter::once(&self.batches).chain(&self.finalized_batches).find_map(|batches| batches.get(batch))
    }

    /// `tip` and its ancestors, newest first, as far as they are served.
    pub(crate) fn walk_served(&self, tip: LaneTip) -> impl Iterator<Item = (LaneTip, &BatchEntry)> {
        let look_up = |batch: LaneTip| Some((batch, self.find_served(&batch)?));
        std::iter::successors(look_up(tip), move |(batch, entry)| look_up(get_parent(batch, entry)))
    }

    /// Whether `batch` is held outside the preferred branch.
    pub fn is_detached(&self, batch: &LaneTip) -> bool {
        !self.is_preferred(batch) && self.batches.contains_key(batch)
    }

    pub(crate) fn has_batch_through(&self, ordinal: u64) -> bool {
        self.batches.values().any(|entry| entry.ordinal <= ordinal)
    }

    pub(crate) fn was_forked_recently(&self) -> bool {
        self.fork_countdown > 0
    }

    pub(crate) fn get_entry(&self, batch: &LaneTip) -> Option<&BatchEntry> {
        self.batches.get(batch)
    }

    /// The preferred branch's batch with this sequence number, the finalized tip included.
    pub fn get_preferred(&self, sequence: u64) -> Option<LaneTip> {
        match sequence.checked_sub(self.finalized.sequence)? {
            0 => Some(self.finalized),
            offset => Some(LaneTip {
                sequence,
                hash: *self.preferred_branch.get(usize::try_from(offset.saturating_sub(1)).ok()?)?,
            }),
        }
    }

    /// When the batch that a block takes next arrived.
    pub fn get_next_arrival_ms(&self) -> Option<u64> {
        let batch = self.get_preferred(self.get_finalized().sequence.saturating_add(1))?;
        Some(self.get_entry(&batch)?.arrival_ms)
    }

    pub fn is_preferred(&self, batch: &LaneTip) -> bool {
        self.get_preferred(batch.sequence) == Some(*batch)
    }

    /// `tip` and its held ancestors, newest first.
    pub fn walk_back(&self, tip: LaneTip) -> impl Iterator<Item = (LaneTip, &BatchEntry)> {
        let look_up = |batch: LaneTip| Some((batch, self.batches.get(&batch)?));
        std::iter::successors(look_up(tip), move |(batch, entry)| look_up(get_parent(batch, entry)))
    }

    pub fn trace_ancestry(&self, tip: LaneTip) -> Ancestry {
        let (mut batch, mut transaction_count) = (tip, 0);
        while !self.is_preferred(&batch) {
            if batch.sequence <= self.finalized.sequence {
                return Ancestry::Conflicting;
            }
            let Some(entry) = self.batches.get(&batch) else { return Ancestry::Missing { batch, transaction_count } };
            transaction_count = transaction_count.saturating_add(u64::from(entry.transaction_count));
            batch = get_parent(&batch, entry);
        }
        Ancestry::Complete
    }

    fn list_at(&self, sequence: u64) -> impl Iterator<Item = (&LaneTip, &BatchEntry)> {
        self.batches.range(LaneTip { sequence, hash: Hash::ZERO }..=LaneTip { sequence, hash: Hash([u8::MAX; 32]) })
    }

    /// Whether `batch` is new and may still be finalized.
    pub(crate) fn is_acceptable(&self, batch: &LaneTip, parent: &Hash) -> bool {
        match batch.sequence.saturating_sub(self.finalized.sequence) {
            0 => false,
            1 if *parent != self.finalized.hash => false,
            _ => !self.batches.contains_key(batch),
        }
    }

    fn has_child(&self, parent: LaneTip) -> bool {
        self.list_at(parent.sequence.saturating_add(1)).any(|(_, entry)| entry.parent == parent.hash)
    }

    /// Whether the lane has at most two branches with another child of `parent` (C31).
    pub(crate) fn has_branch_capacity(&self, parent: LaneTip) -> bool {
        let mut rivals = self.list_at(parent.sequence.saturating_add(1));
        // One of the two batches at each sequence number is reserved for the preferred branch.
        let has_capacity = if parent == self.get_head() {
            rivals.count() < 2
        } else {
            rivals.all(|(rival, _)| self.is_preferred(rival))
        };
        has_capacity && (self.fork_count == 0 || !self.has_child(parent))
    }

    pub(crate) fn insert_batch(&mut self, batch: LaneTip, entry: BatchEntry) {
        if self.list_at(batch.sequence).next().is_some() {
            self.fork_countdown = u8::MAX;
        }
        self.fork_count = self.fork_count.saturating_add(self.has_child(get_parent(&batch, &entry)).into());
        self.transaction_count = self.transaction_count.saturating_add(u64::from(entry.transaction_count));
        self.batches.insert(batch, entry);
        self.evicted.remove(&batch);
        self.lost_parents.remove(&batch);
        self.extend_chain();
    }

    /// Removes and returns the batches from `min_ordinal` on, except `tip`, the proposed tips and their ancestors.
    /// The ancestry of `tip` must be complete.
    pub(crate) fn evict_other_branches(&mut self, tip: LaneTip, min_ordinal: u64) -> Vec<Hash> {
        self.prefer_branch(tip);
        self.truncate_preferred(tip.sequence);
        let mut proposed = BTreeSet::new();
        for proposed_tip in &self.proposed_tips {
            self.walk_back(*proposed_tip).all(|(batch, _)| !self.is_preferred(&batch) && proposed.insert(batch));
        }
        let evicted: Vec<(LaneTip, u64)> = (self.batches.iter())
            .filter(|(batch, entry)| {
                entry.ordinal >= min_ordinal && !self.is_preferred(batch) && !proposed.contains(batch)
            })
            .map(|(batch, entry)| (*batch, entry.ordinal))
            .collect();
        evicted.iter().for_each(|(batch, _)| self.remove_batch(batch));
        self.evicted.extend(evicted.iter().copied());
        self.extend_chain();
        self.fork_countdown = u8::MAX;
        evicted.into_iter().map(|(batch, _)| batch.hash).collect()
    }

    pub(crate) fn count_logged_batches(&self) -> usize {
        self.batches.len().saturating_add(self.evicted.len())
    }

    pub(crate) fn take_evicted_through(&mut self, max_ordinal: u64) -> impl Iterator<Item = Hash> {
        self.evicted.extract_if(.., move |_, ordinal| *ordinal <= max_ordinal).map(|(batch, _)| batch.hash)
    }

    fn truncate_preferred(&mut self, last_sequence: u64) {
        let removed_count = self.count_transactions_above(self.get_head(), last_sequence);
        self.preferred_count = self.preferred_count.saturating_sub(removed_count);
        self.preferred_branch.truncate(last_sequence.saturating_sub(self.finalized.sequence) as usize);
    }

    /// Makes the branch through `batch` the preferred one, if all of it is held.
    pub(crate) fn prefer_branch(&mut self, batch: LaneTip) {
        if !self.is_preferred(&batch) && self.trace_ancestry(batch) == Ancestry::Complete {
            let branch: Vec<Hash> = (self.walk_back(batch).take_while(|(ancestor, _)| !self.is_preferred(ancestor)))
                .map(|(ancestor, _)| ancestor.hash)
                .collect();
            let common_sequence = batch.sequence.saturating_sub(branch.len() as u64);
            self.truncate_preferred(common_sequence);
            self.preferred_count =
                self.preferred_count.saturating_add(self.count_transactions_above(batch, common_sequence));
            self.preferred_branch.extend(branch.into_iter().rev());
            self.extend_chain();
        }
    }

    fn extend_chain(&mut self) {
        loop {
            let head = self.get_head();
            let children = self.list_at(head.sequence.saturating_add(1)).filter(|(_, entry)| entry.parent == head.hash);
            let Some((&child, &entry)) = children.max_by_key(|(_, entry)| entry.ordinal) else { return };
            self.preferred_count = self.preferred_count.saturating_add(u64::from(entry.transaction_count));
            self.preferred_branch.push_back(child.hash);
        }
    }

    fn remove_batch(&mut self, batch: &LaneTip) {
        let Some(entry) = self.batches.remove(batch) else { return };
        self.fork_count = self.fork_count.saturating_sub(self.has_child(get_parent(batch, &entry)).into());
        self.transaction_count = self.transaction_count.saturating_sub(entry.transaction_count.into());
    }

    /// Each held batch with its parent, in ascending order.
    fn list_parents(&self) -> impl Iterator<Item = (LaneTip, LaneTip)> {
        self.batches.iter().map(|(batch, entry)| (*batch, get_parent(batch, entry)))
    }

    /// Removes the batches with `hashes`, and returns whether any was held. Their descendants become detached.
    pub(crate) fn forget_batches(&mut self, hashes: &BTreeSet<Hash>) -> bool {
        let lost = Vec::from_iter(self.list_parents().filter(|(batch, _)| hashes.contains(&batch.hash)));
        for (batch, parent) in &lost {
            self.lost_parents.insert(*batch, *parent);
            if self.is_preferred(batch) {
                self.truncate_preferred(batch.sequence.saturating_sub(1));
            }
            self.remove_batch(batch);
        }
        !lost.is_empty()
    }

    /// Moves the finalized tip to `tip`, and returns the held batches that this rules out.
    pub(crate) fn finalize_tip(&mut self, tip: LaneTip) -> Orphans {
        self.fork_countdown = self.fork_countdown.saturating_sub(1);
        self.proposed_tips.clear();
        self.finalized_batches.rotate_left(1);
        self.finalized_batches[SERVED_BLOCK_COUNT - 1].clear();
        let mut orphans = Orphans::default();
        if tip == self.finalized {
            return orphans;
        }
        // Below a gap, a held batch may or may not be an ancestor of `tip`.
        let certain_sequence = match self.trace_ancestry(tip) {
            Ancestry::Missing { batch, .. } => batch.sequence,
            _ => 0,
        };
        if self.is_preferred(&tip) {
            self.preferred_count = self.preferred_count.saturating_sub(self.count_transactions_above(tip, 0));
            self.preferred_branch.drain(..tip.sequence.saturating_sub(self.finalized.sequence) as usize);
        } else {
            self.preferred_count = 0;
            self.preferred_branch.clear();
        }
        self.min_key_index = self.batches.get(&tip).map_or(0, |entry| entry.key_index).max(self.min_key_index);
        let included = BTreeMap::from_iter(self.walk_back(tip).map(|(batch, entry)| (batch, *entry)));
        included.keys().rev().for_each(|batch| self.remove_batch(batch));
        self.finalized_batches[SERVED_BLOCK_COUNT - 1] = included;
        self.finalized = tip;
        let first_unfinalized = LaneTip { sequence: tip.sequence.saturating_add(1), hash: Hash::ZERO };
        self.evicted = self.evicted.split_off(&first_unfinalized);
        self.lost_parents = self.lost_parents.split_off(&first_unfinalized);

        if self.batches.len() > self.preferred_branch.len() {
            let mut ruled_out = BTreeSet::new();
            let mut parents = Vec::from_iter(self.list_parents().chain(self.lost_parents.clone()));
            parents.sort();
            for (batch, parent) in parents {
                if (parent.sequence <= tip.sequence && parent != tip) || ruled_out.contains(&parent) {
                    ruled_out.insert(batch);
                }
            }
            ruled_out.retain(|batch| self.lost_parents.remove(batch).is_none());
            for batch in ruled_out {
                self.remove_batch(&batch);
                let is_certain = batch.sequence >= certain_sequence;
                if is_certain { &mut orphans.certain } else { &mut orphans.possible }.push(batch.hash);
            }
            self.extend_chain();
        }
        orphans
    }

    /// Removes every unfinalized batch.
    pub(crate) fn clear_batches(&mut self) -> Vec<Hash> {
        let cleared = Self { bucket: self.bucket, min_key_index: self.min_key_index, ..Self::new(self.finalized) };
        let Self { batches, evicted, .. } = std::mem::replace(self, cleared);
        batches.into_keys().chain(evicted.into_keys()).map(|batch| batch.hash).collect()
    }
}

/// Batches that a lane has forgotten although no block is known to include them.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Orphans {
    /// No block up to this height includes these. A later one may, if the lane was emptied (C31).
    pub certain: Vec<Hash>,
    /// A finalized block may already include these, below a gap.
    pub possible: Vec<Hash>,
}

fn get_parent(batch: &LaneTip, entry: &BatchEntry) -> LaneTip {
    LaneTip { sequence: batch.sequence.saturating_sub(1), hash: entry.parent }
}
