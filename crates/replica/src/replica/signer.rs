//! Routes the signer's responses, and moves the signer to the current slot.

use qledger_signer::{Output, Request, Response};
use qledger_types::{Choice, Declaration, Phase, Signed, SignerRecord, Vote};

use super::Replica;
use crate::signing::Purpose;

impl Replica {
    pub(super) fn route_signer_response(&mut self, response: Response) {
        let (context, outbox) = (&self.context, &mut self.outbox);
        let output = self.signer.receive_response(context, outbox, response);
        self.recovery.set_status(context, outbox, self.signer.get_status().copied());
        match output {
            Some((_, Output::Record(record))) => self.restore_record(record),
            Some((_, Output::Proposal(proposal))) => {
                if self.consensus.send_own_proposal(context, outbox, &proposal) {
                    self.evidence.record_own_proposal(context, &proposal);
                }
            }
            // C9: another block became final while the signer synced, and may have orphaned this one's batches.
            Some((_, Output::Vote(vote)))
                if vote.phase == Phase::Precommit
                    && vote.height <= context.tip.height
                    && matches!(vote.choice, Choice::Value(value) if value.block_hash != context.tip.block_hash) => {}
            Some((_, Output::Vote(vote))) => {
                let proposal =
                    (vote.phase == Phase::Prevote).then(|| self.evidence.attach_proposal(vote.height, vote.round));
                self.consensus.send_own_vote(context, outbox, vote, proposal.flatten());
            }
            Some((_, Output::Timeout(timeout))) => self.consensus.send_own_timeout(outbox, timeout),
            Some((Purpose::Answer(peer), Output::Statement(statement))) => {
                self.recovery.send_answer(context, outbox, peer, statement);
            }
            Some((Purpose::Declaration, _)) if !self.signer.is_pending(Purpose::Declaration) => {
                self.signer.set_stored_declaration(context, self.execution.get_own_declaration(context).cloned());
            }
            Some((_, Output::Done | Output::Statement(_))) | None => {}
        }
    }

    fn restore_record(&mut self, record: Box<SignerRecord>) {
        self.recovery.inspect_record(&record);
        let fork_height = self.context.settings.resolved_fork_height;
        if qledger_signer::has_abandoned_votes(&record, fork_height) {
            let request = Request::ForgetAbandonedVotes { fork_height };
            self.signer.send_request(&mut self.outbox, Purpose::Recovery, request);
        }
        self.reconcile_swaps(record.declaration.clone());
        record.lock.iter().for_each(|lock| self.context.record_stored_votes(&lock.certificate));
        self.consensus.restore_record(&self.context, record);
    }

    /// SW7. An invalid signature does not show that `stored` is older: this node may lack the block with its key.
    fn reconcile_swaps(&mut self, stored: Option<Signed<Declaration>>) {
        let has_changed = self.signer.set_stored_declaration(&self.context, stored.clone());
        self.signer.is_swap_deferred = false;
        let is_older = |stored: &Signed<Declaration>, own: &Signed<Declaration>| {
            stored.sequence < own.sequence || (!has_changed && stored != own)
        };
        let own = self.execution.get_own_declaration(&self.context).cloned();
        match (own, stored) {
            // The signer has not received the latest swap.
            (Some(own), stored) if stored.as_ref().is_none_or(|stored| is_older(stored, &own)) => {
                self.signer.store_declaration(&self.context, &mut self.outbox, own);
            }
            (own, Some(stored)) => {
                let is_superseded = own.is_some_and(|own| own != stored);
                if is_superseded {
                    self.evidence.remove_declaration(stored.validator);
                }
                self.execution.swap_primary(stored);
                self.execution.verify_own_declaration(&self.context);
                if let Some(own) = self.execution.get_own_declaration(&self.context) {
                    self.evidence.record_declaration(&self.context, own.clone());
                }
                if is_superseded {
                    self.evidence.store_operations(&self.context, &mut self.outbox);
                }
            }
            _ => {}
        }
    }

    pub(super) fn observe_own_vote(&mut self, vote: Signed<Vote>) {
        if let Some(request) = self.recovery.observe_own_vote(&self.context, vote) {
            self.signer.send_request(&mut self.outbox, Purpose::Recovery, request);
        }
    }

    /// Moves the signer to the current height and round, and through its recovery.
    pub(super) fn advance_signer(&mut self) {
        if self.signer.is_swap_deferred
            && self.signer.get_status().is_some()
            && !self.signer.has_unverifiable_declaration(&self.context)
        {
            self.reconcile_swaps(self.signer.get_stored_declaration().cloned());
        }
        let (context, outbox, votes) = (&self.context, &mut self.outbox, self.consensus.get_votes());
        if let Some(own) = self.execution.get_own_declaration(context) {
            self.signer.sync_declaration_height(outbox, own);
        }
        self.recovery.update_caught_up(context, outbox);
        self.recovery.send_queries(context, outbox, votes.get_valid());
        self.recovery.relay_next_query(context, outbox);
        // A proof is built for the signer's position, so that must not be changing.
        if !self.signer.is_pending(Purpose::Position)
            && self.signer.poll_idle_status(outbox, Purpose::Recovery).is_some()
            && let Some(membership) = self.signer.find_membership(context)
            && let Some(request) = self.recovery.poll_proof(context, outbox, membership, votes.get_valid())
        {
            if let Some(permit) = self.recovery.find_used_permit()
                && self.evidence.record_rejoin(context, outbox, permit)
            {
                outbox.broadcast_message(qledger_types::Message::Rejoin(permit.clone()));
            }
            self.signer.send_request(outbox, Purpose::Recovery, request);
        }
        self.signer.advance_position(context, outbox, votes.get_round_certificate());
        self.context.settings.is_emptied &= !self.recovery.is_caught_up();
    }
}
