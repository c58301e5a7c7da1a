//! Sends stored batches to the peers that asked for them, at the rate at which each connection drains.
//!
//! They overtake the new batches in the connection's queue, because the next block may depend on them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qledger_network::Network;
use qledger_replica::Event;
use qledger_storage::Ledger;
use qledger_types::{Hash, Message, PublicKey, encode};
use tokio::sync::{Mutex, Semaphore};

use crate::node::Node;

/// Requests beyond this many unsent batches are dropped. The peer asks again.
const MAX_QUEUED_BATCHES_PER_PEER: usize = 8192;
const BATCHES_PER_LOAD: usize = 4;
const MAX_CONCURRENT_LOADS: usize = 2;
/// No batches are loaded while the connection's queue has more replies.
const MAX_CONNECTION_QUEUE_BYTES: usize = 2 << 20;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct PeerQueue {
    /// The batches of the unfinished requests. A slow peer repeats them, and the copies would delay its later requests.
    requested: parking_lot::Mutex<HashSet<Hash>>,
    /// Serves one peer's requests one at a time, in order.
    serial_lock: Mutex<()>,
}

#[derive(Clone)]
struct Loader {
    network: Network,
    ledger: Arc<Ledger>,
    send_event: Arc<dyn Fn(Event) + Send + Sync>,
    permits: Arc<Semaphore>,
}

pub struct BatchSender {
    loader: Loader,
    runtime: tokio::runtime::Handle,
    queues: HashMap<PublicKey, Arc<PeerQueue>>,
}

impl BatchSender {
    pub fn new(node: &Node, ledger: Arc<Ledger>, send_event: impl Fn(Event) + Send + Sync + 'static) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_LOADS));
        let loader = Loader { network: node.network.clone(), ledger, send_event: Arc::new(send_event), permits };
        Self { loader, runtime: node.runtime.clone(), queues: HashMap::new() }
    }

    pub fn send_batches(&mut self, peer: PublicKey, mut hashes: Vec<Hash>) {
        self.queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        let queue = self.queues.entry(peer).or_default();
        let mut requested = queue.requested.lock();
        hashes.retain(|hash| requested.len() < MAX_QUEUED_BATCHES_PER_PEER && requested.insert(*hash));
        drop(requested);
        if hashes.is_empty() {
            return;
        }
        let (queue, loader) = (queue.clone(), self.loader.clone());
        self.runtime.spawn(async move {
            let _guard = queue.serial_lock.lock().await;
            if let Err(error) = loader.stream_batches(peer, &hashes).await {
                tracing::debug!(%peer, %error, "stopped sending requested batches");
            }
            let mut requested = queue.requested.lock();
            hashes.iter().for_each(|hash| _ = requested.remove(hash));
        });
    }
}

impl Loader {
    async fn stream_batches(&self, peer: PublicKey, hashes: &[Hash]) -> Result<()> {
        for chunk in hashes.chunks(BATCHES_PER_LOAD) {
            tokio::time::timeout(DRAIN_TIMEOUT, self.wait_until_drained(peer)).await??;
            let _permit = self.permits.acquire().await?;
            let (loader, chunk) = (self.clone(), chunk.to_vec());
            tokio::task::spawn_blocking(move || {
                for hash in &chunk {
                    if let Some(batch) = loader.ledger.load_batch(hash)? {
                        loader.network.send_reply(&peer, encode(&Message::Batch(batch)).into());
                    } else {
                        (loader.send_event)(Event::BatchesLost(vec![*hash]));
                    }
                }
                anyhow::Ok(())
            })
            .await??;
        }
        Ok(())
    }

    async fn wait_until_drained(&self, peer: PublicKey) -> Result<()> {
        loop {
            match self.network.get_peers().iter().find(|status| status.key == peer) {
                None => anyhow::bail!("the peer disconnected"),
                Some(status) if status.reply_queued_bytes <= MAX_CONNECTION_QUEUE_BYTES => return Ok(()),
                Some(_) => tokio::time::sleep(DRAIN_POLL_INTERVAL).await,
            }
        }
    }
}
