//! Takes journaled payments to their decisions. An attempt can be repeated at any time and by any instance, because
//! a record has one order that can settle, which the ledger executes at most once (O1).

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use qledger_client::{BULK_SIZE, Payment, TransactionOutcome};
use qledger_schema::ReceiptView;
use qledger_types::{Reference, Transaction, TransactionKind};
use tokio::sync::{mpsc, oneshot};

use crate::batching::Batcher;
use crate::commitment::{check_adopted_debit, decide_by_message};
use crate::fence::{correct_outcomes, find_either_outcome, has_own_result, resolve_fences, to_payment_reference};
use crate::gateway::{Gateway, repeat_step};
use crate::indexer::run_on_current_journal;
use crate::instruction::{format_time, get_clock_ms};
use crate::journal::{Journal, PaymentRow, encode_record};
use crate::marker::resolve_order_times;
use crate::offsetting::Offset;
use crate::record::{Decision, LedgerReceipt, OPEN_PAYMENT_INVARIANT, Record, Stage};

pub const MAX_ACTIVE_PAYMENTS: usize = 200_000;
/// Other banks' unpaid offers must not use up the capacity for this bank's payments.
const MAX_ACTIVE_LOOKUPS: usize = 16_384;
/// How long payments collect, so that they share an offer, a signature and a request.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// An open payment of this age may have lost its attempt, in this or another instance.
const RESUME_AGE_MS: u64 = 3000;
const RESUME_INTERVAL: Duration = Duration::from_secs(1);
/// A batch ends with its last outcome, and an older order may need history that no node has.
const RECENT_AGE_MS: u64 = 60_000;

pub struct Settlement {
    /// The payments with a running attempt, and the requests that wait for each.
    waiters: Mutex<HashMap<Reference, Vec<oneshot::Sender<Decision>>>>,
    /// Bounded by `waiters`.
    queue: mpsc::UnboundedSender<Record>,
    decisions: Batcher<PaymentRow, Option<Decision>>,
}

impl Settlement {
    pub fn new(journal: Journal) -> (Self, mpsc::UnboundedReceiver<Record>) {
        let decisions = Batcher::start(move |rows: Vec<_>| {
            let journal = journal.clone();
            async move { Ok(journal.run_write(move |database| database.store_decisions(&rows)).await?) }
        });
        let (queue, receiver) = mpsc::unbounded_channel();
        (Self { waiters: Mutex::default(), queue, decisions }, receiver)
    }

    pub fn is_full(&self) -> bool {
        self.waiters.lock().len() >= MAX_ACTIVE_PAYMENTS
    }

    /// Joins the running attempt, if there is one. The receiver fails if the attempt ends without a decision.
    pub fn start_attempt(&self, record: Record) -> oneshot::Receiver<Decision> {
        let ((sender, receiver), mut waiters) = (oneshot::channel(), self.waiters.lock());
        let has_capacity = waiters.len() < MAX_ACTIVE_PAYMENTS;
        match waiters.entry(record.reference) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().retain(|sender| !sender.is_closed());
                entry.get_mut().push(sender);
            }
            Entry::Vacant(entry) if has_capacity => {
                entry.insert(vec![sender]);
                let _ = self.queue.send(record);
            }
            Entry::Vacant(_) => {}
        }
        receiver
    }
}

pub async fn dispatch_batches(gateway: Arc<Gateway>, mut receiver: mpsc::UnboundedReceiver<Record>) {
    let mut records = Vec::new();
    while receiver.recv_many(&mut records, MAX_ACTIVE_PAYMENTS).await > 0 {
        let start_batch = |batch| drop(tokio::spawn(run_attempt(Arc::clone(&gateway), batch)));
        let (mut batches, now_ms) = (BTreeMap::<_, Vec<_>>::new(), get_clock_ms());
        for record in records.drain(..) {
            let is_recent = record.created_ms + RECENT_AGE_MS > now_ms;
            let key = (
                record.transfer.map(|transfer| (transfer.from, transfer.to)),
                record.offset,
                record.cancel_reason.is_some(),
                record.needs_marker,
                is_recent,
                // Each may need a body that no node has.
                record.unchecked_debit.as_ref().map(|entry| entry.entry),
            );
            let batch = batches.entry(key).or_default();
            batch.push(record);
            if batch.len() == BULK_SIZE {
                start_batch(std::mem::take(batch));
            }
        }
        batches.into_values().filter(|batch| !batch.is_empty()).for_each(start_batch);
        tokio::time::sleep(BATCH_INTERVAL).await;
    }
}

