//! Passes an observer's recovery query to the validators that do not list it, and their statements back (C18, L7).

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{Hash, Message, PublicKey, RecoveryAnswer, RecoveryStatement, Signed};

use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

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

    /// Relays the waiting query of the observer whose latest relay is the oldest.
    pub fn relay_next_query(&mut self, context: &Context, outbox: &mut Outbox) {
        let waiting_queries = self.queries.values_mut().filter(|query| query.is_waiting);
        let Some(query) = waiting_queries.min_by_key(|query| query.relayed_ms) else { return };
        let due_ms = query.relayed_ms.map_or(0, |relayed_ms| relayed_ms.saturating_add(RELAY_INTERVAL_MS));
        if outbox.timers.poll_timer(Timer::RecoveryQuery, due_ms.max(self.next_relay_ms)) {
            self.next_relay_ms = outbox.timers.start_timer(Timer::RecoveryQuery, MIN_BROADCAST_INTERVAL_MS);
            (query.is_waiting, query.relayed_ms) = (false, Some(context.now.monotonic_ms));
            query.relayed_nonce = query.nonce;
            query.responders.clear();
            outbox.broadcast_message(Message::RecoveryQuery { nonce: query.nonce });
        }
    }

    /// `statement` is from the validator `peer`.
    pub fn relay_statement(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        statement: &Signed<RecoveryStatement>,
    ) {
        for (observer, query) in &mut self.queries {
            if (query.relayed_nonce, peer) == (statement.nonce, statement.responder)
                && query.responders.insert(peer)
                && statement.is_signed_by(&peer, &*context.verifier)
            {
                let answer = RecoveryAnswer { statement: statement.clone(), latest_vote: None };
                outbox.send_message(*observer, Message::RecoveryAnswer(Box::new(answer)));
            }
        }
    }
}
