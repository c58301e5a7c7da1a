//! `two-gateways`: two gateways pay the same orders with the shipped client, and lose all other state at random.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, stream};
use qledger_client::{Client, ClientOptions, Payment, StateLocation, TransactionOutcome};
use qledger_load::keys::TestKey;
use qledger_types::{AccountId, Action, Genesis, Reference, Rules, SigningKey};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::options::Options;
use crate::random_faults::{Injector, RecordedScenario, inject_faults};
use crate::recorder::{Random, Recorder};

pub const SCENARIO: RecordedScenario = RecordedScenario {
    name: "two-gateways",
    description: "two gateways that keep losing their state pay the same orders exactly once, under random faults",
    default_rate: 300,
    required_counter: "orders_paid_once",
    build_rules: |block_interval_ms| {
        Some(Rules { max_lifetime_ms: compute_lifetime_ms(block_interval_ms), ..Rules::default() })
    },
    configure_nodes: |_| Ok(()),
    run: run_gateways,
};

/// Much shorter than a run, so that most repeats come after the floor has passed their order, and a fault can expire one.
const LIFETIME_MS: u32 = 16_000;
const CHUNK_COUNT: usize = 500;
/// One chunk in this many is a lifetime old when it becomes due, so its first attempt races with the floor.
const LATE_CHUNK_PERIOD: usize = 10;
const CHUNK_CONCURRENCY: usize = 16;
const SENDER_COUNT: u32 = 60;
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// Detects a stuck gateway after the last fault; it is no performance target.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);

/// All that the gateways share. Chunk `i` becomes due at `started_at + i * chunk_interval`.
struct Orders {
    chunks: Vec<Vec<Payment>>,
    started_at: Instant,
    chunk_interval: Duration,
    lifetime_ms: u64,
}

impl Orders {
    /// The order that replaces `payment` once `attempt` earlier ones have a proof of absence. Both gateways derive it.
    fn build_attempt(&self, payment: &Payment, attempt: u16) -> Payment {
        let mut order = Payment {
            created_at_ms: payment.created_at_ms.map(|time_ms| time_ms + u64::from(attempt) * self.lifetime_ms),
            ..*payment
        };
        order.id.reference.0[1..3].copy_from_slice(&attempt.to_le_bytes());
        order
    }
}

struct Gateway {
    index: usize,
    orders: Arc<Orders>,
    genesis: Genesis,
    urls: Vec<String>,
    recorder: Arc<Recorder>,
    /// Cancelled once the last fault is healed.
    faults: CancellationToken,
}

fn compute_lifetime_ms(block_interval_ms: u32) -> u32 {
    LIFETIME_MS.max(16 * block_interval_ms)
}

fn create_orders(recorder: &Recorder, options: &Options) -> Result<Orders> {
    let (mut random, chunk_size) = (Random::seed_from_u64(options.seed), if options.short { 4 } else { 2000 });
    let (mut chunks, mut encoded) = (vec![Vec::new(); CHUNK_COUNT], Vec::new());
    let chunk_interval = options.get_fault_duration(120, 40) / CHUNK_COUNT as u32;
    let start_time = std::time::SystemTime::UNIX_EPOCH.elapsed()?;
    let lifetime_ms = compute_lifetime_ms(options.block_interval_ms).into();
    for order_index in 0..CHUNK_COUNT * chunk_size {
        let chunk_index = order_index / chunk_size;
        let (from, to) = (chunk_index as u32 % SENDER_COUNT, random.random_range(SENDER_COUNT..options.accounts));
        let amount: u64 = random.random_range(1..1000);
        let reference = Reference(((order_index as u128) << 64 | 2).to_le_bytes());
        encoded.extend([&reference.0[..], &from.to_le_bytes(), &to.to_le_bytes(), &amount.to_le_bytes()].concat());
        let age_ms = if chunk_index.is_multiple_of(LATE_CHUNK_PERIOD) { lifetime_ms } else { 0 };
        let created_at_ms = Some((start_time + chunk_interval * chunk_index as u32).as_millis() as u64 - age_ms);
        let payment = Payment::new(from, reference, Action::Transfer { to, amount });
        chunks[chunk_index].push(Payment { created_at_ms, ..payment });
    }
    recorder.log_record("orders", json!({}), &encoded)?;
    Ok(Orders { chunks, started_at: Instant::now(), chunk_interval, lifetime_ms })
}

fn get_test_key(account: AccountId) -> Arc<dyn SigningKey> {
    Arc::new(TestKey::new(account))
}

