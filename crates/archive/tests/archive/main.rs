//! A ledger with an archive in a directory, compared with a ledger that keeps everything.

mod faults;
mod fixture;
mod long_history;
mod payments;
mod reads;
mod recovery;
#[path = "../../../storage/tests/support/mod.rs"]
mod support;
