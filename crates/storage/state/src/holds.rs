//! The hold table (V4), as a persistent tree: a snapshot costs nothing, and an update copies only the changed paths.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use qledger_types::merkle::{self, GROUP_SIZE, RecordProof, RecordTree};
use qledger_types::{AccountId, Hash, HashTag, Hold, HoldChange, PaymentId};
use zerocopy::FromZeros;

use crate::workers::Workers;

/// Both are powers of two, so that every full node is a complete subtree of E14.
const PAGE_SLOTS: usize = 64;
const BRANCH_WIDTH: usize = 8;
/// Levels of branches above the pages.
const DEPTH: u32 = 6;
/// The level of the nodes that each cover one chunk of a checkpoint.
const CHUNK_LEVEL: u32 = 3;

const _: () = assert!(count_slots(CHUNK_LEVEL) * size_of::<Hold>() == crate::MAX_CHUNK_BYTES);
const _: () = assert!(count_slots(DEPTH) as u64 == qledger_types::MAX_HOLDS);

/// The capacity of a node at `level`. Pages are at level 0.
const fn count_slots(level: u32) -> usize {
    PAGE_SLOTS * BRANCH_WIDTH.pow(level)
}

/// A page has only `slots`, and a branch only `children`.
#[derive(Clone)]
struct Node {
    root: Hash,
    slots: Vec<Hold>,
    children: Vec<Arc<Node>>,
}

pub(crate) fn get_slot_index(change: &HoldChange) -> usize {
    change.slot_index.get() as usize
}

impl Node {
    const EMPTY: Self = Self { root: Hash::ZERO, slots: Vec::new(), children: Vec::new() };

    fn list_child_roots(&self) -> Vec<Hash> {
        self.children.iter().map(|child| child.root).collect()
    }

    fn apply_changes(&mut self, level: u32, changes: &[HoldChange]) {
        let Some(child_level) = level.checked_sub(1) else {
            for change in changes {
                let offset = get_slot_index(change) % PAGE_SLOTS;
                self.slots.resize(self.slots.len().max(offset + 1), Hold::new_zeroed());
                self.slots[offset] = change.hold;
            }
            self.root = merkle::compute_root(&merkle::hash_leaves(&self.slots, GROUP_SIZE));
            return;
        };
        let get_child_index = |change: &HoldChange| get_slot_index(change) / count_slots(child_level) % BRANCH_WIDTH;
        for run in changes.chunk_by(|left, right| get_child_index(left) == get_child_index(right)) {
            let index = get_child_index(&run[0]);
            self.children.resize_with(self.children.len().max(index + 1), || Arc::new(Self::EMPTY));
            Arc::make_mut(&mut self.children[index]).apply_changes(child_level, run);
        }
        self.root = merkle::compute_root(&self.list_child_roots());
    }
}

/// The subtree of one chunk of a checkpoint.
pub(crate) struct HoldChunk(Node);

impl HoldChunk {
    pub fn new(slots: &[Hold]) -> Self {
        let mut node = Node::EMPTY;
        node.apply_changes(
            CHUNK_LEVEL,
            &Vec::from_iter((0..).zip(slots).map(|(index, hold)| build_change(index, hold))),
        );
        Self(node)
    }

    pub fn get_root(&self) -> Hash {
        self.0.root
    }
}

#[derive(Clone)]
pub struct HoldTable {
    top: Arc<Node>,
    slot_count: usize,
}

impl Default for HoldTable {
    fn default() -> Self {
        Self { top: Arc::new(Node::EMPTY), slot_count: 0 }
    }
}

impl HoldTable {
    /// Every chunk but the last is full.
    pub(crate) fn from_chunks(chunks: Vec<HoldChunk>, slot_count: usize) -> Self {
        let build_branch = |children: &[Arc<Node>]| {
            let branch = Node { children: children.to_vec(), ..Node::EMPTY };
            Arc::new(Node { root: merkle::compute_root(&branch.list_child_roots()), ..branch })
        };
        let mut nodes = Vec::from_iter(chunks.into_iter().map(|chunk| Arc::new(chunk.0)));
        for _ in CHUNK_LEVEL..DEPTH {
            nodes = nodes.chunks(BRANCH_WIDTH).map(build_branch).collect();
        }
        nodes.pop().map_or_else(Self::default, |top| Self { top, slot_count })
    }

    /// `changes` must ascend and leave no gap after the last slot.
    pub(crate) fn apply_changes(&mut self, changes: &[HoldChange]) {
        if let Some(last) = changes.last() {
            Arc::make_mut(&mut self.top).apply_changes(DEPTH, changes);
            self.slot_count = self.slot_count.max(get_slot_index(last) + 1);
        }
    }

    pub fn get_slot_count(&self) -> u64 {
        self.slot_count as u64
    }

