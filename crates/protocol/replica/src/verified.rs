//! Marks the bulk messages whose signatures were checked outside the replica.

use qledger_types::{Message, PublicKey};

use crate::Event;

/// A batch or forward with well-formed, validly signed transactions. A batch is also signed by its `signer`.
#[derive(Debug, Clone)]
pub struct VerifiedBulk {
    pub(crate) message: Message,
    /// With which the host discards a message whose verifiers it has since replaced (SV4).
    pub verifier_generation: u64,
}

impl VerifiedBulk {
    /// Only for the code that has made these checks, and for tests.
    pub fn assume_verified(message: Message) -> Self {
        Self { message, verifier_generation: 0 }
    }
}

impl Event {
    /// For a host whose executors are models: the successful check that follows this event, if any does.
    pub fn build_passed_check(&self) -> Option<Self> {
        let Self::Executed { executor, block_hash, result, outputs: Some(_) } = *self else { return None };
        Some(Self::OutputsChecked { executor, value: qledger_types::Value { block_hash, result }, violation: None })
    }

    pub fn is_peer_message(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::Bulk { .. })
    }

    /// For tests and simulations, whose transactions need no valid signatures.
    pub fn from_trusted_message(peer: PublicKey, message: Message) -> Self {
        if message.is_bulk() {
            Self::Bulk { peer, message: VerifiedBulk::assume_verified(message) }
        } else {
            Self::Message { peer, message }
        }
    }
}
