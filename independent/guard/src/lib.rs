//! The guard of spec/guard.md. It is written from spec/ alone, and shares no code with the node.

#![deny(unsafe_code)]
// Every input is untrusted, so the library has no operation that panics on a missing value.
#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used, clippy::panic))]

#[macro_use]
pub mod error;
#[macro_use]
pub mod codec;
#[macro_use]
pub mod verdict;

pub mod blocks;
pub mod certificate;
pub mod crypto;
pub mod formats;
pub mod membership;
mod parallel;
#[allow(unsafe_code)]
mod process;
pub mod quorum;
pub mod record_file;
mod restart;
pub mod session;
pub mod signing;

pub use process::run;
