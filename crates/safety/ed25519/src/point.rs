//! Points of -x^2 + y^2 = 1 + d x^2 y^2, one in each lane, with the formulas of Hisil, Wong, Carter and Dawson (2008).
//! They are complete on this curve: equal points, the identity and points of small order need no special case.

use crate::backend::portable::Portable;
use crate::backend::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, Record};
use crate::field::{Factor, ONE, TWO_D, Term, ZERO};

/// Extended coordinates: the point is (x / z, y / z), and t = x y / z.
#[derive(Clone, Copy)]
pub struct Point<B: Backend> {
    x: Term<B>,
    y: Term<B>,
    z: Term<B>,
    t: Term<B>,
}

/// A point prepared for addition: y + x, y - x, 2 d t and 2 z. It is *normalized* if 2 z = 1.
#[derive(Clone, Copy)]
pub struct Addend<B: Backend> {
    pub sum: Factor<B>,
    pub difference: Factor<B>,
    pub scaled_t: Factor<B>,
    pub doubled_z: Factor<B>,
}

impl<B: Backend> Point<B> {
    #[inline(always)]
    pub fn build_identity(backend: B) -> Self {
        let (zero, one) = (Term::broadcast_integer(backend, &ZERO), Term::broadcast_integer(backend, &ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub fn gather_records(backend: B, records: &[Record], indexes: &LaneIndexes) -> Self {
        let [x, y, z, t] = backend.gather_records(records, indexes);
        Self { x: Term(backend, x), y: Term(backend, y), z: Term(backend, z), t: Term(backend, t) }
    }

    #[inline(always)]
    pub fn scatter_records(&self, records: &mut [Record], indexes: &LaneIndexes) {
        self.x.0.scatter_records(&[self.x.1, self.y.1, self.z.1, self.t.1], records, indexes);
    }

    #[inline(always)]
    pub fn split_lanes(&self) -> [Point<Portable>; MAX_LANE_COUNT] {
        let [x, y, z, t] = [self.x.split_lanes(), self.y.split_lanes(), self.z.split_lanes(), self.t.split_lanes()];
        std::array::from_fn(|lane| Point { x: x[lane], y: y[lane], z: z[lane], t: t[lane] })
    }

    #[inline(always)]
    pub fn to_addend(self) -> Addend<B> {
        let scaled_t = (self.t.to_factor() * Factor::broadcast_integer(self.t.0, &TWO_D)).to_factor();
        Addend { sum: self.y + self.x, difference: self.y - self.x, scaled_t, doubled_z: self.z + self.z }
    }

    /// Adds `addend`, or subtracts it in the `negative_lanes`, with 8 multiplications.
    #[inline(always)]
    pub fn add_point(&self, addend: &Addend<B>, negative_lanes: LaneMask) -> Self {
        self.finish_addition(addend, self.z.to_factor() * addend.doubled_z, negative_lanes)
    }

    /// [`Self::add_point`] for a normalized `addend`, with 7 multiplications.
    #[inline(always)]
    pub fn add_normalized_point(&self, addend: &Addend<B>, negative_lanes: LaneMask) -> Self {
        self.finish_addition(addend, self.z, negative_lanes)
    }

    /// The variables have the paper's names. Negating the addend swaps its sum and difference, and negates `c`.
    #[inline(always)]
    fn finish_addition(&self, addend: &Addend<B>, d: Term<B>, negative_lanes: LaneMask) -> Self {
        let c = self.t.to_factor() * addend.scaled_t;
        let a = (self.y - self.x) * Factor::select_lanes(negative_lanes, &addend.sum, &addend.difference);
        let b = (self.y + self.x) * Factor::select_lanes(negative_lanes, &addend.difference, &addend.sum);
        let (difference, sum) = (d - c, d + c);
        let z = difference * sum;
        let f = Factor::select_lanes(negative_lanes, &sum, &difference);
        let g = Factor::select_lanes(negative_lanes, &difference, &sum);
        let (e, h) = (b - a, b + a);
        Self { x: e * f, y: g * h, z, t: e * h }
    }

    /// Multiplies by 2^`count`.
    #[inline(always)]
    pub fn double_repeatedly(mut self, count: usize) -> Self {
        for remaining_count in (0..count).rev() {
            let (a, b) = (self.x.to_factor().compute_square(), self.y.to_factor().compute_square());
            let c = self.z.to_factor() * (self.z + self.z);
            let e = (self.x.to_factor() * (self.y + self.y)).to_factor();
            let (g, h) = (b - a, b + a);
            let f = c - g.to_term();
            (self.x, self.y, self.z) = (e * f, g * h, f * g);
            // A doubling does not read `t`.
            if remaining_count == 0 {
                self.t = e * h;
            }
        }
        self
    }
}

impl Point<Portable> {
    /// No point has z = 0. Refusing it keeps a fault that zeroes every coordinate from accepting a batch.
    pub fn is_identity(&self) -> bool {
        let [is_x_zero, is_y_one, is_z_zero] =
            [self.x.to_factor(), self.y - self.z, self.z.to_factor()].map(|factor| factor.find_zero_lanes() != 0);
        is_x_zero && is_y_one && !is_z_zero
    }
}

impl<B: Backend> Addend<B> {
    #[inline(always)]
    fn from_coordinates(backend: B, [sum, difference, scaled_t, doubled_z]: [[B::Vector; 5]; 4]) -> Self {
        Self {
            sum: Factor(backend, sum),
            difference: Factor(backend, difference),
            scaled_t: Factor(backend, scaled_t),
            doubled_z: Factor(backend, doubled_z),
        }
    }

    #[inline(always)]
    pub fn broadcast_record(backend: B, record: &Record) -> Self {
        let mut coordinates = [[backend.broadcast_word(0); 5]; 4];
        for (vector, word) in coordinates.as_flattened_mut().iter_mut().zip(&record.0) {
            *vector = backend.broadcast_word(*word);
        }
        Self::from_coordinates(backend, coordinates)
    }

    #[inline(always)]
    pub fn gather_records(backend: B, records: &[Record], indexes: &LaneIndexes) -> Self {
        Self::from_coordinates(backend, backend.gather_records(records, indexes))
    }

    #[inline(always)]
    pub fn scatter_records(&self, records: &mut [Record], indexes: &LaneIndexes) {
        let coordinates = [self.sum.1, self.difference.1, self.scaled_t.1, self.doubled_z.1];
        self.sum.0.scatter_records(&coordinates, records, indexes);
    }
}
