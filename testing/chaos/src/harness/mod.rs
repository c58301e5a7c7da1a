//! What every scenario shares: the network, its clients, their history and the checker.
//!
//! A scenario is synchronous. The clients run in the background from [`Harness::start_network`] on.

mod checker;
mod executors;
mod history;
mod intake;
mod load;
mod observer;
mod plan;
mod processes;
mod restart;
mod timeline;
mod waiting;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use checker::Summary;
pub use executors::*;
pub use history::*;
pub use intake::*;
pub use load::Load;
use parking_lot::Mutex;
pub use plan::*;
pub use processes::*;
use qledger_bugs::RESERVED_ACCOUNT_COUNT;
use qledger_client::{ConnectionOptions, RawClient};
use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
use qledger_load::traffic::{Shape, Traffic, TrafficOptions};
use qledger_node::Config;
use qledger_schema::Outcome;
pub use timeline::*;
use tokio::runtime::Runtime;
pub use waiting::find_highest_height;

use crate::byzantine::Behavior;
use crate::options::Options;

/// A node logs this at the end of a state sync.
pub const STATE_INSTALLED_MESSAGE: &str = "installed the synced state";
/// The limit on a node's resident memory without mapped files, in the scenarios that sample it.
pub const MAX_MEMORY_BYTES: u64 = 1536 << 20;
const MAX_CLIENT_THREAD_COUNT: usize = 4;
/// Blocks under load before a scenario goes on.
const WARM_UP_BLOCK_COUNT: u64 = 2;

pub struct Harness {
    pub options: Options,
    /// Runs the clients; scenarios make their own requests with `block_on`. Dropped before the nodes stop.
    pub runtime: Runtime,
    pub devnet: Devnet,
    pub history: Arc<Mutex<History>>,
    pub load: Arc<Load>,
    pub timeline: Timeline,
    pub rate: u64,
    /// Figures for the report, by name.
    pub measurements: BTreeMap<&'static str, serde_json::Value>,
    /// While false, a node that exits by itself fails every wait.
    pub is_exit_expected: bool,
    /// By validator id.
    groups: Vec<Group>,
}

/// The path of another binary of this workspace, beside the current one.
pub fn find_binary(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.is_file(), "{} does not exist; run `cargo build --release`", path.display());
    Ok(path)
}

pub fn get_unix_time_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_millis() as u64
}

impl Harness {
    /// Generates the network without starting it, so that a scenario can configure its nodes first.
    pub fn create(directory: &Path, plan: NetworkPlan, options: &Options) -> Result<Self> {
        let timeline = Timeline::new(options.json);
        let validators = plan.assign_validators(options.validators)?;
        let network = NetworkOptions {
            stakes: Some(validators.iter().map(|(group, stake)| (group.implementation.into(), *stake)).collect()),
            account_count: options.accounts,
            parameters: plan.parameters,
            rules: plan.rules.clone(),
            checkpoint_path: options.checkpoint.clone(),
            ..NetworkOptions::default()
        };
        let default_cpus = plan.default_cpu_count.map(qledger_devnet::select_cpus).transpose()?;
        let launch = LaunchOptions {
            cpus: options.node_cpus.clone().or(default_cpus),
            ..LaunchOptions::new(find_binary("qledger")?)
        };
        let devnet = Devnet::create(directory, &network, launch)?;
        let thread_count = std::thread::available_parallelism()?.get().clamp(2, MAX_CLIENT_THREAD_COUNT);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        let rate = options.rate.unwrap_or(plan.get_default_rate(validators.len()));
        let traffic = Traffic::new(TrafficOptions {
            shape: Shape::Zipf,
            rate,
            seconds: None,
            seed: options.seed,
            account_count: options.accounts - RESERVED_ACCOUNT_COUNT,
            node_count: validators.len(),
        })?;
        let history = Arc::new(Mutex::new(History::default()));
        let chain_id = devnet.get_genesis().compute_chain_id();
        let harness = Self {
            options: options.clone(),
            load: Load::start(chain_id, Arc::clone(&history), runtime.handle().clone(), traffic, rate),
            runtime,
            devnet,
            history,
            timeline,
            rate,
            measurements: BTreeMap::new(),
            is_exit_expected: false,
            groups: validators.iter().map(|(group, _)| *group).collect(),
        };
        // All processes share one clock, so no order is created ahead of it (F13).
        harness.edit_all_configs(|config| config.replica.restart_delay_ms = 0)?;
        (0..validators.len()).try_for_each(|node_index| harness.observe_node(node_index))?;
        harness.runtime.spawn(observer::read_accounts(Arc::clone(&harness.history)));
        Ok(harness)
    }

