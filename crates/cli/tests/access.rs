//! Who can read the ledger through the mesh port and the data directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use qledger_devnet::Devnet;

use self::fixture::{TIMEOUT, Workspace, wait_until};

#[expect(dead_code, reason = "the operations tests use the rest")]
#[path = "operations/fixture.rs"]
mod fixture;

/// `None` while the node has no state.
fn get_height(devnet: &Devnet, node_index: usize) -> Option<u64> {
    devnet.get_layout().build_admin_client(node_index).get_status().ok().map(|status| status.height)
}

/// Waits until node 0 has finalized 20 more blocks, and returns its height.
fn wait_for_blocks(devnet: &Devnet) -> Option<u64> {
    let expected_height = Some(get_height(devnet, 0).unwrap() + 20);
    wait_until(|| get_height(devnet, 0) >= expected_height);
    expected_height
}

#[test]
fn node_with_only_the_genesis_syncs_once_it_is_listed() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let observer = devnet.add_node().unwrap();
    let key = workspace.run_command("key generate devnet/nodes/4/unlisted.key");
    devnet.get_layout().edit_config(observer, |config| config.key_path = Some("unlisted.key".into())).unwrap();
    devnet.start_node(observer).unwrap();
    let is_refused = || workspace.read_file("devnet/nodes/4/node.log").contains("neither in its registry nor");
    wait_until(|| is_refused() || get_height(&devnet, observer).is_some());
    let height = wait_for_blocks(&devnet);
    assert_eq!(get_height(&devnet, observer), None);

    workspace.write_file("devnet/observers.txt", &format!("auditor {key}"));
    wait_until(|| get_height(&devnet, observer) >= height);
}

#[test]
fn rotated_out_key_gets_no_blocks_and_the_new_key_serves_a_node_that_missed_the_rotation() {
    let (rotated, absent) = (2, 3);
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    devnet.kill_node(absent).unwrap();
    workspace.run_command("key generate devnet/nodes/2/new.key");
    workspace.run_command(
        "membership rotate 2 --validator-key devnet/nodes/2/new.key --operator-key devnet/operators/2.key \
         --output rotation.json",
    );
    // The command returns once the rotated node itself has finalized the change.
    workspace.run_command(
        "membership submit --config devnet/nodes/2/node.toml rotation.json --validator-key devnet/nodes/2/new.key",
    );
    let rotation_height = get_height(&devnet, rotated);
    wait_until(|| [0, 1].iter().all(|node_index| get_height(&devnet, *node_index) >= rotation_height));
    devnet.stop_all().unwrap();
    let set_key = |devnet: &Devnet, name: &str| {
        devnet.get_layout().edit_config(rotated, |config| config.key_path = Some(name.into())).unwrap();
    };
    set_key(&devnet, "new.key");
    [rotated, absent].into_iter().for_each(|node_index| devnet.start_node(node_index).unwrap());
    wait_until(|| get_height(&devnet, absent) >= rotation_height);

    devnet.stop_all().unwrap();
    set_key(&devnet, "validator.key");
    devnet.start_all().unwrap();
    wait_until(|| get_height(&devnet, 0).is_some() && get_height(&devnet, rotated).is_some());
    wait_for_blocks(&devnet);
    assert_eq!(get_height(&devnet, rotated), rotation_height);
}

#[test]
fn data_dir_is_created_private_and_restricted_at_start() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let data_dir = devnet.get_layout().get_data_dir(3);
    let get_mode = |name: &str| data_dir.join(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([".", "blocks", "format"].map(get_mode), [0o700, 0o700, 0o600]);

    fs::set_permissions(&data_dir, Permissions::from_mode(0o755)).unwrap();
    devnet.restart_node(3).unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(get_mode("."), 0o700);
}
