//! A Stateright model of three production signers that miss, repeat and reorder restart manifests, beside one Byzantine
//! validator.
//!
//! Every manifest has block 1 as its base, so each incarnation decides height 2. A caller may pass any manifest at any
//! time, and request any vote with any certificate that the released signatures allow in some incarnation. As in
//! [`crate::signers`], a signer signs a timeout as soon as it enters a round, and a recovery takes one step.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_quorum::can_form_quorum;
use qledger_signer::{Output, RecoveryProof, Request, Signer, State as SignerState, Status};
use qledger_types::testing::{build_block, build_genesis, build_manifest};
use qledger_types::*;
use stateright::{Model, Property};

use crate::AGREEMENT;
use crate::hash_key::{HashKey, HashVerifier};
use crate::signers::process::{build_vote, remove_signatures};

pub const NO_FALSE_EVIDENCE: &str = "no two votes of an honest key conflict in one incarnation";
pub const AUTHORIZATION: &str = "a signer is only in an incarnation that the operators approved, and never returns";
pub const NO_SILENT_RESTART: &str = "a quorum that lost its records votes only after a manifest";
pub const REVERSAL: &str = "two incarnations finalize height 2";
pub const RESTART: &str = "an incarnation above 0 finalizes height 2";

const HEIGHT: Height = 2;
const HONEST_COUNT: usize = 3;
const BYZANTINE: ValidatorId = 3;
const INCARNATION_COUNT: usize = 3;
/// A recovery in round 0 closes that round and the next.
const FIRST_VOTE_ROUND: Round = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Manifest {
    /// Incarnation 1.
    First,
    /// Also incarnation 1, with another content.
    Rival,
    /// Incarnation 2.
    Second,
    /// Incarnation 2, signed by every operator but that of validator 1.
    Unapproved,
}

/// What a vote signs, in the incarnation of its signer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject {
    round: Round,
    is_precommit: bool,
    value: bool,
}

impl Subject {
    fn get_bit(self) -> u16 {
        1 << (4 * (self.round - FIRST_VOTE_ROUND) + 2 * u32::from(self.is_precommit) + u32::from(self.value))
    }
}

/// A set of honest validators, as bits.
type Voters = u8;
/// A prevote certificate: its subject and honest members. The Byzantine validator is a member of each.
type Quorum = Option<(Subject, Voters)>;
/// A statement without its nonce: round, lock round and whether its signer abstains.
type Answer = (Round, Option<Round>, bool);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Step {
    Adopt(Manifest),
    Vote(Subject, Quorum),
    EnterRound(Round, Voters),
    Recover([Option<Answer>; HONEST_COUNT], Quorum),
    /// The process restarts from its synced record.
    Restart,
    /// The record is lost, or replaced by a copy of the first one. Both lose the record's id.
    LoseRecord,
}

/// The signatures that a key has released, by each incarnation in which they are valid.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct History {
    votes: [u16; INCARNATION_COUNT],
    timeouts: [u8; INCARNATION_COUNT],
    fault_count: u8,
    has_returned: bool,
}

#[derive(Clone)]
struct Process {
    validator: ValidatorId,
    signer: Signer,
    synced_record: SignerRecord,
    history: History,
}

impl Process {
    fn send_request(&mut self, request: Request) -> Option<Output> {
        let Ok(response) = self.signer.handle_request(request, |record| {
            self.synced_record = record.clone();
            Ok::<_, Infallible>(())
        });
        response.result.ok()
    }
}

/// A distinct signer state, and what each step makes of it.
struct Entry {
    process: Process,
    status: Status,
    answer: Answer,
    transitions: HashMap<Step, usize>,
}

#[derive(Default)]
struct Table {
    entries: Vec<Entry>,
    ids: HashMap<(ValidatorId, History, Vec<u8>), usize>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    processes: [usize; HONEST_COUNT],
    fault_count: usize,
}

pub struct Restarts {
    genesis: Genesis,
    membership: Membership,
    chain_id: Hash,
    base: (Arc<Block>, Value),
    manifests: Vec<Manifest>,
    /// These happen in order, each at any time.
    faults: Vec<(usize, Step)>,
    last_round: Round,
    /// Every signer starts without a record, whose id each manifest names.
    has_lost_records: bool,
    table: Mutex<Table>,
}

impl Restarts {
    pub fn new(stakes: &[(ImplementationId, u64); 4], manifests: &[Manifest], faults: &[(usize, Step)]) -> Self {
        let genesis = build_genesis(stakes, Hash::ZERO, 1);
        let (tip, membership) = (genesis.build_tip(), genesis.build_membership());
        Self {
            base: build_block(&membership, 1, BlockId::from(&tip).value, 1),
            chain_id: tip.block_hash,
            genesis,
            membership,
            manifests: manifests.into(),
            faults: faults.into(),
            last_round: FIRST_VOTE_ROUND,
            has_lost_records: false,
            table: Mutex::default(),
        }
    }

