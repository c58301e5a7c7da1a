//! A member bank's gateway (`docs/integrating/gateway.md`): it journals each payment under the bank's own id,
//! offers it to the payee's gateway, settles it through the verifying client, and answers in JSON or ISO 20022.

mod api;
mod batching;
mod commitment;
mod config;
mod directory;
mod error;
mod fence;
mod gateway;
mod indexer;
mod instruction;
pub mod iso20022;
mod journal;
mod marker;
mod money;
mod offsetting;
mod peers;
mod predecessor;
mod reason;
mod record;
mod release;
mod server;
mod settlement;
mod tls;
mod tokens;
mod webhooks;

pub use config::Config;
pub use directory::build_iban;
pub use gateway::run_gateway;
pub use instruction::{Instruction, Party, ReturnOf};
