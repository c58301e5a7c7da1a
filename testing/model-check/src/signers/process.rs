//! Runs the model's steps on the production signer, once for each distinct signer state and step.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use qledger_signer::{Output, RecoveryProof, Request, Signer, State, Status};
use qledger_types::testing::{build_block, build_genesis};
use qledger_types::*;

use super::{ALL_HONEST, Answer, BYZANTINE, Members, NEXT_HEIGHT, Quorum, Step, Subject};
use crate::hash_key::{HashKey, HashVerifier};

/// Not 1, whose first rounds a signer's first recovery closes.
const HEIGHT: Height = 2;
const ALL_GENUINE: Members = Members { genuine: ALL_HONEST, forged: 0 };
/// The statement that closes the fewest rounds.
const LOWEST_ANSWER: Answer = (HEIGHT - 1, 0, None, false);

pub(super) type ProcessId = u32;

/// The signatures that a key has released, which no fault takes back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    /// By [`Subject::get_bit`].
    pub votes: u32,
    pub votes_after_fault: u32,
    /// By round.
    pub timeouts: u32,
    fault_count: u8,
}

#[derive(Clone)]
pub(super) struct Process {
    validator: ValidatorId,
    signer: Signer,
    synced_record: SignerRecord,
    pub history: History,
    pub is_active: bool,
    pub answer: Answer,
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

pub(super) struct ProcessTable {
    pub membership: Membership,
    genesis: Genesis,
    chain_id: Hash,
    parent: (Arc<Block>, Value),
    blocks: [(Arc<Block>, Value); 2],
    processes: Vec<Process>,
    ids: HashMap<(ValidatorId, History, Vec<u8>), ProcessId>,
    transitions: Vec<HashMap<Step, ProcessId>>,
    effective_votes: HashMap<(ProcessId, Quorum), Vec<Step>>,
}

impl ProcessTable {
    pub fn new(stakes: &[(ImplementationId, u64)]) -> Self {
        let genesis = build_genesis(stakes, Hash::ZERO, 1);
        let chain_id = genesis.compute_chain_id();
        let membership = genesis.build_membership();
        let parent = build_block(&membership, 1, Value { block_hash: chain_id, result: genesis.build_tip().result }, 1);
        let blocks = [2, 3].map(|time_ms| build_block(&membership, HEIGHT, parent.1, time_ms));
        let (processes, ids, transitions, effective_votes) = Default::default();
        Self { membership, genesis, chain_id, parent, blocks, processes, ids, transitions, effective_votes }
    }

    pub fn get_process(&self, id: ProcessId) -> &Process {
        &self.processes[id as usize]
    }

    pub fn start_active(&mut self, validator: ValidatorId) -> ProcessId {
        let record = SignerRecord { used_slot: (HEIGHT - 1, 0), is_complete: true, ..SignerRecord::default() };
        let process = self.start_process(validator, record, History::default());
        let id = self.intern_process(process);
        self.apply_step(id, Step::Recover([Some(LOWEST_ANSWER); _], None))
    }

    fn start_process(&self, validator: ValidatorId, record: SignerRecord, history: History) -> Process {
        let (key, verifier) = (Arc::new(self.get_key(validator)), Arc::new(HashVerifier(self.chain_id)));
        let signer = Signer::new(&self.genesis, key, verifier, record.clone(), Hash([history.fault_count; 32]));
        let mut process =
            Process { validator, signer, synced_record: record, history, is_active: false, answer: LOWEST_ANSWER };
        let certificate = self.certify_value((HEIGHT - 1, 0), Phase::Precommit, self.parent.1, ALL_GENUINE);
        process.send_request(build_height_request(&self.parent.0, certificate));
        process
    }

    /// The requests for one of `subjects` that change the process, given `quorum`. `subjects` must never change.
    pub fn list_effective_votes(
        &mut self,
        id: ProcessId,
        quorum: Quorum,
        subjects: impl Iterator<Item = Subject>,
    ) -> &[Step] {
        if !self.effective_votes.contains_key(&(id, quorum)) {
            let steps = subjects.map(|subject| Step::Vote(subject, quorum));
            let steps = steps.filter(|step| self.apply_step(id, *step) != id).collect();
            self.effective_votes.insert((id, quorum), steps);
        }
        &self.effective_votes[&(id, quorum)]
    }

    pub fn apply_step(&mut self, id: ProcessId, step: Step) -> ProcessId {
        if let Some(next) = self.transitions[id as usize].get(&step) {
            return *next;
        }
        let mut process = self.run_step(self.get_process(id).clone(), step);
        let round = process.signer.get_status().round;
        // Once per round only, because each timeout syncs the record.
        let is_new_round = process.history.timeouts >> round == 0;
        if is_new_round && process.send_request(Request::SignTimeout { height: HEIGHT, round }).is_some() {
            process.history.timeouts |= (2 << round) - 1;
        }
        let next = self.intern_process(process);
        self.transitions[id as usize].insert(step, next);
        next
    }

