//! Confirms that no block above this node's tip was final when a read arrived (`spec/reads.md`).

mod answers;
mod ranking;
mod relay;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use qledger_quorum::is_supermajority;
use qledger_types::{
    Hash, Height, Membership, Message, PublicKey, ReadMessage, RecoveryStatement, Signed, ValidatorId,
};

use self::answers::Answers;
use self::ranking::PeerRanking;
use self::relay::{RelayedQueries, compute_bound};
pub(crate) use self::relay::{combine_nonces, is_barrier_nonce};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, InvalidInput, Timer};

/// L5: the budget of first queries, and separately that of repeated ones.
const QUERIES_PER_SECOND: u64 = 3200;
/// Keeps a connection's queries and answers under half of its control message rate.
const MIN_VALIDATOR_INTERVAL_MS: u64 = 4;
/// Observers share one control message rate.
const MIN_OBSERVER_INTERVAL_MS: u64 = 25;
const MAX_REPEAT_DELAY_MS: u64 = 250;
pub const READ_TIMEOUT_MS: u64 = 2000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReadRefusal {
    #[error(
        "the node is cut off from a supermajority: it reaches validators with {reached_stake} of {total_stake} stake, \
         so a block above its height {height} may be final; a read with min_height={height} needs no confirmation"
    )]
    CutOff { height: Height, reached_stake: u64, total_stake: u64 },
    #[error(
        "a block above the node's height {height} may be final: validators have precommitted one or are still \
         recovering, and the node has no certificate for it"
    )]
    Undecided { height: Height },
    #[error("the node has stopped, because it holds two conflicting certificates for height {height}")]
    Forked { height: Height },
    #[error("the node's remote signer does not serve it; a read with min_height needs no confirmation")]
    SignerLost,
}

struct Barrier {
    sequence: u64,
    start_ms: u64,
    repeat_ms: u64,
    was_repeated: bool,
    answers: Answers,
}

pub(crate) struct ReadBarrier {
    nonce: u64,
    own_bound: Option<Height>,
    has_waiting_reads: bool,
    last_sequence: u64,
    /// Oldest first. An answer also counts for all older barriers, so they finish in this order.
    barriers: VecDeque<Barrier>,
    /// That of the previous step, whose keys have given the answers of `barriers`.
    membership: Option<Arc<Membership>>,
    ranking: PeerRanking,
    relayed_queries: RelayedQueries,
    /// A validator relays one nonce per observer, and the recovery's has priority.
    pub is_recovering: bool,
    next_start_ms: u64,
    next_repeat_ms: u64,
    /// The tip's height at the latest evaluation and the time of the next. `None` after a new answer.
    next_evaluation: Option<(Height, u64)>,
}

impl ReadBarrier {
    pub fn new(nonce: u64, secret: Hash) -> Self {
        Self {
            nonce,
            own_bound: None,
            has_waiting_reads: false,
            last_sequence: 0,
            barriers: VecDeque::new(),
            membership: None,
            ranking: PeerRanking::default(),
            relayed_queries: RelayedQueries::new(nonce, secret),
            is_recovering: false,
            next_start_ms: 0,
            next_repeat_ms: 0,
            next_evaluation: None,
        }
    }

    pub fn request_barrier(&mut self) {
        self.has_waiting_reads = true;
    }

    /// Refuses every waiting read.
    pub fn refuse_reads(&mut self, outbox: &mut Outbox, refusal: ReadRefusal) {
        let unassigned = self.has_waiting_reads.then(|| self.assign_reads(outbox));
        for barrier in self.barriers.drain(..).map(|barrier| barrier.sequence).chain(unassigned) {
            outbox.push_effect(Effect::FinishReads { barrier, result: Err(refusal) });
        }
    }

    /// Returns the sequence number of the waiting reads' barrier.
    fn assign_reads(&mut self, outbox: &mut Outbox) -> u64 {
        self.has_waiting_reads = false;
        self.last_sequence = self.last_sequence.saturating_add(1);
        outbox.push_effect(Effect::StartReads { barrier: self.last_sequence });
        self.last_sequence
    }

