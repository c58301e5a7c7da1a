//! What must hold again after the heal time.

use qledger_replica::NodeState;
use qledger_types::Height;

use crate::node::NodeIndex;
use crate::world::{World, trace};
use crate::{Checked, Counter};

/// The time after the heal within which every condition must hold.
const PROGRESS_TIMEOUT_MS: u64 = 90_000;
/// Every honest node must finalize this many blocks beyond the chain's height at the heal time.
const REQUIRED_BLOCK_COUNT: Height = 3;

impl World {
    /// Returns whether the run is complete, and fails if it is not by the timeout.
    pub fn check_progress(&mut self) -> Checked<bool> {
        if let Some(cuts) = &self.link_cuts {
            return self.check_progress_with_cuts(cuts);
        }
        let healed_height = *self.healed_height.get_or_insert(self.checker.get_tip().height);
        if self.must_delay_link_cuts() {
            return Ok(false);
        }
        let Some(condition) = self.find_unmet_condition(healed_height).or_else(|| self.find_unrecorded_offense())
        else {
            self.coverage.add_count(Counter::ProgressDespiteByzantine, self.adversary.is_active());
            self.coverage.add_count(Counter::ProgressDespiteBug, self.get_faulty_implementation().is_some());
            return self.check_finalized_batches().map(|()| !self.start_link_cuts());
        };
        if self.now_ms < self.scenario.heal_ms + PROGRESS_TIMEOUT_MS {
            return Ok(false);
        }
        (0..self.nodes.len()).for_each(|node| trace!(self, "node {node} has status {:?}", self.get_status(node)));
        Err(format!("no progress {PROGRESS_TIMEOUT_MS} ms after the heal: {condition}"))
    }

    /// The block may be final, and nobody can execute it, so only a manifest ends this halt
    /// (`docs/concepts/fault-model.md`).
    pub fn is_locked_block_destroyed(&self) -> bool {
        let locks = self.nodes.iter().filter_map(|node| node.disk.record.lock.as_ref());
        let locks = locks.filter(|lock| lock.certificate.height == self.checker.get_tip().height + 1);
        let Some(lock) = locks.max_by_key(|lock| lock.certificate.round) else { return false };
        let batches = self.checker.resolve_batches(&lock.block).unwrap_or_default();
        batches.iter().map(|batch| batch.compute_hash()).any(|hash| {
            self.checker.destroyed_batches.contains(&hash)
                && self.nodes.iter().all(|node| node.disk.load_batch(&hash).is_none())
        })
    }

    fn find_unrecorded_offense(&self) -> Option<String> {
        let (_, proposal) = self.vote_checker.list_unrecorded_offenses(self.checker.get_membership()).next()?;
        Some(format!("P5: the evidence against {proposal:?} is not recorded"))
    }

    fn find_unmet_condition(&self, healed_height: Height) -> Option<String> {
        let height = self.checker.get_tip().height;
        if height < healed_height + REQUIRED_BLOCK_COUNT {
            return Some(format!("P4: the chain is halted at height {height}"));
        }
        let mut honest_nodes = (0..self.nodes.len()).filter(|node| !self.nodes[*node].is_byzantine);
        if let Some(condition) = honest_nodes.find_map(|node| self.find_unmet_node_condition(node, healed_height)) {
            return Some(condition);
        }
        if let Some((reference, node)) = self.clients.find_pending() {
            return Some(format!("transaction {reference} submitted to node {node} has no result"));
        }
        if self.has_pending_join() {
            return Some("no block has followed the addition of the joiner".into());
        }
        self.has_pending_operations().then(|| "a swap, rotation or change is not recorded".into())
    }

    fn find_unmet_node_condition(&self, node: NodeIndex, healed_height: Height) -> Option<String> {
        let machine = &self.nodes[node];
        let Some(status) = self.get_status(node).filter(|status| status.caught_up_height.is_some()) else {
            return Some(format!("node {node} does not answer clients"));
        };
        if machine.disk.synced_height < healed_height + REQUIRED_BLOCK_COUNT {
            return Some(format!("node {node} lags at height {}", machine.disk.synced_height));
        }
        if !machine.process.as_ref().is_some_and(|process| process.reads.has_answered_after_heal) {
            return Some(format!("node {node} answers no read without min_height"));
        }
        let faulty = self.get_node_faulty_implementation(node);
        let must_vote = status.validator.is_some() && status.implementation != faulty;
        let has_voted = self.vote_checker.get_signed_height(machine.validator) > healed_height;
        (must_vote && (!has_voted || status.state == NodeState::Diverged)).then(|| format!("node {node} does not vote"))
    }
}
