//! Gives the block guard each block while the executors execute it, and asks it before each vote for a value.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use parking_lot::Mutex;
use qledger_execution::GuardProcess;
use qledger_replica::{Event, ExecutionRequest};
use qledger_signer::{Refusal, Request, Verdict};
use qledger_storage::Ledger;
use qledger_types::{ChainTip, Choice, Hash, Header, Value, Vote};

use crate::node::Node;

/// Far above the two results that the replica keeps of each executor. Only a halt has this many blocks.
const MAX_CANDIDATE_COUNT: usize = 64;
/// A block beyond these is checked when a vote needs it.
const MAX_QUEUED_BLOCKS: usize = 4;
/// One crash ends without a repair.
const MIN_REPORTED_FAILURE_COUNT: u32 = 2;
/// Between two attempts to start the guard without a block.
const START_INTERVAL: Duration = Duration::from_secs(2);

/// A block that a candidate can extend, with the registry that it commits to.
struct Parent {
    /// `None` for the genesis.
    header: Option<Header>,
    tip: Arc<ChainTip>,
}

struct Candidate {
    parent: Arc<Parent>,
    request: Arc<ExecutionRequest>,
}

struct Connection {
    process: GuardProcess,
    /// The latest block that it has approved.
    approved_hash: Option<Hash>,
}

/// The part that the signer's thread shares.
pub struct BlockChecker {
    node: Arc<Node>,
    ledger: Arc<Ledger>,
    events: Sender<Event>,
    /// Newest first.
    candidates: Mutex<VecDeque<Arc<Candidate>>>,
    /// `None` until the first call, and after a failure.
    connection: Mutex<Option<Connection>>,
    /// Consecutive failed calls. It changes only under the lock of `connection`.
    failure_count: AtomicU32,
}

impl BlockChecker {
    /// Starts the guard if necessary, and ends it after an error.
    fn call_guard<T>(&self, call: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let mut slot = self.connection.lock();
        let Node { guard_program, genesis, config, metrics, .. } = &*self.node;
        let start_guard = || {
            let thread_count = super::select_thread_count(config.threads.executor);
            let process = GuardProcess::start_blocks(guard_program, thread_count, genesis)?;
            anyhow::Ok(Connection { process, approved_hash: None })
        };
        let outcome = slot.take().map_or_else(start_guard, Ok).and_then(|connection| call(slot.insert(connection)));
        let previous_count = self.failure_count.load(Ordering::Relaxed);
        let failure_count = if outcome.is_ok() { 0 } else { previous_count.saturating_add(1) };
        self.failure_count.store(failure_count, Ordering::Relaxed);
        let is_failing = failure_count >= MIN_REPORTED_FAILURE_COUNT;
        if is_failing != (previous_count >= MIN_REPORTED_FAILURE_COUNT) {
            _ = self.events.send(Event::BlockGuardChecked { is_failing });
        }
        outcome.inspect_err(|_| {
            *slot = None;
            metrics.guard_failures.inc();
        })
    }

