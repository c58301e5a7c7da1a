//! Two nodes of one validator, of which its remote signer serves one at a time.
//!
//! The node enforces L4 and closes its sessions outside the replica, so both rules are modelled here.

use qledger_replica::{Effect, Event};

use crate::node::{Input, NodeIndex};
use crate::world::{World, trace};
use crate::{Checked, Counter};

/// A node closes its mesh sessions once its signer has not answered for this long.
pub const SIGNER_TIMEOUT_MS: u64 = 4000;

impl World {
    /// The primary and the standby.
    fn get_standby_pair(&self) -> Option<[NodeIndex; 2]> {
        self.scenario.standby_validator.map(|validator| [validator.into(), self.nodes.len() - 1])
    }

    /// The signer returns to the primary at the heal time, and the standby then has no peers.
    pub fn is_standby(&self, node: NodeIndex) -> bool {
        self.get_standby_pair().is_some_and(|[_, standby]| node == standby)
    }

    /// Whether the standby is the only honest node with unrecorded evidence against some proposer.
    pub fn has_standby_only_evidence(&self) -> bool {
        let offenses = self.vote_checker.list_unrecorded_offenses(self.checker.get_membership());
        let (at_standby, at_others): (Vec<_>, Vec<_>) = offenses.partition(|(node, _)| self.is_standby(*node));
        at_standby.iter().any(|(_, offense)| at_others.iter().all(|(_, other)| other.proposer != offense.proposer))
    }

    /// N3: whether `peer` still serves the other process with the key of `node`.
    pub fn is_key_in_use(&self, node: NodeIndex, peer: NodeIndex) -> bool {
        let pair = self.get_standby_pair().filter(|pair| pair.contains(&node));
        pair.is_some_and(|pair| pair.iter().any(|other| *other != node && self.network.is_connected(*other, peer)))
    }

    pub fn move_signer(&mut self, to_standby: bool, detection_ms: u64) {
        let Some([primary, standby]) = self.get_standby_pair() else { return };
        let (previous, next) = if to_standby { (primary, standby) } else { (standby, primary) };
        if self.nodes[next].has_signer {
            return;
        }
        trace!(self, "the signer moves from node {previous} to node {next}");
        self.coverage.increment_count(Counter::SignerMoved);
        (self.nodes[previous].has_signer, self.nodes[next].has_signer) = (false, true);
        if self.nodes[previous].process.is_some() {
            self.interrupt_signer(previous);
            self.nodes[previous].get_process().signer = self.build_signer_host(previous);
        }
        self.nodes[next].disk.record = self.nodes[previous].disk.record.clone();
        self.schedule_input(previous, detection_ms, Input::SignerLost);
        self.schedule_input(next, 1, Input::SignerConnected);
    }

    pub fn connect_signer(&mut self, node: NodeIndex) -> Checked {
        if !self.nodes[node].has_signer || self.nodes[node].get_process().signer.is_served {
            return Ok(());
        }
        self.schedule_connections(node);
        self.reset_signer_connection(node)
    }

    pub fn report_lost_signer(&mut self, node: NodeIndex) -> Checked {
        if self.nodes[node].has_signer {
            return Ok(());
        }
        (0..self.nodes.len()).for_each(|peer| self.disconnect_nodes(node, peer, 0));
        self.reset_signer_connection(node)
    }

    fn reset_signer_connection(&mut self, node: NodeIndex) -> Checked {
        let signer = self.build_signer_host(node);
        let process = self.nodes[node].get_process();
        process.signer = signer;
        // These requests were meant for the previous connection.
        process.effects.retain(|effect| !matches!(effect, Effect::Sign(_)));
        self.step_node(node, Event::SignerReset)
    }

    /// L4: whether the signer still serves `node` on `connection`. A signer without a standby serves no other node.
    pub fn confirm_signer_status(&mut self, node: NodeIndex, connection: Option<u64>) -> bool {
        let is_current = self.scenario.standby_validator != Some(self.nodes[node].validator)
            || (connection.is_some() && connection == self.nodes[node].get_process().signer.get_connection());
        self.coverage.add_count(Counter::UnconfirmedRead, !is_current);
        is_current
    }
}
