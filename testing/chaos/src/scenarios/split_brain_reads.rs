//! A validator with 4% of the stake is on both sides of a 66/30 partition.

use std::fs;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use qledger_types::Parameters;
use reqwest::StatusCode;

use super::linearizable_reads::{ACCOUNT_PATH, Reader};
use super::outage::LogReader;
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, PRECOMMITS_DENIED_MESSAGE, SplitBrain};
use crate::harness::{Harness, NetworkPlan};
use crate::options::Options;
use crate::random_faults::proxy::start_proxies;

pub const SCENARIO: Scenario = Scenario {
    name: "split-brain-reads",
    description: "4% of the stake votes with 66% and denies it to the other 30%, which serves no stale read",
    list_cases: || build_cases(&["partition"]),
    plan_network,
    run,
};

fn plan_network(_: &str, _: &Options) -> Result<NetworkPlan> {
    let groups = [
        ("majority", "flat", 32),
        ("majority", "sharded", 20),
        ("majority", "paged", 11),
        ("majority", "tree", 3),
        ("byzantine", "tree", 4),
        ("minority", "flat", 30),
    ];
    let parameters = Parameters { block_interval_ms: 250, ..Parameters::default() };
    Ok(NetworkPlan { parameters, ..NetworkPlan::new(&groups) })
}

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    let [majority, byzantine, minority] = ["majority", "byzantine", "minority"].map(|label| harness.list_group(label));
    let links = harness.runtime.block_on(start_proxies(&harness.devnet))?;
    let set_partition = |is_blocked| {
        for (first, second) in majority.iter().flat_map(|first| minority.iter().map(move |second| (*first, *second))) {
            links[first][second].is_blocked.store(is_blocked, Ordering::Relaxed);
            links[second][first].is_blocked.store(is_blocked, Ordering::Relaxed);
        }
    };
    let signal_path = harness.devnet.get_layout().get_directory().join("split-brain");
    let majority_peers = majority.iter().map(|index| harness.devnet.get_genesis().validators[*index].key).collect();
    let behavior = Behavior::SplitBrain(SplitBrain { signal_path: signal_path.clone(), majority_peers });
    byzantine.iter().try_for_each(|index| harness.set_behavior(*index, Some(&behavior)))?;
    harness.start_network()?;
    let (mut reader, honest) = (Reader::new()?, [&majority[..], &minority].concat());
    reader.alternate_reads(harness, &honest, 2)?;

    let byzantine_log = LogReader::new(harness, byzantine[0]);
    fs::write(&signal_path, "")?;
    set_partition(true);
    for _ in 0..harness.options.get_fault_duration(8, 3).as_secs() {
        reader.alternate_reads(harness, &majority, 3)?;
        ensure!(!reader.read_account(harness, minority[0])?, "node {} answered across the partition", minority[0]);
    }
    byzantine_log.wait_for_text(harness, PRECOMMITS_DENIED_MESSAGE)?;
    let (status, local) = reader.fetch_path(harness, minority[0], &format!("{ACCOUNT_PATH}?min_height=0"))?;
    ensure!(status == StatusCode::OK, "node {} refused a read with min_height: {local}", minority[0]);
    let (_, refusal) = reader.fetch_path(harness, minority[0], ACCOUNT_PATH)?;
    let expected_text = format!("height {}", local["height"]);
    ensure!(refusal.to_string().contains(&expected_text), "the refusal {refusal} does not name {expected_text}");
    harness.log(format!("height {}: the minority refuses reads at {expected_text}", harness.get_height()));

    fs::remove_file(&signal_path)?;
    set_partition(false);
    reader.alternate_reads(harness, &honest, 2).map(drop)
}
