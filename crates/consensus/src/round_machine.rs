//! Steps and timeouts of one height: given the ballot and the local verdicts, what this validator does next.

use qledger_types::{Choice, ExecutionResult, Hash, ImplementationSet, Lock, Phase, Round, ValidatorId, Value};

use crate::Ballot;

/// How many timeouts a proposal may take to be fetched and executed.
const EXECUTION_TIMEOUT_FACTOR: u64 = 3;
/// C13: a large validator and peers that claim a later round can be a `nil` supermajority without any message, and
/// would otherwise pass through every round in one step.
const MIN_ROUND_MS: u64 = 25;

/// What this node knows about a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Invalid,
    /// Batches are missing, or the block's time is not acceptable yet.
    Unresolved,
    Executing,
    /// The primary executor is not running.
    Failed,
    /// `is_durable` says that every batch of the block is synced.
    Executed {
        result: ExecutionResult,
        attested: ImplementationSet,
        is_durable: bool,
    },
}

/// The node around the round machine.
pub trait Environment {
    fn get_verdict(&self, block_hash: &Hash) -> Verdict;
    /// Extra time that the block's size justifies.
    fn estimate_work_ms(&self, block_hash: &Hash) -> u64;
    /// Whether `validator` is connected and able to sign, as far as this node knows.
    fn is_available(&self, validator: ValidatorId) -> bool;
    fn get_proposer(&self) -> ValidatorId;
    /// `None` while this node must not sign.
    fn get_signer(&self) -> Option<ValidatorId>;
    fn get_lock(&self) -> Option<Lock>;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Instruction {
    /// Sign this vote in the current round and add it to the ballot.
    Vote { phase: Phase, choice: Choice, attested: ImplementationSet },
    /// The machine has left `failed_round` for a later one.
    RoundChanged { failed_round: Round, is_disputed: bool },
    /// Nothing to do before `deadline_ms`, unless something arrives.
    Wait { deadline_ms: u64 },
}

#[derive(Debug, Clone, Copy)]
pub struct Timeouts {
    pub base_ms: u64,
    pub max_ms: u64,
}

#[derive(Debug, Clone, Copy)]
pub struct RoundMachine {
    timeouts: Timeouts,
    /// How often the timeouts have grown.
    growth_count: u64,
    /// When the height's block is due.
    due_ms: u64,
    round: Round,
    round_start_ms: u64,
    has_timed_out: bool,
    prevote_deadline_ms: Option<u64>,
    precommit_deadline_ms: Option<u64>,
}

impl RoundMachine {
    pub fn new(timeouts: Timeouts, now_ms: u64) -> Self {
        Self {
            timeouts,
            growth_count: 0,
            due_ms: now_ms,
            round: 0,
            round_start_ms: now_ms,
            has_timed_out: false,
            prevote_deadline_ms: None,
            precommit_deadline_ms: None,
        }
    }

    /// Timeouts shrink by one step per height, so that a slow network does not relearn them for every block.
    pub fn start_height(&mut self, now_ms: u64, due_ms: u64) {
        *self = Self { growth_count: self.growth_count.saturating_sub(1), due_ms, ..Self::new(self.timeouts, now_ms) };
    }

    pub fn enter_round(&mut self, round: Round, now_ms: u64) {
        if round > self.round {
            *self = Self {
                growth_count: self.growth_count,
                due_ms: self.due_ms,
                round,
                ..Self::new(self.timeouts, now_ms)
            };
        }
    }

    pub fn get_round(&self) -> Round {
        self.round
    }

    pub fn get_due_ms(&self) -> u64 {
        self.due_ms
    }

    pub fn get_round_start_ms(&self) -> u64 {
        self.round_start_ms
    }

    fn get_timeout_ms(&self) -> u64 {
        (self.timeouts.base_ms + self.growth_count * self.timeouts.base_ms / 2).min(self.timeouts.max_ms)
    }

    /// Returns the next state and its instruction. Repeat until [`Instruction::Wait`], carrying out each instruction
    /// in between.
    #[must_use]
    pub fn poll_instruction(
        mut self,
        ballot: &Ballot,
        environment: &impl Environment,
        now_ms: u64,
    ) -> (Self, Instruction) {
        let mut deadline_ms = u64::MAX;
        let mut has_expired = |at_ms: u64| {
            if now_ms < at_ms {
                deadline_ms = deadline_ms.min(at_ms);
            }
            now_ms >= at_ms
        };
        let instruction = match environment.get_signer() {
            Some(signer) => self.poll_votes(ballot, environment, signer, now_ms, &mut has_expired),
            None => None,
        };
        let instruction = instruction.or_else(|| self.poll_round_change(ballot, environment, now_ms, &mut has_expired));
        (self, instruction.unwrap_or(Instruction::Wait { deadline_ms }))
    }

    fn poll_votes(
        &mut self,
        ballot: &Ballot,
        environment: &impl Environment,
        signer: ValidatorId,
        now_ms: u64,
        has_expired: &mut impl FnMut(u64) -> bool,
    ) -> Option<Instruction> {
        for phase in [Phase::Prevote, Phase::Precommit] {
            let tally = ballot.get_tally(self.round, phase);
            let Some(own_vote) = tally.and_then(|tally| tally.get_vote(signer)) else {
                let (choice, attested) = match phase {
                    Phase::Prevote => self.choose_prevote(ballot, environment, has_expired)?,
                    Phase::Precommit => self.choose_precommit(ballot, environment, now_ms, has_expired)?,
                };
                return Some(Instruction::Vote { phase, choice, attested });
            };
            // C12: a cross-check finished late, and the quorum may depend on it.
            if let Choice::Value(value) = own_vote.choice
                && tally.is_some_and(|tally| tally.get_certificate().is_none())
                && let Verdict::Executed { result, attested, .. } = environment.get_verdict(&value.block_hash)
                && result == value.result
                && attested.is_strict_superset_of(own_vote.attested)
            {
                return Some(Instruction::Vote { phase, choice: own_vote.choice, attested });
            }
        }
        None
    }

