//! The rules of `spec/signer.md`, one request at a time. `testing/model-check` explores their combinations.

mod fixture;
mod recovery;
mod restarts;
mod voting;
