//! Records every request and response of clients under load, for the checker in `testing/history`. It checks nothing.

pub mod command;
mod http;
mod one_shot;
mod readers;
mod store;
mod writers;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qledger_client::ConnectionOptions;
use qledger_load::traffic::{Shape, Traffic, TrafficOptions};
use qledger_types::{Genesis, Hash, Height, Transaction};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use self::http::{Payload, build_http_client};
use self::one_shot::CommandEnvironment;
use self::store::Store;
use crate::harness::get_unix_time_ms;

pub type Random = Xoshiro256PlusPlus;

/// Batches then stay below the API's limit of 16,384 transactions.
const MAX_RATE: u64 = 500_000;
const KEY_ROTATION_CLIENT_COUNT: usize = 4;
const LINEARIZABLE_READER_COUNT: usize = 2;
const COMMAND_CLIENT_COUNT: usize = 4;
const FLOOR_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long after the load stops the clients keep sending transactions that have no result.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(180);

pub struct RecorderOptions<'a> {
    pub genesis: &'a Genesis,
    pub urls: Vec<String>,
    pub connection: ConnectionOptions,
    pub history_directory: &'a Path,
    /// Transactions per second.
    pub rate: u64,
    pub seed: u64,
    /// Whether the caller logs every start and disk loss with [`Recorder::log_event`].
    pub has_fault_log: bool,
}

pub struct Recorder {
    store: Store,
    http: reqwest::Client,
    commands: CommandEnvironment,
    urls: Vec<String>,
    token: Option<String>,
    chain_id: Hash,
    account_count: u32,
    rate: u64,
    seed: u64,
    /// Keeps the transactions of two recordings on one chain distinct.
    run_id: [u8; 7],
    highest_height: AtomicU64,
    /// The highest `floor_ms` in any status so far. 0 before rule version 4.
    floor_ms: AtomicU64,
    sent_count: AtomicU64,
    resolved_count: AtomicU64,
    samples: Mutex<Vec<Transaction>>,
    unreachable_nodes: Mutex<BTreeSet<usize>>,
    /// Closed when no new work may start.
    clients: TaskTracker,
    /// Set after `DRAIN_TIMEOUT`.
    is_abandoned: AtomicBool,
    first_error: Mutex<Option<anyhow::Error>>,
}

fn fork_random(random: &mut Random) -> Random {
    Random::seed_from_u64(random.random())
}

impl Recorder {
    /// Starts the clients on the current runtime.
    pub async fn start(options: RecorderOptions<'_>) -> Result<Arc<Self>> {
        let RecorderOptions { genesis, urls, connection, history_directory, rate, seed, has_fault_log } = options;
        ensure!((1..=MAX_RATE).contains(&rate), "rate is {rate}, expected 1 to {MAX_RATE}");
        // A halt keeps one connection open for each unresolved batch.
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let (account_count, node_count) = (genesis.account_count.try_into()?, urls.len());
        let traffic =
            Traffic::new(TrafficOptions { shape: Shape::Zipf, rate, seconds: None, seed, account_count, node_count })?;
        let recorder = Arc::new(Self {
            http: build_http_client(&connection, &urls)?,
            commands: CommandEnvironment::create(genesis, &connection)?,
            store: Store::create(history_directory, genesis, &urls, has_fault_log)?,
            urls,
            token: connection.token,
            chain_id: genesis.compute_chain_id(),
            account_count,
            rate,
            seed,
            run_id: rand::random(),
            highest_height: AtomicU64::new(0),
            floor_ms: AtomicU64::new(0),
            sent_count: AtomicU64::new(0),
            resolved_count: AtomicU64::new(0),
            samples: Mutex::default(),
            unreachable_nodes: Mutex::default(),
            clients: TaskTracker::new(),
            is_abandoned: AtomicBool::new(false),
            first_error: Mutex::default(),
        });
        recorder.check_connection().await?;
        let mut random = Random::seed_from_u64(seed);
        recorder.spawn_client(Arc::clone(&recorder).send_load(traffic, fork_random(&mut random)));
        recorder.spawn_client(Arc::clone(&recorder).send_reads(fork_random(&mut random)));
        for _ in 0..LINEARIZABLE_READER_COUNT {
            recorder.spawn_client(Arc::clone(&recorder).read_without_min_height(fork_random(&mut random)));
        }
        recorder.spawn_client(Arc::clone(&recorder).start_closed_loop_writers(fork_random(&mut random)));
        (0..node_count).for_each(|node_index| recorder.spawn_client(Arc::clone(&recorder).poll_status(node_index)));
        Ok(recorder)
    }

