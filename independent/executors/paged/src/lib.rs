//! A qledger executor that keeps the committed state in memory-mapped pages. A block writes only to an overlay,
//! which `commit` merges into the pages. Rule numbers (`E1`, `V1`, `X1`, ...) refer to `spec/`.

mod attestation;
mod block;
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]
mod body;
mod branches;
mod bucket;
mod bucket_roots;
mod checkpoint;
mod hash_fifo;
mod hash_set;
mod hash_shard;
mod hashing;
mod holds;
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]
mod interpreter;
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]
mod ledger;
mod mapped;
mod order_arena;
mod order_index;
mod order_shard;
mod orders;
mod pages;
mod payments;
mod protocol;
mod records;
mod screening;
mod sealing;
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha256_x86;
mod state;
mod table;
mod totals;
mod tree;
mod window;
mod witness;
mod workers;
mod working_set;
mod write_set;

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::process::ExitCode;

/// Serves the executor protocol on the standard input and output descriptors until end of input or a failure.
pub fn run() -> ExitCode {
    match serve_standard_streams() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-executor-paged: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn serve_standard_streams() -> anyhow::Result<()> {
    // Duplicated descriptors bypass the line buffering of `Stdout`.
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    protocol::serve_requests(input, output)
}
