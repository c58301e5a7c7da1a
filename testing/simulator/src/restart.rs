//! The operators' restart manifest (`spec/forks.md`). Its gossip and the sync to its base lie outside the replica, so here
//! all nodes stop, and each follows the latest manifest at its next start.

use std::sync::Arc;

use qledger_registry::check_notice;
use qledger_replica::AdoptedRestart;
use qledger_types::testing::{approve_manifest, build_manifest};
use qledger_types::{
    ApprovedRestart, BlockId, ChainTip, FinalizedBlock, Height, Incarnation, KnownBlock, RestartManifest,
    RestartNotice, SecretKey, Signable, Signed,
};

use crate::node::NodeIndex;
use crate::world::{World, trace};
use crate::{Checked, Counter, Fault};

/// After the heal time, the operators wait this long, so that a manifest conceals no halt that must end by itself.
const OPERATOR_DELAY_MS: u64 = 20_000;

/// Replaces the default of `restart_delay_ms`, which exceeds the timeouts of the liveness checks.
pub const RESTART_DELAY_MS: u64 = 1000;

pub struct Restart {
    approved: Arc<ApprovedRestart>,
    /// Up to the base.
    blocks: Vec<(Arc<FinalizedBlock>, Arc<ChainTip>)>,
    time_ms: u64,
}

impl World {
    pub fn get_incarnation_at(&self, height: Height) -> Incarnation {
        let mut manifests = self.restarts.iter().map(|restart| &restart.approved.manifest);
        manifests.rfind(|manifest| manifest.base.height < height).map_or(0, |manifest| manifest.incarnation)
    }

    pub fn sign_in_incarnation<T: Signable>(&self, content: T, key: &SecretKey) -> Signed<T> {
        let signed = content.try_sign_in(self.get_incarnation_at(Height::MAX), &self.chain_id, key);
        signed.expect("a key in memory always signs")
    }

    pub fn restart_halted_chain(&mut self) {
        let wait_start_ms = self.restarts.last().map_or(0, |restart| restart.time_ms).max(self.scenario.heal_ms);
        let is_overdue = self.now_ms >= wait_start_ms + OPERATOR_DELAY_MS;
        // Faults continue after such a restart.
        let is_early = !self.is_healed() && self.scenario.faults.contains(&Fault::MassRestore);
        if !is_overdue && !is_early {
            return;
        }
        let mut statuses = (0..self.nodes.len()).filter_map(|node| self.get_status(node));
        if statuses.any(|status| status.requires_manifest) {
            self.restart_chain();
        } else if is_overdue && self.is_locked_block_destroyed() {
            self.coverage.increment_count(Counter::LockedBlockDestroyed);
            self.restart_chain();
        }
    }

    fn restart_chain(&mut self) {
        for node in 0..self.nodes.len() {
            let downtime_ms = self.draw_duration_ms();
            self.crash_node(node, downtime_ms);
        }
        let holder = (0..self.nodes.len()).max_by_key(|node| self.count_kept_blocks(*node)).expect("a node exists");
        let blocks = self.nodes[holder].disk.blocks[..self.count_kept_blocks(holder)].to_vec();
        let blocks = (self.restarts.last().map(|earlier| earlier.blocks.clone()))
            .filter(|earlier| earlier.len() > blocks.len())
            .unwrap_or(blocks);
        let base = Arc::clone(self.checker.get_tip_at(blocks.len() as Height));
        let (incarnation, membership) = (self.restarts.len() as Incarnation + 1, &base.registry.membership);
        let build_known_block = |node| KnownBlock {
            leaf: BlockId::from(&**self.get_node_tip(node)).compute_leaf(),
            kept_height: self.count_kept_blocks(node) as Height,
        };
        let manifest = RestartManifest {
            known_blocks: (0..self.nodes.len()).map(build_known_block).collect(),
            record_ids: self.nodes.iter().filter_map(|node| node.disk.record.record_id).collect(),
            ..build_manifest(incarnation, (&*base).into(), membership)
        };
        trace!(self, "the operators sign {manifest:?}");
        let operators = 0..self.nodes.iter().map(|node| node.validator + 1).max().unwrap_or(0);
        let approved = Arc::new(approve_manifest(&self.chain_id, manifest, operators));
        self.restarts.push(Restart { approved, blocks, time_ms: self.now_ms });
        self.checker.discard_blocks(base.height);
        self.vote_checker.enter_incarnation();
    }

    fn count_kept_blocks(&self, node: NodeIndex) -> usize {
        let is_kept = |tip: &ChainTip| {
            tip.height <= self.checker.get_tip().height && **self.checker.get_tip_at(tip.height) == *tip
        };
        self.nodes[node].disk.blocks.iter().take_while(|(_, tip)| is_kept(tip)).count()
    }

    /// Leads a stopped node of an earlier incarnation to the latest base, as a node does before its replica starts.
    pub fn follow_restart(&mut self, node: NodeIndex) -> Checked<Option<AdoptedRestart>> {
        let Some(Restart { approved, blocks, .. }) = self.restarts.last() else { return Ok(None) };
        let (tip, manifest) = (Arc::clone(self.get_node_tip(node)), &approved.manifest);
        let (head, previous_membership) = (BlockId::from(&*tip), Arc::clone(&tip.registry.membership));
        if previous_membership.get_incarnation() < manifest.incarnation {
            let disk = &mut self.nodes[node].disk;
            // Any other node first syncs to a named block, or waits for the proof.
            if manifest.covers_head(head) {
                let notice = RestartNotice { approved: (**approved).clone(), proof: None };
                let verdict = check_notice(&previous_membership, &*self.verifier, head, None, &notice);
                verdict.map_err(|error| format!("node {node} refuses the manifest: {error}"))?;
            }
            disk.blocks.clone_from(blocks);
            disk.synced_height = manifest.base.height;
        }
        Ok(Some(AdoptedRestart { approved: Arc::clone(approved), previous_membership }))
    }
}
