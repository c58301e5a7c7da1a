//! Lookups of orders, references and batch records. One node's proof decides each, and no denial proves anything.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use qledger_schema::{ErrorCode, MAX_PAYMENT_LOOKUPS, Outcome, PaymentStatus, ReceiptView, SlotList};
use qledger_types::{BatchRecord, Hold, OrderId, PaymentId};
use tokio::sync::SetOnce;

use crate::evidence::Answer;
use crate::failover::{Fanout, MAX_RETRY_DELAY, RETRY_DELAY};
use crate::fetch::ReceiptClaim;
use crate::outcome::is_settlement;
use crate::splitting::send_in_parts;
use crate::submit::MAX_CONCURRENT_CHUNKS;
use crate::{Client, ClientError, OrderEvidence, Payment, RawClient, RequestKind, TransactionOutcome};

/// A longer lookup is a [`RequestKind::Download`].
const MAX_READ_LOOKUPS: usize = 16;

impl Client {
    /// The outcome of an order, without its key. `None` if no node proves one: the order may be open.
    pub async fn find_outcome(&self, payment: &Payment) -> Result<Option<TransactionOutcome>, ClientError> {
        Ok(self.find_outcomes(&[*payment]).await?.remove(0))
    }

    /// Like [`Self::find_outcome`], for any count. With over 16, the timeout applies to each step of each chunk of 4,096.
    pub async fn find_outcomes(&self, payments: &[Payment]) -> Result<Vec<Option<TransactionOutcome>>, ClientError> {
        self.map_chunks(payments, |chunk| async move {
            let orders: Vec<_> = chunk.iter().map(Payment::get_order_id).collect::<Result<_, _>>()?;
            let evidence = self
                .search_nodes(&orders, OrderEvidence::is_final, |node, orders| self.fetch_evidence(node, orders))
                .await?;
            let final_flags =
                Vec::from_iter(evidence.iter().map(|found| found.as_ref().is_some_and(OrderEvidence::is_final)));
            let evidence = evidence.into_iter().map(|found| Ok(found.unwrap_or_default())).collect();
            let outcomes = self.decide_outcomes(chunk, evidence).await?.into_iter().zip(final_flags);
            Ok(outcomes.map(|(outcome, is_final)| (is_final || outcome.is_settled()).then_some(outcome)).collect())
        })
        .await
    }

    async fn fetch_evidence(
        &self,
        node: RawClient,
        orders: Vec<OrderId>,
    ) -> Result<Vec<Option<OrderEvidence>>, ClientError> {
        let mut answers: Vec<Answer> = vec![(Outcome::Unknown, OrderEvidence::default()); orders.len()];
        self.complete_answers(&node, &orders, &mut answers).await?;
        Ok(answers.into_iter().map(|(_, evidence)| Some(evidence)).collect())
    }

    /// A proved receipt of any rule version and creation time for each sender and reference: a settlement, if a node
    /// supplies one. `None` proves nothing, and a rejection or cancel does not exclude an order of another time.
    pub async fn find_references(&self, ids: &[PaymentId]) -> Result<Vec<Option<ReceiptView>>, ClientError> {
        let fetch_receipts = |node: RawClient, ids: Vec<PaymentId>| async move {
            let statuses = send_in_parts(&ids, |_| false, |part| node.find_payments(part)).await?;
            let get_claim = |(position, status): (usize, &PaymentStatus)| {
                Some((ReceiptClaim::new(status.receipt.as_ref()?), position))
            };
            let mut claims = Vec::from_iter(statuses.iter().enumerate().filter_map(get_claim));
            claims.sort_unstable_by_key(|(claim, _)| claim.height);
            let ((claims, positions), mut views): ((Vec<_>, Vec<_>), _) =
                (claims.into_iter().unzip(), vec![None; ids.len()]);
            for ((claim, position), receipt) in
                claims.iter().zip(positions).zip(self.fetch_claimed_receipts(&node, &claims).await?)
            {
                if receipt.get_decided_payment() != Some(ids[position]) {
                    return Err(
                        node.reject_response(format!("{} is no result of {}", claim.id, ids[position].reference))
                    );
                }
                views[position] = Some(ReceiptView::new(claim.height, claim.index, &receipt));
            }
            Ok(views)
        };
        self.map_chunks(ids, |chunk| self.search_nodes(chunk, is_settlement, fetch_receipts)).await
    }

    /// The proved batch record of each sender and `record_id`. `None` proves nothing (O12).
    pub async fn find_batch_records(&self, ids: &[PaymentId]) -> Result<Vec<Option<BatchRecord>>, ClientError> {
        let fetch_records = |node: RawClient, ids: Vec<PaymentId>| async move {
            Ok(self.fetch_slots(&node, &ids).await?.into_iter().map(|slot| slot?.get_record()).collect())
        };
        self.map_chunks(ids, |chunk| self.search_nodes(chunk, |_| true, fetch_records)).await
    }

