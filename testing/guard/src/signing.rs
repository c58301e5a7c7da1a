//! Runs the node's signer and a guard behind the gate, with power losses between their syncs and with lost records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use qledger_execution::guard::{MERGE, PREPARE, REQUEST, START_SIGNING, encode_signing_start};
use qledger_execution::{ExecutorError, GuardProcess, GuardStep, Program, VECTOR_THREAD_COUNT, encode_verdict};
use qledger_signer::*;
use qledger_types::*;
use tempfile::NamedTempFile;

use crate::requests::Requester;

/// Records its conversation.
pub struct RecordedGuard {
    process: GuardProcess,
    pub steps: Vec<GuardStep>,
    /// Of the latest request.
    reply: Option<(GuardStatus, Verdict)>,
    merge_count: usize,
}

impl RecordedGuard {
    pub fn start(program: &Program, genesis: &Genesis, key: &PublicKey, record: &NamedTempFile) -> Result<Self> {
        let mut process = GuardProcess::spawn(program, VECTOR_THREAD_COUNT, Some(record.reopen()?))?;
        let request = encode_signing_start(genesis, key, VECTOR_THREAD_COUNT);
        process.send_frame(START_SIGNING, &request)?;
        let reply = encode(&process.read_frame::<GuardStatus>(START_SIGNING)?);
        let steps = vec![GuardStep { note: "start".into(), frame_type: START_SIGNING, request, reply }];
        Ok(Self { process, steps, reply: None, merge_count: 0 })
    }

    fn push_step(&mut self, note: &str, frame_type: u8, request: Vec<u8>, reply: Vec<u8>) {
        self.steps.push(GuardStep { note: note.into(), frame_type, request, reply });
    }

    /// Passes `request` through `gate`. With `is_merged`, the guard must reach the signer's verdict and status.
    /// Returns `None` if the caller must start again.
    pub fn compare_request(
        &mut self,
        gate: &mut Gate,
        record: &mut SignerRecord,
        request: Request,
        is_merged: bool,
    ) -> Result<Option<Response>> {
        let (merge_count, status) = (self.merge_count, gate.get_status());
        self.reply = None;
        let outcome = gate.handle_request(self, request.clone(), |synced| {
            record.clone_from(synced);
            Ok::<_, Infallible>(())
        });
        let response = match outcome {
            Err(GateError::RecordChanged) if !is_merged => return Ok(None),
            outcome => outcome.map_err(|error| anyhow!("{error:?} at {request:?}"))?,
        };
        let is_consistent = match (&response.result, &self.reply) {
            (Ok(_), _) => true,
            (Err(Refusal::MissingMembership { epoch }), Some((_, Verdict::NeedsMembership { epoch: other }))) => {
                epoch == other
            }
            (Err(Refusal::MissingMembership { .. } | Refusal::Guard { .. }), _) => false,
            (Err(_), reply) => matches!(reply, Some((_, Verdict::Refused { .. }))),
        };
        let guard_status = self.reply.as_ref().map(|(status, _)| *status);
        ensure!(
            !is_merged
                || (is_consistent && self.merge_count == merge_count && guard_status == Some(response.status.into())),
            "the signer and the guard disagree.\nBefore: {status:?}\nRequest: {request:?}\nGate: {response:?}\nGuard: {:?}",
            self.reply
        );
        Ok(Some(response))
    }
}

impl SigningGuard for RecordedGuard {
    type Error = ExecutorError;

    fn send_request(&mut self, request: &Request) -> Result<(), ExecutorError> {
        if let Request::SignPrecommit { valid: Some(valid), .. } = request
            && self.steps.len().is_multiple_of(3)
        {
            self.push_step("prepare", PREPARE, encode(&valid.certificate), Vec::new());
            self.process.prepare_certificate(&valid.certificate)?;
        }
        let name = String::from_iter(format!("{request:?}").chars().take_while(char::is_ascii_alphabetic));
        self.push_step(&name, REQUEST, encode(request), Vec::new());
        self.process.send_request(request)
    }

