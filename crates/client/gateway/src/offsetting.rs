//! Two banks settle their queued payments to each other in one net group (V60). The bank with the lower BIC initiates.
//!
//! A leg has the key of its payment's one order: the sender, the reference, and the time of the first marker. So the leg,
//! the transfer that replaces it after a timeout, and a cancel exclude each other on the ledger, whatever the other bank does.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::{Extension, Json};
use qledger_client::{Payment, TransactionOutcome};
use qledger_schema::TransactionRequest;
use qledger_types::{AccountId, Action, PublicKey, Reference, Transaction, TransactionBody, build_net_group};
use serde::{Deserialize, Serialize};

use crate::directory::Bank;
use crate::error::{ErrorCode, GatewayError};
use crate::fence::{Fence, to_payment_reference};
use crate::gateway::{Account, Gateway, MAX_CLOCK_SKEW_MS, repeat_step};
use crate::instruction::get_clock_ms;
use crate::peers::{MAX_REQUEST_TIMEOUT, read_request};
use crate::record::{Record, Stage, Transfer};
use crate::release::{Funds, MAX_RELEASE_COUNT, fetch_funds, release_queued};
use crate::server::ClientFingerprint;
use crate::settlement::{list_plain_orders, prepare_orders};

/// For each of the two banks.
const MAX_LEG_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For both banks' markers and the group. A leg whose deadline passes fails the group, so it must have that much time left.
const LEDGER_TIME_MS: u64 = 15_000;

/// The release of a payment for a net group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offset {
    /// That of the group's legs.
    pub created_ms: u64,
    /// From then on, an undecided payment is sent as a transfer.
    end_ms: u64,
}

impl Offset {
    fn new(gateway: &Gateway, created_ms: u64) -> Self {
        Self { created_ms, end_ms: created_ms.saturating_add(compute_timeout_ms(gateway)) }
    }

    pub fn is_open(self) -> bool {
        get_clock_ms() < self.end_ms
    }

    /// Repeats a step that fails, until the offset ends. Its payments cannot return to the queue.
    async fn retry_step<T, F: Future<Output = Result<T>>>(self, run_step: impl Fn() -> F) -> Result<T> {
        loop {
            match run_step().await {
                Err(_) if self.is_open() => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }
}

/// Each bank offers its payments in turn.
fn compute_timeout_ms(gateway: &Gateway) -> u64 {
    2 * gateway.peers.acceptance_timeout.as_millis() as u64 + LEDGER_TIME_MS
}

/// Asks which total the other bank can pay if it receives `amount`. It releases nothing.
#[derive(Serialize, Deserialize)]
struct QuoteRequest {
    currency: String,
    amount: u128,
}

/// Asks for the other bank's signed legs. They follow those of `references`, which that bank has accepted.
#[derive(Serialize, Deserialize)]
struct LegRequest {
    currency: String,
    created_ms: u64,
    key: PublicKey,
    /// Those of the legs, which may be claimed orders.
    references: Vec<Reference>,
}

/// The longest prefix of the payments to `recipient` in `queue` that the funds and `incoming_amount` cover. A prefix that
/// passes another payment gets no funds, so it takes nothing from that one. A leg cannot name the payment of a return.
fn select_legs(
    queue: &[Record],
    recipient: AccountId,
    mut available_amount: u128,
    incoming_amount: u128,
) -> Vec<&Record> {
    let (mut legs, mut total, min_deadline_ms) = (Vec::new(), 0, get_clock_ms() + LEDGER_TIME_MS);
    for record in queue {
        let is_eligible = record.transfer.is_some_and(|transfer| transfer.to == recipient)
            && record.returns.is_none()
            && record.deadline_ms >= Some(min_deadline_ms);
        if !is_eligible {
            available_amount = 0;
            continue;
        }
        total += record.get_amount();
        if total > available_amount.saturating_add(incoming_amount) || legs.len() == MAX_LEG_COUNT {
            break;
        }
        legs.push(record);
    }
    legs
}

fn sum_amounts<'a>(records: impl IntoIterator<Item = &'a Record>) -> u128 {
    records.into_iter().map(Record::get_amount).sum()
}

/// One of this bank's accounts, and another bank's in the same currency.
struct AccountPair<'a> {
    gateway: &'a Gateway,
    account: &'a Account,
    peer_bic: &'a str,
    peer_account: AccountId,
}

