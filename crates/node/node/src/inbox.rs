//! The replica thread's queues. The channels are unbounded; each producer holds a permit that bounds its share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crossbeam_channel::{Receiver, Sender, unbounded};
use qledger_replica::Event;
use qledger_storage::Ledger;
use qledger_types::{Records, Transaction};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::session::ReplicaSession;
use crate::state_sync::SyncCommandSender;

/// Admitted transactions that the replica has not seen yet: 88 MiB.
const MAX_QUEUED_INTAKE: usize = 1 << 19;

pub type SessionCall = Box<dyn FnOnce(&mut ReplicaSession) -> anyhow::Result<()> + Send>;

#[expect(clippy::large_enum_variant, reason = "nearly every input is an event")]
pub enum Input {
    /// The permit is released once the replica has processed the event.
    Event(Event, Option<OwnedSemaphorePermit>),
    /// Dropped if no replica runs. An error is fatal.
    Call(SessionCall),
    StartReplica(Arc<Ledger>, SyncCommandSender),
    /// Acknowledged once the replica and its executors are gone.
    StopReplica(oneshot::Sender<qledger_types::Height>),
}

pub struct Inbox {
    control: Sender<Input>,
    bulk: Sender<Input>,
    intake_permits: Arc<Semaphore>,
    /// While it is false, the replica thread drops the peers' bulk messages.
    pub has_replica: AtomicBool,
}

pub struct InboxReceivers {
    pub control: Receiver<Input>,
    pub bulk: Receiver<Input>,
}

impl Inbox {
    pub fn new() -> (Self, InboxReceivers) {
        let ((control, control_receiver), (bulk, bulk_receiver)) = (unbounded(), unbounded());
        let intake_permits = Arc::new(Semaphore::new(MAX_QUEUED_INTAKE));
        let inbox = Self { control, bulk, intake_permits, has_replica: false.into() };
        (inbox, InboxReceivers { control: control_receiver, bulk: bulk_receiver })
    }

    /// The input is dropped if the replica thread has ended, which happens only when the node is stopping.
    pub fn send_control(&self, input: Input) {
        let _ = self.control.send(input);
    }

    pub fn send_bulk(&self, event: Event, permit: OwnedSemaphorePermit) {
        let _ = self.bulk.send(Input::Event(event, Some(permit)));
    }

    /// Returns false if the queue is full.
    pub fn send_intake(&self, transactions: Records<Transaction>) -> bool {
        let permit = self.intake_permits.clone().try_acquire_many_owned(transactions.len() as u32);
        permit.map(|permit| self.send_bulk(Event::Intake(transactions), permit)).is_ok()
    }

    pub fn count_queued_intake(&self) -> usize {
        MAX_QUEUED_INTAKE - self.intake_permits.available_permits()
    }

    /// Returns the lengths of the control queue and the bulk queue.
    pub fn get_queue_lengths(&self) -> (usize, usize) {
        (self.control.len(), self.bulk.len())
    }

    /// Returns the last height that the replica has finalized, or 0 if none ran.
    pub async fn stop_replica(&self) -> qledger_types::Height {
        let (sender, receiver) = oneshot::channel();
        self.send_control(Input::StopReplica(sender));
        // An error means that the replica thread has already ended.
        receiver.await.unwrap_or(0)
    }
}
