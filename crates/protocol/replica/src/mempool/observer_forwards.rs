//! An observer sees no batches, so it holds each forward until the validator has answered it (C27).

use std::collections::{BTreeMap, VecDeque};

use qledger_types::{Records, Transaction, TransactionId, ValidatorId};

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

/// Restarts with each answer, so that a slow link or a long verification queue causes no duplicates.
const ANSWER_TIMEOUT_MS: u64 = 2000;

#[derive(Default)]
struct Receiver {
    /// Oldest first, each with the id of its first transaction.
    unanswered: VecDeque<(TransactionId, Records<Transaction>)>,
    answer_deadline_ms: u64,
    /// Each with the time until which it may be only in the validator's memory.
    accepted: VecDeque<(u64, Records<Transaction>)>,
}

impl Receiver {
    fn list_forwards(&self) -> impl Iterator<Item = &Records<Transaction>> {
        let accepted = self.accepted.iter().map(|(_, forward)| forward);
        accepted.chain(self.unanswered.iter().map(|(_, forward)| forward))
    }
}

/// The observer's intake capacity bounds the transactions.
#[derive(Default)]
pub(super) struct ObserverForwards {
    receivers: BTreeMap<ValidatorId, Receiver>,
}

impl ObserverForwards {
    pub fn list_forwards(&self) -> impl Iterator<Item = &Records<Transaction>> {
        self.receivers.values().flat_map(Receiver::list_forwards)
    }

    pub fn add_forward(&mut self, context: &Context, outbox: &mut Outbox, lane: ValidatorId, forward: &[Transaction]) {
        let Some(first) = forward.first() else { return };
        let receiver = self.receivers.entry(lane).or_default();
        if receiver.unanswered.is_empty() {
            receiver.answer_deadline_ms = outbox.timers.start_timer(Timer::ForwardTimeout, ANSWER_TIMEOUT_MS);
        }
        receiver.unanswered.push_back((first.body.compute_id(&context.chain_id), forward.into()));
    }

    /// Removes the oldest unanswered forward to `lane` that starts with `first_id`.
    pub fn take_answered(
        &mut self,
        context: &Context,
        lane: ValidatorId,
        first_id: TransactionId,
    ) -> Option<Records<Transaction>> {
        let receiver = self.receivers.get_mut(&lane)?;
        let index = receiver.unanswered.iter().position(|(id, _)| *id == first_id)?;
        receiver.answer_deadline_ms = context.now.monotonic_ms.saturating_add(ANSWER_TIMEOUT_MS);
        receiver.unanswered.remove(index).map(|(_, forward)| forward)
    }

    /// Holds the forward for `retention_ms` more, in which a crash of the validator would lose it.
    pub fn record_acceptance(
        &mut self,
        context: &Context,
        lane: ValidatorId,
        first_id: TransactionId,
        retention_ms: u64,
    ) {
        if let Some(forward) = self.take_answered(context, lane, first_id) {
            let end_ms = context.now.monotonic_ms.saturating_add(retention_ms);
            self.receivers.entry(lane).or_default().accepted.push_back((end_ms, forward));
        }
    }

    /// Removes all forwards to the validators that are not connected.
    pub fn take_disconnected(&mut self, context: &Context) -> Vec<Transaction> {
        let is_disconnected =
            |lane: &ValidatorId, _: &mut Receiver| context.peers.get_peer(&context.get_key(*lane)).is_none();
        let mut transactions = Vec::new();
        for (_, receiver) in self.receivers.extract_if(.., is_disconnected) {
            receiver.list_forwards().for_each(|forward| transactions.extend_from_slice(forward));
        }
        transactions
    }

    /// Forgets the accepted forwards whose retention has ended, and removes the unanswered ones that have timed out.
    pub fn take_timed_out(&mut self, outbox: &mut Outbox) -> Vec<(ValidatorId, Records<Transaction>)> {
        let mut is_due = |time_ms| outbox.timers.poll_timer(Timer::ForwardTimeout, time_ms);
        let mut timed_out = Vec::new();
        self.receivers.retain(|lane, receiver| {
            while receiver.accepted.pop_front_if(|(end_ms, _)| is_due(*end_ms)).is_some() {}
            if !receiver.unanswered.is_empty() && is_due(receiver.answer_deadline_ms) {
                timed_out.extend(receiver.unanswered.drain(..).map(|(_, forward)| (*lane, forward)));
            }
            receiver.list_forwards().next().is_some()
        });
        timed_out
    }
}
