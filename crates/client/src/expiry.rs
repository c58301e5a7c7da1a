//! Proves that a transaction expired, from the receipts of every block that could have executed it.

use std::collections::{BTreeSet, HashMap, HashSet};

use qledger_schema::ReceiptView;
use qledger_types::{TransactionBody, TransactionId};

use crate::{Client, ClientError, Payment, TransactionOutcome};

impl Client {
    /// Returns the outcome of each of `bodies`, whose expiry heights must be finalized. The timeout
    /// applies to each block.
    pub(crate) async fn scan_lifetimes(
        &self,
        bodies: &[TransactionBody],
    ) -> Result<HashMap<TransactionId, TransactionOutcome>, ClientError> {
        let ids = bodies.iter().map(|body| body.compute_id(&self.get_chain_id()));
        let mut outcomes: HashMap<_, _> = ids.map(|id| (id, TransactionOutcome::Expired)).collect();
        let lifetimes: HashSet<_> = bodies.iter().map(TransactionBody::list_heights).collect();
        let heights: BTreeSet<_> = lifetimes.into_iter().flatten().collect();
        let (unique_ids, payments): (Vec<_>, Vec<_>) = (bodies.iter())
            .filter_map(|body| Some((body.compute_id(&self.get_chain_id()), Payment::from_body(body)?)))
            .unzip();
        let payment_ids: HashSet<_> = payments.iter().map(|payment| payment.id).collect();
        let mut results = HashMap::new();
        // In descending order each header is verified by its child's hash, without signature checks.
        for height in heights.into_iter().rev() {
            for (index, receipt) in (0..).zip(self.share_block_receipts(height).await?.iter()) {
                if let Some(outcome) = outcomes.get_mut(&receipt.id) {
                    *outcome = TransactionOutcome::Executed(ReceiptView::new(height, index, receipt));
                }
                if let Some(id) = receipt.get_decided_payment().filter(|id| payment_ids.contains(id)) {
                    results.insert(id, ReceiptView::new(height, index, receipt));
                }
            }
        }
        // Other bytes may have paid the same reference.
        let payment_outcomes = self.compare_results(&payments, &results, HashMap::new()).await?;
        outcomes.extend(unique_ids.into_iter().zip(payment_outcomes).filter_map(|(id, outcome)| Some((id, outcome?))));
        Ok(outcomes)
    }
}
