//! A page of a run: sorted postings, each stored as its difference from the previous one.

use zerocopy::little_endian::{U16, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::posting::{Posting, PostingFields, truncate_bits};
use crate::files::compute_checksum;
use crate::varint::{Decoder, Encoder};

const DATA_BYTES: usize = 4065;
pub const PAGE_BYTES: u64 = size_of::<Page>() as u64;
/// Bounds the work of decoding a page.
pub const MAX_PAGE_POSTINGS: usize = 2048;

/// How a posting's key follows from the previous one's.
const NEXT_LOW_KEY: u64 = 0;
const SAME_HIGH_KEY: u64 = 1;
const OTHER_HIGH_KEY: u64 = 2;
const KEY_MODE_BITS: u32 = 2;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Page {
    pub checksum: [u8; 4],
    /// Lets a binary search skip the page without decoding it.
    pub last_posting: U128,
    /// The number of postings in the run's earlier pages.
    pub preceding_count: U64,
    posting_count: U16,
    /// The width of the largest receipt index.
    index_bit_count: u8,
    data: [u8; DATA_BYTES],
}

impl Page {
    /// Encodes the longest prefix of the non-empty, sorted `postings` that fits. Leaves `checksum` zero.
    pub fn from_postings(postings: &[Posting], preceding_count: u64) -> Self {
        let index_mask = PostingFields::from(postings.iter().fold(0, |mask, posting| mask | posting)).index;
        let index_bit_count = u64::BITS - index_mask.leading_zeros();
        let (mut data, mut previous, mut count) = (Vec::with_capacity(2 * DATA_BYTES), PostingFields::default(), 0);
        for fields in postings.iter().copied().map(PostingFields::from) {
            let mode = match fields.high_key == previous.high_key {
                true if fields.low_key == previous.low_key + 1 => NEXT_LOW_KEY,
                true => SAME_HIGH_KEY,
                false => OTHER_HIGH_KEY,
            };
            let height_code = fields.height.abs_diff(previous.height) << 1 | u64::from(fields.height < previous.height);
            let offset = data.len();
            data.write_varint((height_code << index_bit_count | fields.index) << KEY_MODE_BITS | mode);
            if mode == SAME_HIGH_KEY {
                data.write_varint(fields.low_key - previous.low_key);
            } else if mode == OTHER_HIGH_KEY {
                data.write_varint(fields.high_key - previous.high_key);
                data.write_varint(fields.low_key);
            }
            if data.len() > DATA_BYTES {
                data.truncate(offset);
                break;
            }
            (previous, count) = (fields, count + 1);
        }
        let mut page = Self::new_zeroed();
        (page.last_posting, page.preceding_count) = (postings[count - 1].into(), preceding_count.into());
        (page.posting_count, page.index_bit_count) = ((count as u16).into(), index_bit_count as u8);
        page.data[..data.len()].copy_from_slice(&data);
        page
    }

    pub fn count_postings(&self) -> usize {
        self.posting_count.get().into()
    }

    pub fn compute_checksum(&self, first_height: u64, page_index: u64) -> [u8; 4] {
        compute_checksum(&[&first_height.to_le_bytes(), &page_index.to_le_bytes(), &self.as_bytes()[4..]])
    }

    pub fn decode_postings(&self) -> Option<Vec<Posting>> {
        let (mut data, mut fields) = (self.data.as_slice(), PostingFields::default());
        let mut postings = Vec::with_capacity(self.count_postings());
        for _ in 0..self.count_postings() {
            let code: u64 = data.read_varint()?;
            let height_code = (code >> KEY_MODE_BITS).checked_shr(self.index_bit_count.into())?;
            let height_sign = 1 - 2 * (height_code & 1) as i64;
            fields.height = fields.height.wrapping_add_signed(height_sign * (height_code >> 1) as i64);
            fields.index = truncate_bits(code >> KEY_MODE_BITS, self.index_bit_count.into());
            fields.low_key = match truncate_bits(code, KEY_MODE_BITS) {
                NEXT_LOW_KEY => fields.low_key.wrapping_add(1),
                SAME_HIGH_KEY => fields.low_key.wrapping_add(data.read_varint()?),
                _ => {
                    fields.high_key = fields.high_key.wrapping_add(data.read_varint()?);
                    data.read_varint()?
                }
            };
            postings.push(fields.into());
        }
        Some(postings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_hold_equal_dense_sparse_and_extreme_postings() {
        let scatter_bits = |seed: u128| seed.wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835);
        let mut expected = vec![0, 0, Posting::MAX, Posting::MAX];
        expected.extend((0..9000).flat_map(|seed| [scatter_bits(seed) >> (seed % 128), seed << 43]));
        expected.sort_unstable();
        let mut decoded = Vec::new();
        while let Some(postings) = expected[decoded.len()..].chunks(MAX_PAGE_POSTINGS).next() {
            let page = Page::from_postings(postings, 0);
            decoded.extend(page.decode_postings().unwrap());
            assert_eq!(decoded.last(), Some(&page.last_posting.get()));
        }
        assert_eq!((decoded, PAGE_BYTES), (expected, 4096));
    }
}
