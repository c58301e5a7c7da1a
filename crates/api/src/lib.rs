//! The HTTP API of a node (`docs/api.md`). It serves members and auditors, and has no administration.

mod admission;
mod assessment;
mod block_cache;
mod block_follower;
mod budget;
mod config;
mod connections;
mod context;
mod credentials;
mod error;
mod extract;
mod fair_share;
mod first_results;
mod halt;
mod http2;
mod intake_log;
mod member;
mod memory;
mod metrics;
mod middleware;
mod node;
mod opening_budgets;
mod routes;
mod server;
mod signature_check;
mod tokens;
mod waiting;
mod web;

pub use self::halt::has_contested_result;
pub use assessment::{Assessment, STALL_AGE_MS, assess_node};
pub use config::*;
pub use node::*;
pub use qledger_schema::SyncProgress;
pub use server::*;
