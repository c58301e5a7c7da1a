//! Finds a height by a value that never falls: the block's time, the floor, or the seal cursor.

use std::num::NonZeroUsize;
use std::ops::Range;

use lru::LruCache;
use parking_lot::Mutex;
use qledger_types::{FinalizedBlock, Header, Height, MAX_CLOCK_SKEW_MS, Second, WindowKey};
use rangemap::RangeSet;

use crate::codec::StoredSummary;
use crate::error::Result;

const MAX_CACHED_HEIGHTS: NonZeroUsize = NonZeroUsize::new(1024).expect("it is above 0");

/// The window's bounds in a state of rule version 4.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Window {
    pub floor_ms: u64,
    pub seal_cursor: WindowKey,
}

impl Window {
    /// The buckets below this second are removed (V42).
    pub fn get_first_second(&self) -> Second {
        (self.floor_ms / 1000).min(self.seal_cursor.get_second())
    }

    /// Whether `key` can neither execute nor be sealed any more.
    pub fn is_closed(&self, key: &WindowKey) -> bool {
        *key < self.seal_cursor && key.get_second() < self.floor_ms / 1000
    }
}

#[derive(Debug, Clone, Copy)]
pub struct BlockTimes {
    pub time_ms: u64,
    /// After the block. `None` before rule version 4.
    pub window: Option<Window>,
}

impl BlockTimes {
    pub fn new(header: &Header, stored: StoredSummary) -> Self {
        let window = match stored {
            StoredSummary::Version4 { summary, seal_end, .. } => {
                Some(Window { floor_ms: summary.window_floor, seal_cursor: seal_end })
            }
            _ => None,
        };
        Self { time_ms: header.time_ms, window }
    }

    pub fn from_block(finalized: &FinalizedBlock) -> Self {
        Self::new(&finalized.block.header, StoredSummary::from_outputs(&finalized.outputs))
    }
}

/// A condition that holds from one block on. None holds before rule version 4.
#[derive(Debug, Clone, Copy)]
pub enum Threshold {
    /// The block's time is late enough for a body of this second (V40).
    Admits(Second),
    /// The floor is above this second.
    Excludes(Second),
    /// The seal cursor is above this key.
    Seals(WindowKey),
}

impl Threshold {
    /// The milliseconds by which the block is past the threshold, and whether it is.
    fn measure_distance(self, times: &BlockTimes) -> Option<(i128, bool)> {
        let (window, convert_second) = (times.window?, |second: Second| i128::from(second) * 1000);
        let distance_ms = match self {
            Self::Admits(second) => i128::from(times.time_ms) + i128::from(MAX_CLOCK_SKEW_MS) - convert_second(second),
            Self::Excludes(second) => i128::from(window.floor_ms) - convert_second(second) - 1000,
            Self::Seals(key) => {
                let distance_ms = i128::from(window.floor_ms) - convert_second(key.get_second()) - 1000;
                return Some((distance_ms, window.seal_cursor > key));
            }
        };
        Some((distance_ms, distance_ms >= 0))
    }
}

/// The closest known blocks on both sides of a threshold.
struct Bracket {
    threshold: Threshold,
    /// The heights between the two.
    heights: Range<Height>,
    distances_ms: [Option<i128>; 2],
}

impl Bracket {
    /// Returns whether the block is closer than the known one on its side.
    fn narrow_heights(&mut self, height: Height, times: &BlockTimes) -> bool {
        if !self.heights.contains(&height) {
            return false;
        }
        match self.threshold.measure_distance(times) {
            Some((distance_ms, true)) => (self.heights.end, self.distances_ms[1]) = (height, Some(distance_ms)),
            below => {
                (self.heights.start, self.distances_ms[0]) = (height + 1, below.map(|(distance_ms, _)| distance_ms))
            }
        }
        true
    }

    fn interpolate_height(&self) -> Option<Height> {
        let [below_ms, above_ms] = [self.distances_ms[0]?.min(-1), self.distances_ms[1]?.max(0)];
        let height_count = i128::from(self.heights.end - self.heights.start);
        Some(self.heights.start + (height_count.checked_mul(-below_ms)? / (above_ms - below_ms + 1)) as u64)
    }
}

/// Remembers the blocks that it has read, so that a search for a nearby time, or a repeated one, reads few.
pub struct HeightSearch(Mutex<LruCache<Height, BlockTimes>>);

impl Default for HeightSearch {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_HEIGHTS)))
    }
}

