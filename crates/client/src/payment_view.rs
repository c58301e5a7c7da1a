//! Proves the receipts from which a payment's view follows (W1).

use std::ops::Range;

use futures_util::FutureExt;
use qledger_schema::{ErrorCode, PaymentView, ReceiptView, Related};
use qledger_types::{AccountId, Action, Height, PaymentId, Reference, TransactionKind};
use tokio::sync::SetOnce;

use crate::failover::Fanout;
use crate::fetch::ReceiptClaim;
use crate::payment_lookup::fetch_statuses;
use crate::reference_check::Purpose;
use crate::submit::build_detail;
use crate::{Client, ClientError, Payment, RawClient, RequestKind, SentPayments, TransactionOutcome};

impl Client {
    /// What became of the order of the proved `receipt`. The state `held` means that every listed node denies a
    /// release, or that the payer's statement has none.
    pub async fn get_payment_view(&self, receipt: &ReceiptView) -> Result<PaymentView, ClientError> {
        Ok(self.find_order_result(receipt).await?.1)
    }

    /// Like [`Self::get_payment_view`], with the order's result, which may be that of another signing (W6).
    pub async fn find_order_result(&self, receipt: &ReceiptView) -> Result<(ReceiptView, PaymentView), ClientError> {
        self.limit_call(async move {
            let outcome = Box::pin(self.resolve_receipt(receipt)).await?;
            let Some(result) = outcome.get_receipt() else {
                return Ok((receipt.clone(), PaymentView::new(receipt, None)));
            };
            let related = if result.defers_to_hold() {
                Box::pin(self.find_hold_release(receipt.from, self.read_action(receipt).await?)).await?
            } else {
                self.get_related_receipts(result).await?
            };
            let view = PaymentView::new(result, Some(&related));
            let is_retry = !matches!(outcome, TransactionOutcome::Mismatch(_)) && result.kind == receipt.kind;
            Ok((result.clone(), if result.id == receipt.id { view } else { view.with_duplicate(receipt, is_retry) }))
        })
        .await
    }

    /// The related receipts of the hold that `action` posts or voids. An empty list proves nothing: it also follows
    /// any error that is not fatal.
    pub async fn find_hold_release(&self, from: AccountId, action: Action) -> Result<Vec<ReceiptView>, ClientError> {
        let release = Box::pin(self.find_claimed_release(from, action)).await?;
        let Some(hold_reference) = get_hold_reference(action).filter(|_| release.is_empty()) else {
            return Ok(release);
        };
        let lookup = async {
            let (hold, height) = (Payment::new(from, hold_reference, Action::Cancel), self.get_signing_height().await?);
            match self.search_history(&[hold], height, None, Purpose::Reporting).await?.receipts.get(&hold.id) {
                Some(hold) if hold.kind == TransactionKind::Hold => self.get_related_receipts(hold).await,
                _ => Ok(Vec::new()),
            }
        };
        lookup.boxed().await.or_else(require_recoverable)
    }

    /// Like [`Self::find_hold_release`], but only proves what the prompt nodes claim (K4). A release names its hold, so
    /// no node needs the block that created the hold.
    pub async fn find_claimed_release(&self, from: AccountId, action: Action) -> Result<Vec<ReceiptView>, ClientError> {
        let Some(reference) = get_hold_reference(action) else { return Ok(Vec::new()) };
        let id = PaymentId { from, reference };
        let lookup = async {
            let (height, proved_position) = (self.get_signing_height().await?, &SetOnce::new());
            let attempt = |node: RawClient| async move {
                let node = node.with_min_height(height);
                let Some(claim) = fetch_statuses(&node, &[id]).await?.remove(0).release else { return Ok(()) };
                // Proved by the claiming node, so that a false claim delays the call no longer than a silent node.
                let claim = ReceiptClaim { id: claim.id, height: claim.height, index: claim.index };
                let receipts = self.fetch_claimed_receipts(&node, std::slice::from_ref(&claim)).await?;
                let release = ReceiptView::new(claim.height, claim.index, &receipts[0]);
                if let Some(indexes) = release.list_release_indexes().filter(|_| release.get_payment_id() == id) {
                    let _ = proved_position.set((indexes, claim.height));
                }
                Ok(())
            };
            // A hold is released once, so no further answer can change a proved release.
            tokio::select! {
                biased;
                _ = proved_position.wait() => {}
                result = self.node_set.collect_answers(RequestKind::Read, Fanout::All, attempt) => drop(result?),
            }
            match proved_position.get().cloned() {
                Some((indexes, height)) => self.get_receipt_range(height, indexes).await,
                None => Ok(Vec::new()),
            }
        };
        self.limit_batch(1, lookup).await.or_else(require_recoverable)
    }

