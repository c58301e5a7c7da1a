//! Passes an observer's recovery query to the validators that do not list it, and their statements back (C18, L7).

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{Hash, MAX_RELAYED_NONCES, Message, PublicKey, RecoveryAnswer, RecoveryStatement, Signed};

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::read_barrier::{combine_nonces, is_barrier_nonce};

/// Between two relays for one observer. Each costs every validator a signature.
const RELAY_INTERVAL_MS: u64 = 1000;
/// Between any two relays. A validator ignores a peer's query while it signs the statement for the previous one.
const MIN_BROADCAST_INTERVAL_MS: u64 = 125;
/// An observer that needs statements repeats its query well within this time.
const QUERY_TIMEOUT_MS: u64 = 2000;

struct Query {
    nonce: Hash,
    received_ms: u64,
    /// Whether the observer has repeated its query since the latest relay.
    is_waiting: bool,
    relayed_ms: Option<u64>,
    /// Each read barrier has another nonce, which may arrive before the statements for this one.
    relayed_nonce: Hash,
    /// Each validator answers once per relay, or it could exhaust this node's budget at the observer.
    responders: BTreeSet<PublicKey>,
}

impl Query {
    fn compute_due_ms(&self) -> u64 {
        self.relayed_ms.map_or(0, |relayed_ms| relayed_ms.saturating_add(RELAY_INTERVAL_MS))
    }
}

#[derive(Default)]
pub(super) struct QueryRelay {
    /// Each observer's latest query.
    queries: BTreeMap<PublicKey, Query>,
    next_relay_ms: u64,
}

impl QueryRelay {
    /// Only a repeated query is relayed, because the observer's own peers may suffice.
    pub fn receive_query(&mut self, context: &Context, observer: PublicKey, nonce: Hash) {
        let now_ms = context.now.monotonic_ms;
        self.queries.retain(|_, query| now_ms < query.received_ms.saturating_add(QUERY_TIMEOUT_MS));
        let is_repeated = self.queries.contains_key(&observer);
        let query = self.queries.entry(observer).or_insert(Query {
            nonce,
            received_ms: now_ms,
            is_waiting: false,
            relayed_ms: None,
            relayed_nonce: nonce,
            responders: BTreeSet::new(),
        });
        (query.nonce, query.received_ms, query.is_waiting) = (nonce, now_ms, is_repeated);
    }

    /// Relays the waiting query of the observer whose latest relay is the oldest. The due read barriers share one relay.
    pub fn relay_next_query(&mut self, context: &Context, outbox: &mut Outbox) {
        let mut selected = Vec::from_iter(self.queries.iter_mut().filter(|(_, query)| query.is_waiting));
        selected.sort_by_key(|(_, query)| query.relayed_ms);
        let Some((_, oldest)) = selected.first() else { return };
        if !outbox.timers.poll_timer(Timer::RecoveryQuery, oldest.compute_due_ms().max(self.next_relay_ms)) {
            return;
        }
        self.next_relay_ms = outbox.timers.start_timer(Timer::RecoveryQuery, MIN_BROADCAST_INTERVAL_MS);
        let (mut nonce, now_ms) = (oldest.nonce, context.now.monotonic_ms);
        if is_barrier_nonce(&nonce) {
            selected.retain(|(_, query)| is_barrier_nonce(&query.nonce) && query.compute_due_ms() <= now_ms);
            selected.truncate(MAX_RELAYED_NONCES);
            let nonces = Vec::from_iter(selected.iter().map(|(_, query)| query.nonce));
            nonce = combine_nonces(&nonces);
            selected
                .iter()
                .for_each(|(observer, _)| outbox.send_message(**observer, Message::RelayedNonces(nonces.clone())));
        } else {
            // A signer accepts only its own nonce.
            selected.truncate(1);
        }
        for (_, query) in selected {
            (query.is_waiting, query.relayed_ms, query.relayed_nonce) = (false, Some(now_ms), nonce);
            query.responders.clear();
        }
        outbox.broadcast_message(Message::RecoveryQuery { nonce });
    }

    /// `statement` is from the validator `peer`.
    pub fn relay_statement(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        statement: &Signed<RecoveryStatement>,
    ) {
        let is_signed = std::cell::LazyCell::new(|| context.is_signed_by(statement, &peer));
        for (observer, query) in &mut self.queries {
            if (query.relayed_nonce, peer) == (statement.nonce, statement.responder)
                && query.responders.insert(peer)
                && *is_signed
            {
                let answer = RecoveryAnswer { statement: statement.clone(), latest_vote: None };
                outbox.send_message(*observer, Message::RecoveryAnswer(Box::new(answer)));
            }
        }
    }
}
