//! Sends a node's accepted transactions to its peers before it stops.

use std::time::Duration;

use qledger_replica::Event;
use tokio::sync::oneshot;

use crate::inbox::Input;
use crate::node::Node;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that does not read must not delay the shutdown for longer.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn begin_handover(node: &Node) {
    node.inbox.send_control(Input::Event(Event::Stopping, None));
}

/// Returns 0 if no replica runs.
async fn count_unsent(node: &Node) -> u64 {
    let (queued_count, (sender, receiver)) = (node.inbox.count_queued_intake() as u64, oneshot::channel());
    node.inbox.send_control(Input::Call(Box::new(move |session| {
        let _ = sender.send(session.replica.count_unsent_transactions() + queued_count);
        Ok(())
    })));
    receiver.await.unwrap_or(0)
}

pub async fn finish_handover(node: &Node) {
    let wait_until_sent = async {
        while count_unsent(node).await > 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(HANDOVER_TIMEOUT, wait_until_sent).await.is_err() {
        tracing::warn!("accepted transactions were not sent within {HANDOVER_TIMEOUT:?}; their senders must retry");
    }
    let wait_until_flushed = async {
        while node.network.get_peers().iter().any(|peer| peer.bulk_queued_bytes > 0) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // A message leaves the queue before its write completes.
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let _ = tokio::time::timeout(FLUSH_TIMEOUT, wait_until_flushed).await;
}
