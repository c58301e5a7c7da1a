use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
use qledger_types::{Parameters, Rules};
use serde_json::Value;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_qledger");
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A working directory whose `devnet` subdirectory is the default network of every command.
pub struct Workspace(tempfile::TempDir);

impl Workspace {
    pub fn create() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn start_devnet(&self) -> Devnet {
        self.start_devnet_with_rules(NetworkOptions::default().rules)
    }

    pub fn start_devnet_with_rules(&self, rules: Option<Rules>) -> Devnet {
        let parameters = Parameters { block_interval_ms: 100, ..Parameters::default() };
        let options =
            NetworkOptions { account_count: 100, parameters, rules, cores_per_node: Some(1), ..Default::default() };
        let mut devnet = Devnet::create(&self.get_path("devnet"), &options, LaunchOptions::new(PROGRAM)).unwrap();
        devnet.start_all().unwrap();
        devnet.wait_until_ready(TIMEOUT).unwrap();
        devnet
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.0).args(command_line.split_whitespace());
        command.env("QLEDGER_DEVNET", "devnet").env("QLEDGER_GENESIS", "devnet/genesis.json");
        command.env("TMPDIR", self.0.path()).env("XDG_STATE_HOME", self.get_path("state"));
        command.env("SOFTHSM2_CONF", self.get_path("softhsm.conf"));
        command
    }

    /// Returns standard output.
    #[track_caller]
    pub fn run_command(&self, command_line: &str) -> String {
        let output = self.build_command(command_line).output().unwrap();
        assert!(output.status.success(), "{command_line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_for_json(&self, command_line: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{command_line} --json"))).unwrap()
    }

    /// `status` waits only 2 s for a node, so this repeats it until node `index` has answered.
    pub fn wait_for_status(&self, index: usize) -> Value {
        let mut status = Value::Null;
        wait_until(|| {
            let output = self.build_command("status --json").output().unwrap();
            status = serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"));
            let has_answered = status["nodes"][index]["status"].is_object();
            assert!(!has_answered || output.status.success(), "{output:?}");
            has_answered
        });
        status
    }

    #[track_caller]
    pub fn assert_received(&self, account: u32, expected_amount: u64) {
        let expected = (1_000_000_000 + expected_amount).to_string();
        assert_eq!(self.run_for_json(&format!("balance {account}"))["balance"], expected);
    }

    pub fn wait_for_blocks(&self, block_count: u64) {
        let read_height = || self.run_for_json("balance 2")["height"].as_u64().unwrap();
        let height = read_height() + block_count;
        wait_until(|| read_height() > height);
    }

    /// Returns standard output and standard error.
    #[track_caller]
    pub fn assert_failure(&self, command_line: &str, expected_code: i32, expected_text: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(command_line).output().unwrap();
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(
            status.code() == Some(expected_code) && text.contains(expected_text),
            "{command_line}: {status}: {text}"
        );
        text
    }

    /// Runs a repeatable command until its timeout, and requires exit status 3 with `expected_text`.
    /// On a busy machine the timeout may pass before the submission. The command is then repeated with a longer one.
    #[track_caller]
    pub fn assert_unknown_outcome(&self, command_line: &str, expected_text: &str) {
        for timeout_seconds in [2, 8] {
            let text = self.assert_failure(&format!("{command_line} --timeout {timeout_seconds}"), 3, "");
            if text.contains(expected_text) {
                return;
            }
            assert!(text.contains("nothing was sent"), "{command_line}: {text}");
        }
        self.assert_failure(&format!("{command_line} --timeout 30"), 3, expected_text);
    }
}

/// Names a new batch.
pub fn format_batch_options() -> String {
    format!("--batch-id b --created-at {}", jiff::Timestamp::now())
}

#[track_caller]
pub fn wait_until(condition: impl FnMut() -> bool) {
    qledger_test_support::poll_blocking("the condition", TIMEOUT, condition);
}
