//! State sync. A peer's synced blocks stand for its certified state, so the download itself is not simulated.

use qledger_replica::Event;
use qledger_types::Height;

use crate::node::NodeIndex;
use crate::world::World;
use crate::{Checked, Counter, require};

impl World {
    /// After the heal every connected peer is asked (Y6). Before it only one random node is, so most attempts fail.
    pub fn fetch_state(&mut self, node: NodeIndex) {
        let (local_height, node_count) = (self.nodes[node].disk.get_height(), self.nodes.len());
        let first_index = self.rng.usize(..node_count);
        let candidate_count = if self.is_healed() { node_count } else { 1 };
        let process = self.nodes[node].process.as_ref().expect("only a running node emits FetchState");
        let source = self.nodes.iter().cycle().skip(first_index).take(candidate_count).find(|source| {
            source.disk.synced_height > local_height && process.connections.contains_key(&source.public_key)
        });
        let height = source.map(|source| source.disk.synced_height);
        let blocks = source.map(|source| source.disk.blocks[..source.disk.synced_height as usize].to_vec());
        self.nodes[node].get_process().fetched_state = blocks;
        let delay_ms = self.rng.u64(1..=20 * self.scenario.max_latency_ms);
        self.schedule_event(node, delay_ms, Event::StateFetched { height });
    }

    pub fn install_state(&mut self, node: NodeIndex) -> Checked {
        let blocks = self.nodes[node].get_process().fetched_state.take().unwrap_or_default();
        let (height, local_height) = (blocks.len() as Height, self.nodes[node].disk.get_height());
        require!(
            height > local_height,
            "P3: node {node} installs the state of height {height} at height {local_height}"
        );
        self.coverage.increment_count(Counter::StateInstalled);
        self.nodes[node].has_installed_state = true;
        let disk = &mut self.nodes[node].disk;
        disk.sync_batches(disk.get_batch_count());
        disk.blocks = blocks;
        disk.synced_height = height;
        self.crash_node(node, 1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::DEFAULT_STAKES;

    use super::*;
    use crate::Scenario;

    const ATTEMPT_COUNT: usize = 100;

    /// Counts the states that node 3 fetches when it has no blocks and is connected only to `peers`.
    fn count_fetched_states(peers: &[NodeIndex], is_healed: bool) -> usize {
        let mut world =
            World::new(Scenario::build_fault_free(0, DEFAULT_STAKES.into()), false, crate::signer_host::PLAIN_SIGNER);
        world.run_to_completion().unwrap();
        world.scenario.heal_ms = if is_healed { 0 } else { u64::MAX };
        world.nodes[3].disk.blocks.clear();
        world.nodes[3].disk.synced_height = 0;
        world.nodes[3].get_process().connections.retain(|_, connection| peers.contains(&connection.node));
        let has_fetched_state = |_: &usize| {
            world.fetch_state(3);
            world.nodes[3].get_process().fetched_state.is_some()
        };
        (0..ATTEMPT_COUNT).filter(has_fetched_state).count()
    }

    #[test]
    fn state_sync_after_the_heal_finds_the_only_connected_peer() {
        for peer in 0..3 {
            assert_eq!(count_fetched_states(&[peer], true), ATTEMPT_COUNT, "peer {peer}");
        }
    }

    #[test]
    fn state_sync_fails_without_a_peer_and_may_fail_before_the_heal() {
        assert_eq!(count_fetched_states(&[], true), 0);
        assert!((1..ATTEMPT_COUNT).contains(&count_fetched_states(&[0], false)));
    }
}
