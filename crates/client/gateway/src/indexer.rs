//! Copies each settlement account's verified statement into the journal. That copy feeds the reports and webhooks,
//! and shows which ids are paid after the journal's own records were lost.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_schema::Direction;
use qledger_types::{Asset, AssetId, Height};

use crate::fence::to_payment_reference;
use crate::gateway::{Account, Gateway, list_history_requirements, repeat_step};
use crate::journal::{Cursor, Database, EncodedPage};

const PAGE_ENTRY_COUNT: usize = 8192;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const INDEX_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct AccountProgress {
    /// The account's entry count in the first block that this process read from after its start.
    start_entry_count: Option<u64>,
    pub indexed_entry: u64,
    /// The entries up to `indexed_entry` include all those up to this height.
    indexed_height: Height,
    pub balance: Option<u64>,
    pub last_error: Option<String>,
}

impl AccountProgress {
    pub fn get_required_entry(&self) -> Result<u64, String> {
        let default_cause = "no node has supplied a block from after the gateway's start";
        let build_cause = || self.last_error.clone().unwrap_or_else(|| default_cause.into());
        self.start_entry_count.map(|entry_count| entry_count.max(self.indexed_entry)).ok_or_else(build_cause)
    }
}

pub async fn follow_statement(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    repeat_step("index the statement", POLL_INTERVAL, || async move {
        let result = index_page(gateway, account).await;
        account
            .progress
            .send_modify(|progress| progress.last_error = result.as_ref().err().map(|error| format!("{error:#}")));
        result
    })
    .await;
}

/// Runs `work` in one transaction, once the journal has the entries of every block that the client has verified.
pub async fn run_on_current_journal<T: Send + 'static>(
    gateway: &Gateway,
    work: impl FnOnce(&mut Database) -> Result<T> + Send + 'static,
) -> Result<T> {
    let height = gateway.client.get_verified_height();
    for account in gateway.accounts.iter() {
        let mut progress = account.progress.subscribe();
        let result =
            tokio::time::timeout(INDEX_TIMEOUT, progress.wait_for(|progress| progress.indexed_height >= height));
        result.await.map(drop).with_context(|| {
            format!("the journal lacks the entries of account {} up to height {height}", account.id)
        })?;
    }
    let history = list_history_requirements(&gateway.accounts);
    let run_work = move |database: &mut Database| match database.find_history_gap(&history)? {
        Some(gap) => Ok(Err(anyhow::anyhow!(gap))),
        None => work(database).map(Ok),
    };
    gateway.journal.run_write(run_work).await?
}

/// The directory's code and decimals must be those of the account's asset. Otherwise an amount would be paid in another
/// currency or scale. An asset's code and scale never change, so one successful check suffices.
async fn check_asset(gateway: &Gateway, account: &Account, asset_id: AssetId) -> Result<()> {
    let (Account { id, currency, decimal_count, .. }, membership) = (account, gateway.client.get_membership().await?);
    match membership.rules.as_ref().and_then(|rules| rules.assets.get(usize::from(asset_id))) {
        Some(Asset { code, scale, .. }) => ensure!(
            (code, scale) == (currency, decimal_count),
            "the directory has {currency} with {decimal_count} decimals, but account {id} holds {code} with scale {scale}"
        ),
        None => ensure!(
            asset_id == 0 && gateway.directory.currencies.len() == 1,
            "the directory has {} currencies, but asset {asset_id} of account {id} has no code on the ledger",
            gateway.directory.currencies.len()
        ),
    }
    Ok(())
}

/// Returns whether more entries exist.
async fn index_page(gateway: &Gateway, account: &Account) -> Result<bool> {
    let (id, start_after_entry) = (account.id, account.start_after_entry);
    let view = gateway.client.get_account(id).await?;
    let key = account.key.get_public_key();
    ensure!(view.key == key, "the configured key is {key}, but account {id} has key {}", view.key);
    ensure!(
        start_after_entry <= view.entry_count,
        "start_after_entry is {start_after_entry}, but account {id} has {} entries",
        view.entry_count
    );
    gateway.client.require_order_rules().await?;
    // A stale node proves an old state, which lacks the payments that a restored journal has lost.
    let needs_start_count = account.progress.borrow().start_entry_count.is_none();
    if needs_start_count {
        check_asset(gateway, account, view.asset).await?;
    }
    let is_first_recent_view =
        needs_start_count && gateway.client.get_header(view.height).await?.time_ms >= gateway.start_time_ms;
    account.progress.send_modify(|progress| {
        if is_first_recent_view {
            progress.start_entry_count = Some(view.entry_count);
        }
        progress.balance = Some(view.balance.0);
    });
    let mut indexed_entry =
        gateway.journal.run_read(move |database| database.load_cursor(id, Cursor::IndexedEntry)).await?;
    let (mut entry_count, mut height) = (view.entry_count, view.height);
    let mut page_end = None;
    if indexed_entry < entry_count {
        // The head is at least as high as `view`, so a second read barrier would add nothing.
        let client = gateway.client.with_stale_reads();
        let page = client.get_statement(id, indexed_entry.max(start_after_entry), PAGE_ENTRY_COUNT).await?;
        (entry_count, height) = (page.entry_count, page.height);
        page_end = page.entries.last().map(|entry| (entry.entry, entry.height - 1));
        let credits = page.entries.iter().filter(|entry| entry.direction == Direction::Credit);
        let references = Vec::from_iter(credits.map(|entry| to_payment_reference(entry.reference)));
        let records = gateway.journal.run_read(|database| database.load_records(references)).await?;
        let page = tokio::task::spawn_blocking(move || EncodedPage::new(id, &page.entries, records)).await?;
        indexed_entry =
            gateway.journal.run_write(move |database| database.append_entries(id, start_after_entry, page)).await?;
    }
    let complete_heights = page_end.into_iter().chain([(entry_count, height)]);
    let complete_height = complete_heights.filter(|(entry, _)| indexed_entry >= *entry).map(|(_, height)| height).max();
    account.progress.send_modify(|progress| {
        progress.indexed_entry = progress.indexed_entry.max(indexed_entry);
        progress.indexed_height = progress.indexed_height.max(complete_height.unwrap_or(0));
    });
    Ok(indexed_entry < entry_count)
}
