//! A client without `min_height` reads from healthy, lagging and partitioned nodes.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_types::{Height, Parameters};
use reqwest::StatusCode;

use super::outage::{compute_percentile, convert_to_ms};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan};
use crate::random_faults::proxy::{Link, Links, start_proxies};

pub const SCENARIO: Scenario = Scenario {
    name: "linearizable-reads",
    description: "reads without min_height never move backward, and a partitioned node refuses them",
    list_cases: || build_cases(&["partition"]),
    plan_network: |_, _| {
        let parameters = Parameters { block_interval_ms: 250, ..Parameters::default() };
        Ok(NetworkPlan { parameters, ..NetworkPlan::default() })
    },
    run,
};

pub(super) const ACCOUNT_PATH: &str = "/v1/accounts/1";
const LAG_MS: u64 = 40;

pub(super) struct Reader {
    client: reqwest::Client,
    /// The highest height of any answer.
    height: Height,
}

impl Reader {
    pub fn new() -> Result<Self> {
        Ok(Self { client: reqwest::Client::builder().no_proxy().build()?, height: 0 })
    }

    pub fn fetch_path(
        &self,
        harness: &Harness,
        node_index: usize,
        path: &str,
    ) -> Result<(StatusCode, serde_json::Value)> {
        let url = harness.devnet.get_layout().get_api_url(node_index)? + path;
        harness.runtime.block_on(async {
            let response = self.client.get(url).timeout(harness.scale_timeout(30)).send().await?;
            Ok((response.status(), response.json().await?))
        })
    }

    /// Returns whether the node answered. Fails if the answer is below an earlier one.
    pub fn read_account(&mut self, harness: &Harness, node_index: usize) -> Result<bool> {
        let (status, body) = self.fetch_path(harness, node_index, ACCOUNT_PATH)?;
        if status == StatusCode::SERVICE_UNAVAILABLE {
            return Ok(false);
        }
        let height = body["height"].as_u64().with_context(|| format!("node {node_index} answered {body}"))?;
        ensure!(
            height >= self.height,
            "node {node_index} answered at height {height}, after a read at {}",
            self.height
        );
        self.height = height;
        Ok(true)
    }

    /// Reads from each node in turn for `block_count` blocks, and returns each read's latency, retries included.
    pub fn alternate_reads(
        &mut self,
        harness: &mut Harness,
        node_indexes: &[usize],
        block_count: u64,
    ) -> Result<Vec<Duration>> {
        let (end_height, mut latencies) = (harness.get_height() + block_count, Vec::new());
        let deadline = Instant::now() + harness.scale_timeout(60 + block_count);
        while self.height < end_height {
            ensure!(Instant::now() < deadline, "reads reached height {}, expected {end_height}", self.height);
            for node_index in node_indexes {
                let start_time = Instant::now();
                harness.wait_until(&format!("node {node_index} answers"), harness.scale_timeout(60), |harness| {
                    Ok(self.read_account(harness, *node_index)?.then_some(()))
                })?;
                latencies.push(start_time.elapsed());
            }
        }
        Ok(latencies)
    }
}

fn list_links(links: &Links, node_index: usize) -> impl Iterator<Item = &Link> {
    (0..links.len()).flat_map(move |peer| [&*links[peer][node_index], &*links[node_index][peer]])
}

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    harness.add_node()?;
    let links = harness.runtime.block_on(start_proxies(&harness.devnet))?;
    harness.start_network()?;
    let mut reader = Reader::new()?;
    let all_nodes = Vec::from_iter(0..harness.devnet.count_nodes());
    let block_count = 4 * harness.options.get_fault_duration(20, 3).as_secs();
    let latencies = reader.alternate_reads(harness, &all_nodes, block_count)?;
    harness.log(format!("{} reads alternated between the validators and an observer", latencies.len()));
    harness.record_measurement("read_p50_ms", compute_percentile(latencies.clone(), 50).map(convert_to_ms));
    harness.record_measurement("read_p99_ms", compute_percentile(latencies, 99).map(convert_to_ms));

    let isolated = harness.list_group("tree")[0];
    list_links(&links, isolated).for_each(|link| link.delay_ms.store(LAG_MS, Ordering::Relaxed));
    reader.alternate_reads(harness, &all_nodes, block_count)?;
    harness.log(format!("no read moved backward while node {isolated} lagged by {LAG_MS} ms"));

    list_links(&links, isolated).for_each(|link| link.is_blocked.store(true, Ordering::Relaxed));
    reader.alternate_reads(
        harness,
        &Vec::from_iter(all_nodes.iter().copied().filter(|index| *index != isolated)),
        3,
    )?;
    for path in [ACCOUNT_PATH, "/health/ready"] {
        if path != ACCOUNT_PATH {
            harness.wait_for_statuses("it reports its isolation", &[isolated], |status| status.is_isolated)?;
        }
        let (status, body) = reader.fetch_path(harness, isolated, path)?;
        ensure!(
            status == StatusCode::SERVICE_UNAVAILABLE && body.to_string().contains("cut off"),
            "the partitioned node answered {path} with {status} and {body}, expected a refusal"
        );
    }
    let (status, body) = reader.fetch_path(harness, isolated, &format!("{ACCOUNT_PATH}?min_height=1"))?;
    ensure!(status == StatusCode::OK, "the partitioned node refused a read with min_height: {body}");
    harness.log(format!("node {isolated} is cut off, refuses reads without min_height and is not ready"));

    list_links(&links, isolated).for_each(|link| link.is_blocked.store(false, Ordering::Relaxed));
    reader.alternate_reads(harness, &all_nodes, 2).map(drop)
}
