//! The open-loop benchmark (`docs/reference/bench.md`).
//!
//! ```text
//! rows -> signer -> dispatcher <-> entry nodes
//!                      ^  ^------- node monitor (which nodes are available)
//!                      '---------- block follower (certified receipts) -> balance model
//! ```
//!
//! The schedule never waits for the network, and latency runs from the scheduled time.

mod balances;
mod check;
mod dispatcher;
mod follower;
mod nodes;
mod reads;
mod report;
mod resources;
mod signer;
mod summary;
mod transfer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use qledger_client::{Client, ClientOptions, ConnectionOptions, NodeSet, StateLocation};
use qledger_types::{Genesis, Hash, Height, MAX_UNIT_TRANSACTIONS, Membership};
use tokio::sync::mpsc;

pub use self::check::CheckReport;
pub use self::follower::BlockRecord;
pub use self::report::{LatencySummary, ReadReport, Report, WindowReport, write_receipts};
pub use self::resources::ValidatorUsage;
pub use self::transfer::{Execution, RowResult, TransferResult};
use self::transfer::{Transfer, TransferLog};
use crate::keys::KeyAssignment;
use crate::trace::TraceRow;

/// Lets the signer get ahead of the first row.
const START_DELAY: Duration = Duration::from_millis(200);
const MAX_VIOLATION_MESSAGES: usize = 20;
/// Each event holds at most one request's or one slice's worth of rows.
const EVENT_QUEUE_LENGTH: usize = 256;

/// The network under load. Its accounts must have the test keys.
#[derive(Clone)]
pub struct Target {
    pub genesis: Genesis,
    /// A trace row's `node` indexes this list.
    pub urls: Vec<String>,
    pub connection: ConnectionOptions,
    /// The local node processes whose CPU time and memory are reported.
    pub pids: Vec<u32>,
}

impl Target {
    pub fn new(genesis: Genesis, urls: Vec<String>) -> Self {
        Self { genesis, urls, connection: ConnectionOptions::default(), pids: Vec::new() }
    }

    pub fn get_keys(&self) -> KeyAssignment {
        KeyAssignment::parse_network_name(&self.genesis.network_name).unwrap_or_default()
    }
}

#[derive(Debug, Clone)]
pub struct BenchOptions {
    /// Rows that are due within this interval share one request per entry node.
    pub group_interval: Duration,
    /// A node that does not answer a status request within this time is stalled, and its transfers are sent elsewhere.
    pub stall_timeout: Duration,
    pub state: StateLocation,
    /// After the last row, the run ends when no transfer was resolved for this long.
    pub drain_timeout: Duration,
    /// Requests that wait for their results at once. Further submissions get theirs from the certified blocks.
    pub max_waiting_requests: usize,
    /// The most rows under one signature. A bulk's rows are consecutive, and share their key, time and entry node.
    pub bulk_size: usize,
    /// Whether each row is one `send_payment` call of a verifying client, which selects the entry node.
    pub is_single: bool,
    /// Whether rows may be retries. The run then keeps every row's signed bytes, about 300 bytes each.
    pub has_retries: bool,
    /// Whether the output lists every row's result, at 32 bytes each.
    pub keeps_results: bool,
    /// Account reads per second, beside the transfers.
    pub read_rate: u64,
    /// Whether reads omit `min_height`.
    pub has_linearizable_reads: bool,
    /// The size of the signing pool and of the I/O pool.
    pub thread_count: usize,
    /// The length of each of the report's `windows`.
    pub window_seconds: u64,
}

