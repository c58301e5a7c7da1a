//! The memory limit of a node's executor: several times what `spec/executor-protocol.md` allows for its state.

use crate::sandbox::BASE_MEMORY_BYTES;

const BYTES_PER_ACCOUNT: u64 = 256;
const BYTES_PER_HASH: u64 = 128;
const BYTES_PER_HOLD_SLOT: u64 = 1024;
/// The buffers and the undo log of a transaction or a change.
const BYTES_PER_REQUEST_RECORD: u64 = 4096;

#[derive(Debug, Clone, Copy, Default)]
pub struct StateSize {
    pub account_count: u64,
    /// In all windows.
    pub hash_count: u64,
    pub hold_slot_count: u64,
    /// For [`crate::ExecutorProcess::set_largest_bucket_count`].
    pub largest_bucket_count: u64,
}

/// Never falls, because an executor need not return memory.
#[derive(Default)]
pub(crate) struct MemoryLimit {
    peak_size: StateSize,
    peak_record_count: u64,
}

impl MemoryLimit {
    pub fn record_state(&mut self, size: StateSize) {
        let peak = &mut self.peak_size;
        peak.account_count = peak.account_count.max(size.account_count);
        peak.hash_count = peak.hash_count.max(size.hash_count);
        peak.hold_slot_count = peak.hold_slot_count.max(size.hold_slot_count);
    }

    pub fn record_request(&mut self, record_count: usize) {
        self.peak_record_count = self.peak_record_count.max(record_count as u64);
    }

    pub fn compute_bytes(&self) -> u64 {
        BASE_MEMORY_BYTES
            + BYTES_PER_ACCOUNT * self.peak_size.account_count
            + BYTES_PER_HASH * self.peak_size.hash_count
            + BYTES_PER_HOLD_SLOT * self.peak_size.hold_slot_count
            + BYTES_PER_REQUEST_RECORD * self.peak_record_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_705_limit_stays_above_twice_the_specified_peak() {
        for (account_count, hash_count) in [(40_000_000, 2_000_000), (1000, 500_000_000), (400_000_000, 200_000_000)] {
            let mut limit = MemoryLimit::default();
            limit.record_state(StateSize { account_count, hash_count, ..StateSize::default() });
            limit.record_state(StateSize::default());
            let specified_bytes = (3 << 30) * account_count.max(40_000_000) / 40_000_000 + 44 * hash_count;
            assert!(limit.compute_bytes() > 2 * specified_bytes, "{account_count} accounts, {hash_count} hashes");
        }
    }
}
