//! Sends one request and logs it with its raw response. It does not use the product's client, which hides retries.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use qledger_client::ConnectionOptions;
use qledger_schema::{
    BINARY_CONTENT_TYPE, BinaryHeader, OrderRecord, Outcome, SubmissionResult, TransactionRequest, decode_records,
    encode_records,
};
use qledger_types::{Height, Receipt, Transaction};
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};

use super::Recorder;

const LIST_HEADER_BYTES: usize = size_of::<BinaryHeader>();
/// Above the longest `wait_ms` plus the node's wait for `min_height`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub enum Payload<'a> {
    None,
    Json(&'a Transaction),
    Batch(&'a [Transaction]),
    /// A lookup of their orders.
    Orders(&'a [Transaction]),
}

pub struct Response {
    /// 0 after a connection error or a timeout.
    pub status: u16,
    pub body: Bytes,
}

impl Response {
    /// The body of a successful response.
    pub fn parse_json(&self) -> Option<Value> {
        serde_json::from_slice(&self.body).ok().filter(|_| self.status == 200)
    }
}

pub fn build_http_client(options: &ConnectionOptions, urls: &[String]) -> Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder()
        .connect_timeout(options.connect_timeout)
        .timeout(REQUEST_TIMEOUT)
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy();
    if let Some(pem) = &options.root_certificates_pem {
        builder = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?);
    } else if urls.iter().all(|url| url.starts_with("http://")) {
        builder = builder.tls_certs_only([]);
    }
    builder.build().context("cannot set up HTTP")
}

impl Recorder {
    /// `target` is a path with an optional query. Fails only if the history cannot be written.
    pub(super) async fn send_request(
        &self,
        node_index: usize,
        target: &str,
        min_height: Option<Height>,
        payload: Payload<'_>,
    ) -> Result<Response> {
        let separator = if target.contains('?') { '&' } else { '?' };
        let target = min_height.map_or(target.into(), |height| format!("{target}{separator}min_height={height}"));
        let url = format!("{}{target}", self.urls[node_index].trim_end_matches('/'));
        let (mut request, sent) = match payload {
            Payload::None => (self.http.get(url), &[][..]),
            Payload::Json(transaction) => {
                let body = TransactionRequest::from_transaction(self.chain_id, transaction)?;
                (self.http.post(url).json(&body), std::slice::from_ref(transaction))
            }
            Payload::Batch(transactions) => {
                let body = encode_records(&self.chain_id, 0, transactions);
                (self.http.post(url).header(CONTENT_TYPE, BINARY_CONTENT_TYPE).body(body), transactions)
            }
            Payload::Orders(transactions) => {
                let orders = transactions.iter().filter_map(|transaction| transaction.body.get_order_id());
                let body = encode_records(&self.chain_id, 0, &Vec::from_iter(orders.map(OrderRecord::from)));
                (self.http.post(url).header(CONTENT_TYPE, BINARY_CONTENT_TYPE).body(body), transactions)
            }
        };
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let mut metadata = json!({"node": node_index, "target": target});
        if !sent.is_empty() {
            let field = if matches!(payload, Payload::Orders(_)) { "orders" } else { "sent" };
            metadata[field] = json!(self.store.intern_transactions(sent)?);
        }
        metadata["start_us"] = self.store.get_time_us().into();
        let outcome: reqwest::Result<_> = async {
            let response = request.send().await?;
            Ok(Response { status: response.status().as_u16(), body: response.bytes().await? })
        }
        .await;
        metadata["end_us"] = self.store.get_time_us().into();
        let response = outcome.unwrap_or_else(|error| {
            metadata["error"] = format!("{:#}", anyhow::Error::new(error.without_url())).into();
            Response { status: 0, body: Bytes::new() }
        });
        metadata["status"] = response.status.into();

        let mut logged_body = &response.body[..];
        if let Ok((_, transactions)) = decode_records::<Transaction>(&self.chain_id, logged_body) {
            metadata["transactions"] = json!(self.store.intern_transactions(transactions)?);
            logged_body = &logged_body[..LIST_HEADER_BYTES];
        } else if logged_body.starts_with(b"QLRC") && logged_body.len() >= LIST_HEADER_BYTES {
            // A list of version 2 or 3 has the salt between its header and its records.
            let salt_bytes = (logged_body.len() - LIST_HEADER_BYTES) % size_of::<Receipt>();
            let (header, records) = logged_body.split_at(LIST_HEADER_BYTES + salt_bytes);
            metadata["receipts_offset"] = self.store.intern_receipts(records)?.into();
            logged_body = header;
        }
        self.store.append_frame(&metadata, logged_body)?;
        Ok(response)
    }

    /// Returns the body of a successful response, and raises the highest seen height to the response's.
    pub(super) async fn request_json(
        &self,
        node_index: usize,
        target: &str,
        min_height: Option<Height>,
        payload: Payload<'_>,
    ) -> Result<Option<Value>> {
        let body = self.send_request(node_index, target, min_height, payload).await?.parse_json();
        let height = body.as_ref().and_then(|body| body["height"].as_u64());
        self.highest_height.fetch_max(height.unwrap_or(0), Ordering::Relaxed);
        let floor_ms = body.as_ref().and_then(|body| body["floor_ms"].as_u64());
        self.floor_ms.fetch_max(floor_ms.unwrap_or(0), Ordering::Relaxed);
        Ok(body)
    }

    /// Returns one outcome per transaction, or `None` if the request failed.
    pub(super) async fn submit_batch(
        &self,
        node_index: usize,
        transactions: &[Transaction],
        wait_ms: u64,
        min_height: Option<Height>,
    ) -> Result<Option<Vec<Outcome>>> {
        let target = format!("/v1/transactions/batch?wait_ms={wait_ms}");
        let outcomes = self.request_outcomes(node_index, &target, min_height, Payload::Batch(transactions)).await?;
        Ok(outcomes.filter(|outcomes| outcomes.len() == transactions.len()))
    }

    pub(super) async fn request_outcomes(
        &self,
        node_index: usize,
        target: &str,
        min_height: Option<Height>,
        payload: Payload<'_>,
    ) -> Result<Option<Vec<Outcome>>> {
        let response = self.send_request(node_index, target, min_height, payload).await?;
        let Ok((height, results)) = decode_records::<SubmissionResult>(&self.chain_id, &response.body) else {
            return Ok(None);
        };
        self.highest_height.fetch_max(height, Ordering::Relaxed);
        Ok(Some(results.iter().copied().map(Outcome::from).collect()))
    }
}
