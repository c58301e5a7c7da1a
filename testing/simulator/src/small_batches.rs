//! A Byzantine owner's lane of one-transaction batches, whose last one differs for each peer (C29).
//!
//! The batches are sent newest first. The owner's next proposal then makes every peer fetch the oldest one.

use std::rc::Rc;
use std::sync::Arc;

use qledger_types::{Batch, BatchRequest, Block, Body, LaneCut, LaneTip, Message, Proposal};

use crate::Counter;
use crate::node::NodeIndex;
use crate::world::{Task, World};

/// 3,000 batches per second stay within the peers' message budgets.
const SEND_INTERVAL_MS: u64 = 10;
const BATCHES_PER_INTERVAL: usize = 30;

pub struct SmallLane {
    owner: NodeIndex,
    first_batch: Arc<Batch>,
    /// Oldest first.
    unsent_batches: Vec<Arc<Batch>>,
    has_proposed: bool,
}

fn get_lane_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

impl World {
    /// A run has at most one such lane.
    pub fn start_small_lane(&mut self, owner: NodeIndex) {
        let lane_tips = &self.checker.get_tip().registry.progress.lane_tips;
        let lane_tip = lane_tips.get(usize::from(self.nodes[owner].validator)).copied();
        let Some(finalized) = lane_tip.filter(|_| self.small_lane.is_none()) else { return };
        self.coverage.increment_count(Counter::SmallBatchLane);
        let first_batch = self.seal_small_batch(owner, finalized);
        let (mut unsent_batches, mut parent) = (Vec::new(), get_lane_tip(&first_batch));
        for _ in 2..self.scenario.small_batch_count {
            let batch = self.seal_small_batch(owner, parent);
            parent = get_lane_tip(&batch);
            unsent_batches.push(batch);
        }
        for receiver in 0..self.nodes.len() {
            let last_batch = self.seal_small_batch(owner, parent);
            self.transmit_message(owner, receiver, &Rc::new(Message::Batch(last_batch)));
        }
        self.small_lane = Some(SmallLane { owner, first_batch, unsent_batches, has_proposed: false });
        self.schedule_task(SEND_INTERVAL_MS, Task::SendSmallBatches);
    }

    fn seal_small_batch(&mut self, owner: NodeIndex, parent: LaneTip) -> Arc<Batch> {
        let (node, transactions) = (&self.nodes[owner], self.clients.build_flood(1));
        Arc::new(Batch::seal(&self.chain_id, &node.key, node.validator, parent, transactions))
    }

    pub fn send_small_batches(&mut self) {
        let Some(SmallLane { owner, unsent_batches, .. }) = &mut self.small_lane else { return };
        let (owner, due) =
            (*owner, unsent_batches.split_off(unsent_batches.len().saturating_sub(BATCHES_PER_INTERVAL)));
        if due.is_empty() || !self.is_misbehaving(owner) {
            return;
        }
        for message in due.into_iter().rev().map(|batch| Rc::new(Message::Batch(batch))) {
            (0..self.nodes.len()).for_each(|receiver| self.transmit_message(owner, receiver, &message));
        }
        self.schedule_task(SEND_INTERVAL_MS, Task::SendSmallBatches);
    }

    /// Names the first batch with a wrong transaction count, so that peers store the batch and finalize nothing.
    pub fn build_linking_proposal(&mut self, node: NodeIndex, proposal: &Proposal, block: &Block) -> Option<Message> {
        let is_own = proposal.proposer == self.nodes[node].validator;
        let is_due = |lane: &&mut SmallLane| lane.owner == node && lane.unsent_batches.is_empty() && !lane.has_proposed;
        let has_final_parent = proposal.height == self.checker.get_tip().height + 1;
        let lane = self.small_lane.as_mut().filter(is_due).filter(|_| is_own && has_final_parent)?;
        lane.has_proposed = true;
        let cut = vec![LaneCut { lane: proposal.proposer, tip: get_lane_tip(&lane.first_batch) }];
        self.replace_body(node, proposal, block, Body { cut, operations: Vec::new(), transaction_count: Some(2) })
    }

    /// The owner's replica does not hold the first batch.
    pub fn serve_small_batches(&mut self, node: NodeIndex, requester: NodeIndex, request: &BatchRequest) {
        let lane = self.small_lane.as_ref().filter(|lane| lane.owner == node && self.is_misbehaving(node));
        if let Some(lane) = lane.filter(|lane| request.batches.contains(&get_lane_tip(&lane.first_batch))) {
            self.transmit_message(node, requester, &Rc::new(Message::Batch(Arc::clone(&lane.first_batch))));
        }
    }
}
