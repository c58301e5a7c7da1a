//! The registry: one file per scenario.

mod byzantine_collectors;
mod client_failover;
mod consecutive_bugs;
mod copied_disks;
mod crash_all;
mod dead_proposer;
mod disaster_recovery;
mod dispute;
mod duplicate_node;
mod equivocation;
mod faulty_lane;
mod faulty_nodes;
mod full_disk;
mod isolated_witness;
mod linearizable_reads;
mod long_halt;
mod lost_batches;
mod lost_implementation;
mod lying_sync;
mod maintenance;
mod majority_collusion;
mod majority_divergence;
mod majority_double_sign;
mod minority_divergence;
mod outage;
mod overload;
mod retention;
mod rule_bugs;
mod shared_bug;
mod signer_process;
mod split_brain_reads;
mod split_equivocation;
mod stale_disk;
mod standing_swap;
mod withheld_batches;

use anyhow::Result;

use crate::harness::{Harness, NetworkPlan};
use crate::options::Options;

pub struct Scenario {
    pub name: &'static str,
    pub description: &'static str,
    /// The first is the default. If cases have the form `A:B`, `plan_network` gets and must validate any such pair.
    pub list_cases: fn() -> Vec<String>,
    pub plan_network: fn(case: &str, &Options) -> Result<NetworkPlan>,
    /// Configures and starts the network, causes the fault, asserts that it happened, and leaves finality running.
    /// The runner then settles the load and checks the history.
    pub run: fn(&mut Harness, case: &str) -> Result<()>,
}

pub const SCENARIOS: &[Scenario] = &[
    majority_divergence::SCENARIO,
    standing_swap::SCENARIO,
    majority_collusion::SCENARIO,
    minority_divergence::SCENARIO,
    consecutive_bugs::SCENARIO,
    shared_bug::SCENARIO,
    rule_bugs::VERSION_2_SCENARIO,
    rule_bugs::VERSION_4_SCENARIO,
    split_equivocation::SCENARIO,
    isolated_witness::SCENARIO,
    byzantine_collectors::SCENARIO,
    majority_double_sign::SCENARIO,
    long_halt::SCENARIO,
    lost_implementation::SCENARIO,
    dead_proposer::SCENARIO,
    client_failover::SCENARIO,
    maintenance::SCENARIO,
    withheld_batches::SCENARIO,
    faulty_lane::SCENARIO,
    linearizable_reads::SCENARIO,
    split_brain_reads::SCENARIO,
    crash_all::SCENARIO,
    lost_batches::SCENARIO,
    stale_disk::SCENARIO,
    copied_disks::SCENARIO,
    disaster_recovery::SCENARIO,
    duplicate_node::SCENARIO,
    faulty_nodes::SCENARIO,
    faulty_nodes::seeded::SCENARIO,
    lying_sync::SCENARIO,
    full_disk::SCENARIO,
    retention::SCENARIO,
    overload::SCENARIO,
];

fn build_cases(names: &[&str]) -> Vec<String> {
    names.iter().map(ToString::to_string).collect()
}
