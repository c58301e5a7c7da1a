//! The whole protocol as one state machine without I/O: [`Replica::step`] takes an event and returns effects.
//!
//! [`Replica`] only routes. Each component owns its state, reads the shared `Context`, writes to the `Outbox`, and
//! calls no other component. The rule numbers `C1`, `C2`, … refer to `spec/consensus.md`.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::arithmetic_side_effects))]

mod availability;
mod block_sync;
mod budgets;
mod clock_check;
mod consensus;
mod context;
mod diagnoses;
mod evidence;
mod execution;
mod fork_detector;
mod interface;
mod invalid_input;
mod mempool;
mod outbox;
mod peers;
mod read_barrier;
mod recovery;
mod replica;
mod round_environment;
mod round_trips;
mod signing;
mod snapshot;
mod staging;
mod status;
#[cfg(test)]
mod test_context;
mod timers;
mod verified;

pub use availability::VotingError;
pub use consensus::list_collectors;
pub use fork_detector::ForkSearch;
pub use interface::*;
use invalid_input::InvalidInput;
pub use read_barrier::{READ_TIMEOUT_MS, ReadRefusal};
pub use replica::Replica;
pub use snapshot::SYNCING_LAG;
pub use status::*;
pub use timers::Timer;
pub use verified::VerifiedBulk;
