//! The Merkle proofs from which validators derive the claim of a read certificate, and their messages (PR5, PR7).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{RecordProof, compute_state_root};
use crate::{
    AbsenceProof, Account, AccountId, AuxiliaryState, Claim, Fact, Hash, HashTag, Height, Hold, ReadCertificate,
    ReadSignature, WindowKey,
};

/// Of one encoded [`ReadProof`], and of all in one query.
pub const MAX_READ_PROOF_BYTES: usize = 128 << 10;
pub const MAX_QUERY_PROOFS: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadProof {
    State {
        height: Height,
        accounts_root: Hash,
        auxiliary: AuxiliaryState,
        account: Option<(AccountId, RecordProof<Account>)>,
        /// Each with its index.
        slots: Vec<(u32, RecordProof<Hold>)>,
    },
    Absence {
        write_set_digest: Hash,
        proof: AbsenceProof,
        keys: Vec<WindowKey>,
    },
}

impl ReadProof {
    /// `None` if a part is not proved. The claim holds whichever chain has its root, so this needs no ledger.
    pub fn derive_claim(&self, nonce: [u8; 16]) -> Option<Claim> {
        match self {
            Self::State { height, accounts_root, auxiliary, account, slots } => {
                let account = account.iter().map(|&(id, ref proof)| {
                    let (record, root) = proof.open(HashTag::Accounts, id.into())?;
                    (root == *accounts_root).then(|| Fact::Account { id, record: zerocopy::transmute!(record) })
                });
                let slots = slots.iter().map(|(index, proof)| {
                    let (record, root) = proof.open(HashTag::Holds, (*index).into())?;
                    (root == auxiliary.holds_root).then(|| Fact::Slot(zerocopy::transmute!(record)))
                });
                let facts = [Some(Fact::Supply(auxiliary.supply))].into_iter().chain(account).chain(slots);
                let root = compute_state_root(*height, accounts_root, &auxiliary.compute_root());
                Some(Claim { nonce, root, facts: facts.collect::<Option<_>>()? })
            }
            Self::Absence { write_set_digest, proof, keys } => {
                let absence = proof.verify(write_set_digest)?;
                let facts = keys.iter().map(|key| absence.is_absent(key).then_some(Fact::Absence(*key)));
                Some(Claim { nonce, root: *write_set_digest, facts: facts.collect::<Option<_>>()? })
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertificationMessage {
    /// Asks a validator to sign the claims of these proofs, each with its nonce.
    Query(
        #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_QUERY_PROOFS>")] Vec<([u8; 16], ReadProof)>,
    ),
    Answer {
        claims_root: Hash,
        signature: ReadSignature,
    },
    /// An observer asks a validator to collect the signatures.
    Relay {
        id: u64,
        proof: Box<ReadProof>,
    },
    Certificate {
        id: u64,
        certificate: ReadCertificate,
    },
}
