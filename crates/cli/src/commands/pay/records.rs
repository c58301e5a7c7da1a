//! The batch records that number a batch's attempts (O10, O12, O13).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_client::{Client, Payment, TransactionOutcome, build_reference};
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Action, Height, PaymentId};

use super::batch::{Batch, MAX_BATCH_AGE_DAYS};
use crate::sending::SenderKeys;

/// After this wait, a clock is within `MAX_CLOCK_SKEW_MS` of the end of the carry second (V35).
const UPGRADE_WAIT: Duration = Duration::from_secs(3);

pub struct Records<'a> {
    pub client: &'a Client,
    pub batch: &'a Batch,
    /// Not empty. The lowest has the records of all attempts, and the others that of attempt 0.
    pub senders: &'a BTreeSet<AccountId>,
}

impl Records<'_> {
    pub fn get_lowest_sender(&self) -> AccountId {
        *self.senders.first().expect("a batch has a row")
    }

    /// The creation time of `attempt`, if a node proves every record that it needs. `None` proves nothing.
    pub async fn find_attempt(&self, attempt: u32) -> Result<Option<u64>> {
        let times = self.find_records(attempt).await?;
        Ok(times.iter().all(|(_, time)| time.is_some()).then(|| times[0].1).flatten())
    }

    /// Stores the records that `attempt` lacks. Returns its creation time, which another machine may have chosen.
    pub async fn start_attempt(&self, attempt: u32, keys: &SenderKeys) -> Result<u64> {
        let (record_id, digest) = (self.batch.derive_record_id(attempt), self.batch.get_digest());
        let missing = self.find_records(attempt).await?.into_iter().filter(|(_, time)| time.is_none());
        let created_ms = self.select_creation_time().await?;
        let orders: Vec<_> = missing
            .map(|(from, _)| self.build_order(from, Action::RecordBatch { record_id, digest }, created_ms))
            .collect();
        for (order, outcome) in orders.iter().zip(self.client.send_payments(&orders, &|from| keys.get_key(from)).await)
        {
            match require_receipt(outcome)?.reason.as_deref() {
                None | Some("record_exists") => {}
                Some(reason) => bail!("the ledger refuses the batch's record for account {}: {reason}", order.id.from),
            }
        }
        self.require_attempt(attempt).await
    }

    /// Like [`Self::find_attempt`], but `None` is proved.
    pub async fn prove_attempt(&self, attempt: u32, keys: &SenderKeys) -> Result<Option<u64>> {
        match self.query_attempt(attempt, keys).await?.reason.as_deref() {
            Some("unknown_hold") => Ok(None),
            Some("record_exists") => self.require_attempt(attempt).await.map(Some),
            status => bail!("the query for attempt {attempt} has the unexpected result {status:?}"),
        }
    }

    /// The height of a block that was not final before this call. No node can fake it with an old answer.
    pub async fn prove_current_height(&self, keys: &SenderKeys) -> Result<Height> {
        Ok(self.query_attempt(0, keys).await?.height)
    }

    /// The receipt of a new order that changes nothing. Its reason says whether the record of `attempt` exists.
    async fn query_attempt(&self, attempt: u32, keys: &SenderKeys) -> Result<ReceiptView> {
        let (from, hold_reference) = (self.get_lowest_sender(), self.batch.derive_record_id(attempt));
        let order = self.build_order(from, Action::Void { hold_reference }, self.client.select_creation_time().await?);
        require_receipt(self.client.send_payment(&order, keys.get_key(from)).await)
    }

    async fn require_attempt(&self, attempt: u32) -> Result<u64> {
        self.find_attempt(attempt).await?.with_context(|| format!("no node supplies the record of attempt {attempt}"))
    }

    /// Each sender that needs a record of `attempt`, with that record's creation time. Fails if one is of another file.
    async fn find_records(&self, attempt: u32) -> Result<Vec<(AccountId, Option<u64>)>> {
        let (reference, sender_count) =
            (self.batch.derive_record_id(attempt), if attempt == 0 { usize::MAX } else { 1 });
        let ids: Vec<_> = self.senders.iter().take(sender_count).map(|&from| PaymentId { from, reference }).collect();
        let records = self.client.find_batch_records(&ids).await?;
        records.iter().flatten().try_for_each(|record| self.batch.check_digest(record.from, record.digest))?;
        Ok(ids.iter().zip(records).map(|(id, record)| (id.from, record.map(|record| record.created_ms))).collect())
    }

    fn build_order(&self, from: AccountId, action: Action, created_ms: u64) -> Payment {
        let order = Payment::new(from, build_reference(created_ms, rand::random()), action);
        Payment { deadline_ms: self.batch.get_deadline_ms(), ..order }
    }

    /// An order from the minute after the upgrade gets no proof of absence, so an attempt starts later than that.
    async fn select_creation_time(&self) -> Result<u64> {
        let created_ms = self.client.select_creation_time().await?;
        let carry_end_ms = self.client.find_carry_end_ms().await?;
        if carry_end_ms > created_ms {
            tokio::time::sleep(UPGRADE_WAIT).await;
        }
        Ok(created_ms.max(carry_end_ms))
    }
}

fn require_receipt(outcome: TransactionOutcome) -> Result<ReceiptView> {
    match outcome {
        TransactionOutcome::Executed(receipt) if receipt.reason.as_deref() == Some("deadline_passed") => bail!(
            "the batch is over {MAX_BATCH_AGE_DAYS} days old, so the ledger may have forgotten it. Check its rows in the \
             senders' statements"
        ),
        TransactionOutcome::Executed(receipt) => Ok(receipt),
        TransactionOutcome::Unknown { reason } => bail!("cannot use the batch's record: {reason}"),
        outcome => bail!("cannot use the batch's record: its order has the outcome {outcome:?}"),
    }
}
