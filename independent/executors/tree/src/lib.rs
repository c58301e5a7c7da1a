//! A qledger executor whose accounts are stored in a persistent copy-on-write Merkle tree.
//!
//! Rule numbers refer to `spec/execution.md` (E), `spec/execution-2.md` to `spec/execution-4-banking.md` (V), and
//! `spec/executor-protocol.md` and `spec/executor-partial.md` (X).

mod account_store;
mod applier;
mod arena;
mod attestation;
mod block;
mod block_orders;
mod body;
mod branch_proof;
mod branch_tree;
mod bucket_roots;
mod checkpoint;
mod hash_index;
mod hash_log;
mod hashing;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod heap;
mod holds;
mod id_index;
mod id_store;
mod keys;
mod ledger_view;
mod merkle;
mod order_window;
mod parallel;
mod payment_window;
mod posting;
mod prefetch;
mod preparation;
mod protocol;
mod record_tree;
mod records;
mod replay_window;
mod rules;
mod sequencer;
#[cfg(target_arch = "x86_64")]
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha256_avx512;
#[cfg(target_arch = "x86_64")]
mod sha256_ni;
mod skip_rules;
mod slot_set;
mod state;
mod totals;
mod window_records;
mod witness;
mod working_set;
mod write_set;

use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    heap::configure_heap();
    match protocol::serve_stdio() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-tree: {error:#}");
            ExitCode::FAILURE
        }
    }
}
