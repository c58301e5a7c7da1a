//! Queue, observer, handshake and configuration limits.

use qledger_network::Channel::{Bulk, Control};
use qledger_network::{Config, Limits, MAX_MESSAGE_BYTES, Network};
use qledger_types::Hash;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::Event::{Connected, Disconnected};
use crate::fixture::*;

#[tokio::test]
async fn a_full_bulk_queue_drops_messages_and_does_not_delay_control_messages() {
    let sender = Node::spawn_with_limits(0, Limits { bulk_queue_bytes: 4 << 20, ..Limits::default() });
    let receiver = Node::spawn(build_config(1));
    sender.connect_to(&receiver).await;
    let guard = receiver.recorder.bulk_lock.write().await;
    let (message, mut accepted_count) = (build_payload(1 << 20), 0);
    wait_until("twenty drops", || {
        accepted_count += usize::from(sender.network.send_message(&receiver.key, Bulk, message.clone()));
        assert!(sender.network.get_peers()[0].bulk_queued_bytes <= 4 << 20);
        sender.network.get_statistics().dropped_messages == 20
    })
    .await;
    sender.network.send_message(&receiver.key, Control, "vote".into());
    wait_until("the vote", || receiver.get_messages(&sender, Control) == ["vote"]).await;
    drop(guard);
    wait_until("the accepted messages", || receiver.get_messages(&sender, Bulk).len() == accepted_count).await;
    assert_eq!(sender.get_events(&receiver), [Connected]);
}

/// The runtime has one thread, so no queue drains before the next `await`.
fn fill_bulk_queue(sender: &Node, receiver: &Node) -> usize {
    let message = build_payload(64 << 10);
    std::iter::repeat_with(|| sender.network.send_message(&receiver.key, Bulk, message.clone()))
        .take_while(|is_queued| *is_queued)
        .count()
}

#[tokio::test]
async fn test_bug_3022_reply_overtakes_a_full_bulk_queue() {
    let sender = Node::spawn_with_limits(0, Limits { bulk_queue_bytes: 4 << 20, ..Limits::default() });
    let receiver = Node::spawn(build_config(1));
    sender.connect_to(&receiver).await;
    let (queued_count, reply) = (fill_bulk_queue(&sender, &receiver), build_payload(1 << 20));
    assert_eq!(sender.network.get_peers()[0].reply_queued_bytes, 0);
    assert!(sender.network.send_reply(&receiver.key, reply.clone()));
    wait_until("all messages", || receiver.get_messages(&sender, Bulk).len() == queued_count + 1).await;
    assert!(receiver.get_messages(&sender, Bulk)[0] == reply);
}

#[tokio::test]
async fn test_bug_3024_bulk_queues_share_one_limit() {
    const TOTAL_BYTES: usize = 16 << 20;
    let limits = Limits { bulk_queue_bytes: 8 << 20, total_bulk_queue_bytes: TOTAL_BYTES, ..Limits::default() };
    let sender = Node::spawn_with_limits(0, limits);
    let receivers = Vec::from_iter((1..=5).map(|index| Node::spawn(build_config(index))));
    sender.network.set_validators(receivers.iter().map(Node::get_entry));
    for receiver in &receivers {
        wait_for_session(&sender, receiver).await;
    }
    // The second pass shows that sent messages no longer count.
    for _ in 0..2 {
        let queued_counts = Vec::from_iter(receivers.iter().map(|receiver| fill_bulk_queue(&sender, receiver)));
        // 8 MiB, half of the remaining 8 MiB, and then the 2 MiB that each peer is guaranteed.
        assert_eq!(queued_counts, [127, 64, 32, 31, 31]);
        wait_until("empty queues", || sender.network.get_peers().iter().all(|peer| peer.bulk_queued_bytes == 0)).await;
    }
}