/// The layout of a batch result (`docs/reference/api.md`), with `attempt` in its padding. 1 is settled, 3 is expired,
/// 4 is unknown, and 2 is any other claim that it was not paid.
fn encode_outcome((outcome, attempt): (&TransactionOutcome, &u16)) -> Vec<u8> {
    let (code, index, height): (u16, u32, u64) = match outcome {
        TransactionOutcome::Expired => (3, 0, 0),
        TransactionOutcome::Executed(receipt) if outcome.is_settled() => (1, receipt.index, receipt.height),
        TransactionOutcome::Unknown { .. } => (4, 0, 0),
        _ => (2, 0, 0),
    };
    [&code.to_le_bytes()[..], &attempt.to_le_bytes(), &index.to_le_bytes(), &height.to_le_bytes()].concat()
}

impl Gateway {
    async fn pay_chunk(&self, client: &Client, chunk_index: usize) -> Result<()> {
        let payments = &self.orders.chunks[chunk_index];
        sleep_until(self.orders.started_at + self.orders.chunk_interval * chunk_index as u32).await;
        let mut attempts = vec![0; payments.len()];
        loop {
            let orders =
                payments.iter().zip(&attempts).map(|(payment, attempt)| self.orders.build_attempt(payment, *attempt));
            let outcomes = client.send_payments(&Vec::from_iter(orders), &get_test_key).await;
            let unsettled = outcomes.iter().find(|outcome| !outcome.is_settled()).map(|outcome| format!("{outcome:?}"));
            let fields =
                json!({"gateway": self.index, "first_order": chunk_index * payments.len(), "error": unsettled});
            let encoded = Vec::from_iter(outcomes.iter().zip(&attempts).flat_map(encode_outcome));
            self.recorder.log_record("outcomes", fields, &encoded)?;
            let is_expired = |outcome: &TransactionOutcome| matches!(outcome, TransactionOutcome::Expired);
            attempts
                .iter_mut()
                .zip(&outcomes)
                .for_each(|(attempt, outcome)| *attempt += u16::from(is_expired(outcome)));
            if !outcomes
                .iter()
                .any(|outcome| is_expired(outcome) || matches!(outcome, TransactionOutcome::Unknown { .. }))
            {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn pay_chunks(&self, client: &Client, chunk_indexes: Vec<usize>) -> Result<()> {
        let chunk_indexes = stream::iter(chunk_indexes.into_iter().map(Ok));
        chunk_indexes.try_for_each_concurrent(CHUNK_CONCURRENCY, |index| self.pay_chunk(client, index)).await
    }

    /// Starts without any state, so it pays every order: new ones when due, which races with the other gateway, and
    /// earlier ones in random order.
    async fn pay_orders(&self, random: &mut Random) -> Result<()> {
        let mut urls = self.urls.clone();
        urls.shuffle(random);
        let options = ClientOptions { state: StateLocation::Memory, ..ClientOptions::default() };
        let client = Client::new(self.genesis.clone(), &urls, options)?;
        let due_count = self.orders.started_at.elapsed().div_duration_f64(self.orders.chunk_interval) as usize;
        let mut earlier = Vec::from_iter(0..CHUNK_COUNT);
        let later = earlier.split_off(due_count.min(CHUNK_COUNT));
        earlier.shuffle(random);
        tokio::try_join!(self.pay_chunks(&client, later), self.pay_chunks(&client, earlier)).map(drop)
    }

    /// Each start has its own runtime, so that no task or connection survives a loss of state.
    fn run_with_restarts(&self, mut random: Random) -> Result<()> {
        loop {
            let is_last_start = self.faults.is_cancelled();
            let uptime = Duration::from_millis(random.random_range(500..15_000));
            let uptime = if is_last_start { COMPLETION_TIMEOUT } else { uptime };
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
            let outcome = runtime.block_on(async { timeout(uptime, self.pay_orders(&mut random)).await });
            if is_last_start {
                return outcome.with_context(|| format!("gateway {} did not finish in {uptime:?}", self.index))?;
            }
            outcome.unwrap_or(Ok(()))?;
            self.recorder.log_event("lose_gateway_state", self.index)?;
        }
    }
}

fn run_gateways(injector: &mut Injector, options: &Options) -> Result<()> {
    let (orders, faults) = (Arc::new(create_orders(&injector.recorder, options)?), CancellationToken::new());
    let urls = injector.devnet.get_layout().list_api_urls()?;
    let threads = [0, 1].map(|index| {
        let gateway = Gateway {
            index,
            orders: Arc::clone(&orders),
            genesis: injector.devnet.get_genesis().clone(),
            urls: urls.clone(),
            recorder: Arc::clone(&injector.recorder),
            faults: faults.clone(),
        };
        let random = Random::seed_from_u64(options.seed ^ (index as u64 + 1));
        std::thread::spawn(move || gateway.run_with_restarts(random))
    });
    let outcome = inject_faults(injector, options);
    faults.cancel();
    outcome?;
    injector.timeline.log("each gateway starts once more, and pays every order".into());
    threads.into_iter().try_for_each(|thread| thread.join().ok().context("a gateway panicked")?)
}
