//! A section: rows in groups that decode independently, after a table of their offsets.

use std::borrow::Cow;
use std::ops::Range;

use zerocopy::FromBytes;
use zerocopy::little_endian::U32;

use super::{DecodeError, DecodeResult};
use crate::varint::{Decoder, Encoder};

/// Reading one row decodes this many.
pub const GROUP_ROWS: usize = 64;
const OFFSET_BYTES: usize = size_of::<U32>();

/// Returns a range of a section's bytes.
pub trait RangeReader<'a>: Fn(Range<usize>) -> DecodeResult<Cow<'a, [u8]>> {}

impl<'a, F: Fn(Range<usize>) -> DecodeResult<Cow<'a, [u8]>>> RangeReader<'a> for F {}

/// `encode_group` appends the rows at the given indexes.
pub fn encode_section(
    row_count: usize,
    typical_row_bytes: usize,
    mut encode_group: impl FnMut(&mut Vec<u8>, Range<usize>),
) -> Vec<u8> {
    let group_count = row_count.div_ceil(GROUP_ROWS);
    let mut bytes = Vec::with_capacity((row_count + 1) * typical_row_bytes);
    bytes.resize((group_count + 1) * OFFSET_BYTES, 0);
    for group_index in 0..=group_count {
        let offset = (bytes.len() as u32).to_le_bytes();
        bytes[group_index * OFFSET_BYTES..][..OFFSET_BYTES].copy_from_slice(&offset);
        if group_index < group_count {
            encode_group(&mut bytes, group_index * GROUP_ROWS..row_count.min((group_index + 1) * GROUP_ROWS));
        }
    }
    bytes
}

/// Passes the index of the first row and the bytes of each group that overlaps `rows` to `decode_group`.
pub fn visit_groups<'a>(
    read_range: impl RangeReader<'a>,
    rows: Range<usize>,
    mut decode_group: impl FnMut(usize, &[u8]) -> DecodeResult<()>,
) -> DecodeResult<()> {
    if rows.is_empty() {
        return Ok(());
    }
    let groups = rows.start / GROUP_ROWS..rows.end.div_ceil(GROUP_ROWS);
    let table = read_range(groups.start * OFFSET_BYTES..(groups.end + 1) * OFFSET_BYTES)?;
    let offsets: Vec<_> = table.as_chunks().0.iter().map(|offset| u32::from_le_bytes(*offset) as usize).collect();
    if !offsets.is_sorted() {
        return Err(DecodeError::Malformed);
    }
    let bytes = read_range(offsets[0]..offsets[groups.len()])?;
    groups.zip(offsets.windows(2)).try_for_each(|(group_index, bounds)| {
        decode_group(group_index * GROUP_ROWS, &bytes[bounds[0] - offsets[0]..bounds[1] - offsets[0]])
    })
}

pub fn build_slice_reader(bytes: &[u8]) -> impl RangeReader<'_> {
    |range| bytes.get(range).map(Cow::Borrowed).ok_or(DecodeError::Malformed)
}

/// Returns what follows the section at the start of `bytes`.
pub fn skip_section(bytes: &[u8], row_count: usize) -> Option<&[u8]> {
    let (end, _) = U32::read_from_prefix(bytes.get(row_count.div_ceil(GROUP_ROWS) * OFFSET_BYTES..)?).ok()?;
    bytes.get(end.get() as usize..)
}

/// The start of a row: two flags, and the differences of `N` words from their predictions.
pub struct RowDelta<const N: usize> {
    pub flags: [bool; 2],
    differences: [u64; N],
}

impl<const N: usize> RowDelta<N> {
    #[inline]
    pub fn write_words(bytes: &mut Vec<u8>, flags: [bool; 2], words: &[u64; N], predicted: &[u64; N]) {
        let mask = (0..N).fold(0, |mask, index| mask | u64::from(words[index] != predicted[index]) << index);
        bytes.write_varint(mask << 2 | u64::from(flags[1]) << 1 | u64::from(flags[0]));
        (0..N)
            .filter(|index| mask >> index & 1 == 1)
            .for_each(|index| bytes.write_delta(words[index], predicted[index]));
    }

    #[inline]
    pub fn read_from(bytes: &mut &[u8]) -> Option<Self> {
        let (code, mut differences): (u64, _) = (bytes.read_varint()?, [0; N]);
        let mut mask = code >> 2;
        while mask != 0 {
            *differences.get_mut(mask.trailing_zeros() as usize)? = bytes.read_delta(0)?;
            mask &= mask - 1;
        }
        Some(Self { flags: [code & 1 != 0, code & 2 != 0], differences })
    }

    #[inline]
    pub fn apply_to(&self, predicted: &[u64; N]) -> [u64; N] {
        std::array::from_fn(|index| predicted[index].wrapping_add(self.differences[index]))
    }
}

/// Splits `bytes`, whose length is `8 * N`, into little-endian words.
#[inline]
pub fn split_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}
