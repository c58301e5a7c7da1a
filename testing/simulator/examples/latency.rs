//! Prints the simulated latency and traffic of one network under the cost model.

use clap::{Parser, ValueEnum};
use qledger_simulator::{Counter, Scenario, ScriptedFault, run_scenario};

#[derive(Clone, Copy, ValueEnum)]
enum MachineFault {
    Pause,
    SlowLink,
    SlowDisk,
    SlowCpu,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 64)]
    validators: usize,
    /// Transfers per second.
    #[arg(long, default_value_t = 15_000)]
    rate: u64,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    #[arg(long, default_value_t = 1000)]
    block_interval_ms: u32,
    /// What one connection carries per round trip.
    #[arg(long)]
    window_bytes: Option<u64>,
    /// Submit only to this many validators.
    #[arg(long)]
    entry_nodes: Option<usize>,
    /// Every validator seals its own intake and sends it to all others.
    #[arg(long)]
    direct: bool,
    /// Every validator sends its votes to all others.
    #[arg(long)]
    direct_votes: bool,
    /// Every validator reports every lane's head.
    #[arg(long)]
    reported_tips: bool,
    /// Affects validator 0, which then has no clients.
    #[arg(long)]
    fault: Option<MachineFault>,
}

fn main() {
    let arguments = Arguments::parse();
    let mut scenario = Scenario::build_loaded(0, arguments.validators, arguments.rate, arguments.seconds * 1000);
    scenario.block_interval_ms = arguments.block_interval_ms;
    scenario.settings.optimistic_tips = !arguments.reported_tips;
    if arguments.direct {
        scenario.settings.max_direct_validators = u64::MAX;
    }
    if arguments.direct_votes {
        scenario.settings.max_direct_voters = u64::MAX;
    }
    if let Some((model, window_bytes)) = scenario.cost_model.as_mut().zip(arguments.window_bytes) {
        model.window_bytes = window_bytes;
    }
    let load = scenario.load.as_mut().expect("the scenario is loaded");
    load.entry_nodes.retain(|node| *node != 0 || arguments.fault.is_none());
    load.entry_nodes.truncate(arguments.entry_nodes.unwrap_or(usize::MAX));
    let (node, period_ms) = (0, load.period_ms.clone());
    scenario.script = match arguments.fault {
        None => Vec::new(),
        Some(MachineFault::Pause) => {
            vec![(period_ms.start, ScriptedFault::Pause { node, duration_ms: arguments.seconds * 1000 })]
        }
        Some(MachineFault::SlowLink) => vec![
            (period_ms.start, ScriptedFault::SetLink { node, bytes_per_second: Some(1_250_000) }),
            (period_ms.end, ScriptedFault::SetLink { node, bytes_per_second: None }),
        ],
        Some(MachineFault::SlowDisk) => vec![(period_ms.start, ScriptedFault::SlowDisk { node })],
        Some(MachineFault::SlowCpu) => {
            period_ms.step_by(100).map(|time_ms| (time_ms, ScriptedFault::Pause { node, duration_ms: 90 })).collect()
        }
    };
    let outcome = run_scenario(&scenario, false);
    let counters =
        [Counter::FinalizedBlocks, Counter::FinalizedAfterRoundZero, Counter::DuplicateSkipped, Counter::BatchesServed];
    let counts = counters.map(|counter| (counter, outcome.coverage.get_count(counter)));
    println!("{:?}\n{counts:?} violation: {:?}", outcome.load_report, outcome.violation);
}
