//! One of the smaller implementations computes a wrong result.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use qledger_bugs::{Bug, list_execution_bugs};
use qledger_replica::NodeState;

use super::dispute::halt_on_bug;
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, SwapTarget};

pub const SCENARIO: Scenario = Scenario {
    name: "minority-divergence",
    description: "a smaller implementation computes a wrong result; finality continues unless only three exist",
    list_cases: || build_cases(&["sharded", "paged", "tree", THREE_IMPLEMENTATIONS]),
    plan_network: |case, _| {
        let three = [("flat", "flat", 62), ("sharded", "sharded", 20), ("paged", "paged", 18)];
        Ok(if case == THREE_IMPLEMENTATIONS { NetworkPlan::new(&three) } else { NetworkPlan::default() })
    },
    run,
};

const THREE_IMPLEMENTATIONS: &str = "three-implementations";

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let implementation = if case == THREE_IMPLEMENTATIONS { "paged" } else { case };
    let bug = list_execution_bugs(implementation).next().with_context(|| format!("{case} has no seeded bug"))?;
    let faulty = harness.devnet.list_nodes_of(implementation);
    harness.install_bug(&bug)?;
    harness.start_network()?;
    if case != THREE_IMPLEMENTATIONS {
        return expect_finality(harness, &bug, &faulty);
    }
    let halt = halt_on_bug(harness, &bug, &faulty)?;
    harness.load.set_resending_admitted(false);
    halt.check_for_duration(harness, harness.options.get_fault_duration(5, 2))?;
    let everyone = harness.list_running_honest_nodes();
    halt.resume_finality(harness, true, |harness| {
        harness.swap_executors(&everyone, SwapTarget::Patched(bug.implementation))
    })
}

fn expect_finality(harness: &mut Harness, bug: &Bug, faulty: &[usize]) -> Result<()> {
    let trigger_submission = harness.trigger_bug(bug)?.context("the bug needs no transaction")?;
    let trigger_height = harness.wait_for_results(trigger_submission)?;
    harness.wait_for_statuses("they report `diverged`", faulty, |status| status.state == NodeState::Diverged)?;
    harness
        .log(format!("height {trigger_height} is finalized, and every {} node reports `diverged`", bug.implementation));

    let others =
        Vec::from_iter(harness.list_running_honest_nodes().into_iter().filter(|index| !faulty.contains(index)));
    harness.wait_for_statuses("they are live and name the diverged validators", &others, |status| {
        let diverged = status.diverged_validators.iter().copied().map(usize::from);
        status.state == NodeState::Live && BTreeSet::from_iter(diverged).iter().eq(faulty)
    })?;
    let first_read_index = harness.history.lock().account_reads.len();
    let block_count = harness.options.get_fault_duration(10, 4).as_secs();
    harness.wait_for_blocks(block_count)?;

    // The checker compares these reads, and the diverged nodes' blocks and receipts, with its replay.
    let height = harness.get_height();
    harness.wait_for_statuses("they follow the chain while diverged", faulty, |status| {
        status.state == NodeState::Diverged && status.height >= height
    })?;
    let reads = harness.history.lock().account_reads[first_read_index..].to_vec();
    let read_count = reads.iter().filter(|(node_index, _)| faulty.contains(node_index)).count();
    ensure!(read_count > 0, "the diverged nodes served no read in {block_count} blocks");
    harness.log(format!("height {height}: finality continues, and the diverged nodes served {read_count} reads"));
    Ok(())
}
