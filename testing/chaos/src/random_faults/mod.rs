//! `random-faults`: records a history under seeded faults, and has the checker in `testing/history` verify it.

mod injector;
pub(crate) mod proxy;
mod schedule;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_client::ConnectionOptions;
use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
use serde_json::{Value, json};

use self::injector::Injector;
use self::schedule::{FaultKind, Schedule};
use crate::harness::{Timeline, find_binary};
use crate::options::Options;
use crate::recorder::{Recorder, RecorderOptions};
use crate::runner::{REPORT_VERSION, create_run_directory, select_exit_code};

pub const NAME: &str = "random-faults";
pub const DESCRIPTION: &str = "kills, pauses, partitions, slow nodes and lost disks, verified by the history checker";
/// The fewest with which finality survives the loss of any one validator.
const DEFAULT_VALIDATOR_COUNT: usize = 5;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const CLIENT_THREAD_COUNT: usize = 4;

#[derive(Default)]
struct FaultReport {
    counts: BTreeMap<FaultKind, u64>,
    errors: Vec<String>,
}

/// An existing `PYTHONPATH` takes precedence over the source tree that this binary was built from.
fn build_checker_command() -> Result<Command> {
    let testing_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut paths: Vec<PathBuf> = std::env::var_os("PYTHONPATH").iter().flat_map(std::env::split_paths).collect();
    paths.extend(["history", "model"].map(|name| testing_directory.join(name)));
    let mut command = Command::new("python3");
    command.args(["-m", "qledger_history"]).env("PYTHONPATH", std::env::join_paths(paths)?).stderr(Stdio::inherit());
    Ok(command)
}

fn check_history(history_directory: &Path) -> Result<Value> {
    let output = build_checker_command()?.arg(history_directory).arg("--json").output()?;
    serde_json::from_slice(&output.stdout).with_context(|| format!("the checker gave no report ({})", output.status))
}

/// Runs for the requested duration, and until every kind of fault has happened.
fn inject_faults(injector: &mut Injector, options: &Options, counts: &mut BTreeMap<FaultKind, u64>) -> Result<()> {
    let stakes = Vec::from_iter(injector.devnet.get_genesis().validators.iter().map(|validator| validator.stake));
    let mut schedule = Schedule::new(options.seed, &stakes, options.short);
    let deadline = Instant::now() + options.get_fault_duration(120, 1);
    injector.wait_for_recovery()?;
    for episode_index in 0.. {
        if episode_index >= FaultKind::ALL.len() && Instant::now() >= deadline {
            break;
        }
        let episode = schedule.draw_episode();
        injector.run_episode(&episode)?;
        for fault in std::iter::once(&episode.fault).chain(&episode.second_fault) {
            *counts.entry(fault.kind).or_default() += 1;
        }
    }
    injector.wait_for_recovery()
}

fn record_faults(
    directory: &Path,
    history_directory: &Path,
    options: &Options,
    timeline: &Timeline,
) -> Result<FaultReport> {
    let network = NetworkOptions {
        rules: None,
        validator_count: options.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
        account_count: options.accounts,
        checkpoint_path: options.checkpoint.clone(),
        ..NetworkOptions::default()
    };
    let launch = LaunchOptions { cpus: options.node_cpus.clone(), ..LaunchOptions::new(find_binary("qledger")?) };
    let mut devnet = Devnet::create(&directory.join("network"), &network, launch)?;
    for node_index in 0..devnet.count_nodes() {
        // Archive nodes backfill after a state sync. The others keep their gap, and must answer `unknown` for it.
        devnet.get_layout().edit_config(node_index, |config| config.archive = node_index % 2 == 0)?;
    }
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(CLIENT_THREAD_COUNT).enable_all().build()?;
    // Separate threads, so that the clients' signing does not delay peer traffic.
    let proxy_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let links = proxy_runtime.block_on(proxy::start_proxies(&devnet))?;
    devnet.start_all()?;
    devnet.wait_until_ready(START_TIMEOUT)?;
    let rate = options.rate.unwrap_or(if options.short { 300 } else { 2000 });
    timeline.log(format!("{NAME}, seed {}: {} validators, {rate} transactions/s", options.seed, devnet.count_nodes()));
    let recorder = runtime.block_on(Recorder::start(RecorderOptions {
        genesis: devnet.get_genesis(),
        urls: devnet.get_layout().list_api_urls()?,
        connection: ConnectionOptions::default(),
        history_directory,
        rate,
        seed: options.seed,
        has_fault_log: true,
    }))?;

    let mut report = FaultReport::default();
    let mut injector =
        Injector { devnet: &mut devnet, links, recorder: Arc::clone(&recorder), runtime: runtime.handle(), timeline };
    if let Err(error) = inject_faults(&mut injector, options, &mut report.counts) {
        // The history up to the failure is still completed and checked.
        timeline.log(format!("error: {error:#}"));
        report.errors.push(format!("{error:#}"));
        injector.heal_faults()?;
    }
    timeline.log("load stopped; waiting for results and reading back".into());
    runtime.block_on(recorder.finish_recording())?;
    let exits = devnet.reap_exited()?;
    report.errors.extend(exits.iter().map(|(node_index, status)| format!("node {node_index} exited ({status})")));
    timeline.log(format!("recorded: {}", recorder.describe_progress()));
    Ok(report)
}

pub fn run_scenario(options: &Options) -> Result<ExitCode> {
    let has_checker = build_checker_command()?.arg("--help").output().is_ok_and(|output| output.status.success());
    ensure!(has_checker, "cannot run `python3 -m qledger_history`; it needs Python 3.11, numpy and cryptography");
    let timeline = Timeline::new(options.json);
    let directory = create_run_directory(NAME, options)?.keep();
    let history_directory = options.history.clone().unwrap_or_else(|| directory.join("history"));
    timeline.log(format!("the network's files and logs are in {}", directory.display()));

    let FaultReport { counts, errors } = record_faults(&directory, &history_directory, options, &timeline)?;
    let verdict = check_history(&history_directory)?;
    timeline.log(format!("checked: {}", verdict["summary"]));
    let violations = verdict["violations"].as_array().context("the checker's report has no violations field")?;
    let passed = errors.is_empty() && violations.is_empty();
    let keeps_directory = !passed || options.dir.is_some();
    if options.json {
        let report = json!({
            "version": REPORT_VERSION, "scenario": NAME, "seed": options.seed, "passed": passed,
            "broken_promises": violations, "errors": errors, "summary": verdict["summary"], "faults": counts,
            "elapsed_s": timeline.get_elapsed_s(), "directory": keeps_directory.then_some(&directory),
            "timeline": timeline.list_entries(),
        });
        println!("{report}");
    } else {
        println!("faults  {}", json!(counts));
        violations.iter().for_each(|violation| println!("BROKEN  {violation}"));
        errors.iter().for_each(|error| println!("error   {error}"));
        println!("{}  {NAME} in {:.1} s", if passed { "PASSED" } else { "FAILED" }, timeline.get_elapsed_s());
    }
    if !keeps_directory {
        std::fs::remove_dir_all(&directory)?;
    }
    Ok(select_exit_code(!violations.is_empty(), !passed))
}
