//! A rolling upgrade between two builds, of which the newer has a wire version that only these tests know.

use super::*;
use crate::versions::VersionTable;

const OLD_BUILD: VersionTable = &[(5, 1)];
const NEW_BUILD: VersionTable = &[(5, 1), (6, NEW_RULE_VERSION)];
const NEW_RULE_VERSION: u16 = 9;

fn start_build(index: usize, table: VersionTable) -> Network {
    let (key, listen_address) = (Arc::new(derive_key(index)), (LOCALHOST, 0).into());
    let config = Config { chain_id: CHAIN_ID, key, listen_address, seeds: vec![], limits: Limits::default() };
    let (network, listener) = Network::bind_with_versions(config, table).unwrap();
    network.set_rule_version(NEW_RULE_VERSION - 1);
    network.start_tasks(listener, Arc::new(ConstantHandler("reply".into())), &tokio::runtime::Handle::current());
    network
}

fn connect_nodes(nodes: &[Network]) {
    let validators =
        Vec::from_iter(nodes.iter().map(|node| (node.0.get_identity().key, node.get_local_address().to_string())));
    nodes.iter().for_each(|node| node.set_validators(validators.clone()));
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap();
}

/// Waits until all of `nodes` have sessions of `version` with each other and no others, and sends a request on each.
async fn assert_mesh(nodes: &[Network], version: u16) {
    for node in nodes {
        let is_current = |peer: &PeerStatus| peer.wire_version == version && peer.has_bulk_connection;
        let is_complete = |peers: Vec<PeerStatus>| peers.len() == nodes.len() - 1 && peers.iter().all(is_current);
        wait_until(|| is_complete(node.get_peers())).await;
        for peer in nodes.iter().filter(|peer| peer.0.get_identity().key != node.0.get_identity().key) {
            // A session with the peer's previous process may still be open.
            let get_incarnation =
                || Some(node.0.peers.read().get_open_session(&peer.0.get_identity().key)?.hello.incarnation);
            wait_until(|| get_incarnation() == Some(peer.0.get_identity().incarnation)).await;
            assert_eq!(
                node.send_request(&peer.0.get_identity().key, Bytes::new(), 16, TIMEOUT).await.unwrap(),
                "reply"
            );
        }
    }
}

#[tokio::test]
async fn nodes_restart_one_by_one_and_the_rule_version_switches_the_wire_version() {
    let mut nodes = Vec::from_iter((0..4).map(|index| start_build(index, OLD_BUILD)));
    for index in 0..3 {
        std::mem::replace(&mut nodes[index], start_build(index, NEW_BUILD)).shut_down();
        connect_nodes(&nodes);
        assert_mesh(&nodes, 5).await;
    }
    // Node 2 is behind the upgrade, and must still be served. Node 3 has kept the old build.
    nodes[..2].iter().for_each(|node| node.set_rule_version(NEW_RULE_VERSION));
    wait_until(|| nodes[2].get_peers().iter().filter(|peer| peer.wire_version == 6).count() == 2).await;
    nodes[2].set_rule_version(NEW_RULE_VERSION);
    assert_mesh(&nodes[..3], 6).await;
    wait_until(|| nodes[3].list_incompatible_versions() == [VersionRange { lowest: 6, highest: 6 }; 3]).await;
    let error = nodes[3].send_request(&nodes[0].0.get_identity().key, Bytes::new(), 16, TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("peer uses wire version 6"), "{error}");

    std::mem::replace(&mut nodes[3], start_build(3, NEW_BUILD)).shut_down();
    connect_nodes(&nodes);
    assert_mesh(&nodes, 6).await;
}

#[test]
fn both_ends_select_the_lowest_common_version() {
    let ranges = Vec::from_iter((0..5).flat_map(|lowest| (0..5).map(move |highest| VersionRange { lowest, highest })));
    for (left, right) in ranges.iter().flat_map(|left| ranges.iter().map(move |right| (*left, *right))) {
        let expected = (left.lowest..=left.highest).find(|version| (right.lowest..=right.highest).contains(version));
        assert_eq!(left.select_version(right), expected, "{left:?} and {right:?}");
    }
}