    fn observe_node(&self, node_index: usize) -> Result<()> {
        let client = RawClient::new(&self.devnet.get_layout().get_api_url(node_index)?, &ConnectionOptions::default())?;
        self.history.lock().nodes.push(NodeRecord::new(client));
        self.runtime.spawn(observer::poll_status(Arc::clone(&self.history), node_index));
        Ok(())
    }

    /// [`Devnet::add_node`], and clients use and check the node once it is started.
    pub fn add_node(&mut self) -> Result<usize> {
        let node_index = self.devnet.add_node()?;
        self.observe_node(node_index)?;
        Ok(node_index)
    }

    /// Each node reads its configuration at its next start.
    pub fn edit_all_configs(&self, edit: impl Fn(&mut Config)) -> Result<()> {
        (0..self.devnet.count_nodes())
            .try_for_each(|node_index| self.devnet.get_layout().edit_config(node_index, &edit))
    }

    /// Drops `resources` with the runtime, for processes that the checker still needs after the scenario.
    pub fn keep_until_exit(&self, resources: impl Send + 'static) {
        self.runtime.spawn(async move {
            let _resources = resources;
            std::future::pending::<()>().await
        });
    }

    pub fn log(&self, message: impl Into<String>) {
        self.timeline.log(message.into());
    }

    pub fn record_measurement(&mut self, name: &'static str, value: impl Into<serde_json::Value>) {
        self.measurements.insert(name, value.into());
    }

    /// The validators of genesis in the groups with this label.
    pub fn list_group(&self, label: &str) -> Vec<usize> {
        (0..self.groups.len()).filter(|node_index| self.groups[*node_index].label == label).collect()
    }

    /// The share of all stake in genesis, in percent.
    pub fn compute_stake_percent(&self, node_indexes: impl IntoIterator<Item = usize>) -> f64 {
        let validators = &self.devnet.get_genesis().validators;
        let stake: u64 = node_indexes.into_iter().map(|node_index| validators[node_index].stake).sum();
        100.0 * stake as f64 / validators.iter().map(|validator| validator.stake).sum::<u64>() as f64
    }

    pub fn get_client(&self, node_index: usize) -> RawClient {
        self.history.lock().nodes[node_index].client.clone()
    }

    /// The client of the honest node with the highest height.
    pub fn select_client(&self) -> Result<RawClient> {
        let history = self.history.lock();
        let serving = history.nodes.iter().filter_map(|node| Some((node.get_serving_status()?.height, node)));
        Ok(serving.max_by_key(|(height, _)| *height).context("no honest node answers")?.1.client.clone())
    }

    pub fn get_height(&self) -> u64 {
        self.history.lock().get_height()
    }

    /// Sends a submission again, to a node that must first reach the highest height seen, and records the answer.
    pub fn resend_submission(&mut self, submission_index: usize, node_index: usize) -> Result<Vec<Outcome>> {
        let height = self.get_height();
        self.wait_for_statuses(&format!("it serves height {height}"), &[node_index], |status| status.height >= height)?;
        let (client, chain_id) = (self.get_client(node_index), self.devnet.get_genesis().compute_chain_id());
        let transactions = Arc::clone(&self.history.lock().submissions[submission_index].transactions);
        let client = client.with_min_height(height);
        let deadline = std::time::Instant::now() + Duration::from_secs(30);
        let answer = loop {
            match self.runtime.block_on(client.submit_batch(&chain_id, &transactions, Duration::ZERO)) {
                // After a crash or a state sync, a node first indexes or fetches the last day.
                Err(error)
                    if (error.get_code() == Some(qledger_schema::ErrorCode::RateLimited)
                        || ["are not indexed yet", "still fetching blocks"]
                            .iter()
                            .any(|text| error.to_string().contains(text)))
                        && std::time::Instant::now() < deadline =>
                {
                    std::thread::sleep(error.get_retry_after())
                }
                result => break result?,
            }
        };
        self.history.lock().record_outcomes(submission_index, node_index, &answer);
        Ok(answer.outcomes)
    }

    /// From its next start the node follows `behavior`, or is the production binary again if that is `None`.
    pub fn set_behavior(&mut self, node_index: usize, behavior: Option<&Behavior>) -> Result<()> {
        let mut command = match behavior {
            Some(behavior) => {
                let program = std::env::current_exe()?.display().to_string();
                vec![program, "byzantine-node".into(), "--behavior".into(), serde_json::to_string(behavior)?]
            }
            None => vec![find_binary("qledger")?.display().to_string(), "node".into(), "run".into()],
        };
        command.extend(["--config".into(), self.devnet.get_layout().get_config_path(node_index).display().to_string()]);
        let mut history = self.history.lock();
        let is_byzantine = !matches!(
            behavior,
            None | Some(Behavior::RelayLoss { .. } | Behavior::UncheckedIntake { .. } | Behavior::VoteObserver)
        );
        history.nodes[node_index].is_byzantine = is_byzantine;
        history.former_byzantine_nodes.extend(is_byzantine.then_some(node_index));
        self.devnet.set_command(node_index, command)
    }

