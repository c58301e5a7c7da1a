//! Validators that are not at their registered addresses (N26).

use std::time::{Duration, Instant};

use qledger_types::PublicKey;

use crate::fixture::*;
use crate::proxy::Proxy;

/// No socket can listen on port 0.
const UNREACHABLE_ADDRESS: &str = "127.0.0.1:0";

/// Returns three validators, of which only the first is at its registered address, and the membership.
fn bind_validators() -> ([Node; 3], Vec<(PublicKey, String)>) {
    let nodes = [0, 1, 2].map(|index| Node::bind(build_config(index)));
    let mut entries = vec![nodes[0].get_entry()];
    entries.extend(nodes[1..].iter().map(|node| (node.key, UNREACHABLE_ADDRESS.to_owned())));
    nodes.iter().for_each(|node| node.network.set_validators(entries.clone()));
    (nodes, entries)
}

#[tokio::test]
async fn test_bug_933_standbys_connect_and_reconnect_without_the_reporting_peer() {
    let (mut nodes, _) = bind_validators();
    nodes.iter_mut().for_each(Node::start_network);
    let [reporter, first, second] = nodes;
    wait_for_session(&first, &second).await;
    drop(reporter);
    first.network.close_sessions("a test");
    wait_until("a second session", || first.get_events(&second).ends_with(&[Event::Disconnected, Event::Connected]))
        .await;
    for (client, server) in [(&first, &second), (&second, &first)] {
        assert_eq!(client.network.send_request(&server.key, "5".into(), 5, TIMEOUT).await, Ok(build_payload(5)));
    }
}

#[tokio::test]
async fn test_bug_933_only_a_served_peer_learns_an_address_and_a_pinned_one_is_not_replaced() {
    let (mut nodes, entries) = bind_validators();
    nodes.iter_mut().for_each(Node::start_network);
    let [reporter, standby, _] = &nodes;
    let [mut observer, mut pinned_observer, mut stranger] = [3, 4, 5].map(|index| Node::bind(build_config(index)));
    nodes.iter().for_each(|node| node.network.set_observers([observer.key, pinned_observer.key]));
    pinned_observer.network.set_pinned_validators([standby.key]);
    // Its claim to be a validator gets it a session (N18).
    stranger.network.set_validators([reporter.get_entry(), entries[1].clone(), stranger.get_entry()]);
    for node in [&observer, &pinned_observer] {
        node.network.set_validators(entries.clone());
    }
    for node in [&mut pinned_observer, &mut stranger, &mut observer] {
        node.start_network();
        wait_for_session(node, reporter).await;
    }
    wait_for_session(&observer, standby).await;
    wait_for_session(&pinned_observer, &nodes[2]).await;
    sleep_ms(2500).await;
    assert_eq!(standby.get_events(&pinned_observer), []);
    assert_eq!(standby.get_events(&stranger), []);
}

#[tokio::test]
async fn test_bug_1084_false_answers_are_dialed_with_exponential_backoff() {
    let [reporter, standby, observer, bystander] = [0, 1, 2, 3].map(|index| Node::spawn(build_config(index)));
    let proxy = Proxy::connect_nodes(&reporter, &standby).await;
    proxy.set_target(&bystander);
    let (initial_count, start_time) = (proxy.get_connection_count(), Instant::now());
    observer.network.set_validators([reporter.get_entry(), (standby.key, UNREACHABLE_ADDRESS.to_owned())]);
    for dial_count in 1..=4 {
        wait_until("a dial at the reported address", || proxy.get_connection_count() >= initial_count + dial_count)
            .await;
    }
    assert!(start_time.elapsed() >= Duration::from_secs(1 + 2 + 4), "4 dials in {:?}", start_time.elapsed());
    proxy.set_target(&standby);
    wait_for_session(&observer, &standby).await;
}

/// Only the reporter names the proxy's address.
#[tokio::test]
#[should_panic(expected = "known issue 1084")]
async fn test_bug_1084_address_that_the_validator_never_announced_is_not_dialed() {
    let [reporter, standby, observer, bystander] = [0, 1, 2, 3].map(|index| Node::spawn(build_config(index)));
    let proxy = Proxy::connect_nodes(&reporter, &standby).await;
    proxy.set_target(&bystander);
    let initial_count = proxy.get_connection_count();
    observer.network.set_validators([reporter.get_entry(), (standby.key, UNREACHABLE_ADDRESS.to_owned())]);
    // At least 60 s. The nodes share this thread, so a stall of any length delays them and uses only one iteration.
    for _ in 0..1200 {
        assert_eq!(proxy.get_connection_count(), initial_count, "known issue 1084: the reported address was dialed");
        sleep_ms(50).await;
    }
}
