//! Proofs of the supply, and of many accounts or holds at once.

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, AuxiliaryState, Hash, HashTag, Height, Hold, ReadCertificate, WindowBounds};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Amount;

/// The magic and the version of a page. A Borsh list of [`StateSegment`] follows.
pub const STATE_PAGE_PREFIX: &[u8] = b"QLSP\x01\x00";
/// The records in the range of one segment.
pub const SEGMENT_RECORDS: u64 = 32_768;
pub const PAGE_SEGMENTS: u64 = 4;
const RECORD_BYTES: usize = size_of::<Account>();
const _: () = assert!(size_of::<Hold>() == RECORD_BYTES);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StateTable {
    Accounts,
    Holds,
}

/// The supply, with every other input of the state root (V21).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SupplyView {
    pub height: Height,
    /// The sum of the balances and holds of asset 0.
    pub supply: Amount,
    pub accounts_root: Hash,
    pub window_root: Hash,
    pub holds_root: Hash,
    #[serde(flatten)]
    pub bounds: WindowBounds,
}

impl SupplyView {
    pub fn new(height: Height, accounts_root: Hash, auxiliary: AuxiliaryState) -> Self {
        let AuxiliaryState { window_root, holds_root, supply, bounds } = auxiliary;
        Self { height, supply: Amount(supply), accounts_root, window_root, holds_root, bounds }
    }

    pub fn compute_state_root(&self) -> Hash {
        let Self { window_root, holds_root, supply: Amount(supply), bounds, .. } = *self;
        let auxiliary = AuxiliaryState { window_root, holds_root, supply, bounds };
        merkle::compute_state_root(self.height, &self.accounts_root, &auxiliary.compute_root())
    }
}

/// The supply of asset 0 at one height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum StateView {
    Proved(SupplyView),
    /// For a member's token. In a list of assets, `certificate` also covers their supply records.
    Certified {
        height: Height,
        supply: Amount,
        certificate: ReadCertificate,
    },
}

/// A Merkle multiproof of some leaves of one table, at one height.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSegment {
    pub height: Height,
    pub accounts_root: Hash,
    pub auxiliary: AuxiliaryState,
    /// Of the whole table.
    pub record_count: u64,
    /// Strictly ascending. Empty only for an empty table.
    pub leaf_indexes: Vec<u32>,
    /// The records of those leaves.
    pub records: Vec<u8>,
    /// Level by level from the leaves, each level from left to right.
    pub siblings: Vec<Hash>,
}

impl StateSegment {
    /// Whether `state_root` commits to the records and `record_count`.
    pub fn matches_root(&self, table: StateTable, state_root: &Hash) -> bool {
        let (tag, table_root) = match table {
            StateTable::Accounts => (HashTag::Accounts, self.accounts_root),
            StateTable::Holds => (HashTag::Holds, self.auxiliary.holds_root),
        };
        self.compute_merkle_root().is_some_and(|root| merkle::seal_root(tag, self.record_count, &root) == table_root)
            && merkle::compute_state_root(self.height, &self.accounts_root, &self.auxiliary.compute_root())
                == *state_root
    }

    fn compute_merkle_root(&self) -> Option<Hash> {
        let (mut indexes, mut digests) = (self.leaf_indexes.clone(), Vec::new());
        merkle::hash_many(HashTag::Leaf, self.records.chunks(GROUP_SIZE * RECORD_BYTES), &mut digests);
        let (mut width, mut siblings) = (self.record_count.div_ceil(GROUP_SIZE as u64), self.siblings.iter());
        let is_in_range = indexes.last().is_none_or(|last| u64::from(*last) < width);
        if digests.len() != indexes.len() || !indexes.is_sorted_by(|left, right| left < right) || !is_in_range {
            return None;
        }
        while width > 1 {
            let (mut children, mut known) = (Vec::with_capacity(2 * digests.len()), digests.iter());
            for pair in indexes.chunk_by(|left, right| left / 2 == right / 2) {
                children.push(*if pair[0] % 2 == 0 { known.next() } else { siblings.next() }?);
                if u64::from(pair[0] | 1) < width {
                    children.push(*if pair.contains(&(pair[0] | 1)) { known.next() } else { siblings.next() }?);
                }
            }
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            (digests, width) = (merkle::build_parent_level(&children), width.div_ceil(2));
        }
        siblings.next().is_none().then(|| merkle::compute_root(&digests))
    }

    /// The table index of each record, in order. It may continue past the last one.
    pub fn list_record_indexes(&self) -> impl Iterator<Item = u32> {
        let group_size = GROUP_SIZE as u32;
        self.leaf_indexes.iter().flat_map(move |leaf| (0..group_size).map(move |offset| leaf * group_size + offset))
    }
}
