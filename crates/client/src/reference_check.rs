//! The one decision whether a caller's reference may be signed (K17).

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::OnceLock;

use futures_util::future::{Either, select, try_join_all};
use futures_util::{FutureExt, StreamExt, stream};
use qledger_schema::{MAX_PAYMENT_LOOKUPS, ReceiptView};
use qledger_types::{AccountId, Action, Height, MAX_LIFETIME, PaymentId};

use crate::payment_lookup::{IndexScope, IndexSearch, PaymentResults, get_search_start, insert_result, is_settlement};
use crate::{Client, ClientError, Payment, SentPayments, TransactionOutcome, check_creation_time};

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The caller relies only on the absence of a settlement, which a statement proves.
    Reporting,
    /// A rejected reference must not settle later. A statement omits rejections, so every listed node must deny one.
    Signing,
    /// The same for the legs of a group, which one leg's result decides.
    SigningGroup,
}

/// A payment that is in neither map has no result.
#[derive(Default)]
pub(crate) struct ReferenceSearch {
    pub receipts: PaymentResults,
    pub errors: HashMap<PaymentId, ClientError>,
}

impl ReferenceSearch {
    pub fn require_complete(self) -> Result<PaymentResults, ClientError> {
        self.errors.into_values().next().map_or(Ok(self.receipts), Err)
    }

    fn lacks_result(&self, payment: &Payment) -> bool {
        !self.receipts.contains_key(&payment.id)
    }

    /// Gives `error` to each of `payments` that has neither a result nor another error.
    fn record_error<'a>(&mut self, payments: impl IntoIterator<Item = &'a Payment>, error: &ClientError) {
        for payment in payments.into_iter().filter(|payment| !self.receipts.contains_key(&payment.id)) {
            self.errors.entry(payment.id).or_insert_with(|| error.clone());
        }
    }
}

impl Client {
    /// Without a receipt, it fails unless K17 shows that no block after `unused_through` has one.
    pub async fn find_payment(
        &self,
        id: PaymentId,
        unused_through: Option<Height>,
    ) -> Result<PaymentLookup, ClientError> {
        self.limit_call(async move {
            let height = self.get_latest_header().await?.height;
            let payment = Payment { unused_through, ..Payment::new(id.from, id.reference, Action::Cancel) };
            let receipt = self
                .search_before_signing(&[payment], height, None, Purpose::Signing)
                .await?
                .require_complete()?
                .remove(&id);
            Ok(receipt.map_or(PaymentLookup::UnusedThrough(height), PaymentLookup::Found))
        })
        .await
    }

