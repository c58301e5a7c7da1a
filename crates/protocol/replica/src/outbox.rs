//! Collects one step's effects and timers.

use std::collections::BTreeSet;

use qledger_types::{Height, Message, PublicKey, ValidatorId};

use crate::context::Context;
use crate::timers::Timers;
use crate::{Effect, Report, Stage};

pub(crate) struct Outbox {
    pub timers: Timers,
    effects: Vec<Effect>,
    /// The stages that were reported at the latest height.
    reported_stages: BTreeSet<(Height, Stage)>,
    /// Spreads requests over peers. It starts at a random value, so that nodes do not all ask the same one.
    peer_cursor: u64,
}

impl Outbox {
    pub fn new(now_ms: u64, peer_cursor: u64) -> Self {
        Self { timers: Timers::new(now_ms), effects: Vec::new(), reported_stages: BTreeSet::new(), peer_cursor }
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send_message(&mut self, peer: PublicKey, message: Message) {
        self.push_effect(Effect::Send { peer, message });
    }

    pub fn send_to_proposers(&mut self, context: &Context, proposers: [ValidatorId; 2], message: &Message) {
        for proposer in BTreeSet::from(proposers) {
            if Some(proposer) != context.validator {
                self.send_message(context.get_key(proposer), message.clone());
            }
        }
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.push_effect(Effect::Broadcast(message));
    }

    pub fn push_report(&mut self, report: Report) {
        self.push_effect(Effect::Report(report));
    }

    /// Reports each stage once per height.
    pub fn report_stage(&mut self, height: Height, stage: Stage) {
        if self.reported_stages.insert((height, stage)) {
            self.reported_stages.retain(|(reported_height, _)| *reported_height == height);
            self.push_report(Report::Stage { height, stage });
        }
    }

    /// Returns one of `candidates`, a different one each time.
    pub fn select_peer(&mut self, candidates: &[PublicKey]) -> Option<PublicKey> {
        self.peer_cursor = self.peer_cursor.wrapping_add(1);
        candidates.get(self.peer_cursor.checked_rem(candidates.len() as u64)? as usize).copied()
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }
}
