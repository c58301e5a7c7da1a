//! A qledger executor that splits the accounts into id ranges, each with its own Merkle subtree.
//!
//! Rule numbers refer to `spec/execution.md` (`E1`...), `spec/execution-2.md` (`V1`...),
//! `spec/execution-3.md` (`V27`...) and `spec/executor-protocol.md` (`X1`...).

mod admission;
mod application;
mod block;
mod bucket;
mod bucket_list;
mod checkpoint;
mod hash_index;
mod hashing;
mod holds;
mod keys;
mod ledger;
mod memory;
mod merkle;
mod parallel;
mod payment_log;
mod payments;
mod pending_payments;
mod pipeline;
mod plan;
mod protocol;
mod records;
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha256_avx512;
#[cfg(target_arch = "x86_64")]
mod sha256_sha_ni;
mod shard;
mod state;
mod table;
mod validation;
mod window;

use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    memory::use_single_arena();
    match protocol::serve_standard_streams() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-sharded: {error:#}");
            ExitCode::FAILURE
        }
    }
}
