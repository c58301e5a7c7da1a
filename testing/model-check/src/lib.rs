//! A Stateright model of one height (C9, C10 and C24 of `spec/consensus.md`) over the production quorum function.
//!
//! It over-approximates the protocol, so every real run is one of its runs. Any block may be proposed to anyone.
//! Timeouts and nil votes are skipped steps. A validator may see any subset of the votes cast, and since adding a vote
//! never undoes a quorum, it is enough to test the whole set. Byzantine validators have voted for everything, with
//! every attestation and any declaration. Implementation 0 returns the right or the wrong result at will.

mod hash_key;
pub mod restarts;
pub mod signers;

use qledger_quorum::{Evaluation, Voter, evaluate_quorum};
use qledger_types::testing::build_genesis;
use qledger_types::{Hash, ImplementationId, ImplementationSet, Membership, ValidatorId};
use stateright::{Model, Property};

const FAULTY: ImplementationId = 0;
const MAX_ROUND_COUNT: usize = 3;

pub const AGREEMENT: &str = "no two values are finalized";
pub const VALIDITY: &str = "no wrong result has a prevote quorum";
pub const FINALITY: &str = "a value is finalized";
pub const RECOVERY: &str = "a swapped validator finalizes after it prevoted a wrong result";
pub const UNLOCKING: &str = "a locked validator precommits another block";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Value {
    block: bool,
    is_correct: bool,
}

const VALUES: [Value; 4] = [
    Value { block: false, is_correct: true },
    Value { block: true, is_correct: true },
    Value { block: false, is_correct: false },
    Value { block: true, is_correct: false },
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Vote {
    value: Value,
    is_swapped: bool,
}

/// One honest validator. Step `2r` is the prevote of round `r`, and step `2r + 1` its precommit.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct ValidatorState {
    votes: [Option<Vote>; 2 * MAX_ROUND_COUNT],
    is_swapped: bool,
}

impl ValidatorState {
    fn list_precommits(&self) -> impl DoubleEndedIterator<Item = (usize, Vote)> {
        (0..MAX_ROUND_COUNT).filter_map(|round| Some((round, self.votes[2 * round + 1]?)))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    Vote { validator: usize, step: usize, value: Value },
    Swap { validator: usize },
}

pub struct Network {
    pub membership: Membership,
    pub byzantine: Vec<ValidatorId>,
    /// S3 does not cover declarations, so a model of it turns them off.
    pub swap_target: Option<ImplementationId>,
    pub round_count: usize,
    /// Replaced to show that the check detects a weakened rule.
    pub is_quorum: fn(&Evaluation) -> bool,
    /// Turned off to show that the check detects ignored locks.
    pub has_locks: bool,
}

impl Network {
    pub fn new(stakes: &[(ImplementationId, u64)], byzantine: &[ValidatorId]) -> Self {
        Self {
            membership: build_genesis(stakes, Hash::ZERO, 1).build_membership(),
            byzantine: byzantine.to_vec(),
            swap_target: Some(3),
            round_count: MAX_ROUND_COUNT,
            is_quorum: Evaluation::is_quorum,
            has_locks: true,
        }
    }

    fn has_quorum(&self, state: &[ValidatorState], step: usize, value: Value) -> bool {
        let honest = (0..).zip(state).filter_map(|(validator, own)| {
            let vote = own.votes[step].filter(|vote| vote.value == value)?;
            // Correct cross-checks confirm a correct result and no other.
            let attested = if value.is_correct { ImplementationSet(0b1111) } else { [FAULTY].into_iter().collect() };
            Some(Voter {
                validator,
                is_standing: false,
                declared_implementation: self.swap_target.filter(|_| vote.is_swapped),
                attested,
            })
        });
        let declaration_count = if self.swap_target.is_some() { 4_u32.pow(self.byzantine.len() as u32) } else { 1 };
        (0..declaration_count).any(|code| {
            let byzantine = (0..).zip(&self.byzantine).map(|(index, validator)| Voter {
                declared_implementation: self.swap_target.map(|_| (code >> (2 * index)) as u8 & 3),
                ..Voter::assume_best_case(*validator)
            });
            (self.is_quorum)(&evaluate_quorum(&self.membership, honest.clone().chain(byzantine)))
        })
    }

    fn is_finalized(&self, state: &[ValidatorState], value: Value) -> bool {
        (0..self.round_count).any(|round| self.has_quorum(state, 2 * round + 1, value))
    }

    fn may_vote(&self, state: &[ValidatorState], own: &ValidatorState, step: usize, value: Value) -> bool {
        if step % 2 == 1 {
            return self.has_quorum(state, step - 1, value);
        }
        own.list_precommits().next_back().filter(|_| self.has_locks).is_none_or(|(lock_round, lock)| {
            lock.value == value || (lock_round..self.round_count).any(|round| self.has_quorum(state, 2 * round, value))
        })
    }
}

impl Model for Network {
    type State = Vec<ValidatorState>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        vec![vec![ValidatorState::default(); self.membership.validators.len()]]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Action>) {
        for (validator, own) in state.iter().enumerate().filter(|(id, _)| !self.byzantine.contains(&(*id as u16))) {
            let is_faulty = self.membership.validators[validator].implementation == FAULTY && !own.is_swapped;
            if is_faulty && self.swap_target.is_some() {
                actions.push(Action::Swap { validator });
            }
            let first_step = own.votes.iter().rposition(Option::is_some).map_or(0, |step| step + 1);
            for step in first_step..2 * self.round_count {
                let values = VALUES.into_iter().filter(|value| is_faulty || value.is_correct);
                let allowed = values.filter(|value| self.may_vote(state, own, step, *value));
                actions.extend(allowed.map(|value| Action::Vote { validator, step, value }));
            }
        }
    }

    fn next_state(&self, state: &Self::State, action: Action) -> Option<Self::State> {
        let mut next = state.clone();
        match action {
            Action::Swap { validator } => next[validator].is_swapped = true,
            Action::Vote { validator, step, value } => {
                next[validator].votes[step] = Some(Vote { value, is_swapped: next[validator].is_swapped });
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |network: &Self, state: &Self::State| {
                VALUES.into_iter().filter(|value| network.is_finalized(state, *value)).count() <= 1
            }),
            Property::always(VALIDITY, |network: &Self, state: &Self::State| {
                let mut wrong = VALUES.into_iter().filter(|value| !value.is_correct);
                !wrong.any(|value| (0..network.round_count).any(|round| network.has_quorum(state, 2 * round, value)))
            }),
            Property::sometimes(FINALITY, |network: &Self, state: &Self::State| network.is_finalized(state, VALUES[0])),
            Property::sometimes(RECOVERY, |network: &Self, state: &Self::State| {
                state[0].votes[0].is_some_and(|vote| !vote.value.is_correct)
                    && state[0]
                        .list_precommits()
                        .any(|(_, vote)| vote.is_swapped && network.is_finalized(state, vote.value))
            }),
            Property::sometimes(UNLOCKING, |_, state: &Self::State| {
                let has_precommitted =
                    |own: &ValidatorState, value| own.list_precommits().any(|(_, vote)| vote.value == value);
                state.iter().any(|own| has_precommitted(own, VALUES[0]) && has_precommitted(own, VALUES[1]))
            }),
        ]
    }
}
