//! The JSON and binary types of the HTTP API (`docs/api.md`), shared by the server and its clients.

mod amount;
mod binary;
mod error;
mod ledger;
mod payment;
mod request;
mod status;
mod stream;
mod transaction;

pub use amount::*;
pub use binary::*;
pub use error::*;
pub use ledger::*;
pub use payment::*;
pub use qledger_types::{ExecutorState, NodeState};
pub use request::*;
pub use status::*;
pub use stream::*;
pub use transaction::*;
