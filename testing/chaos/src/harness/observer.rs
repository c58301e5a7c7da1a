//! Clients that only read: one polls each node's status, and one alternates between nodes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::{History, Promise};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the request rate over all nodes. The first sighting of a block stays precise, as the polls are staggered.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(3);
const READ_INTERVAL: Duration = Duration::from_millis(40);

pub(super) async fn poll_status(history: Arc<Mutex<History>>, node_index: usize) {
    sleep(POLL_INTERVAL_PER_NODE * node_index as u32).await;
    loop {
        let (client, is_byzantine, node_count) = {
            let nodes = &history.lock().nodes;
            (nodes[node_index].client.clone(), nodes[node_index].is_byzantine, nodes.len())
        };
        let status = if is_byzantine { None } else { client.get_status().await.ok() };
        history.lock().record_status(node_index, status);
        sleep(MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * node_count as u32)).await;
    }
}

/// Reads the latest sender's account from each honest node in turn, whatever its state, with `min_height` set to the
/// highest height read so far.
pub(super) async fn read_accounts(history: Arc<Mutex<History>>) {
    let mut min_height = 0;
    for cursor in 0.. {
        sleep(READ_INTERVAL).await;
        let (node_index, client, account) = {
            let history = history.lock();
            let node_index = cursor % history.nodes.len();
            let node = &history.nodes[node_index];
            let Some(submission) = history.submissions.last().filter(|_| !node.is_byzantine) else { continue };
            (node_index, node.client.with_min_height(min_height), submission.transactions[0].body.from.get())
        };
        let Ok(view) = client.get_account(account, false).await else { continue };
        let mut history = history.lock();
        if view.height < min_height {
            let detail = format!("node {node_index} answered at height {} for min_height {min_height}", view.height);
            history.add_violation(Promise::Reads, detail);
        }
        min_height = min_height.max(view.height);
        history.account_reads.push((node_index, view));
    }
}
