//! The body of a fresh block, on top of the tip or of its unfinalized child (C7).

use qledger_types::{Body, ChainTip, LaneCut, MAX_BATCH_TRANSACTIONS, Operation};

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

    /// The cut on top of `parent`, the unfinalized child of the tip. It is `None` if both blocks together reach the
    /// limit of one, because a cut after the finality of `parent` takes more.
    pub fn build_cut_after(&mut self, context: &Context, parent: &ChainTip) -> Option<Vec<LaneCut>> {
        let own_head = LaneCut { lane: context.validator?, tip: self.get_own_head(context) };
        let mut cut = self.cuts.build_cut(View::new(context, &self.lanes, &self.load), own_head, 0).lanes;
        let free_count = self.lanes.get_cut_limit().saturating_sub(self.count_through(&context.tip, &cut));
        cut.retain(|cut| {
            let base = parent.registry.progress.lane_tips.get(usize::from(cut.lane));
            self.lanes.get_lane(cut.lane).zip(base).is_some_and(|(lane, base)| {
                cut.tip.sequence > base.sequence && (*base == lane.get_finalized() || lane.is_preferred(base))
            })
        });
        (free_count >= MAX_BATCH_TRANSACTIONS as u64).then_some(cut)
    }
}