impl<'a> AccountPair<'a> {
    fn new(gateway: &'a Gateway, peer: &'a Bank, currency: &str) -> Result<Self, GatewayError> {
        let account = gateway.accounts.iter().find(|account| account.currency == currency);
        let (account, &peer_account) = account.zip(peer.accounts.get(currency)).ok_or_else(|| {
            ErrorCode::InvalidRequest.build_error(format!("both banks need an account in currency {currency:.10?}"))
        })?;
        Ok(Self { gateway, account, peer_bic: &peer.bic, peer_account })
    }

    /// `None` during an earlier offset, because two would count the same incoming payments.
    async fn fetch_funds(&self) -> Result<Option<Funds>> {
        let funds = fetch_funds(self.gateway, self.account).await?;
        Ok(self.load_released().await?.is_empty().then_some(funds))
    }

    async fn load_released(&self) -> Result<Vec<Record>> {
        let recipient = self.peer_account;
        self.gateway.journal.run_read(move |database| database.list_offset_payments(recipient)).await
    }

    async fn release_legs(&self, funds: Funds, offset: Offset, incoming_amount: u128) -> Result<Vec<Record>> {
        let recipient = self.peer_account;
        let select = move |queue: Vec<Record>| {
            let legs = select_legs(&queue, recipient, funds.available_amount, incoming_amount);
            legs.into_iter().map(|record| Record { offset: Some(offset), ..record.clone() }).collect()
        };
        let records = release_queued(self.gateway, self.account.id, funds, select).await?;
        records.context("another release has changed the funds")
    }

    /// Returns those of the released `records` that the payee accepts and that have the group's time.
    async fn prepare_legs(&self, mut records: Vec<Record>, offset: Offset) -> Result<Vec<Record>> {
        let gateway = self.gateway;
        records.retain(|record| record.stage == Stage::Submitted && record.unchecked_debit.is_none());
        if !records.is_empty() {
            prepare_orders(gateway, &mut records).await?;
        }
        for record in records.extract_if(.., |record| record.cancel_reason.is_some()) {
            drop(gateway.settlement.start_attempt(record));
        }
        // A restored journal may find an earlier marker or order.
        records.retain(|record| record.created_ms == offset.created_ms && record.fence != Fence::Unclaimed);
        Ok(records)
    }

    /// The other bank's total at the largest pair of prefixes that both can pay. Each round shortens
    /// the initiator's prefix, and neither bank sends its balance.
    async fn negotiate_incoming_amount(&self, queue: &[Record], funds: Funds) -> Result<u128> {
        let compute_total =
            |incoming| sum_amounts(select_legs(queue, self.peer_account, funds.available_amount, incoming));
        let mut amount = compute_total(u128::MAX);
        while amount > 0 {
            let request = QuoteRequest { currency: self.account.currency.clone(), amount };
            let incoming_amount = self
                .gateway
                .peers
                .call_route(self.peer_bic, "/v1/offset-quotes", &request, MAX_REQUEST_TIMEOUT)
                .await?;
            match compute_total(incoming_amount) {
                total if total >= amount => return Ok(incoming_amount),
                total => amount = total,
            }
        }
        Ok(0)
    }

