//! Proves the receipts from which a payment's view follows (W1).

use std::ops::Range;

use qledger_schema::{ErrorCode, PaymentView, ReceiptView, Related};
use qledger_types::Height;

use crate::failover::Fanout;
use crate::submit::build_detail;
use crate::{Client, ClientError, RawClient, RequestKind};

impl Client {
    /// What became of the order whose proved result is `receipt`. Only the state `held` has no proof: it means that no
    /// listed node that answered knows a release.
    pub async fn get_payment_view(&self, receipt: &ReceiptView) -> Result<PaymentView, ClientError> {
        Ok(PaymentView::new(receipt, Some(&self.get_related_receipts(receipt).await?)))
    }

    /// For a hold, its release and then the post or void that caused it. For a leg, its whole group.
    pub async fn get_related_receipts(&self, receipt: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let indexes = match receipt.locate_related() {
            None => return Ok(Vec::new()),
            Some(Related::Release) => return self.find_release(receipt).await,
            Some(Related::Indexes(indexes)) => indexes,
            Some(Related::Group) => {
                let action = self.get_bodies(&[(receipt.height, receipt.id)]).await?[&receipt.id].parse_action();
                let indexes = action.ok().and_then(|action| receipt.locate_group(action));
                indexes.ok_or_else(|| ClientError::Config(format!("{} is not a leg of a group", receipt.id)))?
            }
        };
        self.get_receipt_range(receipt.height, indexes).await
    }

    async fn get_receipt_range(&self, height: Height, indexes: Range<u32>) -> Result<Vec<ReceiptView>, ClientError> {
        let receipts = self.share_block_receipts(height).await?;
        Ok(indexes.map_while(|index| Some(ReceiptView::new(height, index, receipts.get(index as usize)?))).collect())
    }

    /// One node's proof of a release outweighs every denial.
    async fn find_release(&self, hold: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let height = self.get_latest_header().await?.height;
        let attempt = |node: RawClient| async move {
            let node = node.with_min_height(height);
            let status = crate::payment_lookup::fetch_statuses(&node, &[hold.get_payment_id()]).await?.remove(0);
            node.check_min_height(status.height)?;
            if status.release.is_none() && status.known_from > hold.height {
                let message = format!("the node lacks blocks since the hold of height {}", hold.height);
                return Err(node.build_api_error(build_detail(ErrorCode::HistoryUnavailable, message)));
            }
            Ok(status.release.filter(|release| (hold.height..=height).contains(&release.height)))
        };
        let answers = self.node_set.collect_answers(RequestKind::Read, Fanout::All, attempt).await?;
        for claim in answers.into_iter().filter_map(|(_, claim)| claim) {
            let proved = self.get_receipt_range(claim.height, claim.index..claim.index.saturating_add(1)).await?;
            if let Some(indexes) = proved.first().and_then(|release| hold.locate_release(release)) {
                return self.get_receipt_range(claim.height, indexes).await;
            }
        }
        Ok(Vec::new())
    }
}
