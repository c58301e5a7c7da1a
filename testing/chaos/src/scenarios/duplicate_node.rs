//! A second node starts with a running validator's key and an empty disk.

use anyhow::{Result, ensure};

use super::outage::{FIRST_VOTE_MESSAGE, Restart, read_metric};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, pause_and_wait};

pub const SCENARIO: Scenario = Scenario {
    name: "duplicate-node",
    description: "a second node has a running validator's key; the two never vote at once, also across a pause",
    list_cases: || build_cases(&["flat", "sharded"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

fn run(harness: &mut Harness, implementation: &str) -> Result<()> {
    harness.start_network()?;
    let (original, duplicate) = (harness.devnet.list_nodes_of(implementation)[0], harness.add_node()?);
    let layout = harness.devnet.get_layout().clone();
    layout.edit_config(duplicate, |config| config.key_path = Some(layout.get_validator_key_path(original)))?;
    // Keeps clients away from the duplicate. Evidence against its key still counts as a false accusation.
    harness.history.lock().nodes[duplicate].is_byzantine = true;

    let start = Restart::start(harness, duplicate)?;
    harness.log(format!("height {}: node {duplicate} has the key of node {original}", harness.get_height()));
    harness.wait_for_blocks(harness.options.get_fault_duration(30, 8).as_secs())?;
    ensure!(!start.log.contains_text(FIRST_VOTE_MESSAGE)?, "the duplicate voted while the original was running");
    start.log.wait_for_text(harness, "another process with this key is connected")?;

    pause_and_wait(&harness.devnet, original)?;
    start.wait_for_first_vote(harness)?;
    harness.wait_for_blocks(2)?;
    harness.log(format!("height {}: the duplicate has replaced the paused original", harness.get_height()));
    harness.devnet.resume_node(original)?;
    harness.wait_for_blocks(2)?;

    harness.devnet.kill_node(duplicate)?;
    harness.wait_until("the original reports the duplicate's votes", harness.scale_timeout(60), |harness| {
        Ok(read_metric(harness, original, "foreign_votes_total").filter(|count| *count > 0))
    })?;
    harness.wait_for_blocks(3)?;
    harness.wait_for_statuses("the original votes again", &[original], |status| !status.is_abstaining)
}
