//! One method per endpoint, for one node, without verification or retries.

use std::collections::VecDeque;
use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{
    ANCESTRY_HEADER, AccountView, BINARY_CONTENT_TYPE, BinaryHeader, BinaryRecord, BlockView, COPY_HEADER, ErrorDetail,
    ErrorResponse, EvidenceList, GenesisView, HaltReport, MembershipView, OrderRecord, Outcome, PaymentKey,
    PaymentList, PaymentStatus, ResultProofs, SlotKey, SlotList, StatementPage, Status, SubmissionResult,
    TransactionRequest, TransactionStatus, TransitionPage, decode_ancestry, decode_proofs, decode_records,
    decode_salted_records, encode_records, format_heights,
};
use qledger_types::{
    AccountId, AncestryProof, Declaration, Hash, Height, OrderId, PaymentId, Receipt, ReceiptScheme, Signed,
    Transaction, TransactionId,
};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::ClientError;
use crate::error::{describe_error, sanitize_text};
use crate::resolver::DetachedResolver;
use crate::tls::build_tls_config;
use crate::transfer::Transfers;

/// Socket buffers hide an upload's progress, so a submission's timeout allows for its body at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 32 << 10;
/// Below the server's idle timeout, so that a request is not sent on a connection that is being closed.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const HTTP2_STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Large, so that unread event streams do not block the other responses of their connection.
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// All requests share one HTTP/2 connection, so a silent one is probed, and replaced after `HTTP2_PING_TIMEOUT`.
const HTTP2_PING_INTERVAL: Duration = Duration::from_secs(2);
const HTTP2_PING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RECEIVED_PROOFS: usize = 8;

#[derive(Clone)]
pub struct ConnectionOptions {
    /// The member token, for nodes that require one. It needs `https`, except on loopback.
    pub token: Option<String>,
    /// PEM certificates to trust instead of the system's.
    pub root_certificates_pem: Option<Vec<u8>>,
    pub connect_timeout: Duration,
    /// For one request, in addition to the time for which it asks the node to wait. A response that keeps arriving
    /// extends it by one second for each 64 KiB.
    pub request_timeout: Duration,
}

impl Default for ConnectionOptions {
    fn default() -> Self {
        let (connect_timeout, request_timeout) = (Duration::from_secs(2), Duration::from_secs(10));
        Self { token: None, root_certificates_pem: None, connect_timeout, request_timeout }
    }
}

/// The answer to a binary submission.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BatchOutcomes {
    /// The node's finalized height.
    pub height: Height,
    /// In the order of the submission.
    pub outcomes: Vec<Outcome>,
}

/// Clones share their connections.
#[derive(Clone)]
pub struct RawClient {
    http: reqwest::Client,
    url: String,
    token: Option<String>,
    pub(crate) request_timeout: Duration,
    pub(crate) transfers: Arc<Transfers>,
    min_height: Height,
    /// Whether `min_height` is sent, which exempts a read from the barrier.
    is_local: bool,
    /// The highest `min_height` so far, which is usually the caller's head. Answers then carry a proof for it (H4).
    known_height: Option<Height>,
    is_copy: bool,
    received: Arc<Received>,
}

/// What the clones of a [`RawClient`] have received from their node.
#[derive(Default)]
struct Received {
    has_answer: AtomicBool,
    /// The latest ones, unverified.
    proofs: Mutex<VecDeque<Arc<AncestryProof>>>,
}

impl RawClient {
    /// Refuses a `url` that may hold a secret. Call it before any error can quote `url`.
    pub fn check_url_secrets(url: &str) -> Result<(), ClientError> {
        if url.contains(['@', '?', '#']) {
            let message = "a node URL has a user name, password, query or fragment; give the member token instead";
            return Err(ClientError::Config(message.into()));
        }
        Ok(())
    }

