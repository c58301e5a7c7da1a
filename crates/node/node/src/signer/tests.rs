//! A remote signer and its client over real connections.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use qledger_signer::Request;
use qledger_test_support::poll_blocking;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{Domain, Hash, SigningKey};

use super::client::ClientTimeouts;
use super::server::ServerTimeouts;
use super::wire::PrimaryProgram;
use super::{NodeReport, RemoteSigner, RemoteSignerConfig, ServerOptions, SignerServer, wire};
use crate::key_file::generate_key;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Does not expire during a test.
const SERVER_TIMEOUT: Duration = Duration::from_secs(3600);

/// Makes this test binary the built-in guard, before the test harness reads its arguments.
#[used]
// SAFETY: the C library calls each entry of this section before `main`, with these arguments.
#[unsafe(link_section = ".init_array")]
static GUARD_ENTRY: extern "C" fn(libc::c_int, *const *const libc::c_char) = {
    extern "C" fn run_guard(argument_count: libc::c_int, arguments: *const *const libc::c_char) {
        // SAFETY: `arguments` holds `argument_count` C strings.
        let is_equal = |index, expected| unsafe { std::ffi::CStr::from_ptr(*arguments.add(index)) } == expected;
        if argument_count == 3 && is_equal(1, c"guard") && is_equal(2, c"run") {
            std::process::exit((qledger_guard::run() != std::process::ExitCode::SUCCESS).into());
        }
    }
    run_guard
};

fn start_server() -> (RemoteSignerConfig, Hash, tempfile::TempDir) {
    start_server_with_silence_timeout(SERVER_TIMEOUT)
}

fn start_server_with_silence_timeout(silence: Duration) -> (RemoteSignerConfig, Hash, tempfile::TempDir) {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1));
    let (client_key_path, chain_id) = (directory.path().join("client.key"), genesis.compute_chain_id());
    let options = ServerOptions {
        genesis,
        key: Arc::new(derive_validator_key(0)),
        data_directory: directory.path().join("data"),
        listen_address: ([127, 0, 0, 1], 0).into(),
        client_keys: [client_key_path.clone(), directory.path().join("spare.key")]
            .map(|path| generate_key(&path).unwrap().get_public_key())
            .into(),
        guard: crate::guard::select_program(None).unwrap(),
    };
    let validator_key = options.key.get_public_key();
    let mut server = SignerServer::bind(options).unwrap();
    Arc::get_mut(&mut server).unwrap().timeouts = ServerTimeouts { handshake: SERVER_TIMEOUT, silence };
    let address = server.get_local_address().unwrap().to_string();
    std::thread::spawn(move || server.serve_connections());
    (RemoteSignerConfig { address, validator_key, client_key_path }, chain_id, directory)
}

/// A busy machine can exceed the default timeouts.
fn build_client(config: &RemoteSignerConfig, chain_id: Hash) -> RemoteSigner {
    let mut client = RemoteSigner::new(config, chain_id).unwrap();
    client.timeouts = ClientTimeouts { key: TIMEOUT, consensus: TIMEOUT, loss: TIMEOUT };
    client
}

#[track_caller]
fn assert_start_fails(config: &RemoteSignerConfig, chain_id: Hash, expected: &str) {
    let error = build_client(config, chain_id).send_request(&Request::Start).unwrap_err();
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
    let signer = build_client(&config, chain_id);
    let expected = Ok(derive_validator_key(0).sign(Domain::Batch, &chain_id, b"header"));
    let sign_payload = |domain: Domain| signer.sign_message(&domain.build_message(&chain_id, b"header"));
    signer.send_heartbeat(NodeReport::default()).unwrap();
    assert_eq!(sign_payload(Domain::Batch), expected);
    for domain in [Domain::Vote, Domain::Proposal, Domain::Timeout, Domain::RecoveryStatement, Domain::Transaction] {
        assert!(sign_payload(domain).unwrap_err().0.contains("neither a batch header nor"), "{domain:?}");
    }
}

