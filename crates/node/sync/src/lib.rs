//! State sync, history backfill, and the requests that serve them (`spec/sync.md`).
//!
//! `machine`, `peers`, `schedule` and `trust` make the decisions of a state sync without I/O. `driver` runs them.

mod ancestors;
mod ancestry;
mod backfill;
mod block_ranges;
mod conflict;
mod driver;
mod history;
mod machine;
mod peers;
pub mod protocol;
mod request_list;
mod restarts;
mod schedule;
mod server;
mod settings;
mod transfer_budget;
mod transport;
mod trust;
mod trusted_peers;

pub use ancestry::prove_ancestor;
pub use backfill::{BackfillProgress, restore_transitions, run_backfill};
pub use block_ranges::request_block_bytes;
pub use conflict::{Conflict, ConflictKind, watch_conflicts};
pub use driver::{SyncError, SyncOptions, sync_state};
pub use history::{read_block_hash, read_header};
pub use protocol::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
pub use qledger_storage::Snapshot as SyncedState;
pub use request_list::serve_requests;
pub use restarts::{find_restart, request_restart};
pub use server::Server;
pub use settings::{PeerFault, SyncPhase, SyncProgress, SyncSettings};
pub use transfer_budget::TransferBudget;
pub use transport::{Transport, fetch_block};
pub use trusted_peers::{
    TrustedPeers, confirm_headers, contains_header, find_lowest_ancestor, has_former_keys, is_signed_by_current_keys,
};
