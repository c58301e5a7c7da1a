//! A node whose handler records its events.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_network::{BoxFuture, Channel, Config, Handler, Limits, Listener, Network};
use qledger_types::{Hash, PublicKey, SecretKey};
use tokio::sync::RwLock;

/// Above a liveness timeout with the longest extension for scheduling lag.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    Connected,
    Disconnected,
    Message(Channel, Bytes),
}

#[derive(Default)]
pub struct Recorder {
    events: Mutex<Vec<(PublicKey, Event)>>,
    /// Holding a write guard blocks the corresponding handler.
    pub control_lock: RwLock<()>,
    pub bulk_lock: RwLock<()>,
    pub request_lock: RwLock<()>,
    pub request_count: AtomicUsize,
}

impl Handler for Recorder {
    fn handle_connected(&self, peer: PublicKey) {
        self.events.lock().push((peer, Event::Connected));
    }

    fn handle_disconnected(&self, peer: PublicKey) {
        self.events.lock().push((peer, Event::Disconnected));
    }

    fn handle_message(&self, peer: PublicKey, channel: Channel, message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let _guard = if channel == Channel::Control { &self.control_lock } else { &self.bulk_lock }.read().await;
            self.events.lock().push((peer, Event::Message(channel, message)));
        })
    }

    /// A decimal request is answered with that many bytes. Any other is refused, with itself as the reason.
    fn handle_request(&self, _peer: PublicKey, request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(async move {
            self.request_count.fetch_add(1, SeqCst);
            let _guard = self.request_lock.read().await;
            let text = String::from_utf8_lossy(&request);
            text.parse().map(build_payload).map_err(|_| text.into_owned())
        })
    }
}

/// The period is prime, so a repeated or missing chunk changes the content.
pub fn build_payload(length: usize) -> Bytes {
    let mut payload = (0..251).collect::<Vec<u8>>().repeat(length.div_ceil(251));
    payload.truncate(length);
    payload.into()
}

fn list_keys() -> Vec<SecretKey> {
    (0..16).map(|seed| SecretKey::from_seed(&[seed; 32])).collect()
}

/// A lower `index` gives a lower public key.
pub fn build_config(index: usize) -> Config {
    let mut keys = list_keys();
    keys.sort_by_cached_key(SecretKey::get_public_key);
    Config {
        chain_id: Hash([1; 32]),
        key: Arc::new(keys.swap_remove(index)),
        listen_address: ([127, 0, 0, 1], 0).into(),
        seeds: Vec::new(),
        limits: Limits::default(),
    }
}

pub struct Node {
    pub key: PublicKey,
    pub network: Network,
    pub recorder: Arc<Recorder>,
    listener: Option<Listener>,
}

impl Node {
    /// Every key of [`build_config`] is listed as an observer.
    pub fn bind(config: Config) -> Self {
        let key = config.key.get_public_key();
        let (network, listener) = Network::bind(config).unwrap();
        network.set_observers(list_keys().iter().map(SecretKey::get_public_key));
        Self { key, network, recorder: Arc::default(), listener: Some(listener) }
    }

    pub fn start_network(&mut self) {
        self.network.start_tasks(
            self.listener.take().unwrap(),
            self.recorder.clone(),
            &tokio::runtime::Handle::current(),
        );
    }

    pub fn spawn(config: Config) -> Self {
        let mut node = Self::bind(config);
        node.start_network();
        node
    }

    pub fn spawn_with_limits(index: usize, limits: Limits) -> Self {
        Self::spawn(Config { limits, ..build_config(index) })
    }

    pub fn get_entry(&self) -> (PublicKey, String) {
        (self.key, self.network.get_local_address().to_string())
    }

    pub fn get_events(&self, peer: &Node) -> Vec<Event> {
        let events = self.recorder.events.lock();
        events.iter().filter(|(key, _)| *key == peer.key).map(|(_, event)| event.clone()).collect()
    }

    pub fn get_messages(&self, peer: &Node, channel: Channel) -> Vec<Bytes> {
        let select_message = |event| match event {
            Event::Message(actual, message) if actual == channel => Some(message),
            _ => None,
        };
        self.get_events(peer).into_iter().filter_map(select_message).collect()
    }

    pub fn is_connected(&self, peer: &Node) -> bool {
        self.network.get_peers().iter().any(|status| status.key == peer.key && status.has_bulk_connection)
    }

    /// Makes `peer` this node's only validator, and waits for the session.
    pub async fn connect_to(&self, peer: &Node) {
        self.network.set_validators([peer.get_entry()]);
        wait_for_session(self, peer).await;
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.network.shut_down();
    }
}

/// Returns the time that it waited.
pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Duration {
    qledger_test_support::poll_async(description, TIMEOUT, async || condition()).await
}

pub async fn wait_for_session(first: &Node, second: &Node) -> Duration {
    wait_until("a session", || first.is_connected(second) && second.is_connected(first)).await
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}
