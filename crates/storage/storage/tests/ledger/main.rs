//! Tests through the public interface. None starts a process, because a fork would briefly inherit the others' locks.

mod batches;
mod compact;
mod discard;
mod fixture;
mod history;
mod large_state;
mod lookup;
mod lost_files;
mod orders;
mod payments;
mod records;
mod recovery;
mod repair;
mod signer_file;
#[path = "../support/mod.rs"]
mod support;
