//! The rules by which a block changes the registry, and the proposer schedule.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::arithmetic_side_effects))]

mod admission;
mod block;
mod excuses;
mod keys;
mod membership;
mod operation;
mod rules;
mod schedule;

pub use admission::{
    AdmissionError, Authority, READINESS_POLL_INTERVAL, READINESS_TIMEOUT, check_readiness, has_quorum_after_rotation,
    is_finality_paused_by_rotation,
};
pub use block::*;
pub use excuses::{DOUBLE_VOTE_DELAY_HEIGHTS, is_delayed, is_excused};
pub use keys::{check_entry_keys, check_operation_keys};
pub use membership::*;
pub use operation::*;
pub use schedule::*;
