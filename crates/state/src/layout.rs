//! The checkpoint file format (E18), and its division into chunks.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::merkle::{self, BUCKET_GROUP_SIZE, GROUP_SIZE};
use qledger_types::{Account, Hash, HashTag, Height, MAX_LIFETIME, TransactionHash};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::mapping::Mapping;
use crate::shard::SHARD_ACCOUNTS;

pub(crate) const HEADER_BYTES: usize = 4096;
pub(crate) const MAX_ACCOUNTS: u64 = u32::MAX as u64;
/// One shard of accounts, or 65,536 hashes of a bucket. Both are complete subtrees.
pub const MAX_CHUNK_BYTES: usize = SHARD_ACCOUNTS * size_of::<Account>();
const ACCOUNT_LEAF_BYTES: usize = GROUP_SIZE * size_of::<Account>();
const BUCKET_HEADER_BYTES: usize = 16;
/// Above anything that `MAX_LIFETIME` full blocks can add, and small enough that no offset overflows.
const MAX_BUCKET_HASHES: u64 = 1 << 40;
const MAGIC: [u8; 8] = *b"QLEDGERC";
const FORMAT_VERSION: u32 = 1;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FileHeader {
    magic: [u8; 8],
    version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    padding: [u8; HEADER_BYTES - 32],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSize {
    pub expiry: Height,
    pub hash_count: u64,
}

impl BucketSize {
    pub(crate) fn encode_header(&self) -> Vec<u8> {
        [self.expiry.to_le_bytes(), self.hash_count.to_le_bytes()].concat()
    }

    pub(crate) fn count_chunks(&self) -> usize {
        self.count_bytes().div_ceil(MAX_CHUNK_BYTES)
    }

    fn count_bytes(&self) -> usize {
        self.hash_count as usize * size_of::<TransactionHash>()
    }
}

/// The counts that determine where everything lies in a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub height: Height,
    pub account_count: u64,
    pub buckets: Vec<BucketSize>,
}

pub(crate) struct ChunkRange {
    pub bytes: Range<usize>,
    pub leaf_bytes: usize,
}

impl ChunkRange {
    pub fn holds_accounts(&self) -> bool {
        self.leaf_bytes == ACCOUNT_LEAF_BYTES
    }

    pub fn hash_leaves(&self, chunk: &[u8]) -> Vec<Hash> {
        let mut leaves = Vec::with_capacity(chunk.len().div_ceil(self.leaf_bytes));
        merkle::hash_many(HashTag::Leaf, chunk.chunks(self.leaf_bytes), &mut leaves);
        leaves
    }
}

fn read_value<T: FromBytes + IntoBytes>(file: &Mapping, offset: usize) -> Result<T, String> {
    if offset + size_of::<T>() > file.count_bytes() {
        return Err(format!("the file is truncated at {} bytes", file.count_bytes()));
    }
    let mut value = T::new_zeroed();
    file.copy_bytes(offset, value.as_mut_bytes());
    Ok(value)
}

impl Layout {
    /// Reads the layout of a whole file, and checks every rule of E18.
    pub(crate) fn parse_file(file: &Mapping) -> Result<Self, String> {
        let header: FileHeader = read_value(file, 0)?;
        if header.magic != MAGIC || header.padding.iter().any(|byte| *byte != 0) {
            return Err("the header's magic or padding is wrong".into());
        }
        if header.version != FORMAT_VERSION {
            return Err(format!("the format version is {}, expected {FORMAT_VERSION}", header.version));
        }
        let mut layout =
            Self { height: header.height.get(), account_count: header.account_count.get(), buckets: Vec::new() };
        layout.check_limits()?;
        let mut offset = layout.locate_accounts().end;
        for _ in 0..header.bucket_count.get() {
            let [expiry, hash_count]: [U64; 2] = read_value(file, offset)?;
            let bucket = BucketSize { expiry: expiry.get(), hash_count: hash_count.get() };
            layout.check_bucket(&bucket, layout.buckets.last())?;
            offset += BUCKET_HEADER_BYTES + bucket.count_bytes();
            layout.buckets.push(bucket);
        }
        if offset != file.count_bytes() {
            return Err(format!("the file has {} bytes, expected {offset}", file.count_bytes()));
        }
        Ok(layout)
    }

