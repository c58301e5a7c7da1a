//! Steps and timeouts of one height: given the votes and the local results, what this validator does next.

use std::sync::Arc;

use qledger_quorum::is_at_least_one_third;
use qledger_types::{
    Certificate, Choice, Declaration, ExecutionResult, Hash, ImplementationSet, LaneCut, Lock, Phase, Round,
    RoundCertificate, ValidatorId, Value,
};

use crate::proposal_delays::ProposalDelays;
use crate::wait_extension::WaitExtension;
use crate::{FailureCause, VoteKeeper};

/// Timeouts from the start of a round within which its proposal must be fetched and executed.
const PREVOTE_TIMEOUT_COUNT: u64 = 3;
/// Timeouts from the start of a round after which a validator without a precommit signs a `Timeout`.
const ROUND_TIMEOUT_COUNT: u64 = 5;
/// The first rounds of a height end as soon as their proposal is overdue by the measured delays.
const MEASURED_ROUND_COUNT: Round = 4;
/// After this many rounds of a height, each lasts at least `MIN_ROUND_MS`.
const UNPACED_ROUND_COUNT: Round = 8;
const MIN_ROUND_MS: u64 = 100;
/// How far a block's `time_ms` may be ahead of the local clock, and so how early it can reject a transfer's deadline.
pub const MAX_CLOCK_LEAD_MS: u64 = 250;

/// What this node knows about a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockStatus {
    Invalid,
    /// Batches are missing or not synced yet. No vote may name the block (C9).
    Unresolved,
    Executing,
    /// The primary executor is not running.
    Failed,
    /// `has_passed_check` says that the outputs passed the node's check (V26).
    Executed {
        result: ExecutionResult,
        attested: ImplementationSet,
        has_passed_check: bool,
    },
}

/// The node around the round machine.
pub trait Environment {
    fn get_monotonic_ms(&self) -> u64;
    fn get_unix_ms(&self) -> u64;
    /// F13: a block with a lower time needs a prevote quorum.
    fn get_min_block_time_ms(&self) -> u64;
    fn get_block_status(&self, block_hash: &Hash) -> BlockStatus;
    /// The time that the block's size adds to each deadline.
    fn estimate_work_ms(&self, block_hash: &Hash) -> u64;
    /// Whether this node holds the batch at the tip of `cut`.
    fn has_batch(&self, cut: &LaneCut) -> bool;
    /// Whether `validator` is connected and has not reported `diverged`, or has a route (R10).
    fn is_available(&self, validator: ValidatorId) -> bool;
    /// The swap that the next vote of `validator` carries, by its own unsigned claim.
    fn get_announced_swap(&self, validator: ValidatorId) -> Option<Declaration>;
}

/// What the signer would sign in the current round.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Voting {
        lock: Option<Lock>,
    },
    /// Only a timeout, at the round's deadline.
    Waiting,
    /// Only a timeout, at once.
    Skipping,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Instruction {
    /// `justification` is the prevote quorum that overrides the lock.
    Prevote {
        choice: Choice,
        attested: ImplementationSet,
        justification: Option<Certificate>,
    },
    Precommit {
        choice: Choice,
        attested: ImplementationSet,
    },
    Timeout,
    /// Pass the certificate to [`RoundMachine::enter_round`].
    EnterRound(Arc<RoundCertificate>),
    /// Nothing to do before `deadline_ms`, unless something arrives.
    Wait {
        deadline_ms: u64,
    },
}

const UNATTESTED: ImplementationSet = ImplementationSet(0);
const NIL_PREVOTE: Instruction =
    Instruction::Prevote { choice: Choice::Nil, attested: UNATTESTED, justification: None };
const NIL_PRECOMMIT: Instruction = Instruction::Precommit { choice: Choice::Nil, attested: UNATTESTED };

#[derive(Debug, Clone, Copy)]
pub struct Timeouts {
    pub base_ms: u64,
    pub max_ms: u64,
    /// The cap on a block's age at its prevote.
    pub max_block_age_ms: u64,
}

/// The earliest deadline that one poll has found unexpired.
struct Deadlines {
    now_ms: u64,
    earliest_ms: u64,
}

