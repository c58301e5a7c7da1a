//! The thread that passes a replica's requests to its signer, so that the replica never waits for a sync.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use qledger_signer::{Request, Response, call_with_memberships};
use qledger_storage::Ledger;
use qledger_types::{Certificate, CollectedVotes, MembershipTransition, SignatureVerifier, SigningKey};

use super::client::{HEARTBEAT_INTERVAL, RemoteSigner};
use super::local::{GuardOptions, LocalSigner, SignerError};
use crate::guard::BlockChecker;
use crate::node::Node;

/// Twice a recovery query from every validator.
const MAX_QUEUED_REQUESTS: usize = 2 * qledger_types::MAX_VALIDATORS;
/// Several seconds of read queries at their highest rate (L5).
const MAX_QUEUED_CONFIRMATIONS: usize = 32_768;

type Confirmation = Box<dyn FnOnce(bool) + Send>;

#[derive(Debug, PartialEq, Eq)]
pub enum SignerEvent {
    /// One per request, in order.
    Response(Box<Response>),
    /// The outstanding requests are lost, and so is every further one before [`Request::Start`].
    Reset,
}

enum Job {
    Call(Box<Request>),
    /// A request of this thread, whose response the replica does not get.
    Poll,
    /// U11. It has no response.
    Prepare(Arc<CollectedVotes>),
    Reset,
    Stop,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// They wait for the next request. Empty unless `is_started`.
    confirmations: Vec<Confirmation>,
    /// False from a reset until the next [`Request::Start`].
    is_started: bool,
    is_stopped: bool,
    job_start_time: Option<Instant>,
}

impl Queue {
    fn discard_requests(&mut self) {
        self.jobs = [Job::Reset].into();
        self.is_started = false;
        self.confirmations.drain(..).for_each(|confirm| confirm(false));
    }
}

#[derive(Default)]
struct SharedQueue {
    queue: Mutex<Queue>,
    change: Condvar,
    /// Only a remote signer can serve another node.
    is_remote: bool,
}

impl SharedQueue {
    /// Returns the job with the confirmations that its success grants.
    fn wait_for_job(&self) -> (Job, Vec<Confirmation>) {
        let mut queue = self.queue.lock();
        queue.job_start_time = None;
        while queue.jobs.is_empty() && queue.confirmations.is_empty() && !queue.is_stopped {
            if !(self.is_remote && queue.is_started) {
                self.change.wait(&mut queue);
            } else if self.change.wait_for(&mut queue, HEARTBEAT_INTERVAL).timed_out() {
                // In a halt the replica sends no request, and would report the status of a lost signer.
                break;
            }
        }
        queue.job_start_time = Some(Instant::now());
        match queue.jobs.pop_front() {
            _ if queue.is_stopped => (Job::Stop, Vec::new()),
            Some(Job::Reset) => (Job::Reset, Vec::new()),
            job => (job.unwrap_or(Job::Poll), std::mem::take(&mut queue.confirmations)),
        }
    }
}

/// Dropping it waits for the current request, so that two signers never share the record.
pub struct SignerThread {
    shared: Arc<SharedQueue>,
    thread: Option<JoinHandle<()>>,
}

impl SignerThread {
    /// `deliver` runs on the new thread, and must not wait for the thread that drops this value.
    pub fn start(
        node: &Arc<Node>,
        key: &Arc<dyn SigningKey>,
        ledger: Arc<Ledger>,
        verifier: Arc<dyn SignatureVerifier>,
        checker: Arc<BlockChecker>,
        deliver: impl Fn(SignerEvent) + Send + 'static,
    ) -> Result<Self> {
        let remote_signer = node.remote_signer.clone().filter(|signer| signer.get_public_key() == key.get_public_key());
        let is_remote = remote_signer.is_some();
        let (mut call, local_signer) = match remote_signer {
            Some(signer) => (wrap_remote_signer(signer), None),
            None => {
                let signer = Arc::new(Mutex::new(open_local_signer(node, key.clone(), verifier)?));
                (wrap_local_signer(node.clone(), signer.clone()), Some(signer))
            }
        };
        // A remote signer has no cache of verified votes either, so its guard does not lengthen a request.
        let prepare = move |certificate: &Certificate| {
            local_signer.iter().for_each(|signer| signer.lock().prepare_certificate(certificate));
        };
        let load_transition = move |epoch| load_transition(&ledger, epoch);
        let call = move |request| match checker.check_request(&request) {
            Ok(()) => call_with_memberships(request, &mut call, &load_transition),
            Err(refusal) => call(Request::GetStatus).map(|response| Response { result: Err(refusal), ..response }),
        };
        Self::spawn_thread(is_remote, call, prepare, deliver)
    }

