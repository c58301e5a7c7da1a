//! The one finalized chain, and the checks of P1 to P3 against it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::{
    Batch, Block, ChainTip, ChangeAction, Evidence, FinalizedBlock, Hash, Height, Membership, Operation, Phase,
    TransactionId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::clients::FLOOD_AMOUNT;
use crate::node::NodeIndex;
use crate::quorum_oracle::{Support, Supporters, is_quorum, is_under_one_third};
use crate::restart::RESTART_DELAY_MS;
use crate::world::{START_UNIX_MS, World};
use crate::{Checked, Counter, Fault, require};

pub struct Checker {
    /// Indexed by height.
    tips: Vec<Arc<ChainTip>>,
    /// Indexed by height. `None` before rule version 4.
    floors_ms: Vec<Option<u64>>,
    /// Every batch that any node has stored.
    batches: FxHashMap<Hash, Arc<Batch>>,
    /// With their heights.
    finalized_batches: FxHashMap<Hash, Height>,
    /// The batches finalized since the latest disk loss, with their heights. Backfill is outside the replica, so
    /// repeated disk losses could remove every copy of an older one.
    recent_batches: BTreeMap<Hash, Height>,
    /// The batches whose every synced copy a mass restore replaced, and that no node has stored since.
    pub destroyed_batches: FxHashSet<Hash>,
    receipt_heights: FxHashMap<TransactionId, Height>,
    /// The latest time of a block that a restart has discarded.
    max_discarded_time_ms: u64,
    pub max_time_lead_ms: u64,
    pub max_time_lag_ms: u64,
}

impl Checker {
    pub fn new(genesis_tip: ChainTip) -> Self {
        Self {
            tips: vec![Arc::new(genesis_tip)],
            floors_ms: vec![None],
            batches: FxHashMap::default(),
            finalized_batches: FxHashMap::default(),
            recent_batches: BTreeMap::new(),
            destroyed_batches: FxHashSet::default(),
            receipt_heights: FxHashMap::default(),
            max_discarded_time_ms: 0,
            max_time_lead_ms: 0,
            max_time_lag_ms: 0,
        }
    }

    pub fn get_tip(&self) -> &Arc<ChainTip> {
        self.tips.last().expect("tips starts with genesis")
    }

    pub fn get_tip_at(&self, height: Height) -> &Arc<ChainTip> {
        &self.tips[height as usize]
    }

    pub fn get_floor_at(&self, height: Height) -> Option<u64> {
        self.floors_ms[height as usize]
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.get_tip().registry.membership
    }

    pub fn find_receipt_height(&self, id: &TransactionId) -> Option<Height> {
        self.receipt_heights.get(id).copied()
    }

    pub fn is_batch_finalized(&self, hash: &Hash) -> bool {
        self.finalized_batches.contains_key(hash)
    }

    pub fn record_batch(&mut self, batch: &Arc<Batch>) -> Hash {
        let hash = batch.compute_hash();
        self.destroyed_batches.remove(&hash);
        self.batches.entry(hash).or_insert_with(|| Arc::clone(batch));
        hash
    }

    /// A manifest has discarded the blocks above `height`.
    pub fn discard_blocks(&mut self, height: Height) {
        let discarded = self.tips.drain(height as usize + 1..);
        self.max_discarded_time_ms = discarded.map(|tip| tip.time_ms).fold(self.max_discarded_time_ms, u64::max);
        self.finalized_batches.retain(|_, finalized_height| *finalized_height <= height);
        self.recent_batches.retain(|_, finalized_height| *finalized_height <= height);
        self.receipt_heights.retain(|_, receipt_height| *receipt_height <= height);
    }

    pub fn record_disk_loss(&mut self) {
        self.recent_batches.clear();
    }

    /// The batches of `block` in execution order, found by following the hash chains back to the parent's tips.
    pub fn resolve_batches(&self, block: &Block) -> Checked<Vec<Arc<Batch>>> {
        let lane_tips = &self.get_tip_at(block.header.height - 1).registry.progress.lane_tips;
        let mut batches = Vec::new();
        for cut in block.body.cut.iter().rev() {
            let mut hash = cut.tip.hash;
            while hash != lane_tips[usize::from(cut.lane)].hash {
                let batch = self.batches.get(&hash).ok_or_else(|| format!("P2: {cut:?} does not extend its lane"))?;
                batches.push(Arc::clone(batch));
                hash = batch.get_header().parent;
            }
        }
        batches.reverse();
        Ok(batches)
    }
}

