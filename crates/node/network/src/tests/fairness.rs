//! A few peers, or one address, cannot use up what the others need (N12 to N16).

use tokio::io::AsyncWriteExt;

use super::*;
use crate::accept::HANDSHAKE_BURST_COUNT;

const OTHER_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 77, 3);
const BODY: ResponseHeader = ResponseHeader::Body(RESPONSE_BYTES as u32);

fn build_tls(key_index: usize) -> Tls {
    Tls::new(Arc::new(derive_key(key_index))).unwrap()
}

/// The node cannot dial them, because their addresses are empty.
fn set_validators(network: &Network, key_indexes: impl Iterator<Item = usize>) {
    network.set_validators(key_indexes.map(|index| (derive_key(index).get_public_key(), String::new())));
}

/// Returns the first header that is not a heartbeat, and leaves the body unread.
async fn start_request(network: &Network, key_index: usize) -> (Stream, ResponseHeader) {
    let hello = [encode_hello(Purpose::Request), wire::encode_record(&())].concat();
    let (mut stream, _) = send_hello(network, LOCALHOST, &build_tls(key_index), &hello).await.unwrap();
    loop {
        match wire::read_record(&mut stream).await.unwrap() {
            ResponseHeader::Pending => {}
            header => return (stream, header),
        }
    }
}

async fn try_read_bytes(stream: &mut Stream, length: usize) -> bool {
    stream.read_exact(&mut vec![0; length]).await.is_ok()
}

#[tokio::test]
async fn validators_that_do_not_read_block_no_other_validator() {
    let network = start_node(Limits::default());
    set_validators(&network, 1..=3);
    let mut stalled = Vec::new();
    for key_index in [[1; 16], [2; 16]].concat() {
        stalled.push(start_request(&network, key_index).await);
    }
    assert!(stalled.iter().all(|(_, header)| *header == BODY));
    let (mut stream, header) = start_request(&network, 3).await;
    assert_eq!(header, BODY);
    assert!(try_read_bytes(&mut stream, RESPONSE_BYTES).await);
}

#[tokio::test]
async fn faster_readers_do_not_close_a_slow_transfer() {
    let network = start_node(Limits { max_validator_requests: 2, ..Limits::default() });
    set_validators(&network, 1..=3);
    let (mut slow, _) = start_request(&network, 1).await;
    let mut stalled = Vec::new();
    for expected in [BODY, BODY, BODY, ResponseHeader::Busy] {
        let (stream, header) = start_request(&network, 2).await;
        assert_eq!(header, expected);
        stalled.push(stream);
    }
    for _ in 0..4 {
        let (mut fast, _) = start_request(&network, 3).await;
        assert!(try_read_bytes(&mut fast, RESPONSE_BYTES).await);
    }
    assert!(try_read_bytes(&mut slow, RESPONSE_BYTES).await);
}

#[tokio::test]
async fn one_observer_leaves_permits_to_others() {
    let network = start_node(Limits { max_observer_requests: 4, ..Limits::default() });
    let mut requests = Vec::new();
    for key_index in [1, 1, 1, 1, 2, 3] {
        requests.push(start_request(&network, key_index).await);
    }
    let headers: Vec<_> = requests.into_iter().map(|(_, header)| header).collect();
    assert_eq!(headers, [BODY, BODY, BODY, ResponseHeader::Busy, BODY, ResponseHeader::Busy]);
}

#[tokio::test]
async fn an_unknown_peer_replaces_the_newest_session_of_an_address_with_more() {
    let network = start_node(Limits { max_unknown_peers: 3, ..Limits::default() });
    network.set_observers([]);
    let (mut streams, mut acceptances) = (Vec::new(), Vec::new());
    for (key_index, source) in (1..).zip([LOCALHOST, LOCALHOST, LOCALHOST, LOCALHOST, OTHER_HOST, OTHER_HOST]) {
        let (stream, decision) = open_session(&network, source, &build_tls(key_index)).await;
        streams.push(stream);
        acceptances.push(decision.is_ok());
    }
    assert_eq!(acceptances, [true, true, true, false, true, false]);
    let keys: Vec<_> = network.get_peers().iter().map(|peer| peer.key).collect();
    assert_eq!(keys, [1, 2, 5].map(|index| derive_key(index).get_public_key()));
}

/// The node answers plaintext with a TLS alert, unless it refuses the connection first.
async fn try_start_handshake(network: &Network, source: Ipv4Addr) -> bool {
    let mut socket = connect_socket(network, source).await.unwrap();
    socket.write_all(b"plaintext").await.is_ok() && socket.read_u8().await.is_ok()
}

#[tokio::test]
async fn an_address_is_limited_in_failed_handshakes() {
    let network = start_node(Limits::default());
    let mut accepted_count = 0;
    while try_start_handshake(&network, OTHER_HOST).await {
        accepted_count += 1;
        assert!(accepted_count < 4 * HANDSHAKE_BURST_COUNT, "no connection was refused");
    }
    assert!(accepted_count >= HANDSHAKE_BURST_COUNT, "{accepted_count}");
    assert!(try_start_handshake(&network, LOCALHOST).await);
}

#[tokio::test]
async fn validators_handshakes_are_not_limited() {
    let (network, tls) = (start_node(Limits::default()), build_tls(1));
    set_validators(&network, 1..=1);
    let hello = encode_hello(Purpose::Bulk { session_number: 0 });
    for _ in 0..2 * HANDSHAKE_BURST_COUNT {
        send_hello(&network, LOCALHOST, &tls, &hello).await.unwrap();
    }
}