    /// The `holds_root` of V21.
    pub fn compute_root(&self) -> Hash {
        merkle::seal_root(HashTag::Holds, self.get_slot_count(), &self.top.root)
    }

    /// From the top down to the page of an existing slot, each node with the index of the next one.
    fn list_path(&self, slot_index: usize) -> impl Iterator<Item = (&Node, usize)> {
        (0..DEPTH).rev().scan(&*self.top, move |node, child_level| {
            let (branch, index) = (*node, slot_index / count_slots(child_level) % BRANCH_WIDTH);
            *node = &branch.children[index];
            Some((branch, index))
        })
    }

    pub(crate) fn list_chunk_roots(&self) -> impl Iterator<Item = Hash> {
        let first_slots = (0..self.slot_count).step_by(count_slots(CHUNK_LEVEL));
        first_slots.filter_map(|slot| Some(self.list_path(slot).nth((DEPTH - CHUNK_LEVEL) as usize)?.0.root))
    }

    fn get_page(&self, slot_index: usize) -> &[Hold] {
        let (branch, index) = self.list_path(slot_index).last().expect("DEPTH is above 0");
        &branch.children[index].slots
    }

    pub fn get_slot(&self, slot_index: usize) -> Option<&Hold> {
        (slot_index < self.slot_count).then(|| &self.get_page(slot_index)[slot_index % PAGE_SLOTS])
    }

    /// Every slot in order, free ones too.
    pub fn list_slots(&self) -> impl Iterator<Item = &Hold> {
        (0..self.slot_count).step_by(PAGE_SLOTS).flat_map(|slot_index| self.get_page(slot_index))
    }

    pub fn build_proof(&self, slot_index: usize) -> Option<RecordProof<Hold>> {
        self.get_slot(slot_index)?;
        let page = self.get_page(slot_index);
        let mut proof = RecordTree::new(page).build_proof(page, slot_index % PAGE_SLOTS)?;
        for (branch, index) in Vec::from_iter(self.list_path(slot_index)).into_iter().rev() {
            proof.siblings.extend(RecordTree::from_leaves(branch.list_child_roots()).list_siblings(index));
        }
        Some(RecordProof { record_count: self.get_slot_count(), ..proof })
    }
}

/// The sum of each account's open holds. An account without any has no entry.
#[derive(Default)]
pub(crate) struct HeldAmounts(HashMap<AccountId, u64>);

impl HeldAmounts {
    pub fn from_table(table: &HoldTable) -> Self {
        let mut amounts = Self::default();
        table.list_slots().for_each(|hold| amounts.add_amount(hold.from.get(), hold.amount.get()));
        amounts
    }

    pub fn get_amount(&self, account: AccountId) -> u64 {
        self.0.get(&account).copied().unwrap_or(0)
    }

    /// `previous` is the table before `changes`.
    pub fn apply_changes(&mut self, previous: &HoldTable, changes: &[HoldChange]) {
        for change in changes {
            if let Some(replaced) = previous.get_slot(get_slot_index(change)) {
                self.add_amount(replaced.from.get(), replaced.amount.get().wrapping_neg());
            }
            self.add_amount(change.hold.from.get(), change.hold.amount.get());
        }
    }

    /// Modulo 2^64, because a hold that moves to a lower slot is counted twice until its old slot is freed.
    fn add_amount(&mut self, account: AccountId, amount: u64) {
        match self.get_amount(account).wrapping_add(amount) {
            0 => self.0.remove(&account),
            sum => self.0.insert(account, sum),
        };
    }
}

#[derive(Default)]
pub(crate) struct SlotIndexes {
    /// The slot index of each hold and batch record, by its sender and slot reference.
    by_id: HashMap<PaymentId, u32>,
    /// The sender of each hold that expires, by its expiry time and slot index.
    senders_by_expiry: BTreeMap<(u64, u32), AccountId>,
}

impl SlotIndexes {
    /// Builds each map in bulk, which is several times faster than one insertion for each slot.
    pub fn from_table(table: &HoldTable, workers: &Workers) -> Self {
        let list_slots = || (0..).zip(table.list_slots());
        let list_ids = || list_slots().filter_map(|(index, slot)| Some((slot.get_slot_id()?, index)));
        let index_ids = || {
            let mut by_id = HashMap::with_capacity(list_ids().count());
            by_id.extend(list_ids());
            by_id
        };
        let index_expiries = || list_slots().filter_map(|(index, slot)| build_expiry_entry(index, slot)).collect();
        let (by_id, senders_by_expiry) = workers.run_both(table.slot_count, index_ids, index_expiries);
        Self { by_id, senders_by_expiry }
    }

    fn insert_slot(&mut self, index: u32, slot: &Hold) {
        self.by_id.extend(slot.get_slot_id().map(|id| (id, index)));
        self.senders_by_expiry.extend(build_expiry_entry(index, slot));
    }