/// `records` have one sender, recipient and `offset`, and all or none of them have a `cancel_reason`.
async fn run_attempt(gateway: Arc<Gateway>, records: Vec<Record>) {
    let references = Vec::from_iter(records.iter().map(|record| record.reference));
    let mut decisions = decide_payments(&gateway, records).await.unwrap_or_else(|error| {
        tracing::warn!("{} payments stay pending: {error:#}", references.len());
        HashMap::new()
    });
    let mut waiters = gateway.settlement.waiters.lock();
    for reference in references {
        if let (Some(senders), Some(decision)) = (waiters.remove(&reference), decisions.remove(&reference)) {
            senders.into_iter().for_each(|sender| drop(sender.send(decision.clone())));
        }
    }
}

/// Returns the journaled decisions.
async fn decide_payments(gateway: &Gateway, mut records: Vec<Record>) -> Result<HashMap<Reference, Decision>> {
    if records[0].unchecked_debit.is_some() {
        let record = &mut records[0];
        check_adopted_debit(gateway, record).await?;
        let earlier = gateway.settlement.decisions.process_inputs(vec![encode_record(record)]).await?.remove(0);
        return Ok(HashMap::from_iter(earlier.or(record.decision.take()).map(|decision| (record.reference, decision))));
    }
    let (records, outcomes) = if records[0].stage.is_incoming() {
        let outcomes = find_incoming_outcomes(gateway, &mut records).await?;
        (records, outcomes)
    } else if records[0].cancel_reason.is_none() && records[0].offset.is_some_and(Offset::is_open) {
        // A transfer would use up the key of the payment's leg.
        resolve_order_times(gateway, &mut records).await?;
        let mut outcomes = find_either_outcome(gateway, &mut records).await?;
        for (record, outcome) in records.iter().zip(&mut outcomes) {
            outcome.take_if(|outcome| !has_own_result(record, Some(outcome)));
        }
        (records, outcomes)
    } else {
        send_orders(gateway, records).await?
    };
    let (mut decisions, mut rows, mut block_times, mut unknown_cause) = (Vec::new(), Vec::new(), HashMap::new(), None);
    let (record_count, mut incoming_rejections) = (records.len(), Vec::new());
    for (mut record, outcome) in records.into_iter().zip(outcomes) {
        let Some(outcome) = outcome else { continue };
        let Some(result) = record.interpret_outcome(&outcome) else {
            unknown_cause = Some((record.instruction.id, outcome));
            continue;
        };
        let mut receipt = None;
        if let Some(view) = outcome.get_receipt() {
            if let Entry::Vacant(entry) = block_times.entry(view.height) {
                entry.insert(format_time(gateway.client.get_header(view.height).await?.time_ms));
            }
            receipt = Some(LedgerReceipt {
                transaction_id: view.id,
                height: view.height,
                index: view.index,
                block_time: block_times[&view.height].clone(),
            });
        }
        let is_own_transfer =
            |view: &&ReceiptView| !record.stage.is_incoming() && view.kind == TransactionKind::Transfer;
        let decision = match (result, outcome.get_receipt().filter(is_own_transfer), receipt) {
            (Ok(()), Some(view), Some(receipt)) => match decide_by_message(gateway, &record, view.reference, receipt)
                .await
            {
                Ok(decision) => decision,
                Err(error) => {
                    unknown_cause = Some((record.instruction.id, TransactionOutcome::from_error(format!("{error:#}"))));
                    continue;
                }
            },
            (result, _, receipt) => Decision { reason: result.err(), receipt },
        };
        let is_incoming_rejection = record.stage.is_incoming() && decision.reason.is_some();
        record.set_decision(decision.clone());
        if is_incoming_rejection {
            incoming_rejections.push(record);
        } else {
            rows.push(encode_record(&record));
            decisions.push((record.reference, decision));
        }
    }
    if let Some((id, outcome)) = unknown_cause {
        let pending_count = record_count - decisions.len() - incoming_rejections.len();
        tracing::warn!("{pending_count} payments stay pending, such as {id:?}: {outcome:?}");
    }
    if !incoming_rejections.is_empty() {
        // Only the statement shows whether an offered order with an earlier time has settled.
        run_on_current_journal(gateway, |database| database.store_incoming_rejections(incoming_rejections)).await?;
    }
    if decisions.is_empty() {
        return Ok(HashMap::new());
    }
    let earlier_decisions = gateway.settlement.decisions.process_inputs(rows).await?;
    let select_decision = |((reference, decision), earlier): (_, Option<_>)| (reference, earlier.unwrap_or(decision));
    Ok(decisions.into_iter().zip(earlier_decisions).map(select_decision).collect())
}

