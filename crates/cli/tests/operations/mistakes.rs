//! Ordinary user errors get a message that names the cause.

use std::process::{Command, Stdio};

use crate::fixture::{Workspace, wait_until};

#[test]
fn files_of_another_network_are_detected() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.run_command("devnet generate --dir other --hosts 127.0.0.1 --validators 4 --accounts 7");
    workspace.assert_failure("balance 1 --genesis other/genesis.json", 1, "error: http://127.0.0.1");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 3 --genesis other/genesis.json", 1, "serves chain");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 3 --key missing.key", 1, "nothing was sent");

    let mut command = workspace.build_command("balance 1 --devnet devnet");
    let output = command.env("QLEDGER_GENESIS", "other/genesis.json").env("QLEDGER_NODES", "invalid").output().unwrap();
    assert!(output.status.success(), "--devnet must override the environment: {output:?}");

    let check_config = |key_path: &str, checkpoint_directory: &str| {
        let config = format!(
            "version = 1\ndata_dir = 'data'\ngenesis_path = 'devnet/genesis.json'\nkey_path = 'devnet/{key_path}'\n\
             genesis_checkpoint_path = '{checkpoint_directory}/genesis.checkpoint'\n"
        );
        workspace.write_file("node.toml", &config);
        "node check --config node.toml"
    };
    assert!(workspace.run_command(check_config("nodes/1/validator.key", "devnet")).contains("validator 1 ("));
    workspace.assert_failure(check_config("operators/1.key", "devnet"), 1, "holds an operator key");
    workspace.assert_failure(check_config("nodes/1/validator.key", "other"), 1, "does not match genesis_path");
}

#[test]
fn interrupted_transfer_reports_an_unknown_outcome_and_settles_once() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    devnet.kill_nodes(&[2, 3]).unwrap();
    let get_status = || workspace.wait_for_status(0)["nodes"][0]["status"].take();
    wait_until(|| get_status()["state"] == "halted");

    let mut command = workspace.build_command("transfer --from 1 --to 2 --amount 5");
    let process = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| get_status()["backlog_count"] != 0);
    assert!(Command::new("sh").args(["-c", &format!("kill -INT {}", process.id())]).status().unwrap().success());
    let output = process.wait_with_output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(3) && message.contains("interrupted"), "{}: {message}", output.status);

    devnet.start_all().unwrap();
    workspace.run_command(extract_suggested_command(&message));
    assert_eq!(workspace.run_for_json("balance 2")["balance"], "1000000005");
}

#[test]
fn new_network_logs_no_warning_about_signing_records() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.run_command("transfer --from 1 --to 2 --amount 5");
    let log = workspace.read_file("devnet/nodes/0/node.log");
    assert!(log.contains("cast the first vote") && !log.contains("old signing record"), "{log}");
}

#[test]
fn wrong_key_or_sender_is_proved_before_anything_is_sent() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.run_command("key generate new.key");
    workspace.run_command("account rotate-key 1 --new-key new.key");
    workspace.assert_failure("transfer --from 1 --to 2 --amount 5", 1, "nothing was sent: the signing key is");
    workspace.assert_failure(
        "transfer --from 100 --to 2 --amount 5",
        1,
        "nothing was sent: account 100 does not exist",
    );
}

pub fn extract_suggested_command(message: &str) -> &str {
    message.split_once("`qledger ").unwrap().1.split_once('`').unwrap().0
}

#[test]
fn key_for_which_anyone_can_sign_is_a_usage_error() {
    for command in ["account open --new-key", "genesis entry --validator-key", "membership rotate 0 --validator-key"] {
        Workspace::create().assert_failure(&format!("{command} {}", "0".repeat(64)), 2, "small order");
    }
}
