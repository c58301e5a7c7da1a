//! Moves sealed history and checkpoints to a directory or an S3 server, and reads them back (`spec/archive.md`).
//!
//! A node reaches every byte through hashes that start in its own catalog. It trusts the store only to complete that.

mod backfill_wait;
mod block_import;
mod block_source;
mod catalog;
mod config;
mod credentials;
mod format;
mod history;
mod index_tree;
mod listing;
mod recovery;
mod release_check;
mod scrub;
mod search;
mod search_cache;
mod store;
mod store_identity;
mod uploader;
mod volume_check;
mod volume_completion;

pub use block_source::{BlockSource, StoredCheckpoint};
pub use config::{ArchiveConfig, S3Config};
pub use history::{ArchiveStatistics, ArchivedHistory};
pub use listing::{ArchiveListing, Branch};
pub use scrub::ArchiveScrub;
pub use store::{ArchiveError, check_store_access};
pub use store_identity::check_store_identity;
pub use uploader::{Uploader, UploaderHandle};
pub use volume_check::{Certification, SignatureCheck};
