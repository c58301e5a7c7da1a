//! The node's check of a block's floor and sealed keys (V51). It reads no bucket and needs no index of hashes.

use std::collections::BTreeMap;

use qledger_types::{
    IdHash, MAX_BLOCK_SEALED_KEYS, MAX_CLOCK_SKEW_MS, MAX_OPEN_BUCKETS, Outputs, Receipt, Seal, Second,
    UPGRADE_PAUSE_MS, WindowBounds, WindowKey, WindowSettings,
};

use crate::window::Additions;
use crate::windows::{Windows, WindowsUpdate};
use crate::{BlockInput, StateSummary, Violation};

/// The count and the sum of a set of hashes, both modular. It does not depend on their order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    count: u64,
    sum: u128,
}

impl Tally {
    fn from_hashes(hashes: impl Iterator<Item = IdHash>) -> Self {
        hashes.fold(Self::default(), |tally, hash| tally.add(Self { count: 1, sum: u128::from_le_bytes(hash.0) }))
    }

    /// Of the hashes of the bucket of `second` whose keys are not below `cursor`.
    pub fn from_unsealed(second: Second, hashes: &[IdHash], cursor: &WindowKey) -> Self {
        let is_wholly_unsealed = second > cursor.get_second();
        Self::from_hashes(
            hashes.iter().copied().filter(|hash| is_wholly_unsealed || WindowKey::new(second, hash) >= *cursor),
        )
    }

    fn add(self, other: Self) -> Self {
        Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) }
    }

    fn negate(self) -> Self {
        Self { count: self.count.wrapping_neg(), sum: self.sum.wrapping_neg() }
    }
}

/// For each second, the tally of its keys that no block has sealed.
#[derive(Default)]
pub(crate) struct UnsealedKeys(BTreeMap<Second, Tally>);

impl UnsealedKeys {
    pub fn add_tally(&mut self, second: Second, tally: Tally) {
        let total = self.0.entry(second).or_default();
        *total = total.add(tally);
    }

    /// The new tallies of the seconds that a block adds to or seals.
    pub fn compute_changes(&self, additions: &Additions<IdHash>, seal: &Seal) -> Self {
        let mut changes = Self::default();
        for (second, hashes) in additions {
            changes.add_tally(*second, Tally::from_unsealed(*second, hashes, &seal.start));
        }
        for run in seal.keys.chunk_by(|left, right| left.get_second() == right.get_second()) {
            changes.add_tally(run[0].get_second(), Tally::from_hashes(run.iter().map(WindowKey::get_id_hash)).negate());
        }
        for (second, tally) in &mut changes.0 {
            *tally = tally.add(self.0.get(second).copied().unwrap_or_default());
        }
        changes
    }

    pub fn commit_changes(&mut self, changes: Self, seal_cursor: &WindowKey) {
        self.0.extend(changes.0);
        self.0 = self.0.split_off(&seal_cursor.get_second());
    }

    /// A second below `end_second` whose sealed keys differ from its bucket after `changes`.
    fn find_mismatch(&self, changes: &Self, end_second: Second) -> Option<Second> {
        let unchanged = self.0.range(..end_second).filter(|(second, _)| !changes.0.contains_key(second));
        let mut tallies = unchanged.chain(changes.0.range(..end_second));
        tallies.find(|(_, tally)| **tally != Tally::default()).map(|(second, _)| *second)
    }
}

/// The floor and the cursor on which the block executes: the state's, or those of the upgrade (V35).
fn get_initial_bounds(previous: &StateSummary, time_ms: u64, lifetime_ms: u32) -> (u64, WindowKey) {
    match previous.auxiliary.map(|auxiliary| auxiliary.bounds) {
        Some(WindowBounds::Floor { floor_ms, seal_cursor }) => (floor_ms, seal_cursor),
        _ if previous.height == 0 => (time_ms.saturating_sub(lifetime_ms.into()), WindowKey::ZERO),
        _ => {
            let carry_second = time_ms.saturating_add(MAX_CLOCK_SKEW_MS) / 1000;
            (time_ms.saturating_add(UPGRADE_PAUSE_MS), WindowKey::from_second(carry_second + 1))
        }
    }
}