    /// C9.
    fn choose_prevote(
        &mut self,
        ballot: &Ballot,
        environment: &impl Environment,
        has_expired: &mut impl FnMut(u64) -> bool,
    ) -> Option<(Choice, ImplementationSet)> {
        let start_ms = self.round_start_ms.max(self.due_ms);
        let timeout_ms = self.get_timeout_ms();
        let Some(proposal) = ballot.get_proposal(self.round) else {
            // Skipping a proposer that is known to be gone usually finishes before the block is due.
            let proposer = environment.get_proposer();
            if !environment.is_available(proposer) || ballot.has_left_round(proposer, self.round) {
                return Some(NIL);
            }
            return self.vote_on_timeout(has_expired(start_ms + timeout_ms), NIL);
        };
        let block_hash = proposal.block_hash;
        let failed = (Choice::Failed(block_hash), ImplementationSet::default());
        let deadline_ms = start_ms + EXECUTION_TIMEOUT_FACTOR * timeout_ms + environment.estimate_work_ms(&block_hash);
        match environment.get_verdict(&block_hash) {
            Verdict::Invalid => Some(NIL),
            Verdict::Failed => Some(failed),
            Verdict::Unresolved => self.vote_on_timeout(has_expired(deadline_ms), NIL),
            Verdict::Executing => self.vote_on_timeout(has_expired(deadline_ms), failed),
            Verdict::Executed { result, attested, .. } => {
                let value = Value { block_hash, result };
                let is_allowed = environment
                    .get_lock()
                    .is_none_or(|lock| lock.value == value || ballot.is_unlocked(&lock, self.round, &value));
                Some(if is_allowed { (Choice::Value(value), attested) } else { NIL })
            }
        }
    }

    /// C10.
    fn choose_precommit(
        &mut self,
        ballot: &Ballot,
        environment: &impl Environment,
        now_ms: u64,
        has_expired: &mut impl FnMut(u64) -> bool,
    ) -> Option<(Choice, ImplementationSet)> {
        let quorum = ballot.get_valid().map(|valid| &valid.certificate).filter(|quorum| quorum.round == self.round);
        if let Some(quorum) = quorum
            && let Verdict::Executed { result, attested, is_durable } =
                environment.get_verdict(&quorum.value.block_hash)
        {
            if result != quorum.value.result {
                return Some(NIL);
            }
            return is_durable.then_some((Choice::Value(quorum.value), attested));
        }
        let count = ballot.count_phase(self.round, Phase::Prevote);
        if count.is_nil_supermajority {
            return Some(NIL);
        }
        if count.is_any_supermajority && self.prevote_deadline_ms.is_none() {
            self.prevote_deadline_ms = Some(now_ms + self.compute_wait_ms(ballot, environment));
        }
        self.vote_on_timeout(has_expired(self.prevote_deadline_ms?), NIL)
    }

    fn vote_on_timeout<T>(&mut self, has_expired: bool, vote: T) -> Option<T> {
        self.has_timed_out |= has_expired;
        has_expired.then_some(vote)
    }

    /// How long to wait for the rest of a phase's votes after two thirds.
    fn compute_wait_ms(&self, ballot: &Ballot, environment: &impl Environment) -> u64 {
        let proposal = ballot.get_proposal(self.round);
        self.get_timeout_ms() + proposal.map_or(0, |proposal| environment.estimate_work_ms(&proposal.block_hash))
    }

    /// C13 to C15.
    fn poll_round_change(
        &mut self,
        ballot: &Ballot,
        environment: &impl Environment,
        now_ms: u64,
        has_expired: &mut impl FnMut(u64) -> bool,
    ) -> Option<Instruction> {
        let count = ballot.count_phase(self.round, Phase::Precommit);
        if count.is_any_supermajority && self.precommit_deadline_ms.is_none() {
            self.precommit_deadline_ms = Some(now_ms + self.compute_wait_ms(ballot, environment));
        }
        let has_ended_on_nil = count.is_nil_supermajority && has_expired(self.round_start_ms + MIN_ROUND_MS);
        let has_expired = self.precommit_deadline_ms.is_some_and(has_expired);
        let following = self.round.checked_add(1).filter(|_| has_ended_on_nil || has_expired);
        let round = ballot.find_round_to_join(self.round).or(following)?;

        let failed_round = self.round;
        // A claim of a later round is unproven. If it excluded its author, timeouts might never grow to reach that vote.
        let is_disputed = ballot.is_disputed(failed_round, |validator| environment.is_available(validator));
        let can_grow = self.get_timeout_ms() < self.timeouts.max_ms;
        self.growth_count += u64::from((self.has_timed_out || has_expired) && !is_disputed && can_grow);
        self.enter_round(round, now_ms);
        Some(Instruction::RoundChanged { failed_round, is_disputed })
    }
}

const NIL: (Choice, ImplementationSet) = (Choice::Nil, ImplementationSet(0));
