//! `random-faults`: records a history under seeded faults, and has the checker in `testing/history` verify it.

mod clock;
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
use qledger_types::{Parameters, Rules};
use serde_json::{Value, json};

pub use self::injector::Injector;
use self::schedule::Schedule;
pub use self::schedule::{Fault, FaultKind};
use crate::harness::{Timeline, find_binary};
use crate::options::Options;
use crate::recorder::{Recorder, RecorderOptions};
use crate::runner::{REPORT_VERSION, create_run_directory, select_exit_code};

/// A scenario that runs beside the recorder's clients, and whose history goes to the checker.
pub struct RecordedScenario {
    pub name: &'static str,
    pub description: &'static str,
    /// The recorder's transactions per second without `--rate`.
    pub default_rate: u64,
    /// The entry of the checker's summary that shows that this scenario's own checks ran.
    pub required_counter: &'static str,
    /// The rules of genesis.
    pub build_rules: fn(block_interval_ms: u32) -> Option<Rules>,
    pub configure_nodes: fn(&Devnet) -> Result<()>,
    /// Causes and heals the faults.
    pub run: fn(&mut Injector, &Options) -> Result<()>,
}

pub const SCENARIO: RecordedScenario = RecordedScenario {
    name: "random-faults",
    description: "kills, pauses, partitions, clock steps, and lost or copied disks, verified by the history checker",
    default_rate: 2000,
    required_counter: "command_transfer_exit_0",
    build_rules: |_| Some(Rules::default()),
    configure_nodes: |_| Ok(()),
    run: inject_faults,
};

const SHORT_RUN_RATE: u64 = 300;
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
pub fn inject_faults(injector: &mut Injector, options: &Options) -> Result<()> {
    let stakes = Vec::from_iter(injector.devnet.get_genesis().validators.iter().map(|validator| validator.stake));
    let mut schedule = Schedule::new(options.seed, &stakes, options.short);
    let deadline = Instant::now() + options.get_fault_duration(120, 1);
    injector.wait_for_recovery()?;
    injector.back_up_disks()?;
    for episode_index in 0.. {
        if episode_index >= FaultKind::ALL.len() && Instant::now() >= deadline {
            break;
        }
        injector.run_episode(&schedule.draw_episode())?;
    }
    injector.wait_for_recovery()
}

fn record_faults(
    scenario: &RecordedScenario,
    directory: &Path,
    history_directory: &Path,
    options: &Options,
    timeline: &Timeline,
) -> Result<FaultReport> {
    let network = NetworkOptions {
        validator_count: options.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
        account_count: options.accounts,
        parameters: Parameters { block_interval_ms: options.block_interval_ms, ..Parameters::default() },
        rules: (scenario.build_rules)(options.block_interval_ms),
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
    let clocks = clock::install_clocks(&mut devnet)?;
    (scenario.configure_nodes)(&devnet)?;
    devnet.start_all()?;
    devnet.wait_until_ready(START_TIMEOUT)?;
    let rate = options.rate.unwrap_or(if options.short { SHORT_RUN_RATE } else { scenario.default_rate });
    let name = scenario.name;
    timeline.log(format!("{name}, seed {}: {} validators, {rate} transactions/s", options.seed, devnet.count_nodes()));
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
    let mut injector = Injector {
        devnet: &mut devnet,
        links,
        clocks,
        fault_counts: BTreeMap::new(),
        recorder: Arc::clone(&recorder),
        runtime: runtime.handle(),
        timeline,
    };
    if let Err(error) = (scenario.run)(&mut injector, options) {
        // The history up to the failure is still completed and checked.
        timeline.log(format!("error: {error:#}"));
        report.errors.push(format!("{error:#}"));
        injector.heal_faults()?;
    }
    report.counts = injector.fault_counts;
    timeline.log("load stopped; waiting for results and reading back".into());
    runtime.block_on(recorder.finish_recording())?;
    let exits = devnet.reap_exited()?;
    report.errors.extend(exits.iter().map(|(node_index, status)| format!("node {node_index} exited ({status})")));
    timeline.log(format!("recorded: {}", recorder.describe_progress()));
    Ok(report)
}

pub fn run_scenario(scenario: &RecordedScenario, options: &Options) -> Result<ExitCode> {
    let name = scenario.name;
    let has_checker = build_checker_command()?.arg("--help").output().is_ok_and(|output| output.status.success());
    ensure!(has_checker, "cannot run `python3 -m qledger_history`; it needs Python 3.11, numpy and cryptography");
    let timeline = Timeline::new(options.json);
    let directory = create_run_directory(name, options)?.keep();
    let history_directory = options.history.clone().unwrap_or_else(|| directory.join("history"));
    timeline.log(format!("the network's files and logs are in {}", directory.display()));

    let FaultReport { counts, mut errors } =
        record_faults(scenario, &directory, &history_directory, options, &timeline)?;
    let verdict = check_history(&history_directory)?;
    timeline.log(format!("checked: {}", verdict["summary"]));
    if verdict["summary"][scenario.required_counter].as_u64().unwrap_or(0) == 0 {
        errors.push(format!("the checker's count of {} is 0", scenario.required_counter));
    }
    let violations = verdict["violations"].as_array().context("the checker's report has no violations field")?;
    let passed = errors.is_empty() && violations.is_empty();
    let keeps_directory = !passed || options.dir.is_some();
    if options.json {
        let report = json!({
            "version": REPORT_VERSION, "scenario": name, "seed": options.seed, "passed": passed,
            "broken_promises": violations, "errors": errors, "summary": verdict["summary"], "faults": counts,
            "elapsed_s": timeline.get_elapsed_s(), "directory": keeps_directory.then_some(&directory),
            "timeline": timeline.list_entries(),
        });
        println!("{report}");
    } else {
        println!("faults  {}", json!(counts));
        violations.iter().for_each(|violation| println!("BROKEN  {violation}"));
        errors.iter().for_each(|error| println!("error   {error}"));
        println!("{}  {name} in {:.1} s", if passed { "PASSED" } else { "FAILED" }, timeline.get_elapsed_s());
    }
    if !keeps_directory {
        std::fs::remove_dir_all(&directory)?;
    }
    Ok(select_exit_code(!violations.is_empty(), !passed))
}
