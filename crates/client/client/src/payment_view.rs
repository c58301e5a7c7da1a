//! Proves the receipts from which a payment's view follows (W1).

use std::ops::Range;
use std::time::Duration;

use qledger_schema::{PaymentView, ReceiptView, Related};
use qledger_types::{AccountId, Action, Height, PaymentId, TransactionKind};

use crate::{Client, ClientError, OrderEvidence, Payment, RawClient, RequestKind, TransactionOutcome};

impl Client {
    /// What became of the order of the proved `receipt`.
    pub async fn get_payment_view(&self, receipt: &ReceiptView) -> Result<PaymentView, ClientError> {
        Ok(self.find_order_result(receipt).await?.1)
    }

    /// Like [`Self::get_payment_view`], with the result, which may be that of another signing or order (W6).
    pub async fn find_order_result(&self, receipt: &ReceiptView) -> Result<(ReceiptView, PaymentView), ClientError> {
        self.limit_call(async move {
            let outcome = Box::pin(self.resolve_receipt(receipt)).await?;
            let Some(result) = outcome.get_receipt() else {
                return Ok((receipt.clone(), PaymentView::new(receipt, None)));
            };
            // A member that only receives a leg may not read the others.
            if result.kind == TransactionKind::Leg && result.from_balance.is_none() && result.to_balance.is_some() {
                return Ok((result.clone(), PaymentView::new(result, None)));
            }
            let related = if result.defers_to_hold() {
                Box::pin(self.find_hold_release(receipt.from, self.read_action(receipt).await?)).await?
            } else {
                self.get_related_receipts(result).await?
            };
            let view = PaymentView::new(result, Some(&related));
            let is_retry = !matches!(outcome, TransactionOutcome::Mismatch(_)) && result.kind == receipt.kind;
            let is_result = result.id == receipt.id && is_retry;
            Ok((result.clone(), if is_result { view } else { view.with_duplicate(receipt, is_retry) }))
        })
        .await
    }

    /// The outcome of the order of which `receipt` records one signing.
    pub(crate) async fn resolve_receipt(&self, receipt: &ReceiptView) -> Result<TransactionOutcome, ClientError> {
        let mut payment = Payment::new(receipt.from, receipt.reference, Action::Cancel);
        let mut evidence = OrderEvidence { receipt: Some(receipt.clone()), ..OrderEvidence::default() };
        if receipt.defers_to_reference() {
            evidence.other_receipt = self.find_references(&[payment.id]).await?.remove(0);
            // Before version 4, another signing of the same order has its result.
            if receipt.created_ms.is_none() {
                (payment.action, evidence.receipt) = (self.read_action(receipt).await?, evidence.other_receipt.take());
            }
        }
        Ok(self.decide_outcomes(&[payment], vec![Ok(evidence)]).await?.remove(0))
    }

    /// The related receipts of the hold that `action` posts or voids. An empty list proves nothing: it also follows
    /// any error that is not fatal.
    pub async fn find_hold_release(&self, from: AccountId, action: Action) -> Result<Vec<ReceiptView>, ClientError> {
        let (Action::Post { hold_reference, .. } | Action::Void { hold_reference }) = action else {
            return Ok(Vec::new());
        };
        let id = PaymentId { from, reference: hold_reference };
        let is_equal = move |release: &[ReceiptView]| {
            release.iter().any(|receipt| match action {
                Action::Post { amount, .. } => (receipt.kind, receipt.amount.0) == (TransactionKind::Post, amount),
                _ => receipt.kind == TransactionKind::Void,
            })
        };
        let fetch_release = |node: RawClient, _| async move {
            let status = node.find_payments(&[id]).await?.remove(0);
            let first = self.fetch_release(&node, id, status.release).await?;
            let later = self.fetch_release(&node, id, status.later_release).await?;
            // Several holds had the reference, so an unequal release may be that of another hold (W9).
            let is_ambiguous = first.is_some()
                && later.as_ref().is_some_and(|later| Some(later) != first.as_ref() && !is_equal(later));
            Ok(vec![if is_ambiguous { Some(Vec::new()) } else { later.or(first) }])
        };
        let is_final = move |release: &Vec<ReceiptView>| release.is_empty() || is_equal(release);
        match self.limit_call(self.search_nodes(&[id], is_final, fetch_release)).await {
            Ok(mut releases) => Ok(releases.remove(0).unwrap_or_default()),
            Err(error) if error.is_fatal() => Err(error),
            Err(_) => Ok(Vec::new()),
        }
    }

