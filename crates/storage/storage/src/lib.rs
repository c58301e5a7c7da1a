//! Everything that a node keeps on disk (`spec/storage.md`), behind the thread-safe [`Ledger`].
//!
//! No read returns data that fails its checksum. Such data is dropped and reads as absent, so that it is fetched
//! again or rebuilt. Data that the disk fails to read is unavailable: it is both read and fetched again, and it stays
//! on the disk unchanged.

mod ancestor_file;
mod archive;
mod batch_log;
mod block_log;
mod block_record;
mod block_times;
mod cache;
mod checkpoint_repair;
mod checkpoints;
mod codec;
mod directory;
mod discard;
mod error;
mod files;
mod index;
mod ledger;
mod log_file;
mod manifest;
mod member_outputs;
mod membership_log;
mod monitor;
mod pacer;
mod parity;
mod record_file;
mod settings;
mod signer_file;
mod varint;

pub use archive::Archive;
pub use block_log::{SEGMENT_HEIGHTS, compute_segment_start};
pub use block_record::BlockSummary;
pub use block_times::Window;
pub use cache::ByteCache;
pub use checkpoints::{Head, ServedCheckpoint, read_newest_checkpoint};
pub use codec::{is_packed_without_batches, pack_block, read_packed_header, unpack_block};
pub use directory::{
    BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, DataDirectory, FORMAT_VERSION, INDEX_DIRECTORY,
};
pub use discard::list_later_directories;
pub use error::{Result, StorageError};
pub use index::posting::{Position, Posting, build_postings, decode_position};
pub use index::{IndexExport, decode_index_page};
pub use ledger::SubtreeCheck;
pub use ledger::{
    ArchivedBlock, CandidateBlock, Ledger, LedgerOptions, LocatedReceipt, MAX_STATEMENT_PAGE, OrderLookup,
    OrderOutcome, Outcome, PaymentLookup, PaymentRecord, PositionQuery, RECENT_HISTORY_MS, RemoteHistory, Snapshot,
    StatementEntry, StatementPage, StorageStatistics, list_new_offences,
};
pub use manifest::MissingBatches;
pub use member_outputs::MemberOutputs;
pub use membership_log::{RecordedEvidence, read_stored_transitions};
pub use monitor::StorageEvent;
pub use record_file::RecordFile;
pub use settings::StorageSettings;
pub use signer_file::SignerFile;
