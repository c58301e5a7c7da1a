//! Computes a sum of scalar multiples of points.
//!
//! Scalars are cut into windows of signed digits. A *pass* sums `digit * point` over all points for as many adjacent
//! windows as there are lanes. Each lane has its own window, so two lanes never update the same bucket.

use std::array::from_fn;

use crate::backend::portable::Portable;
use crate::backend::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, Record};
use crate::point::{Addend, Point};

/// Below this many points, tables of multiples (Straus) are faster than buckets (Pippenger).
const MIN_BUCKET_POINT_COUNT: usize = 64;
const TABLE_WINDOW_BITS: usize = 4;
/// The multiples 0 to 8.
const TABLE_LENGTH: usize = compute_max_magnitude(TABLE_WINDOW_BITS) + 1;
/// Four lanes' buckets then take 656 kB. Wider windows leave the level 2 cache.
const MAX_WINDOW_BITS: usize = 11;
const HALF_BITS: usize = 128;

/// Little-endian bytes between one zero byte and padding, so that any window can be read with the bit below it.
pub struct Scalar([u8; 36]);

impl Scalar {
    /// `bytes` is little-endian, and its highest bit is clear.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut padded = [0; 36];
        padded[1..=bytes.len()].copy_from_slice(bytes);
        Self(padded)
    }
}

/// Lane `i` has the window of `window_bits` bits that starts at `first_bit + i * window_bits`.
#[derive(Clone, Copy)]
struct Pass {
    first_bit: usize,
    window_bits: usize,
    /// The later points have only zero digits.
    point_count: usize,
}

impl Pass {
    /// Returns each lane's magnitude, and the lanes whose digit is negative. In Booth's recoding, a window's highest bit
    /// counts negatively, and the next window adds it back.
    #[inline(always)]
    fn read_digits<B: Backend>(&self, scalar: &Scalar) -> (LaneIndexes, LaneMask) {
        let (mut magnitudes, mut negative_lanes) = ([0; MAX_LANE_COUNT], 0);
        for (lane, magnitude) in magnitudes[..B::LANE_COUNT].iter_mut().enumerate() {
            let offset = 7 + self.first_bit + lane * self.window_bits;
            let bytes = *scalar.0[offset / 8..].first_chunk().expect("a window ends within the padding");
            let unused_bits = 31 - self.window_bits;
            let window = (i32::from_le_bytes(bytes) >> (offset % 8) << unused_bits) >> unused_bits;
            *magnitude = ((window + 1) >> 1).unsigned_abs() as usize;
            negative_lanes |= LaneMask::from(window < 0) << lane;
        }
        (magnitudes, negative_lanes)
    }
}

const fn compute_max_magnitude(window_bits: usize) -> usize {
    1 << (window_bits - 1)
}

/// Returns `pass_count` window widths that cover half a scalar and differ by at most 1.
fn divide_half<B: Backend>(pass_count: usize) -> impl Iterator<Item = usize> {
    (0..pass_count).map(move |index| (HALF_BITS / B::LANE_COUNT + index) / pass_count)
}

/// Minimizes the field multiplications: 7 for each point and 18 for each bucket, in every pass.
fn choose_bucket_pass_count<B: Backend>(point_count: usize) -> usize {
    let lane_bits = HALF_BITS / B::LANE_COUNT;
    let compute_cost = |pass_count: &usize| -> usize {
        divide_half::<B>(*pass_count).map(|window_bits| 7 * point_count + 18 * compute_max_magnitude(window_bits)).sum()
    };
    (lane_bits.div_ceil(MAX_WINDOW_BITS)..=lane_bits / 2).min_by_key(compute_cost).expect("the range is not empty")
}

