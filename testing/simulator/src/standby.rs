//! Two nodes of one validator, of which its remote signer serves one. The other is an observer (G15).
//!
//! The node enforces L4 and changes its key outside the replica, so both rules are modelled here. A change of role is a
//! crash without downtime, which loses more than the node does.

use qledger_types::testing::derive_validator_key;

use crate::Counter;
use crate::node::{Input, NodeIndex};
use crate::world::{World, trace};

/// A node becomes an observer once its signer has not answered for this long.
pub const SIGNER_TIMEOUT_MS: u64 = 4000;
/// Added to a node's index for the seed of its client key, above that of every validator key.
const CLIENT_KEY_OFFSET: u16 = 5000;

impl World {
    /// The primary and the spare.
    fn get_standby_pair(&self) -> Option<[NodeIndex; 2]> {
        self.scenario.standby_validator.map(|validator| [validator.into(), self.nodes.len() - 1])
    }

    /// The signer returns to the primary at the heal time.
    pub fn is_standby(&self, node: NodeIndex) -> bool {
        self.get_standby_pair().is_some_and(|[_, standby]| node == standby)
    }

    /// Whether `node` runs with its client key.
    pub fn is_unassigned(&self, node: NodeIndex) -> bool {
        let machine = &self.nodes[node];
        self.scenario.standby_validator == Some(machine.validator)
            && machine.public_key != derive_validator_key(machine.validator).get_public_key()
    }

    /// Call this before each boot.
    pub fn select_role_key(&mut self, node: NodeIndex) {
        let machine = &mut self.nodes[node];
        if self.scenario.standby_validator == Some(machine.validator) {
            let key_index = if machine.has_signer { machine.validator } else { CLIENT_KEY_OFFSET + node as u16 };
            machine.key = derive_validator_key(key_index);
            let previous_key = std::mem::replace(&mut machine.public_key, machine.key.get_public_key());
            if !machine.has_signer && previous_key != machine.public_key {
                (machine.disk.record, machine.disk.guard_record) = Default::default();
            }
        }
    }

    /// N3: whether `peer` still serves another process with the key of `node`. A real peer may replace it sooner.
    pub fn is_key_in_use(&self, node: NodeIndex, peer: NodeIndex) -> bool {
        let is_holder = |other: &NodeIndex| {
            *other != node
                && self.nodes[*other].public_key == self.nodes[node].public_key
                && self.network.is_connected(*other, peer)
        };
        self.get_standby_pair().is_some_and(|pair| pair.iter().any(is_holder))
    }

    pub fn move_signer(&mut self, to_standby: bool, detection_ms: u64) {
        let Some([primary, standby]) = self.get_standby_pair() else { return };
        let (previous, next) = if to_standby { (primary, standby) } else { (standby, primary) };
        if self.nodes[next].has_signer {
            return;
        }
        trace!(self, "the signer moves from node {previous} to node {next}");
        self.coverage.increment_count(Counter::SignerMoved);
        self.crash_node(next, 1);
        (self.nodes[previous].has_signer, self.nodes[next].has_signer) = (false, true);
        if self.nodes[previous].process.is_some() {
            self.interrupt_signer(previous);
            self.nodes[previous].get_process().signer = self.build_signer_host(previous);
        }
        self.nodes[next].disk.record = self.nodes[previous].disk.record.clone();
        self.nodes[next].disk.guard_record = self.nodes[previous].disk.guard_record.clone();
        self.schedule_input(previous, detection_ms, Input::SignerLost);
    }

    /// L4: whether the signer still serves `node` on `connection`. A signer without a standby serves no other node.
    pub fn confirm_signer_status(&mut self, node: NodeIndex, connection: Option<u64>) -> bool {
        let is_current = self.scenario.standby_validator != Some(self.nodes[node].validator)
            || (connection.is_some() && connection == self.nodes[node].get_process().signer.get_connection());
        self.coverage.add_count(Counter::UnconfirmedRead, !is_current);
        is_current
    }
}
