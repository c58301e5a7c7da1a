//! The own lane: what it accepts, when it seals, and how its batches leave (C26, C28).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_mempool::{BatchSource, Lane, Lanes, Quota, ROTATION_STEP_MS, SealQueue, TokenBucket};
use qledger_types::{Batch, LaneTip, MAX_BATCH_TRANSACTIONS, Records, Transaction, ValidatorId};

use super::View;
use super::pacing::MAX_SEAL_INTERVAL_MS;
use super::relaying::Relays;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, SealRequest, Timer};

/// After a sync that took this long, the lane takes only what no other lane does, for [`SLOW_DISK_AVOIDANCE_MS`].
const SLOW_SYNC_MS: u64 = 100;
const SLOW_DISK_AVOIDANCE_MS: u64 = 5000;
/// An owner whose lane has unfinalized batches, of which no block has taken any for this long, announces its head again.
const ANNOUNCE_INTERVAL_MS: u64 = 3000;
/// Unused bandwidth accumulates for this long, so that a short burst stays in one lane.
const BANDWIDTH_BURST_MS: u64 = 250;
const MIN_SENDER_BURST_MS: u64 = 60_000;
/// Bounds what is copied after each failed signature, also while no other lane takes it.
const MAX_REROUTED_PAYLOADS: usize = 32;

pub(super) fn build_bandwidth_quota(rate_per_second: u64) -> Quota {
    let quota = Quota::from_duration(rate_per_second.max(1), BANDWIDTH_BURST_MS);
    Quota { burst_count: quota.burst_count.max(1), ..quota }
}

#[derive(Default)]
pub(super) struct Sealer {
    pub is_caught_up: bool,
    pub is_stopping: bool,
    pub has_pending_key_change: bool,
    queue: SealQueue,
    /// The next batch's transactions, from the first request for its signature until it is stored.
    unsigned_payload: Option<Arc<Records<Transaction>>>,
    is_signing: bool,
    /// Sealed batches that wait for the log's sync, each with its ordinal.
    unsent: VecDeque<(u64, Arc<Batch>)>,
    requested_ordinal: u64,
    synced_ordinal: u64,
    sync_start_ms: Option<u64>,
    slow_disk_end_ms: u64,
    pub relays: Relays,
    bandwidth_bucket: TokenBucket,
    /// What each validator has forwarded. A reconnection does not reset it.
    sender_buckets: BTreeMap<ValidatorId, TokenBucket>,
    last_seal_ms: u64,
    /// The earliest time of the next seal after a failed one.
    retry_ms: u64,
    /// Until this time after a failed signature, the lane takes only what no other lane does.
    signing_failure_end_ms: u64,
    next_announcement_ms: u64,
    /// The lane's finalized sequence number when `next_announcement_ms` was set.
    finalized_sequence: u64,
}

impl Sealer {
    /// Whether the lane refuses forwards and seals all intake at once.
    pub fn is_closing(&self) -> bool {
        self.is_stopping || self.has_pending_key_change
    }

    pub fn has_signing_failure(&self, context: &Context) -> bool {
        context.now.monotonic_ms < self.signing_failure_end_ms
    }

    /// The remote signer or the token is unavailable. Returns the payload that it did not sign, and the next queued ones.
    pub fn record_signing_failure(&mut self, context: &Context) -> Vec<Arc<Records<Transaction>>> {
        self.is_signing = false;
        self.retry_ms = context.now.monotonic_ms.saturating_add(MAX_SEAL_INTERVAL_MS);
        self.signing_failure_end_ms = self.retry_ms;
        let queued = std::iter::from_fn(|| self.queue.pop_payload(MAX_BATCH_TRANSACTIONS).map(Arc::new));
        self.unsigned_payload.take().into_iter().chain(queued).take(MAX_REROUTED_PAYLOADS).collect()
    }

    pub fn count_queued(&self) -> u64 {
        self.queue.get_count().saturating_add(self.unsigned_payload.as_ref().map_or(0, |payload| payload.len() as u64))
    }

    pub fn count_unsynced(&self) -> u64 {
        self.unsent.iter().map(|(_, batch)| batch.get_transactions().len() as u64).sum()
    }

    pub fn get_unsent_parent(&self) -> Option<LaneTip> {
        self.unsent.front().map(|(_, batch)| batch.get_header().get_parent_tip())
    }

