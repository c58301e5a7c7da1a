//! The proposal for the next height, built on a locked value while its precommits are still in flight (C7).

use std::sync::Arc;

use qledger_registry::{build_header, build_tip, check_block, select_proposer};
use qledger_signer::Request;
use qledger_types::{Block, Body, ChainTip, LaneCut, Lock, Message, Proposal, Signed};

use super::{Consensus, OwnProposal};
use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

#[derive(Default)]
pub(super) enum EarlyProposal {
    #[default]
    Unevaluated,
    /// Another validator proposes next, or the locked block changes the membership.
    Excluded,
    /// This validator proposes on top of this tip, if it is finalized.
    Possible(Arc<ChainTip>),
    Requested(Arc<Block>),
    Sent(Arc<Block>, Signed<Proposal>),
}

/// Whether `block` was built on the tip's block and result.
pub(super) fn has_tip_as_parent(context: &Context, block: &Block) -> bool {
    (block.header.parent_hash, block.header.parent_result) == (context.tip.block_hash, context.tip.result)
}

impl Consensus {
    fn build_locked_tip(&self, context: &Context, lock: Lock) -> Option<Arc<ChainTip>> {
        let block = self.votes.get_block(&lock.value.block_hash).filter(|block| block.body.operations.is_empty())?;
        let registry = check_block(&context.tip, &*context.verifier, block).ok()?;
        let proposer = select_proposer(&registry, context.get_height().saturating_add(1), 0);
        (Some(proposer) == context.validator && self.early_proposal_height <= context.get_height())
            .then(|| Arc::new(build_tip(&block.header, lock.value.result, registry)))
    }

    /// Returns the tip that `lock` would finalize, once this validator's block on top of it is due.
    pub fn poll_early_parent(&mut self, context: &Context, outbox: &mut Outbox, lock: Lock) -> Option<Arc<ChainTip>> {
        if matches!(self.early_proposal, EarlyProposal::Unevaluated) {
            self.early_proposal =
                self.build_locked_tip(context, lock).map_or(EarlyProposal::Excluded, EarlyProposal::Possible);
        }
        let EarlyProposal::Possible(parent) = &self.early_proposal else { return None };
        let due_unix_ms = parent.time_ms.saturating_add(context.get_membership().parameters.block_interval_ms.into());
        let due_ms = context.now.monotonic_ms.saturating_add(due_unix_ms.saturating_sub(context.now.unix_ms));
        let is_current = (lock.round, lock.value.block_hash) == (self.get_round(), parent.block_hash);
        (is_current && outbox.timers.poll_timer(Timer::BlockDue, due_ms)).then(|| Arc::clone(parent))
    }

    pub fn request_early_proposal(
        &mut self,
        context: &Context,
        parent: &ChainTip,
        cut: Option<Vec<LaneCut>>,
    ) -> Option<Request> {
        self.early_proposal = EarlyProposal::Excluded;
        let body = Body { cut: cut?, operations: Vec::new() };
        let (header, _) = build_header(parent, &*context.verifier, 0, context.now.unix_ms, &body).ok()?;
        let proposal = Proposal {
            height: header.height,
            round: 0,
            proposer: context.validator?,
            block_hash: header.compute_hash(),
        };
        self.early_proposal_height = header.height;
        self.early_proposal = EarlyProposal::Requested(Arc::new(Block { header, body }));
        Some(Request::SignProposal(proposal))
    }

    /// The receivers keep `proposal` until they reach its height (C4).
    pub(super) fn send_early_proposal(&mut self, outbox: &mut Outbox, proposal: &Signed<Proposal>) {
        let EarlyProposal::Requested(block) = &self.early_proposal else { return };
        outbox.broadcast_message(Message::Proposal {
            proposal: proposal.clone(),
            block: Arc::clone(block),
            justification: None,
        });
        self.early_proposal = EarlyProposal::Sent(Arc::clone(block), proposal.clone());
    }

    /// Makes the early proposal that of round 0 of the new height. With another parent, that round fails.
    pub(super) fn adopt_early_proposal(&mut self, context: &Context) {
        match std::mem::take(&mut self.early_proposal) {
            EarlyProposal::Requested(block) if has_tip_as_parent(context, &block) => {
                self.own_proposal = OwnProposal::Requested(block, None);
            }
            EarlyProposal::Sent(block, proposal) if proposal.proposer == self.proposers[0] => {
                let valid_block = has_tip_as_parent(context, &block).then(|| Arc::clone(&block));
                self.votes.add_proposal(proposal.clone(), valid_block, None);
                self.own_proposal =
                    OwnProposal::Sent(Box::new(Message::Proposal { proposal, block, justification: None }));
            }
            _ => {}
        }
    }
}
