//! Clients of the HTTP API (`docs/api.md`).
//!
//! [`Client`] verifies every answer against genesis and fails over between nodes. [`RawClient`] talks to one node and
//! verifies nothing; it is for benchmarks and fault tests.

mod error;
mod raw;

pub use error::*;
pub use raw::*;
