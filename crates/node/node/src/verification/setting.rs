//! `signature_verifier` of the node's configuration.

use qledger_quorum::{Verifiers, assign_verifiers};
use qledger_types::{Membership, PublicKey, SignatureLibrary};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VerifierSetting {
    /// The membership assigns the verifier of peers' batches (SV2).
    #[default]
    Assigned,
    /// Stops a forgery whatever the Byzantine stake. Not the default, because it about doubles the CPU time of
    /// signatures (`journal/two-verifiers.md`). For a network with spare cores.
    Both,
    /// Only while the second verifier is known to be faulty.
    First,
    /// Only while the first verifier is known to be faulty.
    Second,
}

impl VerifierSetting {
    /// The verifiers of transactions that may enter this node's lane (SV3).
    pub(super) fn select_intake_verifiers(self) -> Verifiers {
        match self {
            Self::Assigned | Self::Both => Verifiers::Both,
            Self::First => Verifiers::First,
            Self::Second => Verifiers::Second,
        }
    }

    /// The verifiers of peers' batches.
    pub(crate) fn select_verifiers(self, membership: &Membership, validator_key: &PublicKey) -> Verifiers {
        let own_id = membership.find_by_key(validator_key).filter(|_| self == Self::Assigned);
        let assigned = assign_verifiers(membership).find(|(id, _)| Some(*id) == own_id);
        assigned.map_or(self.select_intake_verifiers(), |(_, verifiers)| verifiers)
    }

    /// For validators' signatures. `Auto` includes the first verifier.
    pub(crate) fn select_vote_library(self) -> SignatureLibrary {
        if self == Self::Second { SignatureLibrary::Independent } else { SignatureLibrary::Auto }
    }
}
