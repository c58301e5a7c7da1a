//! A key whose signatures block, as in a token or at a remote signer (N29).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::ThreadId;

use qledger_network::Config;
use qledger_types::{KeyError, PublicKey, Signature, SigningKey};
use tokio::sync::RwLock;

use crate::fixture::{Node, build_config, wait_for_session, wait_until};

#[derive(Debug)]
struct BlockingKey {
    key: Arc<dyn SigningKey>,
    io_thread: ThreadId,
    /// Holding the write guard blocks each signature.
    lock: RwLock<()>,
    active_count: AtomicUsize,
    max_active_count: AtomicUsize,
    io_thread_call_count: AtomicUsize,
}

impl SigningKey for BlockingKey {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        self.max_active_count.fetch_max(self.active_count.fetch_add(1, SeqCst) + 1, SeqCst);
        if std::thread::current().id() == self.io_thread {
            self.io_thread_call_count.fetch_add(1, SeqCst);
        } else {
            drop(self.lock.blocking_read());
        }
        self.active_count.fetch_sub(1, SeqCst);
        self.key.sign_message(message)
    }
}

#[tokio::test]
async fn test_bug_3122_blocked_key_occupies_one_thread_and_no_io_thread() {
    let key = Arc::new(BlockingKey {
        key: build_config(0).key,
        io_thread: std::thread::current().id(),
        lock: RwLock::default(),
        active_count: 0.into(),
        max_active_count: 0.into(),
        io_thread_call_count: 0.into(),
    });
    let guard = key.lock.write().await;
    let node = Node::spawn(Config { key: key.clone(), ..build_config(0) });
    let peers = Vec::from_iter((1..7).map(|index| Node::spawn(build_config(index))));
    let (dialers, listeners) = peers.split_at(3);
    node.network.set_validators(listeners.iter().map(Node::get_entry));
    dialers.iter().for_each(|dialer| dialer.network.set_validators([node.get_entry()]));
    wait_until("a signature request", || key.max_active_count.load(SeqCst) > 0).await;
    // The I/O thread is shared, and completes other handshakes meanwhile.
    listeners[0].connect_to(&listeners[1]).await;
    drop(guard);
    for peer in &peers {
        wait_for_session(&node, peer).await;
    }
    assert_eq!((key.io_thread_call_count.load(SeqCst), key.max_active_count.load(SeqCst)), (0, 1));
}
