//! The accounts that a block names, with their proofs, for executors that hold none (X14, X15).

use parking_lot::Mutex;
use qledger_types::merkle::GROUP_SIZE;
use qledger_types::{Account, Hash, MAX_BLOCK_EXPIRIES, PaymentId, Reference, TransactionBody, TransactionKind};
use zerocopy::{FromBytes, IntoBytes};

use crate::prefetch::prefetch_value;
use crate::shard::{BRANCH_DEPTH, SHARD_DEPTH, Shard};
use crate::state::Head;
use crate::{BlockInput, CertifiedState, StateError, WitnessPart};

/// Leaves per task, and so per part of a witness: about 0.5 MB, which stays in the L2 cache.
const TASK_LEAF_COUNT: usize = 1024;
/// How many branches ahead each stage of the prefetch runs.
const PREFETCH_DISTANCE: usize = 8;
const BRANCH_LEAVES: usize = 1 << BRANCH_DEPTH;
/// The size of the proof of a single leaf, which no further leaf of its branch exceeds.
const MAX_BYTES_PER_LEAF: usize = GROUP_SIZE * size_of::<Account>() + 32 * BRANCH_DEPTH;

/// The concatenation of `parts` is the encoding of X15.
pub struct Witness {
    pub parts: Vec<WitnessPart>,
    /// The root of the state that it was read from.
    pub(crate) state_root: Hash,
    /// The leaves that hold [`GROUP_SIZE`] accounts, ascending.
    leaves: Vec<LeafLocation>,
}

#[derive(Clone, Copy)]
struct LeafLocation {
    leaf_index: u32,
    part_index: u32,
    offset: u32,
}

impl Witness {
    /// The accounts of each of the ascending `leaf_indexes`, if the witness holds that leaf and it is complete.
    pub(crate) fn find_leaves(&self, leaf_indexes: &[usize]) -> Vec<Option<&[Account; GROUP_SIZE]>> {
        let first_index = leaf_indexes.first().copied().unwrap_or(0);
        let mut position = self.leaves.partition_point(|leaf| (leaf.leaf_index as usize) < first_index);
        let find_leaf = |index: &usize| {
            position += self.leaves[position..].iter().take_while(|leaf| (leaf.leaf_index as usize) < *index).count();
            let leaf = self.leaves.get(position).filter(|leaf| leaf.leaf_index as usize == *index)?;
            Some(FromBytes::ref_from_prefix(&self.parts[leaf.part_index as usize][leaf.offset as usize..]).ok()?.0)
        };
        leaf_indexes.iter().map(find_leaf).collect()
    }
}

/// A branch, and the mask of its selected leaves.
#[derive(Clone, Copy)]
struct Entry {
    branch: usize,
    mask: u8,
}

impl Entry {
    fn list_leaves(self) -> impl Iterator<Item = usize> {
        let mut mask = self.mask;
        std::iter::from_fn(move || {
            let offset = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
            mask &= mask - 1;
            Some(self.branch * BRANCH_LEAVES + offset)
        })
    }
}

fn read_u32(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*bytes.first_chunk().expect("the field has four bytes"))
}

impl CertifiedState {
    /// `None` unless the state is the parent of `block`. Fails only if a leaf in the checkpoint is damaged.
    /// It reuses the buffers of `previous`.
    pub fn build_witness(&self, block: &BlockInput, previous: Option<Witness>) -> Result<Option<Witness>, StateError> {
        // Waits for the parent's merge, which takes less time than searching its deltas would.
        let windows = self.shared.windows.lock();
        let head = self.shared.head.read();
        drop(windows);
        if head.summary.height + 1 != block.height {
            return Ok(None);
        }
        let entries = head.list_entries(block);
        let buffers = Mutex::new(previous.map_or_else(Vec::new, |witness| witness.parts));
        let take_buffer = || buffers.lock().pop();
        let mut table = WitnessPart::with_capacity(4 + 5 * entries.len(), take_buffer());
        table.extend_from_slice(&(entries.len() as u32).to_le_bytes());
        for entry in &entries {
            table.extend_from_slice(&(entry.branch as u32).to_le_bytes());
            table.extend_from_slice(&[entry.mask]);
        }
        let tasks = Vec::from_iter((1..).zip(entries.chunks(TASK_LEAF_COUNT)));
        let encode_task =
            |(part_index, entries): &(u32, &[Entry])| head.encode_proofs(entries, *part_index, take_buffer());
        let mut witness = Witness { parts: vec![table], state_root: head.summary.state_root, leaves: Vec::new() };
        for encoder in self.workers.map_items(&tasks, encode_task) {
            let PartEncoder { bytes, leaves, .. } = encoder?;
            witness.parts.push(bytes);
            witness.leaves.extend(leaves);
        }
        Ok(Some(witness))
    }
}