    pub fn receive_message(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey, message: ReadMessage) {
        match (message, context.peers.get_validator_id(&peer)) {
            (ReadMessage::Query { nonce, sequence }, _) => {
                outbox
                    .send_message(peer, Message::Read(ReadMessage::Answer { nonce, sequence, bound: self.own_bound }));
            }
            (ReadMessage::Answer { nonce, sequence, bound }, Some(sender))
                if nonce == self.nonce && sequence <= self.last_sequence =>
            {
                self.ranking.record_answer(context, sender, sequence, bound);
                self.record_answer(sender, sequence, bound);
            }
            (ReadMessage::Answer { .. }, _) => {}
        }
    }

    pub fn receive_relayed_nonces(&mut self, relay: ValidatorId, nonces: &[Hash]) {
        self.relayed_queries.receive_nonces(relay, nonces);
    }

    /// L7: the signature and the nonce prove the answer, whichever peer has sent it.
    pub fn receive_statement(
        &mut self,
        context: &Context,
        statement: &Signed<RecoveryStatement>,
    ) -> Result<(), InvalidInput> {
        let responder = statement.responder;
        let (Some(sequence), Some(id)) =
            (self.relayed_queries.find_sequence(&statement.nonce), context.peers.get_validator_id(&responder))
        else {
            return Ok(());
        };
        if self.barriers.iter().any(|barrier| barrier.sequence <= sequence && !barrier.answers.has_bound(id)) {
            if !context.is_signed_by(statement, &responder) {
                return Err(InvalidInput::RecoveryStatement { responder });
            }
            self.record_answer(id, sequence, compute_bound(statement));
        }
        Ok(())
    }

    fn can_use_relay(&self, context: &Context) -> bool {
        context.validator.is_none() && !self.is_recovering && list_connected(context).next().is_some()
    }

    fn record_answer(&mut self, sender: ValidatorId, sequence: u64, bound: Option<Height>) {
        for barrier in self.barriers.iter_mut().take_while(|barrier| barrier.sequence <= sequence) {
            barrier.answers.insert_answer(sender, bound);
            self.next_evaluation = None;
        }
    }

    /// Must end every step, so that no answer omits a precommit that was sent before it.
    pub fn advance_barriers(&mut self, context: &Context, outbox: &mut Outbox, own_bound: Option<Height>) {
        self.own_bound = own_bound;
        let current = context.get_membership();
        if let Some(previous) =
            self.membership.replace(Arc::clone(current)).filter(|previous| previous.epoch != current.epoch)
        {
            self.barriers.iter_mut().for_each(|barrier| barrier.answers.remove_former_keys(&previous, current));
        }
        self.finish_barriers(context, outbox);
        if self.has_waiting_reads && outbox.timers.poll_timer(Timer::ReadBarrier, self.next_start_ms) {
            self.start_barrier(context, outbox);
            self.finish_barriers(context, outbox);
        }
    }

    fn start_barrier(&mut self, context: &Context, outbox: &mut Outbox) {
        let (sequence, start_ms) = (self.assign_reads(outbox), context.now.monotonic_ms);
        let own_id = context.validator.filter(|_| self.own_bound.is_some());
        let (peer_ids, round_trip_ms) = self.ranking.select_nearest(context, own_id, sequence);
        let repeat_delay_ms = round_trip_ms.saturating_add(10).saturating_mul(2).min(MAX_REPEAT_DELAY_MS);
        let repeat_ms = start_ms.saturating_add(repeat_delay_ms);
        self.barriers.push_back(Barrier {
            sequence,
            start_ms,
            repeat_ms,
            was_repeated: false,
            answers: Answers::default(),
        });
        if let Some(validator) = context.validator {
            self.record_answer(validator, sequence, self.own_bound);
        }
        self.next_start_ms = self.send_queries(context, outbox, &peer_ids);
    }

