//! A qledger executor whose accounts are stored in a persistent copy-on-write Merkle tree.
//!
//! Rule numbers refer to `spec/execution.md` (E) and `spec/executor-protocol.md` (X).

mod account_tree;
mod arena;
mod block;
mod bucket;
mod checkpoint;
mod hash_log;
mod merkle;
mod parallel;
mod prefetch;
mod protocol;
mod records;
mod rules;
mod state;
mod window;
mod working_set;

use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    match protocol::serve_stdio() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-tree: {error:#}");
            ExitCode::FAILURE
        }
    }
}
