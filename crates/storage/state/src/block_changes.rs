//! The records that the blocks after the newest checkpoint changed.

use std::sync::Arc;

use qledger_types::{AccountChange, HoldChange};

use crate::shard::SHARD_ACCOUNTS;

/// Each list ascends.
pub(crate) struct BlockChanges {
    pub accounts: Vec<AccountChange>,
    /// The accounts whose key the block set or changed.
    pub rekeyed_ids: Vec<u32>,
    pub holds: Vec<HoldChange>,
}

/// Calls `visit_change` with the last change of each record and its index, by ascending index.
pub(crate) fn merge_changes<'a, T: 'a>(
    blocks: &'a [Arc<BlockChanges>],
    select_list: impl Fn(&'a BlockChanges) -> &'a [T],
    get_index: impl Fn(&T) -> usize,
    mut visit_change: impl FnMut(usize, &T),
) {
    let mut lists: Vec<_> = blocks.iter().map(|block| select_list(block)).collect();
    let (mut latest, mut is_changed) = (vec![None; SHARD_ACCOUNTS], [0u64; SHARD_ACCOUNTS / 64]);
    while let Some(lowest_index) = lists.iter().filter_map(|list| list.first()).map(&get_index).min() {
        let start = lowest_index - lowest_index % SHARD_ACCOUNTS;
        for list in &mut lists {
            while let Some(change) = list.first().filter(|change| get_index(change) < start + SHARD_ACCOUNTS) {
                let offset = get_index(change) - start;
                is_changed[offset / 64] |= 1 << (offset % 64);
                (latest[offset], *list) = (Some(change), &list[1..]);
            }
        }
        for (word_index, word) in is_changed.iter_mut().enumerate() {
            while *word != 0 {
                let offset = word_index * 64 + word.trailing_zeros() as usize;
                visit_change(start + offset, latest[offset].expect("a marked record has a change"));
                *word &= *word - 1;
            }
        }
    }
}
