//! Runs a validator's [`qledger_signer::Signer`], inside the node or as `qledger signer` (`spec/signer.md`).

mod address_exchange;
mod address_store;
mod client;
mod local;
mod server;
#[cfg(test)]
mod tests;
mod thread;
mod wire;

pub(crate) use address_exchange::run_address_exchange;
pub use client::{RemoteSigner, RemoteSignerConfig};
pub use server::{ServerOptions, SignerServer};
pub use thread::{SignerEvent, SignerThread};
