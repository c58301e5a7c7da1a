//! The one decision whether a caller's reference may be signed (K17).

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_schema::{MAX_PAYMENT_LOOKUPS, ReceiptView};
use qledger_types::{AccountId, Action, Height, MAX_LIFETIME, PaymentId};
use tokio::time::Instant;

use crate::payment_lookup::{IndexSearch, PaymentResults, insert_result, is_settlement};
use crate::{Client, ClientError, Payment, RETRY_DELAY, SentPayments, TransactionOutcome};

const MAX_CONCURRENT_STATEMENTS: usize = 16;

/// Finds a settlement of the same order under another reference (K22).
pub type AliasSearch<'a> = &'a (dyn Fn(PaymentId, &SentPayments) -> Option<ReceiptView> + Sync);

/// What a caller requires in addition to K17. No value weakens it.
#[derive(Clone, Copy, Default)]
pub struct CheckOptions<'a> {
    /// Also asks the nodes for the results of the payments that the window covers. Any one answer suffices.
    pub always_looks_up: bool,
    /// `unused_through` must reach this height, or the head. A lower one takes steps 2 to 5 of K17.
    pub min_unused_through: Height,
    /// For an order that takes a new reference after each rejection, because a statement omits the rejections.
    pub find_alias: Option<AliasSearch<'a>>,
}

impl CheckOptions<'_> {
    pub const ALWAYS_LOOK_UP: Self = Self { always_looks_up: true, min_unused_through: 0, find_alias: None };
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
        let receipt = self.search_before_signing(&[payment], height, None).await?.receipts.remove(&id);
        Ok(receipt.map_or(PaymentLookup::UnusedThrough(height), PaymentLookup::Found))
    }

    /// Returns the outcome of each payment that has a result. Gives each other one the `unused_through` with which it
    /// can be signed, or fails. With `always_looks_up` and `find_alias`, a payment that may have a hidden rejection
    /// keeps its bound.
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
        CheckOptions { always_looks_up, min_unused_through, find_alias }: CheckOptions<'_>,
    ) -> Result<PaymentResults, ClientError> {
        self.resolve_bounds(payments).await?;
        let (window, mut receipts) = (self.get_window()?, HashMap::new());
        let is_sufficient = |bound| window.covers_height(bound) && bound >= min_unused_through;
        let (mut covered, mut uncovered) = (Vec::new(), Vec::new());
        for payment in payments {
            if !payment.unused_through.is_some_and(is_sufficient) {
                uncovered.push(payment);
            } else if always_looks_up {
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
            let search = Box::pin(self.search_before_signing(&queries, window.height, find_alias)).await?;
            receipts.extend(search.receipts);
            for payment in chunk.iter_mut().filter(|payment| !receipts.contains_key(&payment.id)) {
                // A statement omits rejections, and a rejected reference could settle beside its successor (K25).
                if find_alias.is_none() || search.missing_urls.is_empty() {
                    payment.unused_through = Some(window.height);
                } else if !always_looks_up {
                    return Err(ClientError::UnverifiedReference(format!(
                        "no answer with the whole history came from {}, and a rejection of this row may be hidden. Run \
                         the same command again when every listed node answers, or list only archive nodes that do",
                        search.missing_urls.join(", ")
                    )));
                }
            }
        }
        Ok(receipts)
    }

    /// [`Self::search_history`], which also fails if a body of version 1 may still pay one of `payments` (K26).
    async fn search_before_signing(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> Result<IndexSearch, ClientError> {
        let deadline = Instant::now() + self.node_set.options.timeout;
        let upgrade_height = self.state.chain.lock().find_upgrade_height();
        let Some(upgrade_height) = upgrade_height.filter(|upgrade_height| height < upgrade_height + MAX_LIFETIME)
        else {
            return self.search_history(payments, height, find_alias).await;
        };
        let cause = loop {
            let search = self.search_history(payments, height, find_alias).await?;
            let unused =
                payments.iter().filter(|payment| !payment.is_marker() && !search.receipts.contains_key(&payment.id));
            let mut bounds = unused.map(|payment| payment.unused_through);
            if bounds.clone().flatten().any(|bound| bound < upgrade_height) {
                break "the order may precede the upgrade".into();
            } else if search.silent_urls.is_empty() || bounds.all(|bound| bound.is_some()) {
                return Ok(search);
            } else if Instant::now() >= deadline {
                break format!("no answer came from {}", search.silent_urls.join(", "));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        Err(ClientError::UnverifiedReference(format!(
            "{cause}, and a transaction that was signed under rule version 1 can settle until height {}. Try again \
             after that height; the current one is {height}",
            upgrade_height + MAX_LIFETIME
        )))
    }

    /// Steps 2 to 5 of K17, through the verified `height`, for at most [`MAX_PAYMENT_LOOKUPS`] payments.
    pub(crate) async fn search_history(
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
        let (payments_after, upgrade_height) =
            self.get_window().map_or((0, 0), |window| (window.payments_after, window.upgrade_height));
        for payment in payments {
            let unused_through = match search.receipts.get(&payment.id) {
                None => payment.unused_through,
                Some(receipt) if is_settlement(receipt) || payment.is_marker() => continue,
                // A body of version 1 may have settled before the cancel or the rejection.
                Some(_) if payment.unused_through.unwrap_or(0) < upgrade_height => payment.unused_through,
                // Once the window has dropped a rejection, a client from which it was hidden can settle the reference.
                Some(receipt) if receipt.reason.is_some() && receipt.height <= payments_after => Some(receipt.height),
                Some(_) => continue,
            };
            payments_by_sender.entry(payment.id.from).or_default().push(Payment { unused_through, ..*payment });
        }
        let searches = Vec::from_iter(
            payments_by_sender.values().map(|payments| Box::pin(self.search_statement(payments, height, find_alias))),
        );
        let settled = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_STATEMENTS).try_concat().await;
        for (id, receipt) in settled.map_err(|error| mark_unverified(error, &search.missing_urls))? {
            insert_result(&mut search.receipts, id, receipt);
        }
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
            let find_receipt = |id: PaymentId| sent.find_receipt(&id.reference).or_else(|| find_alias?(id, sent));
            payments.iter().filter_map(|payment| Some((payment.id, find_receipt(payment.id)?))).collect()
        };
        let result = tokio::time::timeout(timeout, self.read_sent_payments(sender, bound, height, list_results)).await;
        let last_error = format!("the statement of account {sender} after height {bound} is incomplete");
        result.unwrap_or(Err(ClientError::Timeout { timeout, last_error }))
    }
}

fn mark_unverified(error: ClientError, missing_urls: &[String]) -> ClientError {
    let cause = match missing_urls.join(", ") {
        _ if error.is_fatal() || !error.is_retryable() => return error,
        urls if urls.is_empty() => error.to_string(),
        urls => format!(
            "no answer with the whole history came from {urls}, and reading the sender's statement failed: {error}"
        ),
    };
    ClientError::UnverifiedReference(format!(
        "{cause}. Give the order's creation time (--created-at, or created_at_ms), or list an archive node and try \
         again when every listed node answers"
    ))
}
