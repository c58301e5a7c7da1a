//! One node prunes its history, and an archive joins by state sync and backfills all of it.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use qledger_schema::{ErrorCode, Outcome};
use qledger_types::Parameters;

use super::outage::{Restart, read_metric};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, STATE_INSTALLED_MESSAGE};

pub const SCENARIO: Scenario = Scenario {
    name: "retention",
    description: "retain_heights frees disk space, and an archive backfills the history before its state sync",
    list_cases: || build_cases(&["prune-and-backfill"]),
    plan_network: |_, _| {
        let parameters = Parameters { block_interval_ms: 100, ..Parameters::default() };
        Ok(NetworkPlan { parameters, ..NetworkPlan::default() })
    },
    run,
};

const RETAIN_HEIGHTS: u64 = 32;
/// Retention deletes 64 heights at a time, so at this height it has deleted about two thirds.
const LAST_HEIGHT: u64 = 180;
const BATCH_SEGMENT_BYTES: u64 = 256 << 10;

fn sum_file_bytes(directory: &Path) -> Result<u64> {
    // A file may be deleted during the listing.
    Ok(fs::read_dir(directory)?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    let (layout, pruning) = (harness.devnet.get_layout().clone(), harness.devnet.list_nodes_of("tree")[0]);
    for node_index in 0..harness.devnet.count_nodes() {
        layout.edit_config(node_index, |config| {
            (config.storage.checkpoint_interval, config.storage.batch_segment_bytes) = (1, BATCH_SEGMENT_BYTES);
            config.storage.retain_heights = (node_index == pruning).then_some(RETAIN_HEIGHTS);
        })?;
    }
    harness.start_network()?;
    harness.wait_for_height(LAST_HEIGHT)?;
    for (name, measurement) in [("blocks", "block_bytes"), ("batches", "batch_bytes"), ("index", "index_bytes")] {
        let sizes = harness.wait_until(&format!("half of {name} is freed"), harness.scale_timeout(60), |_| {
            let [pruned, complete] = [pruning, 0].map(|index| sum_file_bytes(&layout.get_data_dir(index).join(name)));
            Ok(Some([pruned?, complete?]).filter(|[pruned, complete]| 2 * pruned < *complete))
        })?;
        harness.log(format!("{name}: {} bytes with retention, {} without", sizes[0], sizes[1]));
        harness.record_measurement(measurement, serde_json::json!({ "pruned": sizes[0], "complete": sizes[1] }));
    }
    let answer = harness.read_from_node(&harness.get_client(pruning), async |client| client.get_block(1).await);
    let code = answer.err().and_then(|error| error.get_code());
    ensure!(code == Some(ErrorCode::HistoryUnavailable), "block 1 of the pruning node gave {code:?}");
    let outcomes = harness.resend_submission(0, pruning)?;
    let is_unknown = outcomes.iter().all(|outcome| *outcome == Outcome::Unknown);
    ensure!(is_unknown, "the pruning node answered {outcomes:?} for the first transfers, expected `unknown`");

    let archive = harness.add_node()?;
    layout.edit_config(archive, |config| config.archive = true)?;
    let restart = Restart::start(harness, archive)?;
    restart.log.wait_for_text(harness, STATE_INSTALLED_MESSAGE)?;
    harness.wait_until_converged()?;
    let (height, chain_id) = (harness.get_height(), harness.devnet.get_genesis().compute_chain_id());
    let clients = [archive, 0].map(|node_index| harness.get_client(node_index).with_min_height(height));
    for height in 1..=height {
        let [actual, expected] = harness.wait_until("the archive backfills", harness.scale_timeout(60), |harness| {
            let fetch =
                |index: usize| harness.runtime.block_on(clients[index].get_block_transactions(&chain_id, height));
            fetch(0).ok().map(|actual| Ok([actual, fetch(1)?])).transpose()
        })?;
        ensure!(actual == expected, "the archive has other transactions at height {height}");
    }
    harness.wait_until("the archive reports no missing block", harness.scale_timeout(60), |harness| {
        Ok(read_metric(harness, archive, "missing_blocks").filter(|missing_count| *missing_count == 0))
    })?;
    harness.log(format!("the archive holds all {height} blocks {:.1?} after its start", restart.started_at.elapsed()));
    Ok(())
}
