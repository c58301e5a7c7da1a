//! The node's certified state: a mapped checkpoint, an overlay of later changes, and their Merkle tree.
//!
//! It changes only by certified write sets, and every change is checked against the certified root.
//! `journal/certified-state.md` and `journal/incremental-checkpoints.md` explain the design.

mod accumulator;
mod block_changes;
mod branches;
mod checkpoint;
mod checkpoint_job;
mod delta;
mod error;
mod export;
mod file;
mod genesis;
mod holds;
mod invariants;
mod issuance;
mod layout;
mod manifest;
mod manifest_file;
mod mapping;
mod node_memory;
mod part_name;
mod part_writer;
mod partial;
mod piece;
mod prefetch;
mod replay;
mod seal_check;
mod segments;
mod shard;
mod split_state;
mod state;
pub mod testing;
mod update;
mod window;
mod windows;
mod witness;
mod witness_part;
mod workers;

pub use branches::{BranchChanges, OpenedCounts, PartialExport};
pub use checkpoint::Checkpoint;
pub use checkpoint_job::CheckpointJob;
pub use error::StateError;
pub use export::ImportFile;
pub use genesis::{GenesisWriter, write_genesis};
pub use holds::HoldTable;
pub use invariants::{BlockInput, Violation};
pub use layout::{BucketSize, Layout, LayoutExtension, MAX_CHUNK_BYTES};
pub use manifest::{Manifest, StateSummary};
pub use manifest_file::{MANIFEST_EXTENSION, has_manifest_magic, list_checkpoint_files, read_layout};
pub use mapping::Mapping;
pub use part_name::{PART_EXTENSION, get_group_path, list_group_paths};
pub use part_writer::Pacing;
pub use partial::PartialCheckpoint;
pub use piece::{RepairHandler, RepairRequest};
pub use prefetch::prefetch_value;
pub use replay::Replay;
pub use segments::SegmentRead;
pub use split_state::{install_split_state, needs_split, remove_download, split_state_file};
pub use state::{AccountRead, CertifiedState, MergedWriteSet};
pub use witness::Witness;
pub use witness_part::WitnessPart;
