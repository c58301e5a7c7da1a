//! The majority implementation is wrong, and Byzantine validators sign its root with false claims.

use std::collections::BTreeSet;

use anyhow::Result;

use super::dispute::{find_bug, halt_on_bug, list_voters, log_results};
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, Collusion};
use crate::harness::{Harness, NetworkPlan, SwapTarget};
use crate::options::Options;

pub const SCENARIO: Scenario = Scenario {
    name: "majority-collusion",
    description: "62% computes a wrong root and up to 33% more signs it with false claims; it is never finalized",
    list_cases: || build_cases(&["worst-third", "paged-and-tree"]),
    plan_network,
    run,
};

/// In both cases the wrong root has Q1 and Q2. `worst-third` gives it every implementation and 95% of the stake.
fn plan_network(case: &str, _: &Options) -> Result<NetworkPlan> {
    let mut groups = vec![("flat", "flat", 62), ("byzantine", "paged", 11), ("byzantine", "tree", 7)];
    if case == "worst-third" {
        groups.extend([("byzantine", "sharded", 15), ("honest", "sharded", 5)]);
    } else {
        groups.push(("honest", "sharded", 20));
    }
    Ok(NetworkPlan::new(&groups))
}

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    // This bug passes the node's own check (V26), so only the quorum rule stops it.
    let (bug, byzantine) = (find_bug("deadline-units")?, harness.list_group("byzantine"));
    harness.install_bug(&bug)?;
    for &node_index in &byzantine {
        let is_tree = harness.devnet.get_implementation(node_index) == Some("tree");
        let collusion = Collusion {
            executed_implementation: bug.implementation.into(),
            declared_implementation: if is_tree { "paged" } else { "tree" }.into(),
            operator_key_path: harness.devnet.get_layout().get_operator_key_path(node_index),
        };
        harness.set_behavior(node_index, Some(&Behavior::Collusion(collusion)))?;
    }
    let percent = harness.compute_stake_percent(byzantine.iter().copied());
    harness.log(format!("Byzantine validators with {percent:.0}% of the stake sign whatever flat computes"));
    harness.start_network()?;
    let signers = [harness.list_group("flat"), byzantine.clone()].concat();
    let halt = halt_on_bug(harness, &bug, &signers)?;

    let signers = BTreeSet::from_iter(signers);
    let condition = "the wrong root lacks only Q3, with false attested sets and declarations";
    let report = harness.wait_until(condition, harness.scale_timeout(30), |harness| {
        harness.check_halted_at(halt.height)?;
        let report = harness.fetch_halt_report()?;
        let lacks_only_independence = report.votes.results.iter().any(|result| {
            // Only a vote that attests more than its own implementation is independent of that one.
            let tallies = &result.evaluation.implementations;
            let has_false_attested_sets = tallies[1..].iter().all(|tally| tally.independent_stake == result.stake);
            list_voters(result) == signers && result.failed_clauses == ["Q3"] && has_false_attested_sets
        });
        Ok((lacks_only_independence && report.declarations.len() == byzantine.len()).then_some(report))
    })?;
    harness.log("the Byzantine votes attest every implementation and carry false declarations:");
    log_results(harness, &report);
    halt.check_for_duration(harness, harness.options.get_fault_duration(10, 3))?;

    halt.resume_finality(harness, false, |harness| {
        harness.log("the Byzantine validators restart with the production binary");
        harness.devnet.stop_nodes(&byzantine)?;
        for &node_index in &byzantine {
            harness.set_behavior(node_index, None)?;
            harness.devnet.get_layout().edit_config(node_index, |config| config.executors.clear())?;
        }
        harness.swap_executors(&harness.list_group("flat"), SwapTarget::Patched(bug.implementation))?;
        harness.devnet.start_all()
    })
}
