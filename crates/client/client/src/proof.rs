//! Verification of receipts and accounts against a certified result, and the proofs that verify offline.

use std::sync::Arc;

use qledger_quorum::VerificationError;
use qledger_registry::{MembershipError, OperationError, verify_evidence};
use qledger_schema::{AccountView, MerkleProof, ReceiptView};
use qledger_types::merkle::compute_state_root;
use qledger_types::{
    Account, AccountId, CertifiedHeader, ChainVerifier, Claim, CreditRecord, Evidence, Genesis, Hash, HashTag, Height,
    Membership, MembershipTransition, Receipt,
};
use serde::{Deserialize, Serialize};

use crate::VerifiedHeader;
use crate::chain::VerifiedChain;

pub const RECEIPT_PROOF_VERSION: u16 = 1;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof's version is {0}, which this program does not know")]
    Version(u16),
    #[error("the proof is for chain {actual}, but the genesis is that of chain {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("the genesis is invalid: {0}")]
    Genesis(#[from] MembershipError),
    #[error("no membership transition leads to epoch {0}")]
    UnknownEpoch(u64),
    #[error("height {height} is outside membership epoch {epoch}")]
    OutsideEpoch { height: Height, epoch: u64 },
    #[error(transparent)]
    Certificate(#[from] VerificationError),
    #[error(transparent)]
    Evidence(#[from] OperationError),
    #[error("the receipt is not the one at index {index} under the receipts_root of height {height}")]
    Receipt { height: Height, index: u32 },
    #[error("the sealed keys of height {0} do not show that the order is absent")]
    Absence(Height),
    #[error("a read certificate is valid only under the latest membership, which only a node can confirm")]
    NeedsMembership,
    #[error("account {id} does not match the state_root of height {height}")]
    Account { height: Height, id: AccountId },
    #[error("the valid certificates of heights {} and {} contradict each other", .0[0].header.height, .0[1].header.height)]
    Conflict(Box<[CertifiedHeader; 2]>),
    #[error("block {height} is above the trusted header, which has height {trusted_height}")]
    AboveTrustedHeader { height: Height, trusted_height: Height },
    #[error("no proof links block {} to block {}; only a node can supply one", .0[0], .0[1])]
    Unproved([Height; 2]),
    #[error("the keys that certify block {0} have been replaced, and the chain has another block at that height")]
    NotAncestor(Height),
    #[error(
        "block {0} is unlinked: the keys that certify it have been replaced, and it precedes rule version 4, so only a node with the blocks after it can confirm it"
    )]
    Unlinked(Height),
    #[error("DISCARDED: the operators' restart {incarnation} has discarded block {height}, so its receipts are void")]
    Discarded { height: Height, incarnation: qledger_types::Incarnation },
    #[error("restart {incarnation} may have discarded block {height}, so only a node with that history can confirm it")]
    PossiblyDiscarded { height: Height, incarnation: qledger_types::Incarnation },
}

impl ProofError {
    pub(crate) fn from_conflict(first: &CertifiedHeader, second: &CertifiedHeader) -> Self {
        Self::Conflict(Box::new([first.clone(), second.clone()]))
    }
}

/// Proves a receipt to anyone who has the genesis and a recent trusted header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptProof {
    pub version: u16,
    pub chain_id: Hash,
    pub receipt: ReceiptView,
    pub proof: MerkleProof,
    pub certified: CertifiedHeader,
    /// From genesis to the header's epoch.
    pub transitions: Vec<MembershipTransition>,
}

impl ReceiptProof {
    /// Returns the receipt, every field of which `certified` then commits to. Former keys can forge that header, so
    /// also pass it to [`crate::Client::confirm_header`] or [`crate::ChainState::confirm_header`].
    pub fn verify(&self, genesis: &Genesis) -> Result<ReceiptView, ProofError> {
        check_envelope(self.version, self.chain_id, genesis)?;
        let chain = VerifiedChain::from_transitions(genesis, &self.transitions)?;
        let header = chain.build_verifier(self.certified.header.membership_epoch)?.verify_header(&self.certified)?;
        verify_receipt(&header, &self.receipt, &self.proof)?;
        Ok(self.receipt.clone())
    }
}

