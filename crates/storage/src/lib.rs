//! Everything that a node keeps on disk (`spec/storage.md`), behind the thread-safe [`Ledger`].
//!
//! No read returns data that fails its checksum. Such data is dropped and reads as absent, so that it is fetched
//! again or rebuilt.

mod archive;
mod batch_log;
mod block_log;
mod block_record;
mod cache;
mod checkpoint_repair;
mod checkpoints;
mod codec;
mod directory;
mod error;
mod files;
mod index;
mod ledger;
mod log_file;
mod manifest;
mod member_outputs;
mod membership_log;
mod monitor;
mod parity;
mod record_file;
mod settings;
mod signer_file;
mod varint;

pub use archive::Archive;
pub use block_log::{SEGMENT_HEIGHTS, compute_segment_start};
pub use block_record::BlockSummary;
pub use cache::ByteCache;
pub use checkpoints::{Head, ServedCheckpoint};
pub use codec::{is_packed_without_batches, pack_block, unpack_block};
pub use directory::{DataDirectory, FORMAT_VERSION};
pub use error::{Result, StorageError};
pub use index::posting::{Position, Posting, build_postings, decode_position};
pub use index::{IndexExport, decode_index_page};
pub use ledger::{
    ArchivedBlock, CandidateBlock, Ledger, LedgerOptions, LocatedReceipt, MAX_STATEMENT_PAGE, Outcome,
    PAYMENT_HORIZON_MS, PaymentLookup, PaymentRecord, PositionQuery, PrunedLookup, PrunedResult, RemoteHistory,
    Snapshot, StatementEntry, StatementPage, StorageStatistics, list_new_offences,
};
pub use manifest::MissingBatches;
pub use member_outputs::MemberOutputs;
pub use membership_log::{RecordedEvidence, read_stored_transitions};
pub use monitor::StorageEvent;
pub use record_file::RecordFile;
pub use settings::StorageSettings;
pub use signer_file::SignerFile;
