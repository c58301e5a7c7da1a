//! The reads that wait for the replica's read barriers (`spec/reads.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_replica::{Event, READ_TIMEOUT_MS, ReadRefusal};
use qledger_types::Height;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::inbox::{Inbox, Input};

const BARRIER_TIMEOUT: Duration = Duration::from_millis(READ_TIMEOUT_MS);
/// Reached only if the replica thread is blocked, because a barrier times out earlier.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(READ_TIMEOUT_MS + 1000);

type ResultSender = watch::Sender<Option<Result<Height, ReadRefusal>>>;

#[derive(Default)]
pub struct WaitingReads {
    /// The reads that no barrier covers yet. While it is `Some`, the replica has been asked for one.
    unassigned: Mutex<Option<ResultSender>>,
    by_barrier: Mutex<BTreeMap<u64, ResultSender>>,
}

impl WaitingReads {
    pub fn add_read(&self, inbox: &Inbox) -> impl Future<Output = Result<Height, String>> + use<> {
        let request_barrier = || {
            inbox.send_control(Input::Event(Event::ReadRequested, None));
            watch::Sender::new(None)
        };
        let mut receiver = self.unassigned.lock().get_or_insert_with(request_barrier).subscribe();
        async move {
            if timeout(BARRIER_TIMEOUT, receiver.changed()).await.is_err()
                && receiver.borrow().is_none()
                && timeout(REPLICA_TIMEOUT - BARRIER_TIMEOUT, receiver.changed()).await.is_err()
                && receiver.borrow().is_none()
            {
                return Err(format!("the replica thread did not confirm the height within {REPLICA_TIMEOUT:?}"));
            }
            let result = receiver.borrow().ok_or("the node is loading or fetching its state")?;
            result.map_err(|refusal| refusal.to_string())
        }
    }

    pub fn start_barrier(&self, barrier: u64) {
        let sender = self.unassigned.lock().take();
        self.by_barrier.lock().extend(sender.map(|sender| (barrier, sender)));
    }

    /// Sets the result that the reads of `barrier` get if they time out. It does not wake them.
    pub fn set_timeout_refusal(&self, barrier: u64, refusal: ReadRefusal) {
        if let Some(sender) = self.by_barrier.lock().get(&barrier) {
            sender.send_if_modified(|result| {
                *result = Some(Err(refusal));
                false
            });
        }
    }

    pub fn finish_barrier(&self, barrier: u64, result: Result<Height, ReadRefusal>) {
        if let Some(sender) = self.by_barrier.lock().remove(&barrier) {
            sender.send_replace(Some(result));
        }
    }

    /// Refuses the reads of every barrier that has started.
    pub fn refuse_barriers(&self, refusal: ReadRefusal) {
        for sender in std::mem::take(&mut *self.by_barrier.lock()).into_values() {
            sender.send_replace(Some(Err(refusal)));
        }
    }

    /// No replica runs.
    pub fn refuse_all(&self) {
        *self.unassigned.lock() = None;
        self.by_barrier.lock().clear();
    }
}
