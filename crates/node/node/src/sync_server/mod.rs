//! Serves peers' sync requests on a few low-priority threads, so that a joiner cannot slow finality.

mod queue;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use qledger_sync::protocol::Request as SyncRequest;
use qledger_types::PublicKey;
use tokio::sync::oneshot;

use self::queue::FairQueue;
use crate::node::Node;

/// A third of a normal thread's CPU share: enough for a lagging peer to catch up with a saturated node.
const NICE_VALUE: i32 = 5;
const STOPPING_MESSAGE: &str = "the node is stopping";

struct Request {
    bytes: Bytes,
    reply: oneshot::Sender<Result<Option<Vec<u8>>, String>>,
}

pub struct SyncServer {
    queue: Arc<Mutex<FairQueue<Request>>>,
    /// One for each queued request. The workers end when it is dropped.
    wakeups: Sender<()>,
}

impl SyncServer {
    pub fn start(node: &Arc<Node>) -> std::io::Result<Self> {
        let (queue, (wakeups, receiver)) = (Arc::new(Mutex::new(FairQueue::new())), crossbeam_channel::unbounded());
        for _ in 0..node.config.threads.sync {
            let (node, queue, receiver) = (node.clone(), queue.clone(), receiver.clone());
            std::thread::Builder::new()
                .name("sync-server".into())
                .spawn(move || run_worker(&node, &queue, receiver))?;
        }
        Ok(Self { queue, wakeups })
    }

    pub async fn serve_request(&self, peer: PublicKey, bytes: Bytes) -> Result<Bytes, String> {
        let (reply, receiver) = oneshot::channel();
        self.queue.lock().push_request(peer, Request { bytes, reply });
        self.wakeups.send(()).map_err(|_| STOPPING_MESSAGE)?;
        match receiver.await.map_err(|_| STOPPING_MESSAGE)?? {
            Some(response) => Ok(response.into()),
            None => std::future::pending().await,
        }
    }
}

fn run_worker(node: &Node, queue: &Mutex<FairQueue<Request>>, wakeups: Receiver<()>) {
    qledger_files::lower_thread_priority(NICE_VALUE);
    // After each request the worker polls again, because the wakeups of that peer's other requests may be used up.
    let requests = wakeups.into_iter().flat_map(|()| std::iter::from_fn(|| queue.lock().pop_request()));
    for (peer, request) in requests {
        let (server, start_time) = (node.sync_source.read().clone(), Instant::now());
        let response = match SyncRequest::decode_bytes(&request.bytes) {
            Ok(SyncRequest::Restart { after_incarnation }) => {
                Ok(Some(crate::restart::serve_notice(node, after_incarnation)))
            }
            _ => server
                .filter(|_| !request.reply.is_closed())
                .ok_or_else(|| "the node has no state yet".to_owned())
                .map(|server| {
                    qledger_sync::serve_requests(&request.bytes, |bytes| {
                        node.interceptor.serve_request(peer, bytes, &|bytes| server.serve_request(peer, bytes))
                    })
                }),
        };
        queue.lock().charge_peer(peer, start_time.elapsed());
        // Fails only if the peer has disconnected.
        let _ = request.reply.send(response);
    }
}
