//! The clients that run one `qledger` process per operation, all with one state directory.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use qledger_client::ConnectionOptions;
use qledger_types::Genesis;
use rand::RngExt;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Random, Recorder};
use crate::harness::{find_binary, get_unix_time_ms};

const MAX_LISTED_NODES: usize = 3;
const COMMAND_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than most faults, so that outcomes are often unknown.
const TIMEOUT_SECONDS: u32 = 3;

pub struct CommandEnvironment {
    program: PathBuf,
    /// `XDG_STATE_HOME`. It also holds the files that `file_options` name.
    directory: TempDir,
    file_options: Vec<String>,
}

impl CommandEnvironment {
    pub fn create(genesis: &Genesis, connection: &ConnectionOptions) -> Result<Self> {
        let (directory, mut file_options) = (tempfile::tempdir()?, Vec::new());
        let certificates = connection.root_certificates_pem.clone().map(|pem| ("ca-certificate", pem));
        for (option, content) in [("genesis", serde_json::to_vec(genesis)?)].into_iter().chain(certificates) {
            let path = directory.path().join(option);
            fs::write(&path, content)?;
            file_options.push(format!("--{option}={}", path.display()));
        }
        Ok(Self { program: find_binary("qledger")?, directory, file_options })
    }
}

impl Recorder {
    /// Runs `qledger` against random nodes, and logs its exit status and output.
    async fn run_command(&self, arguments: &str, random: &mut Random) -> Result<()> {
        let mut node_indexes = Vec::from_iter(0..self.urls.len());
        node_indexes.shuffle(random);
        node_indexes.truncate(random.random_range(1..=MAX_LISTED_NODES));
        let mut command = Command::new(&self.commands.program);
        command.args(arguments.split(' ')).arg("--json").args(&self.commands.file_options);
        command.args(node_indexes.iter().map(|index| format!("--node={}", self.urls[*index])));
        command.env_clear().env("XDG_STATE_HOME", self.commands.directory.path());
        command.envs(self.token.iter().map(|token| ("QLEDGER_TOKEN", token)));
        let start_us = self.store.get_time_us();
        let output = tokio::task::spawn_blocking(move || command.output()).await??;
        let metadata = json!({
            "arguments": arguments, "nodes": node_indexes, "start_us": start_us, "end_us": self.store.get_time_us(),
            "exit_status": output.status.code(), "stderr": String::from_utf8_lossy(&output.stderr),
        });
        let view: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        self.highest_height.fetch_max(view["height"].as_u64().unwrap_or(0), Ordering::Relaxed);
        self.store.append_frame(&metadata, &output.stdout)
    }

    /// Sends a payment, then repeats, changes, finds or cancels it, and reads the sender's balance after each step.
    pub(super) async fn run_commands(self: Arc<Self>, mut random: Random) -> Result<()> {
        while !self.is_stopping() {
            let [from, to] = [(); 2].map(|()| random.random_range(0..self.account_count));
            let amount = if random.random_ratio(1, 5) { u64::MAX / 2 } else { random.random_range(1..1000) };
            // The reference holds the creation time. One order in five races with the floor.
            let created_ms =
                if random.random_ratio(1, 5) { self.select_time_near_floor(&mut random) } else { get_unix_time_ms() };
            let reference = qledger_client::build_reference(created_ms, rand::random());
            let payment = format!("--from {from} --reference {reference} --timeout {TIMEOUT_SECONDS}");
            let build_transfer = |amount| format!("transfer {payment} --to {to} --amount {amount}");
            let mut steps = [
                build_transfer(amount),
                build_transfer(amount),
                build_transfer(amount + 1),
                format!("cancel {payment}"),
                format!("payment {payment}"),
            ];
            steps.shuffle(&mut random);
            for step in steps {
                if self.is_stopping() {
                    break;
                }
                self.run_command(&step, &mut random).await?;
                self.run_command(&format!("balance {from}"), &mut random).await?;
                tokio::time::sleep(COMMAND_INTERVAL).await;
            }
        }
        Ok(())
    }
}