impl World {
    /// Byzantine nodes are checked too: their replicas are unmodified, and only their messages are altered.
    pub fn check_commit(&mut self, node: NodeIndex, finalized: &FinalizedBlock, tip: &Arc<ChainTip>) -> Checked {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        let (height, stored_height) = (block.header.height, self.nodes[node].disk.get_height());
        require!(height == stored_height + 1, "P3: node {node} commits height {height} after {stored_height}");
        let (value, parent) = (certificate.value, self.checker.get_tip_at(stored_height));
        let is_shared_execution = (self.executions.get(&value.block_hash))
            .is_some_and(|(result, shared)| *result == value.result && Arc::ptr_eq(shared, outputs));
        require!(
            (certificate.height, certificate.phase, value.block_hash)
                == (height, Phase::Precommit, block.header.compute_hash())
                && (tip.height, tip.block_hash, tip.result) == (height, value.block_hash, value.result)
                && (block.header.parent_hash, block.header.body_hash) == (parent.block_hash, block.body.compute_hash())
                && (is_shared_execution || outputs.matches_result(&value.result)),
            "P1: the block, certificate, outputs and tip of node {node} at height {height} do not match"
        );
        let expected_incarnation = self.get_incarnation_at(height);
        require!(block.header.incarnation == expected_incarnation, "P1: node {node} finalized the discarded {value:?}");
        let membership = &parent.registry.membership;
        let mut supporters = Supporters::new();
        for vote in certificate.list_votes() {
            let validator = membership.get_active(vote.validator);
            let is_signed = validator
                .is_some_and(|validator| vote.is_signed_in(block.header.incarnation, &validator.key, &*self.verifier));
            require!(is_signed, "P1: node {node} finalized with the forged vote {vote:?}");
            supporters.insert(vote.validator, Support::from(&vote.content));
        }
        require!(is_quorum(membership, &supporters), "P4: node {node} finalized without a quorum: {certificate:?}");
        self.update_digest(value.block_hash);
        match self.checker.tips.get(height as usize) {
            Some(known) => require!(known == tip, "P1: node {node} finalized {value:?} at height {height}: a fork"),
            None => self.extend_chain(finalized, tip, supporters)?,
        }
        Ok(())
    }

    fn extend_chain(&mut self, finalized: &FinalizedBlock, tip: &Arc<ChainTip>, supporters: Supporters) -> Checked {
        let (height, batches) = (tip.height, self.checker.resolve_batches(&finalized.block)?);
        let (expected_result, _) = self.execute_block(height, tip.time_ms, &batches);
        require!(tip.result == expected_result, "P1: height {height} finalized a wrong result");
        for hash in batches.iter().map(|batch| batch.compute_hash()) {
            self.check_batch_durable(&hash, height)?;
            require!(
                self.checker.finalized_batches.insert(hash, height).is_none(),
                "batch {hash:?} is finalized twice"
            );
            self.checker.recent_batches.insert(hash, height);
        }
        let receipts = finalized.outputs.get_receipts();
        for receipt in receipts {
            let earlier = self.checker.receipt_heights.insert(receipt.id, height);
            require!(earlier.is_none(), "transaction {:?} has results at heights {earlier:?} and {height}", receipt.id);
        }
        let transaction_count: usize = batches.iter().map(|batch| batch.get_transactions().len()).sum();
        self.coverage.add_count(Counter::DuplicateSkipped, (transaction_count - receipts.len()) as u64);
        self.count_block(finalized, supporters)?;
        if finalized.block.body.records_restart() {
            let (floor_ms, expected_ms) = (finalized.outputs.get_floor_ms(), tip.time_ms / 1000 * 1000);
            require!(
                receipts.is_empty() && floor_ms.is_none_or(|floor_ms| floor_ms >= expected_ms),
                "F13: block {height} has {} receipts and floor_ms {floor_ms:?}, expected none and {expected_ms}",
                receipts.len()
            );
            let has_wrong_clocks =
                [Fault::ClockSkew, Fault::ClockStep].iter().any(|fault| self.scenario.faults.contains(fault));
            let max_created_ms = self.checker.max_discarded_time_ms + RESTART_DELAY_MS;
            require!(
                has_wrong_clocks || expected_ms > max_created_ms,
                "F13: block {height} raises floor_ms to {expected_ms}, expected above {max_created_ms}"
            );
        }
        let (checker, unix_ms) = (&mut self.checker, START_UNIX_MS + self.now_ms);
        checker.max_time_lead_ms = checker.max_time_lead_ms.max(tip.time_ms.saturating_sub(unix_ms));
        checker.max_time_lag_ms = checker.max_time_lag_ms.max(unix_ms.saturating_sub(tip.time_ms));
        checker.tips.push(Arc::clone(tip));
        checker.floors_ms.push(finalized.outputs.get_floor_ms());
        let expired_count = self.clients.follow_block(&self.checker, tip, finalized.outputs.get_floor_ms());
        self.coverage.add_count(Counter::OrderExpired, expired_count as u64);
        Ok(())
    }

