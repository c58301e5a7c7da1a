//! The implementation with 62% of the stake computes a wrong result, and its operators swap during the halt.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use qledger_bugs::{Bug, list_execution_bugs};

use super::Scenario;
use super::dispute::{Halt, find_bug, halt_on_bug, list_voters, log_results};
use crate::harness::{Harness, NetworkPlan, SwapTarget};
use crate::options::Options;

pub const SCENARIO: Scenario = Scenario {
    name: "majority-divergence",
    description: "62% of the stake computes a wrong result; finality halts, and resumes once enough of it swaps",
    list_cases,
    plan_network,
    run,
};

const SWAP_STYLES: [(&str, SwapTarget); 3] = [
    ("spread", SwapTarget::Spread),
    ("to-sharded", SwapTarget::Implementation("sharded")),
    ("patched", SwapTarget::Patched("flat")),
];
/// How long finality must stay halted after the insufficient swap: several rounds.
const PARTIAL_SWAP_DURATION: Duration = Duration::from_secs(3);

/// Every bug once, with the styles in rotation. Any other `BUG:STYLE` is accepted too.
fn list_cases() -> Vec<String> {
    let styles = SWAP_STYLES.iter().cycle();
    list_execution_bugs("flat").zip(styles).map(|(bug, (style, _))| format!("{}:{style}", bug.name)).collect()
}

fn parse_case(case: &str) -> Result<(Bug, SwapTarget)> {
    let (bug_name, style) = case.split_once(':').unwrap_or((case, ""));
    let Some((_, target)) = SWAP_STYLES.into_iter().find(|(name, _)| *name == style) else {
        bail!("the swap style is {style:?}, expected spread, to-sharded or patched");
    };
    let bug = find_bug(bug_name)?;
    ensure!(list_execution_bugs("flat").any(|known| known == bug), "{bug_name} is no execution bug of flat");
    Ok((bug, target))
}

fn plan_network(case: &str, options: &Options) -> Result<NetworkPlan> {
    parse_case(case)?;
    // With one validator per implementation there is no partial swap.
    if options.validators == Some(4) {
        return Ok(NetworkPlan::default());
    }
    Ok(NetworkPlan::new(&[
        ("first-to-swap", "flat", 25),
        ("flat", "flat", 37),
        ("sharded", "sharded", 20),
        ("paged", "paged", 11),
        ("tree", "tree", 7),
    ]))
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (bug, target) = parse_case(case)?;
    harness.install_bug(&bug)?;
    harness.start_network()?;
    let halt = halt_on_bug(harness, &bug, &harness.devnet.list_nodes_of("flat"))?;
    harness.load.set_resending_admitted(false);
    if !harness.list_group("first-to-swap").is_empty() {
        swap_too_little_stake(harness, &halt, target)?;
    }
    let duration = harness.options.get_fault_duration(12, 1);
    halt.check_for_duration(harness, duration.saturating_sub(halt.started_at.elapsed()))?;
    halt.resume_finality(harness, true, |harness| harness.swap_executors(&harness.list_group("flat"), target))
}

fn swap_too_little_stake(harness: &mut Harness, halt: &Halt, target: SwapTarget) -> Result<()> {
    harness.swap_executors(&harness.list_group("first-to-swap"), target)?;
    let faulty = harness.list_group("flat");
    let correct = (0..harness.devnet.count_nodes()).filter(|node_index| !faulty.contains(node_index)).collect();
    let report =
        harness.wait_until("the swapped validators vote with the others", harness.scale_timeout(30), |harness| {
            harness.check_halted_at(halt.height)?;
            let report = harness.fetch_halt_report()?;
            Ok(report.votes.results.iter().any(|result| list_voters(result) == correct).then_some(report))
        })?;
    harness.log("still halted, because 63% is no supermajority:");
    log_results(harness, &report);
    halt.check_for_duration(harness, PARTIAL_SWAP_DURATION)
}
