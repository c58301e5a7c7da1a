//! The proof of absence of one order, for a third party (O6).

use qledger_schema::{Absence, BlockAbsence};
use qledger_types::{
    AccountId, CertifiedHeader, ChainVerifier, Genesis, Hash, Membership, MembershipTransition, OrderId, Reference,
};
use serde::{Deserialize, Serialize};

use crate::chain::VerifiedChain;
use crate::proof::check_envelope;
use crate::{Client, ClientError, Payment, ProofError, RECEIPT_PROOF_VERSION, RawClient};

/// Proves to anyone who has the genesis and a recent trusted header that an order was never executed, and never will be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExpiryProof {
    pub version: u16,
    pub chain_id: Hash,
    pub from: AccountId,
    pub reference: Reference,
    pub created_ms: u64,
    /// With a member's token it is a read certificate, which lasts only until its signers have replaced their keys.
    pub absence: Absence,
    pub certified: CertifiedHeader,
    /// From genesis to the header's epoch.
    pub transitions: Vec<MembershipTransition>,
}

impl ExpiryProof {
    /// Former keys can forge `certified`, so also pass it to [`Client::confirm_header`]. A read certificate also needs
    /// the `latest` membership, which the caller has verified.
    pub fn verify(&self, genesis: &Genesis, latest: Option<&Membership>) -> Result<(), ProofError> {
        check_envelope(self.version, self.chain_id, genesis)?;
        let chain = VerifiedChain::from_transitions(genesis, &self.transitions)?;
        let header = chain.build_verifier(self.certified.header.membership_epoch)?.verify_header(&self.certified)?;
        let key = OrderId { from: self.from, reference: self.reference, created_ms: self.created_ms }.compute_key();
        let digest = &header.result.write_set_digest;
        let is_absent = match &self.absence {
            Absence::Proved(proof) => proof.verify(digest).is_some_and(|absence| absence.is_absent(&key)),
            Absence::Certified(certificate) => certificate
                .verify_claim(digest, latest.ok_or(ProofError::NeedsMembership)?, &ChainVerifier(self.chain_id))
                .is_some_and(|claim| claim.list_absent_keys().any(|absent| absent == key)),
        };
        if is_absent { Ok(()) } else { Err(ProofError::Absence(header.height)) }
    }
}

impl Client {
    /// Returns `None` if the nodes that answer have no proof of absence for `payment`, which proves nothing.
    pub async fn get_absence_proof(&self, payment: &Payment) -> Result<Option<ExpiryProof>, ClientError> {
        let order @ OrderId { from, reference, created_ms } = payment.get_order_id()?;
        let (version, chain_id) = (RECEIPT_PROOF_VERSION, self.get_chain_id());
        let fetch_proof = |node: RawClient, _| async move {
            let (batch, mut proofs) = node.find_orders(&chain_id, &[order]).await?;
            proofs.absences.truncate(1);
            let is_absent = self.verify_answer(&node, &[order], &batch.outcomes, &proofs).await?[0].1.is_absent;
            let Some(BlockAbsence { certified, proof: absence }) = proofs.absences.pop().filter(|_| is_absent) else {
                return Ok(vec![None]);
            };
            // The certificate goes into the proof, so it is checked even if the header is cached.
            self.verify_certified(&node, &certified).await?;
            let transitions = self.state.chain.lock().list_transitions(0, certified.header.membership_epoch);
            Ok(vec![Some(ExpiryProof {
                version,
                chain_id,
                from,
                reference,
                created_ms,
                absence,
                certified,
                transitions,
            })])
        };
        Ok(self.limit_call(self.search_nodes(&[order], |_| true, fetch_proof)).await?.remove(0))
    }
}
