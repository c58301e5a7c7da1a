//! Accounts and their statements.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use qledger_schema::{
    AccountAbsence, AccountProof, AccountView, Amount, CreditProof, ErrorCode, SlotProof, StatementEntry,
    StatementPage, SupplyView,
};
use qledger_state::AccountRead;
use qledger_storage::{Ledger, LocatedReceipt, StorageError};
use qledger_types::{AccountId, Height};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::build_history_error;
use super::concealment::{build_state_proof, certify_read};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query};
use crate::member::Caller;

const DEFAULT_STATEMENT_LIMIT: usize = 100;
const MAX_STATEMENT_LIMIT: usize = 50_000;
const CSV_COLUMNS: [&str; 12] = [
    "entry",
    "height",
    "index",
    "time_ms",
    "id",
    "reference",
    "kind",
    "direction",
    "counterparty",
    "amount",
    "balance",
    "operation",
];

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct AccountQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// Include the proof against the state root, or for a member's token a read certificate.
    proof: bool,
}

/// Get an account
#[utoipa::path(get, path = "/v1/accounts/{id}", params(("id" = u32, Path), AccountQuery),
    responses((status = 200, description = "The account at the latest finalized height", body = AccountView)))]
pub async fn get_account(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> ApiResult<Json<AccountView>> {
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    if caller.require_accounts(&ledger, &[id])?.is_none() || !query.proof {
        return read_account(&context, &ledger, id, query.proof).await.map(Json);
    }
    let mut read = ledger.get_state().read_account(id, true).map_err(StorageError::from)?;
    let (account, slots) = (read.proof.take().map(|proof| (id, proof)), Vec::from_iter(read.credit_proof.take()));
    let proof = build_state_proof(&read.summary, account, slots)?;
    let view = build_view(&context, &ledger, id, read, false).await?;
    Ok(Json(AccountView { certificate: Some(certify_read(&context, &caller.member, proof).await?), ..view }))
}

pub(super) async fn read_account(
    context: &Context,
    ledger: &Ledger,
    id: AccountId,
    with_proof: bool,
) -> ApiResult<AccountView> {
    // The state is in memory, but may be one height ahead of what is durable. Waiting for that height here, instead of
    // in `Ledger::read_account`, blocks no thread.
    let read = ledger.get_state().read_account(id, with_proof).map_err(StorageError::from)?;
    build_view(context, ledger, id, read, with_proof).await
}

async fn build_view(
    context: &Context,
    ledger: &Ledger,
    id: AccountId,
    read: AccountRead,
    with_proof: bool,
) -> ApiResult<AccountView> {
    let (height, window_root) = (read.summary.height, read.summary.auxiliary_root);
    let Some(account) = read.account else {
        refuse_absent_account(context, ledger, id).await?;
        // A block opened the account between the two reads. Accounts are never removed, so this repeats only once.
        return Box::pin(read_account(context, ledger, id, with_proof)).await;
    };
    context.require_height(ledger, height).await?;
    let credit = read.credit_proof.zip(read.summary.auxiliary).map(|((slot_index, proof), auxiliary)| {
        let state = SupplyView::new(height, read.summary.accounts_root, auxiliary);
        Box::new(CreditProof { state, slot: SlotProof::new(slot_index, proof) })
    });
    let proof = read.proof.map(|proof| AccountProof { accounts: proof.into(), window_root, credit });
    Ok(AccountView {
        held: Some(Amount(read.held)),
        credit: read.credit.map(Into::into),
        ..AccountView::new(id, height, &account, proof)
    })
}

/// Fails with a proof of absence, unless account `id` exists.
async fn refuse_absent_account(context: &Context, ledger: &Ledger, id: AccountId) -> ApiResult<()> {
    let read = ledger.get_state().read_account(0, true).map_err(StorageError::from)?;
    let (height, account_count) = (read.summary.height, read.summary.account_count);
    if u64::from(id) < account_count {
        return Ok(());
    }
    context.require_height(ledger, height).await?;
    let message = format!("account {id} does not exist at height {height}, which has {account_count} accounts");
    let mut error = ApiError::new(ErrorCode::NotFound, message);
    let proof = read.proof.map(|proof| AccountProof {
        accounts: proof.into(),
        window_root: read.summary.auxiliary_root,
        credit: None,
    });
    error.0.absence = proof.map(|proof| Box::new(AccountAbsence { height, proof }));
    Err(error)
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StatementFormat {
    #[default]
    Json,
    Csv,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct StatementQuery {
    /// Answer locally, from this finalized height or a later one. Without it the read is linearizable.
    min_height: Option<Height>,
    /// Start after this entry number. The first entry is 1.
    after_entry: u64,
    /// The page size: 100 by default, at most 50,000.
    #[param(minimum = 1, maximum = 50_000)]
    limit: Option<usize>,
    #[param(inline)]
    format: StatementFormat,
}

/// Get a page of an account's statement
///
/// With `format=csv`, the `Qledger-Next-After-Entry` header is present on every page but the last.
#[utoipa::path(get, path = "/v1/accounts/{id}/statement", params(("id" = u32, Path), StatementQuery),
    responses((status = 200, description = "Settled transactions, oldest first, without a gap",
        content((StatementPage = "application/json"), (String = "text/csv")))))]
pub async fn get_statement(
    State(context): State<Arc<Context>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<AccountId>,
    Query(query): Query<StatementQuery>,
) -> ApiResult<Response> {
    let limit = query.limit.unwrap_or(DEFAULT_STATEMENT_LIMIT);
    if !(1..=MAX_STATEMENT_LIMIT).contains(&limit) {
        return Err(ApiError::from_request(format!("limit is {limit}, expected 1 to {MAX_STATEMENT_LIMIT}")));
    }
    let ledger = context.get_ledger_for_read(query.min_height).await?;
    caller.require_accounts(&ledger, &[id])?;
    let account = read_account(&context, &ledger, id, false).await?;
    let build_response = move |ledger: &Ledger| {
        let page = read_statement(ledger, &account, query.after_entry, limit)?;
        match query.format {
            StatementFormat::Json => Ok(Json(page).into_response()),
            StatementFormat::Csv => build_csv_response(&page),
        }
    };
    context.read_history(&context.statement_workers, ledger, build_response).await
}

fn read_statement(ledger: &Ledger, account: &AccountView, after_entry: u64, limit: usize) -> ApiResult<StatementPage> {
    let AccountView { id, height, entry_count, .. } = *account;
    let expected_count = entry_count.saturating_sub(after_entry).min(limit as u64) as usize;
    let mut entries: Vec<StatementEntry> = Vec::with_capacity(expected_count);
    if expected_count > 0 {
        let stored_entries = ledger.read_statement(id, after_entry + 1, expected_count)?.entries;
        let first_stored = stored_entries.first().map(|entry| entry.entry_count);
        // A page ends before any gap in this node's history, so that it never hides one.
        for (stored, _) in
            stored_entries.iter().zip(after_entry + 1..).take_while(|(stored, n)| stored.entry_count == *n)
        {
            let LocatedReceipt { height, index, receipt } = stored.located;
            let time_ms = match entries.last().filter(|last| last.height == height) {
                Some(last) => last.time_ms,
                None => {
                    let summary = ledger.get_block_summary(height)?;
                    summary.ok_or_else(|| build_history_error("block", height))?.block.header.time_ms
                }
            };
            entries.push(StatementEntry::new(id, height, index, time_ms, &receipt));
        }
        if entries.is_empty() {
            let next = first_stored.map_or_else(|| "none".into(), |entry| entry.to_string());
            let message = format!(
                "this node does not store entry {} of account {id} (next stored entry: {next}); ask an archive node",
                after_entry + 1
            );
            return Err(ApiError::new(ErrorCode::HistoryUnavailable, message));
        }
    }
    let next_after_entry = entries.last().map(|last| last.entry).filter(|last_entry| *last_entry < entry_count);
    Ok(StatementPage { account: id, height, entry_count, entries, next_after_entry })
}

fn build_csv_response(page: &StatementPage) -> ApiResult<Response> {
    // The header row is written explicitly, so that an empty page has one too.
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    writer.write_record(CSV_COLUMNS).map_err(ApiError::from_internal)?;
    page.entries.iter().try_for_each(|entry| writer.serialize(entry)).map_err(ApiError::from_internal)?;
    let next_page = page.next_after_entry.map(|entry| [("qledger-next-after-entry", entry)]);
    let body = writer.into_inner().map_err(ApiError::from_internal)?;
    Ok(([(CONTENT_TYPE, "text/csv")], [("qledger-height", page.height)], next_page, body).into_response())
}
