//! What a node learns from its peers after a start, before it signs or answers clients (C18 to C20).

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_consensus::find_highest_of_one_third;
use qledger_quorum::{can_form_quorum, is_at_least_one_third, is_supermajority};
use qledger_registry::check_block;
use qledger_types::{Block, Hash, Height, Message, PublicKey, RecoveryAnswer, Rejoin, Round, Signed, ValidatorId};

use crate::{Effect, Replica, Report, Timer};

const QUERY_INTERVAL_MS: u64 = 500;
/// How long a node waits for the remaining answers, and to reach a height that a minority has claimed.
const CLAIM_GRACE_MS: u64 = 1000;
/// A validator can have signed this far beyond the height that its peers have finalized.
pub const UNSEEN_HEIGHT_COUNT: u64 = 2;
/// How many rounds a claim that no honest validator need share can close after a restart.
const MAX_UNPROVEN_ROUND_COUNT: Round = 4;

pub(crate) struct Recovery {
    nonce: u64,
    answers: BTreeMap<PublicKey, RecoveryAnswer>,
    /// The answers have changed, or the height has, since they were last evaluated.
    is_dirty: bool,
    next_query_ms: u64,
    grace_until_ms: Option<u64>,
    has_record: bool,
    /// The finalized height at which this process caught up.
    caught_up_height: Option<Height>,
    /// The height at which this validator signs although its record says to abstain.
    rejoined_height: Option<Height>,
    /// The height of the operator's `rejoin`.
    permitted_height: Option<Height>,
    /// The disputed block that peers reported at the current height.
    reported_dispute: Option<Arc<Block>>,
    /// The hash of `reported_dispute` if a third of the stake, and so an honest validator, reported it (C8).
    confirmed_dispute_hash: Option<Hash>,
}

impl Recovery {
    pub fn new(nonce: u64, has_record: bool) -> Self {
        Self {
            nonce,
            answers: BTreeMap::new(),
            is_dirty: true,
            next_query_ms: 0,
            grace_until_ms: None,
            has_record,
            caught_up_height: None,
            rejoined_height: None,
            permitted_height: None,
            reported_dispute: None,
            confirmed_dispute_hash: None,
        }
    }

    pub fn has_record(&self) -> bool {
        self.has_record
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up_height.is_some()
    }

    pub fn get_caught_up_height(&self) -> Option<Height> {
        self.caught_up_height
    }

    /// The report is unproven, so it serves for one proposal only.
    pub fn take_reported_dispute(&mut self) -> Option<Arc<Block>> {
        self.reported_dispute.take()
    }

    pub fn is_confirmed_dispute(&self, block_hash: &Hash) -> bool {
        self.confirmed_dispute_hash == Some(*block_hash)
    }

    pub fn start_height(&mut self) {
        (self.is_dirty, self.reported_dispute, self.confirmed_dispute_hash) = (true, None, None);
        if self.is_caught_up() {
            // Rejoining at this height needs the peers' rounds and locks of this height.
            (self.nonce, self.next_query_ms) = (self.nonce.wrapping_add(1), 0);
            self.answers.clear();
        }
    }
}

impl Replica {
    pub(crate) fn is_abstaining(&self) -> bool {
        let height = self.context.get_height();
        !self.recovery.has_record
            || (height <= self.guard.get_record().abstain_through && self.recovery.rejoined_height != Some(height))
    }

    fn needs_answers(&self) -> bool {
        !self.recovery.is_caught_up() || (self.context.validator.is_some() && self.is_abstaining())
    }

    pub(crate) fn build_recovery_query(&self) -> Option<Message> {
        self.needs_answers().then_some(Message::RecoveryQuery { nonce: self.recovery.nonce })
    }

