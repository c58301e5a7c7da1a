//! The thread that passes a replica's requests to its signer, so that the replica never waits for a sync.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use qledger_signer::{Request, Response, call_with_memberships};
use qledger_storage::Ledger;
use qledger_types::{MembershipTransition, SignatureVerifier};

use super::client::HEARTBEAT_INTERVAL;
use super::local::LocalSigner;
use crate::node::Node;

/// Twice a recovery query from every validator.
const MAX_QUEUED_REQUESTS: usize = 2 * qledger_types::MAX_VALIDATORS;

#[derive(Debug, PartialEq, Eq)]
pub enum SignerEvent {
    /// One per request, in order.
    Response(Box<Response>),
    /// The outstanding requests are lost, and so is every further one before [`Request::Start`].
    Reset,
}

enum Job {
    Call(Box<Request>),
    Reset,
    Stop,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// False from a reset until the next [`Request::Start`].
    is_started: bool,
    is_stopped: bool,
    job_start_time: Option<Instant>,
}

impl Queue {
    fn discard_requests(&mut self) {
        self.jobs = [Job::Reset].into();
        self.is_started = false;
    }
}

#[derive(Default)]
struct SharedQueue {
    queue: Mutex<Queue>,
    change: Condvar,
}

impl SharedQueue {
    fn wait_for_job(&self) -> Job {
        let mut queue = self.queue.lock();
        queue.job_start_time = None;
        self.change.wait_while(&mut queue, |queue| queue.jobs.is_empty() && !queue.is_stopped);
        queue.job_start_time = Some(Instant::now());
        queue.jobs.pop_front().filter(|_| !queue.is_stopped).unwrap_or(Job::Stop)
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
        ledger: Arc<Ledger>,
        verifier: Arc<dyn SignatureVerifier>,
        deliver: impl Fn(SignerEvent) + Send + 'static,
    ) -> Result<Self> {
        let mut call = open_signer(node.clone(), verifier)?;
        let load_transition = move |epoch| load_transition(&ledger, epoch);
        Self::spawn_thread(move |request| call_with_memberships(request, &mut call, &load_transition), deliver)
    }

    fn spawn_thread(
        mut call: impl FnMut(Request) -> Result<Response> + Send + 'static,
        deliver: impl Fn(SignerEvent) + Send + 'static,
    ) -> Result<Self> {
        let shared = Arc::new(SharedQueue::default());
        let jobs = shared.clone();
        let thread = std::thread::Builder::new().name("signer".into()).spawn(move || {
            loop {
                match jobs.wait_for_job() {
                    Job::Call(request) => match call(*request) {
                        Ok(response) => deliver(SignerEvent::Response(Box::new(response))),
                        Err(_) => jobs.queue.lock().discard_requests(),
                    },
                    Job::Reset => deliver(SignerEvent::Reset),
                    Job::Stop => return,
                }
            }
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// How long the current request has taken, or zero.
    pub fn get_request_age(&self) -> Duration {
        self.shared.queue.lock().job_start_time.map_or(Duration::ZERO, |time| time.elapsed())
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

type SignerCall = Box<dyn FnMut(Request) -> Result<Response> + Send>;

/// The returned function reports its own errors.
fn open_signer(node: Arc<Node>, verifier: Arc<dyn SignatureVerifier>) -> Result<SignerCall> {
    if let Some(signer) = node.remote_signer.clone() {
        let mut was_connected = false;
        return Ok(Box::new(move |request| {
            let result = signer.send_request(&request);
            match (&result, std::mem::replace(&mut was_connected, result.is_ok())) {
                (Ok(_), _) => {}
                (Err(error), true) => tracing::warn!(%error, "a request to the signer failed; starting a recovery"),
                (Err(_), false) => std::thread::sleep(HEARTBEAT_INTERVAL),
            }
            result
        }));
    }
    let mut signer = LocalSigner::open(&node.genesis, node.key.clone(), verifier, node.directory.clone())?;
    Ok(Box::new(move |request| {
        let result = signer.handle_request(request, |elapsed| node.metrics.record_step("signing_record", elapsed));
        result.inspect_err(|error| node.report_failure(error))
    }))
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
        let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
        let (key, verifier) = (Arc::new(derive_validator_key(0)), Arc::new(ChainVerifier(genesis.compute_chain_id())));
        let mut signer = Signer::new(&genesis, key, verifier, Default::default(), Hash::ZERO);
        let ((outcome_sender, outcomes), (event_sender, events)) = (channel(), channel());
        let call = move |request| {
            anyhow::ensure!(outcomes.recv()?, "the connection closed");
            signer.handle_request(request, |_| Ok(()))
        };
        let thread = SignerThread::spawn_thread(call, move |event| drop(event_sender.send(event))).unwrap();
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