impl Default for BenchOptions {
    fn default() -> Self {
        Self {
            group_interval: Duration::from_millis(5),
            stall_timeout: ClientOptions::default().stall_timeout,
            state: StateLocation::Memory,
            drain_timeout: Duration::from_secs(60),
            max_waiting_requests: 1024,
            bulk_size: 1,
            is_single: false,
            has_retries: false,
            keeps_results: false,
            read_rate: 0,
            has_linearizable_reads: false,
            thread_count: std::thread::available_parallelism().map_or(1, usize::from).min(8),
            window_seconds: 30,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// Rows whose scheduled time has come.
    pub sent_count: u64,
    pub resolved_count: u64,
    /// The latest certified block that the run has processed.
    pub height: Height,
}

pub struct BenchOutput {
    pub report: Report,
    /// Indexed by row. Empty unless `keeps_results` is set.
    pub transfers: Vec<RowResult>,
    /// The certified blocks that were finalized during the run.
    pub blocks: Vec<BlockRecord>,
}

/// What all tasks of one run share.
struct Run {
    target: Target,
    options: BenchOptions,
    chain_id: Hash,
    /// As of the start.
    membership: Arc<Membership>,
    /// Part of every reference, so that concurrent runs never sign equal orders.
    id: [u8; 5],
    /// No row has an earlier creation time, which could be below the floor of an upgrade.
    min_created_ms: u64,
    start: Instant,
    start_unix_ms: u64,
    keys: KeyAssignment,
    client: Client,
    /// Sends the rows if `is_single` is set. It gets no headers from the block follower, which a real program lacks.
    payment_client: Client,
    /// The highest height that each node has reported.
    node_heights: Vec<AtomicU64>,
    /// The highest height known to be finalized.
    network_height: AtomicU64,
    is_stopped: AtomicBool,
    is_aborted: AtomicBool,
    progress: Mutex<Progress>,
    violations: Mutex<(u64, Vec<String>)>,
}

impl Run {
    fn get_nodes(&self) -> &NodeSet {
        self.client.get_node_set()
    }

    fn abort_run(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.is_aborted.store(true, Ordering::Relaxed);
    }

    fn get_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.membership.parameters.block_interval_ms.into())
    }

    fn count_blocks_in(&self, duration: Duration) -> u64 {
        duration.div_duration_f64(self.get_block_interval()).ceil() as u64
    }

    fn record_violation(&self, describe: impl FnOnce() -> String) {
        let (count, messages) = &mut *self.violations.lock();
        *count += 1;
        if messages.len() < MAX_VIOLATION_MESSAGES {
            messages.push(describe());
        }
    }
}

fn build_client(target: &Target, options: &BenchOptions, urls: &[String], timeout: Duration) -> Result<Client> {
    let (connection, stall_timeout, state) = (target.connection.clone(), options.stall_timeout, options.state.clone());
    let options = ClientOptions { connection, timeout, stall_timeout, state, ..ClientOptions::default() };
    Ok(Client::new(target.genesis.clone(), urls, options)?)
}

/// A running benchmark, on threads of its own. Its methods block, so call them outside any async runtime. Dropping it
/// aborts the run.
pub struct Bench {
    run: Arc<Run>,
    thread: Option<JoinHandle<Result<BenchOutput>>>,
}