    pub(crate) fn answer_recovery_query(&mut self, peer: PublicKey, nonce: u64) {
        let answer = RecoveryAnswer {
            nonce,
            finalized_height: self.context.tip.height,
            round: self.machine.get_round(),
            has_record: self.recovery.has_record,
            is_abstaining: self.is_abstaining(),
            valid: self.ballot.get_valid().cloned(),
            disputed: self.ballot.get_block_to_repropose().filter(|_| self.ballot.get_valid().is_none()).cloned(),
            latest_vote: self.context.peers.get_latest_vote(&peer).cloned(),
        };
        self.outbox.send_message(peer, Message::RecoveryAnswer(Box::new(answer)));
    }

    pub(crate) fn receive_recovery_answer(&mut self, peer: PublicKey, answer: RecoveryAnswer) {
        if answer.nonce == self.recovery.nonce && self.needs_answers() {
            self.block_sync.record_claim(answer.finalized_height);
            if let Some(state) = self.context.peers.get_mut(&peer) {
                state.record_position(answer.finalized_height, answer.round);
            }
            self.recovery.answers.insert(peer, answer);
            self.recovery.is_dirty = true;
        }
    }

    /// Checks that `rejoin` is this validator's operator's permission for the current height.
    pub fn check_rejoin(&self, rejoin: &Signed<Rejoin>) -> Result<(), String> {
        let validator = self.context.validator.filter(|validator| *validator == rejoin.validator);
        let Some(validator) = validator.and_then(|validator| self.context.get_membership().get_active(validator))
        else {
            return Err(format!("the rejoin is for validator {}, which this node is not", rejoin.validator));
        };
        if rejoin.height != self.context.get_height() {
            return Err(format!("the rejoin is for height {}, expected {}", rejoin.height, self.context.get_height()));
        }
        if !rejoin.is_signed_by(&validator.operator_key, &*self.context.verifier) {
            return Err("the rejoin is not signed by the validator's operator key".into());
        }
        Ok(())
    }

    pub(crate) fn permit_rejoin(&mut self, rejoin: &Signed<Rejoin>) {
        if self.check_rejoin(rejoin).is_ok() {
            (self.recovery.permitted_height, self.recovery.is_dirty) = (Some(rejoin.height), true);
        }
    }

    pub(crate) fn advance_recovery(&mut self) {
        if !self.needs_answers() {
            return;
        }
        if self.outbox.timers.poll_timer(Timer::RecoveryQuery, self.recovery.next_query_ms) {
            self.recovery.next_query_ms = self.outbox.timers.start_timer(Timer::RecoveryQuery, QUERY_INTERVAL_MS);
            self.recovery.is_dirty = true;
            let is_settled =
                |answer: &RecoveryAnswer| answer.has_record && answer.finalized_height <= self.context.tip.height;
            for (peer, _, _) in self.context.peers.list_validators() {
                if !self.recovery.answers.get(&peer).is_some_and(is_settled) {
                    self.outbox.send_message(peer, Message::RecoveryQuery { nonce: self.recovery.nonce });
                }
            }
        }
        if self.can_evaluate_answers() && std::mem::take(&mut self.recovery.is_dirty) {
            if !self.recovery.is_caught_up() && self.is_tip_confirmed() {
                self.finish_catch_up();
            }
            if !self.context.is_tip_durable() {
                // C17: the rejoin is evaluated once the tip is durable.
                self.recovery.is_dirty |= self.recovery.is_caught_up();
            } else if self.recovery.is_caught_up()
                && self.context.validator.is_some()
                && self.is_abstaining()
                && self.must_rejoin()
            {
                self.recovery.rejoined_height = Some(self.context.get_height());
                self.resume_signing();
                self.outbox.push_report(Report::Rejoined {
                    height: self.context.get_height(),
                    round: self.machine.get_round(),
                });
            }
        }
    }

    /// C17: resuming moves the signing record to this height, which drops the parent's lock, so it needs a durable tip.
    /// Catch-up above the responders' height does not resume. It must not wait, because commits may lag at every height.
    fn can_evaluate_answers(&self) -> bool {
        self.context.is_tip_durable()
            || (!self.recovery.is_caught_up() && self.find_network_height() < self.context.tip.height)
    }

    /// The highest finalized height of any responder.
    fn find_network_height(&self) -> Height {
        self.list_responders().map(|(_, answer)| answer.finalized_height).max().unwrap_or(0)
    }

