//! The node: configuration, key files, the admin socket, and the wiring that runs the replica's effects.

pub mod admin;
pub mod config;
pub mod key_file;

pub use config::Config;
