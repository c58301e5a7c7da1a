//! The only user of the key: it signs what both the signer and the guard have approved and synced (U13).

use std::sync::{Arc, Mutex, PoisonError};

use qledger_types::{
    Genesis, Hash, HashTag, KeyError, PublicKey, Signature, SignatureVerifier, SignerRecord, SigningKey,
};

use crate::{Check, GuardStatus, Output, Refusal, Request, Response, Signer, SigningGuard, State, Status, Verdict};

/// The signer's substitute for the key. It only stores the message.
#[derive(Debug)]
pub struct MessageRecorder {
    public_key: PublicKey,
    message: Mutex<Vec<u8>>,
}

impl MessageRecorder {
    pub fn new(public_key: PublicKey) -> Self {
        Self { public_key, message: Mutex::default() }
    }

    /// Empty if there was none since the last call.
    pub fn take_message(&self) -> Vec<u8> {
        std::mem::take(&mut self.message.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl SigningKey for MessageRecorder {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        *self.message.lock().unwrap_or_else(PoisonError::into_inner) = message.into();
        Ok(Signature::ZERO)
    }
}

/// After each of these, the caller's next request must be [`Request::Start`].
#[derive(Debug, PartialEq, Eq)]
pub enum GateError<S, G> {
    /// The signer's record is not durable, so the process must end.
    Sync(S),
    /// The caller must start another guard, and call [`Gate::replace_guard`].
    Guard(G),
    /// The signer has adopted a certificate from the guard, which the caller learns only from the record.
    RecordChanged,
}

pub struct Gate {
    signer: Signer,
    key: Arc<dyn SigningKey>,
    recorder: Arc<MessageRecorder>,
    /// The seed of the latest merge.
    seed: Hash,
    /// Why the signer and the guard are not known to have the same status.
    obstacle: Option<Refusal>,
    guard_status: Option<GuardStatus>,
    /// A disagreement whose request ended in a [`GateError`]. It answers the next request that is not positional.
    unreported_refusal: Option<Refusal>,
}

/// Whether `request` signs nothing and ends no recovery.
fn is_positional(request: &Request) -> bool {
    use Request::*;
    matches!(
        request,
        Start
            | EnterHeight { .. }
            | EnterRound(_)
            | AdoptRestart { .. }
            | ObserveVote(_)
            | StoreDeclaration(_)
            | GetStatus
    )
}

fn get_signature_mut(output: &mut Output) -> Option<&mut Signature> {
    match output {
        Output::Done | Output::Record(_) => None,
        Output::Proposal(signed) => Some(&mut signed.signature),
        Output::Vote(signed) => Some(&mut signed.signature),
        Output::Timeout(signed) => Some(&mut signed.signature),
        Output::Statement(signed) => Some(&mut signed.signature),
    }
}

impl Gate {
    /// `seed` must be random and new for each process.
    pub fn new(
        genesis: &Genesis,
        key: Arc<dyn SigningKey>,
        verifier: Arc<dyn SignatureVerifier>,
        record: SignerRecord,
        seed: Hash,
    ) -> Self {
        let recorder = Arc::new(MessageRecorder::new(key.get_public_key()));
        let signer = Signer::new(genesis, recorder.clone(), verifier, record, seed);
        let obstacle = Some(Refusal::UnmergedGuard);
        Self { signer, key, recorder, seed, obstacle, guard_status: None, unreported_refusal: None }
    }

    /// The next request goes to a new guard process.
    pub fn replace_guard(&mut self) {
        (self.obstacle, self.guard_status) = (Some(Refusal::UnmergedGuard), None);
    }

    /// `sync` stores the signer's record, as for [`Signer::handle_request`].
    pub fn handle_request<S, G: SigningGuard>(
        &mut self,
        guard: &mut G,
        request: Request,
        mut sync: impl FnMut(&SignerRecord) -> Result<(), S>,
    ) -> Result<Response, GateError<S, G::Error>> {
        if !is_positional(&request)
            && let Some(refusal) = self.unreported_refusal.take().or_else(|| self.obstacle.clone())
        {
            return Ok(Response { status: self.get_status(), result: Err(refusal) });
        }
        guard.send_request(&request).map_err(GateError::Guard)?;
        let response = self.signer.handle_request(request, &mut sync).map_err(GateError::Sync)?;
        let message = self.recorder.take_message();
        let (guard_status, verdict) = guard.read_reply().map_err(GateError::Guard)?;
        self.guard_status = Some(guard_status);
        let agreement = self.check_statuses(&response, guard_status, &verdict);
        let result = agreement.clone().and_then(|()| self.sign_output(response.result, &message, verdict));
        if let Err(error) = self.reconcile_records(guard, guard_status, sync) {
            self.unreported_refusal = self.unreported_refusal.take().or(agreement.err());
            return Err(error);
        }
        Ok(Response { status: self.get_status(), result })
    }

    /// Two programs that had the same status differ after a request only if one of them is faulty, or lacks a membership.
    fn check_statuses(&self, response: &Response, guard_status: GuardStatus, verdict: &Verdict) -> Result<(), Refusal> {
        let own_status = GuardStatus::from(response.status);
        let lacks_membership = matches!(response.result, Err(Refusal::MissingMembership { .. }))
            || matches!(verdict, Verdict::NeedsMembership { .. });
        if self.obstacle.is_some() || own_status == guard_status || lacks_membership {
            return Ok(());
        }
        verdict.clone().into_result()?;
        let reason = format!("its status is {guard_status:?}, and the signer's {own_status:?}");
        Err(Refusal::Guard { check: Check::Request, reason })
    }

    fn sign_output(
        &self,
        result: Result<Output, Refusal>,
        message: &[u8],
        verdict: Verdict,
    ) -> Result<Output, Refusal> {
        // The caller supplies memberships in ascending order, so the lower epoch comes first.
        if let (Err(Refusal::MissingMembership { epoch }), Verdict::NeedsMembership { epoch: other }) =
            (&result, &verdict)
        {
            return Err(Refusal::MissingMembership { epoch: *epoch.min(other) });
        }
        let (mut output, approved_message) = (result?, verdict.into_result()?);
        if approved_message != message {
            let reason = format!("it approves the message {approved_message:02x?}, and the signer {message:02x?}");
            return Err(Refusal::Guard { check: Check::Request, reason });
        }
        if let Some(signature) = get_signature_mut(&mut output) {
            *signature = self.key.sign_message(&approved_message).map_err(|error| Refusal::KeyFailure(error.0))?;
        }
        Ok(output)
    }

    fn reconcile_records<S, G: SigningGuard>(
        &mut self,
        guard: &mut G,
        guard_status: GuardStatus,
        sync: impl FnOnce(&SignerRecord) -> Result<(), S>,
    ) -> Result<(), GateError<S, G::Error>> {
        let own_status = GuardStatus::from(self.signer.get_status());
        // The statuses of an unmerged guard and a signer differ in their nonces.
        if guard_status == own_status {
            self.obstacle = None;
            return Ok(());
        }
        self.obstacle = Some(Refusal::UnmergedGuard);
        if (guard_status.incarnation, guard_status.parent) != (own_status.incarnation, own_status.parent) {
            return Ok(());
        }
        self.seed = Hash::from_parts(HashTag::RecoveryNonce, &[&self.seed.0]);
        let (guard_status, verdict, limits) =
            guard.merge_limits(&self.seed, &self.signer.get_limits()).map_err(GateError::Guard)?;
        self.guard_status = Some(guard_status);
        let outcome = match verdict.into_result() {
            Ok(_) => self.signer.merge_limits(self.seed, limits, sync).map_err(GateError::Sync)?,
            Err(refusal) => Err(refusal),
        };
        let merged_status = GuardStatus::from(self.signer.get_status());
        self.obstacle = outcome.err().or_else(|| {
            let reason = format!("its status after a merge is {guard_status:?}, and the signer's {merged_status:?}");
            (guard_status != merged_status).then_some(Refusal::Guard { check: Check::Request, reason })
        });
        let has_same_certificates = (merged_status.round, merged_status.lock) == (own_status.round, own_status.lock);
        if has_same_certificates { Ok(()) } else { Err(GateError::RecordChanged) }
    }

    /// While the two differ, it has the lower position, so that the caller supplies what either one lacks.
    pub fn get_status(&self) -> Status {
        let mut status = self.signer.get_status();
        if self.obstacle.is_some() {
            (status.state, status.precommit_height) = (State::Recovering, None);
        }
        let position = (status.incarnation, status.parent.height);
        if let Some(guard) = self.guard_status.filter(|guard| (guard.incarnation, guard.parent.height) > position) {
            status.highest_parent = guard.parent;
        }
        match self.guard_status.filter(|guard| (guard.incarnation, guard.parent.height) < position) {
            Some(GuardStatus { incarnation, parent, round, first_open_round, lock, .. }) => {
                let height = parent.height.saturating_add(1);
                Status { incarnation, parent, height, round, first_open_round, lock, ..status }
            }
            None => status,
        }
    }
}
