//! Proves that a transaction expired, from the receipts of every block that could have executed it.

use std::collections::{BTreeSet, HashMap, HashSet};

use qledger_schema::ReceiptView;
use qledger_types::{TransactionBody, TransactionId};

use crate::{Client, ClientError, TransactionOutcome};

impl Client {
    /// Returns `Executed` or `Expired` for each of `bodies`, whose expiry heights must be finalized. The timeout
    /// applies to each block.
    pub(crate) async fn scan_lifetimes(
        &self,
        bodies: &[TransactionBody],
    ) -> Result<HashMap<TransactionId, TransactionOutcome>, ClientError> {
        let ids = bodies.iter().map(|body| body.compute_id(&self.get_chain_id()));
        let mut outcomes: HashMap<_, _> = ids.map(|id| (id, TransactionOutcome::Expired)).collect();
        let lifetimes: HashSet<_> = bodies.iter().map(TransactionBody::list_heights).collect();
        let heights: BTreeSet<_> = lifetimes.into_iter().flatten().collect();
        // In descending order each header is verified by its child's hash, without signature checks.
        for height in heights.into_iter().rev() {
            for (index, receipt) in (0..).zip(self.share_block_receipts(height).await?.iter()) {
                if let Some(outcome) = outcomes.get_mut(&receipt.id) {
                    *outcome = TransactionOutcome::Executed(ReceiptView::new(height, index, receipt));
                }
            }
        }
        Ok(outcomes)
    }
}
