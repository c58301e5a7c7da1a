//! `qledger bench`.

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_devnet::Manifest;
use qledger_load::bench::{Bench, BenchOptions, LatencySummary, Progress, Report, Target, write_receipts};
use qledger_load::trace::{TraceRow, read_trace, sort_trace, write_trace};
use qledger_load::traffic::{Shape, Traffic, TrafficOptions};
use qledger_types::MAX_UNIT_TRANSACTIONS;

use crate::connection::NetworkArguments;
use crate::output::{convert_to_exit_code, print_json, print_line, print_progress, report_output_failure};
use crate::output_file::OutputFile;
use crate::signals::Interrupts;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("schedule").required(true).args(["trace", "rate"]))]
pub struct Arguments {
    /// A CSV schedule: offset_ms,node,from,to,amount,retry_of
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seconds", "shape", "seed"])]
    trace: Option<PathBuf>,
    /// Transfers per second
    #[arg(long, value_name = "N", requires = "seconds")]
    rate: Option<u32>,
    /// The length of the schedule
    #[arg(long, value_name = "N")]
    seconds: Option<f64>,
    #[arg(long, value_enum, default_value_t)]
    shape: Shape,
    /// The seed of the schedule [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Sign this many transfers at once. Their senders share a key: see `devnet --custody-keys`
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=MAX_UNIT_TRANSACTIONS as i64))]
    bulk: u16,
    /// Has no effect, because every transfer is an order with a reference
    #[arg(long, hide = true)]
    unique: bool,
    /// Send each transfer by its own call of the Rust client, which selects the node and verifies the receipt
    #[arg(long, conflicts_with = "bulk")]
    single: bool,
    /// Account reads per second, beside the transfers
    #[arg(long, value_name = "N", default_value_t = 0)]
    read_rate: u32,
    /// Send those reads without `min_height`, so that each waits for a read barrier
    #[arg(long)]
    linearizable_reads: bool,
    /// Save each row's result as CSV: row,status,height,index,latency_ms
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Save the schedule as a trace, and send nothing
    #[arg(long, value_name = "FILE", conflicts_with = "receipts")]
    write_trace: Option<PathBuf>,
    /// After the last row, give up when nothing was resolved for this long
    #[arg(long, value_name = "SECONDS", default_value_t = BenchOptions::default().drain_timeout.as_secs())]
    drain_timeout: u64,
    /// Rows that are due within this interval share one request per entry node
    #[arg(long, value_name = "MS", default_value_t = BenchOptions::default().group_interval.as_millis() as u16)]
    group_ms: u16,
    /// Fail over from a node that does not answer a status request within this time
    #[arg(long, value_name = "MS", default_value_t = BenchOptions::default().stall_timeout.as_millis() as u16)]
    stall_ms: u16,
    /// Requests that wait for results at once; further results come from the certified blocks
    #[arg(long, value_name = "N", default_value_t = BenchOptions::default().max_waiting_requests)]
    max_waiting: usize,
    /// Signing threads, and as many I/O threads
    #[arg(long, value_name = "N", default_value_t = BenchOptions::default().thread_count)]
    threads: usize,
    /// The length of each of the report's windows
    #[arg(long, value_name = "N", default_value_t = BenchOptions::default().window_seconds)]
    window_seconds: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let target = build_target(&arguments.network)?;
    let seed = arguments.trace.is_none().then(|| arguments.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let Schedule { rows, transfer_indexes, has_retries } = build_rows(&arguments, &target, seed.unwrap_or_default())?;
    if let Some(path) = &arguments.write_trace {
        // An existing trace may be a recording.
        OutputFile::prepare_new(path)?.write_content(|writer| write_trace(writer, rows))?;
        return Ok(ExitCode::SUCCESS);
    }
    let prepare_receipts = |path| OutputFile::prepare_csv(path, "row,status,height,index,latency_ms");
    let receipts_file = arguments.receipts.as_deref().map(prepare_receipts).transpose()?;
    let options = BenchOptions {
        group_interval: Duration::from_millis(arguments.group_ms.into()),
        state: qledger_client::StateLocation::User,
        stall_timeout: Duration::from_millis(arguments.stall_ms.into()),
        drain_timeout: Duration::from_secs(arguments.drain_timeout),
        max_waiting_requests: arguments.max_waiting,
        bulk_size: arguments.bulk.into(),
        is_single: arguments.single,
        has_retries,
        keeps_results: receipts_file.is_some(),
        read_rate: arguments.read_rate.into(),
        has_linearizable_reads: arguments.linearizable_reads,
        thread_count: arguments.threads,
        window_seconds: arguments.window_seconds,
    };
    let bench = Bench::start(target, options, rows)?;
    watch_bench(&bench)?;
    let output = bench.wait_for_output()?;
    if let Some(file) = receipts_file {
        file.write_content(|writer| write_receipts(writer, &output.transfers, transfer_indexes.as_deref()))
            .unwrap_or_else(|error| report_output_failure(&error));
    }
    if arguments.json {
        #[derive(serde::Serialize)]
        struct SeededReport<'a> {
            #[serde(flatten)]
            report: &'a Report,
            seed: Option<u64>,
        }
        print_json(&SeededReport { report: &output.report, seed })?;
    } else {
        seed.iter().for_each(|seed| print_line!("seed        {seed}"));
        print_report(&output.report);
    }
    Ok(convert_to_exit_code(output.report.check.passed && output.report.unresolved + output.report.expired == 0))
}