    /// Returns the time at which the budget allows the next queries.
    fn send_queries(&mut self, context: &Context, outbox: &mut Outbox, peer_ids: &[ValidatorId]) -> u64 {
        let query = ReadMessage::Query { nonce: self.nonce, sequence: self.last_sequence };
        for id in peer_ids {
            self.ranking.record_query(*id, self.last_sequence, context.now.monotonic_ms);
            outbox.send_message(context.get_key(*id), Message::Read(query));
        }
        let min_ms = if context.validator.is_some() { MIN_VALIDATOR_INTERVAL_MS } else { MIN_OBSERVER_INTERVAL_MS };
        // 2 ms per open barrier limits their number to 45 within `READ_TIMEOUT_MS`.
        let min_ms = min_ms.max((self.barriers.len() as u64).saturating_mul(2));
        let interval_ms = (peer_ids.len() as u64).saturating_mul(1000).div_ceil(QUERIES_PER_SECOND);
        context.now.monotonic_ms.saturating_add(interval_ms.max(min_ms))
    }

    fn finish_barriers(&mut self, context: &Context, outbox: &mut Outbox) {
        if let Some((height, time_ms)) = self.next_evaluation
            && height == context.tip.height
            && !outbox.timers.poll_timer(Timer::ReadBarrier, time_ms)
        {
            return;
        }
        self.next_evaluation = None;
        while let Some(mut barrier) = self.barriers.pop_front() {
            let Some(result) = barrier.find_result(context, self.can_use_relay(context)) else {
                let time_ms = self.repeat_queries(context, outbox, &mut barrier);
                outbox.timers.set_timer(Timer::ReadBarrier, time_ms);
                self.next_evaluation = Some((context.tip.height, time_ms));
                return self.barriers.push_front(barrier);
            };
            if result.is_ok() && barrier.was_repeated {
                barrier.answers.list_unconfirming(context.tip.height).for_each(|id| self.ranking.demote_peer(id));
            }
            outbox.push_effect(Effect::FinishReads { barrier: barrier.sequence, result });
        }
    }

    /// Asks every validator that has not answered an overdue `barrier`. Returns the time of its next evaluation.
    fn repeat_queries(&mut self, context: &Context, outbox: &mut Outbox, barrier: &mut Barrier) -> u64 {
        let now_ms = context.now.monotonic_ms;
        if now_ms >= barrier.repeat_ms.max(self.next_repeat_ms) {
            let peer_ids: Vec<_> = list_connected(context).filter(|id| !barrier.answers.has_bound(*id)).collect();
            self.next_repeat_ms = self.send_queries(context, outbox, &peer_ids);
            if self.can_use_relay(context) {
                self.relayed_queries.send_queries(context, outbox, self.last_sequence);
            }
            barrier.repeat_ms = now_ms.saturating_add(MAX_REPEAT_DELAY_MS);
            barrier.was_repeated = true;
        }
        barrier.repeat_ms.max(self.next_repeat_ms).min(barrier.start_ms.saturating_add(READ_TIMEOUT_MS))
    }
}

impl Barrier {
    fn find_result(&self, context: &Context, can_use_relay: bool) -> Option<Result<Height, ReadRefusal>> {
        let (membership, height) = (context.get_membership(), context.tip.height);
        let age_ms = context.now.monotonic_ms.saturating_sub(self.start_ms);
        // L3.
        if self.answers.has_supermajority(membership, height) {
            return Some(Ok(height));
        }
        // L6.
        let has_timed_out = age_ms >= READ_TIMEOUT_MS;
        let mut reached: Vec<_> = self.answers.list_responders().collect();
        reached.extend(list_connected(context).filter(|id| !has_timed_out && !self.answers.has_answer(*id)));
        let (reached_stake, total_stake) = (membership.sum_validator_stakes(reached), membership.sum_stake());
        if !is_supermajority(reached_stake, total_stake) && (has_timed_out || !can_use_relay) {
            return Some(Err(ReadRefusal::CutOff { height, reached_stake, total_stake }));
        }
        has_timed_out.then_some(Err(ReadRefusal::Undecided { height }))
    }
}

fn list_connected(context: &Context) -> impl Iterator<Item = ValidatorId> {
    context.peers.list_validators().map(|(_, id, _)| id)
}
