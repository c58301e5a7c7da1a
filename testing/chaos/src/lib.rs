//! Fault scenarios on real node processes under load, checked against what clients sent and received
//! (`docs/internals/chaos.md`).

pub mod byzantine;
pub mod clearing_day;
pub mod gateway_day;
pub mod harness;
pub mod options;
pub mod random_faults;
pub mod recorder;
pub mod runner;
pub mod scenarios;
pub mod two_gateways;
