//! The messages between validators and vote collectors (`spec/collectors.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Height, ImplementationSet};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CollectedVotes {
    pub certificate: Certificate,
    /// With a precommit certificate: by validator id, the attested set of each prevote for its value, or else an empty
    /// set. This is the sender's unsigned claim, and is used only in reports.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub prevoters: Vec<ImplementationSet>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CollectorMessage {
    /// Asks for the certificates of `height`. Lower ranks are served first, and rank 0 also receives the proposals.
    Subscribe {
        height: Height,
        rank: u8,
    },
    Collected(Arc<CollectedVotes>),
    /// The sender can vote at `height`, and proposes in one of the first rounds of that height or the next (C13).
    ProposerReady {
        height: Height,
    },
    VoteRequest(VoteRequest),
}

/// Asks for the votes and timeouts of validators that the sender cannot reach, as they arrive (R10).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteRequest {
    pub height: Height,
    pub round: crate::Round,
    /// In strictly ascending order.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub signers: Vec<crate::ValidatorId>,
}