impl Deadlines {
    /// Returns whether `deadline_ms` has passed, and otherwise records it.
    fn poll_deadline(&mut self, deadline_ms: u64) -> bool {
        if self.now_ms < deadline_ms {
            self.earliest_ms = self.earliest_ms.min(deadline_ms);
        }
        self.now_ms >= deadline_ms
    }
}

#[derive(Debug, Default)]
struct RoundState {
    start_ms: u64,
    /// The proposal is complete, and its delay was recorded.
    has_proposal_delay: bool,
    was_proposal_overdue: bool,
    proposer_silence_start_ms: Option<u64>,
    work_ms: u64,
    proposal_arrival_ms: Option<u64>,
    has_prevoted_on_timeout: bool,
    /// How far the proposed block's time was from the local clock when it arrived, once C8 has withheld a prevote.
    clock_distance_ms: Option<u64>,
    /// A wait ended although the missing prevotes could still have formed a quorum.
    has_extension_expired: bool,
    prevote_deadline_ms: Option<u64>,
    precommit_deadline_ms: Option<u64>,
}

#[derive(Debug)]
pub struct RoundMachine {
    timeouts: Timeouts,
    timeout_ms: u64,
    extension: WaitExtension,
    /// The monotonic time at which the height's block is due.
    due_ms: u64,
    parent_time_ms: u64,
    /// The work allowance of the parent, which the proposer must commit first.
    parent_work_ms: u64,
    proposal_delays: ProposalDelays,
    round: RoundState,
}

impl RoundMachine {
    pub fn new(timeouts: Timeouts) -> Self {
        Self {
            timeouts,
            timeout_ms: timeouts.base_ms,
            extension: WaitExtension::default(),
            due_ms: 0,
            parent_time_ms: 0,
            parent_work_ms: 0,
            proposal_delays: ProposalDelays::default(),
            round: RoundState::default(),
        }
    }

    /// C15: the timeout shrinks by one step if the last round took less than that, so that a slow network does not
    /// spend a round at every height to let it grow again.
    pub fn start_height(&mut self, now_ms: u64, due_ms: u64, parent_time_ms: u64) {
        let shorter_ms = self.timeout_ms.saturating_sub(self.get_step_ms()).max(self.timeouts.base_ms);
        if now_ms < self.compute_deadline_ms(0, shorter_ms) {
            self.timeout_ms = shorter_ms;
        }
        let shorter = self.extension.get_shorter();
        if now_ms < self.compute_deadline_ms(1, self.compute_extension_ms(shorter).saturating_add(self.round.work_ms)) {
            self.extension = shorter;
        }
        self.due_ms = due_ms;
        self.parent_time_ms = parent_time_ms;
        self.parent_work_ms = self.round.work_ms;
        self.round = RoundState { start_ms: now_ms, ..RoundState::default() };
    }

    /// Enters the round after the verified `certificate`, whose round must not be below the current one. Returns
    /// whether the failed round was deadlocked.
    pub fn enter_round(
        &mut self,
        votes: &mut VoteKeeper,
        environment: &impl Environment,
        certificate: Arc<RoundCertificate>,
    ) -> bool {
        let now_ms = environment.get_monotonic_ms();
        let is_deadlocked = votes.is_deadlocked(environment);
        // A proposal that was awaited in vain counts with that wait, so that the median rises if most are that late.
        if self.compute_overdue_time_ms().is_some_and(|time_ms| now_ms >= time_ms) {
            self.record_proposal_delay(now_ms);
        }
        // C15: the timeout grows only if a longer one might have helped.
        if self.round.has_prevoted_on_timeout || (now_ms >= self.compute_deadline_ms(1, 0) && !is_deadlocked) {
            self.timeout_ms = self.timeout_ms.saturating_add(self.get_step_ms()).min(self.timeouts.max_ms);
        }
        if let Some(timeout_ms) = self.find_clock_timeout_ms(votes).filter(|_| !is_deadlocked) {
            self.timeout_ms = self.timeout_ms.max(timeout_ms);
        }
        let proposal = votes.get_proposal(votes.get_round());
        let status = proposal.map(|proposal| environment.get_block_status(&proposal.block_hash));
        let is_execution_late = status == Some(BlockStatus::Executing) && now_ms >= self.compute_deadline_ms(1, 0);
        if self.round.has_extension_expired || is_execution_late {
            self.extension = self.extension.get_longer();
        }
        self.round = RoundState { start_ms: now_ms, ..RoundState::default() };
        votes.enter_round(certificate);
        is_deadlocked
    }

