//! Routes the signer's responses, and moves the signer to the current slot.

use qledger_signer::{Output, Response};
use qledger_types::{Choice, Phase, Signed, SignerRecord, Vote};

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
            Some((Purpose::Declaration, _)) => self.confirm_swap(),
            Some((_, Output::Done | Output::Statement(_))) | None => {}
        }
    }

    fn restore_record(&mut self, record: Box<SignerRecord>) {
        self.restore_swap(record.declaration.clone());
        if record.get_incarnation() == self.context.get_incarnation() {
            self.recovery.inspect_record(&record);
            record.lock.iter().for_each(|lock| self.context.record_stored_votes(&lock.certificate));
        }
        self.consensus.restore_record(&self.context, record);
    }

    pub(super) fn observe_own_vote(&mut self, vote: Signed<Vote>) {
        if let Some(request) = self.recovery.observe_own_vote(&self.context, vote) {
            self.signer.send_request(&mut self.outbox, Purpose::Recovery, request);
        }
    }

    /// Moves the signer to the current height and round, and through its recovery.
    pub(super) fn advance_signer(&mut self) {
        self.store_requested_swap();
        let (context, outbox, votes) = (&self.context, &mut self.outbox, self.consensus.get_votes());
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
    }
}
