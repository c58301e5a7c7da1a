//! The order in which lanes take the network's intake, and the load that decides how many do (C27).

/// After this time the first lane of the order becomes the last.
pub const ROTATION_STEP_MS: u64 = 1000;
const LOAD_WINDOW_MS: u64 = 500;

/// A permutation of `0..lane_count`. Its stride is near the golden ratio, so that any prefix is spread evenly over
/// regions whose validators have consecutive or alternating ids.
pub fn list_rotation(lane_count: u64, unix_ms: u64) -> impl Iterator<Item = usize> + Clone {
    let is_coprime = |stride: &u64| {
        (2..=*stride).all(|divisor| !(lane_count.is_multiple_of(divisor) && stride.is_multiple_of(divisor)))
    };
    let stride = (lane_count.saturating_mul(382) / 1000..lane_count).filter(|stride| *stride > 0).find(is_coprime);
    let positions = (unix_ms / ROTATION_STEP_MS..).take(lane_count as usize);
    positions
        .filter_map(move |position| Some(position.wrapping_mul(stride.unwrap_or(1)).checked_rem(lane_count)? as usize))
}

/// Estimates the transactions per second that all lanes seal together.
#[derive(Debug, Default)]
pub struct LoadMeter {
    window_index: u64,
    current_count: u64,
    previous_count: u64,
}

impl LoadMeter {
    pub fn record_transactions(&mut self, now_ms: u64, transaction_count: u64) {
        let window_index = now_ms / LOAD_WINDOW_MS;
        if window_index != self.window_index {
            let is_consecutive = window_index == self.window_index.saturating_add(1);
            let previous_count = if is_consecutive { self.current_count } else { 0 };
            *self = Self { window_index, current_count: 0, previous_count };
        }
        self.current_count = self.current_count.saturating_add(transaction_count);
    }

    pub fn get_rate(&self) -> u64 {
        self.current_count.max(self.previous_count).saturating_mul(1000 / LOAD_WINDOW_MS)
    }
}