/// Proves an equivocation to anyone who has the genesis.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceProof {
    pub version: u16,
    pub chain_id: Hash,
    pub evidence: Evidence,
    /// From genesis to an epoch whose membership holds the offender's key.
    pub transitions: Vec<MembershipTransition>,
}

impl EvidenceProof {
    /// Returns the membership that names the offender.
    pub fn verify(&self, genesis: &Genesis) -> Result<Arc<Membership>, ProofError> {
        check_envelope(self.version, self.chain_id, genesis)?;
        let chain = VerifiedChain::from_transitions(genesis, &self.transitions)?;
        verify_evidence(chain.get_latest_membership(), &ChainVerifier(self.chain_id), &self.evidence)?;
        Ok(Arc::clone(chain.get_latest_membership()))
    }
}

/// The membership of `epoch`, verified from genesis.
pub fn derive_membership(
    genesis: &Genesis,
    transitions: &[MembershipTransition],
    epoch: u64,
) -> Result<Arc<Membership>, ProofError> {
    Ok(VerifiedChain::from_transitions(genesis, transitions)?.build_verifier(epoch)?.membership)
}

pub(crate) fn check_envelope(version: u16, chain_id: Hash, genesis: &Genesis) -> Result<(), ProofError> {
    if version != RECEIPT_PROOF_VERSION {
        return Err(ProofError::Version(version));
    }
    match genesis.compute_chain_id() {
        expected if expected == chain_id => Ok(()),
        expected => Err(ProofError::WrongChain { actual: chain_id, expected }),
    }
}

pub(crate) fn verify_receipt(
    header: &VerifiedHeader,
    view: &ReceiptView,
    proof: &MerkleProof,
) -> Result<Receipt, ProofError> {
    let (height, index) = (header.height, view.index);
    proof
        .open_receipt(index)
        .filter(|(receipt, root)| {
            *root == header.result.receipts_root && ReceiptView::new(height, index, receipt) == *view
        })
        .map(|(receipt, _)| receipt)
        .ok_or(ProofError::Receipt { height, index })
}

pub(crate) fn verify_account(header: &VerifiedHeader, id: AccountId, view: &AccountView) -> Result<(), ProofError> {
    let is_proved = view.proof.as_ref().is_some_and(|proof| {
        let opened = proof.accounts.to_record_proof().and_then(|path| path.open(HashTag::Accounts, id.into()));
        opened.is_some_and(|(account, accounts_root): (Account, _)| {
            let state_root = compute_state_root(view.height, &accounts_root, &proof.window_root);
            let credit =
                proof.credit.as_ref().filter(|credit| credit.state.compute_state_root() == state_root).and_then(
                    |credit| {
                        credit.slot.open_slot(CreditRecord::build_slot_id(id), &credit.state.holds_root)?.get_credit()
                    },
                );
            let proved = AccountView::new(id, view.height, &account, view.proof.clone());
            // A node of an earlier release omits `is_admitted`.
            let is_admitted = view.is_admitted.and(proved.is_admitted);
            *view == AccountView { held: view.held, credit: credit.map(Into::into), is_admitted, ..proved }
                && credit.is_some() == account.has_credit()
                && state_root == header.result.state_root
        })
    });
    if is_proved { Ok(()) } else { Err(ProofError::Account { height: header.height, id }) }
}

/// `claim` must be the verified one of `view`'s certificate.
pub(crate) fn verify_claimed_account(claim: &Claim, id: AccountId, view: &AccountView) -> Result<(), ProofError> {
    let is_claimed = claim.find_account(id).is_some_and(|account| {
        let credit = claim.find_slot(CreditRecord::build_slot_id(id)).and_then(|slot| slot.get_credit());
        let (held, certificate, claimed) =
            (view.held, view.certificate.clone(), AccountView::new(id, view.height, &account, None));
        *view == AccountView { held, credit: credit.map(Into::into), certificate, ..claimed }
            && credit.is_some() == account.has_credit()
    });
    if is_claimed { Ok(()) } else { Err(ProofError::Account { height: view.height, id }) }
}