#[test]
fn second_process_with_one_client_key_is_served_only_after_the_first_has_left() {
    let (config, chain_id, _directory) = start_server();
    let first = build_client(&config, chain_id);
    first.send_request(&Request::Start).unwrap();
    let second = build_client(&config, chain_id);
    assert!(
        second.send_request(&Request::Start).unwrap_err().to_string().contains("another process with this client key")
    );
    first.send_request(&Request::Start).unwrap();
    drop(first);
    poll_blocking("the second node's admission", TIMEOUT, || second.send_request(&Request::Start).is_ok());
}

#[test]
fn second_process_with_one_client_key_replaces_a_silent_one() {
    let (config, chain_id, _directory) = start_server_with_silence_timeout(Duration::ZERO);
    let [first, second] = [(); 2].map(|()| build_client(&config, chain_id));
    first.send_request(&Request::Start).unwrap();
    second.send_request(&Request::Start).unwrap();
    first.send_request(&Request::Start).unwrap_err();
}

#[test]
fn only_the_assigned_node_is_served() {
    let (config, chain_id, directory) = start_server();
    let spare_config = RemoteSignerConfig { client_key_path: directory.path().join("spare.key"), ..config.clone() };
    let [primary, spare] = [&config, &spare_config].map(|config| build_client(config, chain_id));
    let batch = Domain::Batch.build_message(&chain_id, b"header");
    let list_permissions =
        |node: &RemoteSigner| [node.send_request(&Request::GetStatus).is_ok(), node.sign_message(&batch).is_ok()];
    [&primary, &spare].iter().for_each(|node| node.send_heartbeat(NodeReport::default()).unwrap());
    assert_eq!([&primary, &spare].map(list_permissions), [[true; 2], [false; 2]]);

    let (first_number, state) = (primary.get_assignment_number(), spare.get_spare_state().unwrap());
    spare.request_assignment(&state).unwrap();
    assert_eq!([&primary, &spare].map(list_permissions), [[false; 2], [true; 2]]);
    assert!(spare.get_assignment_number() > first_number);
    // Of two spares that have seen one state, only the first is assigned.
    assert!(primary.request_assignment(&state).unwrap_err().to_string().contains("has just been assigned"));
    primary.send_heartbeat(NodeReport::default()).unwrap();
    assert_eq!(primary.get_assignment_number(), None);
}

#[test]
fn stored_assignment_holds_while_its_key_is_listed() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = [1, 2].map(|index| derive_validator_key(index).get_public_key());
    let open = |client_keys: &[_]| super::assignment::Assignment::open(directory.path(), client_keys);
    let initial = open(&[first, second]).unwrap();
    assert_eq!((initial.client_key, &open(&[second, first]).unwrap()), (first, &initial));
    let replaced = open(&[second]).unwrap();
    assert!(replaced.client_key == second && replaced.number > initial.number);
    std::fs::write(directory.path().join("assignment.json"), "{").unwrap();
    assert!(open(&[second]).unwrap_err().to_string().contains("delete it to assign the first"));
}

#[test]
fn idle_connections_do_not_lock_the_node_out() {
    let (config, chain_id, _directory) = start_server();
    let _sockets: Vec<_> = (0..100).map(|_| TcpStream::connect(&config.address).unwrap()).collect();
    build_client(&config, chain_id).send_request(&Request::Start).unwrap();
}

/// The node allows 10 s for its shutdown, which waits for the current request.
#[test]
fn test_bug_874_handshake_with_a_paused_signer_ends_within_the_shutdown_timeout() {
    let (config, chain_id, _directory) = start_server();
    let paused_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = RemoteSignerConfig { address: paused_listener.local_addr().unwrap().to_string(), ..config };
    let (signer, start_time) = (RemoteSigner::new(&config, chain_id).unwrap(), std::time::Instant::now());
    signer.send_request(&Request::Start).unwrap_err();
    assert!(start_time.elapsed() < Duration::from_secs(9), "{:?}", start_time.elapsed());
}