    /// C15: the timeout with which C8 would have let this node prevote the failed round's block. The prevotes of a third
    /// of the stake show that the local clock is wrong, and not the proposer's.
    fn find_clock_timeout_ms(&self, votes: &VoteKeeper) -> Option<u64> {
        let distance_ms = self.round.clock_distance_ms.filter(|ms| *ms <= self.timeouts.max_block_age_ms)?;
        let (round, membership) = (votes.get_round(), votes.get_membership());
        let block_hash = votes.get_proposal(round)?.block_hash;
        let prevotes = votes.get_tally(round, Phase::Prevote)?.list_votes();
        let accepting =
            prevotes.filter(|vote| matches!(vote.choice, Choice::Value(value) if value.block_hash == block_hash));
        let stake = membership.sum_validator_stakes(accepting.map(|vote| vote.validator));
        let timeout_ms = distance_ms.div_ceil(PREVOTE_TIMEOUT_COUNT).saturating_add(self.get_step_ms());
        (distance_ms > self.compute_max_block_age_ms(0) && is_at_least_one_third(stake, membership.sum_stake()))
            .then_some(timeout_ms.min(self.timeouts.max_ms))
    }

    /// Call it before [`Self::enter_round`].
    pub fn find_failure_cause(
        &self,
        votes: &VoteKeeper,
        environment: &impl Environment,
        proposer: ValidatorId,
    ) -> FailureCause {
        let is_silent = self.round.proposer_silence_start_ms.is_some();
        FailureCause::find_cause(votes, environment, proposer, self.round.was_proposal_overdue, is_silent)
    }

    fn compute_max_block_age_ms(&self, work_ms: u64) -> u64 {
        self.timeout_ms
            .saturating_mul(PREVOTE_TIMEOUT_COUNT)
            .min(self.timeouts.max_block_age_ms)
            .saturating_add(work_ms)
    }

    /// The offsets of the wall clock from the monotonic clock with which C8 accepts this round's proposal of `time_ms`,
    /// at most `max_wait_ms` after its arrival.
    pub fn compute_accepted_offsets_ms(
        &self,
        time_ms: u64,
        max_wait_ms: u64,
    ) -> Option<std::ops::RangeInclusive<i128>> {
        let compute_offset_ms =
            |unix_ms: u64, monotonic_ms: u64| i128::from(unix_ms).saturating_sub(monotonic_ms.into());
        let is_lowest = time_ms == self.parent_time_ms.saturating_add(1);
        let earliest_ms = if is_lowest { 0 } else { time_ms.saturating_sub(MAX_CLOCK_LEAD_MS) };
        let latest_ms = time_ms.saturating_add(self.compute_max_block_age_ms(self.round.work_ms));
        let arrival_ms = self.round.proposal_arrival_ms?;
        let deadline_ms = self.compute_deadline_ms(PREVOTE_TIMEOUT_COUNT, self.round.work_ms);
        let deadline_ms = deadline_ms.clamp(arrival_ms, arrival_ms.saturating_add(max_wait_ms));
        Some(compute_offset_ms(earliest_ms, deadline_ms)..=compute_offset_ms(latest_ms, arrival_ms))
    }

    pub fn get_due_ms(&self) -> u64 {
        self.due_ms
    }

    pub fn get_parent_time_ms(&self) -> u64 {
        self.parent_time_ms
    }

    pub fn get_round_start_ms(&self) -> u64 {
        self.round.start_ms
    }

    pub fn get_timeout_ms(&self) -> u64 {
        self.timeout_ms
    }

    /// Takes one sample per round.
    fn record_proposal_delay(&mut self, now_ms: u64) {
        if !std::mem::replace(&mut self.round.has_proposal_delay, true) {
            self.proposal_delays.record_delay(now_ms.saturating_sub(self.compute_deadline_ms(0, 0)));
        }
    }

