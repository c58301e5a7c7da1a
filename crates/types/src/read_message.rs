//! The messages of the read barrier (`spec/reads.md`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, Round};

/// The rounds of one height in which a validator may have precommitted a value, both inclusive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrecommitRounds {
    pub first_round: Round,
    pub last_round: Round,
    /// One of those precommits may carry a declaration.
    pub may_have_swapped: bool,
}

/// An upper bound on the values that a validator has precommitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrecommitBound {
    /// The validator has precommitted no value above this height.
    pub height: Height,
    /// `None` if it has precommitted no value at `height` either.
    pub rounds: Option<PrecommitRounds>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadMessage {
    /// `nonce` is random per process, and `sequence` numbers that process's barriers.
    Query { nonce: u64, sequence: u64 },
    /// `bound` is `None` while the sender does not know what its key has signed.
    Answer { nonce: u64, sequence: u64, bound: Option<PrecommitBound> },
}
