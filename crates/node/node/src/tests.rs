//! Tests of a node in this process, with its mesh and its admin socket but without a ledger.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use qledger_api::NodeHandle;
use qledger_network::{BoxFuture, Channel, Handler, Limits, Network};
use qledger_sync::protocol::{Request, Status, encode_block_range, encode_response};
use qledger_sync::{Transport, request_block_bytes};
use qledger_test_support::poll_async;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{Batch, Hash, LaneTip, Message, PublicKey, Records, RelayedBatch, SecretKey, Transaction, encode};
use tempfile::TempDir;

use crate::Config;
use crate::admin::{AdminClient, AdminServer, SOCKET_NAME};
use crate::config::ThreadConfig;
use crate::interceptor::Identity;
use crate::node::Node;
use crate::run::start_node;

const TIMEOUT: Duration = Duration::from_secs(120);
/// One byte above 16 MiB. No two ranges are equal.
static LARGE_BLOCK: LazyLock<Vec<u8>> = LazyLock::new(|| (0..=16 << 20).map(|index| (index % 251) as u8).collect());

/// Serves [`LARGE_BLOCK`] at every height.
struct PeerHandler;

impl Handler for PeerHandler {
    fn handle_connected(&self, _peer: PublicKey) {}

    fn handle_disconnected(&self, _peer: PublicKey) {}

    fn handle_message(&self, _peer: PublicKey, _channel: Channel, _message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn handle_request(&self, _peer: PublicKey, request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(async move {
            let Request::Block { index, .. } = Request::decode_bytes(&request)? else { return Err("absent".into()) };
            Ok(encode_response(Status::Found, &encode_block_range(&LARGE_BLOCK, index).unwrap()).into())
        })
    }
}

struct Fixture {
    node: Arc<Node>,
    directory: TempDir,
    /// The address of every validator but 0. It accepts nothing.
    _idle_listener: TcpListener,
    /// Validator 0.
    validator: Network,
}

fn start_peer(chain_id: Hash, key: SecretKey, seeds: Vec<String>) -> Network {
    let (public_key, listen_address) = (key.get_public_key(), ([127, 0, 0, 1], 0).into());
    let config =
        qledger_network::Config { chain_id, key: Arc::new(key), listen_address, seeds, limits: Limits::default() };
    let (network, listener) = Network::bind(config).unwrap();
    network.set_validators([(public_key, String::new())]);
    network.start_tasks(listener, Arc::new(PeerHandler), &tokio::runtime::Handle::current());
    network
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_threads(ThreadConfig::from_core_count(1)).await
    }