    pub fn record_synced(&mut self, ordinal: u64) {
        self.synced_ordinal = self.synced_ordinal.max(ordinal);
    }

    /// Queues `transactions` regardless of any limit.
    pub fn push_transactions(&mut self, transactions: &[Transaction]) {
        self.queue.push_transactions(transactions);
    }

    /// Removes all transactions that no peer has been sent, because this replica will send no more batches.
    pub fn take_queued(&mut self) -> Vec<Transaction> {
        let mut transactions = Vec::new();
        self.unsent.drain(..).for_each(|(_, batch)| transactions.extend_from_slice(batch.get_transactions()));
        transactions.extend(self.unsigned_payload.take().iter().flat_map(|payload| payload.iter().copied()));
        transactions.extend(self.queue.take_all());
        transactions
    }

    /// Whether the lane, with `reserved_count` more transactions, has capacity beyond what it keeps for local clients.
    fn is_open(&self, view: View, reserved_count: u64) -> bool {
        let unsealed_count = self.count_queued().saturating_add(reserved_count);
        !self.is_closing()
            && view.context.validator.is_some_and(|lane| view.lanes.accepts_forwards(lane, unsealed_count))
    }

    /// Whether the lane, with `reserved_count` more transactions, is still open for the last transaction of `forward`.
    pub fn has_forward_capacity(&self, view: View, reserved_count: u64, forward: &[Transaction]) -> bool {
        self.is_open(view, reserved_count.saturating_add(forward.len().saturating_sub(1) as u64))
    }

    /// How many transactions the lane takes now, if others could take them instead.
    pub fn compute_credit(&self, view: View) -> u64 {
        if view.context.now.monotonic_ms < self.slow_disk_end_ms { 0 } else { self.compute_bandwidth_credit(view) }
    }

    /// Like [`Self::compute_credit`], but regardless of the disk's latency.
    fn compute_bandwidth_credit(&self, view: View) -> u64 {
        let quota = build_bandwidth_quota(view.pacing.bandwidth_rate);
        if self.is_caught_up && !self.has_signing_failure(view.context) && self.is_open(view, 0) {
            self.bandwidth_bucket.compute_credit(quota, view.context.now.monotonic_ms)
        } else {
            0
        }
    }

    /// Queues `transactions`, and charges them to the lane's bandwidth.
    pub fn accept_transactions(&mut self, view: View, transactions: &[Transaction]) {
        let quota = build_bandwidth_quota(view.pacing.bandwidth_rate);
        self.bandwidth_bucket.charge_count(quota, view.context.now.monotonic_ms, transactions.len() as u64);
        self.queue.push_transactions(transactions);
    }

    pub fn try_accept_forward(&mut self, view: View, sender: ValidatorId, forward: &[Transaction]) -> bool {
        let View { context, lanes, .. } = view;
        let total_rate = context.settings.forward_transactions_per_second.max(lanes.get_lane_rate());
        let sender_rate = total_rate.div_ceil(lanes.get_active_count().saturating_sub(1).max(1));
        // A sender uses the quota of a whole rotation while this lane is active.
        let burst_ms = lanes.get_active_count().saturating_mul(ROTATION_STEP_MS).max(MIN_SENDER_BURST_MS);
        let (quota, count) = (Quota::from_duration(sender_rate, burst_ms), forward.len() as u64);
        // A sender that cannot vote may have lost its signer, and then cannot seal a refused forward itself.
        let may_lack_signer = context.peers.get_peer(&context.get_key(sender)).is_some_and(|peer| peer.cannot_vote);
        let credit = if may_lack_signer { self.compute_bandwidth_credit(view) } else { self.compute_credit(view) };
        let is_accepted = credit > 0
            && self.has_forward_capacity(view, 0, forward)
            && context.validator.is_some_and(|lane| {
                let unsealed_count = self.count_queued().saturating_add(count);
                lanes.compute_intake_capacity(lane) > unsealed_count && !lanes.is_congested(lane, unsealed_count)
            })
            && self.sender_buckets.entry(sender).or_default().try_charge_count(quota, context.now.monotonic_ms, count);
        if is_accepted {
            self.accept_transactions(view, forward);
        }
        is_accepted
    }

