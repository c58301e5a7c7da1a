//! The node's certified state: a mapped checkpoint, an overlay of later changes, and their Merkle tree.
//!
//! It changes only by certified write sets, and every change is checked against the certified root.
//! `journal/certified-state.md` and `journal/incremental-checkpoints.md` explain the design.

mod accumulator;
mod block_changes;
mod checkpoint;
mod checkpoint_job;
mod delta;
mod error;
mod export;
mod file;
mod genesis;
mod holds;
mod invariants;
mod layout;
mod manifest;
mod manifest_file;
mod mapping;
mod part_writer;
mod partial;
mod piece;
mod prefetch;
mod segments;
mod shard;
mod state;
pub mod testing;
mod update;
mod window;
mod workers;

pub use checkpoint::Checkpoint;
pub use checkpoint_job::CheckpointJob;
pub use error::StateError;
pub use export::ImportFile;
pub use genesis::{GenesisWriter, write_genesis};
pub use holds::HoldTable;
pub use invariants::{BlockInput, Violation};
pub use layout::{BucketSize, Layout, LayoutExtension, MAX_CHUNK_BYTES};
pub use manifest::{Manifest, StateSummary};
pub use manifest_file::{MANIFEST_EXTENSION, list_checkpoint_files};
pub use mapping::Mapping;
pub use part_writer::{PART_EXTENSION, Pacing};
pub use partial::PartialCheckpoint;
pub use piece::{RepairHandler, RepairRequest};
pub use prefetch::prefetch_value;
pub use segments::SegmentRead;
pub use state::{AccountRead, CertifiedState, MergedWriteSet};
