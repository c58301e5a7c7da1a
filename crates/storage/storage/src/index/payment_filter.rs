//! A blocked Bloom filter of one run's payment keys, which answers nearly every lookup of a reference that the run lacks with one
//! cache line. Each block has its own checksum, and a damaged block matches every key.

use std::fs::File;
use std::io::{self, Write};

use qledger_state::{Mapping, prefetch_value};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U64;

use super::posting::PAYMENT_KEY_BITS;

/// Seven words of filter bits, then their checksum.
type Block = [U64; 8];
const BIT_WORD_COUNT: usize = 7;
/// 2.9 bytes per key, for about one false match in 2,500.
const KEYS_PER_BLOCK: u64 = 22;

pub enum PaymentFilter {
    Memory(Vec<u8>),
    Mapped(Mapping),
}

fn mix_bits(value: u64) -> u64 {
    let product = (value ^ value >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    product ^ product >> 29
}

/// Grows with `key`, so that sorted keys fill the blocks in order.
fn compute_block_index(key: u64, block_count: u64) -> u64 {
    ((u128::from(key) * u128::from(block_count)) >> PAYMENT_KEY_BITS) as u64
}

fn list_bit_masks(key: u64) -> impl Iterator<Item = u64> {
    let hash = mix_bits(mix_bits(key));
    (0..BIT_WORD_COUNT).map(move |word_index| 1 << (hash >> (6 * word_index) & 63))
}

/// Never 0 for a block of zeros, which is what a hole or an unreadable page contains.
fn compute_block_checksum(block: &Block, block_index: u64) -> U64 {
    block[..BIT_WORD_COUNT].iter().fold(!block_index, |checksum, word| mix_bits(checksum ^ word.get())).into()
}

impl PaymentFilter {
    /// Returns `None` unless `file` has the length of a filter of `key_count` keys.
    pub fn map_file(file: &File, key_count: u64) -> Option<Self> {
        let expected_length = FilterWriter::<File>::count_blocks(key_count) as usize * size_of::<Block>();
        Mapping::new(file)
            .ok()
            .filter(|mapping| mapping.count_bytes() == expected_length)
            .inspect(Mapping::disable_readahead)
            .map(Self::Mapped)
    }

    /// The index and the byte offset of the block of `key`.
    fn locate_block(&self, key: u64) -> (u64, usize) {
        let byte_count = match self {
            Self::Memory(bytes) => bytes.len(),
            Self::Mapped(mapping) => mapping.count_bytes(),
        };
        let block_index = compute_block_index(key, (byte_count / size_of::<Block>()) as u64);
        (block_index, block_index as usize * size_of::<Block>())
    }

    pub fn prefetch_block(&self, key: u64) {
        let (_, offset) = self.locate_block(key);
        match self {
            Self::Memory(bytes) => prefetch_value(&bytes[offset..][..size_of::<Block>()]),
            Self::Mapped(mapping) => mapping.prefetch_range(offset..offset + size_of::<Block>()),
        }
    }

    pub fn may_contain(&self, key: u64) -> bool {
        let (mut block, (block_index, offset)) = (Block::default(), self.locate_block(key));
        match self {
            Self::Memory(bytes) => block.as_mut_bytes().copy_from_slice(&bytes[offset..][..size_of::<Block>()]),
            Self::Mapped(mapping) => mapping.copy_bytes(offset, block.as_mut_bytes()),
        }
        list_bit_masks(key).zip(&block).all(|(mask, word)| word.get() & mask != 0)
            || compute_block_checksum(&block, block_index) != block[BIT_WORD_COUNT]
    }
}

pub struct FilterWriter<W> {
    output: W,
    block: Block,
    block_index: u64,
    block_count: u64,
}

impl<W: Write> FilterWriter<W> {
    fn count_blocks(key_count: u64) -> u64 {
        key_count / KEYS_PER_BLOCK + 1
    }

    pub fn new(output: W, key_count: u64) -> Self {
        Self { output, block: Block::default(), block_index: 0, block_count: Self::count_blocks(key_count) }
    }

    fn write_blocks_below(&mut self, end_index: u64) -> io::Result<()> {
        while self.block_index < end_index {
            self.block[BIT_WORD_COUNT] = compute_block_checksum(&self.block, self.block_index);
            self.output.write_all(std::mem::take(&mut self.block).as_bytes())?;
            self.block_index += 1;
        }
        Ok(())
    }

    /// Keys must not decrease.
    pub fn insert_key(&mut self, key: u64) -> io::Result<()> {
        self.write_blocks_below(compute_block_index(key, self.block_count))?;
        list_bit_masks(key).zip(&mut self.block).for_each(|(mask, word)| *word |= mask);
        Ok(())
    }

    pub fn finish_output(mut self) -> io::Result<()> {
        self.write_blocks_below(self.block_count)?;
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys(indexes: std::ops::Range<u64>) -> Vec<u64> {
        let mut keys = Vec::from_iter(indexes.map(|index| mix_bits(mix_bits(!index)) >> (64 - PAYMENT_KEY_BITS)));
        keys.sort_unstable();
        keys
    }

    #[test]
    fn filter_matches_every_inserted_key_also_when_damaged_and_few_others() {
        let (keys, mut bytes) = (list_keys(0..100_000), Vec::new());
        let mut writer = FilterWriter::new(&mut bytes, keys.len() as u64);
        keys.iter().for_each(|key| writer.insert_key(*key).unwrap());
        writer.finish_output().unwrap();
        let filter = PaymentFilter::Memory(bytes.clone());
        assert!(keys.iter().all(|key| filter.may_contain(*key)));
        let false_match_count = list_keys(100_000..1_100_000).iter().filter(|key| filter.may_contain(**key)).count();
        assert!(false_match_count < 600, "{false_match_count} of 1,000,000 absent keys match");

        bytes[..4096].fill(0);
        bytes.iter_mut().step_by(61).for_each(|byte| *byte &= 0xF0);
        let damaged = PaymentFilter::Memory(bytes);
        assert!(keys.iter().all(|key| damaged.may_contain(*key)));
    }
}
