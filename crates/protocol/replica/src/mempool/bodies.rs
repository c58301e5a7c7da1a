//! The body of a fresh block, on top of the tip or of its unfinalized child (C7).

use qledger_types::{Body, ChainTip, LaneCut, Operation};

use super::{Mempool, View};
use crate::context::Context;

impl Mempool {
    fn count_through(&self, parent: &ChainTip, cut: &[LaneCut]) -> u64 {
        let mut lane_tips = parent.registry.progress.lane_tips.clone();
        for LaneCut { lane, tip } in cut {
            if let Some(lane_tip) = lane_tips.get_mut(usize::from(*lane)) {
                *lane_tip = *tip;
            }
        }
        self.lanes.count_included(&lane_tips)
    }

    pub fn count_backlog_after(&self, parent: &ChainTip) -> u64 {
        self.get_backlog_count().saturating_sub(self.lanes.count_included(&parent.registry.progress.lane_tips))
    }

    /// Also returns the number of its transactions. All batches of `cut` must be held.
    pub fn build_body(&self, parent: &ChainTip, cut: Vec<LaneCut>, operations: Vec<Operation>) -> (Body, u64) {
        let count = self.count_through(parent, &cut).saturating_sub(self.count_through(parent, &[]));
        let transaction_count = parent.registry.has_consensus_version_2().then_some(count as u32);
        (Body { cut, operations, transaction_count }, count)
    }

    /// The cut on top of `parent`, the unfinalized child of the tip.
    pub fn build_cut_after(&mut self, context: &Context, parent: &ChainTip) -> Option<Vec<LaneCut>> {
        let own_head = LaneCut { lane: context.validator?, tip: self.get_own_head(context) };
        let view = View::new(context, &self.lanes, &self.load);
        Some(self.cuts.build_cut(view, own_head, 0, Some(&parent.registry)).lanes)
    }
}
