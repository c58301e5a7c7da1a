//! Compares every backend with big integers, at the limb bounds that the backend states.

use crypto_bigint::{NonZero, U512};
use proptest::prelude::*;

use super::*;
#[cfg(target_arch = "x86_64")]
use crate::backend::{avx2::Avx2, ifma::Ifma};

const MODULUS: NonZero<U512> = NonZero::<U512>::new_unwrap(U512::ONE.shl_vartime(255).wrapping_sub(&U512::from_u8(19)));

/// The exclusive upper bounds of a word's low and high limb. A word with one limb has a high bound of 1.
type LimbBounds = [u64; 2];
type LaneWords = [[u64; 5]; MAX_LANE_COUNT];

fn join_words(words: [u64; 5]) -> U512 {
    words.iter().rfold(U512::ZERO, |value, word| value.shl_vartime(51).wrapping_add(&U512::from_u64(*word)))
}

/// Half of the samples have every limb near its bound, where a column of a product is largest.
fn sample_words(bounds: LimbBounds) -> impl Strategy<Value = LaneWords> {
    let sample_any = |bound: u64| prop_oneof![Just(0), Just(bound - 1), 0..bound];
    let sample_large = |bound: u64| bound.saturating_sub(2)..bound;
    let join_limbs = |(low, high): (u64, u64)| low | high << 32;
    prop::array::uniform(prop_oneof![
        prop::array::uniform((sample_any(bounds[0]), sample_any(bounds[1])).prop_map(join_limbs)),
        prop::array::uniform((sample_large(bounds[0]), sample_large(bounds[1])).prop_map(join_limbs)),
    ])
}

fn load_words<B: Backend>(backend: B, lanes: &LaneWords) -> Words<B> {
    std::array::from_fn(|index| backend.load_lanes(&lanes.map(|words| words[index])))
}

/// Asserts that `words` is within `bounds`, and returns each lane's value modulo p.
fn read_values<B: Backend>(backend: B, words: Words<B>, bounds: LimbBounds) -> Vec<U512> {
    let read_lane = |lane: usize| {
        let words = words.map(|vector| backend.store_lanes(vector)[lane]);
        for word in words {
            let limbs = if bounds[1] == 1 { [word, 0] } else { [word & 0xffff_ffff, word >> 32] };
            assert!(limbs[0] < bounds[0] && limbs[1] < bounds[1], "limbs {limbs:x?} exceed bounds {bounds:x?}");
        }
        join_words(words.map(B::decode_word)).rem_vartime(&MODULUS)
    };
    (0..B::LANE_COUNT).map(read_lane).collect()
}

fn check_backend<B: Backend>(backend: B, term_bounds: LimbBounds, factor_bounds: LimbBounds) {
    let read_term = |term: Term<B>| read_values(backend, term.1, term_bounds);
    let read_factor = |factor: Factor<B>| read_values(backend, factor.1, factor_bounds);
    let combine_lanes = |left: &[U512], right: &[U512], operation: fn(&U512, &U512, &NonZero<U512>) -> U512| {
        Vec::from_iter(left.iter().zip(right).map(|(left, right)| operation(left, right, &MODULUS)))
    };
    proptest!(|(left in sample_words(term_bounds), right in sample_words(term_bounds))| {
        let [left, right] = [left, right].map(|lanes| Term(backend, load_words(backend, &lanes)));
        let [left_values, right_values] = [left, right].map(read_term);
        prop_assert_eq!(read_factor(left + right), combine_lanes(&left_values, &right_values, U512::add_mod));
        prop_assert_eq!(read_factor(left - right), combine_lanes(&left_values, &right_values, U512::sub_mod));
        prop_assert_eq!(&read_factor(left.to_factor()), &left_values);
        for (lane, value) in left_values.iter().enumerate() {
            prop_assert_eq!(read_values(Portable, left.split_lanes()[lane].1, PORTABLE_TERM_BOUNDS), [*value]);
            prop_assert_eq!(left.find_lanes(|integer| join_words(integer) == *value) >> lane & 1, 1);
        }
    });
    proptest!(|(left in sample_words(factor_bounds), right in sample_words(factor_bounds))| {
        let [left, right] = [left, right].map(|lanes| Factor(backend, load_words(backend, &lanes)));
        let [left_values, right_values] = [left, right].map(read_factor);
        prop_assert_eq!(read_term(left * right), combine_lanes(&left_values, &right_values, U512::mul_mod_vartime));
        let squares = combine_lanes(&left_values, &left_values, U512::mul_mod_vartime);
        prop_assert_eq!(read_term(left.compute_square()), squares);
        prop_assert_eq!(read_term(left.to_term()), left_values);
    });
}

const PORTABLE_TERM_BOUNDS: LimbBounds = [(1 << 51) + (1 << 18), 1];

#[test]
fn arithmetic_is_exact_and_within_bounds_on_every_supported_backend() {
    check_backend(Portable, PORTABLE_TERM_BOUNDS, [1 << 53, 1]);
    #[cfg(target_arch = "x86_64")]
    {
        if let Some(backend) = Avx2::detect_support() {
            check_backend(backend, [1 << 26, (1 << 25) + (1 << 18)], [3 << 26, (3 << 25) + (1 << 18)]);
        }
        if let Some(backend) = Ifma::detect_support() {
            check_backend(backend, [(1 << 61) - (1 << 15), 1], [1 << 52, 1]);
        }
    }
}

#[test]
fn reduction_is_canonical_around_multiples_of_the_modulus() {
    for multiple in [1, 2, 3, 1 << 10, (1 << 13) - 1] {
        for offset in -40..=40 {
            let mut words = crate::backend::MODULUS_WORDS.map(|word| word * multiple);
            words[0] = words[0].strict_add_signed(offset);
            let reduced = reduce_words(&words);
            assert!(reduced.iter().all(|word| *word <= WORD_MASK), "{multiple} p + {offset}");
            assert_eq!(join_words(reduced), join_words(words).rem_vartime(&MODULUS), "{multiple} p + {offset}");
        }
    }
}

#[test]
fn constants_satisfy_their_definitions() {
    let multiply_integers = |left, right| join_words(left).mul_mod_vartime(&join_words(right), &MODULUS);
    let negate_value = |value| U512::from_u32(value).neg_mod(&MODULUS);
    assert_eq!(multiply_integers(HALF, [2, 0, 0, 0, 0]), U512::ONE);
    assert_eq!(multiply_integers(SQRT_MINUS_ONE, SQRT_MINUS_ONE), negate_value(1));
    assert_eq!(multiply_integers(D, [121_666, 0, 0, 0, 0]), negate_value(121_665));
    assert_eq!(multiply_integers(TWO_D, HALF), join_words(D));
}
