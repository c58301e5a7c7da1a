//! Arithmetic modulo p = 2^255 - 19 on several independent elements at once, one in each vector lane.
//!
//! An element is five 64-bit words, and word `i` has the weight 2^(51 i). Carries are lazy, so each backend states two
//! bounds for its words: one for a *term*, which may be added or subtracted, and one for a *factor*, which may be
//! multiplied. The types of [`crate::field`] keep the two apart, so no formula can overflow a word.
//! A term's words are unsigned integers. A factor's format is private to its backend.

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod ifma;
pub mod portable;

pub const MAX_LANE_COUNT: usize = 8;
pub const WORD_MASK: u64 = (1 << 51) - 1;
pub const MODULUS_WORDS: [u64; 5] = [WORD_MASK - 18, WORD_MASK, WORD_MASK, WORD_MASK, WORD_MASK];

/// Bit `i` belongs to lane `i`.
pub type LaneMask = u8;
pub type Words<B> = [<B as Backend>::Vector; 5];
/// An index for each lane. Entries beyond the backend's lane count are ignored.
pub type LaneIndexes = [usize; MAX_LANE_COUNT];

/// The four coordinates of one lane's point, in the backend's word format.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Record(pub [u64; 20]);

/// An operation on the 64-bit integers of each lane, for SHA-512. An addition wraps, and a shift count is below 64.
#[derive(Clone, Copy)]
pub enum Operation {
    Add,
    And,
    Or,
    Xor,
    ShiftLeft,
    ShiftRight,
}

/// A value of an implementing type proves that the processor has the backend's instructions.
pub trait Backend: Copy {
    const LANE_COUNT: usize;
    type Vector: Copy;

    /// Calls `function` with the backend's instructions enabled. Only the code that is inlined into it can use them.
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T;

    fn broadcast_word(self, word: u64) -> Self::Vector;
    fn load_lanes(self, lanes: &[u64; MAX_LANE_COUNT]) -> Self::Vector;
    fn store_lanes(self, vector: Self::Vector) -> [u64; MAX_LANE_COUNT];
    fn select_lanes(self, mask: LaneMask, if_set: Self::Vector, if_clear: Self::Vector) -> Self::Vector;
    fn gather_records(self, records: &[Record], indexes: &LaneIndexes) -> [Words<Self>; 4];
    fn scatter_records(self, coordinates: &[Words<Self>; 4], records: &mut [Record], indexes: &LaneIndexes);

    fn combine_vectors(self, operation: Operation, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    /// Returns a factor.
    fn add_terms(self, left: &Words<Self>, right: &Words<Self>) -> Words<Self>;
    /// Returns a factor.
    fn subtract_terms(self, left: &Words<Self>, right: &Words<Self>) -> Words<Self>;
    /// Returns a term.
    fn multiply_factors(self, left: &Words<Self>, right: &Words<Self>) -> Words<Self>;
    /// Returns a term.
    fn square_factor(self, factor: &Words<Self>) -> Words<Self>;
    fn convert_to_factor(self, term: &Words<Self>) -> Words<Self>;
    fn convert_to_term(self, factor: &Words<Self>) -> Words<Self>;
}

/// Repeats `body` for each listed value of `name`, so that indexes are constants and arrays stay in registers.
macro_rules! unroll_loop {
    ($name:ident in [$($value:literal),*] $body:block) => { $({ let $name: usize = $value; $body })* };
}
pub(crate) use unroll_loop;
