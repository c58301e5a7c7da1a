//! All of the majority implementation, and under a third of each other one, vote for two blocks.

use anyhow::Result;

use super::equivocation::run_attack;
use super::{Scenario, build_cases};
use crate::byzantine::Timing;
use crate::harness::{Harness, NetworkPlan};
use crate::options::Options;

pub const SCENARIO: Scenario = Scenario {
    name: "majority-double-sign",
    description: "73% of the stake, including a whole implementation, votes for two blocks; there is no fork",
    list_cases: || build_cases(&["sharded", "paged", "tree"]),
    plan_network,
    run,
};

/// The honest validators of the implementation that `case` names get the second block. Their side then has Q1, Q3
/// and two agreeing implementations, so only Q2 prevents a fork.
fn plan_network(case: &str, _: &Options) -> Result<NetworkPlan> {
    let mut groups = vec![("byzantine", "flat", 62)];
    for (name, byzantine_percent, honest_percent) in [("sharded", 6, 14), ("paged", 3, 8), ("tree", 2, 5)] {
        let side = if name == case { "second-side" } else { "first-side" };
        groups.extend([("byzantine", name, byzantine_percent), (side, name, honest_percent)]);
    }
    Ok(NetworkPlan::new(&groups))
}

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    let attack = run_attack(harness, Timing::Simultaneous, false)?;
    attack.wait_for_double_votes(harness)?;
    attack.wait_for_evidence(harness)?;
    harness.wait_for_blocks(harness.options.get_fault_duration(5, 2).as_secs())
}
