//! Load for test networks: account keys, a genesis state, traffic shapes, traces and the open-loop benchmark.

pub mod bank_layout;
pub mod bench;
pub mod genesis_state;
pub mod keys;
pub mod trace;
pub mod traffic;
