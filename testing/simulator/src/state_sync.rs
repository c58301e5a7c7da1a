//! State sync. A peer's synced blocks stand for its certified state, so the download itself is not simulated.

use qledger_replica::Event;
use qledger_types::Height;

use crate::node::NodeIndex;
use crate::world::World;
use crate::{Checked, Counter, require};

impl World {
    pub fn fetch_state(&mut self, node: NodeIndex) {
        let local_height = self.nodes[node].disk.get_height();
        let source = &self.nodes[self.rng.usize(..self.nodes.len())];
        let (key, height) = (source.public_key, source.disk.synced_height);
        let blocks = source.disk.blocks[..height as usize].to_vec();
        let process = self.nodes[node].get_process();
        let is_useful = height > local_height && process.connections.contains_key(&key);
        process.fetched_state = is_useful.then_some(blocks);
        let delay_ms = self.rng.u64(1..=20 * self.scenario.max_latency_ms);
        self.schedule_event(node, delay_ms, Event::StateFetched { height: is_useful.then_some(height) });
    }

    pub fn install_state(&mut self, node: NodeIndex) -> Checked {
        let blocks = self.nodes[node].get_process().fetched_state.take().unwrap_or_default();
        let (height, local_height) = (blocks.len() as Height, self.nodes[node].disk.get_height());
        require!(
            height > local_height,
            "P3: node {node} installs the state of height {height} at height {local_height}"
        );
        self.coverage.increment_count(Counter::StateInstalled);
        let disk = &mut self.nodes[node].disk;
        disk.sync_batches(disk.get_batch_count());
        disk.blocks = blocks;
        disk.synced_height = height;
        self.crash_node(node, 1);
        Ok(())
    }
}
