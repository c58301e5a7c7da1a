//! Multiproofs of one shard's range of accounts or hold slots. Each is of one height, and delays an apply only briefly.

use std::sync::Arc;

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash, MemberId};
use zerocopy::{FromBytes, IntoBytes};

use crate::delta::Delta;
use crate::shard::{SHARD_ACCOUNTS, SHARD_DEPTH};
use crate::state::Head;
use crate::{CertifiedState, StateError, StateSummary};

type Group = [Account; GROUP_SIZE];

/// The lists are empty for a segment past the end of the table.
pub struct SegmentRead {
    pub summary: StateSummary,
    pub record_count: u64,
    pub leaf_indexes: Vec<u32>,
    pub records: Vec<u8>,
    /// Level by level from the leaves, each level from left to right.
    pub siblings: Vec<Hash>,
}

fn list_leaves(segment_index: usize, record_count: u64) -> std::ops::Range<usize> {
    segment_index << SHARD_DEPTH..((segment_index + 1) << SHARD_DEPTH).min((record_count as usize).div_ceil(GROUP_SIZE))
}

impl CertifiedState {
    /// With `member`, has only the segment's first leaf and those with an account of that member.
    pub fn read_account_segment(&self, index: usize, member: Option<MemberId>) -> Result<SegmentRead, StateError> {
        loop {
            // The checkpoint may have to be read from disk, so no lock is held meanwhile.
            let (checkpoint, mut records) = (self.get_checkpoint(), Vec::with_capacity(crate::MAX_CHUNK_BYTES));
            for leaf_index in list_leaves(index, checkpoint.get_summary().account_count) {
                records.extend_from_slice(checkpoint.read_group(leaf_index)?.as_bytes());
            }
            let head = self.shared.head.read();
            if Arc::ptr_eq(&head.checkpoint, &checkpoint) {
                return Ok(head.prove_accounts(index, member, records));
            }
        }
    }

    pub fn read_hold_segment(&self, index: usize) -> SegmentRead {
        let (summary, holds) = self.get_holds();
        let (record_count, first_slot) = (holds.get_slot_count(), index * SHARD_ACCOUNTS);
        let mut records = Vec::new();
        for slot in (first_slot..first_slot + SHARD_ACCOUNTS).map_while(|slot_index| holds.get_slot(slot_index)) {
            records.extend_from_slice(slot.as_bytes());
        }
        let leaves = list_leaves(index, record_count);
        let positions = merkle::list_sibling_positions(leaves.start as u64, record_count.div_ceil(GROUP_SIZE as u64));
        let path = positions.zip(holds.build_proof(first_slot).map(|proof| proof.siblings).unwrap_or_default());
        let siblings = path.filter_map(|((level, _), sibling)| (level >= SHARD_DEPTH).then_some(sibling)).collect();
        SegmentRead { summary, record_count, leaf_indexes: leaves.map(|leaf| leaf as u32).collect(), records, siblings }
    }
}

impl Head {
    /// `records` holds the shard's base.
    fn prove_accounts(&self, shard_index: usize, member: Option<MemberId>, mut records: Vec<u8>) -> SegmentRead {
        let (summary, record_count) = (self.summary, self.summary.account_count);
        let (mut leaf_indexes, mut siblings) = (Vec::new(), Vec::new());
        let Some(shard) = self.shards.get(shard_index).map(|shard| shard.read()) else {
            return SegmentRead { summary, record_count, leaf_indexes, records, siblings };
        };
        let (delta, leaves) =
            (Delta::find_covering(&self.deltas, shard_index * SHARD_ACCOUNTS), list_leaves(shard_index, record_count));
        records.resize(leaves.len() * size_of::<Group>(), 0);
        let groups = <[Group]>::mut_from_bytes(&mut records).expect("records holds whole groups");
        let mut selected_count = 0;
        for (offset, leaf_index) in leaves.enumerate() {
            let (group, first_id) = (&mut groups[offset], leaf_index * GROUP_SIZE);
            shard.update_group(leaf_index, group);
            delta.into_iter().for_each(|delta| delta.update_group(leaf_index, group));
            if offset == 0 || member.is_none() || group.iter().any(|account| account.get_member() == member) {
                groups.copy_within(offset..=offset, leaf_indexes.len());
                leaf_indexes.push(leaf_index as u32);
                selected_count += GROUP_SIZE.min(record_count as usize - first_id);
            }
        }
        records.truncate(selected_count * size_of::<Account>());
        let mut known: Vec<_> = leaf_indexes.iter().map(|index| *index as usize).collect();
        for level in 0..SHARD_DEPTH + self.top_levels.len() {
            let width = (record_count as usize).div_ceil(GROUP_SIZE << level);
            let unpaired = known.chunk_by(|left, right| left / 2 == right / 2).filter(|pair| pair.len() == 1);
            for index in unpaired.map(|pair| pair[0] ^ 1).filter(|index| *index < width) {
                siblings.push(*match level.checked_sub(SHARD_DEPTH) {
                    Some(top_level) => &self.top_levels[top_level][index],
                    None => (delta.and_then(|delta| delta.get_node(level, index)))
                        .unwrap_or_else(|| shard.get_node(level, index)),
                });
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
        }
        SegmentRead { summary, record_count, leaf_indexes, records, siblings }
    }
}