    /// The validators that have answered with a height that this node has reached. A false claim excludes only its
    /// author.
    fn list_responders(&self) -> impl Iterator<Item = (ValidatorId, &RecoveryAnswer)> + Clone {
        let reached =
            self.recovery.answers.iter().filter(|(_, answer)| answer.finalized_height <= self.context.tip.height);
        reached.filter_map(|(peer, answer)| Some((self.context.peers.get_validator_id(peer)?, answer)))
    }

    /// Whether every other validator has answered, or the operator has accepted a supermajority instead.
    fn has_final_answers(&self) -> bool {
        let total_stake = self.context.get_membership().sum_stake();
        let stake = self
            .context
            .get_membership()
            .sum_validator_stakes(self.list_responders().map(|(id, _)| id).chain(self.context.validator));
        let is_permitted = self.recovery.permitted_height.is_some_and(|height| self.context.get_height() <= height + 1);
        stake == total_stake || (is_permitted && is_supermajority(stake, total_stake))
    }

    /// C18: the responders with intact disks are a supermajority with this node, and no quorum avoids them.
    fn is_tip_confirmed(&mut self) -> bool {
        let membership = &self.context.tip.registry.membership;
        let mut intact_ids: Vec<ValidatorId> =
            self.list_responders().filter(|(_, answer)| answer.has_record).map(|(id, _)| id).collect();
        intact_ids.sort_unstable();
        let others = membership.list_active().map(|(id, _)| id).filter(|id| intact_ids.binary_search(id).is_err());
        let stake = membership.sum_validator_stakes(intact_ids.iter().copied().chain(self.context.validator));
        let is_enough = is_supermajority(stake, membership.sum_stake()) && !can_form_quorum(membership, others);
        if !is_enough && !self.has_final_answers() {
            return false;
        }
        let grace_until_ms =
            *self.recovery.grace_until_ms.get_or_insert(self.context.now.monotonic_ms + CLAIM_GRACE_MS);
        let has_reached_claims =
            self.recovery.answers.values().all(|answer| answer.finalized_height <= self.context.tip.height);
        // The first responders may all lie or run on old backups, and a later honest answer can reveal that.
        self.context.now.monotonic_ms >= grace_until_ms || (has_reached_claims && self.has_final_answers())
    }

    /// The latest slot in which any peer holds a vote signed with this node's key.
    fn find_latest_own_slot(&self) -> Option<(Height, Round)> {
        let mut votes: Vec<_> =
            self.recovery.answers.values().filter_map(|answer| answer.latest_vote.as_ref()).collect();
        votes.sort_unstable_by_key(|vote| (vote.height, vote.round));
        let latest = votes
            .into_iter()
            .rev()
            .find(|vote| vote.is_signed_by(&self.context.public_key, &*self.context.verifier))?;
        Some((latest.height, latest.round))
    }

    fn finish_catch_up(&mut self) {
        let height = self.context.get_height();
        let network_height = self.find_network_height();
        let (record, own_slot) = (self.guard.get_record(), self.find_latest_own_slot());
        // A record beyond the current height means that the block log was damaged, and that height's lock is lost.
        let is_trusted =
            self.recovery.has_record && own_slot <= Some((record.height, record.round)) && record.height <= height;
        if !is_trusted {
            // C19.
            let signed_height = own_slot.map_or(0, |(height, _)| height).max(record.height);
            let record = self.guard.extend_abstention(signed_height.max(network_height + UNSEEN_HEIGHT_COUNT));
            self.outbox.push_effect(Effect::Persist(record));
        }
        (self.recovery.has_record, self.recovery.caught_up_height) = (true, Some(self.context.tip.height));
        let abstain_through = self.guard.get_record().abstain_through;
        self.outbox.push_report(Report::CaughtUp { height: self.context.tip.height, abstain_through });
        if self.context.validator.is_some() && !self.is_abstaining() && network_height == self.context.tip.height {
            self.resume_signing();
        }
    }

