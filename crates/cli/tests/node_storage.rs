//! Damaged files and a second network on former keys, with real processes.

#[path = "operations/fixture.rs"]
#[allow(dead_code, reason = "this binary uses a part")]
mod fixture;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use fixture::{PROGRAM, TIMEOUT, Workspace, wait_until};
use qledger_devnet::{Devnet, LaunchOptions, NetworkOptions};
use qledger_storage::Archive;
use qledger_types::TrustedHeader;

fn read_log(devnet: &Devnet, index: usize) -> String {
    fs::read_to_string(devnet.get_layout().get_log_path(index)).unwrap()
}

fn send_transfer(workspace: &Workspace, devnet: &Devnet, index: usize, sender: u32) {
    let url = devnet.get_layout().get_api_url(index).unwrap();
    workspace.run_command(&format!("transfer --from {sender} --to 2 --amount 5 --node {url}"));
}

#[test]
fn a_running_node_replaces_a_changed_and_then_a_truncated_checkpoint() {
    let workspace = Workspace::create();
    let mut options = NetworkOptions { account_count: 1000, cores_per_node: Some(1), ..Default::default() };
    options.parameters.block_interval_ms = 100;
    let mut devnet = Devnet::create(&workspace.get_path("devnet"), &options, LaunchOptions::new(PROGRAM)).unwrap();
    devnet.start_all().unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();
    let path = workspace.get_path("own.checkpoint");
    fs::copy(workspace.get_path("devnet/genesis.checkpoint"), &path).unwrap();
    devnet.get_layout().edit_config(3, |config| config.genesis_checkpoint_path = Some(path.clone())).unwrap();
    devnet.restart_node(3).unwrap();
    devnet.wait_until_ready(TIMEOUT).unwrap();

    let copy_path = devnet.get_layout().get_data_dir(3).join("checkpoints/000000000000.state");
    for path in [&path, &copy_path] {
        // More adjacent blocks than the parity of a short file restores.
        File::options().write(true).open(path).unwrap().write_all_at(&b"damage".repeat(5000), 4096 + 48 * 90).unwrap();
    }
    send_transfer(&workspace, &devnet, 3, 90);
    File::create(copy_path).unwrap();
    send_transfer(&workspace, &devnet, 3, 70);
    assert_eq!(read_log(&devnet, 3).matches("installed the synced state").count(), 2);
    assert_eq!(devnet.reap_exited().unwrap(), []);
    // Finality now needs the repaired validator.
    devnet.kill_node(2).unwrap();
    send_transfer(&workspace, &devnet, 3, 50);
    assert!(workspace.run_command("node check --config devnet/nodes/3/node.toml").contains("warning"));
}

#[test]
fn a_node_replays_a_long_log_when_no_peer_has_an_intact_checkpoint() {
    let workspace = Workspace::create();
    let mut options = NetworkOptions { account_count: 100, cores_per_node: Some(1), ..Default::default() };
    options.parameters.block_interval_ms = 70;
    let mut devnet = Devnet::create(&workspace.get_path("devnet"), &options, LaunchOptions::new(PROGRAM)).unwrap();
    for index in 0..4 {
        devnet.get_layout().edit_config(index, |config| config.storage.checkpoint_interval = 1).unwrap();
    }
    devnet.start_all().unwrap();
    // With checkpoint_interval = 1, a start prefers a state sync to replaying more than 256 heights.
    for height in (20..=300).step_by(20) {
        wait_until(|| (0..4).all(|index| read_newest_header(&devnet, index).is_some_and(|tip| tip.height >= height)));
    }
    (0..4).for_each(|index| devnet.kill_node(index).unwrap());
    for index in 0..4 {
        for entry in fs::read_dir(devnet.get_layout().get_data_dir(index).join("checkpoints")).unwrap() {
            let path = entry.unwrap().path();
            if path.to_string_lossy().contains(".manifest") {
                fs::write(path, "damage").unwrap();
            }
        }
    }
    devnet.start_all().unwrap();
    // Each node first waits 30 s for a peer's state.
    devnet.wait_until_ready(TIMEOUT + std::time::Duration::from_secs(30)).unwrap();
    send_transfer(&workspace, &devnet, 0, 1);
    assert!((0..4).any(|index| read_log(&devnet, index).contains("no peer supplied a state")));
    let log = read_log(&devnet, 0);
    assert!(log.lines().any(|line| line.contains("keeping its files") && line.contains(".manifest")), "{log}");
}

/// Starts a network with the genesis and the validator keys of `devnet`, on other ports.
fn start_second_network(workspace: &Workspace, devnet: &Devnet) -> Devnet {
    let options = NetworkOptions { account_count: 100, cores_per_node: Some(1), ..Default::default() };
    let mut second = Devnet::create(&workspace.get_path("second"), &options, LaunchOptions::new(PROGRAM)).unwrap();
    for index in 0..4 {
        let (original, overrides) = (devnet.get_layout().load_config(index).unwrap(), list_addresses(devnet, &second));
        let edit = |config: &mut qledger_node::Config| {
            config.genesis_path = original.genesis_path;
            config.key_path = Some(devnet.get_layout().get_validator_key_path(index));
            config.network.observers_file = original.network.observers_file;
            config.genesis_checkpoint_path = original.genesis_checkpoint_path;
            config.network.address_overrides = overrides.into_iter().collect();
        };
        second.get_layout().edit_config(index, edit).unwrap();
    }
    second.start_all().unwrap();
    second
}

