//! Requests the votes and timeouts of unreachable validators from the peers that hold them (R10, R11).

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{CollectorMessage, Message, Phase, ValidatorId, VoteRequest};

use super::Consensus;
use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

const SEARCH_INTERVAL_MS: u64 = 250;
/// The peers that the first search of a height asks. Each further one asks twice as many, up to the maximum.
const MIN_SEARCH_PEER_COUNT: usize = 4;
const MAX_SEARCH_PEER_COUNT: usize = 64;

pub(super) struct RouteSearch {
    next_search_ms: u64,
    /// The peers that the latest search of this height asked.
    peer_count: usize,
    /// The search continues after this one, so that it visits every peer.
    last_peer: ValidatorId,
}

impl RouteSearch {
    /// Each validator starts at another peer.
    pub fn new(context: &Context) -> Self {
        let last_peer = context.get_membership().find_by_key(&context.public_key).unwrap_or(0);
        Self { next_search_ms: 0, peer_count: 0, last_peer }
    }
}

/// The signers of each route.
fn group_routed_signers(context: &Context) -> BTreeMap<ValidatorId, BTreeSet<ValidatorId>> {
    let mut signers_by_route = BTreeMap::<_, BTreeSet<_>>::new();
    for (signer, route) in context.list_routes() {
        signers_by_route.entry(route).or_default().insert(signer);
    }
    signers_by_route
}

impl Consensus {
    /// R10: asks each route for the messages of the round that has just started.
    pub(super) fn request_routed_votes(&mut self, context: &Context, outbox: &mut Outbox) {
        let now_ms = context.now.monotonic_ms;
        if self.get_round() == 0 {
            let stall_ms = self.machine.get_due_ms().max(now_ms).saturating_add(context.settings.base_timeout_ms);
            (self.route_search.next_search_ms, self.route_search.peer_count) = (stall_ms, 0);
        }
        // The routes get time to deliver, or every round of a dispute would search.
        self.route_search.next_search_ms =
            self.route_search.next_search_ms.max(now_ms.saturating_add(SEARCH_INTERVAL_MS));
        self.subscribe_to_routes(context, outbox);
        for (route, signers) in group_routed_signers(context) {
            self.send_vote_request(context, outbox, route, signers);
        }
    }

    /// R11: while the height is stalled, asks further peers for the missing votes of unreachable validators.
    pub(super) fn search_routes(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.validator.is_none()
            || self.votes.get_decision().is_some()
            || !outbox.timers.poll_timer(Timer::RouteSearch, self.route_search.next_search_ms)
        {
            return;
        }
        self.route_search.next_search_ms = outbox.timers.start_timer(Timer::RouteSearch, SEARCH_INTERVAL_MS);
        self.subscribe_to_routes(context, outbox);
        let other_ids = context.get_membership().list_active().map(|(id, _)| id);
        let (reachable_ids, mut missing_ids): (Vec<_>, Vec<_>) =
            other_ids.filter(|id| Some(*id) != context.validator).partition(|id| context.is_reachable(*id));
        missing_ids.retain(|id| {
            [Phase::Prevote, Phase::Precommit].iter().any(|phase| self.votes.get_vote(*phase, *id).is_none())
        });
        if missing_ids.is_empty() {
            return;
        }
        let peer_count =
            self.route_search.peer_count.saturating_mul(2).clamp(MIN_SEARCH_PEER_COUNT, MAX_SEARCH_PEER_COUNT);
        self.route_search.peer_count = peer_count;
        let mut signers_by_route = group_routed_signers(context);

        let start_index = reachable_ids.partition_point(|id| *id <= self.route_search.last_peer);
        for peer in reachable_ids.iter().cycle().skip(start_index).take(peer_count.min(reachable_ids.len())) {
            // A request replaces the previous one.
            let mut signers = signers_by_route.remove(peer).unwrap_or_default();
            signers.extend(&missing_ids);
            self.send_vote_request(context, outbox, *peer, signers);
            self.route_search.last_peer = *peer;
        }
    }

    /// A route also supplies the proposal, and the certificate after which it drops further votes (R4).
    fn subscribe_to_routes(&mut self, context: &Context, outbox: &mut Outbox) {
        let routes = context.list_routes().map(|(_, route)| route);
        self.routing.subscribe_to_any(context, outbox, context.find_route(self.proposers[0]).into_iter().chain(routes));
    }

    fn send_vote_request(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        peer: ValidatorId,
        signers: BTreeSet<ValidatorId>,
    ) {
        let request =
            VoteRequest { height: self.votes.get_height(), round: self.get_round(), signers: Vec::from_iter(signers) };
        outbox.send_message(context.get_key(peer), Message::Collector(CollectorMessage::VoteRequest(request)));
    }
}