    async fn start_with_threads(threads: ThreadConfig) -> Self {
        let (directory, idle_listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
        for entry in &mut genesis.validators {
            entry.address = idle_listener.local_addr().unwrap().to_string();
        }
        let validator = start_peer(genesis.compute_chain_id(), derive_validator_key(0), Vec::new());
        let mut config = Config::new(directory.path().join("genesis.json"), directory.path().join("data"));
        fs::write(&config.genesis_path, serde_json::to_vec(&genesis).unwrap()).unwrap();
        config.threads = threads;
        config.network.listen_address.set_port(0);
        let validator_address = validator.get_local_address().to_string();
        config.network.address_overrides.insert(genesis.validators[0].name.clone(), validator_address);
        let node = start_node(config, Arc::new(Identity)).unwrap();
        validator.set_observers([node.get_public_key()]);
        poll_async("the validator's session", TIMEOUT, async || !validator.get_peers().is_empty()).await;
        Self { node, directory, _idle_listener: idle_listener, validator }
    }

    async fn connect_unknown_peer(&self) -> (Network, PublicKey) {
        let (key, seeds) = (SecretKey::generate(), vec![self.node.network.get_local_address().to_string()]);
        let (public_key, unknown_peer) = (key.get_public_key(), start_peer(self.node.chain_id, key, seeds));
        unknown_peer.set_observers([self.node.get_public_key()]);
        let is_connected =
            async || !unknown_peer.get_peers().is_empty() && self.node.list_peers().contains(&public_key);
        poll_async("the unknown peer's session", TIMEOUT, is_connected).await;
        (unknown_peer, public_key)
    }

    /// Queues 20,000 malformed messages from each sender, and asserts that the node reads 500 at once and then 1,000
    /// per second in total.
    async fn assert_flood_is_limited(&self, senders: &[&Network]) {
        let (start_time, target) = (Instant::now(), self.node.get_public_key());
        for sender in senders {
            assert!((0..20_000).all(|_| sender.send_message(&target, Channel::Control, Bytes::from_static(&[255]))));
        }
        poll_async("1,500 messages", TIMEOUT, async || {
            let count = self.node.metrics.invalid_inputs.get();
            let elapsed_ms = start_time.elapsed().as_millis() as u64;
            assert!(count <= 500 + elapsed_ms, "the node read {count} messages in {elapsed_ms} ms");
            count >= 1500
        })
        .await;
    }
}

#[tokio::test]
async fn validator_flood_is_limited_without_a_disconnection() {
    let fixture = Fixture::start().await;
    fixture.assert_flood_is_limited(&[&fixture.validator]).await;
    assert_eq!(fixture.node.network.get_statistics().established_connections, 1);
}

#[tokio::test]
async fn large_control_message_counts_as_one_per_4_kib() {
    let fixture = Fixture::start().await;
    let start_time = Instant::now();
    let (target, message) = (fixture.node.get_public_key(), Bytes::from(vec![255; 250 * 4096]));
    assert!((0..6).all(|_| fixture.validator.send_message(&target, Channel::Control, message.clone())));
    poll_async("6 messages", TIMEOUT, async || fixture.node.metrics.invalid_inputs.get() == 6).await;
    assert!(start_time.elapsed() >= Duration::from_secs(1), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn flooding_unknown_peers_share_one_limit() {
    let fixture = Fixture::start().await;
    let ((first, _), (second, _)) = (fixture.connect_unknown_peer().await, fixture.connect_unknown_peer().await);
    fixture.assert_flood_is_limited(&[&first, &second]).await;
}

#[tokio::test]
async fn large_block_arrives_in_ranges_and_from_an_unknown_peer_only_at_the_next_height() {
    let fixture = Fixture::start().await;
    let ((_network, unknown_peer), validator) =
        (fixture.connect_unknown_peer().await, derive_validator_key(0).get_public_key());
    // Without a state, height 0 is the next one.
    for (peer, height, is_accepted) in [(validator, 1, true), (unknown_peer, 0, true), (unknown_peer, 1, false)] {
        match request_block_bytes(&*fixture.node, peer, height, 120_000).await {
            Ok(block) => assert!(is_accepted && block == *LARGE_BLOCK, "height {height}"),
            Err(error) => assert!(!is_accepted && error.to_string().contains("the limit is 16777216"), "{error}"),
        }
    }
}

/// Without a verification thread every batch stays queued, and 11 full ones exhaust an owner's budget.
#[tokio::test]
async fn forged_or_replayed_batches_do_not_use_the_owners_budget() {
    for is_forged in [true, false] {
        let fixture =
            Fixture::start_with_threads(ThreadConfig { verification: 0, ..ThreadConfig::from_core_count(1) }).await;
        let node = &fixture.node;
        node.inbox.has_replica.store(true, Ordering::SeqCst);
        let ingress = crate::ingress::Ingress::new(node.clone(), crate::sync_server::SyncServer::start(node).unwrap());
        let relay_batch = async |relay, chain_id, payload_byte| {
            let transactions = Records::from_bytes(vec![payload_byte; 4096 * size_of::<Transaction>()]).unwrap();
            let batch = Batch::seal(&chain_id, &derive_validator_key(1), 1, LaneTip::EMPTY, transactions).into();
            let bytes = encode(&Message::RelayedBatch(RelayedBatch { targets: Vec::new(), batch })).into();
            ingress.handle_message(derive_validator_key(relay).get_public_key(), Channel::Bulk, bytes).await;
        };
        for _ in 0..11 {
            relay_batch(0, if is_forged { Hash::ZERO } else { node.chain_id }, 1).await;
        }
        let queued_count = node.verification.count_queued_transactions();
        relay_batch(2, node.chain_id, 2).await;
        assert_eq!(node.verification.count_queued_transactions(), queued_count + 4096, "is_forged is {is_forged}");
    }
}

#[tokio::test]
async fn test_bug_3460_node_without_a_replica_queues_no_batch_for_verification() {
    let fixture =
        Fixture::start_with_threads(ThreadConfig { verification: 0, ..ThreadConfig::from_core_count(1) }).await;
    let (node, owner_key) = (&fixture.node, derive_validator_key(1));
    let ingress = crate::ingress::Ingress::new(node.clone(), crate::sync_server::SyncServer::start(node).unwrap());
    let transactions = Records::from_bytes(vec![1; 10 * size_of::<Transaction>()]).unwrap();
    let batch = Batch::seal(&node.chain_id, &owner_key, 1, LaneTip::EMPTY, transactions).into();
    let bytes = Bytes::from(encode(&Message::RelayedBatch(RelayedBatch { targets: Vec::new(), batch })));
    for (has_replica, expected_count) in [(false, 0), (true, 10)] {
        node.inbox.has_replica.fetch_or(has_replica, Ordering::SeqCst);
        ingress.handle_message(owner_key.get_public_key(), Channel::Bulk, bytes.clone()).await;
        assert_eq!(node.verification.count_queued_transactions(), expected_count);
    }
}

#[tokio::test]
async fn public_failure_message_omits_local_paths() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.node.get_failure(), None);
    let path = fixture.node.config.data_dir.display().to_string();
    fixture.node.report_failure(&anyhow::anyhow!("cannot write {path}"));
    let message = fixture.node.get_failure().unwrap();
    assert!(!message.contains(&path), "{message}");
}

/// Returns the error of a status request from a thread whose effective user is `user_id`.
async fn request_status_as(user_id: libc::uid_t, data_dir: &Path) -> anyhow::Error {
    let (client, (sender, receiver)) = (AdminClient::new(data_dir), tokio::sync::oneshot::channel());
    std::thread::spawn(move || {
        // SAFETY: the call takes only integers. Unlike libc's wrapper, it changes only the calling thread.
        let status = unsafe { libc::syscall(libc::SYS_setresuid, libc::uid_t::MAX, user_id, libc::uid_t::MAX) };
        assert_eq!(status, 0);
        sender.send(client.get_status().unwrap_err())
    });
    receiver.await.unwrap()
}

#[tokio::test]
async fn admin_socket_serves_only_its_owner() {
    const OTHER_USER_ID: libc::uid_t = 65534;
    const REPLY: &str = "the node is still loading or fetching its state";
    let fixture = Fixture::start().await;
    let server = AdminServer::bind(fixture.node.clone()).unwrap();
    tokio::spawn(async move { server.serve_connections().await });
    let data_dir = &fixture.node.config.data_dir;
    let socket_path = data_dir.join(SOCKET_NAME);
    assert_eq!(fs::metadata(&socket_path).unwrap().permissions().mode() & 0o777, 0o600);
    // SAFETY: the call has no arguments and cannot fail.
    let owner_id = unsafe { libc::geteuid() };
    assert!(request_status_as(owner_id, data_dir).await.to_string().contains(REPLY));

    // Only root, as in CI, can change its user.
    if owner_id == 0 {
        for directory in [fixture.directory.path(), data_dir] {
            fs::set_permissions(directory, Permissions::from_mode(0o755)).unwrap();
        }
        let error = request_status_as(OTHER_USER_ID, data_dir).await;
        assert_eq!(error.downcast_ref().map(std::io::Error::kind), Some(ErrorKind::PermissionDenied), "{error:#}");
        // The mode that the socket may have between `bind` and `chmod`.
        fs::set_permissions(&socket_path, Permissions::from_mode(0o777)).unwrap();
        let message = format!("{:#}", request_status_as(OTHER_USER_ID, data_dir).await);
        assert!(!message.contains(REPLY) && !message.contains("cannot connect"), "{message}");
    }
}