    pub fn lose_all_records(self) -> Self {
        Self { has_lost_records: true, ..self }
    }

    /// A second round of votes, in which only the locks keep agreement.
    pub fn add_round(self) -> Self {
        Self { last_round: self.last_round + 1, ..self }
    }

    fn list_subjects(&self, is_precommit: bool) -> impl Iterator<Item = Subject> {
        let build_subjects = move |round| [false, true].map(|value| Subject { round, is_precommit, value });
        (FIRST_VOTE_ROUND..=self.last_round).flat_map(build_subjects)
    }

    fn sign_as<T: Signable>(&self, id: ValidatorId, incarnation: Incarnation, content: T) -> Signed<T> {
        let key = HashKey(self.membership.validators[usize::from(id)].key);
        content.try_sign_in(incarnation, &self.chain_id, &key).unwrap()
    }

    fn start_process(&self, validator: ValidatorId, record: SignerRecord, history: History) -> Process {
        let key = Arc::new(HashKey(self.membership.validators[usize::from(validator)].key));
        let seed = Hash::from_parts(HashTag::Leaf, &[&encode(&(validator, history.fault_count))]);
        let signer = Signer::new(&self.genesis, key, Arc::new(HashVerifier(self.chain_id)), record.clone(), seed);
        let mut process = Process { validator, signer, synced_record: record, history };
        process.send_request(Request::Start);
        let certificate = self.certify_value(0, (1, 0), Phase::Precommit, self.base.1, Voters::MAX);
        let parent = Arc::new(CertifiedHeader { header: self.base.0.header.clone(), certificate });
        process.send_request(Request::EnterHeight { parent, membership: None });
        process
    }

    fn start_first_process(&self, validator: ValidatorId) -> Process {
        let record = SignerRecord { used_slot: (1, 0), is_complete: !self.has_lost_records, ..SignerRecord::default() };
        self.start_process(validator, record, History::default())
    }

    fn approve_manifest(&self, kind: Manifest) -> ApprovedRestart {
        let incarnation = if matches!(kind, Manifest::First | Manifest::Rival) { 1 } else { 2 };
        let mut manifest = build_manifest(incarnation, BlockId { height: 1, value: self.base.1 }, &self.membership);
        let record_ids = (0..BYZANTINE).filter_map(|id| self.start_first_process(id).signer.get_status().record_id);
        manifest.record_ids = record_ids.chain((kind == Manifest::Rival).then_some(Hash::ZERO)).collect();
        let approvers = self.membership.list_active().filter(|(id, _)| kind != Manifest::Unapproved || *id != 1);
        let approvals = approvers.map(|(_, member)| Approval {
            operator_key: member.operator_key,
            signature: manifest.clone().try_sign(&self.chain_id, &HashKey(member.operator_key)).unwrap().signature,
        });
        ApprovedRestart { approvals: approvals.collect(), manifest }
    }

    fn certify_value(
        &self,
        incarnation: Incarnation,
        slot: (Height, Round),
        phase: Phase,
        value: Value,
        voters: Voters,
    ) -> Certificate {
        let votes = list_ids(voters).map(|id| self.sign_as(id, incarnation, build_vote(slot, phase, value, id)));
        Certificate {
            height: slot.0,
            round: slot.1,
            phase,
            value,
            endorsements: votes.map(|vote| (&vote).into()).collect(),
        }
    }

    fn build_child(&self, incarnation: Incarnation, subject: Subject) -> (Arc<Block>, Value) {
        let (block, value) = build_block(&self.membership, HEIGHT, self.base.1, 2 + u64::from(subject.value));
        let header = Header { incarnation, ..block.header.clone() };
        let value = Value { block_hash: header.compute_hash(), ..value };
        (Arc::new(Block { header, body: block.body.clone() }), value)
    }

    fn build_valid_block(&self, incarnation: Incarnation, (subject, voters): (Subject, Voters)) -> ValidBlock {
        let (block, value) = self.build_child(incarnation, subject);
        ValidBlock {
            block,
            certificate: self.certify_value(incarnation, (HEIGHT, subject.round), Phase::Prevote, value, voters),
        }
    }

    /// The incarnations in which `signed` is valid. It is only the signer's own, unless the signature has a defect.
    fn list_incarnations<T: Signable>(&self, process: &Process, signed: &Signed<T>) -> Vec<usize> {
        let (key, verifier) =
            (self.membership.validators[usize::from(process.validator)].key, HashVerifier(self.chain_id));
        (0..INCARNATION_COUNT).filter(|incarnation| signed.is_signed_in(*incarnation as u64, &key, &verifier)).collect()
    }