    fn read_reply(&mut self) -> Result<(GuardStatus, Verdict), ExecutorError> {
        let (status, verdict) = self.process.read_reply()?;
        self.steps.last_mut().expect("a request was sent").reply = [encode(&status), encode_verdict(&verdict)].concat();
        Ok(self.reply.insert((status, verdict)).clone())
    }

    fn merge_limits(&mut self, seed: &Hash, limits: &Limits) -> Result<(GuardStatus, Verdict, Limits), ExecutorError> {
        let (status, verdict, merged) = self.process.merge_limits(seed, limits)?;
        let reply = [encode(&status), encode_verdict(&verdict), encode(&merged)].concat();
        self.push_step("merge", MERGE, encode(&(seed, limits)), reply);
        self.merge_count += 1;
        Ok((status, verdict, merged))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Both processes end.
    Crash,
    /// A power loss before the signer's sync of the latest request, and after the guard's.
    UnsyncedSigner,
    UnsyncedGuard,
    LostSignerRecord,
    /// Also the first start after an upgrade.
    LostGuardRecord,
    /// The signer's record is that of the last start, and the signer does not notice.
    OldSignerRecord,
    OldGuardRecord,
}

/// The faults that leave the guard's file as it is, so that a vector can hold them.
pub const RECORDABLE_FAULTS: &[Fault] =
    &[Fault::Crash, Fault::UnsyncedSigner, Fault::LostSignerRecord, Fault::OldSignerRecord];
pub const GUARD_FAULTS: &[Fault] = &[Fault::UnsyncedGuard, Fault::LostGuardRecord, Fault::OldGuardRecord];

#[derive(Default)]
pub struct Outcome {
    pub steps: Vec<GuardStep>,
    pub signature_count: usize,
    pub refusal_count: usize,
    pub fault_count: usize,
}

struct Run<'a> {
    program: &'a Program,
    requester: Requester,
    gate: Gate,
    guard: RecordedGuard,
    signer_record: SignerRecord,
    guard_record: NamedTempFile,
    /// Both records as of the last start.
    old_records: (SignerRecord, Vec<u8>),
    /// The released votes, by incarnation, height, round and phase.
    choices: BTreeMap<(Incarnation, Height, Round, Phase), Choice>,
    outcome: Outcome,
}

fn build_gate(requester: &mut Requester, record: &SignerRecord) -> Gate {
    let (seed, chain) = (requester.chain.draw_hash(), &requester.chain);
    let key: Arc<dyn SigningKey> = chain.get_key(&requester.own_key);
    Gate::new(&chain.genesis, key, chain.verifier.clone(), record.clone(), seed)
}