    /// C20: the chain cannot advance without this validator, and everyone who could hold a higher lock has answered.
    fn must_rejoin(&self) -> bool {
        let voters = self.list_responders().filter(|(_, answer)| !answer.is_abstaining).map(|(id, _)| id);
        self.has_final_answers()
            && (self.context.is_halted() || !can_form_quorum(self.context.get_membership(), voters))
    }

    /// C18: the well-formed block of a round up to `max_round` that the most stake reports as disputed, with that stake.
    fn select_reported_dispute(&self, max_round: Round) -> Option<(u64, Arc<Block>)> {
        let mut reports = BTreeMap::new();
        for (id, block) in self.list_responders().filter_map(|(id, answer)| Some((id, answer.disputed.as_ref()?))) {
            // The body is part of the key, so that a wrong body cannot hide an honest report of the same header.
            let key = (block.header.compute_hash(), block.body.compute_hash());
            reports.entry(key).or_insert((0, block)).0 += self.context.get_membership().sum_validator_stakes([id]);
        }
        let mut reports: Vec<_> = reports.into_values().collect();
        reports.sort_by_key(|(stake, _)| std::cmp::Reverse(*stake));
        reports
            .into_iter()
            .find(|(_, block)| {
                block.header.round <= max_round
                    && check_block(&self.context.tip, &*self.context.verifier, block).is_ok()
            })
            .map(|(stake, block)| (stake, Arc::clone(block)))
    }

    /// C18: the highest round of the current height in which an earlier process can have signed.
    fn compute_closed_round(&self) -> Round {
        let (height, membership) = (self.context.get_height(), self.context.get_membership());
        let at_this_height =
            self.list_responders().filter(|(_, answer)| answer.finalized_height == self.context.tip.height);
        let rounds: Vec<_> =
            at_this_height.map(|(id, answer)| (answer.round, membership.sum_validator_stakes([id]))).collect();
        let find_round = |own_stake| find_highest_of_one_third(rounds.clone(), own_stake, membership.sum_stake());
        let own_round = self.find_latest_own_slot().filter(|slot| slot.0 == height).map_or(0, |(_, round)| round);
        // With the own stake counted, a third need not include an honest peer. An unbounded claim could then close
        // every round of this height.
        let proven_round = find_round(0).unwrap_or(0).max(own_round).max(self.machine.get_round());
        let claimed_round = find_round(membership.sum_validator_stakes(self.context.validator)).unwrap_or(0);
        let peer_round = claimed_round.min(proven_round.saturating_add(MAX_UNPROVEN_ROUND_COUNT));
        peer_round.saturating_add(1).max(own_round)
    }

    /// Adopts the highest lock, and moves to a round in which no earlier process can have signed.
    fn resume_signing(&mut self) {
        let (closed_round, total_stake) = (self.compute_closed_round(), self.context.get_membership().sum_stake());
        let report = self.select_reported_dispute(closed_round);
        let confirmed = report.as_ref().filter(|(stake, _)| is_at_least_one_third(*stake, total_stake));
        self.recovery.confirmed_dispute_hash = confirmed.map(|(_, block)| block.header.compute_hash());
        self.recovery.reported_dispute = report.map(|(_, block)| block);
        let answers = std::mem::take(&mut self.recovery.answers);
        let mut valid_blocks: Vec<_> =
            answers.into_iter().filter_map(|(peer, answer)| Some((peer, answer.valid?))).collect();
        valid_blocks.sort_by_key(|(_, valid)| std::cmp::Reverse(valid.certificate.round));
        for (peer, valid) in valid_blocks {
            if let Err(reason) = self.receive_valid(valid) {
                self.reject_input(peer, &reason.to_string());
            }
        }
        let record = self.guard.resume_after(self.context.get_height(), closed_round, self.ballot.get_valid());
        let round = record.round.saturating_add(1);
        self.outbox.push_effect(Effect::Persist(record));
        if round > self.machine.get_round() {
            self.machine.enter_round(round, self.context.now.monotonic_ms);
            self.start_round();
        }
        self.outbox.broadcast_message(self.build_status_message());
    }
}
