//! The reads on which a report that an order is unpaid can rest.

use std::collections::HashMap;

use qledger_schema::MAX_PAYMENT_LOOKUPS;
use qledger_types::Height;

use crate::failover::Fanout;
use crate::reference_check::{AliasSearch, Purpose};
use crate::{Client, ClientError, Payment, RawClient, RequestKind, TransactionOutcome};

impl Client {
    /// Raises the verified height to every block that was final before this call. Unlike [`Self::get_latest_header`],
    /// it always needs the read barrier, so it fails at nodes that reach no supermajority.
    pub async fn get_linearizable_height(&self) -> Result<Height, ClientError> {
        self.limit_call(async move {
            self.prepare_submission().await?;
            let attempt = |node: RawClient| async move { self.fetch_latest_header(&node.with_min_height(0)).await };
            self.node_set.collect_answers(RequestKind::Read, Fanout::All, attempt).await?;
            self.state.save_head().await.map(|()| self.get_verified_height())
        })
        .await
    }

    /// The outcome of each payment that has a result. `None` shows only that neither the payment nor an alias has
    /// settled through the verified height. It does not permit signing.
    pub async fn find_results(
        &self,
        payments: &[Payment],
        find_alias: AliasSearch<'_>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let (height, mut receipts) = (self.get_verified_height(), HashMap::new());
        for chunk in payments.chunks(MAX_PAYMENT_LOOKUPS) {
            let search = Box::pin(self.search_history(chunk, height, Some(find_alias), Purpose::Reporting)).await?;
            receipts.extend(search.require_complete()?);
        }
        self.compare_every_result(payments, &receipts).await
    }
}
