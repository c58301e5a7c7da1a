//! A Stateright model of three production signers with arbitrary callers, and one Byzantine validator.
//!
//! A caller may request any vote at any time, with any certificate that the signatures released so far allow, or with
//! a forged one. A signer may restart from its last synced record, or lose it. Two reductions keep the model small:
//! a signer signs a timeout as soon as it enters a round, and a recovery query is answered and delivered in one step.

pub(crate) mod process;

use parking_lot::Mutex;
use process::{ProcessId, ProcessTable};
use qledger_quorum::can_form_quorum;
use qledger_types::{ImplementationId, Phase, Round, ValidatorId};
use stateright::{Model, Property};

use crate::{AGREEMENT, UNLOCKING};

const HONEST_COUNT: usize = 3;
const BYZANTINE: ValidatorId = 3;
/// A set of honest validators, as bits.
type Voters = u8;
const ALL_HONEST: Voters = 0b111;
/// Stands for round 0 of the next height, in which the model has only prevotes.
const NEXT_HEIGHT: Round = 4;

pub const NO_EQUIVOCATION: &str = "no key signs two values in one round and phase";
pub const RESUMPTION: &str = "a value is finalized with a precommit that was signed after a fault";

/// What a vote signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject {
    round: Round,
    is_precommit: bool,
    value: bool,
}

impl Subject {
    fn get_bit(self) -> u32 {
        1 << (4 * self.round + 2 * u32::from(self.is_precommit) + u32::from(self.value))
    }

    fn get_phase(self) -> Phase {
        if self.is_precommit { Phase::Precommit } else { Phase::Prevote }
    }
}

/// The honest members of a certificate. The Byzantine validator is a member of each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Members {
    genuine: Voters,
    forged: Voters,
}

/// The prevote certificate that comes with a request.
type Quorum = Option<(Subject, Members)>;
/// A responder's statement without its nonce: height, round, lock round and whether it abstains.
type Answer = (u64, Round, Option<Round>, bool);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Step {
    Vote(Subject, Quorum),
    EnterRound(Round, Members),
    EnterHeight(Subject, Members),
    Recover([Option<Answer>; HONEST_COUNT], Quorum),
    /// Syncs and signs a statement.
    Answer,
    Restart,
    LoseRecord,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    processes: [ProcessId; HONEST_COUNT],
    fault_count: usize,
}

pub struct Signers {
    table: Mutex<ProcessTable>,
    /// The rounds in which callers request votes, at most 3. A restart in round 0 resumes in round 2.
    vote_rounds: Vec<Round>,
    /// These happen in order, each at any time.
    faults: Vec<(usize, Step)>,
    has_next_height: bool,
}

impl Signers {
    pub fn new(stakes: &[(ImplementationId, u64); 4], vote_rounds: &[Round], faults: &[(usize, Step)]) -> Self {
        Self {
            table: Mutex::new(ProcessTable::new(stakes)),
            vote_rounds: vote_rounds.into(),
            faults: faults.into(),
            has_next_height: false,
        }
    }

    /// Lets signer 0 enter the next height, and prevote in its round 0.
    pub fn add_next_height(self) -> Self {
        Self { has_next_height: true, ..self }
    }

    fn list_subjects(&self, is_precommit: bool) -> impl Iterator<Item = Subject> {
        self.vote_rounds
            .iter()
            .flat_map(move |&round| [false, true].map(|value| Subject { round, is_precommit, value }))
    }

    fn list_finalized(&self, state: &State) -> Vec<Subject> {
        let table = self.table.lock();
        let is_finalized = |subject: &Subject| {
            let voters = find_voters(&table, state, *subject);
            can_form_quorum(&table.membership, (0..BYZANTINE).filter(|id| voters >> id & 1 == 1).chain([BYZANTINE]))
        };
        self.list_subjects(true).filter(is_finalized).collect()
    }

