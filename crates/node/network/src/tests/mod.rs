//! Tests that need a peer which writes the wire format directly.

mod fairness;
mod protocol;
mod versions;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qledger_types::{Hash, PublicKey, SecretKey};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::error::ConnectionError;
use crate::signing_queue::Priority;
use crate::tls::{Stream, Tls};
use crate::wire::{self, Decision, Hello, Purpose, Refusal, ResponseHeader};
use crate::*;

const CHAIN_ID: Hash = Hash([1; 32]);
const TIMEOUT: Duration = Duration::from_secs(60);
/// Above `TIMEOUT`, so that it is not what closes a connection that a test waits for.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(120);
const LOCALHOST: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// More than the kernel's send and receive buffers hold.
const RESPONSE_BYTES: usize = MAX_RESPONSE_BYTES;

/// Answers every request with the same body.
struct ConstantHandler(Bytes);

impl Handler for ConstantHandler {
    fn handle_connected(&self, _peer: PublicKey) {}

    fn handle_disconnected(&self, _peer: PublicKey) {}

    fn handle_message(&self, _peer: PublicKey, _channel: Channel, _message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn handle_request(&self, _peer: PublicKey, _request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(async { Ok(self.0.clone()) })
    }
}

/// A lower `index` gives a lower public key.
fn derive_key(index: usize) -> SecretKey {
    let mut keys: Vec<_> = (0..16).map(|seed| SecretKey::from_seed(&[seed; 32])).collect();
    keys.sort_by_cached_key(SecretKey::get_public_key);
    keys.swap_remove(index)
}

/// The node has the lowest key, so it is the arbiter. No liveness timeout expires during a test.
fn start_node(limits: Limits) -> Network {
    let handshake_timeout_ms = HANDSHAKE_TIMEOUT.as_millis() as u64;
    let limits = Limits { handshake_timeout_ms, silence_timeout_ms: 3_600_000, stall_timeout_ms: 3_600_000, ..limits };
    let listen_address = (LOCALHOST, 0).into();
    let config = Config { chain_id: CHAIN_ID, key: Arc::new(derive_key(0)), listen_address, seeds: vec![], limits };
    let (network, listener) = Network::bind(config).unwrap();
    // Accepted sockets inherit the size.
    socket2::SockRef::from(&listener.0).set_send_buffer_size(128 << 10).unwrap();
    network.set_observers((1..=6).map(|index| derive_key(index).get_public_key()));
    let handler = ConstantHandler(vec![0; RESPONSE_BYTES].into());
    network.start_tasks(listener, Arc::new(handler), &tokio::runtime::Handle::current());
    network
}

fn encode_hello(purpose: Purpose) -> Vec<u8> {
    let hello = Hello {
        versions: VersionRange { lowest: 5, highest: 5 },
        chain_id: CHAIN_ID,
        incarnation: 7,
        assignment: 0,
        timeout_ms: 3000,
        is_dialer_known: true,
        purpose: Ok(purpose),
    };
    wire::encode_hello(&hello)
}

async fn connect_socket(network: &Network, source: Ipv4Addr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(128 << 10)?;
    socket.bind((source, 0).into())?;
    socket.connect(network.get_local_address()).await
}

async fn send_hello(
    network: &Network,
    source: Ipv4Addr,
    tls: &Tls,
    hello: &[u8],
) -> Result<(Stream, Hello), ConnectionError> {
    let (mut stream, _) = tls.open_connection(connect_socket(network, source).await?, Priority::Outbound).await?;
    wire::write_and_flush(&mut stream, hello).await?;
    let reply = wire::read_hello(&mut stream, CHAIN_ID).await?;
    Ok((stream, reply))
}

async fn open_session(network: &Network, source: Ipv4Addr, tls: &Tls) -> (Stream, Decision) {
    let (mut stream, hello) = send_hello(network, source, tls, &encode_hello(Purpose::Control)).await.unwrap();
    let decision = match hello.purpose {
        Ok(_) => wire::read_record(&mut stream).await.unwrap(),
        Err(refusal) => Err(refusal),
    };
    (stream, decision)
}

async fn assert_closed(mut stream: Stream) {
    let result = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await;
    assert!(result.is_ok(), "the connection is still open after {TIMEOUT:?}");
}
