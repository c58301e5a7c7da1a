//! The serial end of the multiscalar multiplication, on one point whose coordinates x, y, z and t are lanes 0 to 3.

use super::field::{Field, ONE, ZERO};
use super::vector::ZERO_LANE;

pub(super) struct Accumulator<F>(F);

impl<F: Field> Accumulator<F> {
    #[inline(always)]
    pub(super) fn create_identity() -> Self {
        Self(F::load_lanes(|lane| if lane == 1 || lane == 2 { &ONE } else { &ZERO }))
    }

    #[inline(always)]
    pub(super) fn double_repeatedly(&mut self, doubling_count: usize) {
        with_features!(F, {
            for _ in 0..doubling_count {
                let products = self.0.permute_lanes([0, 1, 2, 0]).multiply(&self.0.permute_lanes([0, 1, 2, 1]));
                let [xx, yy, zz, xy] = [0, 1, 2, 3];
                // e = 2xy, f = 2zz + xx - yy, g = yy - xx, h = xx + yy.
                let efgh = products
                    .permute_lanes([xy, zz, yy, xx])
                    .add(&products.permute_lanes([xy, zz, ZERO_LANE, yy]))
                    .add(&products.permute_lanes([ZERO_LANE, xx, ZERO_LANE, ZERO_LANE]))
                    .subtract(&products.permute_lanes([ZERO_LANE, yy, xx, ZERO_LANE]));
                self.complete_operation(&efgh);
            }
        });
    }

    /// Adds the point in lane `lane` of `addends`, the result of `Points::prepare_addend`.
    #[inline(always)]
    pub(super) fn add_lane(&mut self, addends: &[F; 4], lane: usize) {
        let mut addend = F::create_zero();
        for (index, coordinate) in addends.iter().enumerate() {
            addend.copy_lane(index, coordinate, lane);
        }
        let [x, y, z, t] = [0, 1, 2, 3];
        let products = (self.0.permute_lanes([y, y, z, t]))
            .add(&self.0.permute_lanes([ZERO_LANE, x, ZERO_LANE, ZERO_LANE]))
            .subtract(&self.0.permute_lanes([x, ZERO_LANE, ZERO_LANE, ZERO_LANE]))
            .prepare_operand()
            .multiply(&addend);
        let [a, b, d, c] = [0, 1, 2, 3];
        // e = b - a, f = d - c, g = d + c, h = b + a.
        let efgh = products
            .permute_lanes([b, d, d, b])
            .add(&products.permute_lanes([ZERO_LANE, ZERO_LANE, c, a]))
            .subtract(&products.permute_lanes([a, c, ZERO_LANE, ZERO_LANE]));
        self.complete_operation(&efgh);
    }

    #[inline(always)]
    fn complete_operation(&mut self, efgh: &F) {
        let (efgh, [e, f, g, h]) = (efgh.reduce(), [0, 1, 2, 3]);
        self.0 = efgh.permute_lanes([e, g, f, e]).multiply(&efgh.permute_lanes([f, h, g, h]));
    }

    /// z is never zero for a point. It is checked so that a bug that zeroes all coordinates rejects the batch.
    #[inline(always)]
    pub(super) fn is_identity(&self) -> bool {
        let [x, y, z, ..] = self.0.encode_lanes();
        x == ZERO && y == z && z != ZERO
    }
}