    /// Starts every node and the load, and returns once transfers settle.
    pub fn start_network(&mut self) -> Result<()> {
        self.start_nodes()?;
        self.start_load()
    }

    pub fn start_nodes(&mut self) -> Result<()> {
        let genesis = self.devnet.get_genesis();
        let describe_share = |name: &String| {
            let percent = self.compute_stake_percent(self.devnet.list_nodes_of(name));
            (percent > 0.0).then(|| format!("{name} {percent:.0}%"))
        };
        let shares = Vec::from_iter(genesis.implementations.iter().filter_map(describe_share)).join(", ");
        self.log(format!("starting {} validators ({shares}), {} accounts", self.groups.len(), genesis.account_count));
        self.devnet.start_all()?;
        self.devnet.wait_until_ready(self.scale_timeout(60))?;
        self.wait_until_converged()
    }

    /// Returns once transfers settle. The chain must run rule version 4, or be upgrading to it.
    pub fn start_load(&mut self) -> Result<()> {
        self.wait_until("the floor is in the past", self.scale_timeout(60), |harness| {
            Ok(harness.history.lock().get_floor_ms().filter(|floor_ms| *floor_ms < get_unix_time_ms()))
        })?;
        self.load.set_rate(self.rate);
        self.wait_for_blocks(WARM_UP_BLOCK_COUNT)?;
        self.wait_until("the first transfers settle", self.scale_timeout(30), |harness| {
            Ok(harness.history.lock().submissions.iter().find_map(|submission| submission.resolved_at))
        })?;
        self.log(format!("height {}: settling {} transfers/s", self.get_height(), self.rate));
        Ok(())
    }

    /// Stops the load, and waits until every transaction has a result and every running honest node has its block.
    pub fn settle_load(&mut self) -> Result<()> {
        self.load.set_rate(0);
        self.load.set_resending_admitted(true);
        let unresolved_count = self.history.lock().unresolved_count;
        if unresolved_count > 0 {
            let timeout = self.scale_timeout(60) + Duration::from_micros(100 * unresolved_count);
            self.wait_until("every transaction has a result", timeout, |harness| {
                Ok((harness.history.lock().unresolved_count == 0).then_some(()))
            })?;
            self.log(format!("load stopped: all {} transactions have a result", self.history.lock().sent_count));
        }
        // A result can arrive before any status poll has reported its block.
        let result_height =
            self.history.lock().submissions.iter().filter_map(|entry| find_highest_height(&entry.outcomes)).max();
        self.wait_for_height(result_height.unwrap_or(0))?;
        self.wait_until_converged()
    }

    /// Marks the nodes that prune their history or have skipped part of it in a state sync.
    fn mark_incomplete_histories(&self) -> Result<()> {
        let layout = self.devnet.get_layout();
        for node_index in 0..self.devnet.count_nodes() {
            // A node that was never started has no log.
            let log = std::fs::read(layout.get_log_path(node_index)).unwrap_or_default();
            let has_synced_state = String::from_utf8_lossy(&log).contains(STATE_INSTALLED_MESSAGE);
            let is_pruning = layout.load_config(node_index)?.storage.retain_heights.is_some();
            self.history.lock().nodes[node_index].may_lack_history |= has_synced_state || is_pruning;
        }
        Ok(())
    }

    /// Stops the load and checks everything so far. Violations are added to the history.
    pub fn check_history(&self) -> Result<Summary> {
        self.load.set_rate(0);
        self.mark_incomplete_histories()?;
        let checkpoint_path = self.devnet.get_layout().load_config(0)?.genesis_checkpoint_path;
        let checkpoint_path = checkpoint_path.context("node 0 has no genesis_checkpoint_path")?;
        let (genesis, unpatched) = (self.devnet.get_genesis(), build_unpatched_program("flat")?);
        let checker = checker::Checker::new(&self.runtime, &self.history, genesis, &unpatched, &checkpoint_path)?;
        let summary = checker.check_history()?;
        let Summary { height, checked_node_count, settled, rejected, account_read_count, .. } = summary;
        self.log(format!(
            "checked {height} blocks on {checked_node_count} nodes: {settled} settled, {rejected} rejected, \
             {account_read_count} reads"
        ));
        Ok(summary)
    }
}
