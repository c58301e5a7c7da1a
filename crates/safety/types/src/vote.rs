//! Proposals, votes and certificates.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Declaration, Domain, ExecutionResult, Hash, Height, ImplementationId, MAX_IMPLEMENTATIONS, Round, Signable,
    Signature, Signed, ValidatorId,
};

/// A set of implementations: bit `i` stands for implementation `i`.
#[derive(
    Default,
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct ImplementationSet(pub u8);

impl ImplementationSet {
    pub fn contains(self, id: ImplementationId) -> bool {
        usize::from(id) < MAX_IMPLEMENTATIONS && self.0 & (1 << id) != 0
    }

    pub fn contains_other_than(self, id: ImplementationId) -> bool {
        self.0 & !(1 << id) != 0
    }

    pub fn is_strict_superset_of(self, other: Self) -> bool {
        self != other && self.0 & other.0 == other.0
    }

    pub fn list_members(self) -> impl Iterator<Item = ImplementationId> {
        (0..MAX_IMPLEMENTATIONS as u8).filter(move |id| self.contains(*id))
    }
}

impl FromIterator<ImplementationId> for ImplementationSet {
    fn from_iter<I: IntoIterator<Item = ImplementationId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | (1 << id)))
    }
}

/// A proposer's statement that a block is its proposal for a slot.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Proposal {
    pub height: Height,
    pub round: Round,
    pub proposer: ValidatorId,
    pub block_hash: Hash,
}

impl Proposal {
    /// Whether one proposer names two blocks for one slot.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.height, self.round, self.proposer) == (other.height, other.round, other.proposer)
            && self.block_hash != other.block_hash
    }
}

impl Signable for Proposal {
    const DOMAIN: Domain = Domain::Proposal;
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Prevote,
    Precommit,
}

/// What consensus decides: a block together with its result.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Value {
    pub block_hash: Hash,
    pub result: ExecutionResult,
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    Nil,
    /// The block is valid, but the voter's executor gave no result. Counts towards no quorum.
    Failed(Hash),
    Value(Value),
}

impl Choice {
    pub fn get_block_hash(&self) -> Option<Hash> {
        match self {
            Self::Nil => None,
            Self::Failed(block_hash) | Self::Value(Value { block_hash, .. }) => Some(*block_hash),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Vote {
    pub height: Height,
    pub round: Round,
    pub phase: Phase,
    pub choice: Choice,
    pub validator: ValidatorId,
    /// The implementations with which the voter computed exactly this result.
    pub attested: ImplementationSet,
    /// The voter's swap, until a block records it.
    pub declaration: Option<Signed<Declaration>>,
}

impl Vote {
    /// Whether one validator makes two choices in one slot and phase. A larger attested set is no conflict (C12).
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.height, self.round, self.phase, self.validator)
            == (other.height, other.round, other.phase, other.validator)
            && self.choice != other.choice
    }
}

impl Signable for Vote {
    const DOMAIN: Domain = Domain::Vote;
}

/// The part of a vote that differs between the voters of one certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Endorsement {
    pub validator: ValidatorId,
    pub attested: ImplementationSet,
    pub declaration: Option<Signed<Declaration>>,
    pub signature: Signature,
}

/// A quorum of votes for one value. A precommit certificate is finality.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    pub height: Height,
    pub round: Round,
    pub phase: Phase,
    pub value: Value,
    /// In ascending validator order.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub endorsements: Vec<Endorsement>,
}

impl From<&Signed<Vote>> for Endorsement {
    fn from(vote: &Signed<Vote>) -> Self {
        let Vote { validator, attested, declaration, .. } = vote.content.clone();
        Self { validator, attested, declaration, signature: vote.signature }
    }
}

impl Certificate {
    pub fn list_votes(&self) -> impl Iterator<Item = Signed<Vote>> {
        self.endorsements.iter().cloned().map(|Endorsement { validator, attested, declaration, signature }| {
            let (height, round, phase, choice) = (self.height, self.round, self.phase, Choice::Value(self.value));
            Signed { content: Vote { height, round, phase, choice, validator, attested, declaration }, signature }
        })
    }
}
