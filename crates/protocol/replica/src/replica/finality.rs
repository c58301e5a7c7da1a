//! Finalizes the current height from its decision or from a fetched block, and starts the next one.

use std::sync::Arc;

use qledger_registry::{build_tip, check_block};
use qledger_types::{FinalizedBlock, Message, Registry};

use super::{MAX_UNSYNCED_BLOCKS, Replica};
use crate::{Effect, Stage};

/// Pending operations are sent again to the proposers after this many heights, in case a message was lost.
const OPERATION_REPEAT_HEIGHTS: u64 = 2;

impl Replica {
    pub(super) fn advance_block_sync(&mut self) {
        let votes = self.consensus.get_votes();
        let decided_hash = votes.get_decision().map(|decision| decision.value.block_hash);
        let can_execute = self.recovery.is_caught_up()
            && decided_hash.is_none_or(|block_hash| votes.get_block(&block_hash).is_some());
        let own_progress_ms = if can_execute { self.execution.estimate_own_progress_ms(decided_hash) } else { 0 };
        self.block_sync.request_blocks(&self.context, &mut self.outbox, votes.get_decision(), own_progress_ms);
        self.block_sync.request_state(&self.context, &mut self.outbox);
    }

    /// Finalizes the current height if its certificate, block and outputs are all here, and returns whether it did.
    pub(super) fn advance_finality(&mut self) -> bool {
        if self.context.tip.height >= self.context.durable_height.saturating_add(MAX_UNSYNCED_BLOCKS) {
            return false;
        }
        let Some((finalized, registry)) = self.build_decided_block().or_else(|| self.take_fetched_block()) else {
            return false;
        };
        // C13: a node that fetched the block only for its withheld certificate is not lagging.
        let was_executed = self.execution.find_outputs(&finalized.certificate.value).is_some();
        self.consensus.readiness.record_finalized_block(&self.context, was_executed);
        self.finalize_block(finalized, registry);
        true
    }

    fn build_decided_block(&self) -> Option<(FinalizedBlock, Registry)> {
        let votes = self.consensus.get_votes();
        let certificate = votes.get_decision()?;
        let block = Arc::clone(votes.get_block(&certificate.value.block_hash)?);
        let outputs = Arc::clone(self.execution.find_outputs(&certificate.value)?);
        let registry = check_block(&self.context.tip, &*self.context.verifier, &block).ok()?;
        Some((FinalizedBlock { block, certificate: certificate.clone(), proposal: None, outputs }, registry))
    }

    fn take_fetched_block(&mut self) -> Option<(FinalizedBlock, Registry)> {
        let fetched = self.block_sync.take_fetched_block(&self.context)?;
        let (finalized, registry) = fetched.map_err(|(peer, reason)| self.reject_input(peer, reason)).ok()?;
        if let Some(proposal) = &finalized.proposal {
            // A forged proposal does not make the block invalid. It is only not stored.
            let _ =
                self.evidence.inspect_proposal(&self.context, &mut self.outbox, finalized.certificate.round, proposal);
        }
        self.consensus.inspect_certificate(&self.context, &finalized.certificate);
        self.route_findings();
        Some((finalized, registry))
    }

    fn finalize_block(&mut self, mut finalized: FinalizedBlock, registry: Registry) {
        let (context, outbox) = (&mut self.context, &mut self.outbox);
        let (height, value) = (context.get_height(), finalized.certificate.value);
        finalized.proposal = self.evidence.finalize_proposal(context, outbox, &finalized.certificate);
        outbox.report_stage(height, Stage::Finalized);
        self.consensus.add_certificate(&finalized.certificate);
        finalized.certificate.list_votes().for_each(|vote| context.peers.record_vote(&vote));
        for wrong_value in self.execution.finalize_value(outbox, height, &value) {
            self.consensus.record_contradiction(height, wrong_value);
        }
        self.clock_check.record_block_time(context, &finalized);
        let is_time_ahead = self.clock_check.is_chain_time_ahead(context);
        let offsets_ms = match context.validator {
            Some(_) if !is_time_ahead && crate::clock_check::is_own_block_with_lowest_time(context, &finalized) => None,
            Some(_) => {
                self.consensus.compute_accepted_offsets_ms(&finalized, crate::clock_check::compute_max_wait_ms(context))
            }
            None => crate::clock_check::estimate_accepted_offsets_ms(context, &finalized),
        };
        if let Some(offsets_ms) = offsets_ms {
            self.clock_check.record_sample(offsets_ms);
        }
        self.execution.finalize_standing_swap(context, outbox, &finalized.certificate);

        let has_new_membership = registry.membership.epoch != context.get_membership().epoch;
        if registry.membership.get_incarnation() != context.get_incarnation() {
            self.evidence.enter_incarnation();
        }
        let (parent, floor_ms) = (finalized.build_certified_header(), finalized.outputs.get_floor_ms());
        context.tip = Arc::new(build_tip(&parent.header, value.result, registry));
        context.finalized_at_ms = context.now.monotonic_ms;
        outbox.push_effect(Effect::Commit { finalized: Arc::new(finalized), tip: Arc::clone(&context.tip) });
        self.signer.add_parent(context, parent);
        self.mempool.finalize_lanes(context, outbox, floor_ms);
        if has_new_membership {
            self.adopt_membership();
        } else if self.evidence.needs_recheck(context.get_height()) {
            self.evidence.prune_operations(context, outbox);
        }
        self.start_height();
    }

    pub(super) fn adopt_membership(&mut self) {
        let membership = Arc::clone(self.context.get_membership());
        self.context.validator = membership.find_by_key(&self.context.public_key);
        self.context.peers.set_membership(&membership);
        self.execution.verify_own_declaration(&self.context);
        if self.execution.is_swap_revoked(&self.context) {
            self.outbox.push_report(crate::Report::SwapRevoked);
        }
        self.execution.verify_standing_declarations(&self.context, &mut self.outbox);
        self.execution.request_plan();
        self.staging.adopt_membership(&self.context, &self.mempool);
        self.evidence.prune_operations(&self.context, &mut self.outbox);
        self.outbox.push_effect(Effect::SetMembership(membership));
    }

    pub(super) fn start_height(&mut self) {
        self.consensus.start_height(&self.context, &mut self.outbox);
        self.context.peers.late_voters = self.consensus.list_late_voters();
        // An early proposal is compared only now, because another parent may have scheduled another proposer.
        if let Some(proposal) = self.consensus.get_votes().get_proposal(0) {
            self.evidence.record_own_proposal(&self.context, proposal);
        }
        self.block_sync.start_height(self.context.get_height());
        self.announce_round();

        let status = self.build_status_message();
        if crate::availability::must_announce_readiness(self) {
            self.outbox.broadcast_message(status.clone());
        }
        self.context.peers.list_observers().for_each(|observer| self.outbox.send_message(observer, status.clone()));
        if self.context.tip.height.is_multiple_of(OPERATION_REPEAT_HEIGHTS) {
            let proposers = self.consensus.get_round_view().proposers;
            for operation in self.evidence.list_due(&self.context).cloned() {
                self.outbox.send_to_proposers(&self.context, proposers, &Message::Operation(operation));
            }
        }
    }
}
