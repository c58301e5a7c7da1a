//! The quorum rule (Q1 to Q3 of `spec/consensus.md`), and the verification of votes and certificates.

#![forbid(unsafe_code)]
#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]

mod analysis;
mod batch;
mod certificate;
mod cross_check;
mod minimal;
mod restart;
mod round_certificate;
mod rule;
mod verifiers;
mod voter_model;

pub use analysis::*;
pub use certificate::*;
pub use cross_check::*;
pub use minimal::*;
pub use restart::*;
pub use round_certificate::*;
pub use rule::*;
pub use verifiers::*;
pub use voter_model::*;
