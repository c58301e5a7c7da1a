//! Stores other validators' batches, and reports held tips to the proposers (C27, C28).

mod fetching;
mod sealing;

use std::sync::Arc;

use qledger_mempool::{ForwardBuckets, Intake, TipReports};
use qledger_types::{Batch, LaneTip, Message, PublicKey};

use crate::{Effect, Replica};

/// Tips are reported from this long before the block is due.
const REPORT_LEAD_MS: u64 = 180;
/// An owner whose lane has unfinalized batches and has been idle this long announces its head again.
const ANNOUNCE_INTERVAL_MS: u64 = 3000;

#[derive(Default)]
pub(crate) struct Dissemination {
    pub intake: Intake,
    pub tip_reports: TipReports,
    forward_buckets: ForwardBuckets,
    fetches: fetching::Fetches,
    /// The lanes' last ordinal at the latest report of this round.
    reported_ordinal: Option<u64>,
    next_report_ms: u64,
    next_announcement_ms: u64,
}

impl Dissemination {
    pub fn require_report(&mut self) {
        (self.reported_ordinal, self.next_report_ms) = (None, 0);
    }
}

impl Replica {
    pub(crate) fn receive_batch(&mut self, peer: PublicKey, batch: Arc<Batch>) {
        let (header, hash) = (batch.get_header().content, batch.compute_hash());
        let tip = LaneTip { sequence: header.sequence, hash };
        let is_ascending = self.dissemination.fetches.is_in_ascending_reply(peer, &header);
        let is_exempt = self.dissemination.fetches.follow_block_reply(peer, &header, hash)
            || (is_ascending && self.is_parent_preferred(&header) && self.lanes.try_charge_reserve(&header));
        let ordinal = self.lanes.admit_batch(&header, is_exempt);
        let is_refused = ordinal.is_none() && self.lanes.exceeds_quota(&header);
        // Neither an ascending reply nor a refused batch that anyone can relay again may lower the fetch's target.
        if is_ascending {
            self.follow_ascending_reply(&header, tip);
        } else if ordinal.is_some() || (is_refused && peer == self.get_key(header.lane)) {
            self.note_lane_head(header.lane, tip);
        }
        self.note_batch(peer, &header, is_refused);
        if let Some(ordinal) = ordinal {
            self.outbox.push_effect(Effect::StoreBatch { batch, ordinal });
        }
    }

    fn refill_buckets(&mut self) {
        self.lanes.refill_buckets(self.now.monotonic_ms, self.settings.network_transactions_per_second);
    }

    pub(crate) fn finalize_lanes(&mut self) {
        self.refill_buckets();
        for (lane, mut orphans) in self.lanes.finalize_tips(&self.tip.registry) {
            let resubmit = self.get_key(lane) == self.public_key;
            if resubmit {
                orphans.certain.append(&mut orphans.possible);
            }
            self.outbox.push_effect(Effect::DropBatches { batches: orphans.certain, resubmit });
        }
        self.dissemination.fetches.select_block(None);
    }

    pub(crate) fn advance_lanes(&mut self) {
        self.refill_buckets();
        let Some(lane) = self.validator else { return };
        if self.recovery.is_caught_up() {
            self.seal_intake(lane);
        }
        self.report_tips();
        self.request_batches();
        let has_backlog = self.lanes.get_lane(lane).is_some_and(|lane| lane.get_batch_count() > 0);
        if has_backlog && self.outbox.poll_timer(self.dissemination.next_announcement_ms) {
            self.dissemination.next_announcement_ms = self.outbox.start_timer(ANNOUNCE_INTERVAL_MS);
            self.outbox.broadcast_message(self.build_status_message());
        }
    }

    fn report_tips(&mut self) {
        let ordinal = Some(self.lanes.get_last_ordinal());
        if self.dissemination.reported_ordinal == ordinal
            || self.ballot.get_proposal(self.machine.get_round()).is_some()
        {
            return;
        }
        let may_be_full = self.lanes.may_fill_block();
        let window_start_ms = if may_be_full { 0 } else { self.machine.get_due_ms().saturating_sub(REPORT_LEAD_MS) };
        if self.outbox.poll_timer(window_start_ms.max(self.dissemination.next_report_ms)) {
            let interval_ms = (self.get_membership().validators.len() as u64 / 8).clamp(4, 40);
            self.dissemination.next_report_ms = self.now.monotonic_ms + interval_ms;
            self.dissemination.reported_ordinal = ordinal;
            self.send_to_proposers(&Message::HeldTips(self.lanes.list_held_tips()));
        }
    }
}