/// The second half of V41.
fn apply_count_limits(windows: &Windows, update: &WindowsUpdate, floor_ms: u64, window_limit: u64) -> u64 {
    let sizes = windows.orders.list_sizes().map(|size| (size.expiry, size.hash_count));
    let mut open_sizes = Vec::from_iter(sizes.chain(update.added_counts.iter().copied()));
    open_sizes.retain(|(second, _)| *second >= floor_ms / 1000);
    open_sizes.sort();
    let mut hash_count = 0;
    for (index, bucket) in open_sizes.chunk_by(|left, right| left.0 == right.0).rev().enumerate() {
        hash_count += bucket.iter().map(|(_, count)| count).sum::<u64>();
        if hash_count > window_limit || index >= MAX_OPEN_BUCKETS {
            return (bucket[0].0 + 1).saturating_mul(1000);
        }
    }
    floor_ms
}

/// V42, except for the choice of keys.
fn is_range_valid(seal: &Seal, cursor: WindowKey, floor_ms: u64) -> bool {
    let limit = WindowKey::from_second(floor_ms / 1000);
    let is_truncated = seal.keys.len() == MAX_BLOCK_SEALED_KEYS && seal.end < limit;
    seal.start == cursor
        && (is_truncated || seal.end == cursor.max(limit))
        && seal.keys.len() <= MAX_BLOCK_SEALED_KEYS
        && seal.keys.is_sorted_by(|left, right| left < right)
        && seal.keys.first().into_iter().chain(seal.keys.last()).all(|key| seal.covers_key(key))
}

/// A bucket that several blocks seal is compared with its keys in the last of them.
pub(crate) fn check_window(
    block: &BlockInput,
    outputs: &Outputs,
    previous: &StateSummary,
    windows: &Windows,
    update: &WindowsUpdate,
) -> Result<(), Violation> {
    let Some(WindowSettings::Floor { lifetime_ms, max_floor_step_ms, window_limit }) =
        block.settings.map(|settings| settings.window)
    else {
        return outputs.get_seal().map_or(Ok(()), |_| Err(Violation::RuleVersion));
    };
    let (Some(seal), Some(actual), Some(tallies)) = (outputs.get_seal(), outputs.get_floor_ms(), update.get_unsealed())
    else {
        return Err(Violation::RuleVersion);
    };
    let (floor_ms, cursor) = get_initial_bounds(previous, block.time_ms, lifetime_ms);
    let allowed_times = floor_ms..=block.time_ms.saturating_add(MAX_CLOCK_SKEW_MS);
    let is_allowed = |receipt: &Receipt| match receipt.get_order_id() {
        Some(order) => allowed_times.contains(&order.created_ms),
        None => receipt.get_kind() == Some(qledger_types::TransactionKind::Release),
    };
    if let Some(receipt) = outputs.get_receipts().iter().find(|receipt| !is_allowed(receipt)) {
        return Err(Violation::CreationTime { id: receipt.id, floor_ms });
    }
    let target_ms = block.time_ms.saturating_sub(lifetime_ms.into());
    let step_ms = if max_floor_step_ms == u32::MAX { u64::MAX } else { max_floor_step_ms.into() };
    let advanced_ms = floor_ms.max(target_ms.min(floor_ms.saturating_add(step_ms)));
    let expected = apply_count_limits(windows, update, advanced_ms, window_limit);
    if actual != expected {
        return Err(Violation::Floor { actual, expected });
    }
    if !is_range_valid(seal, cursor, expected) {
        return Err(Violation::SealRange { start: seal.start, end: seal.end });
    }
    windows
        .unsealed
        .find_mismatch(tallies, seal.end.get_second())
        .map_or(Ok(()), |second| Err(Violation::SealedKeys(second)))
}
