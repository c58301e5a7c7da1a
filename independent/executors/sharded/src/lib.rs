//! A qledger executor that splits the accounts into id ranges, each with its own Merkle subtree.
//!
//! Rule numbers refer to `spec/execution.md` (`E1`...), `spec/execution-2.md` (`V1`...),
//! `spec/execution-3.md` (`V27`...), `spec/execution-4.md` (`V31`...), `spec/execution-4-banking.md` (`V52`...),
//! `spec/executor-protocol.md` (`X1`...) and `spec/executor-partial.md` (`X12`...).

mod accounts;
mod admission;
mod application;
mod attestation;
mod block;
mod branch_proof;
mod branch_tree;
mod bucket;
mod bucket_list;
mod checkpoint;
mod hash_index;
mod hashing;
mod holds;
mod id_pages;
mod id_window;
mod keys;
mod ledger;
mod location_index;
mod memory;
mod merkle;
mod parallel;
mod payment_log;
mod payments;
mod pending_keys;
mod pending_payments;
mod pipeline;
mod plan;
mod protocol;
mod records;
mod seal_order;
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha256_avx512;
#[cfg(target_arch = "x86_64")]
mod sha256_sha_ni;
mod shard;
mod state;
mod subtree;
mod table;
mod validation;
mod window;
mod witness;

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
