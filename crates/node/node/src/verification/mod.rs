//! The signature verification pool. It joins lane batches, forwards and API intake into groups, because the cost
//! per signature falls with the group's size. Under a high load every job waits for a group to form. Otherwise
//! only peers' batches do, and only while no proposal depends on them.

mod check;
mod disagreements;
mod load;
mod queue;
#[cfg(test)]
mod relay_tests;
mod search;
mod setting;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod verifier_tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use qledger_quorum::Verifiers;
use qledger_replica::VerifiedBulk;
use qledger_types::{
    Batch, BatchHeader, Hash, LaneTip, Message, PublicKey, Records, Signature, Transaction, pack_units,
};
use tokio::sync::oneshot;

pub use self::check::Checker;
use self::queue::{GROUP_TRANSACTIONS, Queue};
use self::search::Search;
pub use self::setting::VerifierSetting;
use crate::metrics::Metrics;

/// A proposal's execution and commit are on the critical path, and the next block's signatures are not yet. This value
/// still leaves a verification thread a quarter of a contended core.
const NICE_VALUE: i32 = 5;

#[derive(Debug)]
pub enum Refusal {
    /// The offender and the reason.
    Invalid(PublicKey, String),
    /// The verifiers disagree, so nobody is at fault. The header's signature is valid.
    DisputedBatch(BatchHeader),
}

/// It runs under the pool's lock, so it must not block.
type MessageCallback = Box<dyn FnOnce(Result<VerifiedBulk, Refusal>) + Send>;

#[expect(clippy::large_enum_variant, reason = "a job covers many transactions")]
enum Work {
    Message { message: Message, callback: MessageCallback },
    Intake { transactions: Arc<Records<Transaction>>, range: Range<usize>, reply: oneshot::Sender<bool> },
}

impl Work {
    fn get_batch(&self) -> Option<&Batch> {
        let Self::Message { message, .. } = self else { return None };
        message.get_batch().map(Arc::as_ref)
    }

