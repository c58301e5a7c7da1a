//! The next proposer, or a tenth of the stake, is killed under load.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_registry::{build_tip, check_block, select_proposer};
use qledger_types::{Block, ChainTip, ChainVerifier, Height, Round};

use super::outage::{compute_percentile, convert_to_ms, kill_nodes, restart_until_voting};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, find_highest_height};

pub const SCENARIO: Scenario = Scenario {
    name: "dead-proposer",
    description: "the next proposer, or 10% of the stake, is killed; reports the p99 latency of each window",
    list_cases: || build_cases(&[NEXT_PROPOSER, "tenth-of-stake"]),
    // No validator holds a third of the stake, so that any one may be killed.
    plan_network: |_, _| {
        Ok(NetworkPlan::new(&[
            ("other", "flat", 26),
            ("other", "flat", 26),
            ("tenth", "flat", 10),
            ("other", "sharded", 20),
            ("other", "paged", 11),
            ("other", "tree", 7),
        ]))
    },
    run,
};

const NEXT_PROPOSER: &str = "next-proposer";
const FAULT_WINDOW_COUNT: usize = 2;
/// Without a penalty, a validator with 7% of the stake has a turn within this many heights (C5).
const MAX_TURN_DISTANCE: Height = 40;

/// Advances `tip` to the latest height. Returns the number of blocks whose round 0 belonged to one of `victims` and
/// failed.
pub(super) fn advance_tip(harness: &Harness, tip: &mut ChainTip, victims: &[usize]) -> Result<u64> {
    let mut miss_count = 0;
    for height in tip.height + 1..=harness.get_height() {
        let proposer = usize::from(select_proposer(&tip.registry, height, 0));
        miss_count += u64::from(append_next_block(harness, tip)? > 0 && victims.contains(&proposer));
    }
    Ok(miss_count)
}

/// Advances `tip` by one block, and returns that block's round.
pub(super) fn append_next_block(harness: &Harness, tip: &mut ChainTip) -> Result<Round> {
    let (verifier, height) = (ChainVerifier(harness.devnet.get_genesis().compute_chain_id()), tip.height + 1);
    let view = harness.read_from_chain(async |client| client.with_min_height(height).get_block(height).await)?;
    let block = Block { header: view.header.context("no header")?, body: view.body.context("no body")? };
    let result = view.certificate.context("no certificate")?.value.result;
    *tip = build_tip(&block.header, result, check_block(tip, &verifier, &block)?);
    Ok(block.header.round)
}

/// Returns the number of missed proposals. The limit is in heights, because each earlier miss doubles a penalty (C5).
fn wait_for_missed_proposal(harness: &mut Harness, tip: &mut ChainTip, victims: &[usize]) -> Result<u64> {
    let start_height = harness.get_height();
    loop {
        let miss_count = advance_tip(harness, tip, victims)?;
        if miss_count > 0 {
            return Ok(miss_count);
        }
        let penalties = victims.iter().filter_map(|&index| tip.registry.progress.penalties.get(index));
        let penalty_height = penalties.map(|penalty| penalty.until_height).min().unwrap_or(0);
        let last_height = start_height.max(penalty_height) + MAX_TURN_DISTANCE;
        ensure!(tip.height < last_height, "no killed validator has missed its proposal by height {last_height}");
        harness.wait_for_height(tip.height + 1)?;
    }
}

/// From a transfer's creation until a client first sees its block as finalized.
fn compute_p99(harness: &Harness, window: &Range<Instant>) -> Result<Duration> {
    let history = harness.history.lock();
    let mut latencies = Vec::new();
    for submission in history.submissions.iter().filter(|submission| window.contains(&submission.created_at)) {
        let height = find_highest_height(&submission.outcomes).context("a submission was not executed")?;
        let latency = history.find_observation_time(height).context("no block was seen")? - submission.created_at;
        latencies.extend(std::iter::repeat_n(latency, submission.transactions.len()));
    }
    compute_percentile(latencies, 99).context("no transfer was sent in a window")
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    harness.start_network()?;
    let (duration, mut tip) = (harness.options.get_fault_duration(30, 4), harness.devnet.get_genesis().build_tip());
    let mut boundaries = vec![Instant::now()];
    harness.wait_while_checking(duration, |_| Ok(()))?;
    let mut total_miss_count = 0;
    for _ in 0..FAULT_WINDOW_COUNT {
        advance_tip(harness, &mut tip, &[])?;
        // Just after a block, so that the next proposal is still to come.
        harness.wait_for_blocks(1)?;
        advance_tip(harness, &mut tip, &[])?;
        let victims = match case {
            NEXT_PROPOSER => vec![select_proposer(&tip.registry, tip.height + 1, 0).into()],
            _ => harness.list_group("tenth"),
        };
        boundaries.push(Instant::now());
        kill_nodes(harness, &victims)?;
        let percent = harness.compute_stake_percent(victims.iter().copied());
        harness.log(format!("height {}: killed nodes {victims:?} with {percent:.0}% of the stake", tip.height));
        harness.wait_while_checking(duration, |_| Ok(()))?;
        total_miss_count += wait_for_missed_proposal(harness, &mut tip, &victims)?;
        restart_until_voting(harness, &victims)?;
    }
    boundaries.push(Instant::now());
    harness.settle_load()?;
    let p99s = boundaries.windows(2).map(|pair| compute_p99(harness, &(pair[0]..pair[1])).map(convert_to_ms));
    let p99s = p99s.collect::<Result<Vec<_>>>()?;
    harness.log(format!("p99 was {} ms without the fault, and {:?} ms in its windows", p99s[0], &p99s[1..]));
    harness.record_measurement("baseline_p99_ms", p99s[0]);
    harness.record_measurement("window_p99_ms", &p99s[1..]);
    harness.record_measurement("missed_proposal_count", total_miss_count);
    Ok(())
}