impl Run<'_> {
    fn read_records(&self) -> Result<(SignerRecord, Vec<u8>)> {
        Ok((self.signer_record.clone(), std::fs::read(self.guard_record.path())?))
    }

    /// Supplies memberships as a node does.
    fn send_request(&mut self, request: Request, is_merged: bool) -> Result<Response> {
        let Self { gate, guard, signer_record, requester, .. } = self;
        let call = |request| match guard.compare_request(gate, signer_record, request, is_merged)? {
            Some(response) => Ok(response),
            None => {
                guard.compare_request(gate, signer_record, Request::Start, true)?.context("the record changed twice")
            }
        };
        call_with_memberships(request, call, |epoch| requester.chain.find_transition(epoch))
    }

    /// Sends what a node would, until the gate reports the chain's position.
    fn move_to_tip(&mut self, is_merged: bool) -> Result<()> {
        let requests = self.requester.list_position_requests();
        for request in requests.iter().chain(&requests).cloned() {
            self.send_request(request, is_merged)?;
        }
        let (status, chain) = (self.gate.get_status(), &self.requester.chain);
        let expected = (chain.build_membership().get_incarnation(), BlockId::from(&chain.get_link().tip));
        ensure!((status.incarnation, status.parent) == expected, "the status is {status:?}, expected {expected:?}");
        Ok(())
    }

    /// `previous` holds the records before the latest request.
    fn inject_fault(&mut self, fault: Fault, previous: (SignerRecord, Vec<u8>)) -> Result<()> {
        // A guard may store a position earlier than it must, so a vector restarts it only after a sync.
        if fault != Fault::UnsyncedGuard {
            self.send_request(Request::AnswerRecovery { nonce: Hash::ZERO }, true)?;
        }
        let (current, old) = (self.read_records()?, self.old_records.clone());
        let (signer_record, guard_bytes) = match fault {
            Fault::Crash => current,
            Fault::UnsyncedSigner => (previous.0, current.1),
            Fault::UnsyncedGuard => (current.0, previous.1),
            Fault::LostSignerRecord => (SignerRecord::default(), current.1),
            Fault::LostGuardRecord => (current.0, Vec::new()),
            Fault::OldSignerRecord => (old.0, current.1),
            Fault::OldGuardRecord => (current.0, old.1),
        };
        std::fs::write(self.guard_record.path(), guard_bytes)?;
        self.signer_record = signer_record;
        self.gate = build_gate(&mut self.requester, &self.signer_record);
        let guard = RecordedGuard::start(
            self.program,
            &self.requester.chain.genesis,
            &self.requester.own_key,
            &self.guard_record,
        )?;
        self.outcome.steps.extend(std::mem::replace(&mut self.guard, guard).steps);
        self.outcome.fault_count += 1;
        self.converge_records().with_context(|| format!("after {fault:?}"))
    }

    fn converge_records(&mut self) -> Result<()> {
        self.send_request(Request::Start, false)?;
        self.move_to_tip(false)?;
        let response = self.send_request(Request::AnswerRecovery { nonce: Hash::ZERO }, true)?;
        ensure!(response.result.is_ok(), "the records have not converged: {response:?}");
        self.old_records = self.read_records()?;
        Ok(())
    }

    fn record_response(&mut self, response: &Response) -> Result<()> {
        self.outcome.refusal_count += usize::from(response.result.is_err());
        if let Ok(Output::Vote(vote)) = &response.result {
            let (incarnation, Requester { chain, own_key, .. }) = (response.status.incarnation, &self.requester);
            ensure!(vote.is_signed_in(incarnation, own_key, &*chain.verifier), "the signature of {vote:?} is invalid");
            let choice = *self.choices.entry((incarnation, vote.height, vote.round, vote.phase)).or_insert(vote.choice);
            ensure!(choice == vote.choice, "the key signed {vote:?} after {choice:?}");
            self.outcome.signature_count += 1;
        }
        Ok(())
    }
}

/// Fails if the two disagree on a request, do not converge after a fault, or release two conflicting votes.
pub fn compare_with_signer(program: &Program, seed: u64, request_count: usize, faults: &[Fault]) -> Result<Outcome> {
    let (mut requester, guard_record, signer_record) =
        (Requester::new(seed), NamedTempFile::new()?, SignerRecord::default());
    let guard = RecordedGuard::start(program, &requester.chain.genesis, &requester.own_key, &guard_record)?;
    let (gate, (old_records, choices, outcome)) = (build_gate(&mut requester, &signer_record), Default::default());
    let mut run = Run { program, requester, gate, guard, signer_record, guard_record, old_records, choices, outcome };
    run.converge_records()?;
    for index in 0..request_count {
        let mut run_step = || {
            let (previous, request) = (run.read_records()?, run.requester.draw_request(&run.gate.get_status()));
            let moves_chain = matches!(request, Request::EnterHeight { .. } | Request::AdoptRestart { .. });
            let response = run.send_request(request, true)?;
            run.record_response(&response)?;
            if run.requester.chain.draw_one_in(25) {
                let fault = run.requester.chain.draw_item(faults);
                return run.inject_fault(fault, previous);
            }
            if moves_chain && response.result.is_err() { run.move_to_tip(true) } else { Ok(()) }
        };
        run_step().with_context(|| format!("seed {seed}, request {index}"))?;
    }
    run.outcome.steps.append(&mut run.guard.steps);
    Ok(run.outcome)
}
