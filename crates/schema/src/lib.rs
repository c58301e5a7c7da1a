//! The JSON and binary types of the HTTP API (`docs/api.md`), shared by the server and its clients.

mod amount;
mod binary;
mod cutoff;
mod error;
mod export;
mod ledger;
mod payment;
mod payment_view;
mod receipt_meaning;
mod request;
mod result_proofs;
mod state_proof;
mod status;
mod stream;
mod transaction;

pub use amount::*;
pub use binary::*;
pub use cutoff::*;
pub use error::*;
pub use export::*;
pub use ledger::*;
pub use payment::*;
pub use payment_view::*;
pub use qledger_types::{ExecutorState, NodeState};
pub use receipt_meaning::*;
pub use request::*;
pub use result_proofs::*;
pub use state_proof::*;
pub use status::*;
pub use stream::*;
pub use transaction::*;
