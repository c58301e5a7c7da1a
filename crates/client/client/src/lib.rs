//! Clients of the HTTP API (`docs/reference/api.md`).
//!
//! [`Client`] verifies every answer against genesis and fails over between nodes. [`RawClient`] talks to one node and
//! verifies nothing; it is for benchmarks and fault tests.

mod ancestry;
mod banking;
mod bulks;
mod certification;
mod chain;
mod client;
mod coalescing;
mod cutoff;
mod deadline;
mod error;
mod evidence;
mod expiry_proof;
mod failover;
mod fetch;
mod group;
mod headers;
mod lease;
mod linking;
mod lookup;
mod options;
mod outcome;
mod own_blocks;
mod own_receipts;
mod payment;
mod payment_proof;
mod payment_view;
mod proof;
mod raw;
mod resolver;
mod restart;
mod search;
mod signing;
mod splitting;
mod state;
mod statement;
mod store;
mod stream;
mod submit;
mod survey;
mod swap;
mod tls;
mod tracker;
mod transfer;

pub use banking::{ReturnError, build_return, check_return};
pub use bulks::BULK_SIZE;
pub use chain::VerifiedHeader;
pub use client::*;
pub use deadline::MAX_LIMITED_PAYMENTS;
pub use error::*;
pub use expiry_proof::ExpiryProof;
pub use failover::{
    COPY_MARK_DURATION, MAX_RETRY_DELAY, NodeHealth, NodeSet, RETRY_DELAY, RequestKind, compute_backoff,
};
pub use group::*;
pub use options::*;
pub use outcome::{OrderEvidence, TransactionOutcome, decide_group, decide_outcome};
pub use payment::{Payment, build_reference, check_creation_time, get_reference_time};
pub use payment_proof::{PAYMENT_PROOF_VERSION, PaymentProof};
pub use proof::*;
pub use raw::*;
pub use restart::{AcceptedRestart, accept_restart};
pub use signing::KeySource;
pub use state::ChainState;
pub use stream::*;