    /// Returns the outcome of each payment that has a result. Gives each other one the `unused_through` with which it
    /// can be signed, or fails.
    pub async fn check_payments(
        &self,
        payments: &mut [Payment],
        options: CheckOptions<'_>,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        self.limit_batch(payments.len(), async move {
            self.state.load_head().await?;
            let receipts = self.check_references(payments, options, Purpose::Signing).await?.require_complete()?;
            self.state.save_head().await?;
            self.compare_every_result(payments, &receipts).await
        })
        .await
    }

    /// Like [`Self::compare_results`], but fails instead of returning an unknown outcome.
    pub(crate) async fn compare_every_result(
        &self,
        payments: &[Payment],
        receipts: &PaymentResults,
    ) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        let outcomes = self.compare_results(payments, receipts, HashMap::new()).await?;
        match outcomes.iter().flatten().find(|outcome| outcome.get_receipt().is_none()) {
            Some(TransactionOutcome::Unknown { reason }) => Err(ClientError::UnverifiedReference(reason.clone())),
            _ => Ok(outcomes),
        }
    }

    pub(crate) async fn check_references(
        &self,
        payments: &mut [Payment],
        CheckOptions { always_looks_up, min_unused_through, find_alias }: CheckOptions<'_>,
        purpose: Purpose,
    ) -> Result<ReferenceSearch, ClientError> {
        let mut checked = ReferenceSearch::default();
        for payment in &*payments {
            if let Some(Err(error)) = payment.created_at_ms.map(check_creation_time) {
                checked.record_error([payment], &error);
            }
        }
        let valid = Vec::from_iter(payments.iter_mut().filter(|payment| !checked.errors.contains_key(&payment.id)));
        if valid.is_empty() && !checked.errors.is_empty() {
            return Ok(checked);
        }
        self.resolve_bounds(valid).await?;
        let masked_freezes = Vec::from_iter(
            payments.iter().copied().filter(|payment| matches!(payment.action, Action::MaskedFreeze { .. })),
        );
        if !masked_freezes.is_empty()
            && let Err(error) = Box::pin(self.require_freeze_mask()).await
        {
            if error.is_fatal() {
                return Err(error);
            }
            // An earlier release may have signed such an order with both flags.
            for chunk in masked_freezes.chunks(MAX_PAYMENT_LOOKUPS) {
                match Box::pin(self.search_history(chunk, self.get_verified_height(), None, Purpose::Reporting)).await {
                    Ok(search) => checked.receipts.extend(search.receipts),
                    Err(error) if error.is_fatal() => return Err(error),
                    Err(_) => {}
                }
            }
            checked.record_error(&masked_freezes, &error);
        }
        let window = self.get_window()?;
        let is_sufficient = |bound| window.covers_height(bound) && bound >= min_unused_through;
        let (covered, mut uncovered): (Vec<_>, Vec<_>) = payments
            .iter_mut()
            .filter(|payment| checked.lacks_result(payment) && !checked.errors.contains_key(&payment.id))
            .partition(|payment| payment.unused_through.is_some_and(is_sufficient));
        if always_looks_up {
            for chunk in covered.chunks(MAX_PAYMENT_LOOKUPS) {
                // The window prevents a second payment, so the nodes need no history.
                let queries = Vec::from_iter(chunk.iter().map(|payment| **payment));
                let scope = IndexScope::Prompt { needs_history: false };
                checked.receipts.extend(Box::pin(self.search_indexes(&queries, scope)).await?.receipts);
            }
            for payment in covered {
                let is_final = get_search_start(payment, checked.receipts.get(&payment.id), Some(window)).is_none();
                if !is_final && checked.receipts.remove(&payment.id).is_some() {
                    payment.unused_through = None;
                    uncovered.push(payment);
                }
            }
        }
        for chunk in uncovered.chunks_mut(MAX_PAYMENT_LOOKUPS) {
            let queries = Vec::from_iter(chunk.iter().map(|payment| **payment));
            match Box::pin(self.search_before_signing(&queries, window.height, find_alias, purpose)).await {
                Ok(search) => {
                    checked.receipts.extend(search.receipts);
                    checked.errors.extend(search.errors);
                }
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => checked.record_error(&queries, &error),
            }
            for payment in chunk {
                if checked.lacks_result(payment) && !checked.errors.contains_key(&payment.id) {
                    payment.unused_through = Some(window.height);
                }
            }
        }
        Ok(checked)
    }

    /// Fails below rule version 3 (W10). The cached head may precede the upgrade.
    pub(crate) async fn require_freeze_mask(&self) -> Result<(), ClientError> {
        let is_upgraded = || self.state.chain.lock().get_latest_membership().get_rule_version() >= 3;
        if !is_upgraded() {
            self.get_latest_header().await?;
        }
        let message = "a freeze of one direction needs rule version 3: under rule version 2 a freeze sets both, and so \
                       could undo a concurrent one. Set both directions, or have the operators run `qledger upgrade`";
        if is_upgraded() { Ok(()) } else { Err(ClientError::Config(message.into())) }
    }

    /// [`Self::search_history`], with an error for each payment that a body of version 1 may still pay (K26).
    async fn search_before_signing(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
        purpose: Purpose,
    ) -> Result<ReferenceSearch, ClientError> {
        let mut search = self.search_history(payments, height, find_alias, purpose).await?;
        let [upgrade_height, last_unprotected_height] =
            [2, 3].map(|version| self.state.chain.lock().find_last_height_before(version));
        // No block after `height` then executes such a body (V28).
        if last_unprotected_height.is_some_and(|last_height| last_height <= height) {
            return Ok(search);
        }
        if let Some(upgrade_height) = upgrade_height.filter(|upgrade_height| height < upgrade_height + MAX_LIFETIME) {
            let error = ClientError::UnverifiedReference(format!(
                "the order may precede the upgrade, and a transaction that was signed under rule version 1 can settle \
                 until height {}. Try again after that height; the current one is {height}",
                upgrade_height + MAX_LIFETIME
            ));
            let precedes_upgrade = |payment: &&Payment| {
                !payment.is_marker() && payment.unused_through.is_some_and(|bound| bound < upgrade_height)
            };
            search.record_error(payments.iter().filter(precedes_upgrade), &error);
        }
        Ok(search)
    }

    /// Steps 2 to 5 of K17, through the verified `height`, for at most [`MAX_PAYMENT_LOOKUPS`] payments.
    pub(crate) async fn search_history(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
        purpose: Purpose,
    ) -> Result<ReferenceSearch, ClientError> {
        let prompt = Box::pin(self.search_indexes(payments, IndexScope::Prompt { needs_history: true })).await;
        let IndexSearch { receipts, missing_indexes, pruned_indexes } =
            prompt.map_err(|error| mark_unverified(error, None))?;
        // A node that lacks one payment's history still denies the others. One leg decides a group, so those stay together.
        let group_indexes = BTreeSet::from_iter(pruned_indexes.values().flatten().copied());
        let mut payments_by_missing = BTreeMap::<BTreeSet<usize>, Vec<Payment>>::new();
        for payment in payments {
            let pruned =
                if purpose == Purpose::SigningGroup { Some(&group_indexes) } else { pruned_indexes.get(&payment.id) };
            let missing = missing_indexes.iter().chain(pruned.into_iter().flatten()).copied().collect();
            payments_by_missing.entry(missing).or_default().push(*payment);
        }
        let searches = Vec::from_iter(payments_by_missing.iter().map(|(missing, payments)| {
            let receipts = payments.iter().filter_map(|payment| Some((payment.id, receipts.get(&payment.id)?.clone())));
            let missing_indexes = missing.iter().copied().collect();
            self.complete_search(payments, receipts.collect(), missing_indexes, height, find_alias, purpose).boxed()
        }));
        let mut search = ReferenceSearch::default();
        for part in try_join_all(searches).await? {
            search.receipts.extend(part.receipts);
            search.errors.extend(part.errors);
        }
        Ok(search)
    }

    /// Steps 4 and 5 of K17. Every node outside `missing_indexes` has answered with the history of all `payments`.
    async fn complete_search(
        &self,
        payments: &[Payment],
        receipts: PaymentResults,
        missing_indexes: Vec<usize>,
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
        purpose: Purpose,
    ) -> Result<ReferenceSearch, ClientError> {
        if missing_indexes.is_empty() {
            return Ok(ReferenceSearch { receipts, errors: HashMap::new() });
        }
        let is_decided = |search: &ReferenceSearch| match purpose {
            Purpose::Reporting => search.errors.is_empty(),
            Purpose::Signing => !payments.iter().any(|payment| search.lacks_result(payment)),
            Purpose::SigningGroup => !search.receipts.is_empty(),
        };
        let statements = Box::pin(self.search_statements(payments, receipts.clone(), height, find_alias));
        let late_answers = Box::pin(self.search_indexes(payments, IndexScope::Each(&missing_indexes)));
        let (mut search, late) = match select(statements, late_answers).await {
            Either::Left((search, _)) if is_decided(&search) => return Ok(search),
            Either::Left((search, late_answers)) => (search, late_answers.await?),
            Either::Right((Ok(late), _)) if late.missing_indexes.is_empty() => (ReferenceSearch::default(), late),
            Either::Right((late, statements)) => (statements.await, late?),
        };
        let has_every_answer = late.missing_indexes.is_empty();
        for (id, receipt) in receipts.into_iter().chain(late.receipts) {
            if has_every_answer || is_settlement(&receipt) {
                insert_result(&mut search.receipts, id, receipt);
            }
        }
        search.errors.retain(|id, _| !has_every_answer && !search.receipts.contains_key(id));
        let urls = Vec::from_iter(late.missing_indexes.iter().map(|index| self.node_set.get_node(*index).get_url()));
        let cause = format!("no answer with the whole history came from {}", urls.join(", "));
        search.errors.values_mut().for_each(|error| *error = mark_unverified(error.clone(), Some(&cause)));
        if purpose != Purpose::Reporting && !has_every_answer {
            search.record_error(payments, &build_unverified_error(&format!("{cause}, so a rejection may be hidden")));
        }
        Ok(search)
    }

    /// Reads the statement of each sender that may have a result which takes precedence over those in `receipts`.
    async fn search_statements(
        &self,
        payments: &[Payment],
        receipts: PaymentResults,
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> ReferenceSearch {
        let (window, mut payments_by_sender) = (self.get_window().ok(), BTreeMap::<AccountId, Vec<Payment>>::new());
        for payment in payments {
            if let unused_through @ Some(_) = get_search_start(payment, receipts.get(&payment.id), window) {
                payments_by_sender.entry(payment.id.from).or_default().push(Payment { unused_through, ..*payment });
            }
        }
        // After one timeout no further read starts, so that the duration does not grow with the number of senders.
        let timeout_error = &OnceLock::<ClientError>::new();
        let reads = Vec::from_iter(payments_by_sender.values().map(|payments| {
            Box::pin(async move {
                if let Some(error) = timeout_error.get() {
                    return (payments, Err(error.clone()));
                }
                let result = self.search_statement(payments, height, find_alias).await;
                if let Err(error @ ClientError::Timeout { .. }) = &result {
                    timeout_error.get_or_init(|| error.clone());
                }
                (payments, result)
            })
        }));
        let mut reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_STATEMENTS);
        let mut search = ReferenceSearch { receipts, errors: HashMap::new() };
        while let Some((payments, result)) = reads.next().await {
            match result {
                Ok(found) => {
                    found.into_iter().for_each(|(id, receipt)| insert_result(&mut search.receipts, id, receipt))
                }
                Err(error) => {
                    payments.iter().for_each(|payment| drop(search.receipts.remove(&payment.id)));
                    search.record_error(payments, &error);
                }
            }
        }
        search
    }

    /// `payments` is not empty, and has one sender.
    async fn search_statement(
        &self,
        payments: &[Payment],
        height: Height,
        find_alias: Option<AliasSearch<'_>>,
    ) -> Result<PaymentResults, ClientError> {
        let bound = payments.iter().map(|payment| payment.unused_through.unwrap_or(0)).fold(height, Height::min);
        let list_results = |sent: &SentPayments| {
            let find_receipt = |id: PaymentId| sent.find_receipt(&id.reference).or_else(|| find_alias?(id, sent));
            payments.iter().filter_map(|payment| Some((payment.id, find_receipt(payment.id)?))).collect()
        };
        self.read_statement_with_timeout(payments[0].id.from, bound, height, list_results).await
    }
}

/// `missing_nodes` says why the sender's statement was read, if that is what failed.
fn mark_unverified(error: ClientError, missing_nodes: Option<&str>) -> ClientError {
    match missing_nodes {
        _ if error.is_fatal() || !error.is_retryable() => error,
        None => build_unverified_error(&error.to_string()),
        Some(cause) => build_unverified_error(&format!("{cause}, and reading the sender's statement failed: {error}")),
    }
}

fn build_unverified_error(cause: &str) -> ClientError {
    ClientError::UnverifiedReference(format!(
        "{cause}. Give the order's creation time (--created-at, or created_at_ms), or list an archive node and try \
         again when every listed node answers"
    ))
}
