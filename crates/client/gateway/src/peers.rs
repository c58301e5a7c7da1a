//! The protocol between gateways: the payer offers payments over mutual TLS, and the payee accepts or refuses each.
//! For one that stays unpaid, the payee asks for a signed cancel, with which its own nodes prove the outcome.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::routing::post;
use axum::{Extension, Json, Router};
use qledger_client::Payment;
use qledger_schema::TransactionRequest;
use qledger_types::{Hash, MAX_CLOCK_SKEW_MS, PublicKey, ReceiptPosition, Reference, Transaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::PeerConfig;
use crate::directory::{Bank, Directory};
use crate::error::{ErrorCode, GatewayError};
use crate::gateway::Gateway;
use crate::instruction::Instruction;
use crate::journal::Candidate;
use crate::reason::{self, Reason};
use crate::record::{Record, Stage, Transfer, list_order_variants};
use crate::server::{ClientFingerprint, read_json};
use crate::webhooks::{build_http_client, post_json};
use crate::{offsetting, tls};

const MAX_OFFER_COUNT: usize = qledger_client::BULK_SIZE;
const MAX_REQUEST_BYTES: usize = 24 << 20;
/// For one bank's concurrent requests, so that it cannot exhaust this gateway's memory.
const BANK_BUDGET_BYTES: usize = 96 << 20;
const MIN_REQUEST_COST_BYTES: usize = 64 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Leaves time to reach another instance if one stalls.
pub const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Offer<I> {
    instruction: I,
    transfer: Option<Transfer>,
    created_ms: u64,
    salt: Hash,
    returns: Option<ReceiptPosition>,
    /// The sender's. With it, the payee derives the transaction's id, and so needs no body to check the message hash.
    key: PublicKey,
}

/// The answer to an offer, from the payee's gateway or its bank's system.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Verdict {
    pub id: String,
    pub accepted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// The refusal of each of `ids`, or `None` for an acceptance.
pub fn parse_verdicts<'a>(body: &[u8], ids: impl Iterator<Item = &'a String>) -> Result<Vec<Option<Reason>>> {
    let verdicts: Vec<Verdict> = serde_json::from_slice(body).context("the answer is no list of verdicts")?;
    ensure!(
        verdicts.iter().map(|verdict| verdict.id.as_str()).eq(ids.map(String::as_str)),
        "the verdicts do not have the ids of the request, in order"
    );
    let build_default = || Reason::new(reason::NOT_SPECIFIED, "the payee's bank refused the payment");
    let get_refusal = |verdict: Verdict| {
        (!verdict.accepted).then(|| verdict.reason.map_or_else(build_default, Reason::sanitize_text))
    };
    Ok(verdicts.into_iter().map(get_refusal).collect())
}

#[derive(Default)]
pub struct Peers {
    /// The base URL and client of each other bank that has a gateway.
    connections: HashMap<String, (String, reqwest::Client)>,
    pub acceptance_timeout: Duration,
    /// The unused part of [`BANK_BUDGET_BYTES`], by BIC.
    budgets: HashMap<String, Semaphore>,
}

impl Peers {
    pub fn new(config: Option<&PeerConfig>, directory: &Directory, own_bank: &Bank) -> Result<Self> {
        let mut banks = directory.banks.iter().filter_map(|bank| Some((bank, bank.gateway_url.as_ref()?)));
        let Some(PeerConfig { tls_certificate, tls_key, acceptance_timeout_ms, .. }) = config else {
            ensure!(banks.next().is_none(), "[peers] is required, because the directory has a gateway_url");
            return Ok(Self::default());
        };
        let fingerprint = tls::compute_fingerprint(&tls::read_certificates(tls_certificate)?[0]);
        ensure!(
            own_bank.certificates.contains(&fingerprint),
            "peers.tls_certificate has the fingerprint {fingerprint}, which the directory does not list for {}",
            own_bank.bic
        );
        let build_connection = |(bank, url): (&Bank, &String)| {
            let client =
                build_http_client(tls::build_peer_client_config(tls_certificate, tls_key, bank.certificates.clone())?)?;
            Ok((bank.bic.clone(), (url.trim_end_matches('/').to_owned(), client)))
        };
        let connections = banks.map(build_connection).collect::<Result<_>>()?;
        let budgets =
            directory.banks.iter().map(|bank| (bank.bic.clone(), Semaphore::new(BANK_BUDGET_BYTES))).collect();
        Ok(Self { connections, budgets, acceptance_timeout: Duration::from_millis((*acceptance_timeout_ms).into()) })
    }

