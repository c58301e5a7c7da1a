//! What a validator must remember across a restart in order never to contradict itself.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Declaration, Height, Round, Signed, ValidBlock, Value};

/// The value of a validator's latest precommit, or of a prevote quorum that it adopted after a restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub round: Round,
    pub value: Value,
}

impl From<&Certificate> for Lock {
    fn from(certificate: &Certificate) -> Self {
        Self { round: certificate.round, value: certificate.value }
    }
}

/// Synced before any signed message is sent.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningRecord {
    /// The latest slot in which the validator signed. `lock` and `valid` belong to this height.
    pub height: Height,
    pub round: Round,
    pub lock: Option<Lock>,
    pub valid: Option<ValidBlock>,
    /// The validator may have signed up to this height without a record of it.
    pub abstain_through: Height,
    /// The operator's latest swap.
    pub declaration: Option<Signed<Declaration>>,
}
