//! Lets concurrent small submissions share their requests and signatures (K24).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::failover::MAX_INTERACTIVE_TRANSACTIONS;
use crate::tracker::{Sharing, Tracker};
use crate::{Client, ClientError};

/// A larger submission has its own requests.
const MAX_COALESCED_TRANSACTIONS: usize = 64;
const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// Above this many running batches the interval grows in proportion, so that a halt causes fewer requests, not more.
const BASE_BATCH_COUNT: u32 = 16;
/// Lets a batch that times out together with its call report the nodes' errors.
const BATCH_ERROR_MARGIN: Duration = Duration::from_millis(250);

/// One call's part of a batch, or that of several calls whose transactions are signed already.
struct Participant {
    trackers: Vec<Arc<Tracker>>,
    result_senders: Vec<oneshot::Sender<Result<(), ClientError>>>,
}

impl Participant {
    fn is_abandoned(&self) -> bool {
        self.result_senders.iter().all(oneshot::Sender::is_closed)
    }

    fn send_result(self, result: &Result<(), ClientError>) {
        self.result_senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
    }
}

#[derive(Default)]
pub(crate) struct Coalescer {
    schedule: Mutex<Schedule>,
    /// Each running batch holds a clone.
    batch_counter: Arc<()>,
    /// For each key that may block and is signing now, the calls that wait for its next signature.
    signing_queues: Mutex<HashMap<PublicKey, mpsc::UnboundedSender<Participant>>>,
}

#[derive(Default)]
struct Schedule {
    last_start: Option<Instant>,
    /// The latest batch's queue, which closes when the batch starts, and its transaction count.
    batch: Option<(mpsc::UnboundedSender<Participant>, usize)>,
}

impl Schedule {
    /// Records a start now, and returns false, if the latest start is at least `interval` ago.
    fn is_busy(&mut self, interval: Duration) -> bool {
        let now = Instant::now();
        let is_busy = self.last_start.is_some_and(|start| now < start + interval);
        if !is_busy {
            self.last_start = Some(now);
        }
        is_busy
    }
}

/// The key of `trackers`, if all have the same one and it may block.
fn find_blocking_key(trackers: &[Arc<Tracker>]) -> Option<PublicKey> {
    let key = trackers.first()?.body.key;
    let has_key = |tracker: &Arc<Tracker>| {
        tracker.body.key == key && tracker.signer.as_ref().is_some_and(|signer| signer.key.may_block())
    };
    trackers.iter().all(has_key).then_some(key)
}

impl Client {
    /// Succeeds when no tracker is open. Another call's refused transaction neither fails nor prolongs it.
    pub(crate) async fn submit_coalesced(&self, trackers: &[Arc<Tracker>]) -> Result<(), ClientError> {
        let mut own_trackers = trackers.to_vec();
        if let Some(result_receiver) = self.join_batch(trackers) {
            let wait_until_closed = async {
                for tracker in trackers {
                    tracker.closed.notified().await;
                }
            };
            let batch_result = tokio::select! {
                () = wait_until_closed => Ok(()),
                result = result_receiver => result.unwrap_or(Ok(())),
                () = sleep(self.get_step_timeout() + BATCH_ERROR_MARGIN) => Err(ClientError::Timeout {
                    timeout: self.node_set.options.timeout,
                    last_error: "the submission has no result yet".into(),
                }),
            };
            if trackers.iter().any(|tracker| tracker.is_open()) {
                batch_result?;
            }
            own_trackers.retain(|tracker| !tracker.has_shared_signature());
            own_trackers.iter().for_each(|tracker| tracker.progress.lock().sharing = Sharing::Exclusive);
            if !own_trackers.iter().any(|tracker| tracker.is_open()) {
                return Ok(());
            }
        }
        Box::pin(async {
            let trackers = self.sign_trackers(vec![own_trackers]).await?;
            self.submit_trackers(&Vec::from_iter(trackers.iter().map(Arc::as_ref)), Sharing::Exclusive).await
        })
        .await
    }

    fn compute_batch_interval(&self) -> Duration {
        let batch_count = Arc::strong_count(&self.coalescer.batch_counter) as u32;
        BATCH_INTERVAL * batch_count.max(BASE_BATCH_COUNT) / BASE_BATCH_COUNT
    }