    /// `url` is a base URL, such as `http://127.0.0.1:8600`.
    pub fn new(url: &str, options: &ConnectionOptions) -> Result<Self, ClientError> {
        Self::check_url_secrets(url)?;
        let Some(parsed_url) = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https")) else {
            return Err(ClientError::Config(format!("node URL {url:?} is not http://HOST:PORT or https://HOST:PORT")));
        };
        let is_plaintext = parsed_url.scheme() == "http";
        if is_plaintext && options.token.is_some() && !has_loopback_host(&parsed_url) {
            return Err(ClientError::Config(format!("node URL {url:?} would send the token unencrypted; use https")));
        }
        let build_error = |error| ClientError::Config(format!("cannot set up HTTP: {}", describe_error(&error)));
        let mut builder = reqwest::Client::builder()
            .connect_timeout(options.connect_timeout)
            .dns_resolver(DetachedResolver::default())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .http2_initial_stream_window_size(HTTP2_STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(HTTP2_PING_INTERVAL)
            .http2_keep_alive_timeout(HTTP2_PING_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none());
        // Other connections use a tunnel through `https_proxy`, unless `no_proxy` names their host.
        if is_plaintext || has_loopback_host(&parsed_url) {
            builder = builder.no_proxy();
        }
        if let Some(pem) = &options.root_certificates_pem {
            let build_error = |error| ClientError::Config(format!("cannot use the trusted PEM certificates: {error}"));
            builder = builder.tls_backend_preconfigured(build_tls_config(pem).map_err(build_error)?);
        } else if is_plaintext {
            // Loading the system's certificates is slow, and fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.build().map_err(build_error)?,
            url: parsed_url.as_str().trim_end_matches('/').into(),
            token: options.token.clone(),
            request_timeout: options.request_timeout,
            transfers: Arc::default(),
            min_height: 0,
            is_local: false,
            known_height: None,
            is_copy: false,
            received: Arc::default(),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// A clone that sends `min_height`, even 0, with every request. The node then answers without the read barrier.
    pub fn with_min_height(&self, min_height: Height) -> Self {
        Self { min_height, is_local: true, known_height: self.known_height.max(Some(min_height)), ..self.clone() }
    }

    /// A clone whose binary submissions are marked as hedged copies, which an overloaded node refuses (K10).
    pub fn with_copy_mark(&self, is_copy: bool) -> Self {
        Self { is_copy, ..self.clone() }
    }

    /// Without `is_local` a read waits for the barrier, and only the caller enforces `min_height`.
    pub fn with_local_reads(&self, is_local: bool) -> Self {
        Self { is_local, ..self.clone() }
    }

    pub async fn get_status(&self) -> Result<Status, ClientError> {
        // A probe must not queue behind the reads whose node it assesses.
        self.decode_json(&self.read_response(self.build_request(Method::GET, "/v1/status"), Duration::ZERO).await?)
    }

    pub async fn get_halt(&self) -> Result<HaltReport, ClientError> {
        self.get_json("/v1/halt").await
    }

    pub async fn submit_declaration(&self, declaration: &Signed<Declaration>) -> Result<Declaration, ClientError> {
        self.read_json(self.build_request(Method::POST, "/v1/swaps").json(declaration), Duration::ZERO).await
    }

    pub async fn get_genesis(&self) -> Result<GenesisView, ClientError> {
        self.get_json("/v1/genesis").await
    }

    pub async fn get_membership(&self) -> Result<MembershipView, ClientError> {
        self.get_json("/v1/membership").await
    }

    pub async fn get_readiness(&self) -> Result<qledger_schema::ReadinessView, ClientError> {
        self.get_json("/v1/membership/readiness").await
    }

    pub async fn get_transitions(&self, after_epoch: u64) -> Result<TransitionPage, ClientError> {
        self.get_json(&format!("/v1/membership/transitions?after_epoch={after_epoch}")).await
    }

    /// Links at most [`qledger_types::MAX_PROVED_HEIGHTS`] `heights`. The node waits for the highest one.
    pub async fn get_ancestry(&self, heights: &[Height]) -> Result<AncestryProof, ClientError> {
        let node = Self { known_height: None, ..self.clone() };
        node.get_json(&format!("/v1/ancestry?heights={}", format_heights(heights))).await
    }

    pub(crate) fn list_proofs(&self) -> Vec<Arc<AncestryProof>> {
        self.received.proofs.lock().iter().cloned().collect()
    }

    pub(crate) fn insert_proof(&self, proof: Arc<AncestryProof>) {
        let mut proofs = self.received.proofs.lock();
        proofs.retain(|known| *known != proof);
        proofs.push_back(proof);
        if proofs.len() > MAX_RECEIVED_PROOFS {
            proofs.pop_front();
        }
    }

    /// Whether the node has ever answered this client, if only with an error of the API.
    pub fn has_answered(&self) -> bool {
        self.received.has_answer.load(Ordering::Relaxed)
    }

    pub async fn get_evidence(&self) -> Result<EvidenceList, ClientError> {
        self.get_json("/v1/evidence").await
    }

    pub async fn get_account(&self, id: AccountId, with_proof: bool) -> Result<AccountView, ClientError> {
        self.get_json(&format!("/v1/accounts/{id}?proof={with_proof}")).await
    }

    pub async fn get_statement(
        &self,
        id: AccountId,
        after_entry: u64,
        limit: usize,
    ) -> Result<StatementPage, ClientError> {
        self.get_json(&format!("/v1/accounts/{id}/statement?after_entry={after_entry}&limit={limit}")).await
    }

    pub async fn get_block(&self, height: Height) -> Result<BlockView, ClientError> {
        self.get_json(&format!("/v1/blocks/{height}")).await
    }

    pub async fn get_latest_block(&self) -> Result<BlockView, ClientError> {
        self.get_json("/v1/blocks/latest").await
    }

    pub async fn get_block_receipts(&self, chain_id: &Hash, height: Height) -> Result<Vec<Receipt>, ClientError> {
        Ok(self.get_salted_receipts(chain_id, height).await?.1)
    }

    pub async fn get_salted_receipts(
        &self,
        chain_id: &Hash,
        height: Height,
    ) -> Result<(ReceiptScheme, Vec<Receipt>), ClientError> {
        self.get_block_records(chain_id, height, "receipts").await
    }

    /// In execution order, including those that were skipped.
    pub async fn get_block_transactions(
        &self,
        chain_id: &Hash,
        height: Height,
    ) -> Result<Vec<Transaction>, ClientError> {
        Ok(self.get_block_records(chain_id, height, "transactions").await?.1)
    }

    /// The node answers as soon as there is a terminal result, or else after `wait`.
    pub async fn get_transaction(
        &self,
        id: &TransactionId,
        with_proof: bool,
        wait: Duration,
    ) -> Result<TransactionStatus, ClientError> {
        let path = format!("/v1/transactions/{id}?proof={with_proof}&wait_ms={}", wait.as_millis());
        let status: TransactionStatus = self.read_json(self.build_request(Method::GET, &path), wait).await?;
        if status.id != *id {
            return Err(self.reject_response(format!("the answer is for id {}, expected {id}", status.id)));
        }
        Ok(status)
    }

    /// Looks up at most [`qledger_schema::MAX_PAYMENT_LOOKUPS`] payments. The statuses are in the order of `ids`.
    pub async fn find_payments(&self, ids: &[PaymentId]) -> Result<Vec<PaymentStatus>, ClientError> {
        self.find_payments_at(ids, None).await
    }

    /// With `created_ms`, each status is that of one order.
    pub(crate) async fn find_payments_at(
        &self,
        ids: &[PaymentId],
        created_ms: Option<u64>,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let keys =
            Vec::from_iter(ids.iter().map(|&PaymentId { from, reference }| PaymentKey { from, reference, created_ms }));
        let request = self.build_request(Method::POST, "/v1/payments/lookup").json(&keys);
        let PaymentList { payments } = self.read_json(request, Duration::ZERO).await?;
        let answered_ids = payments.iter().map(|&PaymentStatus { from, reference, .. }| PaymentId { from, reference });
        if !answered_ids.eq(ids.iter().copied()) {
            return Err(self.reject_response("the senders and references of the answer differ from the request's"));
        }
        Ok(payments)
    }

    /// Looks up at most [`qledger_schema::MAX_PAYMENT_LOOKUPS`] orders, with the node's unverified proofs.
    pub async fn find_orders(
        &self,
        chain_id: &Hash,
        orders: &[OrderId],
    ) -> Result<(BatchOutcomes, ResultProofs), ClientError> {
        let records = Vec::from_iter(orders.iter().copied().map(OrderRecord::from));
        let request = self.build_list_request("/v1/orders/lookup?proof=true", chain_id, &records);
        self.decode_results(chain_id, orders.len(), &self.read_within_limit(request, Duration::ZERO).await?)
    }

    /// Looks up at most [`qledger_schema::MAX_PAYMENT_LOOKUPS`] holds or batch records, in the order of `ids`.
    pub async fn find_slots(&self, ids: &[PaymentId]) -> Result<SlotList, ClientError> {
        let keys = Vec::from_iter(ids.iter().map(|&PaymentId { from, reference }| SlotKey { from, reference }));
        let request = self.build_request(Method::POST, "/v1/slots/lookup").json(&keys);
        let list: SlotList = self.read_json(request, Duration::ZERO).await?;
        if list.slots.len() != ids.len() {
            return Err(self.reject_response(format!("{} slots, expected {}", list.slots.len(), ids.len())));
        }
        Ok(list)
    }

    /// Submits one transaction as JSON. A refusal is a [`ClientError::Api`].
    pub async fn submit_transaction(
        &self,
        request: &TransactionRequest,
        with_proof: bool,
        wait: Duration,
    ) -> Result<TransactionStatus, ClientError> {
        let path = format!("/v1/transactions?proof={with_proof}&wait_ms={}", wait.as_millis());
        self.decode_json(&self.read_response(self.build_request(Method::POST, &path).json(request), wait).await?)
    }

    /// Submits up to [`qledger_schema::MAX_SUBMISSION_TRANSACTIONS`] in binary. The node answers as soon as none is
    /// pending, or else after `wait`.
    pub async fn submit_batch(
        &self,
        chain_id: &Hash,
        transactions: &[Transaction],
        wait: Duration,
    ) -> Result<BatchOutcomes, ClientError> {
        Ok(self.submit_list(chain_id, transactions, false, wait).await?.0)
    }

    /// Like [`Self::submit_batch`]. With `with_proof`, it also returns the node's unverified proofs.
    pub async fn submit_list(
        &self,
        chain_id: &Hash,
        transactions: &[Transaction],
        with_proof: bool,
        wait: Duration,
    ) -> Result<(BatchOutcomes, ResultProofs), ClientError> {
        let path = format!("/v1/transactions/batch?proof={with_proof}&wait_ms={}", wait.as_millis());
        let request = self.build_list_request(&path, chain_id, transactions);
        let request = if self.is_copy { request.header(COPY_HEADER, "1") } else { request };
        let upload_time = Duration::from_secs((size_of_val(transactions) / MIN_UPLOAD_BYTES_PER_SECOND) as u64);
        self.decode_results(chain_id, transactions.len(), &self.read_response(request, wait + upload_time).await?)
    }

    fn build_list_request<T: BinaryRecord>(&self, path: &str, chain_id: &Hash, records: &[T]) -> RequestBuilder {
        let request = self.build_request(Method::POST, path).header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
        request.body(encode_records(chain_id, 0, records))
    }

    fn decode_results(
        &self,
        chain_id: &Hash,
        result_count: usize,
        bytes: &[u8],
    ) -> Result<(BatchOutcomes, ResultProofs), ClientError> {
        let list_length = size_of::<BinaryHeader>() + result_count * size_of::<SubmissionResult>();
        let (list, proofs) = bytes.split_at(list_length.min(bytes.len()));
        let (height, results) =
            decode_records::<SubmissionResult>(chain_id, list).map_err(|error| self.reject_response(error))?;
        if results.len() != result_count {
            return Err(self.reject_response(format!("{} results, expected {result_count}", results.len())));
        }
        let proofs = decode_proofs(proofs).ok_or_else(|| self.reject_response("the proofs are malformed"))?;
        Ok((BatchOutcomes { height, outcomes: results.iter().copied().map(Outcome::from).collect() }, proofs))
    }

    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        String::from_utf8(self.get_bytes("/metrics").await?).map_err(|error| self.reject_response(error))
    }

    /// The body of any successful `GET`. `path` starts with a slash and may have a query.
    pub async fn get_bytes(&self, path: &str) -> Result<Vec<u8>, ClientError> {
        self.read_within_limit(self.build_request(Method::GET, path), Duration::ZERO).await
    }

    async fn get_block_records<T: BinaryRecord>(
        &self,
        chain_id: &Hash,
        height: Height,
        name: &str,
    ) -> Result<(ReceiptScheme, Vec<T>), ClientError> {
        let bytes = self.get_bytes(&format!("/v1/blocks/{height}/{name}")).await?;
        let (_, scheme, records) =
            decode_salted_records(chain_id, &bytes).map_err(|error| self.reject_response(error))?;
        Ok((scheme, records.to_vec()))
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.decode_json(&self.get_bytes(path).await?)
    }

    async fn read_json<T: DeserializeOwned>(&self, request: RequestBuilder, wait: Duration) -> Result<T, ClientError> {
        self.decode_json(&self.read_within_limit(request, wait).await?)
    }

    fn decode_json<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, ClientError> {
        serde_json::from_slice(bytes).map_err(|error| self.reject_response(error))
    }

    pub(crate) fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http.request(method, format!("{}{path}", self.url));
        if self.is_local {
            request = request.query(&[("min_height", self.min_height)]);
        }
        if let Some(known_height) = self.known_height {
            request = request.header(ANCESTRY_HEADER, format_heights(&[self.min_height, known_height]));
        }
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    pub(crate) async fn send_request(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        let response = request.send().await.map_err(|error| self.convert_error(error))?;
        let status = response.status();
        if status.is_success() {
            self.received.has_answer.store(true, Ordering::Relaxed);
            let proof = response.headers().get(ANCESTRY_HEADER).and_then(|text| decode_ancestry(text.as_bytes()));
            proof.into_iter().for_each(|proof| self.insert_proof(Arc::new(proof)));
            return Ok(response);
        }
        Err(
            match serde_json::from_slice::<ErrorResponse>(
                &self.read_body(response, Instant::now() + self.request_timeout).await?,
            ) {
                Ok(response) => {
                    self.received.has_answer.store(true, Ordering::Relaxed);
                    self.build_api_error(response.error)
                }
                // A proxy's refusal has no JSON body.
                Err(_) if status == reqwest::StatusCode::PAYLOAD_TOO_LARGE => {
                    self.build_api_error(crate::submit::build_detail(
                        qledger_schema::ErrorCode::BodyTooLarge,
                        "HTTP status 413: the request body exceeds the limit of a proxy",
                    ))
                }
                Err(_) => self.reject_response(format!("HTTP status {status} without a JSON error")),
            },
        )
    }

    pub(crate) fn check_min_height(&self, height: Height) -> Result<(), ClientError> {
        if height < self.min_height {
            return Err(self.reject_response(format!("height {height} is below min_height {}", self.min_height)));
        }
        Ok(())
    }

    pub(crate) fn convert_error(&self, error: reqwest::Error) -> ClientError {
        let (url, is_connect) = (self.url.clone(), error.is_connect());
        let reason = describe_error(&error.without_url());
        if is_connect { ClientError::Connect { url, reason } } else { ClientError::Transport { url, reason } }
    }

    pub(crate) fn build_transport_error(&self, reason: String) -> ClientError {
        ClientError::Transport { url: self.url.clone(), reason }
    }

    pub(crate) fn reject_response(&self, reason: impl Display) -> ClientError {
        ClientError::InvalidResponse { url: self.url.clone(), reason: sanitize_text(&reason.to_string()) }
    }

    pub(crate) fn build_api_error(&self, detail: ErrorDetail) -> ClientError {
        let detail = ErrorDetail { message: sanitize_text(&detail.message), ..detail };
        ClientError::Api { url: self.url.clone(), detail }
    }
}

fn has_loopback_host(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
}
