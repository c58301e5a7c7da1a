//! Runs a validator's [`qledger_signer::Signer`] (`spec/signer.md`).

mod local;
mod thread;

pub use thread::{SignerEvent, SignerThread};
