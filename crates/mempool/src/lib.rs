//! Lanes: each validator's hash-chained stream of batches, and the cuts of them that blocks include.
//!
//! Only headers are held here. The transactions are on disk.

mod cut;
mod intake;
mod lane;
mod lanes;

pub use cut::*;
pub use intake::*;
pub use lane::*;
pub use lanes::*;
