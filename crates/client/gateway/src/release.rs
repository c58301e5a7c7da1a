//! Held payments, which wait for a second approver or for funds. A held payment has no order: its release creates one.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use qledger_client::{Payment, TransactionOutcome};
use qledger_types::{AccountId, Action, Reference};

use crate::error::{ErrorCode, GatewayError};
use crate::fence::select_result;
use crate::gateway::{Account, Gateway, list_history_requirements, repeat_step};
use crate::instruction::get_clock_ms;
use crate::journal::{Cursor, Database, HistoryRequirement};
use crate::reason::{self, Reason};
use crate::record::{Record, Stage};

const APPROVAL_TIMEOUT_MS: u64 = 24 * 3_600_000;
pub const MAX_RELEASE_COUNT: usize = 2048;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A proof of absence exists once the floor has passed the order's whole second (V42).
const PROBE_LAG_MS: u64 = 2000;

/// When a held payment is cancelled. The journal stores it once, at the admission.
pub fn compute_expiry_ms(record: &Record) -> u64 {
    record.deadline_ms.unwrap_or(record.stage_time_ms + APPROVAL_TIMEOUT_MS)
}

/// Submits held `records`, or with a `cancel_reason` their cancels. A restored journal may hold a payment that was
/// released after the backup: the statement shows its settlement or cancel, and otherwise its marker gives the same order.
fn release_records(
    database: &mut Database,
    history: &[HistoryRequirement],
    mut records: Vec<Record>,
) -> Result<Vec<Record>> {
    if let Some(gap) = database.find_history_gap(history)? {
        anyhow::bail!("the gateway cannot yet exclude that a held payment was paid: {gap}");
    }
    let (debits, now_ms) = (database.list_debits(records.iter().map(|record| record.reference))?, get_clock_ms());
    for record in &mut records {
        (record.stage, record.stage_time_ms, record.needs_marker) = (Stage::Submitted, now_ms, true);
        if let Some((account, entry)) = debits.get(&record.reference).and_then(|debits| select_result(debits)) {
            record.adopt_debit(*account, entry);
        }
    }
    database.store_records(&records).map(|()| records)
}

/// Approves a payment, or with `refusal` declines it. A repeat by the same approver has no effect.
pub async fn review_payment(
    gateway: &Gateway,
    reference: Reference,
    approver: String,
    refusal: Option<Reason>,
) -> Result<Record, GatewayError> {
    let history = list_history_requirements(&gateway.accounts);
    let review = move |database: &mut Database| {
        let Some(mut record) = database.load_record(reference)? else {
            return Ok(Err(ErrorCode::NotFound.build_error("the journal has no payment with this id")));
        };
        if record.stage != Stage::AwaitingApproval {
            let is_declined = record.cancel_reason.as_ref().is_some_and(|reason| reason.code == reason::CANCELLED);
            let is_repeat = record.approver == Some(approver) && is_declined == refusal.is_some();
            let error = ErrorCode::NotAwaitingApproval
                .build_error("the payment needs no approval, is expired, or has been reviewed");
            return Ok(is_repeat.then_some(record).ok_or(error));
        }
        (record.approver, record.cancel_reason) = (Some(approver), refusal);
        if record.cancel_reason.is_none() && record.deadline_ms.is_some() {
            record.stage = Stage::Queued;
            return database.store_records([&record]).map(|()| Ok(record));
        }
        Ok(Ok(release_records(database, &history, vec![record])?.remove(0)))
    };
    gateway.journal.run_write(review).await?
}

pub async fn serve_queue(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    let id = account.id;
    repeat_step("release held payments", POLL_INTERVAL, || async move {
        let mut records = release_selected(gateway, list_expired).await?;
        if records.is_empty() {
            records = release_selected(gateway, move |database| list_decided_head(database, id)).await?;
        }
        if records.is_empty() {
            records = release_funded(gateway, account).await?;
        }
        let has_more_work = !records.is_empty();
        for record in records.into_iter().filter(|record| record.stage == Stage::Submitted) {
            drop(gateway.settlement.start_attempt(record));
        }
        Ok(has_more_work)
    })
    .await;
}

fn list_expired(database: &mut Database) -> Result<Vec<Record>> {
    let mut records = database.list_expired(Stage::Queued, get_clock_ms(), MAX_RELEASE_COUNT)?;
    records.extend(database.list_expired(Stage::AwaitingApproval, get_clock_ms(), MAX_RELEASE_COUNT)?);
    for record in &mut records {
        record.cancel_reason = Some(if compute_expiry_ms(record) <= record.stage_time_ms {
            Reason::new(reason::DEADLINE_PASSED, "the deadline had passed when the payment arrived")
        } else if record.stage == Stage::Queued {
            Reason::new(reason::INSUFFICIENT_FUNDS, "the deadline passed while the payment waited for funds")
        } else {
            Reason::new(reason::DEADLINE_PASSED, "the payment was not approved in time")
        });
    }
    Ok(records)
}