    fn run_step(&self, mut process: Process, step: Step) -> Process {
        let Status { incarnation, state, round, nonce, .. } = process.signer.get_status();
        let history = History { fault_count: process.history.fault_count + 1, ..process.history };
        let build_valid = |quorum: Quorum| quorum.map(|quorum| self.build_valid_block(incarnation, quorum));
        let request = match step {
            Step::Restart => return self.start_process(process.validator, process.synced_record, history),
            Step::LoseRecord => return self.start_process(process.validator, SignerRecord::default(), history),
            Step::Adopt(kind) => {
                Request::AdoptRestart { restart: self.approve_manifest(kind).into(), memberships: Vec::new() }
            }
            Step::Vote(subject, quorum) => {
                let (value, valid) = (self.build_child(incarnation, subject).1, build_valid(quorum));
                let build = |phase| build_vote((HEIGHT, subject.round), phase, value, process.validator);
                if subject.is_precommit {
                    Request::SignPrecommit { vote: build(Phase::Precommit), valid }
                } else {
                    Request::SignPrevote {
                        vote: build(Phase::Prevote),
                        justification: valid.map(|valid| valid.certificate),
                    }
                }
            }
            Step::EnterRound(round, voters) => {
                let sign =
                    |validator| self.sign_as(validator, incarnation, Timeout { height: HEIGHT, round, validator });
                let exits = list_ids(voters).map(sign).map(RoundExit::Timeout).collect();
                Request::EnterRound(Arc::new(RoundCertificate { height: HEIGHT, round, exits }))
            }
            Step::Recover(answers, quorum) => {
                // The statement that closes the fewest rounds, or that ends an abstention.
                let byzantine_answer = (if state == SignerState::Abstaining { round } else { 0 }, None, false);
                let answers = (0..).zip(answers.into_iter().chain([Some(byzantine_answer)]));
                let statements = answers.filter_map(|(id, answer): (ValidatorId, _)| {
                    let (responder, (round, lock_round, is_abstaining)) =
                        (self.membership.validators[usize::from(id)].key, answer?);
                    let statement =
                        RecoveryStatement { nonce, responder, height: HEIGHT, round, lock_round, is_abstaining };
                    Some(self.sign_as(id, incarnation, statement))
                });
                Request::Recover(Box::new(RecoveryProof {
                    statements: statements.collect(),
                    valid: build_valid(quorum),
                    permit: None,
                }))
            }
        };
        if let (Some(Output::Vote(vote)), Step::Vote(subject, _)) = (process.send_request(request), step) {
            for incarnation in self.list_incarnations(&process, &vote) {
                process.history.votes[incarnation] |= subject.get_bit();
            }
        }
        process.history.has_returned |= process.signer.get_status().incarnation < incarnation;
        process
    }

    /// Signs the timeout of a new round. The status, both records and the history determine a signer's state.
    fn intern_process(&self, table: &mut Table, mut process: Process) -> usize {
        let Status { incarnation, round, .. } = process.signer.get_status();
        if process.send_request(Request::SignTimeout { height: HEIGHT, round }).is_some() {
            process.history.timeouts[incarnation as usize] |= (2 << round) - 1;
        }
        let (status, mut probe) = (process.signer.get_status(), process.clone());
        let Some(Output::Statement(answer)) = probe.send_request(Request::AnswerRecovery { nonce: Hash::ZERO }) else {
            panic!("a signer answers in every state");
        };
        let bytes = encode(&(
            Status { nonce: Hash::ZERO, foreign_vote_height: None, ..status },
            remove_signatures(process.synced_record.clone()),
        ));
        *table.ids.entry((process.validator, process.history, bytes)).or_insert_with(|| {
            let answer = (answer.round, answer.lock_round, answer.is_abstaining);
            table.entries.push(Entry { process, status, answer, transitions: HashMap::new() });
            table.entries.len() - 1
        })
    }

    fn apply_step(&self, table: &mut Table, id: usize, step: Step) -> usize {
        if let Some(next) = table.entries[id].transitions.get(&step) {
            return *next;
        }
        let next = self.intern_process(table, self.run_step(table.entries[id].process.clone(), step));
        table.entries[id].transitions.insert(step, next);
        next
    }

