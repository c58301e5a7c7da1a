//! The rules by which a block changes the registry, and the proposer schedule.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::arithmetic_side_effects))]

mod admission;
mod block;
mod excuses;
mod keys;
mod membership;
mod operation;
mod restart;
mod rules;
mod schedule;
mod staging;

pub use admission::{AdmissionError, Authority, READINESS_POLL_INTERVAL, READINESS_TIMEOUT};
pub use block::*;
pub use excuses::{DOUBLE_VOTE_DELAY_HEIGHTS, is_delayed, is_excused};
pub use keys::{check_entry_keys, check_operation_keys};
pub use membership::*;
pub use operation::*;
pub use restart::{RestartError, check_notice, select_kept_height};
pub use schedule::*;
pub use staging::{check_unstaged_action, compute_readiness_heights, preview_activation, record_operation};