fn build_target(network: &NetworkArguments) -> Result<Target> {
    let manifest_path = network.get_layout()?.map(|layout| layout.get_manifest_path()).filter(|path| path.exists());
    let nodes = manifest_path.as_deref().map(Manifest::load).transpose()?.into_iter().flat_map(|file| file.nodes);
    Ok(Target {
        genesis: network.load_genesis()?,
        urls: network.list_urls()?,
        connection: network.build_connection_options()?,
        pids: nodes.filter_map(|node| node.pid).collect(),
    })
}

struct Schedule {
    rows: Box<dyn Iterator<Item = TraceRow> + Send>,
    /// For a trace, the index in `rows` of each of its rows.
    transfer_indexes: Option<Vec<usize>>,
    has_retries: bool,
}

fn build_rows(arguments: &Arguments, target: &Target, seed: u64) -> Result<Schedule> {
    let node_count = target.urls.len();
    if let Some(path) = &arguments.trace {
        let rows = File::open(path).map_err(Into::into).and_then(read_trace);
        let mut rows = rows.with_context(|| format!("cannot read trace {}", path.display()))?;
        ensure!(!rows.is_empty(), "trace {} has no rows", path.display());
        let transfer_indexes = Some(sort_trace(&mut rows));
        let has_retries = rows.iter().any(|row| row.retry_of.is_some());
        return Ok(Schedule { rows: Box::new(rows.into_iter()), transfer_indexes, has_retries });
    }
    let traffic = Traffic::new(TrafficOptions {
        shape: arguments.shape,
        rate: arguments.rate.context("--rate or --trace is required")?.into(),
        seconds: arguments.seconds,
        seed,
        account_count: qledger_load::bank_layout::count_funded_accounts(&target.genesis).try_into()?,
        node_count,
    })?;
    let has_retries = arguments.shape == Shape::Retries;
    if arguments.bulk == 1 {
        return Ok(Schedule { rows: Box::new(traffic), transfer_indexes: None, has_retries });
    }
    ensure!(!has_retries, "--shape retries repeats single rows, so it needs --bulk 1");
    let rows = Box::new(traffic.group_bulks(arguments.bulk.into(), target.get_keys()));
    Ok(Schedule { rows, transfer_indexes: None, has_retries })
}

/// Prints progress until the run ends. The first interrupt ends the schedule, and the second the wait for results.
fn watch_bench(bench: &Bench) -> Result<()> {
    let interrupts = Interrupts::install_handlers()?;
    let (mut is_stopping, mut next_report) = (false, Instant::now() + PROGRESS_INTERVAL);
    while !bench.is_finished() {
        std::thread::sleep(POLL_INTERVAL);
        if interrupts.take_pending() {
            if std::mem::replace(&mut is_stopping, true) {
                bench.abort_run();
            } else {
                print_progress!("waiting for pending transfers; interrupt again to leave them unresolved");
                bench.stop_schedule();
            }
        }
        if Instant::now() >= next_report {
            next_report += PROGRESS_INTERVAL;
            let Progress { sent_count, resolved_count, height } = bench.get_progress();
            let (elapsed_s, pending_count) = (bench.get_start().elapsed().as_secs_f64(), sent_count - resolved_count);
            print_progress!("{elapsed_s:>5.0} s  sent {sent_count}, pending {pending_count}, height {height}");
        }
    }
    Ok(())
}

fn format_latency(latency: &LatencySummary) -> String {
    format!("p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms", latency.p50_ms, latency.p99_ms, latency.max_ms)
}

fn print_report(report: &Report) {
    let Report { sent, settled, rejected, expired, unresolved, resent, requests, failed_requests, check, .. } = report;
    print_line!(
        "sent        {sent}: {settled} settled, {rejected} rejected, {expired} expired, {unresolved} unresolved"
    );
    print_line!("throughput  {:.0} transfers/s over {:.1} s", report.transfers_per_s, report.seconds);
    print_line!("latency     {}", format_latency(&report.latency));
    for window in report.windows.iter().filter(|_| report.windows.len() > 1) {
        print_line!("  {:>5} s   {}", window.start_s, format_latency(&window.latency));
    }
    print_line!("blocks      {}, interval {}", report.blocks, format_latency(&report.block_interval));
    print_line!(
        "requests    {requests}, {failed_requests} failed; {resent} rows resent, {} resolved from blocks; \
         at most {:.0} ms late",
        report.resolved_from_blocks,
        report.max_lateness_ms
    );
    report.last_request_error.iter().for_each(|error| print_line!("  last error: {error}"));
    if let Some(reads) = &report.reads {
        print_line!("reads       {}, {} failed; {}", reads.sent, reads.failed, format_latency(&reads.latency));
    }
    for usage in &report.validators {
        print_line!(
            "pid {:<7} {:.1} us of CPU per transfer ({:.1} s, node {:.1} s); \
             peak MiB: node {} ({} with files), executor {}",
            usage.pid,
            usage.cpu_us_per_transfer.unwrap_or(f64::NAN),
            usage.cpu_seconds,
            usage.node_cpu_seconds,
            usage.node_peak_anonymous_mib,
            usage.node_peak_resident_mib,
            usage.executor_peak_resident_mib
        );
    }
    print_line!(
        "check       {}: {} receipts, {} accounts replayed, {} balances proved, equal roots on {} nodes at height {}",
        if check.passed { "passed" } else { "FAILED" },
        check.receipts_checked,
        check.accounts_replayed,
        check.balances_checked,
        check.agreeing_nodes,
        check.height
    );
    if !check.unreachable_nodes.is_empty() {
        print_line!("  no answer from nodes {:?}", check.unreachable_nodes);
    }
    check.violations.iter().chain(&check.incomplete).for_each(|message| print_line!("  {message}"));
}
