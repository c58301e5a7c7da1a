//! The host's side of `spec/guard.md`. `signer::local` runs the signing guard.

mod attestations;
mod blocks;

use anyhow::{Context, Result};
pub(crate) use attestations::Attestations;
pub(crate) use blocks::{BlockChecker, BlockGuard};
use qledger_execution::Program;

/// The guard's record, beside the signer's.
pub(crate) const RECORD_FILE_NAME: &str = "signing-guard";
/// More threads shorten the verification of a certificate by less than their start takes.
const MAX_THREAD_COUNT: usize = 4;

/// The configured program, or else the current binary's. Call it at start: the kernel's answer changes once that binary is replaced.
pub fn select_program(configured: Option<&Program>) -> Result<Program> {
    let find_built_in = || std::env::current_exe().map(Program::from_guard_binary);
    configured.cloned().map_or_else(find_built_in, Ok).context("cannot find the current binary")
}

pub(crate) fn select_thread_count(core_count: usize) -> usize {
    core_count.min(MAX_THREAD_COUNT)
}