    fn run_step(&self, mut process: Process, step: Step) -> Process {
        let history = History { fault_count: process.history.fault_count + 1, ..process.history };
        let request = match step {
            Step::Restart => return self.start_process(process.validator, process.synced_record, history),
            Step::LoseRecord => return self.start_process(process.validator, SignerRecord::default(), history),
            Step::Answer => Request::AnswerRecovery { nonce: Hash::ZERO },
            Step::Vote(subject, quorum) => {
                let slot = if subject.round == NEXT_HEIGHT { (HEIGHT + 1, 0) } else { (HEIGHT, subject.round) };
                let vote = build_vote(slot, subject.get_phase(), self.get_block(subject).1, process.validator);
                match (subject.get_phase(), quorum.map(|quorum| self.build_valid_block(quorum))) {
                    (Phase::Precommit, valid) => Request::SignPrecommit { vote, valid },
                    (Phase::Prevote, valid) => {
                        Request::SignPrevote { vote, justification: valid.map(|valid| valid.certificate) }
                    }
                }
            }
            Step::EnterRound(round, members) => {
                let timeouts = self.sign_as_members(members, |validator| Timeout { height: HEIGHT, round, validator });
                let exits = timeouts.map(RoundExit::Timeout).collect();
                Request::EnterRound(Arc::new(RoundCertificate { height: HEIGHT, round, exits }))
            }
            Step::EnterHeight(subject, members) => {
                let ValidBlock { block, certificate } = self.build_valid_block((subject, members));
                build_height_request(&block, certificate)
            }
            Step::Recover(answers, quorum) => {
                let Status { state, height, round, nonce, .. } = process.signer.get_status();
                let byzantine_answer =
                    if state == State::Abstaining { (height, round, None, false) } else { LOWEST_ANSWER };
                let answers = (0..).zip(answers.into_iter().chain([Some(byzantine_answer)]));
                let statements =
                    answers.filter_map(|(id, answer)| Some(self.sign_answer(id, nonce, answer?))).collect();
                let valid = quorum.map(|quorum| self.build_valid_block(quorum));
                Request::Recover(Box::new(RecoveryProof { statements, valid, permit: None }))
            }
        };
        if let (Some(_), Step::Vote(subject, _)) = (process.send_request(request), step) {
            process.history.votes |= subject.get_bit();
            process.history.votes_after_fault |= if process.history.fault_count > 0 { subject.get_bit() } else { 0 };
        }
        process
    }

    /// The status, both records and the history determine a signer's state.
    fn intern_process(&mut self, mut process: Process) -> ProcessId {
        let (status, mut probe) = (process.signer.get_status(), process.clone());
        let Some(Output::Statement(answer)) = probe.send_request(Request::AnswerRecovery { nonce: Hash::ZERO }) else {
            panic!("a signer answers in every state");
        };
        process.answer = (answer.height, answer.round, answer.lock_round, answer.is_abstaining);
        process.is_active = status.state == State::Active;
        let Some(Output::Record(record)) = probe.send_request(Request::Start) else {
            panic!("Start returns the record")
        };
        let status = Status { nonce: Hash::ZERO, foreign_vote_height: None, ..status };
        let bytes = encode(&(status, remove_signatures(*record), remove_signatures(process.synced_record.clone())));
        *self.ids.entry((process.validator, process.history, bytes)).or_insert_with(|| {
            self.processes.push(process);
            self.transitions.push(HashMap::new());
            self.processes.len() as ProcessId - 1
        })
    }

    fn get_key(&self, validator: ValidatorId) -> HashKey {
        HashKey(self.membership.validators[usize::from(validator)].key)
    }

    fn get_block(&self, subject: Subject) -> &(Arc<Block>, Value) {
        &self.blocks[usize::from(subject.value)]
    }

    fn sign_as_members<T: Signable>(
        &self,
        members: Members,
        build: impl Fn(ValidatorId) -> T,
    ) -> impl Iterator<Item = Signed<T>> {
        list_ids(members).map(move |id| {
            let signer = if members.forged >> id & 1 == 1 { BYZANTINE } else { id };
            build(id).try_sign(&self.chain_id, &self.get_key(signer)).unwrap()
        })
    }

    fn sign_answer(&self, id: ValidatorId, nonce: Hash, answer: Answer) -> Signed<RecoveryStatement> {
        let (key, (height, round, lock_round, is_abstaining)) = (self.get_key(id), answer);
        let statement = RecoveryStatement { nonce, responder: key.0, height, round, lock_round, is_abstaining };
        statement.try_sign(&self.chain_id, &key).unwrap()
    }

    fn certify_value(&self, slot: (Height, Round), phase: Phase, value: Value, members: Members) -> Certificate {
        let votes = self.sign_as_members(members, |validator| build_vote(slot, phase, value, validator));
        let endorsements = votes.map(|vote| Endorsement::from(&vote)).collect();
        Certificate { height: slot.0, round: slot.1, phase, value, endorsements }
    }

    fn build_valid_block(&self, (subject, members): (Subject, Members)) -> ValidBlock {
        let (block, value) = self.get_block(subject).clone();
        ValidBlock {
            block,
            certificate: self.certify_value((HEIGHT, subject.round), subject.get_phase(), value, members),
        }
    }
}

/// A signer never reads the signatures of a certificate again once it has verified them.
pub(crate) fn remove_signatures(mut record: SignerRecord) -> SignerRecord {
    record.lock.iter_mut().for_each(|lock| lock.certificate.endorsements.clear());
    record.parent.iter_mut().for_each(|parent| Arc::make_mut(parent).certificate.endorsements.clear());
    record.round_certificate.iter_mut().for_each(|certificate| Arc::make_mut(certificate).exits.clear());
    record
}

fn list_ids(members: Members) -> impl Iterator<Item = ValidatorId> {
    (0..BYZANTINE).filter(move |id| (members.genuine | members.forged) >> id & 1 == 1).chain([BYZANTINE])
}

pub(crate) fn build_vote((height, round): (Height, Round), phase: Phase, value: Value, validator: ValidatorId) -> Vote {
    let attested = ImplementationSet(0b1111);
    Vote { height, round, phase, choice: Choice::Value(value), validator, attested, declaration: None }
}

fn build_height_request(block: &Block, certificate: Certificate) -> Request {
    let parent = Arc::new(CertifiedHeader { header: block.header.clone(), certificate });
    Request::EnterHeight { parent, membership: None }
}
