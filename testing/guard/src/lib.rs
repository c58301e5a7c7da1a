//! Differential tests of a guard (`spec/guard.md`). The node's signer and registry give the expected verdicts.

pub mod blocks;
mod chain;
mod operations;
mod requests;
pub mod signing;
pub mod simulation;
