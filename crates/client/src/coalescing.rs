//! Lets concurrent small submissions share their requests (K24).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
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

/// One call's part of a batch.
struct Participant {
    trackers: Arc<[Tracker]>,
    result_sender: oneshot::Sender<Result<(), ClientError>>,
}

#[derive(Default)]
pub(crate) struct Coalescer {
    schedule: Mutex<Schedule>,
    /// Each running batch holds a clone.
    batch_counter: Arc<()>,
}

#[derive(Default)]
struct Schedule {
    last_start: Option<Instant>,
    /// The latest batch's queue, which closes when the batch starts, and its transaction count.
    batch: Option<(mpsc::UnboundedSender<Participant>, usize)>,
}

impl Client {
    /// Succeeds when no tracker is open. Another call's refused transaction neither fails nor prolongs it.
    pub(crate) async fn submit_coalesced(&self, trackers: &Arc<[Tracker]>) -> Result<(), ClientError> {
        if let Some(result_receiver) = self.join_batch(trackers) {
            let wait_until_closed = async {
                for tracker in trackers.iter() {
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
            if trackers.iter().any(Tracker::is_open) {
                batch_result?;
            }
            trackers.iter().for_each(|tracker| tracker.progress.lock().sharing = Sharing::Exclusive);
            if !trackers.iter().any(Tracker::is_open) {
                return Ok(());
            }
        }
        Box::pin(self.submit_trackers(&Vec::from_iter(trackers.iter()), Sharing::Exclusive)).await
    }

    /// Returns `None` if the call sends its own request, as the first one after a pause does.
    fn join_batch(&self, trackers: &Arc<[Tracker]>) -> Option<oneshot::Receiver<Result<(), ClientError>>> {
        // An incomplete unit would absorb the next call's transaction.
        if trackers.len() > MAX_COALESCED_TRANSACTIONS || trackers.last()?.transaction.is_linked() {
            return None;
        }
        let batch_count = Arc::strong_count(&self.coalescer.batch_counter) as u32;
        let interval = BATCH_INTERVAL * batch_count.max(BASE_BATCH_COUNT) / BASE_BATCH_COUNT;
        let (mut schedule, now) = (self.coalescer.schedule.lock(), Instant::now());
        let Some(last_start) = schedule.last_start.filter(|start| now < *start + interval) else {
            schedule.last_start = Some(now);
            return None;
        };
        trackers.iter().for_each(|tracker| tracker.progress.lock().sharing = Sharing::Shared);
        let (result_sender, result_receiver) = oneshot::channel();
        let mut participant = Participant { trackers: Arc::clone(trackers), result_sender };
        if let Some((sender, transaction_count)) = &mut schedule.batch
            && *transaction_count + trackers.len() <= MAX_INTERACTIVE_TRANSACTIONS
        {
            *transaction_count += trackers.len();
            match sender.send(participant) {
                Ok(()) => return Some(result_receiver),
                Err(error) => participant = error.0,
            }
        }
        // The successor of a full batch starts together with it.
        let start = if now < last_start { last_start } else { last_start + interval };
        let (sender, receiver) = mpsc::unbounded_channel();
        *schedule = Schedule { last_start: Some(start), batch: Some((sender, trackers.len())) };
        tokio::spawn(self.clone().run_batch(start, participant, receiver));
        Some(result_receiver)
    }

    async fn run_batch(self, start: Instant, first: Participant, mut receiver: mpsc::UnboundedReceiver<Participant>) {
        let (_counter, mut participants) = (Arc::clone(&self.coalescer.batch_counter), vec![first]);
        sleep_until(start).await;
        receiver.close();
        while receiver.recv_many(&mut participants, MAX_INTERACTIVE_TRANSACTIONS).await > 0 {}
        let (trackers, mut senders): (Vec<_>, Vec<_>) = (participants.into_iter())
            .filter(|participant| !participant.result_sender.is_closed())
            .map(|participant| (participant.trackers, participant.result_sender))
            .unzip();
        let trackers = Vec::from_iter(trackers.iter().flat_map(|trackers| trackers.iter()));
        let wait_until_abandoned = async {
            for sender in &mut senders {
                sender.closed().await;
            }
        };
        let result = tokio::select! {
            result = self.submit_trackers(&trackers, Sharing::Shared) => result,
            () = wait_until_abandoned => return,
        };
        senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
    }
}
