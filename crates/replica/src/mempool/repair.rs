//! Delays sealing while the owner fetches batches that its own lane has lost, because a new batch would fork it (C30).

use qledger_types::LaneTip;

use crate::Timer;
use crate::outbox::Outbox;

/// Sealing resumes once the fetch has not moved the lane's head for this long. A peer can invent a missing batch.
const PROGRESS_TIMEOUT_MS: u64 = 5000;

/// Exists from a start or a loss of own batches until the next seal.
#[derive(Default)]
pub(super) struct Repair {
    /// The latest head of the wait, with its deadline.
    wait: Option<(LaneTip, u64)>,
}

impl Repair {
    /// Returns whether sealing on `head`, which has a missing successor, must still wait.
    pub fn poll_wait(&mut self, outbox: &mut Outbox, head: LaneTip) -> bool {
        self.wait.take_if(|(previous_head, _)| *previous_head != head);
        let (_, deadline_ms) =
            *self.wait.get_or_insert_with(|| (head, outbox.timers.start_timer(Timer::Seal, PROGRESS_TIMEOUT_MS)));
        !outbox.timers.poll_timer(Timer::Seal, deadline_ms)
    }
}