    /// The refusal of each of `records`, which have one sender with `key`, and one payee. A bank without a gateway accepts everything.
    pub async fn offer_payments(&self, records: &[Record], key: PublicKey) -> Vec<Option<Reason>> {
        let Some((url, client)) = records[0].payee_bic.as_ref().and_then(|bic| self.connections.get(bic)) else {
            return vec![None; records.len()];
        };
        let offers = Vec::from_iter(records.iter().map(|record| Offer {
            instruction: &record.instruction,
            transfer: record.transfer,
            created_ms: record.created_ms,
            salt: record.salt.expect("a payment with a transfer has a salt"),
            returns: record.returns,
            key,
        }));
        let (deadline, mut last_error) = (Instant::now() + self.acceptance_timeout, None);
        let repeat_offers = async {
            loop {
                let body =
                    post_json(client.post(format!("{url}/v1/offers")).timeout(MAX_REQUEST_TIMEOUT), &offers).await;
                match body.and_then(|body| parse_verdicts(&body, records.iter().map(|record| &record.instruction.id))) {
                    Ok(refusals) => return refusals,
                    Err(error) => last_error = Some(format!("{error:#}")),
                }
                sleep(RETRY_DELAY).await;
            }
        };
        timeout_at(deadline, repeat_offers).await.unwrap_or_else(|_| {
            tracing::warn!(url, last_error, "cancelling {} payments that the payee did not answer", records.len());
            let message = format!("the payee's bank did not answer within {} ms", self.acceptance_timeout.as_millis());
            vec![Some(Reason::new(reason::CREDITOR_AGENT_TIMEOUT, message)); records.len()]
        })
    }

    /// The cancels that the payer has signed for those of `references` that it has decided. They are unverified.
    pub async fn fetch_cancels(&self, payer_bic: &str, references: &[Reference]) -> Result<Vec<Transaction>> {
        if !self.has_gateway(payer_bic) {
            return Ok(Vec::new());
        }
        let requests: Vec<TransactionRequest> =
            self.call_route(payer_bic, "/v1/cancels", &references, MAX_REQUEST_TIMEOUT).await?;
        Ok(requests.iter().map(TransactionRequest::to_transaction).collect::<Result<_, _>>()?)
    }

    pub fn has_gateway(&self, bic: &str) -> bool {
        self.connections.contains_key(bic)
    }

    pub async fn call_route<T: DeserializeOwned>(
        &self,
        bic: &str,
        path: &str,
        request: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        let (url, client) = self.connections.get(bic).with_context(|| format!("{bic} has no gateway_url"))?;
        let body = post_json(client.post(format!("{url}{path}")).timeout(timeout), request).await?;
        serde_json::from_slice(&body).with_context(|| format!("the answer of {bic} to {path} is malformed"))
    }
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/v1/offers", post(answer_offers))
        .route("/v1/cancels", post(sign_cancels))
        .route("/v1/offset-quotes", post(offsetting::answer_quote))
        .route("/v1/offsets", post(offsetting::sign_legs))
        .with_state(gateway)
}

/// Returns the sending bank, its reservation, and the body.
pub async fn read_request<T: DeserializeOwned>(
    gateway: &Gateway,
    ClientFingerprint(fingerprint): ClientFingerprint,
    request: Request,
) -> Result<(&Bank, SemaphorePermit<'_>, T), GatewayError> {
    let is_sender = |bank: &&Bank| {
        bank.bic != gateway.bic && fingerprint.is_some_and(|fingerprint| bank.certificates.contains(&fingerprint))
    };
    let bank = gateway.directory.banks.iter().find(is_sender);
    let bank = bank.ok_or_else(|| ErrorCode::Forbidden.build_error("the certificate belongs to no other bank"))?;
    let declared_length = request.body().size_hint().upper().and_then(|length| usize::try_from(length).ok());
    let cost_bytes = declared_length.unwrap_or(usize::MAX).clamp(MIN_REQUEST_COST_BYTES, MAX_REQUEST_BYTES);
    let permit = gateway.peers.budgets[&bank.bic].try_acquire_many(cost_bytes as u32).map_err(|_| {
        ErrorCode::Unavailable.build_error(format!("the bank's open requests exceed {BANK_BUDGET_BYTES} bytes"))
    })?;
    Ok((bank, permit, read_json(request, cost_bytes).await?))
}

async fn read_list<T: DeserializeOwned>(
    gateway: &Gateway,
    fingerprint: ClientFingerprint,
    request: Request,
) -> Result<(&Bank, SemaphorePermit<'_>, Vec<T>), GatewayError> {
    let (bank, permit, items) = read_request::<Vec<T>>(gateway, fingerprint, request).await?;
    if items.len() > MAX_OFFER_COUNT {
        return Err(ErrorCode::TooLarge
            .build_error(format!("the request has {} items, expected at most {MAX_OFFER_COUNT}", items.len())));
    }
    Ok((bank, permit, items))
}

