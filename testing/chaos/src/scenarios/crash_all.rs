//! Random subsets of the nodes, or all, are killed under load, also during their recovery.

use std::time::{Duration, Instant};

use anyhow::Result;
use qledger_schema::Outcome;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Map;

use super::outage::{FIRST_VOTE_MESSAGE, Restart, convert_to_ms, kill_nodes, read_metric, restart_until_voting};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "crash-all",
    description: "any nodes, or all, are killed repeatedly; every receipt survives and nothing settles twice",
    list_cases: || build_cases(&[RANDOM, "single-restarts"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

const RANDOM: &str = "random";
/// One in this many crashes kills every node.
const FULL_CRASH_DIVISOR: usize = 3;
const MAX_UPTIME_MS: u64 = 2000;
/// A kill during recovery comes up to 2 to this power milliseconds after the start, drawn log-uniformly.
const MAX_RECOVERY_DELAY_EXPONENT: f64 = 9.0;

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    if case == RANDOM {
        // So that kills also interrupt checkpoints, and restarts load them.
        harness.edit_all_configs(|config| config.storage.checkpoint_interval = 1)?;
    }
    harness.start_network()?;
    if case == RANDOM {
        crash_repeatedly(harness)?;
    } else {
        harness.wait_while_checking(harness.options.get_fault_duration(50, 2), |_| Ok(()))?;
    }
    measure_restarts(harness)?;
    harness.settle_load()?;
    resend_all(harness)
}

fn crash_repeatedly(harness: &mut Harness) -> Result<()> {
    let (mut random, node_count) = (StdRng::seed_from_u64(harness.options.seed), harness.devnet.count_nodes());
    let deadline = Instant::now() + harness.options.get_fault_duration(120, 15);
    let (mut crash_count, mut interrupted_recovery_count) = (0, 0_u64);
    while Instant::now() < deadline || interrupted_recovery_count == 0 {
        harness.wait_while_checking(Duration::from_millis(random.random_range(0..MAX_UPTIME_MS)), |_| Ok(()))?;
        let is_full = crash_count % FULL_CRASH_DIVISOR == 0;
        let victim_count = if is_full { node_count } else { random.random_range(1..node_count) };
        let victims = (0..node_count).sample(&mut random, victim_count);
        harness.devnet.kill_nodes(&victims)?;
        crash_count += 1;
        harness.log(format!("height {}: killed nodes {victims:?}", harness.get_height()));
        for _ in 0..random.random_range(0..3) {
            let restarts: Vec<_> =
                victims.iter().map(|index| Restart::start(harness, *index)).collect::<Result<_>>()?;
            let delay_ms = random.random_range(0.0..MAX_RECOVERY_DELAY_EXPONENT).exp2();
            harness.wait_while_checking(Duration::from_millis(delay_ms as u64), |_| Ok(()))?;
            harness.devnet.kill_nodes(&victims)?;
            for restart in restarts {
                interrupted_recovery_count += u64::from(!restart.log.contains_text(FIRST_VOTE_MESSAGE)?);
            }
        }
        harness.devnet.start_all()?;
        if random.random_bool(0.5) {
            harness.wait_for_blocks(1)?;
        }
    }
    harness.wait_for_blocks(2)?;
    harness.wait_until_converged()?;
    harness.record_measurement("crash_count", crash_count);
    harness.record_measurement("interrupted_recovery_count", interrupted_recovery_count);
    Ok(())
}

/// Restarts one validator of each implementation, and times its first vote.
fn measure_restarts(harness: &mut Harness) -> Result<()> {
    let mut times = Map::new();
    for implementation in harness.devnet.get_genesis().implementations.clone() {
        let node_index = harness.devnet.list_nodes_of(&implementation)[0];
        let checkpoint_height = read_metric(harness, node_index, "checkpoint_height").unwrap_or(0);
        kill_nodes(harness, &[node_index])?;
        let block_count = harness.get_height().saturating_sub(checkpoint_height);
        let elapsed = restart_until_voting(harness, &[node_index])?;
        harness.log(format!(
            "node {node_index} ({implementation}) voted {elapsed:.2?} after its restart, {block_count} blocks after \
             its checkpoint"
        ));
        times.insert(implementation, convert_to_ms(elapsed).into());
        harness.wait_for_blocks(2)?;
    }
    harness.record_measurement("restart_to_first_vote_ms", times);
    Ok(())
}

/// Sends every transfer again. The history compares the answers, and the checker finds any second receipt.
fn resend_all(harness: &mut Harness) -> Result<()> {
    let submission_count = harness.history.lock().submissions.len();
    for submission_index in 0..submission_count {
        let mut cursor = submission_index;
        // A node that skipped a block in a state sync answers `unknown`.
        harness.wait_until("a node repeats the results", harness.scale_timeout(30), |harness| {
            cursor += 1;
            let Some((node_index, _)) = harness.history.lock().select_serving_node(cursor) else { return Ok(None) };
            let is_final = |outcome: &Outcome| matches!(outcome, Outcome::Executed { .. } | Outcome::Expired);
            Ok(harness.resend_submission(submission_index, node_index)?.iter().all(is_final).then_some(()))
        })?;
    }
    harness.log(format!("sent all {} transfers again", harness.history.lock().sent_count));
    harness.wait_for_blocks(2)
}
