//! The objects of format version 1, and their names. A name identifies its content, so writers can share a store.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_storage::{Head, compute_segment_start};
use qledger_types::{Hash, Height};
use sha2::{Digest, Sha256};

use crate::index_tree::NodeReference;

pub const VERSION_DIRECTORY: &str = "v1";
pub const ANCESTOR_DIRECTORY: &str = "ancestors";
pub const BLOCK_DIRECTORY: &str = "blocks";
pub const GROUP_HEIGHTS: u64 = 1 << 20;
pub const CATALOG_DIRECTORY: &str = "catalogs";
pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";
pub const RESTART_DIRECTORY: &str = "restarts";
/// Its references hold an epoch instead of heights.
pub const TRANSITION_DIRECTORY: &str = "transitions";
/// The size at which an index or a checkpoint starts its next object.
pub const PART_BYTES: usize = 8 << 20;

pub fn compute_hash(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Names a pack, which is a list of packed blocks, or a list of references.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObjectReference {
    pub first_height: Height,
    pub last_height: Height,
    pub hash: Hash,
}

/// Bounds the entries of a directory: ext4 refuses more than a few million, which short blocks produce in a year.
fn build_group_directory(kind: &str, height: Height) -> String {
    format!("{kind}/{:06}", height.saturating_sub(1) / GROUP_HEIGHTS)
}

pub fn build_pack_directory(height: Height) -> String {
    format!("{}/{:012}", build_group_directory(BLOCK_DIRECTORY, height), compute_segment_start(height))
}

impl ObjectReference {
    pub fn new(heights: Range<Height>, bytes: &[u8]) -> Self {
        Self { first_height: heights.start, last_height: heights.end - 1, hash: compute_hash(bytes) }
    }

    pub fn parse_file_name(file_name: &str) -> Option<Self> {
        let [first, last, hash] = file_name.split('-').collect::<Vec<_>>()[..] else { return None };
        let last_height = last.parse().ok().filter(|height| *height < Height::MAX)?;
        Some(Self { first_height: first.parse().ok()?, last_height, hash: hash.parse().ok()? })
    }

    pub fn get_heights(&self) -> Range<Height> {
        self.first_height..self.last_height + 1
    }

    pub fn build_name(&self, directory: &str) -> String {
        format!("{directory}/{:012}-{:012}-{}", self.first_height, self.last_height, self.hash)
    }

    pub fn build_pack_name(&self) -> String {
        self.build_name(&build_pack_directory(self.first_height))
    }

    pub fn build_list_name(&self) -> String {
        self.build_name(&build_group_directory("lists", self.first_height))
    }
}

/// Consecutive heights with their index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    /// The list of the segments' lists of packs.
    pub segments: ObjectReference,
    /// The list of the index's parts.
    pub index_parts: ObjectReference,
    /// `None` if the volume has no receipt.
    pub index_root: Option<NodeReference>,
    /// Whether the node may delete its own copy.
    pub is_released: bool,
}

impl Volume {
    pub fn get_heights(&self) -> Range<Height> {
        self.segments.get_heights()
    }
}

/// The index is a function of the blocks, so their hash identifies it.
pub fn build_index_part_name(segments: &ObjectReference, part_index: u32) -> String {
    format!("{}/{part_index:06}", segments.build_name("index"))
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckpointDescriptor {
    pub head: Head,
    /// Of the consecutive parts of the checkpoint file.
    pub part_hashes: Vec<Hash>,
}

pub fn build_checkpoint_part_name(height: Height, hash: &Hash) -> String {
    format!("state/{height:012}/{hash}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packs_and_lists_start_a_new_directory_after_group_heights() {
        for (height, group) in [(1, "000000"), (1 << 20, "000000"), ((1 << 20) + 1, "000001"), (1 << 32, "004095")] {
            let reference = ObjectReference::new(height..height + 1, &[]);
            let names = [reference.build_pack_name(), reference.build_list_name()];
            assert!(names[0].starts_with(&format!("blocks/{group}/")), "{names:?}");
            assert!(names[1].starts_with(&format!("lists/{group}/")), "{names:?}");
        }
    }
}