/// The head of a restored queue needs no funds if the statement has its result.
fn list_decided_head(database: &mut Database, id: AccountId) -> Result<Vec<Record>> {
    let mut records = database.list_held(Stage::Queued, id, 1)?;
    let debits = database.list_debits(records.iter().map(|record| record.reference))?;
    records.retain(|record| debits.get(&record.reference).is_some_and(|debits| select_result(debits).is_some()));
    Ok(records)
}

async fn release_selected(
    gateway: &Gateway,
    select: impl Fn(&mut Database) -> Result<Vec<Record>> + Copy + Send + 'static,
) -> Result<Vec<Record>> {
    // An idle gateway takes no write lock.
    if gateway.journal.run_read(select).await?.is_empty() {
        return Ok(Vec::new());
    }
    let history = list_history_requirements(&gateway.accounts);
    gateway
        .journal
        .run_write(move |database| select(database).and_then(|records| release_records(database, &history, records)))
        .await
}

/// What an account's queue may spend, until its next release.
#[derive(Clone, Copy)]
pub struct Funds {
    release_number: u64,
    pub available_amount: u128,
}

/// A submitted order stays pending while no node has its proof of absence. Once the floor has passed it, it must not
/// reserve the queue's funds. No header has the floor, so the expiry of a recent order that is never sent proves it.
pub async fn follow_floor(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    let (client, id) = (&gateway.client, account.id);
    repeat_step("prove the ledger's floor", PROBE_INTERVAL, || async move {
        if gateway.journal.run_read(move |database| database.list_held(Stage::Queued, id, 1)).await?.is_empty() {
            return Ok(false);
        }
        let lifetime_ms = client.get_membership().await?.rules.as_ref().map_or(0, |rules| rules.max_lifetime_ms);
        // The upgrade sets the floor, and no proof of absence covers the minute after it (V35).
        account.floor_ms.fetch_max(client.get_upgrade_time_ms().unwrap_or(0), Ordering::SeqCst);
        let probe_ms = client.get_latest_header().await?.time_ms.saturating_sub(u64::from(lifetime_ms) + PROBE_LAG_MS);
        let times_ms = account.floor_ms.load(Ordering::SeqCst)..=probe_ms;
        if gateway.journal.run_read(move |database| database.sum_submitted(id, times_ms)).await? > 0
            && client.find_outcome(&Payment::generate(id, Action::Cancel, probe_ms)).await?
                == Some(TransactionOutcome::Expired)
        {
            account.floor_ms.fetch_max(probe_ms + 1, Ordering::SeqCst);
        }
        Ok(false)
    })
    .await;
}

pub async fn fetch_funds(gateway: &Gateway, account: &Account) -> Result<Funds> {
    let (id, floor_ms) = (account.id, account.floor_ms.load(Ordering::SeqCst));
    let read_journal = move |database: &mut Database| {
        Ok((database.load_cursor(id, Cursor::QueueRelease)?, database.sum_submitted(id, floor_ms..=u64::MAX)?))
    };
    let (release_number, submitted_amount) = gateway.journal.run_read(read_journal).await?;
    // The balance is read second, so an order that settles in between counts twice, and never not at all. That read is
    // linearizable, so it also has the settlements that another instance has journaled.
    let spendable_amount = gateway.client.get_account(id).await?.compute_spendable_amount(get_clock_ms());
    Ok(Funds { release_number, available_amount: u128::from(spendable_amount).saturating_sub(submitted_amount) })
}

/// Releases the records that `select` takes from the head of the queue. Returns `None` if another release has spent `funds`.
pub async fn release_queued(
    gateway: &Gateway,
    id: AccountId,
    funds: Funds,
    select: impl FnOnce(Vec<Record>) -> Vec<Record> + Send + 'static,
) -> Result<Option<Vec<Record>>> {
    let history = list_history_requirements(&gateway.accounts);
    let release = move |database: &mut Database| {
        if database.load_cursor(id, Cursor::QueueRelease)? != funds.release_number {
            return Ok(None);
        }
        database.advance_cursor(id, Cursor::QueueRelease, funds.release_number + 1)?;
        let records = select(database.list_held(Stage::Queued, id, MAX_RELEASE_COUNT)?);
        release_records(database, &history, records).map(Some)
    };
    gateway.journal.run_write(release).await
}

/// Releases the head of the queue as far as the spendable amount covers it. No payment passes one that is ahead of it.
async fn release_funded(gateway: &Gateway, account: &Account) -> Result<Vec<Record>> {
    let id = account.id;
    let Some(head) = gateway.journal.run_read(move |database| database.list_held(Stage::Queued, id, 1)).await?.pop()
    else {
        return Ok(Vec::new());
    };
    let funds @ Funds { mut available_amount, .. } = fetch_funds(gateway, account).await?;
    if head.get_amount() > available_amount {
        return Ok(Vec::new());
    }
    let reserve_funds = move |record: Record| {
        available_amount = available_amount.checked_sub(record.get_amount())?;
        Some(record)
    };
    let select = move |queue: Vec<Record>| queue.into_iter().map_while(reserve_funds).collect();
    Ok(release_queued(gateway, id, funds, select).await?.unwrap_or_default())
}
