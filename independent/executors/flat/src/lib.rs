//! A qledger executor that keeps the state in contiguous arrays and updates it in place under an undo log.
//!
//! Rule numbers refer to `spec/execution.md` (`E1`, ...), `spec/execution-2.md` (`V1`, ...),
//! `spec/execution-3.md` (`V27`, ...), `spec/execution-4.md` (`V31`, ...), `spec/execution-4-banking.md` (`V52`, ...),
//! `spec/executor-protocol.md` (`X1`, ...) and `spec/executor-partial.md` (`X12`, ...).

mod admission;
mod array;
mod attestation;
mod block;
mod branches;
mod bucket;
mod bucket_tree;
mod checkpoint;
mod hash_list;
mod hashing;
mod holds;
mod id_index;
mod id_order;
mod id_pages;
mod id_shards;
mod id_window;
mod keys;
mod layout;
mod leaf_map;
mod ledger;
mod merkle;
mod min_tree;
mod parallel;
mod payment_index;
mod payments;
mod protocol;
mod radix_sort;
mod receipts;
mod rules;
mod settings;
#[cfg(target_arch = "x86_64")]
mod sha256_lanes;
mod state;
mod status;
mod table;
mod transaction;
mod undo_stack;
mod window;
mod window_tree;
mod windows;
mod witness;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;

/// Serves the executor protocol on standard input and output until end of input or the first failure.
pub fn run() -> ExitCode {
    match serve_standard_streams() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // The exit status still reports the failure if standard error is closed.
            let _ = writeln!(io::stderr(), "qledger-executor-flat: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn serve_standard_streams() -> anyhow::Result<()> {
    // Raw descriptors bypass the line buffering of `Stdout`, which scans every reply for newlines.
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    protocol::serve_requests(input, output)
}
