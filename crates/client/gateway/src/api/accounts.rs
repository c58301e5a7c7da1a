//! The settlement accounts' verified entries, as JSON, camt.054 and camt.053, and the gateway's status.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::HeaderValue;
use axum::response::Response;
use qledger_schema::{BalanceView, Direction, StatementEntry};
use qledger_types::{AccountId, Reference};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Query, SharedGateway, build_xml_response};
use crate::commitment::Commitment;
use crate::error::{ErrorCode, GatewayError};
use crate::gateway::{Account, Gateway, list_history_requirements};
use crate::instruction::{Instruction, format_time, get_clock_ms, parse_time};
use crate::iso20022::{StatementPage, write_notification, write_statement};
use crate::record::{LedgerReceipt, Record, Stage};

const PAGE_ENTRY_COUNT: u64 = 1000;
/// A page number of ISO 20022 has five digits.
const MAX_PAGE_COUNT: u64 = 99_999;
const INDEX_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, ToSchema)]
pub struct Entry {
    /// Counts the account's entries from 1, without a gap.
    number: u64,
    direction: Direction,
    amount: String,
    /// After this entry.
    balance: String,
    /// The ledger's name for it, such as `transfer` or `fund`.
    operation: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    counterparty_account: Option<AccountId>,
    #[schema(value_type = String)]
    reference: Reference,
    receipt: LedgerReceipt,
    /// This, `instruction` and `commitment` are absent if the entry has no payment in the journal.
    #[serde(skip_serializing_if = "Option::is_none")]
    payer_bic: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    instruction: Option<Instruction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    commitment: Option<Commitment>,
}

#[derive(Serialize, ToSchema)]
pub struct EntryPage {
    currency: String,
    account: AccountId,
    entries: Vec<Entry>,
    /// The `after_entry` of the next page.
    last_entry: u64,
}

