//! Compares every backend with big integers, at the limb bounds that the backend states.

use std::ops::Range;

use crypto_bigint::{NonZero, U512};
use proptest::prelude::*;

use super::*;
use crate::backend::MODULUS_WORDS;
#[cfg(target_arch = "x86_64")]
use crate::backend::{avx2::Avx2, ifma::Ifma};

const MODULUS: NonZero<U512> = NonZero::<U512>::new_unwrap(U512::ONE.shl_vartime(255).wrapping_sub(&U512::from_u8(19)));

/// The integers that the words of a term or factor may stand for.
#[derive(Clone, Copy)]
enum WordFormat {
    Unsigned {
        end: u64,
    },
    /// The `f64` `n * 2^-51`.
    Float {
        start: i64,
        end: i64,
    },
}

impl WordFormat {
    fn get_range(self) -> Range<i64> {
        match self {
            Self::Unsigned { end } => 0..end as i64,
            Self::Float { start, end } => start..end,
        }
    }

    fn encode_word(self, integer: i64) -> u64 {
        match self {
            Self::Unsigned { .. } => integer as u64,
            Self::Float { .. } => (integer as f64 / (1_u64 << 51) as f64).to_bits(),
        }
    }

    /// Asserts that `word` has this format.
    fn decode_word(self, word: u64) -> i64 {
        let integer = match self {
            Self::Unsigned { .. } => word as i64,
            Self::Float { .. } => (f64::from_bits(word) * (1_u64 << 51) as f64) as i64,
        };
        assert!(self.get_range().contains(&integer), "word {integer:x} is outside {:x?}", self.get_range());
        assert_eq!(self.encode_word(integer), word, "the word is not an integer");
        integer
    }
}

type LaneWords = [[u64; 5]; MAX_LANE_COUNT];

fn join_words(words: [u64; 5]) -> U512 {
    words.iter().rfold(U512::ZERO, |value, word| value.shl_vartime(51).wrapping_add(&U512::from_u64(*word)))
}

/// A column of a product is largest if every word is near a bound. Words near multiples of 2^25 give products that are
/// halfway between two multiples of 2^51, whose low halves are largest.
fn sample_words(format: WordFormat) -> impl Strategy<Value = LaneWords> {
    let Range { start, end } = format.get_range();
    let any_word = prop_oneof![Just(0), Just(start), Just(end - 1), start..end];
    let extreme_word = prop_oneof![start..start + 2, end - 2..end];
    let round_word = (start >> 25..end >> 25, 0..2_i64).prop_map(|(high, low)| high << 25 | (low & high >> 1));
    let lane = prop_oneof![
        prop::array::uniform(any_word),
        prop::array::uniform(extreme_word),
        prop::array::uniform(end - 2..end),
        prop::array::uniform(start..start + 2),
        prop::array::uniform(round_word),
    ];
    prop::array::uniform(lane.prop_map(move |words: [i64; 5]| words.map(|word| format.encode_word(word))))
}

fn load_words<B: Backend>(backend: B, lanes: &LaneWords) -> Words<B> {
    std::array::from_fn(|index| backend.load_lanes(&lanes.map(|words| words[index])))
}

/// Asserts that `words` has `format`, and returns each lane's value modulo p.
fn read_values<B: Backend>(backend: B, words: Words<B>, format: WordFormat) -> Vec<U512> {
    let read_lane = |lane: usize| {
        let read_word = |index: usize| format.decode_word(backend.store_lanes(words[index])[lane]);
        // Adding p makes every word positive.
        join_words(std::array::from_fn(|index| MODULUS_WORDS[index].strict_add_signed(read_word(index))))
            .rem_vartime(&MODULUS)
    };
    (0..B::LANE_COUNT).map(read_lane).collect()
}