    /// Has the next batch signed: a full one at once, and any other once per interval.
    pub fn request_seal(&mut self, view: View, outbox: &mut Outbox, lane: ValidatorId) {
        let is_ready = self.count_queued() > 0 && self.is_caught_up && !self.is_signing;
        if !is_ready || !outbox.timers.poll_timer(Timer::Seal, self.retry_ms) {
            return;
        }
        // Resubmitted transactions bypass the intake limit, and peers would refuse a batch beyond the quota.
        let own_lane = view.lanes.get_lane(lane).expect("every validator has a lane");
        let headroom = view.lanes.compute_headroom(own_lane);
        if headroom == 0 {
            self.retry_ms = outbox.timers.start_timer(Timer::Seal, view.pacing.seal_interval_ms);
            return;
        }
        if self.unsigned_payload.is_none() {
            if self.queue.get_count() < MAX_BATCH_TRANSACTIONS as u64 {
                let seal_ms = self.last_seal_ms.saturating_add(view.pacing.seal_interval_ms);
                if !self.is_closing() && !outbox.timers.poll_timer(Timer::Seal, seal_ms) {
                    return;
                }
                self.last_seal_ms = view.context.now.monotonic_ms;
            }
            self.unsigned_payload = self.queue.pop_payload(headroom as usize).map(Arc::new);
        }
        let Some(transactions) = self.unsigned_payload.clone() else { return };
        let parent = own_lane.get_head();
        self.is_signing = true;
        outbox.push_effect(Effect::SealBatch(SealRequest { lane, parent, transactions }));
    }

    /// Stores `batch`, and returns its transaction count, unless it must be sealed again.
    pub fn store_batch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        lanes: &mut Lanes,
        batch: Arc<Batch>,
    ) -> Option<u32> {
        self.is_signing = false;
        let header = batch.get_header().content;
        // A block may have orphaned the parent, or replaced the key, since the request.
        if context.validator != Some(header.lane) || lanes.get_lane(header.lane)?.get_head() != header.get_parent_tip()
        {
            return None;
        }
        self.unsigned_payload.take()?;
        // `None` means that this very batch is already held from before a restart.
        let ordinal = lanes.admit_batch(&header, BatchSource::Required)?;
        outbox.push_effect(Effect::StoreBatch { batch: Arc::clone(&batch), ordinal });
        self.unsent.push_back((ordinal, batch));
        Some(header.transaction_count)
    }

    /// Sends the batches that are durable, so that a crash cannot fork the lane, and starts one sync for the others.
    pub fn send_batches(&mut self, view: View, outbox: &mut Outbox, proposer: ValidatorId) {
        while let Some((_, batch)) = self.unsent.pop_front_if(|(ordinal, _)| *ordinal <= self.synced_ordinal) {
            self.relays.send_batch(view, outbox, &batch, proposer);
        }
        let now_ms = view.context.now.monotonic_ms;
        if self.sync_start_ms.is_some_and(|start_ms| now_ms >= start_ms.saturating_add(SLOW_SYNC_MS)) {
            self.slow_disk_end_ms = now_ms.saturating_add(SLOW_DISK_AVOIDANCE_MS);
        }
        self.sync_start_ms.take_if(|_| self.requested_ordinal <= self.synced_ordinal);
        if let Some((ordinal, _)) = self.unsent.back().filter(|_| self.requested_ordinal <= self.synced_ordinal) {
            (self.requested_ordinal, self.sync_start_ms) = (*ordinal, Some(now_ms));
            outbox.push_effect(Effect::SyncBatches { ordinal: *ordinal });
        }
    }

    pub fn poll_announcement(&mut self, context: &Context, outbox: &mut Outbox, lane: &Lane) -> bool {
        let sequence = lane.get_finalized().sequence;
        if std::mem::replace(&mut self.finalized_sequence, sequence) != sequence || lane.get_batch_count() == 0 {
            self.next_announcement_ms = context.now.monotonic_ms.saturating_add(ANNOUNCE_INTERVAL_MS);
        }
        let is_due = outbox.timers.poll_timer(Timer::LaneAnnouncement, self.next_announcement_ms);
        if is_due {
            self.next_announcement_ms = outbox.timers.start_timer(Timer::LaneAnnouncement, ANNOUNCE_INTERVAL_MS);
        }
        is_due
    }
}
