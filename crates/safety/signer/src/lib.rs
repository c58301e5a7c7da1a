//! The only code that signs proposals, votes and timeouts (`spec/signer.md`).
//!
//! Agreement (S1) rests on this crate and `qledger-quorum`, whatever the caller requests. It performs no I/O.

#![forbid(unsafe_code)]
#![deny(clippy::indexing_slicing, clippy::arithmetic_side_effects)]
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod gate;
mod guard_protocol;
mod host;
mod protocol;
mod recovery;
mod signer;

pub use gate::{Gate, GateError, MessageRecorder};
pub use guard_protocol::{Attestation, Check, GuardStatus, Limits, SigningGuard, Verdict};
pub use host::call_with_memberships;
pub use protocol::{Output, Refusal, Request, Response, State, Status};
pub use recovery::{RecoveryProof, is_recovery_ready, requires_manifest, requires_permit};
pub use signer::Signer;
