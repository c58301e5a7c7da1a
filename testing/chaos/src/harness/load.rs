//! Open-loop, skewed transfers from a client that sends the same bytes again until it has a result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use qledger_client::{Client, TransactionOutcome};
use qledger_load::keys::sign_bodies;
use qledger_load::traffic::Traffic;
use qledger_schema::MAX_SUBMISSION_TRANSACTIONS;
use qledger_types::{Action, Hash, Height, OrderId, PublicKey, Reference, TransactionBody};
use tokio::runtime::Handle;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{History, encode_reference, get_unix_time_ms};

const SEND_INTERVAL: Duration = Duration::from_millis(20);
/// How long a node is asked to wait for results.
const RESULT_WAIT: Duration = Duration::from_secs(2);
const RESEND_WORKER_COUNT: usize = 16;
const RESEND_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An admitted submission is sent again only after this many blocks without its result.
const RESEND_HEIGHT_COUNT: Height = 2;
/// One in this many resolved submissions is sent again to another node, which must repeat the results.
const REPEAT_DIVISOR: usize = 8;
/// A backlog of up to this many seconds of load is normal.
const NORMAL_BACKLOG_SECONDS: u64 = 3;

#[derive(Default)]
struct Queues {
    /// Submissions that no node has admitted, or whose latest request failed.
    failed: VecDeque<usize>,
    /// With the height at the latest answer.
    admitted: VecDeque<(usize, Height)>,
}

/// One call of the verifying client, for the transaction at `offset` of a submission.
pub struct ClientCall {
    pub submission_index: usize,
    pub offset: usize,
    pub outcome: TransactionOutcome,
    pub returned_at: Instant,
}

pub struct Load {
    client: Mutex<Option<Client>>,
    pub client_calls: Mutex<Vec<ClientCall>>,
    chain_id: Hash,
    history: Arc<Mutex<History>>,
    runtime: Handle,
    rate: AtomicU64,
    normal_backlog_count: u64,
    is_resending_admitted: AtomicBool,
    queues: Mutex<Queues>,
    resend_cursor: AtomicUsize,
    /// Serializes index assignment without holding the history's lock while signing.
    submit_lock: Mutex<()>,
}

impl Load {
    /// The rate is 0 until [`Self::set_rate`]. `normal_rate` distinguishes a normal backlog from that of a halt.
    pub(super) fn start(
        chain_id: Hash,
        history: Arc<Mutex<History>>,
        runtime: Handle,
        traffic: Traffic,
        normal_rate: u64,
    ) -> Arc<Self> {
        let load = Arc::new(Self {
            client: Mutex::default(),
            client_calls: Mutex::default(),
            chain_id,
            history,
            runtime,
            rate: AtomicU64::new(0),
            normal_backlog_count: NORMAL_BACKLOG_SECONDS * normal_rate,
            is_resending_admitted: AtomicBool::new(true),
            queues: Mutex::default(),
            resend_cursor: AtomicUsize::new(0),
            submit_lock: Mutex::new(()),
        });
        load.runtime.spawn(Arc::clone(&load).generate_transfers(traffic));
        for _ in 0..RESEND_WORKER_COUNT {
            load.runtime.spawn(Arc::clone(&load).resend_submissions());
        }
        load
    }

    pub fn set_rate(&self, rate: u64) {
        // Once this returns with a rate of 0, no further transfer is generated.
        let _guard = self.submit_lock.lock();
        self.rate.store(rate, Ordering::Relaxed);
    }

    /// While false, a transaction that a node has admitted is not sent again, so it settles only if the network kept it.
    pub fn set_resending_admitted(&self, is_enabled: bool) {
        self.is_resending_admitted.store(is_enabled, Ordering::Relaxed);
    }

    /// While set, each new transaction is first sent by its own call of `client`. A node then repeats its result.
    pub fn set_client(&self, client: Option<Client>) {
        *self.client.lock() = client;
    }

    /// Forgets the blocks above `height`, and sends their transactions again. Returns their count. No node may run.
    pub fn discard_results_above(&self, height: Height) -> usize {
        let mut submission_indexes = self.history.lock().discard_above(height);
        let transaction_count = submission_indexes.len();
        submission_indexes.dedup();
        self.queues.lock().failed.extend(submission_indexes);
        transaction_count
    }

    pub fn is_backlog_normal(&self) -> bool {
        self.history.lock().get_backlog_count() <= self.normal_backlog_count
    }

    /// Makes new orders of `bodies`, signs them with the senders' test keys, and sends them as one request to the serving
    /// node at `node_cursor`. Returns the index of the submission.
    pub fn submit_bodies(self: &Arc<Self>, bodies: Vec<TransactionBody>, node_cursor: usize) -> usize {
        let _guard = self.submit_lock.lock();
        self.submit_while_locked(&self.assign_orders(bodies), node_cursor)
    }

    /// Like [`Self::submit_bodies`], but keeps their references and creation times.
    pub fn submit_unchanged_bodies(self: &Arc<Self>, bodies: &[TransactionBody]) -> usize {
        let _guard = self.submit_lock.lock();
        self.submit_while_locked(bodies, 0)
    }