impl Head {
    /// The account besides `from` that `body` names. It reads the fields without parsing, as X14 does.
    fn find_counterparty(&self, body: &TransactionBody) -> Option<u32> {
        use TransactionKind::{Defund, Freeze, Fund, Hold, Leg, Post, ReplaceKey, SetCredit, Transfer};
        let (value, target) = (&body.as_bytes()[8..], &body.as_bytes()[80..]);
        match TransactionKind::from_code(body.kind)? {
            Transfer | Freeze | Fund | Defund | Hold | Leg | SetCredit => Some(read_u32(target)),
            ReplaceKey => Some(read_u32(value)),
            Post => {
                let id = PaymentId { from: body.from.get(), reference: Reference(*target.first_chunk()?) };
                let slot = self.holds.get_slot(self.slot_indexes.get_index(&id)? as usize)?;
                slot.get_id().map(|_| slot.to.get())
            }
            _ => None,
        }
    }

    fn list_entries(&self, block: &BlockInput) -> Vec<Entry> {
        let last_id = (self.summary.account_count - 1) as u32;
        let mut leaves = Vec::with_capacity(2 * block.batches.iter().map(|batch| batch.len()).sum::<usize>() + 1);
        let mut add_account = |id: u32| leaves.push(id.min(last_id) / GROUP_SIZE as u32);
        for body in block.list_bodies() {
            add_account(body.from.get());
            self.find_counterparty(body).into_iter().for_each(&mut add_account);
        }
        // Expired batch records share the limit, so the block may release fewer holds than these.
        self.slot_indexes.list_expired_senders(block.time_ms).take(MAX_BLOCK_EXPIRIES).for_each(&mut add_account);
        add_account(last_id);
        radsort::sort(&mut leaves);
        let build_entry = |leaves: &[u32]| Entry {
            branch: leaves[0] as usize / BRANCH_LEAVES,
            mask: leaves.iter().fold(0, |mask, leaf| mask | 1 << (*leaf as usize % BRANCH_LEAVES)),
        };
        leaves.chunk_by(|left, right| left >> BRANCH_DEPTH == right >> BRANCH_DEPTH).map(build_entry).collect()
    }

    fn encode_proofs(
        &self,
        entries: &[Entry],
        part_index: u32,
        buffer: Option<WitnessPart>,
    ) -> Result<PartEncoder<'_>, StateError> {
        let leaf_count: usize = entries.iter().map(|entry| entry.mask.count_ones() as usize).sum();
        let bytes = WitnessPart::with_capacity(leaf_count * MAX_BYTES_PER_LEAF, buffer);
        let mut encoder = PartEncoder { head: self, part_index, bytes, leaves: Vec::with_capacity(leaf_count) };
        let get_shard_index = |entry: &Entry| entry.branch >> (SHARD_DEPTH - BRANCH_DEPTH);
        // A writer takes one lock at a time, so holding several cannot deadlock.
        let runs = entries.chunk_by(|left, right| get_shard_index(left) == get_shard_index(right));
        let guards = Vec::from_iter(runs.map(|run| (self.shards[get_shard_index(&run[0])].read(), run)));
        let branches: Vec<(&Shard, Entry)> =
            guards.iter().flat_map(|(shard, run)| run.iter().map(|entry| (&**shard, *entry))).collect();
        for (index, (shard, entry)) in branches.iter().enumerate() {
            // Two stages, because the address of a changed account depends on its slot.
            if let Some((shard, entry)) = branches.get(index + 2 * PREFETCH_DISTANCE) {
                entry.list_leaves().for_each(|leaf| shard.prefetch_slots(leaf * GROUP_SIZE));
            }
            if let Some((shard, entry)) = branches.get(index + PREFETCH_DISTANCE) {
                entry.list_leaves().for_each(|leaf| self.prefetch_leaf(shard, leaf));
            }
            encoder.encode_subtree(shard, entry.mask, BRANCH_DEPTH, entry.branch)?;
        }
        Ok(encoder)
    }

    fn prefetch_leaf(&self, shard: &Shard, leaf: usize) {
        self.checkpoint.prefetch_group(leaf);
        self.checkpoint.get_group_checksum(leaf).into_iter().for_each(prefetch_value);
        (leaf * GROUP_SIZE..(leaf + 1) * GROUP_SIZE).for_each(|id| shard.prefetch_changed_account(id));
        (0..BRANCH_DEPTH).for_each(|level| shard.prefetch_node(level, leaf >> level));
    }
}