#[test]
fn test_bug_3250_heartbeats_and_votes_do_not_wait_for_the_assignment_file() {
    let (config, chain_id, directory) = start_server();
    // Opening a FIFO for writing blocks until it has a reader.
    let fifo_path = directory.path().join("data/assignment.json.tmp");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    let signer = build_client(&config, chain_id);
    let report_program = |name: &str| {
        let program = Some(PrimaryProgram { implementation: name.into(), hash: None });
        signer.send_heartbeat(NodeReport { program, ..NodeReport::default() }).unwrap();
    };
    report_program("flat");
    signer.send_request(&Request::Start).unwrap();

    // That write then fails, because a FIFO cannot be synced.
    assert!(std::fs::read_to_string(&fifo_path).unwrap().contains("flat"));
    std::fs::remove_file(&fifo_path).unwrap();
    report_program("tree");
    let is_stored = || std::fs::read_to_string(directory.path().join("data/assignment.json")).unwrap().contains("tree");
    poll_blocking("the stored program", TIMEOUT, is_stored);
}

#[test]
fn test_bug_3251_handshake_has_one_deadline_for_all_reads() {
    let (config, chain_id, _directory) = start_server();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = RemoteSignerConfig { address: listener.local_addr().unwrap().to_string(), ..config };
    let mut signer = build_client(&config, chain_id);
    signer.timeouts.key = Duration::from_millis(500);
    let client = std::thread::spawn(move || signer.send_request(&Request::Start).unwrap_err());

    // The header of a TLS record of 1,024 bytes, whose content would take 51 s. Each byte arrives within the timeout.
    let (mut socket, _) = listener.accept().unwrap();
    let is_record_complete = [0x16, 3, 3, 4, 0].iter().chain(&[0; 1023]).all(|&byte| {
        std::thread::sleep(Duration::from_millis(50));
        std::io::Write::write_all(&mut socket, &[byte]).is_ok()
    });
    assert!(!is_record_complete, "the client has waited for the whole record");
    client.join().unwrap();
}

/// Completes the signer's side of a handshake.
fn accept_client(listener: &std::net::TcpListener) -> impl std::io::Read + Write {
    let tls = qledger_network::Tls::new(Arc::new(derive_validator_key(0))).unwrap();
    let (mut stream, _) = tls.accept_blocking_connection(listener.accept().unwrap().0, TIMEOUT).unwrap();
    wire::read_frame::<wire::Hello>(&mut stream).unwrap();
    wire::write_frame(&mut stream, &Ok::<(), String>(())).unwrap();
    wire::write_frame(&mut stream, &wire::WIRE_VERSION).unwrap();
    stream
}

#[test]
fn test_bug_3240_request_has_one_deadline_for_all_reads() {
    let (config, chain_id, _directory) = start_server();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = RemoteSignerConfig { address: listener.local_addr().unwrap().to_string(), ..config };
    let mut signer = build_client(&config, chain_id);
    signer.timeouts.consensus = Duration::from_millis(500);
    let client = std::thread::spawn(move || signer.send_request(&Request::Start).unwrap_err());

    let mut stream = accept_client(&listener);
    // A frame of 1,024 bytes would take 51 s. Like a signal, each byte starts a socket's own timeout again.
    let is_frame_complete = 1024u32.to_le_bytes().iter().chain(&[0; 1023]).all(|&byte| {
        std::thread::sleep(Duration::from_millis(50));
        stream.write_all(&[byte]).and_then(|()| stream.flush()).is_ok()
    });
    assert!(!is_frame_complete, "the client has waited for the whole frame");
    client.join().unwrap();
}

#[test]
fn test_bug_3410_assignment_may_take_longer_than_a_signature() {
    let (config, chain_id, _directory) = start_server();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = RemoteSignerConfig { address: listener.local_addr().unwrap().to_string(), ..config };
    let mut signer = build_client(&config, chain_id);
    let assignment =
        super::assignment::Assignment { client_key: signer.client_key.get_public_key(), number: 1, program: None };
    let state = wire::SignerState { assignment, height: 1, silence_ms: 0, isolation_ms: 0 };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut stream = accept_client(&listener);
            // The heartbeat, and the assignment with a slow sync.
            for delay_ms in [0, 200] {
                wire::read_frame::<wire::KeyRequest>(&mut stream).unwrap();
                std::thread::sleep(Duration::from_millis(delay_ms));
                wire::write_frame(&mut stream, &Ok::<_, String>(state.clone())).unwrap();
            }
        });
        signer.send_heartbeat(NodeReport::default()).unwrap();
        signer.timeouts.key = Duration::ZERO;
        signer.request_assignment(&state).unwrap();
    });
}
