//! The whole protocol as one state machine without I/O: `Replica::step(event) -> effects`.

mod interface;
mod status;

pub use interface::*;
pub use status::*;
