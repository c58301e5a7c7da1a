//! A remote signer and its client over real connections.

use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use qledger_signer::Request;
use qledger_test_support::poll_blocking;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{Domain, Hash, SigningKey};

use super::{RemoteSigner, RemoteSignerConfig, ServerOptions, SignerServer};
use crate::key_file::generate_key;

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_server() -> (RemoteSignerConfig, Hash, tempfile::TempDir) {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1));
    let (client_key_path, chain_id) = (directory.path().join("client.key"), genesis.compute_chain_id());
    let options = ServerOptions {
        genesis,
        key: Arc::new(derive_validator_key(0)),
        data_directory: directory.path().join("data"),
        listen_address: ([127, 0, 0, 1], 0).into(),
        client_keys: vec![generate_key(&client_key_path).unwrap().get_public_key()],
    };
    let validator_key = options.key.get_public_key();
    let server = SignerServer::bind(options).unwrap();
    let address = server.get_local_address().unwrap().to_string();
    std::thread::spawn(move || server.serve_connections());
    (RemoteSignerConfig { address, validator_key, client_key_path }, chain_id, directory)
}

#[track_caller]
fn assert_start_fails(config: &RemoteSignerConfig, chain_id: Hash, expected: &str) {
    let error = RemoteSigner::start(config, chain_id).unwrap().send_request(&Request::Start).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn both_ends_check_the_other_key_and_the_chain() {
    let (config, chain_id, directory) = start_server();
    let client_key_path = directory.path().join("other.key");
    let validator_key = generate_key(&client_key_path).unwrap().get_public_key();
    assert_start_fails(&RemoteSignerConfig { client_key_path, ..config.clone() }, chain_id, "is not a --client-key");
    assert_start_fails(&RemoteSignerConfig { validator_key, ..config.clone() }, chain_id, "signer.validator_key");
    assert_start_fails(&config, Hash::ZERO, "the node's chain is 0000");
}

#[test]
fn key_connection_signs_batch_headers_but_no_consensus_message() {
    let (config, chain_id, _directory) = start_server();
    let signer = RemoteSigner::start(&config, chain_id).unwrap();
    let expected = Ok(derive_validator_key(0).sign(Domain::Batch, &chain_id, b"header"));
    let sign_payload = |domain: Domain| signer.sign_message(&domain.build_message(&chain_id, b"header"));
    poll_blocking("a batch signature", TIMEOUT, || sign_payload(Domain::Batch) == expected);
    for domain in [Domain::Vote, Domain::Proposal, Domain::Timeout, Domain::RecoveryStatement, Domain::Transaction] {
        assert!(sign_payload(domain).unwrap_err().0.contains("neither a batch header nor"), "{domain:?}");
    }
}

#[test]
fn second_node_is_served_only_after_the_first_has_left() {
    let (config, chain_id, _directory) = start_server();
    let first = RemoteSigner::start(&config, chain_id).unwrap();
    first.send_request(&Request::Start).unwrap();
    let second = RemoteSigner::start(&config, chain_id).unwrap();
    assert!(second.send_request(&Request::Start).unwrap_err().to_string().contains("another node is connected"));
    first.send_request(&Request::Start).unwrap();
    drop(first);
    poll_blocking("the second node's admission", TIMEOUT, || second.send_request(&Request::Start).is_ok());
}

#[test]
fn idle_connections_do_not_lock_the_node_out() {
    let (config, chain_id, _directory) = start_server();
    let _sockets: Vec<_> = (0..100).map(|_| TcpStream::connect(&config.address).unwrap()).collect();
    RemoteSigner::start(&config, chain_id).unwrap().send_request(&Request::Start).unwrap();
}

/// The node allows 10 s for its shutdown, which waits for the current request.
#[test]
fn test_bug_874_handshake_with_a_paused_signer_ends_within_the_shutdown_timeout() {
    let (config, chain_id, _directory) = start_server();
    let paused_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = RemoteSignerConfig { address: paused_listener.local_addr().unwrap().to_string(), ..config };
    let (signer, start_time) = (RemoteSigner::start(&config, chain_id).unwrap(), std::time::Instant::now());
    signer.send_request(&Request::Start).unwrap_err();
    assert!(start_time.elapsed() < Duration::from_secs(9), "{:?}", start_time.elapsed());
}
