//! Passes verified votes and timeouts on to the validators that cannot reach their signers (R12).

use std::collections::{BTreeMap, VecDeque};

use qledger_consensus::VoteKeeper;
use qledger_mempool::{Quota, TokenBucket};
use qledger_types::{Message, Phase, Round, ValidatorId, VoteRequest};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{InvalidInput, Timer};

/// Messages per second for all requesters together, about 3 MB/s.
const TOTAL_RATE: u64 = 16_000;
/// The rate and the burst for one requester stay below its limits for control messages.
const MAX_REQUESTER_RATE: u64 = 800;
const BURST_MS: u64 = 500;
const CREDIT_RETRY_MS: u64 = 20;

/// Names a message of the [`VoteKeeper`].
#[derive(Clone, Copy)]
pub(super) struct LogEntry {
    pub round: Round,
    pub signer: ValidatorId,
    /// `None` for a timeout.
    pub phase: Option<Phase>,
}

impl LogEntry {
    /// The requester counts its current round and the next (C4). A slow signer's only message may be a timeout of the
    /// previous round, without which the requester would have no route, and never wait for it (C15).
    fn is_requested(&self, request: &VoteRequest) -> bool {
        (request.round.saturating_sub(self.phase.is_none().into())..=request.round.saturating_add(1))
            .contains(&self.round)
            && request.signers.binary_search(&self.signer).is_ok()
    }

    fn build_message(&self, votes: &VoteKeeper) -> Option<Message> {
        let Some(phase) = self.phase else {
            return votes.get_timeout(self.round, self.signer).cloned().map(Message::Timeout);
        };
        let vote = votes.get_tally(self.round, phase)?.get_vote(self.signer)?.clone();
        Some(Message::Vote { vote, proposal: None })
    }
}

struct Requester {
    request: VoteRequest,
    /// The index in the log of the next entry to consider.
    next_index: usize,
}

#[derive(Default)]
pub(super) struct VoteRelay {
    /// The verified messages of the current height's latest rounds, in the order of their arrival.
    log: VecDeque<LogEntry>,
    /// Each validator's latest request, for the current height or a later one.
    requesters: BTreeMap<ValidatorId, Requester>,
    /// They outlive the requests, so that a new height refills none.
    buckets: BTreeMap<ValidatorId, TokenBucket>,
}

impl VoteRelay {
    pub fn record_message(&mut self, entry: LogEntry) {
        self.log.push_back(entry);
    }

    /// Drops the messages below the previous round. A requester that is further behind gets a round certificate (C14).
    pub fn start_round(&mut self, votes: &VoteKeeper) {
        let round = votes.get_round();
        let is_obsolete = |entry: &&LogEntry| round == 0 || entry.round.saturating_add(1) < round;
        let obsolete_count = self.log.iter().take_while(is_obsolete).count();
        self.log.drain(..obsolete_count);
        self.requesters.retain(|_, requester| {
            requester.next_index = requester.next_index.saturating_sub(obsolete_count);
            requester.request.height >= votes.get_height()
        });
    }

    pub fn receive_request(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        request: &VoteRequest,
    ) -> Result<(), InvalidInput> {
        if !request.signers.is_sorted_by(|left, right| left < right) {
            return Err(InvalidInput::SignerOrder);
        }
        if (context.get_height()..=context.get_height().saturating_add(1)).contains(&request.height) {
            // A repetition must not restart a pass that waits for credit, or the later entries would never be sent.
            let unfinished = self.requesters.get(&sender).filter(|previous| {
                (previous.request.height, previous.request.round) == (request.height, request.round)
                    && previous.next_index < self.log.len()
            });
            let next_index = unfinished.map_or(0, |previous| previous.next_index);
            self.requesters.insert(sender, Requester { request: request.clone(), next_index });
        }
        Ok(())
    }

    pub fn has_requesters(&self) -> bool {
        !self.requesters.is_empty()
    }

    /// Gives each requester an equal share of `TOTAL_RATE`, so that none can displace another.
    pub fn send_messages(&mut self, context: &Context, outbox: &mut Outbox, votes: &VoteKeeper) {
        let Some(equal_rate) = TOTAL_RATE.checked_div(self.requesters.len() as u64) else { return };
        let quota = Quota::from_duration(equal_rate.min(MAX_REQUESTER_RATE), BURST_MS);
        for (id, requester) in &mut self.requesters {
            while requester.request.height == votes.get_height()
                && let Some(entry) = self.log.get(requester.next_index)
            {
                if entry.is_requested(&requester.request) {
                    if !self.buckets.entry(*id).or_default().try_charge_count(quota, context.now.monotonic_ms, 1) {
                        outbox.timers.start_timer(Timer::VoteRelay, CREDIT_RETRY_MS);
                        break;
                    }
                    if let Some(message) = entry.build_message(votes) {
                        outbox.send_message(context.get_key(*id), message);
                    }
                }
                requester.next_index = requester.next_index.saturating_add(1);
            }
        }
    }
}