    fn spawn_thread(
        is_remote: bool,
        mut call: impl FnMut(Request) -> Result<Response> + Send + 'static,
        prepare: impl Fn(&Certificate) + Send + 'static,
        deliver: impl Fn(SignerEvent) + Send + 'static,
    ) -> Result<Self> {
        let shared = Arc::new(SharedQueue { is_remote, ..SharedQueue::default() });
        let jobs = shared.clone();
        let thread = std::thread::Builder::new().name("signer".into()).spawn(move || {
            loop {
                let (job, confirmations) = jobs.wait_for_job();
                let event = match job {
                    Job::Call(request) => call(*request).map(|response| Some(SignerEvent::Response(response.into()))),
                    Job::Poll => call(Request::GetStatus).map(|_| None),
                    Job::Prepare(votes) => {
                        prepare(&votes.certificate);
                        Ok(None)
                    }
                    Job::Reset => Ok(Some(SignerEvent::Reset)),
                    Job::Stop => return,
                };
                let is_current = event.is_ok();
                match event {
                    Ok(event) => event.into_iter().for_each(&deliver),
                    Err(_) => jobs.queue.lock().discard_requests(),
                }
                confirmations.into_iter().for_each(|confirm| confirm(is_current));
            }
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// How long the current request has taken, or zero.
    pub fn get_request_age(&self) -> Duration {
        self.shared.queue.lock().job_start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Tells `confirm` whether the replica's status of the signer is still current at the time of this call (L4).
    ///
    /// A remote signer answers no request of an earlier assignment. So a response to a later request on that
    /// connection proves it, without any clock.
    pub fn confirm_status(&self, confirm: impl FnOnce(bool) + Send + 'static) {
        if !self.shared.is_remote {
            return confirm(true);
        }
        let mut queue = self.shared.queue.lock();
        if !queue.is_started || queue.confirmations.len() >= MAX_QUEUED_CONFIRMATIONS {
            return confirm(false);
        }
        queue.confirmations.push(Box::new(confirm));
        self.shared.change.notify_one();
    }

    /// Lets a local signer's guard verify the certificate while the replica does. Never blocks.
    pub fn prepare_certificate(&self, votes: &Arc<CollectedVotes>) {
        let mut queue = self.shared.queue.lock();
        if !self.shared.is_remote && queue.jobs.is_empty() {
            queue.jobs.push_back(Job::Prepare(votes.clone()));
            self.shared.change.notify_one();
        }
    }

    /// Never blocks. A full queue is discarded, which causes a [`SignerEvent::Reset`].
    pub fn submit_request(&self, request: Request) {
        let mut queue = self.shared.queue.lock();
        queue.is_started |= matches!(request, Request::Start);
        if queue.jobs.len() >= MAX_QUEUED_REQUESTS {
            tracing::warn!(limit = MAX_QUEUED_REQUESTS, "the signer's request queue is full; starting a recovery");
            queue.discard_requests();
        } else if queue.is_started {
            queue.jobs.push_back(Job::Call(Box::new(request)));
        }
        self.shared.change.notify_one();
    }
}

impl Drop for SignerThread {
    fn drop(&mut self) {
        self.shared.queue.lock().is_stopped = true;
        self.shared.change.notify_one();
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// It reports its own errors.
type SignerCall = Box<dyn FnMut(Request) -> Result<Response> + Send>;

fn wrap_remote_signer(signer: Arc<RemoteSigner>) -> SignerCall {
    let mut was_connected = false;
    Box::new(move |request| {
        let result = signer.send_request(&request);
        match (&result, std::mem::replace(&mut was_connected, result.is_ok())) {
            (Ok(_), _) => {}
            (Err(error), true) => tracing::warn!(%error, "a request to the signer failed; starting a recovery"),
            (Err(_), false) => std::thread::sleep(HEARTBEAT_INTERVAL),
        }
        result
    })
}

fn open_local_signer(
    node: &Node,
    key: Arc<dyn SigningKey>,
    verifier: Arc<dyn SignatureVerifier>,
) -> Result<LocalSigner> {
    let thread_count = crate::guard::select_thread_count(node.config.threads.verification);
    let guard_options = GuardOptions { program: node.guard_program.clone(), thread_count };
    LocalSigner::open(node.genesis.clone(), key, verifier, node.directory.clone(), guard_options)
}

fn wrap_local_signer(node: Arc<Node>, signer: Arc<Mutex<LocalSigner>>) -> SignerCall {
    Box::new(move |request| {
        let result =
            signer.lock().handle_request(request, |elapsed| node.metrics.record_step("signing_record", elapsed));
        result.map_err(|error| match error {
            SignerError::Sync(_) => {
                let error = error.into();
                node.report_failure(&error);
                error
            }
            SignerError::Guard(_) | SignerError::RecordChanged => {
                node.metrics.guard_failures.inc_by(matches!(error, SignerError::Guard(_)).into());
                tracing::warn!(%error, "starting a recovery");
                error.into()
            }
        })
    })
}

fn load_transition(ledger: &Ledger, epoch: u64) -> Option<MembershipTransition> {
    let transitions = ledger.list_transitions(epoch.checked_sub(1)?, 1);
    transitions.inspect_err(|error| tracing::warn!(epoch, %error, "cannot read a membership transition")).ok()?.pop()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};

    use qledger_signer::{Output, Signer};
    use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
    use qledger_types::{ChainVerifier, Hash};

    use super::*;

    const QUERY: Request = Request::AnswerRecovery { nonce: Hash::ZERO };

    /// Each call waits for a value on the returned sender, which says whether it succeeds.
    fn start_thread() -> (SignerThread, Sender<bool>, Receiver<SignerEvent>) {
        start_thread_for_signer(false)
    }

    fn start_thread_for_signer(is_remote: bool) -> (SignerThread, Sender<bool>, Receiver<SignerEvent>) {
        let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
        let (key, verifier) = (Arc::new(derive_validator_key(0)), Arc::new(ChainVerifier(genesis.compute_chain_id())));
        let mut signer = Signer::new(&genesis, key, verifier, Default::default(), Hash::ZERO);
        let ((outcome_sender, outcomes), (event_sender, events)) = (channel(), channel());
        let call = move |request| {
            anyhow::ensure!(outcomes.recv()?, "the connection closed");
            signer.handle_request(request, |_| Ok(()))
        };
        let thread =
            SignerThread::spawn_thread(is_remote, call, |_| {}, move |event| drop(event_sender.send(event))).unwrap();
        (thread, outcome_sender, events)
    }

    fn assert_next_response_is_for_start(
        thread: &SignerThread,
        outcomes: &Sender<bool>,
        events: &Receiver<SignerEvent>,
    ) {
        thread.submit_request(QUERY);
        thread.submit_request(Request::Start);
        outcomes.send(true).unwrap();
        let SignerEvent::Response(response) = events.recv().unwrap() else { panic!("expected a response") };
        assert!(matches!(response.result, Ok(Output::Record(_))), "{response:?}");
    }

    #[test]
    fn failed_call_discards_requests_until_the_next_start() {
        let (thread, outcomes, events) = start_thread();
        [Request::Start, QUERY].into_iter().for_each(|request| thread.submit_request(request));
        outcomes.send(false).unwrap();
        assert_eq!(events.recv().unwrap(), SignerEvent::Reset);
        assert_next_response_is_for_start(&thread, &outcomes, &events);
    }

    #[test]
    fn test_bug_401_only_a_later_response_confirms_the_status() {
        let (thread, outcomes, events) = start_thread_for_signer(true);
        let (confirmation_sender, confirmations) = channel();
        let confirm_status = || {
            let sender = confirmation_sender.clone();
            thread.confirm_status(move |is_current| sender.send(is_current).unwrap());
        };
        thread.submit_request(Request::Start);
        while !thread.shared.queue.lock().jobs.is_empty() {
            std::thread::yield_now();
        }
        confirm_status();
        [true, false].into_iter().for_each(|outcome| outcomes.send(outcome).unwrap());
        drop(outcomes);
        assert!(!confirmations.recv().unwrap());
        assert_eq!(events.iter().nth(1), Some(SignerEvent::Reset));
        confirm_status();
        assert!(!confirmations.recv().unwrap());
    }

    #[test]
    fn full_queue_causes_one_reset() {
        let (thread, outcomes, events) = start_thread();
        thread.submit_request(Request::Start);
        while !thread.shared.queue.lock().jobs.is_empty() {
            std::thread::yield_now();
        }
        (0..3 * MAX_QUEUED_REQUESTS).for_each(|_| thread.submit_request(QUERY));
        outcomes.send(true).unwrap();
        assert!(matches!(events.recv().unwrap(), SignerEvent::Response(_)));
        assert_eq!(events.recv().unwrap(), SignerEvent::Reset);
        assert_next_response_is_for_start(&thread, &outcomes, &events);
    }
}