    /// `start_ms` is the time since which an announcement of the round's proposer is missing (C13).
    pub fn set_proposer_silence(&mut self, start_ms: Option<u64>) {
        self.round.proposer_silence_start_ms = start_ms;
    }

    fn compute_overdue_delay_ms(&self) -> Option<u64> {
        Some(self.proposal_delays.compute_overdue_ms(self.timeout_ms)?.saturating_add(self.parent_work_ms))
    }

    fn compute_overdue_time_ms(&self) -> Option<u64> {
        Some(self.compute_deadline_ms(0, self.compute_overdue_delay_ms()?))
    }

    fn compute_extension_ms(&self, extension: WaitExtension) -> u64 {
        extension.compute_duration_ms(self.timeouts.max_block_age_ms, self.round.work_ms)
    }

    fn get_step_ms(&self) -> u64 {
        self.timeouts.base_ms.div_ceil(2)
    }

    /// `timeout_count` timeouts and `work_ms` after the round's start or the block's due time, whichever is later.
    fn compute_deadline_ms(&self, timeout_count: u64, work_ms: u64) -> u64 {
        let duration_ms = self.timeout_ms.saturating_mul(timeout_count).saturating_add(work_ms);
        self.round.start_ms.max(self.due_ms).saturating_add(duration_ms)
    }

    /// Returns the next step of the round whose proposer is `proposer`. `signer` is `None` while nothing can be signed.
    pub fn poll_instruction(
        &mut self,
        votes: &VoteKeeper,
        environment: &impl Environment,
        proposer: ValidatorId,
        signer: Option<(ValidatorId, Role)>,
    ) -> Instruction {
        let proposal = votes.get_proposal(votes.get_round());
        if !self.round.has_proposal_delay && is_proposal_complete(votes, environment) {
            self.record_proposal_delay(environment.get_monotonic_ms());
        }
        if proposal.is_some() {
            self.round.proposal_arrival_ms.get_or_insert(environment.get_monotonic_ms());
        }
        self.round.work_ms = proposal.map_or(0, |proposal| environment.estimate_work_ms(&proposal.block_hash));
        let mut step = Step {
            work_ms: self.round.work_ms,
            deadlines: Deadlines { now_ms: environment.get_monotonic_ms(), earliest_ms: u64::MAX },
            machine: self,
            votes,
            environment,
            proposer,
        };
        let signature = signer.and_then(|(validator, role)| step.choose_signature(validator, role));
        let instruction = signature.or_else(|| step.choose_round_change());
        instruction.unwrap_or(Instruction::Wait { deadline_ms: step.deadlines.earliest_ms })
    }
}

/// C15: whether everything that the round's proposer must send has arrived: its proposal, and its own lane's batches.
fn is_proposal_complete(votes: &VoteKeeper, environment: &impl Environment) -> bool {
    votes.get_proposal(votes.get_round()).is_some_and(|proposal| {
        let mut cuts = votes.get_block(&proposal.block_hash).into_iter().flat_map(|block| &block.body.cut);
        cuts.find(|cut| cut.lane == proposal.proposer).is_none_or(|cut| environment.has_batch(cut))
    })
}

/// The inputs of one poll.
struct Step<'a, E> {
    machine: &'a mut RoundMachine,
    votes: &'a VoteKeeper,
    environment: &'a E,
    proposer: ValidatorId,
    /// The time that the proposed block's size adds to each deadline.
    work_ms: u64,
    deadlines: Deadlines,
}