fn check_backend<B: Backend>(backend: B, term_format: WordFormat, factor_format: WordFormat) {
    let read_term = |term: Term<B>| read_values(backend, term.1, term_format);
    let read_factor = |factor: Factor<B>| read_values(backend, factor.1, factor_format);
    let combine_lanes = |left: &[U512], right: &[U512], operation: fn(&U512, &U512, &NonZero<U512>) -> U512| {
        Vec::from_iter(left.iter().zip(right).map(|(left, right)| operation(left, right, &MODULUS)))
    };
    proptest!(|(left in sample_words(term_format), right in sample_words(term_format))| {
        let [left, right] = [left, right].map(|lanes| Term(backend, load_words(backend, &lanes)));
        let [left_values, right_values] = [left, right].map(read_term);
        prop_assert_eq!(read_factor(left + right), combine_lanes(&left_values, &right_values, U512::add_mod));
        prop_assert_eq!(read_factor(left - right), combine_lanes(&left_values, &right_values, U512::sub_mod));
        prop_assert_eq!(&read_factor(left.to_factor()), &left_values);
        for (lane, value) in left_values.iter().enumerate() {
            prop_assert_eq!(read_values(Portable, left.split_lanes()[lane].1, PORTABLE_TERM_FORMAT), [*value]);
            prop_assert_eq!(left.find_lanes(|integer| join_words(integer) == *value) >> lane & 1, 1);
        }
    });
    proptest!(|(left in sample_words(factor_format), right in sample_words(factor_format))| {
        let [left, right] = [left, right].map(|lanes| Factor(backend, load_words(backend, &lanes)));
        let [left_values, right_values] = [left, right].map(read_factor);
        prop_assert_eq!(read_term(left * right), combine_lanes(&left_values, &right_values, U512::mul_mod_vartime));
        let squares = combine_lanes(&left_values, &left_values, U512::mul_mod_vartime);
        prop_assert_eq!(read_term(left.compute_square()), squares);
        prop_assert_eq!(read_term(left.to_term()), left_values);
    });
}

const PORTABLE_TERM_FORMAT: WordFormat = WordFormat::Unsigned { end: (1 << 51) + (1 << 18) };

#[test]
fn arithmetic_is_exact_and_within_bounds_on_every_supported_backend() {
    check_backend(Portable, PORTABLE_TERM_FORMAT, WordFormat::Unsigned { end: 1 << 53 });
    #[cfg(target_arch = "x86_64")]
    {
        if let Some(backend) = Avx2::detect_support() {
            let factor_format = WordFormat::Float { start: -1 << 50, end: (1 << 50) + (1 << 15) };
            check_backend(backend, WordFormat::Unsigned { end: 1 << 58 }, factor_format);
        }
        if let Some(backend) = Ifma::detect_support() {
            let term_format = WordFormat::Unsigned { end: (1 << 61) - (1 << 15) };
            check_backend(backend, term_format, WordFormat::Unsigned { end: 1 << 52 });
        }
    }
}

#[test]
fn reduction_is_canonical_around_multiples_of_the_modulus() {
    for multiple in [1, 2, 3, 1 << 10, (1 << 13) - 1] {
        for offset in -40..=40 {
            let mut words = MODULUS_WORDS.map(|word| word * multiple);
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

/// Every product of these words is a rounding tie near 2^100, so column 0 reaches its bounds of ±124.5 * 2^50.
#[cfg(target_arch = "x86_64")]
#[test]
fn floating_products_are_exact_at_the_column_bounds() {
    let Some(backend) = Avx2::detect_support() else { return };
    let format = WordFormat::Float { start: -1 << 50, end: (1 << 50) + (1 << 15) };
    let load_factor = |word| Factor(backend, [backend.broadcast_word(format.encode_word(word)); 5]);
    let word = (1 << 50) - (1 << 25);
    for (left, right) in [(word, word), (word, -word)].map(|(left, right)| (load_factor(left), load_factor(right))) {
        let [left_value, right_value] = [left, right].map(|factor| read_values(backend, factor.1, format)[0]);
        let product = read_values(backend, (left * right).1, WordFormat::Unsigned { end: 1 << 58 })[0];
        assert_eq!(product, left_value.mul_mod_vartime(&right_value, &MODULUS));
    }
}