    pub fn get_index(&self, id: &PaymentId) -> Option<u32> {
        self.by_id.get(id).copied()
    }

    /// The `from` of each hold that is expired at `time_ms`, in the order of their release (V39).
    pub fn list_expired_senders(&self, time_ms: u64) -> impl Iterator<Item = AccountId> {
        self.senders_by_expiry.range(..(time_ms, 0)).map(|(_, sender)| *sender)
    }

    /// `previous` is the table before `changes`. An id that one block frees may fill another slot in that block.
    pub fn apply_changes(&mut self, previous: &HoldTable, changes: &[HoldChange]) {
        for change in changes {
            let Some(replaced) = previous.get_slot(get_slot_index(change)) else { continue };
            replaced.get_slot_id().and_then(|id| self.by_id.remove(&id));
            self.senders_by_expiry.remove(&(replaced.expires_ms.get(), change.slot_index.get()));
        }
        changes.iter().for_each(|change| self.insert_slot(change.slot_index.get(), &change.hold));
    }
}

fn build_expiry_entry(slot_index: u32, slot: &Hold) -> Option<((u64, u32), AccountId)> {
    (slot.get_id().is_some() && slot.expires_ms != 0).then(|| ((slot.expires_ms.get(), slot_index), slot.from.get()))
}

fn build_change(slot_index: u32, hold: &Hold) -> HoldChange {
    HoldChange { slot_index: slot_index.into(), hold: *hold }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn held_amounts_follow_created_moved_and_released_holds() {
        let build_hold =
            |from: u32, amount: u64| Hold { from: from.into(), amount: amount.into(), ..Hold::new_zeroed() };
        let (mut table, mut amounts) = (HoldTable::default(), HeldAmounts::default());
        for (slots, expected) in [
            ([(1, 5), (1, 7), (2, u64::MAX - 12)], [0, 12, u64::MAX - 12]),
            ([(2, u64::MAX - 12), (1, 7), (0, 0)], [0, 7, u64::MAX - 12]),
            ([(0, 0), (0, 3), (0, 0)], [3, 0, 0]),
        ] {
            let changes =
                (0..).zip(slots).map(|(index, (from, amount))| build_change(index, &build_hold(from, amount)));
            let changes = Vec::from_iter(changes);
            amounts.apply_changes(&table, &changes);
            table.apply_changes(&changes);
            assert_eq!([0, 1, 2].map(|account| amounts.get_amount(account)), expected);
            assert_eq!(amounts.0, HeldAmounts::from_table(&table).0);
        }
        assert_eq!(amounts.0.len(), 1);
    }

    #[test]
    fn root_and_proofs_match_a_plain_list() {
        let build_hold = |amount: u64| Hold { amount: amount.into(), ..Hold::new_zeroed() };
        let (mut table, mut slots) = (HoldTable::default(), Vec::new());
        for slot_count in [0, 1, 9, 64, 65, 512, 513, 4097, 5000, 70_000, 270_000] {
            let added: Vec<_> = (slots.len() as u64..slot_count).map(build_hold).collect();
            let indexes = slots.len() as u32..;
            table.apply_changes(&Vec::from_iter(indexes.zip(&added).map(|(index, hold)| build_change(index, hold))));
            slots.extend(added);
            let (snapshot, earlier_slots) = (table.clone(), slots.clone());
            let changes: Vec<_> = (0..slot_count as u32)
                .step_by(301)
                .map(|index| build_change(index, &build_hold(!slot_count)))
                .collect();
            changes.iter().for_each(|change| slots[get_slot_index(change)] = change.hold);
            table.apply_changes(&changes);

            let root = merkle::commit_records(HashTag::Holds, &slots, GROUP_SIZE);
            assert_eq!(table.compute_root(), root);
            // The next round changes a table that was loaded.
            let chunks = slots.chunks(count_slots(CHUNK_LEVEL)).map(HoldChunk::new).collect();
            table = HoldTable::from_chunks(chunks, slots.len());
            assert_eq!(table.compute_root(), root);
            let compute_chunk_root = |chunk| merkle::compute_root(&merkle::hash_leaves(chunk, GROUP_SIZE));
            assert!(table.list_chunk_roots().eq(slots.chunks(count_slots(CHUNK_LEVEL)).map(compute_chunk_root)));
            assert!(table.list_slots().eq(&slots) && snapshot.list_slots().eq(&earlier_slots));
            for index in (0..slots.len()).rev().step_by(97) {
                let proof = table.build_proof(index).unwrap();
                assert_eq!(proof.open(HashTag::Holds, index as u64), Some((slots[index], root)));
            }
            assert_eq!(table.build_proof(slots.len()), None);
        }
    }
}