impl<E: Environment> Step<'_, E> {
    /// The timeout comes first, so that a vote which the signer keeps refusing cannot block the round.
    fn choose_signature(&mut self, validator: ValidatorId, role: Role) -> Option<Instruction> {
        if self.must_time_out(validator, role) {
            return Some(Instruction::Timeout);
        }
        let Role::Voting { lock } = role else { return None };
        if self.votes.get_vote(Phase::Prevote, validator).is_none() {
            return self.choose_prevote(lock);
        }
        if let Some((value, attested)) = self.find_enlarged_vote(Phase::Prevote, validator)
            && let prevote @ Instruction::Prevote { choice: Choice::Value(_), .. } =
                self.build_prevote(lock, value, attested)
        {
            return Some(prevote);
        }
        if self.votes.get_vote(Phase::Precommit, validator).is_none() {
            return self.choose_precommit(validator);
        }
        let (value, attested) = self.find_enlarged_vote(Phase::Precommit, validator)?;
        self.find_round_quorum().map(|_| Instruction::Precommit { choice: Choice::Value(value), attested })
    }

    /// The current round's prevote quorum, unless a later one has replaced it.
    fn find_round_quorum(&self) -> Option<&Certificate> {
        self.votes.get_valid().map(|valid| &valid.certificate).filter(|quorum| quorum.round == self.votes.get_round())
    }

    /// C13: a validator without a precommit times out at the round's deadline, or once no precommit quorum can form.
    fn must_time_out(&mut self, validator: ValidatorId, role: Role) -> bool {
        let round = self.votes.get_round();
        self.votes.get_vote(Phase::Precommit, validator).is_none()
            && self.votes.get_timeout(round, validator).is_none()
            && (role == Role::Skipping
                || self.poll_nil_third()
                || (role != Role::Waiting && self.poll_absent_proposer())
                || self.poll_overdue_proposal()
                || self.poll_extended_deadline(self.machine.compute_deadline_ms(ROUND_TIMEOUT_COUNT, self.work_ms)))
    }

    /// C15: whether `deadline_ms` has passed, and also its extension while the proposed block can still get a quorum.
    fn poll_extended_deadline(&mut self, deadline_ms: u64) -> bool {
        if !self.deadlines.poll_deadline(deadline_ms) {
            return false;
        }
        let round = self.votes.get_round();
        let is_awaited = |id| self.environment.is_available(id) && self.votes.get_timeout(round, id).is_none();
        if self.votes.get_proposed_block(round).is_none() || !self.votes.can_reach_quorum(self.environment, is_awaited)
        {
            return true;
        }
        let extension_ms = self.machine.compute_extension_ms(self.machine.extension);
        let has_expired = self.deadlines.poll_deadline(deadline_ms.saturating_add(extension_ms));
        self.machine.round.has_extension_expired |= has_expired;
        has_expired
    }

    /// C13: whether a third of the stake has given up. If the proposal was merely late, they get time to vote on it.
    fn poll_nil_third(&mut self) -> bool {
        let delay_ms = self.machine.compute_overdue_delay_ms().filter(|_| self.machine.round.has_proposal_delay);
        let deadline_ms =
            delay_ms.map_or(0, |delay_ms| self.machine.compute_deadline_ms(0, delay_ms.saturating_mul(3)));
        self.votes.count_phase(self.votes.get_round(), Phase::Precommit).has_nil_third
            && self.deadlines.poll_deadline(deadline_ms)
    }

    /// C13: whether the proposer has sent no proposal, and is unavailable, has declined or is silent.
    fn poll_absent_proposer(&mut self) -> bool {
        let round = self.votes.get_round();
        let silence_start_ms = self.machine.round.proposer_silence_start_ms.filter(|_| round < MEASURED_ROUND_COUNT);
        self.votes.get_proposal(round).is_none()
            && (!self.environment.is_available(self.proposer)
                || self.votes.get_timeout(round, self.proposer).is_some()
                || silence_start_ms
                    .and_then(|start_ms| Some(start_ms.saturating_add(self.machine.compute_overdue_delay_ms()?)))
                    .is_some_and(|time_ms| self.deadlines.poll_deadline(time_ms)))
    }

    /// C13. Unlike `nil`, a timeout lets its signer vote later, so it costs nothing unless a third signs one.
    fn poll_overdue_proposal(&mut self) -> bool {
        let round = self.votes.get_round();
        let is_overdue = round < MEASURED_ROUND_COUNT
            && !self.machine.round.has_proposal_delay
            && self.machine.compute_overdue_time_ms().is_some_and(|time_ms| self.deadlines.poll_deadline(time_ms));
        self.machine.round.was_proposal_overdue |= is_overdue;
        is_overdue
    }

    /// C12: the value of the own vote, if a late cross-check has enlarged its attested set and no quorum exists yet.
    fn find_enlarged_vote(&self, phase: Phase, validator: ValidatorId) -> Option<(Value, ImplementationSet)> {
        let tally =
            self.votes.get_tally(self.votes.get_round(), phase).filter(|tally| tally.get_certificate().is_none())?;
        let own_vote = tally.get_vote(validator)?;
        let Choice::Value(value) = own_vote.choice else { return None };
        let BlockStatus::Executed { result, attested, .. } = self.environment.get_block_status(&value.block_hash)
        else {
            return None;
        };
        (result == value.result && attested.is_strict_superset_of(own_vote.attested)).then_some((value, attested))
    }

    /// C9: the primary executor's value for the proposed block, `failed` without a result, and otherwise `nil`.
    fn choose_prevote(&mut self, lock: Option<Lock>) -> Option<Instruction> {
        let round = self.votes.get_round();
        let Some(block_hash) = self.votes.get_proposal(round).map(|proposal| proposal.block_hash) else {
            return self.prevote_at_deadline(self.machine.compute_deadline_ms(1, 0), NIL_PREVOTE);
        };
        let Some(block) = self.votes.get_block(&block_hash) else { return Some(NIL_PREVOTE) };
        let failed =
            Instruction::Prevote { choice: Choice::Failed(block_hash), attested: UNATTESTED, justification: None };
        let deadline_ms = self.machine.compute_deadline_ms(PREVOTE_TIMEOUT_COUNT, self.work_ms);
        match self.environment.get_block_status(&block_hash) {
            BlockStatus::Invalid => Some(NIL_PREVOTE),
            BlockStatus::Failed => Some(failed),
            BlockStatus::Executing if !self.poll_extended_deadline(deadline_ms) => None,
            BlockStatus::Executing => self.prevote_at_deadline(deadline_ms, failed),
            BlockStatus::Executed { result, attested, .. }
                if self.poll_block_time(&block_hash, block.header.time_ms) =>
            {
                Some(self.build_prevote(lock, Value { block_hash, result }, attested))
            }
            BlockStatus::Executed { .. } | BlockStatus::Unresolved => {
                self.prevote_at_deadline(deadline_ms, NIL_PREVOTE)
            }
        }
    }

    fn prevote_at_deadline(&mut self, deadline_ms: u64, prevote: Instruction) -> Option<Instruction> {
        let has_expired = self.deadlines.poll_deadline(deadline_ms);
        self.machine.round.has_prevoted_on_timeout |= has_expired;
        has_expired.then_some(prevote)
    }

    /// A prevote for `value`, or for `nil` if `lock` forbids that.
    fn build_prevote(&self, lock: Option<Lock>, value: Value, attested: ImplementationSet) -> Instruction {
        let choice = Choice::Value(value);
        let Some(lock) = lock.filter(|lock| lock.value != value) else {
            return Instruction::Prevote { choice, attested, justification: None };
        };
        match self.votes.list_prevote_quorums().find(|quorum| quorum.value == value && quorum.round > lock.round) {
            Some(quorum) => Instruction::Prevote { choice, attested, justification: Some(quorum.clone()) },
            None => NIL_PREVOTE,
        }
    }

    /// C8: returns whether the block has a prevote quorum, or its `time_ms` is close to the local clock. A time that is
    /// still too far ahead sets a deadline.
    fn poll_block_time(&mut self, block_hash: &Hash, time_ms: u64) -> bool {
        if self.votes.list_prevote_quorums().any(|quorum| quorum.value.block_hash == *block_hash) {
            return true;
        }
        if time_ms < self.environment.get_min_block_time_ms() {
            return false;
        }
        let unix_ms = self.environment.get_unix_ms();
        let max_age_ms = self.machine.compute_max_block_age_ms(self.work_ms);
        // The extension covers only the time since the proposal's arrival, so a proposer cannot use it to backdate.
        let held_ms = self.machine.round.proposal_arrival_ms.map_or(0, |ms| self.deadlines.now_ms.saturating_sub(ms));
        let max_age_ms =
            max_age_ms.saturating_add(held_ms.min(self.machine.compute_extension_ms(self.machine.extension)));
        // The lowest valid time is never too far ahead, so a parent from the future does not halt the chain.
        let is_lowest = time_ms == self.machine.parent_time_ms.saturating_add(1);
        let wait_ms = time_ms.saturating_sub(unix_ms).saturating_sub(MAX_CLOCK_LEAD_MS);
        let is_accepted = unix_ms.saturating_sub(time_ms) <= max_age_ms
            && (is_lowest || self.deadlines.poll_deadline(self.deadlines.now_ms.saturating_add(wait_ms)));
        if !is_accepted {
            self.machine.round.clock_distance_ms = Some(unix_ms.saturating_sub(held_ms).abs_diff(time_ms));
        }
        is_accepted
    }

    /// C10: the value of the round's prevote quorum if this node computed it, and otherwise `nil`.
    fn choose_precommit(&mut self, validator: ValidatorId) -> Option<Instruction> {
        if let Some(quorum) = self.find_round_quorum()
            && let BlockStatus::Executed { result, attested, has_passed_check } =
                self.environment.get_block_status(&quorum.value.block_hash)
        {
            if result != quorum.value.result {
                return Some(NIL_PRECOMMIT);
            }
            return has_passed_check
                .then_some(Instruction::Precommit { choice: Choice::Value(quorum.value), attested });
        }
        (self.poll_phase_end(Phase::Prevote) || self.poll_outdated_prevote(validator)).then_some(NIL_PRECOMMIT)
    }

    /// C15: whether the prevote wait has ended without its extension, and a replaced primary executor contradicts the
    /// own prevote. Only the next round lets this validator prevote the new result.
    fn poll_outdated_prevote(&mut self, validator: ValidatorId) -> bool {
        let own_choice = self.votes.get_vote(Phase::Prevote, validator).map(|vote| vote.choice);
        let Some(Choice::Value(value)) = own_choice else { return false };
        let status = self.environment.get_block_status(&value.block_hash);
        matches!(status, BlockStatus::Executed { result, .. } if result != value.result)
            && self.machine.round.prevote_deadline_ms.is_some_and(|time_ms| self.deadlines.poll_deadline(time_ms))
    }

    /// Returns whether over two thirds voted `nil` in `phase`, or voted anything at least one timeout ago.
    fn poll_phase_end(&mut self, phase: Phase) -> bool {
        let count = self.votes.count_phase(self.votes.get_round(), phase);
        let wait_end_ms = self.deadlines.now_ms.saturating_add(self.machine.timeout_ms).saturating_add(self.work_ms);
        let deadline_ms = match phase {
            Phase::Prevote => &mut self.machine.round.prevote_deadline_ms,
            Phase::Precommit => &mut self.machine.round.precommit_deadline_ms,
        };
        if count.has_nil_supermajority || !count.has_any_supermajority {
            return count.has_nil_supermajority;
        }
        let deadline_ms = *deadline_ms.get_or_insert(wait_end_ms);
        match phase {
            Phase::Prevote => self.poll_extended_deadline(deadline_ms),
            Phase::Precommit => self.deadlines.poll_deadline(deadline_ms),
        }
    }

    /// C14: without a minimum, rounds in which everyone votes `nil` at once would repeat as fast as the disks sync.
    fn poll_min_duration(&mut self) -> bool {
        self.votes.get_round() < UNPACED_ROUND_COUNT
            || self.deadlines.poll_deadline(self.machine.round.start_ms.saturating_add(MIN_ROUND_MS))
    }

    /// C14: the certificate of the next round, or of the current one once its precommit phase has ended.
    fn choose_round_change(&mut self) -> Option<Instruction> {
        let round = self.votes.get_round();
        let certificate = match self.votes.build_round_certificate(round.checked_add(1)?) {
            None if self.poll_phase_end(Phase::Precommit) && self.poll_min_duration() => {
                self.votes.build_round_certificate(round)
            }
            certificate => certificate,
        };
        certificate.map(Instruction::EnterRound)
    }
}