/// A member's token reads no order of another member without that one's signature (PR3). The order's key is used or
/// expired by now, so its cancel changes nothing.
async fn sign_cancels(
    State(gateway): State<Arc<Gateway>>,
    Extension(fingerprint): Extension<ClientFingerprint>,
    request: Request,
) -> Result<Json<Vec<TransactionRequest>>, GatewayError> {
    let (payee, _permit, references) = read_list::<Reference>(&gateway, fingerprint, request).await?;
    let mut cancels = Vec::new();
    for record in gateway.journal.run_read(|database| database.load_records(references)).await?.into_values() {
        let is_for_payee = record.payer_bic == gateway.bic && record.payee_bic.as_ref() == Some(&payee.bic);
        let order = record.build_order().filter(|_| is_for_payee && record.decision.is_some());
        let Some((order, account)) = order.and_then(|order| Some((order, gateway.find_account(order.id.from)?))) else {
            continue;
        };
        // If a lost journal's order has settled, the cancel of this one would prove the opposite.
        let id = order.build_body(account.key.get_public_key())?.compute_id(&gateway.client.get_chain_id());
        let receipt = record.decision.as_ref().and_then(|decision| decision.receipt.as_ref());
        if record.is_settled() && receipt.is_none_or(|receipt| receipt.transaction_id != id) {
            continue;
        }
        let transaction = gateway.client.sign_payment(&order.to_cancel(), &*account.key).await?;
        cancels.extend(TransactionRequest::from_transaction(gateway.client.get_chain_id(), &transaction));
    }
    Ok(Json(cancels))
}

/// The journal keeps the first verdict, so a repeated offer gets it from any instance.
async fn answer_offers(
    State(gateway): State<Arc<Gateway>>,
    Extension(fingerprint): Extension<ClientFingerprint>,
    request: Request,
) -> Result<Json<Vec<Verdict>>, GatewayError> {
    let (payer, _permit, offers) = read_list::<Offer<Instruction>>(&gateway, fingerprint, request).await?;
    let (mut results, mut candidates) = (Vec::new(), Vec::new());
    for Offer { instruction, transfer, created_ms, salt, returns, key } in offers {
        let id = instruction.id.clone();
        let result = gateway.build_record(payer, instruction, Stage::Accepted).map(|mut record| {
            (record.created_ms, record.salt) = (created_ms, record.transfer.map(|_| salt));
            record.returns =
                returns.filter(|position| record.instruction.return_of.is_some() && position.encode().is_some());
            let compute_id =
                |order: Payment| Some(order.build_body(key).ok()?.compute_id(&gateway.client.get_chain_id()));
            record.offered_transaction_ids = record.build_order().and_then(|order| {
                let [id, claimed_id] = list_order_variants(order).map(compute_id);
                Some([id?, claimed_id?])
            });
            if record.decision.is_none()
                && (record.transfer != transfer || record.payee_bic.as_ref() != Some(&gateway.bic))
            {
                record.reject_without_order(Reason::new(
                    reason::INVALID_CREDITOR_BANK,
                    "the two banks' directories give different transfers",
                ));
            }
            // Its order would stay open until then.
            if record.decision.is_none() && created_ms > record.stage_time_ms + MAX_CLOCK_SKEW_MS {
                record.reject_without_order(Reason::new(
                    reason::NOT_SPECIFIED,
                    "the order's time is ahead of the payee's clock",
                ));
            }
            candidates.push(record);
        });
        results.push((id, result));
    }
    gateway
        .webhooks
        .request_acceptance(candidates.iter_mut().filter(|record| record.decision.is_none()).collect())
        .await?;
    let candidates = candidates.into_iter().map(Candidate::new).collect();
    let mut admissions = gateway.admissions.process_inputs(candidates).await?.into_iter();
    let build_verdict = |(id, result): (String, Result<(), GatewayError>)| {
        let reason = match result.and_then(|()| admissions.next().expect("each candidate has an admission")) {
            Ok(record) => record.decision.map_or(record.cancel_reason, |decision| decision.reason),
            Err(error) if error.code == ErrorCode::IdReused => Some(Reason::new(reason::DUPLICATE, error.message)),
            // A refusal would be final. The payer repeats a request that fails.
            Err(error) if error.code == ErrorCode::Unavailable => return Err(error),
            Err(error) => Some(Reason::new(reason::NOT_SPECIFIED, error.message)),
        };
        Ok(Verdict { id, accepted: reason.is_none(), reason })
    };
    results.into_iter().map(build_verdict).collect::<Result<_, _>>().map(Json)
}
