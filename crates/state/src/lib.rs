//! The node's certified state: a mapped checkpoint, an overlay of later changes, and their Merkle tree.
//!
//! It changes only by certified write sets, and every change is checked against the certified root.
//! `journal/certified-state.md` explains the design.

mod accumulator;
mod checkpoint;
mod checkpoint_job;
mod delta;
mod error;
mod file;
mod genesis;
mod holds;
mod invariants;
mod layout;
mod manifest;
mod mapping;
mod partial;
mod segments;
mod shard;
mod state;
pub mod testing;
mod update;
mod window;
mod workers;

pub use checkpoint::Checkpoint;
pub use checkpoint_job::{CheckpointJob, DEFAULT_CHECKPOINT_BYTES_PER_SECOND};
pub use error::StateError;
pub use genesis::{GenesisWriter, write_genesis};
pub use holds::HoldTable;
pub use invariants::{BlockInput, Violation};
pub use layout::{BucketSize, Layout, LayoutExtension, MAX_CHUNK_BYTES};
pub use manifest::{Manifest, StateSummary};
pub use mapping::Mapping;
pub use partial::PartialCheckpoint;
pub use segments::SegmentRead;
pub use state::{AccountRead, CertifiedState, MergedWriteSet};
