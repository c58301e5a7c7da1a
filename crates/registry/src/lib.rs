//! The rules by which a block changes the registry, and the proposer schedule.

mod block;
mod membership;
mod operation;
mod schedule;

pub use block::*;
pub use membership::*;
pub use operation::*;
pub use schedule::*;
