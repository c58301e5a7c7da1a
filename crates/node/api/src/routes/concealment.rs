//! Removes other members' data from an answer, and replaces proofs that would show it by read certificates (PR4, PR5).

use std::sync::Arc;
use std::time::Duration;

use qledger_schema::{
    ErrorCode, MerkleProof, OrderEvidence, PaymentStatus, PaymentView, ReceiptView, StateView, TransactionStatus,
};
use qledger_state::StateSummary;
use qledger_storage::Ledger;
use qledger_types::merkle::RecordProof;
use qledger_types::{
    Account, AccountId, Hold, MAX_READ_PROOF_BYTES, NO_ACCOUNT, OrderId, ReadCertificate, ReadProof, ReceiptMultiproof,
    TransactionKind,
};

use super::blocks::read_block;
use crate::access::Owner;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::member::Member;

/// How long a read waits behind those of its own member.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn certify_read(context: &Context, member: &Member, proof: ReadProof) -> ApiResult<ReadCertificate> {
    let byte_count = borsh::object_length(&proof).map_err(ApiError::from_internal)?;
    let reservation = member.read_proof_bytes.reserve_within(byte_count, QUEUE_TIMEOUT).await?;
    let certification = context.node.certify_read(proof);
    // The proof stays queued if the client disconnects, so the reservation must too.
    let result = tokio::spawn(async move { (certification.await, drop(reservation)).0 }).await;
    result.map_err(ApiError::from_internal)?.map_err(|reason| ApiError::new(ErrorCode::Partitioned, reason))
}

/// Proofs that cover `items` in order, each within [`MAX_READ_PROOF_BYTES`]. It ends if `build_proof` fails.
pub(super) fn split_proof<T>(
    items: &[T],
    build_proof: impl Fn(&[T]) -> Option<ReadProof>,
) -> impl Iterator<Item = ReadProof> {
    let mut parts = vec![items];
    std::iter::from_fn(move || {
        loop {
            let part = parts.pop().filter(|part| !part.is_empty())?;
            let proof = build_proof(part)?;
            if part.len() == 1 || borsh::object_length(&proof).ok()? <= MAX_READ_PROOF_BYTES {
                return Some(proof);
            }
            let (first, second) = part.split_at(part.len() / 2);
            parts.extend([second, first]);
        }
    })
}

pub(super) fn build_state_proof(
    summary: &StateSummary,
    account: Option<(AccountId, RecordProof<Account>)>,
    slots: Vec<(u32, RecordProof<Hold>)>,
) -> ApiResult<ReadProof> {
    let build_error = || ApiError::new(ErrorCode::HeightNotReached, "no block of rule version 2 is finalized yet");
    let (height, accounts_root) = (summary.height, summary.accounts_root);
    Ok(ReadProof::State {
        height,
        accounts_root,
        auxiliary: summary.auxiliary.ok_or_else(build_error)?,
        account,
        slots,
    })
}

/// The supply and the supply records in `slots`. The roots would give the next block's salt (V20).
pub(super) async fn certify_supply(
    context: &Context,
    member: &Member,
    summary: &StateSummary,
    slots: Vec<(u32, RecordProof<Hold>)>,
) -> ApiResult<StateView> {
    let certificate = certify_read(context, member, build_state_proof(summary, None, slots)?).await?;
    let supply = qledger_schema::Amount(certificate.claim.get_supply().unwrap_or(0));
    Ok(StateView::Certified { height: summary.height, supply, certificate })
}

/// Replaces the proof of absence of `order`, whose leaves hold other members' keys.
pub(super) async fn certify_absence(
    context: &Context,
    member: &Member,
    ledger: Arc<Ledger>,
    evidence: &mut OrderEvidence,
    order: Option<OrderId>,
) -> ApiResult<()> {
    let (Some(proof), Some(height), Some(order)) = (evidence.absence_proof.take(), evidence.sealed_height, order)
    else {
        return Ok(());
    };
    let block =
        context.read_history(&context.history_workers, ledger, move |ledger| read_block(ledger, height)).await?;
    let proof = ReadProof::Absence { write_set_digest: block.write_set_digest, proof, keys: vec![order.compute_key()] };
    evidence.absence_certificate = Some(certify_read(context, member, proof).await?);
    Ok(())
}

