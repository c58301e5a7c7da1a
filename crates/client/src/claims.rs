//! Proves or refutes the receipts that a node claims in a lookup (K17).

use std::collections::HashMap;

use futures_util::{StreamExt, stream};
use qledger_schema::ReceiptView;
use qledger_types::{Height, PaymentId, Receipt};
use tokio::time::{Instant, timeout_at};

use crate::fetch::{MAX_PROOFS_PER_BLOCK, ReceiptClaim};
use crate::payment_lookup::{PaymentResults, insert_result};
use crate::{Client, ClientError, RawClient, RequestKind};

const MAX_CONCURRENT_PROOFS: usize = 16;

type PaymentClaim = (PaymentId, ReceiptClaim);

impl Client {
    /// Adds each proved claim of node `node_index` to `results`. Fails if no node proves or refutes one up to
    /// `searched_height`. The payment window covers the later heights. `errors_by_height` keeps another node's claim from
    /// waiting for the same block again.
    pub(crate) async fn verify_claims(
        &self,
        node_index: usize,
        mut claims: Vec<PaymentClaim>,
        searched_height: Height,
        results: &mut PaymentResults,
        errors_by_height: &mut HashMap<Height, ClientError>,
    ) -> Result<(), ClientError> {
        claims.retain(|(id, claim)| results.get(id).is_none_or(|result| result.id != claim.id));
        // The newest block is the likeliest to be served.
        claims.sort_unstable_by_key(|(_, claim)| std::cmp::Reverse(claim.height));
        let blocks = claims.chunk_by(|left, right| left.1.height == right.1.height);
        let parts =
            blocks.flat_map(|block| block.chunks(if block.len() > MAX_PROOFS_PER_BLOCK { block.len() } else { 1 }));
        let deadline =
            Instant::now() + self.node_set.get_hedge_delay(RequestKind::Download, 0).min(self.get_step_timeout());
        let earlier_errors = &errors_by_height.clone();
        let proofs = Vec::from_iter(parts.map(|part| async move {
            if let Some(error) = earlier_errors.get(&part[0].1.height) {
                return (part, Err(error.clone()));
            }
            let attempt = |index| Box::pin(self.fetch_claimed_positions(self.node_set.get_node(index), part));
            if part[0].1.height <= searched_height {
                let kind = if part.len() > 1 { RequestKind::Download } else { RequestKind::Read };
                return (part, self.node_set.run_hedged_from(node_index, kind, attempt).await);
            }
            // The other nodes would wait for a height that may not exist.
            match timeout_at(deadline, attempt(node_index)).await {
                Ok(Err(error)) if error.is_fatal() => (part, Err(error)),
                result => (part, Ok(result.ok().and_then(Result::ok).unwrap_or_default())),
            }
        }));
        let mut proofs = stream::iter(proofs).buffered(MAX_CONCURRENT_PROOFS);
        while let Some((part, receipts)) = proofs.next().await {
            let receipts =
                receipts.inspect_err(|error| drop(errors_by_height.insert(part[0].1.height, error.clone())))?;
            for ((id, claim), receipt) in part.iter().zip(receipts) {
                match receipt.filter(|receipt| receipt.get_decided_payment() == Some(*id)) {
                    Some(receipt) => insert_result(results, *id, ReceiptView::new(claim.height, claim.index, &receipt)),
                    // The node is faulty. It could as well have omitted its other claims, and each costs a download.
                    None => return Ok(()),
                }
            }
        }
        Ok(())
    }

    /// The proved receipt, if there is any, at the position of each of `claims`, which share one height.
    async fn fetch_claimed_positions(
        &self,
        node: &RawClient,
        claims: &[PaymentClaim],
    ) -> Result<Vec<Option<Receipt>>, ClientError> {
        let claims = Vec::from_iter(claims.iter().map(|(_, claim)| *claim));
        self.fetch_header(node, claims[0].height).await?;
        match self.fetch_claimed_receipts(node, &claims).await {
            Ok(receipts) => Ok(receipts.into_iter().map(Some).collect()),
            Err(error) if error.is_fatal() => Err(error),
            // Only the block's receipts refute a claim.
            Err(_) => {
                let receipts = self.fetch_receipts(node, claims[0].height).await?;
                Ok(claims.iter().map(|claim| receipts.get(claim.index as usize).copied()).collect())
            }
        }
    }
}