    /// Waits until the chain runs rule version 4, and the pause of its upgrade is over.
    async fn start_closed_loop_writers(self: Arc<Self>, mut random: Random) -> Result<()> {
        while !(1..get_unix_time_ms()).contains(&self.get_floor_ms()) && !self.is_stopping() {
            let (node_index, min_height) = self.select_node(&mut random);
            self.request_json(node_index, "/v1/membership", min_height, Payload::None).await?;
            tokio::time::sleep(FLOOR_POLL_INTERVAL).await;
        }
        for _ in 0..KEY_ROTATION_CLIENT_COUNT {
            self.spawn_client(Arc::clone(&self).rotate_keys(fork_random(&mut random)));
        }
        for _ in 0..COMMAND_CLIENT_COUNT {
            self.spawn_client(Arc::clone(&self).run_commands(fork_random(&mut random)));
        }
        Ok(())
    }

    fn get_floor_ms(&self) -> u64 {
        self.floor_ms.load(Ordering::Relaxed)
    }

    /// Every node must answer at the start, so that a wrong URL, token or genesis fails at once.
    async fn check_connection(&self) -> Result<()> {
        for (node_index, url) in self.urls.iter().enumerate() {
            let response = self.send_request(node_index, "/v1/status", None, Payload::None).await?;
            ensure!(response.status != 0, "cannot reach {url}; check the URL and the CA certificate");
            let describe_response = || format!("{url} answered {}", String::from_utf8_lossy(&response.body));
            let status = response.parse_json().with_context(describe_response)?;
            let expected = self.chain_id.to_string();
            ensure!(status["chain_id"] == expected, "{url} has chain id {}, expected {expected}", status["chain_id"]);
            self.highest_height.fetch_max(status["height"].as_u64().unwrap_or(0), Ordering::Relaxed);
        }
        Ok(())
    }

    fn spawn_client(self: &Arc<Self>, client: impl Future<Output = Result<()>> + Send + 'static) {
        let recorder = Arc::clone(self);
        self.clients.spawn(async move {
            if let Err(error) = client.await {
                recorder.first_error.lock().get_or_insert(error);
                recorder.clients.close();
            }
        });
    }

    /// True after [`Self::finish_recording`] was called or the history could not be written.
    pub fn is_stopping(&self) -> bool {
        self.clients.is_closed()
    }

    /// A random node, and for half of the requests the highest seen height as `min_height`.
    fn select_node(&self, random: &mut Random) -> (usize, Option<Height>) {
        (random.random_range(0..self.urls.len()), random.random::<bool>().then(|| self.get_height()))
    }

    /// The highest height in any answer so far.
    pub fn get_height(&self) -> Height {
        self.highest_height.load(Ordering::Relaxed)
    }

    pub fn describe_progress(&self) -> String {
        let resolved_count = self.resolved_count.load(Ordering::Relaxed);
        let sent_count = self.sent_count.load(Ordering::Relaxed);
        format!("height {}, {sent_count} sent, {} unresolved", self.get_height(), sent_count - resolved_count)
    }

    pub fn log_event(&self, event: &str, node_index: usize) -> Result<()> {
        self.store.append_event(event, node_index as u64)
    }

    /// Logs a scenario's own input or result for the checker.
    pub fn log_record(&self, name: &str, fields: serde_json::Value, body: &[u8]) -> Result<()> {
        self.store.append_frame(&serde_json::Value::from_iter([("record", name.into()), ("fields", fields)]), body)
    }

    /// Stops the load, waits for its results, reads everything back and completes the history.
    pub async fn finish_recording(self: &Arc<Self>) -> Result<()> {
        self.clients.close();
        if timeout(DRAIN_TIMEOUT, self.clients.wait()).await.is_err() {
            self.is_abandoned.store(true, Ordering::Relaxed);
            self.clients.wait().await;
        }
        self.first_error.lock().take().map_or(Ok(()), Err)?;
        let final_height = self.read_back(&mut Random::seed_from_u64(!self.seed)).await?;
        self.store.append_event("end", final_height)?;
        self.store.finish_log()
    }
}
