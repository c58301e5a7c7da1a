//! Lanes: each validator's hash-chained stream of batches, and the cuts of them that blocks include.
//!
//! Only headers are held here. The transactions are on disk.

#![forbid(unsafe_code)]
#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]

mod cut;
mod forward;
mod intake;
mod lane;
mod lanes;
mod token_bucket;

pub use cut::*;
pub use forward::*;
pub use intake::*;
pub use lane::*;
pub use lanes::*;
