//! Damage to stored, unfinalized batches, which a node detects only when it reads them (C30).

use qledger_replica::Event;
use qledger_types::{BatchHeader, Hash};

use crate::Counter;
use crate::node::NodeIndex;
use crate::world::{World, trace};

impl World {
    pub fn damage_batches(&mut self, node: NodeIndex) {
        let headers = self.nodes[node].disk.list_unfinalized_batches(self.checker.get_tip());
        for hash in headers.iter().map(BatchHeader::compute_hash) {
            if self.is_batch_replaceable(node, &hash) {
                trace!(self, "node {node} has the damaged batch {hash:?}");
                self.coverage.increment_count(Counter::BatchDamaged);
                self.nodes[node].disk.damage_batch(hash);
            }
        }
    }

    /// The fault budget: another honest validator has an intact copy, and `node` may not have to resubmit from its own.
    fn is_batch_replaceable(&self, node: NodeIndex, hash: &Hash) -> bool {
        let is_holder = |other: NodeIndex| {
            let machine = &self.nodes[other];
            let is_validator = self.checker.get_membership().get_active(machine.validator).is_some();
            let is_reachable = is_validator && !self.is_standby(other) && !self.is_absent(machine.validator);
            other != node && is_reachable && !machine.is_byzantine && machine.disk.is_batch_durable(hash)
        };
        let disk = &self.nodes[node].disk;
        let transactions = disk.load_batch(hash).map_or(&[][..], |batch| batch.get_transactions());
        disk.is_batch_durable(hash)
            && (0..self.nodes.len()).any(is_holder)
            && !transactions.iter().any(|transaction| self.clients.is_pending_at(transaction, node))
    }

    /// Reports those of `hashes` that `node` cannot read, and returns whether there are any.
    pub fn report_damage(&mut self, node: NodeIndex, hashes: &[Hash]) -> bool {
        let lost = Vec::from_iter(hashes.iter().copied().filter(|hash| self.nodes[node].disk.is_batch_damaged(hash)));
        let has_damage = !lost.is_empty();
        if has_damage {
            self.coverage.increment_count(Counter::DamageDetected);
            self.schedule_event(node, 1, Event::BatchesLost(lost));
        }
        has_damage
    }
}
