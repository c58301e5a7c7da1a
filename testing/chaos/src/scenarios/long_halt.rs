//! A long halt at peak load, with restarts during it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qledger_replica::NodeState;
use qledger_types::Transaction;

use super::dispute::{Halt, find_bug, halt_on_bug};
use super::outage::kill_nodes;
use super::{Scenario, build_cases};
use crate::harness::{Harness, MAX_MEMORY_BYTES, NetworkPlan, SwapTarget, read_anonymous_bytes};

pub const SCENARIO: Scenario = Scenario {
    name: "long-halt",
    description: "a 30-minute halt at 15,000 transfers/s, with restarts; memory stays bounded and the backlog settles",
    list_cases: || build_cases(&["restarts", "no-restarts"]),
    plan_network: |_, _| Ok(NetworkPlan { default_rate: 15_000, ..NetworkPlan::default() }),
    run,
};

const MIB: u64 = 1 << 20;
/// The growth allowed after the first quarter of the halt. The 176 bytes of each pending transfer must be on disk.
const MAX_GROWTH_BYTES: u64 = 64 * MIB;
const MAX_GROWTH_BYTES_PER_TRANSFER: u64 = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Holds the halt for `duration`, and returns the largest memory use of any node.
fn sample_memory(harness: &mut Harness, halt: &Halt, duration: Duration) -> Result<u64> {
    let (deadline, mut peak_bytes) = (Instant::now() + duration, 0);
    loop {
        halt.check_for_duration(harness, SAMPLE_INTERVAL)?;
        for node_index in 0..harness.devnet.count_nodes() {
            peak_bytes = read_anonymous_bytes(&harness.devnet, node_index)?.max(peak_bytes);
        }
        if Instant::now() >= deadline {
            let backlog_count = harness.history.lock().get_backlog_count();
            harness.log(format!("backlog {backlog_count}, largest node {} MiB", peak_bytes / MIB));
            return Ok(peak_bytes);
        }
    }
}

/// Shrinks the bounded caches, if needed, so that they are full after `transfer_count` transfers. Growth after that
/// is then unbounded growth, also in a short run. A 30-minute halt at 15,000/s keeps the defaults.
fn limit_caches(harness: &Harness, transfer_count: u64) -> Result<()> {
    harness.edit_all_configs(|config| {
        let (storage, limits) = (&mut config.storage, &mut config.api.limits);
        storage.batch_cache_bytes = storage.batch_cache_bytes.min(transfer_count * size_of::<Transaction>() as u64);
        limits.max_recent_admissions = u64::from(limits.max_recent_admissions).min(transfer_count) as u32;
    })
}

fn restart_node(harness: &mut Harness, halt: &Halt, implementation: &str) -> Result<()> {
    let candidates = harness.devnet.list_nodes_of(implementation);
    let node_index = candidates[harness.options.seed as usize % candidates.len()];
    let backlog_count = harness.history.lock().get_backlog_count();
    kill_nodes(harness, &[node_index])?;
    let restarted_at = Instant::now();
    harness.devnet.start_node(node_index)?;
    harness.wait_for_statuses("it reports the halt with the whole backlog", &[node_index], |status| {
        let is_restored = status.state == NodeState::Halted && status.backlog_count >= backlog_count;
        // A higher height ends the wait, so that `check_halted_at` reports it.
        status.height > halt.height || (status.height == halt.height && is_restored)
    })?;
    harness.check_halted_at(halt.height)?;
    let elapsed = restarted_at.elapsed();
    harness.log(format!("killed node {node_index} ({implementation}); it has the backlog again after {elapsed:.1?}"));
    Ok(())
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (bug, faulty) = (find_bug("self-transfer-mint")?, harness.devnet.list_nodes_of("flat"));
    harness.install_bug(&bug)?;
    let duration = harness.options.get_fault_duration(1800, 20);
    limit_caches(harness, harness.rate * duration.as_secs() / 4)?;
    harness.start_network()?;
    let mut halt = halt_on_bug(harness, &bug, &faulty)?;
    harness.load.set_resending_admitted(false);
    let get_remaining = |quarter: u32| (duration * quarter / 4).saturating_sub(halt.started_at.elapsed());

    let first_peak_bytes = sample_memory(harness, &halt, get_remaining(1))?;
    let first_read_index = harness.history.lock().account_reads.len();
    let mut peak_bytes = first_peak_bytes;
    for (quarter, implementation) in (2..).zip(["sharded", "flat", "paged"]) {
        if case == "restarts" {
            restart_node(harness, &halt, implementation)?;
        }
        peak_bytes = sample_memory(harness, &halt, get_remaining(quarter))?.max(peak_bytes);
    }

    let backlog_limit = harness.devnet.get_layout().load_config(0)?.replica.backlog_limit;
    let expected_count = (harness.rate * duration.as_secs()).min(backlog_limit) * 3 / 4;
    // A loaded machine needs longer to admit this many transfers.
    harness.wait_until(&format!("the backlog reaches {expected_count}"), harness.scale_timeout(120), |harness| {
        peak_bytes = sample_memory(harness, &halt, Duration::ZERO)?.max(peak_bytes);
        Ok((harness.history.lock().get_backlog_count() >= expected_count).then_some(()))
    })?;
    let results = harness.wait_until("the halt report lists a result", harness.scale_timeout(30), |harness| {
        Ok(Some(harness.fetch_halt_report()?.votes.results).filter(|results| !results.is_empty()))
    })?;
    halt.later_block_hashes.extend(results.iter().map(|result| result.block_hash));

    let (backlog_count, refused_count, read_count) = {
        let history = harness.history.lock();
        (history.get_backlog_count(), history.refused_count, history.account_reads.len() - first_read_index)
    };
    harness.record_measurement("first_quarter_memory_mib", first_peak_bytes / MIB);
    harness.record_measurement("peak_memory_mib", peak_bytes / MIB);
    harness.record_measurement("refused_count", refused_count);
    let limit =
        MAX_MEMORY_BYTES.min(first_peak_bytes + MAX_GROWTH_BYTES + MAX_GROWTH_BYTES_PER_TRANSFER * backlog_count);
    ensure!(peak_bytes <= limit, "a node used {} MiB, expected at most {} MiB", peak_bytes / MIB, limit / MIB);
    ensure!(read_count > 0, "no read was answered during the halt");
    // A killed node may lose what it had admitted and not yet broadcast. Its clients send that again.
    let is_backlog_kept = case != "restarts" && refused_count == 0;
    halt.resume_finality(harness, is_backlog_kept, |harness| harness.swap_executors(&faulty, SwapTarget::Spread))
}
