//! Clients of the HTTP API (`docs/api.md`).
//!
//! [`Client`] verifies every answer against genesis and fails over between nodes. [`RawClient`] talks to one node and
//! verifies nothing; it is for benchmarks and fault tests.

mod block_scan;
mod chain;
mod claims;
mod client;
mod coalescing;
mod comparison;
mod current_results;
mod cutoff;
mod deadline;
mod error;
mod expiry;
mod failover;
mod fetch;
mod group;
mod headers;
mod lease;
mod lookup;
mod options;
mod outcome;
mod payment;
mod payment_lookup;
mod payment_proof;
mod payment_view;
mod proof;
mod raw;
mod reference_check;
mod resolver;
mod sent_payments;
mod splitting;
mod state;
mod statement;
mod store;
mod stream;
mod submit;
mod survey;
mod swap;
mod tracker;
mod transfer;
mod window;

pub use chain::VerifiedHeader;
pub use client::*;
pub use error::*;
pub use failover::{MAX_RETRY_DELAY, NodeHealth, NodeSet, RETRY_DELAY, RequestKind};
pub use group::*;
pub use options::*;
pub use outcome::{OrderEvidence, TransactionOutcome, decide_group, decide_outcome};
pub use payment::{BULK_SIZE, KeySource, MARKER_FLAG, Payment};
pub use payment_proof::{PAYMENT_PROOF_VERSION, PaymentProof};
pub use proof::*;
pub use raw::*;
pub use reference_check::{AliasSearch, CheckOptions, PaymentLookup};
pub use sent_payments::SentPayments;
pub use state::ChainState;
pub use stream::*;
pub use window::{PaymentWindow, check_creation_time, compute_default_lifetime};
