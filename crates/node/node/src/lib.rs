//! The node: configuration, key files, the admin socket, and the wiring that runs the replica's effects.
//!
//! ```text
//! mesh --> ingress --> verification --> inbox --> driver --> session --> mesh, ledger, executors
//!                          API --^        ^-- admin, state sync
//! ```

mod access;
pub mod admin;
mod api_handle;
mod archive;
mod archive_replay;
pub mod backup;
mod batch_relay;
mod batch_sealer;
mod batch_sender;
mod chain_source;
pub mod config;
mod control_limiter;
mod dependency_check;
mod dispute_file;
mod driver;
mod execution_times;
mod failover;
mod fork_file;
pub mod guard;
mod handover;
mod inbox;
mod ingress;
mod ingress_budget;
mod interceptor;
mod kept_branch;
pub mod key_file;
mod legacy_programs;
mod logging;
mod memory_check;
mod metrics;
mod node;
mod program_check;
mod programs;
mod read_certifier;
mod restart;
mod rule_version_file;
mod run;
mod session;
pub mod signer;
mod state_sync;
mod status_metrics;
mod sync_server;
#[cfg(test)]
mod tests;
mod thread_limit;
mod transport;
mod verification;
mod vote_verifier;
mod waiting_reads;

pub use config::Config;
pub use dependency_check::check_dependencies;
pub use interceptor::Interceptor;
pub use logging::install_subscriber;
pub use memory_check::check_memory;
pub use qledger_api::set_build_commit;
pub use restart::apply_to_stopped_node;
pub use run::{run, run_with};
