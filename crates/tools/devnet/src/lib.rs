//! Test networks: their directories, and their node processes on this machine.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
//! let options = NetworkOptions { validator_count: 16, ..NetworkOptions::default() };
//! let mut devnet = Devnet::create("devnet".as_ref(), &options, LaunchOptions::new("target/release/qledger"))?;
//! devnet.get_layout().edit_config(3, |config| config.log.filter = "debug".into())?;
//! devnet.start_all()?;
//! devnet.wait_until_ready(Duration::from_secs(60))?;
//! devnet.kill_node(3)?;
//! devnet.start_node(3)?;
//! # anyhow::Ok(())
//! ```

mod gateways;
mod generate;
mod hosts;
mod layout;
mod manifest;
mod ports;
mod process;
mod stake;
mod supervisor;

pub use gateways::*;
pub use generate::*;
pub use hosts::generate_network_for_hosts;
pub use layout::*;
pub use manifest::*;
pub use ports::*;
pub use process::select_cpus;
pub use stake::*;
pub use supervisor::*;