    fn list_steps(&self, table: &Table, state: &State, validator: usize) -> Vec<Step> {
        let entries = state.processes.map(|id| &table.entries[id]);
        let Status { incarnation, state: own_state, round, .. } = entries[validator].status;
        let histories = entries.map(|entry| entry.process.history);
        let select_voters = |predicate: &dyn Fn(&History) -> bool| -> Voters {
            (0..HONEST_COUNT).filter(|id| predicate(&histories[*id])).map(|id| 1 << id).sum()
        };
        // Also without the receiver, which would recognize its lost vote.
        let list_sets = |voters: Voters| [voters, voters & !(1 << validator)];
        let mut quorums = vec![None];
        for subject in self.list_subjects(false) {
            let voters = select_voters(&|history| history.votes[incarnation as usize] & subject.get_bit() != 0);
            quorums.extend(
                list_sets(voters).into_iter().filter(|set| self.is_quorum(*set)).map(|set| Some((subject, set))),
            );
        }
        quorums.dedup();
        let mut steps = Vec::from_iter(self.manifests.iter().copied().map(Step::Adopt));
        for ended_round in round..self.last_round {
            let voters = select_voters(&|history| history.timeouts[incarnation as usize] >> ended_round & 1 == 1);
            steps.push(Step::EnterRound(ended_round, voters));
        }
        for quorum in quorums {
            let subjects = self.list_subjects(false).chain(self.list_subjects(true));
            steps.extend(subjects.filter(|subject| subject.round == round).map(|subject| Step::Vote(subject, quorum)));
            for responders in
                (0..1 << HONEST_COUNT).filter(|set| own_state != SignerState::Active && set >> validator & 1 == 0)
            {
                let is_heard = |id: usize| responders >> id & 1 == 1 && entries[id].status.incarnation == incarnation;
                steps.push(Step::Recover(std::array::from_fn(|id| is_heard(id).then_some(entries[id].answer)), quorum));
            }
        }
        steps
    }

    fn is_quorum(&self, voters: Voters) -> bool {
        can_form_quorum(&self.membership, list_ids(voters))
    }

    fn list_histories(&self, state: &State) -> [History; HONEST_COUNT] {
        let table = self.table.lock();
        state.processes.map(|id| table.entries[id].process.history)
    }

    /// The finalized values of each incarnation.
    fn list_finalized(&self, state: &State) -> [Vec<bool>; INCARNATION_COUNT] {
        let histories = self.list_histories(state);
        std::array::from_fn(|incarnation| {
            let has_voted = |id: &usize, subject: &Subject| histories[*id].votes[incarnation] & subject.get_bit() != 0;
            let find_voters =
                |subject: &Subject| (0..HONEST_COUNT).filter(|id| has_voted(id, subject)).map(|id| 1 << id).sum();
            self.list_subjects(true)
                .filter(|subject| self.is_quorum(find_voters(subject)))
                .map(|subject| subject.value)
                .collect()
        })
    }
}

fn list_ids(voters: Voters) -> impl Iterator<Item = ValidatorId> {
    (0..BYZANTINE).filter(move |id| voters >> id & 1 == 1).chain([BYZANTINE])
}

impl Model for Restarts {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let table = &mut self.table.lock();
        vec![State {
            processes: [0, 1, 2].map(|id| self.intern_process(table, self.start_first_process(id))),
            fault_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let table = &mut self.table.lock();
        actions.extend(self.faults.get(state.fault_count));
        for (validator, id) in state.processes.into_iter().enumerate() {
            let steps = self.list_steps(table, state, validator).into_iter();
            actions.extend(steps.filter(|step| self.apply_step(table, id, *step) != id).map(|step| (validator, step)));
        }
    }

    fn next_state(&self, state: &State, (validator, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        next.processes[validator] = self.apply_step(&mut self.table.lock(), next.processes[validator], step);
        next.fault_count += usize::from(matches!(step, Step::Restart | Step::LoseRecord));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |model: &Self, state| {
                model.list_finalized(state).iter().all(|values| values.windows(2).all(|pair| pair[0] == pair[1]))
            }),
            Property::always(NO_FALSE_EVIDENCE, |model: &Self, state| {
                // The two values of a round and phase have adjacent bits.
                model
                    .list_histories(state)
                    .iter()
                    .flat_map(|history| history.votes)
                    .all(|votes| votes & (votes >> 1) & 0x5555 == 0)
            }),
            Property::always(AUTHORIZATION, |model: &Self, state| {
                let is_second_approved = model.manifests.contains(&Manifest::Second);
                let is_authorized =
                    |history: &History| !history.has_returned && (is_second_approved || history.timeouts[2] == 0);
                model.list_histories(state).iter().all(is_authorized)
            }),
            Property::always(NO_SILENT_RESTART, |model: &Self, state| {
                !model.has_lost_records || model.list_histories(state).iter().all(|history| history.votes[0] == 0)
            }),
            Property::sometimes(RESTART, |model: &Self, state| {
                model.list_finalized(state)[1..].iter().any(|values| !values.is_empty())
            }),
            Property::sometimes(REVERSAL, |model: &Self, state| {
                model.list_finalized(state).iter().filter(|values| !values.is_empty()).count() > 1
            }),
        ]
    }
}
