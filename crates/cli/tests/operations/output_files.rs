//! No command destroys a file or hides a failed write, and no exit status denies a payment.

use std::fs::File;
use std::sync::LazyLock;

use crate::fixture::{Workspace, format_batch_options};

const TRANSFER: &str = "transfer --from 1 --to 2 --amount 5";
const BATCH: &str = "id,from,to,amount\na,1,2,5\n";
static PAY: LazyLock<String> = LazyLock::new(|| format!("pay batch.csv --total 5 {}", format_batch_options()));

#[track_caller]
fn assert_preserved(workspace: &Workspace, command: &str, name: &str) {
    let expected = workspace.read_file(name);
    workspace.assert_failure(&format!("{command} {name}"), 2, "cannot reproduce");
    assert_eq!(workspace.read_file(name), expected, "{command} {name}");
}

/// Returns standard error.
#[track_caller]
fn assert_stdout_failure(workspace: &Workspace, command: &str) -> String {
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = workspace.build_command(command).stdout(full_device).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(4), "{command}: {message}");
    assert!(message.contains("cannot write standard output"), "{command}: {message}");
    message
}

#[test]
fn output_options_preserve_other_files_and_send_nothing() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.run_command("key generate secret.key");
    std::os::unix::fs::symlink("secret.key", workspace.get_path("symbolic-link")).unwrap();
    std::fs::hard_link(workspace.get_path("secret.key"), workspace.get_path("hard-link")).unwrap();
    workspace.write_file("batch.csv", BATCH);
    workspace.run_command(&PAY);
    let id = workspace.run_for_json(TRANSFER)["id"].take();
    let signer = "--operator-key devnet/operators/0.key --output";
    for command in [
        &format!("{TRANSFER} --receipt"),
        &format!("receipt {} --output", id.as_str().unwrap()),
        "membership propose stake 0 30 --output",
        &format!("membership rotate 0 --address 127.0.0.1:7300 {signer}"),
        &format!("swap sign --genesis devnet/genesis.json --validator 0 --to tree {signer}"),
        &format!(
            "genesis entry --network-name n --name v --operator o --validator-key secret.key --stake 1 \
             --address 127.0.0.1:7300 --implementation flat {signer}"
        ),
        "bench --rate 1 --seconds 1 --receipts",
        "bench --rate 1 --seconds 1 --write-trace",
    ] {
        for name in ["secret.key", "symbolic-link", "hard-link", "batch.csv", "devnet/genesis.json"] {
            assert_preserved(&workspace, command, name);
        }
        workspace.assert_failure(&format!("{command} batch.csv.result.csv"), 2, "cannot reproduce");
        workspace.assert_failure(&format!("{command} missing/output"), 2, "does not exist");
    }
    assert_eq!(workspace.run_for_json("balance 2")["balance"], "1000000010");
}

#[test]
fn result_option_preserves_a_key() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    let expected_key = workspace.run_command("key generate secret.key");
    workspace.write_file("batch.csv", BATCH);
    workspace.run_command(&PAY);
    workspace.assert_failure(&format!("{} --result secret.key", *PAY), 2, "cannot reproduce");
    assert_eq!(workspace.run_command("key show secret.key"), expected_key);
}

#[test]
fn earlier_output_is_replaced_unless_it_holds_pending_approvals() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    let propose = "membership propose implementation fifth --output";
    for _ in 0..2 {
        let id = workspace.run_for_json(&format!("{TRANSFER} --receipt receipt.json"))["id"].take();
        assert!(workspace.read_file("receipt.json").contains(id.as_str().unwrap()));
        workspace.run_command(&format!("{propose} change.json"));
    }
    workspace.run_command("membership approve change.json --operator-key devnet/operators/0.key");
    assert_preserved(&workspace, propose, "change.json");
}

#[test]
fn failed_write_to_standard_output_is_reported() {
    let workspace = Workspace::create();
    let message = assert_stdout_failure(&workspace, "key generate secret.key");
    assert!(message.contains(&workspace.run_command("key show secret.key")));
    assert_stdout_failure(&workspace, "--help");
}

#[test]
fn settled_transfer_with_unwritable_output_exits_with_4() {
    let workspace = Workspace::create();
    let _devnet = workspace.start_devnet();
    workspace.assert_failure(&format!("{TRANSFER} --receipt /dev/full"), 4, "the receipt was not saved");
    assert!(assert_stdout_failure(&workspace, TRANSFER).contains("settled in block"));
    assert_eq!(workspace.run_for_json("balance 2")["balance"], "1000000010");
    workspace.assert_failure("transfer --from 1 --to 500 --amount 5 --receipt /dev/full", 1, "rejected");
}

#[test]
fn settled_batch_with_unwritable_results_exits_with_3_and_a_rerun_writes_them() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    workspace.write_file("batch.csv", BATCH);
    std::fs::create_dir(workspace.get_path("results")).unwrap();
    let command = format!("{} --result results/batch.csv", *PAY);
    // The halt keeps the command running until its result directory is removed.
    devnet.kill_nodes(&[2, 3]).unwrap();
    workspace.write_file("results/batch.csv", "");
    let mut process = workspace.build_command(&command).spawn().unwrap();
    crate::fixture::wait_until(|| workspace.read_file("results/batch.csv").contains("unknown"));
    std::fs::remove_dir_all(workspace.get_path("results")).unwrap();
    devnet.start_all().unwrap();
    assert_eq!(process.wait().unwrap().code(), Some(3));

    std::fs::create_dir(workspace.get_path("results")).unwrap();
    assert!(workspace.run_command(&command).contains("1 settled;"));
    assert_eq!(workspace.run_for_json("balance 2")["balance"], "1000000005");
}
