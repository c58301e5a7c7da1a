//! A validator fills its lane with batches that are costly to fetch or to serve, through the programs in `src/bin`.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use qledger_schema::BlockView;
use qledger_types::{Height, LaneTip, MAX_BATCH_TRANSACTIONS};

use super::outage::{Restart, convert_to_ms, erase_disk, kill_nodes, read_metric};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, find_binary};

pub const SCENARIO: Scenario = Scenario {
    name: "faulty-lane",
    description: "a lane has many small batches or duplicates; finality continues, and every block can be fetched",
    list_cases: || build_cases(&[OVERLONG_LANE, MANY_BATCHES, DUPLICATES, REPEATED_REQUESTS]),
    plan_network: |_, _| {
        let mut plan = NetworkPlan::new(&[
            ("other", "flat", 57),
            ("returning", "flat", 5),
            ("other", "sharded", 20),
            ("other", "paged", 11),
            ("byzantine", "tree", 7),
        ]);
        (plan.parameters.block_interval_ms, plan.default_rate) = (200, 200);
        Ok(plan)
    },
    run,
};

const OVERLONG_LANE: &str = "overlong-lane";
const MANY_BATCHES: &str = "many-batches";
const DUPLICATES: &str = "duplicates";
const REPEATED_REQUESTS: &str = "repeated-requests";
/// More than a correct proposer takes from one lane (C29).
const SHORT_BATCH_COUNT: u64 = 3000;
/// After this many heights, no node has a block's batch locations or receipts in memory.
const CACHE_HEIGHT_COUNT: u64 = 201;

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (byzantine, returning) = (harness.list_group("byzantine")[0], harness.list_group("returning")[0]);
    let batch_count = match (case, harness.options.short) {
        (DUPLICATES, true) => 4,
        (DUPLICATES, false) => 60,
        (_, true) => SHORT_BATCH_COUNT,
        (OVERLONG_LANE, _) => 65_537,
        (MANY_BATCHES, _) => 40_000,
        _ => 65_536,
    };
    let first_height = send_lane(harness, case, byzantine, batch_count)?;
    // With a forked last batch, only the common ones are certain to be finalized.
    let last_sequence = if case == OVERLONG_LANE { batch_count - 1 } else { batch_count };
    let (height, tip, block_batch_count) = find_largest_cut(harness, byzantine, first_height, last_sequence)?;
    harness.log(format!("block {height} has {block_batch_count} of the lane's {batch_count} batches"));
    harness.record_measurement("largest_block_batch_count", block_batch_count);
    kill_nodes(harness, &[byzantine])?;
    if case == OVERLONG_LANE {
        return harness.wait_for_blocks(10);
    }
    if !harness.options.short {
        ensure!(block_batch_count == batch_count, "no block has all {batch_count} batches");
        harness.wait_for_height(height + CACHE_HEIGHT_COUNT)?;
    }

    kill_nodes(harness, &[returning])?;
    harness.devnet.get_layout().edit_config(returning, |config| config.archive = true)?;
    if case == REPEATED_REQUESTS {
        let arguments = [height.to_string(), tip.hash.to_string(), block_batch_count.to_string()];
        set_faulty_program(harness, byzantine, "faulty-requester", &arguments)?;
        harness.devnet.start_node(byzantine)?;
        harness.wait_for_blocks(20)?;
    } else {
        erase_disk(harness, returning)?;
    }
    let restart = Restart::start(harness, returning)?;
    harness.wait_until_converged()?;
    wait_for_transactions(harness, returning, height)?;
    harness.record_measurement("restart_to_block_ms", convert_to_ms(restart.started_at.elapsed()));
    restart.wait_for_first_vote(harness).map(drop)
}

fn set_faulty_program(harness: &mut Harness, node_index: usize, name: &str, arguments: &[String]) -> Result<()> {
    let paths = [find_binary(name)?, harness.devnet.get_layout().get_config_path(node_index)];
    let command = paths.iter().map(|path| path.display().to_string()).chain(arguments.iter().cloned()).collect();
    let mut history = harness.history.lock();
    history.nodes[node_index].is_byzantine = true;
    history.former_byzantine_nodes.insert(node_index);
    harness.devnet.set_command(node_index, command)
}

