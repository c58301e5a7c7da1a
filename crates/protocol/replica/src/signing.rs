//! The replica's end of the signer: requests in flight, and the certificates that move the signer (C16, C17).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_signer::{Output, Refusal, Request, Response, Status};
use qledger_types::{CertifiedHeader, Incarnation, Membership, PublicKey, RoundCertificate};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{AdoptedRestart, Effect, Report, Timer};

/// The delay before a request with the purpose of a refused one.
const RETRY_DELAY_MS: u64 = 100;
/// A signer that answers no request for this long is reported as unavailable.
const OVERDUE_RESPONSE_MS: u64 = 5000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// Starts the signer, or moves it to a height or round.
    Position,
    /// A proposal, vote or timeout.
    Consensus,
    Recovery,
    /// A recovery statement for this peer.
    Answer(PublicKey),
    Declaration,
}

pub(crate) struct SignerClient {
    /// `None` until the signer has answered `Start`.
    status: Option<Status>,
    pending: VecDeque<Purpose>,
    retry_times_ms: BTreeMap<Purpose, u64>,
    /// The highest durable block and all later ones, each with the membership that it commits to.
    parents: VecDeque<(Arc<CertifiedHeader>, Arc<Membership>)>,
    /// The epoch of the membership that the signer was last given.
    supplied_epoch: Option<u64>,
    /// The start of the wait for the next response.
    wait_start_ms: Option<u64>,
    /// A batch signature, which has a shorter timeout, has failed during that wait.
    has_failed_seal: bool,
    /// The key's latest failure, until it signs again.
    key_failure: Option<String>,
    /// The latest [`crate::Event::BlockGuardChecked`].
    pub is_block_guard_failing: bool,
    /// The tip's incarnation. A signer in another one is only moved.
    incarnation: Incarnation,
    /// What a signer of an earlier incarnation may need to verify the manifest, and to vote after it.
    restart_memberships: Vec<Arc<Membership>>,
}

impl SignerClient {
    /// `membership` is the one that `tip_header` commits to, which lacks a pending manifest.
    pub fn new(
        context: &Context,
        outbox: &mut Outbox,
        tip_header: Option<CertifiedHeader>,
        membership: Arc<Membership>,
        restart: Option<AdoptedRestart>,
    ) -> Self {
        let parents = tip_header.map(|parent| (Arc::new(parent), Arc::clone(&membership)));
        let mut client = Self {
            status: None,
            pending: VecDeque::new(),
            retry_times_ms: BTreeMap::new(),
            parents: parents.into_iter().collect(),
            supplied_epoch: None,
            wait_start_ms: None,
            has_failed_seal: false,
            key_failure: None,
            is_block_guard_failing: false,
            incarnation: context.get_incarnation(),
            restart_memberships: restart
                .map(|restart| restart.previous_membership)
                .into_iter()
                .chain([membership])
                .collect(),
        };
        client.start_signer(context, outbox);
        client
    }

    /// Discards the requests in flight. The height follows at once, so that no recovery statement understates it.
    pub fn start_signer(&mut self, context: &Context, outbox: &mut Outbox) {
        self.status = None;
        self.supplied_epoch = None;
        self.pending.clear();
        self.send_request(outbox, Purpose::Position, Request::Start);
        self.send_restart(context, outbox);
        self.send_durable_parent(context, outbox);
    }

    pub fn get_status(&self) -> Option<&Status> {
        self.status.as_ref()
    }

    pub fn has_key_failure(&self) -> bool {
        self.key_failure.is_some()
    }

    pub fn record_failed_seal(&mut self) {
        self.has_failed_seal = !self.pending.is_empty();
    }

    pub fn is_overdue(&self, context: &Context) -> bool {
        self.has_failed_seal
            || self
                .wait_start_ms
                .is_some_and(|start_ms| context.now.monotonic_ms.saturating_sub(start_ms) > OVERDUE_RESPONSE_MS)
    }

    /// Returns the status if no request with `purpose` is in flight or was refused within `RETRY_DELAY_MS`.
    pub fn poll_idle_status(&self, outbox: &mut Outbox, purpose: Purpose) -> Option<Status> {
        let retry_time_ms = self.retry_times_ms.get(&purpose).copied().unwrap_or(0);
        let is_idle = !self.pending.contains(&purpose) && outbox.timers.poll_timer(Timer::SignerRetry, retry_time_ms);
        let is_positional = matches!(purpose, Purpose::Position | Purpose::Declaration);
        self.status.filter(|status| is_idle && (is_positional || status.incarnation == self.incarnation))
    }

    /// The membership of the signer's height, if this node still or already has it.
    pub fn find_membership<'a>(&'a self, context: &'a Context) -> Option<&'a Membership> {
        let parent_height = self.status?.height.checked_sub(1)?;
        let parent = self.parents.iter().find(|(parent, _)| parent.header.height == parent_height);
        let current = (parent_height == context.tip.height).then(|| context.get_membership());
        parent.map(|(_, membership)| membership).or(current).map(Arc::as_ref)
    }

    pub fn is_pending(&self, purpose: Purpose) -> bool {
        self.pending.contains(&purpose)
    }

    pub fn send_request(&mut self, outbox: &mut Outbox, purpose: Purpose, request: Request) {
        self.pending.push_back(purpose);
        outbox.push_effect(Effect::Sign(Box::new(request)));
    }