/// A member's token cannot look another member's orders up, but gets the outcome of one whose signed cancel it submits.
async fn find_incoming_outcomes(gateway: &Gateway, records: &mut [Record]) -> Result<Vec<Option<TransactionOutcome>>> {
    let mut outcomes = find_either_outcome(gateway, records).await?;
    let open_indexes = (0..records.len()).filter(|index| outcomes[*index].is_none());
    let open: HashMap<_, _> = open_indexes.map(|index| (records[index].reference, index)).collect();
    if open.is_empty() {
        return Ok(outcomes);
    }
    let references = Vec::from_iter(open.keys().copied());
    let cancels = gateway.peers.fetch_cancels(&records[0].payer_bic, &references).await.unwrap_or_else(|error| {
        tracing::warn!("the payer's gateway gives no result for {} payments: {error:#}", references.len());
        Vec::new()
    });
    let locate_order = |cancel: Transaction| {
        let (id, index) = (cancel.body.get_order_id()?, *open.get(&to_payment_reference(cancel.body.reference))?);
        let is_offered =
            records[index].list_possible_orders().iter().any(|order| order.get_order_id().ok() == Some(id));
        is_offered.then_some((index, cancel))
    };
    let (indexes, cancels): (Vec<_>, Vec<_>) = cancels.into_iter().filter_map(locate_order).unzip();
    for (index, outcome) in indexes.into_iter().zip(gateway.client.submit_transactions(&cancels).await) {
        outcomes[index] = Some(outcome);
    }
    Ok(outcomes)
}

pub fn list_plain_orders(records: &[Record]) -> Vec<Payment> {
    records.iter().map(|record| record.build_plain_order().expect(OPEN_PAYMENT_INVARIANT)).collect()
}

/// Selects each record's order, and sets the `cancel_reason` of those that the payee refuses. `records` are one batch.
pub async fn prepare_orders(gateway: &Gateway, records: &mut [Record]) -> Result<()> {
    resolve_order_times(gateway, records).await?;
    resolve_fences(gateway, records).await?;
    records.sort_by_key(|record| record.cancel_reason.is_some());
    let offer_count = records.partition_point(|record| record.cancel_reason.is_none());
    if let records @ [_, ..] = &mut records[..offer_count] {
        let key = gateway.get_sender(&records[0])?.key.get_public_key();
        let refusals = gateway.peers.offer_payments(records, key).await;
        records.iter_mut().zip(refusals).for_each(|(record, refusal)| record.cancel_reason = refusal);
    }
    Ok(())
}

/// Sends the orders that the payee accepts, and cancels the others. Returns the records in the order of the outcomes.
async fn send_orders(
    gateway: &Gateway,
    mut records: Vec<Record>,
) -> Result<(Vec<Record>, Vec<Option<TransactionOutcome>>)> {
    let account = gateway.get_sender(&records[0])?;
    prepare_orders(gateway, &mut records).await?;
    records.sort_by_key(|record| record.cancel_reason.is_some());
    let orders = Vec::from_iter(records.iter().map(|record| record.build_order().expect(OPEN_PAYMENT_INVARIANT)));
    let (accepted, refused) = orders.split_at(records.partition_point(|record| record.cancel_reason.is_none()));
    let get_key = |_| Arc::clone(&account.key);
    let (sent, cancelled) = tokio::join!(
        gateway.client.send_payments(accepted, &get_key),
        gateway.client.cancel_payments(refused, &get_key)
    );
    let mut outcomes = Vec::from_iter(sent.into_iter().chain(cancelled).map(Some));
    correct_outcomes(gateway, &mut records, &mut outcomes).await?;
    Ok((records, outcomes))
}

/// Starts an attempt for each open payment that has none: after a restart, a timeout or another instance's crash.
pub async fn resume_payments(gateway: Arc<Gateway>) {
    let gateway = &gateway;
    repeat_step("resume the open payments", RESUME_INTERVAL, || async move {
        for stage in [Stage::Submitted, Stage::Accepted, Stage::Refused] {
            let limit = if stage.is_incoming() { MAX_ACTIVE_LOOKUPS } else { MAX_ACTIVE_PAYMENTS };
            let time_ms = get_clock_ms().saturating_sub(RESUME_AGE_MS);
            let mut references =
                gateway.journal.run_read(move |database| database.list_references(stage, time_ms, limit)).await?;
            references.retain(|reference| !gateway.settlement.waiters.lock().contains_key(reference));
            for chunk in references.chunks(8 * BULK_SIZE).map(<[_]>::to_vec) {
                let records = gateway.journal.run_read(|database| database.load_records(chunk)).await?;
                for record in records.into_values().filter(|record| record.stage == stage) {
                    drop(gateway.settlement.start_attempt(record));
                }
            }
        }
        Ok(false)
    })
    .await;
}