impl Bench {
    /// `rows` must be in order of `offset_us`, and may be endless. Fails unless some node proves a finalized height.
    pub fn start(
        target: Target,
        options: BenchOptions,
        rows: impl Iterator<Item = TraceRow> + Send + 'static,
    ) -> Result<Self> {
        ensure!(options.thread_count > 0, "thread_count is 0, expected at least 1");
        ensure!(!options.group_interval.is_zero(), "group_interval is 0, expected at least 1 ms");
        ensure!(options.window_seconds > 0, "window_seconds is 0, expected at least 1");
        let bulk_size = options.bulk_size;
        ensure!(
            (1..=MAX_UNIT_TRANSACTIONS).contains(&bulk_size),
            "bulk_size is {bulk_size}, expected 1 to {MAX_UNIT_TRANSACTIONS}"
        );
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(options.thread_count).enable_all().build()?;
        ensure!(!options.is_single || bulk_size == 1, "bulk_size is {bulk_size}, expected 1 with is_single");
        let timeout = ClientOptions::default().timeout;
        let payment_client = build_client(&target, &options, &target.urls, timeout)?;
        let mut client = payment_client.clone();
        if options.is_single {
            runtime.block_on(payment_client.get_signing_height()).context("cannot learn the height")?;
            let follower_options = BenchOptions { state: StateLocation::Memory, ..options.clone() };
            client = build_client(&target, &follower_options, &target.urls, timeout)?;
        }
        let first_height = runtime.block_on(client.get_latest_header()).context("cannot learn the height")?.height;
        let membership = runtime.block_on(client.get_recent_membership()).context("cannot learn the rules")?;
        let min_created_ms = runtime.block_on(client.select_creation_time())?;
        let run = Arc::new(Run {
            min_created_ms,
            membership,
            chain_id: target.genesis.compute_chain_id(),
            id: rand::random(),
            client,
            payment_client,
            keys: target.get_keys(),
            start_unix_ms: (SystemTime::UNIX_EPOCH.elapsed()? + START_DELAY).as_millis() as u64,
            node_heights: target.urls.iter().map(|_| 0.into()).collect(),
            start: Instant::now() + START_DELAY,
            network_height: first_height.into(),
            is_stopped: false.into(),
            is_aborted: false.into(),
            progress: Progress { height: first_height, ..Progress::default() }.into(),
            violations: Mutex::default(),
            target,
            options,
        });
        let thread_run = run.clone();
        let thread = std::thread::Builder::new()
            .name("bench-dispatcher".into())
            .spawn(move || runtime.block_on(execute_run(thread_run, first_height, rows)))?;
        Ok(Self { run, thread: Some(thread) })
    }

    /// The moment from which all offsets of the run are measured.
    pub fn get_start(&self) -> Instant {
        self.run.start
    }

    pub fn get_progress(&self) -> Progress {
        *self.run.progress.lock()
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Sends no further rows. Those already sent are still resolved and checked.
    pub fn stop_schedule(&self) {
        self.run.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Like [`Self::stop_schedule`], but leaves pending transfers unresolved.
    pub fn abort_run(&self) {
        self.run.abort_run();
    }

    /// Waits for the end of the rows, for their results and for the final checks.
    pub fn wait_for_output(mut self) -> Result<BenchOutput> {
        let thread = self.thread.take().expect("only wait_for_output takes the thread");
        thread.join().map_err(|_| anyhow!("the benchmark thread panicked"))?
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.abort_run();
    }
}

async fn execute_run(
    run: Arc<Run>,
    first_height: Height,
    rows: impl Iterator<Item = TraceRow> + Send + 'static,
) -> Result<BenchOutput> {
    let (events, event_receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
    let usage_sampler = resources::UsageSampler::start(&run.target.pids);
    let (slices, signer) = signer::start_signer(run.clone(), rows)?;
    for node_index in 0..run.get_nodes().count_nodes() {
        tokio::spawn(nodes::monitor_node(run.clone(), node_index, events.clone()));
    }
    let follower = tokio::spawn(follower::follow_blocks(run.clone(), first_height, events.clone()));
    let readers = tokio::spawn(reads::run_reads(run.clone()));

    let ((retired_rows, chunks), summary_run) = (std::sync::mpsc::channel(), run.clone());
    let summary = tokio::task::spawn_blocking(move || summary::RowSummary::from_chunks(&summary_run, chunks.iter()));
    let dispatcher = dispatcher::Dispatcher::new(run.clone(), first_height, events, retired_rows);
    let counters = dispatcher.run_to_end(slices, event_receiver).await;
    let validators = usage_sampler.collect_usage().await?;
    signer.join().map_err(|_| anyhow!("the signer thread panicked"))??;
    let (blocks, balances) = follower.await??;
    let reads = readers.await??;

    let summary = summary.await?;
    let check = check::check_run(&run, &summary, counters.followed_height, &balances).await;
    let mut report = Report { start_unix_ms: run.start_unix_ms, reads, check, ..summary.report };
    report.add_run_figures(counters, &blocks, validators);
    Ok(BenchOutput { report, transfers: summary.results, blocks })
}