/// These list every field, so that a new one does not compile until it is considered. The caller must also pass each
/// `evidence` to [`certify_absence`].
impl Owner {
    pub(super) fn conceal_transaction(&self, ledger: &Ledger, status: &mut TransactionStatus) -> ApiResult<()> {
        let TransactionStatus {
            receipt,
            view,
            proof,
            evidence,
            id: _,
            status: _,
            unknown_reason: _,
            message: _,
            height: _,
        } = status;
        if let Some(receipt) = receipt {
            let owns_sender = self.conceal_receipt(ledger, receipt, proof.as_mut())?;
            // The view of a leg lists its sender's other legs, and that of a duplicate describes the first payment.
            let has_other_receipts = receipt.kind == TransactionKind::Leg || receipt.defers_to_reference();
            if let Some(view) = view.as_mut().filter(|_| !owns_sender && has_other_receipts) {
                *view = PaymentView::new(receipt, None);
            }
        }
        self.conceal_evidence(ledger, evidence)
    }

    /// For a payment whose sender it owns.
    pub(super) fn conceal_payment(&self, ledger: &Ledger, status: &mut PaymentStatus) -> ApiResult<()> {
        let PaymentStatus {
            receipt,
            proof,
            release,
            release_proof,
            later_release,
            evidence,
            from: _,
            reference: _,
            created_ms: _,
            status: _,
            unknown_reason: _,
            height: _,
            known_from: _,
            view: _,
        } = status;
        for (receipt, proof) in [(receipt, proof), (release, release_proof), (later_release, &mut None)] {
            receipt.as_mut().map(|receipt| self.conceal_receipt(ledger, receipt, proof.as_mut())).transpose()?;
        }
        self.conceal_evidence(ledger, evidence)
    }

    fn conceal_evidence(&self, ledger: &Ledger, evidence: &mut OrderEvidence) -> ApiResult<()> {
        let OrderEvidence { other_receipt, other_proof, sealed_height: _, absence_proof: _, absence_certificate: _ } =
            evidence;
        other_receipt
            .as_mut()
            .map_or(Ok(()), |other| self.conceal_receipt(ledger, other, other_proof.as_mut()).map(drop))
    }

    /// Returns whether it owns the sender.
    pub(super) fn conceal_receipt(
        &self,
        ledger: &Ledger,
        view: &mut ReceiptView,
        proof: Option<&mut MerkleProof>,
    ) -> ApiResult<bool> {
        let owned = self.check_accounts(ledger, &[view.from, view.to.unwrap_or(NO_ACCOUNT)])?;
        let readable = [owned[0], owned[1]];
        let Some(proof) = proof else {
            view.conceal_sides(readable);
            return Ok(readable[0]);
        };
        let path = proof.to_receipt_path().and_then(|path| path.conceal_sides(view.index, readable));
        let path = path.ok_or_else(|| build_grouped_error(view.height))?;
        *view = ReceiptView::new(view.height, view.index, &path.proof.group[0]);
        *proof = path.into();
        Ok(readable[0])
    }

    pub(super) fn conceal_multiproof(&self, ledger: &Ledger, proof: &mut ReceiptMultiproof) -> ApiResult<()> {
        let readable = self.check_parties(ledger, proof.receipts.iter().map(|opened| &opened.receipt))?;
        proof.receipts.iter_mut().zip(readable).for_each(|(opened, readable)| *opened = opened.conceal_sides(readable));
        Ok(())
    }
}

pub(super) fn build_grouped_error(height: qledger_types::Height) -> ApiError {
    let message = format!(
        "block {height} has rule version 1, whose proofs show other members' receipts; use an auditor or operator token"
    );
    ApiError::new(ErrorCode::Forbidden, message)
}

#[cfg(test)]
mod tests {
    use qledger_types::{Hash, Seal, SealTree, WindowKey};

    use super::*;

    #[test]
    fn large_proof_is_split_within_the_limit_and_covers_every_key() {
        let build_key =
            |number: u64| WindowKey(std::array::from_fn(|index| number.to_be_bytes().get(index).copied().unwrap_or(0)));
        let keys = (0..40_000).map(|number| build_key(2 * number)).collect();
        let seal = Seal { start: build_key(0), end: build_key(u64::MAX), keys };
        let (write_set_digest, tree) = (seal.compute_write_set_digest(&Hash::ZERO), SealTree::new(seal, Hash::ZERO));
        let absent = Vec::from_iter((0..4096).map(|number| build_key(18 * number + 1)));
        let build_proof = |keys: &[WindowKey]| {
            Some(ReadProof::Absence { write_set_digest, proof: tree.build_proof(keys.to_vec())?, keys: keys.to_vec() })
        };
        let (proofs, mut covered) = (Vec::from_iter(split_proof(&absent, build_proof)), Vec::new());
        for proof in &proofs {
            assert!(borsh::object_length(proof).unwrap() <= MAX_READ_PROOF_BYTES);
            covered.extend(proof.derive_claim([0; 16]).unwrap().list_absent_keys());
        }
        assert!(proofs.len() > 1 && covered == absent);
    }
}
