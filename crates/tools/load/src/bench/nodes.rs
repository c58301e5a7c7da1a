//! Passes the client's probes of each node to the dispatcher.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::mpsc;
use tokio::time::sleep;

use super::Run;
use super::dispatcher::Event;

pub async fn monitor_node(run: Arc<Run>, node_index: usize, events: mpsc::Sender<Event>) {
    loop {
        let event = match run.get_nodes().probe_node(node_index).await {
            Some(status) => {
                run.node_heights[node_index].fetch_max(status.height, Ordering::Relaxed);
                run.network_height.fetch_max(status.height, Ordering::Relaxed);
                Event::NodeAvailable { node_index, intake_capacity: status.intake_capacity }
            }
            None => Event::NodeUnavailable { node_index },
        };
        if events.send(event).await.is_err() {
            return;
        }
        sleep(run.get_nodes().get_probe_interval()).await;
    }
}
