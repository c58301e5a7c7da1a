//! Delays sealing while the owner fetches batches that its own lane has lost, because a new batch would fork it (C30).
//! If the gap remains, the owner resubmits the batches above it.

use qledger_mempool::{Lane, Lanes};
use qledger_types::{LaneTip, ValidatorId};

use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// Sealing resumes once the fetch has not moved the lane's head for this long. A peer can invent a missing batch.
const PROGRESS_TIMEOUT_MS: u64 = 5000;
/// Exceeds [`PROGRESS_TIMEOUT_MS`], so that a lane with intake forks first, and resubmits only once, as orphans.
const RESUBMISSION_TIMEOUT_MS: u64 = 2 * PROGRESS_TIMEOUT_MS;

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

/// Detects that the own lane holds batches of which none extends its finalized tip. No block can include them, and none
/// orphans them until the owner seals again.
#[derive(Default)]
pub(super) struct GapTimeout {
    deadline_ms: Option<u64>,
    resubmitted_lane: Option<ValidatorId>,
}

impl GapTimeout {
    /// The transactions in the batches that were resubmitted and are still above the gap.
    pub fn count_resubmitted_transactions(&self, lanes: &Lanes) -> u64 {
        let lane = self.resubmitted_lane.and_then(|id| lanes.get_lane(id));
        lane.filter(|lane| lane.get_head() == lane.get_finalized()).map_or(0, Lane::get_transaction_count)
    }

    /// Resubmits the batches of `own_lane` once per gap. They stay in the lane, because a peer may still fill the gap.
    pub fn resubmit_detached_batches(&mut self, outbox: &mut Outbox, id: ValidatorId, own_lane: &Lane) {
        if own_lane.get_batch_count() == 0 || own_lane.get_head() != own_lane.get_finalized() {
            *self = Self::default();
            return;
        }
        let start_timer = || outbox.timers.start_timer(Timer::Seal, RESUBMISSION_TIMEOUT_MS);
        let deadline_ms = *self.deadline_ms.get_or_insert_with(start_timer);
        if outbox.timers.poll_timer(Timer::Seal, deadline_ms) && self.resubmitted_lane.replace(id).is_none() {
            outbox.push_effect(Effect::ResubmitBatches(own_lane.list_batch_hashes()));
        }
    }
}
