//! Field operations at their extreme limbs, against big integers.

use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::simd::vector::{Avx2, Avx512};
use crate::tests::{convert_words, get_field_order, is_backend_supported};

fn get_value<F: Field>(element: &F, lane: usize) -> BigUint {
    let limbs = element.as_limbs().iter().enumerate();
    limbs.map(|(index, limb)| BigUint::from(limb.as_lanes()[lane]) << (LIMB_BITS * index)).sum()
}

/// Lane 0 has the largest limbs, and lane 1 is near p or 2^255. Lane 2 has limbs near half the radix, which are the
/// largest after rounding. The others mix extreme and random limbs.
fn generate_element<F: Field>(rng: &mut StdRng, magnitude: u64) -> F {
    let mut element = F::create_zero();
    for (index, limb) in element.as_limbs_mut().iter_mut().enumerate() {
        let (limb_max, mask) = (F::get_limb_max(magnitude), (1 << LIMB_BITS) - 1);
        for (lane, value) in limb.as_lanes_mut().iter_mut().enumerate() {
            *value = match lane {
                0 => limb_max,
                1 if index == 0 => mask + 2 - rng.random_range(0..24),
                1 => mask,
                2 => (limb_max & !mask).saturating_sub(mask + 1) + mask / 2 + rng.random_range(0..2),
                _ => [0, 1, mask, mask + 1, limb_max, rng.random_range(0..=limb_max)][rng.random_range(0..6)],
            };
        }
    }
    element
}

fn assert_reduced_value<F: Field>(actual: &F, get_expected: impl Fn(usize) -> BigUint) {
    actual.check_magnitude(1);
    for (lane, words) in actual.encode_lanes().iter().enumerate().take(F::LANE_COUNT) {
        assert_eq!(convert_words(words), get_expected(lane) % get_field_order(), "lane {lane}");
    }
}

fn check_operations<F: Field>() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..2000 {
        let [one, two, eight, largest] =
            [1, 2, 8, 8000 >> F::EXCESS_BITS].map(|magnitude| generate_element::<F>(&mut rng, magnitude));
        let product = eight.prepare_operand().multiply(&two.prepare_operand());
        assert_reduced_value(&product, |lane| get_value(&eight, lane) * get_value(&two, lane));
        assert_reduced_value(&one.multiply(&one), |lane| get_value(&one, lane).pow(2));
        assert_reduced_value(&one.square(), |lane| get_value(&one, lane).pow(2));
        assert_reduced_value(&one, |lane| get_value(&one, lane));
        assert_reduced_value(&largest.reduce(), |lane| get_value(&largest, lane));
        assert_reduced_value(&two.add(&eight).reduce(), |lane| get_value(&two, lane) + get_value(&eight, lane));
        for (minuend, magnitude) in [(F::create_zero(), 0), (two, 2)] {
            let difference = minuend.subtract(&one);
            difference.check_magnitude(magnitude + 2);
            let get_expected = |lane| get_value(&minuend, lane) + get_field_order() * 1024u16 - get_value(&one, lane);
            assert_reduced_value(&difference.reduce(), get_expected);
        }
        let rows: [Words; LANE_COUNT_MAX] = rng.random();
        let get_expected = |lane: usize| convert_words(&rows[lane]) % (get_field_order() + 19u8);
        assert_reduced_value(&F::load_lanes(|lane| &rows[lane]), get_expected);
    }
}

#[test]
fn avx2_operations_match_big_integers() {
    if is_backend_supported("avx2") {
        check_operations::<FloatingRadix51<Avx2>>();
    }
}

#[test]
fn avx512_operations_match_big_integers() {
    if is_backend_supported("avx512") {
        check_operations::<FloatingRadix51<Avx512>>();
    }
}

#[test]
fn ifma_operations_match_big_integers() {
    if is_backend_supported("ifma") {
        check_operations::<Radix51>();
    }
}

/// The operands' limbs are ±(2^50 - 2^25). Every product is a rounding tie, so column 0 reaches ±124.5 * 2^50.
#[test]
fn floating_products_are_exact_at_the_column_bounds() {
    if !is_backend_supported("avx2") {
        return;
    }
    let (limb, mut positive) = ((1 << 50) - (1 << 25), FloatingRadix51::<Avx2>::create_zero());
    let mut negative = positive;
    for index in 0..5 {
        positive.as_limbs_mut()[index] = Avx2::broadcast(limb);
        negative.as_limbs_mut()[index] = Avx2::broadcast(FloatingRadix51::<Avx2>::get_modulus_limb(index) - limb);
    }
    for other in [positive, negative] {
        assert_reduced_value(&positive.multiply(&other), |lane| get_value(&positive, lane) * get_value(&other, lane));
    }
}
