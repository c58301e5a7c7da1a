//! A node's storage: a signing record, a batch log and a block log, each with a synced prefix.

use std::sync::Arc;

use fastrand::Rng;
use qledger_types::{
    Batch, BatchHeader, ChainTip, DisputedBlock, FinalizedBlock, Hash, Height, MembershipTransition, Operation,
    SignerRecord, StoredProposal,
};
use rustc_hash::FxHashMap;

use crate::{Counter, Coverage};

#[derive(Clone, Default)]
pub struct Disk {
    pub record: SignerRecord,
    /// Empty unless the signer has a guard.
    pub guard_record: Vec<u8>,
    pub disputed: Option<Arc<DisputedBlock>>,
    pub operations: Vec<Operation>,
    pub current_proposals: Vec<StoredProposal>,
    pub lost_proposals: Vec<StoredProposal>,
    /// Index `i` holds height `i + 1`.
    pub blocks: Vec<(Arc<FinalizedBlock>, Arc<ChainTip>)>,
    pub synced_height: Height,
    batches: Vec<Arc<Batch>>,
    /// The log index of each batch that has not been dropped.
    batch_indexes: FxHashMap<Hash, usize>,
    synced_batch_count: usize,
    /// The batches whose first copy is unreadable, each with the log index of a later copy.
    damaged_batches: FxHashMap<Hash, Option<usize>>,
}

impl Disk {
    pub fn get_height(&self) -> Height {
        self.blocks.len() as Height
    }

    pub fn get_synced_block(&self, height: Height) -> Option<&Arc<FinalizedBlock>> {
        (1..=self.synced_height).contains(&height).then(|| &self.blocks[height as usize - 1].0)
    }

    /// The synced transition into `epoch`.
    pub fn find_transition(&self, epoch: u64) -> Option<MembershipTransition> {
        let synced = &self.blocks[..self.synced_height as usize];
        let (finalized, tip) = synced.iter().find(|(_, tip)| tip.registry.membership.epoch == epoch)?;
        let certified = finalized.build_certified_header();
        Some(MembershipTransition { certified, membership: (*tip.registry.membership).clone() })
    }

    pub fn get_batch_count(&self) -> usize {
        self.batches.len()
    }

    pub fn store_batch(&mut self, hash: Hash, batch: Arc<Batch>) {
        self.batch_indexes.entry(hash).or_insert(self.batches.len());
        self.damaged_batches.entry(hash).and_modify(|index| _ = index.get_or_insert(self.batches.len()));
        self.batches.push(batch);
    }

    pub fn load_batch(&self, hash: &Hash) -> Option<&Arc<Batch>> {
        self.batch_indexes.get(hash).map(|index| &self.batches[*index])
    }

    pub fn drop_batch(&mut self, hash: &Hash) {
        self.batch_indexes.remove(hash);
        self.damaged_batches.remove(hash);
    }

    pub fn damage_batch(&mut self, hash: Hash) {
        self.damaged_batches.insert(hash, None);
    }

    pub fn is_batch_damaged(&self, hash: &Hash) -> bool {
        self.damaged_batches.get(hash) == Some(&None)
    }

    /// Whether a readable copy is synced.
    pub fn is_batch_durable(&self, hash: &Hash) -> bool {
        let is_replaced = |index: &Option<usize>| index.is_some_and(|index| index < self.synced_batch_count);
        self.is_batch_synced(hash) && self.damaged_batches.get(hash).is_none_or(is_replaced)
    }

    pub fn sync_batches(&mut self, batch_count: usize) {
        self.synced_batch_count = self.synced_batch_count.max(batch_count);
    }

    /// Later damage does not change it, because a node learns of that only at a read.
    pub fn is_batch_synced(&self, hash: &Hash) -> bool {
        self.batch_indexes.get(hash).is_some_and(|index| *index < self.synced_batch_count)
    }

    pub fn list_unfinalized_batches(&self, tip: &ChainTip) -> Vec<BatchHeader> {
        let readable = self.batch_indexes.iter().filter(|(hash, _)| !self.is_batch_damaged(hash));
        let mut indexes: Vec<usize> = readable.map(|(_, index)| *index).collect();
        indexes.sort_unstable();
        let lane_tips = &tip.registry.progress.lane_tips;
        let headers = indexes.into_iter().map(|index| self.batches[index].get_header().content);
        headers
            .filter(|header| lane_tips.get(usize::from(header.lane)).is_none_or(|tip| tip.sequence < header.sequence))
            .collect()
    }

    /// Keeps the synced part of each log, and half of the time a random prefix of the rest.
    pub fn lose_unsynced_writes(&mut self, rng: &mut Rng, coverage: &mut Coverage) {
        if rng.bool() {
            self.synced_height = rng.u64(self.synced_height..=self.get_height());
            self.synced_batch_count = rng.usize(self.synced_batch_count..=self.batches.len());
        }
        coverage.add_count(Counter::UnsyncedBlockLost, self.get_height() - self.synced_height);
        coverage.add_count(Counter::UnsyncedBatchLost, (self.batches.len() - self.synced_batch_count) as u64);
        self.blocks.truncate(self.synced_height as usize);
        self.batches.truncate(self.synced_batch_count);
        self.batch_indexes.retain(|_, index| *index < self.synced_batch_count);
        for index in self.damaged_batches.values_mut() {
            index.take_if(|index| *index >= self.synced_batch_count);
        }
    }
}
