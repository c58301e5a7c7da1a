//! Serves peers' sync requests on a few low-priority threads, so that a joiner cannot slow finality.

use std::sync::Arc;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use qledger_network::SemaphoreMap;
use qledger_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::node::Node;

const MAX_QUEUED_REQUESTS: usize = 512;
/// A peer's further requests wait outside the shared queue, which keeps the queue fair.
const MAX_QUEUED_REQUESTS_PER_PEER: usize = 2;
/// A third of a normal thread's CPU share: enough for a lagging peer to catch up with a saturated node.
const NICE_VALUE: i32 = 5;

struct Request {
    peer: PublicKey,
    bytes: Bytes,
    reply: oneshot::Sender<Result<Option<Vec<u8>>, String>>,
    _permit: OwnedSemaphorePermit,
}

pub struct SyncServer {
    requests: Sender<Request>,
    peer_permits: SemaphoreMap<PublicKey>,
}

impl SyncServer {
    pub fn start(node: &Arc<Node>) -> std::io::Result<Self> {
        let (requests, receiver) = crossbeam_channel::bounded(MAX_QUEUED_REQUESTS);
        for _ in 0..node.config.threads.sync {
            let (node, receiver) = (node.clone(), receiver.clone());
            std::thread::Builder::new().name("sync-server".into()).spawn(move || run_worker(&node, receiver))?;
        }
        Ok(Self { requests, peer_permits: SemaphoreMap::new(MAX_QUEUED_REQUESTS_PER_PEER) })
    }

    pub async fn serve_request(&self, peer: PublicKey, bytes: Bytes) -> Result<Bytes, String> {
        let _permit = self.peer_permits.acquire_permit(peer).await;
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
    qledger_files::lower_thread_priority(NICE_VALUE);
    for request in requests.into_iter().filter(|request| !request.reply.is_closed()) {
        let server = node.sync_source.read().clone();
        let response = server.ok_or_else(|| "the node has no state yet".to_owned()).map(|server| {
            node.interceptor.serve_request(request.peer, &request.bytes, &|bytes| server.serve_request(bytes))
        });
        // Fails only if the peer has disconnected.
        let _ = request.reply.send(response);
    }
}
