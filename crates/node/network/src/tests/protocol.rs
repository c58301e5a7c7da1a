//! Authentication, versions, length checks and duplicate sessions.

use tokio::net::TcpListener;

use super::*;

/// Returns a node and a higher key.
fn start_arbiter() -> (Network, SecretKey) {
    (start_node(Limits::default()), derive_key(1))
}

#[test]
fn the_hello_encoding_is_frozen() {
    let fields: [&[u8]; 5] = [
        b"QLNW\x05\0\x47\0\0\0\x05\0\x05\0",
        &[1; 32],
        b"\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
        b"\xb8\x0b\0\0\0\0\0\0",
        b"\x01\x01\x01\x05\0\0\0\0\0\0\0",
    ];
    assert_eq!(encode_hello(Purpose::Bulk { session_number: 5 }), fields.concat());
}

#[tokio::test]
async fn a_public_key_without_its_secret_key_is_rejected_in_both_directions() {
    let (network, key) = start_arbiter();
    let tls = Tls::from_parts(&key.get_public_key(), Arc::new(SecretKey::from_seed(&[3; 32]))).unwrap();
    assert!(send_hello(&network, LOCALHOST, &tls, &encode_hello(Purpose::Control)).await.is_err());

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.set_validators([(key.get_public_key(), listener.local_addr().unwrap().to_string())]);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            assert!(tls.accept_connection(socket, Priority::Inbound).await.is_err());
        }
    });
    let error = network.send_request(&key.get_public_key(), Bytes::new(), usize::MAX, TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("BadSignature"), "{error}");
    assert_eq!(network.get_statistics().established_connections, 0);
}

#[tokio::test]
async fn another_wire_version_gets_a_reply_and_no_session() {
    let (network, key) = start_arbiter();
    let hello = b"QLNW\x01\0";
    let error = wire::read_hello(&mut hello.as_slice(), CHAIN_ID).await.unwrap_err();
    assert!(error.to_string().starts_with("peer uses wire version 1, which this node does not accept"), "{error}");
    assert_closed(send_hello(&network, LOCALHOST, &Tls::new(Arc::new(key.clone())).unwrap(), hello).await.unwrap().0)
        .await;
    assert_eq!(network.get_statistics().established_connections, 0);
}

#[tokio::test]
async fn an_oversized_length_closes_the_connection_before_its_payload() {
    let (network, key) = start_arbiter();
    let tls = Tls::new(Arc::new(key.clone())).unwrap();
    for (purpose, limit) in [(Purpose::Control, MAX_MESSAGE_BYTES), (Purpose::Request, MAX_REQUEST_BYTES)] {
        let (mut stream, _) = send_hello(&network, LOCALHOST, &tls, &encode_hello(purpose)).await.unwrap();
        wire::write_and_flush(&mut stream, &(limit as u32 + 1).to_le_bytes()).await.unwrap();
        assert_closed(stream).await;
    }
}

#[tokio::test]
async fn an_oversized_response_is_rejected_at_its_header() {
    let (network, key) = start_arbiter();
    let (tls, listener) = (Tls::new(Arc::new(key.clone())).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    network.set_validators([(key.get_public_key(), listener.local_addr().unwrap().to_string())]);
    tokio::spawn(async move {
        let reply = [encode_hello(Purpose::Request), wire::encode_record(&ResponseHeader::Body(u32::MAX))].concat();
        let mut streams = Vec::new();
        while let Ok((socket, _)) = listener.accept().await {
            let (mut stream, _) = tls.accept_connection(socket, Priority::Inbound).await.unwrap();
            wire::write_and_flush(&mut stream, &reply).await.unwrap();
            streams.push(stream);
        }
    });
    let error = network.send_request(&key.get_public_key(), Bytes::new(), usize::MAX, TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("4294967295 bytes, and the limit is 6291456"), "{error}");
}

#[tokio::test]
async fn a_duplicate_is_refused_and_a_session_takes_one_bulk_connection() {
    let (network, key) = start_arbiter();
    let tls = Tls::new(Arc::new(key.clone())).unwrap();
    let (_control, decision) = open_session(&network, LOCALHOST, &tls).await;
    assert_eq!(decision, Ok(1));
    assert_eq!(open_session(&network, LOCALHOST, &tls).await.1, Err(Refusal::Duplicate));
    let mut streams = Vec::new();
    for (session_number, is_accepted) in [(2, false), (1, true), (1, false)] {
        let hello = encode_hello(Purpose::Bulk { session_number });
        let (stream, reply) = send_hello(&network, LOCALHOST, &tls, &hello).await.unwrap();
        assert_eq!(reply.purpose.is_ok(), is_accepted);
        streams.push(stream);
    }
}

#[tokio::test]
async fn a_later_dial_by_the_same_process_replaces_the_session() {
    let (network, key) = start_arbiter();
    let tls = Tls::new(Arc::new(key.clone())).unwrap();
    let (old_stream, _) = open_session(&network, LOCALHOST, &tls).await;
    // Scheduling lag extends the handshake timeout, by less than its configured value.
    tokio::time::pause();
    tokio::time::advance(2 * HANDSHAKE_TIMEOUT).await;
    tokio::time::resume();
    assert_eq!(open_session(&network, LOCALHOST, &tls).await.1, Ok(2));
    assert_closed(old_stream).await;
}

#[tokio::test]
async fn the_refusal_at_the_peer_limit_names_the_setting() {
    let network = start_node(Limits { max_unknown_peers: 1, ..Limits::default() });
    let [first, second] = [7, 8].map(|index| Tls::new(Arc::new(derive_key(index))).unwrap());
    let (_control, decision) = open_session(&network, LOCALHOST, &first).await;
    assert_eq!(decision, Ok(1));
    let refusal = open_session(&network, LOCALHOST, &second).await.1.unwrap_err();
    assert_eq!(refusal.to_string(), "the key is unknown, and max_unknown_peers (1) is reached");
}
