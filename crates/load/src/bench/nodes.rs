//! Tracks which nodes are fit to receive requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use qledger_client::RawClient;
use qledger_schema::NodeState;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::dispatcher::Event;
use super::{Run, Target};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Keeps the status requests of one run at about 500 per second on a large network.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);

pub struct Node {
    pub client: RawClient,
    /// Whether the node answers in time, has caught up and is not behind the others.
    pub is_available: watch::Sender<bool>,
    /// The highest height that the node has reported.
    pub height: AtomicU64,
}

pub struct NodePool {
    nodes: Vec<Node>,
}

impl NodePool {
    pub fn new(target: &Target) -> Result<Self> {
        let build_node = |url: &String| {
            let client = RawClient::new(url, &target.connection)?;
            anyhow::Ok(Node { client, is_available: watch::Sender::new(true), height: 0.into() })
        };
        Ok(Self { nodes: target.urls.iter().map(build_node).collect::<Result<_>>()? })
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, node_index: usize) -> &Node {
        &self.nodes[node_index]
    }

    /// The first available node at or after `first_index`, wrapping around.
    pub fn find_available(&self, first_index: usize) -> Option<usize> {
        let mut indexes = (0..self.nodes.len()).map(|offset| (first_index + offset) % self.nodes.len());
        indexes.find(|index| *self.nodes[*index].is_available.borrow())
    }
}

pub async fn monitor_node(run: Arc<Run>, node_index: usize, events: mpsc::Sender<Event>) {
    let node = run.nodes.get_node(node_index);
    let poll_interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * run.nodes.count_nodes() as u32);
    let max_lag = run.count_blocks_in(run.options.stall_timeout);
    loop {
        let known_height = run.network_height.load(Ordering::Relaxed);
        let status = timeout(run.options.stall_timeout, node.client.get_status()).await.ok().and_then(Result::ok);
        let status = status.filter(|status| status.chain_id == run.chain_id && status.state != NodeState::Syncing);
        if let Some(status) = &status {
            node.height.fetch_max(status.height, Ordering::Relaxed);
            run.network_height.fetch_max(status.height, Ordering::Relaxed);
        }
        let status = status.filter(|status| status.height + max_lag >= known_height);
        node.is_available.send_replace(status.is_some());
        let event = match status {
            Some(status) => Event::NodeAvailable {
                node_index,
                intake_capacity: status.intake_capacity,
                backlog_count: status.backlog_count,
            },
            None => Event::NodeUnavailable { node_index },
        };
        if events.send(event).await.is_err() {
            return;
        }
        sleep(poll_interval).await;
    }
}