    /// For a hold, its release and then the post or void that caused it. For a leg, its whole group.
    pub async fn get_related_receipts(&self, receipt: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let indexes = match receipt.locate_related() {
            None => return Ok(Vec::new()),
            Some(Related::Release) => return Box::pin(self.find_release(receipt)).await,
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
        let indexes = &indexes;
        let attempt = |node: RawClient| async move {
            self.fetch_readable_receipts(&node, height).await?.list_views(&node, height, indexes.clone())
        };
        self.limit_call(async {
            self.get_header(height).await?;
            self.run_call(RequestKind::Download, attempt).await
        })
        .await
    }

    /// An empty list means that the hold's slot is proved to exist at the latest height.
    async fn find_release(&self, hold: &ReceiptView) -> Result<Vec<ReceiptView>, ClientError> {
        let id = hold.get_payment_id();
        let fetch_state = |node: RawClient, _| async move {
            let slots = match self.fetch_slots(&node, &[id]).await {
                Err(error) if error.is_forbidden() => {
                    return Ok(vec![Box::pin(self.fetch_payee_release(&node, hold)).await?]);
                }
                result => result?,
            };
            if slots[0].is_some_and(|slot| slot.amount == hold.amount.0) {
                return Ok(vec![Some(Vec::new())]);
            }
            // The first request needs no block of the hold, but gives the reference's earliest release.
            let mut claim = node.find_payments(&[id]).await?.remove(0).release;
            if claim.as_ref().is_some_and(|claim| hold.locate_release(claim).is_none()) {
                claim = node.find_payments_at(&[id], hold.created_ms).await?.remove(0).release;
            }
            let release = self.fetch_release(&node, id, claim).await?;
            Ok(vec![release.filter(|release| hold.locate_release(&release[0]).is_some())])
        };
        // A release is final, so only an open hold needs the read barrier.
        let state = self.search_nodes(&[id], |_| true, fetch_state).await?.remove(0);
        if let Some(release) = state.filter(|release| !release.is_empty()) {
            return Ok(release);
        }
        let height = self.get_latest_header().await?.height;
        self.search_nodes(&[id], |_| true, fetch_state).await?.remove(0).ok_or(ClientError::NoRelease { height })
    }

    /// A payee's member token cannot look the sender's reference up, but reads the hold by its id, and the release (PR2).
    async fn fetch_payee_release(
        &self,
        node: &RawClient,
        hold: &ReceiptView,
    ) -> Result<Option<Vec<ReceiptView>>, ClientError> {
        let view = node.get_transaction(&hold.id, false, Duration::ZERO).await?.view;
        let Some(height) = view.and_then(|view| view.released_height) else { return Ok(None) };
        let receipts = self.fetch_readable_receipts(node, height).await?;
        let locate_release =
            |(index, receipt): (u32, _)| hold.locate_release(&ReceiptView::new(height, index, &receipt));
        let indexes = receipts.clone().list_receipts().into_iter().find_map(locate_release);
        let indexes = indexes
            .ok_or_else(|| node.reject_response(format!("block {height} has no release of hold {}", hold.id)))?;
        receipts.list_views(node, height, indexes).map(Some)
    }

    /// Proves `claim` as a release of hold `id`. Returns it, and then the post or void that caused it.
    async fn fetch_release(
        &self,
        node: &RawClient,
        id: PaymentId,
        claim: Option<ReceiptView>,
    ) -> Result<Option<Vec<ReceiptView>>, ClientError> {
        let Some(ReceiptView { height, index, .. }) = claim else { return Ok(None) };
        let receipts = self.fetch_readable_receipts(node, height).await?;
        let indexes = receipts
            .list_views(node, height, index..index.saturating_add(1))?
            .pop()
            .filter(|release| release.get_payment_id() == id)
            .and_then(|release| release.list_release_indexes());
        let indexes = indexes.ok_or_else(|| {
            node.reject_response(format!("receipt {index} of block {height} is no release of {}", id.reference))
        })?;
        receipts.list_views(node, height, indexes).map(Some)
    }
}
