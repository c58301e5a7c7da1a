//! Serves peers' sync requests on a few low-priority threads, so that a joiner cannot slow finality.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::node::Node;

const MAX_QUEUED_REQUESTS: usize = 512;
/// A peer's further requests wait outside the shared queue, which keeps the queue fair.
const MAX_QUEUED_REQUESTS_PER_PEER: usize = 2;
/// A third of a normal thread's CPU share: enough for a lagging peer to catch up with a saturated node.
const NICE_VALUE: libc::c_int = 5;

struct Request {
    peer: PublicKey,
    bytes: Bytes,
    reply: oneshot::Sender<Result<Option<Vec<u8>>, String>>,
    _permit: OwnedSemaphorePermit,
}

pub struct SyncServer {
    requests: Sender<Request>,
    peer_permits: Mutex<HashMap<PublicKey, Arc<Semaphore>>>,
}

impl SyncServer {
    pub fn start(node: &Arc<Node>) -> std::io::Result<Self> {
        let (requests, receiver) = crossbeam_channel::bounded(MAX_QUEUED_REQUESTS);
        for _ in 0..node.config.threads.sync {
            let (node, receiver) = (node.clone(), receiver.clone());
            std::thread::Builder::new().name("sync-server".into()).spawn(move || run_worker(&node, receiver))?;
        }
        Ok(Self { requests, peer_permits: Mutex::default() })
    }

    pub async fn serve_request(&self, peer: PublicKey, bytes: Bytes) -> Result<Bytes, String> {
        let permits = {
            let mut peer_permits = self.peer_permits.lock();
            peer_permits.retain(|_, permits| Arc::strong_count(permits) > 1);
            peer_permits.entry(peer).or_insert_with(|| Semaphore::new(MAX_QUEUED_REQUESTS_PER_PEER).into()).clone()
        };
        let _permit = permits.acquire_owned().await.expect("the semaphore is never closed");
        let (reply, receiver) = oneshot::channel();
        let queued = self.requests.try_send(Request { peer, bytes, reply, _permit });
        queued.map_err(|_| format!("{MAX_QUEUED_REQUESTS} sync requests are already queued"))?;
        match receiver.await.map_err(|_| "the node is stopping")?? {
            Some(response) => Ok(response.into()),
            None => std::future::pending().await,
        }
    }
}

fn run_worker(node: &Node, requests: Receiver<Request>) {
    // SAFETY: `nice` takes an integer. On Linux it affects only the calling thread.
    unsafe { libc::nice(NICE_VALUE) };
    for request in requests.into_iter().filter(|request| !request.reply.is_closed()) {
        let server = node.sync_source.read().clone();
        let response = server.ok_or_else(|| "the node has no state yet".to_owned()).map(|server| {
            node.interceptor.serve_request(request.peer, &request.bytes, &|bytes| server.serve_request(bytes))
        });
        // Fails only if the peer has disconnected.
        let _ = request.reply.send(response);
    }
}
