//! Measures the round trip to each connected validator. Only the minimum is kept, because queues only add to it.

use qledger_types::{Message, Probe, PublicKey};

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

/// The interval between probes. It doubles after each pass over the peers, because the first passes compete with the
/// handshakes of a start.
const MIN_INTERVAL_MS: u64 = 5;
const MAX_DOUBLING_COUNT: u64 = 7;

#[derive(Default)]
pub(crate) struct ProbeState {
    sent_count: u64,
    sent_ms: u64,
}

pub(crate) fn send_probe(context: &mut Context, outbox: &mut Outbox, key: PublicKey) {
    let (sent_ms, is_validator) = (context.now.monotonic_ms, context.peers.get_validator_id(&key).is_some());
    let Some(peer) = context.peers.get_mut(&key).filter(|_| is_validator) else { return };
    peer.probe = ProbeState { sent_count: peer.probe.sent_count.saturating_add(1), sent_ms };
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
    }
}
