//! Only validators and listed observers receive anything (N17 to N19).

use qledger_network::Channel::{Bulk, Control};
use qledger_network::{Config, RequestError};

use crate::fixture::Event::{Connected, Disconnected, Message};
use crate::fixture::*;

fn spawn_without_observers(config: Config) -> Node {
    let mut node = Node::bind(config);
    node.network.set_observers([]);
    node.start_network();
    node
}

async fn send_request(client: &Node, server: &Node) -> Result<(), RequestError> {
    client.network.send_request(&server.key, "1".into(), 1, TIMEOUT).await.map(drop)
}

async fn assert_not_served(peer: &Node, node: &Node) {
    let error = send_request(peer, node).await.unwrap_err();
    assert!(error.to_string().contains("network.observers_file"), "{error}");
    assert!([Control, Bulk].iter().all(|channel| !node.network.send_message(&peer.key, *channel, "secret".into())));
}

#[tokio::test]
async fn observer_is_served_only_while_it_is_listed() {
    let (node, observer) = (spawn_without_observers(build_config(0)), Node::spawn(build_config(1)));
    observer.network.set_validators([node.get_entry()]);
    assert_not_served(&observer, &node).await;
    wait_until("a refused session", || observer.network.get_statistics().failed_handshakes >= 2).await;
    assert_eq!(node.get_events(&observer), []);

    node.network.set_observers([observer.key]);
    wait_for_session(&node, &observer).await;
    send_request(&observer, &node).await.unwrap();

    // The observer's request connection is still pooled.
    node.network.set_observers([]);
    assert_not_served(&observer, &node).await;
    wait_until("the disconnection", || observer.get_events(&node) == [Connected, Disconnected]).await;
}

#[tokio::test]
async fn dialed_seed_answers_requests_and_is_not_served() {
    let seed = Node::spawn(build_config(0));
    let node = spawn_without_observers(Config { seeds: vec![seed.get_entry().1], ..build_config(1) });
    wait_for_session(&node, &seed).await;
    send_request(&node, &seed).await.unwrap();
    assert_not_served(&seed, &node).await;
}

#[tokio::test]
async fn validator_is_served_only_between_its_registration_and_its_removal() {
    for (node_index, validator_index) in [(0, 1), (1, 0)] {
        let node = spawn_without_observers(build_config(node_index));
        let validator = spawn_without_observers(build_config(validator_index));
        validator.network.set_validators([node.get_entry(), validator.get_entry()]);
        wait_for_session(&node, &validator).await;
        validator.network.broadcast_message(Control, "status".into());
        wait_until("the status", || node.get_messages(&validator, Control) == ["status"]).await;
        send_request(&node, &validator).await.unwrap();
        assert_not_served(&validator, &node).await;

        node.network.set_validators([validator.get_entry()]);
        wait_until("a new session", || node.get_events(&validator).ends_with(&[Disconnected, Connected])).await;
        send_request(&validator, &node).await.unwrap();

        node.network.broadcast_message(Control, "last vote".into());
        node.network.set_validators([]);
        node.network.broadcast_message(Control, "secret".into());
        assert_not_served(&validator, &node).await;
        let expected = [Connected, Disconnected, Connected, Message(Control, "last vote".into()), Disconnected];
        wait_until("the disconnection", || validator.get_events(&node).starts_with(&expected)).await;
        wait_for_session(&node, &validator).await;
        assert_not_served(&validator, &node).await;
    }
}
