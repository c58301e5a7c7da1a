//! Measures the round trip to each connected validator. Only the minimum is kept, because queues only add to it.
//! The same probes detect a connection that delivers nothing (R9).

use qledger_types::{Message, Probe, PublicKey};

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

/// The interval between probes. It doubles after each pass over the peers, because the first passes compete with the
/// handshakes of a start.
const MIN_INTERVAL_MS: u64 = 5;
const MAX_DOUBLING_COUNT: u64 = 7;
/// Exceeds the interval at which a halted validator repeats its status, so a working link needs no extra probe.
const SILENCE_MS: u64 = 2000;
const PROBE_TIMEOUT_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct ProbeState {
    sent_count: u64,
    sent_ms: u64,
    last_message_ms: u64,
    /// The time of the first probe after the peer's latest message.
    unanswered_since_ms: Option<u64>,
}

impl ProbeState {
    pub fn has_timed_out(&self, now_ms: u64) -> bool {
        self.unanswered_since_ms.is_some_and(|sent_ms| now_ms >= sent_ms.saturating_add(PROBE_TIMEOUT_MS))
    }

    fn is_silent(&self, now_ms: u64) -> bool {
        now_ms >= self.last_message_ms.max(self.sent_ms).saturating_add(SILENCE_MS)
    }
}

/// Any control message shows that the link from `key` works.
pub(crate) fn record_message(context: &mut Context, key: &PublicKey) {
    if let Some(peer) = context.peers.get_mut(key) {
        (peer.probe.last_message_ms, peer.probe.unanswered_since_ms) = (context.now.monotonic_ms, None);
    }
}

pub(crate) fn send_probe(context: &mut Context, outbox: &mut Outbox, key: PublicKey) {
    let (sent_ms, is_validator) = (context.now.monotonic_ms, context.peers.get_validator_id(&key).is_some());
    let Some(peer) = context.peers.get_mut(&key).filter(|_| is_validator) else { return };
    (peer.probe.sent_count, peer.probe.sent_ms) = (peer.probe.sent_count.saturating_add(1), sent_ms);
    peer.probe.unanswered_since_ms.get_or_insert(sent_ms);
    outbox.send_message(key, Message::Probe(Probe::Ping { sent_ms }));
}

/// A peer can falsify its round trip. That attracts only forwards and requests, which have timeouts.
pub(crate) fn receive_probe(context: &mut Context, outbox: &mut Outbox, key: PublicKey, probe: Probe) {
    match probe {
        Probe::Ping { sent_ms } => outbox.send_message(key, Message::Probe(Probe::Pong { sent_ms })),
        Probe::Pong { sent_ms } => {
            let Some(peer) = context.peers.get_mut(&key) else { return };
            let sample_ms = context.now.monotonic_ms.saturating_sub(sent_ms.min(peer.probe.sent_ms));
            peer.round_trip_ms = Some(peer.round_trip_ms.map_or(sample_ms, |known_ms| known_ms.min(sample_ms)));
        }
    }
}

#[derive(Default)]
pub(crate) struct RoundTrips {
    next_probe_ms: u64,
}

impl RoundTrips {
    pub fn advance_probes(&mut self, context: &mut Context, outbox: &mut Outbox) {
        if context.validator.is_none() || !outbox.timers.poll_timer(Timer::Probe, self.next_probe_ms) {
            return;
        }
        let next = (context.peers.list_validators())
            .map(|(key, _, peer)| (peer.probe.sent_count.min(MAX_DOUBLING_COUNT), peer.probe.sent_ms, key))
            .min();
        let interval_ms = MIN_INTERVAL_MS << next.map_or(MAX_DOUBLING_COUNT, |(sent_count, _, _)| sent_count);
        self.next_probe_ms = outbox.timers.start_timer(Timer::Probe, interval_ms);
        if let Some((_, _, key)) = next {
            send_probe(context, outbox, key);
        }
        if context.is_halted() {
            let silent =
                context.peers.list_validators().filter(|(_, _, peer)| peer.probe.is_silent(context.now.monotonic_ms));
            Vec::from_iter(silent.map(|(key, _, _)| key)).into_iter().for_each(|key| send_probe(context, outbox, key));
        }
    }
}
