//! Lanes: each validator's hash-chained stream of batches, and the cuts of them that blocks include.
//!
//! Only headers are held here. The transactions are on disk.

#![forbid(unsafe_code)]
#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]

mod cut;
mod lane;
mod lanes;
mod limits;
mod pending_forwards;
mod quota_reports;
mod relay_tree;
mod rotation;
mod seal_queue;
mod token_bucket;

pub use cut::*;
pub use lane::*;
pub use lanes::*;
pub use limits::*;
pub use pending_forwards::*;
pub use quota_reports::*;
pub use relay_tree::*;
pub use rotation::*;
pub use seal_queue::*;
pub use token_bucket::*;
