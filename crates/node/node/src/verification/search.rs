//! Finds the invalid signatures of clients' submissions, on one thread that nothing else waits for.

use std::collections::VecDeque;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use qledger_types::{Records, Transaction};
use tokio::sync::oneshot;

use super::check::Checker;

/// Leaves the thread a tenth of a contended core.
const NICE_VALUE: i32 = 10;
/// Jobs alternate after this many transactions, so that a large one delays a small one very little.
const STEP_TRANSACTIONS: usize = 128;

struct Job {
    transactions: Arc<Records<Transaction>>,
    next_index: usize,
    invalid_indexes: Vec<usize>,
    reply: oneshot::Sender<Vec<usize>>,
}

pub(super) struct Search(Sender<Job>);

impl Search {
    pub fn start(checker: Arc<Checker>) -> std::io::Result<Self> {
        let (sender, receiver) = crossbeam_channel::unbounded();
        std::thread::Builder::new().name("invalid-search".into()).spawn(move || run_jobs(&checker, &receiver))?;
        Ok(Self(sender))
    }

    pub fn queue_job(&self, transactions: Arc<Records<Transaction>>) -> impl Future<Output = Vec<usize>> + use<> {
        let ((reply, receiver), transaction_count) = (oneshot::channel(), transactions.len());
        drop(self.0.send(Job { transactions, next_index: 0, invalid_indexes: Vec::new(), reply }));
        // If the thread stopped, nothing unverified may be admitted.
        async move { receiver.await.unwrap_or_else(|_| (0..transaction_count).collect()) }
    }
}

fn run_jobs(checker: &Checker, receiver: &Receiver<Job>) {
    qledger_files::lower_thread_priority(NICE_VALUE);
    let mut jobs = VecDeque::new();
    while let Some(mut job) = jobs.pop_front().or_else(|| receiver.recv().ok()) {
        if job.reply.is_closed() {
            continue;
        }
        let start = job.next_index;
        let end = start + qledger_types::count_unit_prefix(&job.transactions[start..], STEP_TRANSACTIONS);
        let offsets = checker.find_invalid_transactions(&job.transactions[start..end]);
        job.invalid_indexes.extend(offsets.iter().map(|offset| start + offset));
        job.next_index = end;
        jobs.extend(receiver.try_iter());
        if end < job.transactions.len() {
            jobs.push_back(job);
        } else {
            drop(job.reply.send(job.invalid_indexes));
        }
    }
}
