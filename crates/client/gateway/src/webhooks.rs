//! The gateway's calls to its bank's systems: acceptance of incoming payments, credits and alerts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_schema::Direction;
use serde::Serialize;

use crate::api::{AccountStatus, EntryPage, PaymentView};
use crate::config::{WebhookConfig, read_text};
use crate::gateway::{Gateway, repeat_step};
use crate::journal::Cursor;
use crate::peers::parse_verdicts;
use crate::record::Record;
use crate::tls::build_client_config;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1 << 20;
const DELIVERY_ENTRY_COUNT: u64 = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// It uses no proxy and follows no redirect, so a payment goes only to the configured host.
pub fn build_http_client(tls: rustls::ClientConfig) -> Result<reqwest::Client> {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    // Without the pings, a connection to a lost host would be reused until TCP gives it up.
    let builder =
        builder.http2_keep_alive_interval(Duration::from_secs(2)).http2_keep_alive_timeout(Duration::from_secs(3));
    Ok(builder
        .tls_backend_preconfigured(tls)
        .connect_timeout(Duration::from_secs(2))
        .timeout(REQUEST_TIMEOUT)
        .build()?)
}

/// Returns the body of a successful response.
pub async fn post_json(request: reqwest::RequestBuilder, value: &impl Serialize) -> Result<Vec<u8>> {
    let (mut response, mut body) = (request.json(value).send().await.map_err(reqwest::Error::without_url)?, Vec::new());
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= MAX_RESPONSE_BYTES, "the response exceeds {MAX_RESPONSE_BYTES} bytes");
    }
    ensure!(
        response.status().is_success(),
        "the response has status {}: {:?}",
        response.status(),
        String::from_utf8_lossy(&body[..body.len().min(300)])
    );
    Ok(body)
}

pub struct Webhooks {
    acceptance_url: Option<reqwest::Url>,
    credit_url: Option<reqwest::Url>,
    alert_url: Option<reqwest::Url>,
    token: Option<String>,
    client: reqwest::Client,
}

fn parse_url(name: &str, text: &Option<String>) -> Result<Option<reqwest::Url>> {
    let Some(text) = text else { return Ok(None) };
    let url = reqwest::Url::parse(text).with_context(|| format!("webhooks.{name} is no URL"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_loopback),
        "webhooks.{name} must use https, except on loopback"
    );
    Ok(Some(url))
}

impl Webhooks {
    pub fn new(config: &WebhookConfig) -> Result<Self> {
        Ok(Self {
            acceptance_url: parse_url("acceptance_url", &config.acceptance_url)?,
            credit_url: parse_url("credit_url", &config.credit_url)?,
            alert_url: parse_url("alert_url", &config.alert_url)?,
            token: config.token_file.as_deref().map(read_text).transpose()?,
            client: build_http_client(build_client_config(config.ca_certificate.as_deref())?)?,
        })
    }

    async fn post_event(&self, url: &reqwest::Url, event: &impl Serialize) -> Result<Vec<u8>> {
        let request = self.client.post(url.clone());
        post_json(self.token.iter().fold(request, |request, token| request.bearer_auth(token)), event).await
    }

    /// Refuses those of the new incoming `records` that the bank's system refuses.
    pub async fn request_acceptance(&self, records: Vec<&mut Record>) -> Result<()> {
        let Some(url) = self.acceptance_url.as_ref().filter(|_| !records.is_empty()) else { return Ok(()) };
        let views = Vec::from_iter(records.iter().map(|record| PaymentView::new(Record::clone(record))));
        let refusals = (self.post_event(url, &views).await)
            .and_then(|body| parse_verdicts(&body, records.iter().map(|record| &record.instruction.id)))
            .map_err(|error| {
                // The payer's bank gets the error, and must not see the bank's internal response.
                tracing::warn!("cannot call webhooks.acceptance_url: {error:#}");
                anyhow::anyhow!("the payee's system gave no verdicts")
            })?;
        for (record, refusal) in records.into_iter().zip(refusals) {
            refusal.into_iter().for_each(|reason| record.refuse_payment(reason));
        }
        Ok(())
    }
}

/// Delivers each credit at least once. The cursor advances only after the bank's system has acknowledged a page.
pub async fn deliver_credits(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    let (Some(url), id, start_after_entry) = (&gateway.webhooks.credit_url, account.id, account.start_after_entry)
    else {
        return;
    };
    repeat_step("call webhooks.credit_url", POLL_INTERVAL, || async move {
        let mut entries = (gateway.journal)
            .run_read(move |database| {
                let after_entry = database.load_cursor(id, Cursor::DeliveredEntry)?.max(start_after_entry);
                database.list_entries(id, after_entry, after_entry + DELIVERY_ENTRY_COUNT)
            })
            .await?;
        let Some(last_entry) = entries.last().map(|(entry, _)| entry.entry) else { return Ok(false) };
        entries.retain(|(entry, _)| entry.direction == Direction::Credit && entry.amount.0 > 0);
        if !entries.is_empty() {
            gateway.webhooks.post_event(url, &EntryPage::new(account, entries, last_entry)).await?;
        }
        gateway
            .journal
            .run_write(move |database| database.advance_cursor(id, Cursor::DeliveredEntry, last_entry))
            .await?;
        Ok(true)
    })
    .await;
}

/// Reports each time that the balance falls below `low_balance`, and each time that it recovers.
pub async fn report_low_balance(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account, was_low) = (&*gateway, &gateway.accounts[account_index], &AtomicBool::new(false));
    repeat_step("call webhooks.alert_url", POLL_INTERVAL, || async move {
        let status = AccountStatus::new(account);
        if status.is_balance_low != was_low.load(Ordering::Relaxed) {
            let message =
                if status.is_balance_low { "the balance is below low_balance" } else { "the balance has recovered" };
            tracing::warn!(currency = status.currency, balance = status.balance, "{message}");
            if let Some(url) = &gateway.webhooks.alert_url {
                gateway.webhooks.post_event(url, &status).await?;
            }
            was_low.store(status.is_balance_low, Ordering::Relaxed);
        }
        Ok(false)
    })
    .await;
}
