//! What the fuzz targets share. `docs/internals/testing.md` lists the targets and their oracles.

pub mod forgery;
pub mod mutation;
pub mod network;
#[allow(clippy::new_without_default, reason = "the storage tests own this file, and do not export it")]
#[path = "../../../crates/storage/storage/tests/support/mod.rs"]
pub mod storage_fixture;
