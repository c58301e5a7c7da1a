//! The messages of the read barrier (`spec/reads.md`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Height;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadMessage {
    /// `nonce` is random per process, and `sequence` numbers that process's barriers.
    Query { nonce: u64, sequence: u64 },
    /// The sender has precommitted no value above `bound`. It is `None` while the sender does not know what its key
    /// has signed.
    Answer { nonce: u64, sequence: u64, bound: Option<Height> },
}
