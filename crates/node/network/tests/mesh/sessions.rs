//! Session setup, addressing and message delivery.

use bytes::Bytes;
use qledger_network::Channel::{Bulk, Control};
use qledger_network::{Config, MAX_MESSAGE_BYTES};

use crate::fixture::Event::{Connected, Disconnected, Message};
use crate::fixture::*;
use crate::proxy::Proxy;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_dials_give_one_event_per_peer() {
    let mut nodes: Vec<_> = (0..12).map(|index| Node::bind(build_config(index))).collect();
    let entries: Vec<_> = nodes.iter().map(Node::get_entry).collect();
    for node in &mut nodes {
        node.network.set_validators(entries.clone());
        node.start_network();
    }
    let pairs =
        || nodes.iter().flat_map(|node| nodes.iter().map(move |peer| (node, peer))).filter(|(a, b)| a.key != b.key);
    wait_until("a full mesh", || pairs().all(|(node, peer)| node.is_connected(peer))).await;
    sleep_ms(500).await;
    nodes.iter().for_each(|node| node.network.broadcast_message(Control, Bytes::copy_from_slice(&node.key.0)));
    wait_until("all broadcasts", || pairs().all(|(node, peer)| node.get_events(peer).len() >= 2)).await;
    for (node, peer) in pairs() {
        assert_eq!(node.get_events(peer), [Connected, Message(Control, Bytes::copy_from_slice(&peer.key.0))]);
    }
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_from_a_plain_thread() {
    let (sender, receiver) = (Node::spawn(build_config(0)), Node::spawn(build_config(1)));
    sender.connect_to(&receiver).await;
    let lengths = [0, 1, 4092, 4096, 16_384, 65_536, MAX_MESSAGE_BYTES].into_iter().chain(0..2000);
    let expected: Vec<_> = lengths.map(build_payload).collect();
    for channel in [Control, Bulk] {
        let send_all =
            || expected.iter().all(|message| sender.network.send_message(&receiver.key, channel, message.clone()));
        assert!(std::thread::scope(|scope| scope.spawn(send_all).join().unwrap()));
        wait_until("all messages", || receiver.get_messages(&sender, channel).len() == expected.len()).await;
        assert!(receiver.get_messages(&sender, channel) == expected);
    }
    assert!(!sender.network.send_message(&receiver.key, Bulk, build_payload(MAX_MESSAGE_BYTES + 1)));
    assert!(!sender.network.send_message(&sender.key, Control, Bytes::new()));
    assert_eq!(sender.network.get_statistics().sent_bytes, receiver.network.get_statistics().received_bytes);
}

#[tokio::test]
async fn an_observer_gets_broadcasts_only_while_it_is_a_validator() {
    for (listener_index, dialer_index) in [(0, 1), (1, 0)] {
        let (listener, dialer) = (Node::spawn(build_config(listener_index)), Node::spawn(build_config(dialer_index)));
        dialer.connect_to(&listener).await;
        listener.network.broadcast_message(Control, "before".into());
        listener.network.set_validators([dialer.get_entry()]);
        listener.network.broadcast_message(Control, "during".into());
        sleep_ms(50).await;
        listener.network.set_validators([]);
        listener.network.broadcast_message(Control, "after".into());
        listener.network.send_message(&dialer.key, Control, "direct".into());
        wait_until("two messages", || dialer.get_events(&listener).len() == 3).await;
        let expected = [Connected, Message(Control, "during".into()), Message(Control, "direct".into())];
        assert_eq!(dialer.get_events(&listener), expected);
    }
}

#[tokio::test]
async fn seeds_host_names_and_address_changes_are_dialed() {
    let [seed, removed, moved] = [0, 1, 2].map(|index| Node::spawn(build_config(index)));
    let mut config = build_config(3);
    config.seeds.push(format!("localhost:{}", seed.network.get_local_address().port()));
    config.limits.max_unknown_peers = 0;
    let node = Node::spawn(config);
    node.network.set_observers([]);
    // The seed answers at the wrong address, with the wrong key.
    node.network.set_validators([removed.get_entry(), (moved.key, seed.get_entry().1)]);
    wait_for_session(&node, &seed).await;
    wait_for_session(&node, &removed).await;
    wait_until("a key mismatch", || node.network.get_statistics().failed_handshakes > 0).await;
    assert!(!node.is_connected(&moved));
    node.connect_to(&moved).await;
    assert!(node.is_connected(&seed));
    wait_until("the removed validator's disconnection", || !node.is_connected(&removed)).await;
}

#[tokio::test]
async fn a_seed_with_the_own_key_is_dialed_once() {
    let twin = Node::spawn(build_config(0));
    let proxy = Proxy::spawn(&twin).await;
    let node = Node::spawn(Config { seeds: vec![proxy.entry.1.clone()], ..build_config(0) });
    wait_until("the handshake", || node.network.get_statistics().failed_handshakes == 1).await;
    sleep_ms(300).await;
    assert_eq!(proxy.get_connection_count(), 1);
    assert_eq!(node.get_events(&twin), []);
}

#[tokio::test]
async fn a_restarted_peer_connects_once_its_half_open_session_has_timed_out() {
    for (stable_index, restarted_index) in [(0, 1), (1, 0)] {
        let mut config = build_config(stable_index);
        config.limits.silence_timeout_ms = 1000;
        let (stable, old) = (Node::spawn(config), Node::spawn(build_config(restarted_index)));
        let proxy = Proxy::connect_nodes(&old, &stable).await;
        (0..proxy.get_connection_count()).for_each(|index| proxy.freeze_connection(index));
        drop(old);

        let new = Node::spawn(build_config(restarted_index));
        new.connect_to(&stable).await;
        new.network.send_message(&stable.key, Control, "new".into());
        wait_until("the new message", || stable.get_events(&new).len() >= 4).await;
        assert_eq!(stable.get_events(&new), [Connected, Disconnected, Connected, Message(Control, "new".into())]);
    }
}

#[tokio::test]
async fn test_bug_711_undelivered_messages_of_a_closed_session_are_dropped() {
    for (receiver_index, sender_index) in [(0, 1), (1, 0)] {
        let (receiver, old) = (Node::spawn(build_config(receiver_index)), Node::spawn(build_config(sender_index)));
        old.connect_to(&receiver).await;
        let guard = receiver.recorder.control_lock.write().await;
        (0..10).for_each(|_| assert!(old.network.send_message(&receiver.key, Control, "old".into())));
        wait_until("a blocked delivery", || receiver.network.get_statistics().received_messages == 1).await;
        drop(old);

        let new = Node::spawn(build_config(sender_index));
        new.connect_to(&receiver).await;
        new.network.send_message(&receiver.key, Control, "new".into());
        drop(guard);
        wait_until("the new message", || receiver.get_events(&new).len() >= 4).await;
        assert_eq!(receiver.get_events(&new), [Connected, Disconnected, Connected, Message(Control, "new".into())]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_process_with_a_key_connects_only_after_the_first_has_stopped() {
    for (stable_index, shared_index) in [(0, 1), (1, 0)] {
        let stable = Node::spawn(build_config(stable_index));
        let [first, second] = [shared_index; 2].map(|index| Node::spawn(build_config(index)));
        first.connect_to(&stable).await;
        second.network.set_validators([stable.get_entry()]);
        wait_until("three refusals", || second.network.get_statistics().failed_handshakes >= 3).await;
        assert_eq!((stable.get_events(&first), second.get_events(&stable)), (vec![Connected], vec![]));

        drop(first);
        wait_until("the second session", || stable.get_events(&second).len() >= 3).await;
        assert_eq!(stable.get_events(&second), [Connected, Disconnected, Connected]);
    }
}
