//! Lookups by transaction id.

use std::collections::BTreeSet;
use std::time::Duration;

use qledger_schema::{TransactionState, TransactionStatus};
use qledger_types::TransactionId;

use crate::failover::Fanout;
use crate::headers::fetch_certified;
use crate::proof::verify_receipt;
use crate::{Client, ClientError, RECEIPT_PROOF_VERSION, RawClient, ReceiptProof, RequestKind, TransactionOutcome};

/// A proved receipt, or the nodes' unproved reasons for having none.
type Lookup = Result<ReceiptProof, String>;

impl Client {
    /// Looks a transaction up without sending it. It gives the outcome of its order. An id without a receipt may
    /// be mistyped, so only [`Self::find_outcome`], which names the order, reports `Expired`.
    pub async fn get_transaction(&self, id: &TransactionId) -> Result<TransactionOutcome, ClientError> {
        self.limit_call(async move {
            Ok(match self.find_receipt(id).await? {
                Ok(proof) => self.resolve_receipt(&proof.receipt).await?,
                Err(reason) => TransactionOutcome::Unknown { reason },
            })
        })
        .await
    }

    /// Returns `None` if the nodes that answer have no receipt for `id`, which proves nothing.
    pub async fn get_receipt_proof(&self, id: &TransactionId) -> Result<Option<ReceiptProof>, ClientError> {
        Ok(self.find_receipt(id).await?.ok())
    }

    /// The proof of the transaction's own receipt, or else the nodes' reasons for having none.
    pub async fn find_receipt(&self, id: &TransactionId) -> Result<Lookup, ClientError> {
        self.limit_call(async move {
            let attempt = |node: RawClient| self.fetch_lookup(node.with_min_height(self.get_verified_height()), id);
            if let Ok(proof) = self.run_call(RequestKind::Read, attempt).await? {
                return Ok(Ok(proof));
            }
            let answers = self.node_set.collect_answers(RequestKind::Download, Fanout::All, attempt).await?;
            self.save_head().await?;
            let (answer_count, mut reasons) = (answers.len(), BTreeSet::new());
            for (_, lookup) in answers {
                match lookup {
                    Ok(proof) => return Ok(Ok(proof)),
                    Err(reason) => reasons.insert(reason),
                };
            }
            let (node_count, reasons) = (self.node_set.count_nodes(), Vec::from_iter(reasons).join("; "));
            Ok(Err(format!("{answer_count} of {node_count} nodes answered, without a receipt for id {id}: {reasons}")))
        })
        .await
    }

    async fn fetch_lookup(&self, node: RawClient, id: &TransactionId) -> Result<Lookup, ClientError> {
        let mut status = node.get_transaction(id, true, Duration::ZERO).await?;
        node.check_min_height(status.height)?;
        let Some(receipt) = status.receipt.take() else { return Ok(Err(describe_absence(&status))) };
        let proof = status.proof.filter(|_| receipt.id == *id);
        let proof = proof.ok_or_else(|| node.reject_response(format!("the answer has no proof for id {id}")))?;
        let certified = fetch_certified(&node, receipt.height).await?;
        // The certificate goes into the proof, so it is checked even if the header is cached.
        let header = self.verify_certified(&node, &certified).await?;
        verify_receipt(&header, &receipt, &proof).map_err(|error| node.reject_response(error))?;
        let transitions = self.state.chain.lock().list_transitions(0, certified.header.membership_epoch);
        let (version, chain_id) = (RECEIPT_PROOF_VERSION, self.get_chain_id());
        Ok(Ok(ReceiptProof { version, chain_id, receipt, proof, certified, transitions }))
    }
}

fn describe_absence(status: &TransactionStatus) -> String {
    match (status.unknown_reason, status.status) {
        (Some(reason), _) => reason.to_string(),
        (None, TransactionState::Pending) => "a node reports that it is pending".into(),
        (None, _) => "a node gives no reason".into(),
    }
}