    /// Returns `None` if the call sends its own request, as the first one after a pause does.
    fn join_batch(&self, trackers: &[Arc<Tracker>]) -> Option<oneshot::Receiver<Result<(), ClientError>>> {
        let (last, blocking_key) = (trackers.last()?, find_blocking_key(trackers));
        let max_count = if blocking_key.is_some() { MAX_INTERACTIVE_TRANSACTIONS } else { MAX_COALESCED_TRANSACTIONS };
        // An incomplete unit would absorb the next call's transaction.
        if trackers.len() > max_count || (last.signer.is_none() && last.is_linked()) {
            return None;
        }
        if blocking_key.is_none() && !self.coalescer.schedule.lock().is_busy(self.compute_batch_interval()) {
            return None;
        }
        trackers.iter().for_each(|tracker| tracker.progress.lock().sharing = Sharing::Shared);
        let (result_sender, result_receiver) = oneshot::channel();
        let participant = Participant { trackers: trackers.to_vec(), result_senders: vec![result_sender] };
        match blocking_key {
            Some(key) => self.enqueue_for_signing(key, participant),
            None => self.enqueue_for_batch(participant),
        }
        Some(result_receiver)
    }

    fn enqueue_for_signing(&self, key: PublicKey, mut participant: Participant) {
        let mut queues = self.coalescer.signing_queues.lock();
        if let Some(sender) = queues.get(&key) {
            let Err(error) = sender.send(participant) else { return };
            participant = error.0;
        }
        let (sender, receiver) = mpsc::unbounded_channel();
        queues.insert(key, sender);
        drop(queues);
        tokio::spawn(self.clone().run_signing_queue(key, participant, receiver));
    }

    /// The calls that arrive during one signature share the next, so the rate does not depend on the key's speed.
    async fn run_signing_queue(
        self,
        key: PublicKey,
        first: Participant,
        mut receiver: mpsc::UnboundedReceiver<Participant>,
    ) {
        let mut next = Some(first);
        while next.is_some() {
            let (mut participants, mut row_count) = (Vec::new(), 0);
            while let Some(participant) =
                next.take_if(|next| row_count + next.trackers.len() <= MAX_INTERACTIVE_TRANSACTIONS)
            {
                row_count += participant.trackers.len();
                participants.push(participant);
                next = receiver.try_recv().ok();
            }
            if let Some(signed) = self.sign_participants(participants).await {
                self.enqueue_for_batch(signed);
            }
            let mut queues = self.coalescer.signing_queues.lock();
            next = next.or_else(|| receiver.try_recv().ok());
            if next.is_none() {
                queues.remove(&key);
            }
        }
    }

    /// Combines the participants that still wait. Returns `None` if nothing is left to send.
    async fn sign_participants(&self, participants: Vec<Participant>) -> Option<Participant> {
        let (calls, senders): (Vec<_>, Vec<_>) = (participants.into_iter())
            .filter(|participant| !participant.is_abandoned())
            .map(|participant| (participant.trackers, participant.result_senders))
            .unzip();
        let mut combined =
            Participant { trackers: Vec::new(), result_senders: senders.into_iter().flatten().collect() };
        match self.sign_trackers(calls).await {
            Ok(trackers) if !trackers.is_empty() => combined.trackers = trackers,
            result => {
                combined.send_result(&result.map(drop));
                return None;
            }
        }
        Some(combined)
    }

    fn enqueue_for_batch(&self, mut participant: Participant) {
        let (interval, row_count) = (self.compute_batch_interval(), participant.trackers.len());
        let (mut schedule, now) = (self.coalescer.schedule.lock(), Instant::now());
        if let Some((sender, transaction_count)) = &mut schedule.batch
            && *transaction_count + row_count <= MAX_INTERACTIVE_TRANSACTIONS
        {
            *transaction_count += row_count;
            let Err(error) = sender.send(participant) else { return };
            participant = error.0;
        }
        // The successor of a full batch starts together with it.
        let start =
            schedule.last_start.map_or(now, |start| if now < start { start } else { now.max(start + interval) });
        let (sender, receiver) = mpsc::unbounded_channel();
        *schedule = Schedule { last_start: Some(start), batch: Some((sender, row_count)) };
        tokio::spawn(self.clone().run_batch(start, participant, receiver));
    }

    async fn run_batch(self, start: Instant, first: Participant, mut receiver: mpsc::UnboundedReceiver<Participant>) {
        let (_counter, mut participants) = (Arc::clone(&self.coalescer.batch_counter), vec![first]);
        // The timer rounds up to a millisecond, even for a time that has passed.
        if Instant::now() < start {
            sleep_until(start).await;
        }
        receiver.close();
        while receiver.recv_many(&mut participants, MAX_INTERACTIVE_TRANSACTIONS).await > 0 {}
        let Some(mut batch) = self.sign_participants(participants).await else { return };
        let trackers = Vec::from_iter(batch.trackers.iter().map(Arc::as_ref));
        let wait_until_abandoned = async {
            for sender in &mut batch.result_senders {
                sender.closed().await;
            }
        };
        let result = tokio::select! {
            result = self.submit_trackers(&trackers, Sharing::Shared) => result,
            () = wait_until_abandoned => return,
        };
        batch.send_result(&result);
    }
}