    async fn initiate_offset(&self, queue: &[Record]) -> Result<()> {
        let Self { gateway, account, .. } = *self;
        let Some(funds) = self.fetch_funds().await? else { return Ok(()) };
        let incoming_amount = self.negotiate_incoming_amount(queue, funds).await?;
        if incoming_amount == 0 {
            return Ok(());
        }
        let (created_ms, key) = (gateway.client.select_creation_time().await?, account.key.get_public_key());
        let offset = Offset::new(gateway, created_ms);
        let released = self.release_legs(funds, offset, incoming_amount).await?;
        let records = offset.retry_step(|| self.prepare_legs(released.clone(), offset)).await?;
        if records.is_empty() {
            return Ok(());
        }
        let references = records.iter().map(Record::get_order_reference).collect();
        let request = LegRequest { currency: account.currency.clone(), created_ms, key, references };
        let timeout = Duration::from_millis(compute_timeout_ms(gateway));
        let answer: Vec<TransactionRequest> =
            offset.retry_step(|| gateway.peers.call_route(self.peer_bic, "/v1/offsets", &request, timeout)).await?;
        ensure!(
            (1..=MAX_LEG_COUNT).contains(&answer.len()),
            "it gave {} legs, expected 1 to {MAX_LEG_COUNT}",
            answer.len()
        );
        let peer_legs = answer.iter().map(TransactionRequest::to_transaction).collect::<Result<Vec<_>, _>>()?;
        let mut transfers = build_transfers(&records, key)?;
        for Transaction { body, .. } in &peer_legs {
            let leg = Payment::from_body(body).filter(|leg| leg.id.from == self.peer_account);
            let Some(leg @ Payment { action: Action::Leg { to, amount, .. }, .. }) = leg else {
                anyhow::bail!("it gave a transaction that is no leg from account {}", self.peer_account);
            };
            ensure!(to == account.id, "it gave a leg to account {to}, expected {}", account.id);
            transfers.push(Payment { action: Action::Transfer { to, amount }, ..leg }.build_body(body.key)?);
        }
        let legs = [self.sign_bodies(&build_net_group(&transfers)?[..records.len()])?, peer_legs].concat();
        let submit_group = || async {
            match gateway.client.submit_transactions(&legs).await.remove(0) {
                TransactionOutcome::Unknown { reason } => anyhow::bail!(reason),
                outcome => Ok(outcome),
            }
        };
        let outcome = offset.retry_step(submit_group).await?;
        // Each bank's attempts look the outcomes up, also after a crash.
        records.into_iter().for_each(|record| drop(gateway.settlement.start_attempt(record)));
        ensure!(outcome.is_settled(), "the outcome of the first leg is {outcome:?}");
        Ok(())
    }

    fn sign_bodies(&self, bodies: &[TransactionBody]) -> Result<Vec<Transaction>> {
        let chain_id = self.gateway.client.get_chain_id();
        bodies.iter().map(|body| Ok(body.try_sign(&chain_id, &*self.account.key)?)).collect()
    }

    async fn answer_leg_request(
        &self,
        LegRequest { created_ms, key, references, .. }: LegRequest,
    ) -> Result<Vec<Transaction>> {
        let (gateway, offset) = (self.gateway, Offset::new(self.gateway, created_ms));
        ensure!(
            offset.is_open() && created_ms <= get_clock_ms() + MAX_CLOCK_SKEW_MS,
            "created_ms {created_ms} is not recent"
        );
        ensure!(
            references.len() <= MAX_LEG_COUNT,
            "it has {} references, expected at most {MAX_LEG_COUNT}",
            references.len()
        );
        let keys = Vec::from_iter(references.iter().copied().map(to_payment_reference));
        let mut accepted = gateway.journal.run_read(|database| database.load_records(keys)).await?;
        let take_record = |reference: &Reference| {
            let has_parties = |Transfer { from, to, .. }| (from, to) == (self.peer_account, self.account.id);
            let is_leg = |record: &Record| {
                (record.stage, record.created_ms) == (Stage::Accepted, created_ms)
                    && record.transfer.is_some_and(has_parties)
            };
            let payment_reference = to_payment_reference(*reference);
            let fence = if payment_reference == *reference { Fence::None } else { Fence::Claimed };
            accepted
                .remove(&payment_reference)
                .filter(is_leg)
                .map(|record| Record { fence, ..record })
                .with_context(|| format!("reference {reference} is no open offer of that time"))
        };
        let incoming = references.iter().map(take_record).collect::<Result<Vec<_>>>()?;
        // A repeated request gets the payments that the first one has released.
        let mut released = self.load_released().await?;
        released.retain(|record| record.offset.is_some_and(|offset| offset.created_ms == created_ms));
        if released.is_empty() {
            let funds = self.fetch_funds().await?.context("an earlier offset is open")?;
            released = self.release_legs(funds, offset, sum_amounts(&incoming)).await?;
        }
        let records = self.prepare_legs(released, offset).await?;
        let transfers =
            [build_transfers(&incoming, key)?, build_transfers(&records, self.account.key.get_public_key())?];
        self.sign_bodies(&build_net_group(&transfers.concat())?[incoming.len()..])
    }
}