    /// Returns the output with the purpose of its request, unless the signer refused.
    pub fn receive_response(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        response: Response,
    ) -> Option<(Purpose, Output)> {
        let purpose = self.pending.pop_front()?;
        self.status = Some(response.status);
        (self.wait_start_ms, self.has_failed_seal) = (None, false);
        match response.result {
            Ok(output) => {
                self.key_failure.take_if(|_| !matches!(output, Output::Done | Output::Record(_)));
                Some((purpose, output))
            }
            Err(refusal) => {
                // A peer repeats its own query.
                if !matches!(purpose, Purpose::Answer(_)) {
                    self.retry_times_ms.insert(purpose, context.now.monotonic_ms.saturating_add(RETRY_DELAY_MS));
                }
                self.supplied_epoch = None;
                let is_repeated = match &refusal {
                    Refusal::KeyFailure(reason) => self.key_failure.replace(reason.clone()).as_ref() == Some(reason),
                    _ => false,
                };
                if !is_repeated {
                    outbox.push_report(Report::SignerRefused(refusal));
                }
                None
            }
        }
    }

    /// `parent` has become the tip of `context`.
    pub fn add_parent(&mut self, context: &Context, parent: CertifiedHeader) {
        self.incarnation = context.get_incarnation();
        self.drop_superseded_parents(context);
        self.parents.push_back((Arc::new(parent), Arc::clone(context.get_membership())));
    }

    /// Moves the signer to the height after the durable block, and then to the round after `round_certificate`.
    pub fn advance_position(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        round_certificate: Option<&Arc<RoundCertificate>>,
    ) {
        if !self.pending.is_empty() {
            self.wait_start_ms.get_or_insert(context.now.monotonic_ms);
        }
        let Some(status) = self.poll_idle_status(outbox, Purpose::Position) else { return };
        if status.incarnation < self.incarnation {
            // A signer far below the base may be unable to verify the manifest until it has followed the chain.
            self.send_restart(context, outbox);
            self.send_durable_parent(context, outbox);
        } else if status.height <= context.durable_height {
            self.send_durable_parent(context, outbox);
        } else if let Some(certificate) = round_certificate
            && certificate.height == status.height
            && certificate.round.saturating_add(1) > status.round
        {
            self.send_request(outbox, Purpose::Position, Request::EnterRound(Arc::clone(certificate)));
        }
    }

    /// G12. A signer that has reached the incarnation ignores it.
    fn send_restart(&mut self, context: &Context, outbox: &mut Outbox) {
        let Some(restart) = &context.get_membership().restart else { return };
        let (restart, memberships) = (Arc::new((**restart).clone()), self.restart_memberships.clone());
        self.supplied_epoch = None;
        self.send_request(outbox, Purpose::Position, Request::AdoptRestart { restart, memberships });
    }

    fn drop_superseded_parents(&mut self, context: &Context) {
        while self.parents.get(1).is_some_and(|(parent, _)| parent.header.height <= context.durable_height) {
            self.parents.pop_front();
        }
    }

    /// C17: the signer never returns to a height, so it leaves one only when that height's block is durable.
    fn send_durable_parent(&mut self, context: &Context, outbox: &mut Outbox) {
        self.drop_superseded_parents(context);
        let durable = self.parents.front().filter(|(parent, _)| parent.header.height <= context.durable_height);
        let Some((parent, membership)) = durable.cloned() else { return };
        let is_new = self.supplied_epoch.replace(membership.epoch) != Some(membership.epoch);
        let request = Request::EnterHeight { parent, membership: is_new.then_some(membership) };
        self.send_request(outbox, Purpose::Position, request);
    }
}

#[cfg(test)]
mod tests {
    use qledger_signer::State;
    use qledger_types::testing::DEFAULT_STAKES;

    use super::*;
    use crate::test_context::{build_context, build_signer_status};

    fn build_response(result: Result<Output, Refusal>) -> Response {
        Response { status: build_signer_status(State::Active), result }
    }

    fn start_client() -> (Context, Outbox, SignerClient) {
        let (context, mut outbox) = (build_context(&DEFAULT_STAKES, 0), Outbox::new(0, 0));
        let mut client = SignerClient::new(&context, &mut outbox, None, Arc::clone(context.get_membership()), None);
        client.receive_response(&context, &mut outbox, build_response(Ok(Output::Done)));
        (context, outbox, client)
    }

    #[test]
    fn refusal_delays_only_requests_with_its_purpose() {
        let (context, mut outbox, mut client) = start_client();
        client.send_request(&mut outbox, Purpose::Consensus, Request::SignTimeout { height: 1, round: 0 });
        assert_eq!(client.poll_idle_status(&mut outbox, Purpose::Consensus), None);
        assert_eq!(client.receive_response(&context, &mut outbox, build_response(Err(Refusal::NotAValidator))), None);
        assert_eq!(client.poll_idle_status(&mut outbox, Purpose::Consensus), None);
        assert_eq!(outbox.timers.get_earliest(), (RETRY_DELAY_MS, Timer::SignerRetry));
        assert!(client.poll_idle_status(&mut outbox, Purpose::Recovery).is_some());
        assert!(client.poll_idle_status(&mut Outbox::new(RETRY_DELAY_MS, 0), Purpose::Consensus).is_some());
    }

    #[test]
    fn restart_discards_the_status_and_the_requests_in_flight() {
        let (context, mut outbox, mut client) = start_client();
        client.send_request(&mut outbox, Purpose::Consensus, Request::SignTimeout { height: 1, round: 0 });
        client.start_signer(&context, &mut outbox);
        assert_eq!((client.get_status(), client.is_pending(Purpose::Consensus)), (None, false));
        let output = client.receive_response(&context, &mut outbox, build_response(Ok(Output::Done)));
        assert_eq!(output, Some((Purpose::Position, Output::Done)));
    }
}