impl EntryPage {
    pub fn new(account: &Account, entries: Vec<(StatementEntry, Option<Record>)>, last_entry: u64) -> Self {
        let build_entry = |(entry, record): (StatementEntry, Option<Record>)| {
            let commitment = record.as_ref().and_then(Commitment::from_record);
            let reference = record.as_ref().map_or(entry.reference, |record| record.reference);
            let (payer_bic, instruction) = record.map(|record| (record.payer_bic, record.instruction)).unzip();
            Entry {
                number: entry.entry,
                direction: entry.direction,
                amount: account.format_amount(entry.amount.0),
                balance: account.format_amount(entry.balance.0),
                operation: entry.operation.to_string(),
                counterparty_account: entry.counterparty,
                reference,
                receipt: LedgerReceipt::from_entry(&entry),
                payer_bic,
                instruction,
                commitment,
            }
        };
        Self {
            currency: account.currency.clone(),
            account: account.id,
            entries: entries.into_iter().map(build_entry).collect(),
            last_entry,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct AccountStatus {
    pub currency: String,
    account: AccountId,
    /// The last verified balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance: Option<String>,
    pub is_balance_low: bool,
    indexed_entry: u64,
    /// Why the last read of the account failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

impl AccountStatus {
    pub fn new(account: &Account) -> Self {
        let progress = account.progress.borrow();
        Self {
            currency: account.currency.clone(),
            account: account.id,
            balance: progress.balance.map(|balance| account.format_amount(balance)),
            is_balance_low: progress.balance.zip(account.low_balance).is_some_and(|(balance, limit)| balance < limit),
            indexed_entry: progress.indexed_entry,
            error: progress.last_error.clone(),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct GatewayStatus {
    bic: String,
    accounts: Vec<AccountStatus>,
    /// Whether new payments are preceded by fences, as for a lifetime and a minute after a start.
    is_fencing: bool,
    awaiting_approval_count: u64,
    queued_count: u64,
    submitted_count: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The last entry that the caller has. The default is 0.
    after_entry: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The start of the period, inclusive, in RFC 3339.
    from: String,
    /// The end of the period, exclusive. It must have passed.
    to: String,
    /// Counts from 1, which is the default.
    #[param(value_type = Option<u32>)]
    page: Option<std::num::NonZeroU32>,
}

fn find_account<'a>(gateway: &'a Gateway, currency: &str) -> Result<&'a Account, GatewayError> {
    let account = gateway.accounts.iter().find(|account| account.currency == currency);
    account
        .ok_or_else(|| ErrorCode::NotFound.build_error(format!("the bank has no account in currency {currency:.10?}")))
}

fn check_indexed(account: &Account, after_entry: u64) -> Result<(), GatewayError> {
    let build_error = || {
        ErrorCode::NotFound
            .build_error(format!("the journal has no entry up to start_after_entry, {}", account.start_after_entry))
    };
    (after_entry >= account.start_after_entry).then_some(()).ok_or_else(build_error)
}

/// Also returns the `after_entry` of the next page.
async fn load_page(
    gateway: &Gateway,
    account: &Account,
    query: PageQuery,
) -> Result<(Vec<(StatementEntry, Option<Record>)>, u64), GatewayError> {
    let (id, after_entry) = (account.id, query.after_entry.unwrap_or(account.start_after_entry));
    check_indexed(account, after_entry)?;
    let last_entry = after_entry.saturating_add(PAGE_ENTRY_COUNT);
    let entries = gateway.journal.run_read(move |database| database.list_entries(id, after_entry, last_entry)).await?;
    let last_entry = entries.last().map_or(after_entry, |(entry, _)| entry.entry);
    Ok((entries, last_entry))
}

/// Up to 1,000 verified entries, with their payments.
#[utoipa::path(get, path = "/v1/accounts/{currency}/entries", tag = "accounts", params(("currency" = String, Path), PageQuery), responses(
    (status = 200, description = "The entries", body = EntryPage),
    (status = "default", description = "An error", body = GatewayError),
))]
pub async fn list_entries(
    State(gateway): SharedGateway,
    Path(currency): Path<String>,
    Query(query): Query<PageQuery>,
) -> Result<Json<EntryPage>, GatewayError> {
    let account = find_account(&gateway, &currency)?;
    let (entries, last_entry) = load_page(&gateway, account, query).await?;
    Ok(Json(EntryPage::new(account, entries, last_entry)))
}

/// Up to 1,000 verified entries. The header `Last-Entry` is the `after_entry` of the next page.
#[utoipa::path(get, path = "/v1/accounts/{currency}/notification", tag = "iso20022", params(("currency" = String, Path), PageQuery), responses(
    (status = 200, description = "A camt.054.001.08", body = String, content_type = "application/xml"),
    (status = "default", description = "An error", body = GatewayError),
))]
pub async fn get_notification(
    State(gateway): SharedGateway,
    Path(currency): Path<String>,
    Query(query): Query<PageQuery>,
) -> Result<Response, GatewayError> {
    let account = find_account(&gateway, &currency)?;
    let (entries, last_entry) = load_page(&gateway, account, query).await?;
    let mut response = build_xml_response(write_notification(&gateway.bic, account, &entries));
    response.headers_mut().insert("last-entry", HeaderValue::from(last_entry));
    Ok(response)
}

/// The proved balance and entry count just before `time_ms`.
async fn fetch_balance(gateway: &Gateway, account: &Account, time_ms: u64) -> Result<BalanceView, GatewayError> {
    let client = &gateway.client;
    let height = if time_ms <= client.get_genesis().time_ms { 0 } else { client.find_height(time_ms - 1).await? };
    Ok(client.get_balance_at(account.id, height).await?)
}

