//! The proposal for the next height, built on a locked value while its precommits are still in flight (C7).

use std::sync::Arc;

use qledger_consensus::VoteKeeper;
use qledger_registry::{build_header, build_tip, check_block, select_proposer};
use qledger_signer::{Request, Status};
use qledger_types::{Block, Body, ChainTip, Lock, Message, Proposal, Signed};

use crate::context::Context;
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) enum EarlyProposal {
    #[default]
    Unevaluated,
    /// Another validator proposes next, or one of the two blocks changes the membership.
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

/// The tip that `lock` would finalize, if this validator proposes first on top of it.
fn build_locked_tip(context: &Context, votes: &VoteKeeper, lock: Lock) -> Option<Arc<ChainTip>> {
    let block = votes.get_block(&lock.value.block_hash).filter(|block| !block.body.changes_membership())?;
    let registry = check_block(&context.tip, &*context.verifier, block).ok()?;
    let proposer = select_proposer(&registry, context.get_height().saturating_add(1), 0);
    (Some(proposer) == context.validator).then(|| Arc::new(build_tip(&block.header, lock.value.result, registry)))
}

impl EarlyProposal {
    /// The tip on which a signer with `status` may sign an early proposal (G7).
    pub fn find_parent(&mut self, context: &Context, votes: &VoteKeeper, status: &Status) -> Option<Arc<ChainTip>> {
        // A lock of round 0 shows that this process signs in that round, so no restart has closed it.
        let lock = status.lock.filter(|lock| lock.round == 0 && votes.get_round() == 0)?;
        if matches!(self, Self::Unevaluated) {
            *self = build_locked_tip(context, votes, lock).map_or(Self::Excluded, Self::Possible);
        }
        if let Self::Possible(parent) = self { Some(Arc::clone(parent)) } else { None }
    }

    /// Without a `body`, the proposal waits for the finality of `parent`.
    pub fn request_signature(&mut self, context: &Context, parent: &ChainTip, body: Option<Body>) -> Option<Request> {
        *self = Self::Excluded;
        let (body, proposer) = (body?, context.validator?);
        let (header, _) = build_header(parent, &*context.verifier, 0, context.now.unix_ms, &body).ok()?;
        let proposal = Proposal { height: header.height, round: 0, proposer, block_hash: header.compute_hash() };
        *self = Self::Requested(Arc::new(Block { header, body }));
        Some(Request::SignProposal(proposal))
    }

    /// The receivers keep `proposal` until they reach its height (C4).
    pub(super) fn send_proposal(&mut self, outbox: &mut Outbox, proposal: &Signed<Proposal>) {
        let Self::Requested(block) = self else { return };
        let (proposal, block) = (proposal.clone(), Arc::clone(block));
        *self = Self::Sent(Arc::clone(&block), proposal.clone());
        outbox.broadcast_message(Message::Proposal { proposal, block, justification: None });
    }
}
