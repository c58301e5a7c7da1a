//! The two-level tree through which a batch reaches a large network, and the limits on what a relay sends (C28).

use std::collections::BTreeMap;

use qledger_types::{MAX_BATCH_TRANSACTIONS, Membership, PublicKey, RelayedBatch, Transaction, ValidatorId};

use crate::{Quota, TokenBucket};

/// Peers whose round trips differ by more than this are taken to be in different regions.
pub const REGION_GAP_MS: u64 = 8;
/// A relay is skipped if it is this much slower than the median of its group.
const SLOW_RELAY_MARGIN_MS: u64 = 15;
/// Sending any message costs about as much as this many transactions in it.
const MIN_CHARGED_COUNT: u64 = 64;
const MIN_BURST_COUNT: u64 = 2 * MAX_BATCH_TRANSACTIONS as u64;

/// The size of the largest group, relay included, and about the number of groups.
pub fn compute_group_size(validator_count: u64) -> u64 {
    validator_count.saturating_sub(1).isqrt().saturating_add(1)
}

/// The transactions per second that a lane can send to `fanout` peers with `bytes_per_second`.
pub fn compute_bandwidth_rate(bytes_per_second: u64, fanout: u64) -> u64 {
    bytes_per_second.checked_div(fanout.saturating_mul(size_of::<Transaction>() as u64)).unwrap_or(u64::MAX)
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayGroup {
    pub relay: ValidatorId,
    /// In ascending order.
    pub targets: Vec<ValidatorId>,
}

/// Splits `peers`, each with its round trip in milliseconds, into groups of similar round trips. `rotation_index`
/// selects each group's relay among the members that are not slow by `estimate_delay_ms`. At least half are not, so
/// an overload of all does not fall on a few.
pub fn build_relay_groups(
    mut peers: Vec<(u64, ValidatorId)>,
    group_size: usize,
    rotation_index: u64,
    estimate_delay_ms: impl Fn(ValidatorId) -> u64,
) -> Vec<RelayGroup> {
    peers.sort_unstable();
    let mut groups = Vec::new();
    for region in peers.chunk_by(|nearer, farther| farther.0.saturating_sub(nearer.0) <= REGION_GAP_MS) {
        // With two groups, a near peer always holds what one relay dropped.
        for members in region.chunks(region.len().div_ceil(region.len().div_ceil(group_size).max(2))) {
            let delays_ms: Vec<_> =
                members.iter().map(|(round_trip_ms, id)| estimate_delay_ms(*id).max(*round_trip_ms)).collect();
            let median_ms = *delays_ms.clone().select_nth_unstable(members.len().saturating_sub(1) / 2).1;
            let ids = members.iter().map(|(_, id)| *id);
            let fast = ids
                .clone()
                .zip(delays_ms)
                .filter(|(_, delay_ms)| *delay_ms <= median_ms.saturating_add(SLOW_RELAY_MARGIN_MS));
            let offset = rotation_index.checked_rem(fast.clone().count() as u64).unwrap_or(0) as usize;
            let (relay, _) = fast.clone().nth(offset).expect("the median member is not slow");
            let mut targets: Vec<_> = ids.filter(|id| *id != relay).collect();
            targets.sort_unstable();
            groups.push(RelayGroup { relay, targets });
        }
    }
    groups
}

/// Bounds what each owner can make this node send.
#[derive(Debug, Default)]
pub struct RelayLimiter {
    /// In transactions sent to a whole group.
    buckets: BTreeMap<ValidatorId, TokenBucket>,
}

impl RelayLimiter {
    /// Returns the keys to which to send `relayed`, or `None` if `peer` is not its owner or has exceeded a limit.
    /// The caller checks the header's signature.
    pub fn admit_request(
        &mut self,
        membership: &Membership,
        lane_bytes_per_second: u64,
        now_ms: u64,
        peer: PublicKey,
        relayed: &RelayedBatch,
    ) -> Option<Vec<PublicKey>> {
        let (header, targets) = (relayed.batch.get_header(), &relayed.targets);
        let group_size = compute_group_size(membership.list_active().count() as u64);
        let is_owner = header.signer == peer && membership.get_active(header.lane)?.key == peer;
        if !is_owner || targets.len() as u64 >= group_size || !targets.is_sorted_by(|left, right| left < right) {
            return None;
        }
        // A relay's turn comes once in `group_size` batches. It allows twice that share of a lane's bandwidth.
        let lane_rate = compute_bandwidth_rate(lane_bytes_per_second, group_size);
        let rate_per_second = lane_rate.saturating_mul(2).div_ceil(group_size);
        let quota = Quota { rate_per_second, burst_count: rate_per_second.max(MIN_BURST_COUNT) };
        let bucket = self.buckets.entry(header.lane).or_default();
        let copy_count =
            u64::from(header.transaction_count).max(MIN_CHARGED_COUNT).saturating_mul(targets.len() as u64);
        let keys = targets.iter().filter_map(|id| Some(membership.get_active(*id)?.key));
        bucket.try_overdraw_count(quota, now_ms, copy_count.div_ceil(group_size)).then(|| keys.collect())
    }
}
