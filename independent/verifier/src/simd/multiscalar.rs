//! Pippenger's multiscalar multiplication with one window per lane, and without bucket sums.
//!
//! Each lane adds its terms to one running sum in descending order of the digits' absolute values. Snapshot m is that
//! sum after all terms with |digit| >= m. A term is in |digit| snapshots, so their sum is the window's result.

use super::field::Field;
use super::horner::Accumulator;
use super::point::{AffinePoint, Points};
use super::vector::{LANE_COUNT_MAX, prefetch_line};
use super::windows::{BiasedScalar, Window};

/// Returns whether 8 times the sum of `scalars[i] * points[i]` is the identity.
pub(super) fn is_sum_small_order<F: Field>(
    points: &[AffinePoint],
    scalars: &[BiasedScalar],
    windows: &[Window],
) -> bool {
    assert!(points.len() <= 1 << 15, "{} points exceed the 15-bit index", points.len());
    let mut schedule = Schedule::default();
    let mut snapshots = Vec::new();
    with_features!(F, {
        let mut accumulator = Accumulator::<F>::create_identity();
        for group in windows.chunks_exact(F::LANE_COUNT).rev() {
            schedule.sort_terms(scalars, group);
            let sums = with_features!(F, sum_windows::<F>(points, &schedule, &mut snapshots).prepare_addend());
            for (lane, window) in group.iter().enumerate().rev() {
                accumulator.double_repeatedly(window.width);
                accumulator.add_lane(&sums, lane);
            }
        }
        accumulator.double_repeatedly(3);
        accumulator.is_identity()
    })
}

/// The order of the additions for one group of windows.
#[derive(Default)]
struct Schedule {
    digits: Vec<i16>,
    /// For each step and lane, twice the term's index, plus 1 if its digit is negative.
    entries: Vec<[u16; LANE_COUNT_MAX]>,
    /// For each m and lane, the number of terms with |digit| >= m. At m = 0 it is `u16::MAX`, which no step reaches.
    ends: Vec<[u16; LANE_COUNT_MAX]>,
}

impl Schedule {
    /// A counting sort per lane. Terms with the digit 0 come last, after the last snapshot.
    fn sort_terms(&mut self, scalars: &[BiasedScalar], group: &[Window]) {
        let scalars = &scalars[..group[0].term_count];
        let bucket_count = group.iter().map(|window| window.get_bucket_count()).fold(0, usize::max);
        self.entries.resize(scalars.len(), [0; LANE_COUNT_MAX]);
        self.ends.clear();
        self.ends.resize(bucket_count + 1, [0; LANE_COUNT_MAX]);
        let (entries, ends) = (&mut self.entries[..], &mut self.ends[..]);
        for (lane, window) in (0..LANE_COUNT_MAX).zip(group) {
            self.digits.clear();
            self.digits.extend(scalars.iter().map(|scalar| window.get_digit(scalar) as i16));
            for digit in &self.digits {
                ends[usize::from(digit.unsigned_abs())][lane] += 1;
            }
            let mut start = 0;
            for counts in ends.iter_mut().rev() {
                start += std::mem::replace(&mut counts[lane], start);
            }
            for (index, &digit) in self.digits.iter().enumerate() {
                let step = &mut ends[usize::from(digit.unsigned_abs())][lane];
                entries[usize::from(*step)][lane] = 2 * index as u16 + u16::from(digit < 0);
                *step += 1;
            }
        }
        ends[0] = [u16::MAX; LANE_COUNT_MAX];
    }
}

#[inline(always)]
fn sum_windows<F: Field>(points: &[AffinePoint], schedule: &Schedule, snapshots: &mut Vec<Points<F>>) -> Points<F> {
    let Schedule { entries, ends, .. } = schedule;
    let bucket_count = ends.len() - 1;
    let mut running_sums = Points::<F>::create_identity();
    // Stale snapshots need no reset: the loop writes every lane of the first `bucket_count`.
    snapshots.resize(bucket_count.max(snapshots.len()), running_sums);
    let mut buckets = [bucket_count; LANE_COUNT_MAX];
    let step_count = usize::from(ends[1].into_iter().fold(0, u16::max));
    for step in 0..=step_count {
        for (lane, bucket) in buckets.iter_mut().enumerate().take(F::LANE_COUNT) {
            while usize::from(ends[*bucket][lane]) == step {
                *bucket -= 1;
                snapshots[*bucket].copy_lane(lane, &running_sums);
            }
        }
        if let Some(next_entries) = entries.get(step + 1) {
            for &entry in &next_entries[..F::LANE_COUNT] {
                let rows = &points[usize::from(entry / 2)].0;
                prefetch_line(&rows[0]);
                prefetch_line(&rows[2]);
            }
        }
        if step < step_count {
            with_features!(F, running_sums.add_affine(points, &entries[step]));
        }
    }
    let mut sums = snapshots[0];
    for snapshot in &snapshots[1..bucket_count] {
        sums.add_points(snapshot);
    }
    sums
}