struct PartEncoder<'a> {
    head: &'a Head,
    part_index: u32,
    bytes: WitnessPart,
    leaves: Vec<LeafLocation>,
}

impl PartEncoder<'_> {
    /// X15's `encode`, for the node `index` of `level`. `mask` selects the leaves of its branch.
    fn encode_subtree(&mut self, shard: &Shard, mask: u8, level: usize, index: usize) -> Result<(), StateError> {
        let (first_leaf, account_count) = (index << level, self.head.summary.account_count as usize);
        let first_id = first_leaf * GROUP_SIZE;
        if first_id >= account_count {
            return Ok(());
        }
        if u32::from(mask) >> (first_leaf % BRANCH_LEAVES) & ((1 << (1 << level)) - 1) == 0 {
            self.bytes.extend_from_slice(&shard.get_node(level, index).0);
        } else if level == 0 {
            let mut group = self.head.checkpoint.read_group(index)?;
            shard.update_group(index, &mut group);
            let group = &group[..GROUP_SIZE.min(account_count - first_id)];
            let location =
                LeafLocation { leaf_index: index as u32, part_index: self.part_index, offset: self.bytes.len() as u32 };
            self.leaves.extend((group.len() == GROUP_SIZE).then_some(location));
            self.bytes.extend_from_slice(group.as_bytes());
        } else {
            self.encode_subtree(shard, mask, level - 1, 2 * index)?;
            self.encode_subtree(shard, mask, level - 1, 2 * index + 1)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Transaction;
    use zerocopy::FromZeros;

    use super::*;
    use crate::testing::build_account;

    /// The check would hide a wrong leaf, because it repeats a refusal without the witness.
    #[test]
    fn found_leaves_are_the_complete_named_ones() {
        let directory = tempfile::tempdir().unwrap();
        let (path, accounts) = (directory.path().join("genesis"), Vec::from_iter((0..100_003).map(build_account)));
        let state =
            CertifiedState::open(&path, &crate::write_genesis(&path, &accounts).unwrap().state_root, 2).unwrap();
        let build_transaction = |from: u32| {
            let mut transaction = Transaction::new_zeroed();
            transaction.body.from = from.into();
            transaction
        };
        let transactions = Vec::from_iter((0..100_000).step_by(3 * GROUP_SIZE).map(build_transaction));
        let block =
            BlockInput { chain_id: Hash::ZERO, height: 1, time_ms: 1, settings: None, batches: &[&transactions] };
        let witness = state.build_witness(&block, None).unwrap().unwrap();
        let (groups, leaf_indexes) =
            (accounts.as_chunks().0, Vec::from_iter((5..12_600).filter(|index| index % 7 > 0)));
        let expected = leaf_indexes.iter().map(|index| groups.get(*index).filter(|_| index % 3 == 0));
        assert!(witness.parts.len() > 2 && witness.find_leaves(&leaf_indexes).into_iter().eq(expected));
    }
}