/// Each genesis key of `devnet`, with the mesh address of the same index in `target`.
fn list_addresses(devnet: &Devnet, target: &Devnet) -> Vec<(String, String)> {
    let get_address = |index| target.get_layout().load_config(index).unwrap().network.listen_address.to_string();
    let validators = devnet.get_genesis().validators.iter().enumerate();
    validators.map(|(index, validator)| (validator.key.to_string(), get_address(index))).collect()
}

fn rotate_all_keys(workspace: &Workspace, devnet: &mut Devnet) {
    for index in 0..4 {
        let directory = format!("devnet/nodes/{index}");
        workspace.run_command(&format!("key generate {directory}/new.key"));
        workspace.run_command(&format!(
            "membership rotate {index} --validator-key {directory}/new.key --output rotation-{index}.json \
             --operator-key devnet/operators/{index}.key"
        ));
        workspace.run_command(&format!(
            "membership submit --config {directory}/node.toml rotation-{index}.json --validator-key {directory}/new.key"
        ));
        devnet.get_layout().edit_config(index, |config| config.key_path = Some("new.key".into())).unwrap();
        devnet.restart_node(index).unwrap();
        devnet.wait_until_ready(TIMEOUT).unwrap();
    }
}

fn read_newest_header(devnet: &Devnet, index: usize) -> Option<TrustedHeader> {
    let archive =
        Archive::open(&devnet.get_layout().get_data_dir(index), devnet.get_genesis().compute_chain_id()).ok()?;
    let height = *archive.list_stored_heights().pop()?.end();
    Some(TrustedHeader { height, block_hash: archive.read_block(height).unwrap()?.block.header.compute_hash() })
}

#[track_caller]
fn assert_start_fails(devnet: &mut Devnet, index: usize, expected_text: &str) {
    devnet.start_node(index).unwrap();
    wait_until(|| devnet.reap_exited().unwrap().iter().any(|(other, status)| *other == index && !status.success()));
    let log = devnet.get_layout().read_log_tail(index);
    assert!(log.contains(expected_text), "{log}");
}

#[test]
fn a_joiner_stops_at_conflicting_histories_and_follows_only_its_trusted_header() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    rotate_all_keys(&workspace, &mut devnet);
    send_transfer(&workspace, &devnet, 0, 1);
    let (joiner, second) = (devnet.add_node().unwrap(), start_second_network(&workspace, &devnet));
    let (layout, genesis_path) = (devnet.get_layout().clone(), workspace.get_path("devnet/genesis.checkpoint"));
    let edit_config = |edit: &dyn Fn(&mut qledger_node::Config)| layout.edit_config(joiner, edit).unwrap();
    let (false_addresses, true_addresses) = (list_addresses(&devnet, &second), list_addresses(&devnet, &devnet));

    edit_config(&|config| config.trust_period_days = 0);
    assert_start_fails(&mut devnet, joiner, "is older than trust_period_days");

    // Within the trust period, a node that reaches only the second network follows it.
    edit_config(&|config| {
        config.trust_period_days = 1;
        config.network.address_overrides = false_addresses.iter().cloned().collect();
    });
    devnet.start_node(joiner).unwrap();
    wait_until(|| read_newest_header(&devnet, joiner).is_some());
    devnet.kill_node(joiner).unwrap();
    edit_config(&|config| config.network.seeds = vec![true_addresses[0].1.clone()]);
    assert_start_fails(&mut devnet, joiner, "holds a conflicting certified history");
    assert_start_fails(&mut devnet, joiner, "this node saw a conflicting certified history");

    let false_height = read_newest_header(&devnet, joiner).unwrap().height;
    wait_until(|| read_newest_header(&devnet, 0).is_some_and(|header| header.height > false_height));
    let trusted = read_newest_header(&devnet, 0).unwrap();
    edit_config(&|config| config.trusted_header = Some(trusted));
    assert_start_fails(&mut devnet, joiner, "conflicts with trusted_header");

    for checkpoint_path in [None, Some(genesis_path)] {
        fs::remove_dir_all(layout.get_data_dir(joiner)).unwrap();
        edit_config(&|config| config.genesis_checkpoint_path = checkpoint_path.clone());
        devnet.start_node(joiner).unwrap();
        devnet.wait_until_ready(TIMEOUT).unwrap();
        let url = layout.get_api_url(joiner).unwrap();
        assert_eq!(workspace.run_for_json(&format!("balance 1 --node {url}"))["entry_count"], 1);
        devnet.kill_node(joiner).unwrap();
    }
    assert_eq!(read_log(&devnet, joiner).matches("reached the trusted header").count(), 2);
}
