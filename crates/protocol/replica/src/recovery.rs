//! Collects the peers' signed statements that a restarted signer needs, and answers their queries (C18 to C20).
//!
//! The signer alone judges the statements (`crates/safety/signer/src/recovery.rs`). Nothing here can make it sign.

mod later_blocks;
mod relay;

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_signer::{RecoveryProof, Request, State, Status, is_recovery_ready, requires_manifest, requires_permit};
use qledger_types::{
    Hash, Height, Membership, Message, Phase, PublicKey, RecoveryAnswer, RecoveryStatement, Rejoin, Round, Signed,
    SignerRecord, ValidBlock, Vote,
};

use self::relay::QueryRelay;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::read_barrier::is_barrier_nonce;
use crate::{InvalidInput, Report, Timer};

const QUERY_INTERVAL_MS: u64 = 500;
/// The delay before an abstaining validator repeats its query to peers that answered from an earlier round.
const EARLY_ANSWER_RETRY_MS: u64 = 100;
/// How long a recovery with enough statements waits for the remaining ones.
const REMAINING_ANSWER_WAIT_MS: u64 = 1000;

/// What belongs to one nonce of the signer.
#[derive(Default)]
struct Attempt {
    /// Each validator's latest statement, verified.
    statements: BTreeMap<PublicKey, Signed<RecoveryStatement>>,
    next_query_ms: u64,
    /// When the wait for the remaining statements ends.
    wait_end_ms: Option<u64>,
    /// The signer's status and the valid block's round with which `statements` were last found insufficient.
    insufficient_inputs: Option<(Status, Option<Round>)>,
    /// F10: only a manifest can end this recovery, unless a validator with its record returns.
    requires_manifest: bool,
    /// The signer was still at the first height when `requires_manifest` was evaluated.
    may_be_new_network: bool,
}

#[derive(Default)]
pub(crate) struct Recovery {
    status: Option<Status>,
    attempt: Attempt,
    /// The operator's latest `rejoin`.
    permit: Option<Signed<Rejoin>>,
    /// The height at which only a permit ended the recovery of an incomplete record.
    permitted_height: Option<Height>,
    /// The finalized height at which the first recovery of this process ended.
    caught_up_height: Option<Height>,
    /// The finalized height at which an observer caught up with the validators that admit it.
    observer_height: Option<Height>,
    observer_wait_end_ms: Option<u64>,
    /// The position of the latest vote of the own key that was passed to the signer.
    observed_position: Option<(Height, Round, Phase)>,
    /// The statements signed for validators since `status` last changed, so that a repeated query costs no signature.
    own_statements: BTreeMap<PublicKey, Signed<RecoveryStatement>>,
    relay: QueryRelay,
}

/// The height and round that all validators must have reached before an abstaining signer rejoins (C20).
fn get_rejoin_slot(status: &Status) -> (Height, Round) {
    (status.height, status.first_open_round.saturating_sub(1))
}

fn needs_statements(status: &Status) -> bool {
    match status.state {
        State::Recovering => true,
        State::Abstaining => (status.height, status.round) >= get_rejoin_slot(status),
        State::Active => false,
    }
}

/// Whether the signer has the certificates for the height, round and lock that `statement` names.
fn is_proven(status: &Status, valid_round: Option<Round>, statement: &RecoveryStatement) -> bool {
    statement.height < status.height
        || (statement.height == status.height && statement.round <= status.round && statement.lock_round <= valid_round)
}