#[tokio::test]
async fn a_full_control_queue_resets_the_session() {
    let (sender, receiver) = (Node::spawn(build_config(0)), Node::spawn(build_config(1)));
    sender.connect_to(&receiver).await;
    let message = build_payload(MAX_MESSAGE_BYTES);
    let accepted_count =
        (0..10).filter(|_| sender.network.send_message(&receiver.key, Control, message.clone())).count();
    assert_eq!(accepted_count, 7);
    wait_until("a new session", || sender.get_events(&receiver) == [Connected, Disconnected, Connected]).await;
    // The new session does not send what the closed one had queued (N4).
    assert!(sender.network.send_message(&receiver.key, Control, "new".into()));
    wait_until("a message", || !receiver.get_messages(&sender, Control).is_empty()).await;
    assert!(receiver.get_messages(&sender, Control) == ["new"]);
}

#[tokio::test]
async fn unknown_peers_are_limited_and_validators_are_not() {
    let node = Node::spawn_with_limits(1, Limits { max_unknown_peers: 1, ..Limits::default() });
    node.network.set_observers([]);
    let [admitted, refused] = [0, 2].map(|index| Node::spawn(build_config(index)));
    admitted.network.set_validators([node.get_entry(), admitted.get_entry()]);
    wait_for_session(&node, &admitted).await;
    refused.network.set_validators([node.get_entry(), refused.get_entry()]);
    wait_until("a refused session", || refused.network.get_statistics().failed_handshakes >= 2).await;
    assert_eq!(refused.get_events(&node), []);
    // An unusable address, so that the session must come from the new validator's dial.
    node.network.set_validators([(refused.key, String::new())]);
    wait_for_session(&node, &refused).await;
    assert_eq!(node.get_events(&admitted), [Connected]);
}

#[tokio::test]
async fn idle_sockets_are_evicted_and_do_not_block_a_validator() {
    let limits = Limits { max_pending_handshakes: 4, handshake_timeout_ms: 3_600_000, ..Limits::default() };
    let node = Node::spawn_with_limits(0, limits);
    let mut sockets = Vec::new();
    for _ in 0..20 {
        sockets.push(TcpStream::connect(node.network.get_local_address()).await.unwrap());
    }
    wait_until("the evictions", || node.network.get_statistics().failed_handshakes == 16).await;
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
    Node::spawn(build_config(1)).connect_to(&node).await;
}

#[tokio::test]
async fn silent_and_plaintext_clients_are_closed() {
    let node = Node::spawn_with_limits(0, Limits { handshake_timeout_ms: 100, ..Limits::default() });
    for input in ["", "GET / HTTP/1.1\r\n\r\n"] {
        let mut socket = TcpStream::connect(node.network.get_local_address()).await.unwrap();
        socket.write_all(input.as_bytes()).await.unwrap();
        tokio::time::timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
    assert_eq!(node.network.get_statistics().failed_handshakes, 2);
}

#[tokio::test]
async fn another_chain_is_refused_with_both_ids() {
    let node = Node::spawn(build_config(0));
    let peer = Node::spawn(Config { chain_id: Hash([2; 32]), ..build_config(1) });
    node.network.set_validators([peer.get_entry()]);
    let error = node.network.send_request(&peer.key, "1".into(), 1, TIMEOUT).await.unwrap_err().to_string();
    assert!(error.contains(&format!("chain {}, expected {}", Hash([2; 32]), Hash([1; 32]))), "{error}");
    wait_until("a refused session", || peer.network.get_statistics().failed_handshakes >= 2).await;
    assert_eq!((node.get_events(&peer), peer.get_events(&node)), (vec![], vec![]));
}

#[test]
fn invalid_configuration_names_the_value() {
    let get_error = |config| Network::bind(config).err().unwrap().to_string();
    let limits = Limits { silence_timeout_ms: 0, ..Limits::default() };
    let expected = "network.limits.silence_timeout_ms is 0, expected 100 to 3600000";
    assert_eq!(get_error(Config { limits, ..build_config(0) }), expected);
    let node = Node::bind(build_config(0));
    let listen_address = node.network.get_local_address();
    let error = get_error(Config { listen_address, ..build_config(1) });
    assert!(error.starts_with(&format!("cannot listen on {listen_address}")), "{error}");
}
