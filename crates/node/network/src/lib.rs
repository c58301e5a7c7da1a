//! The mutually authenticated TLS 1.3 mesh between nodes (`spec/network.md`). It carries opaque bytes.
//!
//! Two nodes share at most one session: a control connection for votes and a bulk connection for batches.
//! Requests use further connections, which are opened on demand.

mod accept;
mod config;
mod dial;
mod error;
mod handshake;
mod interface;
mod monitor;
mod network;
mod peers;
mod permits;
mod queue;
mod rate_limit;
mod request;
mod resolver;
mod reverse;
mod semaphore_map;
mod serve;
mod session;
mod signing_queue;
mod socket;
#[cfg(test)]
mod tests;
mod tls;
mod versions;
mod wire;

pub use config::*;
pub use error::{RequestError, StartError};
pub use interface::*;
pub use network::{Listener, Network};
pub use qledger_types::MAX_MESSAGE_BYTES;
pub use rate_limit::RateLimiter;
use semaphore_map::SemaphoreMap;
pub use tls::{BlockingClientStream, BlockingServerStream, Tls, limit_read_time};
pub use versions::VersionRange;
pub use wire::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
