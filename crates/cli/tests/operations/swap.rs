use std::os::unix::fs::PermissionsExt;

use qledger_devnet::Devnet;

use crate::fixture::{PROGRAM, Workspace, wait_until};

const TRANSFER: &str = "transfer --from 1 --to 2 --amount 5";

/// The primary implementation id of each node.
fn list_implementations(devnet: &Devnet) -> [u8; 4] {
    [0, 1, 2, 3]
        .map(|index| devnet.get_layout().build_admin_client(index).get_status().unwrap().implementation.unwrap())
}

#[test]
fn swap_without_a_possible_quorum_needs_an_override_and_is_recoverable_in_steps() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    workspace.run_command("swap --devnet devnet --from flat --to sharded");
    let impossible_swap = "swap --devnet devnet --from paged --to tree";
    for command in [impossible_swap, &format!("{impossible_swap} --dry-run")] {
        workspace.assert_failure(command, 1, "no possible quorum: 3 implementations must each hold 2% of all stake");
    }
    assert_eq!(list_implementations(&devnet), [1, 1, 2, 3]);

    workspace.run_command(&format!("{impossible_swap} --allow-no-quorum"));
    wait_until(|| workspace.wait_for_status(1)["halt"]["is_halted"] == true);
    // The first step still leaves two implementations.
    workspace.run_command("swap --devnet devnet --from tree --to paged");
    workspace.run_command("swap --devnet devnet --validators 0 --to flat");
    assert_eq!(list_implementations(&devnet), [0, 1, 2, 2]);
    workspace.run_command(TRANSFER);
}

#[test]
fn declaration_signed_offline_swaps_only_its_validator_and_only_once() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let sign = "swap sign --genesis devnet/genesis.json --validator 0 --to sharded --output swap.json --operator-key";
    workspace.assert_failure(&format!("{sign} devnet/operators/1.key"), 1, "is not the operator key of validator 0");
    workspace.run_command(&format!("{sign} devnet/operators/0.key"));

    let swap = "swap --config devnet/nodes/0/node.toml";
    let edited = workspace.read_file("swap.json").replace("\"implementation\": 1", "\"implementation\": 2");
    workspace.write_file("edited.json", &edited);
    workspace.assert_failure(&format!("{swap} --declaration edited.json"), 1, "operator key");
    workspace.assert_failure("swap --config devnet/nodes/1/node.toml --declaration swap.json", 1, "is for validator 0");
    workspace.assert_failure(&format!("{swap} --to sharded"), 1, "--operator-key or --declaration is required");
    assert_eq!(list_implementations(&devnet), [0, 1, 2, 3]);

    workspace.run_command(&format!("{swap} --declaration swap.json"));
    wait_until(|| workspace.run_for_json("membership list")["validators"][0]["declaration_sequence"] == 1);
    assert_eq!(list_implementations(&devnet), [1, 1, 2, 3]);
    workspace.run_command(&format!("{swap} --to flat --operator-key devnet/operators/0.key"));
    workspace.assert_failure(&format!("{swap} --declaration swap.json"), 1, "sequence");
    assert_eq!(list_implementations(&devnet), [0, 1, 2, 3]);
    workspace.run_command(TRANSFER);
}

#[test]
fn reload_replaces_the_executor_without_a_declaration_and_survives_a_restart() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let script = format!("#!/bin/sh\necho wrapper started >&2\nexec '{PROGRAM}' executor run \"$1\"\n");
    workspace.write_file("patched", &script);
    std::fs::set_permissions(workspace.get_path("patched"), PermissionsExt::from_mode(0o700)).unwrap();
    let count_starts = || workspace.read_file("devnet/nodes/0/node.log").matches("wrapper started").count();

    let reload = "node reload --config devnet/nodes/0/node.toml";
    let configure_program = |name: &str, argument: &str| {
        let program = qledger_execution::Program { path: workspace.get_path(name), arguments: vec![argument.into()] };
        devnet.get_layout().edit_config(0, |config| drop(config.executors.insert("flat".into(), program))).unwrap();
    };
    configure_program("missing", "flat");
    workspace.assert_failure(reload, 1, "cannot start executor");
    configure_program("patched", "tree");
    workspace.assert_failure(reload, 1, "implements tree, expected flat");
    wait_until(|| count_starts() > 0);
    let refused_start_count = count_starts();
    configure_program("patched", "flat");
    workspace.run_command(reload);
    // The node starts the program once as a probe, and once as its executor.
    wait_until(|| count_starts() >= refused_start_count + 2);
    // No block is finalized without validator 0, which holds 62% of the stake.
    workspace.run_command(TRANSFER);

    let start_count = count_starts();
    devnet.restart_node(0).unwrap();
    workspace.run_command(TRANSFER);
    assert!(count_starts() > start_count);
    assert_eq!(workspace.run_for_json("membership list")["epoch"], 0);
}

#[test]
fn operators_commands_work_on_a_new_machine_while_the_majority_is_down() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    devnet.kill_node(0).unwrap();
    wait_until(|| workspace.wait_for_status(1)["halt"]["is_halted"] == true);
    let url = devnet.get_layout().get_api_url(1).unwrap();
    workspace.assert_failure(&format!("balance 1 --timeout 10 --node {url}"), 1, "above its height");
    let swap = "swap --validators 1 --to flat --operator-key devnet/operators/1.key";
    for command in ["membership list --allow-stale", "evidence list", "quorum analyze", swap] {
        let _ = std::fs::remove_dir_all(workspace.get_path("state"));
        workspace.run_command(&format!("{command} --node {url}"));
    }
    assert_eq!(devnet.get_layout().build_admin_client(1).get_status().unwrap().implementation, Some(0));
}