/// Starts the network, waits until the peers hold all batches but the first, and links them. Returns the height before.
fn send_lane(harness: &mut Harness, case: &str, byzantine: usize, batch_count: u64) -> Result<Height> {
    let directory = harness.devnet.get_layout().get_directory().to_owned();
    let mut arguments = [find_binary("qledger")?, directory.clone()].map(|path| path.display().to_string()).to_vec();
    let (program, transactions_per_batch) = if case == DUPLICATES {
        arguments.extend(["next-batch".into(), batch_count.to_string()]);
        harness.history.lock().has_byzantine_transactions = true;
        // The small cache stands for later traffic.
        harness.edit_all_configs(|config| config.storage.block_cache_bytes = 1_000_000)?;
        ("faulty-duplicator", MAX_BATCH_TRANSACTIONS as u64 - 1)
    } else {
        arguments.extend([batch_count.to_string(), if case == OVERLONG_LANE { "forked" } else { "unforked" }.into()]);
        ("faulty-lane-owner", 1)
    };
    set_faulty_program(harness, byzantine, program, &arguments)?;
    harness.start_network()?;
    let honest_nodes = harness.list_running_honest_nodes();
    // Each batch is sent only once.
    let peer_count = harness.devnet.count_nodes() - 1;
    harness.wait_for_statuses("they are connected to the owner", &honest_nodes, |status| {
        status.connected_validator_count >= peer_count
    })?;
    let start = Instant::now();
    fs::write(directory.join("send"), [])?;
    let backlog_count = transactions_per_batch * (batch_count - 1);
    harness.wait_for_statuses("they hold the lane", &honest_nodes, |status| status.backlog_count >= backlog_count)?;
    if case != DUPLICATES {
        let has_sent = |_: &mut Harness| Ok(directory.join("sent").exists().then_some(()));
        harness.wait_until("the owner has sent the lane", harness.scale_timeout(60), has_sent)?;
    }
    harness.log(format!("every honest node holds {} detached batches after {:.1?}", batch_count - 1, start.elapsed()));
    let height = harness.get_height();
    fs::write(directory.join("link"), [])?;
    Ok(height)
}

/// Waits until `last_sequence` of the lane is final. Returns the height, tip and batch count of its largest cut.
fn find_largest_cut(
    harness: &mut Harness,
    lane: usize,
    mut height: Height,
    last_sequence: u64,
) -> Result<(Height, LaneTip, u64)> {
    let (mut sequence, mut largest) = (0, (0, LaneTip::EMPTY, 0));
    harness.wait_until("the lane is finalized", harness.scale_timeout(180), |harness| {
        while height < harness.get_height() {
            height += 1;
            let client = harness.select_client()?.with_min_height(height);
            let BlockView { body, .. } = harness.runtime.block_on(client.get_block(height))?;
            let cuts = body.context("the block has no body")?.cut;
            if let Some(cut) = cuts.into_iter().find(|cut| usize::from(cut.lane) == lane) {
                let batch_count = cut.tip.sequence - std::mem::replace(&mut sequence, cut.tip.sequence);
                largest = std::cmp::max_by_key(largest, (height, cut.tip, batch_count), |(_, _, count)| *count);
            }
        }
        Ok((sequence >= last_sequence).then_some(largest))
    })
}

/// Waits until the node lacks no block, and serves the same transactions at `height` as node 0.
fn wait_for_transactions(harness: &mut Harness, node_index: usize, height: Height) -> Result<()> {
    let chain_id = harness.devnet.get_genesis().compute_chain_id();
    let [actual, expected] = [node_index, 0].map(|index| {
        harness.wait_until(&format!("node {index} serves block {height}"), harness.scale_timeout(90), |harness| {
            let transactions =
                harness.runtime.block_on(harness.get_client(index).get_block_transactions(&chain_id, height));
            Ok(transactions.ok().filter(|_| read_metric(harness, index, "missing_blocks") == Some(0)))
        })
    });
    ensure!(actual? == expected?, "node {node_index} has other transactions at height {height}");
    Ok(())
}
