//! A change or rotation that a block has recorded, and the signatures that activate it (C34).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Change, Declaration, Domain, Hash, HashTag, Height, ImplementationSet, Operation, PublicKey, Rotation, Signable,
    Signed, ValidatorId,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StagedAction {
    Change(Change),
    Rotation(Rotation),
}

impl StagedAction {
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        match operation {
            Operation::Change(approved) => Some(Self::Change(approved.change.clone())),
            Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => {
                Some(Self::Rotation(rotation.content.clone()))
            }
            _ => None,
        }
    }

    /// `None` for a change. At most one action is staged for each value.
    pub fn get_rotated_validator(&self) -> Option<ValidatorId> {
        match self {
            Self::Change(_) => None,
            Self::Rotation(rotation) => Some(rotation.validator),
        }
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::StagedAction, self)
    }
}

/// A node's statement that it would vote under the membership that a staged action gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Readiness {
    /// The signer: a validator key of that membership.
    pub key: PublicKey,
    pub action_hash: Hash,
    /// The signer's finalized height.
    pub height: Height,
    /// The swap that its votes would carry.
    pub declaration: Option<Declaration>,
    /// The implementations that its votes could attest.
    pub attested: ImplementationSet,
}

impl Signable for Readiness {
    const DOMAIN: Domain = Domain::Readiness;
}

/// In a block, the signatures of a quorum. Between nodes, one signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Activation {
    pub action_hash: Hash,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, { crate::MAX_VALIDATORS }>")]
    pub signatures: Vec<Signed<Readiness>>,
}

impl From<Signed<Readiness>> for Operation {
    fn from(signed: Signed<Readiness>) -> Self {
        Self::Activation(Activation { action_hash: signed.action_hash, signatures: vec![signed] })
    }
}

/// One node's view of a staged action.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedStatus {
    pub action: StagedAction,
    /// The validators of the new membership of which the node has no recent signature, by name. An observer gets none.
    pub unready_names: Vec<String>,
}
