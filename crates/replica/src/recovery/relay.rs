//! Passes an observer's recovery query to the validators that do not list it, and their statements back (C18, L7).

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{Hash, Message, PublicKey, RecoveryAnswer, RecoveryStatement, Signed};

use crate::context::Context;
use crate::outbox::Outbox;

/// Each relayed query costs every validator a signature.
const RELAY_INTERVAL_MS: u64 = 1000;
/// An observer that needs statements repeats its query well within this time.
const QUERY_TIMEOUT_MS: u64 = 2000;

struct Query {
    nonce: Hash,
    received_ms: u64,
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
    /// Only a repeated query is relayed, because the observer's own peers may suffice. Observers take turns.
    pub fn receive_query(&mut self, context: &Context, outbox: &mut Outbox, observer: PublicKey, nonce: Hash) {
        let now_ms = context.now.monotonic_ms;
        self.queries.retain(|_, query| now_ms < query.received_ms.saturating_add(QUERY_TIMEOUT_MS));
        let is_repeated = self.queries.contains_key(&observer);
        let query = self.queries.entry(observer).or_insert(Query {
            nonce,
            received_ms: now_ms,
            relayed_ms: None,
            relayed_nonce: nonce,
            responders: BTreeSet::new(),
        });
        (query.nonce, query.received_ms) = (nonce, now_ms);
        if is_repeated
            && now_ms >= self.next_relay_ms
            && let Some(query) = self.queries.values_mut().min_by_key(|query| query.relayed_ms)
        {
            (query.relayed_ms, self.next_relay_ms) = (Some(now_ms), now_ms.saturating_add(RELAY_INTERVAL_MS));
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