fn build_transfers(records: &[Record], key: PublicKey) -> Result<Vec<TransactionBody>> {
    list_plain_orders(records).iter().map(|order| Ok(order.build_body(key)?)).collect()
}

async fn load_queue(gateway: &Gateway, id: AccountId) -> Result<Vec<Record>> {
    gateway.journal.run_read(move |database| database.list_held(Stage::Queued, id, MAX_RELEASE_COUNT)).await
}

pub async fn offset_queue(gateway: Arc<Gateway>, account_index: usize) {
    let (gateway, account) = (&*gateway, &gateway.accounts[account_index]);
    repeat_step("offset the queue", POLL_INTERVAL, || async move {
        let queue = load_queue(gateway, account.id).await?;
        let payee_bics = BTreeSet::from_iter(queue.iter().filter_map(|record| record.payee_bic.as_deref()));
        for bic in payee_bics {
            let peer =
                gateway.directory.find_bank(bic).filter(|_| bic > &*gateway.bic && gateway.peers.has_gateway(bic));
            if let Some(peer) = peer
                && let Err(error) = AccountPair::new(gateway, peer, &account.currency)?.initiate_offset(&queue).await
            {
                tracing::warn!("cannot offset the queue in {} with {bic}: {error:#}", account.currency);
            }
        }
        Ok(false)
    })
    .await;
}

pub async fn answer_quote(
    State(gateway): State<Arc<Gateway>>,
    Extension(fingerprint): Extension<ClientFingerprint>,
    request: Request,
) -> Result<Json<u128>, GatewayError> {
    let (peer, _permit, QuoteRequest { currency, amount }) = read_request(&gateway, fingerprint, request).await?;
    let pair = AccountPair::new(&gateway, peer, &currency)?;
    let queue = load_queue(&gateway, pair.account.id).await?;
    let compute_total =
        |available_amount| sum_amounts(select_legs(&queue, pair.peer_account, available_amount, amount));
    // An empty answer needs no read of the ledger.
    if compute_total(u128::MAX) == 0 {
        return Ok(Json(0));
    }
    Ok(Json(pair.fetch_funds().await?.map_or(0, |funds| compute_total(funds.available_amount))))
}

pub async fn sign_legs(
    State(gateway): State<Arc<Gateway>>,
    Extension(fingerprint): Extension<ClientFingerprint>,
    request: Request,
) -> Result<Json<Vec<TransactionRequest>>, GatewayError> {
    let (peer, _permit, request) = read_request::<LegRequest>(&gateway, fingerprint, request).await?;
    let legs = AccountPair::new(&gateway, peer, &request.currency)?.answer_leg_request(request).await?;
    let chain_id = gateway.client.get_chain_id();
    let requests = legs.iter().map(|leg| TransactionRequest::from_transaction(chain_id, leg));
    Ok(Json(requests.collect::<Result<_, _>>().context("a leg is malformed")?))
}
