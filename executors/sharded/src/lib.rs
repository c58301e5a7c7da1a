//! A qledger executor that splits the accounts into id ranges, each with its own Merkle subtree.
//!
//! Rule numbers refer to `spec/execution.md` (`E1`...) and `spec/executor-protocol.md` (`X1`...).

mod accounts;
mod bucket;
mod checkpoint;
mod hash_index;
mod hashing;
mod memory;
mod merkle;
mod parallel;
mod pipeline;
mod protocol;
mod records;
mod rules;
mod shard;
mod state;
mod window;

use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    match protocol::serve_standard_streams() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-sharded: {error:#}");
            ExitCode::FAILURE
        }
    }
}
