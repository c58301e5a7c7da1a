//! What one command remembers for the next, and the trusted header of `verify` and `audit`.

use std::fs;

use qledger_devnet::Devnet;

use crate::fixture::{TIMEOUT, Workspace};
use crate::mistakes::extract_suggested_command;

/// Moves the whole history into `forged-N`, so that the validators start again from the genesis.
fn restart_from_genesis(workspace: &Workspace, devnet: &mut Devnet) {
    devnet.stop_all().unwrap();
    for index in 0..devnet.count_nodes() {
        fs::rename(devnet.get_layout().get_data_dir(index), workspace.get_path(&format!("forged-{index}"))).unwrap();
    }
    let _ = fs::remove_dir_all(workspace.get_path("state"));
    devnet.start_all().unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();
}

/// A saved conflict would fail the next command, whatever its own input is (K7).
fn remove_saved_conflicts(workspace: &Workspace) {
    let chain_directories = fs::read_dir(workspace.get_path("state/qledger")).into_iter().flatten();
    for entry in chain_directories.flat_map(|entry| fs::read_dir(entry.unwrap().path()).unwrap()).map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("conflict-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[test]
fn history_of_former_keys_deceives_neither_verify_nor_audit() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    workspace.run_command("transfer --from 1 --to 2 --amount 666 --receipt forged.json");
    let forged_height = workspace.run_for_json("balance 2")["height"].as_u64().unwrap();
    restart_from_genesis(&workspace, &mut devnet);
    workspace.run_command("transfer --from 1 --to 2 --amount 5 --receipt early.json");
    // A forged block above the rotation is refused too, but conflicts with no block of the same keys.
    workspace.wait_for_blocks(forged_height);

    // Validator 0 holds over a third of the stake, so its rotation retires the genesis membership.
    workspace.run_command("key generate devnet/nodes/0/new.key");
    workspace.run_command(
        "membership rotate 0 --validator-key devnet/nodes/0/new.key --operator-key devnet/operators/0.key \
         --output rotation.json",
    );
    workspace.run_command(
        "membership submit --config devnet/nodes/1/node.toml rotation.json --validator-key devnet/nodes/0/new.key",
    );
    devnet.get_layout().edit_config(0, |config| config.key_path = Some("new.key".into())).unwrap();
    devnet.restart_node(0).unwrap();
    workspace.run_command("transfer --from 1 --to 2 --amount 7 --receipt late.json");

    workspace.assert_failure("verify forged.json", 1, "NOT valid");
    // A block of retired keys that the proof refutes is no conflict, so it stops no later command (K5).
    workspace.run_command("verify early.json");
    workspace.assert_failure("audit forged-1", 1, "the audit FAILED");
    remove_saved_conflicts(&workspace);
    assert!(workspace.run_command("verify early.json").contains("from the listed nodes"));
    workspace.run_command("audit devnet/nodes/1/data");
    let trusted = format!("--trusted-header {}", workspace.run_command("header"));

    devnet.stop_all().unwrap();
    let succeeds_offline = |command_line: &str| {
        remove_saved_conflicts(&workspace);
        workspace.build_command(command_line).env_remove("QLEDGER_DEVNET").output().unwrap().status.success()
    };
    assert!(succeeds_offline("verify late.json"), "the stored header confirms it");
    assert!(!succeeds_offline("verify forged.json") && !succeeds_offline("audit forged-1"));
    fs::remove_dir_all(workspace.get_path("state")).unwrap();
    assert!(!succeeds_offline("verify late.json"), "nothing confirms it");
    assert!(succeeds_offline(&format!("audit devnet/nodes/1/data --to-height 1 {trusted}")));
    assert!(!succeeds_offline(&format!("audit forged-1 {trusted}")));
    assert!(!succeeds_offline(&format!("verify forged.json {trusted}")));
}

#[test]
fn resend_with_a_revoked_token_is_an_unknown_outcome() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    devnet.kill_nodes(&[2, 3]).unwrap();
    let message = workspace.assert_failure("transfer --from 1 --to 2 --amount 5 --timeout 15", 3, "outcome unknown");
    let resend = extract_suggested_command(&message);
    devnet.start_all().unwrap();
    workspace.run_command(resend);

    workspace.write_file("tokens", &format!("member {} operator\n", "a".repeat(32)));
    fs::set_permissions(workspace.get_path("tokens"), std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    devnet.get_layout().edit_config(3, |config| config.api.tokens_file = Some(workspace.get_path("tokens"))).unwrap();
    devnet.restart_node(3).unwrap();
    let url = devnet.get_layout().get_api_url(3).unwrap();
    workspace.assert_failure(&format!("{resend} --node {url} --token {}", "b".repeat(32)), 3, "outcome unknown");
    assert!(resend.contains(workspace.get_path("state/qledger").to_str().unwrap()), "{resend}");
}