/// Returns the sum of `scalars[i] * points[i]`. `points` is a result of [`crate::decompression::decompress_points`].
/// The first `long_count` scalars are below 2^255, and the others below 2^127.
pub fn sum_multiples<B: Backend>(
    backend: B,
    points: &[Record],
    scalars: &[Scalar],
    long_count: usize,
) -> Point<Portable> {
    let tables = (scalars.len() < MIN_BUCKET_POINT_COUNT).then(|| build_tables(backend, points));
    let (mut passes, mut first_bit) = (Vec::new(), 0);
    for point_count in [scalars.len(), long_count] {
        let pass_count = match tables {
            Some(_) => HALF_BITS / B::LANE_COUNT / TABLE_WINDOW_BITS,
            None => choose_bucket_pass_count::<B>(point_count),
        };
        for window_bits in divide_half::<B>(pass_count) {
            passes.push(Pass { first_bit, window_bits, point_count });
            first_bit += B::LANE_COUNT * window_bits;
        }
    }
    let (mut total, mut buckets) = (Point::build_identity(Portable), Vec::new());
    for pass in passes.into_iter().rev() {
        let scalars = &scalars[..pass.point_count];
        let window_sums = match &tables {
            Some(tables) => sum_with_tables(backend, pass, tables, scalars),
            None => sum_with_buckets(backend, pass, points, scalars, &mut buckets),
        };
        backend.run_vectorized(
            #[inline(always)]
            || {
                for window_sum in window_sums.split_lanes()[..B::LANE_COUNT].iter().rev() {
                    total = total.double_repeatedly(pass.window_bits).add_point(&window_sum.to_addend(), 0);
                }
            },
        );
    }
    total
}

/// Returns [`TABLE_LENGTH`] addends for each point. Here each lane has its own point.
fn build_tables<B: Backend>(backend: B, points: &[Record]) -> Vec<Record> {
    let mut tables = vec![Record::default(); points.len() * TABLE_LENGTH];
    backend.run_vectorized(
        #[inline(always)]
        || {
            for first_index in (0..points.len()).step_by(B::LANE_COUNT) {
                let indexes = from_fn(|lane| first_index + lane);
                let point = Addend::gather_records(backend, points, &indexes);
                let mut multiple = Point::build_identity(backend);
                for magnitude in 0..TABLE_LENGTH {
                    if magnitude > 0 {
                        multiple = multiple.add_normalized_point(&point, 0);
                    }
                    let table_indexes = indexes.map(|index| index * TABLE_LENGTH + magnitude);
                    multiple.to_addend().scatter_records(&mut tables, &table_indexes);
                }
            }
        },
    );
    tables
}

fn sum_with_tables<B: Backend>(backend: B, pass: Pass, tables: &[Record], scalars: &[Scalar]) -> Point<B> {
    backend.run_vectorized(
        #[inline(always)]
        || {
            let mut sum = Point::build_identity(backend);
            for (table, scalar) in tables.chunks_exact(TABLE_LENGTH).zip(scalars) {
                let (magnitudes, negative_lanes) = pass.read_digits::<B>(scalar);
                sum = sum.add_point(&Addend::gather_records(backend, table, &magnitudes), negative_lanes);
            }
            sum
        },
    )
}

/// Each lane has a bucket for each magnitude. The bucket of magnitude 0 is written but not summed.
fn sum_with_buckets<B: Backend>(
    backend: B,
    pass: Pass,
    points: &[Record],
    scalars: &[Scalar],
    buckets: &mut Vec<Record>,
) -> Point<B> {
    let locate_buckets = |magnitudes: LaneIndexes| from_fn(|lane| magnitudes[lane] * B::LANE_COUNT + lane);
    let max_magnitude = compute_max_magnitude(pass.window_bits);
    backend.run_vectorized(
        #[inline(always)]
        || {
            let mut identity_record = [Record::default()];
            Point::build_identity(backend).scatter_records(&mut identity_record, &[0; MAX_LANE_COUNT]);
            buckets.clear();
            buckets.resize((max_magnitude + 1) * B::LANE_COUNT, identity_record[0]);
            for (point, scalar) in points.iter().zip(scalars) {
                let (magnitudes, negative_lanes) = pass.read_digits::<B>(scalar);
                let indexes = locate_buckets(magnitudes);
                let bucket = Point::gather_records(backend, buckets, &indexes);
                let sum = bucket.add_normalized_point(&Addend::broadcast_record(backend, point), negative_lanes);
                sum.scatter_records(buckets, &indexes);
            }
            // The bucket of magnitude m is part of m suffix sums.
            let mut sum = Point::gather_records(backend, buckets, &locate_buckets([max_magnitude; MAX_LANE_COUNT]));
            let mut suffix_sum = sum.to_addend();
            for magnitude in (1..max_magnitude).rev() {
                let bucket = Point::gather_records(backend, buckets, &locate_buckets([magnitude; MAX_LANE_COUNT]));
                suffix_sum = bucket.add_point(&suffix_sum, 0).to_addend();
                sum = sum.add_point(&suffix_sum, 0);
            }
            sum
        },
    )
}
