//! Timeouts, and the certificate that ends a round.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Height, Round, Signable, Signed, ValidatorId, Vote};

/// A validator's statement that it does not wait for a round any longer. It names no value, so it conflicts with nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub height: Height,
    pub round: Round,
    pub validator: ValidatorId,
}

impl Signable for Timeout {
    const DOMAIN: Domain = Domain::Timeout;
}

/// One validator's part of a [`RoundCertificate`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "most exits are precommits, so a box would only add allocations")]
pub enum RoundExit {
    /// With any choice.
    Precommit(Signed<Vote>),
    Timeout(Signed<Timeout>),
}

impl RoundExit {
    pub fn get_validator(&self) -> ValidatorId {
        match self {
            Self::Precommit(vote) => vote.validator,
            Self::Timeout(timeout) => timeout.validator,
        }
    }
}

/// Proves that over two thirds of the stake precommitted or timed out in `round`, which opens the next round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundCertificate {
    pub height: Height,
    pub round: Round,
    /// In ascending validator order.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub exits: Vec<RoundExit>,
}
