//! Runs a validator's [`qledger_signer::Signer`], inside the node or as `qledger signer` (`spec/signer.md`).

mod assignment;
mod client;
mod local;
mod memberships;
mod server;
#[cfg(test)]
mod tests;
mod thread;
mod wire;

pub(crate) use client::HEARTBEAT_INTERVAL;
pub use client::{RemoteSigner, RemoteSignerConfig};
pub(crate) use memberships::MEMBERSHIP_FILE_NAME;
pub use server::{ServerOptions, SignerServer};
pub use thread::{SignerEvent, SignerThread};
pub(crate) use wire::{NodeReport, PrimaryProgram, SignerState};
