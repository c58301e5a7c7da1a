//! What a signal does to a node's process, its executors and its stored blocks.

use std::fs;
use std::process::Command;

use qledger_client::{ConnectionOptions, RawClient};
use qledger_execution::Program;
use qledger_types::{BlockId, Fork, NodeState};

use self::fixture::{TIMEOUT, Workspace, wait_until};

#[expect(dead_code, reason = "the operations tests use the rest")]
#[path = "operations/fixture.rs"]
mod fixture;

/// The network finalizes blocks without this node.
const TARGET_VALIDATOR: usize = 3;

/// Signals only the process, not its group.
fn send_signal(signal_name: &str, process_id: u32) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{signal_name} {process_id}")]).status().unwrap().success());
}

/// Returns the `height` field of the last log line that has `message`.
fn find_last_height(log: &str, message: &str) -> Option<u64> {
    let line = log.lines().rfind(|line| line.contains(message))?;
    line.split(' ').find_map(|field| field.strip_prefix("height="))?.parse().ok()
}

#[test]
fn sigterm_stores_every_finalized_block_and_exits_with_status_0() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let layout = devnet.get_layout().clone();
    let read_log = || fs::read_to_string(layout.get_log_path(TARGET_VALIDATOR)).unwrap();
    let get_network_height = || layout.build_admin_client(0).get_status().unwrap().height;

    // A node that catches up finalizes blocks faster than it stores them, so its commit queue is not empty.
    devnet.kill_node(TARGET_VALIDATOR).unwrap();
    let stop_height = get_network_height();
    wait_until(|| get_network_height() >= stop_height + 20);
    layout
        .edit_config(TARGET_VALIDATOR, |config| config.log.filter = "info,qledger_node::session=debug".into())
        .unwrap();
    devnet.start_node(TARGET_VALIDATOR).unwrap();
    wait_until(|| find_last_height(&read_log(), "finalized a block").is_some());
    send_signal("TERM", devnet.get_pid(TARGET_VALIDATOR).unwrap());
    wait_until(|| devnet.get_pid(TARGET_VALIDATOR).is_none());
    let exit_codes: Vec<_> = devnet.reap_exited().unwrap().iter().map(|(_, status)| status.code()).collect();
    assert_eq!(exit_codes, [Some(0)], "{}", read_log());

    let finalized_height = find_last_height(&read_log(), "finalized a block");
    let restart_offset = read_log().len();
    devnet.start_node(TARGET_VALIDATOR).unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(find_last_height(&read_log()[restart_offset..], "starting the replica"), finalized_height);
}

#[test]
fn executor_that_ignores_its_input_terminates_with_its_node() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let script = "echo executor_pid=$$ >&2; exec sleep 600".into();
    let program = Program { path: "/bin/sh".into(), arguments: vec!["-c".into(), script] };
    let name = devnet.get_implementation(TARGET_VALIDATOR).unwrap().to_owned();
    devnet.get_layout().edit_config(TARGET_VALIDATOR, |config| drop(config.executors.insert(name, program))).unwrap();
    devnet.restart_node(TARGET_VALIDATOR).unwrap();
    let find_executor_pid = || {
        let log = fs::read_to_string(devnet.get_layout().get_log_path(TARGET_VALIDATOR)).unwrap();
        log.lines().find_map(|line| line.split_once(": executor_pid=")).map(|(_, pid)| pid.to_owned())
    };
    wait_until(|| find_executor_pid().is_some());

    let status_path = format!("/proc/{}/status", find_executor_pid().unwrap());
    let is_running = || fs::read_to_string(&status_path).is_ok_and(|status| !status.contains("zombie"));
    assert!(is_running());
    send_signal("KILL", devnet.get_pid(TARGET_VALIDATOR).unwrap());
    wait_until(|| !is_running());
}

/// The same keys finalize two histories from genesis, and one node returns with the first.
#[test]
fn forked_nodes_stop_when_they_connect_and_stay_stopped() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let (layout, node_count) = (devnet.get_layout().clone(), devnet.count_nodes());
    let has_state =
        |index, state| layout.build_admin_client(index).get_status().is_ok_and(|status| status.state == state);
    let get_height = |index| layout.build_admin_client(index).get_status().map_or(0, |status| status.height);
    let first_history = layout.get_directory().join("first-history");
    wait_until(|| get_height(TARGET_VALIDATOR) >= 2);
    devnet.stop_all().unwrap();
    fs::rename(layout.get_data_dir(TARGET_VALIDATOR), &first_history).unwrap();
    (0..TARGET_VALIDATOR).for_each(|index| fs::remove_dir_all(layout.get_data_dir(index)).unwrap());
    devnet.start_all().unwrap();
    wait_until(|| (0..node_count).all(|index| get_height(index) >= 3));

    devnet.kill_node(TARGET_VALIDATOR).unwrap();
    fs::remove_dir_all(layout.get_data_dir(TARGET_VALIDATOR)).unwrap();
    fs::rename(&first_history, layout.get_data_dir(TARGET_VALIDATOR)).unwrap();
    devnet.start_node(TARGET_VALIDATOR).unwrap();
    wait_until(|| (0..node_count).all(|index| has_state(index, NodeState::Forked)));
    wait_until(|| (0..node_count).all(|index| layout.get_data_dir(index).join("fork.json").exists()));

    devnet.stop_all().unwrap();
    (0..node_count).for_each(|index| layout.edit_config(index, |config| config.replica.restart_delay_ms = 0).unwrap());
    devnet.start_node(0).unwrap();
    wait_until(|| has_state(0, NodeState::Forked));
    let fork: Fork = serde_json::from_slice(&fs::read(layout.get_data_dir(0).join("fork.json")).unwrap()).unwrap();
    assert!(fork.own.height == fork.other.height && fork.own.value != fork.other.value, "{fork:?}");
    let client = RawClient::new(&layout.get_api_url(0).unwrap(), &ConnectionOptions::default()).unwrap();
    let read = tokio::runtime::Runtime::new().unwrap().block_on(client.with_min_height(1).get_account(1, false));
    assert!(read.as_ref().is_err_and(|error| error.to_string().contains("conflicting certificates")), "{read:?}");

    // The steps of docs/operating/recovery.md.
    (1..node_count).for_each(|index| devnet.start_node(index).unwrap());
    wait_until(|| (0..node_count).all(|index| has_state(index, NodeState::Forked)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let get_head = |index| {
        let client = RawClient::new(&layout.get_api_url(index).unwrap(), &ConnectionOptions::default()).unwrap();
        BlockId::from(&runtime.block_on(client.get_restart(0)).unwrap().head.unwrap().certified.unwrap())
    };
    // The nodes of one branch can stop at different heights, and a lower base would discard a block.
    let base_index = (0..TARGET_VALIDATOR).max_by_key(|index| get_head(*index).height).unwrap();
    let [kept, discarded] = [base_index, TARGET_VALIDATOR].map(get_head);
    let nodes = Vec::from_iter((0..node_count).map(|index| layout.get_api_url(index).unwrap())).join(",");
    workspace
        .run_command(&format!("restart propose --output m.json --node {nodes} --base {kept} --discard {discarded}"));
    for index in 0..node_count {
        let key_path = layout.get_operator_key_path(index);
        workspace.run_command(&format!("restart approve m.json --operator-key {}", key_path.display()));
    }
    workspace.run_command(&format!("restart apply m.json --config {}", layout.get_config_path(base_index).display()));
    wait_until(|| has_state(base_index, NodeState::Live));
    let resumed_height = get_height(base_index);
    wait_until(|| (0..node_count).all(|index| get_height(index) > resumed_height + 2));
}
