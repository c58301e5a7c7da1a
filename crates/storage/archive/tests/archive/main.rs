//! A ledger with an archive in a directory, compared with a ledger that keeps everything.

mod block_source;
mod faults;
mod fixture;
mod long_history;
mod orders;
mod payments;
mod reads;
mod recovery;
#[path = "../../../storage/tests/support/mod.rs"]
mod support;
