//! Runs the cases of a scenario, checks each and prints its report.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::TempDir;

use crate::harness::{Harness, Promise, Summary, TimelineEntry, Violation};
use crate::options::Options;
use crate::scenarios::Scenario;

const BROKEN_PROMISE_STATUS: u8 = 1;
/// Status 2 is the argument parser's.
pub const FAILURE_STATUS: u8 = 3;
pub const REPORT_VERSION: u32 = 1;

#[derive(Serialize)]
struct Report {
    version: u32,
    scenario: &'static str,
    case: String,
    seed: u64,
    validators: usize,
    accounts: u32,
    rate: u64,
    passed: bool,
    broken_promises: Vec<Violation>,
    /// An expectation of the scenario that did not hold, or why the checker could not finish.
    errors: Vec<String>,
    summary: Option<Summary>,
    measurements: BTreeMap<&'static str, serde_json::Value>,
    elapsed_s: f64,
    /// The network's files, if they were kept.
    directory: Option<PathBuf>,
    timeline: Vec<TimelineEntry>,
}

pub fn select_exit_code(has_broken_promise: bool, has_failure: bool) -> ExitCode {
    ExitCode::from(match (has_broken_promise, has_failure) {
        (true, _) => BROKEN_PROMISE_STATUS,
        (false, true) => FAILURE_STATUS,
        (false, false) => 0,
    })
}

/// A new directory below `--dir`, or else below the temporary directory.
pub fn create_run_directory(scenario_name: &str, options: &Options) -> Result<TempDir> {
    let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix(&format!("qledger-{scenario_name}-")).tempdir_in(&parent))
        .with_context(|| format!("cannot create a directory in {}", parent.display()))
}

pub fn run_scenario(scenario: &Scenario, options: &Options) -> Result<ExitCode> {
    let mut cases = (scenario.list_cases)();
    match options.case.as_deref() {
        Some("all") => {}
        Some(case) => cases = vec![case.into()],
        None => cases.truncate(1),
    }
    let (mut has_failure, mut has_broken_promise) = (false, false);
    for case in cases {
        let report = run_case(scenario, &case, options)?;
        has_failure |= !report.passed;
        has_broken_promise |= !report.broken_promises.is_empty();
        if options.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            print_verdict(&report);
        }
    }
    Ok(select_exit_code(has_broken_promise, has_failure))
}

fn run_case(scenario: &Scenario, case: &str, options: &Options) -> Result<Report> {
    ensure!(
        (scenario.list_cases)().iter().any(|known| known == case || (known.contains(':') && case.contains(':'))),
        "{} has no case {case:?}; see `qledger-chaos list --cases`",
        scenario.name
    );
    let plan = (scenario.plan_network)(case, options)?;
    let directory = create_run_directory(scenario.name, options)?;
    let mut harness = Harness::create(directory.path(), plan, options)?;
    harness.log(format!("{} ({case}), seed {}", scenario.name, options.seed));

    let outcome = (scenario.run)(&mut harness, case).and_then(|()| harness.settle_load());
    let mut errors = Vec::from_iter(outcome.err().map(|error| format!("{error:#}")));
    let summary =
        harness.check_history().map_err(|error| errors.push(format!("the checker did not finish: {error:#}"))).ok();
    if errors.is_empty() {
        errors
            .extend(summary.as_ref().and_then(|summary| summary.check_coverage().err()).map(|error| error.to_string()));
    }
    let broken_promises = harness.history.lock().violations.clone();
    let passed = errors.is_empty() && broken_promises.is_empty();
    let mut report = Report {
        version: REPORT_VERSION,
        scenario: scenario.name,
        case: case.into(),
        seed: options.seed,
        validators: harness.devnet.get_genesis().validators.len(),
        accounts: options.accounts,
        rate: harness.rate,
        passed,
        broken_promises,
        errors,
        summary,
        measurements: std::mem::take(&mut harness.measurements),
        elapsed_s: harness.timeline.get_elapsed_s(),
        directory: None,
        timeline: harness.timeline.list_entries(),
    };
    // The nodes stop before their files are removed.
    drop(harness);
    report.directory = (!passed || options.dir.is_some()).then(|| directory.keep());
    Ok(report)
}

fn print_verdict(report: &Report) {
    println!();
    for promise in Promise::ALL {
        let violations = Vec::from_iter(report.broken_promises.iter().filter(|violation| violation.promise == promise));
        let verdict = match (violations.is_empty(), &report.summary) {
            (false, _) => "BROKEN",
            (true, Some(_)) => "held",
            (true, None) => "unknown",
        };
        println!("{verdict:<8}{}", promise.get_description());
        violations.iter().for_each(|violation| println!("          {}", violation.detail));
    }
    report.errors.iter().for_each(|error| println!("error   {error}"));
    report.measurements.iter().for_each(|(name, value)| println!("{:<8}{name} = {value}", ""));
    if let Some(directory) = &report.directory {
        println!("The network's files and logs are in {}", directory.display());
    }
    let verdict = if report.passed { "PASSED" } else { "FAILED" };
    println!("{verdict}  {} ({}) in {:.1} s\n", report.scenario, report.case, report.elapsed_s);
}