impl Recovery {
    /// C18: the node knows the certified tip. Once true it stays true.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up_height.is_some()
    }

    pub fn requires_manifest(&self) -> bool {
        self.attempt.requires_manifest && self.status.is_some_and(|status| status.state == State::Recovering)
    }

    /// The finalized height from which the node answers clients.
    pub fn get_serving_height(&self, context: &Context) -> Option<Height> {
        self.observer_height.filter(|_| context.validator.is_none()).or(self.caught_up_height)
    }

    /// C18: an observer signs nothing, and only the validators that list it answer it.
    fn update_observer(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.validator.is_some() || self.get_serving_height(context).is_some() {
            return;
        }
        let is_reached = |peer: &PublicKey| {
            let statement = self.attempt.statements.get(peer);
            statement.is_some_and(|statement| !statement.is_abstaining && statement.height <= context.get_height())
        };
        let (membership, peers) = (context.get_membership(), &context.peers);
        let reached_ids = peers.list_validators().filter(|(peer, ..)| is_reached(peer)).map(|(_, id, _)| id);
        let connected_stake = membership.sum_validator_stakes(peers.list_validators().map(|(_, id, _)| id));
        if is_supermajority(membership.sum_validator_stakes(reached_ids), connected_stake) {
            let end_ms = context.now.monotonic_ms.saturating_add(REMAINING_ANSWER_WAIT_MS);
            // A joiner that is `live` is about to be added, so a recovery that has enough statements ends first.
            let end_ms = self.attempt.wait_end_ms.unwrap_or(0).max(*self.observer_wait_end_ms.get_or_insert(end_ms));
            if outbox.timers.poll_timer(Timer::RecoveryWait, end_ms) {
                self.observer_height = Some(context.tip.height);
            }
        }
    }

    /// Follows the signer's `status`, and reports its changes of state.
    pub fn set_status(&mut self, context: &Context, outbox: &mut Outbox, status: Option<Status>) {
        let previous = std::mem::replace(&mut self.status, status);
        if previous != status {
            self.own_statements.clear();
        }
        let Some(status) = status else { return };
        if previous.is_none_or(|previous| previous.nonce != status.nonce) {
            self.attempt = Attempt::default();
        }
        let Some(previous) = previous else { return };
        match (previous.state, status.state, status.foreign_vote_height) {
            (State::Recovering, State::Abstaining, _) => self.attempt.next_query_ms = 0,
            (State::Abstaining, State::Active, _)
                if previous.height == status.height && context.validator.is_some() =>
            {
                outbox.push_report(Report::Rejoined { height: status.height, round: status.first_open_round });
            }
            (State::Abstaining | State::Active, State::Recovering, Some(height)) => {
                outbox.push_report(Report::ForeignVote { height });
            }
            _ => {}
        }
    }

    pub fn build_query(&self, context: &Context) -> Option<Message> {
        let status = self.status.filter(needs_statements)?;
        // An observer has no reason to rejoin.
        (status.state == State::Recovering || context.validator.is_some())
            .then_some(Message::RecoveryQuery { nonce: status.nonce })
    }

    /// Answers from the cache, or returns the request whose output belongs in [`Self::send_answer`].
    pub fn receive_query(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        nonce: Hash,
    ) -> Option<Request> {
        if context.validator.is_some() && context.peers.get_validator_id(&peer).is_none() {
            self.relay.receive_query(context, peer, nonce);
        }
        let Some(statement) = self.own_statements.get(&peer).filter(|statement| statement.nonce == nonce) else {
            return Some(Request::AnswerRecovery { nonce });
        };
        self.send_answer(context, outbox, peer, statement.clone());
        None
    }

    pub fn send_answer(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        statement: Signed<RecoveryStatement>,
    ) {
        // L2: a statement does not show that its signer recovers, possibly from an old record.
        if is_barrier_nonce(&statement.nonce) && self.status.is_none_or(|status| status.state != State::Active) {
            return;
        }
        // C33: the statement would let restored peers end their recovery below the store's blocks.
        if self.is_waiting_for_archive(context) {
            return;
        }
        if context.peers.get_validator_id(&peer).is_some() {
            self.own_statements.insert(peer, statement.clone());
        }
        let answer = RecoveryAnswer { statement, latest_vote: context.peers.get_latest_vote(&peer).cloned() };
        outbox.send_message(peer, Message::RecoveryAnswer(Box::new(answer)));
    }

    /// Keeps the statement of the validator `peer`, or one that it relays to an observer, if it carries the current nonce.
    pub fn receive_statement(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        peer: PublicKey,
        statement: Signed<RecoveryStatement>,
    ) -> Result<(), InvalidInput> {
        self.relay.relay_statement(context, outbox, peer, &statement);
        // A peer with another membership may take a validator for an observer.
        let (is_relayed, peer) = (statement.responder != peer, statement.responder);
        if (is_relayed && context.validator.is_some()) || context.peers.get_validator_id(&peer).is_none() {
            return Ok(());
        }
        let status = self.status.filter(|status| status.nonce == statement.nonce && status.state != State::Active);
        let Some(status) = status.filter(|_| self.attempt.statements.get(&peer) != Some(&statement)) else {
            return Ok(());
        };
        if !context.is_signed_by(&statement, &peer) {
            return Err(InvalidInput::RecoveryStatement { responder: statement.responder });
        }
        if status.state == State::Abstaining && (statement.height, statement.round) < get_rejoin_slot(&status) {
            let retry_ms = context.now.monotonic_ms.saturating_add(EARLY_ANSWER_RETRY_MS);
            self.attempt.next_query_ms = self.attempt.next_query_ms.min(retry_ms);
        }
        // A node that lags by more than the query interval would otherwise never reach the height of a statement.
        let is_pending = |kept: &Signed<RecoveryStatement>| (status.height..statement.height).contains(&kept.height);
        if status.state == State::Recovering && self.attempt.statements.get(&peer).is_some_and(is_pending) {
            return Ok(());
        }
        self.attempt.statements.insert(peer, statement);
        self.attempt.insufficient_inputs = None;
        Ok(())
    }

    /// C19: returns the request that shows `vote` to the signer, if it is the latest known one of the own key.
    pub fn observe_own_vote(&mut self, context: &Context, vote: Signed<Vote>) -> Option<Request> {
        let position = Some((vote.height, vote.round, vote.phase));
        if position <= self.observed_position || !context.is_signed_by(&vote, &context.public_key) {
            return None;
        }
        self.observed_position = position;
        Some(Request::ObserveVote(vote))
    }

    /// The signer may have lost its latest requests.
    pub fn reset_signer(&mut self) {
        self.status = None;
        self.observed_position = None;
    }

    /// Checks that `rejoin` is this validator's operator's permission for the current height.
    pub fn check_rejoin(context: &Context, rejoin: &Signed<Rejoin>) -> Result<(), String> {
        let validator = context.validator.filter(|validator| *validator == rejoin.validator);
        let Some(validator) = validator.and_then(|validator| context.get_membership().get_active(validator)) else {
            return Err(format!("the rejoin is for validator {}, which this node is not", rejoin.validator));
        };
        if rejoin.height != context.get_height() {
            return Err(format!("the rejoin is for height {}, expected {}", rejoin.height, context.get_height()));
        }
        if !context.is_signed_by(rejoin, &validator.operator_key) {
            return Err("the rejoin is not signed by the validator's operator key".into());
        }
        Ok(())
    }

    pub fn permit_rejoin(&mut self, context: &Context, rejoin: Signed<Rejoin>) {
        if Self::check_rejoin(context, &rejoin).is_ok() {
            self.permit = Some(rejoin);
            self.attempt.insufficient_inputs = None;
        }
    }

    /// C20: whether the signer may be signing slots of `height` a second time.
    pub fn is_permitted_height(&self, height: Height) -> bool {
        self.permitted_height.is_some_and(|permitted| height <= permitted.saturating_add(1))
    }

    /// An earlier process rejoined `height` with a permit.
    pub fn restore_permitted_height(&mut self, height: Height) {
        self.permitted_height = self.permitted_height.max(Some(height));
    }

    /// The signer may have rejoined through another node, so that this one has not stored the permit.
    pub fn inspect_record(&mut self, record: &SignerRecord) {
        self.permitted_height = self.permitted_height.max(record.permitted_height);
    }

    /// The permit, if the signer may be signing slots of its heights a second time.
    pub fn find_used_permit(&self) -> Option<&Signed<Rejoin>> {
        self.permit.as_ref().filter(|permit| self.permitted_height >= Some(permit.height))
    }

    /// Reports the end of the first recovery. The signer's height may be ahead of the block log after a loss of blocks.
    pub fn update_caught_up(&mut self, context: &Context, outbox: &mut Outbox) {
        self.update_observer(context, outbox);
        if let Some(status) = self.status.filter(|_| !self.is_caught_up())
            && status.state != State::Recovering
            && status.height <= context.get_height()
        {
            self.caught_up_height = Some(context.tip.height);
            let is_abstaining = status.state == State::Abstaining && context.validator.is_some();
            outbox.push_report(Report::CaughtUp { height: context.tip.height, is_abstaining });
        }
    }

    pub fn relay_next_query(&mut self, context: &Context, outbox: &mut Outbox) {
        self.relay.relay_next_query(context, outbox);
    }

    /// Queries the validators whose statement is missing or may have improved.
    pub fn send_queries(&mut self, context: &Context, outbox: &mut Outbox, valid: Option<&ValidBlock>) {
        let (Some(status), Some(query)) = (self.status, self.build_query(context)) else { return };
        if !outbox.timers.poll_timer(Timer::RecoveryQuery, self.attempt.next_query_ms) {
            return;
        }
        self.attempt.next_query_ms = outbox.timers.start_timer(Timer::RecoveryQuery, QUERY_INTERVAL_MS);
        let is_final = |statement: &Signed<RecoveryStatement>| {
            is_proven(&status, valid.map(|valid| valid.certificate.round), statement)
                && match status.state {
                    State::Abstaining => (statement.height, statement.round) >= get_rejoin_slot(&status),
                    _ => !statement.is_abstaining,
                }
        };
        let needs_relay = context.validator.is_none() && self.attempt.insufficient_inputs.is_some();
        for (peer, _, _) in context.peers.list_validators() {
            if needs_relay || !self.attempt.statements.get(&peer).is_some_and(is_final) {
                outbox.send_message(peer, query.clone());
            }
        }
    }

    /// Returns the request that moves the signer to its next state, once the statements suffice.
    pub fn poll_proof(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        membership: &Membership,
        valid: Option<&ValidBlock>,
    ) -> Option<Request> {
        let status = self.status.filter(needs_statements)?;
        if self.is_waiting_for_archive(context) || self.is_waiting_for_peer_blocks(context) {
            return None;
        }
        let valid = valid.filter(|valid| valid.certificate.height == status.height);
        let valid_round = valid.map(|valid| valid.certificate.round);
        if self.attempt.insufficient_inputs == Some((status, valid_round)) {
            return None;
        }
        let mut others = membership.list_active().filter(|(_, member)| member.key != context.public_key);
        let has_all_statements = others.all(|(_, member)| {
            self.attempt.statements.get(&member.key).is_some_and(|statement| is_proven(&status, valid_round, statement))
        });
        // The first responders may all run on old snapshots, and only a later answer can reveal that.
        let must_wait = status.state == State::Recovering && !has_all_statements;
        if must_wait
            && self.attempt.wait_end_ms.is_some_and(|end_ms| !outbox.timers.poll_timer(Timer::RecoveryWait, end_ms))
        {
            return None;
        }
        let statements = self.attempt.statements.values().cloned().collect();
        let proof = RecoveryProof { statements, valid: valid.cloned(), permit: self.permit.clone() };
        let own = membership.find_by_key(&context.public_key);
        if !is_recovery_ready(&status, membership, own, &proof) {
            let is_required = own.is_some() && requires_manifest(&status, membership, own, &proof);
            // F10: the statements of all validators start a new network without a manifest.
            let may_be_new = (status.incarnation, status.height) == (0, 1);
            if is_required && (!self.attempt.requires_manifest || self.attempt.may_be_new_network != may_be_new) {
                outbox.push_report(if may_be_new { Report::AllValidatorsRequired } else { Report::ManifestRequired });
            }
            (self.attempt.requires_manifest, self.attempt.may_be_new_network) = (is_required, may_be_new);
            self.attempt.insufficient_inputs = Some((status, valid_round));
            return None;
        }
        if must_wait && self.attempt.wait_end_ms.is_none() {
            self.attempt.wait_end_ms = Some(outbox.timers.start_timer(Timer::RecoveryWait, REMAINING_ANSWER_WAIT_MS));
            return None;
        }
        if requires_permit(&status, membership, own, &proof) {
            self.restore_permitted_height(status.height);
        }
        Some(Request::Recover(Box::new(proof)))
    }
}

#[cfg(test)]
mod tests;
