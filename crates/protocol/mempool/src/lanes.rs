//! All lanes: their backlog and rate quotas, admission of batches, and the batches behind a cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qledger_types::{
    BatchHeader, Hash, HeldTip, LaneCut, LaneTip, MAX_BATCH_TRANSACTIONS, MAX_CLOCK_SKEW_MS, Membership, QuotaUsage,
    Registry, ValidatorId,
};

use crate::token_bucket::Quota;
use crate::{Ancestry, BatchEntry, Lane, LaneLimits, MAX_LANE_BATCHES, Orphans};

/// How long a lane's bucket takes to fill.
const LANE_BURST_MS: u64 = 30 * 60 * 1000;
const MAX_OWNER_BATCHES: u64 = MAX_LANE_BATCHES as u64 / 2;

/// See [`Lanes::is_congested`].
const FORWARD_BACKLOG_BLOCKS: u64 = 2;
/// More blocks without a waiting lane mean that it is blocked, not queued. See [`Lanes::find_queue_start_ms`].
const MAX_OMISSION_COUNT: u64 = 8;
const MIN_BLOCK_BATCH_COUNT: u64 = crate::MIN_TIMELY_LIMIT / MAX_BATCH_TRANSACTIONS as u64;
/// An eviction walks the whole lane, outside any work budget.
const EVICTION_INTERVAL_MS: u64 = 1000;
/// Before a restart, the node may have prevoted stored batches at up to this many heights above its durable tip.
const STORED_PIN_HEIGHTS: u64 = 5;

/// Who vouches for a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BatchSource {
    /// Any validator, which may be replaying a branch that the owner has abandoned.
    Peer,
    /// The owner has sent it, or announced it or a descendant as its head.
    Owner,
    /// A proposal needs it, or this node has sealed it. It is charged, but never refused.
    Required,
}

/// The batches of a cut, all held.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ResolvedCut {
    /// In execution order.
    pub batches: Vec<Hash>,
    pub transaction_count: u64,
    /// The block's batches are durable once the log is synced up to here.
    pub last_ordinal: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CutError {
    /// The newest missing batch of each incomplete lane.
    Missing(Vec<LaneCut>),
    /// A tip does not extend its finalized tip, or the block is too large.
    Invalid,
}

/// The floor of a finalized block (V41), and the node's clock when it finalized that block.
#[derive(Debug, Clone, Copy)]
pub struct FloorSample {
    pub floor_ms: u64,
    pub unix_ms: u64,
}

#[derive(Debug)]
pub struct Lanes {
    membership: Arc<Membership>,
    block_limit: u64,
    /// `None` on a chain without a burst pool.
    burst_credit: Option<u64>,
    lanes: Vec<Lane>,
    active_ids: Vec<ValidatorId>,
    limits: LaneLimits,
    fixed_limits: Option<LaneLimits>,
    /// A local limit on the backlog. It applies only to what the own lane accepts.
    intake_limit: u64,
    now_ms: u64,
    /// What a bucket has been refilled by since the clock's origin, in thousandths of a transaction.
    total_refill: u64,
    backlog_count: u64,
    last_ordinal: u64,
    /// Heights finalized since the start.
    finalized_count: u64,
    /// `last_ordinal` at the previous search for stale batches, and the floor above which those batches have expired.
    stale_mark: Option<(u64, u64)>,
}

fn find_burst_credit(registry: &Registry) -> Option<u64> {
    (registry.has_consensus_version_2() && registry.membership.rules.is_some()).then(|| registry.get_burst_credit())
}

impl Lanes {
    /// `stored` are the durable batches from before a restart. They are exempt from the backlog quota.
    /// `fixed_limits` replace those of the chain, in tests.
    pub fn new(
        registry: &Registry,
        intake_limit: u64,
        fixed_limits: Option<LaneLimits>,
        stored: &[BatchHeader],
    ) -> Self {
        let mut lanes = Self {
            membership: Arc::clone(&registry.membership),
            block_limit: registry.get_block_limit(),
            burst_credit: find_burst_credit(registry),
            lanes: registry.progress.lane_tips.iter().copied().map(Lane::new).collect(),
            active_ids: registry.membership.list_active().map(|(id, _)| id).collect(),
            limits: fixed_limits.unwrap_or_else(|| LaneLimits::from_membership(&registry.membership)),
            fixed_limits,
            intake_limit,
            now_ms: 0,
            total_refill: 0,
            backlog_count: 0,
            last_ordinal: 0,
            finalized_count: 0,
            stale_mark: None,
        };
        let mut last_batches = BTreeMap::new();
        for header in stored {
            if let Some(batch) = lanes.check_batch(header) {
                lanes.insert_batch(batch, header, 0);
                // Any other batch would start a walk, which above a gap covers all batches before it.
                if lanes.get_lane(header.lane).is_some_and(|lane| lane.is_preferred(&header.get_parent_tip())) {
                    lanes.prefer_branch(header.lane, batch);
                }
                last_batches.insert(header.lane, batch);
            }
        }
        last_batches.into_iter().for_each(|(lane, batch)| lanes.prefer_branch(lane, batch));
        lanes
    }

