//! Clients of the HTTP API (`docs/api.md`).
//!
//! [`Client`] verifies every answer against genesis and fails over between nodes. [`RawClient`] talks to one node and
//! verifies nothing; it is for benchmarks and fault tests.

mod chain;
mod client;
mod error;
mod fetch;
mod node_set;
mod proof;
mod raw;
mod statement;
mod stream;
mod submit;

pub use chain::VerifiedHeader;
pub use client::*;
pub use error::*;
pub use node_set::ClientOptions;
pub use proof::*;
pub use raw::*;
pub use stream::*;
pub use submit::*;
