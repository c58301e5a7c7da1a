//! Tests that need a peer which writes the wire format directly.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qledger_types::{Hash, PublicKey, SecretKey};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use crate::error::ConnectionError;
use crate::tls::{Stream, Tls};
use crate::wire::{self, Decision, Hello, Purpose, Refusal, ResponseHeader};
use crate::*;

const CHAIN_ID: Hash = Hash([1; 32]);
const TIMEOUT: Duration = Duration::from_secs(20);

struct RejectingHandler;

impl Handler for RejectingHandler {
    fn handle_connected(&self, _peer: PublicKey) {}

    fn handle_disconnected(&self, _peer: PublicKey) {}

    fn handle_message(&self, _peer: PublicKey, _channel: Channel, _message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn handle_request(&self, _peer: PublicKey, _request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(async { Err("unsupported".into()) })
    }
}

/// Returns a node and a higher key, so that the node is the arbiter. No liveness timeout expires during a test.
fn start_node(handshake_timeout_ms: u64) -> (Network, SecretKey) {
    let mut keys = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
    keys.sort_by_key(SecretKey::get_public_key);
    let [key, peer_key] = keys;
    let limits = Limits {
        handshake_timeout_ms,
        silence_timeout_ms: 3_600_000,
        stall_timeout_ms: 3_600_000,
        ..Limits::default()
    };
    let listen_address = ([127, 0, 0, 1], 0).into();
    let config =
        Config { chain_id: CHAIN_ID, key, listen_address, address_overrides: [].into(), seeds: vec![], limits };
    let (network, listener) = Network::bind(config).unwrap();
    network.start_tasks(listener, Arc::new(RejectingHandler), &tokio::runtime::Handle::current());
    (network, peer_key)
}

fn encode_hello(purpose: Purpose) -> Vec<u8> {
    let hello = Hello { chain_id: CHAIN_ID, incarnation: 7, listen_port: 9, timeout_ms: 3000, purpose: Ok(purpose) };
    wire::encode_hello(&hello)
}

async fn send_hello(network: &Network, tls: &Tls, hello: &[u8]) -> Result<(Stream, Hello), ConnectionError> {
    let (mut stream, _) = tls.open_connection(TcpStream::connect(network.get_local_address()).await?).await?;
    wire::write_and_flush(&mut stream, hello).await?;
    let reply = wire::read_hello(&mut stream, CHAIN_ID).await?;
    Ok((stream, reply))
}

async fn open_session(network: &Network, tls: &Tls) -> (Stream, Decision) {
    let (mut stream, _) = send_hello(network, tls, &encode_hello(Purpose::Control)).await.unwrap();
    let decision = wire::read_record(&mut stream).await.unwrap();
    (stream, decision)
}

async fn assert_closed(mut stream: Stream) {
    let result = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await;
    assert!(result.is_ok(), "the connection is still open after {TIMEOUT:?}");
}

#[test]
fn the_hello_encoding_is_frozen() {
    let fields: [&[u8]; 5] = [
        b"QLNW\x01\0\x3c\0\0\0",
        &[1; 32],
        b"\x07\0\0\0\0\0\0\0\x09\0",
        b"\xb8\x0b\0\0\0\0\0\0",
        b"\x01\x01\x05\0\0\0\0\0\0\0",
    ];
    assert_eq!(encode_hello(Purpose::Bulk { session_number: 5 }), fields.concat());
}

#[tokio::test]
async fn a_public_key_without_its_secret_key_is_rejected_in_both_directions() {
    let (network, key) = start_node(5000);
    let tls = Tls::from_parts(&key.get_public_key(), &SecretKey::from_seed(&[3; 32])).unwrap();
    assert!(send_hello(&network, &tls, &encode_hello(Purpose::Control)).await.is_err());

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.set_validators([(key.get_public_key(), listener.local_addr().unwrap().to_string())]);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            assert!(tls.accept_connection(socket).await.is_err());
        }
    });
    let error = network.send_request(&key.get_public_key(), Bytes::new(), TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("BadSignature"), "{error}");
    assert_eq!(network.get_statistics().established_connections, 0);
}

#[tokio::test]
async fn another_wire_version_gets_a_reply_and_no_session() {
    let (network, key) = start_node(5000);
    let hello = b"QLNW\x02\0";
    let error = wire::read_hello(&mut hello.as_slice(), CHAIN_ID).await.unwrap_err();
    assert_eq!(error.to_string(), "peer uses wire version 2, expected 1");
    assert_closed(send_hello(&network, &Tls::new(&key).unwrap(), hello).await.unwrap().0).await;
    assert_eq!(network.get_statistics().established_connections, 0);
}

#[tokio::test]
async fn an_oversized_length_closes_the_connection_before_its_payload() {
    let (network, key) = start_node(5000);
    let tls = Tls::new(&key).unwrap();
    for (purpose, limit) in [(Purpose::Control, MAX_MESSAGE_BYTES), (Purpose::Request, MAX_REQUEST_BYTES)] {
        let (mut stream, _) = send_hello(&network, &tls, &encode_hello(purpose)).await.unwrap();
        wire::write_and_flush(&mut stream, &(limit as u32 + 1).to_le_bytes()).await.unwrap();
        assert_closed(stream).await;
    }
}

#[tokio::test]
async fn an_oversized_response_is_rejected_at_its_header() {
    let (network, key) = start_node(5000);
    let (tls, listener) = (Tls::new(&key).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    network.set_validators([(key.get_public_key(), listener.local_addr().unwrap().to_string())]);
    tokio::spawn(async move {
        let reply = [encode_hello(Purpose::Request), wire::encode_record(&ResponseHeader::Body(u32::MAX))].concat();
        let mut streams = Vec::new();
        while let Ok((socket, _)) = listener.accept().await {
            let (mut stream, _) = tls.accept_connection(socket).await.unwrap();
            wire::write_and_flush(&mut stream, &reply).await.unwrap();
            streams.push(stream);
        }
    });
    let error = network.send_request(&key.get_public_key(), Bytes::new(), TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("4294967295 bytes, and the limit is 167772160"), "{error}");
}

#[tokio::test]
async fn a_duplicate_is_refused_and_a_session_takes_one_bulk_connection() {
    let (network, key) = start_node(60_000);
    let tls = Tls::new(&key).unwrap();
    let (_control, decision) = open_session(&network, &tls).await;
    assert_eq!(decision, Ok(1));
    assert_eq!(open_session(&network, &tls).await.1, Err(Refusal::Duplicate));
    let mut streams = Vec::new();
    for (session_number, is_accepted) in [(2, false), (1, true), (1, false)] {
        let hello = encode_hello(Purpose::Bulk { session_number });
        let (stream, reply) = send_hello(&network, &tls, &hello).await.unwrap();
        assert_eq!(reply.purpose.is_ok(), is_accepted);
        streams.push(stream);
    }
}

#[tokio::test]
async fn a_later_dial_by_the_same_process_replaces_the_session() {
    let (network, key) = start_node(500);
    let tls = Tls::new(&key).unwrap();
    let (old_stream, _) = open_session(&network, &tls).await;
    tokio::time::sleep(network.0.get_handshake_timeout() * 2).await;
    assert_eq!(open_session(&network, &tls).await.1, Ok(2));
    assert_closed(old_stream).await;
}
