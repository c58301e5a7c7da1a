//! The proof of a fork, and the messages with which two nodes find it (`spec/forks.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Certificate, Height, Value};

/// Two precommit certificates for different values at one height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// From the chain of the node that holds this proof.
    pub own: Certificate,
    pub other: Certificate,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChainMessage {
    /// The sender's latest finalized value.
    Head { height: Height, value: Value },
    /// One step of a bisection. The chains are equal at `common_height` and differ at `conflict_height`, and
    /// `certificate` is the sender's for a height above the first and up to the second.
    Search { certificate: Box<Certificate>, common_height: Height, conflict_height: Height },
}

impl ChainMessage {
    pub fn get_claim(&self) -> (Height, Value) {
        match self {
            Self::Head { height, value } => (*height, *value),
            Self::Search { certificate, .. } => (certificate.height, certificate.value),
        }
    }
}