    pub fn get_lane(&self, lane: ValidatorId) -> Option<&Lane> {
        self.lanes.get(usize::from(lane))
    }

    pub fn get_backlog_count(&self) -> u64 {
        self.backlog_count
    }

    pub fn get_active_count(&self) -> u64 {
        self.active_ids.len() as u64
    }

    pub fn get_active_ids(&self) -> &[ValidatorId] {
        &self.active_ids
    }

    pub fn get_limits(&self) -> LaneLimits {
        self.limits
    }

    fn get_intake_limit(&self) -> u64 {
        self.intake_limit.min(self.limits.backlog_count)
    }

    /// Advances the buckets' monotonic clock.
    pub fn set_quota_clock(&mut self, now_ms: u64) {
        let refill = self.get_lane_rate().saturating_mul(now_ms.saturating_sub(self.now_ms));
        (self.now_ms, self.total_refill) = (now_ms, self.total_refill.saturating_add(refill));
    }

    /// The transactions per second that each lane may sustain (C32).
    pub fn get_lane_rate(&self) -> u64 {
        self.divide_among_lanes(self.limits.network_rate).max(1)
    }

    fn divide_among_lanes(&self, total: u64) -> u64 {
        total.checked_div(self.get_active_count()).unwrap_or(total)
    }

    fn get_quota(&self) -> Quota {
        let quota = Quota::from_duration(self.get_lane_rate(), LANE_BURST_MS);
        Quota { burst_count: quota.burst_count.min(self.limits.backlog_count), ..quota }
    }

    /// The slack of one second and one batch covers batches that arrive closer together than they were sealed.
    fn get_admission_quota(&self) -> Quota {
        let quota = self.get_quota();
        let slack_count = quota.rate_per_second.saturating_add(MAX_BATCH_TRANSACTIONS as u64);
        Quota { burst_count: quota.burst_count.saturating_add(slack_count), ..quota }
    }

    /// This node admits batches of `lane` until they hold at least this many transactions (C32).
    pub fn compute_admission_credit(&self, lane: &Lane) -> u64 {
        lane.bucket.compute_credit(self.get_admission_quota(), self.now_ms)
    }

    /// How many more transactions the owner of `lane` may seal now (C32).
    pub fn compute_headroom(&self, lane: &Lane) -> u64 {
        lane.bucket.compute_credit(self.get_quota(), self.now_ms)
    }