    /// For a hold, its release and then the post or void that caused it. For a leg, its whole group.
    pub async fn get_related_receipts(&self, receipt: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let indexes = match receipt.locate_related() {
            None => return Ok(Vec::new()),
            Some(Related::Release) => return self.find_release(receipt).await,
            Some(Related::Indexes(indexes)) => indexes,
            Some(Related::Group) => {
                let indexes = receipt.locate_group(self.read_action(receipt).await?);
                indexes.ok_or_else(|| ClientError::Config(format!("{} is not a leg of a group", receipt.id)))?
            }
        };
        self.get_receipt_range(receipt.height, indexes).await
    }

    pub(crate) async fn get_receipt_range(
        &self,
        height: Height,
        indexes: Range<u32>,
    ) -> Result<Vec<ReceiptView>, ClientError> {
        let receipts = self.share_block_receipts(height).await?;
        Ok(indexes.map_while(|index| Some(ReceiptView::new(height, index, receipts.get(index as usize)?))).collect())
    }

    /// One node's proof of a release outweighs every denial.
    async fn find_release(&self, hold: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let height = self.get_latest_header().await?.height;
        let attempt = |node: RawClient| async move {
            let node = node.with_min_height(height);
            let status = fetch_statuses(&node, &[hold.get_payment_id()]).await?.remove(0);
            node.check_min_height(status.height)?;
            if status.release.is_none() && status.known_from > hold.height {
                let message = format!("the node lacks blocks since the hold of height {}", hold.height);
                return Err(node.build_api_error(build_detail(ErrorCode::HistoryUnavailable, message)));
            }
            Ok(status.release.filter(|release| (hold.height..=height).contains(&release.height)))
        };
        let answers = self.node_set.collect_answers(RequestKind::Read, Fanout::All, attempt).await?;
        for claim in answers.iter().filter_map(|(_, claim)| claim.as_ref()).collect::<Vec<_>>() {
            let proved = self.get_receipt_range(claim.height, claim.index..claim.index.saturating_add(1)).await?;
            if let Some(indexes) = proved.first().and_then(|release| hold.locate_release(release)) {
                return self.get_receipt_range(claim.height, indexes).await;
            }
        }
        if answers.len() == self.node_set.count_nodes() && answers.iter().all(|(_, claim)| claim.is_none()) {
            return Ok(Vec::new());
        }
        let locate_release = |sent: &SentPayments| {
            sent.list_receipts().find_map(|release| Some((release.height, hold.locate_release(&release)?)))
        };
        match Box::pin(self.read_statement_with_timeout(hold.from, hold.height - 1, height, locate_release)).await? {
            Some((height, indexes)) => self.get_receipt_range(height, indexes).await,
            None => Ok(Vec::new()),
        }
    }
}

fn get_hold_reference(action: Action) -> Option<Reference> {
    match action {
        Action::Post { hold_reference, .. } | Action::Void { hold_reference } => Some(hold_reference),
        _ => None,
    }
}

fn require_recoverable(error: ClientError) -> Result<Vec<ReceiptView>, ClientError> {
    if error.is_fatal() { Err(error) } else { Ok(Vec::new()) }
}
