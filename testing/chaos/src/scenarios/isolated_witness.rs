//! The only validator that received a proposer's second block is cut off, killed and restarted.

use std::time::Duration;

use anyhow::{Context, Result};
use qledger_registry::verify_evidence;
use qledger_types::{ChainVerifier, Evidence};

use super::outage::{LogReader, kill_nodes, restart_until_voting};
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, SECOND_PROPOSAL_MESSAGE};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "isolated-witness",
    description: "the only witness of a second proposal is cut off and killed; its restart puts the proof on chain",
    list_cases: || build_cases(&["killed"]),
    plan_network: |_, _| {
        let mut plan = NetworkPlan::new(&[
            ("offender", "flat", 4),
            ("other", "flat", 54),
            ("other", "sharded", 20),
            ("other", "paged", 11),
            ("other", "tree", 7),
            ("witness", "flat", 4),
        ]);
        plan.parameters.block_interval_ms = 200;
        Ok(plan)
    },
    run,
};

const ISOLATION_DURATION: Duration = Duration::from_secs(2);

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    let (offender, witness) = (harness.list_group("offender")[0], harness.list_group("witness")[0]);
    let layout = harness.devnet.get_layout().clone();
    let signal_path = layout.get_node_directory(witness).join("equivocate");
    let offender_config_path = layout.get_config_path(offender);
    let behavior = Behavior::IsolatedWitness { offender_config_path, signal_path: signal_path.clone() };
    harness.set_behavior(witness, Some(&behavior))?;
    harness.history.lock().former_byzantine_nodes = [offender].into();
    let log = LogReader::new(harness, witness);
    harness.start_network()?;
    std::fs::write(signal_path, [])?;
    harness.wait_for_turn("the witness has a second proposal", 60, || log.contains_text(SECOND_PROPOSAL_MESSAGE))?;
    harness.log(format!("node {witness} has a second proposal of validator {offender}, and is cut off"));
    harness.wait_while_checking(ISOLATION_DURATION, |_| Ok(()))?;
    kill_nodes(harness, &[witness])?;
    harness.set_behavior(witness, None)?;
    restart_until_voting(harness, &[witness])?;

    let evidence = harness.wait_until("the evidence is on chain", harness.scale_timeout(30), |harness| {
        let list = harness.read_from_chain(async |client| client.get_evidence().await)?.evidence.into_iter();
        let mut recorded = list.filter(|entry| entry.recorded_height.is_some()).map(|entry| entry.evidence);
        Ok(recorded.find(|evidence| matches!(evidence, Evidence::DoubleProposal { .. })))
    })?;
    let genesis = harness.devnet.get_genesis();
    verify_evidence(&genesis.build_membership(), &ChainVerifier(genesis.compute_chain_id()), &evidence)
        .context("the recorded evidence does not verify")?;
    harness.log(format!("the proof against validator {} is on chain", evidence.get_offender()));
    harness.wait_for_blocks(3)
}
