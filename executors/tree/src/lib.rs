//! A qledger executor whose accounts are stored in a persistent copy-on-write Merkle tree.
//!
//! Rule numbers refer to `spec/execution.md` (E), `spec/execution-2.md` (V) and `spec/executor-protocol.md` (X).

mod applier;
mod arena;
mod block;
mod body;
mod bucket_roots;
mod checkpoint;
mod hash_index;
mod hash_log;
mod hashing;
mod holds;
mod keys;
mod ledger_view;
mod merkle;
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
mod skip_rules;
mod slot_set;
mod state;
mod totals;
mod working_set;
mod write_set;

use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    use_single_malloc_arena();
    match protocol::serve_stdio() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-tree: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// With one arena per thread, the memory of expired hashes is reusable only by the thread that allocated it, and a
/// window exceeds its limit of 40 bytes per hash.
fn use_single_malloc_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointers, and no other thread has started.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