    /// A node with a remote signer runs `guard_program` for nothing else, and a spare executes no block. So such a node
    /// starts the guard in advance, and its readiness covers it. After the first block, a start must not end a failure.
    fn prepare_blocks(&self, candidates: &Receiver<Arc<Candidate>>) {
        loop {
            if self.node.remote_signer.is_some()
                && candidates.is_empty()
                && self.connection.lock().is_none()
                && let Err(error) = self.call_guard(|_| Ok(()))
            {
                tracing::error!(reason = format!("{error:#}"), "the block guard failed");
            }
            match candidates.recv_timeout(START_INTERVAL) {
                Ok(first) => return [first].into_iter().chain(candidates).for_each(|next| self.prepare_block(&next)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// `None` if a batch is no longer stored, as after another block has become final.
    fn send_block(&self, connection: &mut Connection, candidate: &Candidate) -> Result<Option<Verdict>> {
        let (Candidate { parent, request }, start_time) = (candidate, Instant::now());
        let batches = request.batches.iter().map(|hash| self.ledger.load_batch(hash).ok().flatten());
        let Some(batches) = batches.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let verdict =
            connection.process.check_block(parent.header.as_ref(), &parent.tip.registry, &request.block, &batches)?;
        connection.approved_hash = matches!(verdict, Verdict::Approved { .. }).then_some(request.block_hash);
        self.node.metrics.record_step("guard_block", start_time.elapsed());
        Ok(Some(verdict))
    }

    fn prepare_block(&self, candidate: &Candidate) {
        let outcome = self.call_guard(|connection| match connection.approved_hash {
            Some(hash) if hash == candidate.request.block_hash => Ok(None),
            _ => self.send_block(connection, candidate),
        });
        if let Err(error) = outcome {
            tracing::error!(reason = format!("{error:#}"), "the block guard failed");
        }
    }

    /// `None` if the node no longer has the block or its batches.
    fn request_verdict(&self, vote: &Vote, value: &Value) -> Result<Option<Verdict>> {
        self.call_guard(|connection| {
            let verdict = self.check_attestations(&mut connection.process, vote, value)?;
            if verdict != Verdict::UnknownBlock {
                return Ok(Some(verdict));
            }
            let is_voted = |candidate: &&Arc<Candidate>| candidate.request.block_hash == value.block_hash;
            let Some(candidate) = self.candidates.lock().iter().find(is_voted).cloned() else { return Ok(None) };
            match self.send_block(connection, &candidate)? {
                Some(Verdict::Approved { .. }) => {
                    self.check_attestations(&mut connection.process, vote, value).map(Some)
                }
                verdict => Ok(verdict),
            }
        })
    }

    /// U16: an executor whose own attestation is refused has failed. Otherwise a faulty cross-check would stop the
    /// votes of another implementation's validators.
    fn check_attestations(&self, process: &mut GuardProcess, vote: &Vote, value: &Value) -> Result<Verdict> {
        let (executors, attestations) = self.node.attestations.list_attestations(value);
        let verdict = process.check_vote(vote, &attestations)?;
        for executor in executors.into_iter().filter(|_| matches!(verdict, Verdict::Refused { .. })) {
            let single = Vote { attested: [executor.implementation].into_iter().collect(), ..vote.clone() };
            if let Verdict::Refused { reason, .. } = process.check_vote(&single, &attestations)? {
                let reason = format!("the guard refused its attestation: {reason}");
                _ = self.events.send(Event::ExecutorFailed { executor, reason });
            }
        }
        Ok(verdict)
    }

    /// U15: the signer may get `request` only after this has succeeded.
    pub fn check_request(&self, request: &Request) -> Result<(), Refusal> {
        let (Request::SignPrevote { vote, .. } | Request::SignPrecommit { vote, .. }) = request else { return Ok(()) };
        let (Choice::Value(value), start_time) = (&vote.choice, Instant::now()) else { return Ok(()) };
        if !self.node.interceptor.requires_vote_approval() {
            return Ok(());
        }
        let verdict = self.request_verdict(vote, value).and_then(|verdict| {
            verdict.with_context(|| format!("block {} or one of its batches is no longer stored", value.block_hash))
        });
        self.node.metrics.record_step("guard_vote", start_time.elapsed());
        verdict.map_err(|error| Refusal::GuardFailure(format!("{error:#}")))?.into_result().map(drop)
    }
}

/// No method blocks. Dropping it waits for the current check, so that the ledger can close.
pub struct BlockGuard {
    pub checker: Arc<BlockChecker>,
    parent: Arc<Parent>,
    queue: Option<Sender<Arc<Candidate>>>,
    thread: Option<JoinHandle<()>>,
}

impl BlockGuard {
    pub fn start(node: Arc<Node>, ledger: Arc<Ledger>, events: Sender<Event>) -> Result<Self> {
        let head = ledger.get_head();
        let header = head.certified.as_ref().map(|certified| certified.header.clone());
        let checker = Arc::new(BlockChecker {
            node,
            ledger,
            events,
            candidates: Mutex::default(),
            connection: Mutex::default(),
            failure_count: 0.into(),
        });
        let ((queue, candidates), shared) = (crossbeam_channel::bounded(MAX_QUEUED_BLOCKS), checker.clone());
        let prepare_blocks = move || shared.prepare_blocks(&candidates);
        let thread = std::thread::Builder::new().name("block-guard".into()).spawn(prepare_blocks)?;
        let parent = Arc::new(Parent { header, tip: head.tip.clone() });
        Ok(Self { checker, parent, queue: Some(queue), thread: Some(thread) })
    }

    /// `header` has become final. A vote for its height can still be queued.
    pub fn set_parent(&mut self, header: Header, tip: Arc<ChainTip>) {
        self.checker.candidates.lock().retain(|candidate| candidate.request.height >= tip.height);
        self.parent = Arc::new(Parent { header: Some(header), tip });
    }

    /// An executor has received `request`.
    pub fn add_candidate(&self, request: &Arc<ExecutionRequest>) {
        let mut candidates = self.checker.candidates.lock();
        if candidates.front().is_some_and(|newest| newest.request.block_hash == request.block_hash) {
            return;
        }
        let candidate = Arc::new(Candidate { parent: self.parent.clone(), request: request.clone() });
        candidates.truncate(MAX_CANDIDATE_COUNT - 1);
        candidates.push_front(candidate.clone());
        self.queue.iter().for_each(|queue| drop(queue.try_send(candidate.clone())));
    }
}

impl Drop for BlockGuard {
    fn drop(&mut self) {
        self.queue = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}
