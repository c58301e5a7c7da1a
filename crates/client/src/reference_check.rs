//! The one decision whether a caller's reference may be signed (K17).

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_schema::{MAX_PAYMENT_LOOKUPS, ReceiptView};
use qledger_types::{AccountId, Action, Height, PaymentId};

use crate::payment_lookup::{IndexSearch, PaymentResults};
use crate::{Client, ClientError, Payment, SentPayments, TransactionOutcome};

const MAX_CONCURRENT_STATEMENTS: usize = 16;

/// Describes orders that take a new reference after each rejection (K22).
#[derive(Clone, Copy)]
pub struct AliasSearch<'a> {
    /// Finds a settlement of the same order under another reference.
    pub find_receipt: &'a (dyn Fn(PaymentId, &SentPayments) -> Option<ReceiptView> + Sync),
    /// A proved height through which no reference of these orders has a result.
    pub unused_through: Option<Height>,
}

/// What a caller requires in addition to K17. No value weakens it.
#[derive(Clone, Copy, Default)]
pub struct CheckOptions<'a> {
    /// Also looks up the payments that the window covers. `unused_through` then reaches this height, or the head.
    pub lookup_through: Option<Height>,
    /// For an order that takes a new reference after each rejection, because a statement omits the rejections.
    pub find_alias: Option<AliasSearch<'a>>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PaymentLookup {
    /// The proved receipt that consumed the reference. Its kind is `cancel` if the payment was cancelled.
    Found(ReceiptView),
    /// The reference may be signed with this `unused_through`. The payment may be pending.
    UnusedThrough(Height),
}

impl Client {
    /// Without a receipt, it fails unless K17 shows that no block after `unused_through` has one.
    pub async fn find_payment(
        &self,
        id: PaymentId,
        unused_through: Option<Height>,
    ) -> Result<PaymentLookup, ClientError> {
        let height = self.get_latest_header().await?.height;
        let payment = Payment { unused_through, ..Payment::new(id.from, id.reference, Action::Cancel) };
        let receipt = self.search_history(&[payment], height, None).await?.remove(&id);
        Ok(receipt.map_or(PaymentLookup::UnusedThrough(height), PaymentLookup::Found))
    }

    /// Returns the outcome of each payment that has a result. Gives each other one the `unused_through` with which it
    /// can be signed, or fails. With both `options`, a payment that may have a hidden rejection keeps its bound.
    pub async fn check_payments(
        &self,
        payments: &mut [Payment],
        options: CheckOptions<'_>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        self.state.load_head().await?;
        let receipts = self.check_references(payments, options).await?;
        self.state.save_head().await?;
        self.compare_results(payments, &receipts, HashMap::new()).await
    }

    pub(crate) async fn check_references(
        &self,
        payments: &mut [Payment],
        CheckOptions { lookup_through, find_alias }: CheckOptions<'_>,
    ) -> Result<PaymentResults, ClientError> {
        self.resolve_bounds(payments).await?;
        let (window, mut receipts) = (self.get_window()?, HashMap::new());
        let is_sufficient = |bound| window.covers_height(bound) && lookup_through.is_none_or(|height| bound >= height);
        let (mut covered, mut uncovered) = (Vec::new(), Vec::new());
        for payment in payments {
            if !payment.unused_through.is_some_and(is_sufficient) {
                uncovered.push(payment);
            } else if lookup_through.is_some() || payment.action == Action::Cancel {
                // A cancel would succeed after a settled body of version 1, which only the index records.
                covered.push(*payment);
            }
        }
        for chunk in covered.chunks(MAX_PAYMENT_LOOKUPS) {
            // The window prevents a second payment, so the nodes need no history.
            let omit_history = |payment: &Payment| Payment { unused_through: Some(Height::MAX), ..*payment };
            receipts
                .extend(Box::pin(self.search_indexes(&Vec::from_iter(chunk.iter().map(omit_history)))).await?.receipts);
        }
        for chunk in uncovered.chunks_mut(MAX_PAYMENT_LOOKUPS) {
            let queries = Vec::from_iter(chunk.iter().map(|payment| **payment));
            let search = Box::pin(self.search_indexes_and_statements(&queries, window.height, find_alias)).await?;
            receipts.extend(search.receipts);
            // A statement omits rejections. A rejected reference that is signed again can settle beside its successor.
            let bound = match find_alias.filter(|_| !search.missing_urls.is_empty()) {
                Some(aliases) => aliases.unused_through.filter(|height| window.covers_height(*height)),
                None => Some(window.height),
            };
            for payment in chunk.iter_mut().filter(|payment| !receipts.contains_key(&payment.id)) {
                if bound.is_none() && lookup_through.is_none() {
                    return Err(ClientError::UnverifiedReference(format!(
                        "no answer with the whole history came from {}, and an unpaid row of a batch that is older \
                         than the payment window needs one from every listed node",
                        search.missing_urls.join(", ")
                    )));
                }
                payment.unused_through = bound.or(payment.unused_through);
            }
        }
        Ok(receipts)
    }

    /// Steps 2 to 5 of K17, through the verified `height`, for at most [`MAX_PAYMENT_LOOKUPS`] payments.
    pub(crate) async fn search_history(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> Result<PaymentResults, ClientError> {
        Ok(self.search_indexes_and_statements(payments, height, find_alias).await?.receipts)
    }

    async fn search_indexes_and_statements(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> Result<IndexSearch, ClientError> {
        let mut search = Box::pin(self.search_indexes(payments)).await.map_err(|error| mark_unverified(error, &[]))?;
        if search.missing_urls.is_empty() {
            return Ok(search);
        }
        let mut payments_by_sender = BTreeMap::<AccountId, Vec<Payment>>::new();
        for payment in payments.iter().filter(|payment| !search.receipts.contains_key(&payment.id)) {
            payments_by_sender.entry(payment.id.from).or_default().push(*payment);
        }
        let searches = Vec::from_iter(
            payments_by_sender.values().map(|payments| Box::pin(self.search_statement(payments, height, find_alias))),
        );
        let settled = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_STATEMENTS).try_concat().await;
        search.receipts.extend(settled.map_err(|error| mark_unverified(error, &search.missing_urls))?);
        Ok(search)
    }

    /// `payments` is not empty, and has one sender.
    async fn search_statement(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> Result<PaymentResults, ClientError> {
        let (sender, timeout) = (payments[0].id.from, self.node_set.options.timeout);
        let bound = payments.iter().map(|payment| payment.unused_through.unwrap_or(0)).fold(height, Height::min);
        let list_results = |sent: &SentPayments| {
            let find_receipt =
                |id: PaymentId| sent.find_receipt(&id.reference).or_else(|| (find_alias?.find_receipt)(id, sent));
            payments.iter().filter_map(|payment| Some((payment.id, find_receipt(payment.id)?))).collect()
        };
        let result = tokio::time::timeout(timeout, self.read_sent_payments(sender, bound, height, list_results)).await;
        let last_error = format!("the statement of account {sender} after height {bound} is incomplete");
        result.unwrap_or(Err(ClientError::Timeout { timeout, last_error }))
    }
}

fn mark_unverified(error: ClientError, missing_urls: &[String]) -> ClientError {
    match missing_urls.join(", ") {
        _ if error.is_fatal() || !error.is_retryable() => error,
        urls if urls.is_empty() => ClientError::UnverifiedReference(error.to_string()),
        urls => ClientError::UnverifiedReference(format!(
            "no answer with the whole history came from {urls}, and reading the sender's statement failed: {error}"
        )),
    }
}
