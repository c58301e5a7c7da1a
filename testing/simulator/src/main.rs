//! Runs a range of seeds and prints the coverage counts.

use std::cell::Cell;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use qledger_simulator::{Counter, Scenario, run_scenario, run_seeds};

/// Simulates the production replica under seeded faults. Exits with 1 if any seed violates a property.
#[derive(Parser)]
struct Arguments {
    /// One seed, or the half-open range A..B.
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Worker threads; 0 means one per core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Print each seed's scenario and events, on one thread.
    #[arg(long)]
    trace: bool,
    /// Exit at the first seed that violates a property.
    #[arg(long)]
    fail_fast: bool,
    /// Use this validator count instead of the one that the seed selects.
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=320))]
    validators: Option<u16>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse_seed = |part: &str| part.parse::<u64>().map_err(|error| format!("seed {part:?} is invalid: {error}"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() { Err(format!("the range {seeds:?} is empty")) } else { Ok(seeds) }
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> Result<ExitCode, rayon::ThreadPoolBuildError> {
    let Arguments { seeds, threads, trace, fail_fast, validators } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(if trace { 1 } else { threads }).build_global()?;
    // Release builds abort on a panic, so the hook is the only chance to name the seed.
    std::panic::set_hook(Box::new(|panic| eprintln!("seed {}: {panic}", CURRENT_SEED.get())));

    let start_time = Instant::now();
    let summary = run_seeds(seeds.clone(), |seed| {
        CURRENT_SEED.set(seed);
        let outcome = run_scenario(&Scenario::generate(seed, validators.map(usize::from)), trace);
        if let Some(violation) = &outcome.violation {
            println!("seed {seed} failed {violation}");
            if fail_fast {
                std::process::exit(1);
            }
        }
        if trace {
            println!("seed {seed} has event digest {:016x}", outcome.event_digest);
        }
        outcome
    });
    for counter in Counter::ALL {
        println!("{:<32}{:>14}", format!("{counter:?}"), summary.coverage.get_count(*counter));
    }
    let (failure_count, seconds) = (summary.violations.len(), start_time.elapsed().as_secs_f64());
    println!("{} seeds, {failure_count} failed, {seconds:.1} s", seeds.end - seeds.start);
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
