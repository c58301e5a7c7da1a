//! Takes the steps of the current round: proposing, voting and entering the next one.

use std::sync::Arc;

use qledger_consensus::Role;
use qledger_mempool::{TARGET_BLOCK_TRANSACTIONS, allows_early_block};
use qledger_signer::{Request, Status};
use qledger_types::{Block, RoundCertificate};

use super::Replica;
use crate::Timer;
use crate::consensus::{Action, Consensus};
use crate::round_environment::RoundEnvironment;
use crate::signing::Purpose;

/// C7: for this many rounds after a dispute certificate, its block is proposed even without the batches. Its prevoters
/// have synced them, but their disks can be restored from backups, and a block without a quorum need not be kept.
const DISPUTE_FETCH_ROUND_COUNT: qledger_types::Round = 8;

impl Replica {
    /// Takes one step in the current round, and returns whether there was one.
    pub(super) fn advance_round(&mut self) -> bool {
        match self.poll_round_action() {
            Some(Action::Sign(request)) => self.signer.send_request(&mut self.outbox, Purpose::Consensus, *request),
            Some(Action::EnterRound(certificate)) => self.enter_round(certificate),
            None => return false,
        }
        true
    }

    fn poll_round_action(&mut self) -> Option<Action> {
        if let Some(certificate) = self.consensus.take_round_certificate() {
            return Some(Action::EnterRound(certificate));
        }
        let status = self.signer.poll_idle_status(&mut self.outbox, Purpose::Consensus);
        let role = status.and_then(|status| self.consensus.get_role(&self.context, &status, self.execution.can_vote()));
        // C20: an absent validator may hold a proposal of this slot from before a rejoin.
        let must_decline =
            self.recovery.is_permitted_height(self.context.get_height()) && self.consensus.must_propose(&self.context);
        let role = role.map(|(id, role)| {
            (id, if must_decline && matches!(role, Role::Voting { .. }) { Role::Skipping } else { role })
        });
        if matches!(role, Some((_, Role::Voting { .. })))
            && self.consensus.must_propose(&self.context)
            && let Some(block) = self.select_block_to_propose()
        {
            return Some(Action::Sign(Box::new(self.consensus.request_proposal(block))));
        }
        if matches!(role, Some((_, Role::Voting { .. })))
            && let Some(request) = status.and_then(|status| self.poll_early_proposal(&status))
        {
            return Some(Action::Sign(Box::new(request)));
        }
        let environment =
            RoundEnvironment { context: &self.context, execution: &self.execution, mempool: &self.mempool };
        self.consensus.poll_action(
            &self.context,
            &mut self.outbox,
            &environment,
            role,
            self.execution.get_vote_declaration(&self.context),
        )
    }

    fn select_operations(&self) -> Vec<qledger_types::Operation> {
        self.evidence.select_operations(
            &self.context,
            // The block after a dispute is due at once, before a validator has announced its contradiction.
            |id| {
                self.execution.is_registered_contradicted(&self.context, id)
                    || self.consensus.has_disagreed_at_tip(&self.context, id)
            },
            &self.staging.list_activations(&self.context),
        )
    }

    /// C7. Pending operations wait for the regular proposal, because they are checked against the finalized tip.
    fn poll_early_proposal(&mut self, status: &Status) -> Option<Request> {
        let context = &self.context;
        let parent = self.consensus.find_early_parent(context, status)?;
        let due_unix_ms = parent.time_ms.saturating_add(context.get_membership().parameters.block_interval_ms.into());
        let due_ms = context.now.monotonic_ms.saturating_add(due_unix_ms.saturating_sub(context.now.unix_ms));
        let is_due = self.outbox.timers.poll_timer(Timer::BlockDue, due_ms);
        if !is_due
            && (!allows_early_block(&parent.registry)
                || self.mempool.count_backlog_after(&parent) <= TARGET_BLOCK_TRANSACTIONS)
        {
            return None;
        }
        let body = self.mempool.build_cut_after(context, &parent).and_then(|cut| {
            let (body, transaction_count) = self.mempool.build_body(&parent, cut, self.select_operations());
            let is_ready = is_due || transaction_count > TARGET_BLOCK_TRANSACTIONS;
            (is_ready && !body.changes_membership()).then_some(body)
        });
        self.consensus.early_proposal.request_signature(context, &parent, body)
    }

    /// C7: the valid block, else the disputed body with the current time, else a fresh block once it is due.
    fn select_block_to_propose(&mut self) -> Option<Arc<Block>> {
        let (context, votes) = (&self.context, self.consensus.get_votes());
        if let Some(valid) = votes.get_valid() {
            return Some(Arc::clone(&valid.block));
        }
        if let Some(block) = votes.get_disputed().map(|disputed| &disputed.block)
            && (votes.get_dispute_age_rounds() < DISPUTE_FETCH_ROUND_COUNT
                || self.mempool.resolve_cut(context, block.header.compute_hash(), &block.body.cut).is_ok())
        {
            return Consensus::build_block(context, block.header.round.min(votes.get_round()), block.body.clone());
        }
        let cut = if context.get_pending_restart().is_some() {
            // F13: the first block of an incarnation has no batches.
            self.outbox.timers.poll_timer(Timer::BlockDue, context.compute_min_due_ms()).then(Vec::new)?
        } else {
            self.mempool.poll_cut(context, &mut self.outbox, &self.consensus.get_round_view())?
        };
        let operations = self.select_operations();
        let (body, _) = self.mempool.build_body(&context.tip, cut, operations);
        Consensus::build_block(context, votes.get_round(), body)
    }

    fn enter_round(&mut self, certificate: Arc<RoundCertificate>) {
        if self.consensus.get_votes().list_current_prevotes().any(|vote| vote.choice != qledger_types::Choice::Nil) {
            self.execution.record_failed_round();
        }
        self.execution.record_agreed_prevotes(self.consensus.get_votes());
        let environment =
            RoundEnvironment { context: &self.context, execution: &self.execution, mempool: &self.mempool };
        if let Some((value, support)) =
            self.consensus.enter_round(&self.context, &mut self.outbox, &environment, certificate)
        {
            self.execution.demand_cross_check(&value, &support);
        }
        self.announce_round();
    }

    /// Tells the other components that consensus has entered a round.
    pub(super) fn announce_round(&mut self) {
        let votes = self.consensus.get_votes();
        self.execution.retain_blocks(|block_hash| votes.get_block(block_hash).is_some());
        self.evidence.record_schedule(&self.context, votes.get_round(), self.consensus.get_round_view().proposers);
        self.mempool.require_report();
        self.has_new_round = true;
    }
}
