//! Requests and responses.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use qledger_network::{Config, Limits, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, RequestError};
use tokio::task::JoinHandle;

use crate::fixture::*;
use crate::proxy::Proxy;

fn spawn_request(client: &Node, server: &Node, length: usize) -> JoinHandle<Result<Bytes, RequestError>> {
    let (network, peer) = (client.network.clone(), server.key);
    tokio::spawn(async move { network.send_request(&peer, length.to_string().into(), usize::MAX, TIMEOUT).await })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sizes_are_accepted_up_to_their_limits() {
    let (client, server) = (Node::spawn(build_config(0)), Node::spawn(build_config(1)));
    assert_eq!(spawn_request(&client, &server, 1).await.unwrap(), Err(RequestError::UnknownPeer(server.key)));
    client.connect_to(&server).await;
    for length in [0, 1, MAX_RESPONSE_BYTES] {
        assert!(spawn_request(&client, &server, length).await.unwrap().unwrap() == build_payload(length));
    }
    let error = spawn_request(&client, &server, MAX_RESPONSE_BYTES + 1).await.unwrap().unwrap_err();
    assert_eq!(error, RequestError::Refused("response has 6291457 bytes, and the limit is 6291456".into()));
    let send_request =
        |length| client.network.send_request(&server.key, "x".repeat(length).into(), usize::MAX, TIMEOUT);
    assert_eq!(send_request(MAX_REQUEST_BYTES).await, Err(RequestError::Refused("x".repeat(1024))));
    assert!(matches!(send_request(MAX_REQUEST_BYTES + 1).await, Err(RequestError::TooLarge { .. })));
    let error = client.network.send_request(&server.key, "11".into(), 10, TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("11 bytes, and the limit is 10"), "{error}");
    // The server knows no address of the client.
    assert_eq!(spawn_request(&server, &client, 5).await.unwrap(), Ok(build_payload(5)));
}

#[tokio::test]
async fn eight_requests_run_in_parallel_and_reuse_their_connections() {
    let (client, server) = (Node::spawn(build_config(1)), Node::spawn(build_config(0)));
    // A validator, because one address gets only six of the observers' permits. The empty address cannot be dialed.
    server.network.set_validators([(client.key, String::new())]);
    let proxy = Proxy::connect_nodes(&client, &server).await;
    let guard = server.recorder.request_lock.write().await;
    let requests: Vec<_> = (0..30).map(|length| spawn_request(&client, &server, length)).collect();
    wait_until("eight requests", || server.recorder.request_count.load(SeqCst) == 8).await;
    drop(guard);
    for (length, request) in requests.into_iter().enumerate() {
        assert_eq!(request.await.unwrap(), Ok(build_payload(length)));
    }
    assert_eq!(proxy.get_connection_count(), 2 + 8);
}

#[tokio::test]
async fn an_observer_gets_six_permits_and_its_other_requests_wait() {
    let (observer, server) = (Node::spawn(build_config(1)), Node::spawn(build_config(0)));
    observer.connect_to(&server).await;
    let guard = server.recorder.request_lock.write().await;
    let requests: Vec<_> = (0..30).map(|length| spawn_request(&observer, &server, length)).collect();
    wait_until("six requests", || server.recorder.request_count.load(SeqCst) == 6).await;
    drop(guard);
    for (length, request) in requests.into_iter().enumerate() {
        assert_eq!(request.await.unwrap(), Ok(build_payload(length)));
    }
}

#[tokio::test]
async fn busy_observers_do_not_block_a_validator() {
    let server = Node::spawn_with_limits(0, Limits { max_observer_requests: 1, ..Limits::default() });
    let [observer, validator] = [1, 2].map(|index| Node::spawn(build_config(index)));
    observer.connect_to(&server).await;
    server.connect_to(&validator).await;
    let guard = server.recorder.request_lock.write().await;
    let first = spawn_request(&observer, &server, 1);
    wait_until("the observer's request", || server.recorder.request_count.load(SeqCst) == 1).await;
    assert_eq!(spawn_request(&observer, &server, 1).await.unwrap(), Err(RequestError::Busy { peer: server.key }));
    let second = spawn_request(&validator, &server, 1);
    wait_until("the validator's request", || server.recorder.request_count.load(SeqCst) == 2).await;
    drop(guard);
    assert!(first.await.unwrap().is_ok() && second.await.unwrap().is_ok());
}

#[tokio::test]
async fn the_stall_timeout_applies_to_the_connection_and_not_to_the_handler() {
    crate::clock::start_clock();
    let client = Node::spawn_with_limits(1, Limits { stall_timeout_ms: 500, ..Limits::default() });
    let server = Node::spawn(build_config(0));
    let proxy = Proxy::connect_nodes(&client, &server).await;
    let _guard = server.recorder.request_lock.write().await;
    let request = spawn_request(&client, &server, 1);
    let timeout = Duration::from_millis(1500);
    wait_until("the request", || server.recorder.request_count.load(SeqCst) == 1).await;
    assert_eq!(
        client.network.send_request(&server.key, "1".into(), 1, timeout).await,
        Err(RequestError::Timeout { timeout })
    );
    assert!(!request.is_finished());
    proxy.freeze_connection(2);
    assert!(matches!(request.await.unwrap(), Err(RequestError::Timeout { timeout }) if timeout < TIMEOUT));
}

#[tokio::test]
async fn a_pooled_connection_to_a_restarted_peer_is_replaced() {
    let server = Node::spawn(Config { listen_address: ([127, 0, 77, 2], 0).into(), ..build_config(1) });
    let client = Node::spawn(build_config(0));
    client.connect_to(&server).await;
    assert!(spawn_request(&client, &server, 1).await.unwrap().is_ok());
    server.network.shut_down();
    wait_until("the disconnection", || client.get_events(&server).contains(&Event::Disconnected)).await;
    let server = Node::spawn(Config { listen_address: server.network.get_local_address(), ..build_config(1) });
    assert_eq!(spawn_request(&client, &server, 2).await.unwrap(), Ok(build_payload(2)));
}

#[tokio::test]
async fn test_bug_806_request_reaches_a_new_key_at_the_address_of_its_former_key() {
    let (client, server) = (Node::spawn(build_config(0)), Node::spawn(build_config(1)));
    client.network.set_validators([(build_config(2).key.get_public_key(), server.get_entry().1)]);
    let is_served = async || spawn_request(&client, &server, 5).await.unwrap() == Ok(build_payload(5));
    qledger_test_support::poll_async("a response", TIMEOUT, is_served).await;
}

#[tokio::test]
async fn test_bug_410_request_uses_the_inbound_session_if_the_registered_address_fails() {
    let client = Node::spawn(build_config(0));
    // It accepts connections and never answers.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for address in [String::new(), silent_listener.local_addr().unwrap().to_string()] {
        let server = Node::spawn(build_config(2 + usize::from(address.is_empty())));
        client.network.set_validators([(server.key, address)]);
        server.connect_to(&client).await;
        assert_eq!(spawn_request(&client, &server, 5).await.unwrap(), Ok(build_payload(5)));
    }
}

#[tokio::test]
async fn test_bug_3086_requests_reach_an_observer_that_accepts_no_connection_at_its_source_address() {
    let validator = Node::spawn(build_config(0));
    // The source address of its connections is 127.0.0.1.
    let observer = Node::spawn(Config { listen_address: ([127, 0, 77, 3], 0).into(), ..build_config(1) });
    observer.connect_to(&validator).await;
    let guard = observer.recorder.request_lock.write().await;
    let requests: Vec<_> = (0..30).map(|length| spawn_request(&validator, &observer, length)).collect();
    let has_ended = || requests.iter().any(JoinHandle::is_finished);
    wait_until("eight requests", || observer.recorder.request_count.load(SeqCst) >= 8 || has_ended()).await;
    drop(guard);
    for (length, request) in requests.into_iter().enumerate() {
        assert_eq!(request.await.unwrap(), Ok(build_payload(length)));
    }
}
