//! Finds out when payments no longer need [fences](crate::fence): once no order can settle that the journal may have lost.
//!
//! No journal signs a payment before the account's statement has the **journal marker**, a cancel with a fixed
//! reference. So a journal that finds none has no predecessor, and needs no fences until its next connection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use qledger_client::{Payment, TransactionOutcome};
use qledger_types::{AccountId, Action, MAX_CLOCK_SKEW_MS, Reference};

use crate::gateway::{Account, Gateway, list_history_requirements, repeat_step};
use crate::indexer::run_on_current_journal;
use crate::journal::{Cursor, Database};
use crate::marker::hash_reference;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

enum Step {
    None,
    SendMarker,
    WaitForExpiry { end_ms: u64 },
}

pub async fn exclude_earlier_orders(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    let (id, marker) = (account.id, hash_reference(b"qledger-gateway-journal-v1\0", &account.id.to_le_bytes()));
    repeat_step("exclude the orders of an earlier journal", POLL_INTERVAL, || async move {
        // An idle gateway takes no write lock.
        let is_excluded = move |database: &mut Database| {
            Ok(database.load_cursor(id, Cursor::EarlierOrdersExcluded)? >= database.load_earlier_orders_end()?)
        };
        if gateway.journal.run_read(is_excluded).await? {
            return Ok(false);
        }
        match select_step(gateway, account, marker).await? {
            Step::None => return Ok(false),
            Step::SendMarker => send_marker(gateway, account, marker).await?,
            Step::WaitForExpiry { end_ms } => wait_for_expiry(gateway, account, end_ms).await?,
        }
        Ok(true)
    })
    .await;
}

async fn select_step(gateway: &Gateway, account: &Account, marker: Reference) -> Result<Step> {
    let (id, is_partial, history) =
        (account.id, account.start_after_entry > 0, list_history_requirements(&gateway.accounts));
    let select = move |database: &mut Database| {
        if database.find_history_gap(&history)?.is_some() {
            return Ok(Step::None);
        }
        let end_ms = database.load_earlier_orders_end()?;
        let excluded_ms = database.load_cursor(id, Cursor::EarlierOrdersExcluded)?;
        if excluded_ms > 0 {
            return Ok(if excluded_ms < end_ms { Step::WaitForExpiry { end_ms } } else { Step::None });
        }
        if !database.list_debits([marker])?.is_empty() {
            return record_marker(database, id).map(|()| Step::None);
        }
        // The entries that `start_after_entry` omits may have a marker.
        database.advance_cursor(id, Cursor::FirstJournal, if is_partial { 0 } else { end_ms })?;
        Ok(Step::SendMarker)
    };
    gateway.journal.run_write(select).await
}

async fn send_marker(gateway: &Gateway, account: &Account, marker: Reference) -> Result<()> {
    let created_at_ms = Some(gateway.client.select_creation_time().await?);
    let payment = Payment { created_at_ms, ..Payment::new(account.id, marker, Action::Cancel) };
    let outcome = gateway.client.cancel_payment(&payment, Arc::clone(&account.key)).await;
    // A mismatch is the duplicate of an earlier marker.
    ensure!(
        matches!(outcome, TransactionOutcome::Cancelled(_) | TransactionOutcome::Mismatch(_)),
        "the journal marker's outcome is {outcome:?}"
    );
    let id = account.id;
    run_on_current_journal(gateway, move |database| record_marker(database, id)).await
}

fn record_marker(database: &mut Database, id: AccountId) -> Result<()> {
    let excluded_ms = database.load_cursor(id, Cursor::FirstJournal)?.max(1);
    database.advance_cursor(id, Cursor::EarlierOrdersExcluded, excluded_ms)
}

/// The probe is never sent. Its proof of absence shows that the floor has passed `end_ms`.
async fn wait_for_expiry(gateway: &Gateway, account: &Account, end_ms: u64) -> Result<()> {
    // No proof of absence covers the first minute after an upgrade (V35).
    let (id, created_ms) = (account.id, end_ms.max(gateway.client.select_creation_time().await? + MAX_CLOCK_SKEW_MS));
    tracing::info!(account = id, "new payments get fences until the orders from before this start have expired");
    let probe = Payment::generate(id, Action::Cancel, created_ms);
    while !matches!(gateway.client.find_outcome(&probe).await, Ok(Some(TransactionOutcome::Expired))) {
        tokio::time::sleep(PROBE_INTERVAL).await;
        // A later connection has made this wait too short, or the journal is a new one that needs its marker.
        if gateway.journal.run_read(Database::load_earlier_orders_end).await? != end_ms {
            return Ok(());
        }
    }
    run_on_current_journal(gateway, move |database| database.advance_cursor(id, Cursor::EarlierOrdersExcluded, end_ms))
        .await
}
