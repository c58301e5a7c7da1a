//! Tendermint's propose, prevote and precommit over `(block, result)` values (`spec/consensus.md`).
//!
//! [`VoteKeeper`] counts one height's votes, and [`RoundMachine`] decides what to do next. Neither signs, so a defect
//! here can stop finality but cannot cause a fork: `qledger-signer` checks every request again.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::arithmetic_side_effects))]

mod failure_cause;
mod proposal_delays;
mod round_machine;
mod round_votes;
mod tally;
#[cfg(test)]
mod tests;
mod vote_keeper;
mod wait_extension;

pub use failure_cause::FailureCause;
use qledger_types::{Membership, ValidatorId};
pub use round_machine::*;
pub use tally::*;
pub use vote_keeper::*;

/// Returns 0 for an unknown or removed validator.
fn get_stake(membership: &Membership, validator: ValidatorId) -> u64 {
    membership.get_active(validator).map_or(0, |member| member.stake)
}