impl HeightSearch {
    /// Returns heights whose end is the first known block that has reached `threshold`, or else `last_height + 1`. No
    /// block below their start has reached it, and none of them is available. So they are empty if the answer is exact.
    ///
    /// It alternates interpolation with bisection, because block times are almost linear and an archived block is slow to read.
    pub fn find_threshold(
        &self,
        threshold: Threshold,
        last_height: Height,
        mut available: RangeSet<Height>,
        read_times: impl Fn(Height) -> Result<Option<BlockTimes>>,
    ) -> Result<Range<Height>> {
        let mut bracket = Bracket { threshold, heights: 1..last_height + 1, distances_ms: [None; 2] };
        self.0.lock().iter().for_each(|(height, times)| _ = bracket.narrow_heights(*height, times));
        for step in 0.. {
            let Range { start, end } = bracket.heights;
            let estimate = match (step, bracket.distances_ms) {
                // Interpolation needs a block on each side.
                (0, [_, None]) => end,
                (0 | 1, [None, _]) => start,
                _ => bracket.interpolate_height().filter(|_| step % 3 != 1).unwrap_or(start.midpoint(end)),
            };
            let candidates = available.overlapping(&bracket.heights).filter(|_| start < end);
            let nearest = candidates.map(|heights| estimate.clamp(heights.start.max(start), heights.end.min(end) - 1));
            let Some(height) = nearest.min_by_key(|height| height.abs_diff(estimate)) else { break };
            match read_times(height)? {
                Some(times) => {
                    self.0.lock().put(height, times);
                    assert!(bracket.narrow_heights(height, &times), "height {height} is outside the bracket");
                }
                None => available.remove(height..height + 1),
            }
        }
        Ok(bracket.heights)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const START_SECOND: Second = 1_800_000_000;

    fn build_times(time_ms: u64) -> BlockTimes {
        let floor_ms = time_ms - 600_000;
        BlockTimes { time_ms, window: Some(Window { floor_ms, seal_cursor: WindowKey::from_second(floor_ms / 1000) }) }
    }

    #[test]
    fn search_equals_a_scan_with_gaps_halts_and_an_upgrade() {
        let get_times = |height: Height| {
            let time_ms = START_SECOND * 1000 + height * 300 + height / 70 * 1_800_000;
            if height < 20 { BlockTimes { time_ms, window: None } } else { build_times(time_ms) }
        };
        for available in [std::iter::once(1..201).collect(), [5..18, 60..90, 91..92, 150..190].into(), RangeSet::new()]
        {
            let search = HeightSearch::default();
            let seconds =
                (0..=200).flat_map(|height| [0, 60, 600].map(|offset| (get_times(height).time_ms / 1000, offset)));
            for second in seconds.flat_map(|(second, offset)| [second - offset, second + offset]) {
                let seals = Threshold::Seals(WindowKey::from_second(second));
                for threshold in [Threshold::Admits(second), Threshold::Excludes(second), seals] {
                    let is_reached =
                        |height: &Height| threshold.measure_distance(&get_times(*height)).is_some_and(|pair| pair.1);
                    let heights = || available.clone().into_iter().flatten();
                    let start = heights().filter(|height| !is_reached(height)).max().unwrap_or(0) + 1;
                    let expected = start..heights().find(is_reached).unwrap_or(201);
                    let found =
                        search.find_threshold(threshold, 200, available.clone(), |height| Ok(Some(get_times(height))));
                    assert_eq!(found, Ok(expected), "{threshold:?}");
                }
            }
        }
    }

    #[test]
    fn search_of_seven_years_reads_few_blocks() {
        const LAST_HEIGHT: Height = 7 * 365 * 86_400;
        // One halt of 30 minutes in each month.
        let get_time_ms =
            |height: Height| (START_SECOND + height + height / 2_600_000 * 1800) * 1000 + height * 37 % 900;
        for expected in (1..LAST_HEIGHT).step_by(9_999_991) {
            let (key, read_count) = (build_times(get_time_ms(expected)).window.unwrap().seal_cursor, Cell::new(0));
            let read_times = |height| {
                read_count.update(|count| count + 1);
                Ok(Some(build_times(get_time_ms(height))))
            };
            let threshold = Threshold::Seals(WindowKey::from_second(key.get_second() - 1));
            let found = HeightSearch::default().find_threshold(
                threshold,
                LAST_HEIGHT,
                std::iter::once(1..LAST_HEIGHT + 1).collect(),
                read_times,
            );
            assert_eq!(found, Ok(expected..expected));
            assert!(read_count.get() <= 16, "{} reads for height {expected}", read_count.get());
        }
    }
}
