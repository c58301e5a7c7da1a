//! Tendermint's propose, prevote and precommit over `(block, result)` values (`spec/consensus.md`).
//!
//! [`Ballot`] counts one height's votes, [`RoundMachine`] decides what to do next, and [`SigningGuard`] signs.

mod ballot;
mod guard;
mod round_machine;
mod tally;

pub use ballot::*;
pub use guard::*;
pub use round_machine::*;
pub use tally::*;
