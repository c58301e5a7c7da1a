//! The additional wait for prevotes that a slow executor or a clock offset delays (C15).

/// An executor may take 5 s plus 50 µs per transaction, which is 25 work allowances.
const EXECUTOR_BASE_TIMEOUT_MS: u64 = 5000;
const EXECUTOR_WORK_FACTOR: u64 = 25;
const MAX_LEVEL: u32 = 5;

/// Level 0 is no extension, and each level above 1 doubles it.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct WaitExtension {
    level: u32,
}

impl WaitExtension {
    pub fn get_longer(self) -> Self {
        Self { level: self.level.saturating_add(1).min(MAX_LEVEL) }
    }

    pub fn get_shorter(self) -> Self {
        Self { level: self.level.saturating_sub(1) }
    }

    pub fn compute_duration_ms(self, clock_tolerance_ms: u64, work_ms: u64) -> u64 {
        let base_ms = clock_tolerance_ms.max(EXECUTOR_BASE_TIMEOUT_MS);
        let limit_ms = base_ms.saturating_add(work_ms.saturating_mul(EXECUTOR_WORK_FACTOR));
        if self.level == 0 { 0 } else { limit_ms.unbounded_shr(MAX_LEVEL.saturating_sub(self.level)) }
    }
}
