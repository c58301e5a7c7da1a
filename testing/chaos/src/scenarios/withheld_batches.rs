//! One validator, as a lane owner and as a relay, sends batches to one validator or to none.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use super::outage::LogReader;
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, WITHHELD_BATCH_MESSAGE, WITHHELD_RELAY_MESSAGE, Withholding};
use crate::harness::{Harness, NetworkPlan, find_highest_height};

pub const SCENARIO: Scenario = Scenario {
    name: "withheld-batches",
    description: "a lane owner and relay withholds batches; other validators' transfers lose at most one block",
    list_cases: || build_cases(&[ONE_RECEIVER, "no-receiver"]),
    plan_network: |_, _| {
        Ok(NetworkPlan::new(&[
            ("receiver", "flat", 30),
            ("other", "flat", 31),
            ("byzantine", "flat", 1),
            ("other", "sharded", 20),
            ("other", "paged", 11),
            ("other", "tree", 7),
        ]))
    },
    run,
};

const ONE_RECEIVER: &str = "one-receiver";
const MAX_MISSED_BLOCKS: usize = 1;
/// The time from a transfer's creation to the proposer on a loaded machine, without any fault.
const INCLUSION_MARGIN: Duration = Duration::from_secs(1);

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (byzantine, receiver) = (harness.list_group("byzantine")[0], harness.list_group("receiver")[0]);
    let receiver_key = harness.devnet.get_genesis().build_membership().validators[receiver].key;
    let receivers = Vec::from_iter((case == ONE_RECEIVER).then_some(receiver_key));
    harness.set_behavior(byzantine, Some(&Behavior::Withholding(Withholding { receivers })))?;
    // A transfer that the owner drops then settles only if its entry node takes it back.
    harness.load.set_resending_admitted(false);
    let log = LogReader::new(harness, byzantine);
    harness.start_network()?;
    harness.wait_for_blocks(harness.options.get_fault_duration(40, 8).as_secs())?;
    log.wait_for_text(harness, WITHHELD_BATCH_MESSAGE)?;
    log.wait_for_text(harness, WITHHELD_RELAY_MESSAGE)?;
    harness.load.set_rate(0);
    wait_for_receipts_without_resends(harness)?;
    harness.settle_load()?;

    let missed_count = count_missed_blocks(harness)?;
    harness.record_measurement("max_missed_block_count", missed_count);
    ensure!(
        missed_count <= MAX_MISSED_BLOCKS || harness.options.ignore_speed_goals,
        "a transfer missed {missed_count} blocks, expected at most {MAX_MISSED_BLOCKS}"
    );
    Ok(())
}

/// Looks up each transfer whose request returned no result. A lookup does not admit it again.
fn wait_for_receipts_without_resends(harness: &mut Harness) -> Result<()> {
    let (chain_id, history) = (harness.devnet.get_genesis().compute_chain_id(), harness.history.lock());
    let unresolved = history.submissions.iter().filter(|submission| submission.resolved_at.is_none());
    let transactions = unresolved.flat_map(|submission| submission.transactions.iter());
    let mut ids = Vec::from_iter(transactions.map(|transaction| transaction.body.compute_id(&chain_id)));
    drop(history);
    harness.wait_until("every transfer settles without a resend", harness.scale_timeout(60), |harness| {
        let client = harness.select_client()?.with_min_height(1);
        while let Some(id) = ids.last() {
            let status = harness
                .read_from_node(&client, async |client| client.get_transaction(id, false, Duration::ZERO).await)?;
            if status.receipt.is_none() {
                return Ok(None);
            }
            ids.pop();
        }
        Ok(Some(()))
    })
}

/// The most blocks that left out one transfer although their time is [`INCLUSION_MARGIN`] after its creation.
fn count_missed_blocks(harness: &Harness) -> Result<usize> {
    let mut block_times = Vec::new();
    for height in 1..=harness.get_height() {
        let block = harness.runtime.block_on(harness.select_client()?.with_min_height(height).get_block(height))?;
        block_times.push(UNIX_EPOCH + Duration::from_millis(block.header.context("the block has no header")?.time_ms));
    }
    let mut max_count = 0;
    for submission in &harness.history.lock().submissions {
        let height = find_highest_height(&submission.outcomes).context("a submission was not executed")?;
        let expected_time = SystemTime::now() - submission.created_at.elapsed() + INCLUSION_MARGIN;
        let earlier_blocks = block_times.iter().take(height as usize - 1);
        max_count = earlier_blocks.filter(|time| **time >= expected_time).count().max(max_count);
    }
    Ok(max_count)
}