/// One page of the statement of a period, with up to 1,000 entries between proved balances.
#[utoipa::path(get, path = "/v1/accounts/{currency}/statement", tag = "iso20022", params(("currency" = String, Path), StatementQuery), responses(
    (status = 200, description = "A camt.053.001.08", body = String, content_type = "application/xml"),
    (status = "default", description = "An error", body = GatewayError),
))]
pub async fn get_statement(
    State(gateway): SharedGateway,
    Path(currency): Path<String>,
    Query(query): Query<StatementQuery>,
) -> Result<Response, GatewayError> {
    let account = find_account(&gateway, &currency)?;
    let parse_bound = |name, text| parse_time(name, text).map_err(|error| ErrorCode::InvalidRequest.build_error(error));
    let (from_ms, to_ms, now_ms) = (parse_bound("from", &query.from)?, parse_bound("to", &query.to)?, get_clock_ms());
    if from_ms >= to_ms || to_ms > now_ms {
        return Err(ErrorCode::InvalidRequest
            .build_error(format!("to must be after from, and not after {}", format_time(now_ms))));
    }
    let (opening, closing) =
        tokio::try_join!(fetch_balance(&gateway, account, from_ms), fetch_balance(&gateway, account, to_ms))?;
    let page_count = (closing.entry_count - opening.entry_count).div_ceil(PAGE_ENTRY_COUNT).max(1);
    if page_count > MAX_PAGE_COUNT {
        return Err(ErrorCode::TooLarge
            .build_error(format!("the period has {page_count} pages, expected at most {MAX_PAGE_COUNT}")));
    }
    let page_number = query.page.map_or(1, |page| u64::from(page.get()));
    if page_number > page_count {
        return Err(
            ErrorCode::NotFound.build_error(format!("page is {page_number}, but the statement has {page_count} pages"))
        );
    }
    let (id, after_entry) = (account.id, opening.entry_count + (page_number - 1) * PAGE_ENTRY_COUNT);
    let last_entry = closing.entry_count.min(after_entry + PAGE_ENTRY_COUNT);
    check_indexed(account, after_entry)?;
    let mut progress = account.progress.subscribe();
    let _ = tokio::time::timeout(INDEX_TIMEOUT, progress.wait_for(|progress| progress.indexed_entry >= last_entry))
        .await
        .map(drop);
    let entries = gateway.journal.run_read(move |database| database.list_entries(id, after_entry, last_entry)).await?;
    if entries.len() as u64 != last_entry - after_entry {
        return Err(ErrorCode::Unavailable.build_error(format!("the journal has not yet indexed entry {last_entry}")));
    }
    let revert_entry = |entry: &StatementEntry| match entry.direction {
        Direction::Debit => entry.balance.0 + entry.amount.0,
        Direction::Credit => entry.balance.0 - entry.amount.0,
    };
    let page = StatementPage {
        period_ms: from_ms..to_ms,
        page_number,
        is_last: page_number == page_count,
        opening_balance: entries.first().map_or(opening.balance.0, |(entry, _)| revert_entry(entry)),
        closing_balance: entries.last().map_or(closing.balance.0, |(entry, _)| entry.balance.0),
        entries,
    };
    Ok(build_xml_response(write_statement(&gateway.bic, account, &page)))
}

/// Has status 503 while the gateway cannot take new payments.
#[utoipa::path(get, path = "/v1/status", tag = "accounts", responses(
    (status = 200, description = "The gateway takes payments", body = GatewayStatus),
    (status = "default", description = "Why it does not", body = GatewayError),
))]
pub async fn get_status(State(gateway): SharedGateway) -> Result<Json<GatewayStatus>, GatewayError> {
    let (history, bic) = (list_history_requirements(&gateway.accounts), gateway.bic.clone());
    let accounts = gateway.accounts.iter().map(AccountStatus::new).collect();
    let status = gateway.journal.run_read(move |database| {
        if let Some(gap) = database.find_history_gap(&history)?.or(database.describe_missing_marker(&history)?) {
            return Ok(Err(ErrorCode::Unavailable.build_error(gap)));
        }
        Ok(Ok(GatewayStatus {
            bic,
            accounts,
            is_fencing: database.is_fencing(&history)?,
            awaiting_approval_count: database.count_payments(Stage::AwaitingApproval)?,
            queued_count: database.count_payments(Stage::Queued)?,
            submitted_count: database.count_payments(Stage::Submitted)?,
        }))
    });
    status.await?.map(Json)
}