    fn count_block(&mut self, finalized: &FinalizedBlock, mut supporters: Supporters) -> Checked {
        let (round, coverage) = (finalized.certificate.round, &mut self.coverage);
        coverage.increment_count(Counter::FinalizedBlocks);
        let receipts = finalized.outputs.get_receipts();
        let flood_count = receipts.iter().filter(|receipt| receipt.amount.get() == FLOOD_AMOUNT).count();
        coverage.add_count(Counter::FinalizedTransactions, (receipts.len() - flood_count) as u64);
        coverage.add_count(Counter::FinalizedFloodTransactions, flood_count as u64);
        coverage.add_count(Counter::FinalizedAfterRoundZero, round > 0);
        coverage.add_count(Counter::FinalizedInRotationRound, round >= qledger_registry::WEIGHTED_ROUND_COUNT);
        coverage.add_count(Counter::FinalizedWithDeclaration, supporters.values().any(|vote| vote.declared.is_some()));
        let membership = self.checker.get_membership();
        let mut ordinary = supporters.clone();
        ordinary.retain(|_, vote| !vote.is_standing);
        coverage.add_count(Counter::FinalizedOnStandingVotes, !is_quorum(membership, &ordinary));
        for (id, vote) in &mut supporters {
            vote.attested = 1 << vote.declared.unwrap_or(membership.validators[usize::from(*id)].implementation);
        }
        coverage.add_count(Counter::FinalizedOnCrossChecks, !is_quorum(membership, &supporters));
        for operation in &finalized.block.body.operations {
            let counter = match operation {
                Operation::Evidence(evidence) => {
                    self.check_accusation(evidence)?;
                    let is_proposal = matches!(evidence, Evidence::DoubleProposal { .. });
                    if is_proposal { Counter::DoubleProposalRecorded } else { Counter::DoubleVoteRecorded }
                }
                Operation::Declaration(_) => Counter::Swap,
                Operation::Rejoin(_) => Counter::RejoinRecorded,
                Operation::Restart(_) => Counter::RestartRecorded,
                Operation::Activation(_) => Counter::StagedActivated,
                Operation::Rotation(_) | Operation::ProvedRotation { .. } => Counter::KeyRotated,
                Operation::Change(approved) => match approved.change.action {
                    ChangeAction::AddValidator(_) => Counter::ValidatorAdded,
                    ChangeAction::RemoveValidator(_) => Counter::ValidatorRemoved,
                    ChangeAction::SetStake { .. } => Counter::StakeChanged,
                    ChangeAction::Unjail(_) => Counter::ValidatorUnjailed,
                    ChangeAction::SetRules(_) if self.checker.get_membership().get_rule_version() == 3 => {
                        Counter::UpgradedFromVersion3
                    }
                    ChangeAction::SetRules(_) => Counter::RulesUpgraded,
                    _ => Counter::ParametersChanged,
                },
            };
            self.coverage.increment_count(counter);
        }
        Ok(())
    }

    fn check_batch_durable(&self, hash: &Hash, height: Height) -> Checked {
        let is_durable = self.nodes.iter().any(|node| !node.is_byzantine && node.disk.is_batch_durable(hash));
        require!(is_durable, "P2: batch {hash:?} of height {height} is synced on no honest disk");
        Ok(())
    }

    pub fn check_finalized_batches(&self) -> Checked {
        self.checker.recent_batches.iter().try_for_each(|(hash, height)| self.check_batch_durable(hash, *height))
    }

    /// Only an S3 seed may have a Byzantine third of the stake, and S3 covers only agreement.
    pub fn are_reads_promised(&self, membership: &Membership) -> bool {
        self.scenario.byzantine_implementation.is_none()
            || is_under_one_third(membership, |id| self.scenario.byzantine.contains(&id))
    }

    /// A node answers clients from here on. Only the last finalized block can be unknown to a supermajority, and
    /// clients cover that one with `min_height`.
    pub fn check_caught_up(&mut self, node: NodeIndex, height: Height) -> Checked {
        let is_promised = self.are_reads_promised(self.checker.get_membership());
        let chain_height = self.nodes[node].get_process().boot_chain_height;
        require!(
            height + 1 >= chain_height || !is_promised,
            "P3: node {node} answers clients at height {height}, but {chain_height} was final before it booted"
        );
        Ok(())
    }
}