    pub(crate) fn charge_lane(&mut self, lane: ValidatorId, transaction_count: u64) {
        let quota = self.get_admission_quota();
        if let Some(lane) = self.lanes.get_mut(usize::from(lane)) {
            lane.bucket.charge_count(quota, self.now_ms, transaction_count);
        }
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// What a bucket has been refilled by since the clock's origin.
    pub(crate) fn count_total_refill(&self) -> i64 {
        (self.total_refill / 1000).cast_signed()
    }

    fn count_used(&self, lane: ValidatorId) -> u64 {
        self.get_lane(lane).map_or(0, |lane| lane.bucket.count_used(self.get_quota(), self.now_ms))
    }

    /// The value of [`QuotaUsage::finalized_count`].
    pub(crate) fn compute_usage(&self, lane: ValidatorId) -> i64 {
        let held_count = self.get_lane(lane).map_or(0, Lane::get_transaction_count);
        self.count_used(lane).cast_signed().saturating_sub_unsigned(held_count)
    }

    pub fn build_quota_report(&self) -> Vec<QuotaUsage> {
        let used = self.active_ids.iter().filter(|lane| self.count_used(**lane) >= MAX_BATCH_TRANSACTIONS as u64);
        used.map(|&lane| QuotaUsage { lane, finalized_count: self.compute_usage(lane) }).collect()
    }

    /// What a fresh block on the finalized tip may take.
    pub fn get_cut_limit(&self) -> u64 {
        crate::cut::compute_cut_limit(self.block_limit)
    }

    pub fn may_fill_block(&self) -> bool {
        self.backlog_count > self.get_cut_limit().min(crate::TARGET_BLOCK_TRANSACTIONS)
    }

    /// When the next batch of `lane` arrived, unless blocks have stopped including that lane.
    pub fn find_queue_start_ms(&self, lane: ValidatorId) -> Option<u64> {
        // Lanes take turns if a block has fewer full batches than there are lanes.
        let turn_count = self.get_active_count() / MIN_BLOCK_BATCH_COUNT;
        let lane = self.get_lane(lane)?;
        lane.get_next_arrival_ms().filter(|_| lane.omission_count <= MAX_OMISSION_COUNT.saturating_add(turn_count))
    }

    /// The held transactions up to `lane_tips`.
    pub fn count_included(&self, lane_tips: &[LaneTip]) -> u64 {
        self.lanes.iter().zip(lane_tips).map(|(lane, tip)| lane.count_transactions_above(*tip, 0)).sum()
    }

    /// Grows with every admitted batch.
    pub fn get_last_ordinal(&self) -> u64 {
        self.last_ordinal
    }

    /// How many more transactions `lane` may hold. Every lane is guaranteed an equal share of `limit`, and may use
    /// whatever the others leave of it, so all lanes together stay under twice the limit, besides detached batches.
    fn compute_capacity(&self, lane: &Lane, limit: u64) -> u64 {
        let guaranteed = self.divide_among_lanes(limit).saturating_sub(lane.get_transaction_count());
        guaranteed.max(limit.saturating_sub(self.backlog_count))
    }

    /// How many more transactions the owner of `lane` accepts.
    pub fn compute_intake_capacity(&self, lane: ValidatorId) -> u64 {
        let lane = self.get_lane(lane).filter(|lane| (lane.get_batch_count() as u64) < MAX_OWNER_BATCHES);
        lane.map_or(0, |lane| self.compute_capacity(lane, self.get_intake_limit()).min(self.compute_headroom(lane)))
    }

    /// Whether `lane`, with `unsealed_count` more transactions, has capacity beyond what it keeps for its owner's
    /// clients: a quarter of its bucket, a tenth of its batches, and a quarter of its share or 5% of the backlog (C27).
    pub fn accepts_forwards(&self, lane: ValidatorId, unsealed_count: u64) -> bool {
        let Some(lane) = self.get_lane(lane) else { return false };
        let is_below = |count: u64, percent: u64, total: u64| {
            u128::from(count).saturating_mul(100) < u128::from(percent).saturating_mul(u128::from(total))
        };
        let headroom = self.compute_headroom(lane).saturating_sub(unsealed_count);
        let share = self.divide_among_lanes(self.get_intake_limit()).max(1);
        // The share keeps forwarding available when one validator has filled the backlog.
        let has_capacity = is_below(self.backlog_count.saturating_add(unsealed_count), 95, self.get_intake_limit())
            || is_below(lane.get_transaction_count().saturating_add(unsealed_count), 75, share);
        has_capacity
            && !is_below(headroom, 25, self.get_quota().burst_count)
            && is_below(lane.get_batch_count() as u64, 90, MAX_OWNER_BATCHES)
    }

    /// Whether the burst pool cannot settle the backlog, and `lane`, with `unsealed_count` more transactions, exceeds its
    /// share of `FORWARD_BACKLOG_BLOCKS` refills. A lane's order is fixed, so forwards would delay its owner's clients.
    /// A halt does not drain the pool, so forwards still spread its backlog over the lanes.
    pub fn is_congested(&self, lane: ValidatorId, unsealed_count: u64) -> bool {
        let held_count = self.get_lane(lane).map_or(0, Lane::get_transaction_count);
        let share = self.divide_among_lanes(self.membership.get_burst_refill().saturating_mul(FORWARD_BACKLOG_BLOCKS));
        let is_overloaded =
            self.burst_credit.is_some_and(|credit| self.backlog_count > credit.saturating_add(self.block_limit));
        is_overloaded && held_count.saturating_add(unsealed_count) > share
    }

    /// The maximum length of an observer's forward: a quarter of a bucket, which an idle lane accepts (C27).
    pub fn compute_forward_limit(&self) -> u64 {
        self.get_quota().burst_count.div_ceil(4)
    }

    /// The index of the batch's signer in the keys of its lane's owner, oldest first.
    fn find_key_index(&self, header: &BatchHeader) -> Option<u8> {
        let owner = self.membership.get_active(header.lane)?;
        let mut keys = (0..).zip(owner.former_keys.iter().chain([&owner.key]));
        keys.find(|(_, key)| **key == header.signer).map(|(index, _)| index)
    }

    pub fn has_current_key(&self, header: &BatchHeader) -> bool {
        self.membership.get_active(header.lane).is_some_and(|owner| owner.key == header.signer)
    }

    /// Returns the batch's position, unless it is known, stale or not signed by a key that may extend its lane.
    pub fn check_batch(&self, header: &BatchHeader) -> Option<LaneTip> {
        let (batch, lane) =
            (LaneTip { sequence: header.sequence, hash: header.compute_hash() }, self.get_lane(header.lane)?);
        (self.find_key_index(header)? >= lane.min_key_index && lane.is_acceptable(&batch, &header.parent))
            .then_some(batch)
    }

    fn insert_batch(&mut self, batch: LaneTip, header: &BatchHeader, ordinal: u64) {
        let BatchHeader { parent, transaction_count, payload_hash, .. } = *header;
        let key_index = self.find_key_index(header).expect("`check_batch` has accepted the signer");
        let entry = BatchEntry { parent, transaction_count, payload_hash, key_index, arrival_ms: self.now_ms, ordinal };
        let Some(lane) = self.lanes.get_mut(usize::from(header.lane)) else { return };
        lane.insert_batch(batch, entry);
        self.backlog_count = self.backlog_count.saturating_add(u64::from(header.transaction_count));
    }

    /// The slack covers owners whose view of the backlog is a little behind.
    fn get_admission_limit(&self) -> u64 {
        let limit = self.limits.backlog_count;
        limit.saturating_add(limit / 4).saturating_add(MAX_BATCH_TRANSACTIONS as u64)
    }

    /// C31. Detached batches have one share of their own, so that they cannot block those that would link them.
    fn has_capacity(&self, lane: &Lane, header: &BatchHeader) -> bool {
        let limit = self.get_admission_limit();
        let (share, detached_count) = (self.divide_among_lanes(limit), lane.count_detached_transactions());
        let exempt_count = detached_count.min(share.saturating_add(MAX_BATCH_TRANSACTIONS as u64));
        (self.backlog_count < limit || lane.get_transaction_count().saturating_sub(exempt_count) < share)
            && (detached_count < share || lane.is_preferred(&header.get_parent_tip()))
            && lane.count_logged_batches() < MAX_LANE_BATCHES
    }

    /// C31: if other branches leave no capacity for the next batch of the owner's branch, removes and returns them.
    pub fn evict_abandoned(&mut self, header: &BatchHeader, source: BatchSource) -> Vec<Hash> {
        let must_evict = self.get_lane(header.lane).is_some_and(|lane| self.must_evict(lane, header, source));
        let Some(lane) = self.lanes.get_mut(usize::from(header.lane)).filter(|_| must_evict) else { return Vec::new() };
        lane.next_eviction_ms = self.now_ms.saturating_add(EVICTION_INTERVAL_MS);
        let evicted =
            lane.evict_other_branches(header.get_parent_tip(), (self.finalized_count < STORED_PIN_HEIGHTS).into());
        self.backlog_count = self.lanes.iter().map(Lane::get_transaction_count).sum();
        evicted
    }

    fn must_evict(&self, lane: &Lane, header: &BatchHeader, source: BatchSource) -> bool {
        if source == BatchSource::Required
            || self.now_ms < lane.next_eviction_ms
            || self.compute_admission_credit(lane) == 0
        {
            return false;
        }
        let parent = header.get_parent_tip();
        let (has_capacity, has_branch_capacity) = (self.has_capacity(lane, header), lane.has_branch_capacity(parent));
        if parent != lane.get_head() {
            return source == BatchSource::Owner
                && !(has_capacity && has_branch_capacity)
                && lane.trace_ancestry(parent) == Ancestry::Complete;
        }
        // Detached batches within their own share are kept, or a peer could replay them at the owner's expense.
        let share = self.divide_among_lanes(self.get_admission_limit());
        let exceeds_share = lane.count_detached_transactions() > share.saturating_add(MAX_BATCH_TRANSACTIONS as u64);
        !has_branch_capacity || (!has_capacity && exceeds_share)
    }

    /// Admits and charges a verified batch, and returns its ordinal, unless it is known, stale or over a limit.
    pub fn admit_batch(&mut self, header: &BatchHeader, source: BatchSource) -> Option<u64> {
        let (batch, lane) = (self.check_batch(header)?, self.get_lane(header.lane)?);
        let is_within_limits = self.compute_admission_credit(lane) > 0
            && self.has_capacity(lane, header)
            && lane.has_branch_capacity(header.get_parent_tip());
        (is_within_limits || source == BatchSource::Required).then(|| {
            self.last_ordinal = self.last_ordinal.saturating_add(1);
            self.insert_batch(batch, header, self.last_ordinal);
            self.charge_lane(header.lane, header.transaction_count.into());
            if source == BatchSource::Owner {
                self.prefer_branch(header.lane, batch);
            }
            self.last_ordinal
        })
    }

    /// Removes the batches with `hashes`, and returns the previous head of each lane that held one.
    pub fn forget_batches(&mut self, hashes: &BTreeSet<Hash>) -> Vec<LaneCut> {
        let heads = (0..).zip(&mut self.lanes).filter_map(|(id, lane)| {
            let head = LaneCut { lane: id, tip: lane.get_head() };
            lane.forget_batches(hashes).then_some(head)
        });
        let heads = heads.collect();
        self.backlog_count = self.lanes.iter().map(Lane::get_transaction_count).sum();
        heads
    }

    /// Protects the batches of a proposed `cut` from eviction until the height is final.
    pub fn pin_cut(&mut self, cut: &[LaneCut]) {
        for LaneCut { lane, tip } in cut {
            if let Some(lane) = self.lanes.get_mut(usize::from(*lane)) {
                lane.proposed_tips.insert(*tip);
            }
        }
    }

    /// Follows the branch that the owner of `lane` announced. Holders receive a fork's branches in different orders,
    /// and no batch is finalized unless a supermajority prefers the same one.
    pub fn prefer_branch(&mut self, lane: ValidatorId, head: LaneTip) {
        if let Some(lane) = self.lanes.get_mut(usize::from(lane)) {
            lane.prefer_branch(head);
        }
    }

    /// `cut` must have passed the registry's checks.
    pub fn resolve_cut(&self, cut: &[LaneCut]) -> Result<ResolvedCut, CutError> {
        let mut missing = Vec::new();
        let mut fetched_count = 0_u64;
        for LaneCut { lane, tip } in cut {
            let held = self.get_lane(*lane).ok_or(CutError::Invalid)?;
            // No node fetches such a tip, so the prevotes of its holders must not keep its block in dispute (C7).
            if tip.sequence.saturating_sub(held.get_finalized().sequence) > MAX_LANE_BATCHES as u64 {
                return Err(CutError::Invalid);
            }
            match held.trace_ancestry(*tip) {
                Ancestry::Complete => {}
                Ancestry::Conflicting => return Err(CutError::Invalid),
                Ancestry::Missing { batch, transaction_count } => {
                    missing.push(LaneCut { lane: *lane, tip: batch });
                    fetched_count = fetched_count.saturating_add(transaction_count);
                }
            }
        }
        if fetched_count > self.block_limit {
            return Err(CutError::Invalid);
        }
        if !missing.is_empty() {
            return Err(CutError::Missing(missing));
        }
        let mut resolved = ResolvedCut::default();
        for LaneCut { lane, tip } in cut {
            let start = resolved.batches.len();
            for (batch, entry) in self.get_lane(*lane).ok_or(CutError::Invalid)?.walk_back(*tip) {
                resolved.batches.push(batch.hash);
                resolved.transaction_count =
                    resolved.transaction_count.saturating_add(u64::from(entry.transaction_count));
                resolved.last_ordinal = resolved.last_ordinal.max(entry.ordinal);
            }
            resolved.batches.split_at_mut(start).1.reverse();
        }
        if resolved.transaction_count > self.block_limit { Err(CutError::Invalid) } else { Ok(resolved) }
    }

    /// The headers of `newest` and its served ancestors, newest first, at most `header_count`.
    pub fn list_headers(&self, newest: LaneCut, header_count: usize) -> Vec<BatchHeader> {
        let Some((lane, owner)) = self.get_lane(newest.lane).zip(self.membership.get_active(newest.lane)) else {
            return Vec::new();
        };
        let build_header = |(batch, entry): (LaneTip, &BatchEntry)| BatchHeader {
            lane: newest.lane,
            sequence: batch.sequence,
            parent: entry.parent,
            signer: owner.former_keys.get(usize::from(entry.key_index)).copied().unwrap_or(owner.key),
            transaction_count: entry.transaction_count,
            payload_hash: entry.payload_hash,
        };
        lane.walk_served(newest.tip).take(header_count).map(build_header).collect()
    }

    /// The heads of the lanes that pass `is_reported`.
    pub fn list_held_tips(&self, is_reported: impl Fn(ValidatorId) -> bool) -> Vec<HeldTip> {
        let reported = (0..).zip(&self.lanes).filter(|(id, _)| is_reported(*id));
        let describe = |(id, lane): (ValidatorId, &Lane)| {
            let tip = HeldTip::new(id, lane.get_head());
            HeldTip { fingerprint: tip.fingerprint.filter(|_| lane.was_forked_recently()), ..tip }
        };
        reported.map(describe).collect()
    }

    /// Returns an ordinal up to which every held batch has expired, once the floor has passed the previous mark.
    fn take_stale_ordinal(&mut self, FloorSample { floor_ms, unix_ms }: FloorSample) -> Option<u64> {
        if self.stale_mark.is_some_and(|(_, max_created_ms)| floor_ms <= max_created_ms) {
            return None;
        }
        // The owner's clock may be ahead of this node's, and a client's ahead of the owner's.
        let max_created_ms = unix_ms.saturating_add(2 * MAX_CLOCK_SKEW_MS);
        self.stale_mark.replace((self.last_ordinal, max_created_ms)).map(|(ordinal, _)| ordinal)
    }

    /// Moves to the next height's registry, and returns each lane's orphans. A lane whose owner was removed
    /// loses its unfinalized batches. So does a lane with a batch that the floor has passed (C31): its
    /// transactions have expired, and it would prevent pruning of the batch log for ever. `floor` is `None` before
    /// rule version 4.
    pub fn finalize_tips(&mut self, registry: &Registry, floor: Option<FloorSample>) -> Vec<(ValidatorId, Orphans)> {
        self.lanes.resize_with(registry.progress.lane_tips.len(), || Lane::new(LaneTip::EMPTY));
        self.finalized_count = self.finalized_count.saturating_add(1);
        let stale_ordinal = floor.and_then(|floor| self.take_stale_ordinal(floor));
        let mut orphans_by_lane = Vec::new();
        for ((id, lane), tip) in (0..).zip(&mut self.lanes).zip(&registry.progress.lane_tips) {
            let is_included = lane.get_finalized() != *tip;
            if is_included {
                lane.last_inclusion = (self.last_ordinal, self.finalized_count);
            }
            let is_omitted = !is_included && lane.get_next_arrival_ms().is_some();
            lane.omission_count = if is_omitted { lane.omission_count.saturating_add(1) } else { 0 };
            let mut orphans = lane.finalize_tip(*tip);
            if let Some(ordinal) = stale_ordinal {
                orphans.certain.extend(lane.take_evicted_through(ordinal));
            }
            let is_stale = stale_ordinal.is_some_and(|ordinal| lane.has_batch_through(ordinal));
            if is_stale || (self.membership.get_active(id).is_some() && registry.membership.get_active(id).is_none()) {
                orphans.certain.extend(lane.clear_batches());
            }
            if orphans != Orphans::default() {
                orphans_by_lane.push((id, orphans));
            }
        }
        if !Arc::ptr_eq(&self.membership, &registry.membership) {
            self.set_membership(&registry.membership);
        }
        self.block_limit = registry.get_block_limit();
        self.burst_credit = find_burst_credit(registry);
        self.backlog_count = self.lanes.iter().map(Lane::get_transaction_count).sum();
        orphans_by_lane
    }

    /// A charge of 0 refills each bucket at the old rate, and then limits its debt to the new quota.
    fn set_membership(&mut self, membership: &Arc<Membership>) {
        let ids = Vec::from_iter((0..).take(self.lanes.len()));
        ids.iter().for_each(|id| self.charge_lane(*id, 0));
        self.membership = Arc::clone(membership);
        self.active_ids = membership.list_active().map(|(id, _)| id).collect();
        self.limits = self.fixed_limits.unwrap_or_else(|| LaneLimits::from_membership(membership));
        ids.iter().for_each(|id| self.charge_lane(*id, 0));
    }
}
