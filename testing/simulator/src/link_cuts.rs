//! Cuts random directed links, but leaves a quorum connected, which must then keep finalizing (P4).

use std::collections::BTreeSet;

use qledger_types::Height;

use crate::network::Impairment;
use crate::node::NodeIndex;
use crate::scenario::select_item;
use crate::standby::SIGNER_TIMEOUT_MS;
use crate::world::{Task, World, trace};
use crate::{Checked, Counter, ScriptedFault, require};

/// The mesh closes a session that is silent in either direction after this time (N8).
pub const SILENCE_TIMEOUT_MS: u64 = 3000;
const PROGRESS_TIMEOUT_MS: u64 = 90_000;
/// Exceeds the blocks that can be in flight at the cut.
const REQUIRED_BLOCK_COUNT: Height = 5;

pub struct LinkCuts {
    quorum_nodes: Vec<NodeIndex>,
    start_height: Height,
    start_ms: u64,
}

impl World {
    /// A random quorum of correct validators, often a minimal one, in random order.
    fn select_quorum_nodes(&mut self) -> Option<Vec<NodeIndex>> {
        let faulty = self.get_faulty_implementation();
        let attested = !faulty.map_or(0, |implementation| 1_u8 << implementation);
        let is_correct_validator = |node: &NodeIndex| {
            let status = self.get_status(*node).filter(|_| !self.nodes[*node].is_byzantine);
            status.is_some_and(|status| status.validator.is_some() && status.implementation != faulty)
        };
        let mut nodes = Vec::from_iter((0..self.nodes.len()).filter(is_correct_validator));
        self.rng.shuffle(&mut nodes);
        let removal_count = if self.rng.u8(..4) == 0 { 0 } else { nodes.len() };
        let is_quorum = |nodes: &[NodeIndex]| {
            let ids = BTreeSet::from_iter(nodes.iter().map(|node| self.nodes[*node].validator));
            self.can_finalize(attested, |id| ids.contains(&id))
        };
        for index in (0..removal_count).rev() {
            let node = nodes.remove(index);
            if !is_quorum(&nodes) {
                nodes.insert(index, node);
            }
        }
        is_quorum(&nodes).then_some(nodes)
    }

    /// Keeps both directions of a spanning tree of `quorum_nodes`, and cuts each other direction at random.
    fn cut_links(&mut self, quorum_nodes: &[NodeIndex]) {
        // With `max_parent_distance` 1 the tree is a path, up to a size at which its hops fit the longest timeout.
        let max_parent_distance = select_item(&mut self.rng, &[1, 2, quorum_nodes.len()]).max(quorum_nodes.len() / 5);
        let mut tree_links = BTreeSet::new();
        for (index, node) in quorum_nodes.iter().enumerate().skip(1) {
            let parent = quorum_nodes[self.rng.usize(index.saturating_sub(max_parent_distance)..index)];
            tree_links.extend([(*node, parent), (parent, *node)]);
        }
        let cut_percent = select_item(&mut self.rng, &[25, 60, 100]);
        // Without a disconnection, both ends keep taking the link for a working one.
        let closing_delay_ms = select_item(&mut self.rng, &[Some(0), Some(SILENCE_TIMEOUT_MS), None]);
        let node_count = self.nodes.len();
        for (sender, receiver) in (0..node_count).flat_map(|sender| (0..node_count).map(move |node| (sender, node))) {
            if sender != receiver && !tree_links.contains(&(sender, receiver)) && self.rng.u8(..100) < cut_percent {
                self.coverage.increment_count(Counter::LinkCut);
                trace!(self, "the link from node {sender} to node {receiver} is cut");
                self.network.impair_link(sender, receiver, Impairment::Drop, u64::MAX);
                if let Some(delay_ms) = closing_delay_ms {
                    let fault = ScriptedFault::CloseConnection { nodes: [sender, receiver] };
                    self.schedule_task(delay_ms, Task::InjectScriptedFault(fault));
                }
            }
        }
    }

    /// A node that has lost its signer may yet restart, and its recovery needs direct links (bug 1450).
    pub fn must_delay_link_cuts(&self) -> bool {
        self.scenario.has_link_cuts
            && self.scenario.standby_validator.is_some()
            && self.now_ms < self.scenario.heal_ms + 2 * SIGNER_TIMEOUT_MS
    }

    /// Returns whether it has started the cuts. They need a quorum of correct validators that no staged action changes.
    pub fn start_link_cuts(&mut self) -> bool {
        let is_enabled = self.scenario.has_link_cuts && self.checker.get_tip().registry.progress.staged.is_empty();
        let Some(quorum_nodes) = is_enabled.then(|| self.select_quorum_nodes()).flatten() else {
            return false;
        };
        trace!(self, "nodes {quorum_nodes:?} stay connected");
        self.cut_links(&quorum_nodes);
        self.link_cuts =
            Some(LinkCuts { quorum_nodes, start_height: self.checker.get_tip().height, start_ms: self.now_ms });
        true
    }

    /// Whether `node` gets new transfers during the cuts, so that blocks need batches from several hops away.
    pub fn is_loaded_during_cuts(&self, node: NodeIndex) -> bool {
        self.link_cuts.as_ref().is_some_and(|cuts| {
            cuts.quorum_nodes.contains(&node)
                && (self.now_ms < cuts.start_ms + SILENCE_TIMEOUT_MS
                    && self.checker.get_tip().height < cuts.start_height + REQUIRED_BLOCK_COUNT)
        })
    }

    /// Returns whether the connected quorum has finalized enough blocks and its transfers, and fails at the timeout.
    pub fn check_progress_with_cuts(&self, cuts: &LinkCuts) -> Checked<bool> {
        let get_height = |node: &NodeIndex| self.nodes[*node].disk.synced_height;
        let height = cuts.quorum_nodes.iter().map(get_height).min().expect("a quorum is not empty");
        // A transfer waits until its lane's owner or a neighbor proposes, which takes many heights in a large network.
        let pending = self.clients.find_pending().filter(|_| self.nodes.len() < 16);
        let is_complete = height >= cuts.start_height + REQUIRED_BLOCK_COUNT && pending.is_none();
        require!(
            is_complete || self.now_ms < cuts.start_ms + PROGRESS_TIMEOUT_MS,
            "P4: {PROGRESS_TIMEOUT_MS} ms after link cuts at height {}, the connected quorum {:?} is at height {height}, \
             with the pending transaction {pending:?}",
            cuts.start_height,
            cuts.quorum_nodes
        );
        Ok(is_complete)
    }
}
