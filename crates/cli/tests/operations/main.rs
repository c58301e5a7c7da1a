//! The member, operator and auditor commands, on real processes.

mod fixture;
mod genesis;
mod membership;
mod mistakes;
mod pay;
