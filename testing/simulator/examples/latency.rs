//! Prints the simulated latency and traffic of one network under the cost model.

use clap::Parser;
use qledger_simulator::{Counter, MachineFault, Scenario, ScriptedFault, run_scenario};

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
    /// The time of one core for one message, on each side.
    #[arg(long)]
    message_us: Option<u64>,
    /// The execution time per transaction.
    #[arg(long)]
    execution_ns: Option<u64>,
    /// Submit only to this many validators.
    #[arg(long)]
    entry_nodes: Option<usize>,
    /// Every validator sends its votes to all others.
    #[arg(long)]
    direct_votes: bool,
    /// Machines differ in speed and stall, as measured on virtual ones.
    #[arg(long)]
    shared_hosts: bool,
    /// The region that an isolation affects.
    #[arg(long, default_value_t = 3)]
    region: usize,
    /// An isolation first drops the region's messages to one other region after another, over this time.
    #[arg(long, default_value_t = 0)]
    gradual_ms: u64,
    /// Lasts from second 1 until `fault_end_second`.
    #[arg(long)]
    fault: Option<MachineFault>,
    #[arg(long, default_value_t = 1)]
    faulty_count: usize,
    #[arg(long)]
    fault_end_second: Option<u64>,
    /// The faulty machines hold almost no stake, and so never propose.
    #[arg(long)]
    no_faulty_stake: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Delays the load. 320 validators need about 7 s more to measure their round trips.
    #[arg(long, default_value_t = 0)]
    warm_up_seconds: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let mut scenario =
        Scenario::build_loaded(arguments.seed, arguments.validators, arguments.rate, arguments.seconds * 1000);
    scenario.block_interval_ms = arguments.block_interval_ms;
    if arguments.direct_votes {
        scenario.settings.max_direct_voters = u64::MAX;
    }
    if let Some((model, window_bytes)) = scenario.cost_model.as_mut().zip(arguments.window_bytes) {
        model.window_bytes = window_bytes;
    }
    let load = scenario.load.as_mut().expect("the scenario is loaded");
    let warm_up_ms = arguments.warm_up_seconds * 1000;
    load.period_ms = load.period_ms.start + warm_up_ms..load.period_ms.end + warm_up_ms;
    scenario.heal_ms += warm_up_ms;
    load.entry_nodes.truncate(arguments.entry_nodes.unwrap_or(usize::MAX));
    let fault_start_ms = load.period_ms.start + 1000;
    if arguments.shared_hosts {
        scenario.use_shared_hosts();
    }
    if let Some((model, message_us)) = scenario.cost_model.as_mut().zip(arguments.message_us) {
        model.message_us = message_us;
    }
    if let Some((model, execution_ns)) = scenario.cost_model.as_mut().zip(arguments.execution_ns) {
        model.execution_ns_per_transaction = execution_ns;
    }
    if let Some(fault) = arguments.fault {
        let nodes = match fault {
            MachineFault::Isolation => Vec::from_iter((arguments.region..arguments.validators).step_by(4)),
            _ => Vec::from_iter(0..arguments.faulty_count),
        };
        for step in (1..3).filter(|_| arguments.gradual_ms > 0) {
            let receivers = Vec::from_iter(((arguments.region + 2 * step - 1) % 4..arguments.validators).step_by(4));
            let duration_ms = arguments.gradual_ms / step as u64;
            let fault = ScriptedFault::DropMessages { senders: nodes.clone(), receivers, duration_ms };
            scenario.script.push((fault_start_ms - duration_ms, fault));
        }
        scenario.add_machine_fault(fault, &nodes, 1000..arguments.fault_end_second.unwrap_or(arguments.seconds) * 1000);
        nodes.iter().filter(|_| arguments.no_faulty_stake).for_each(|node| scenario.stakes[*node].1 = 1);
    }
    let outcome = run_scenario(&scenario, false);
    let counters =
        [Counter::FinalizedBlocks, Counter::FinalizedAfterRoundZero, Counter::DuplicateSkipped, Counter::BatchesServed];
    let counts = counters.map(|counter| (counter, outcome.coverage.get_count(counter)));
    println!("{:?}\n{counts:?} violation: {:?}", outcome.load_report, outcome.violation);
}