    fn list_steps(&self, table: &mut ProcessTable, state: &State, validator: usize) -> Vec<Step> {
        let list_certificates = |is_precommit| -> Vec<_> {
            let list =
                |subject| list_members(find_voters(table, state, subject), validator).map(move |set| (subject, set));
            self.list_subjects(is_precommit).flat_map(list).collect()
        };
        let quorums: Vec<_> = list_certificates(false).into_iter().map(Some).chain([None]).collect();
        let next_prevotes = [false, true].map(|value| Subject { round: NEXT_HEIGHT, is_precommit: false, value });
        let decisions = if self.has_next_height && validator == 0 { list_certificates(true) } else { Vec::new() };
        let mut steps: Vec<_> =
            decisions.into_iter().map(|(subject, members)| Step::EnterHeight(subject, members)).collect();
        for quorum in &quorums {
            let subjects = self.list_subjects(false).chain(self.list_subjects(true)).chain(next_prevotes);
            steps.extend(table.list_effective_votes(state.processes[validator], *quorum, subjects));
        }
        for round in 0..self.vote_rounds.last().copied().unwrap_or(0) {
            let voters = select_voters(|id| table.get_process(state.processes[id]).history.timeouts >> round & 1 == 1);
            steps.extend(list_members(voters, validator).map(|members| Step::EnterRound(round, members)));
        }
        if !table.get_process(state.processes[validator]).is_active {
            for responders in (0..=ALL_HONEST).filter(|responders| responders >> validator & 1 == 0) {
                let get_answer =
                    |id| (responders >> id & 1 == 1).then(|| table.get_process(state.processes[id]).answer);
                steps.extend(quorums.iter().map(|quorum| Step::Recover(std::array::from_fn(get_answer), *quorum)));
            }
        }
        steps
    }
}

fn select_voters(predicate: impl Fn(usize) -> bool) -> Voters {
    (0..HONEST_COUNT).filter(|id| predicate(*id)).map(|id| 1 << id).sum()
}

fn find_voters(table: &ProcessTable, state: &State, subject: Subject) -> Voters {
    select_voters(|id| table.get_process(state.processes[id]).history.votes & subject.get_bit() != 0)
}

/// All `voters`, all but the receiver, which would recognize its lost vote, and all with forgeries for the rest.
fn list_members(voters: Voters, receiver: usize) -> impl Iterator<Item = Members> {
    let mut sets = vec![(voters & !(1 << receiver), 0), (voters, 0), (voters, ALL_HONEST & !voters)];
    sets.dedup();
    sets.into_iter().map(|(genuine, forged)| Members { genuine, forged })
}

impl Model for Signers {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut table = self.table.lock();
        vec![State { processes: [0, 1, 2].map(|validator| table.start_active(validator)), fault_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let mut table = self.table.lock();
        actions.extend(self.faults.get(state.fault_count));
        for (validator, process) in state.processes.into_iter().enumerate() {
            let steps = self.list_steps(&mut table, state, validator).into_iter();
            actions
                .extend(steps.filter(|step| table.apply_step(process, *step) != process).map(|step| (validator, step)));
        }
    }

    fn next_state(&self, state: &State, (validator, step): Self::Action) -> Option<State> {
        let (mut table, mut next) = (self.table.lock(), state.clone());
        if let Step::Recover(answers, _) = step {
            for (process, _) in next.processes.iter_mut().zip(answers).filter(|(_, answer)| answer.is_some()) {
                *process = table.apply_step(*process, Step::Answer);
            }
        }
        next.processes[validator] = table.apply_step(next.processes[validator], step);
        next.fault_count += usize::from(matches!(step, Step::Restart | Step::LoseRecord));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |model: &Self, state| {
                model.list_finalized(state).windows(2).all(|pair| pair[0].value == pair[1].value)
            }),
            Property::always(NO_EQUIVOCATION, |model: &Self, state: &State| {
                let votes = state.processes.map(|process| model.table.lock().get_process(process).history.votes);
                // The two values of a round and phase have adjacent bits.
                votes.iter().all(|votes| votes & (votes >> 1) & 0x5555_5555 == 0)
            }),
            Property::sometimes(UNLOCKING, |model: &Self, state: &State| {
                let votes = model.table.lock().get_process(state.processes[1]).history.votes;
                let precommits: Vec<_> = model.list_subjects(true).filter(|vote| votes & vote.get_bit() != 0).collect();
                precommits.windows(2).any(|pair| pair[0].value != pair[1].value)
            }),
            Property::sometimes(RESUMPTION, |model: &Self, state: &State| {
                let Some((validator, _)) = model.faults.first() else { return false };
                let votes = model.table.lock().get_process(state.processes[*validator]).history.votes_after_fault;
                model.list_finalized(state).iter().any(|subject| votes & subject.get_bit() != 0)
            }),
        ]
    }
}