    pub(crate) fn parse_height(header: &[u8]) -> Option<Height> {
        FileHeader::ref_from_bytes(header).ok().filter(|header| header.magic == MAGIC).map(|header| header.height.get())
    }

    /// The other methods require that this check passed.
    pub(crate) fn check_limits(&self) -> Result<(), String> {
        if self.height >= 1 << 63 {
            return Err(format!("height is {}, expected below 2^63", self.height));
        }
        if !(1..=MAX_ACCOUNTS).contains(&self.account_count) {
            return Err(format!("account_count is {}, expected 1 to {MAX_ACCOUNTS}", self.account_count));
        }
        let predecessors = [None].into_iter().chain(self.buckets.iter().map(Some));
        self.buckets.iter().zip(predecessors).try_for_each(|(bucket, previous)| self.check_bucket(bucket, previous))
    }

    fn check_bucket(&self, bucket: &BucketSize, previous: Option<&BucketSize>) -> Result<(), String> {
        let expiries = previous.map_or(self.height, |previous| previous.expiry) + 1..=self.height + MAX_LIFETIME;
        if !expiries.contains(&bucket.expiry) {
            return Err(format!("a bucket's expiry is {}, expected {expiries:?}", bucket.expiry));
        }
        if !(1..=MAX_BUCKET_HASHES).contains(&bucket.hash_count) {
            return Err(format!("hash_count is {}, expected 1 to {MAX_BUCKET_HASHES}", bucket.hash_count));
        }
        Ok(())
    }

    pub(crate) fn encode_header(&self) -> Vec<u8> {
        let header = FileHeader {
            magic: MAGIC,
            version: FORMAT_VERSION.into(),
            bucket_count: (self.buckets.len() as u32).into(),
            height: self.height.into(),
            account_count: self.account_count.into(),
            padding: [0; _],
        };
        header.as_bytes().to_vec()
    }

    pub(crate) fn locate_accounts(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.account_count as usize * size_of::<Account>()
    }

    /// Each bucket with the byte range of its hashes. Its header precedes that range.
    pub(crate) fn locate_buckets(&self) -> impl Iterator<Item = (&BucketSize, Range<usize>)> {
        self.buckets.iter().scan(self.locate_accounts().end, |end, bucket| {
            let start = *end + BUCKET_HEADER_BYTES;
            *end = start + bucket.count_bytes();
            Some((bucket, start..*end))
        })
    }

    pub(crate) fn count_file_bytes(&self) -> usize {
        self.locate_buckets().last().map_or(self.locate_accounts().end, |(_, range)| range.end)
    }

    pub(crate) fn count_shards(&self) -> usize {
        (self.account_count as usize).div_ceil(SHARD_ACCOUNTS)
    }

    /// The account chunks, then each bucket's.
    pub(crate) fn list_chunks(&self) -> Vec<ChunkRange> {
        let accounts = (self.locate_accounts(), ACCOUNT_LEAF_BYTES);
        let buckets = self.locate_buckets().map(|(_, range)| (range, BUCKET_GROUP_SIZE * size_of::<TransactionHash>()));
        let split_list = |(list, leaf_bytes): (Range<usize>, usize)| {
            let end = list.end;
            list.step_by(MAX_CHUNK_BYTES)
                .map(move |start| ChunkRange { bytes: start..end.min(start + MAX_CHUNK_BYTES), leaf_bytes })
        };
        [accounts].into_iter().chain(buckets).flat_map(split_list).collect()
    }
}