    fn get_transactions(&self) -> &[Transaction] {
        match self {
            Self::Message { message: Message::Forward(transactions), .. } => transactions,
            Self::Message { message, .. } => message.get_batch().map_or(&[], |batch| batch.get_transactions()),
            Self::Intake { transactions, range, .. } => &transactions[range.clone()],
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
enum CheckResult {
    Valid,
    InvalidMessage(String),
    /// The transactions of a relayed batch are invalid, and this key has signed them.
    InvalidPayload(PublicKey, String),
    InvalidIntake,
    /// Only one verifier accepts the message.
    Disputed,
}

struct Shared {
    queue: Mutex<Queue>,
    wakeup: Condvar,
    checker: Arc<Checker>,
    metrics: Arc<Metrics>,
}

impl Shared {
    /// Wakes a worker to start a group, or to wait for its start time if no other worker does.
    fn wake_worker(&self, queue: &Queue) {
        if queue.compute_delay(Instant::now()).is_some_and(|delay| delay.is_zero() || !queue.has_timer) {
            self.wakeup.notify_one();
        }
    }
}

pub struct VerificationPool {
    shared: Arc<Shared>,
    search: Search,
}

impl VerificationPool {
    pub fn start(checker: Checker, thread_count: usize, metrics: Arc<Metrics>) -> std::io::Result<Self> {
        let checker = Arc::new(checker);
        let search = Search::start(checker.clone())?;
        let shared = Arc::new(Shared { queue: Mutex::default(), wakeup: Condvar::new(), checker, metrics });
        let pool = Self { shared, search };
        for _ in 0..thread_count {
            let shared = pool.shared.clone();
            std::thread::Builder::new().name("verification".into()).spawn(move || run_worker(&shared))?;
        }
        Ok(pool)
    }

    /// Sets the verifiers of peers' batches. A message that was queued in an earlier generation must be discarded.
    pub fn set_verifiers(&self, verifiers: Verifiers) {
        let mut queue = self.shared.queue.lock();
        if !std::mem::replace(&mut *self.shared.checker.batch_verifiers.lock(), verifiers).includes(verifiers) {
            queue.start_generation();
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.shared.queue.lock().generation
    }

    /// Runs on the calling thread.
    pub fn find_rejected_batches(&self, batches: &[Arc<Batch>]) -> Vec<Hash> {
        let build_work =
            |batch: &Arc<Batch>| Work::Message { message: Message::Batch(batch.clone()), callback: Box::new(drop) };
        let works = Vec::from_iter(batches.iter().map(build_work));
        let results = self.shared.checker.check_group(&Vec::from_iter(&works));
        let rejected = batches.iter().zip(results).filter(|(_, result)| *result != CheckResult::Valid);
        rejected.map(|(batch, _)| batch.compute_hash()).collect()
    }

    pub fn describe_disagreement(&self) -> Option<String> {
        self.shared.checker.disagreements.describe_latest()
    }

    /// Whether `peer` recently sent an invalid transaction. Its bulk messages are then dropped; its votes are not.
    pub fn is_penalized(&self, peer: &PublicKey) -> bool {
        self.shared.queue.lock().is_penalized(Some(*peer))
    }

    /// Checks a batch or forward. One peer's callbacks run in order, except that a copy of a queued batch waits for
    /// it. `callback` is dropped uncalled if the peer is penalized. The caller bounds the number of queued messages.
    pub fn verify_message(
        &self,
        peer: PublicKey,
        message: Message,
        callback: impl FnOnce(Result<VerifiedBulk, Refusal>) + Send + 'static,
    ) {
        self.push_work(Some(peer), Work::Message { message, callback: Box::new(callback) });
    }

    /// Returns whether all signatures are valid. The work starts before the first poll.
    pub fn verify_intake(&self, transactions: Arc<Records<Transaction>>) -> impl Future<Output = bool> + use<> {
        let mut end = 0;
        let push_part = |part: &[Transaction]| {
            let range = end..end + part.len();
            end = range.end;
            let (reply, receiver) = oneshot::channel();
            self.push_work(None, Work::Intake { transactions: transactions.clone(), range, reply });
            receiver
        };
        let receivers: Vec<_> = pack_units(&transactions, GROUP_TRANSACTIONS).map(push_part).collect();
        async move {
            let mut is_valid = true;
            for receiver in receivers {
                is_valid &= receiver.await == Ok(true);
            }
            is_valid
        }
    }

    /// Returns the ascending indexes of the invalid signatures. The caller bounds the number of concurrent calls.
    pub fn find_invalid_intake(
        &self,
        transactions: Arc<Records<Transaction>>,
    ) -> impl Future<Output = Vec<usize>> + use<> {
        self.search.queue_job(transactions)
    }

    /// Whether `batch` is queued, or was verified recently.
    pub fn is_known_batch(&self, batch: &Batch) -> bool {
        let key = (batch.compute_hash(), batch.get_header().signature.0);
        self.shared.queue.lock().is_known_batch(&key)
    }

    /// Removes the batches that are already queued here. Fetching them would double an overloaded node's traffic.
    pub fn remove_queued_batches(&self, batches: &mut Vec<LaneTip>) {
        let queue = self.shared.queue.lock();
        batches.retain(|batch| !queue.has_batch(batch.hash));
    }

    /// Lets a node that has fallen behind skip the batches that the replica would ignore.
    pub fn cancel_finalized(&self, lane_tips: &[LaneTip]) {
        self.shared.queue.lock().cancel_finalized(lane_tips);
    }

    pub fn verify_header(&self, batch: &Batch) -> bool {
        self.shared.checker.verify_header(batch)
    }

    /// Under a low load, batches are verified at once while this node is about to propose.
    pub fn set_proposing(&self, is_proposing: bool) {
        self.update_queue(|queue| queue.is_proposing = is_proposing);
    }

    /// The receipt of a proposal makes the waiting batches due. Under a low load, later ones are verified at once too,
    /// until the proposal's batches are resolved.
    pub fn set_resolving(&self, is_resolving: bool) {
        self.update_queue(|queue| {
            queue.is_resolving = is_resolving;
            queue.proposal_time = is_resolving.then(Instant::now);
        });
    }

    /// D7: the batches up to `tips`, which are in ascending lane order, precede all other jobs.
    pub fn set_required_tips(&self, tips: Vec<qledger_types::LaneCut>) {
        self.shared.queue.lock().required_tips = tips;
    }

    /// Two full groups wait only while every thread is busy.
    pub fn has_backlog(&self) -> bool {
        self.count_queued_transactions() >= 2 * GROUP_TRANSACTIONS
    }

    pub fn count_queued_transactions(&self) -> usize {
        self.shared.queue.lock().waiting_count
    }

    fn push_work(&self, source: Option<PublicKey>, work: Work) {
        self.update_queue(|queue| queue.push_work(source, work));
    }

    fn update_queue(&self, update: impl FnOnce(&mut Queue)) {
        let mut queue = self.shared.queue.lock();
        update(&mut queue);
        self.shared.wake_worker(&queue);
    }
}

impl Drop for VerificationPool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.wakeup.notify_all();
    }
}

fn run_worker(shared: &Shared) {
    qledger_files::lower_thread_priority(NICE_VALUE);
    let mut queue = shared.queue.lock();
    while !queue.is_closed {
        let group = match queue.compute_delay(Instant::now()) {
            Some(Duration::ZERO) => queue.take_group(),
            Some(delay) if !queue.has_timer => {
                queue.has_timer = true;
                shared.wakeup.wait_for(&mut queue, delay);
                queue.has_timer = false;
                continue;
            }
            _ => None,
        };
        let Some(group) = group else {
            shared.wakeup.wait(&mut queue);
            continue;
        };
        shared.wake_worker(&queue);
        let (results, signature_count) = parking_lot::MutexGuard::unlocked(&mut queue, || {
            let start = Instant::now();
            let results = shared.checker.check_group(&group.jobs.iter().map(|job| &job.work).collect::<Vec<_>>());
            let oldest = group.jobs.iter().map(|job| job.arrival_time).min().unwrap_or(start);
            shared.metrics.record_step("verification_queue", start - oldest);
            shared.metrics.record_step("verification", start.elapsed());
            let transactions = group.jobs.iter().flat_map(|job| job.work.get_transactions());
            (results, transactions.filter(|transaction| transaction.signature != Signature::CONTINUED).count())
        });
        shared.metrics.verified_signatures.inc_by(signature_count as u64);
        queue.load.record_signatures(signature_count, Instant::now());
        queue.finish_group(group, results);
    }
}
