//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, one per lane.
//!
//! The addition formulas (Hisil, Wong, Carter and Dawson, 2008) are complete: they also hold for equal points and for
//! points of small order.

use super::field::{Field, ONE};
use super::vector::Words;

pub(super) const D: Words = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
pub(super) const TWO_D: Words = [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// An affine point, stored as y + x, y - x, 2dxy and -2dxy, so that negation only changes the indices that are loaded.
#[derive(Clone, Copy)]
#[repr(align(128))]
pub(super) struct AffinePoint(pub(super) [Words; 4]);

/// Points in extended coordinates of magnitude 1: the affine point is (x/z, y/z), and xy = zt.
#[derive(Clone, Copy)]
pub(super) struct Points<F> {
    x: F,
    y: F,
    z: F,
    t: F,
}

impl<F: Field> Points<F> {
    #[inline(always)]
    pub(super) fn create_identity() -> Self {
        Self { x: F::create_zero(), y: F::load_constant(&ONE), z: F::load_constant(&ONE), t: F::create_zero() }
    }

    /// Adds `table[entry / 2]` to each lane, negated if the lane's `entry` is odd. Costs 7 multiplications.
    #[inline(always)]
    pub(super) fn add_affine(&mut self, table: &[AffinePoint], entries: &[u16]) {
        let entries = &entries[..F::LANE_COUNT];
        let get_row = |lane: usize, row: usize| {
            let entry = usize::from(entries[lane]);
            &table[entry / 2].0[row ^ (entry % 2)]
        };
        let a = self.y.subtract(&self.x).prepare_operand().multiply(&F::load_lanes(|lane| get_row(lane, 1)));
        let b = self.y.add(&self.x).prepare_operand().multiply(&F::load_lanes(|lane| get_row(lane, 0)));
        let c = self.t.multiply(&F::load_lanes(|lane| get_row(lane, 2)));
        self.complete_addition(&a, &b, &c);
    }

    /// Costs 9 multiplications.
    #[inline(always)]
    pub(super) fn add_points(&mut self, other: &Self) {
        let [difference, sum, _, product] = other.prepare_addend();
        let a = self.y.subtract(&self.x).prepare_operand().multiply(&difference);
        let b = self.y.add(&self.x).prepare_operand().multiply(&sum);
        self.z = self.z.multiply(&other.z);
        self.complete_addition(&a, &b, &self.t.multiply(&product));
    }

    /// Returns y - x, y + x, 2z and 2dt as operands of magnitude at most 2.
    #[inline(always)]
    pub(super) fn prepare_addend(&self) -> [F; 4] {
        [
            self.y.subtract(&self.x).reduce(),
            self.y.add(&self.x).prepare_operand(),
            self.z.add(&self.z).prepare_operand(),
            self.t.multiply(&F::load_constant(&TWO_D)),
        ]
    }

    /// Requires that `self.z` is the product of both z coordinates.
    #[inline(always)]
    fn complete_addition(&mut self, a: &F, b: &F, c: &F) {
        let d = self.z.add(&self.z);
        let e = b.subtract(a).prepare_operand(); // Magnitude 3.
        let h = b.add(a).prepare_operand(); // Magnitude 2.
        let f = d.subtract(c).reduce(); // Magnitude 1.
        let g = d.add(c).prepare_operand(); // Magnitude 3.
        self.x = e.multiply(&f);
        self.y = g.multiply(&h);
        self.t = e.multiply(&h);
        self.z = g.multiply(&f);
    }

    #[inline(always)]
    pub(super) fn copy_lane(&mut self, lane: usize, source: &Self) {
        self.x.copy_lane(lane, &source.x, lane);
        self.y.copy_lane(lane, &source.y, lane);
        self.z.copy_lane(lane, &source.z, lane);
        self.t.copy_lane(lane, &source.t, lane);
    }
}
