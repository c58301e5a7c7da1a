//! Collects one step's effects and its earliest timer.

use qledger_types::{Message, PublicKey};

use crate::{Effect, Report};

/// The replica is woken at least this often.
const MAX_SLEEP_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Outbox {
    effects: Vec<Effect>,
    now_ms: u64,
    deadline_ms: u64,
}

impl Outbox {
    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send_message(&mut self, peer: PublicKey, message: Message) {
        self.push_effect(Effect::Send { peer, message });
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.push_effect(Effect::Broadcast(message));
    }

    pub fn push_report(&mut self, report: Report) {
        self.push_effect(Effect::Report(report));
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn reset_deadline(&mut self, now_ms: u64) {
        (self.now_ms, self.deadline_ms) = (now_ms, now_ms + MAX_SLEEP_MS);
    }

    /// Returns whether `time_ms` has come, and otherwise asks to be woken then.
    pub fn poll_timer(&mut self, time_ms: u64) -> bool {
        if time_ms > self.now_ms {
            self.deadline_ms = self.deadline_ms.min(time_ms);
        }
        time_ms <= self.now_ms
    }

    /// Asks to be woken after `delay_ms`, and returns that time.
    pub fn start_timer(&mut self, delay_ms: u64) -> u64 {
        self.poll_timer(self.now_ms + delay_ms);
        self.now_ms + delay_ms
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.deadline_ms
    }
}