    fn assign_orders(&self, mut bodies: Vec<TransactionBody>) -> Vec<TransactionBody> {
        let (submission_index, created_ms) = (self.history.lock().submissions.len(), get_unix_time_ms());
        for (offset, body) in bodies.iter_mut().enumerate() {
            let order =
                OrderId { from: body.from.get(), reference: encode_reference(submission_index, offset), created_ms };
            let action = body.parse_action().expect("the load's bodies are well formed");
            *body = TransactionBody {
                deadline_ms: body.deadline_ms,
                ..TransactionBody::from_order(order, body.key, action)
            };
        }
        bodies
    }

    fn submit_while_locked(self: &Arc<Self>, bodies: &[TransactionBody], node_cursor: usize) -> usize {
        let submission_index = self.history.lock().submissions.len();
        let client = self.client.lock().clone();
        let transactions = sign_bodies(&self.chain_id, bodies);
        self.history.lock().add_submission(transactions);
        let load = Arc::clone(self);
        self.runtime.spawn(async move {
            if let Some(client) = client {
                load.call_client(&client, submission_index).await;
            }
            load.send_submission(submission_index, node_cursor, true).await
        });
        submission_index
    }

    async fn call_client(&self, client: &Client, submission_index: usize) {
        let transactions = Arc::clone(&self.history.lock().submissions[submission_index].transactions);
        let calls = Vec::from_iter(transactions.iter().copied().enumerate().map(|(offset, transaction)| async move {
            let outcome = client.submit_transaction(&transaction).await;
            ClientCall { submission_index, offset, outcome, returned_at: Instant::now() }
        }));
        let calls = join_all(calls).await;
        self.client_calls.lock().extend(calls);
    }

    async fn generate_transfers(self: Arc<Self>, mut traffic: Traffic) {
        let mut ticks = interval(SEND_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut previous_tick, mut due_count) = (Instant::now(), 0.0);
        loop {
            ticks.tick().await;
            let _guard = self.submit_lock.lock();
            let elapsed = std::mem::replace(&mut previous_tick, Instant::now()).elapsed();
            due_count += elapsed.as_secs_f64() * self.rate.load(Ordering::Relaxed) as f64;
            let rows: Vec<_> = traffic.by_ref().take(due_count as usize).collect();
            due_count -= rows.len() as f64;
            for rows in rows.chunks(MAX_SUBMISSION_TRANSACTIONS) {
                let bodies = rows.iter().map(|row| {
                    let action = Action::Transfer { to: row.to, amount: row.amount };
                    TransactionBody::new(row.from, PublicKey::ZERO, action, Reference::ZERO, 0)
                });
                self.submit_while_locked(&self.assign_orders(bodies.collect()), rows[0].node as usize);
            }
        }
    }

    /// Returns whether a node admitted or resolved the whole submission.
    async fn send_submission(&self, submission_index: usize, node_cursor: usize, is_first_attempt: bool) -> bool {
        let (node, transactions) = {
            let history = self.history.lock();
            (history.select_serving_node(node_cursor), Arc::clone(&history.submissions[submission_index].transactions))
        };
        let mut is_acknowledged = false;
        if let Some((node_index, client)) = node {
            let wait = if is_first_attempt { RESULT_WAIT } else { Duration::ZERO };
            if let Ok(answer) = client.submit_batch(&self.chain_id, &transactions, wait).await {
                is_acknowledged = self.history.lock().record_outcomes(submission_index, node_index, &answer);
            }
        }
        let (is_resolved, height) = {
            let history = self.history.lock();
            (history.submissions[submission_index].resolved_at.is_some(), history.get_height())
        };
        let mut queues = self.queues.lock();
        if !is_resolved && !is_acknowledged {
            queues.failed.push_back(submission_index);
        } else if !is_resolved || (is_first_attempt && submission_index.is_multiple_of(REPEAT_DIVISOR)) {
            queues.admitted.push_back((submission_index, height));
        }
        is_acknowledged
    }

    fn take_due_submission(&self) -> Option<usize> {
        // Sending a backlog again would only double it.
        let is_allowed = self.is_resending_admitted.load(Ordering::Relaxed) && self.is_backlog_normal();
        let height = self.history.lock().get_height();
        let mut queues = self.queues.lock();
        let due = queues.admitted.pop_front_if(|(_, answered)| is_allowed && *answered + RESEND_HEIGHT_COUNT <= height);
        due.map(|(submission_index, _)| submission_index).or_else(|| queues.failed.pop_front())
    }

    async fn resend_submissions(self: Arc<Self>) {
        loop {
            let node_cursor = self.resend_cursor.fetch_add(1, Ordering::Relaxed);
            match self.take_due_submission() {
                Some(submission_index) if self.send_submission(submission_index, node_cursor, false).await => {}
                _ => sleep(RESEND_POLL_INTERVAL).await,
            }
        }
    }
}