    /// The proved slot of each sender and slot reference, at the node's height.
    pub(crate) async fn fetch_slots(
        &self,
        node: &RawClient,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<Hold>>, ClientError> {
        let fetch_part = |part: &[PaymentId]| {
            let part = part.to_vec();
            async move {
                let SlotList { height, state, slots, certificates } = node.find_slots(&part).await?;
                node.check_min_height(height)?;
                let Some(state) = state else {
                    let mut certified = HashMap::new();
                    for certificate in &certificates {
                        let root = self.fetch_header(node, height).await?.result.state_root;
                        let claim = self.verify_read(node, certificate, &root).await?;
                        certified.extend(claim.list_slots().map(|slot| (slot.get_slot_id(), slot)));
                    }
                    return Ok(part.iter().map(|id| certified.get(&Some(*id)).copied()).collect());
                };
                if state.compute_state_root() != self.fetch_header(node, height).await?.result.state_root {
                    return Err(
                        node.reject_response(format!("the slots do not match the state_root of height {height}"))
                    );
                }
                let verify_slot = |(id, slot): (&PaymentId, Option<qledger_schema::SlotView>)| {
                    let build_error =
                        || node.reject_response(format!("the slot of {} has an invalid proof", id.reference));
                    slot.map(|slot| slot.verify_proof(*id, &state.holds_root).ok_or_else(build_error)).transpose()
                };
                part.iter().zip(slots).map(verify_slot).collect()
            }
        };
        send_in_parts(ids, |_| false, fetch_part).await
    }

    async fn map_chunks<'a, K, T: Send, F: Future<Output = Result<Vec<T>, ClientError>> + Send>(
        &self,
        keys: &'a [K],
        search_chunk: impl Fn(&'a [K]) -> F,
    ) -> Result<Vec<T>, ClientError> {
        let chunks = Vec::from_iter(
            keys.chunks(MAX_PAYMENT_LOOKUPS).map(|chunk| self.limit_batch(chunk.len(), search_chunk(chunk))),
        );
        stream::iter(chunks).buffered(MAX_CONCURRENT_CHUNKS).try_concat().await
    }

    /// Asks one node for `keys`, and then every node for those without a final value, until each has one or K4 ends the
    /// wait. `fetch` returns a value or `None` for each of its keys, and is responsible for its verification.
    pub async fn search_nodes<K: Copy, T: Clone, F: Future<Output = Result<Vec<Option<T>>, ClientError>>>(
        &self,
        keys: &[K],
        is_final: impl Fn(&T) -> bool + Copy,
        fetch: impl Fn(RawClient, Vec<K>) -> F,
    ) -> Result<Vec<Option<T>>, ClientError> {
        Box::pin(self.prepare_call()).await?;
        let (values, completion, fetch) = (&Mutex::new(vec![None; keys.len()]), &SetOnce::new(), &fetch);
        let list_open = move || {
            Vec::from_iter(
                (0..keys.len())
                    .zip(&*values.lock())
                    .filter(|(_, value)| !value.as_ref().is_some_and(is_final))
                    .map(|(index, _)| index),
            )
        };
        let (min_height, kind) = (
            self.get_verified_height(),
            if keys.len() > MAX_READ_LOOKUPS { RequestKind::Download } else { RequestKind::Read },
        );
        let has_answer = &SetOnce::new();
        let attempt = |node: RawClient| async move {
            let indexes = list_open();
            let found = loop {
                match fetch(node.with_min_height(min_height), indexes.iter().map(|index| keys[*index]).collect()).await
                {
                    // A request that has another node's answer does not ask a failed node again.
                    Err(error)
                        if matches!(error.get_code(), Some(ErrorCode::RateLimited | ErrorCode::Overloaded))
                            && has_answer.initialized() =>
                    {
                        tokio::time::sleep(error.get_retry_after().clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
                    }
                    result => break result?,
                }
            };
            for (index, value) in indexes.into_iter().zip(found) {
                let known = &mut values.lock()[index];
                if known.is_none() || (!known.as_ref().is_some_and(is_final) && value.as_ref().is_some_and(is_final)) {
                    *known = value;
                }
            }
            let _ = has_answer.set(());
            if list_open().is_empty() {
                let _ = completion.set(());
            }
            Ok(())
        };
        Box::pin(self.node_set.run_hedged(kind, attempt)).await?;
        if self.node_set.count_nodes() > 1 {
            tokio::select! {
                biased;
                _ = completion.wait() => {}
                result = Box::pin(self.node_set.collect_answers(kind, Fanout::All, attempt)) => drop(result?),
            }
        }
        self.save_head().await.map(|()| std::mem::take(&mut *values.lock()))
    }
}
