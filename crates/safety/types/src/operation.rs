//! Operations: the signed statements that change the membership, and an operator's `rejoin`.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AccountId, Asset, AssetId, Domain, Height, ImplementationId, Member, MemberId, Parameters, Proposal, PublicKey,
    Round, RuleSettings, Signable, Signature, Signed, ValidatorEntry, ValidatorId, Vote,
};

/// An operator's statement that a validator now runs another implementation.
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
pub struct Declaration {
    pub validator: ValidatorId,
    pub implementation: ImplementationId,
    /// Above the validator's last recorded `declaration_sequence`. Gaps are allowed.
    pub sequence: u64,
}

impl Declaration {
    /// A standing declaration (SW1). Its signed sequence, 0, exceeds no recorded one, so no block can record it.
    pub fn build_standing(validator: ValidatorId, implementation: ImplementationId) -> Self {
        Self { validator, implementation, sequence: 0 }
    }

    pub fn is_standing(&self) -> bool {
        self.sequence == 0
    }
}

impl Signable for Declaration {
    const DOMAIN: Domain = Domain::Declaration;
}

/// An operator's replacement of its validator's key, address or both.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Rotation {
    pub validator: ValidatorId,
    /// The validator's `rotation_count` plus one.
    pub sequence: u64,
    pub key: PublicKey,
    pub address: String,
}

impl Signable for Rotation {
    const DOMAIN: Domain = Domain::Rotation;
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeAction {
    AddValidator(ValidatorEntry),
    RemoveValidator(ValidatorId),
    SetStake {
        validator: ValidatorId,
        stake: u64,
    },
    Unjail(ValidatorId),
    SetParameters(Parameters),
    AddImplementation(String),
    /// Also activates a higher rule version, from the next block on.
    SetRules(RuleSettings),
    /// Changes a member, or registers one under the next id.
    SetMember {
        id: MemberId,
        member: Member,
    },
    SetIssuer(Option<AccountId>),
    /// For every validator of that operator. It needs the usual approval, because the old key may be lost or stolen.
    ReplaceOperatorKey {
        old_key: PublicKey,
        new_key: PublicKey,
    },
    /// Activates consensus version 2 from the next block on.
    UpgradeConsensus,
    /// Changes an asset's issuer, or registers one under the next id. The first one names asset 0.
    SetAsset {
        id: AssetId,
        asset: Asset,
    },
    SetPerimeter {
        is_closed: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// The membership's `change_count` plus one.
    pub sequence: u64,
    pub action: ChangeAction,
}

impl Signable for Change {
    const DOMAIN: Domain = Domain::Change;
}

/// Counts for the stake of every validator with this operator key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    pub operator_key: PublicKey,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ApprovedChange {
    pub change: Change,
    pub approvals: Vec<Approval>,
}

/// Two conflicting messages that one key signed for one slot.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    DoubleProposal { first: Box<Signed<Proposal>>, second: Box<Signed<Proposal>> },
    DoubleVote { first: Box<Signed<Vote>>, second: Box<Signed<Vote>> },
}

impl Evidence {
    pub fn get_offender(&self) -> ValidatorId {
        match self {
            Self::DoubleProposal { first: proposal, .. } => proposal.proposer,
            Self::DoubleVote { first: vote, .. } => vote.validator,
        }
    }

    pub fn get_slot(&self) -> (Height, Round) {
        match self {
            Self::DoubleProposal { first: proposal, .. } => (proposal.height, proposal.round),
            Self::DoubleVote { first: vote, .. } => (vote.height, vote.round),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Evidence(Evidence),
    Declaration(Signed<Declaration>),
    Rotation(Signed<Rotation>),
    Change(ApprovedChange),
    /// From rule version 3 on, only this form replaces a key. `key_signature` is the new key's signature of the rotation.
    ProvedRotation {
        rotation: Signed<Rotation>,
        key_signature: Signature,
    },
    /// From rule version 3 on.
    Rejoin(Signed<Rejoin>),
    /// Only as the first operation of the block after the manifest's base.
    Restart(Box<crate::ApprovedRestart>),
    /// Puts a staged change or rotation into effect.
    Activation(crate::Activation),
}

impl Operation {
    /// A `Rejoin` starts no epoch, because one operator can sign one for every block.
    pub fn changes_membership(&self) -> bool {
        !matches!(self, Self::Rejoin(_))
    }

    /// The form that has the same effect, without a new key's signature.
    pub fn strip_key_proof(&self) -> Cow<'_, Self> {
        match self {
            Self::ProvedRotation { rotation, .. } => Cow::Owned(Self::Rotation(rotation.clone())),
            operation => Cow::Borrowed(operation),
        }
    }
}

/// An operator's permission for a validator that lost its signing record to vote at `height` and the next
/// height, although some validators have not answered it.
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
pub struct Rejoin {
    pub validator: ValidatorId,
    pub height: Height,
}

impl Rejoin {
    /// The last height at which the validator may sign a slot again: the one after the last at which it may rejoin.
    pub fn get_last_height(&self) -> Height {
        self.height.saturating_add(2)
    }
}

impl Signable for Rejoin {
    const DOMAIN: Domain = Domain::Rejoin;
}
